//! Nodes that run, but that their peers refuse. No wait mends that, so an operator is told first.

use std::collections::BTreeSet;

use meridian_api::pb::NodeStatus;
use meridian_client::{Courier, Role};
use meridian_cluster::{ClusterFile, Node};
use meridian_model::NodeId;

use crate::publish::FETCH_WAIT;
use crate::{Survey, block_on};

impl Survey<'_> {
    /// The nodes that no change may shut out: the active ones, and retired ones that are still in some group.
    pub fn needed_nodes(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        let mut members = BTreeSet::new();
        for (id, status) in (0..).zip(&self.nodes).filter(|it| !self.cluster.is_node_revoked(it.0))
        {
            for replica in status.iter().flat_map(|it| &it.groups) {
                members.extend(replica.voters.iter().copied().chain([id.into()]));
            }
        }
        let nodes = (0..).zip(&self.cluster.nodes);
        nodes.filter(move |&(id, node)| node.retired.is_none() || members.contains(&u32::from(id)))
    }

    /// Whether every group is seen to have gone from these regions. That takes no leader, and so no time.
    pub fn has_left(&self, regions: &BTreeSet<u16>) -> bool {
        let is_elsewhere = |&node: &u32| {
            self.cluster.nodes.get(node as usize).is_some_and(|it| !regions.contains(&it.region))
        };
        (0..).zip(&self.topology.placement).all(|(group, placement)| {
            let replicas = placement.wanted.iter().filter_map(|&node| self.replica(node, group));
            let moved = replicas.filter(|it| {
                it.logged_epoch >= placement.epoch
                    && !it.voters.is_empty()
                    && it.voters.iter().all(is_elsewhere)
            });
            2 * moved.count() > placement.wanted.len()
        })
    }

    fn needed_statuses(&self) -> impl Iterator<Item = (NodeId, &NodeStatus)> {
        self.needed_nodes()
            .filter_map(|(id, _)| Some((id, self.nodes[usize::from(id)].as_ref().ok()?)))
    }

    /// In words: one cause, and the step that ends it.
    pub fn shut_out(&self) -> Option<String> {
        self.old_release().or_else(|| self.refused_certificate()).or_else(|| self.other_shape())
    }

    /// As when hosts have restored a backup to different times.
    fn other_shape(&self) -> Option<String> {
        let (ours, digest) = (self.cluster, self.cluster.history_digest());
        let differs = |it: &NodeStatus| it.epoch == ours.epoch && it.history_digest != digest;
        let (id, node) = self.needed_statuses().find(|it| differs(it.1))?;
        let courier = Courier::new(ours, Role::Auditor, FETCH_WAIT).ok()?;
        let theirs =
            ClusterFile::parse(&block_on(courier.fetch_any(id)).ok()??, &ours.path).ok()?;
        let (what, here, there) = ours.fixed_difference(&theirs)?;
        Some(format!(
            "The cluster file of {} gives {what} `{there}`, and this one `{here}`. Nodes that differ in that never \
             talk to each other. If they were restored from a backup, restore all from one file.",
            node.name
        ))
    }

    /// The nodes that answer and cannot talk to those of the newest format, and one of those.
    pub fn outdated(&self) -> Option<(Vec<NodeId>, &NodeStatus)> {
        let newest = self.needed_statuses().max_by_key(|it| it.1.format_max)?.1;
        let old = self.needed_statuses().filter(|it| it.1.format_max < newest.format);
        Some((Vec::from_iter(old.map(|it| it.0)), newest)).filter(|it| !it.0.is_empty())
    }

    fn old_release(&self) -> Option<String> {
        let (old, NodeStatus { name, release, .. }) = self.outdated()?;
        let names = self.names(old.into_iter().map(Into::into).collect());
        Some(format!(
            "The release on {names} is too old to serve beside {name}. Stop each, install \
             {release} there, and run `meridian migrate`."
        ))
    }

    fn refused_certificate(&self) -> Option<String> {
        let peers = Vec::from_iter(self.needed_nodes().map(|it| &it.1.name));
        self.needed_statuses().find_map(|(_, node)| {
            let (peer, why) =
                peers.iter().find_map(|&it| node.certificates_refused.get_key_value(it))?;
            Some(format!(
                "{} cannot talk to {peer}: {why}. Give both the same ca.pem, and certificates that \
                 it has signed.",
                node.name
            ))
        })
    }
}
