//! The parts of a lane that a replica needs, with a clock that has not joined unless a test sets it.

use meridian_links::Peers;
use meridian_protocol::Turn;
use meridian_protocol::ports::{Config, Effect, Reading};
use meridian_protocol::wire::Time;
use meridian_time::{ClockRefusal, Interval, Monotonic};

use crate::{Context, Replication, View};

pub struct Lane {
    pub turn: Turn,
    pub peers: Peers,
    pub replication: Replication,
    pub clock: Result<Interval, ClockRefusal>,
}

impl Lane {
    pub fn new(config: Config) -> Self {
        let mut turn = Turn::new(config);
        let (peers, clock) = (Peers::new(&mut turn), Err(ClockRefusal::Unsynchronised));
        Self { turn, peers, replication: Replication::default(), clock }
    }

    pub fn begin_turn(&mut self, reading: Reading) {
        let passed = self.turn.begin(reading);
        self.peers.begin_turn(passed);
    }

    pub fn end_turn(&mut self, effects: &mut Vec<Effect>) {
        if !self.turn.is_forked {
            let fitness = self.view().fitness();
            self.replication.end_turn(&mut self.turn, effects);
            self.peers.end_turn(&mut self.turn, Time::default(), fitness, effects);
        }
    }

    pub fn for_replica(&mut self) -> Context<'_> {
        let Self { turn, peers, replication, clock } = self;
        Context { turn, peers, replication, clock: *clock, clock_well_at: Monotonic::ZERO }
    }

    pub fn view(&self) -> View<'_> {
        let Self { turn, peers, replication, clock } = self;
        View { turn, peers, replication, clock: *clock, clock_well_at: Monotonic::ZERO }
    }
}
