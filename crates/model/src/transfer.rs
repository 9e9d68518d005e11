//! Wallets, transfers and their outcomes.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::Timestamp;

use crate::{Currency, Few, Invalid};

pub type WalletId = u64;
/// Chosen by the client, and unique only among the transfers of one owner wallet.
pub type TransferId = u128;

pub const LEGS_MAX: usize = 1_000;
pub const REFERENCE_BYTES_MAX: usize = 140;

/// What a wallet is opened with. Terms never change afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    pub currency: Currency,
    pub opening_balance: i64,
    /// How far below zero the balance may go. Zero unless the wallet is an issuer.
    pub overdraft_limit: i64,
}

impl Terms {
    pub fn check(&self) -> Result<(), Invalid> {
        if self.overdraft_limit < 0 || self.opening_balance < -self.overdraft_limit {
            return Err(Invalid::Terms);
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Leg {
    pub wallet: WalletId,
    /// Negative for a debit.
    pub change: i64,
}

/// What makes two requests the same transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshDeserialize)]
// The id's own alignment would add padding to every message and table that holds one.
#[repr(Rust, packed(8))]
pub struct Identity {
    pub owner: WalletId,
    pub id: TransferId,
}

impl BorshSerialize for Identity {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        (self.owner, self.id).serialize(writer)
    }
}

/// Build one with [`Transfer::new`], which checks it and puts it in canonical form.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub identity: Identity,
    /// Sorted by wallet, so that a retry that lists them in another order is the same content.
    pub legs: Few<Leg>,
    /// When given, every wallet must hold it. Either way all wallets must hold the same one.
    pub currency: Option<Currency>,
    pub reference: Box<str>,
}

impl Transfer {
    /// Without an `owner`, the lowest-numbered debited wallet owns the transfer.
    #[inline(always)]
    pub fn new(
        id: TransferId,
        owner: Option<WalletId>,
        mut legs: Few<Leg>,
        currency: Option<Currency>,
        reference: Box<str>,
    ) -> Result<Self, Invalid> {
        if !(2..=LEGS_MAX).contains(&legs.len()) {
            return Err(Invalid::LegCount { count: legs.len() as u64 });
        }
        if reference.len() > REFERENCE_BYTES_MAX {
            return Err(Invalid::ReferenceTooLong);
        }
        legs.sort_unstable_by_key(|leg| leg.wallet);
        if let Some(pair) = legs.windows(2).find(|pair| pair[0].wallet == pair[1].wallet) {
            return Err(Invalid::RepeatedWallet { wallet: pair[0].wallet });
        }
        if let Some(leg) = legs.iter().find(|leg| leg.change == i64::MIN) {
            return Err(Invalid::Overflow { wallet: leg.wallet });
        }
        let sum: i128 = legs.iter().map(|leg| i128::from(leg.change)).sum();
        if sum != 0 {
            return Err(Invalid::Unbalanced { sum });
        }
        let first_debit = legs.iter().find(|leg| leg.change < 0).ok_or(Invalid::MovesNothing)?;
        let owner = owner.unwrap_or(first_debit.wallet);
        if legs.iter().all(|leg| leg.wallet != owner) {
            return Err(Invalid::OwnerNotALeg { owner });
        }
        Ok(Self { identity: Identity { owner, id }, legs, currency, reference })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    Confirmed,
    /// `wallet` lacked the funds at the outcome's timestamp.
    Declined {
        wallet: WalletId,
    },
}

/// A transfer's one final result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    pub verdict: Verdict,
    pub timestamp: Timestamp,
}

/// A commit's place in the one order that everyone sees. Timestamps tie, so the identity is part of it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Position {
    pub timestamp: Timestamp,
    pub identity: Identity,
}

impl Position {
    /// Above every commit at or below `timestamp`, and below every later one.
    pub fn end_of(timestamp: Timestamp) -> Self {
        Self { timestamp, identity: Identity { owner: WalletId::MAX, id: TransferId::MAX } }
    }
}
