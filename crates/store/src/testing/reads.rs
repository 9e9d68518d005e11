//! How much is read while somebody waits.

use meridian_engine::{Book as _, Decision};
use meridian_model::LEGS_MAX;

use super::watched::{Watched, decision, founded, save};
use crate::Options;

/// A few inner blocks, and a leaf that ends in the widest row.
const LOOKUP_BYTES_MAX: usize = 64 << 10;

#[test]
fn a_lookup_reads_a_few_blocks_whatever_was_decided_around_it() {
    let (folder, host) = (founded(), Watched::new());
    let (store, mut book) = host.start(folder.path(), Options::default()).unwrap();
    let mut all: Vec<Decision> = Vec::new();
    for checkpoint in 0..8 {
        // Quiet times and bursts of wide transfers, in one run and in runs that a merge interleaves.
        let (id, late) = (1_000 * checkpoint as u128, (1 << 36) + 1_000 * checkpoint);
        let mut new = vec![decision(id, checkpoint, 2), decision(id + 1, late + 999, 2)];
        let burst = (2..200).map(|n| decision(id + n, late + n as i64 / 4, LEGS_MAX as u64));
        new.extend(burst.filter(|_| checkpoint % 4 == 0));
        save(&store, &mut book, &new);
        all.extend(new);
        for it in &all {
            host.watch.lock().bytes_read = 0;
            assert_eq!(book.decision(it.transfer.identity).unwrap().as_ref(), Some(it));
            let bytes = host.watch.lock().bytes_read;
            assert!((1..=LOOKUP_BYTES_MAX).contains(&bytes), "a lookup read {bytes} bytes");
        }
    }
    assert_eq!(store.stats().merges, 1);
}
