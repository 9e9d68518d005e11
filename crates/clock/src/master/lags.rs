//! The steps that a master has seen and another region's sources may be yet to take.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::Span;

use super::series::Series;

/// The margins of any two regions hold a step up to this, however narrow their sources are or become.
const HELD_MAX: Span = Span::from_micros(500);
/// Steps that add up to no more than this may have undone each other.
const UNDONE_MAX: Span = Span::from_millis(4);
/// Lags that lie within this of each other are not waited for. No larger swing can hide among them.
pub(super) const EXCUSED_MAX: Span = UNDONE_MAX;
pub(super) const NO_LAG: Range = (Span::ZERO, Span::ZERO);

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
    /// The most that it has cleared at once without proof, with the error in measuring that. Covers hold it for good.
    /// The sum would grow without end under sources that wobble.
    pub excused: Span,
    /// The most that any region has excused.
    pub excused_anywhere: Span,
    /// The steps that some region has neither booked nor been excused from. They outlast the ranges.
    pub owed: Series,
    smallest: Option<Span>,
}

impl Lags {
    pub fn after(self, step: Span) -> Self {
        let undoes = |lag: Range| {
            (lag.0 < Span::ZERO) != (step < Span::ZERO)
                && common(shifted(lag, step), around(Span::ZERO, UNDONE_MAX)).is_some()
        };
        let is_undone = self.ranges().any(undoes) || self.is_undone && step.abs() <= UNDONE_MAX * 2;
        let earlier = self.ranges.into_iter().flatten().chain([(Span::ZERO, Span::ZERO)]);
        earlier.map(|it| shifted(it, step)).fold(Self { is_undone, ..self.cleared() }, Self::with)
    }

    pub fn owing(self, step: Span, error: Span) -> Self {
        let smallest = self.smallest().into_iter().chain([step.abs()]).min();
        // A smaller one shows only that the source runs at a wrong rate.
        let owed = if step.abs() > error { self.owed.after(step, error) } else { self.owed };
        Self { owed, smallest, ..self }
    }

    pub fn holding_the_owed(self) -> Self {
        let sum = Some(self.owed.sum.abs()).filter(|&it| it > HELD_MAX).unwrap_or_default();
        Self { excused: self.excusing(sum, self.owed.error).excused, ..self }
    }

    pub fn merged(self, other: Self) -> Self {
        let ours = Self {
            ranges: self.ranges,
            is_undone: self.is_undone || other.is_undone,
            excused: self.excused.max(other.excused),
            excused_anywhere: self.excused_anywhere.max(other.excused_anywhere),
            owed: std::cmp::max_by_key(self.owed, other.owed, |it| it.sum.abs()),
            smallest: self.smallest().into_iter().chain(other.smallest()).min(),
        };
        other.ranges.into_iter().flatten().fold(ours, Self::with)
    }

    /// The lags that a source may still have if its master's offset is this far `apart` from ours.
    pub fn left(self, apart: Range) -> Range {
        let apart = (apart.0 - self.booked_late(), apart.1 + self.booked_late());
        let open = |lag| if self.is_undone { Some(lag) } else { common(apart, lag) };
        self.ranges().filter_map(open).fold(NO_LAG, hull)
    }

    /// How much of another region's offset may be of excused steps, which it has booked only now.
    pub fn booked_late(self) -> Span {
        self.excused.min(EXCUSED_MAX)
    }

    /// Clears them, although lags as far apart as `left` are not ruled out. Their steps were measured within `error`.
    pub fn excusing(self, left: Span, error: Span) -> Self {
        Self { excused: self.excused.max(left + error.min(left)), ..self.cleared() }
    }

    fn cleared(self) -> Self {
        Self { ranges: Default::default(), is_undone: false, ..self }
    }

    /// Those that count.
    pub fn ranges(self) -> impl Iterator<Item = Range> {
        let above = (HELD_MAX + Span::NANOSECOND, Span::MAX);
        let kept = self.ranges.into_iter().flatten();
        kept.flat_map(move |it| [common(it, negated(above)), common(it, above)]).flatten()
    }

    pub fn is_empty(self) -> bool {
        self.ranges().next().is_none() && !self.owed.is_owed()
    }

    /// The lags that count, and that of a source which has taken none of the steps that are owed.
    pub fn with_owed(self) -> impl Iterator<Item = Range> {
        self.ranges().chain(self.owed.is_owed().then_some((self.owed.sum, self.owed.sum)))
    }

    /// Of the steps in the ranges, and those that are owed.
    pub fn smallest(self) -> Option<Span> {
        self.smallest.filter(|_| self.ranges[0].is_some() || self.owed.is_owed())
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

#[test]
fn a_slip_beside_a_step_is_all_that_is_left_and_the_largest_is_kept() {
    let [step, slip, tolerance] = [5_000, 700, 1_400].map(Span::from_micros);
    let lags = Lags::default().after(step).after(slip);
    assert_eq!(lags.left(around(Span::ZERO, tolerance)), (Span::ZERO, slip));

    let lags = lags.excusing(slip, Span::ZERO);
    assert!(lags.is_empty());
    assert_eq!(lags.after(slip).excusing(slip, Span::ZERO).excused, slip);
    assert_eq!(lags.after(step).excusing(Span::ZERO, slip).excused, slip);
}
