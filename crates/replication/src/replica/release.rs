//! A *release* is an operator's statement that a replica's disk is no old copy. The replica may then end its
//! recovery without a minority of the voters.
//!
//! It may arrive any amount later, when it has ceased to be true. So it names the replica's *view*, which the
//! operator has read from its status, and so does a freeze. A view ends when the replica starts, is elected, hears
//! a leader after a time without one, installs a copy, or hears of a peer's start.

use meridian_protocol::ports::{CommandResult, Release};

use super::Replica;
use crate::Context;

impl Replica {
    pub fn release(&mut self, lane: &mut Context, Release { id, view }: Release) {
        let applies = self.view == view && !self.is_blank() && !self.has_withdrawn();
        let has_acted = applies && !self.is_frozen() && self.trust_own_disk(lane);
        self.ruling = Some(CommandResult { release: id, has_acted });
    }

    fn trust_own_disk(&mut self, lane: &mut Context) -> bool {
        if !self.may_be_released(lane.view()) {
            return false;
        }
        if let Some(why) = lane.turn.rollback_evidence.reason_to_refuse_release() {
            lane.turn.note(self.group, self.term(), why);
            return false;
        }
        let recovery_target = self.best_voters_log(self.answers.recent(lane.turn.now));
        let has_acted =
            self.skip_unsaved_terms(lane) && self.lower_recovery_target(lane, recovery_target);
        if has_acted {
            lane.turn.counters.releases += 1;
            lane.turn.note(self.group, self.term(), "released by an operator, without every voter");
        }
        has_acted
    }
}
