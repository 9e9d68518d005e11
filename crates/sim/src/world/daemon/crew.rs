//! Which thread turns which lane, and how loaded the lanes believe themselves to be.
//!
//! The shipped planner decides. What the daemon learns from the kernel comes from the scheduler here.

use std::time::Duration;

use meridian_api::{Spacing, pb};
use meridian_engine::{Load, Percent, Period, Rounds};
use meridian_model::{Endpoint, NodeId, Request};
use meridian_node::policy::{self, Planner, Relief, SOCKETS, WEIGHING, Worker};
use meridian_time::{Span, Timestamp};

use super::Thread;
use crate::World;

#[derive(Default)]
pub struct Crew {
    planner: Option<Planner>,
    /// By lane.
    workers: Vec<Worker>,
    relief: Option<Relief>,
    /// The CPU time of the turns in the sockets' present round, and in their last.
    in_round: Span,
    last_round: Span,
    /// How many lanes could run at once.
    width: u16,
    cores: u16,
    pub(super) period: Period,
    pub(super) sync_wait: Span,
    pub(super) rounds: Option<Rounds>,
    weighing: Usage,
    gauging: Usage,
    /// By lane.
    loads: Vec<Load>,
}

/// What the crew has done since some moment.
#[derive(Default)]
struct Usage {
    since: Timestamp,
    /// By lane.
    in_turns: Vec<Span>,
    running: Span,
    waiting: Span,
    /// By all the threads of the process.
    used: Span,
    in_sockets: Span,
    /// Of the sockets' thread.
    in_rounds: Span,
    in_long_rounds: Span,
    requests: usize,
    steady_requests: usize,
}

impl Usage {
    fn new(since: Timestamp, lanes: u16) -> Self {
        Self { since, in_turns: vec![Span::ZERO; lanes.into()], ..Self::default() }
    }

    /// With its length in seconds, if it has lasted so long.
    fn take_after(&mut self, length: Duration, now: Timestamp) -> Option<(Self, f64)> {
        let lasted = (now - self.since).to_duration();
        let next = (lasted >= length).then(|| Self::new(now, self.in_turns.len() as u16))?;
        Some((std::mem::replace(self, next), lasted.as_secs_f64()))
    }
}

impl Crew {
    pub fn new(now: Timestamp, lanes: u16, cores: u16) -> Self {
        let hands = if cores > 1 { lanes.min(cores) } else { 0 };
        Self {
            planner: Some(Planner::new(lanes.into(), hands.into())),
            workers: vec![SOCKETS; lanes.into()],
            weighing: Usage::new(now, lanes),
            width: lanes.min(cores),
            cores,
            gauging: Usage::new(now, lanes),
            loads: vec![Load::default(); lanes.into()],
            ..Self::default()
        }
    }

    pub fn load(&self, lane: u16) -> Load {
        self.loads[usize::from(lane)]
    }

    pub(super) fn uses_hands(&self) -> bool {
        self.workers.iter().any(|&it| it != SOCKETS)
    }

    pub(super) fn thread_of(&self, node: NodeId, lane: u16) -> Thread {
        match self.workers[usize::from(lane)] {
            SOCKETS => Thread::Peers(node),
            hand => Thread::Hand(node, hand as u16),
        }
    }

    /// One job of one of its threads: a lane's turn, or else the work of the sockets.
    pub(super) fn count(&mut self, lane: Option<u16>, waited: Span, took: Span) {
        self.in_round += lane.map_or(Span::ZERO, |_| took);
        for usage in [&mut self.weighing, &mut self.gauging] {
            (usage.running, usage.waiting) = (usage.running + took, usage.waiting + waited);
            match lane {
                Some(lane) => usage.in_turns[usize::from(lane)] += took,
                None => usage.in_sockets += took,
            }
        }
    }

    pub(super) fn count_use(&mut self, took: Span) {
        self.gauging.used += took;
    }

    pub(super) fn count_round(&mut self, took: Span) {
        self.weighing.in_rounds += took;
        self.last_round = took.min(std::mem::take(&mut self.in_round));
        if took > policy::LONG_ROUND.into() {
            self.weighing.in_long_rounds += took;
        }
    }

    pub(super) fn count_request(&mut self, request: &Request) {
        self.gauging.requests += request.weight();
    }

    pub(super) fn note_batch(&mut self, spacing: &mut Spacing, batch: &pb::Batch) {
        if batch.items() > 0
            && spacing.is_steady(batch.sent_micros, self.rounds.map(|it| it.between))
        {
            self.gauging.steady_requests += batch.items();
        }
    }

    /// The lane that takes the clients of `lane`, which is itself unless it has too much to do.
    pub(super) fn stand_in_for(&self, lane: u16, batch: usize) -> u16 {
        let relief = self.relief.filter(|relief| relief.lane == usize::from(lane));
        relief.map_or(lane, |relief| relief.stand_in(batch) as u16)
    }

    fn weigh(&mut self, now: Timestamp) {
        let round = std::mem::take(&mut self.last_round).to_duration();
        if let Some(workers) = self.planner.as_mut().and_then(|it| it.meet_flood(round)) {
            self.workers = workers.to_vec();
        }
        let Some((usage, seconds)) = self.weighing.take_after(WEIGHING, now) else { return };
        let planner = self.planner.as_mut().expect("a world with hardware has a planner");
        planner.has_backlog = usage.in_long_rounds * 2 > usage.in_rounds;
        planner.is_ample = self.loads[0].is_ample || self.rounds.is_some_and(Rounds::are_long);
        let share = |time: &Span| in_seconds(*time) / seconds;
        let (loads, period) = (usage.in_turns.iter().map(share), (now - usage.since).to_duration());
        self.workers = planner.weigh(loads, share(&usage.in_sockets), period).to_vec();
        self.relief = policy::choose_relief(planner.loads(), self.relief);

        let Some((usage, seconds)) = self.gauging.take_after(policy::GAUGING, now) else { return };
        let (running, wanted) =
            (in_seconds(usage.running), in_seconds(usage.running + usage.waiting));
        let percent = |share: f64| (100.0 * share).round() as Percent;
        let withheld = (wanted - running) / wanted.max(f64::EPSILON);
        let of_cores = in_seconds(usage.used) / seconds / f64::from(self.cores);
        let of_node = Load {
            wanted: 0,
            is_flat_out: false,
            is_steady: policy::is_steady(
                self.loads[0].is_steady,
                usage.steady_requests as f64 / seconds,
            ),
            has_large_crowd: false,
            is_ample: policy::is_ample(
                self.loads[0].is_ample,
                usage.steady_requests as f64 / seconds,
            ),
            withheld: percent(withheld),
            node: percent(wanted / seconds),
            requests_per_s: (usage.requests as f64 / self.loads.len() as f64 / seconds) as u32,
        };
        let in_turns = Vec::from_iter(usage.in_turns.iter().copied().map(in_seconds));
        let shares = policy::share_out(wanted, running, &in_turns, self.width.into());
        self.loads = (shares.zip(&in_turns))
            .map(|(share, own)| Load {
                wanted: percent(share / seconds),
                is_flat_out: policy::is_flat_out(own / seconds, withheld, of_cores),
                ..of_node
            })
            .collect();
    }
}

fn in_seconds(span: Span) -> f64 {
    span.to_duration().as_secs_f64()
}

impl World {
    /// The daemon's thread for sockets does this between its rounds.
    pub(super) fn weigh_lanes(&mut self, node: NodeId) {
        let (now, crew) = (self.now, &mut self.daemon(node).crew);
        let before = crew.workers.clone();
        crew.weigh(now);
        if before != crew.workers {
            self.count("lanes moved between threads");
            (0..self.shape.lanes).for_each(|lane| self.call_lane(Endpoint { node, lane }));
        }
    }
}
