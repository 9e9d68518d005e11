//! Nodes that run, but that their peers refuse. No wait mends that, so an operator is told first.

use std::collections::BTreeSet;

use meridian_api::pb::NodeStatus;
use meridian_cluster::Node;
use meridian_model::NodeId;

use crate::Survey;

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

    fn needed_statuses(&self) -> impl Iterator<Item = (NodeId, &NodeStatus)> {
        self.needed_nodes()
            .filter_map(|(id, _)| Some((id, self.nodes[usize::from(id)].as_ref().ok()?)))
    }

    /// In words: one cause, and the step that ends it.
    pub fn shut_out(&self) -> Option<String> {
        self.old_release().or_else(|| self.refused_certificate())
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
