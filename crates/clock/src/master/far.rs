//! Order between regions, by what their masters measure of each other.
//!
//! A region stamps by its own clock, and a reply waits until the clocks of all regions that may answer have passed its
//! timestamp. A far sample proves that, whatever the sources do: a master's clock only slews, so the sample's lower end
//! goes on by itself, and loses 0.9 ms a second. So a region that falls silent holds nobody up.
//!
//! A region that hears a quorum of regions waits for all that those [list](super::leases). If they have not granted it a
//! lease, it stamps above their clocks instead. Without a quorum it [carries all clocks on](super::carrying).

use meridian_time::{Interval, Monotonic, Span, Timestamp};

use super::leases::{LATELY, LEASE, RegionSet};
use super::peers::Region;
use super::{Master, SLEW_PPM, retired};
use crate::agreement::{agreed_by, nth_highest};
use crate::estimate::gap;
use crate::message::{Far, FarReport};
use crate::planted::Mistake;
use crate::requests::Trip;
use crate::{Drift, Estimate, Quorums};

/// A master whose cover is provably further from our clock counts as silent, and so does one whose cover is wider.
const APART_MAX: Span = Span::from_millis(110);
const ROUND_TRIP_MAX: Span = Span::from_secs(3);
/// No sample that counts is further behind.
const LAG_MAX: Span = Span::from_secs(4);
/// As long as a node goes by a cover.
pub(super) const COVER_USED: Span = Span::from_secs(2);
/// A quorum is given up this long before it ends, so that the nodes have heard what follows.
const NOTICE: Span = Span::from_millis(800);

/// The last that another master has said while it served.
#[derive(Clone, Copy, Debug)]
pub(super) struct Heard {
    asked: Monotonic,
    cover: Estimate,
    report: FarReport,
    /// When it was asked for the last report that granted our region a lease.
    granted: Option<Monotonic>,
}

impl Heard {
    /// Takes a report that has come to a master of region `ours`.
    pub fn take(last: &mut Option<Self>, trip: Trip, report: FarReport, ours: u16) {
        let is_overtaken = last.is_some_and(|it| (trip.sent..trip.received).contains(&it.asked));
        let is_usable = trip.received - trip.sent <= ROUND_TRIP_MAX
            && report.cover.width() <= APART_MAX * 2
            && !is_overtaken;
        if let Some(cover) =
            trip.carry(report.cover, Drift::UNDER_MASTERS).ok().filter(|_| is_usable)
        {
            let granted = report.granted.contains(ours).then_some(trip.sent);
            let granted = granted.or(last.and_then(|it| it.granted).filter(|&it| it <= trip.sent));
            *last = Some(Self { asked: trip.sent, cover, report, granted });
        }
    }

    /// The hull that it carries, if it has lately said so.
    pub fn hull(&self, now: Monotonic) -> Option<Interval> {
        let is_fresh = (self.cover.at..self.asked + LATELY).contains(&now);
        let ((below, above), cover) =
            (self.report.hull.filter(|_| is_fresh)?, self.cover.project(now));
        Some(
            Interval { earliest: cover.earliest - below, latest: cover.latest + above }.hull(cover),
        )
    }
}

/// What the masters of another region have said, at one moment.
pub(super) struct FarRegion {
    pub number: u16,
    pub liars: usize,
    pub quorum: usize,
    /// How many must be heard, so that none of its quorums is left behind by a shrinking offset.
    pub to_absorb: usize,
    heard: Vec<Heard>,
    now: Monotonic,
}

impl FarRegion {
    /// However old.
    pub fn last_reports(&self) -> impl Iterator<Item = &FarReport> {
        self.heard.iter().map(|it| &it.report)
    }

    /// Aged to the present.
    pub fn fresh_reports(&self) -> impl Iterator<Item = FarReport> {
        self.fresh().map(|it| {
            let sampled = it.report.sampled.map(|(all, ago)| (all, ago + (self.now - it.asked)));
            FarReport { cover: it.cover.project(self.now), sampled, ..it.report }
        })
    }

    /// For the oldest of those.
    pub fn first_asked(&self) -> Option<Monotonic> {
        self.fresh().map(|it| it.asked).min()
    }

    fn fresh(&self) -> impl Iterator<Item = &Heard> {
        let trip = |it: &Heard| (it.cover.at - it.asked).min(LATELY);
        self.heard.iter().filter(move |it| self.now - it.asked < LATELY + trip(it))
    }

    /// Whether a quorum has lately said so.
    pub fn says(&self, holds: impl Fn(&FarReport) -> bool) -> bool {
        self.fresh_reports().filter(holds).count() >= self.quorum
    }

    /// The most that a quorum has lately said, or more.
    pub fn at_least<T: Ord>(&self, said: impl Fn(FarReport) -> Option<T>) -> Option<T> {
        nth_highest(self.quorum, self.fresh_reports().filter_map(said))
    }

    /// Where its clocks are, however far from ours.
    pub fn cover(&self) -> Option<Interval> {
        agreed_by(self.quorum, &Vec::from_iter(self.fresh_reports().map(|it| it.cover)))
    }
}

/// What a quorum of one region's masters bears out.
struct Vote {
    region: u16,
    /// Our counter's reading until which it holds.
    until: Monotonic,
    /// The clocks of that region, and of all that it lists, have passed this.
    passed: Option<Timestamp>,
    /// Unless it grants us a lease, no clock of its own is above this.
    stamp_above: Option<Timestamp>,
}

/// What the last tick has made of the votes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Order {
    /// From what has passed everywhere to the least stamp.
    pub bounds: Estimate,
    pub until: Monotonic,
    pub is_carried: bool,
}

impl Master {
    /// With our own, but no other that is retired.
    pub(super) fn all_regions(&self) -> RegionSet {
        let left_out = self.counts.retired_regions();
        let listed = RegionSet::from_iter(self.links.iter().map(|it| it.peer.region)).iter();
        listed.filter(|&it| it == self.region() || !retired::has(left_out, it)).collect()
    }

    /// Those that vote, or have been heard.
    pub(super) fn far_regions(&self, now: Monotonic) -> Vec<FarRegion> {
        let region = |number| {
            let links = || self.links.iter().filter(move |it| it.peer.region == number);
            let heard = links().filter_map(|it| it.far).filter(|it| it.cover.at <= now).collect();
            let liars = self.options.liars;
            let Quorums { time: quorum, absorb, .. } = self.planted.quorums(links().count(), liars);
            let to_absorb = absorb.saturating_sub(links().filter(|it| it.is_stated_down).count());
            FarRegion { number, liars, quorum, to_absorb, heard, now }
        };
        let all = self.all_regions().iter().filter(|&it| it != self.region()).map(region);
        all.filter(|it| self.leases.voters.current().contains(it.number) || it.cover().is_some())
            .collect()
    }

    /// Renews the leases, and finds what the nodes are to wait for.
    pub(super) fn order_regions(&mut self, home: &Region, far: &[FarRegion], now: Monotonic) {
        let clock = self.live_line(now).and_then(|it| it.read(now));
        let counts = |it: &&Heard| {
            let is_near = |clock: Interval| {
                gap(clock.widened(APART_MAX), it.cover.project(now)).is_none()
                    || self.planted.is(Mistake::WaitsForTheWild)
            };
            now < it.asked + LEASE && clock.is_some_and(is_near)
        };
        let near =
            Vec::from_iter(far.iter().map(|it| Vec::from_iter(it.heard.iter().filter(counts))));
        for (region, near) in far.iter().zip(&near) {
            let covers = Vec::from_iter(near.iter().map(|it| it.cover.project(now)));
            let heard = nth_highest(region.quorum, near.iter().map(|it| it.cover.at));
            if let Some((interval, heard)) = agreed_by(region.quorum, &covers).zip(heard) {
                let sample = Estimate { at: now, interval, drift: Drift::UNDER_MASTERS };
                self.leases.hear(region.number, sample, heard, now);
            }
        }
        self.carry(home, far, now);
        let ours = Vote {
            region: self.region(),
            until: now + LEASE,
            passed: self.leases.passed_in(self.leases.listed().iter(), now),
            stamp_above: None,
        };
        let votes = far.iter().zip(&near).filter_map(|(region, near)| self.vote(region, near, now));
        let votes = Vec::from_iter(votes.chain([ours]));
        let heard = RegionSet::from_iter(votes.iter().map(|it| it.region));
        self.order = clock.and_then(|clock| match self.count_votes(votes, clock, now) {
            Some(order) if now + NOTICE < order.until => Some(order),
            ending => self.carried_order(clock, now).or(ending),
        });
        self.leases.expire(clock.is_some() && self.is_quorum(heard), now);
        self.is_unsaved |= self.has_served() && self.leases.is_unsaved(now);
    }

    fn is_quorum(&self, regions: RegionSet) -> bool {
        self.leases.voters.are_a_quorum(regions) || self.planted.is(Mistake::AnswersAlone)
    }

    pub(super) fn has_quorum_of_regions(&self) -> bool {
        self.order.is_some_and(|it| !it.is_carried)
    }

    pub(super) fn carried_wait(&self) -> Option<Span> {
        self.order.filter(|it| it.is_carried).map(|it| it.bounds.interval.width())
    }

    fn vote(&self, region: &FarRegion, near: &[&Heard], now: Monotonic) -> Option<Vote> {
        // A silent master's report would end the vote early.
        let asked = nth_highest(region.quorum, near.iter().map(|it| it.asked))?;
        let near = || near.iter().filter(|it| it.asked + LATELY >= asked);
        let passed = |it: &&Heard| {
            let listed = it.report.listed.and(self.all_regions()).iter();
            let listed = listed.filter(|_| !self.planted.is(Mistake::HeedsOnlyItsOwnList));
            let others = listed.filter(|&it| it != self.region()).chain([region.number]);
            let relayed =
                it.report.lag.map(|lag| it.cover.project(now).earliest - lag.max(Span::ZERO));
            self.leases.passed_in(others, now).max(relayed)
        };
        let granted = nth_highest(region.quorum, near().filter_map(|it| it.granted));
        let granted = granted.filter(|&it| it + LATELY * 2 >= asked && now < it + LEASE);
        let cover =
            agreed_by(region.quorum, &Vec::from_iter(near().map(|it| it.cover.project(now))))?;
        let stamps_above = granted.is_none() && !self.planted.is(Mistake::AnswersUngranted);
        Some(Vote {
            region: region.number,
            until: granted.map_or(asked, |it| it.min(asked)) + LEASE,
            passed: nth_highest(region.quorum, near().filter_map(passed)),
            stamp_above: stamps_above.then_some(cover.latest),
        })
    }

    /// Any quorum with our own region will do for each of the two bounds, so one region cannot hold the others up.
    fn count_votes(&self, mut votes: Vec<Vote>, clock: Interval, now: Monotonic) -> Option<Order> {
        let regions = |votes: &[Vote]| RegionSet::from_iter(votes.iter().map(|it| it.region));
        let (ours, voters) = (self.region(), self.leases.voters);
        votes.sort_by_key(|it| std::cmp::Reverse((it.region == ours, it.passed)));
        let needed = (1..=votes.len()).find(|&it| self.is_quorum(regions(&votes[..it])))?;
        let passed = votes[..needed].iter().map(|it| it.passed).min()??;
        let lasts = |votes: &[Vote]| {
            let last_as_long = |until| votes.iter().filter(move |it| it.until >= until);
            let ends = votes.iter().map(|it| it.until);
            ends.filter(|&it| self.is_quorum(last_as_long(it).map(|it| it.region).collect())).max()
        };
        // Among equals, those that last longest count.
        let waited = votes.iter().take_while(|it| it.passed >= Some(passed)).count();
        let waits_until = lasts(&votes[..waited])?;

        // Half of the regions are no lease while another is heard, which may have taken itself for the only one.
        let granting = votes.iter().filter(|it| it.stamp_above.is_none()).map(|it| it.region);
        if voters.are_a_majority(granting.collect()) {
            votes.retain(|it| it.stamp_above.is_none());
        }
        let least_stamp = votes.iter().filter_map(|it| it.stamp_above).max();
        let strayed = self.strayed.by;
        let least_stamp = least_stamp.max((strayed > Span::ZERO).then(|| clock.latest + strayed));
        let earliest = passed.min(clock.earliest - strayed);
        let interval = Interval { earliest, latest: least_stamp.unwrap_or(earliest) };
        let bounds = Estimate { at: now, interval, drift: Drift::UNDER_MASTERS };
        let order = Order { bounds, until: waits_until.min(lasts(&votes)?), is_carried: false };
        (clock.earliest - earliest <= LAG_MAX).then_some(order)
    }

    /// For a node, which is also told this `interval` and `cover`.
    pub(super) fn far(&self, interval: Interval, cover: Interval, now: Monotonic) -> Far {
        if self.all_regions().len() == 1 {
            return Far::Alone;
        }
        let order = self.order.filter(|it| (it.bounds.at..it.until).contains(&now));
        order.map_or(Far::CutOff, |Order { bounds, until, is_carried }| {
            let bounds = bounds.project(now);
            let waits = !self.planted.is(Mistake::WaitsForNoRegion);
            let passed = if waits { bounds.earliest.min(cover.earliest) } else { cover.earliest };
            Far::Ordered {
                below: interval.earliest - passed,
                above: (bounds.latest - interval.latest).max(Span::ZERO),
                lasts: (until - now).ppm(999_000),
                is_in_doubt: self.is_in_doubt() || is_carried || self.strayed.by > Span::ZERO,
                is_carried,
            }
        })
    }

    /// For another master.
    pub(super) fn far_report(&self, now: Monotonic) -> Option<FarReport> {
        let cover = self.time(COVER_USED, now)?.cover;
        let (listed, steps) = (self.leases.listed(), self.source.steps);
        let passed = self.leases.passed_in(listed.iter(), now);
        Some(FarReport {
            cover,
            listed,
            granted: self.leases.granted(now),
            lag: passed.map(|it| cover.earliest - it.min(cover.earliest)),
            hull: self
                .carried_clocks(now)
                .map(|it| (cover.earliest - it.earliest, it.latest - cover.latest)),
            sampled: self.hull_on_disk.and_then(|it| it.sampled).map(|it| (it.0, now - it.1)),
            offset: self.source.offset,
            offsets: self.source.others,
            steps,
            unseen: self.source.unseen(now),
        })
    }

    /// The operator's word that the regions which it does not hear are down. They vote again once they are heard.
    pub(super) fn do_without_silent_regions(&mut self) {
        let far = self.far_regions(self.ticked);
        let answers = |&number: &u16| {
            self.links.iter().any(|it| it.peer.region == number && it.answers(self.ticked))
        };
        let heard = far.iter().map(|it| it.number).filter(answers);
        let heard = heard.chain([self.region()]).collect();
        self.leases.voters.release(self.leases.voters.current().without(heard));
    }

    /// Books what a quorum of the heard regions proves that we have strayed from them, no faster than the clock can
    /// follow. So waits stay within about a round trip, whatever the sources do. Returns whether there was any.
    pub(super) fn keep_with_regions(
        &mut self,
        far: &[FarRegion],
        elapsed: Span,
        now: Monotonic,
    ) -> bool {
        let Some(own) = self.source.time(now).map(|it| it.shifted(self.source.offset)) else {
            return false;
        };
        let heard =
            Vec::from_iter(far.iter().filter_map(|it| Some((it.number, gap(own, it.cover()?)))));
        let all = heard.iter().map(|it| it.0).chain([self.region()]).collect();
        let is_proved = |by: &Span| {
            let as_far = |it: Span| it.abs() >= by.abs() && (it < Span::ZERO) == (*by < Span::ZERO);
            let regions = heard.iter().filter(|it| it.1.is_some_and(as_far)).map(|it| it.0);
            RegionSet::from_iter(regions).is_quorum_of(all)
        };
        let by = heard.iter().filter_map(|it| it.1).filter(is_proved).max_by_key(|it| it.abs());
        let most = elapsed.ppm(SLEW_PPM);
        let by = by.filter(|_| !self.planted.is(Mistake::StraysAlone));
        by.inspect(|&by| self.source.shift(by.clamp(most * -1, most))).is_some()
    }
}
