//! The part of a book that lives in memory: its wallets, and the writes since its last checkpoint.
//!
//! All of it is used on a lane's thread, so nothing here grows by copying or is freed piece by piece.

mod arena;
mod decisions;
mod index;
pub mod parity;
mod postings;
mod summaries;
mod tallies;
mod wallets;

use crate::codec::Opening;
pub use arena::Words;
pub use decisions::{DecisionIndex, Decisions, IdentityHasher};
pub use postings::Postings;
pub use summaries::{Summaries, Visitor};
pub use tallies::Tallies;
pub use wallets::Wallets;

/// The writes between two checkpoints, in the order they came.
#[derive(Default)]
pub struct Memtable {
    pub openings: Vec<Opening>,
    pub postings: Postings,
    pub decisions: Decisions,
    /// There are none without postings.
    pub tallies: Tallies,
}

impl Memtable {
    /// About the size of its run.
    pub fn packed_bytes(&self) -> u64 {
        let opened: usize = self.openings.iter().map(|it| it.wallets.len()).sum();
        let rows = [
            (opened, 2),
            (self.postings.len() as usize, 22),
            (self.decisions.len() as usize, 30),
            (self.decisions.content_bytes(), 1),
            (self.tallies.len(), 24),
        ];
        rows.iter().map(|&(count, bytes)| count as u64 * bytes).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.openings.is_empty() && self.postings.len() == 0 && self.decisions.len() == 0
    }
}

/// What it takes to search a memtable. Most replicas are never asked anything, so a write only
/// appends, and the first search after it brings the guide up to date, many rows at a time.
#[derive(Default)]
pub struct Guide {
    pub decisions: DecisionIndex,
    pub summaries: Summaries,
}

/// Sorts by a number, and what ties there by `finely`. Hashes and timestamps are spread about evenly,
/// so one pass deals the rows into buckets of one or two, which leaves little to compare.
fn sort<T: Copy, F: Ord>(
    rows: &mut Vec<T>,
    roughly: impl Fn(&T) -> i64 + Copy,
    finely: impl Fn(&T) -> F + Copy,
) {
    const SMALL: usize = 24;
    let order = |a: &T, b: &T| roughly(a).cmp(&roughly(b)).then_with(|| finely(a).cmp(&finely(b)));
    if rows.len() <= SMALL {
        return rows.sort_unstable_by(order);
    }
    let widen = |(low, high): (i64, i64), key: i64| (low.min(key), high.max(key));
    let (low, high) = rows.iter().map(roughly).fold((i64::MAX, i64::MIN), widen);
    if low == high {
        return rows.sort_unstable_by_key(finely);
    }
    let shift = (high.abs_diff(low) | 1).ilog2().saturating_sub(rows.len().ilog2());
    let bucket = |key: i64| (key.wrapping_sub(low) as u64 >> shift) as usize;
    let mut places = vec![0u32; bucket(high) + 1];
    rows.iter().for_each(|row| places[bucket(roughly(row))] += 1);
    let (mut start, mut large) = (0, vec![]);
    for place in &mut places {
        let count = std::mem::replace(place, start as u32) as usize;
        if count > SMALL {
            large.push(start..start + count);
        }
        start += count;
    }
    let mut sorted = rows.clone();
    for row in &*rows {
        let place = &mut places[bucket(roughly(row))];
        sorted[*place as usize] = *row;
        *place += 1;
    }
    // The timestamps of one batch lie close together.
    for bucket in large {
        let mut crowd = sorted[bucket.clone()].to_vec();
        sort(&mut crowd, roughly, finely);
        sorted[bucket].copy_from_slice(&crowd);
    }
    for end in 1..sorted.len() {
        let (row, mut at) = (sorted[end], end);
        while at > 0 && order(&row, &sorted[at - 1]).is_lt() {
            (sorted[at], at) = (sorted[at - 1], at - 1);
        }
        sorted[at] = row;
    }
    *rows = sorted;
}
