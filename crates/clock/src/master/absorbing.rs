//! When a master may give its offset back, and what its cover must hold until then.
//!
//! Within its region it goes by what it measures: it leaves no master behind that could tell the time together with liars.
//! `models/lead.pml` has that rule. Order between regions does not depend on their offsets. But regions that part are in
//! [doubt](super::doubt), and their transfers wait longer. So they give their offsets back in step.

use meridian_time::{Interval, Monotonic, Span};

use super::doubt::OFFSETS_APART_MAX;
use super::far::FarRegion;
use super::peers::Region;
use super::source::Range;
use super::{Master, UNSEEN_MAX};
use crate::agreement::{agreed_by, agreed_offset};
use crate::estimate::{gap, is_narrow};
use crate::message::Report;

/// How fast an offset is given back.
pub const ABSORB_PPM: i64 = 100;
/// How much more of a step one master may have absorbed than another has lately reported.
pub(super) const LEAD_MAX: Span = Span::from_micros(300);
/// Offsets that differ by no more than this and their masters' blindness may be of the same steps.
const ALIKE: Span = LEAD_MAX.ppm(2_000_000);
const FAR_MARGIN_MAX: Span = Span::from_millis(2);

impl Master {
    /// What its cover adds with several regions. Any two such margins hold a step that is too small to count,
    /// the error in measuring it, and the difference of their offsets.
    pub(super) fn far_margin(&self, now: Monotonic) -> Span {
        let width = self.source.width(now).unwrap_or(FAR_MARGIN_MAX);
        let margin =
            (width + LEAD_MAX).min(FAR_MARGIN_MAX) + self.offsets_apart.unwrap_or_default();
        margin * i64::from(self.all_regions().len() > 1)
    }

    /// The operator's word that the sources of all regions have taken the steps which this master has seen,
    /// and that the masters which it does not hear are down. Those without a source count as down too.
    pub fn settle(&mut self) {
        (self.source.steps.awaited, self.is_unsaved) = (Span::ZERO, true);
        self.take_the_silent_as_down();
    }

    /// If enough masters of our region keep up with us, the offsets at which our interval would hold theirs,
    /// but for the [`LEAD_MAX`] that any two covers hold.
    fn offsets_of_followers(&self, ours: &Region, now: Monotonic) -> Option<Range> {
        let offset = self.source.offset;
        let own = self.source.width(now).and(self.source.time(now))?.shifted(offset);
        let is_behind = |it: Interval| {
            gap(own, it).is_some_and(|by| by * offset.as_nanos().signum() > LEAD_MAX)
        };
        let times = ours.live().filter_map(|it| it.time);
        let followers = Vec::from_iter(times.filter(|&it| is_narrow(it) && !is_behind(it)));
        let needed = ours.quorums.absorb.saturating_sub(ours.stated_down).max(ours.quorums.time);
        let theirs = agreed_by(needed, &followers)?;
        let own = own.widened(LEAD_MAX);
        Some((offset + (theirs.earliest - own.earliest), offset + (theirs.latest - own.latest)))
    }

    pub(super) fn absorb(
        &mut self,
        ours: &Region,
        far: &[FarRegion],
        elapsed: Span,
        now: Monotonic,
    ) {
        let (offset, blindness) = (self.source.offset, self.source.blindness(now));
        let is_alike = |it: &Report| {
            let both = blindness.zip(it.blindness).filter(|_| it.is_live);
            both.is_some_and(|(ours, theirs)| {
                (it.status.offset - offset).abs() <= ours + theirs + ALIKE
            })
        };
        let alike = || ours.reports.iter().filter(|it| is_alike(it));
        if alike().count() >= ours.quorums.time {
            if self.is_calm(ours, far) {
                self.source.see_again(alike().map(|it| it.status.offset), now);
            }
            // Any other master can serve only together with an honest one of those.
            let are_in_every_quorum = alike().count() >= ours.quorums.absorb;
            if are_in_every_quorum || ours.is_all_heard && ours.live().all(is_alike) {
                self.source.compare(alike(), ALIKE);
            }
        }
        let most = far.iter().try_fold(elapsed.ppm(ABSORB_PPM), |most, it| {
            Some(most.min(self.room_beside(it, now)?))
        });
        let absorbs = most.and_then(|most| Some((most, self.offsets_of_followers(ours, now)?)));
        self.is_absorbing = absorbs.is_some();
        if let Some((most, followers)) = absorbs {
            self.source.absorb(most, followers);
        }
    }

    /// How much we may give back before that region has. None while it is unheard or lacks a step that it would see,
    /// or if we would provably leave it.
    fn room_beside(&self, region: &FarRegion, now: Monotonic) -> Option<Span> {
        let (offset, sign) = (self.source.offset, self.source.offset.as_nanos().signum());
        let apart = gap(self.source.time(now)?.shifted(offset), region.cover()?);
        let offsets = Vec::from_iter(region.fresh_reports().map(|it| it.offset));
        let theirs = agreed_offset(offsets.iter().copied(), region.liars);
        let is_far = (theirs - offset).abs() > UNSEEN_MAX;
        if offsets.len() < region.to_absorb
            || apart.is_some_and(|it| it * sign > Span::ZERO)
            || is_far && self.source.steps.is_awaited()
        {
            return None;
        }
        let alike = offsets.into_iter().filter(|&it| (it - offset).abs() <= OFFSETS_APART_MAX);
        let lead = alike.chain((!is_far).then_some(theirs)).map(|it| (it - offset) * sign).max();
        Some((LEAD_MAX - lead.unwrap_or_default()).max(Span::ZERO))
    }
}
