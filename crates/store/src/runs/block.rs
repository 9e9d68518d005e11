//! One block of a table. A row is `N` numbers, by which the rows are sorted, and a tail of bytes.
//!
//! Neighbours in a table differ in few of their bits. So each number is a column: the block's lowest
//! value, and then each row's distance from it in as many bits as the largest needs, less the low
//! bits that all share. Any row can be read where it lies, so neither a search nor a merge unpacks a block.
//!
//! A table may call some columns *optional*. A row that has zeros in all of those takes no room in them.
//!
//! ```text
//! rows: u16, optional columns: u16, a bit for each row that has them (if there are any),
//! N + 1 columns (lowest, width: u8, shift: u8, distances), the tails
//! ```
//!
//! The last column tells where each tail ends. It has no width in a block that has no tails.

use std::io;
use std::ops::Range;

use crate::codec::Input;
use crate::failure::ensure;

/// Every distance is moved as a whole word, which may reach this far past the last.
const SLACK: usize = 8;
/// A wider distance might not lie within the word at its first byte, unless it is a whole word.
pub const NARROW_BITS_MAX: u32 = 56;

/// A bit for each column.
pub type Columns = u16;

/// [`Block::places`] of the first eight rows, by their bits.
static PLACES: [[u16; 8]; 256] = {
    let (mut all, mut at) = ([[0; 8]; 256], 0usize);
    while at < 8 * 256 {
        let (bits, row) = (at / 8, at % 8);
        all[bits][row] = ((bits % (1 << row)).count_ones() << 1) as u16 | (bits >> row) as u16 & 1;
        at += 1;
    }
    all
};

#[derive(Clone, Copy, Default)]
struct Column {
    lowest: u64,
    mask: u64,
    width: usize,
    first_bit: usize,
    shift: u8,
    is_optional: bool,
}

impl Column {
    /// `input` is what is left of a block of `block_bytes`.
    fn parse(input: &mut Input, rows: usize, block_bytes: usize) -> io::Result<Self> {
        let (lowest, [width, shift]) = (input.unsigned()?, input.array()?);
        let is_possible = (u32::from(width) <= NARROW_BITS_MAX || width == 64) && shift < 64;
        ensure(is_possible, "a column is too wide")?;
        let (mask, width) = (u64::MAX.unbounded_shr(64 - u32::from(width)), usize::from(width));
        let first_bit = 8 * (block_bytes - input.0.len());
        input.bytes((rows * width).div_ceil(8))?;
        Ok(Self { lowest, mask, width, first_bit, shift, is_optional: false })
    }

    #[inline(always)]
    fn get(&self, bytes: &[u8], place: usize) -> u64 {
        let bit = self.first_bit + place * self.width;
        let word = bytes[bit / 8..bit / 8 + 8].try_into().expect("it is a word");
        let distance = u64::from_le_bytes(word) >> (bit % 8) & self.mask;
        self.lowest.wrapping_add(distance.wrapping_shl(self.shift.into()))
    }
}

/// A block that has been read.
#[derive(Clone)]
pub struct Block<const N: usize> {
    bytes: Vec<u8>,
    rows: usize,
    columns: [Column; N],
    /// For each row its place in the optional columns, and in the lowest bit whether it has one.
    places: Vec<[u16; 8]>,
    ends: Column,
    tails_start: usize,
}

impl<const N: usize> Block<N> {
    pub fn empty() -> Self {
        let (columns, ends) = ([Column::default(); N], Column::default());
        Self { bytes: vec![], rows: 0, columns, places: vec![], ends, tails_start: 0 }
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
        let (optional, mut full_rows) = (Columns::from_le_bytes(input.array()?), 0);
        self.places.clear();
        if optional != 0 {
            self.places.extend(input.bytes(rows.div_ceil(8))?.iter().map(|&bits| {
                let before = (full_rows << 1) as u16;
                full_rows += bits.count_ones();
                PLACES[usize::from(bits)].map(|place| place.wrapping_add(before))
            }));
        }
        for (number, column) in self.columns.iter_mut().enumerate() {
            let is_optional = optional >> number & 1 == 1;
            let rows = if is_optional { full_rows as usize } else { rows };
            *column = Column { is_optional, ..Column::parse(&mut input, rows, length)? };
        }
        self.ends = Column::parse(&mut input, rows, length)?;
        self.tails_start = length - input.0.len();
        let end = self.ends.get(&self.bytes, rows - 1);
        ensure(end == input.0.len() as u64, "a block's tails are out of place")?;
        self.rows = rows;
        Ok(())
    }

    #[inline]
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Gives the row's number in a column.
    #[inline(always)]
    fn reader(&self, row: usize) -> impl Fn(&Column) -> u64 {
        let place = self.places.as_flattened().get(row).map_or(0, |&place| usize::from(place));
        let kept = (place as u64 & 1).wrapping_neg();
        move |column| match column.is_optional {
            true => column.get(&self.bytes, place >> 1) & kept,
            false => column.get(&self.bytes, row),
        }
    }

    #[inline(always)]
    pub fn read_row(&self, row: usize, numbers: &mut [u64; N]) {
        let read = self.reader(row);
        numbers.iter_mut().zip(&self.columns).for_each(|(number, column)| *number = read(column));
    }

    /// Some columns that are not optional, from a row on.
    #[inline(always)]
    pub fn columns_from<const M: usize>(
        &self,
        row: usize,
        wanted: [usize; M],
    ) -> impl Iterator<Item = [u64; M]> {
        let columns = wanted
            .map(|it| Some(self.columns[it]).filter(|it| !it.is_optional).unwrap_or_default());
        (row..self.rows).map(move |row| std::array::from_fn(|it| columns[it].get(&self.bytes, row)))
    }

    /// Appends some rows. A column at a time, that takes about a third as long as reading each.
    pub fn read_rows(&self, rows: Range<usize>, all: &mut Vec<[u64; N]>) {
        let (start, bytes) = (all.len(), &self.bytes[..]);
        all.resize(start + rows.len(), [0; N]);
        let places = self.places.as_flattened().get(rows.clone()).unwrap_or_default();
        for (number, &column) in self.columns.iter().enumerate() {
            let numbers = all[start..].iter_mut().map(|row| &mut row[number]);
            if column.is_optional {
                numbers.zip(places).for_each(|(number, &place)| {
                    let kept = u64::from(place & 1).wrapping_neg();
                    *number = column.get(bytes, usize::from(place >> 1)) & kept;
                });
            } else {
                numbers.zip(rows.clone()).for_each(|(it, row)| *it = column.get(bytes, row));
            }
        }
    }

    pub fn first_number(&self, row: usize) -> u64 {
        self.reader(row)(&self.columns[0])
    }

    pub fn last_number(&self, row: usize) -> u64 {
        self.reader(row)(&self.columns[N - 1])
    }

    /// Adds so much to the last number of every row that the last row has this one.
    pub fn rebase(&mut self, last: u64) {
        let by = last.wrapping_sub(self.last_number(self.rows - 1));
        self.columns[N - 1].lowest = self.columns[N - 1].lowest.wrapping_add(by);
    }

    #[inline]
    pub fn tail(&self, row: usize) -> &[u8] {
        let tails = &self.bytes[self.tails_start..self.bytes.len() - SLACK];
        if tails.is_empty() {
            return tails;
        }
        let end = |row| self.ends.get(&self.bytes, row) as usize;
        tails.get(row.checked_sub(1).map_or(0, end)..end(row)).unwrap_or_default()
    }

    /// The first row at or above `key`, or the number of rows.
    pub fn search(&self, key: &[u64; N]) -> usize {
        let (mut low, mut high) = (0, self.rows);
        while low < high {
            let middle = low.midpoint(high);
            let numbers = self.columns.iter().map(self.reader(middle));
            if numbers.lt(key.iter().copied()) { low = middle + 1 } else { high = middle }
        }
        low
    }
}
