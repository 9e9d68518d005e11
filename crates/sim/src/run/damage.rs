//! The limit on disks: only a minority of each group's replicas, or one of four or six, may be on old or empty disks, or
//! gone. Such a replica counts until it has caught up, or been replaced.

use std::collections::BTreeMap;

use meridian_engine::Role;
use meridian_model::{GroupId, NodeId};

use super::membership::OUTAGE_MAX;
use crate::World;

#[derive(Default)]
pub struct Damaged {
    /// The replicas that have lost data and not caught up, each with the commit index at the time.
    replicas: BTreeMap<(NodeId, GroupId), u64>,
}

impl Damaged {
    /// That includes a replaced one, which does not count but is still not to be released.
    pub fn contains(&self, node: NodeId, group: GroupId) -> bool {
        self.replicas.contains_key(&(node, group))
    }

    fn would_count(&self, world: &World, node: NodeId, group: GroupId) -> bool {
        let log = &world.logs[group as usize];
        // One that was written off is replaced only when its group has all its voters again.
        let is_short = log.members.voters.len() < world.quorums_of(&log.members).wanted();
        log.has_member_on(node)
            // A wanted node that has been dropped may hold the only announcement that a start would hear.
            || world.topology.placement[group as usize].wanted.contains(&node)
            || is_short && log.last_removal_from(node).is_some()
            || world.has_own_file(node)
            || world.has_twin(node) && may_vote(world, node, group)
    }

    fn counted(&self, world: &World) -> impl Iterator<Item = (NodeId, GroupId)> {
        self.replicas.keys().copied().filter(|&(node, group)| self.would_count(world, node, group))
    }

    /// Whether every group of `node` would still be within the limit without it.
    pub fn allows(&self, world: &World, node: NodeId) -> bool {
        let mut groups = (0..world.shape.groups).filter(|&it| self.would_count(world, node, it));
        groups.all(|group| self.has_slack(world, node, group))
    }

    /// A newcomer's old disk is made up for before it votes, but its twin is not.
    pub fn allows_twin(&self, world: &World, node: NodeId) -> bool {
        let mut groups = (0..world.shape.groups).filter(|&it| may_vote(world, node, it));
        self.allows(world, node) && groups.all(|group| self.has_slack(world, node, group))
    }

    fn has_slack(&self, world: &World, node: NodeId, group: GroupId) -> bool {
        let others = self.counted(world).filter(|&(other, of)| of == group && other != node);
        others.count()
            < if world.shape.is_recounted { 1 } else { world.shape.quorums().old_disks_max() }
    }

    pub fn none_counts(&self, world: &World) -> bool {
        self.counted(world).next().is_none()
    }

    pub fn add(&mut self, world: &World, node: NodeId) {
        let groups = (0..).zip(&world.logs);
        self.replicas.extend(groups.map(|(group, log)| ((node, group), log.commit_index())));
    }

    /// Not between [`Self::add`] and the fault, when the replica still looks sound.
    pub fn review(&mut self, world: &World) {
        self.replicas.retain(|&(node, group), &mut index| {
            world.disk(node).is_unsound(group) || !has_caught_up(world, node, group, index)
        });
    }
}

/// Whether a process of the node may come to vote in the group, or think that it still does.
fn may_vote(world: &World, node: NodeId, group: GroupId) -> bool {
    let placement = &world.topology.placement[group as usize];
    let heals = world.shape.limits.heal_after.is_some_and(|after| after < OUTAGE_MAX);
    placement.wanted.contains(&node)
        || heals && placement.spares.contains(&node)
        || world.logs[group as usize].last_removal_from(node).is_some()
}

fn has_caught_up(world: &World, node: NodeId, group: GroupId, index: u64) -> bool {
    let replica = |node| world.replicas_on(node).into_iter().find(|it| it.group == group);
    let (Some(own), Some(leader)) = (replica(node), world.leader_of(group).and_then(replica))
    else {
        return false;
    };
    matches!(own.role, Role::Follower | Role::Leader)
        && own.term == leader.term
        && world.last_commit_on(node, group) >= index
        && !world.has_twin(node)
        && !world.has_unnoticed_restore(node)
}
