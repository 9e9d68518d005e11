//! The steps that a master has seen and another region's sources may be yet to take.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::Span;

use super::absorbing::FAR_MARGIN_MAX;
use super::source::SLIP_MAX;

/// No two regions' margins hold a larger step.
const HELD_MAX: Span = FAR_MARGIN_MAX.ppm(2_000_000);

/// From the least to the greatest.
pub(crate) type Range = (Span, Span);

/// How far this master's source is ahead of one that has taken only the first few of its steps, or none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lags {
    /// One for each way, and between them one for what is too small to count until more steps add to it.
    ranges: [Option<Range>; 3],
    /// Whether later steps have about undone earlier ones. A source that has taken none then looks like one that has taken all.
    pub is_undone: bool,
}

impl Lags {
    pub fn after(self, step: Span) -> Self {
        let undoes = |lag: Range| {
            (lag.0 < Span::ZERO) != (step < Span::ZERO)
                && common(shifted(lag, step), around(Span::ZERO, HELD_MAX)).is_some()
        };
        let is_undone = self.ranges().any(undoes) || self.is_undone && step.abs() <= HELD_MAX * 2;
        let earlier = self.ranges.into_iter().flatten().chain([(Span::ZERO, Span::ZERO)]);
        earlier.map(|it| shifted(it, step)).fold(Self { is_undone, ..Self::default() }, Self::with)
    }

    pub fn merged(self, other: Self) -> Self {
        let is_undone = self.is_undone || other.is_undone;
        other.ranges.into_iter().flatten().fold(Self { is_undone, ..self }, Self::with)
    }

    /// Those that are larger than `least`, either way.
    pub fn beyond(self, least: Span) -> impl Iterator<Item = Range> {
        let [below, _, above] = sides(least);
        [(self.ranges[0], below), (self.ranges[2], above)]
            .into_iter()
            .filter_map(|it| common(it.0?, it.1))
    }

    pub fn ranges(self) -> impl Iterator<Item = Range> {
        self.beyond(SLIP_MAX)
    }

    pub fn is_empty(self) -> bool {
        self.ranges().next().is_none()
    }

    fn with(mut self, range: Range) -> Self {
        for (kept, side) in self.ranges.iter_mut().zip(sides(SLIP_MAX)) {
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
    let [up, down, far] = [5, -5, 1_000].map(Span::from_millis);
    let undone = Lags::default().after(up).after(down);
    assert!(undone.is_undone && !undone.after(far).is_undone);
    assert_eq!(after(&[5_000, 1_000_000]), [(1_000_000, 1_005_000)]);
}
