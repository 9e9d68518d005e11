//! **A payee's rule decides a transfer only once every payer has been seen to be able to pay.**
//!
//! Otherwise anyone could learn a stranger's balance for nothing: by offering it money that an empty wallet lacks,
//! and seeing whether the answer is `cap` or `funds`. `models/payers_first.pml` has the argument.
//!
//! Each group rules on its own payers first. The coordinator keeps a participant's objection until the other payers'
//! groups have answered. If the objection is its own group's, it asks those in a trial.

use meridian_protocol::ports::Book;

use super::Leader;
use super::escrow::{ClaimRequest, EscrowVerdict};

impl<B: Book> Leader<'_, B> {
    /// Whether the ruling ends the transfer because of a wallet that does not pay.
    pub(super) fn is_payees_objection(&self, ruling: EscrowVerdict, asked: ClaimRequest) -> bool {
        let wallet_at = |slot| self.ledger.book.account(slot).wallet;
        let wallet = match ruling {
            EscrowVerdict::Forbidden(wallet, _) => wallet,
            EscrowVerdict::Overflow(slot) => wallet_at(slot),
            _ => return false,
        };
        !asked.postings.iter().any(|it| it.pays() && wallet_at(it.slot) == wallet)
    }

    /// `ruling` is on all the postings. If it is a payee's objection, one on the payers alone goes before it.
    #[cold]
    pub(super) fn put_payers_first(
        &self,
        ruling: EscrowVerdict,
        asked: ClaimRequest,
    ) -> EscrowVerdict {
        let payers = Vec::from_iter(asked.postings.iter().copied().filter(|it| it.pays()));
        if payers.is_empty() || !self.is_payees_objection(ruling, asked) {
            return ruling;
        }
        match self.rule(ClaimRequest { postings: &payers, ..asked }) {
            EscrowVerdict::Claim | EscrowVerdict::Ride => ruling,
            on_payers => on_payers,
        }
    }
}
