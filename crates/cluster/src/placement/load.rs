//! A tally of the groups on each node and lane, compared in proportion to the nodes' weights.
//! The arithmetic is in integers so that every machine gets the same answer.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{Endpoint, GroupId, NodeId};

use crate::Node;

/// A load divided by a weight, in fixed point.
type Share = i64;

struct Tally {
    weight: i64,
    groups: BTreeSet<GroupId>,
    /// In ordinary groups: on each lane, and on all.
    lanes: Vec<i64>,
    total: i64,
}

pub(super) struct Load {
    tallies: Vec<Tally>,
    /// The groups that count as more than one, and by how many.
    extra: BTreeMap<GroupId, u16>,
}

impl Tally {
    fn share(&self, extra_halves: i64) -> Share {
        ((2 * self.total + extra_halves) << 32) / self.weight
    }
}

impl Load {
    pub fn new(nodes: &[Node]) -> Self {
        let tally = |node: &Node| Tally {
            weight: node.weight.into(),
            groups: BTreeSet::new(),
            total: 0,
            lanes: vec![0; node.lanes.into()],
        };
        Self { tallies: nodes.iter().map(tally).collect(), extra: BTreeMap::new() }
    }

    fn of(&self, node: NodeId) -> &Tally {
        &self.tallies[usize::from(node)]
    }

    fn size(&self, group: GroupId) -> i64 {
        1 + self.extra.get(&group).map_or(0, |&extra| i64::from(extra))
    }

    /// The group must be on no node meanwhile.
    pub fn set_extra(&mut self, group: GroupId, extra: u16) {
        self.extra.insert(group, extra);
    }

    pub fn add(&mut self, at: Endpoint, group: GroupId) {
        let (size, tally) = (self.size(group), &mut self.tallies[usize::from(at.node)]);
        if tally.groups.insert(group) {
            tally.lanes[usize::from(at.lane)] += size;
            tally.total += size;
        }
    }

    pub fn remove(&mut self, at: Endpoint, group: GroupId) {
        let (size, tally) = (self.size(group), &mut self.tallies[usize::from(at.node)]);
        if tally.groups.remove(&group) {
            tally.lanes[usize::from(at.lane)] -= size;
            tally.total -= size;
        }
    }

    pub fn evens_out(&self, group: GroupId, from: NodeId, to: NodeId) -> bool {
        self.of(from).share(-self.size(group)) > self.of(to).share(self.size(group))
    }

    pub fn groups_of(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        self.of(node).groups.iter().copied()
    }

    pub fn on_lane(&self, at: Endpoint) -> i64 {
        self.of(at.node).lanes[usize::from(at.lane)]
    }

    /// Half-way to one more group, as in Sainte-Laguë apportionment, which favours neither large
    /// nodes nor small ones.
    pub fn share_if_added(&self, node: NodeId) -> Share {
        self.of(node).share(1)
    }

    pub fn share_if_removed(&self, node: NodeId) -> Share {
        self.of(node).share(-1)
    }

    /// A lane's lead over its node's emptiest lane counts too, or a node that is dealt every n-th
    /// group could find them all on a few of its lanes.
    pub fn cost_of_adding(&self, at: Endpoint) -> Share {
        let tally = self.of(at.node);
        let emptiest = tally.lanes.iter().min().expect("a node has a lane");
        tally.share(1 + 2 * (self.on_lane(at) - emptiest))
    }
}
