//! What a batch of small reads asks of one group, and the answers.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::packing::Unpacker;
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
        put_column(out, &self.wallets, |it| it.to_le_bytes());
        put_column(out, &self.places, |it| it.to_le_bytes());
    }

    pub(super) fn take(input: &mut Unpacker) -> Option<Self> {
        Some(Self {
            how: ReadMode::deserialize(&mut input.0).ok()?,
            wallets: take_column(input, |&it| WalletId::from_le_bytes(it))?,
            places: take_column(input, |&it| u16::from_le_bytes(it))?,
        })
    }
}

impl SliceRow {
    pub(super) fn put_all(rows: &[Self], out: &mut Vec<u8>) {
        put_column(out, rows, |it| {
            let mut bytes = [0; 26];
            let words = [it.balance, it.from.as_nanos(), it.until.as_nanos()].map(i64::to_le_bytes);
            bytes[..24].copy_from_slice(words.as_flattened());
            bytes[24..].copy_from_slice(&it.place.to_le_bytes());
            bytes
        });
    }

    pub(super) fn take_all(input: &mut Unpacker) -> Option<Few<Self>> {
        take_column(input, |bytes: &[u8; 26]| {
            let word = |at: usize| i64::from_le_bytes(bytes.as_chunks().0[at]);
            let (from, until) = (Timestamp::from_nanos(word(1)), Timestamp::from_nanos(word(2)));
            Self {
                place: u16::from_le_bytes([bytes[24], bytes[25]]),
                balance: word(0),
                from,
                until,
            }
        })
    }
}

#[inline(always)]
pub(super) fn put_column<T, const N: usize>(
    out: &mut Vec<u8>,
    column: &[T],
    bytes: impl Fn(&T) -> [u8; N],
) {
    let count =
        u16::try_from(column.len()).expect("every list that is encoded has a checked length");
    out.extend_from_slice(&count.to_le_bytes());
    let start = out.len();
    out.resize(start + N * column.len(), 0);
    out[start..].as_chunks_mut().0.iter_mut().zip(column).for_each(|(to, it)| *to = bytes(it));
}

#[inline(always)]
pub(super) fn take_column<T: Copy, const N: usize>(
    input: &mut Unpacker,
    item: impl Fn(&[u8; N]) -> T,
) -> Option<Few<T>> {
    let count = usize::from(u16::from_le_bytes(input.array()?));
    let items = input.bytes(N * count)?.as_chunks().0.iter().map(item);
    Some(if count > 3 { Vec::from_iter(items).into() } else { items.collect() })
}
