//! A lane's turn: collect, read the clock, turn the engine, and carry out its effects.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use meridian_engine::{
    Config, Effect, Engine, Input, LogBatch, ProvedPast, Rounds, Status, Stored,
};
use meridian_model::Endpoint;
use meridian_store::{Book, Disk, Log, Store};
use meridian_timekeeper::generation;

use super::bulk::BulkShare;
use super::inbox::Mail;
use super::{Callers, Lanes, Report, World};
use crate::crew::Work;
use crate::nonces::{LaneTokens, TokenFile};
use crate::pace::Replies;
use crate::peers::{Haste, Outgoing};

/// An engine's wait is measured on a counter that may jump, so it is never trusted for long.
const WAIT_MAX: Duration = Duration::from_millis(100);
/// A turn this long is seen by clients, and soon by the followers' election timers.
const SLOW_TURN: Duration = Duration::from_millis(100);
/// Held frames that are due within this leave now, and so save a turn.
const RIDE_EARLY: Duration = Duration::from_micros(50);

/// What the lanes of a node share.
#[derive(Clone)]
pub struct Common {
    pub lanes: Arc<Lanes>,
    pub store: Store,
    pub world: Arc<dyn World>,
    pub past: ProvedPast,
    pub nonces: Option<Arc<TokenFile>>,
}

pub struct Driver {
    me: Endpoint,
    node: Common,
    engine: Engine<Disk>,
    log: Log,
    mail: Mail<Book>,
    effects: Vec<Effect>,
    outgoing: Vec<Outgoing>,
    callers: Callers,
    bulk: BulkShare,
    nonces: LaneTokens,
    /// What waits for the end of the crew's round.
    batches: Vec<LogBatch>,
    has_replied: bool,
    /// The threads that serve callers have replies for which they have not been woken.
    has_unrung_replies: bool,
    /// When the frames that wait for a ride must leave without one.
    held_until: Option<Instant>,
    turns: u64,
    busy: Duration,
}

impl Work for Driver {
    fn turn(&mut self, began: Instant) -> Instant {
        let lanes = self.node.lanes.clone();
        let lane = &lanes.lanes[usize::from(self.me.lane)];
        self.read_in_bulk();
        lane.room_in_batch.store(0, SeqCst);
        let has_more = lane.inbox.collect(&mut self.mail);
        // Rule 1 needs a reading taken after these requests and frames arrived.
        let (read_at, reading) = self.node.world.read(lanes.crew.gauge.load(self.me.lane.into()));
        let now = (read_at, reading.counter);
        self.engine.set_rollback_evidence(self.node.world.rollback_evidence());
        let requests =
            self.mail.submissions.drain(..).map(|it| Input::Requests(self.callers.admit(it, now)));
        let mut effects = std::mem::take(&mut self.effects);
        let inputs = self.mail.inputs.drain(..).chain(self.mail.frames.drain()).chain(requests);
        // A turn can hand a checkpoint to the store, so it must take no mail from after a restore.
        generation::check();
        let wait = self.engine.turn(reading, inputs, &mut effects);
        // It also asks the disk what is ready. So a copy from within it may have logged another entry than its original.
        if !effects.is_empty() {
            generation::check();
        }
        lane.room_in_batch.store(self.engine.room_in_batch() as isize, SeqCst);
        lane.is_sick.store(self.engine.is_sick(), Relaxed);
        lane.hears_a_majority.store(self.engine.hears_a_majority(), Relaxed);
        lane.standing.store(self.engine.standing() as u8, Relaxed);
        let rounds = self.engine.rounds();
        lanes.period.set(self.engine.period(), rounds, read_at);

        if let Some(mut proof) = lane.proved_past.try_lock() {
            *proof = proof.followed_by(self.engine.proved_past());
        }

        let turned = Instant::now();
        effects.drain(..).for_each(|effect| self.perform(effect, rounds, turned));
        self.effects = effects;
        self.send(rounds, began);
        self.outgoing.drain(..).for_each(|sent| self.engine.recycle(sent.frame));
        if self.mail.status_wanted || self.turns == 0 {
            let (status, latencies) = (self.status(), self.callers.latencies);
            let report = Report {
                status,
                latencies,
                turns: self.turns,
                busy: self.busy,
                farthest_region: self.engine.farthest_region().to_duration(),
                made_at: turned,
            };
            lane.report.send_replace(Some(Arc::new(report)));
        }

        let took = began.elapsed();
        if took > SLOW_TURN {
            tracing::warn!(lane = self.me.lane, ?took, "a slow turn");
        }
        self.turns += 1;
        self.busy += took;
        let due = if has_more { began } else { began + wait.to_duration().min(WAIT_MAX) };
        let due = due.min(self.held_until.unwrap_or(due));
        if self.engine.has_bulk_reads() { due.min(self.bulk.ready_at.max(began)) } else { due }
    }

    /// The log and the clients' threads start on what they are given at once. So they are given all
    /// the round's work together, which then shares a sync and a packet.
    fn flush(&mut self) {
        let patience = self.engine.sync_wait().to_duration();
        self.batches.drain(..).for_each(|batch| self.log.persist_in_company(batch, patience));
        let has_replied = std::mem::take(&mut self.has_replied);
        if has_replied {
            self.callers.end_turn();
        }
        if has_replied || self.has_unrung_replies {
            let may_wait = self.node.lanes.crew.gauge.has_many_requests();
            let replies = Replies { are_new: has_replied, are_last: !self.engine.owes_replies() };
            self.has_unrung_replies = !self.node.lanes.period.ring_for(replies, may_wait);
        }
    }
}

impl Driver {
    pub fn new(node: Common, config: Config, stored: Vec<Stored<Book>>) -> Self {
        let (me, lanes, world) = (config.me, node.lanes.clone(), node.world.clone());
        let mut engine = Engine::new(config, node.store.disk(), stored);
        engine.recall_past(node.past);
        let nonces = LaneTokens::new(node.nonces.clone(), me.lane, |it| engine.restore_nonces(it));
        Self {
            me,
            nonces,
            log: node.store.log(move |batch| {
                world.synced();
                lanes.lanes[usize::from(me.lane)].synced.store(batch, Relaxed);
                lanes.tell(me.lane.into(), Input::Persisted { batch });
            }),
            engine,
            node,
            mail: Mail::default(),
            effects: Vec::new(),
            outgoing: Vec::new(),
            callers: Callers::default(),
            bulk: BulkShare { ready_at: Instant::now() },
            batches: Vec::new(),
            has_replied: false,
            has_unrung_replies: false,
            held_until: None,
            turns: 0,
            busy: Duration::ZERO,
        }
    }

    pub fn status(&self) -> Status {
        self.engine.status()
    }

    /// For as long as their share of the lane's time lasts.
    fn read_in_bulk(&mut self) {
        while self.engine.has_bulk_reads()
            && let began = Instant::now()
            && self.bulk.ready_at <= began
            && let Some(to_come) = self.engine.read_in_bulk()
        {
            let took = began.elapsed();
            self.bulk.spend(began, took + to_come.to_duration());
            self.node.lanes.crew.gauge.discount(took);
        }
    }

    fn send(&mut self, rounds: Option<Rounds>, now: Instant) {
        self.node.world.send(self.me.lane, &mut self.outgoing);
        if self.held_until.take_if(|at| *at <= now + RIDE_EARLY).is_some() {
            self.node.world.send_held();
        } else if let Some(rounds) =
            rounds.filter(|_| self.outgoing.iter().any(|it| it.haste.may_wait))
        {
            self.held_until.get_or_insert(now + rounds.wait_for_ride().to_duration());
        }
    }

    fn perform(&mut self, effect: Effect, rounds: Option<Rounds>, now: Instant) {
        match effect {
            Effect::Reply { ticket, reply } => {
                self.has_replied = true;
                self.callers.reply(ticket, reply, now);
            }
            Effect::Replies(replies) => {
                self.has_replied = true;
                self.callers.reply_to_all(&replies, now);
                self.engine.recycle_replies(replies);
            }
            Effect::Send { to, frame, .. } if to.node == self.me.node => {
                if !self.node.lanes.frame(self.me, to.lane, &frame, false) {
                    self.node.world.count_drop();
                }
                self.engine.recycle(frame);
            }
            Effect::Send { to, frame, direct, hurries, ride } => {
                let is_syncing = || self.node.lanes.is_syncing();
                let may_wait = rounds.is_some_and(|it| it.has_ride(ride, is_syncing));
                self.outgoing.push(Outgoing {
                    to,
                    frame,
                    direct,
                    haste: Haste { hurries, may_wait },
                })
            }
            Effect::Persist(batch) => {
                self.node.lanes.lanes[usize::from(self.me.lane)]
                    .written
                    .store(batch.number, Relaxed);
                self.batches.push(batch)
            }
            Effect::Keep(nonces) => self.nonces.keep(nonces),
            Effect::Forked => crate::forked::start_again(&self.node.store),
            Effect::Fetch { group, from } => {
                let (lanes, lane) = (self.node.lanes.clone(), self.me.lane.into());
                let tell = move |book| lanes.tell(lane, Input::Fetched { group, book });
                self.node.world.fetch(group, from, Box::new(tell));
            }
            Effect::Resync => self.node.world.resync_clock(),
            Effect::CheckClock => self.node.world.check_clock(),
            Effect::Quarantined { group, damage } => tracing::error!(
                group,
                damage = damage.name(),
                "a damaged replica is out of service. Its files are kept until peers have repaired \
                 it, which takes a sound majority of the group"
            ),
            Effect::Note(note) => {
                tracing::info!(group = note.group, term = note.term, "{}", note.what)
            }
        }
    }
}
