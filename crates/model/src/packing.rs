//! The compact spelling that the log and the books share, so that a transfer passes from one to the
//! other as bytes. This is on disk: a change needs a new `FORMAT` in the store.
//!
//! Integers take as few bytes as they need, and are read and written without a loop.
//!
//! The zeros at the bottom of the first byte count the bytes that follow, each of which adds seven
//! bits. A first byte of zero is followed by all 64. No input makes a reader panic.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Currency, DrawNote, Few, Identity, Leg, Memo, Operation, PlainTransfer, Plan, Transfer,
    WalletId,
};

/// Stands where a plain transfer's memo would begin. No memo has this byte.
const OPERATION_FOLLOWS: u8 = 0xff;

#[inline(always)]
pub fn put_unsigned(out: &mut Vec<u8>, value: u64) {
    let length = (value | 1).ilog2() as usize / 7 + 1;
    if length > 8 {
        return put_whole(out, value);
    }
    let end = out.len() + length;
    out.extend_from_slice(&((value << 1 | 1) << (length - 1)).to_le_bytes());
    out.truncate(end);
}

#[cold]
fn put_whole(out: &mut Vec<u8>, value: u64) {
    out.push(0);
    out.extend_from_slice(&value.to_le_bytes());
}

#[inline(always)]
pub fn put_signed(out: &mut Vec<u8>, value: i64) {
    put_unsigned(out, (value << 1 ^ value >> 63) as u64);
}

/// Writes what `put` does, behind its length. It leaves one byte for that, which is nearly always enough.
#[inline(always)]
pub fn put_sized(out: &mut Vec<u8>, put: impl FnOnce(&mut Vec<u8>)) {
    let at = out.len();
    out.push(0);
    put(out);
    match out.len() - at - 1 {
        length @ ..128 => out[at] = (length << 1 | 1) as u8,
        length => put_long_length(out, at, length),
    }
}

#[cold]
fn put_long_length(out: &mut Vec<u8>, at: usize, length: usize) {
    let mut spelled = vec![];
    put_unsigned(&mut spelled, length as u64);
    out.splice(at..=at, spelled);
}

/// All of a transfer but its identity. It runs to the end of the bytes, so it must come last.
#[inline]
pub fn put_content(out: &mut Vec<u8>, transfer: &Transfer) {
    let Transfer { identity: _, legs, currency, memo, operation } = transfer;
    put_parts(out, legs, *currency, operation.as_deref(), memo.bytes());
}

impl PlainTransfer<'_> {
    /// As [`put_content`].
    #[inline(always)]
    pub fn put_content(self, out: &mut Vec<u8>) {
        put_parts(out, self.legs, self.currency, None, self.memo.bytes());
    }
}

#[inline(always)]
fn put_parts(
    out: &mut Vec<u8>,
    legs: &[Leg],
    currency: Option<Currency>,
    operation: Option<&Operation>,
    memo: &[u8],
) {
    put_unsigned(out, (legs.len() as u64) << 1 | u64::from(currency.is_some()));
    for leg in legs {
        put_unsigned(out, leg.wallet);
        put_signed(out, leg.change);
    }
    currency.inspect(|currency| out.extend_from_slice(&currency.0));
    operation.inspect(|operation| put_marked(out, operation));
    if !memo.is_empty() {
        out.extend_from_slice(memo);
    }
}

/// What a participant keeps in place of the content. Only [`Unpacker::plan`] can read it.
pub fn put_plan(out: &mut Vec<u8>, plan: &Plan) {
    put_unsigned(out, 0);
    put_marked(out, plan);
}

/// It follows [`put_plan`]. No kind of operation begins with the mark, so the two are never read as one.
pub fn put_note(out: &mut Vec<u8>, note: &DrawNote) {
    put_marked(out, note);
}

#[inline(never)]
fn put_marked(out: &mut Vec<u8>, value: &impl BorshSerialize) {
    (OPERATION_FOLLOWS, value).serialize(out).expect("a vector takes any bytes");
}

/// Bytes not yet read.
#[derive(Clone, Copy)]
pub struct Unpacker<'a>(pub &'a [u8]);

impl<'a> Unpacker<'a> {
    #[inline]
    pub fn bytes(&mut self, count: usize) -> Option<&'a [u8]> {
        self.0.split_off(..count)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.bytes(N)?.try_into().ok()
    }

    #[inline(always)]
    pub fn unsigned(&mut self) -> Option<u64> {
        match self.0.first_chunk().copied().map(u64::from_le_bytes) {
            Some(word) if word as u8 != 0 => {
                let length = word.trailing_zeros() + 1;
                self.0 = &self.0[length as usize..];
                Some(word << (64 - 8 * length) >> (64 - 7 * length))
            }
            _ => {
                let value;
                (value, *self) = self.unsigned_bytewise()?;
                Some(value)
            }
        }
    }

    /// By value, so that the caller's place in the bytes can stay in registers.
    #[inline(never)]
    fn unsigned_bytewise(mut self) -> Option<(u64, Self)> {
        let length = self.0.first()?.trailing_zeros() as usize + 1;
        let (&first, rest) = self.bytes(length)?.split_first()?;
        let high = rest.iter().rev().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
        Some((high << (8 - length.min(8)) | u64::from(first) >> length, self))
    }

    #[inline(always)]
    pub fn signed(&mut self) -> Option<i64> {
        self.unsigned().map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
    }

    #[inline(always)]
    pub fn small(&mut self) -> Option<u32> {
        self.unsigned()?.try_into().ok()
    }

    /// Reads what [`put_sized`] wrote.
    #[inline(always)]
    pub fn sized(&mut self) -> Option<&'a [u8]> {
        let length = self.small()?;
        self.bytes(length as usize)
    }

    /// Reads the start of what [`put_content`] wrote, which the legs follow.
    #[inline(always)]
    pub fn leg_count(&mut self) -> Option<u64> {
        Some(self.unsigned()? >> 1)
    }

    #[inline(always)]
    pub fn leg(&mut self) -> Option<Leg> {
        Some(Leg { wallet: self.unsigned()?, change: self.signed()? })
    }

    /// The change of this wallet's leg, in what [`put_content`] wrote.
    #[inline(always)]
    pub fn change_of(mut self, wallet: WalletId) -> Option<i64> {
        for _ in 0..self.leg_count()? {
            let leg = self.leg()?;
            if leg.wallet == wallet {
                return Some(leg.change);
            }
        }
        None
    }

    /// Reads what [`put_content`] wrote.
    pub fn transfer(mut self, identity: Identity) -> Option<Transfer> {
        let (shape, mut legs) = (self.unsigned()?, Few::default());
        for _ in 0..shape >> 1 {
            legs.push(self.leg()?);
        }
        let currency = if shape & 1 == 1 { Some(Currency(self.array()?)) } else { None };
        let mut operation = None;
        if let (None, [OPERATION_FOLLOWS, rest @ ..]) = (currency, self.0) {
            self.0 = rest;
            operation = Some(Box::new(Operation::deserialize(&mut self.0).ok()?));
        }
        let memo = Memo::from_bytes(self.0)?.into();
        Some(Transfer { identity, legs, currency, memo, operation })
    }

    /// Only the memo of what [`put_content`] wrote.
    pub fn memo(mut self) -> Option<Memo<&'a [u8]>> {
        let shape = self.unsigned()?;
        (0..shape >> 1).try_for_each(|_| self.leg().map(drop))?;
        if shape & 1 == 1 {
            self.array::<3>()?;
        } else if let [OPERATION_FOLLOWS, rest @ ..] = self.0 {
            self.0 = rest;
            Operation::deserialize(&mut self.0).ok()?;
        }
        Memo::from_bytes(self.0)
    }

    /// For what [`put_content`] wrote, whose legs take so many bytes: the currency that it names, if any.
    /// None unless the rest is what a plain transfer may have.
    #[inline(always)]
    pub fn plain_currency(mut self, legs_end: usize) -> Option<Option<Currency>> {
        let mut rest = Unpacker(self.0.get(legs_end..)?);
        let currency = if self.unsigned()? & 1 == 1 { Some(Currency(rest.array()?)) } else { None };
        Memo::from_bytes(rest.0).map(|_| currency)
    }

    /// The plan, if there is one, in what [`put_content`] or [`put_plan`] wrote.
    pub fn plan(mut self) -> Option<Plan> {
        let shape = self.unsigned().filter(|shape| shape & 1 == 0)?;
        (0..shape >> 1).try_for_each(|_| self.leg().map(drop))?;
        Plan::deserialize(&mut self.0.strip_prefix(&[OPERATION_FOLLOWS])?).ok()
    }

    /// Reads what [`put_plan`] and [`put_note`] wrote.
    pub fn note(mut self) -> Option<DrawNote> {
        self.unsigned().filter(|&shape| shape == 0)?;
        let mut rest = self.0.strip_prefix(&[OPERATION_FOLLOWS])?;
        Plan::deserialize(&mut rest).ok()?;
        DrawNote::deserialize(&mut rest.strip_prefix(&[OPERATION_FOLLOWS])?).ok()
    }

    /// Behind the last leg, this rules out nearly every plain transfer at a glance.
    #[inline(always)]
    pub fn may_have_plan(self) -> bool {
        self.0.first() == Some(&OPERATION_FOLLOWS)
    }
}

#[test]
fn integers_of_every_width_come_back_with_or_without_bytes_behind_them() {
    let edges = (0..64).flat_map(|bit| [(1 << bit) - 1, 1 << bit, u64::MAX >> bit]);
    for (value, behind) in edges.flat_map(|value| [(value, 0), (value, 9)]) {
        let mut bytes = vec![];
        put_unsigned(&mut bytes, value);
        assert!(Unpacker(&bytes[..bytes.len() - 1]).unsigned().is_none());
        put_signed(&mut bytes, value as i64);
        bytes.resize(bytes.len() + behind, 0xff);
        let mut input = Unpacker(&bytes);
        assert_eq!((input.unsigned(), input.signed()), (Some(value), Some(value as i64)));
        assert_eq!(input.0.len(), behind);
    }
}
