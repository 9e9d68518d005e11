//! The ruling on a step by its kind and its wallet's status.
//!
//! An undecided claim can commit on either side of a change of terms. So **a change waits for the claims that
//! it might not allow.** A privileged debit waits in the same way for the debits that it might leave short, or
//! it could commit below one and spend what that was promised. The code calls both *overrides*.
//! `models/terms.pml` and `models/limits.pml` have the argument.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use meridian_model::{
    Action, Amendment, DebitLimit, Kind, Plan, Reason, WalletState, WalletStatus,
};
use meridian_money::{ActionKind, forbids};
use meridian_protocol::ports::Book;
use meridian_time::Timestamp;

use super::contended::Claim;
use super::step::Step;
use super::sums::Sums;
use super::{Claims, EscrowVerdict};
use crate::ledger::Posting;
use crate::money::{Fit, Funds, Undecided};
use crate::parity;

/// A wallet's open claims, as far as they are not plain postings.
#[derive(Default)]
pub struct OperationClaims {
    pub amendments: i32,
    /// If there is just one.
    pub amendment: Option<Amendment>,
    parity: u8,
    pub sums: Sums,
    /// What each releases, by its stamp.
    released: BTreeMap<Timestamp, i64>,
}

impl OperationClaims {
    /// Whether such a claim counts only by its amount, so that its wallet need not be contended.
    #[inline(always)]
    pub fn leave_out(kind: ActionKind) -> bool {
        matches!(kind, ActionKind::Post | ActionKind::Reserve | ActionKind::Expect)
    }

    #[cold]
    pub fn add(&mut self, claim: Claim, action: Action) {
        if let Action::Amend(amendment) = action {
            self.amendments += 1;
            self.set_amendment(Some(amendment).filter(|_| self.amendments == 1));
        } else if claim.kind.may_free() {
            self.released.insert(claim.stamp, action.released());
        }
        self.sums = self.sums + self.sums_of(claim);
    }

    #[cold]
    pub fn remove(&mut self, claim: Claim) {
        if Self::leave_out(claim.kind) {
            return;
        }
        self.sums = self.sums - self.sums_of(claim);
        self.released.remove(&claim.stamp);
        if claim.kind.amends() {
            self.amendments -= 1;
            self.set_amendment(None);
        }
    }

    /// For any open claim of the wallet.
    pub fn sums_of(&self, Claim { kind, change, stamp, .. }: Claim) -> Sums {
        Sums::of(kind, change, self.released.get(&stamp).copied().unwrap_or(0))
    }

    fn set_amendment(&mut self, amendment: Option<Amendment>) {
        (self.amendment, self.parity) = (amendment, parity::of_value(&amendment));
    }

    pub fn is_intact(&self) -> bool {
        self.parity == parity::of_value(&self.amendment)
    }
}

/// What a change of terms or a privileged debit would do to a wallet.
#[derive(Clone, Copy)]
pub enum Override {
    Terms(Amendment),
    Debit(i64),
}

impl Override {
    pub fn of(Posting { kind, change, .. }: Posting, operation: Option<&Kind>) -> Option<Self> {
        match operation {
            Some(&Kind::Amend { amendment, .. }) => Some(Self::Terms(amendment)),
            _ => (kind == ActionKind::PostPrivileged && change < 0).then_some(Self::Debit(-change)),
        }
    }

    /// Whether it could not go ahead beside this step, which is among `claims`. `may_pass` tells whether
    /// those and so much more might pass a limit on debits.
    pub fn waits_for(
        self,
        wallet: WalletState,
        claims: Sums,
        (kind, change): (ActionKind, i64),
        may_pass: impl Fn(DebitLimit, i128) -> bool,
    ) -> bool {
        let is_short = |wallet, more| {
            let funds = Funds::of(wallet, Undecided { debits: claims.debits + more, credits: 0 });
            change < 0 && !kind.may_pass_limit() && funds.least() < 0
        };
        let (limits, is_limited) = (wallet.limits, kind.is_bound_by_limits());
        match self {
            Self::Debit(amount) => {
                let limit = limits.debit_limit.filter(|_| change < 0 && is_limited);
                is_short(wallet, amount.into())
                    || limit.is_some_and(|it| may_pass(it, amount.into()))
            }
            Self::Terms(Amendment::MaxBalance(cap)) => cap.is_some_and(|cap| {
                let is_lower = limits.max_balance.is_none_or(|before| cap < before);
                let most = i128::from(wallet.posted) + claims.credits;
                is_lower && change > 0 && is_limited && most > cap.into()
            }),
            Self::Terms(Amendment::DebitLimit(limit)) => limit.is_some_and(|limit| {
                let is_tighter =
                    |it: DebitLimit| limit.amount < it.amount || limit.window > it.window;
                limits.debit_limit.is_none_or(is_tighter)
                    && change < 0
                    && is_limited
                    && may_pass(limit, 0)
            }),
            Self::Terms(Amendment::OverdraftLimit(overdraft_limit)) => {
                overdraft_limit < wallet.overdraft_limit
                    && is_short(WalletState { overdraft_limit, ..wallet }, 0)
            }
            Self::Terms(Amendment::Status(WalletStatus::Closed)) => true,
            Self::Terms(Amendment::Status(status) | Amendment::Freeze(status)) => {
                forbids(WalletState { status, ..wallet }, kind, change).is_some()
            }
        }
    }
}

/// The part of a claim that needs funds. `models/replace.pml` has the argument.
#[inline]
pub(super) fn beyond_hold(book: &impl Book, whole: Posting, plan: Option<&Plan>) -> Posting {
    let Some(plan) = plan.filter(|_| whole.kind.exceeds_hold()) else { return whole };
    Posting {
        change: whole.change + plan.action_on(book.account(whole.slot).wallet).released(),
        ..whole
    }
}

impl<B: Book> Step<'_, B> {
    pub fn overrides(&self) -> Option<Override> {
        Override::of(self.posting, self.request.kind)
    }

    fn waits_for_a_claim(&self) -> bool {
        let Some((this, claims)) = self.overrides().zip(self.claims) else { return false };
        let (sums, may_pass) = (self.sums(), OnceCell::new());
        let may_pass = |limit, more| *may_pass.get_or_init(|| self.may_pass(limit, more));
        claims.open().any(|it| {
            it.kind.amends() || this.waits_for(self.wallet, sums, (it.kind, it.change), may_pass)
        })
    }

    /// None if it is up to the wallet's funds and limits.
    pub fn by_operation(&self, wallet: WalletState) -> Option<EscrowVerdict> {
        let (Posting { slot, change, kind }, claims, sums) =
            (self.posting, self.claims, self.sums());
        let undecided = claims.map_or_else(Undecided::default, Claims::undecided);
        let is_claimed = claims.and_then(Claims::oldest).is_some();
        let out_of_range =
            if is_claimed { EscrowVerdict::Wait } else { EscrowVerdict::Overflow(slot) };
        let fits = Funds::of(wallet, undecided).fit(change) == Fit::Fits;
        let may_be_empty = (-sums.credits..=sums.debits).contains(&wallet.posted.into());
        Some(match (kind, forbids(wallet, kind, change)) {
            (_, Some(Reason::Closed)) => EscrowVerdict::Forbidden(self.id, Reason::Closed),
            (ActionKind::Close, _) if !may_be_empty => {
                EscrowVerdict::Forbidden(self.id, Reason::NotEmpty)
            }
            _ if kind.amends() && self.waits_for_a_claim() => EscrowVerdict::Wait,
            (_, Some(reason)) => EscrowVerdict::Forbidden(self.id, reason),
            // While either is undecided, so may a waiter be. A capture's money counts twice meanwhile.
            (ActionKind::Release | ActionKind::Extend | ActionKind::Capture, _)
                if (kind != ActionKind::Capture || change < 0)
                    && self
                        .contended()
                        .is_some_and(|it| it.pauses_credits_of(self.request.age)) =>
            {
                EscrowVerdict::Yield
            }
            // Held money is the hold's already, so no limit applies.
            (
                ActionKind::Amend
                | ActionKind::Close
                | ActionKind::Capture
                | ActionKind::Release
                | ActionKind::Extend
                | ActionKind::Expect
                | ActionKind::Verify,
                _,
            ) => EscrowVerdict::Claim,
            (ActionKind::PostPrivileged, _) if change < 0 && !fits => {
                if sums.has_ordinary_debit() {
                    EscrowVerdict::Wait
                } else if Funds::unlimited(wallet, undecided).fit(change) == Fit::Fits {
                    EscrowVerdict::Claim
                } else {
                    out_of_range
                }
            }
            (ActionKind::Reserve | ActionKind::Raise, _)
                if fits
                    && i128::from(wallet.held) + undecided.debits - i128::from(change)
                        > i64::MAX.into() =>
            {
                out_of_range
            }
            (
                ActionKind::Post
                | ActionKind::PostPrivileged
                | ActionKind::Reserve
                | ActionKind::Raise
                | ActionKind::Tip,
                _,
            ) => return None,
        })
    }
}
