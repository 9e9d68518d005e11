//! What a master knows of its source, and the offset in which it books that source's steps.
//!
//! An honest source never contradicts itself, so its offset stays zero. A step that is smaller than the
//! source's interval shows no contradiction. So one master may book a step that another follows unawares,
//! and two that both book it get slightly different offsets. The wider intervals here allow for both.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{ERROR_BOUND_MAX, Interval, Monotonic, Span};

use super::peers::FRESH_FROM_AFAR;
use crate::estimate::{is_narrow, overlap};
use crate::recent::{APART_MAX, Recent};
use crate::{Drift, Estimate};

/// Every master that serves sees a larger step.
pub const UNSEEN_MAX: Span = Span::from_nanos(4 * ERROR_BOUND_MAX.as_nanos());
/// A source that merely runs at a wrong rate seems to take steps up to this.
const SLIP_MAX: Span = Span::from_millis(1);
/// A master that has not heard its source for this long says so.
const LOST_AFTER: Span = Span::from_millis(1_500);

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Source {
    /// Its newest sample, or an earlier one that lies within that.
    known: Option<Estimate>,
    /// All that it has said since its last step, taken together. This shows steps that are each too small to see.
    together: Option<Estimate>,
    last_width: Span,
    stepped: Option<Monotonic>,
    /// How far the master's time is ahead of the source's.
    pub offset: Span,
    /// The least and the greatest offset that another master may have in its place.
    others: (Span, Span),
    /// How far the offset may be from that of a master which has booked the same steps.
    doubt: Span,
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
            self.book(step * -1, before.error_bound() + said.error_bound());
            self.stepped = (step.abs() > SLIP_MAX).then_some(now).or(self.stepped);
        }
        // After a long silence, a step can hide in the drift.
        self.doubt = self.doubt.max(before.width()).min(UNSEEN_MAX);
        let is_kept = step.is_none() && self.known.is_some() && said.hull(before) == said;
        self.known = Some(Estimate { interval: if is_kept { before } else { said }, ..sample });
        self.together = Some(Estimate {
            interval: together.filter(|_| step.is_none()).unwrap_or(said),
            ..sample
        });
        self.last_width = said.width();
        self.recent.add(said.shifted(self.others.0).hull(said.shifted(self.others.1)), now);
        step
    }

    /// Adds `by` to the offset, where the right amount is known only within `error`.
    pub fn book(&mut self, by: Span, error: Span) {
        let spread = self.spread();
        self.offset += by;
        self.doubt = (self.doubt + error).min(UNSEEN_MAX);
        let (mut least, mut most) = (self.others.0 + by - error, self.others.1 + by + error);
        if by.abs() <= UNSEEN_MAX + error {
            (least, most) = (least.min(self.others.0), most.max(self.others.1));
        }
        let reach = UNSEEN_MAX.max(error).max(spread.0).max(spread.1);
        self.others = (least.max(self.offset - reach), most.min(self.offset + reach));
    }

    pub fn set_offset(&mut self, offset: Span, (below, above): (Span, Span)) {
        self.doubt = self.doubt.max(below + above).min(UNSEEN_MAX);
        (self.offset, self.others) = (offset, (offset - below, offset + above));
    }

    /// It keeps only the newest sample, since the counter has carried the earlier ones wrongly.
    pub fn after_a_fault(old: &Self, offset: Span, spread: (Span, Span), now: Monotonic) -> Self {
        let mut new = Self::default();
        new.set_offset(offset, spread);
        if let Some(known) = old.known {
            new.hear(Estimate { at: now, interval: known.project(now), ..known }, None);
        }
        new
    }

    pub fn spread(&self) -> (Span, Span) {
        (self.offset - self.others.0, self.others.1 - self.offset)
    }

    /// Every master has been heard, and these are their offsets. One that is further from zero than ours allows for ours.
    pub fn compare(&mut self, offsets: impl Iterator<Item = Span>) {
        let (least, most) = (self.offset.min(Span::ZERO), self.offset.max(Span::ZERO));
        self.others = (self.offset, self.offset);
        let mut furthest = Span::ZERO;
        for theirs in offsets {
            let nearer = theirs.clamp(least, most);
            self.others = (self.others.0.min(nearer), self.others.1.max(nearer));
            furthest = furthest.max((theirs - self.offset).abs());
        }
        self.doubt = self.doubt.min(furthest);
    }

    /// Gives up to `most` of the offset back.
    pub fn absorb(&mut self, most: Span) {
        let shrunk = |it: Span| it - it.clamp(most * -1, most);
        (self.offset, self.others) =
            (shrunk(self.offset), (shrunk(self.others.0), shrunk(self.others.1)));
    }

    pub fn is_stepping(&self, now: Monotonic) -> bool {
        self.stepped.is_some_and(|at| (at..at + APART_MAX + FRESH_FROM_AFAR).contains(&now))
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
        self.known.filter(|it| now - it.at <= LOST_AFTER).map(|_| self.last_width + self.doubt)
    }
}
