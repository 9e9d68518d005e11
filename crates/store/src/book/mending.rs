//! Finding a source for a replica that names an object of which no copy can be read.
//!
//! Replicas cut their runs at different points, so a peer's objects cannot stand in for it. The engine copies
//! a peer's whole book instead, and the replica keeps its log and its vote. A wrong choice here costs only
//! that copy, since `replacing.rs` lets it take this book's place only once all its objects are stored again.
//!
//! A failing store shows the same to every replica at once. So the source must since have read its objects of
//! that period, and this node must be able to use the store, and still not to read the object.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use meridian_engine::CopyProgress;
use meridian_model::{GroupId, NodeId};

use super::{Services, Shelf};
use crate::bucket::{Condition, Inquiry, Period, Question, Report};

#[derive(Default)]
pub struct Mending {
    /// The one that this replica is making.
    inquiry: Option<Inquiry>,
    /// See `Book::sounder_replica`.
    pub source: Option<NodeId>,
    /// The token of each peer's last inquiry.
    heard: BTreeMap<NodeId, u64>,
}

impl Services {
    pub(super) fn inquiry(&self, period: Period) -> Option<Inquiry> {
        Some(Inquiry {
            from: self.runs.bucket.peers().ok()?.me(),
            token: self.host.secret(),
            period,
        })
    }

    /// A source whose copy named a bad object is refused until it is sound again, while another may be.
    pub fn check_source(&self, group: GroupId, from: NodeId) -> io::Result<()> {
        let sources = self.sound_sources.lock().get(&group).cloned().unwrap_or_default();
        let report = |node| self.runs.bucket.ask::<Report>(node, &Question::Replica(group, None));
        let may_be_sound = |&node: &NodeId| {
            report(node).is_some_and(|it| {
                it.voters.is_some() && !matches!(it.condition, Condition::Lacking)
            })
        };
        let is_sound =
            || matches!(report(from), Some(Report { condition: Condition::Sound { .. }, .. }));
        if !sources.contains(&from) && sources.iter().any(may_be_sound) && !is_sound() {
            return Err(io::Error::other("another replica has sounder objects in the archive"));
        }
        Ok(())
    }
}

impl Shelf {
    /// Answers a peer.
    pub fn report(self: &Arc<Self>, inquiry: Option<Inquiry>) -> Report {
        let (archive, services) = (self.edition().archive, &self.services);
        let Ok(peers) = services.runs.bucket.peers() else { return Report::ABSENT };
        let newest = archive.stubs().next_back().map(|it| it.0);
        let mut mending = self.archiving.mending.lock();
        if let Some(Inquiry { from, token, period }) = inquiry
            && mending.heard.insert(from, token) != Some(token)
        {
            // If that period is still on this disk, the newest tells whether the store has failed as a whole.
            let asked = archive.stubs().filter(|it| it.1.overlaps(period)).map(|it| it.0);
            asked.chain(newest).for_each(|it| it.doubt());
        }
        drop(mending);
        self.secure_objects();
        let states: Vec<_> = archive.stubs().map(|it| it.0.state()).collect();
        let condition = if states.iter().any(|it| it.failure.is_some()) {
            Condition::Lacking
        } else if states.iter().any(|it| it.is_urgent()) {
            Condition::Checking
        } else {
            Condition::Sound { bytes: archive.bytes(), sample: newest.and_then(|it| it.sample()) }
        };
        Report { voters: peers.voters(self.group).filter(|_| self.is_sound()), condition }
    }

    /// After each check of its objects.
    pub(super) fn mend(&self) {
        let source = self.find_source();
        self.archiving.mending.lock().source = source;
    }

    /// None unless an object is bad.
    fn find_source(&self) -> Option<NodeId> {
        let (archive, services) = (self.edition().archive, &self.services);
        let bad: Vec<_> = archive.stubs().filter(|it| it.0.state().is_bad()).collect();
        let Some(period) = bad.iter().map(|it| it.1).reduce(Period::join) else {
            self.archiving.mending.lock().inquiry = None;
            return None;
        };
        let (bucket, inquiry) = (&services.runs.bucket, self.inquire_about(period)?);
        let condition_of = |node: NodeId| {
            let report: Report = bucket.ask(node, &Question::Replica(self.group, Some(inquiry)))?;
            services.check_source(self.group, node).ok()?;
            report.voters.map(|_| report.condition)
        };
        // What has come from one source is of no use with another.
        let last = self.archiving.mending.lock().source;
        if let Some(Condition::Sound { .. } | Condition::Checking) = last.and_then(condition_of) {
            return last;
        }
        let sound = |from| match condition_of(from)? {
            Condition::Sound { bytes, sample } => Some((from, bytes, sample)),
            _ => None,
        };
        let voters = bucket.peers().ok()?.voters(self.group)?;
        let (from, total_bytes, sample) =
            voters.into_iter().filter(|&it| it != inquiry.from).find_map(sound)?;
        let copy = CopyProgress { from, bytes: 0, total_bytes };
        let works =
            || sample.map_or_else(|| bucket.works_for(self.group).is_ok(), |it| bucket.reads(it));
        let has_room = copy.disk_lacking(services.space().spare_bytes()) == 0;
        (has_room && works() && bad.iter().any(|it| it.0.is_lost()) && works()).then_some(from)
    }

    /// The inquiry that is under way, or a new one if that does not cover the period.
    fn inquire_about(&self, period: Period) -> Option<Inquiry> {
        let inquiry = &mut self.archiving.mending.lock().inquiry;
        let period = inquiry.map_or(period, |it| it.period.join(period));
        if inquiry.is_none_or(|it| it.period != period) {
            *inquiry = self.services.inquiry(period);
        }
        *inquiry
    }
}
