//! Regions that are retired, although this master's cluster file still lists their masters.
//!
//! Separate masters take no epochs, so their nodes tell them. They then leave such a region out of every decision, and say so
//! in their reports. Its own masters give up their clocks, and take the others' time if it returns. See `models/retiring.pml`.

use meridian_time::Monotonic;

use super::peers::Region;
use super::{Master, Stage};
use crate::message::Report;

/// Whether a set of regions, with a bit for each, has that one.
pub(super) fn has(set: u64, region: u16) -> bool {
    set.checked_shr(region.into()).is_some_and(|it| it & 1 == 1)
}

impl Master {
    /// By the word of an honest master in one of the `far` regions.
    pub(super) fn is_retired(&self, far: &[Region]) -> bool {
        let says_so = |it: &Report| has(it.retired_regions, self.region());
        far.iter().any(|it| it.count(says_so) > it.liars)
    }

    pub(super) fn retire(&mut self, now: Monotonic) {
        if self.line.is_some() {
            self.drop_clock(now);
        }
        (self.proposal, self.seconded, self.wish) = (None, None, None);
        self.stage = Stage::Retired;
    }
}
