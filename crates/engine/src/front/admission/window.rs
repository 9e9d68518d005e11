//! How many requests may be under way for one leader: as many as it lately finished in the target
//! time. By Little's law they then take about that time, whatever it is that is slow.

use meridian_time::{Monotonic, Span};

/// What a leader that has finished nothing may have, so that it can show what it does.
const REQUESTS_MIN: usize = 8;

#[derive(Default)]
pub struct Window {
    under_way: usize,
    /// The most finished in one period of the target's length, less a quarter for each since.
    earned: usize,
    finished: usize,
    period_ends: Monotonic,
    /// When it last finished a request, or was given one while it had none.
    progress_at: Monotonic,
}

impl Window {
    #[inline]
    pub fn has_room(&mut self, now: Monotonic, target: Span) -> bool {
        self.age(now, target);
        self.under_way < self.earned.max(self.finished) + REQUESTS_MIN
    }

    pub fn under_way(&self) -> usize {
        self.under_way
    }

    /// Whether its leader has had requests for `silence` and finished none.
    pub fn is_stalled(&self, now: Monotonic, silence: Span) -> bool {
        self.under_way > 0 && now - self.progress_at > silence
    }

    #[inline]
    pub fn start(&mut self, now: Monotonic) {
        if self.under_way == 0 {
            self.progress_at = now;
        }
        self.under_way += 1;
    }

    #[inline]
    pub fn finish(&mut self, now: Monotonic, target: Span) {
        self.age(now, target);
        (self.finished, self.progress_at) = (self.finished + 1, now);
        self.abandon();
    }

    #[inline]
    pub fn abandon(&mut self) {
        self.under_way -= 1;
    }

    #[inline]
    fn age(&mut self, now: Monotonic, target: Span) {
        while now >= self.period_ends {
            self.earned = (self.earned * 3 / 4).max(std::mem::take(&mut self.finished));
            self.period_ends = if self.earned == 0 { now } else { self.period_ends } + target;
        }
    }
}
