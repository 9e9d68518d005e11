//! How far ahead of the clock a busy lane stamps its transfers.
//!
//! A strong read waits for every open Prepare at or below its timestamp, and the reads of a batch
//! are stamped at about the same time as its transfers. Stamped a little later, the transfers are
//! above them all, and no read of a popular wallet waits for its own batch. A higher stamp is always
//! safe, and costs nothing if it has passed by the time that the commit is done.

use meridian_protocol::timing;
use meridian_time::Span;

use crate::lane::Lane;

/// A commit counts as taking at most this many times the lane's linger. It is the spread of one
/// batch's stamps that must be cleared, and a failure does not widen that.
const LINGERS_MAX: i64 = 10;
/// Across regions, and under a heavy load, every commit spans several batches. A stamp far ahead would be above the
/// reads of the next batch too, and those of a busy wallet would all have to move up to it.
const LINGERS_IF_BATCHES_OVERLAP: i64 = 3;
/// In commits.
const MEMORY: i64 = 256;

#[derive(Default)]
pub struct Advance {
    commit: Span,
}

impl Advance {
    /// For so many commits.
    #[inline]
    pub fn commit_took(&mut self, lane: &Lane, took: Span, count: usize) {
        let batches_overlap =
            lane.turn.config.topology.regions > 1 || lane.turn.batching.starts_twice_a_period();
        let lingers = if batches_overlap { LINGERS_IF_BATCHES_OVERLAP } else { LINGERS_MAX };
        let (old, new) = (self.commit, took.min(lane.turn.batching.period.linger() * lingers));
        let count = count as i64;
        self.commit = old + Span::from_nanos((new - old).as_nanos() * count / (MEMORY - 1 + count));
    }

    /// Half of the usual commit, so that the quickest do not wait either.
    #[inline]
    pub fn span(&self, lane: &Lane) -> Span {
        let Some(own) = lane.order.clock.ok().filter(|_| lane.turn.batching.period.0 > Span::ZERO)
        else {
            return Span::ZERO;
        };
        let advance = Span::from_nanos(self.commit.as_nanos() / 2 - own.width().as_nanos());
        advance.clamp(Span::ZERO, timing::ADVANCE_MAX)
    }
}
