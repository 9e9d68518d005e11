//! How long a queue has stood.

use meridian_time::{Monotonic, Span};

use super::WAIT_MAX;

/// The time for which there has been a queue, less the time for which there has been none. So a
/// short lull buys only a short grace, and a load right at capacity does not get a whole new one.
#[derive(Clone, Copy, Default)]
pub struct Strain {
    level: Span,
    /// When there last was one.
    as_of: Monotonic,
}

impl Strain {
    pub fn at(self, now: Monotonic) -> Span {
        (self.level - (now - self.as_of)).max(Span::ZERO)
    }

    /// There has been a queue from `since` until `now`, of which at most `most` counts.
    pub fn add(&mut self, since: Monotonic, now: Monotonic, most: Span) {
        let level = (self.at(since) + (now - since).min(most)).min(WAIT_MAX * 2);
        *self = Self { level, as_of: now };
    }

    pub fn is_overload(self, now: Monotonic) -> bool {
        self.at(now) >= WAIT_MAX
    }
}
