//! What a replica offers to the mending of its book, which the engine's `group/mending.rs` describes.
//!
//! A voter that cannot read all of its archive votes as before. It only had better not lead.

use meridian_model::NodeId;
use meridian_protocol::timing;
use meridian_protocol::wire::{Fitness, LogEnd, ReplicaId, ReplicaMessage};
use meridian_time::Span;
use raft::GetEntriesContext;
use raft::eraftpb::Entry;

use super::{APPLY_BYTES, Replica};
use crate::{Context, View};

impl Replica {
    /// Whether a checkpoint at this entry could go on from our log.
    pub fn has_log_from(&self, entry: LogEnd) -> bool {
        let log = &self.raft.raft.raft_log;
        entry.index + 1 >= log.first_index() && log.match_term(entry.index, entry.term)
    }

    /// The next of the entries that we have applied, as many as suit a turn. The log must still have them.
    pub fn applied_after(&self, index: u64) -> Vec<Entry> {
        if index >= self.applied.index {
            return vec![];
        }
        let (log, context) = (&self.raft.raft.raft_log, GetEntriesContext::empty(false));
        let entries = log.slice(index + 1, self.applied.index + 1, 2 * APPLY_BYTES, context);
        entries.ok().filter(|_| !self.log().is_damaged.get()).unwrap_or_default()
    }

    /// To all voters, since any may lead next.
    pub fn tell_of_mending(&self, lane: &mut Context) {
        self.electorate().for_each(|it| self.tell(lane, it.node(), ReplicaMessage::Mending));
    }

    pub fn peer_is_mending(&mut self, lane: View, node: NodeId) {
        self.mending_peers.retain(|it| it.0 != node);
        self.mending_peers.push((node, lane.turn.now));
    }

    pub(super) fn is_mending(&self, lane: View, node: NodeId) -> bool {
        self.mending_peers.iter().any(|it| it.0 == node && lane.turn.now - it.1 < timing::STEADY)
    }

    /// The voter on `source`, if it can lead as well as we.
    pub fn successor_while_mending(&self, lane: View, source: NodeId) -> Option<ReplicaId> {
        let is_well =
            !lane.peers.is_sick(lane.turn, source) && self.compare_room(lane, source).is_ge();
        self.ready(lane, source, Fitness::Fit, Span::ZERO).filter(|_| is_well)
    }
}
