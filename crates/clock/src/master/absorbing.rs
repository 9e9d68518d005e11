//! When a master may give its offset back, and what its cover must hold until then.
//!
//! Within its region it goes by what it measures: it leaves no master behind that could tell the time together with liars.
//! `models/lead.pml` has that rule. Far samples are too wide for it, and a step may reach a region
//! any time later. Like offsets do not show that it has: a region may have been blind to it, or have copied
//! its offset from afar. So a master keeps each step in its `lags` until nothing else explains the other regions'
//! offsets, and no offset shrinks before every region has cleared its own. Lags of a few milliseconds can seldom be
//! ruled out, so they are excused, and every cover holds them instead. `models/late.pml` has these rules,
//! and `series` those that keep such steps from adding up.

use meridian_time::{Interval, Monotonic, Span, Timestamp};

use super::Master;
use super::lags::{EXCUSED_MAX, Lags, NO_LAG, Range, around, common, hull, negated, shifted};
use super::peers::Region;
use crate::agreement::agreed_by;
use crate::estimate::{gap, is_narrow};
use crate::message::Report;
use crate::planted::Mistake;

/// How fast an offset is given back.
pub const ABSORB_PPM: i64 = 100;
/// How much more of a step one master may have absorbed than another has lately reported.
pub(super) const LEAD_MAX: Span = Span::from_micros(300);
/// Offsets that differ by no more than this and their masters' blindness may be of the same steps.
const ALIKE: Span = LEAD_MAX.ppm(2_000_000);
const FAR_MARGIN_MAX: Span = Span::from_millis(2);

impl Master {
    /// What its cover always adds. Any two such margins hold a step that is too small to count as a lag,
    /// and the error in measuring it, or the most that any region has excused.
    pub(super) fn far_margin(&self, now: Monotonic) -> Span {
        let has_far = self.links.iter().any(|it| it.peer.region != self.region());
        let width = self.source.width(now).unwrap_or(FAR_MARGIN_MAX);
        let Lags { excused, excused_anywhere, .. } = self.source.lags;
        let half = excused.max(excused_anywhere).ppm(500_000).min(EXCUSED_MAX);
        (width + LEAD_MAX).min(FAR_MARGIN_MAX).max(half + LEAD_MAX) * i64::from(has_far)
    }

    /// The operator's word that the sources of all regions have taken the steps which this master has seen,
    /// and that the masters which it does not hear are down.
    pub fn settle(&mut self) {
        (self.source.lags, self.is_unsaved) = (Lags::default(), true);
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

    pub(super) fn absorb(&mut self, regions: &[Region], elapsed: Span, now: Monotonic) {
        let (offset, blindness) = (self.source.offset, self.source.blindness(now));
        // What our offset is, less theirs, as far as the two can tell.
        let apart = |it: &Report| {
            let (ours, theirs) = blindness.zip(it.blindness).filter(|_| it.is_live)?;
            Some(around(it.status.offset - offset, ours + theirs + ALIKE))
        };
        let is_alike =
            |it: &Report| apart(it).is_some_and(|it| it.0 <= Span::ZERO && Span::ZERO <= it.1);
        let lags = self.source.lags;
        // By the quorum that rules out the most.
        let left_in = |region: &Region| {
            let alike = region.reports.iter().filter(|it| is_alike(it));
            let mut each = Vec::from_iter(alike.filter_map(apart).map(|it| lags.left(it)));
            each.sort_by_key(|it| it.1 - it.0);
            Some(each.get(..region.quorums.time)?.iter().copied().fold(NO_LAG, hull))
        };
        let left = regions[1..].iter().try_fold(NO_LAG, |all, it| Some(hull(all, left_in(it)?)));
        let left = if self.planted.is(Mistake::TrustsTheBlind) { Some(NO_LAG) } else { left };
        if let Some(left) = left.map(|it| it.1 - it.0).filter(|&it| it <= EXCUSED_MAX) {
            self.source.lags = lags.excusing(left, self.source.doubt);
        }
        self.collect_owed(&regions[1..], is_alike, now);
        self.heed_the_excused(regions);

        let reports = || regions.iter().flat_map(|it| &it.reports);
        let offsets = || reports().filter(|it| is_alike(it)).map(|it| it.status.offset);
        let has_settled = |region: &Region| {
            region.count(|it| is_alike(it) && it.lags.is_empty()) >= region.quorums.time
        };
        let is_settled = self.source.lags.is_empty() && regions.iter().all(has_settled);
        if is_settled {
            self.source.see_again(offsets(), now);
        }
        let is_agreed = is_settled && regions.iter().all(Region::is_all_heard);
        if is_agreed && reports().all(|it| is_alike(it) || !it.is_live) {
            self.source.compare(reports().filter(|it| is_alike(it)), ALIKE);
        }
        let mut most = elapsed.ppm(ABSORB_PPM);
        let may_absorb = is_agreed || regions.len() == 1 || self.planted.is(Mistake::AbsorbsAlone);
        let followers = self.offsets_of_followers(&regions[0], now).filter(|_| may_absorb);
        self.is_absorbing = followers.is_some();
        if regions.len() > 1 {
            let behind = offsets().map(|it| (it - offset) * offset.as_nanos().signum()).max();
            most = most.min(LEAD_MAX - behind.unwrap_or_default()).max(Span::ZERO);
        }
        if let Some(followers) = followers {
            self.source.absorb(most, followers);
        }
    }

    /// Two regions that each lack some of a third's steps may be as far apart as from that one.
    fn heed_the_excused(&mut self, regions: &[Region]) {
        let excused_in = |region: &Region| region.borne_out(|it| it.lags.excused);
        let most = regions.iter().filter_map(excused_in).max().unwrap_or_default();
        let kept = &mut self.source.lags.excused_anywhere;
        *kept = if regions.iter().all(Region::is_all_heard) { most } else { most.max(*kept) };
    }

    /// Our source may or may not have taken a step that we were blind to. So our cover must hold these offsets beside ours.
    pub(super) fn offsets_in_doubt(
        &self,
        far: &[Region],
        offset: Span,
        blindness: Span,
        now: Monotonic,
    ) -> Range {
        // The offsets that would give us the time of that master.
        let offsets = |it: &Report| -> Range {
            let copied = around(Span::ZERO, it.blindness.unwrap_or_default());
            let theirs = it.lags.with_owed().flat_map(|it| [Some(it), common(negated(it), copied)]);
            let unseen = around(offset, blindness + LEAD_MAX + it.lags.booked_late());
            // Its sample bounds them too, however blind we were.
            let sampled = it.time.zip(self.source.time(now)).map(|(theirs, ours)| {
                (theirs.earliest - ours.latest, theirs.latest - ours.earliest)
            });
            let reach = match sampled {
                Some(sampled) if self.may_miss_a_series(it, blindness) => Some(sampled),
                sampled => common(unseen, sampled.unwrap_or(unseen)),
            };
            let lags = theirs.flatten().chain(self.source.lags.ranges().map(negated));
            lags.flat_map(|lag| [lag, (Span::ZERO, Span::ZERO)])
                .map(|lag| shifted(lag, it.status.offset))
                .filter_map(|it| common(it, reach?))
                .fold((offset, offset), hull)
        };
        let zero = Timestamp::ZERO;
        let borne_out = far.iter().filter_map(|region| {
            let each = region.reports.iter().map(offsets);
            let each = each.map(|it| Interval { earliest: zero + it.0, latest: zero + it.1 });
            agreed_by(region.quorums.time, &Vec::from_iter(each))
        });
        borne_out.map(|it| (it.earliest - zero, it.latest - zero)).fold((offset, offset), hull)
    }
}
