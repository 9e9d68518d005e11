//! Which nodes hold each group, computed alike by every process from the cluster file alone.
//!
//! Each epoch starts from the placement of the one before: it fills the places that are empty or
//! on retired nodes, obeys new pins, parts replicas that need no longer share a machine, and then evens out leaders and replicas a move at a time. So a
//! change moves little more than it must. In order of importance, a group's replicas are in
//! different regions, in different zones, on different machines, and on the nodes least loaded for their weight.
//!
//! A running cluster's data is where this code once said it should be. Any change to its answers
//! is a change of format, and a test holds them still.

mod load;
mod spares;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{GroupId, GroupPlacement, NodeId, NodeInfo, Topology};

use crate::ClusterFile;
use load::Load;

/// More than a group has replicas.
const IN_ZONE: usize = 8;

#[derive(Clone, Copy, PartialEq)]
enum Duty {
    Leading,
    Hosting,
}

struct Placer<'a> {
    cluster: &'a ClusterFile,
    /// Each group's `wanted` is changed in place.
    topology: Topology,
    /// The active nodes of each region.
    active: Vec<Vec<NodeId>>,
    /// How many each group is to have, in the epoch that is being placed.
    replicas: usize,
    leading: Load,
    hosting: Load,
    pinned: BTreeMap<GroupId, NodeId>,
    /// The nodes that each node has shared a group with.
    peers: Vec<BTreeSet<NodeId>>,
}

pub(crate) fn replay(cluster: &ClusterFile) -> Topology {
    let nodes = cluster.nodes.iter().flat_map(|node| [Some(node.joined), node.retired]).flatten();
    let edits = cluster.edits.iter().filter(|it| it.moves_replicas()).map(|it| it.epoch);
    let epochs: BTreeSet<u32> =
        nodes.chain(edits).chain(cluster.pins.iter().map(|pin| pin.epoch)).collect();
    let mut placer = Placer::new(cluster);
    for epoch in epochs {
        let before: Vec<_> = placer.topology.placement.iter().map(|it| it.wanted.clone()).collect();
        let listed: Vec<_> = placer.topology.placement.iter().map(listed_by).collect();
        placer.advance_to(epoch);
        for (group, before) in placer.topology.placement.iter_mut().zip(before) {
            if epoch == 0 {
                group.founders = group.wanted.clone();
            } else if before.len() != group.wanted.len()
                || before.iter().any(|node| !group.wanted.contains(node))
            {
                group.wanted_before.push((before.clone(), epoch));
                group.epoch = epoch;
            }
            group.former.splice(0..0, before);
            group.former.retain(|node| !group.wanted.contains(node));
        }
        (0..cluster.groups).for_each(|group| placer.choose_spares(group));
        for (group, before) in placer.topology.placement.iter_mut().zip(listed) {
            // It may have survived a write-off, and a start's census will find it no more.
            for (node, dropped_in) in &mut group.dropped {
                if cluster.nodes[usize::from(*node)].retired == Some(epoch) {
                    (*dropped_in, group.epoch) = (epoch, epoch);
                }
            }
            let now = listed_by(group);
            if now != before {
                group.epoch = epoch;
                group.dropped.retain(|it| !now.contains(&it.0));
                group.dropped.extend(before.difference(&now).map(|&node| (node, epoch)));
            }
        }
    }
    for fence in &cluster.write_offs {
        for &group in &fence.groups {
            let generation = &mut placer.topology.placement[group as usize].generation;
            *generation = fence.generation.max(*generation);
        }
    }
    placer.topology
}

fn listed_by(group: &GroupPlacement) -> BTreeSet<NodeId> {
    group.listed().collect()
}

impl<'a> Placer<'a> {
    fn new(cluster: &'a ClusterFile) -> Self {
        let mut machines = BTreeMap::new();
        let nodes = (0..).zip(&cluster.nodes).map(|(id, node)| {
            let next = machines.len() as u32;
            let machine = *machines.entry(&node.machine).or_insert(next);
            let retired = node.retired.is_some();
            NodeInfo {
                region: node.region,
                zone: None,
                machine,
                lanes: node.lanes,
                joined: node.joined,
                retired,
                retired_in: node.retired,
                revoked_in: cluster.node_revoked_in(id),
            }
        });
        let topology = Topology {
            epoch: cluster.epoch,
            sharding: cluster.sharding(),
            regions: BTreeSet::from_iter(cluster.nodes.iter().map(|it| it.region)).len() as u32,
            nodes: nodes.collect(),
            placement: vec![GroupPlacement::default(); cluster.groups as usize],
            stripe: cluster.founders().count() as u32,
            lane_step: cluster.lane_step(),
        };
        Self {
            cluster,
            topology,
            active: Vec::new(),
            replicas: 0,
            leading: Load::new(&cluster.nodes),
            hosting: Load::new(&cluster.nodes),
            pinned: BTreeMap::new(),
            peers: vec![BTreeSet::new(); cluster.nodes.len()],
        }
    }

    fn advance_to(&mut self, epoch: u32) {
        let cluster = self.cluster;
        let is_active = |node: NodeId| cluster.nodes[usize::from(node)].is_active_in(epoch);
        self.replicas = cluster.replicas_in(epoch) as usize;
        let mut zones = BTreeMap::new();
        for (node, info) in cluster.nodes.iter().zip(&mut self.topology.nodes) {
            let next = zones.len() as u32;
            info.zone = cluster
                .zone_in(node, epoch)
                .map(|it| *zones.entry((node.region, it)).or_insert(next));
        }
        self.active = vec![Vec::new(); cluster.region_count().into()];
        for (id, node) in (0..).zip(&cluster.nodes).filter(|&(id, _)| is_active(id)) {
            self.active[usize::from(node.region)].push(id);
        }
        self.pinned.retain(|_, node| is_active(*node));
        self.hand_down(epoch);

        let mut leaderless = Vec::new();
        for group in 0..cluster.groups {
            let home = self.topology.sharding.home_region(group);
            let in_place = |&leader: &NodeId| is_active(leader) && self.info(leader).region == home;
            if !self.wanted(group).first().is_some_and(in_place) {
                leaderless.push(group);
            }
            if !self.wanted(group).iter().all(|&node| is_active(node)) {
                self.edit(group, |wanted| wanted.retain(|&node| is_active(node)));
            }
            while let Some(surplus) =
                self.follower_too_many(group).or_else(|| self.bunched_follower(group))
            {
                self.edit(group, |wanted| wanted.retain(|&node| node != surplus));
            }
        }
        for group in leaderless {
            self.choose_leader(group);
        }
        // A rank at a time, so that equal nodes are dealt to in turn and pair up the same way.
        for rank in 1..=self.replicas {
            for group in 0..cluster.groups {
                if self.wanted(group).len() < rank {
                    let node = self.best_follower(group);
                    self.edit(group, |wanted| wanted.push(node));
                }
            }
        }
        for pin in cluster.pins.iter().filter(|pin| pin.epoch == epoch) {
            let (node, _) = cluster.node(&pin.node).expect("the file was validated");
            self.pinned.insert(pin.group, node);
            self.set_extra_load(pin.group, pin.extra_load);
            self.promote(pin.group, node);
        }
        for group in 0..cluster.groups {
            while let Some((from, to)) = self.move_off_shared_machine(group) {
                self.move_replica(group, from, to);
            }
        }
        for region in 0..self.active.len() {
            while self.move_one(region, Duty::Leading) {}
            while self.move_one(region, Duty::Hosting) {}
        }
    }

    fn set_extra_load(&mut self, group: GroupId, extra: u16) {
        let wanted = self.wanted(group).to_vec();
        self.edit(group, Vec::clear);
        self.leading.set_extra(group, extra);
        self.hosting.set_extra(group, extra);
        self.edit(group, |empty| *empty = wanted);
    }

    /// A node that joins a region in the epoch in which another leaves it takes over its places.
    fn hand_down(&mut self, epoch: u32) {
        let nodes = || (0..).zip(&self.cluster.nodes);
        let mut heirs: Vec<_> = nodes().filter(|(_, node)| node.joined == epoch).collect();
        for (old, leaver) in nodes().filter(|(_, node)| node.retired == Some(epoch)) {
            let heir = heirs.iter().position(|(_, heir)| heir.region == leaver.region);
            let Some((new, _)) = heir.map(|index| heirs.remove(index)) else { continue };
            for group in self.hosting.groups_of(old).collect::<Vec<_>>() {
                if self.crowding(group, new, old) <= self.crowding(group, old, old) {
                    self.move_replica(group, old, new);
                }
            }
        }
    }

    /// The one that the group can best do without, if it is to have fewer.
    fn follower_too_many(&self, group: GroupId) -> Option<NodeId> {
        let wanted = Some(self.wanted(group)).filter(|it| it.len() > self.replicas)?;
        wanted[1..].iter().copied().max_by_key(|&node| {
            let in_region = self.in_region(group, self.info(node).region.into());
            (in_region, self.crowding(group, node, node), self.hosting.share_if_removed(node))
        })
    }

    /// A follower that is in its region only because another region had too few nodes at the time.
    fn bunched_follower(&self, group: GroupId) -> Option<NodeId> {
        let fewest = self.in_region(group, self.emptiest_region(group)?);
        self.wanted(group)
            .iter()
            .skip(1)
            .rev()
            .copied()
            .find(|&node| self.in_region(group, self.info(node).region.into()) > fewest + 1)
    }

    /// A follower that shares a zone or machine only because there was no other at the time, and the node of
    /// its region to which it should go. Every such move lowers the group's crowding, so the moves end.
    fn move_off_shared_machine(&self, group: GroupId) -> Option<(NodeId, NodeId)> {
        let wanted = self.wanted(group);
        let crowded = wanted.iter().skip(1).filter(|&&from| self.crowding(group, from, from) > 0);
        let moves = crowded.flat_map(|&from| {
            self.active[usize::from(self.info(from).region)].iter().map(move |&to| (from, to))
        });
        let helps = |&(from, to): &(NodeId, NodeId)| {
            !wanted.contains(&to)
                && self.crowding(group, to, from) < self.crowding(group, from, from)
        };
        moves.filter(helps).min_by_key(|&(from, to)| {
            let cost = self.hosting.cost_of_adding(self.topology.endpoint(to, group));
            (self.crowding(group, to, from), cost, Reverse(self.hosting.share_if_removed(from)))
        })
    }

    fn in_region(&self, group: GroupId, region: usize) -> usize {
        let regions = self.wanted(group).iter().map(|&node| usize::from(self.info(node).region));
        regions.filter(|&other| other == region).count()
    }

    /// Of the regions with a node to spare, the first from home with the fewest of its replicas.
    fn emptiest_region(&self, group: GroupId) -> Option<usize> {
        let home = usize::from(self.topology.sharding.home_region(group));
        (0..self.active.len())
            .map(|step| (home + step) % self.active.len())
            .filter(|&region| self.in_region(group, region) < self.active[region].len())
            .min_by_key(|&region| self.in_region(group, region))
    }

    /// `to` takes the place of `from`, which takes that of `to` if it had one.
    fn move_replica(&mut self, group: GroupId, from: NodeId, to: NodeId) {
        self.edit(group, |wanted| {
            for node in wanted {
                if *node == from {
                    *node = to;
                } else if *node == to {
                    *node = from;
                }
            }
        });
    }

    fn wanted(&self, group: GroupId) -> &[NodeId] {
        &self.topology.placement[group as usize].wanted
    }

    fn info(&self, node: NodeId) -> &NodeInfo {
        &self.topology.nodes[usize::from(node)]
    }

    /// Changes a group's replicas and keeps the tallies in step.
    fn edit(&mut self, group: GroupId, change: impl FnOnce(&mut Vec<NodeId>)) {
        let mut wanted = std::mem::take(&mut self.topology.placement[group as usize].wanted);
        for &node in &wanted {
            self.hosting.remove(self.topology.endpoint(node, group), group);
            self.leading.remove(self.topology.endpoint(node, group), group);
        }
        change(&mut wanted);
        for &node in &wanted {
            self.hosting.add(self.topology.endpoint(node, group), group);
            self.peers[usize::from(node)].extend(&wanted);
        }
        if let Some(&leader) = wanted.first() {
            self.leading.add(self.topology.endpoint(leader, group), group);
        }
        self.topology.placement[group as usize].wanted = wanted;
    }

    /// How many of `group`'s replicas, `except` one, are on `node`'s machine. One in its zone outweighs them all.
    fn crowding(&self, group: GroupId, node: NodeId, except: NodeId) -> usize {
        let others = self.wanted(group).iter().filter(|&&other| other != except);
        let (machine, it) = (self.info(node).machine, self.info(node));
        let weight = |other: &NodeInfo| {
            usize::from(other.machine == machine)
                + IN_ZONE * usize::from(other.shares_a_zone_with(it))
        };
        others.map(|&other| weight(self.info(other))).sum()
    }

    fn choose_leader(&mut self, group: GroupId) {
        // A follower that moved up when its leader left must not be counted against itself.
        if let Some(&acting) = self.wanted(group).first() {
            self.leading.remove(self.topology.endpoint(acting, group), group);
        }
        let home = &self.active[usize::from(self.topology.sharding.home_region(group))];
        let best = home.iter().copied().min_by_key(|&node| {
            let cost = self.leading.cost_of_adding(self.topology.endpoint(node, group));
            (self.crowding(group, node, node), cost)
        });
        // A region that has lost all its nodes is led from wherever its groups have replicas.
        let best = best.or(self.wanted(group).first().copied());
        self.promote(group, best.unwrap_or_else(|| self.best_follower(group)));
    }

    /// Puts `node` first. In a full group it takes the place of the replica most like it.
    fn promote(&mut self, group: GroupId, node: NodeId) {
        let wanted = self.wanted(group);
        let likeness = |&other: &NodeId| {
            let (a, b) = (self.info(other), self.info(node));
            Reverse((
                other == node,
                a.machine == b.machine,
                a.shares_a_zone_with(b),
                a.region == b.region,
            ))
        };
        let full = wanted.len() == self.replicas;
        let leaving = if full { wanted.iter().copied().min_by_key(likeness) } else { Some(node) };
        self.edit(group, |wanted| {
            wanted.retain(|&other| Some(other) != leaving);
            wanted.insert(0, node);
        });
    }

    fn best_follower(&self, group: GroupId) -> NodeId {
        let wanted = self.wanted(group);
        let leader = wanted.first().copied().unwrap_or(0);
        let region = self.emptiest_region(group).expect("there is a node for every replica");
        let free = self.active[region].iter().filter(|node| !wanted.contains(node));
        let best = free.min_by_key(|&&node| {
            let cost = self.hosting.cost_of_adding(self.topology.endpoint(node, group));
            let stranger = !self.peers[usize::from(leader)].contains(&node);
            (self.crowding(group, node, node), cost, stranger, node.wrapping_sub(leader))
        });
        *best.expect("the region has a free node")
    }

    /// Moves one leader or one follower within `region` from a heavy node to a light one, if that
    /// makes them more even. Every move lowers the sum of squared loads, so the moves end.
    fn move_one(&mut self, region: usize, duty: Duty) -> bool {
        let load = if duty == Duty::Leading { &self.leading } else { &self.hosting };
        let (mut takers, mut givers) = (self.active[region].clone(), self.active[region].clone());
        takers.sort_by_key(|&node| load.share_if_added(node));
        givers.sort_by_key(|&node| Reverse(load.share_if_removed(node)));
        let found = takers.iter().find_map(|&to| {
            givers
                .iter()
                .take_while(|&&from| load.share_if_removed(from) > load.share_if_added(to))
                .find_map(|&from| Some((self.group_to_move(load, duty, from, to)?, from, to)))
        });
        let Some((group, from, to)) = found else { return false };
        self.move_replica(group, from, to);
        true
    }

    fn group_to_move(&self, load: &Load, duty: Duty, from: NodeId, to: NodeId) -> Option<GroupId> {
        let holds = |group| self.wanted(group).contains(&to);
        let spread = |group| self.crowding(group, to, from) <= self.crowding(group, from, from);
        let movable = |&group: &GroupId| match duty {
            Duty::Leading => !self.pinned.contains_key(&group) && (holds(group) || spread(group)),
            Duty::Hosting => self.wanted(group)[0] != from && !holds(group) && spread(group),
        };
        let helps = |&group: &GroupId| load.evens_out(group, from, to);
        load.groups_of(from).filter(movable).filter(helps).min_by_key(|&group| {
            let on_lane = |node| load.on_lane(self.topology.endpoint(node, group));
            // A node that has the data already takes the lead without a copy.
            (!holds(group), on_lane(to), Reverse(on_lane(from)))
        })
    }
}
