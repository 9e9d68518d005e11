//! Whether any node knows more than our cluster file does.
//!
//! Hosts that are restored together have old files too, and the one node that was not restored may be
//! any. So a start that may be one of them hears from every active node. Once in a boot and era is enough,
//! for all of a lane's groups: what it has forgotten happened before those began.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{Endpoint, GroupId, NodeId};
use meridian_time::Monotonic;

use super::Lane;
use crate::timing;
use crate::wire::Message;

#[derive(Default)]
pub struct Census {
    ask_at: BTreeMap<Endpoint, Monotonic>,
    /// Of each lane's file when it last answered.
    epochs: BTreeMap<Endpoint, u32>,
    /// Replicas on nodes that our file does not list for them, as one that had parted from it may have.
    strays: BTreeSet<(GroupId, NodeId)>,
}

impl Lane {
    /// The active nodes that have not answered, or whose files are newer than ours.
    pub fn uncounted(&self, group: GroupId) -> impl Iterator<Item = Endpoint> {
        let ours = self.config.topology.epoch;
        self.epochs(group).filter(move |it| it.1.is_none_or(|epoch| epoch > ours)).map(|it| it.0)
    }

    /// Whether an active node that had joined by `epoch` has our file. Every census that goes by a file
    /// of that epoch or a later one asks that node.
    pub fn has_spread_since(&self, group: GroupId, epoch: u32) -> bool {
        let topology = &self.config.topology;
        let mut told = self.epochs(group).filter(|it| it.1 == Some(topology.epoch));
        told.any(|it| topology.nodes[usize::from(it.0.node)].joined <= epoch)
    }

    /// What each other active node has last said.
    fn epochs(&self, group: GroupId) -> impl Iterator<Item = (Endpoint, Option<u32>)> {
        let topology = &self.config.topology;
        let nodes = (0..).zip(&topology.nodes);
        let others = nodes.filter(|(node, it)| !it.retired && *node != self.config.me.node);
        let lanes = others.map(move |(node, _)| topology.endpoint(node, group));
        lanes.map(|it| (it, self.census.epochs.get(&it).copied()))
    }

    pub fn take_census(&mut self, group: GroupId) {
        let differing = self.epochs(group).filter(|it| it.1 != Some(self.config.topology.epoch));
        for peer in Vec::from_iter(differing.map(|it| it.0)) {
            let ask_at = self.census.ask_at.entry(peer).or_default();
            if self.now >= *ask_at {
                *ask_at = self.now + timing::ROLL_CALL;
                self.tell_spare(peer, &Message::Census);
            }
        }
    }

    pub fn count_in(&mut self, peer: Endpoint, epoch: u32, groups: &[GroupId]) {
        self.census.epochs.insert(peer, epoch);
        let placement = &self.config.topology.placement;
        let is_stray = |it: &&GroupId| placement[**it as usize].listed().all(|it| it != peer.node);
        self.census.strays.extend(groups.iter().filter(is_stray).map(|&group| (group, peer.node)));
    }

    /// The active nodes that have said that they have a replica, although they are not listed for it.
    pub fn strays(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        let nodes = self.census.strays.range((group, 0)..=(group, NodeId::MAX)).map(|it| it.1);
        nodes.filter(|&it| !self.is_retired(it))
    }

    #[inline]
    pub fn is_retired(&self, node: NodeId) -> bool {
        self.config.topology.nodes.get(usize::from(node)).is_some_and(|it| it.retired)
    }
}
