//! The one measure of health: how *late* a lane is, beside the lanes that it shares groups with.
//!
//! Lost packets, a slow link, a stolen core and a hung disk all end in the same symptom, so we look
//! for no causes. A round trip is late by the fault of both its ends. But a lane that is late even to
//! the better half of its peers is itself to blame, and each frame says how late its sender is by that
//! rule. One that is far later than its peers is *sick*: it gives up its leads, and others do without
//! it where they can. If all are slow alike, none is sick.
//!
//! A lane that has been relieved may look well just for that. So it stays sick for a *probation*,
//! which is longer after each relapse. Only cost depends on any of this. See docs/policy.md.

use meridian_model::{Endpoint, NodeId};
use meridian_time::{Monotonic, Span};

use super::Lane;
use crate::ports::{Sickness, Symptom};
use crate::timing;
use crate::wire::{Brief, Message, Vitals};

/// Round trips are averaged over this long.
const WINDOW: Span = Span::from_millis(250);
const WINDOWS: usize = 20;
/// A link is late if it was in so many windows in a row, or has stalled in so many of them all.
const LATE_WINDOWS: usize = 3;
/// A busy host makes healthy threads wait for less than this, and TCP waits longer to send again.
const STALL: Span = Span::from_millis(150);
/// A sick lane is this many times as late as its peers...
const RATIO: i64 = 4;
/// ...and its answers are at least this late, or its writes [`timing::DISK_STALLED`].
const LATE: Span = Span::from_millis(10);
/// If its peers are this late too, all are short of something, and it may only have the most to do.
const PEERS_LATE: Span = Span::from_millis(50);
/// It triples with each relapse. One that has been well for the longest starts afresh.
const PROBATION: Span = Span::from_secs(10);
const PROBATION_MAX: Span = Span::from_secs(60);
/// How quickly another region is believed to have moved further away, in each window.
const DISTANCE_CREEP: Span = Span::from_micros(25);

/// The round trips to one peer, and what it last said of itself.
#[derive(Default)]
pub struct Trips {
    pub told: Vitals,
    /// Of this window's samples.
    sum: Span,
    count: i64,
    longest: Span,
    /// What a round trip usually takes if the peer is in another region, or else zero.
    distance: Option<Span>,
    /// Each window's mean, or its longest stall, newest first.
    /// A stall shows only at the end that it kept waiting, so
    /// each end tells the other.
    ours: [Brief; WINDOWS],
    theirs: [Brief; WINDOWS],
}

impl Trips {
    #[inline]
    pub fn hear(&mut self, sample: Option<Span>, told: Vitals) {
        self.told = told;
        self.sum += sample.unwrap_or(Span::ZERO);
        self.longest = self.longest.max(sample.unwrap_or(Span::ZERO));
        self.count += i64::from(sample.is_some());
    }

    pub fn newest(&self) -> Brief {
        self.ours[0]
    }

    pub fn distance(&self) -> Option<Span> {
        self.distance
    }

    pub fn end_window(&mut self, is_far: bool) {
        let (sum, count) = (std::mem::take(&mut self.sum), std::mem::take(&mut self.count));
        self.ours.rotate_right(1);
        self.theirs.rotate_right(1);
        let longest = std::mem::take(&mut self.longest).into();
        let mean = Span::from_nanos(sum.as_nanos() / count.max(1)).into();
        self.ours[0] = if self.excess(longest) > STALL { longest } else { mean };
        self.theirs[0] = std::mem::take(&mut self.told.round_trip);
        if !is_far {
            self.distance = Some(Span::ZERO);
        } else if count > 0 {
            // Not the least, since a counter that stalls or leaps makes round trips look short.
            let means = self.ours.iter().filter(|&&it| it > Brief::ZERO).map(|&it| it.into());
            let means = Vec::from_iter(means);
            if means.len() > 2 * LATE_WINDOWS {
                let crept = self.distance.map_or(Span::MAX, |it| it + DISTANCE_CREEP);
                self.distance = middle(means, true).min(Some(crept));
            }
        }
    }

    /// Zero unless the link has lately stood still for about as long as TCP waits to send again.
    pub fn longest_stall(&self) -> Span {
        let worst = self.ours.iter().chain(&self.theirs).max().map(|&it| self.excess(it));
        worst.filter(|&it| it > STALL).unwrap_or(Span::ZERO)
    }

    fn excess(&self, trip: Brief) -> Span {
        self.distance.map_or(Span::ZERO, |it| (Span::from(trip) - it).max(Span::ZERO))
    }

    /// `excused` has a bit for each window that is not to count.
    fn lateness(&self, excused: u32) -> Span {
        let of = |mut windows: [Brief; WINDOWS]| {
            (0..WINDOWS)
                .filter(|at| excused >> at & 1 == 1)
                .for_each(|at| windows[at] = Brief::ZERO);
            let newest = windows[..LATE_WINDOWS].iter().map(|&it| self.excess(it));
            let steady = newest.fold(Span::MAX, Span::min);
            let stalls = self.excess(*windows.select_nth_unstable(WINDOWS - LATE_WINDOWS).1);
            if stalls > STALL { stalls } else { steady }
        };
        of(self.ours).max(of(self.theirs))
    }
}

/// What the lane's groups tell of it at each tick.
pub struct Examination {
    /// The age of the oldest write that the store is behind with.
    pub writes: Span,
    /// Whether that will soon keep callers waiting.
    pub is_store_stalled: bool,
    /// Being late is to be expected of a lane that has just come back.
    pub is_returning: bool,
}

#[derive(Default)]
pub struct Health {
    /// What it tells its peers.
    pub vitals: Vitals,
    pub sickness: Option<Sickness>,
    window_ends: Monotonic,
    /// Of this window: the ticks, and those at which it was flat out.
    ticks: (u32, u32),
    /// A bit for each window, with the newest lowest.
    excused: u32,
    /// The lanes that it exchanges heartbeats with.
    fellows: Vec<Endpoint>,
    /// How late its answers were at the ends of the last windows: in all, and with no excuse.
    answers: [Span; 3],
    unexcused: [Span; 2],
    sick_until: Option<Monotonic>,
    probation: Span,
    /// By node: until when to go by its word that a lane there is sick.
    sick_nodes: Vec<Monotonic>,
}

impl Health {
    #[inline]
    pub fn hear(&mut self, from: NodeId, told: Vitals, now: Monotonic) {
        if told.sick_by > Brief::ZERO {
            let nodes = self.sick_nodes.len().max(usize::from(from) + 1);
            self.sick_nodes.resize(nodes, Monotonic::ZERO);
            self.sick_nodes[usize::from(from)] = now + timing::STEADY;
        }
    }

    pub fn is_window_over(&self, now: Monotonic) -> bool {
        now >= self.window_ends
    }

    /// Returns whether it has just fallen sick.
    fn judge(&mut self, found: Option<Sickness>, now: Monotonic) -> bool {
        let was_well = self.sickness.is_none();
        if let Some(found) = found {
            if was_well {
                let is_relapse = self.sick_until.is_some_and(|it| now - it < PROBATION_MAX);
                self.probation = match found.symptom {
                    _ if is_relapse => (self.probation * 3).clamp(PROBATION, PROBATION_MAX),
                    Symptom::Answers => PROBATION,
                    // A follower writes as much as a leader, so relief hides nothing.
                    Symptom::Writes => Span::ZERO,
                };
            }
            // The worst counts, since it may well be less late once it leads nothing.
            self.sickness = self.sickness.filter(|it| it.by > found.by).or(Some(found));
            self.sick_until = Some(now + self.probation);
        } else if Some(now) >= self.sick_until {
            self.sickness = None;
        }
        self.vitals.sick_by = self.sickness.map_or(Span::ZERO, |it| it.by).into();
        was_well && found.is_some()
    }
}

impl Lane {
    /// Whether to do without `node` where another would serve.
    #[inline]
    pub fn is_sick(&self, node: NodeId) -> bool {
        self.health.sick_nodes.get(usize::from(node)).is_some_and(|&until| self.now < until)
    }

    /// `fellows` are the lanes that it exchanges heartbeats with, and `others` its groups' other voters.
    pub fn end_window(&mut self, mut fellows: Vec<Endpoint>, others: Vec<Endpoint>) {
        fellows.sort_unstable();
        fellows.dedup();
        // With one peer alone, neither could tell which of them is late.
        if fellows.len() == 1
            && let Some(&other) = others.iter().find(|&&it| it != fellows[0])
        {
            self.send(other, Message::Ping);
            fellows.push(other);
        }
        let (topology, me) = (&self.config.topology, self.config.me.node);
        let region = |node: NodeId| topology.nodes.get(usize::from(node)).map(|it| it.region);
        self.links.end_window(|peer| region(peer) != region(me));

        let health = &mut self.health;
        // Early by half a tick, so that it is always as many ticks.
        health.window_ends = self.now + WINDOW - Span::from_nanos(timing::TICK.as_nanos() / 2);
        // A lane that is flat out is late by its load, which would go along with the lead.
        let (ticks, flat_out) = std::mem::take(&mut health.ticks);
        health.excused = health.excused << 1 | u32::from(flat_out * 2 > ticks);
        // The gauge tells of a window in the next, and so do the peers.
        let excused = health.excused | health.excused >> 1 | health.excused << 1;
        let median = |of: &dyn Fn(&Trips) -> Span| {
            let heard = fellows.iter().filter_map(|&it| self.links.trips(it, self.now));
            middle(heard.map(of).collect(), false).unwrap_or(Span::ZERO)
        };
        // Peers end their windows at other moments, and what slows us all slows the news of it. So
        // what we tell them rises early and falls late, and what we compare with theirs rises late.
        let told = median(&|it| it.lateness(0).max(it.excess(it.newest())).max(it.longest_stall()));
        health.answers = [health.answers[1], health.answers[2], told];
        health.vitals.answers = health.answers.into_iter().fold(Span::ZERO, Span::max).into();
        health.unexcused = [health.unexcused[1], median(&|it| it.lateness(excused))];
        health.fellows = fellows;
    }

    pub fn examine(&mut self, examination: Examination) {
        let Examination { writes, is_store_stalled, is_returning } = examination;
        let health = &mut self.health;
        health.ticks = (health.ticks.0 + 1, health.ticks.1 + u32::from(self.load.is_flat_out));
        // It fades, since a disk that is as slow as ours may just have finished a write.
        let faded = Span::from(health.vitals.writes) - timing::TICK;
        health.vitals.writes = writes.max(faded).into();
        if is_returning && health.sickness.is_none() {
            (health.excused, health.unexcused) = (u32::MAX, [Span::ZERO; 2]);
        }
        let answers = health.unexcused[0].min(health.unexcused[1]);
        let compare = |symptom, by: Span, theirs: fn(Vitals) -> Brief| {
            let heard = health.fellows.iter().filter_map(|&it| self.links.trips(it, self.now));
            let peers = middle(heard.map(|it| theirs(it.told).into()).collect(), true)?;
            (by > peers * RATIO).then_some(Sickness { symptom, by, peers })
        };
        let of_writes = is_store_stalled.then(|| compare(Symptom::Writes, writes, |it| it.writes));
        let of_answers =
            (answers > LATE).then(|| compare(Symptom::Answers, answers, |it| it.answers));
        let found = of_writes.flatten().or(of_answers.flatten().filter(|it| it.peers < PEERS_LATE));
        self.counters.fell_sick += u64::from(health.judge(found, self.now));
        health.hear(self.config.me.node, health.vitals, self.now);
    }
}

/// The median. Of an even number, callers take the one that gives the lane the benefit of the doubt.
fn middle(mut spans: Vec<Span>, is_upper: bool) -> Option<Span> {
    spans.sort_unstable();
    spans.get((spans.len() + usize::from(is_upper)).checked_sub(1)? / 2).copied()
}
