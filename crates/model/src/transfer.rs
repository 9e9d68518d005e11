//! Wallets, transfers and their outcomes.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::Timestamp;

use crate::{Currency, Few, Invalid, Memo, Operation};

pub type WalletId = u64;
/// Chosen by the client, and unique only among the transfers of one owner wallet.
pub type TransferId = u128;

pub const LEGS_MAX: usize = 1_000;
/// An operation that ends a hold also has a step for each of that hold's wallets which it only frees.
pub const PLANNED_LEGS_MAX: usize = 2 * LEGS_MAX;

/// What a wallet is opened with. An [`Amendment`](crate::Amendment) can set another limit.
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
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.owner, self.id).serialize(writer)
    }
}

/// Build one with [`Transfer::new`] or [`Transfer::of_kind`], which check it and put it in canonical form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub identity: Identity,
    /// Sorted by wallet, so that a retry that lists them in another order is the same content.
    ///
    /// With an outcome they are what it posts if confirmed: one leg for each wallet that it touches,
    /// the owner's included. So those of a hold, a void or a change of terms are all zero.
    pub legs: Few<Leg>,
    /// When given, every wallet must hold it. Either way all wallets must hold the same one.
    /// An operation has none here, but one for each leg.
    pub currency: Option<Currency>,
    pub memo: Memo,
    /// A plain transfer has none.
    pub operation: Option<Box<Operation>>,
}

/// What follows a transfer's legs. The first two are spelled as format 24 spells its currency.
#[derive(BorshSerialize, BorshDeserialize)]
enum Detail<O> {
    None,
    Currency(Currency),
    Operation(O),
}

impl BorshSerialize for Transfer {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let plain = self.currency.map_or(Detail::None, Detail::Currency);
        let detail = self.operation.as_deref().map_or(plain, Detail::Operation);
        (self.identity, &self.legs, detail, &self.memo).serialize(writer)
    }
}

impl BorshDeserialize for Transfer {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (identity, legs, detail, memo) = BorshDeserialize::deserialize_reader(reader)?;
        let (currency, operation) = match detail {
            Detail::None => (None, None),
            Detail::Currency(currency) => (Some(currency), None),
            Detail::Operation(operation) => (None, Some(Box::new(operation))),
        };
        Ok(Self { identity, legs, currency, memo, operation })
    }
}

impl Transfer {
    /// Without an `owner`, the lowest-numbered debited wallet owns the transfer.
    #[inline(always)]
    pub fn new(
        id: TransferId,
        owner: Option<WalletId>,
        mut legs: Few<Leg>,
        currency: Option<Currency>,
        memo: Memo,
    ) -> Result<Self, Invalid> {
        let identity =
            PlainTransfer::new(id, owner, &mut legs, currency, memo.borrowed())?.identity;
        Ok(Self { identity, legs, currency, memo, operation: None })
    }

    /// None for an operation.
    #[inline(always)]
    pub fn plain(&self) -> Option<PlainTransfer<'_>> {
        let &Self { identity, ref legs, currency, ref memo, ref operation } = self;
        operation.is_none().then(|| PlainTransfer {
            identity,
            legs,
            currency,
            memo: memo.borrowed(),
        })
    }

    /// How many rows of a page it counts as.
    #[inline]
    pub fn rows(&self) -> usize {
        crate::limits::journal_rows(self.legs.len())
            + self.memo.bytes().len() / (crate::REFERENCE_BYTES_MAX + 1)
    }
}

/// A [`Transfer`] that is no operation, wherever its parts lie.
#[derive(Clone, Copy, Debug)]
pub struct PlainTransfer<'a> {
    pub identity: Identity,
    pub legs: &'a [Leg],
    pub currency: Option<Currency>,
    pub memo: Memo<&'a [u8]>,
}

impl From<PlainTransfer<'_>> for Transfer {
    fn from(PlainTransfer { identity, legs, currency, memo }: PlainTransfer) -> Self {
        Self {
            identity,
            legs: legs.iter().copied().collect(),
            currency,
            memo: memo.into(),
            operation: None,
        }
    }
}

impl<'a> PlainTransfer<'a> {
    /// As [`Transfer::new`]. It sorts the legs.
    #[inline(always)]
    pub fn new(
        id: TransferId,
        owner: Option<WalletId>,
        legs: &'a mut [Leg],
        currency: Option<Currency>,
        memo: Memo<&'a [u8]>,
    ) -> Result<Self, Invalid> {
        if !(2..=LEGS_MAX).contains(&legs.len()) {
            return Err(Invalid::LegCount { count: legs.len() as u64 });
        }
        memo.check()?;
        if !legs.is_sorted_by_key(|leg| leg.wallet) {
            legs.sort_unstable_by_key(|leg| leg.wallet);
        }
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
        Ok(Self { identity: Identity { owner, id }, legs, currency, memo })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    Confirmed,
    /// The outcome's reason held for `wallet` at its timestamp. A reason that is about the whole
    /// operation names the owner.
    Declined {
        wallet: WalletId,
    },
}

/// The rule that a declined transfer met. One about a payer goes before one about a payee. The numbers are on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum Reason {
    Funds = 1,
    /// Its timestamp would have been above its deadline.
    Deadline = 2,
    /// Its timestamp would have been above its hold's expiry.
    Expired = 3,
    /// The hold had been voided, or captured for the last time.
    Settled = 4,
    /// Less was left of the hold, or of the refunded transfer, than it asked for.
    Exceeded = 5,
    Closed = 6,
    Frozen = 7,
    /// A wallet cannot be closed with money posted or held.
    NotEmpty = 8,
    /// The credit would have taken the wallet above its cap.
    Cap = 9,
    /// The debit or hold would have passed the wallet's limit on debits.
    Limit = 10,
    /// Only in an answer, to a token that may not see the reason. No ledger has it.
    Hidden = 11,
}

impl Reason {
    /// As commands and histories spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Funds => "funds",
            Self::Deadline => "deadline",
            Self::Expired => "expired",
            Self::Settled => "settled",
            Self::Exceeded => "exceeded",
            Self::Closed => "closed",
            Self::Frozen => "frozen",
            Self::NotEmpty => "not-empty",
            Self::Cap => "cap",
            Self::Limit => "limit",
            Self::Hidden => "hidden",
        }
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (1..).map_while(Self::from_code)
    }

    pub fn from_code(code: u8) -> Option<Self> {
        Self::try_from_slice(&[code]).ok()
    }

    /// Zero stands for none.
    #[inline]
    pub fn code(reason: Option<Self>) -> u8 {
        reason.map_or(0, |reason| reason as u8)
    }
}

/// A transfer's one final result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub verdict: Verdict,
    pub timestamp: Timestamp,
    /// Set exactly if it is declined.
    pub reason: Option<Reason>,
}

impl Outcome {
    #[inline]
    pub fn confirmed(timestamp: Timestamp) -> Self {
        Self { verdict: Verdict::Confirmed, timestamp, reason: None }
    }

    #[inline]
    pub fn declined(timestamp: Timestamp, wallet: WalletId, reason: Reason) -> Self {
        Self { verdict: Verdict::Declined { wallet }, timestamp, reason: Some(reason) }
    }
}

impl BorshSerialize for Outcome {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let code = Reason::code(self.reason);
        match self.verdict {
            Verdict::Confirmed => (code, self.timestamp).serialize(writer),
            Verdict::Declined { wallet } => (code, wallet, self.timestamp).serialize(writer),
        }
    }
}

impl BorshDeserialize for Outcome {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let reason = match u8::deserialize_reader(reader)? {
            0 => return Timestamp::deserialize_reader(reader).map(Self::confirmed),
            code => Reason::try_from_slice(&[code])?,
        };
        let (wallet, timestamp) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::declined(timestamp, wallet, reason))
    }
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
    pub const fn end_of(timestamp: Timestamp) -> Self {
        Self { timestamp, identity: Identity { owner: WalletId::MAX, id: TransferId::MAX } }
    }
}
