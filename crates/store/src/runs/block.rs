//! One block of a table. A row is `N` numbers, by which the rows are sorted, and a tail of bytes.
//!
//! Neighbours in a table differ in few of their bits. So each number is a column: the block's lowest
//! value, and then each row's distance from it in as many bytes as the largest needs. Any row can
//! be read where it lies, so neither a search nor a merge unpacks a block.
//!
//! ```text
//! rows: u16, N + 1 columns (lowest: u64, width: u8, distances), the tails
//! ```
//!
//! The last column tells where each tail ends. It has no width in a table that has no tails.

use std::io;

use crate::codec::Input;
use crate::failure::ensure;

/// Every distance is moved as a whole word, which may reach this far past the last.
const SLACK: usize = 8;

/// A block that is being filled.
pub struct Draft<const N: usize> {
    rows: Vec<[u64; N]>,
    tails: Vec<u8>,
    /// It stops at the last row that has a tail.
    ends: Vec<u64>,
}

impl<const N: usize> Draft<N> {
    pub fn new() -> Self {
        Self { rows: Vec::new(), tails: Vec::new(), ends: Vec::new() }
    }

    #[inline(always)]
    pub fn push(&mut self, numbers: [u64; N], tail: &[u8]) {
        if !tail.is_empty() {
            self.ends.resize(self.rows.len(), self.tails.len() as u64);
            self.tails.extend_from_slice(tail);
            self.ends.push(self.tails.len() as u64);
        }
        self.rows.push(numbers);
    }

    /// Before packing.
    #[inline]
    pub fn bytes(&self) -> usize {
        size_of_val(&self.rows[..]) + self.tails.len()
    }

    pub fn last(&self) -> Option<[u64; N]> {
        self.rows.last().copied()
    }

    /// Replaces the contents of `packed`, and leaves the draft empty.
    pub fn pack(&mut self, packed: &mut Vec<u8>) {
        let Self { rows, tails, ends } = self;
        packed.clear();
        packed.extend(u16::try_from(rows.len()).expect("a block is small").to_le_bytes());
        let (mut lowest, mut highest) = ([u64::MAX; N], [0; N]);
        for row in rows.iter() {
            lowest = std::array::from_fn(|column| lowest[column].min(row[column]));
            highest = std::array::from_fn(|column| highest[column].max(row[column]));
        }
        for column in 0..N {
            let numbers = rows.iter().map(|row| row[column]);
            pack_column(numbers, lowest[column], highest[column], packed);
        }
        let end = tails.len() as u64;
        if end > 0 {
            ends.resize(rows.len(), end);
        }
        pack_column(ends.drain(..), 0, end, packed);
        packed.append(tails);
        rows.clear();
    }
}

#[inline]
fn pack_column(
    numbers: impl ExactSizeIterator<Item = u64>,
    lowest: u64,
    highest: u64,
    packed: &mut Vec<u8>,
) {
    let width = (u64::BITS - (highest - lowest).leading_zeros()).div_ceil(8) as usize;
    packed.extend(lowest.to_le_bytes());
    packed.push(width as u8);
    if width > 0 {
        let (start, end) = (packed.len(), packed.len() + numbers.len() * width);
        packed.resize(end + SLACK, 0);
        let distances = &mut packed[start..];
        for (row, number) in numbers.enumerate() {
            distances[row * width..][..8].copy_from_slice(&(number - lowest).to_le_bytes());
        }
        packed.truncate(end);
    }
}

#[derive(Clone, Copy, Default)]
struct Column {
    lowest: u64,
    mask: u64,
    width: usize,
    start: usize,
}

impl Column {
    /// `input` is what is left of a block of `block_bytes`.
    fn parse(input: &mut Input, rows: usize, block_bytes: usize) -> io::Result<Self> {
        let (lowest, [width]) = (u64::from_le_bytes(input.array()?), input.array()?);
        ensure(width <= 8, "a column is too wide")?;
        let mask = u64::MAX.unbounded_shr(64 - 8 * u32::from(width));
        let column = Self { lowest, mask, width: width.into(), start: block_bytes - input.0.len() };
        input.bytes(rows * column.width).map(|_| column)
    }

    #[inline(always)]
    fn get(self, bytes: &[u8], row: usize) -> u64 {
        let at = self.start + row * self.width;
        let word = bytes[at..at + 8].try_into().expect("it is a word");
        self.lowest.wrapping_add(u64::from_le_bytes(word) & self.mask)
    }
}

/// A block that has been read.
#[derive(Clone)]
pub struct Block<const N: usize> {
    bytes: Vec<u8>,
    rows: usize,
    columns: [Column; N],
    ends: Column,
    tails_start: usize,
}

impl<const N: usize> Block<N> {
    pub fn empty() -> Self {
        let (columns, ends) = ([Column::default(); N], Column::default());
        Self { bytes: Vec::new(), rows: 0, columns, ends, tails_start: 0 }
    }

    /// Where to read a block of this length to. It has no rows until [`Block::parse`] has passed it.
    pub fn room(&mut self, length: usize) -> &mut [u8] {
        self.rows = 0;
        self.bytes.resize(length + SLACK, 0);
        &mut self.bytes[..length]
    }

    pub fn parse(&mut self) -> io::Result<()> {
        let length = self.bytes.len() - SLACK;
        let mut input = Input(&self.bytes[..length]);
        let rows = usize::from(u16::from_le_bytes(input.array()?));
        ensure(rows > 0, "a block has no rows")?;
        for column in self.columns.iter_mut().chain([&mut self.ends]) {
            *column = Column::parse(&mut input, rows, length)?;
        }
        self.tails_start = length - input.0.len();
        let end = |row| self.ends.get(&self.bytes, row);
        let rise = self.ends.width == 0 || (0..rows).map(end).is_sorted();
        ensure(rise && end(rows - 1) == input.0.len() as u64, "a block's tails are out of place")?;
        self.rows = rows;
        Ok(())
    }

    #[inline]
    pub fn rows(&self) -> usize {
        self.rows
    }

    #[inline(always)]
    pub fn numbers(&self, row: usize) -> [u64; N] {
        std::array::from_fn(|column| self.columns[column].get(&self.bytes, row))
    }

    #[inline]
    pub fn tail(&self, row: usize) -> &[u8] {
        let end = |row| self.ends.get(&self.bytes, row) as usize;
        &self.bytes[self.tails_start..][row.checked_sub(1).map_or(0, end)..end(row)]
    }

    /// The first row at or above `key`, or the number of rows.
    pub fn search(&self, key: &[u64; N]) -> usize {
        let (mut low, mut high) = (0, self.rows);
        while low < high {
            let middle = low.midpoint(high);
            let numbers = self.columns.iter().map(|column| column.get(&self.bytes, middle));
            if numbers.lt(key.iter().copied()) { low = middle + 1 } else { high = middle }
        }
        low
    }
}
