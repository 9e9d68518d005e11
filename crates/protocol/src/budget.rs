//! How much history one turn may read.
//!
//! Most of a turn's work is in proportion to its inputs. The rest grows with a wallet or a ledger: sums of debits,
//! and the searches and lists that follow a write-off. All of that draws on one budget, and what finds it spent
//! waits for a later turn. A read that has begun is finished, so each must be bounded by itself.

use std::cell::Cell;

/// In units of about the time that it takes to pass over a row in memory.
pub struct Budget {
    whole: usize,
    left: Cell<usize>,
}

impl Budget {
    /// A few milliseconds.
    pub const USUAL: usize = 1 << 18;
    /// What it takes to find a row in a run that is cached.
    pub const SEEK: usize = 256;

    pub fn new(whole: usize) -> Self {
        Self { whole, left: Cell::new(whole) }
    }

    pub fn spend(&self, units: usize) {
        self.left.set(self.left.get().saturating_sub(units));
    }

    pub fn left(&self) -> usize {
        self.left.get()
    }

    pub fn is_spent(&self) -> bool {
        self.left() == 0
    }

    /// Requests come first in a turn. They leave a quarter, so that no flood of them stops a repair.
    pub fn is_spent_for_requests(&self) -> bool {
        self.left() <= self.whole / 4
    }
}
