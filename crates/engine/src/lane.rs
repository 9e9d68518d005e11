//! The parts that all of a lane's groups and its front share, and what each may borrow of the others.

use std::collections::BTreeMap;

use meridian_links::Peers;
use meridian_model::{GroupId, Replies};
use meridian_ordering::TimeOrder;
use meridian_protocol::ports::{Config, Damage, Effect, Reading};
use meridian_protocol::wire::Query;
use meridian_protocol::{Caller, Turn};
use meridian_replication::{Replication, View};
use meridian_time::{Monotonic, Timestamp};

pub struct Quarantined {
    pub damage: Damage,
    /// When to say that no repair has begun, if that is still to be said.
    pub overdue_at: Option<Monotonic>,
}

pub struct Lane {
    pub turn: Turn,
    pub peers: Peers,
    pub order: TimeOrder,
    pub replication: Replication,
    /// What the books have yet to save. When it grows far past its limit, leaders take no new work.
    pub unsaved_bytes: u64,
    /// The memory that this takes. It rises as entries are applied, and falls only at a tick.
    pub history_bytes: u64,
    /// The groups whose replica here was damaged, and which are not yet whole again.
    pub quarantined: BTreeMap<GroupId, Quarantined>,
    /// Pages that the safe time has just reached, on their way from their leaders to the bulk reads.
    pub safe_scans: Vec<(Caller, GroupId, Timestamp, Query)>,
    /// The usual ones of this turn.
    pub replies: Replies,
}

impl Lane {
    pub fn new(config: Config) -> Self {
        let mut turn = Turn::new(config);
        Self {
            peers: Peers::new(&mut turn),
            turn,
            order: TimeOrder::default(),
            replication: Replication::default(),
            unsaved_bytes: 0,
            history_bytes: 0,
            safe_scans: vec![],
            replies: Replies::default(),
            quarantined: BTreeMap::new(),
        }
    }

    pub fn is_fenced(&self) -> bool {
        self.turn.rollback_evidence.fences(self.turn.config.topology.epoch, self.turn.counter())
    }

    pub fn begin_turn(&mut self, mut reading: Reading) {
        let passed = self.turn.begin(reading);
        if self.is_fenced() {
            reading.interval = Err(meridian_time::ClockRefusal::Unsynchronised);
        }
        self.peers.begin_turn(passed);
        self.order.begin_turn(&mut self.turn, &self.peers, reading);
        self.turn.batching.begin_turn(self.turn.now, self.order.clock, reading.load);
    }

    pub fn end_turn(&mut self, effects: &mut Vec<Effect>) {
        if self.turn.is_forked {
            return effects.push(Effect::Forked);
        }
        self.replication.end_turn(&mut self.turn, effects);
        let (time, fitness) = (self.order.time_to_tell(&self.turn), self.view().fitness());
        self.peers.end_turn(&mut self.turn, time, fitness, effects);
        effects.append(&mut self.turn.effects);
        if !self.replies.is_empty() {
            effects.push(Effect::Replies(std::mem::take(&mut self.replies)));
        }
    }

    #[inline]
    pub fn for_leader(&mut self) -> meridian_commit::Context<'_> {
        let disk_wait = self.replication.disk_wait(&self.turn);
        let Self { unsaved_bytes, history_bytes, .. } = *self;
        let Self { turn, peers, order, safe_scans, .. } = self;
        meridian_commit::Context {
            turn,
            peers,
            order,
            unsaved_bytes,
            history_bytes,
            disk_wait,
            safe_scans,
        }
    }

    #[inline]
    pub fn for_replica(&mut self) -> meridian_replication::Context<'_> {
        let TimeOrder { clock, clock_well_at, .. } = self.order;
        let Self { turn, peers, replication, .. } = self;
        meridian_replication::Context { turn, peers, replication, clock, clock_well_at }
    }

    /// What a replica may read.
    #[inline]
    pub fn view(&self) -> View<'_> {
        let TimeOrder { clock, clock_well_at, .. } = self.order;
        let Self { turn, peers, replication, .. } = self;
        View { turn, peers, replication, clock, clock_well_at }
    }
}
