//! The ruling on a step by its wallet's cap and its limit on debits. `models/limits.pml` has the argument.
//!
//! A debit that depends on undecided claims waits, as it would for funds. A credit must not, since debits may be
//! riding on its attempt's other credits. It gives way and comes back.

use meridian_model::{DebitLimit, Reason, WalletState};
use meridian_money::{ActionKind, Allowance, Used};
use meridian_protocol::ports::Book;
use meridian_time::Span;

use super::step::Step;
use super::sums::Sums;
use super::windows::{NotYet, Question};
use super::{Claims, EscrowVerdict};
use crate::ledger::Posting;

/// Whether the cap allows a credit beside these claims.
pub fn room_for(wallet: WalletState, claims: Sums, kind: ActionKind, change: i64) -> Allowance {
    match Allowance::of_credit(wallet, claims.undecided(), change) {
        allowance if kind.is_bound_by_limits() || allowance == Allowance::Within => allowance,
        // A privileged one could commit below an ordinary one, and take the room that it was promised.
        _ if claims.credits > claims.unlimited_credits => Allowance::Undecided,
        _ => Allowance::Within,
    }
}

fn allowance(
    wallet: WalletState,
    limit: DebitLimit,
    debited: i128,
    claims: Sums,
    amount: i128,
) -> Allowance {
    let may_leave = claims.released + claims.unlimited_debits;
    let used = Used { debited, held: wallet.held, undecided: claims.debits, may_leave };
    Allowance::of_debit(limit, used, amount)
}

impl<B: Book> Step<'_, B> {
    pub fn by_limits(&self, wallet: WalletState) -> EscrowVerdict {
        let Posting { change, kind, .. } = self.posting;
        if change < 0 {
            let limit = wallet.limits.debit_limit;
            return limit.map_or(EscrowVerdict::Claim, |it| self.by_debit_limit(it));
        }
        let room = |claims| room_for(wallet, claims, kind, change);
        match room(self.sums()) {
            Allowance::Within => EscrowVerdict::Claim,
            Allowance::Over => EscrowVerdict::Forbidden(self.id, Reason::Cap),
            // A payer with no money is found out at once, and so takes no turn.
            Allowance::Undecided if !self.request.is_backed => EscrowVerdict::Unbacked,
            Allowance::Undecided if self.stuck().map(room) == Some(Allowance::Undecided) => {
                EscrowVerdict::Stuck
            }
            Allowance::Undecided => EscrowVerdict::Yield,
        }
    }

    fn by_debit_limit(&self, limit: DebitLimit) -> EscrowVerdict {
        let Posting { change, kind, .. } = self.posting;
        let (claims, amount) = (self.sums(), -i128::from(change));
        if !kind.is_bound_by_limits() {
            // It could commit below an ordinary debit, and use what that was promised.
            let must_wait = kind == ActionKind::PostPrivileged
                && claims.has_ordinary_debit()
                && self.may_pass(limit, amount);
            return if must_wait { EscrowVerdict::Wait } else { EscrowVerdict::Claim };
        }
        let debited = match self.debited(limit, amount) {
            Ok(Some(debited)) => debited,
            Ok(None) => return EscrowVerdict::Claim,
            Err(NotYet) => return EscrowVerdict::Yield,
        };
        let beside = |claims| allowance(self.wallet, limit, debited, claims, amount);
        match beside(claims) {
            Allowance::Within => EscrowVerdict::Claim,
            Allowance::Over => EscrowVerdict::Forbidden(self.id, Reason::Limit),
            Allowance::Undecided if self.stuck().map(beside) == Some(Allowance::Undecided) => {
                EscrowVerdict::Stuck
            }
            Allowance::Undecided => EscrowVerdict::Wait,
        }
    }

    /// Whether the wallet's claims and so much `more` might pass this limit, which need not be its own. It errs towards yes.
    pub fn may_pass(&self, limit: DebitLimit, more: i128) -> bool {
        let is_within = |debited| {
            allowance(self.wallet, limit, debited, self.sums(), more) == Allowance::Within
        };
        !self.debited(limit, more).is_ok_and(|it| it.is_none_or(is_within))
    }

    /// The posted debits of the limit's window. Or None, if so much `more` is surely within it.
    fn debited(&self, limit: DebitLimit, more: i128) -> Result<Option<i128>, NotYet> {
        let (floor, oldest) = (self.horizon.floor, self.claims.and_then(Claims::oldest));
        let question = Question {
            slot: self.posting.slot,
            window: limit.window,
            is_proposed: self.wallet.limits.debit_limit.is_none_or(|it| it.window != limit.window),
            at: self.at,
            floor,
            settled: oldest.map_or(floor, |it| floor.min(it - Span::NANOSECOND)),
            undecided: self.sums().debits,
        };
        let is_within =
            |most| allowance(self.wallet, limit, most, Sums::default(), more) == Allowance::Within;
        self.escrow.windows.borrow_mut().debited(self.history, question, is_within)
    }

    /// After the last question about its wallet's debits, and before its claim.
    pub fn count_against_limit(&self) {
        let Posting { slot, change, .. } = self.whole;
        if change < 0 && self.wallet.limits.debit_limit.is_some() {
            self.escrow.windows.borrow_mut().count(slot, -i128::from(change));
        }
    }
}
