//! All that a clock has lately been told, each carried on at a perfect clock's rate.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Interval, Monotonic, Span};

use crate::{Drift, Estimate};

/// Sources step within 5 s of each other, and a master hears of that a poll later.
pub(crate) const APART_MAX: Span = Span::from_millis(5_600);
/// That, and the longest for which a node goes by a cover.
const KEPT: Span = Span::from_secs(14);
/// Intervals are merged for so long, which bounds their number.
const SLICE: Span = Span::from_millis(250);

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Recent(VecDeque<Estimate>);

impl Recent {
    pub fn add(&mut self, time: Interval, now: Monotonic) {
        self.add_with(Drift::UNDER_SERVERS, time, now);
    }

    pub fn add_with(&mut self, drift: Drift, time: Interval, now: Monotonic) {
        self.0.retain(|it| (Span::ZERO..=KEPT + SLICE).contains(&(now - it.at)));
        let new = Estimate { at: now, interval: time, drift };
        match self.0.back_mut() {
            Some(slice) if now - slice.at < SLICE => {
                slice.interval = slice.interval.hull(new.project(slice.at));
            }
            _ => self.0.push_back(new),
        }
    }

    pub fn shift(&mut self, by: Span) {
        self.0.iter_mut().for_each(|it| it.interval = it.interval.shifted(by));
    }

    /// Widens `time` to hold all that was added from `since` on.
    pub fn around(&self, time: Interval, since: Monotonic, now: Monotonic) -> Interval {
        let slices = self.0.iter().filter(|it| it.at + SLICE >= since);
        slices.fold(time, |hull, it| hull.hull(it.project(now)))
    }
}
