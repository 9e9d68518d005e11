//! Memory for the work that is under way, which comes and goes with every batch.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};
use std::ops::{Index, IndexMut};

use meridian_model::prefetch_whole;

/// A table of work under way keeps the size of its worst moment. Its few entries are then spread
/// over megabytes, and every use of it misses the cache.
pub fn shrink_after_burst<K: Eq + Hash, V>(
    table: &mut HashMap<K, V, impl BuildHasher>,
    needed: usize,
) {
    if table.capacity() > 8 * table.len().max(needed).max(16) {
        table.shrink_to(table.capacity() / 4);
    }
}

/// Boxes to be used again. Unlike the allocator it can fetch the next into the cache beforehand.
pub struct Spares<T>(Vec<Box<T>>);

impl<T> Default for Spares<T> {
    fn default() -> Self {
        Self(vec![])
    }
}

impl<T> Spares<T> {
    #[inline(always)]
    pub fn boxed(&mut self, value: T) -> Box<T> {
        let Some(mut spare) = self.0.pop() else { return Box::new(value) };
        if let [.., soon, _, _] = &self.0[..] {
            prefetch_whole::<T>(soon);
        }
        *spare = value;
        spare
    }

    #[inline]
    pub fn give_back(&mut self, used: Box<T>) {
        self.0.push(used);
    }

    pub fn shrink(&mut self, needed: usize) {
        self.0.truncate(needed);
        self.0.shrink_to(4 * needed);
    }
}

/// Values that keep their numbers. One that is given back stays as it is, for its next user.
#[derive(Default)]
pub struct Slab<T> {
    pub items: Vec<T>,
    free: Vec<u32>,
}

impl<T: Default> Slab<T> {
    #[inline(always)]
    pub fn take(&mut self) -> u32 {
        if let [.., soon, _, _, _, _, _, _] = self.free[..] {
            prefetch_whole(&self[soon]);
        }
        self.free.pop().unwrap_or_else(|| {
            self.items.push(T::default());
            self.items.len() as u32 - 1
        })
    }

    #[inline(always)]
    pub fn give_back(&mut self, number: u32) {
        self.free.push(number);
    }

    /// The lowest free numbers are then used first, so the highest fall out of use.
    pub fn shrink(&mut self, needed: usize) {
        if self.free.len() > 4 * needed {
            self.free.sort_unstable();
            while self.free.pop_if(|last| *last as usize + 1 == self.items.len()).is_some() {
                self.items.pop();
            }
            self.free.reverse();
            self.free.shrink_to(2 * self.items.len());
            self.items.shrink_to(2 * self.items.len());
        }
    }
}

impl<T> Index<u32> for Slab<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, number: u32) -> &T {
        &self.items[number as usize]
    }
}

impl<T> IndexMut<u32> for Slab<T> {
    #[inline(always)]
    fn index_mut(&mut self, number: u32) -> &mut T {
        &mut self.items[number as usize]
    }
}
