//! The part of a book that lives in memory: its wallets, and the writes since its last checkpoint.
//!
//! All of it is used on a lane's thread, so nothing here grows by copying or is freed piece by piece.

mod arena;
mod decisions;
mod index;
pub mod parity;
mod postings;
mod sorting;
mod summaries;
mod tallies;
mod tally_sums;
mod wallets;

use meridian_model::WalletId;

use crate::codec::Opening;
pub use arena::Words;
pub use decisions::{DecisionIndex, Decisions, IdentityHasher, Unsaved};
pub use postings::{Posting, Postings};
pub use sorting::{Order, sort};
pub use summaries::{Stretch, Summaries, Visitor};
pub use tallies::{Tallies, TallyGuide};
pub use tally_sums::TallySums;
pub use wallets::Wallets;

/// So many rows wait for memory side by side. A miss then costs about a tenth of what it does alone.
pub const FETCHED_AT_ONCE: usize = 64;

/// The writes between two checkpoints, in the order they came.
#[derive(Default)]
pub struct Memtable {
    pub openings: Vec<Opening>,
    /// How many wallets those have.
    opened: usize,
    pub postings: Postings,
    pub decisions: Decisions,
    /// There are none without postings.
    pub tallies: Tallies,
}

impl Memtable {
    pub fn open(&mut self, opening: Opening) {
        self.opened += opening.wallets.len();
        self.openings.push(opening);
    }

    /// The memory of its rows. A search or a checkpoint copies every tally, so those count twice.
    #[inline]
    pub fn bytes(&self) -> u64 {
        let openings = size_of_val(&self.openings[..]) + self.opened * size_of::<WalletId>();
        let postings = self.postings.len() as usize * size_of::<Posting>();
        (openings + postings + self.decisions.bytes() + 2 * self.tallies.bytes()) as u64
    }

    /// About the size of its run.
    pub fn packed_bytes(&self) -> u64 {
        let rows = [
            (self.opened, 2),
            (self.postings.len() as usize, 22),
            (self.decisions.len() as usize, 34),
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
    pub tallies: TallyGuide,
}

impl Guide {
    /// For the next memtable.
    pub fn successor(&self) -> Self {
        Self { decisions: self.decisions.successor(), ..Self::default() }
    }
}
