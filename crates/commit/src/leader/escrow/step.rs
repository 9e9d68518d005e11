//! The ruling on one wallet's part of a transfer.
//!
//! **A step is claimed if it is allowed in the worst ending of the wallet's undecided claims, and declined if it is not
//! allowed in the best.** That goes for funds, a cap and a limit on debits alike. An undecided change of terms is one
//! more claim that may end either way. Only a step that is left in doubt waits, and [`precedence`](super::precedence)
//! says who then goes first.

use meridian_model::{Amendment, Reason, WalletId, WalletLimits, WalletState, WalletStatus};
use meridian_money::ActionKind;
use meridian_protocol::Budget;
use meridian_protocol::ports::Book;
use meridian_time::Timestamp;

use super::contended::ContendedWallet;
use super::sums::Sums;
use super::{ClaimRequest, Claims, Escrow, EscrowVerdict, Horizon, operations};
use crate::ledger::Posting;
use crate::money::{Fit, Funds, Undecided};

pub struct Step<'a, B> {
    pub escrow: &'a Escrow,
    pub history: (&'a B, &'a Budget),
    pub request: &'a ClaimRequest<'a>,
    /// The stamp that a claim or a decline would get.
    pub at: Timestamp,
    pub horizon: Horizon,
    pub id: WalletId,
    /// With the terms that have been posted.
    pub wallet: WalletState,
    /// All that it claims, and the part of that which its hold does not cover.
    pub whole: Posting,
    pub posting: Posting,
    pub claims: Option<Claims<'a>>,
}

impl Escrow {
    #[inline(never)]
    pub(super) fn weigh(
        &self,
        history @ (book, _): (&impl Book, &Budget),
        request: &ClaimRequest,
        at: Timestamp,
        horizon: Horizon,
    ) -> EscrowVerdict {
        let mut ruling = EscrowVerdict::Claim;
        for &whole in request.postings {
            let posting @ Posting { slot, change, kind } =
                operations::beyond_hold(book, whole, request.plan);
            let held = if kind == ActionKind::Post && change >= 0 {
                0
            } else {
                book.unspendable(slot, at)
            };
            let (account, claims) = (book.account(slot), self.wallets.get(slot));
            let (id, wallet) = (account.wallet, account.state(book.amendments(slot), held));
            let step = Step {
                escrow: self,
                history,
                request,
                at,
                horizon,
                id,
                wallet,
                whole,
                posting,
                claims,
            };
            match step.rule() {
                last @ (EscrowVerdict::Decline(_) | EscrowVerdict::Overflow(_)) => return last,
                found => ruling = ruling.max(found),
            }
        }
        ruling
    }
}

impl<'a, B: Book> Step<'a, B> {
    #[inline(always)]
    pub fn contended(&self) -> Option<&'a ContendedWallet> {
        self.claims.and_then(Claims::contended)
    }

    /// Of all the wallet's claims.
    pub fn sums(&self) -> Sums {
        self.claims.map(Claims::sums).unwrap_or_default()
    }

    /// Of those that are [stuck](super::precedence).
    pub fn stuck(&self) -> Option<Sums> {
        self.contended()?.precedence.as_ref()?.stuck()
    }

    #[inline(always)]
    fn rule(&self) -> EscrowVerdict {
        let is_usual = (self.posting.kind, self.wallet.status, self.wallet.limits)
            == (ActionKind::Post, WalletStatus::Open, WalletLimits::NONE)
            && self
                .contended()
                .is_none_or(|it| !it.is_restricted() && it.operations.sums.privileged_debits == 0);
        if is_usual { self.by_funds(self.wallet) } else { self.rule_in_full() }
    }

    #[inline(never)]
    fn rule_in_full(&self) -> EscrowVerdict {
        let own = self.by_both_terms();
        let ruling = if own <= EscrowVerdict::Wait { own.max(self.by_precedence()) } else { own };
        self.note_turn(own, ruling);
        self.count_against_limit();
        ruling
    }

    /// The wallet as it will be if its undecided change of terms commits.
    pub fn amended(&self) -> Option<WalletState> {
        let (mut wallet, operations) = (self.wallet, &self.contended()?.operations);
        self.escrow.wallets.note(operations.is_intact());
        match operations.amendment? {
            Amendment::OverdraftLimit(limit) => wallet.overdraft_limit = limit,
            Amendment::Status(status) | Amendment::Freeze(status) => wallet.status = status,
            Amendment::MaxBalance(cap) => wallet.limits.max_balance = cap,
            Amendment::DebitLimit(limit) => wallet.limits.debit_limit = limit,
        }
        Some(wallet)
    }

    fn by_both_terms(&self) -> EscrowVerdict {
        use EscrowVerdict::{DeclineAt, Forbidden, Ride, Wait, Yield};
        let ruling = self.by_terms(self.wallet);
        let is_changing = self.contended().is_some_and(|it| it.operations.amendments > 0);
        // One change waits for another, and none opens a wallet that is closed.
        if !is_changing
            || self.posting.kind.amends()
            || matches!(ruling, Forbidden(_, Reason::Closed))
        {
            return ruling;
        }
        // What a rider lacks, and what a wallet could pay in the past, are known only for the posted terms.
        let of_now = |it| if matches!(it, Ride | DeclineAt(..)) { Wait } else { it };
        match (of_now(ruling), self.amended().map(|it| of_now(self.by_terms(it)))) {
            (before, Some(after)) if before == after || before.max(after) <= Wait => {
                before.max(after)
            }
            _ => Yield,
        }
    }

    fn by_terms(&self, wallet: WalletState) -> EscrowVerdict {
        match self.by_operation(wallet).unwrap_or_else(|| self.by_funds(wallet)) {
            short @ EscrowVerdict::Decline(_) => short,
            found => found.max(self.by_limits(wallet)),
        }
    }

    #[inline(always)]
    fn by_funds(&self, wallet: WalletState) -> EscrowVerdict {
        let (Posting { slot, change, kind }, request) = (self.posting, self.request);
        let (claims, contended, amount) = (self.claims, self.contended(), -i128::from(change));
        let funds = Funds::of(wallet, claims.map_or_else(Undecided::default, Claims::undecided));
        let freed = || contended.map_or(0, |it| it.operations.sums.freed(wallet));
        let is_next = || !contended.is_some_and(|it| it.is_behind_older(request.age));
        let can_ride = |lacking| {
            // A rider draws only what it lacks itself, so the wallet must owe nothing besides.
            request.may_ride
                && kind == ActionKind::Post
                && !funds.is_beyond_limit()
                && contended.is_none_or(|it| it.operations.sums.unlimited_debits == 0)
                && claims.is_some_and(|it| lacking <= it.spare() && it.is_moving(self.horizon))
        };
        let wait = || match self.stuck().is_some_and(|it| it.leave_in_doubt(wallet, amount)) {
            true => EscrowVerdict::Stuck,
            false => EscrowVerdict::Wait,
        };
        match funds.fit(change) {
            Fit::Overflows => EscrowVerdict::Overflow(slot),
            Fit::Short if amount > funds.most() + freed() => EscrowVerdict::Decline(slot),
            Fit::Fits | Fit::MayOverflow if !request.is_backed && funds.is_large(change) => {
                EscrowVerdict::Unbacked
            }
            Fit::MayOverflow => EscrowVerdict::MayOverflow(slot),
            Fit::Fits if funds.crowds_out_small(change) => EscrowVerdict::Yield,
            Fit::Fits
                if change > 0 && contended.is_some_and(|it| it.pauses_credits_of(request.age)) =>
            {
                EscrowVerdict::Yield
            }
            Fit::Fits if change >= 0 || is_next() => EscrowVerdict::Claim,
            Fit::Undecided { lacking } if is_next() && can_ride(lacking) => EscrowVerdict::Ride,
            // No lack of funds declines it, now or in the past.
            _ if kind == ActionKind::PostPrivileged => EscrowVerdict::Wait,
            // In the past its hold may have had more left.
            _ if kind.exceeds_hold() || request.stamp > self.horizon.overdue => wait(),
            _ => {
                let needed = funds.balance_needed_for(amount) - freed();
                let low =
                    contended.and_then(|it| it.lows.as_ref()?.short_of(needed, request.stamp));
                low.map_or_else(wait, |at| EscrowVerdict::DeclineAt(slot, at))
            }
        }
    }
}
