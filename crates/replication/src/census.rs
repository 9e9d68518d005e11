//! Whether any node knows more than our cluster file does.
//!
//! Hosts that are restored together have old files too, and the one node that was not restored may be
//! any. So a start that may be one of them asks every active node. Once in a boot is enough,
//! for all of a lane's groups: what it has forgotten happened before that began.
//!
//! Masters remember the newest epoch that any node of their region has had. So it may do without a node whose masters
//! know of no newer file, and without no other: see `models/unheard.pml`. A lone master is not gone by.
//!
//! Masters can lose their disks too. So it does without fewer than a third of the machines, and no group moves by a file
//! until about five sixths have saved it. At least half must then have been restored to fool it: see `models/census.pml`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use meridian_links::Peers;
use meridian_model::{Endpoint, GroupId, NodeId, NodeInfo};
use meridian_protocol::Turn;
use meridian_protocol::wire::Message;
use meridian_time::Monotonic;

use super::Replication;

/// At a cold start every node asks every other, so in a larger cluster a question is repeated less often.
const QUESTIONS_PER_ROUND: usize = 100;

#[derive(Default)]
pub struct Census {
    ask_at: BTreeMap<Endpoint, Monotonic>,
    /// Of each lane's file when it last answered.
    epochs: BTreeMap<Endpoint, u32>,
    /// What each lane has said that its masters remember.
    remembered: BTreeMap<Endpoint, Option<u32>>,
    /// The boot of each lane that has asked us, and our last round of questions to the masters when it first did.
    askers: BTreeMap<Endpoint, (u64, u64)>,
    /// Replicas on nodes that our file does not list for them, as one that had parted from it may have.
    strays: BTreeSet<(GroupId, NodeId)>,
}

/// Of so many machines, how many a census does without.
fn missed_max(machines: usize) -> usize {
    machines.saturating_sub(1) / 3
}

/// Of so many machines, how many may lack a file that a group moves by.
fn untold_max(machines: usize) -> usize {
    (machines / 2 - missed_max(machines)).max(1)
}

fn count_machines<'a>(nodes: impl Iterator<Item = &'a NodeInfo>) -> usize {
    BTreeSet::from_iter(nodes.map(|it| it.machine)).len()
}

impl Replication {
    /// The active nodes whose files are newer than ours, and those that have not answered unless we can do without them.
    pub fn uncounted(&self, turn: &Turn, group: GroupId) -> impl Iterator<Item = Endpoint> {
        let (ours, is_short) = (turn.config.topology.epoch, !self.has_heard_enough(turn, group));
        let active = self.epochs(turn, group).filter(|it| !turn.is_retired(it.0.node));
        active.filter(move |it| it.1.map_or(is_short, |epoch| epoch > ours)).map(|it| it.0)
    }

    fn has_heard_enough(&self, turn: &Turn, group: GroupId) -> bool {
        self.uncleared_regions(turn, group).is_some_and(|it| it.is_empty())
    }

    /// Those with a silent node for which their masters have yet to speak. None while too many are silent for that to help.
    fn uncleared_regions(&self, turn: &Turn, group: GroupId) -> Option<BTreeSet<u16>> {
        let nodes = &turn.config.topology.nodes;
        let silent = self.epochs(turn, group).filter(|it| it.1.is_none());
        let silent = silent.map(|it| &nodes[usize::from(it.0.node)]);
        let silent = Vec::from_iter(silent.filter(|it| !it.retired));
        let mut regions = BTreeSet::from_iter(silent.iter().map(|it| it.region));
        let are_few = count_machines(silent.into_iter())
            <= missed_max(count_machines(nodes.iter().filter(|it| !it.retired)));
        are_few.then(|| {
            regions.retain(|&it| !self.do_masters_clear(turn, it));
            regions
        })
    }

    /// Whether the masters of that region speak for its silent nodes. If our own know more, we wait for that anyway.
    fn do_masters_clear(&self, turn: &Turn, region: u16) -> bool {
        let is_there = |node| turn.region_of(node) == Some(region);
        let said = self.census.remembered.iter().filter(|it| is_there(it.0.node));
        is_there(turn.config.me.node) && turn.rollback_evidence.masters_remember
            || said.filter_map(|it| *it.1).max().is_some_and(|it| it <= turn.config.topology.epoch)
    }

    /// Whether enough nodes have said that they have the file at the end of `epochs`. A census goes by its own file, so
    /// that must hold of each earlier file's machines. One that has been retired since counts as restored if it runs.
    pub fn has_spread(&self, turn: &Turn, group: GroupId, epochs: Range<u32>) -> bool {
        let nodes = &turn.config.topology.nodes;
        let untold = self.epochs(turn, group).filter(|it| it.1 < Some(epochs.end));
        let untold = untold.map(|it| &nodes[usize::from(it.0.node)]).filter(|it| !it.retired);
        let untold = Vec::from_iter(untold);
        let changes = nodes.iter().flat_map(|it| [Some(it.joined), it.retired_in]).flatten();
        let files =
            BTreeSet::from_iter(changes.filter(|it| epochs.contains(it)).chain([epochs.start]));
        files.into_iter().all(|epoch| {
            let all = count_machines(nodes.iter().filter(|it| it.is_active_in(epoch)));
            count_machines(untold.iter().copied().filter(|it| it.is_active_in(epoch)))
                <= untold_max(all)
        })
    }

    /// Whether the masters have heard of a newer file than ours, or are yet to say.
    pub fn may_lack_the_newest_file(&self, turn: &Turn) -> bool {
        let ours = turn.config.topology.epoch;
        turn.rollback_evidence.newest_epoch.is_none_or(|it| it > ours)
    }

    /// What each other node has last said.
    fn epochs(&self, turn: &Turn, group: GroupId) -> impl Iterator<Item = (Endpoint, Option<u32>)> {
        let topology = &turn.config.topology;
        let others = (0..topology.nodes.len() as NodeId).filter(|&it| it != turn.config.me.node);
        let lanes = others.map(move |node| topology.endpoint(node, group));
        lanes.map(|it| (it, self.census.epochs.get(&it).copied()))
    }

    pub fn take_census(&mut self, turn: &Turn, peers: &mut Peers, group: GroupId) {
        let is_asked = |node| !turn.is_retired(node);
        let topology = &turn.config.topology;
        let uncleared = self.uncleared_regions(turn, group).unwrap_or_default();
        let owes_masters = |peer: Endpoint| {
            turn.region_of(peer.node).is_some_and(|it| uncleared.contains(&it))
                && !self.census.remembered.contains_key(&peer)
        };
        let differing = self
            .epochs(turn, group)
            .filter(|it| it.1 != Some(topology.epoch) || owes_masters(it.0));
        let rounds = turn.config.topology.nodes.len().div_ceil(QUESTIONS_PER_ROUND);
        for peer in Vec::from_iter(differing.map(|it| it.0).filter(|it| is_asked(it.node))) {
            let ask_at = self.census.ask_at.entry(peer).or_default();
            if turn.now >= *ask_at {
                *ask_at = turn.now + turn.config.limits.census_gap() * rounds as i64;
                peers.tell_spare(turn, peer, &Message::Census);
            }
        }
    }

    /// `groups` are those that this lane has replicas of. What the masters said before the asker's start may be
    /// older than the file that it lacks, so it must ask again until they have answered us anew.
    pub fn answer_census(
        &mut self,
        turn: &Turn,
        peers: &mut Peers,
        to: Endpoint,
        groups: Vec<GroupId>,
    ) {
        let (topology, evidence) = (&turn.config.topology, turn.rollback_evidence);
        let asked = (peers.links.boot_of(to), evidence.round_asked);
        let first = self.census.askers.entry(to).or_insert(asked);
        if first.0 != asked.0 {
            *first = asked;
        }
        let is_fresh = evidence.round_answered > first.1 || !evidence.masters_remember;
        if let Some(epoch) = evidence.newest_epoch.filter(|_| is_fresh) {
            peers.send(
                to,
                Message::MastersHeard { epoch: evidence.masters_remember.then_some(epoch) },
            );
        }
        peers.send(to, Message::Counted { epoch: topology.epoch, groups });
    }

    pub fn count_masters_of(&mut self, peer: Endpoint, epoch: Option<u32>) {
        self.census.remembered.insert(peer, epoch);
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
