//! What a memtable has added to each tally.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use meridian_engine::{TallyKey, TallyRange};

#[derive(Default)]
pub struct Tallies(BTreeMap<TallyKey, i64>);

impl Tallies {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// A sum that comes to zero is dropped.
    pub fn add(&mut self, key: TallyKey, amount: i64) {
        match self.0.entry(key) {
            Entry::Vacant(entry) => _ = entry.insert(amount),
            Entry::Occupied(entry) if entry.get().wrapping_add(amount) == 0 => _ = entry.remove(),
            Entry::Occupied(mut entry) => *entry.get_mut() = entry.get().wrapping_add(amount),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (TallyKey, i64)> {
        self.0.iter().map(|(&key, &amount)| (key, amount))
    }

    pub fn within(&self, range: &TallyRange) -> impl Iterator<Item = (TallyKey, i64)> {
        self.0.range(range.keys.clone()).map(|(&key, &amount)| (key, amount))
    }
}
