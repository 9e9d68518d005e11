//! A hash index of row numbers that never stalls: linear hashing.
//!
//! An ordinary table doubles all at once, which takes seconds at 40M keys. This one is a list of tables, which split
//! in two one after another. A hash and the length of the list tell which table has a key, and a search reads one
//! cache line of that. Keys stay in the caller's rows.
//!
//! A cell holds a *tag*, which is 32 bits of the hash, and the row's number. So splitting never looks at a row.
//! It also has a bit of [parity](super::parity), so that a damaged cell does not pass for a missing key.

use bytemuck::{Pod, Zeroable};

use super::arena::{CHUNK_LINES, Chunk, give_back, take_chunk};
use super::parity::{Flipped, is_even};

const CELLS: usize = 8;
/// The row's number, plus one, has the bits below it.
const PARITY: u32 = 1 << 31;
/// A split takes about 0.3 ms, so there are so many insertions between two.
const ROWS_BETWEEN_SPLITS: usize = 2_048;

/// Its cells are filled in order, and the rest are zeros. A full one overflows into the next.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Bucket {
    tags: [u32; CELLS],
    rows: [u32; CELLS],
}

/// A bit for each word, which is set if it is the wanted one.
#[inline(always)]
fn equal(words: &[u32; CELLS], wanted: u32) -> u32 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has SSE2.
    unsafe {
        use std::arch::x86_64::*;
        let ([low, high], wanted) = (bytemuck::cast(*words), _mm_set1_epi32(wanted as i32));
        let halves = _mm_packs_epi32(_mm_cmpeq_epi32(low, wanted), _mm_cmpeq_epi32(high, wanted));
        _mm_movemask_epi8(_mm_packs_epi16(halves, _mm_setzero_si128())) as u32
    }
    #[cfg(not(target_arch = "x86_64"))]
    (0..CELLS).fold(0, |bits, at| bits | u32::from(words[at] == wanted) << at)
}

impl Bucket {
    /// A bit for each cell. No flipped bit makes one vacant, so that its damage would be overwritten.
    #[inline(always)]
    fn vacant(&self) -> u32 {
        equal(&self.tags, 0) & equal(&self.rows, 0)
    }

    #[inline(always)]
    fn is_intact(&self) -> bool {
        is_even(bytemuck::cast_ref::<_, [u64; CELLS]>(self).iter().fold(0, |all, it| all ^ it))
    }
}

#[inline(always)]
fn tag_of(hash: u64) -> u32 {
    (hash >> 32) as u32
}

/// The top of the tag chooses the bucket, and the bottom the table. So a split reads and writes in order.
#[inline(always)]
fn home(table: &[Bucket], tag: u32) -> usize {
    ((u64::from(tag) * table.len() as u64) >> 32) as usize
}

/// The table's length is a power of two.
#[inline(always)]
fn put(table: &mut [Bucket], tag: u32, row: u32) {
    let mut at = home(table, tag);
    while table[at].vacant() == 0 {
        at = (at + 1) & (table.len() - 1);
    }
    let (cell, bucket) = (table[at].vacant().trailing_zeros() as usize % CELLS, &mut table[at]);
    (bucket.tags[cell], bucket.rows[cell]) = (tag, row);
}

/// It fails if a cell is damaged, which could move to where no search for its key passes it.
#[inline(always)]
fn move_cells(from: &[Bucket], mut put: impl FnMut(u32, u32)) -> Result<(), Flipped> {
    for bucket in from {
        bucket.is_intact().then_some(()).ok_or(Flipped)?;
        let cells = bucket.tags.into_iter().zip(bucket.rows).take_while(|it| it.1 != 0);
        cells.for_each(|(tag, row)| put(tag, row));
    }
    Ok(())
}

#[inline(always)]
fn buckets(chunk: &mut Chunk) -> &mut [Bucket] {
    bytemuck::cast_slice_mut(&mut chunk[..])
}

fn empty_chunk() -> Chunk {
    let chunk = take_chunk();
    chunk.fill(Zeroable::zeroed());
    chunk
}

/// It grows when it is `PERCENT` full.
#[derive(Default)]
pub struct HashIndex<const PERCENT: usize = 80> {
    tables: Vec<Chunk>,
    /// The only table, while it is smaller than a chunk.
    small: Vec<Bucket>,
    rows: usize,
    /// At so many rows it grows.
    room: usize,
}

impl<const PERCENT: usize> HashIndex<PERCENT> {
    #[inline(always)]
    fn number_of(&self, tag: u32) -> usize {
        let count = self.tables.len();
        let mask = count.next_power_of_two() - 1;
        let number = tag as usize & mask;
        std::hint::select_unpredictable(number < count, number, number & mask >> 1)
    }

    #[inline(always)]
    fn table(&self, tag: u32) -> &[Bucket] {
        let chunk = self.tables.get(self.number_of(tag));
        chunk.map_or(&self.small, |chunk| bytemuck::cast_slice(&chunk[..]))
    }

    /// What a search for it reads first.
    #[inline(always)]
    fn place(&self, hash: u64) -> Option<&Bucket> {
        let table = self.table(tag_of(hash));
        table.get(home(table, tag_of(hash)))
    }

    #[inline(always)]
    pub fn prefetch(&self, hash: u64) {
        self.place(hash).inspect(|&it| meridian_model::prefetch_beyond(it, 0));
    }

    #[inline(always)]
    pub fn fetch_all(&self, hashes: &[u64]) {
        meridian_model::fetch_each(hashes.iter().filter_map(|&hash| self.place(hash)));
    }

    #[inline(always)]
    pub fn find(&self, hash: u64, is_wanted: impl Fn(u32) -> bool) -> Result<Option<u32>, Flipped> {
        let (tag, table) = (tag_of(hash), self.table(tag_of(hash)));
        let mut at = home(table, tag);
        while let Some(bucket) = table.get(at) {
            bucket.is_intact().then_some(()).ok_or(Flipped)?;
            let mut cells = equal(&bucket.tags, tag);
            while cells != 0 {
                let row =
                    (bucket.rows[cells.trailing_zeros() as usize % CELLS] % PARITY).checked_sub(1);
                if row.is_some_and(&is_wanted) {
                    return Ok(row);
                }
                cells &= cells - 1;
            }
            if bucket.rows[CELLS - 1] == 0 {
                break;
            }
            at = (at + 1) & (table.len() - 1);
        }
        Ok(None)
    }

    /// Spares an index that is still empty the splits on its way to so many rows.
    #[inline]
    pub fn reserve(&mut self, rows: u32) {
        if self.room == 0 {
            let buckets = (rows as usize * 100).div_ceil(CELLS * PERCENT).next_power_of_two();
            self.allot(buckets);
        }
    }

    /// It must have no table.
    #[cold]
    fn allot(&mut self, buckets: usize) {
        self.tables.extend((0..buckets / CHUNK_LINES).map(|_| empty_chunk()));
        self.small.resize(buckets % CHUNK_LINES, Bucket::zeroed());
        self.room = buckets * CELLS * PERCENT / 100;
    }

    #[inline(always)]
    pub fn insert(&mut self, hash: u64, row: u32) -> Result<(), Flipped> {
        if self.rows >= self.room {
            self.grow()?;
        }
        let (tag, row) = (tag_of(hash), row + 1);
        self.put(tag, if is_even(u64::from(tag ^ row)) { row } else { row | PARITY });
        self.rows += 1;
        Ok(())
    }

    #[inline(always)]
    fn put(&mut self, tag: u32, row: u32) {
        let number = self.number_of(tag);
        put(self.tables.get_mut(number).map_or(&mut self.small, buckets), tag, row);
    }

    #[cold]
    fn grow(&mut self) -> Result<(), Flipped> {
        let Some(level) = self.tables.len().checked_ilog2() else {
            let old = std::mem::take(&mut self.small);
            self.allot((2 * old.len()).max(1));
            return move_cells(&old, |tag, row| self.put(tag, row));
        };
        let (number, mut halves) =
            (self.tables.len() - (1 << level), [empty_chunk(), empty_chunk()]);
        let put = |tag: u32, row| put(buckets(&mut halves[(tag >> level) as usize & 1]), tag, row);
        let moved = move_cells(buckets(&mut self.tables[number]), put);
        let [lower, upper] = halves;
        give_back([std::mem::replace(&mut self.tables[number], lower)]);
        self.tables.push(upper);
        self.room = match self.tables.len() {
            count if count.is_power_of_two() => count * CHUNK_LINES * CELLS * PERCENT / 100,
            _ => self.room + ROWS_BETWEEN_SPLITS,
        };
        moved
    }
}

impl<const PERCENT: usize> Drop for HashIndex<PERCENT> {
    fn drop(&mut self) {
        give_back(self.tables.drain(..));
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::scatter;

    use super::*;

    #[test]
    fn every_row_is_found_after_many_splits_and_among_equal_hashes() {
        let hash = |row: u32| scatter(u64::from(row / 3));
        // The last is between two splits.
        for (reserved, rows) in [(0, 0), (0, 7), (10_000, 200_000), (60_000, 70_000), (0, 212_000)]
        {
            let mut index = <HashIndex>::default();
            index.reserve(reserved);
            (0..rows).for_each(|row| index.insert(hash(row), row).unwrap());
            for row in 0..220_000 {
                assert_eq!(
                    index.find(hash(row), |found| found == row),
                    Ok((row < rows).then_some(row))
                );
            }
        }
    }

    #[test]
    fn no_flipped_bit_hides_a_row_even_if_its_table_then_splits() {
        let hash = |row: u32| scatter(u64::from(row) + 1);
        for (rows, bit) in
            [4_096, 60_000].into_iter().flat_map(|it| (0..64).map(move |bit| (it, bit)))
        {
            let mut index = <HashIndex>::default();
            (0..rows).for_each(|row| index.insert(hash(row), row).unwrap());
            let number = index.number_of(tag_of(hash(0)));
            let table = index.tables.get_mut(number).map_or(&mut index.small[..], buckets);
            let cells = table.iter_mut().flat_map(|it| it.tags.iter_mut().zip(&mut it.rows));
            let (tag, row) = { cells }.find(|it| *it.1 % PARITY == 1).unwrap();
            *(if bit < 32 { tag } else { row }) ^= 1 << (bit % 32);
            assert_eq!(index.find(hash(0), |row| row == 0), Err(Flipped), "bit {bit}");
            assert_eq!(
                (rows..4 * rows).try_for_each(|row| index.insert(hash(row), row)),
                Err(Flipped)
            );
        }
    }
}
