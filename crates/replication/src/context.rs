//! The parts of its lane that a replica may use. Of ordering by time it sees only two plain facts.

use meridian_links::Peers;
use meridian_protocol::wire::Fitness;
use meridian_protocol::{Turn, timing};
use meridian_time::{ClockRefusal, Interval, Monotonic};

use crate::{Replication, StoreBacklog};

pub struct Context<'a> {
    pub turn: &'a mut Turn,
    pub peers: &'a mut Peers,
    pub replication: &'a mut Replication,
    /// This turn's reading, as it was judged.
    pub clock: Result<Interval, ClockRefusal>,
    /// When the clock last told the time.
    pub clock_well_at: Monotonic,
}

/// A [`Context`] that can only be read.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub turn: &'a Turn,
    pub peers: &'a Peers,
    pub replication: &'a Replication,
    pub clock: Result<Interval, ClockRefusal>,
    pub clock_well_at: Monotonic,
}

impl Context<'_> {
    #[inline]
    pub fn view(&self) -> View<'_> {
        let Self { clock, clock_well_at, .. } = *self;
        View {
            turn: self.turn,
            peers: self.peers,
            replication: self.replication,
            clock,
            clock_well_at,
        }
    }
}

impl View<'_> {
    pub fn fitness(self) -> Fitness {
        let at_best = if self.replication.is_unknown_to_a_peer(self.turn) {
            Fitness::Unknown
        } else {
            Fitness::Fit
        };
        self.own_fitness().min(at_best)
    }

    /// Whatever its peers know of it.
    pub fn own_fitness(self) -> Fitness {
        match self.replication.books {
            _ if self.replication.is_leaving || self.clock.is_err() => Fitness::Unfit,
            StoreBacklog::Current if !self.replication.is_catching_up(self.turn) => Fitness::Fit,
            _ => Fitness::Strained,
        }
    }

    /// Whether its groups would soon have no leader at all.
    pub fn cannot_serve(self) -> bool {
        self.replication.is_leaving || self.turn.now - self.clock_well_at > timing::CLOCK_GRACE
    }

    /// Or have one that not all others can reach.
    pub fn must_give_up_leads(self) -> bool {
        self.cannot_serve() || self.replication.is_unknown_to_a_peer(self.turn)
    }
}
