//! Replication and recovery. A [`Replica`](replica::Replica) is one member of one Raft group, and
//! [`Replication`] is what all replicas on a lane share. Neither knows what the entries mean.

mod census;
mod context;
pub mod replica;
mod unsynced;

use std::collections::BTreeMap;

use meridian_links::Peers;
use meridian_model::{GroupId, NodeId};
use meridian_protocol::ports::{Effect, Incarnations, LogBatch};
use meridian_protocol::wire::{Checksum, Message, NoCopy, ReplicaMessage};
use meridian_protocol::{Turn, timing};
use meridian_time::Monotonic;

use census::Census;
pub use context::{Context, View};
use unsynced::Unsynced;

/// How far the store has fallen behind. All but the first mean that a checkpoint or a sync is overdue too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoreBacklog {
    Current,
    /// The lane wants no more groups to lead.
    Behind,
    /// Its leaders will soon take no new work, so they hand over to peers that are fit.
    Overflowing,
    /// Its followers take no entries either.
    Stuck,
}

/// What the replicas of one lane share.
pub struct Replication {
    pub books: StoreBacklog,
    pub unsynced: Unsynced,
    /// Until then, one of its replicas counts as far behind its leader.
    catching_up_until: Monotonic,
    /// The node is about to stop.
    pub is_leaving: bool,
    /// Until then, some peer's cluster file is taken to lack this node.
    pub unknown_until: Monotonic,
    /// How often each group's copy here has been erased or found damaged.
    copies_lost: BTreeMap<GroupId, u64>,
    census: Census,
}

impl Default for Replication {
    fn default() -> Self {
        Self {
            books: StoreBacklog::Current,
            unsynced: Unsynced::default(),
            catching_up_until: Monotonic::ZERO,
            is_leaving: false,
            unknown_until: Monotonic::ZERO,
            copies_lost: BTreeMap::new(),
            census: Census::default(),
        }
    }
}

impl Replication {
    /// Hands this turn's writes to the driver.
    pub fn end_turn(&mut self, turn: &mut Turn, effects: &mut Vec<Effect>) {
        if !turn.batch.writes.is_empty() {
            self.unsynced.add(&turn.batch, turn.now);
            let next = LogBatch { number: turn.batch.number + 1, writes: vec![], sync: false };
            effects.push(Effect::Persist(std::mem::replace(&mut turn.batch, next)));
        }
    }

    /// See [`Report::life`](meridian_protocol::wire::Report::life).
    pub fn life_of(&self, peers: &Peers, group: GroupId) -> u64 {
        peers.links.boot().wrapping_add(self.copies_lost.get(&group).copied().unwrap_or(0))
    }

    pub fn end_life_of(&mut self, group: GroupId) {
        *self.copies_lost.entry(group).or_default() += 1;
    }

    pub fn no_copy(&self, turn: &Turn, peers: &Peers, group: GroupId, round: u64) -> NoCopy {
        let placement = turn.config.topology.placement.get(group as usize);
        let (wanted, epoch) = placement.map_or((vec![], 0), |it| (it.wanted.clone(), it.epoch));
        NoCopy { wanted, epoch, round, life: self.life_of(peers, group) }
    }

    /// A leader here could finish no transfer with a group that the peer leads.
    pub fn is_unknown_to_a_peer(&self, turn: &Turn) -> bool {
        turn.now < self.unknown_until
    }

    pub fn is_catching_up(&self, turn: &Turn) -> bool {
        turn.now < self.catching_up_until
    }

    /// Catching up fills the lane and the disk, for all its groups and not only the one.
    pub fn mark_catching_up(&mut self, turn: &Turn) {
        self.catching_up_until = turn.now + timing::LEADER_STICKINESS;
    }

    pub fn send_to_replica(
        &self,
        turn: &Turn,
        peers: &mut Peers,
        node: NodeId,
        group: GroupId,
        message: ReplicaMessage,
        incarnations: Incarnations,
    ) {
        self.send_with_checksum(turn, peers, node, group, message, (incarnations, None));
    }

    pub fn send_with_checksum(
        &self,
        turn: &Turn,
        peers: &mut Peers,
        node: NodeId,
        group: GroupId,
        message: ReplicaMessage,
        (incarnations, checksum): (Incarnations, Option<Checksum>),
    ) {
        match turn.endpoint(node, group) {
            Some(to) if to == turn.config.me || self.awaits_book(group) => {}
            Some(to) if peers.links.knows_boot(to) => {
                peers.send(to, Message::Replica { group, message, incarnations, checksum })
            }
            Some(to) => peers.links.greet(to, turn.now),
            None => {}
        }
    }
}
