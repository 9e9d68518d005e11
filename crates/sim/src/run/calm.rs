//! What a cluster must reach once faults stop.

use std::collections::BTreeMap;

use meridian_engine::{Disk, GroupStatus, Role};
use meridian_model::{GroupId, NodeId};

use crate::world::role_of;
use crate::{World, oracle};

impl World {
    /// By the newest cluster file.
    pub fn replicas_wanted(&self) -> u32 {
        self.topology.placement[0].wanted.len() as u32
    }

    pub(crate) fn quorums_of(
        &self,
        members: &meridian_engine::probe::Members,
    ) -> meridian_model::Quorums {
        meridian_model::Quorums::of(members.count_or(self.shape.replicas as usize))
    }

    /// What keeps the cluster from being at rest, if anything does. At rest each group is on its
    /// wanted nodes and no others, led by the first, with no Prepare open and the same books.
    pub fn unsettled(&self) -> Option<String> {
        self.unsettled_with(false)
    }

    /// The same, but any voter may lead if `allows_loans`.
    pub(crate) fn unsettled_with(&self, allows_loans: bool) -> Option<String> {
        let mut replicas = BTreeMap::<GroupId, Vec<(NodeId, GroupStatus)>>::new();
        for node in self.node_ids() {
            for replica in self.replicas_on(node) {
                replicas.entry(replica.group).or_default().push((node, replica));
            }
        }
        let misplaced = (0..).zip(&self.topology.placement).find_map(|(group, placement)| {
            let (wanted, found) = (&placement.wanted, replicas.remove(&group).unwrap_or_default());
            let leader = found.iter().find(|it| allows_loans && it.1.role == Role::Leader);
            let leader = leader.map_or(wanted[0], |it| it.0);
            let at_rest = |(node, it): &(NodeId, GroupStatus)| {
                wanted.contains(node)
                    && it.role == if *node == leader { Role::Leader } else { Role::Follower }
                    && it.voters.len() == wanted.len()
                    && it.logged_count == wanted.len()
                    && it.voters.iter().all(|voter| wanted.contains(voter))
                    && it.learners.is_empty()
                    && it.open_prepares == 0
                    && it.reconciling.is_none()
                    && !it.is_comparing
            };
            let settled = found.len() == wanted.len() && found.iter().all(at_rest);
            (!settled).then(|| {
                let found = found.iter().map(|(node, it)| {
                    let progress = format!("applied {} of {}", it.applied_index, it.last_index);
                    format!(
                        "; node {node} is {}, {progress}, {} open",
                        role_of(it),
                        it.open_prepares
                    )
                });
                format!("group {group} is wanted on {wanted:?}{}", found.collect::<String>())
            })
        });
        let damaged = self.node_ids().filter(|&node| self.is_up(node)).find_map(|node| {
            let is_damaged = |&group: &GroupId| {
                self.disk(node).is_unsound(group) || self.disk(node).quarantined(group).is_some()
            };
            let group = (0..self.shape.groups).find(is_damaged)?;
            Some(format!("node {node} keeps damaged files of group {group}"))
        });
        let timeless = self.node_ids().find(|&node| self.clock_refuses(node));
        let timeless = timeless.map(|node| format!("the clock of node {node} refuses"));
        misplaced.or(damaged).or(timeless).or_else(|| oracle::disagreement(self))
    }
}
