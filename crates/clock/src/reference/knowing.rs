//! How a reference keeps its interval narrow: the active one steers, and the standbys follow it.
//!
//! There are four opinions of the time: its own, each other reference's, and that of a quorum of
//! masters. `opinions` says which of them count, and finds out that its own clock is wrong.
//!
//! Known gap: a jump of the active reference that stays inside a standby's interval is followed.

use meridian_time::{Interval, Monotonic, Span, Timestamp};

use super::opinions::is_narrow;
use super::peer::{FRESH_TICKS, Heard};
use super::{Reference, Safeguard, estimate};
use crate::estimate::{SLEW_PPM, overlap};
use crate::{Drift, Estimate};

/// With more doubt than this, nodes could hardly serve until it was shed. A cold start is quicker.
pub(super) const DOUBT_MAX: Span = Span::from_millis(8);
/// A reference that is less sure than this has been out of touch, and looks to the others.
pub(super) const IN_TOUCH: Span = Span::from_millis(1);

impl Reference {
    pub(super) fn own(&self, now: Monotonic) -> Option<Interval> {
        self.state.known.map(|known| known.project(now))
    }

    pub(super) fn hear(&mut self, heard: Heard, now: Monotonic) {
        let (status, peer) = (heard.status, usize::from(heard.status.place));
        if status.ceiling > self.state.ceiling {
            (self.state.ceiling, self.has_unsaved) = (status.ceiling, true);
        }
        self.ceiling_elsewhere = self.ceiling_elsewhere.max(status.saved_ceiling);
        if status.era > self.state.era {
            self.forget(now);
            self.state.era = status.era;
        }
        self.take_offer(heard, now);
        if !self.state.has_joined
            && self.others().iter().all(|&it| self.peers[it].fresh(now).is_some())
        {
            (self.state.has_joined, self.has_unsaved) = (true, true);
        }
        self.review(now);
        if self.backs(self.place) {
            self.steer(heard, now);
        } else if self.backs(peer) && status.active {
            self.follow(heard, now);
        }
        self.confirm(heard, now);
    }

    /// Raises the ceiling if this answer bears our time out.
    fn confirm(&mut self, heard: Heard, now: Monotonic) {
        let (Some(own), Some(stated)) = (self.own(now), heard.status.time) else { return };
        let Some(sample) = self.sample_of(heard.status.place.into(), now) else { return };
        if overlap(own, sample).is_none() || !is_narrow(own) || !is_narrow(stated) {
            return;
        }
        if is_narrow(sample) {
            self.since_borne_out = 0;
        }
        // While a line is on offer, those who agree with it may only have copied it.
        if self.offer.is_none() && heard.status.offers.is_none() {
            (self.may_create, self.state.is_copy) = (false, false);
            // The sample's upper end rests on our counter too, so it is no second word.
            self.raise_ceiling(own.latest.min(stated.latest));
            self.share_line_id(heard.status, own.earliest);
        }
    }

    /// Whether to take a sound interval whole, in place of ours. Were one of two wide intervals wrong,
    /// their overlap could be a sliver, which would be both wrong and sure of itself.
    pub(super) fn would_take(&self, sound: Interval, now: Monotonic) -> bool {
        match self.own(now) {
            Some(own) => {
                own.error_bound() > IN_TOUCH
                    && sound.width() * 2 < own.width()
                    && overlap(own, sound).is_some()
            }
            // Else a restart would bring the wrong time back, after we had passed for right.
            None => self.durable.corrections == self.state.corrections,
        }
    }

    /// Adds a sound interval to what is known, unless the two contradict each other.
    fn narrow(&mut self, sound: Interval, now: Monotonic) -> bool {
        let both = overlap(self.own(now).unwrap_or(sound), sound);
        self.state.known = both.map(|both| estimate(now, both)).or(self.state.known);
        both.is_some()
    }

    /// A standby narrows its interval to the active reference's, unless anything that it knows says no.
    fn follow(&mut self, heard: Heard, now: Monotonic) {
        let leader = usize::from(heard.status.place);
        let Some(theirs) = self.opinion_of(leader, now) else { return };
        if !self.keeps(Safeguard::StandbyCheck) {
            self.state.known = Some(estimate(now, theirs));
        }
        let Some(own) = self.own(now) else { return };
        let third = super::COUNT - self.place - leader;
        // A wide interval is a poor check, so the others get time to give a better one.
        let all_heard = self.peers[third].fresh(now).is_some() || heard.in_a_row > FRESH_TICKS;
        // An opinion that misses ours too is outvoted.
        let objects = |other| overlap(other, theirs).is_none() && overlap(other, own).is_some();
        let mut others =
            [self.opinion_of(third, now), self.masters_opinion(now)].into_iter().flatten();
        let checked = all_heard && self.is_checked(theirs, own) && !others.any(objects);
        // A slow path moves the middle of a sample, so two standbys could each wait for the other for ever.
        // And one that is far from us may be the host at fault.
        let hears_leader = |Heard { status, .. }| {
            status.steady[leader] || status.pledge.is_some_and(|it| usize::from(it.0) == leader)
        };
        let waits_in_vain = own.error_bound() > IN_TOUCH
            && (self.peers[third].fresh(now).is_some_and(hears_leader)
                || !self.peers[third].is_near());
        if let Some(both) = overlap(own, theirs)
            && (own.error_bound() <= IN_TOUCH || checked)
            && (waits_in_vain || !self.would_leave_behind(third, theirs, own, now))
        {
            // Never leaving its own interval is what shows a drift that is too slow to see in one
            // answer. But a sliver of overlap must not make it surer than the one that it follows.
            let stated = heard.status.time.map_or(Span::ZERO, Interval::width);
            let width = stated.clamp(both.width(), own.width());
            let earliest = both.earliest.min(own.latest - width);
            self.state.known = Some(estimate(now, Interval { earliest, latest: earliest + width }));
        }
    }

    /// Whether the active reference is drifting away from the third, which may not hear it. If we went along,
    /// that one would have our word against its own, and masters that hear only us two would have no time.
    fn would_leave_behind(
        &self,
        third: usize,
        active: Interval,
        own: Interval,
        now: Monotonic,
    ) -> bool {
        let middle = active.earliest + active.error_bound();
        let is_left = |it: Interval| !it.contains(middle) && overlap(it, own).is_some();
        self.opinion_of(third, now).is_some_and(is_left)
    }

    /// Whether a standby's interval confirms the active reference's. One that is too wide to serve
    /// would let a large jump pass, which is harmless only once no clock serves. The ceiling shows
    /// that: masters need two references, so one of this pair, and neither has served above it.
    fn is_checked(&self, active: Interval, standby: Interval) -> bool {
        let unserved_from = self.state.ceiling + Drift::UNDER_REFERENCES.holdover();
        overlap(active, standby).is_some()
            && (is_narrow(standby) || standby.earliest > unserved_from)
    }

    /// The active reference works out where true time has got to while this peer backed it.
    fn steer(&mut self, heard: Heard, now: Monotonic) {
        let peer = usize::from(heard.status.place);
        let Some(mut pledge) = self.saved_pledge() else { return };
        let backing = heard.status.pledge.filter(|&(to, _)| usize::from(to) == self.place);
        let backing = if self.keeps(Safeguard::Pledge) { backing } else { Some((0, 0)) };
        let (Some(origin), Some(known), Some((_, id))) = (pledge.origin, self.state.known, backing)
        else {
            return;
        };
        let Some((_, from)) = pledge.backers[peer].filter(|&(before, _)| before == id) else {
            pledge.backers[peer] = Some((id, estimate(now, known.project(now))));
            (self.state.pledge, self.has_unsaved) = (Some(pledge), true);
            return;
        };
        // The pledge held when the question left. Whether our counter did, a second machine must say.
        let confirms = |theirs| self.is_checked(known.project(now), theirs);
        if heard.asked <= from.at || !self.sample_of(peer, now).is_some_and(confirms) {
            return;
        }
        let steered = slewed(from, origin, heard.asked);
        let Some(both) = overlap(steered.interval, known.project(heard.asked)) else {
            // Its line was drawn on a counter that has slipped since. It draws another.
            return self.pledge(self.place, now);
        };
        let steered = estimate(heard.asked, both);
        if both.error_bound() <= DOUBT_MAX && self.narrow(steered.project(now), now) {
            pledge.backers[peer] = Some((id, steered));
            (self.state.pledge, self.since_steering) = (Some(pledge), 0);
        }
    }
}

/// Where true time is at `until`, if it has been moving towards a line ever since `from`.
fn slewed(from: Estimate, origin: Timestamp, until: Monotonic) -> Estimate {
    let (passed, line) = (until - from.at, origin + (until - Monotonic::ZERO));
    let slew = Span::from_nanos(passed.as_nanos() / (1_000_000 / SLEW_PPM));
    let towards = |end: Timestamp| line.clamp(end + passed - slew, end + passed + slew);
    let Interval { earliest, latest } = from.interval;
    estimate(until, Interval { earliest: towards(earliest), latest: towards(latest) })
}
