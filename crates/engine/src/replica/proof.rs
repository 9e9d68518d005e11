//! How a replica comes back when its node has proved that the disk lost nothing (see the store's `Mark`).
//!
//! It keeps its incarnation, and need not hear every voter. But the proof says nothing of what the group
//! did while the process was gone: an operator may have written it off, and a majority of such replicas
//! would form a second group. So it recovers until enough voters *back* it to make a majority with it.
//!
//! A takeover leaves out half of the voters or more, which have all been down together for some seconds.
//! A voter backs another only if it has rejoined, or can show that the two were not down together for so
//! long. So the first of those voters to come back has no backers but the survivors, and:
//!
//! - a survivor that has taken over does not answer it until the log has removed it;
//! - one that has answered another's claim backs nobody until it has an entry from a later leader;
//! - and if it was backed before either, that has ended the views on which a write-off could rest.
//!
//! An operator's release takes the place of the proof, and not of the backers.
//! The ordinary ways of `rejoin` stay open too. `models/rejoin.pml` has this under `PROOFS`.

use meridian_model::NodeId;
use meridian_time::{Interval, Timestamp};

use super::Replica;
use super::eras::Doubt;
use super::rejoin::Rejoin;
use crate::lane::Lane;
use crate::ports::{Safeguard, Standing};
use crate::timing;
use crate::wire::{Backing, Report};

const NEVER: Interval = Interval { earliest: Timestamp::ZERO, latest: Timestamp::ZERO };

#[derive(Default)]
pub struct Proof {
    /// This incarnation is from before the start, and the disk has all that it promised.
    pub is_held: bool,
    pub doubt: Doubt,
    /// Our term when we last answered a peer that may take over.
    pub claimed_in: Option<u64>,
    /// The boot from which each recovering peer last polled us.
    starts: Vec<(NodeId, u64)>,
}

fn backs(backing: Backing, own_absence: Option<Interval>) -> bool {
    match (backing, own_absence) {
        (Backing::Given, _) => true,
        (Backing::UnlessAbsentDuring(theirs), Some(ours))
            if [ours, theirs].contains(&Standing::UNDATED) =>
        {
            [ours, theirs].contains(&NEVER)
        }
        (Backing::UnlessAbsentDuring(theirs), Some(ours)) => {
            let together = ours.latest.min(theirs.latest) - ours.earliest.max(theirs.earliest);
            together < timing::WRITE_OFF_NOTICE
        }
        _ => false,
    }
}

impl Replica {
    pub(super) fn start_proved(&mut self, lane: &mut Lane, era: u32) {
        lane.counters.starts_proved += 1;
        self.proof.doubt = Doubt { era, since: lane.now };
        self.proof.is_held = true;
        self.rejoin = Some(Rejoin::default());
    }

    /// The node may have been restored from a snapshot, so this is a start from an old disk.
    pub fn begin_era(&mut self, lane: &mut Lane) {
        self.abdicate(lane);
        lane.end_life_of(self.group);
        let kept = (self.has_run_on(), self.absence_if_released(lane));
        self.start_anew(lane, self.fence.incarnations.of(self.id.0));
        self.rejoin.iter_mut().for_each(|it| (it.search.has_run_on, it.search.absence) = kept);
    }

    pub fn awaits_backers(&self) -> bool {
        self.proof.is_held && !self.has_rejoined()
    }

    /// One that had rejoined when its era was doubted has not been absent since.
    fn absence(&self, lane: &Lane) -> Option<Interval> {
        if self.has_run_on() { Some(NEVER) } else { lane.absence }
    }

    fn proved_absence(&self, lane: &Lane) -> Option<Interval> {
        self.absence(lane).filter(|_| self.proof.is_held && self.is_judged(lane))
    }

    /// The mark tells none that a freeze could have cut short, and a release denies a restore.
    pub(super) fn absence_if_released(&self, lane: &Lane) -> Option<Interval> {
        match self.proof.is_held {
            true => self.absence(lane).filter(|_| lane.has_told_time()),
            false => self.rejoin.as_ref()?.search.absence,
        }
    }

    fn backers(&self, lane: &Lane, absence: Option<Interval>) -> impl Iterator<Item = &Report> {
        let voters = &self.known_members().voters;
        let reports = self.answers.reports(lane.now);
        reports.filter(move |it| backs(it.backing, absence) && voters.contains(&it.from))
    }

    pub(super) fn is_backed(&self, lane: &Lane, absence: Option<Interval>) -> bool {
        let voters = &self.known_members().voters;
        let count = self.backers(lane, absence).count() + usize::from(voters.contains(&self.id));
        2 * count > voters.len() || !lane.keeps(Safeguard::Backers)
    }

    pub(super) fn backing(&self, lane: &Lane) -> Backing {
        match self.proved_absence(lane) {
            _ if self.proof.claimed_in >= Some(self.log_end().term) => Backing::Claimed,
            _ if self.has_rejoined() => Backing::Given,
            Some(absence) => Backing::UnlessAbsentDuring(absence),
            None => Backing::Withheld,
        }
    }

    /// Our answer may let the poller rejoin, so no write-off that was said before its start may act.
    pub(super) fn hear_of_start(&mut self, lane: &mut Lane, node: NodeId) {
        let Some(peer) = lane.endpoint(node, self.group) else { return };
        let start = (node, lane.links.boot_of(peer));
        if !self.proof.starts.contains(&start) {
            self.proof.starts.retain(|earlier| earlier.0 != node);
            self.proof.starts.push(start);
            self.expect_voter(lane);
            self.words.end_view();
            lane.end_life_of(self.group);
        }
    }

    pub(super) fn weigh_proof(&mut self, lane: &mut Lane) {
        if !self.awaits_backers() || !self.is_judged(lane) {
            return;
        }
        let absence = self.proved_absence(lane);
        if self.is_backed(lane, absence)
            && !self.known_members().has_removed(self.id)
            && self.knows_its_members()
        {
            // A backer may have the first entries of a takeover, and we must not outvote those.
            let bar = self.backers(lane, absence).map(|it| it.log).max().unwrap_or_default();
            self.lower_bar(lane, bar);
        }
    }

    /// A voter whose disk hangs still reports, but could not save the incarnation that would take the proof's
    /// place. Nor is that needed while most have rejoined: if their disks work, their leader vouches for us.
    pub(super) fn keeps_unjudged_proof(&self, lane: &Lane) -> bool {
        self.awaits_backers() && !self.is_judged(lane) && self.most_have_rejoined()
    }

    /// The node can judge its mark only once it has a clock, and a former era only by its referees. A replica
    /// that could do without the proof before then does so, in a new incarnation. Returns whether it must
    /// go on recovering.
    pub(super) fn forgoes_proof(&mut self, lane: &mut Lane) -> bool {
        let is_unjudged = self.awaits_backers() && !self.is_judged(lane);
        if is_unjudged && !self.expects_a_verdict(lane) {
            self.begin_era(lane);
        }
        is_unjudged || !lane.can_reckon()
    }
}
