//! Whether any node knows more than our cluster file does.
//!
//! Hosts that are restored together have old files too, and the one node that was not restored may be
//! any. So a start that may be one of them hears from every active node. Once in a boot is enough,
//! for all of a lane's groups: what it has forgotten happened before that began.
//!
//! They may all have been restored, so it also hears from its masters, which remember the newest epoch.

use std::collections::{BTreeMap, BTreeSet};

use meridian_links::Peers;
use meridian_model::{Endpoint, GroupId, NodeId};
use meridian_protocol::wire::Message;
use meridian_protocol::{Turn, timing};
use meridian_time::Monotonic;

use super::Replication;

#[derive(Default)]
pub struct Census {
    ask_at: BTreeMap<Endpoint, Monotonic>,
    /// Of each lane's file when it last answered.
    epochs: BTreeMap<Endpoint, u32>,
    /// Replicas on nodes that our file does not list for them, as one that had parted from it may have.
    strays: BTreeSet<(GroupId, NodeId)>,
}

impl Replication {
    /// The active nodes that have not answered, or whose files are newer than ours.
    pub fn uncounted(&self, turn: &Turn, group: GroupId) -> impl Iterator<Item = Endpoint> {
        let ours = turn.config.topology.epoch;
        let active = self.epochs(turn, group).filter(|it| !turn.is_retired(it.0.node));
        active.filter(move |it| it.1.is_none_or(|epoch| epoch > ours)).map(|it| it.0)
    }

    /// Whether the masters have heard of a newer file than ours, or are yet to say.
    pub fn may_lack_the_newest_file(&self, turn: &Turn) -> bool {
        let ours = turn.config.topology.epoch;
        turn.rollback_evidence.newest_epoch.is_none_or(|it| it > ours)
    }

    /// Whether every census that goes by a file of `epoch` or a later one asks a node that has our file.
    /// It asks those that are active by that file, although they may have been retired since.
    pub fn has_spread_since(&self, turn: &Turn, group: GroupId, epoch: u32) -> bool {
        let topology = &turn.config.topology;
        let told = self.epochs(turn, group).filter(|it| it.1 == Some(topology.epoch));
        let told = Vec::from_iter(told.map(|it| it.0.node).chain([turn.config.me.node]));
        (epoch..=topology.epoch).all(|epoch| {
            told.iter().any(|&node| topology.nodes[usize::from(node)].is_active_in(epoch))
        })
    }

    /// What each other node has last said.
    fn epochs(&self, turn: &Turn, group: GroupId) -> impl Iterator<Item = (Endpoint, Option<u32>)> {
        let topology = &turn.config.topology;
        let others = (0..topology.nodes.len() as NodeId).filter(|&it| it != turn.config.me.node);
        let lanes = others.map(move |node| topology.endpoint(node, group));
        lanes.map(|it| (it, self.census.epochs.get(&it).copied()))
    }

    /// Only a retired node asks the retired too, for `has_spread_since`.
    pub fn take_census(&mut self, turn: &Turn, peers: &mut Peers, group: GroupId) {
        let is_asked = |node| !turn.is_retired(node) || turn.is_retired(turn.config.me.node);
        let differing =
            self.epochs(turn, group).filter(|it| it.1 != Some(turn.config.topology.epoch));
        for peer in Vec::from_iter(differing.map(|it| it.0).filter(|it| is_asked(it.node))) {
            let ask_at = self.census.ask_at.entry(peer).or_default();
            if turn.now >= *ask_at {
                *ask_at = turn.now + timing::LIVENESS_CHECK;
                peers.tell_spare(turn, peer, &Message::Census);
            }
        }
    }

    pub fn count_in(&mut self, turn: &Turn, peer: Endpoint, epoch: u32, groups: &[GroupId]) {
        self.census.epochs.insert(peer, epoch);
        let placement = &turn.config.topology.placement;
        let is_stray = |it: &&GroupId| placement[**it as usize].listed().all(|it| it != peer.node);
        self.census.strays.extend(groups.iter().filter(is_stray).map(|&group| (group, peer.node)));
    }

    /// The active nodes that have said that they have a replica, although they are not listed for it.
    pub fn strays(&self, turn: &Turn, group: GroupId) -> impl Iterator<Item = NodeId> {
        let nodes = self.census.strays.range((group, 0)..=(group, NodeId::MAX)).map(|it| it.1);
        nodes.filter(|&it| !turn.is_retired(it))
    }
}
