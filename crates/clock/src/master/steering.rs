//! What a live master does at each tick: it gives back some of its offset, aims its clock, and raises its ceiling.

use meridian_time::{Interval, Monotonic, Span};

use super::line::Line;
use super::peers::Region;
use super::{AHEAD, Master, NEAR, Stage, is_near};
use crate::estimate::{gap, is_narrow};
use crate::message::Report;
use crate::planted::Mistake;

/// How fast an offset is given back.
pub const ABSORB_PPM: i64 = 100;
/// How much more of a step one master may have absorbed than another has lately reported.
const LEAD_MAX: Span = Span::from_micros(300);
/// Offsets that differ by no more than this and their masters' blindness are of the same steps.
const ALIKE: Span = LEAD_MAX.ppm(2_000_000);
/// Blinder masters may absorb a larger step than their covers hold, unless it reaches all regions within 5 s.
const FAR_MARGIN_MAX: Span = Span::from_millis(2);
/// The ceiling is raised, and so written, this often.
const SAVING: Span = Span::from_secs(1);

impl Master {
    pub(super) fn steer(&mut self, line: Line, regions: &[Region], elapsed: Span, now: Monotonic) {
        let (ours, Some(clock)) = (&regions[0], line.read(now)) else { return };
        if self.may_mend_clock(ours, now) {
            self.mend_clock(ours, now);
            return;
        }
        let quorum = ours.time();
        if quorum.is_some_and(|it| !is_near(it, self.interval(clock, now))) {
            return self.drop_clock(now);
        }
        self.absorb(regions, elapsed, now);
        let aim = match self.source.time(now) {
            Some(source) => {
                ours.kept(false).inspect(|it| self.keep_with(it.0, ours, source));
                source.middle() + self.source.offset
            }
            None => quorum.filter(|&it| gap(it, clock).is_some()).unwrap_or(clock).middle(),
        };
        self.line = line.steered(now, aim);
        let interval = self.interval(clock, now);
        let near = || ours.live().filter_map(|it| it.time).filter(|&it| is_near(it, interval));
        if !self.options.has_source {
            let close = near().filter(|it| it.width() < NEAR).fold(clock, Interval::hull);
            self.peers_reach = (clock.earliest - close.earliest, close.latest - clock.latest);
        }
        // Only a quorum raises it, so that one wrong counter cannot.
        self.stage = if near().count() < ours.quorums.time {
            Stage::NoQuorum
        } else if !is_narrow(interval) {
            Stage::NoSource
        } else {
            if self.ceiling < clock.latest + AHEAD - SAVING || !self.is_witness {
                self.ceiling = self.ceiling.max(clock.latest + AHEAD);
                (self.is_witness, self.is_unsaved) = (true, true);
            }
            Stage::Saving
        };
    }

    /// Our share of how far another region may be from us although its offset is like ours.
    pub(super) fn far_margin(&self, now: Monotonic) -> Span {
        let has_far = self.links.iter().any(|it| it.peer.region != self.region());
        let blindness = self.source.blindness(now).unwrap_or(FAR_MARGIN_MAX);
        (blindness + LEAD_MAX).min(FAR_MARGIN_MAX) * i64::from(has_far)
    }

    /// A source that leaves the time of a quorum has gone wrong unseen, or our counter has.
    fn keep_with(&mut self, quorum: Interval, ours: &Region, source: Interval) {
        let misses = |offset| gap(quorum, source.shifted(offset)).is_some();
        let (offset, their_offset) = (self.source.offset, ours.offset());
        let keeps_source = |it: &&Report| {
            it.status.offset == Span::ZERO && it.time.is_some_and(|it| gap(it, source).is_none())
        };
        let is_ours_alone = their_offset == Span::ZERO
            && offset.abs() <= NEAR
            && ours.live().filter(keeps_source).count() >= ours.quorums.time;
        if offset != their_offset && !misses(their_offset) && (misses(offset) || is_ours_alone) {
            self.source.book(their_offset - offset, Span::ZERO);
        } else if misses(offset) {
            let aim = source.middle() + offset;
            self.source.book(aim.clamp(quorum.earliest, quorum.latest) - aim, Span::ZERO);
        }
    }

    /// Within one region a quorum keeps the masters together. Between regions nothing would, so there
    /// an offset shrinks only in step with all masters, once each region has seen the step.
    fn absorb(&mut self, regions: &[Region], elapsed: Span, now: Monotonic) {
        let (offset, blindness) = (self.source.offset, self.source.blindness(now));
        let is_alike = |it: &Report| {
            let both = blindness.zip(it.blindness).filter(|_| it.is_live);
            both.is_some_and(|(a, b)| (it.status.offset - offset).abs() <= a + b + ALIKE)
        };
        let reports = || regions.iter().flat_map(|it| &it.reports);
        let offsets = || reports().filter(|it| is_alike(it)).map(|it| it.status.offset);
        let is_agreed =
            regions.iter().all(|it| it.is_all_heard() && it.count(is_alike) >= it.quorums.time);
        if is_agreed && reports().all(|it| is_alike(it) || !it.is_live) {
            self.source.compare(offsets());
        }
        let mut most = elapsed.ppm(ABSORB_PPM);
        self.is_absorbing =
            is_agreed || regions.len() == 1 || self.planted.is(Mistake::AbsorbsAlone);
        if regions.len() > 1 {
            let behind = offsets().map(|it| (it - offset) * offset.as_nanos().signum()).max();
            most = most.min(LEAD_MAX - behind.unwrap_or_default()).max(Span::ZERO);
        }
        if self.is_absorbing {
            self.source.absorb(most);
        }
    }
}
