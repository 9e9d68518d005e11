//! Lanes: each is an engine with its inbox, and is turned by one thread at a time.
//!
//! A lane shares nothing with the others. Requests, frames and the log's reports go into its
//! [`inbox`]; [`driver`] turns its engine over them; [`callers`] carries the replies back.

mod bulk;
mod callers;
mod driver;
mod heard;
mod inbox;
mod latency;
mod payments;
mod world;

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicU8, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use meridian_api::{Spacing, pb};
use meridian_engine::{Input, ProvedPast, Standing, Status};
use meridian_model::{
    Endpoint, GroupId, NodeId, Overload, Refusal, Reply, Request, Sharding, Topology, WalletId,
};
use meridian_store::Book;
use meridian_time::Span;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::crew::Crew;
use crate::pace::SharedPeriod;
use callers::Callers;
pub use callers::{Outlet, Submission};
pub use driver::{Common, Driver};
use inbox::Inbox;
pub use latency::{BOUNDS_MICROS, Histogram, Latencies};
use payments::Payments;
pub use world::{Surroundings, World};

/// For the bounds on memory in front of the engine, which admission should leave unreached.
pub const FULL: Refusal = Overload::Full.refusal();

/// It is short beside the time that admission remembers, and long beside a round.
const FRONTS_TURN: Span = Span::from_millis(48);

/// What a lane tells of itself when asked.
#[derive(Clone, Debug)]
pub struct Report {
    pub status: Status,
    pub latencies: Latencies,
    pub turns: u64,
    pub farthest_region: Duration,
    /// The time spent in turns.
    pub busy: Duration,
    pub made_at: std::time::Instant,
}

/// Apart from its neighbours in memory, since other threads write to them.
#[derive(Default)]
#[repr(align(128))]
struct Lane {
    inbox: Inbox<Book>,
    /// What may still come before the lane must be woken. See `Engine::room_in_batch`. It is zero from
    /// before the lane looks in its inbox until the turn ends, so no request is overlooked.
    room_in_batch: AtomicIsize,
    /// As its engine last said.
    is_sick: AtomicBool,
    hears_a_majority: AtomicBool,
    standing: AtomicU8,
    /// The numbers of its newest batches for the log.
    written: AtomicU64,
    synced: AtomicU64,
    /// Absent until the engine has replayed its log.
    report: watch::Sender<Option<Arc<Report>>>,
    proved_past: Mutex<ProvedPast>,
}

/// Every thread reads it for every request, so it keeps off the cache line of its count of owners.
#[repr(align(128))]
pub struct Lanes {
    sharding: Sharding,
    /// By group. Nothing that picks one of our own lanes ever changes.
    lane_of: Vec<u16>,
    lanes: Vec<Lane>,
    crew: Arc<Crew>,
    relieved_batches: AtomicUsize,
    /// Requests refused before they reached an engine.
    pub shed: AtomicU64,
    pub refused_busy: AtomicU64,
    pub refused_floods: AtomicU64,
    pub period: SharedPeriod,
    pub payments: Payments,
    me: NodeId,
    /// The newest that the lanes have been given.
    pub topology: arc_swap::ArcSwap<Topology>,
    heard: heard::Heard,
}

impl Lanes {
    pub fn new(me: NodeId, topology: Arc<Topology>, crew: Arc<Crew>, period: SharedPeriod) -> Self {
        let count = topology.nodes[usize::from(me)].lanes;
        let lanes = (0..count).map(|_| Lane::default()).collect();
        Self {
            sharding: topology.sharding,
            lane_of: (0..topology.sharding.groups)
                .map(|it| topology.endpoint(me, it).lane)
                .collect(),
            lanes,
            crew,
            relieved_batches: AtomicUsize::new(0),
            shed: AtomicU64::new(0),
            refused_busy: AtomicU64::new(0),
            refused_floods: AtomicU64::new(0),
            period,
            payments: Payments::new(Instant::now()),
            me,
            topology: topology.into(),
            heard: Default::default(),
        }
    }

    pub fn count(&self) -> usize {
        self.lanes.len()
    }

    /// It stands for a lane until that has replayed its log.
    pub fn recall_past(&self, saved: ProvedPast) {
        self.lanes.iter().for_each(|lane| *lane.proved_past.lock() = saved);
    }

    /// The highest time that any of them knows to be past.
    pub fn proved_past(&self) -> ProvedPast {
        let proofs = self.lanes.iter().map(|lane| *lane.proved_past.lock());
        proofs.reduce(ProvedPast::beside).unwrap_or_default()
    }

    fn is_syncing(&self) -> bool {
        self.lanes.iter().any(|lane| lane.written.load(Relaxed) > lane.synced.load(Relaxed))
    }

    pub fn is_any_sick(&self) -> bool {
        self.lanes.iter().any(|lane| lane.is_sick.load(Relaxed))
    }

    pub fn are_best_avoided(&self) -> bool {
        let indexes = self.lanes.iter().map(|lane| usize::from(lane.standing.load(Relaxed)));
        Standing::is_best_avoided(indexes.map(|it| Standing::ALL[it]))
    }

    /// Whether it has groups, and hears a majority of none. One lane cannot tell: its only group may have stopped.
    pub fn is_cut_off(&self) -> bool {
        self.lanes.iter().any(|lane| lane.standing.load(Relaxed) == Standing::CutOff as u8)
            && !self.lanes.iter().any(|lane| lane.hears_a_majority.load(Relaxed))
    }

    /// What it returns says whether most of the group's nodes have been heard since.
    pub fn watch_nodes_of(&self, group: meridian_model::GroupId) -> impl Fn() -> bool {
        let topology = self.topology.load();
        let wanted = &topology.placement[group as usize].wanted;
        let (own, all) = (usize::from(wanted.contains(&self.me)), wanted.len());
        let heard = self.heard.watch(wanted);
        move || 2 * (own + heard()) > all
    }

    /// The usual round trip to it, or zero.
    pub fn farthest_region(&self) -> Duration {
        let all =
            self.lanes.iter().filter_map(|it| Some(it.report.borrow().as_ref()?.farthest_region));
        all.max().unwrap_or_default()
    }

    /// The share of a core that the busiest of them has lately used or waited for.
    pub fn cpu_wanted(&self) -> f64 {
        let wanted = (0..self.count()).map(|lane| self.crew.gauge.load(lane).wanted);
        f64::from(wanted.max().unwrap_or(0)) / 100.0
    }

    pub fn have_started(&self) -> bool {
        self.lanes.iter().all(|lane| lane.report.borrow().is_some())
    }

    /// A caller may name a group that does not exist. That goes to the first lane, whose engine rejects it.
    #[inline(always)]
    pub fn of_group(&self, group: GroupId) -> usize {
        self.lane_of.get(group as usize).map_or(0, |&lane| lane.into())
    }

    /// Any lane would do, but this one saves a hop whenever this node leads the group.
    pub fn of_request(&self, request: &Request) -> usize {
        match *request {
            Request::Scan { group, .. } => self.of_group(group),
            _ => self.of_wallet(request.first_wallet()),
        }
    }

    #[inline(always)]
    fn of_wallet(&self, wallet: Option<WalletId>) -> usize {
        wallet.map_or(0, |wallet| self.of_group(self.sharding.group_of(wallet)))
    }

    /// The lane that takes all of the next round's requests, while one thread turns them all or a crowd waits. Each group then gets one
    /// full message where it would get one from each lane. The lanes take turns, so that all know how much their leaders
    /// can take, and share what piles up behind one that has stopped.
    fn only_front(&self) -> Option<usize> {
        let gauge = &self.crew.gauge;
        let round_at = if gauge.has_crowd() {
            self.period.now()
        } else {
            let is_worthwhile = !self.period.uses_hands() && gauge.has_many_requests();
            self.period.next_round().filter(|_| is_worthwhile)?
        };
        Some((round_at.as_nanos() / FRONTS_TURN.as_nanos()) as usize % self.count())
    }

    /// For a batch, by each request's first wallet. It passes over a lane that has too much to do.
    pub fn dealer(&self) -> impl Fn(Option<WalletId>) -> usize {
        let only_front = self.only_front();
        let batch = || self.relieved_batches.fetch_add(1, Relaxed);
        let relief = self.crew.relief().map(|it| (it.lane, it.stand_in(batch())));
        move |wallet| {
            if let Some(lane) = only_front {
                return lane;
            }
            let own = self.of_wallet(wallet);
            relief.filter(|&(lane, _)| lane == own).map_or(own, |(_, stand_in)| stand_in)
        }
    }

    /// Notes a payer's batch, which may be a reason to keep rounds.
    pub fn note_batch(&self, spacing: &mut Spacing, batch: &pb::Batch) {
        if batch.items() > 0 && spacing.is_steady(batch.sent_micros, self.period.between_rounds()) {
            self.crew.gauge.count_steady(batch.items());
        }
    }

    /// Every request gets a reply, which is a refusal at once if the lane is full.
    pub fn submit(&self, lane: usize, submission: Submission) {
        let weight = submission.weight;
        // Bulk work comes in submissions of its own. It gains nothing by a longer period.
        if !submission.requests.first().is_some_and(Request::is_bulk) {
            self.crew.gauge.count_requests(weight, submission.arrivals);
            if submission.small.has_transfers()
                || submission.requests.iter().any(|it| matches!(it, Request::Transfer(_)))
            {
                self.payments.add(submission.requests(), submission.arrived);
            }
        }
        if let Err(submission) = self.lanes[lane].inbox.submit(submission) {
            let shed = submission.answer_all(Reply::Failed(FULL.into()));
            self.shed.fetch_add(shed as u64, Relaxed);
        }
        if self.lanes[lane].room_in_batch.fetch_sub(weight as isize, SeqCst) <= weight as isize {
            self.crew.summon([lane]);
        }
    }

    pub async fn ask(&self, request: Request) -> Reply {
        let lane = self.of_request(&request);
        let (submission, reply) = Submission::one(request);
        self.submit(lane, submission);
        reply.await.expect("a lane answers every request")
    }

    /// Returns false if the frame was dropped.
    pub fn frame(
        &self,
        from: Endpoint,
        lane: u16,
        frame: &[u8],
        is_under_newer_file: bool,
    ) -> bool {
        self.heard.note(from.node);
        let lane = usize::from(lane);
        let taken = self
            .lanes
            .get(lane)
            .is_some_and(|lane| lane.inbox.frame(from, frame, is_under_newer_file));
        self.crew.summon(taken.then_some(lane));
        taken
    }

    pub fn tell(&self, lane: usize, input: Input<Book>) {
        self.lanes[lane].inbox.tell(input);
        self.crew.summon([lane]);
    }

    /// A lane that does not answer in time gives its previous report, if it has one.
    pub async fn reports(&self, patience: Duration) -> Vec<Option<Arc<Report>>> {
        let deadline = tokio::time::Instant::now() + patience;
        let asked = self.lanes.iter().map(|lane| {
            let report = lane.report.subscribe();
            lane.inbox.want_status();
            report
        });
        let (asked, mut reports): (Vec<_>, _) = (asked.collect(), Vec::new());
        self.crew.summon(0..self.count());
        for mut report in asked {
            let _ = tokio::time::timeout_at(deadline, report.changed()).await;
            reports.push(report.borrow().clone());
        }
        reports
    }
}
