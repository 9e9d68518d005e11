//! A peer that begins its sums again, as after a write-off, must not hide that our own disks were put back.
//!
//! The next difference between the two would be taken as their baseline, whoever's loss it is. So **if we have
//! restarted since the last baseline, we log no new one until we have found nothing lost in that restart:** the peer
//! has posted [no attempt of ours](super::restart_check) that our log lacks, and we have our legs of each transfer
//! that it [lists](super::lost_legs) from there on. Otherwise we stop, as for any disagreement.
//!
//! A peer confirms nothing before our vote is committed, so its own loss can make no leg of ours go missing.

use std::collections::BTreeSet;

use meridian_model::GroupId;
use meridian_protocol::ports::Book;
use meridian_protocol::wire::{SharedCursor, SharedPage};

use super::Leader;
use super::lost_legs::Purpose;

/// The peers whose lists this tenure has found complete. It has had no restart.
pub type RollbackChecks = BTreeSet<GroupId>;

impl<B: Book> Leader<'_, B> {
    /// Whether a difference from the peer's new sums may be taken for the peer's own. If not, this asks what it waits for.
    pub(super) fn may_forgive(&mut self, peer: GroupId) -> bool {
        let agreement = &self.ledger.state.agreement;
        let Some(after) = agreement.first_restart_unseen_by(peer) else { return true };
        if agreement.disagreement.is_some() {
            return false;
        }
        let is_free = !agreement.awaited.contains_key(&peer)
            && !agreement.repairs.unrelisted.contains_key(&peer)
            && !self.leadership.repair.lists.shared.contains_key(&peer);
        if let Some(since) = agreement.unchecked.since(peer) {
            self.ask_for_check(peer, since);
        }
        let is_listed = self.leadership.repair.rollback_checks.contains(&peer);
        if !is_listed && is_free {
            self.begin_shared_list(peer, (after, SharedCursor::Start), Purpose::RollbackCheck);
        }
        is_listed && self.is_checked(peer)
    }

    /// Returns where the list goes on. It records no loss, since the operator's `resume` has all of them listed again.
    pub(super) fn go_on_checking(
        &mut self,
        peer: GroupId,
        page: &SharedPage,
        lacks_legs: bool,
    ) -> Option<SharedCursor> {
        if lacks_legs {
            self.log_disagreement(peer);
        } else if let SharedCursor::Transfers { .. } = page.next {
            return Some(page.next);
        } else {
            self.leadership.repair.rollback_checks.insert(peer);
        }
        None
    }
}
