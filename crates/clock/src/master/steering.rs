//! What a live master does at each tick: it gives back some of its offset, aims its clock, and raises its ceiling.

use meridian_time::{Interval, Monotonic, Span};

use super::far::FarRegion;
use super::line::Line;
use super::peers::Region;
use super::{AHEAD, Master, NEAR, Stage, is_near};
use crate::estimate::{gap, is_narrow};
use crate::message::Report;

/// What a node's paths may add to the interval of a quorum.
const ROOM: Span = Span::from_millis(1);
/// The ceiling is raised, and so written, this often.
const SAVING: Span = Span::from_secs(1);

impl Master {
    pub(super) fn steer(
        &mut self,
        line: Line,
        ours: &Region,
        far: &[FarRegion],
        elapsed: Span,
        now: Monotonic,
    ) {
        let Some(clock) = line.read(now) else { return };
        if self.may_mend_clock(ours, now) {
            self.mend_clock(ours, now);
            return;
        }
        let quorum = ours.time();
        if quorum.is_some_and(|it| !is_near(it, self.interval(clock, now))) {
            return self.drop_clock(now);
        }
        self.absorb(ours, far, elapsed, now);
        let has_booked = self.keep_with_regions(far, elapsed, now);
        let aim = match self.source.time(now) {
            Some(source) => {
                ours.kept(false)
                    .filter(|_| !has_booked)
                    .inspect(|it| self.keep_with(it.0, ours, source, now));
                source.middle() + self.source.offset
            }
            None => ours.middle().filter(|&it| gap(it, clock).is_some()).unwrap_or(clock).middle(),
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
                self.raise_ceiling(clock.latest);
                self.is_witness = true;
            }
            self.source.unwatched = Span::ZERO;
            Stage::Saving
        };
    }

    /// A source that leaves the time of a quorum has gone wrong unseen, or our counter has.
    fn keep_with(&mut self, quorum: Interval, ours: &Region, source: Interval, now: Monotonic) {
        let misses = |offset| gap(quorum, source.shifted(offset)).is_some();
        let (offset, their_offset) = (self.source.offset, ours.offset());
        let keeps_source = |it: &&Report| {
            it.status.offset == Span::ZERO && it.time.is_some_and(|it| gap(it, source).is_none())
        };
        let is_ours_alone = their_offset == Span::ZERO
            && offset.abs() <= NEAR
            && ours.live().filter(keeps_source).count() >= ours.quorums.time;
        // Wide sources whose masters have booked a step differently may leave the nodes no narrow interval.
        let must_move = misses(offset) || is_ours_alone || !is_narrow(quorum.widened(ROOM));
        if offset != their_offset && !misses(their_offset) && must_move {
            self.source.book(their_offset - offset, Span::ZERO, now);
        } else if misses(offset) {
            let aim = source.middle() + offset;
            self.source.book(aim.clamp(quorum.earliest, quorum.latest) - aim, Span::ZERO, now);
        }
    }
}
