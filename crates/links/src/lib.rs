//! The links between nodes, as one lane sees them: the frames that it sends and receives, who leads
//! each group, and how late each peer is. [`Peers`] holds all of that.
//!
//! Beside it, [`relay`] chooses the connection by which a driver sends a frame.

mod health;
mod lag;
mod links;
mod liveness;
pub mod relay;
mod routes;

use std::collections::BTreeMap;

use meridian_model::{Endpoint, GroupId, NodeId};
use meridian_protocol::Turn;
use meridian_protocol::ports::Effect;
use meridian_protocol::wire::{Fitness, LedgerMessage, Message, Time};
use meridian_time::{Monotonic, Span};
use rand::Rng;

use health::Health;
pub use health::{GroupsHealth, PeerLatency};
use links::Links;
use routes::Routes;
pub use routes::Sent;

/// All that a lane knows of other lanes, and its messages to and from them.
pub struct Peers {
    me: Endpoint,
    /// When each region was last pinged.
    region_pinged_at: BTreeMap<u16, Monotonic>,
    pub links: Links,
    pub routes: Routes,
    pub health: Health,
    /// Messages yet to be acted on, with their senders. Those from this lane skip the encoding.
    pub inbox: Vec<(Endpoint, Message)>,
    /// How many wallets each peer last said that it has memory for.
    pub wallets_of: BTreeMap<NodeId, u64>,
}

impl Peers {
    pub fn new(turn: &mut Turn) -> Self {
        Self {
            me: turn.config.me,
            wallets_of: BTreeMap::new(),
            region_pinged_at: BTreeMap::new(),
            links: Links::new(turn.rng.random::<u64>() | 1, turn.profile.silence),
            routes: Routes::new(&turn.config.topology),
            health: Health::default(),
            inbox: Vec::new(),
        }
    }

    pub fn begin_turn(&mut self, passed: Span) {
        self.links.begin_turn(passed);
        self.health.begin_turn(passed);
    }

    /// Sends the frames that this turn has filled, with `time` and `fitness` in their headers.
    pub fn end_turn(
        &mut self,
        turn: &mut Turn,
        time: Time,
        fitness: Fitness,
        effects: &mut Vec<Effect>,
    ) {
        self.links.end_idle_streams(turn.now);
        self.links.draw_nonces(turn.now, turn.counter());
        self.links.flush_nonces(turn.config.mark_id, effects);
        let (frames, bytes) =
            self.links.flush(turn.now, time, fitness, self.health.health_report, effects);
        turn.counters.frames_sent += frames;
        turn.counters.frame_bytes_sent += bytes;
    }

    #[inline(always)]
    pub fn send(&mut self, to: Endpoint, message: Message) {
        if to == self.me {
            self.inbox.push((to, message));
        } else {
            self.links.send(to, &message);
        }
    }

    /// For the commonest messages. One for this lane is built in the inbox, and one for another is never built at all.
    #[inline(always)]
    pub fn send_with(&mut self, to: Endpoint, message: impl FnOnce() -> Message) {
        if to == self.me {
            self.inbox.extend(std::iter::once_with(|| (to, message())));
        } else {
            self.links.send(to, &message());
        }
    }

    #[inline(always)]
    pub fn tell(&mut self, to: Endpoint, group: GroupId, message: LedgerMessage) {
        self.send(to, Message::Ledger { group, message });
    }
}
