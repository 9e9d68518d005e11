//! The part of a book that lives in memory: its wallets, and the writes since its last checkpoint.
//!
//! All of it is used on a lane's thread, so nothing here grows by copying or is freed piece by piece.

mod arena;
mod decisions;
mod index;
mod postings;
mod summaries;
mod wallets;

use crate::codec::Opening;
pub use arena::Words;
pub use decisions::{DecisionIndex, Decisions, IdentityHasher};
pub use postings::{Posting, Postings};
pub use summaries::{Summaries, Visitor};
pub use wallets::Wallets;

/// The writes between two checkpoints, in the order they came.
#[derive(Default)]
pub struct Memtable {
    pub openings: Vec<Opening>,
    pub postings: Postings,
    pub decisions: Decisions,
}

impl Memtable {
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

/// Sorts by a number, and what ties there by `finely`. It is the largest cost of a checkpoint.
fn sort<T, N: radsort::Key + Ord, F: Ord>(
    rows: &mut [T],
    roughly: impl Fn(&T) -> N,
    finely: impl Fn(&T) -> F,
) {
    const RADIX_ROWS_MIN: usize = 256;
    if rows.len() < RADIX_ROWS_MIN {
        rows.sort_unstable_by_key(&roughly);
    } else {
        radsort::sort_by_key(rows, &roughly);
    }
    for tied in rows.chunk_by_mut(|a, b| roughly(a) == roughly(b)).filter(|tied| tied.len() > 1) {
        tied.sort_unstable_by_key(&finely);
    }
}
