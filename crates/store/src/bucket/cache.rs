//! The chunks or answers that were used last, in two generations of half the budget each.

use std::hash::Hash;
use std::sync::Arc;

use rustc_hash::FxHashMap;

type Generation<K> = FxHashMap<K, Arc<[u8]>>;

pub struct Cache<K> {
    young: Generation<K>,
    old: Generation<K>,
    young_bytes: usize,
    budget: usize,
}

impl<K: Hash + Eq> Cache<K> {
    pub fn new(budget: usize) -> Self {
        Self { young: Generation::default(), old: Generation::default(), young_bytes: 0, budget }
    }

    /// With its place in a table that may be half empty.
    fn bytes_of(chunk: &[u8]) -> usize {
        chunk.len() + 2 * size_of::<(K, Arc<[u8]>)>()
    }

    /// It evicts nothing, so a lane never has to free memory.
    pub fn get(&mut self, key: K) -> Option<Arc<[u8]>> {
        self.young.get(&key).cloned().or_else(|| {
            let chunk = self.old.remove(&key)?;
            self.young_bytes += Self::bytes_of(&chunk);
            self.young.insert(key, chunk.clone());
            Some(chunk)
        })
    }

    /// Returns what it evicts.
    pub fn insert(&mut self, key: K, chunk: Arc<[u8]>) -> Option<Generation<K>> {
        let evicted = (self.young_bytes >= self.budget / 2).then(|| {
            self.young_bytes = 0;
            std::mem::replace(&mut self.old, std::mem::take(&mut self.young))
        });
        self.young_bytes += Self::bytes_of(&chunk);
        self.young_bytes -= self.young.insert(key, chunk).map_or(0, |same| Self::bytes_of(&same));
        evicted
    }
}

#[test]
fn it_keeps_to_its_budget_and_keeps_what_is_in_use() {
    let mut cache = Cache::new(10 * Cache::<i32>::bytes_of(&[0; 10]));
    for key in 0..1_000 {
        cache.insert(key, [0; 10].into());
        assert!(cache.get(0).is_some() && cache.get(key).is_some());
        assert!(cache.young.len() + cache.old.len() <= 11);
    }
}
