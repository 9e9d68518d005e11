//! Repairing a replica that names an object of which no copy can be read. `models/archive.pml` checks it.
//!
//! Replicas cut their runs at different points, so a peer's objects cannot stand in for it. The replica
//! gives itself up as damaged instead, and is filled again from a sound one. A failing store shows the same
//! to every replica at once, and must cost none. So it does that only on this evidence:
//!
//! 1. All other voters have since read their objects of that period, or one has read all that it has.
//! 2. This node can use the store, and still cannot read the object.
//! 3. All other voters are in service and are a majority, and none is about to give itself up too.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use meridian_engine::{CopyProgress, Damage};
use meridian_model::{GroupId, NodeId};

use super::{Services, Shelf};
use crate::bucket::{Condition, Inquiry, Period, Question, Report};
use crate::failure::damaged;

#[derive(Default)]
pub struct Mending {
    /// The one that this replica is making.
    inquiry: Option<Inquiry>,
    /// It is asking its peers for the last time.
    is_leaving: bool,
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

    /// A replica that has given itself up is filled from a peer that was sound then, while one still is.
    pub fn check_source(&self, group: GroupId, from: NodeId) -> io::Result<()> {
        let sources = self.sound_sources.lock().get(&group).cloned().unwrap_or_default();
        let is_sound = |&node: &NodeId| {
            let report = self.runs.bucket.ask(node, &Question::Replica(group, None));
            matches!(report, Some(Report { voters: Some(_), condition: Condition::Sound { .. } }))
        };
        if !sources.contains(&from) && sources.iter().any(is_sound) {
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
        // In this order, since a replica that gives itself up sets each before it clears the last.
        let stays = !mending.is_leaving
            && self.is_sound()
            && services.quarantine.of_group(self.group).is_none();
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
        Report { voters: peers.voters(self.group).filter(|_| stays), condition }
    }

    /// One try. Does nothing unless an object is bad.
    pub(super) fn mend(self: &Arc<Self>) -> Option<()> {
        let (archive, services) = (self.edition().archive, &self.services);
        let bad: Vec<_> = archive.stubs().filter(|it| it.0.state().is_bad()).collect();
        let Some(period) = bad.iter().map(|it| it.1).reduce(Period::join) else {
            self.archiving.mending.lock().inquiry = None;
            return None;
        };
        let (&from, &Condition::Sound { bytes, sample }) =
            self.sound_peers(period)?.first_key_value()?
        else {
            return None;
        };
        let (bucket, copy) =
            (&services.runs.bucket, CopyProgress { from, bytes: 0, total_bytes: bytes });
        let works =
            || sample.map_or_else(|| bucket.works_for(self.group).is_ok(), |it| bucket.reads(it));
        if copy.disk_lacking(services.runs.free_bytes()) > 0 || !works() {
            return None;
        }
        let (why, _) =
            bad.iter().find(|it| it.0.is_lost()).filter(|_| works())?.0.state().failure?;

        self.archiving.mending.lock().is_leaving = true;
        if let Some(sound) = self.sound_peers(period).filter(|_| self.is_sound()) {
            services.sound_sources.lock().insert(self.group, sound.into_keys().collect());
            self.blame(Damage::Book, &damaged(format!("the archive has lost {why}")));
        }
        self.archiving.mending.lock().is_leaving = false;
        Some(())
    }

    /// Those that this replica could be filled from. None unless rules 1 and 3 hold.
    fn sound_peers(&self, period: Period) -> Option<BTreeMap<NodeId, Condition>> {
        let bucket = &self.services.runs.bucket;
        let voters = bucket.peers().ok()?.voters(self.group).filter(|it| it.len() > 2)?;
        let inquiry = self.inquire_about(period)?;
        let ask = |&node: &NodeId| {
            let report: Report = bucket.ask(node, &Question::Replica(self.group, Some(inquiry)))?;
            (report.voters? == voters).then_some((node, report.condition))
        };
        let others = voters.iter().filter(|&&node| node != inquiry.from);
        let mut peers: BTreeMap<_, _> = others.map(ask).collect::<Option<_>>()?;
        if peers.values().any(|it| matches!(it, Condition::Lacking))
            && peers.values().any(Condition::is_sound)
        {
            self.inquire_about(Period::ALL);
        }
        peers.retain(|_, it| it.is_sound());
        let needed = if inquiry.period == Period::ALL { 1 } else { voters.len() - 1 };
        (peers.len() >= needed).then_some(peers)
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
