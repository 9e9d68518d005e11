//! What escrow does about steps other than plain postings, and about wallets that have such steps undecided.
//!
//! **A change of terms has its wallet to itself,** since any other claim could commit on either side of
//! it. A privileged debit that passes the limit waits for undecided debits in the same way, or it could
//! commit below one and spend what that was promised. While either waits, the younger steps that would
//! keep it waiting yield. They never wait for it, so it is part of no deadlock.

use meridian_model::{Reason, WalletId, WalletState};
use meridian_money::{ActionKind, forbids};

use super::{Age, Claims, EscrowVerdict};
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
    /// `sign` is 1 for a claim that is made, and -1 for one that ends.
    #[cold]
    pub fn count(&mut self, kind: ActionKind, change: i64, sign: i32) {
        self.amendments += sign * i32::from(kind.amends());
        self.releases += sign * i32::from(kind == ActionKind::Release);
        if kind.may_pass_limit() {
            self.unlimited_debits -= i128::from(sign) * i128::from(change.min(0));
        }
    }
}

/// The ruling on a step, or `None` if it is up to the wallet's funds alone.
#[cold]
pub(super) fn rule(
    (id, wallet): (WalletId, WalletState),
    Posting { slot, change, kind }: Posting,
    claims: Option<&Claims>,
    age: Age,
) -> Option<EscrowVerdict> {
    let contended = claims.and_then(Claims::contended);
    let others = contended.map_or_else(OperationClaims::default, |contended| contended.operations);
    let undecided = claims.map_or_else(Undecided::default, Claims::undecided);
    let is_claimed = claims.and_then(Claims::oldest).is_some();
    let out_of_range = if is_claimed { EscrowVerdict::Wait } else { EscrowVerdict::Overflow(slot) };
    let fits = Funds::of(wallet, undecided).fit(change) == Fit::Fits;
    Some(match (kind, forbids(wallet, kind, change)) {
        (_, Some(Reason::Closed)) => EscrowVerdict::Forbidden(id, Reason::Closed),
        _ if kind.amends() && is_claimed => EscrowVerdict::Wait,
        _ if others.amendments > 0 => EscrowVerdict::Yield,
        (_, Some(reason)) => EscrowVerdict::Forbidden(id, reason),
        (ActionKind::Amend | ActionKind::Close, _) => EscrowVerdict::Claim,
        _ if contended.is_some_and(|contended| contended.queue.holds_back(age, change < 0)) => {
            EscrowVerdict::Yield
        }
        (ActionKind::Release, _)
            if contended.is_some_and(|contended| contended.pauses_credits_of(age)) =>
        {
            EscrowVerdict::Yield
        }
        // Held money is the hold's already, so no limit applies.
        (ActionKind::Capture | ActionKind::Release | ActionKind::Expect, _) => EscrowVerdict::Claim,
        (ActionKind::PostPrivileged, _) if change < 0 && !fits => {
            // Riders count in full, whatever they have drawn from credits.
            if contended.map_or(undecided.debits, |contended| contended.debits)
                > others.unlimited_debits
            {
                EscrowVerdict::Wait
            } else if Funds::unlimited(wallet, undecided).fit(change) == Fit::Fits {
                EscrowVerdict::Claim
            } else {
                out_of_range
            }
        }
        (ActionKind::Reserve, _)
            if fits
                && i128::from(wallet.held) + undecided.debits - i128::from(change)
                    > i64::MAX.into() =>
        {
            out_of_range
        }
        (ActionKind::Post | ActionKind::PostPrivileged | ActionKind::Reserve, _) => return None,
    })
}
