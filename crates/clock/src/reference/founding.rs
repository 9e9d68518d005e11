//! How a pair begins time anew when nobody has a usable one: the cold start.
//!
//! The time at which the new line begins rests on no counter. The founder then *offers* the line,
//! with that time, and its backers copy it if it has not strayed from there. A copy is not
//! served until another bears it out, and the founder counts for that only once the offer has ended.
//! So no line that has been served is copied after a jump.

use meridian_time::{Interval, Monotonic, Span, Timestamp};

use super::opinions::is_narrow;
use super::peer::Heard;
use super::{COUNT, Reference, Safeguard, Status, TICK, estimate};
use crate::{Drift, Estimate};

/// Once a pair has narrowed nothing for this long, no clock anywhere serves the old line.
const COLD_WAIT: Span = Span::from_nanos(Drift::BETWEEN_REFERENCES.holdover().as_nanos() / 10 * 11);
/// An offer ends when both others have the line, or after a second.
const OFFER_TICKS: u32 = 50;
/// How far the line may have come by then, on a busy machine.
const OFFER_REACH: Span = Span::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub(super) struct Offer {
    pub first: Timestamp,
    ticks: u32,
}

impl Reference {
    /// Both members of a cold pair count how long it has held, since either's timer may be wrong.
    pub(super) fn count_waits(&mut self, now: Monotonic) {
        let me = self.status(now, now);
        for peer in self.others() {
            let Some(other) = self.peers[peer].fresh(now).map(|heard| heard.status) else {
                continue;
            };
            let backs = |backer: Status, cold: Status| {
                cold.cold && backer.pledge.is_some_and(|(to, _)| to == cold.place)
            };
            let id = other.pledge.filter(|_| backs(me, other) || backs(other, me)).map(|it| it.1);
            let so_far = self.waits[peer].filter(|wait| Some(wait.0) == id).map_or(0, |it| it.1);
            self.waits[peer] = id.map(|id| (id, so_far.saturating_add(1)));
            if me.cold
                && let Some((seen, theirs)) = other.waited.filter(|_| id.is_some())
                && me.pledge.is_some_and(|(_, mine)| mine == seen)
                && let Some(first) = self.first_time(other, TICK * so_far.min(theirs).into(), now)
            {
                self.keep_line_id_if_shared(other);
                return self.start_cold(first, now);
            }
        }
    }

    /// Where a new line may begin now, if one may.
    fn first_time(&self, backer: Status, waited: Span, now: Monotonic) -> Option<Timestamp> {
        // One system clock that is far ahead must not drag time there for good.
        let system_time = self.system_time.min(backer.system_time);
        // If all files are lost the masters may know. Our counter has no say in their last agreement.
        let masters = self.masters.as_ref().and_then(|it| Some(it.estimate()?.interval));
        let ceiling = Some(self.state.ceiling).filter(|&it| it > Timestamp::ZERO);
        let Some(said) = ceiling.or(masters.filter(|&it| is_narrow(it)).map(|it| it.latest)) else {
            let mut peers = self.peers.iter().filter_map(|peer| peer.fresh(now));
            let may_create = self.may_create || peers.any(|heard| heard.status.may_create);
            let is_known = [self.own(now), backer.time].into_iter().flatten().any(is_narrow);
            return (may_create && !is_known).then_some(system_time);
        };
        // Clocks in holdover ran on beyond the last time that they were told.
        let floor = if self.keeps(Safeguard::Ceiling) { said + COLD_WAIT } else { Timestamp::ZERO };
        (waited >= COLD_WAIT || !self.keeps(Safeguard::ColdWait)).then_some(system_time.max(floor))
    }

    /// The pledge keeps its id, so its backers go on backing it.
    fn start_cold(&mut self, first: Timestamp, now: Monotonic) {
        let pledge = self.state.pledge.as_mut().expect("a cold reference is pledged to itself");
        pledge.origin = Some(first - (now - Monotonic::ZERO));
        self.state.known = Some(exactly(first, now));
        self.state.era = self.state.era.saturating_add(1);
        (self.waits, self.has_unsaved) = ([None; COUNT], true);
        (self.offer, self.doubt) = (Some(Offer { first, ticks: 0 }), None);
        // If this line comes to nothing, another makes the next.
        self.give_way();
    }

    pub(super) fn count_offer(&mut self, now: Monotonic) {
        let is_taken = self.others().into_iter().all(|peer| self.sample_of(peer, now).is_some());
        let offer = self.offer.map(|offer| Offer { ticks: offer.ticks + 1, ..offer });
        self.offer = offer.filter(|offer| !is_taken && offer.ticks <= OFFER_TICKS);
    }

    pub(super) fn take_offer(&mut self, heard: Heard, now: Monotonic) {
        let founder = usize::from(heard.status.place);
        let Some(first) = heard.status.offers.filter(|_| self.backs(founder)) else { return };
        let Some(line) = self.opinion_of(founder, now) else { return };
        let is_unserved = self.state.ceiling < first || !self.keeps(Safeguard::Ceiling);
        let is_near = first <= line.latest && line.latest <= first + OFFER_REACH;
        if self.state.known.is_none() && is_unserved && is_near {
            (self.state.known, self.state.is_copy) = (Some(estimate(now, line)), true);
            self.set_line_id(None);
        }
    }
}

pub(super) fn exactly(time: Timestamp, at: Monotonic) -> Estimate {
    estimate(at, Interval { earliest: time, latest: time })
}
