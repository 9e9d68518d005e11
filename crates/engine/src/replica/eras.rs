//! What becomes of a replica when its node's era changes (see the store's `Mark`).
//!
//! If the era is only in doubt, a replica that had lost nothing before keeps its incarnation. It neither votes
//! nor acknowledges, and comes back like a start that has proved its disk, once the former era is borne out.

use meridian_time::Monotonic;
use raft::INVALID_ID;

use super::Replica;
use super::rejoin::Rejoin;
use crate::lane::{EraChange, Lane};
use crate::timing::VERDICT_WAIT;

#[derive(Default)]
pub struct Doubt {
    /// The era of the proof, while one is held.
    pub era: u32,
    /// When we began to rely on it.
    pub since: Monotonic,
}

impl Replica {
    /// The era in which it is known to have lost nothing, if `present` is the node's.
    pub(super) fn whole_in(&self, present: u32) -> Option<u32> {
        let proved = self.proof.is_held.then_some(self.proof.doubt.era);
        if self.has_rejoined() { Some(present) } else { proved }
    }

    pub fn change_eras(&mut self, lane: &mut Lane, EraChange { is_new, carried }: EraChange) {
        let is_carried = match carried {
            [None, _] => false,
            [Some(last), _] => self.whole_in(last).is_some_and(|it| carried.contains(&Some(it))),
        };
        let rests_on_the_former = self.awaits_backers() && self.proof.doubt.era != lane.config.era;
        match lane.config.former {
            Some(former) if is_new && is_carried => self.doubt_era(lane, former.era),
            _ if is_new || rests_on_the_former && !is_carried => self.begin_era(lane),
            // The peers' answers may have been waiting for this verdict.
            _ => self.weigh_proof(lane),
        }
    }

    fn doubt_era(&mut self, lane: &mut Lane, era: u32) {
        lane.counters.proofs_doubted += 1;
        self.abdicate(lane);
        lane.end_life_of(self.group);
        let has_run_on = self.has_run_on();
        self.recall(|_| true);
        self.raft.raft.become_follower(self.term(), INVALID_ID);
        self.undo_write_off();
        self.words.end_view();
        let mut rejoin = Rejoin::default();
        rejoin.search.has_run_on = has_run_on;
        (self.rejoin, self.round) = (Some(rejoin), self.round + 1);
        (self.answers, self.shortcut) = Default::default();
        self.proof.is_held = true;
        self.proof.doubt = Doubt { era, since: lane.now };
        // A restart knows only this former era, and the disk may name an earlier one.
        self.fence.is_changed = true;
    }

    /// Whether the mark has found the proof good, if one is held.
    pub(super) fn is_judged(&self, lane: &Lane) -> bool {
        let era = self.proof.doubt.era;
        let is_borne_out = lane.config.former.is_some_and(|it| it.era == era && it.is_borne_out);
        lane.has_told_time() && (era == lane.config.era || is_borne_out)
    }

    /// To give up a proof that is about to be borne out could leave too few voters that have one.
    pub(super) fn expects_a_verdict(&self, lane: &Lane) -> bool {
        let Doubt { era, since } = self.proof.doubt;
        era != lane.config.era && lane.now - since < VERDICT_WAIT
    }

    /// An operator has said that the disk is not old, which is all that the referees could say.
    pub(super) fn lift_doubt(&mut self, lane: &Lane) {
        self.proof.doubt.era = lane.config.era;
    }
}
