//! A *release* is an operator's statement that a replica's disk is no old copy. The replica may then end its
//! recovery without a minority of the voters. One that has lost its data and is not yet refilled knows better.
//!
//! It may arrive any amount later, when it has ceased to be true. So it names the replica's *view*, which the
//! operator has read from its status, and so does a freeze. A view ends when the replica starts, is elected, hears
//! a leader after a time without one, installs a copy, or hears of a peer's start.
//!
//! `trust_disks` in the cluster file makes the same statement for every start, and that no written-off node returns
//! unheard. A replica that had not caught up before its start is not covered, since its disk may have been emptied.

use meridian_protocol::ports::{CommandResult, Release};

use super::{Disk, Replica};
use crate::{Context, View};

impl Replica {
    pub fn release(&mut self, lane: &mut Context, Release { id, view }: Release) {
        let has_acted = self.view == view && self.trust_own_disk(lane);
        self.ruling = Some(CommandResult { release: id, has_acted });
    }

    /// For the advice that an operator gets.
    pub fn refuses_release(&self, lane: View) -> bool {
        let is_doubted = lane.turn.rollback_evidence.reason_to_refuse_release().is_some();
        !self.has_rejoined() && (is_doubted || !self.may_be_released(lane))
    }

    pub(super) fn rejoin_if_disk_is_trusted(&mut self, lane: &mut Context) {
        if lane.turn.config.limits.trusts_disks
            && matches!(self.state.disk(), Disk::Proved | Disk::Trusted { .. })
            && lane.turn.now - self.started_at >= lane.turn.config.limits.newer_file_wait()
            && self.has_heard_most_voters(lane.view())
            && !self.known_members().has_removed(self.id)
            && !lane.replication.may_lack_the_newest_file(lane.turn)
            && lane.turn.rollback_evidence.reason_to_refuse_release().is_none()
        {
            let recovery_target = self.best_voters_log(self.answers.recent(lane.turn.now));
            self.recover_unaided(lane, recovery_target);
        }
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
        let has_acted = self.recover_unaided(lane, recovery_target);
        if has_acted {
            lane.turn.counters.releases += 1;
            lane.turn.note(self.group, self.term(), "released by an operator, without every voter");
        }
        has_acted
    }
}
