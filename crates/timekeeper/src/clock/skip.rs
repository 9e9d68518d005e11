//! How a test moves a ledger's time forward.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;

use meridian_time::{Interval, Span};

use super::Reading;

/// Time that is added to every reading of the clocks that follow it, so that they all move at one instant.
/// Their masters never hear of it, since those would only book such a step and go on as before.
#[derive(Debug, Default)]
pub struct Skip(AtomicI64);

impl Skip {
    /// Timestamps end in 2262.
    pub const MAX: Span = Span::from_secs(100 * 365 * 86_400);

    /// Returns false, and changes nothing, if time would go back or the sum would pass [`Self::MAX`].
    pub fn add(&self, by: Span) -> bool {
        let add = |sum: i64| {
            sum.checked_add(by.as_nanos()).filter(|it| (sum..=Self::MAX.as_nanos()).contains(it))
        };
        self.0.fetch_update(SeqCst, SeqCst, add).is_ok()
    }

    #[cold]
    pub(super) fn apply(&self, reading: Reading) -> Reading {
        let by = Span::from_nanos(self.0.load(SeqCst));
        let moved = |it: Interval| Interval { earliest: it.earliest + by, latest: it.latest + by };
        let (interval, cover) = (reading.interval.map(moved), reading.cover.map(moved));
        Reading { interval, cover, offset: reading.offset + by, ..reading }
    }
}
