//! What "true time" is once the sources have stepped: an honest master's source, plus the offset that it publishes.

use meridian_time::{Interval, Span, Timestamp};

use crate::dice::millis;

const SLICE: Span = millis(50);
/// A node may go by a master's answer for so long.
const SAMPLE_LIFE: Span = millis(10_100);

/// How far that has been from the world's own time, which it equals until the first step.
#[derive(Default)]
pub struct TrueTime {
    /// Oldest first: when each began, and the least and the greatest distance in it.
    slices: Vec<(Timestamp, Span, Span)>,
    most: Span,
}

impl TrueTime {
    pub fn note(&mut self, now: Timestamp, by: Span) {
        self.most = self.most.max(by);
        match self.slices.last_mut().filter(|it| now - it.0 < SLICE) {
            Some((_, least, most)) => (*least, *most) = (by.min(*least), by.max(*most)),
            None => self.slices.push((now, by, by)),
        }
    }

    /// The lowest true time at `from` and the highest at `until`, by any master that a node may then go by.
    pub fn between(&self, from: Timestamp, until: Timestamp) -> Interval {
        let [first, end] =
            [from - SAMPLE_LIFE, until].map(|at| self.slices.partition_point(|it| it.0 <= at));
        let hull = |a: (Span, Span), b: (Span, Span)| (a.0.min(b.0), a.1.max(b.1));
        let slices = self.slices[first.saturating_sub(1)..end].iter().map(|it| (it.1, it.2));
        let before_any = (first == 0).then_some((Span::ZERO, Span::ZERO));
        let (least, most) = slices.chain(before_any).reduce(hull).unwrap_or_default();
        Interval { earliest: from + least, latest: until + most }
    }

    pub fn has_stepped(&self) -> bool {
        !self.slices.is_empty()
    }

    /// No true time up to `now` has been higher.
    pub fn highest(&self, now: Timestamp) -> Timestamp {
        now + self.most
    }

    /// By the last word of any master.
    pub fn at(&self, now: Timestamp) -> Timestamp {
        now + self.slices.last().map_or(Span::ZERO, |it| it.1)
    }
}
