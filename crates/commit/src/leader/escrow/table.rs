//! A map from wallets' slots to values that come and go with every batch.
//!
//! A hash table of the values themselves would miss the cache at every use, at a place that only the
//! miss reveals. Here the table is small, and the values can be fetched ahead. Whoever knows
//! where a value was last, and whoever asks again for a busy wallet, needs no look-up at all.

use std::collections::hash_map::Entry;

use meridian_model::prefetch_whole;
use meridian_protocol::ports::Slot;

use crate::leader::hashing::{SmallKeyMap, small_key_map};
use crate::leader::tables::shrink_after_burst;

/// How many insertions ahead a place is fetched.
const WRITE_AHEAD: usize = 4;
/// No wallet has this slot.
const VACANT: Slot = Slot::MAX;

#[repr(align(64))]
struct Place<T>(Option<T>, Slot);

pub struct SlotTable<T> {
    index: SmallKeyMap<Slot, u32>,
    places: Vec<Place<T>>,
    vacant: Vec<u32>,
    /// The last slot that was entered while it had a value, and its place.
    busy: (Slot, u32),
}

impl<T> SlotTable<T> {
    pub fn new(seed: u64) -> Self {
        Self { index: small_key_map(seed), places: vec![], vacant: vec![], busy: (VACANT, 0) }
    }

    #[inline(always)]
    fn find(&self, slot: Slot) -> Option<usize> {
        Some(if slot == self.busy.0 { self.busy.1 } else { *self.index.get(&slot)? } as usize)
    }

    #[inline(always)]
    pub fn get(&self, slot: &Slot) -> Option<&T> {
        self.places.get(self.find(*slot)?)?.0.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, slot: &Slot) -> Option<&mut T> {
        let at = self.find(*slot)?;
        self.places.get_mut(at)?.0.as_mut()
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        self.find(slot).inspect(|&at| prefetch_whole(&self.places[at]));
    }

    /// With its place. If it is `None`, the caller must fill it.
    #[inline(always)]
    pub fn entry(&mut self, slot: Slot) -> (&mut Option<T>, u32) {
        let at = if slot == self.busy.0 { self.busy.1 } else { self.find_or_add(slot) };
        (&mut self.places[at as usize].0, at)
    }

    #[inline]
    fn find_or_add(&mut self, slot: Slot) -> u32 {
        match self.index.entry(slot) {
            Entry::Occupied(entry) => {
                self.busy = (slot, *entry.get());
                self.busy.1
            }
            Entry::Vacant(entry) => {
                if let Some(soon) = self.vacant.len().checked_sub(WRITE_AHEAD) {
                    prefetch_whole(&self.places[self.vacant[soon] as usize]);
                }
                let at = self.vacant.pop().unwrap_or_else(|| {
                    self.places.push(Place(None, VACANT));
                    self.places.len() as u32 - 1
                });
                self.places[at as usize].1 = slot;
                // Reading it back would wait for that cache line.
                entry.insert(at);
                at
            }
        }
    }

    /// Changes a value that must be there, and takes it out if `is_done` then says so. It is `likely` at that place.
    #[inline(always)]
    pub fn update(
        &mut self,
        slot: Slot,
        likely: u32,
        is_done: impl FnOnce(&mut T) -> bool,
    ) -> Option<T> {
        let is_there = self.places.get(likely as usize).is_some_and(|place| place.1 == slot);
        let at = if is_there { likely as usize } else { self.find(slot).expect("it has claims") };
        let value = self.places[at].0.take_if(is_done)?;
        self.places[at].1 = VACANT;
        self.index.remove(&slot);
        self.vacant.push(at as u32);
        if self.busy.0 == slot {
            self.busy.0 = VACANT;
        }
        Some(value)
    }

    pub fn remove(&mut self, slot: &Slot) {
        self.update(*slot, 0, |_| true);
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.places.iter().filter_map(|place| place.0.as_ref())
    }

    /// Gives up the places that a burst has left.
    pub fn shrink(&mut self, needed: usize) {
        shrink_after_burst(&mut self.index, needed);
        if self.places.len() > 8 * self.index.len().max(needed).max(16) {
            let mut old = std::mem::take(&mut self.places);
            for (&slot, at) in &mut self.index {
                self.places.push(Place(old[*at as usize].0.take(), slot));
                *at = self.places.len() as u32 - 1;
            }
            (self.vacant, self.busy.0) = (vec![], VACANT);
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
            assert_eq!(table.entry(slot).0.replace(step), twin.insert(slot, step));
            if step % 3 == 0 {
                assert_eq!(*table.entry(slot).0, Some(step));
            }
        }
        table.shrink(0);
        let other = ((random >> 32) % 30) as Slot;
        assert_eq!(table.get(&other), twin.get(&other));
        assert!(table.places.len() <= 8 * twin.len().max(16));
    }
    assert_eq!(table.values().sum::<u64>(), twin.values().sum());
}
