//! The steps that a master has seen and another region's sources may be yet to take.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::Span;

use super::source::SLIP_MAX;

/// From the least to the greatest.
pub(crate) type Range = (Span, Span);

/// How far this master's source is ahead of one that has taken only the first few of its steps, or none.
/// It keeps one range for each way, and one for what is too small to count until more steps add to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lags([Option<Range>; 3]);

impl Lags {
    pub fn after(self, step: Span) -> Self {
        let earlier = self.0.into_iter().flatten().chain([(Span::ZERO, Span::ZERO)]);
        earlier.map(|it| shifted(it, step)).fold(Self::default(), Self::with)
    }

    pub fn merged(self, other: Self) -> Self {
        other.0.into_iter().flatten().fold(self, Self::with)
    }

    /// Those that are larger than `least`, either way.
    pub fn beyond(self, least: Span) -> impl Iterator<Item = Range> {
        let [below, _, above] = sides(least);
        [(self.0[0], below), (self.0[2], above)].into_iter().filter_map(|it| common(it.0?, it.1))
    }

    pub fn ranges(self) -> impl Iterator<Item = Range> {
        self.beyond(SLIP_MAX)
    }

    pub fn is_empty(self) -> bool {
        self.ranges().next().is_none()
    }

    fn with(mut self, range: Range) -> Self {
        for (kept, side) in self.0.iter_mut().zip(sides(SLIP_MAX)) {
            *kept = kept.iter().copied().chain(common(range, side)).reduce(hull);
        }
        self
    }
}

fn sides(size: Span) -> [Range; 3] {
    let above = (size + Span::NANOSECOND, Span::MAX);
    [negated(above), around(Span::ZERO, size), above]
}

pub(super) fn around(middle: Span, reach: Span) -> Range {
    (middle - reach, middle + reach)
}

pub(super) fn shifted(range: Range, by: Span) -> Range {
    (range.0 + by, range.1 + by)
}

pub(super) fn negated(range: Range) -> Range {
    (range.1 * -1, range.0 * -1)
}

pub(super) fn common(a: Range, b: Range) -> Option<Range> {
    Some((a.0.max(b.0), a.1.min(b.1))).filter(|it| it.0 <= it.1)
}

pub(super) fn hull(a: Range, b: Range) -> Range {
    (a.0.min(b.0), a.1.max(b.1))
}

#[test]
fn small_steps_add_up_and_a_step_that_is_undone_still_counts() {
    let after = |steps: &[i64]| {
        let lags = steps.iter().fold(Lags::default(), |it, &by| it.after(Span::from_micros(by)));
        Vec::from_iter(lags.ranges().map(|it| (it.0.as_nanos() / 1_000, it.1.as_nanos() / 1_000)))
    };
    assert_eq!(after(&[900]), []);
    assert_eq!(after(&[900, 900, 900]), [(1_800, 2_700)]);
    assert_eq!(after(&[5_000, -5_000]), [(-5_000, -5_000)]);
    assert_eq!(after(&[5_000, 1_000_000]), [(1_000_000, 1_005_000)]);
}
