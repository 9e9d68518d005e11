//! What a master knows of its source, and the offset in which it books that source's steps.
//!
//! An honest source never contradicts itself, so its offset stays zero. A step that is smaller than the
//! source's interval shows no contradiction. So one master may book a step that another follows unawares,
//! and two that both book it get slightly different offsets. The wider intervals here allow for both.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{ERROR_BOUND_MAX, Interval, Monotonic, Span};

use super::Status;
use super::doubt::Steps;
use super::peers::FRESH_FROM_AFAR;
use crate::estimate::{is_narrow, overlap};
use crate::message::Report;
use crate::recent::{APART_MAX, Recent};
use crate::{Drift, Estimate};

/// Every master that serves sees a larger step.
pub const UNSEEN_MAX: Span = Span::from_nanos(4 * ERROR_BOUND_MAX.as_nanos());
/// A source that merely runs at a wrong rate seems to take steps up to this.
const SLIP_MAX: Span = Span::from_millis(1);
/// By then a step has reached the other sources if it is on time, and their masters have said so.
pub(super) const NEWS_MAX: Span =
    Span::from_nanos(APART_MAX.as_nanos() + FRESH_FROM_AFAR.as_nanos());
/// How much a sample has widened by the next, half a second later.
const POLL_DRIFT: Span = Span::from_micros(200);
/// A master that has not heard its source for this long says so.
const LOST_AFTER: Span = Span::from_millis(1_500);
/// Steps are compared only once none has come for this long, since regions see a quick series at different moments.
const SUCCESSION: Span = Span::from_secs(2);

/// From the least to the greatest.
pub(super) type Range = (Span, Span);

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Source {
    /// Its newest sample, or an earlier one that lies within that.
    pub known: Option<Estimate>,
    /// All that it has said since its last step, taken together. This shows steps that are each too small to see.
    pub together: Option<Estimate>,
    /// When it last took a step that was more than a slip, and any at all.
    pub stepped: Option<Monotonic>,
    pub slipped: Option<Monotonic>,
    /// When one last counted among its `steps`.
    pub counted: Option<Monotonic>,
    /// How far the master's time is ahead of the source's.
    pub offset: Span,
    /// The least and the greatest offset that another master may have in its place.
    pub others: Range,
    pub steps: Steps,
    /// How far the offset may be from that of a master which has booked the same steps.
    pub doubt: Span,
    /// The largest step that it can have missed since `turned`, and in the spell before.
    pub missed: [Span; 2],
    pub turned: Option<Monotonic>,
    /// As `missed`, since the master last served.
    pub unwatched: Span,
    /// What it has lately said, plus any of those offsets.
    pub recent: Recent,
}

impl Source {
    /// Returns the step that this sample shows.
    pub fn hear(&mut self, sample: Estimate, clock: Option<Interval>) -> Option<Span> {
        let (now, said) = (sample.at, sample.interval);
        let clock = clock.map(|it| it.shifted(self.offset * -1));
        let before = self.time(now).or(clock).unwrap_or(said);
        let together = overlap(self.together.map_or(before, |it| it.project(now)), said);
        let step = match overlap(before, said) {
            None => Some(said.middle() - before.middle()),
            Some(_) if together.is_none() => Some(said.middle() - clock.unwrap_or(before).middle()),
            Some(_) => None,
        };
        if let Some(step) = step {
            let error = before.error_bound() + said.error_bound();
            self.book(step * -1, error, now);
            self.stepped = (step.abs() > SLIP_MAX).then_some(now).or(self.stepped);
            self.slipped = Some(now);
        }
        let is_kept = step.is_none() && self.known.is_some() && said.hull(before) == said;
        if !is_kept {
            // After a long silence, a step can hide in the drift.
            let missed = before.width() + said.width();
            (self.missed[0], self.unwatched) =
                (self.missed[0].max(missed), self.unwatched.max(missed));
        }
        self.known = Some(Estimate { interval: if is_kept { before } else { said }, ..sample });
        self.together = Some(Estimate {
            interval: together.filter(|_| step.is_none()).unwrap_or(said),
            ..sample
        });
        self.recent.add(said.shifted(self.others.0).hull(said.shifted(self.others.1)), now);
        step
    }

    /// Adds `by` to the offset, where the right amount is known only within `error`.
    pub fn book(&mut self, by: Span, error: Span, now: Monotonic) {
        let spread = self.spread();
        self.offset += by;
        self.doubt += error;
        if self.steps.add(by, error) {
            self.counted = Some(now);
        }
        let (mut least, mut most) = (self.others.0 + by - error, self.others.1 + by + error);
        if by.abs() <= UNSEEN_MAX + error {
            (least, most) = (least.min(self.others.0), most.max(self.others.1));
        }
        let reach = UNSEEN_MAX.max(error).max(spread.0).max(spread.1);
        self.others = (least.max(self.offset - reach), most.min(self.offset + reach));
    }

    pub fn set_offset(&mut self, offset: Span, (below, above): (Span, Span)) {
        (self.offset, self.others) = (offset, (offset - below, offset + above));
    }

    /// Moves the offset, and all those that it allows for.
    pub fn shift(&mut self, by: Span) {
        self.set_offset(self.offset + by, self.spread());
    }

    /// It goes by other masters' offset from now on.
    pub fn take_over(&mut self, offset: Span, doubts: Doubts) {
        if (offset - self.offset).abs() > UNSEEN_MAX {
            // No master keeps the line that its samples made under the old offset.
            self.recent.shift(offset - self.offset);
        }
        self.set_offset(offset, doubts.spread);
        (self.doubt, self.unwatched) = (Span::ZERO, Span::ZERO);
        self.missed = [doubts.blindness, Span::ZERO];
    }

    /// It keeps only the newest sample, since the counter has carried the earlier ones wrongly.
    pub fn after_a_fault(old: &Self, offset: Span, doubts: Doubts, now: Monotonic) -> Self {
        let mut new = Self::default();
        new.take_over(offset, doubts);
        if let Some(known) = old.known {
            new.hear(Estimate { at: now, interval: known.project(now), ..known }, None);
        }
        new
    }

    fn allow_for(&mut self, (least, most): Range) {
        self.others = (self.others.0.min(least), self.others.1.max(most));
    }

    pub fn spread(&self) -> (Span, Span) {
        (self.offset - self.others.0, self.others.1 - self.offset)
    }

    /// These keep our time, and no quorum can do without them. Of two offsets, the one that is further from zero allows
    /// for the other. Until that master says that it does, within `slack`, we go on allowing for it.
    pub fn compare<'a>(&mut self, reports: impl Iterator<Item = &'a Report>, slack: Span) {
        let (least, most) = (self.offset.min(Span::ZERO), self.offset.max(Span::ZERO));
        let before = std::mem::replace(&mut self.others, (self.offset, self.offset));
        for Report { status: Status { offset, .. }, spread, .. } in reports {
            let nearer = (*offset).clamp(least, most);
            let held = nearer.max(*offset - spread.0 - slack).min(*offset + spread.1 + slack);
            let held = held.clamp(before.0, before.1);
            self.allow_for((nearer.min(held), nearer.max(held)));
        }
    }

    /// No region waits for a step, and these are their offsets. So what it may have missed a while ago no longer matters.
    pub fn see_again(&mut self, offsets: impl Iterator<Item = Span>, now: Monotonic) {
        let furthest = offsets.map(|it| (it - self.offset).abs()).max().unwrap_or_default();
        self.doubt = self.blindness(now).unwrap_or(self.doubt).min(furthest);
        if self.turned.is_none_or(|at| !(at..at + NEWS_MAX).contains(&now)) {
            (self.missed, self.turned) = ([Span::ZERO, self.missed[0]], Some(now));
        }
    }

    /// Gives up to `most` of the offset back. Those that it allows for shrink too, but none in `kept` is dropped.
    pub fn absorb(&mut self, most: Span, kept: Range) {
        let shrunk = |it: Span| it - it.clamp(most * -1, most);
        let (below, above) = self.others;
        self.offset = shrunk(self.offset);
        self.others = (shrunk(below).min(below.max(kept.0)), shrunk(above).max(above.min(kept.1)));
    }

    pub fn is_stepping(&self, now: Monotonic) -> bool {
        self.stepped.is_some_and(|at| (at..at + NEWS_MAX).contains(&now))
    }

    pub fn is_booking(&self, now: Monotonic) -> bool {
        self.slipped.is_some_and(|at| (at..at + NEWS_MAX).contains(&now))
    }

    fn is_mid_step(&self, now: Monotonic) -> bool {
        self.counted.is_some_and(|at| (at..at + SUCCESSION).contains(&now))
    }

    /// Without the offset.
    pub fn time(&self, now: Monotonic) -> Option<Interval> {
        Some(self.known?.project(now))
    }

    pub fn narrow_time(&self, now: Monotonic) -> Option<Interval> {
        self.time(now).filter(|&it| is_narrow(it))
    }

    pub fn across_offsets(&self, now: Monotonic) -> Option<Interval> {
        self.time(now).map(|it| it.shifted(self.others.0).hull(it.shifted(self.others.1)))
    }

    /// While the source is lost, other masters may slew after a step that this one has missed.
    pub fn cover(&self, used_for: Span, now: Monotonic) -> Option<Interval> {
        let slewed = Estimate { drift: Drift::UNDER_MASTERS, ..self.known? }.project(now);
        let since = self.known?.at - APART_MAX - used_for;
        Some(self.recent.around(slewed.shifted(self.offset), since, now))
    }

    /// See [`Report::blindness`](crate::message::Report::blindness).
    pub fn blindness(&self, now: Monotonic) -> Option<Span> {
        self.width(now).map(|it| (it * 2 + POLL_DRIFT).max(self.blindness_so_far(now)))
    }

    /// See [`FarReport::unseen`](crate::message::FarReport::unseen).
    pub fn unseen(&self, now: Monotonic) -> Option<Span> {
        let width = self.width(now).filter(|_| !self.is_mid_step(now))?;
        Some((width * 2 + POLL_DRIFT).max(self.missed[0]).max(self.missed[1]))
    }

    /// It grows while the source is lost.
    fn blindness_so_far(&self, now: Monotonic) -> Span {
        let width = self.time(now).map_or(Span::ZERO, |it| it.width());
        let lost = self.known.map_or(Span::ZERO, |it| width + it.interval.width());
        lost.max(self.doubt).max(self.missed[0]).max(self.missed[1])
    }

    /// That of its sample, unless the source is lost.
    pub fn width(&self, now: Monotonic) -> Option<Span> {
        self.known.filter(|it| now - it.at <= LOST_AFTER).map(|it| it.interval.width())
    }
}

/// What a master that takes its offset from others must allow for. See [`Report`] for each.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Doubts {
    pub spread: (Span, Span),
    pub blindness: Span,
}

impl Doubts {
    /// Of an offset that is right within `error`.
    pub fn within(error: Span) -> Self {
        Self { spread: (error, error), blindness: error }
    }

    /// Adds the doubts of those whose time it takes. An offset that is not `near` ours is of a source at another step.
    pub fn after<'a>(
        self,
        offset: Span,
        followed: impl IntoIterator<Item = &'a Report>,
        near: Span,
    ) -> Self {
        let followed = followed.into_iter().map(|it| (it, it.status.offset - offset));
        followed.map(|(it, by)| (it, if by.abs() <= near { by } else { Span::ZERO })).fold(
            self,
            |all, (it, by)| Self {
                spread: (
                    all.spread.0.max(self.spread.0 + it.spread.0 - by),
                    all.spread.1.max(self.spread.1 + it.spread.1 + by),
                ),
                blindness: all.blindness.max(self.blindness + it.blindness.unwrap_or_default()),
            },
        )
    }
}
