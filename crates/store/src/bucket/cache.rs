//! The chunks that were used last, in two generations of half the budget each.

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

    /// It evicts nothing, so a lane finds all that was fetched for it.
    pub fn get(&mut self, key: K) -> Option<Arc<[u8]>> {
        self.young.get(&key).cloned().or_else(|| {
            let chunk = self.old.remove(&key)?;
            self.young_bytes += chunk.len();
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
        self.young_bytes += chunk.len();
        self.young_bytes -= self.young.insert(key, chunk).map_or(0, |same| same.len());
        evicted
    }
}

#[test]
fn it_keeps_to_its_budget_and_keeps_what_is_in_use() {
    let mut cache = Cache::new(100);
    for key in 0..1_000 {
        cache.insert(key, [0; 10].into());
        assert!(cache.get(0).is_some() && cache.get(key).is_some());
        assert!(cache.young.len() + cache.old.len() <= 11);
    }
}
