//! A table's leaves, as they lie on disk.
//!
//! In memory a leaf is whole rows, which a search can bisect. But neighbours in a table differ in
//! few of their bytes. So on disk each number that a row starts with is a column: the leaf's lowest
//! value, and then each row's distance from it in as many bytes as the largest needs.
//!
//! ```text
//! rows: u16, for each column (lowest: u64, width: u8, distances), the rest of each row
//! ```

use std::io;

use super::table::{BLOCK_BYTES_MAX, Layout};
use crate::codec::Input;
use crate::failure::ensure;

/// A big-endian number in a row.
#[derive(Clone, Copy)]
pub enum Column {
    U32,
    U64,
}

impl Column {
    const fn bytes(self) -> usize {
        match self {
            Self::U32 => 4,
            Self::U64 => 8,
        }
    }
}

/// Every distance is moved as a whole word, which may reach this far past the last.
const SLACK: usize = 8;

/// Buffers that are used again for every leaf.
#[derive(Default)]
pub struct Packer {
    /// Where each row starts in the leaf in memory.
    pub starts: Vec<usize>,
    pub packed: Vec<u8>,
}

impl Packer {
    pub fn pack(&mut self, layout: Layout, leaf: &[u8]) {
        let Self { starts, packed } = self;
        packed.clear();
        packed.extend(u16::try_from(starts.len()).expect("a leaf is small").to_le_bytes());
        let mut offset = 0;
        for column in layout.columns {
            let (rows, word) = (&leaf[offset..], |it: &[u8]| u64::from_be_bytes(first(it)));
            match (column, layout.row_bytes()) {
                (Column::U64, Some(bytes)) => pack_column(rows.chunks(bytes).map(word), packed),
                (Column::U64, None) => {
                    pack_column(starts.iter().map(|at| word(&rows[*at..])), packed)
                }
                (Column::U32, _) => {
                    let half = |at: &usize| u32::from_be_bytes(first(&rows[*at..])).into();
                    pack_column(starts.iter().map(half), packed);
                }
            }
            offset += column.bytes();
        }
        if layout.row_bytes() != Some(offset) {
            let ends = starts.iter().skip(1).copied().chain([leaf.len()]);
            for (start, end) in starts.iter().zip(ends) {
                packed.extend_from_slice(&leaf[start + offset..end]);
            }
        }
    }

    /// Fills `leaf` from `packed`.
    pub fn unpack(&mut self, layout: Layout, leaf: &mut Vec<u8>) -> io::Result<()> {
        let Self { starts, packed } = self;
        let end = packed.len();
        packed.extend([0; SLACK]);
        let mut input = Input(&packed[..end]);
        let rows = usize::from(u16::from_le_bytes(input.array()?));
        let mut columns = [(0, 0, 0); Layout::COLUMNS_MAX];
        for column in &mut columns[..layout.columns.len()] {
            let (lowest, [width]) = (u64::from_le_bytes(input.array()?), input.array()?);
            ensure(width <= 8, "a column is too wide")?;
            *column = (lowest, usize::from(width), end - input.0.len());
            input.bytes(rows * usize::from(width))?;
        }
        lay_out(layout, rows, input, starts, leaf)?;
        let mut offset = 0;
        for (column, (lowest, width, at)) in layout.columns.iter().zip(columns) {
            let (distances, mask) = (&packed[at..], u64::MAX.unbounded_shr(64 - 8 * width as u32));
            for (row, start) in starts.iter().enumerate() {
                let distance = u64::from_le_bytes(first(&distances[row * width..])) & mask;
                let (number, field) = (lowest.wrapping_add(distance), &mut leaf[start + offset..]);
                match column {
                    Column::U32 => field[..4].copy_from_slice(&(number as u32).to_be_bytes()),
                    Column::U64 => field[..8].copy_from_slice(&number.to_be_bytes()),
                }
            }
            offset += column.bytes();
        }
        Ok(())
    }
}

#[inline]
fn first<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("the layout leaves room for it")
}

#[inline]
fn pack_column(numbers: impl ExactSizeIterator<Item = u64> + Clone, packed: &mut Vec<u8>) {
    let bounds = |(low, high): (u64, u64), number| (low.min(number), high.max(number));
    let (lowest, highest) = numbers.clone().fold((u64::MAX, 0), bounds);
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

/// Puts the rest of each row in its place, and leaves room before it for the columns.
fn lay_out(
    layout: Layout,
    rows: usize,
    mut rests: Input,
    starts: &mut Vec<usize>,
    leaf: &mut Vec<u8>,
) -> io::Result<()> {
    let room: usize = layout.columns.iter().map(|column| column.bytes()).sum();
    ensure(rows * room <= BLOCK_BYTES_MAX as usize, "a leaf has too many rows")?;
    leaf.resize(rows * room + rests.0.len(), 0);
    starts.clear();
    let mut at = 0;
    if layout.row_bytes() == Some(room) {
        starts.extend((0..rows).map(|row| row * room));
    } else {
        for _ in 0..rows {
            let rest = rests.0;
            let bytes = match layout.row_bytes() {
                Some(row_bytes) => row_bytes - room,
                None => rests.unsigned()? as usize,
            };
            rests.bytes(bytes)?;
            let rest = &rest[..rest.len() - rests.0.len()];
            leaf[at + room..][..rest.len()].copy_from_slice(rest);
            starts.push(at);
            at += room + rest.len();
        }
    }
    ensure(rests.0.is_empty(), "a leaf goes on past its last row")
}
