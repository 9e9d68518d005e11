//! Remote attempts whose credits may or may not overflow.
//!
//! If two full wallets pay each other, each credit depends on the other transfer's debit. Were both to give way,
//! they would try again in step for ever. So wait-die holds here as it does for debits: the older one waits.

use meridian_protocol::ports::Book;
use meridian_protocol::wire::AttemptId;

use super::Leader;
use crate::leader::escrow::{ClaimRequest, EscrowVerdict};

/// They are all ruled on again whenever a claim may have ended. Further ones give way.
const WAITING_MAX: usize = 64;

impl<B: Book> Leader<'_, B> {
    #[inline]
    pub(super) fn rule_remote(
        &mut self,
        attempt: AttemptId,
        request: ClaimRequest,
    ) -> EscrowVerdict {
        match self.rule(request) {
            EscrowVerdict::MayOverflow(_) if self.may_await_room(request) => {
                self.leadership.participant.awaiting_room.insert(attempt);
                EscrowVerdict::Wait
            }
            ruling => ruling,
        }
    }

    #[cold]
    fn may_await_room(&self, request: ClaimRequest) -> bool {
        self.leadership.participant.awaiting_room.len() < WAITING_MAX
            && request
                .postings
                .iter()
                .all(|it| self.leadership.escrow.lets_wait(it.slot, request.age))
    }

    #[cold]
    pub(crate) fn retry_awaiting_room(&mut self) {
        for attempt in std::mem::take(&mut self.leadership.participant.awaiting_room) {
            self.retry_remote(attempt);
        }
    }
}
