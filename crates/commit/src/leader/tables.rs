//! Memory for the work that is under way, which comes and goes with every batch.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};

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

    /// One as it was given back, if there is any.
    #[inline]
    pub fn reused(&mut self) -> Box<T>
    where
        T: Default,
    {
        self.0.pop().unwrap_or_default()
    }

    pub fn retain(&mut self, keeps: impl Fn(&T) -> bool) {
        self.0.retain(|spare| keeps(spare));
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
