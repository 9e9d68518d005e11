//! Whom a reference backs.
//!
//! No choice here can make two pairs, so a bad one costs only width. But two sound references must
//! not go on backing one that cannot lead. So a candidate's time counts only while another bears it
//! out, and one that fails goes to the back of a queue. And masters may need both standbys, so one that
//! has steady links to both others goes first, even before the active one. Waits are counted in ticks,
//! which a jump of the counter does not shorten.

use std::cmp::Reverse;

use meridian_time::{Interval, Monotonic};
use rand::Rng;

use super::founding::exactly;
use super::knowing::{DOUBT_MAX, IN_TOUCH};
use super::opinions::is_narrow;
use super::peer::Heard;
use super::{COUNT, Pledge, Reference, Safeguard, Status, origin_of};
use crate::estimate::overlap;

/// Half a second without an active reference costs about 0.5 ms of width.
pub(super) const PATIENCE_TICKS: u32 = 25;
/// One that leads is replaced only if its links stay worse for longer than they take to become steady.
const PATIENCE_WITH_LEADER_TICKS: u32 = 150;
/// After a long stop the old pair can resume its line at once, which no other pair can. So it gets
/// longer to start.
const PATIENCE_WITHOUT_TIME_TICKS: u32 = 250;
/// A cold start that has come this far is not begun again for a better candidate.
const UNDER_WAY_TICKS: u32 = 25;

fn is_usable(time: Option<Interval>) -> bool {
    time.is_some_and(|time| time.error_bound() <= DOUBT_MAX)
}

fn is_torn_between(third: Interval, a: Interval, b: Interval) -> bool {
    let meet = |a, b| overlap(a, b).is_some();
    !meet(a, b) && meet(third, a) && meet(third, b) && third.error_bound() > IN_TOUCH
}

impl Reference {
    pub(super) fn backs(&self, place: usize) -> bool {
        self.state.pledge.is_some_and(|pledge| pledge.to == place)
    }

    /// A counter that stands still keeps its interval narrow for ever, so that alone is not enough.
    pub(super) fn can_draw_line(&self, now: Monotonic) -> bool {
        let is_borne_out = self.since_borne_out <= PATIENCE_TICKS || self.offer.is_some();
        (self.is_active() || is_usable(self.own(now)) && is_borne_out) && !self.is_contested(now)
    }

    /// Whether a peer contradicts it, and the third is too unsure to say which of the two is wrong.
    /// That one would follow neither. But it is right whichever is, so it should lead.
    fn is_contested(&self, now: Monotonic) -> bool {
        // A slow path between the two hides that from both, for longer than the third can serve.
        let says_so = |it: Heard| it.status.is_torn && it.status.can_draw_line;
        self.peers.iter().filter_map(|it| it.fresh(now)).any(says_so)
            || self.three_opinions(now).is_some_and(|[own, first, second]| {
                // One that is as sure as we are still follows us, and may meet the other by a mere edge.
                let lags = |it: Interval| it.error_bound() > own.error_bound() + IN_TOUCH;
                let is_torn = |it, other| lags(it) && is_torn_between(it, own, other);
                is_torn(first, second) || is_torn(second, first)
            })
    }

    /// The others then give up the lead, so it must have a steady link. Its other link is to the wrong one, perhaps.
    pub(super) fn is_torn(&self, now: Monotonic) -> bool {
        self.count_links(now) > 0
            && self.three_opinions(now).is_some_and(|[own, a, b]| is_torn_between(own, a, b))
    }

    /// Its own first.
    fn three_opinions(&self, now: Monotonic) -> Option<[Interval; COUNT]> {
        let [first, second] = self.others().map(|peer| self.opinion_of(peer, now));
        Some([self.own(now)?, first?, second?])
    }

    pub(super) fn is_under_way(&self) -> bool {
        let has_waited = self.waits.iter().flatten().any(|it| it.1 >= UNDER_WAY_TICKS);
        self.backs(self.place) && (has_waited || self.offer.is_some())
    }

    /// Good links are of no use to one whose disk has kept it from leading.
    pub(super) fn steady_links(&self, now: Monotonic) -> [bool; COUNT] {
        self.peers.each_ref().map(|it| it.is_steady(now) && self.disk_patience == PATIENCE_TICKS)
    }

    /// Each counts its own, so that all rank alike although not all hear each other.
    pub(super) fn count_links(&self, now: Monotonic) -> u8 {
        let steady = self.steady_links(now);
        let agrees = |it: Heard| it.status.steady[self.place];
        let is_mutual =
            |&peer: &usize| steady[peer] && self.peers[peer].fresh(now).is_some_and(agrees);
        self.others().into_iter().filter(is_mutual).count() as u8
    }

    /// Goes to the back of the queue of candidates.
    pub(super) fn give_way(&mut self) {
        let last = self.others().map(|peer| self.peers[peer].turn()).into_iter().max();
        self.turn = self.turn.max(last.unwrap_or(0).saturating_add(1));
    }

    /// Gives way if its counter stands still, or its disk does not take its pledge to itself.
    pub(super) fn check_fitness(&mut self, now: Monotonic) {
        if self.last_tick.replace(now) == Some(now) {
            self.waits = [None; COUNT];
            self.give_way();
        }
        let is_unsaved = self.backs(self.place) && self.saved_pledge().is_none();
        self.unsaved_ticks = if is_unsaved { self.unsaved_ticks.saturating_add(1) } else { 0 };
        if self.unsaved_ticks > self.disk_patience {
            // All disks may be slow, and then one of them must get the time that it needs.
            (self.unsaved_ticks, self.disk_patience) = (0, self.disk_patience.saturating_mul(4));
            self.give_way();
        }
    }

    /// Keeps its pledge while that does any good, and otherwise gives it to the best in reach.
    pub(super) fn choose(&mut self, now: Monotonic) {
        let (own, me) = (self.own(now), self.status(now, now));
        let peers = self.others().into_iter().filter_map(|peer| {
            let (status, theirs) = (self.peers[peer].fresh(now)?.status, self.sample_of(peer, now));
            let differs = own.zip(theirs).is_some_and(|(a, b)| overlap(a, b).is_none());
            // What a peer knows is of use only as far as its path lets us know it too.
            let reaches_us =
                is_usable(theirs) || self.peers[peer].is_near() && theirs.is_some_and(is_narrow);
            let has_time = status.can_draw_line && reaches_us;
            (status.has_joined && !(differs && has_time)).then_some((status, has_time))
        });
        // Every reference ranks the others alike.
        let rank = |&(it, has_time): &(Status, bool)| {
            let is_near = match usize::from(it.place) {
                me if me == self.place => self.others().iter().any(|&it| self.peers[it].is_near()),
                peer => self.peers[peer].is_near(),
            };
            let queue = Reverse((it.turn, it.place));
            // A host that was frozen does not know that it went silent.
            let is_lost =
                it.steady[self.place] && !self.peers[usize::from(it.place)].is_steady(now);
            let links = has_time.then_some(if is_lost { 0 } else { it.links });
            (links, it.active && has_time, it.under_way, is_near, queue)
        };
        let is_followed =
            |(it, has_time): (Status, bool)| it.active && has_time && self.backs(it.place.into());
        let has_leader = peers.clone().chain([(me, me.can_draw_line)]).any(is_followed);
        let Some(best_peer) = peers.max_by_key(rank).filter(|_| me.has_joined) else { return };
        let (best, has_time) = std::cmp::max_by_key(best_peer, (me, me.can_draw_line), rank);
        let (place, leads) = (usize::from(best.place), best.active && has_time);
        self.idle_ticks = if leads { 0 } else { self.idle_ticks.saturating_add(1) };
        if leads && self.saved_pledge().is_some() {
            self.disk_patience = PATIENCE_TICKS;
        }
        let patience = match own {
            _ if leads || self.state.pledge.is_none() => 0,
            _ if has_leader => PATIENCE_WITH_LEADER_TICKS,
            Some(_) if is_usable(own) => PATIENCE_TICKS,
            Some(_) => PATIENCE_WITHOUT_TIME_TICKS,
            None => 0,
        };
        let has_line = self.state.pledge.is_some_and(|pledge| pledge.origin.is_some());
        let needs_line = place == self.place && (has_time || best.active);
        if self.idle_ticks >= patience && (!self.backs(place) || has_line != needs_line) {
            self.pledge(place, now);
        }
    }

    pub(super) fn pledge(&mut self, to: usize, now: Monotonic) {
        let time = self.own(now).filter(|_| to == self.place && self.can_draw_line(now));
        let origin = time.map(|time| origin_of(time, now));
        if let Some(origin) = origin.filter(|_| !self.keeps(Safeguard::TakeoverDoubt)) {
            self.state.known = Some(exactly(origin + (now - Monotonic::ZERO), now));
        }
        self.state.pledge =
            Some(Pledge { to, id: self.rng.random(), origin, backers: [None; COUNT] });
        (self.waits, self.since_steering, self.has_unsaved) = ([None; COUNT], u32::MAX, true);
    }
}
