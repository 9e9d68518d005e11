//! All that a clock has lately taken the time to be. The ledger orders by this, so a step need not be seen.
//!
//! A step that is smaller than an interval leaves no trace in one clock, and reaches another seconds later.
//! But sources are never apart for long, so every clock has lately had an agreement on one same line.
//! Each carries its agreements on, aged by its counter's drift, so all covers hold that line, and any two overlap.
//! `models/cover.pml` has the rule.
//!
//! A clock that goes without an agreement for long may miss that line. Its cover then has a *gap*, until the
//! sources must have met again, and the ledger waits out the distance that others can have gone unawares (`models/deaf.pml`).

use std::collections::VecDeque;

use meridian_time::{Monotonic, Span};

use crate::{Drift, Estimate};

/// Agreements are merged for so long, which bounds their number however often the clock is hurried.
const SLICE: Span = Span::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct Cover {
    /// Oldest first, each with when it began.
    slices: VecDeque<(Monotonic, Estimate)>,
    last: Option<Estimate>,
    pub whole: Option<Estimate>,
    /// The next agreement must come by then, or leaves a gap.
    due: Option<Monotonic>,
    gap_ended: Option<Monotonic>,
}

impl Cover {
    /// Adds an agreement that is narrow enough to serve, and forgets those that were replaced over `kept` ago.
    /// One with no `next_due_in` says nothing of the sources' present line.
    pub fn add(&mut self, agreed: Estimate, kept: Span, next_due_in: Option<Span>) {
        let now = agreed.at;
        // The other clocks keep the common line for so much longer than it can take to reach us.
        if self.due.map_or(next_due_in.is_none(), |due| due < now) {
            self.gap_ended = Some(now);
        }
        self.due = next_due_in.map(|it| now + it).or(self.due);
        self.gap_ended.take_if(|ended| now - *ended > kept);
        let given = hull(self.last.replace(agreed).unwrap_or(agreed), agreed);
        match self.slices.back_mut() {
            Some((began, slice)) if now - *began < SLICE => {
                *slice = hull(*slice, given);
                self.whole = self.whole.map(|whole| hull(whole, given));
            }
            _ => {
                self.slices.retain(|(_, slice)| now - slice.at <= kept);
                self.slices.push_back((now, given));
                self.whole = self.slices.iter().map(|&(_, slice)| slice).reduce(hull);
            }
        }
    }

    pub fn is_due_by(&self, moment: Monotonic) -> bool {
        self.due.is_some_and(|due| due <= moment)
    }

    /// See [`Run::covered_until`](meridian_time::Run::covered_until).
    pub fn has_no_gap_until(&self) -> Monotonic {
        self.gap_ended.or(self.due).unwrap_or(Monotonic::MAX)
    }
}

/// The common line is carried on at a perfect clock's rate, so the sources' own rate does not count.
fn hull(old: Estimate, new: Estimate) -> Estimate {
    let interval = old.project(new.at).hull(new.interval);
    Estimate { at: new.at, interval, drift: Drift::UNDER_SERVERS }
}

#[test]
fn a_line_is_covered_until_it_was_left_long_enough_ago() {
    use meridian_time::{Interval, Timestamp};
    let (ms, mut cover) = (Span::from_millis, Cover::default());
    for now in (0..9_000).step_by(30) {
        let old_line = Timestamp::ZERO + ms(10_000 + now);
        let time = if now < 1_000 { old_line } else { old_line - ms(14) };
        // The counter is as slow as it may be.
        let at = Monotonic::ZERO + ms(now) - Span::from_nanos(now * 200);
        let interval = Interval { earliest: time, latest: time };
        cover.add(
            Estimate { at, interval, drift: Drift::UNDER_REFERENCES },
            ms(6_000),
            Some(ms(1_000)),
        );
        let whole = cover.whole.unwrap().project(at);
        assert!(whole.contains(time));
        assert!(now > 7_000 || whole.contains(old_line), "after {now} ms");
        assert!(now < 7_300 || whole.width() < ms(3), "after {now} ms");
    }
}

#[test]
fn a_silence_leaves_a_gap_until_the_sources_must_have_met_again() {
    use meridian_time::{Interval, Timestamp};
    let (ms, mut cover) = (Span::from_millis, Cover::default());
    let interval = Interval { earliest: Timestamp::ZERO, latest: Timestamp::ZERO };
    for now in (0..12_000).step_by(100) {
        let at = Monotonic::ZERO + ms(now);
        if !(1_100..3_000).contains(&now) {
            cover.add(
                Estimate { at, interval, drift: Drift::UNDER_SERVERS },
                ms(6_000),
                Some(ms(1_000)),
            );
        }
        assert_eq!(at >= cover.has_no_gap_until(), (2_000..=9_000).contains(&now), "at {now} ms");
    }
}
