//! The other masters, of all regions: when each is asked, and what it last reported.

use meridian_time::{Interval, Monotonic, Span, Timestamp};

use super::far::Heard;
use super::source::UNSEEN_MAX;
use super::{Master, NEAR, Peer, ask_status, is_near, retired};
use crate::agreement::{agreed_by, agreed_offset};
use crate::estimate::{gap, is_narrow};
use crate::message::{Answer, Report};
use crate::ntp::Reject;
use crate::requests::{Requests, Trip};
use crate::signed::{self, ANSWER};
use crate::{Drift, Estimate, Quorums};

/// For how long after it was asked for a report counts.
const FRESH: Span = Span::from_secs(1);
pub(super) const FRESH_FROM_AFAR: Span = Span::from_secs(3);
/// A slower answer from our own region says too little of its clock.
const ROUND_TRIP_MAX: Span = Span::from_millis(40);
/// A peer that is this close cannot drift or slew out of reach within a few ticks.
const TOGETHER: Span = Span::from_millis(2);
/// In questions, since the counter is in doubt. Right clocks part by 0.4 ms in the first, and a source is heard within the second.
const LEAP_SEEN: u32 = 3;
const LEAP_KEPT: u32 = 10;

#[derive(Debug)]
pub(super) struct Link {
    pub peer: Peer,
    requests: Requests<16>,
    pub asked: Option<Monotonic>,
    pub is_due: bool,
    heard: Option<(Trip, Report)>,
    pub far: Option<Heard>,
    /// How often it has been asked since it last was live and near our own clock.
    asked_since_near: u32,
    /// Whether it has then at once been far from that.
    has_leapt: bool,
    /// Whether it has been silent or without its source since before an operator settled us, and ours has not stepped since.
    pub is_stated_down: bool,
}

impl Link {
    pub fn new(peer: Peer) -> Self {
        Self {
            peer,
            requests: Requests::default(),
            asked: None,
            is_due: false,
            heard: None,
            far: None,
            asked_since_near: u32::MAX,
            has_leapt: false,
            is_stated_down: false,
        }
    }

    pub fn request(&mut self, random: u64, now: Monotonic) -> Vec<u8> {
        (self.asked, self.is_due) = (Some(now), false);
        self.asked_since_near = self.asked_since_near.saturating_add(1);
        ask_status(self.requests.open(random, now), self.peer.key.as_ref())
    }

    /// Its report, if its clock has just leapt away from ours.
    pub fn leapt(&self, now: Monotonic) -> Option<Report> {
        let is_news = self.has_leapt && self.asked_since_near <= LEAP_KEPT;
        self.report(now, FRESH).filter(|it| is_news && it.is_live)
    }

    pub fn answers(&self, now: Monotonic) -> bool {
        self.report(now, FRESH_FROM_AFAR).is_some()
    }

    /// Whether an offset may shrink without it.
    fn is_left_out(&self, now: Monotonic) -> bool {
        let tells_time = |it: Report| it.is_live && it.time.is_some_and(is_narrow);
        self.is_stated_down && !self.report(now, FRESH).is_some_and(tells_time)
    }

    pub fn forget_leap(&mut self) {
        (self.has_leapt, self.asked_since_near) = (false, u32::MAX);
    }

    /// With its intervals aged to `now`.
    fn report(&self, now: Monotonic, fresh: Span) -> Option<Report> {
        let (trip, report) =
            self.heard.filter(|it| it.0.received <= now && now - it.0.sent < fresh)?;
        let aged = |interval| Estimate { at: trip.received, interval, drift: Drift::UNDER_MASTERS };
        Some(report.map(|it| aged(it).project(now)))
    }
}

/// What is known of one region at one moment.
pub(super) struct Region {
    pub number: u16,
    pub size: usize,
    /// How many of those that tell no time are down, by an operator's word.
    pub stated_down: usize,
    /// Whether no master can be serving unheard.
    pub is_all_heard: bool,
    pub liars: usize,
    pub quorums: Quorums,
    /// Of those that have lately answered. In the master's own region its own is the last.
    pub reports: Vec<Report>,
}

impl Region {
    pub fn count(&self, counts: impl Fn(&Report) -> bool) -> usize {
        self.reports.iter().filter(|it| counts(it)).count()
    }

    pub fn live(&self) -> impl Iterator<Item = &Report> {
        self.reports.iter().filter(|it| it.is_live)
    }

    /// The time that a quorum of live masters keeps.
    pub fn time(&self) -> Option<Interval> {
        agreed_by(self.quorums.time, &Vec::from_iter(self.live().filter_map(|it| it.time)))
    }

    /// Where the middle of that time is, as far as the paths let us tell. Its ends may be two masters' clocks,
    /// of which neither would ever miss it.
    pub fn middle(&self) -> Option<Interval> {
        let middle_of = |end: fn(Interval) -> Timestamp| {
            let ends = self.live().filter_map(|it| it.time).map(|it| Interval::point(end(it)));
            agreed_by(self.quorums.time, &Vec::from_iter(ends)).map(Interval::middle)
        };
        Some(Interval {
            earliest: middle_of(|it| it.earliest)?,
            latest: middle_of(|it| it.latest)?,
        })
    }

    pub fn offset(&self) -> Span {
        agreed_offset(self.live().map(|it| it.status.offset), self.liars)
    }

    /// The time of a quorum of live masters that are all near one of them, and so near an honest one. Also those masters.
    pub fn kept(&self, by_offset_too: bool) -> Option<(Interval, Vec<&Report>)> {
        let is_with = |a: &Report, b: &Report| {
            a.time.zip(b.time).is_some_and(|it| is_near(it.0, it.1))
                && (!by_offset_too || (a.status.offset - b.status.offset).abs() <= UNSEEN_MAX)
        };
        let groups = self.live().map(|a| Vec::from_iter(self.live().filter(|b| is_with(a, b))));
        let group = groups.max_by_key(Vec::len)?;
        let times = Vec::from_iter(group.iter().filter_map(|it| it.time));
        Some((agreed_by(self.quorums.time, &times)?, group))
    }

    /// Whether a quorum has clocks that ran on, and that are all still near each other.
    pub fn has_witnesses(&self) -> bool {
        self.most_witnesses_of_one_time() >= self.quorums.time
    }

    fn most_witnesses_of_one_time(&self) -> usize {
        let witnesses = || self.reports.iter().filter_map(|it| it.witness);
        let times = || witnesses().map(|it| it.time.widened(NEAR.ppm(500_000)));
        times().map(|a| times().filter(|b| b.contains(a.earliest)).count()).max().unwrap_or(0)
    }

    /// Whether its witnesses differ, so that none is to be followed. A few could split the others evenly, but
    /// are followed unless the time can be restarted instead, or taken from one of the `far` regions.
    pub fn has_parted(&self, far: &[Self]) -> bool {
        let can_restart = |region: &Self| region.is_enough_to_restart(&|it| it.is_quiet);
        let has_other_way = || {
            can_restart(self)
                && (far.iter().all(can_restart) || far.iter().any(|it| it.kept(true).is_some()))
        };
        let (all, alike) =
            (self.count(|it| it.witness.is_some()), self.most_witnesses_of_one_time());
        alike < all.min(self.quorums.time) && (all >= self.quorums.time || has_other_way())
    }

    /// An empty disk may be the one old disk. If a quorum has lost their disks, or all are there, nothing is gained by waiting.
    pub fn is_enough_to_restart(&self, counts: &dyn Fn(&Report) -> bool) -> bool {
        let served = self.count(|it| counts(it) && it.has_served);
        self.count(counts).min(served + 1) >= self.quorums.restart
            || self.count(|it| counts(it) && !it.has_served) >= self.quorums.time
            || self.count(|it| counts(it) && it.is_trusted) >= self.quorums.time
            || self.count(counts) == self.size
    }
}

impl Master {
    pub(super) fn region(&self) -> u16 {
        self.links[self.options.me].peer.region
    }

    pub(super) fn digest_of_our_region(&self) -> u32 {
        let ours = self.links.iter().filter(|it| it.peer.region == self.region());
        super::digest(ours.map(|it| &*it.peer.name))
    }

    pub(super) fn take_the_silent_as_down(&mut self) {
        for (place, link) in self.links.iter_mut().enumerate() {
            let report = link.report(self.ticked, FRESH_FROM_AFAR);
            link.is_stated_down =
                place != self.options.me && report.is_none_or(|it| !it.status.has_source);
        }
    }

    /// Our own comes first. Others that are retired are left out.
    pub(super) fn regions(&self, now: Monotonic) -> Vec<Region> {
        let mut numbers: Vec<u16> = self.links.iter().map(|it| it.peer.region).collect();
        numbers.sort_by_key(|&it| (it != self.region(), it));
        numbers.dedup();
        let left_out = self.counts.retired_regions();
        numbers.retain(|&it| it == self.region() || !retired::has(left_out, it));
        let region = |number| {
            let links = || self.links.iter().filter(move |it| it.peer.region == number);
            let is_ours = number == self.region();
            let fresh = if is_ours { FRESH } else { FRESH_FROM_AFAR };
            let mut reports: Vec<_> = links().filter_map(|it| it.report(now, fresh)).collect();
            reports.extend(is_ours.then(|| self.report(now)));
            let (size, liars) = (links().count(), self.options.liars);
            let stated_down = links().filter(|it| it.is_left_out(now)).count();
            let silent = links().filter(|it| it.is_stated_down && it.report(now, fresh).is_none());
            let is_all_heard = reports.len() + silent.count() == size;
            let quorums = self.planted.quorums(size, liars);
            Region { number, size, stated_down, is_all_heard, liars, quorums, reports }
        };
        numbers.into_iter().map(region).collect()
    }

    pub(super) fn hear_peer(&mut self, datagram: &[u8], received: Monotonic) -> Result<(), Reject> {
        let nonce = datagram[1..].first_chunk().ok_or(Reject::Short)?;
        let (nonce, region) = (u64::from_le_bytes(*nonce), self.region());
        let clock = self.live_line(received).and_then(|it| it.read(received));
        let link = self.links.iter_mut().find(|it| it.requests.is_open(nonce));
        let link = link.ok_or(Reject::Unsolicited)?;
        let Answer { held, report, far, .. } =
            signed::decode(ANSWER, datagram, link.peer.key.as_ref())?;
        let trip = Trip { sent: link.requests.close(nonce)?, received, held };
        let report = report.ok_or(Reject::Malformed)?;
        link.is_stated_down &= !report.status.has_source;
        let carry = |it| trip.carry(it, Drift::UNDER_MASTERS).map(|it| it.interval);
        for said in [report.time, report.wish, report.witness.map(|it| it.time)] {
            said.map(carry).transpose()?;
        }
        if let Some(far) = far {
            Heard::take(&mut link.far, trip, far, region);
        }
        let is_slow = link.peer.region == region && trip.on_the_way() > ROUND_TRIP_MAX;
        let is_overtaken = link.heard.is_some_and(|it| (trip.sent..received).contains(&it.0.sent));
        if !is_slow && !is_overtaken {
            let report = report.map(|it| carry(it).unwrap_or(it));
            link.heard = Some((trip, report));
            let theirs = report.time.filter(|_| report.is_live && link.peer.region == region);
            match theirs.zip(clock).map(|(a, b)| gap(a, b).map_or(Span::ZERO, Span::abs)) {
                Some(apart) if apart <= TOGETHER => {
                    (link.asked_since_near, link.has_leapt) = (0, false)
                }
                Some(apart) if apart > NEAR => link.has_leapt |= link.asked_since_near <= LEAP_SEEN,
                _ => {}
            }
        }
        Ok(())
    }
}
