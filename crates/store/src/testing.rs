//! Seeded mutation, for fuzzing the decoders, and tests that watch what the store asks of its disk.

mod archive;
mod currencies;
mod debits;
mod failed_writes;
mod legacy;
mod mounts;
mod names;
mod parts;
mod reads;
mod screens;
mod upkeep;
pub(crate) mod watched;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// `count` byte strings that each differ from `original` by a few edits.
pub fn mutations(original: &[u8], count: usize) -> impl Iterator<Item = Vec<u8>> {
    let mut random = SmallRng::seed_from_u64(original.len() as u64);
    let mutate = move || {
        let mut bytes = original.to_vec();
        for _ in 0..random.random_range(1..4) {
            let at = random.random_range(0..=bytes.len());
            match random.random_range(0..6) {
                0 => bytes.truncate(at),
                1 => bytes.insert(at, random.random()),
                2 => bytes[at..].iter_mut().take(12).for_each(|byte| *byte = 0xff),
                3 => bytes[at..].iter_mut().take(4).for_each(|byte| *byte = 0),
                _ if at < bytes.len() => bytes[at] ^= 1 << random.random_range(0..8),
                _ => {}
            }
        }
        bytes
    };
    std::iter::repeat_with(mutate).filter(move |bytes| bytes != original).take(count)
}
