//! Rule 1 without a trip to a witness, for a transfer that must visit another machine anyway.
//!
//! A *hasty* transfer is stamped by its front's clock alone. One participant, on another machine,
//! prepares it at or above its own `latest`. The attempt cannot commit without that Prepare, nor
//! below it. So a hasty transfer may end as a commit and in no other way: for a decline, a wait or
//! an error it goes back to its front, to be stamped with a witness after all.
//!
//! Each of the two clocks counts only if it is near another's, so one that is far ahead does not
//! get into a log. The front has only older readings to compare with, but no answer rests on that.

use meridian_model::{GroupId, NodeId, Transfer};
use meridian_time::{Interval, Span, Timestamp};

use super::Lane;
use crate::timing;

/// How far a reading may be above another machine's, which is a hop old and may be narrower.
const AHEAD_MAX: Span = Span::from_millis(25);
const _: () = assert!(AHEAD_MAX.as_nanos() <= timing::WITNESSED_AHEAD_MAX.as_nanos());
/// A frame that took this long shows that a hasty Prepare might come too late.
const SLOW_HOP: Span = Span::from_millis(15);

impl Lane {
    /// Whether hops have been quick, and another machine has told of a time not far below ours.
    #[inline]
    pub fn may_hasten(&self) -> bool {
        self.now >= self.haste_after
            && !self.needs_third_clock()
            && self.clock_doubt() == Span::ZERO
            && self.clock.is_ok_and(|own| self.is_remembered(own))
            && self.clock.is_ok_and(|own| self.first_stamp(own) <= self.proved_past() + AHEAD_MAX)
    }

    /// As the front. The participant may be blind to a step back, so our own bar counts too.
    #[inline]
    pub fn first_stamp(&self, own: Interval) -> Timestamp {
        if self.keeps_floor() { own.latest.max(self.past.bar()) } else { own.latest }
    }

    pub fn pause_haste(&mut self, pause: Span) {
        self.haste_after = self.haste_after.max(self.now + pause);
    }

    /// `sent` is the `earliest` in a frame. A refusal costs a round, and this warning nothing.
    #[inline]
    pub fn time_hop(&mut self, from: NodeId, sent: Timestamp, own: Interval) {
        if own.earliest - sent > SLOW_HOP && self.is_in_our_region(from) && !self.is_sick(from) {
            self.pause_haste(timing::HASTE_WARY);
        }
    }

    /// The participant that would give the second reading. A far one would find the first too old.
    #[inline]
    pub fn second_clock_for(&self, transfer: &Transfer) -> Option<GroupId> {
        let sharding = self.config.topology.sharding;
        let owner = sharding.group_of(transfer.identity.owner);
        let mut found = None;
        for leg in transfer.legs.iter().filter(|leg| leg.wallet != transfer.identity.owner) {
            // It could be declined there, and a round of replication would be lost.
            if leg.change < 0 {
                return None;
            }
            let group = sharding.group_of(leg.wallet);
            let suits = |node| {
                self.is_other_machine(node) && self.is_in_our_region(node) && !self.is_sick(node)
            };
            if group != owner && self.routes.leader(group).is_some_and(|it| suits(it.node)) {
                found = found.or(Some(group));
            }
        }
        found
    }

    /// As that participant: the stamp that both clocks vouch for.
    #[inline]
    pub fn second_stamp(&self, first: Timestamp) -> Option<Timestamp> {
        let latest = self.second_reading()?.latest;
        // A Prepare that has waited for a new leader is old, and then our proof shows that we are not ahead.
        let other = first.max(self.proved_past());
        let are_near = latest <= other + AHEAD_MAX && first <= latest + timing::STAMP_AHEAD_MAX;
        are_near.then(|| first.max(latest))
    }
}
