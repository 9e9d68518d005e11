use std::hash::Hash;

use rustc_hash::FxHashMap;

/// A table of work under way keeps the size of its worst moment. Its few entries are then spread
/// over megabytes, and every use of it misses the cache.
pub fn shrink_after_burst<K: Eq + Hash, V>(table: &mut FxHashMap<K, V>, needed: usize) {
    if table.capacity() > 8 * table.len().max(needed).max(16) {
        table.shrink_to(table.capacity() / 4);
    }
}
