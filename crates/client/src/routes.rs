//! Which node to ask. Any node gives the right answer, so all of this is only about cost.

use std::sync::Arc;

use meridian_api::pb;
use meridian_model::{GroupId, NodeId, Topology, WalletId};

/// In a larger cluster a client keeps no idle connections to other regions.
const STANDBY_NODES_MAX: usize = 64;

/// What a request's best node depends on.
#[derive(Clone, Copy, Debug)]
pub struct Destination {
    pub group: GroupId,
    /// A read is stamped where it arrives, so a node nearby beats the leader far away.
    pub nearby: bool,
}

#[derive(Clone)]
pub struct Routes {
    topology: Arc<Topology>,
    region: Option<u16>,
    /// These two go on from the topology as nodes are added and retired.
    epoch: u32,
    regions: Vec<u16>,
    /// Nodes that are not retired: all of them, and those of `region`.
    active: Vec<NodeId>,
    local: Vec<NodeId>,
    /// Each group's leader and the term in which it was reported. At first, the preferred one.
    leaders: Vec<(NodeId, u64)>,
    /// Most of the groups that the caller's region should lead are led elsewhere. It is probably cut
    /// off then, and its nodes may still answer the caller but can read nothing.
    is_region_lost: bool,
}

impl Routes {
    pub fn new(topology: Arc<Topology>, region: Option<u16>) -> Self {
        let nodes = || (0..).zip(&topology.nodes).filter(|(_, node)| !node.retired);
        let local = nodes().filter(|(_, node)| Some(node.region) == region);
        Self {
            active: nodes().map(|(id, _)| id).collect(),
            local: local.map(|(id, _)| id).collect(),
            leaders: topology.placement.iter().map(|group| (group.wanted[0], 0)).collect(),
            is_region_lost: false,
            region,
            epoch: topology.epoch,
            regions: topology.nodes.iter().map(|node| node.region).collect(),
            topology,
        }
    }

    pub fn nodes(&self) -> usize {
        self.regions.len()
    }

    pub fn groups(&self) -> u32 {
        self.topology.sharding.groups
    }

    pub fn region_count(&self) -> u32 {
        self.topology.regions
    }

    pub fn active(&self) -> &[NodeId] {
        &self.active
    }

    /// The nodes of the caller's region, or all if it named none.
    fn nearest(&self) -> &[NodeId] {
        if self.local.is_empty() { &self.active } else { &self.local }
    }

    /// Those that are worth a connection in advance. If the caller's region is lost, all the others are needed at once.
    pub fn likeliest(&self) -> &[NodeId] {
        if self.active.len() <= STANDBY_NODES_MAX { &self.active } else { self.nearest() }
    }

    /// Whether the caller has named a region, and `node` is in another.
    pub fn is_far(&self, node: NodeId) -> bool {
        self.region.is_some() && !self.is_local(node)
    }

    pub fn to_write(&self, owner: WalletId) -> Destination {
        Destination { group: self.topology.sharding.group_of(owner), nearby: false }
    }

    pub fn to_read(&self, wallet: WalletId) -> Destination {
        Destination { nearby: true, ..self.to_write(wallet) }
    }

    /// The best node that is `usable`: the leader, then another replica, which may be about to
    /// lead, then anyone. Different groups fall back on different nodes.
    #[inline]
    pub fn pick(&self, to: Destination, mut usable: impl FnMut(NodeId) -> bool) -> Option<NodeId> {
        let group = to.group as usize;
        let replicas = || {
            let wanted = self.topology.succession(to.group);
            let wanted = wanted.filter(|&node| self.is_active(node));
            std::iter::once(self.leaders[group].0).chain(wanted)
        };
        if to.nearby && !self.local.is_empty() && !self.is_region_lost {
            let is_local = |node: &NodeId| self.is_local(*node);
            let mut local = replicas().filter(is_local).chain(rotated(&self.local, group));
            if let Some(node) = local.find(|&node| usable(node)) {
                return Some(node);
            }
        }
        // Nearly every item ends here, and the order of the others takes several divisions.
        if usable(self.leaders[group].0) {
            return Some(self.leaders[group].0);
        }
        replicas().skip(1).chain(rotated(&self.active, group)).find(|&node| usable(node))
    }

    /// For when no node is usable: each `round` tries another.
    pub fn last_resort(&self, to: Destination, round: u32) -> NodeId {
        self.active[(to.group as usize + round as usize) % self.active.len()]
    }

    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// Takes over a later list of nodes, which has some that are active.
    pub fn follow(&mut self, members: &pb::Members) {
        if members.epoch <= self.epoch {
            return;
        }
        let nodes = || (0..NodeId::MAX).zip(&members.nodes);
        self.regions.extend(nodes().skip(self.nodes()).map(|(_, node)| node.region as u16));
        self.active = nodes().filter(|(_, node)| !node.retired).map(|(id, _)| id).collect();
        self.local = self.active.iter().copied().filter(|&node| self.is_local(node)).collect();
        self.epoch = members.epoch;
        // If a retired node still leads, the next hint will say so.
        for group in 0..self.leaders.len() {
            if !self.is_active(self.leaders[group].0) {
                self.leaders[group].0 = self.active[group % self.active.len()];
            }
        }
    }

    fn is_active(&self, node: NodeId) -> bool {
        self.active.binary_search(&node).is_ok()
    }

    /// Groups and nodes that this client has not heard of are ignored. Returns how many leaders that
    /// it had been told of have been replaced.
    pub fn learn(&mut self, hints: &pb::RoutesReply) -> usize {
        let (nodes, mut replaced) = (self.nodes(), 0);
        for ((&group, &leader), &term) in hints.groups.iter().zip(&hints.leaders).zip(&hints.terms)
        {
            if let Some(known) = self.leaders.get_mut(group as usize)
                && (leader as usize) < nodes
                && term >= known.1
            {
                replaced += usize::from(known.1 > 0 && known.0 != leader as NodeId);
                *known = (leader as NodeId, term);
            }
        }
        let groups = self.topology.placement.iter().zip(&self.leaders);
        let ours = groups.filter(|(group, _)| self.is_local(group.wanted[0]));
        let away = ours.map(|(_, &(leader, _))| if self.is_local(leader) { -1 } else { 1 });
        self.is_region_lost = away.sum::<i32>() > 0;
        replaced
    }

    fn is_local(&self, node: NodeId) -> bool {
        Some(self.regions[usize::from(node)]) == self.region
    }
}

fn rotated(nodes: &[NodeId], by: usize) -> impl Iterator<Item = NodeId> {
    (0..nodes.len()).map(move |index| nodes[(index + by) % nodes.len()])
}
