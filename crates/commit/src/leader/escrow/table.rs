//! A map from wallets' slots to values that come and go with every batch.
//!
//! A hash table of the values themselves would miss the cache at every use, at a place that only the
//! miss reveals. Here the table is small, and the values can be fetched ahead.

use std::collections::hash_map::Entry;

use meridian_model::prefetch_whole;
use meridian_protocol::ports::Slot;

use crate::leader::hashing::{SmallKeyMap, small_key_map};
use crate::leader::tables::shrink_after_burst;

/// How many insertions ahead a place is fetched.
const WRITE_AHEAD: usize = 4;

#[repr(align(64))]
struct Place<T>(Option<T>);

pub struct SlotTable<T> {
    index: SmallKeyMap<Slot, u32>,
    places: Vec<Place<T>>,
    vacant: Vec<u32>,
}

impl<T> SlotTable<T> {
    pub fn new(seed: u64) -> Self {
        Self { index: small_key_map(seed), places: vec![], vacant: vec![] }
    }

    #[inline]
    pub fn get(&self, slot: &Slot) -> Option<&T> {
        self.places[*self.index.get(slot)? as usize].0.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, slot: &Slot) -> Option<&mut T> {
        self.places[*self.index.get(slot)? as usize].0.as_mut()
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        self.index.get(&slot).inspect(|&&at| prefetch_whole(&self.places[at as usize]));
    }

    /// If it is `None`, the caller must fill it.
    #[inline]
    pub fn entry(&mut self, slot: Slot) -> &mut Option<T> {
        let at = *self.index.entry(slot).or_insert_with(|| {
            if let Some(soon) = self.vacant.len().checked_sub(WRITE_AHEAD) {
                prefetch_whole(&self.places[self.vacant[soon] as usize]);
            }
            self.vacant.pop().unwrap_or_else(|| {
                self.places.push(Place(None));
                self.places.len() as u32 - 1
            })
        });
        &mut self.places[at as usize].0
    }

    /// Changes a value that must be there, and takes it out if `is_done` then says so.
    #[inline(always)]
    pub fn update(&mut self, slot: Slot, is_done: impl FnOnce(&mut T) -> bool) -> Option<T> {
        let Entry::Occupied(entry) = self.index.entry(slot) else {
            panic!("slot {slot} has no claims");
        };
        let value = self.places[*entry.get() as usize].0.take_if(is_done)?;
        self.vacant.push(entry.remove());
        Some(value)
    }

    pub fn remove(&mut self, slot: &Slot) {
        self.update(*slot, |_| true);
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.places.iter().filter_map(|place| place.0.as_ref())
    }

    /// Gives up the places that a burst has left.
    pub fn shrink(&mut self, needed: usize) {
        shrink_after_burst(&mut self.index, needed);
        if self.places.len() > 8 * self.index.len().max(needed).max(16) {
            let mut old = std::mem::take(&mut self.places);
            for at in self.index.values_mut() {
                self.places.push(Place(old[*at as usize].0.take()));
                *at = self.places.len() as u32 - 1;
            }
            self.vacant = vec![];
        }
    }
}

#[test]
fn a_slot_table_is_a_map_through_bursts_and_shrinking() {
    let (mut table, mut twin) = (SlotTable::new(1), std::collections::BTreeMap::new());
    for step in 0..30_000 {
        let (random, is_burst) = (meridian_model::scatter(step), step % 10_000 < 1_000);
        let slot = (random % 1_000) as Slot;
        if twin.remove(&slot).is_some() {
            table.remove(&slot);
        } else if is_burst || slot < 20 {
            assert_eq!(table.entry(slot).replace(step), twin.insert(slot, step));
        }
        table.shrink(0);
        let other = ((random >> 32) % 30) as Slot;
        assert_eq!(table.get(&other), twin.get(&other));
        assert!(table.places.len() <= 8 * twin.len().max(16));
    }
    assert_eq!(table.values().sum::<u64>(), twin.values().sum());
}
