//! The part of a book that lives in memory: its wallets, and the writes since its last checkpoint.
//!
//! All of it is used on a lane's thread, so nothing here grows by copying or is freed piece by piece.

mod arena;
mod decisions;
mod index;
mod postings;
mod wallets;

use crate::codec::Opening;
pub use decisions::{Decisions, IdentityHasher};
pub use postings::{Amounts, Postings, Visitor};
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
