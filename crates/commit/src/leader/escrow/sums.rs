//! What some undecided claims on a wallet add up to, which bounds their best and worst endings.

use std::ops::{Add, Sub};

use meridian_model::WalletState;
use meridian_money::ActionKind;

use crate::money::{Funds, Undecided};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sums {
    /// Riders count in full, whatever they have drawn from credits.
    pub debits: i128,
    pub credits: i128,
    /// The most held money that they can free.
    pub released: i128,
    /// The part of `debits` that no limit applies to, and the privileged part of that.
    pub unlimited_debits: i128,
    pub privileged_debits: i128,
    /// The part of `credits` that no cap applies to.
    pub unlimited_credits: i128,
}

impl Sums {
    /// Of one claim, whose hold will reserve `released` less.
    pub fn of(kind: ActionKind, change: i64, released: i64) -> Self {
        let (debits, credits) = (-i128::from(change.min(0)), i128::from(change.max(0)));
        let only_if = |is_so: bool, amount: i128| if is_so { amount } else { 0 };
        Self {
            debits,
            credits,
            released: only_if(kind.may_free(), released.into()),
            unlimited_debits: only_if(kind.may_pass_limit(), debits),
            privileged_debits: only_if(kind == ActionKind::PostPrivileged, debits),
            unlimited_credits: only_if(!kind.is_bound_by_limits(), credits),
        }
    }

    fn zip(self, other: Self, join: fn(i128, i128) -> i128) -> Self {
        Self {
            debits: join(self.debits, other.debits),
            credits: join(self.credits, other.credits),
            released: join(self.released, other.released),
            unlimited_debits: join(self.unlimited_debits, other.unlimited_debits),
            privileged_debits: join(self.privileged_debits, other.privileged_debits),
            unlimited_credits: join(self.unlimited_credits, other.unlimited_credits),
        }
    }

    pub fn undecided(self) -> Undecided {
        Undecided { debits: self.debits, credits: self.credits }
    }

    /// Whether any of the debits needs funds.
    pub fn has_ordinary_debit(self) -> bool {
        self.debits > self.unlimited_debits
    }

    /// How much more the wallet may turn out to have free.
    pub fn freed(self, wallet: WalletState) -> i128 {
        self.released.min(wallet.held.into())
    }

    /// Whether it depends on these claims if the wallet can pay so much.
    pub fn leave_in_doubt(self, wallet: WalletState, amount: i128) -> bool {
        let funds = Funds::of(wallet, self.undecided());
        funds.least() < amount && amount <= funds.most() + self.freed(wallet)
    }
}

impl Add for Sums {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, i128::add)
    }
}

impl Sub for Sums {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.zip(other, i128::sub)
    }
}
