//! In a world without hardware a turn takes no time, so a shortage of CPU is made up: each byte that
//! is sent or received has a price, and frames wait for it.

use meridian_time::{Span, Timestamp};

/// Takes a node's frames one at a time, in and out alike, so whatever is sent twice costs twice.
#[derive(Default)]
pub struct Core {
    per_byte: Span,
    starved_until: Timestamp,
    free_at: Timestamp,
}

impl Core {
    pub fn starve(&mut self, per_byte: Span, until: Timestamp) {
        (self.per_byte, self.starved_until) = (per_byte, until);
    }

    /// When a frame that comes now is through. What is left when the starving ends takes no time.
    pub fn pass(&mut self, now: Timestamp, bytes: usize) -> Timestamp {
        let done = self.free_at.max(now) + self.per_byte * bytes as i64;
        self.free_at = done.min(self.starved_until).max(now);
        self.free_at
    }
}
