//! The steps that a master has seen and another region's sources may be yet to take.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::Span;

/// The margins of any two regions hold a step up to this, however narrow their sources are or become.
const HELD_MAX: Span = Span::from_micros(500);
/// Steps that add up to no more than this may have undone each other.
const UNDONE_MAX: Span = Span::from_millis(4);

/// A few steps are told apart. The lags of more are joined, which can only widen a cover.
const RANGES_MAX: usize = 6;

/// From the least to the greatest.
pub(crate) type Range = (Span, Span);

/// How far this master's source is ahead of one that has taken only the first few of its steps, or none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lags {
    /// In order, and apart. They include what is too small to count until more steps add to it.
    ranges: [Option<Range>; RANGES_MAX],
    /// Whether later steps have about undone earlier ones. A source that has taken none then looks like one that has taken all.
    pub is_undone: bool,
}

impl Lags {
    pub fn after(self, step: Span) -> Self {
        let undoes = |lag: Range| {
            (lag.0 < Span::ZERO) != (step < Span::ZERO)
                && common(shifted(lag, step), around(Span::ZERO, UNDONE_MAX)).is_some()
        };
        let is_undone = self.ranges().any(undoes) || self.is_undone && step.abs() <= UNDONE_MAX * 2;
        let earlier = self.ranges.into_iter().flatten().chain([(Span::ZERO, Span::ZERO)]);
        earlier.map(|it| shifted(it, step)).fold(Self { is_undone, ..Self::default() }, Self::with)
    }

    pub fn merged(self, other: Self) -> Self {
        let is_undone = self.is_undone || other.is_undone;
        other.ranges.into_iter().flatten().fold(Self { is_undone, ..self }, Self::with)
    }

    /// Those that count.
    pub fn ranges(self) -> impl Iterator<Item = Range> {
        let above = (HELD_MAX + Span::NANOSECOND, Span::MAX);
        let kept = self.ranges.into_iter().flatten();
        kept.flat_map(move |it| [common(it, negated(above)), common(it, above)]).flatten()
    }

    pub fn is_empty(self) -> bool {
        self.ranges().next().is_none()
    }

    /// Joins the ranges that meet, and the nearest two if there are too many.
    fn with(self, range: Range) -> Self {
        let mut all = Vec::from_iter(self.ranges.into_iter().flatten().chain([range]));
        all.sort_unstable();
        while let Some((gap, at)) = (1..all.len()).map(|at| (all[at].0 - all[at - 1].1, at)).min()
            && (gap <= Span::ZERO || all.len() > RANGES_MAX)
        {
            let next = all.remove(at);
            all[at - 1] = hull(all[at - 1], next);
        }
        Self { ranges: std::array::from_fn(|at| all.get(at).copied()), ..self }
    }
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
    assert_eq!(after(&[400]), []);
    assert_eq!(after(&[400, 400, 400]), [(800, 800), (1_200, 1_200)]);
    assert_eq!(after(&[5_000, -5_000]), [(-5_000, -5_000)]);
    let [up, down, far] = [5, -5, 1_000].map(Span::from_millis);
    let undone = Lags::default().after(up).after(down);
    assert!(undone.is_undone && !undone.after(far).is_undone);
    assert_eq!(after(&[5_000, 1_000_000]), [(1_000_000, 1_000_000), (1_005_000, 1_005_000)]);
}

#[test]
fn large_steps_leave_no_small_lag_and_many_steps_lose_none() {
    let after = |steps: &[Span]| steps.iter().fold(Lags::default(), |it, &by| it.after(by));
    let lags = after(&[6, -12, 6].map(Span::from_secs));
    assert_eq!(Vec::from_iter(lags.ranges()), [-6, 6].map(Span::from_secs).map(|it| (it, it)));

    let steps = [3, -70, 900, 11, -2_000, 40, 5, -300, 7_000, 13].map(Span::from_millis);
    for first in 0..steps.len() {
        let lag = steps[first..].iter().fold(Span::ZERO, |sum, &it| sum + it);
        assert!(after(&steps).ranges().any(|it| common(it, (lag, lag)).is_some()), "{lag:?}");
    }
}

/// No far offset can rule such a lag out, so it would keep the step beside it waiting for good.
#[test]
fn a_step_that_the_margins_hold_counts_for_nothing() {
    let [step, slip] = [5_000, 400].map(Span::from_micros);
    let lags = Lags::default().after(step).after(slip);
    assert_eq!(Vec::from_iter(lags.ranges()), [(step + slip, step + slip)]);
}
