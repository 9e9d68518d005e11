//! A master whose counter has stood still or jumped takes that for a step of its source. Its peers show otherwise.
//!
//! No honest clock leaps. So if more than `liars` peers that were near have all leapt away at once, the fault is
//! our own. We have then been one of the liars since, and no silence is owed for setting the clock right.

use meridian_time::{Interval, Monotonic};

use super::line::Line;
use super::peers::Region;
use super::source::{Doubts, Source};
use super::{Master, NEAR, is_near};
use crate::agreement::{agreed_by, agreed_offset};
use crate::estimate::{gap, is_narrow};

impl Master {
    /// Returns whether it has set the clock.
    pub(super) fn mend_clock(&mut self, ours: &Region, now: Monotonic) -> bool {
        let leapt = Vec::from_iter(self.links.iter().filter_map(|it| it.leapt(now)));
        let times: Vec<Interval> = leapt.iter().filter_map(|it| it.time).collect();
        let Some(time) = agreed_by(ours.quorums.time, &times) else { return false };
        if !is_narrow(time) || !times.iter().all(|&it| is_near(it, time)) {
            return false;
        }
        let offset = agreed_offset(leapt.iter().map(|it| it.status.offset), ours.liars);
        let source = self.source.time(now).map(|it| it.shifted(offset));
        // Until our source is heard again, what we know of it has gone wrong with the counter.
        if self.options.has_source && source.is_none_or(|it| gap(it, time).is_some()) {
            return false;
        }
        let doubts = Doubts::default().after(offset, &leapt, NEAR);
        self.source = Source::after_a_fault(&self.source, offset, doubts, now);
        self.line = Some(Line::new(now, source.unwrap_or(time).middle()));
        self.links.iter_mut().for_each(|it| it.forget_leap());
        self.is_unsaved = true;
        true
    }

    /// While that may be about to happen, it is too soon to give the clock up.
    pub(super) fn may_mend_clock(&self, ours: &Region, now: Monotonic) -> bool {
        self.links.iter().filter_map(|it| it.leapt(now)).count() >= ours.quorums.time
    }
}
