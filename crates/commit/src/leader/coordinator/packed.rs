//! Finds the transfers that are in [sections](super::sections), by the hashes of their identities.
//!
//! A row is forgotten by its sequence number alone, which touches the same cache line as its neighbours' do.
//! Its cell in the table stays until a later row needs it.

use std::collections::VecDeque;

use meridian_model::{fetch_each, prefetch_beyond};

const WAYS: usize = 8;
/// In place of the hash of a row that has left, or of an attempt that never was a row.
const GONE: u64 = 0;

/// The upper half of each row's hash, and the lower half of its sequence number.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    tags: [u32; WAYS],
    sequences: [u32; WAYS],
}

pub struct PackedTransfers {
    /// A power of two of them.
    buckets: Vec<Bucket>,
    /// By sequence number, from `first` on.
    hashes: VecDeque<u64>,
    first: u64,
    len: usize,
}

impl Default for PackedTransfers {
    fn default() -> Self {
        Self { buckets: vec![Bucket::default()], hashes: VecDeque::new(), first: 0, len: 0 }
    }
}

impl PackedTransfers {
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    fn home(&self, hash: u64) -> usize {
        (hash >> 1) as usize & (self.buckets.len() - 1)
    }

    #[inline(always)]
    fn place_of(&self, sequence: u32) -> usize {
        sequence.wrapping_sub(self.first as u32) as usize
    }

    #[inline(always)]
    pub fn fetch(&self, hashes: impl Iterator<Item = u64>) {
        fetch_each(hashes.map(|it| &self.buckets[self.home(it)]));
    }

    /// For [`Self::remove`].
    #[inline(always)]
    pub fn prefetch_rows(&self, sequences: std::ops::Range<u64>) {
        let places = sequences.clone().step_by(8).chain(sequences.last());
        let hashes = places.filter_map(|it| self.hashes.get(self.place_of(it as u32)));
        hashes.for_each(|it| prefetch_beyond(it, 0));
    }

    /// The sequence number of a row with this hash, but for its lowest bit.
    #[inline(always)]
    pub fn find(&self, hash: u64) -> Option<u64> {
        let (Bucket { tags, sequences }, tag) =
            (&self.buckets[self.home(hash)], (hash >> 32) as u32);
        if !tags.iter().fold(false, |any, &it| any | (it == tag)) {
            return None;
        }
        let mut places = sequences.iter().map(|&it| self.place_of(it));
        let place = places.find(|&it| self.hashes.get(it) == Some(&(hash | 1)))?;
        Some(self.first + place as u64)
    }

    /// Its number is above all earlier ones. Returns false, about once in a thousand times at worst, if it finds no room.
    #[inline(always)]
    pub fn insert(&mut self, hash: u64, sequence: u64) -> bool {
        if self.len >= 2 * self.buckets.len() {
            self.resize(2 * self.buckets.len());
        }
        if self.hashes.is_empty() {
            self.first = sequence;
        }
        let has_room = self.file(hash, sequence);
        if has_room {
            let place = (sequence - self.first) as usize;
            if place > self.hashes.len() {
                self.hashes.resize(place, GONE);
            }
            prefetch_beyond(self.hashes.push_back_mut(hash | 1), 128);
            self.len += 1;
        }
        has_room
    }

    #[inline(always)]
    fn file(&mut self, hash: u64, sequence: u64) -> bool {
        let (home, end) = (self.home(hash), self.hashes.len());
        let places = self.buckets[home].sequences.map(|it| self.place_of(it));
        let outside = places.iter().rfold(0u32, |ways, &it| ways << 1 | u32::from(it >= end));
        let way = match outside {
            0 => self.least_needed(home, places),
            _ => Some(outside.trailing_zeros() as usize),
        };
        let Some(way) = way else { return false };
        let bucket = &mut self.buckets[home];
        (bucket.tags[way], bucket.sequences[way]) = ((hash >> 32) as u32, sequence as u32);
        true
    }

    /// For when an old row has stayed for long.
    #[cold]
    fn least_needed(&self, home: usize, places: [usize; WAYS]) -> Option<usize> {
        (0..WAYS).find(|&way| {
            let hash = self.hashes[places[way]];
            let is_its_own =
                self.home(hash) == home && self.buckets[home].tags[way] == (hash >> 32) as u32;
            hash == GONE || !is_its_own
        })
    }

    #[inline(always)]
    pub fn remove(&mut self, sequence: u64) {
        self.hashes[(sequence - self.first) as usize] = GONE;
        self.len -= 1;
    }

    #[inline]
    pub fn tidy(&mut self) {
        let gone = match self.len {
            0 => self.hashes.len(),
            _ => self.hashes.iter().take_while(|&&it| it == GONE).count(),
        };
        self.hashes.drain(..gone);
        self.first += gone as u64;
    }

    /// A bucket's rows fit in the halves that it is split into. A smaller table may have to be given up.
    #[cold]
    fn resize(&mut self, count: usize) {
        let unused =
            Bucket { sequences: [(self.first as u32).wrapping_sub(1); WAYS], ..Bucket::default() };
        let old = std::mem::replace(&mut self.buckets, vec![unused; count]);
        let count = self.hashes.len();
        let is_filed = |place: usize| {
            self.hashes[place] == GONE || self.file(self.hashes[place], self.first + place as u64)
        };
        if !(0..count).all(is_filed) {
            self.buckets = old;
        }
    }

    /// `needed` is about the most rows that there have lately been.
    pub fn shrink(&mut self, needed: usize) {
        let needed = self.len.max(needed).max(16);
        if self.buckets.len() > 2 * needed {
            self.resize(self.buckets.len() / 2);
        }
        self.hashes.shrink_to(8 * needed);
    }
}

#[test]
fn each_row_is_found_until_it_leaves_through_bursts_stuck_rows_and_wrapping_numbers() {
    use meridian_model::scatter;
    let (mut table, mut open, mut refused) = (PackedTransfers::default(), vec![], 0);
    let start = (1 << 32) - 20_000;
    for sequence in (start..start + 60_000).filter(|&it| !scatter(it).is_multiple_of(5)) {
        let random = scatter(sequence);
        assert_eq!(table.find(scatter(random)), None);
        match table.insert(scatter(random), sequence) {
            true => open.push(sequence),
            false => refused += 1,
        }
        let (most, stuck) =
            (if sequence % 20_000 < 3_000 { 3_000 } else { 40 }, sequence / 9_000 % 2);
        while open.len() > most {
            let left = open.remove((stuck + random % 30) as usize);
            assert_eq!(table.find(scatter(scatter(left))), Some(left));
            table.remove(left);
            assert_eq!(table.find(scatter(scatter(left))), None);
        }
        table.tidy();
        if sequence % 100 == 0 {
            table.shrink(0);
        }
        assert_eq!(table.len(), open.len());
    }
    assert!(refused < 100 && table.buckets.len() <= 128, "{refused}");
}
