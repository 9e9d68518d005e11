//! How much may be under way for one leader: as much as it lately finished in the target time. By
//! Little's law requests then take about that time, whatever it is that is slow.
//!
//! All of it is in [weight](meridian_model::Request::weight).

use std::num::NonZeroU32;

use meridian_model::GroupId;
use meridian_time::{Monotonic, Span};

/// What a leader that has finished nothing may have, so that it can show what it does.
const WEIGHT_MIN: usize = 8;

/// Each leader has a window for its writes and one for its reads.
#[derive(Clone, Copy, PartialEq)]
pub struct WindowId(u32);

impl WindowId {
    #[inline(always)]
    pub fn new(group: GroupId, is_read: bool) -> Self {
        Self(2 * group + u32::from(is_read))
    }

    pub fn group(self) -> GroupId {
        self.0 / 2
    }

    #[inline(always)]
    pub fn is_read(self) -> bool {
        self.0 % 2 == 1
    }

    #[inline(always)]
    pub(super) fn index(self) -> usize {
        self.0 as usize
    }

    /// The same leader's other one.
    #[inline(always)]
    pub(super) fn twin(self) -> Self {
        Self(self.0 ^ 1)
    }
}

/// A request's place in a window.
#[derive(Clone, Copy)]
pub struct Seat {
    pub window: WindowId,
    pub(super) weight: NonZeroU32,
}

impl Seat {
    #[inline(always)]
    pub(super) fn weight(self) -> usize {
        self.weight.get() as usize
    }
}

#[derive(Default)]
pub struct Window {
    under_way: usize,
    /// The most finished in one period of the target's length, less a quarter for each since.
    earned: usize,
    finished: usize,
    period_ends: Monotonic,
    /// When it last finished a request, or was given one while it had none.
    progress_at: Monotonic,
    /// As of the last sweep: its group has no leader, or one that finishes nothing.
    pub is_stuck: bool,
}

impl Window {
    #[inline]
    pub fn size(&mut self, now: Monotonic, target: Span) -> usize {
        self.age(now, target);
        self.earned.max(self.finished) + WEIGHT_MIN
    }

    #[inline(always)]
    pub fn under_way(&self) -> usize {
        self.under_way
    }

    /// Whether its leader has had requests for `silence` and finished none.
    pub fn is_stalled(&self, now: Monotonic, silence: Span) -> bool {
        self.under_way > 0 && now - self.progress_at > silence
    }

    #[inline]
    pub fn start(&mut self, now: Monotonic, weight: usize) {
        if self.under_way == 0 {
            self.progress_at = now;
        }
        self.under_way += weight;
    }

    #[inline]
    pub fn finish(&mut self, now: Monotonic, weight: usize, target: Span) {
        self.count_finished(now, weight, target);
        self.abandon(weight);
    }

    #[inline]
    pub fn count_finished(&mut self, now: Monotonic, weight: usize, target: Span) {
        self.age(now, target);
        (self.finished, self.progress_at) = (self.finished + weight, now);
    }

    #[inline]
    pub fn abandon(&mut self, weight: usize) {
        self.under_way -= weight;
    }

    #[inline]
    fn age(&mut self, now: Monotonic, target: Span) {
        while now >= self.period_ends {
            self.earned = (self.earned * 3 / 4).max(std::mem::take(&mut self.finished));
            self.period_ends = if self.earned == 0 { now } else { self.period_ends } + target;
        }
    }
}
