//! A [block](super::block) that is being filled. Every number of history passes through here, so it is kept by
//! column, and each width has a loop of its own.

use super::block::{Columns, NARROW_BITS_MAX};
use crate::codec::put_unsigned;

/// A block is closed at this weight, which packs to 3 to 8 KiB. Smaller ones make a lookup cheaper,
/// and a scan and the table's size dearer.
const BLOCK_WEIGHT: usize = 9 << 10;
// The numbers of the longest row take under three times what it weighs.
const _: () = assert!(3 * BLOCK_WEIGHT <= meridian_model::sizes::BLOCK_BYTES_FULL);
/// So many distances fill whole bytes at any width.
const GROUP: usize = 8;

pub struct Draft<const N: usize, const OPTIONAL: Columns> {
    /// [`Self::ROWS_MAX`] for each column.
    numbers: Box<[u64]>,
    rows: usize,
    /// A byte for each row, which is 1 if it has the optional columns, and how many do.
    are_full: Box<[u8]>,
    full_rows: usize,
    tails: Vec<u8>,
    /// It stops at the last row that has a tail.
    ends: Vec<u64>,
}

impl<const N: usize, const OPTIONAL: Columns> Draft<N, OPTIONAL> {
    /// Before packing, which leaves under half of the numbers and all of the tails. A long row counts
    /// as four numbers, so that its block has enough rows to share the columns' headers.
    const ROW_WEIGHT: usize = 8 * if N < 4 { N } else { 4 };
    const ROWS_MAX: usize = BLOCK_WEIGHT.div_ceil(Self::ROW_WEIGHT).next_multiple_of(GROUP);

    pub fn new() -> Self {
        let (numbers, are_full) =
            (vec![0; N * Self::ROWS_MAX].into(), vec![0; Self::ROWS_MAX].into());
        Self { numbers, rows: 0, are_full, full_rows: 0, tails: vec![], ends: vec![] }
    }

    const fn is_optional(column: usize) -> bool {
        OPTIONAL >> column & 1 == 1
    }

    /// Returns whether it is full. It has no branch on the kind of row, since those come at random.
    #[inline(always)]
    pub fn push(&mut self, row: [u64; N], tail: &[u8]) -> bool {
        let (rows, full_rows, numbers) =
            (self.rows, self.full_rows, &mut self.numbers[..N * Self::ROWS_MAX]);
        assert!(
            rows < Self::ROWS_MAX && full_rows < Self::ROWS_MAX,
            "a full block is packed at once"
        );
        let mut optional = 0;
        for (column, number) in row.into_iter().enumerate() {
            let (at, mask) =
                if Self::is_optional(column) { (full_rows, u64::MAX) } else { (rows, 0) };
            numbers[column * Self::ROWS_MAX + at] = number;
            optional |= number & mask;
        }
        if OPTIONAL != 0 {
            self.are_full[rows] = u8::from(optional != 0);
            self.full_rows += usize::from(optional != 0);
        }
        if !tail.is_empty() {
            self.ends.resize(rows, self.tails.len() as u64);
            self.tails.extend_from_slice(tail);
            self.ends.push(self.tails.len() as u64);
        }
        self.rows += 1;
        Self::ROW_WEIGHT * self.rows + 2 * self.tails.len() >= BLOCK_WEIGHT
    }

    pub fn first_and_last(&self) -> Option<[[u64; N]; 2]> {
        let row = |at: usize, full_at: usize| {
            std::array::from_fn(|column| match Self::is_optional(column) {
                true if self.are_full[at] == 0 => 0,
                true => self.numbers[column * Self::ROWS_MAX + full_at],
                false => self.numbers[column * Self::ROWS_MAX + at],
            })
        };
        self.rows.checked_sub(1).map(|last| [row(0, 0), row(last, self.full_rows.wrapping_sub(1))])
    }

    /// Replaces the contents of `packed`, and leaves the draft empty.
    pub fn pack(&mut self, packed: &mut Vec<u8>) {
        let (rows, full_rows) =
            (std::mem::take(&mut self.rows), std::mem::take(&mut self.full_rows));
        packed.clear();
        packed.extend((rows as u16).to_le_bytes());
        packed.extend(OPTIONAL.to_le_bytes());
        if OPTIONAL != 0 {
            let flags = &mut self.are_full[..rows.next_multiple_of(GROUP)];
            flags[rows..].fill(0);
            // The product has the low bit of each byte in its top byte.
            let bits = |&bytes| {
                (u64::from_le_bytes(bytes).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
            };
            packed.extend(flags.as_chunks().0.iter().map(bits));
        }
        for (column, numbers) in self.numbers.chunks_exact_mut(Self::ROWS_MAX).enumerate() {
            let is_optional = Self::is_optional(column);
            let count = if is_optional { full_rows } else { rows };
            pack_column(numbers, count, column == 0 && !is_optional, packed);
        }
        let count = if self.tails.is_empty() { 0 } else { rows };
        self.ends.resize(count.next_multiple_of(GROUP), self.tails.len() as u64);
        pack_column(&mut self.ends, count, true, packed);
        packed.append(&mut self.tails);
        self.ends.clear();
    }
}

/// Packs the first `count` numbers. It may spoil them, and the rest of their last group.
fn pack_column(room: &mut [u64], count: usize, is_sorted: bool, packed: &mut Vec<u8>) {
    let numbers = &room[..count];
    let (first, last) = (*numbers.first().unwrap_or(&0), *numbers.last().unwrap_or(&0));
    let varying = numbers.iter().fold(0, |varying, number| varying | number ^ first);
    let shift = varying.trailing_zeros() % u64::BITS;
    let (lowest, highest) = if is_sorted || varying == 0 {
        (first, last)
    } else if first.abs_diff(last) >> shift >> NARROW_BITS_MAX != 0 {
        // Random ids take whole words, whatever their range is.
        (first & !(u64::MAX << shift), u64::MAX)
    } else {
        numbers.iter().fold((first, first), |(low, high), &it| (low.min(it), high.max(it)))
    };
    let width = u64::BITS - ((highest - lowest) >> shift).leading_zeros();
    let width = if width > NARROW_BITS_MAX { u64::BITS } else { width } as usize;
    put_unsigned(packed, lowest);
    packed.extend([width as u8, shift as u8]);
    let (start, numbers) = (packed.len(), &mut room[..count.next_multiple_of(GROUP)]);
    numbers[count..].fill(lowest);
    if shift > 0 {
        numbers.iter_mut().for_each(|it| *it >>= shift);
    }
    packed.resize(start + numbers.len() / GROUP * width, 0);
    macro_rules! pack_by_width {
        ($($width:literal)*) => {
            match width {
                $($width => pack_groups::<$width>(numbers, lowest >> shift, &mut packed[start..]),)*
                _ => {}
            }
        };
    }
    pack_by_width!(
        1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32 33 34 35 36 37 38
        39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 64
    );
    packed.truncate(start + (count * width).div_ceil(8));
}

#[inline(never)]
fn pack_groups<const WIDTH: usize>(numbers: &[u64], lowest: u64, out: &mut [u8]) {
    for (group, out) in numbers.as_chunks::<GROUP>().0.iter().zip(out.as_chunks_mut::<WIDTH>().0) {
        let mut words = [0u64; GROUP + 1];
        for (place, number) in group.iter().enumerate() {
            let (distance, word, bit) = (number - lowest, place * WIDTH / 64, place * WIDTH % 64);
            words[word] |= distance << bit;
            if bit + WIDTH > 64 {
                words[word + 1] |= distance >> (64 - bit);
            }
        }
        for (bytes, word) in out.chunks_mut(8).zip(words) {
            bytes.copy_from_slice(&word.to_le_bytes()[..bytes.len()]);
        }
    }
}
