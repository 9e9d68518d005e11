//! What a batch of small reads asks of one group, and the answers.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::columns::Column;
use meridian_model::packing::{Unpacker, put_unsigned};
use meridian_model::{Few, WalletId};
use meridian_time::Timestamp;

use super::{CallId, ReadMode, encode};

/// Each wallet is a read of its own. Its leader answers in any order, and may answer one singly, under [its own call](Self::call_of).
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Slice {
    /// It waits, or is strong.
    pub how: ReadMode,
    pub wallets: Few<WalletId>,
    /// Of each in its batch.
    pub places: Few<u16>,
}

/// The wallet at this place has this balance at every timestamp from one up to the other.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct SliceRow {
    pub place: u16,
    pub balance: i64,
    /// The timestamp that was asked for, unless a strong read must move up.
    pub from: Timestamp,
    pub until: Timestamp,
}

impl Slice {
    /// These bits of a batch's call are zero.
    pub const PLACE_BITS: u32 = 10;
    pub const PLACES_MAX: usize = (1 << Self::PLACE_BITS) - 1;

    #[inline(always)]
    pub fn call_of(batch: CallId, place: u16) -> CallId {
        batch.wrapping_add(1 + CallId::from(place))
    }

    /// The batch's call, and the place if this is a wallet's.
    #[inline(always)]
    pub fn place_of(call: CallId) -> (CallId, Option<u16>) {
        let low = call & Self::PLACES_MAX as CallId;
        (call - low, (low as u16).checked_sub(1))
    }

    pub(super) fn put(&self, out: &mut Vec<u8>) {
        encode(&self.how, out);
        put_unsigned(out, self.wallets.len() as u64);
        <Column>::put(out, &self.wallets, |&it| it);
        <Column>::put(out, &self.places, |&it| it.into());
    }

    pub(super) fn take(input: &mut Unpacker) -> Option<Self> {
        let how = ReadMode::deserialize(&mut input.0).ok()?;
        let (count, bytes, [wallets, places]) = take_columns(input)?;
        Some(Self {
            how,
            wallets: collect(count, |row| wallets.get(bytes, row)),
            places: collect(count, |row| places.get(bytes, row) as u16),
        })
    }
}

impl SliceRow {
    /// `at` is the answer's timestamp. Nearly all rows have the same two distances from it, which then take no room.
    pub(super) fn put_all(rows: &[Self], at: Timestamp, out: &mut Vec<u8>) {
        let distance = |time: Timestamp| time.as_nanos().wrapping_sub(at.as_nanos()) as u64;
        put_unsigned(out, rows.len() as u64);
        <Column>::put(out, rows, |it| it.place.into());
        <Column>::put(out, rows, |it| it.balance as u64);
        <Column>::put(out, rows, |it| distance(it.from));
        <Column>::put(out, rows, |it| distance(it.until));
    }

    pub(super) fn take_all(input: &mut Unpacker, at: Timestamp) -> Option<Few<Self>> {
        let (count, bytes, [places, balances, from, until]) = take_columns(input)?;
        let time = |distance| Timestamp::from_nanos(at.as_nanos().wrapping_add_unsigned(distance));
        Some(collect(count, |row| Self {
            place: places.get(bytes, row) as u16,
            balance: balances.get(bytes, row) as i64,
            from: time(from.get(bytes, row)),
            until: time(until.get(bytes, row)),
        }))
    }
}

/// Returns the count of rows, and the bytes that the columns lie in.
#[inline(always)]
fn take_columns<'a, const N: usize>(
    input: &mut Unpacker<'a>,
) -> Option<(usize, &'a [u8], [Column; N])> {
    let count = Some(input.small()? as usize).filter(|&it| it <= Slice::PLACES_MAX)?;
    let (bytes, mut columns) = (input.0, [Column::default(); N]);
    for column in &mut columns {
        *column = Column::take(bytes, input, count)?;
    }
    Some((count, bytes, columns))
}

#[inline(always)]
fn collect<T: Copy>(count: usize, row: impl Fn(usize) -> T) -> Few<T> {
    let rows = (0..count).map(row);
    if count > 3 { Vec::from_iter(rows).into() } else { rows.collect() }
}
