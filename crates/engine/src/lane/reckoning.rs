//! What a lane keeps of earlier readings of its clock.

use meridian_time::{Monotonic, Timestamp};

use super::Lane;
use crate::ports::Reading;

#[derive(Default)]
pub struct Reckoning {
    /// The counter and the `earliest` of the last reading that had a time.
    last: Option<(Monotonic, Timestamp)>,
    /// That reading's [`Run::checked_at`](meridian_time::Run::checked_at).
    checked_at: Option<Monotonic>,
    /// One that was ahead of the counter, which has therefore jumped back. It would pass for later than it is.
    stale_check: Option<Monotonic>,
}

impl Reckoning {
    #[inline]
    pub fn watch(&mut self, reading: Reading) {
        self.drop_stale_check(reading.counter);
        if let Ok(time) = reading.interval {
            self.last = Some((reading.counter, time.earliest));
            self.checked_at = Some(reading.run.checked_at);
            self.drop_stale_check(reading.counter);
        }
    }

    #[inline]
    fn drop_stale_check(&mut self, counter: Monotonic) {
        if self.checked_at > Some(counter) {
            self.stale_check = self.checked_at;
        }
        self.checked_at.take_if(|at| Some(*at) == self.stale_check);
    }
}

impl Lane {
    /// For what needs a time that is roughly right even while the clock refuses, and orders no answer.
    /// None until the clock has first told one.
    pub fn rough_time(&self) -> Option<Timestamp> {
        self.reckoning.last.map(|(then, time)| time + (self.counter() - then))
    }

    /// Whether masters that were asked after that reading of the counter have shown that no time was lost.
    pub fn is_checked_after(&self, counter: Monotonic) -> bool {
        self.reckoning.checked_at > Some(counter)
    }
}
