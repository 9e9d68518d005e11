//! Values in memory that show a flipped bit as they are used.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound::{Excluded, Included, Unbounded};

use meridian_model::Identity;
use meridian_time::Timestamp;
use rustc_hash::FxHashMap;

use super::Slot;

pub(super) trait Parity: Copy {
    /// The XOR of its words.
    fn parity(self) -> i64;
}

/// A hash table that has just doubled is seven sixteenths full.
pub(super) const fn map_row_bytes<T>() -> u64 {
    (size_of::<(Slot, T, i64)>() as u64 + 1) * 16 / 7
}

/// Rising keys leave a B-tree's nodes half full.
pub(super) const fn sums_row_bytes<K>() -> u64 {
    size_of::<(K, [i64; 2])>() as u64 * 9 / 4
}

/// A map of up to `64 * WORDS` neighbouring slots. A key with a flipped bit would pass for a missing one, so a
/// bitmap tells which there are. It is kept twice, so a slot that it lacks needs no search of the map.
pub(super) struct CheckedMap<T, const WORDS: usize> {
    values: FxHashMap<Slot, Cell<(T, i64)>>,
    keys: Box<[[u64; 2]; WORDS]>,
    pub has_met_flip: Cell<bool>,
}

impl<T, const WORDS: usize> Default for CheckedMap<T, WORDS> {
    fn default() -> Self {
        Self {
            values: FxHashMap::default(),
            keys: Box::new([[0; 2]; WORDS]),
            has_met_flip: Cell::new(false),
        }
    }
}

impl<T: Parity, const WORDS: usize> CheckedMap<T, WORDS> {
    #[inline]
    fn bit(slot: Slot) -> (usize, u64) {
        (slot as usize / 64 % WORDS, 1 << (slot % 64))
    }

    #[inline]
    pub fn get(&self, slot: Slot) -> Option<T> {
        // Most maps are, and their bitmaps then stay out of the cache.
        if self.values.is_empty() {
            return None;
        }
        let (word, bit) = Self::bit(slot);
        let [keys, copy] = self.keys[word];
        if (keys | copy) & bit == 0 {
            return None;
        }
        let found = self.values.get(&slot).map(Cell::get);
        if keys != copy || found.is_none_or(|(value, parity)| value.parity() != parity) {
            self.has_met_flip.set(true);
        }
        found.map(|it| it.0)
    }

    /// For a slot that it has.
    pub fn replace(&self, slot: Slot, value: T) {
        self.values[&slot].set((value, value.parity()));
    }

    pub fn insert(&mut self, slot: Slot, value: T) {
        let (word, bit) = Self::bit(slot);
        self.keys[word] = self.keys[word].map(|it| it | bit);
        self.values.insert(slot, Cell::new((value, value.parity())));
    }

    pub fn remove(&mut self, slot: Slot) {
        let (word, bit) = Self::bit(slot);
        self.keys[word] = self.keys[word].map(|it| it & !bit);
        self.values.remove(&slot);
        if self.values.capacity() > 8 * self.values.len().max(8) {
            self.values.shrink_to(2 * self.values.len());
        }
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    #[inline]
    pub fn bytes(&self) -> u64 {
        self.len() as u64 * map_row_bytes::<T>()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, T)> {
        self.values.iter().map(|(&slot, it)| (slot, it.get().0))
    }
}

/// Wrapping sums under ordered keys. One that comes to zero is dropped.
pub(super) struct CheckedSums<K> {
    /// Each sum, and its XOR with its key.
    sums: BTreeMap<K, [i64; 2]>,
    pub has_met_flip: Cell<bool>,
}

impl<K> Default for CheckedSums<K> {
    fn default() -> Self {
        Self { sums: BTreeMap::new(), has_met_flip: Cell::new(false) }
    }
}

impl<K: Parity + Ord> CheckedSums<K> {
    pub fn len(&self) -> usize {
        self.sums.len()
    }

    #[inline]
    pub fn bytes(&self) -> u64 {
        self.len() as u64 * sums_row_bytes::<K>()
    }

    fn tested(&self, (&key, &[sum, parity]): (&K, &[i64; 2])) -> (K, i64) {
        if key.parity() ^ sum != parity {
            self.has_met_flip.set(true);
        }
        (key, sum)
    }

    /// Returns the new sum.
    pub fn add(&mut self, key: K, amount: i64) -> i64 {
        match self.sums.entry(key) {
            Entry::Vacant(_) if amount == 0 => 0,
            Entry::Vacant(entry) => entry.insert([amount, key.parity() ^ amount])[0],
            Entry::Occupied(mut entry) => {
                let [before, parity] = *entry.get();
                *self.has_met_flip.get_mut() |= key.parity() ^ before != parity;
                let sum = before.wrapping_add(amount);
                match sum {
                    0 => entry.remove(),
                    _ => entry.insert([sum, key.parity() ^ sum]),
                };
                sum
            }
        }
    }

    /// From this key on. It also tests the row before, since a search that a wrong key misleads ends beside it.
    pub fn from(&self, first: K) -> impl Iterator<Item = (K, i64)> {
        _ = self.sums.range(..first).next_back().map(|it| self.tested(it));
        self.sums.range((Included(first), Unbounded)).map(|it| self.tested(it))
    }

    pub fn after(&self, key: Option<K>) -> impl Iterator<Item = (K, i64)> {
        self.sums.range((key.map_or(Unbounded, Excluded), Unbounded)).map(|it| self.tested(it))
    }

    /// As if a bit had flipped in the row.
    #[cfg(test)]
    pub fn spoil(&mut self, key: K, change: impl Fn(&mut K, &mut i64)) {
        let (mut key, mut row) = self.sums.remove_entry(&key).unwrap();
        change(&mut key, &mut row[0]);
        self.sums.insert(key, row);
    }
}

impl Parity for (Slot, Timestamp) {
    fn parity(self) -> i64 {
        i64::from(self.0) ^ self.1.as_nanos()
    }
}

impl Parity for (Slot, Timestamp, Identity) {
    fn parity(self) -> i64 {
        let Identity { owner, id } = self.2;
        (self.0, self.1).parity() ^ (owner ^ id as u64 ^ (id >> 64) as u64) as i64
    }
}

#[cfg(test)]
impl Parity for i64 {
    fn parity(self) -> i64 {
        self
    }
}

#[test]
fn a_flipped_bit_in_a_value_a_key_or_the_bitmap_is_met_at_the_next_use() {
    let faults: [fn(&mut CheckedMap<i64, 1>); 4] = [
        |map| map.values.get_mut(&1).unwrap().get_mut().0 ^= 1_024,
        |map| map.values = map.values.drain().map(|(slot, it)| (slot ^ 4, it)).collect(),
        |map| map.keys[0][0] ^= 2,
        |map| map.keys[0][1] ^= 2,
    ];
    for fault in faults {
        let mut map = CheckedMap::default();
        map.insert(1, 1_024);
        assert_eq!((map.get(1), map.get(2), map.has_met_flip.get()), (Some(1_024), None, false));
        fault(&mut map);
        map.get(1);
        assert!(map.has_met_flip.get());
    }
}
