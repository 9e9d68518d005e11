//! What escrow does about steps other than plain postings, and about wallets that have such steps undecided.
//!
//! An undecided claim can commit on either side of a change of terms. So **a change waits for the claims that
//! it would not allow.** A privileged debit that passes the limit waits for undecided debits in the same way, or
//! it could commit below one and spend what that was promised. While either waits, the new steps that would keep
//! it waiting yield. They never wait for it, so it is part of no deadlock. `models/terms.pml` has the argument.

use meridian_model::{Amendment, Kind, Plan, Reason, WalletId, WalletState, WalletStatus};
use meridian_money::{ActionKind, forbids};
use meridian_protocol::ports::Book;

use super::contended::Claim;
use super::{ClaimRequest, Claims, EscrowVerdict};
use crate::ledger::Posting;
use crate::money::{Fit, Funds, Undecided};

/// A wallet's open claims, as far as they are not plain postings.
#[derive(Clone, Copy, Default)]
pub struct OperationClaims {
    pub amendments: i32,
    /// Those that would free held money. While there are any, the wallet may have more than it seems.
    pub releases: i32,
    /// The sum of the debits that no limit applies to.
    pub unlimited_debits: i128,
}

impl OperationClaims {
    /// Whether such a claim counts only by its amount, so that its wallet need not be contended.
    #[inline(always)]
    pub fn leave_out(kind: ActionKind) -> bool {
        matches!(kind, ActionKind::Post | ActionKind::Reserve | ActionKind::Expect)
    }

    /// `sign` is 1 for a claim that is made, and -1 for one that ends.
    #[cold]
    pub fn count(&mut self, kind: ActionKind, change: i64, sign: i32) {
        self.amendments += sign * i32::from(kind.amends());
        self.releases += sign * i32::from(kind.may_free());
        if kind.may_pass_limit() {
            self.unlimited_debits -= i128::from(sign) * i128::from(change.min(0));
        }
    }
}

/// What a change of terms or a privileged debit would do to a wallet.
#[derive(Clone, Copy)]
pub enum Override {
    Terms(Amendment),
    Debit(i64),
}

impl Override {
    pub fn of(posting: Posting, operation: Option<&Kind>) -> Option<Self> {
        match operation {
            Some(&Kind::Amend { amendment, .. }) => Some(Self::Terms(amendment)),
            _ => {
                (posting.kind == ActionKind::PostPrivileged).then_some(Self::Debit(-posting.change))
            }
        }
    }

    /// Whether it could not go ahead beside this step. `debits` is the sum of the wallet's other undecided ones.
    fn waits_for(self, wallet: WalletState, debits: i128, kind: ActionKind, change: i64) -> bool {
        let is_short = |wallet, debits| {
            let fit = Funds::of(wallet, Undecided { debits, credits: 0 }).fit(change);
            change < 0 && !kind.may_pass_limit() && fit != Fit::Fits
        };
        let is_limited_debit = change < 0 && kind.is_bound_by_limits();
        match self {
            Self::Debit(_) if is_limited_debit && wallet.limits.debit_limit.is_some() => true,
            Self::Debit(amount) => is_short(wallet, debits + i128::from(amount)),
            Self::Terms(Amendment::MaxBalance(cap)) => {
                let is_lower = |cap| wallet.limits.max_balance.is_none_or(|before| cap < before);
                cap.is_some_and(is_lower) && change > 0 && kind.is_bound_by_limits()
            }
            Self::Terms(Amendment::DebitLimit(limit)) => limit.is_some() && is_limited_debit,
            Self::Terms(Amendment::OverdraftLimit(overdraft_limit)) => {
                overdraft_limit < wallet.overdraft_limit
                    && is_short(WalletState { overdraft_limit, ..wallet }, debits)
            }
            Self::Terms(Amendment::Status(WalletStatus::Closed)) => true,
            Self::Terms(Amendment::Status(status)) => {
                forbids(WalletState { status, ..wallet }, kind, change).is_some()
            }
        }
    }

    fn waits_for_any(self, wallet: WalletState, claims: Claims) -> bool {
        let waits_for = |it: Claim| {
            let others = claims.whole_debits() + i128::from(it.change.min(0));
            it.kind.amends() || self.waits_for(wallet, others, it.kind, it.change)
        };
        claims.open().any(waits_for)
    }
}

impl Claims<'_> {
    /// Riders count in full, whatever they have drawn from credits.
    pub(super) fn whole_debits(self) -> i128 {
        self.contended().map_or(self.undecided().debits, |contended| contended.debits)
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

/// The ruling on a step, or `None` if it is up to the wallet's funds alone.
#[cold]
pub(super) fn rule(
    (id, wallet): (WalletId, WalletState),
    posting @ Posting { slot, change, kind }: Posting,
    claims: Option<Claims>,
    ClaimRequest { age, kind: operation, .. }: ClaimRequest,
) -> Option<EscrowVerdict> {
    let contended = claims.and_then(Claims::contended);
    let others = contended.map_or_else(OperationClaims::default, |contended| contended.operations);
    let undecided = claims.map_or_else(Undecided::default, Claims::undecided);
    let is_claimed = claims.and_then(Claims::oldest).is_some();
    let out_of_range = if is_claimed { EscrowVerdict::Wait } else { EscrowVerdict::Overflow(slot) };
    let fits = Funds::of(wallet, undecided).fit(change) == Fit::Fits;
    let debits = claims.map_or(0, Claims::whole_debits);
    let may_be_empty = (-undecided.credits..=debits).contains(&wallet.posted.into());
    let must_wait = || {
        let both = Override::of(posting, operation).zip(claims);
        both.is_some_and(|(this, claims)| this.waits_for_any(wallet, claims))
    };
    let mut waiting = contended.into_iter().flat_map(|it| it.queue.overrides());
    Some(match (kind, forbids(wallet, kind, change)) {
        (_, Some(Reason::Closed)) => EscrowVerdict::Forbidden(id, Reason::Closed),
        (ActionKind::Close, _) if !may_be_empty => EscrowVerdict::Forbidden(id, Reason::NotEmpty),
        _ if kind.amends() && must_wait() => EscrowVerdict::Wait,
        _ if others.amendments > 0 => EscrowVerdict::Yield,
        (_, Some(reason)) => EscrowVerdict::Forbidden(id, reason),
        (ActionKind::Amend | ActionKind::Close, _) => EscrowVerdict::Claim,
        _ if waiting
            .any(|(turn, it)| turn.0 < age && it.waits_for(wallet, debits, kind, change)) =>
        {
            EscrowVerdict::Yield
        }
        // While either is undecided, so may a waiter be. A capture's money counts twice meanwhile.
        (ActionKind::Release | ActionKind::Extend | ActionKind::Capture, _)
            if (kind != ActionKind::Capture || change < 0)
                && contended.is_some_and(|contended| contended.pauses_credits_of(age)) =>
        {
            EscrowVerdict::Yield
        }
        // Held money is the hold's already, so no limit applies.
        (
            ActionKind::Capture
            | ActionKind::Release
            | ActionKind::Extend
            | ActionKind::Expect
            | ActionKind::Verify,
            _,
        ) => EscrowVerdict::Claim,
        (ActionKind::PostPrivileged, _) if change < 0 && !fits => {
            if debits > others.unlimited_debits {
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
