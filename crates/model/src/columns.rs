//! Columns of numbers, each as wide as its range needs. Any row is read with one load.
//!
//! A column is a byte of width, its least value, and each row's distance from that. The count of rows is the
//! caller's to keep. This is on disk: a change needs a new `FORMAT` in the store.

use crate::packing::{Unpacker, put_signed};

/// Where a column lies in its bytes. A column that rises by `STEP` with each row takes no room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Column<const STEP: u64 = 0> {
    least: u64,
    mask: u64,
    start: u32,
    width: u32,
}

impl<const STEP: u64> Column<STEP> {
    /// Values are compared as signed, so that debits and credits lie side by side.
    #[inline(always)]
    pub fn put<T>(out: &mut Vec<u8>, rows: &[T], value: impl Fn(&T) -> u64) -> Self {
        let values = || (0..).zip(rows).map(|(row, it)| value(it).wrapping_sub(row * STEP));
        let widen = |(least, most): (i64, i64), it| (least.min(it as i64), most.max(it as i64));
        let first = values().next().unwrap_or(0) as i64;
        let (least, most) = values().fold((first, first), widen);
        let width = (u64::BITS - most.abs_diff(least).leading_zeros()).div_ceil(8) as usize;
        out.push(width as u8);
        put_signed(out, least);
        let (start, end) = (out.len(), out.len() + width * rows.len());
        if width > 0 {
            out.resize(end + size_of::<u64>(), 0);
            let (room, mut at) = (&mut out[start..], 0);
            for it in values() {
                room[at..at + 8].copy_from_slice(&it.wrapping_sub(least as u64).to_le_bytes());
                at += width;
            }
            out.truncate(end);
        }
        Self::new(least, start, width)
    }

    #[inline(always)]
    fn new(least: i64, start: usize, width: usize) -> Self {
        let mask = u64::MAX.unbounded_shr(u64::BITS - 8 * width as u32);
        Self { least: least as u64, mask, start: start as u32, width: width as u32 }
    }

    /// Passes over the next column of `input`, which is the rest of `bytes`.
    #[inline(always)]
    pub fn take(bytes: &[u8], input: &mut Unpacker, rows: usize) -> Option<Self> {
        let [width @ ..=8] = input.array()? else { return None };
        let column = Self::new(input.signed()?, bytes.len() - input.0.len(), width.into());
        input.bytes(usize::from(width) * rows).map(|_| column)
    }

    /// It is quickest if eight more bytes follow the column. A row that it lacks gives some number, and no panic.
    #[inline(always)]
    pub fn get(&self, bytes: &[u8], row: usize) -> u64 {
        let at = self.start as usize + row as u32 as usize * self.width as usize;
        let word = match bytes.get(at..at + 8).and_then(|it| it.try_into().ok()) {
            Some(word) => u64::from_le_bytes(word),
            None => last_word(bytes, at),
        };
        (word & self.mask).wrapping_add(self.least).wrapping_add(row as u64 * STEP)
    }

    /// Whether each value is the last plus `STEP`.
    #[inline(always)]
    pub fn is_regular(&self) -> bool {
        self.width == 0
    }

    /// The XOR of its fields.
    #[inline(always)]
    pub fn parity(&self) -> u64 {
        self.least ^ self.mask ^ u64::from(self.start) ^ u64::from(self.width)
    }
}

#[cold]
fn last_word(bytes: &[u8], at: usize) -> u64 {
    bytes.iter().skip(at).rfold(0, |word, &byte| word << 8 | u64::from(byte))
}

#[test]
fn a_column_comes_back_at_every_width_and_a_run_takes_no_room() {
    for (bits, least) in (0..=64).flat_map(|bits| [(bits, 0), (bits, -5), (bits, i64::MIN)]) {
        let spread = |row| crate::scatter(row).unbounded_shr(64 - bits).wrapping_add_signed(least);
        let (values, mut bytes) = (Vec::from_iter((0..40).map(spread)), vec![7]);
        let written = <Column>::put(&mut bytes, &values, |&it| it);
        let mut input = Unpacker(&bytes[1..]);
        assert_eq!((<Column>::take(&bytes, &mut input, 40), input.0), (Some(written), &[][..]));
        assert!((0..40).map(|row| written.get(&bytes, row)).eq(values));
        assert!(written.width <= bits.div_ceil(8));
        let short = &bytes[..bytes.len() - 1];
        assert_eq!(<Column>::take(short, &mut Unpacker(&short[1..]), 40), None);
    }
    let (run, mut bytes) = (Vec::from_iter(5..900), vec![]);
    assert_eq!(Column::<1>::put(&mut bytes, &run, |&it| it).get(&bytes, 600), 605);
    assert_eq!(bytes.len(), 2);
}
