//! Order for a region that hears no quorum of regions. The others may be dead, or go on without it.
//!
//! While a master hears all regions it keeps the *hull* of their covers, with its own. Clocks only slew, so the hull goes on
//! holding them all, and widens by 0.9 ms a second at each end. Without a quorum, a request begins once our clock has passed
//! the hull's upper end, and is answered once the lower end has passed its timestamp. The others need know nothing of that.
//!
//! A region that sets its clock may land outside a hull that another still carries. It has then *strayed*, and allows for
//! that in its own stamps and waits, until all have sampled it again or their hulls are too wide to use.
//! `models/carrying.pml` has these rules.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Interval, Monotonic, Span, Timestamp};

use super::far::{COVER_USED, FarRegion, Order};
use super::leases::{LATELY, LEASE};
use super::peers::Region;
use super::source::NEWS_MAX;
use super::{Master, NEAR, RegionSet, SLEW_PPM, is_near};
use crate::agreement::{SOURCES_MAX, agreed_by, nth_highest};
use crate::client::POLL_MAX;
use crate::message::{Asker, Report};
use crate::planted::Mistake;
use crate::{DRIFT_PPM_MAX, Drift, Estimate};

/// A request waits for as long as the hull is wide, and must still commit within its 5 s.
const WIDTH_MAX: Span = Span::from_secs(4);
/// By then no hull from before is in use.
const STRAYED_FOR: Span = Span::from_secs(2_400);
const _: () = assert!(STRAYED_FOR.ppm(1_700).as_nanos() > WIDTH_MAX.as_nanos());

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Hull {
    clocks: Estimate,
    /// The regions in it, and when the first was asked. `None` if it is taken from our peers.
    pub sampled: Option<(RegionSet, Monotonic)>,
}

/// A hull as it lay around our own clock. That outlasts a reboot, unless our region has taken its time from elsewhere since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct SavedHull {
    clock: Timestamp,
    clocks: Interval,
}

/// How far a region's clock may lie outside the hulls that were sampled before `since`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Strayed {
    pub(super) by: Span,
    pub(super) since: Timestamp,
    /// It counts until then in any case, since our sources may have had a step that is on its way to the others.
    pub(super) until: Timestamp,
    /// When it last moved by more than `by` still allows for.
    pub(super) leapt: Timestamp,
}

impl Strayed {
    /// At least as far as an honest one of these masters says.
    pub(super) fn like<'a>(masters: impl IntoIterator<Item = &'a Report>, liars: usize) -> Self {
        let said = Vec::from_iter(masters.into_iter().map(|it| it.strayed));
        let nth = said.len().saturating_sub(liars).max(1);
        Self {
            by: nth_highest(nth, said.iter().map(|it| it.by)).unwrap_or_default(),
            since: nth_highest(nth, said.iter().map(|it| it.since)).unwrap_or_default(),
            until: nth_highest(nth, said.iter().map(|it| it.until)).unwrap_or_default(),
            leapt: nth_highest(nth, said.iter().map(|it| it.leapt)).unwrap_or_default(),
        }
    }

    /// Of one that sets its clock to `time`, up to `error` from that of a region which has strayed so.
    pub(super) fn and_by(self, error: Span, time: Timestamp) -> Self {
        if error > Span::ZERO { Self { by: self.by + error, since: time, ..self } } else { self }
    }

    /// Of one that sets its clock to `time`, when that region's is `theirs`.
    pub(super) fn beside(
        time: Timestamp,
        (theirs, keepers): &(Interval, Vec<&Report>),
        liars: usize,
    ) -> Self {
        Self::like(keepers.iter().copied(), liars).and_by(distance(time, *theirs), time)
    }
}

impl Master {
    /// Of one that sets its clock to `time` by our region's witnesses. If they may all lie, a `far` region bounds
    /// that, or else the clocks of two machines whose nodes have run on.
    pub(super) fn strayed_after_witnesses(
        &self,
        time: Interval,
        ours: &Region,
        far: Option<&(Interval, Vec<&Report>)>,
        now: Monotonic,
    ) -> Strayed {
        let is_with_us = |it: &&Report| it.witness.is_some_and(|it| is_near(it.time, time));
        let witnesses = Vec::from_iter(ours.reports.iter().filter(is_with_us));
        let are_many = witnesses.len() > ours.liars || self.planted.is(Mistake::TrustsOneWitness);
        match far {
            // No clock has slewed for the last 10 s, for which a hull has widened by that much.
            _ if are_many => {
                Strayed::like(witnesses, ours.liars).and_by(time.width() * 2 - NEAR, time.middle())
            }
            Some(far) => {
                Strayed { leapt: time.middle(), ..Strayed::beside(time.middle(), far, ours.liars) }
            }
            None => {
                let nodes = self.nodes_waiting.values().filter(|it| is_fresh(it, now));
                let theirs = agreed_by(2, &Vec::from_iter(nodes.map(|it| it.project(now))));
                let error = theirs.map_or(Span::MAX, |it| distance(time.middle(), it));
                self.strayed.and_by(error, time.middle())
            }
        }
    }

    pub(super) fn hear_waiting_node(&mut self, node: Asker, key: u32, at: Monotonic) {
        self.nodes_waiting.retain(|_, it| is_fresh(it, at));
        if self.nodes_waiting.len() < SOURCES_MAX && !self.is_revoked(key) {
            let clock = Estimate { at, interval: node.clock, drift: Drift::UNDER_MASTERS };
            self.nodes_waiting.insert(node.machine, clock);
        }
    }

    /// Just before it sets its clock to `time`. Its hull stands only if its own counter bears that time out.
    pub(super) fn prepare_to_leap(&mut self, time: Interval, strayed: Strayed, now: Monotonic) {
        let has_run_on = self.report(now).witness.is_some_and(|it| is_near(it.time, time));
        self.hull = self.hull.filter(|_| has_run_on);
        if !self.planted.is(Mistake::NeverStrays) {
            let since = strayed.since.min(time.middle());
            let (until, leapt) =
                (strayed.until.min(since + NEWS_MAX), strayed.leapt.min(time.middle()));
            self.strayed = Strayed { since, until, leapt, ..strayed };
        }
    }

    /// Renews the hull if all regions are heard, and sees whether they have renewed theirs.
    pub(super) fn carry(&mut self, ours: &Region, far: &[FarRegion], now: Monotonic) {
        let Some(own) = self.time(COVER_USED, now).map(|it| it.cover) else { return };
        let all = self.leases.voters.most();
        let hull =
            all.iter().filter(|&it| it != ours.number).try_fold((own, now), |all, number| {
                let region = far.iter().find(|it| it.number == number)?;
                Some((all.0.hull(region.cover()?), all.1.min(region.first_asked()?)))
            });
        let estimate = |interval| Estimate { at: now, interval, drift: Drift::UNDER_MASTERS };
        if let Some((clocks, asked)) = hull {
            let last = self.hull.and_then(|it| Some((it.sampled?.0, it.clocks.at)));
            self.is_unsaved |= last.is_none_or(|it| it.0 != all || now - it.1 > LATELY);
            self.hull = Some(Hull { clocks: estimate(clocks), sampled: Some((all, asked)) });
        } else if self.hull.is_none() {
            let peers = self.links.iter().filter(|it| it.peer.region == ours.number);
            let hulls = Vec::from_iter(peers.filter_map(|it| it.far?.hull(now)));
            let clocks = agreed_by(ours.quorums.time, &hulls).or_else(|| self.recall_hull(own));
            self.hull = clocks.map(|it| Hull { clocks: estimate(it), sampled: None });
        }

        let age = own.earliest - self.strayed.since;
        let has_us =
            |(regions, asked): (RegionSet, Span)| regions.contains(ours.number) && asked < age;
        let has_sampled = |it: &FarRegion| it.says(|it| it.sampled.is_some_and(has_us));
        let is_over = own.earliest > self.strayed.until && far.iter().all(has_sampled);
        if self.strayed.by > Span::ZERO && (age > STRAYED_FOR || is_over) {
            let leapt = self.strayed.leapt.max(self.strayed.since);
            (self.strayed, self.is_unsaved) = (Strayed { leapt, ..Strayed::default() }, true);
        }
    }

    /// For a state that is about to be written.
    pub(super) fn hull_to_save(&mut self) -> Option<SavedHull> {
        let clock = self.live_line(self.ticked).and_then(|it| it.read(self.ticked));
        let new = clock.zip(self.carried_clocks(self.ticked));
        let new = new.map(|(clock, clocks)| SavedHull { clock: clock.middle(), clocks });
        self.saved_hull = new.or(self.saved_hull);
        self.saved_hull
    }

    /// Only our own clock, with that cover, tells how long ago it was saved. So both sides' drift and slew count.
    fn recall_hull(&self, own: Interval) -> Option<Interval> {
        let SavedHull { clock, clocks } = self.saved_hull?;
        let (least, most) = (own.earliest - clock, own.latest - clock);
        let slack = most.ppm(2 * (DRIFT_PPM_MAX + SLEW_PPM) + 10) + self.strayed.by + NEAR;
        let moved = Interval { earliest: clocks.earliest + least, latest: clocks.latest + most };
        let is_of_this_time = clock >= self.strayed.leapt.max(self.restarted) && most >= Span::ZERO;
        (is_of_this_time && slack < WIDTH_MAX).then(|| moved.widened(slack))
    }

    pub(super) fn carried_clocks(&self, now: Monotonic) -> Option<Interval> {
        let mut clocks = self.hull.map(|it| it.clocks).filter(|it| it.at <= now)?;
        if self.planted.is(Mistake::TrustsItsDrift) {
            clocks.drift = Drift::NONE;
        }
        Some(clocks.project(now))
    }

    pub(super) fn carried_order(&self, clock: Interval, now: Monotonic) -> Option<Order> {
        let interval = self.carried_clocks(now)?.hull(clock);
        let bounds = Estimate { at: now, interval, drift: Drift::UNDER_MASTERS };
        let order = Order { bounds, until: now + LEASE, is_carried: true };
        (interval.width() <= WIDTH_MAX).then_some(order)
    }
}

/// The most that `time` can be from a clock that is near that interval.
fn distance(time: Timestamp, other: Interval) -> Span {
    (time - other.earliest).max(other.latest - time) + NEAR
}

fn is_fresh(node: &Estimate, now: Monotonic) -> bool {
    (node.at..node.at + POLL_MAX * 2).contains(&now)
}
