//! A hash index of row numbers that never stalls: extendible hashing.
//!
//! An ordinary table doubles all at once, which takes seconds at 40M keys. This one is a directory
//! of small tables, and a full one splits in two, in microseconds. Keys stay in the caller's rows.
//! A cell holds 32 bits of the hash and the row's number, so splitting never looks at a row.
//! It also has a bit of [parity](super::parity), so that a damaged cell does not pass for a missing key.

use super::arena::{CHUNK_WORDS, Chunk, give_back, take_chunk};
use super::parity::{Flipped, is_even, made_even};

const EMPTY: u64 = 0;
/// The row's number has the bits below it.
const PARITY: u64 = 1 << 31;

struct Segment {
    cells: Chunk,
    used: u32,
    /// How many leading bits all its hashes share.
    depth: u32,
    /// Those bits.
    prefix: u32,
}

impl Segment {
    fn new(depth: u32, prefix: u32) -> Self {
        let cells = take_chunk();
        cells.fill(EMPTY);
        Self { cells, used: 0, depth, prefix }
    }

    #[inline]
    fn insert(&mut self, cell: u64) {
        let mut at = home(cell);
        while self.cells[at] != EMPTY {
            at = (at + 1) % CHUNK_WORDS;
        }
        self.cells[at] = cell;
        self.used += 1;
    }
}

/// The directory uses the top of the stored half of the hash, and this the bottom.
#[inline]
fn home(hash: u64) -> usize {
    (hash >> 32) as usize % CHUNK_WORDS
}

#[inline]
fn prefix_of(hash: u64, depth: u32) -> u32 {
    ((hash >> 32) >> (32 - depth)) as u32
}

/// A table splits when it is `PERCENT` full. At 80 a miss reads 13 cells, and at 50 under three.
#[derive(Default)]
pub struct HashIndex<const PERCENT: u32 = 80> {
    /// Segment numbers, by the leading `depth` bits of the hash.
    directory: Vec<u32>,
    depth: u32,
    segments: Vec<Segment>,
}

impl<const PERCENT: u32> HashIndex<PERCENT> {
    const CELLS_USED_MAX: u32 = CHUNK_WORDS as u32 * PERCENT / 100;

    #[inline]
    fn entry(&self, hash: u64) -> usize {
        prefix_of(hash, self.depth) as usize
    }

    #[inline]
    fn segment(&self, hash: u64) -> Option<&Segment> {
        self.segments.get(*self.directory.get(self.entry(hash))? as usize)
    }

    #[inline]
    fn own_segment(&self, hash: u64) -> Result<&Segment, Flipped> {
        self.segment(hash).filter(|it| it.prefix == prefix_of(hash, it.depth)).ok_or(Flipped)
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        if let Some(segment) = self.segment(hash) {
            meridian_model::prefetch(&segment.cells[home(hash)]);
        }
    }

    #[inline]
    pub fn find(&self, hash: u64, is_wanted: impl Fn(u32) -> bool) -> Result<Option<u32>, Flipped> {
        if self.segments.is_empty() {
            return Ok(None);
        }
        let cells = &self.own_segment(hash)?.cells;
        let mut at = home(hash);
        while cells[at] != EMPTY {
            if !is_even(cells[at]) {
                return Err(Flipped);
            }
            let row = ((cells[at] % PARITY) as u32).wrapping_sub(1);
            if cells[at] >> 32 == hash >> 32 && is_wanted(row) {
                return Ok(Some(row));
            }
            at = (at + 1) % CHUNK_WORDS;
        }
        Ok(None)
    }

    /// Spares an index that is still empty the splits on its way to so many rows.
    #[inline]
    pub fn reserve(&mut self, rows: u32) {
        if self.segments.is_empty() {
            let segments = rows.div_ceil(Self::CELLS_USED_MAX).next_power_of_two();
            self.depth = segments.ilog2();
            self.directory.extend(0..segments);
            self.segments.extend((0..segments).map(|prefix| Segment::new(self.depth, prefix)));
        }
    }

    #[inline]
    pub fn insert(&mut self, hash: u64, row: u32) -> Result<(), Flipped> {
        self.reserve(1);
        while self.own_segment(hash)?.used >= Self::CELLS_USED_MAX {
            self.split(hash)?;
        }
        let number = self.directory[self.entry(hash)];
        let cell = (hash >> 32 << 32) | u64::from(row + 1);
        self.segments[number as usize].insert(made_even(cell, PARITY));
        Ok(())
    }

    #[cold]
    fn split(&mut self, hash: u64) -> Result<(), Flipped> {
        let whole = self.own_segment(hash)?;
        // A damaged cell would move to where no search for its key passes it.
        if !whole.cells.iter().copied().all(is_even) {
            return Err(Flipped);
        }
        let (depth, prefix) = (whole.depth + 1, 2 * whole.prefix);
        assert!(depth <= 24, "a keyed hash does not pile up like this");
        if depth > self.depth {
            self.directory = self.directory.iter().flat_map(|&number| [number; 2]).collect();
            self.depth = depth;
        }
        let entry = self.entry(hash);
        let number = self.directory[entry] as usize;
        let mut halves = [Segment::new(depth, prefix), Segment::new(depth, prefix + 1)];
        for &cell in self.segments[number].cells.iter().filter(|cell| **cell != EMPTY) {
            halves[(cell >> (64 - depth)) as usize & 1].insert(cell);
        }
        let [lower, upper] = halves;
        let width = 1 << (self.depth - depth);
        let start = (entry | width) & !(width - 1);
        self.directory[start..start + width].fill(self.segments.len() as u32);
        self.segments.push(upper);
        give_back([std::mem::replace(&mut self.segments[number], lower).cells]);
        Ok(())
    }
}

impl<const PERCENT: u32> Drop for HashIndex<PERCENT> {
    fn drop(&mut self) {
        give_back(self.segments.drain(..).map(|segment| segment.cells));
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::scatter;

    use super::*;

    #[test]
    fn every_row_is_found_after_many_splits_and_among_equal_hashes() {
        let hash = |row: u32| scatter(u64::from(row / 3));
        let mut index = <HashIndex>::default();
        index.reserve(10_000);
        (0..200_000).for_each(|row| index.insert(hash(row), row).unwrap());
        for row in 0..220_000 {
            assert_eq!(
                index.find(hash(row), |found| found == row),
                Ok((row < 200_000).then_some(row))
            );
        }
    }

    #[test]
    fn no_flipped_bit_hides_a_row_even_if_its_table_then_splits() {
        let (hash, rows) = (|row: u32| scatter(u64::from(row) + 1), 2 * CHUNK_WORDS as u32);
        for bit in 0..96 {
            let mut index = <HashIndex>::default();
            (0..rows).for_each(|row| index.insert(hash(row), row).unwrap());
            let entry = index.entry(hash(0));
            let cells = &mut index.segments[index.directory[entry] as usize].cells;
            match bit {
                ..64 => *cells.iter_mut().find(|it| **it % PARITY == 1).unwrap() ^= 1 << bit,
                _ => index.directory[entry] ^= 1 << (bit - 64),
            }
            assert_eq!(index.find(hash(0), |row| row == 0), Err(Flipped), "bit {bit}");
            assert_eq!(
                (rows..4 * rows).try_for_each(|row| index.insert(hash(row), row)),
                Err(Flipped)
            );
        }
    }
}
