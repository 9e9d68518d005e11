//! Whether a step is within a wallet's cap or its limit on debits, while other steps are undecided.
//!
//! Both bound a sum, which the undecided steps leave within a range. `models/limits.pml` has the argument.

use meridian_model::{DebitLimit, WalletState};

use crate::{ActionKind, Undecided};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Allowance {
    /// At the stamp and at every later timestamp, however the undecided steps end.
    Within,
    /// At the stamp, however they end.
    Over,
    Undecided,
}

impl Allowance {
    #[inline]
    fn of(least: i128, most: i128, bound: i64) -> Self {
        match i128::from(bound) {
            bound if most <= bound => Self::Within,
            bound if least > bound => Self::Over,
            _ => Self::Undecided,
        }
    }

    /// `undecided` counts riders in full.
    #[inline]
    pub fn of_credit(wallet: WalletState, undecided: Undecided, change: i64) -> Self {
        let Some(cap) = wallet.limits.max_balance.filter(|_| change > 0) else {
            return Self::Within;
        };
        let after = i128::from(wallet.posted) + i128::from(change);
        Self::of(after - undecided.debits, after + undecided.credits, cap)
    }

    /// For a debit or a hold of `amount`.
    pub fn of_debit(limit: DebitLimit, used: Used, amount: i128) -> Self {
        let Used { debited, held, undecided, may_leave } = used;
        let least = debited + amount + (i128::from(held) - may_leave).max(0);
        Self::of(least, debited + i128::from(held) + undecided + amount, limit.amount)
    }
}

/// What counts against a limit on debits, at a stamp.
#[derive(Clone, Copy, Debug)]
pub struct Used {
    /// The posted debits of the window that ends at the stamp.
    pub debited: i128,
    pub held: i64,
    /// All undecided debits and holds.
    pub undecided: i128,
    /// The most of `held` that undecided steps can end. Even a capture may commit so early that it has left the window.
    pub may_leave: i128,
}

impl ActionKind {
    /// A capture takes money that has counted since it was held.
    pub fn is_bound_by_limits(self) -> bool {
        matches!(self, Self::Post | Self::Reserve | Self::Raise | Self::Tip)
    }
}

/// Whether a plain posting is surely within the wallet's limits, with no look at its history.
#[inline(always)]
pub fn is_within_limits_at_a_glance(
    wallet: WalletState,
    undecided: Undecided,
    change: i64,
) -> bool {
    match change {
        ..0 => wallet.limits.debit_limit.is_none(),
        0.. => Allowance::of_credit(wallet, undecided, change) == Allowance::Within,
    }
}
