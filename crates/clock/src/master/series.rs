//! Order between regions under a series of steps, each of which is harmless by itself. `models/series.pml` has the rules.
//!
//! 1. A small step that another region would have seen is *owed*, and no offset shrinks until that region has booked it.
//! 2. A region in which the steps could hide allows for as many of them as its far samples permit. Once those show that
//!    it has left the other's time, it books the difference.
//! 3. While a region is not heard, the one that sees the steps allows for all that could hide there.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Monotonic, Span};

use super::lags::EXCUSED_MAX;
use super::peers::Region;
use super::{Master, SLEW_PPM, UNSEEN_MAX};
use crate::estimate::gap;
use crate::message::Report;
use crate::planted::Mistake;

/// Some steps, taken together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Series {
    pub sum: Span,
    /// That of the steps since it last turned.
    pub error: Span,
    largest: Span,
    is_rising: bool,
    /// Whether it has gone both ways.
    wobbles: bool,
}

impl Series {
    /// Each turn takes the errors off the sum, which would otherwise creep under a source that only wobbles.
    pub fn after(self, step: Span, error: Span) -> Self {
        let (sum, is_rising) = (self.sum + step, step > Span::ZERO);
        let turns = self.largest != Span::ZERO && is_rising != self.is_rising;
        let (crept, kept) =
            if turns { (self.error + error, Span::ZERO) } else { (Span::ZERO, self.error) };
        Self {
            sum: sum - sum.clamp(crept * -1, crept),
            error: kept + error,
            largest: self.largest.max(step.abs()),
            is_rising,
            wobbles: self.wobbles || turns,
        }
    }

    /// Margins hold a wobble, so that its offset may shrink as it comes.
    pub fn is_owed(self) -> bool {
        self.sum.abs() > EXCUSED_MAX * i64::from(self.wobbles)
    }
}

impl Master {
    /// Forgets the steps that are owed once each far region has booked them, or may have missed them.
    pub(super) fn collect_owed(
        &mut self,
        far: &[Region],
        is_alike: impl Fn(&Report) -> bool,
        now: Monotonic,
    ) {
        let (lags, offset) = (self.source.lags, self.source.offset);
        let (sum, is_booking) = (lags.owed.sum.abs(), self.source.is_booking(now));
        let least = sum.min(lags.owed.largest);
        let has_booked = |it: &Report| {
            // Under a wobble we may have given back what they lack, so a like offset says nothing by itself.
            let is_level = (it.status.offset - offset).abs() * 2 <= least
                && (it.is_booking || !lags.owed.wobbles || least > EXCUSED_MAX * 2);
            // While both keep booking, their reports are never of quite the same steps.
            is_alike(it) && (is_level || is_booking && it.is_booking)
        };
        let could_miss =
            |it: &Report| it.is_live && lags.owed.largest <= it.sight && sum <= EXCUSED_MAX;
        let all = |counts: &dyn Fn(&Report) -> bool| {
            far.iter().all(|region| region.count(counts) >= region.quorums.time)
        };
        let planted = [Mistake::OwesNothing, Mistake::TrustsTheBlind].map(|it| self.planted.is(it));
        if all(&has_booked) || planted.contains(&true) {
            self.source.lags.owed = Series::default();
        } else if all(&|it| has_booked(it) || could_miss(it)) {
            self.source.lags = lags.holding_the_owed();
            self.source.lags.owed = Series::default();
        } else if !lags.owed.is_owed() {
            self.source.lags = lags.holding_the_owed();
        }
    }

    /// Whether we may have taken any number of that master's steps unawares.
    pub(super) fn may_miss_a_series(&self, far: &Report, blindness: Span) -> bool {
        far.lags.smallest().is_some_and(|it| it <= blindness)
            && !self.planted.is(Mistake::MissesOneStep)
    }

    /// Books what a far region proves that we have taken unawares, no faster than the clock can follow.
    /// Returns whether there was any.
    pub(super) fn book_from_afar(&mut self, far: &[Region], elapsed: Span, now: Monotonic) -> bool {
        let (offset, blindness) = (self.source.offset, self.source.blindness_so_far(now));
        let missed = |region: &Region| {
            let unbooked = region.offset() - offset;
            let by = gap(self.source.time(now)?.shifted(offset), region.kept(false)?.0)?;
            Some(by.clamp(unbooked.min(Span::ZERO), unbooked.max(Span::ZERO)))
        };
        // Or the errors in measuring our own steps have added up.
        let has_seen = |it: &&Region| {
            it.count(|it| self.may_miss_a_series(it, blindness)) > it.liars
                || self.source.doubt > UNSEEN_MAX
        };
        let by = far.iter().filter(has_seen).filter_map(missed).max_by_key(|it| it.abs());
        let (by, most) = (by.filter(|&it| it != Span::ZERO), elapsed.ppm(SLEW_PPM));
        by.inspect(|&by| self.source.shift(by.clamp(most * -1, most))).is_some()
    }

    pub(super) fn allow_for_the_unheard(&mut self, far: &[Region]) {
        let (offset, hideable) = (self.source.offset, self.source.hideable);
        if far.iter().all(|it| it.reports.len() >= it.quorums.time) {
            let most = |said: &dyn Fn(&Report) -> Span| {
                far.iter().filter_map(|it| it.borne_out(said)).max().unwrap_or_default()
            };
            let unbooked = most(&|it| (it.status.offset - offset).abs());
            self.source.far_sight = most(&|it| it.sight);
            if !self.source.lags.owed.is_owed() {
                self.source.hideable = Series::default();
            } else if hideable.sum.abs() > unbooked {
                let sum = hideable.sum.clamp(unbooked * -1, unbooked);
                self.source.hideable = Series { sum, ..Series::default() };
            }
        } else {
            // A region that has taken them all unawares has our source's time, and our offset from before them.
            let theirs = offset + hideable.sum;
            self.source.allow_for((theirs, theirs));
        }
    }
}
