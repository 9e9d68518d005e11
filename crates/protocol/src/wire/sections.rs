//! The messages that carry a [section](meridian_model::section) of plain transfers. Each row means just what the
//! message for a single transfer would, and its receiver may turn it into that one.

use std::cell::RefCell;

use meridian_model::columns::Column;
use meridian_model::packing::{Unpacker, put_signed, put_unsigned};
use meridian_model::section::{SECTION_ROWS_MAX, Section};
use meridian_model::{Currency, Identity, Leg};
use meridian_time::Timestamp;

use super::batch::Spares;
use super::{CallId, LedgerMessage, Prepare, PrepareHead, Query, Row};
use crate::sizes::SECTION_LEGS_MAX;

thread_local! {
    static SPARE_CREDITS: RefCell<Vec<Vec<Credit>>> = const { RefCell::new(vec![]) };
    static SPARE_CONFIRMATIONS: RefCell<Vec<Vec<Confirmation>>> = const { RefCell::new(vec![]) };
}

/// A front's first sendings of plain transfers that one group owns. A row's number is its call.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TransferBatch {
    pub stamp: Timestamp,
    pub deadline: Timestamp,
    /// See [`Query::HastyTransfer`].
    pub is_hasty: bool,
    pub rows: Section,
}

impl TransferBatch {
    /// What the row stands for. None if its content is malformed.
    pub fn ask(&self, row: usize) -> Option<LedgerMessage> {
        let Self { stamp, deadline, is_hasty, ref rows } = *self;
        let transfer = Unpacker(rows.content(row).0).transfer(rows.identity(row))?;
        let query = if is_hasty { Query::HastyTransfer } else { Query::Transfer }(transfer);
        Some(LedgerMessage::Ask { call: rows.number(row), stamp, deadline, query, token: 0 })
    }

    pub(super) fn put(&self, out: &mut Vec<u8>) {
        put_signed(out, self.stamp.as_nanos());
        put_signed(out, self.deadline.as_nanos());
        out.push(self.is_hasty.into());
        put_unsigned(out, self.rows.bytes().len() as u64);
        out.extend_from_slice(self.rows.bytes());
    }

    pub(super) fn take(input: &mut Unpacker) -> Option<Self> {
        let (stamp, deadline) = (input.signed()?, input.signed()?);
        let [stamp, deadline] = [stamp, deadline].map(Timestamp::from_nanos);
        let (is_hasty, rows) = (input.array()? == [1], Section::read(input.sized()?)?);
        Some(Self { stamp, deadline, is_hasty, rows })
    }
}

/// The transfer of this call is confirmed at this timestamp.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Confirmation {
    pub call: CallId,
    pub at: Timestamp,
}

impl Row for Confirmation {
    type Head = ();
    const MAX: usize = SECTION_ROWS_MAX;

    fn spares() -> &'static Spares<Self> {
        &SPARE_CONFIRMATIONS
    }

    fn put_head((): &(), _: &mut Vec<u8>) {}

    fn take_head(_: &mut Unpacker) -> Option<()> {
        Some(())
    }

    fn put_all(rows: &[Self], out: &mut Vec<u8>) {
        Column::<1>::put(out, rows, |it| it.call);
        Column::<1>::put(out, rows, |it| it.at.as_nanos() as u64);
    }

    fn take_all(input: &mut Unpacker, count: usize, rows: &mut Vec<Self>) -> Option<()> {
        let bytes = input.0;
        let calls = Column::<1>::take(bytes, input, count)?;
        let times = Column::<1>::take(bytes, input, count)?;
        rows.extend((0..count).map(|row| Self {
            call: calls.get(bytes, row),
            at: Timestamp::from_nanos(times.get(bytes, row) as i64),
        }));
        Some(())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CreditHead {
    pub prepares: PrepareHead,
    /// See [`Prepare::needs_clock`].
    pub needs_clock: bool,
}

/// A participant's leg of a transfer whose only debit is its owner's, and has been claimed.
/// Credits come in order of sequence, and an attempt's in order of wallet.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Credit {
    pub sequence: u64,
    pub identity: Identity,
    /// Of the request.
    pub stamp: Timestamp,
    pub currency: Currency,
    pub leg: Leg,
}

impl CreditHead {
    /// What the credits of one attempt stand for.
    pub fn prepare(&self, credits: &[Credit]) -> Prepare {
        let Credit { sequence, identity, stamp, currency, .. } = credits[0];
        Prepare {
            sequence,
            identity,
            stamp,
            since: stamp,
            currency,
            is_funded: true,
            depth: 0,
            needs_clock: self.needs_clock,
            is_careful: false,
            may_ride: true,
            is_harmless: false,
            is_backed: true,
            is_trial: false,
            legs: credits.iter().map(|it| it.leg).collect(),
            plan: None,
        }
    }
}

impl Credit {
    /// The credits of each attempt in turn.
    #[inline(always)]
    pub fn by_attempt(credits: &[Self]) -> impl Iterator<Item = &[Self]> {
        credits.chunk_by(|one, next| one.sequence == next.sequence)
    }
}

impl Row for Credit {
    type Head = CreditHead;
    const MAX: usize = SECTION_ROWS_MAX * SECTION_LEGS_MAX;

    fn spares() -> &'static Spares<Self> {
        &SPARE_CREDITS
    }

    fn put_head(head: &CreditHead, out: &mut Vec<u8>) {
        Prepare::put_head(&head.prepares, out);
        out.push(head.needs_clock.into());
    }

    fn take_head(input: &mut Unpacker) -> Option<CreditHead> {
        Some(CreditHead {
            prepares: Prepare::take_head(input)?,
            needs_clock: input.array()? == [1],
        })
    }

    fn put_all(rows: &[Self], out: &mut Vec<u8>) {
        out.reserve(96 + 56 * rows.len());
        Column::<1>::put(out, rows, |it| it.sequence);
        <Column>::put(out, rows, |it| it.identity.owner);
        <Column>::put(out, rows, |it| it.stamp.as_nanos() as u64);
        <Column>::put(out, rows, |&Self { currency: Currency([a, b, c]), .. }| {
            u32::from_le_bytes([a, b, c, 0]).into()
        });
        <Column>::put(out, rows, |it| it.leg.wallet);
        <Column>::put(out, rows, |it| it.leg.change as u64);
        rows.iter().for_each(|it| out.extend_from_slice(&{ it.identity.id }.to_le_bytes()));
    }

    fn take_all(input: &mut Unpacker, count: usize, rows: &mut Vec<Self>) -> Option<()> {
        let bytes = input.0;
        let sequences = Column::<1>::take(bytes, input, count)?;
        let mut next = || <Column>::take(bytes, input, count);
        let [owners, stamps, currencies, wallets, changes] =
            [next()?, next()?, next()?, next()?, next()?];
        let ids = input.bytes(count * size_of::<u128>())?.as_chunks().0;
        rows.extend(ids.iter().enumerate().map(|(row, &id)| {
            let [a, b, c, ..] = currencies.get(bytes, row).to_le_bytes();
            Self {
                sequence: sequences.get(bytes, row),
                identity: Identity { owner: owners.get(bytes, row), id: u128::from_le_bytes(id) },
                stamp: Timestamp::from_nanos(stamps.get(bytes, row) as i64),
                currency: Currency([a, b, c]),
                leg: Leg {
                    wallet: wallets.get(bytes, row),
                    change: changes.get(bytes, row) as i64,
                },
            }
        }));
        Some(())
    }
}
