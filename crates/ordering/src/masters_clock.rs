//! Rule 1 without a far trip, for a machine that is alone in its region.
//!
//! Its second clock is a quorum of its masters, asked after the request arrived. One of them is honest, and what they
//! say is taken as it is, with no help from our counter. A count shows that they were asked later, and no time does.
//! The commit's own trip then brings the second clock for commit-wait.

use meridian_protocol::{Turn, timing};
use meridian_time::{Span, Timestamp};

use super::TimeOrder;

/// A witness also shows that our cluster file revokes all that the peers' files do. So without one, a peer
/// must have been heard as lately as for a hasty transfer.
const HEARD_WITHIN: Span = Span::from_millis(25);

impl TimeOrder {
    #[inline]
    pub fn may_ask_masters(&self, turn: &Turn) -> bool {
        self.third_clock.is_alone
            && turn.now >= self.haste_after
            && turn.now - self.told_time_at <= HEARD_WITHIN
            && self.clock.is_ok_and(|own| self.is_near_proof(turn, own.latest))
    }

    /// The stamp for a request that came when our `latest` was `first`, and the masters had been hurried `asked` times.
    #[inline]
    pub fn stamp_by_masters(&self, turn: &Turn, asked: u64, first: Timestamp) -> Option<Timestamp> {
        self.second_reading(turn).filter(|_| self.check.answered > asked)?;
        Some(first.max(self.check.latest)).filter(|&it| self.is_near_proof(turn, it))
    }

    /// Neither our clock nor a liar may put a time that is far ahead into a log.
    fn is_near_proof(&self, turn: &Turn, stamp: Timestamp) -> bool {
        stamp <= self.proved_past(turn) + timing::WITNESSED_AHEAD_MAX
    }
}
