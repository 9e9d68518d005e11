//! Whether the nodes have memory for the replicas that a cluster file wants on them.

use meridian_model::{GroupId, NodeId, Topology};

use crate::Survey;

impl Survey<'_> {
    /// A replica that `next` wants and no leader would start, in words. A node that does not answer, or
    /// is not in this file yet, cannot be judged here.
    pub fn lack_of_room(&self, next: &Topology) -> Option<String> {
        let lack = |group: GroupId, node: NodeId| {
            let room = self.nodes.get(usize::from(node))?.as_ref().ok()?.wallets_max;
            let wallets = self.replicas(group).map(|(_, it)| it.wallets).max()?;
            (self.replica(node, group).is_none() && !next.has_room((node, room), group, wallets)).then(|| {
                let (name, share) = (self.name(node), next.share_of(group, next.wallets_max(node, room)));
                format!("{name} has no memory for group {group}, which has {wallets} wallets and would have room for {share} there")
            })
        };
        let mut groups = (0..).zip(&next.placement);
        groups.find_map(|(group, it)| it.wanted.iter().find_map(|&node| lack(group, node)))
    }
}

#[cfg(test)]
mod tests {
    use meridian_api::pb::{GroupStatus, NodeStatus};
    use meridian_cluster::{Change, LocalLayout, Shape};

    use super::*;

    /// Six nodes that each have room for 900 wallets hold three groups of so many, and three are drained.
    fn drain_half(wallets: u32) -> Option<String> {
        let shape = Shape { shards: 6, groups: Some(6), ..Shape::default() };
        let cluster =
            LocalLayout { shape, nodes: 6, ..LocalLayout::default() }.found(".".as_ref(), 1000);
        let topology = cluster.topology();
        let status = |node| {
            let held = (0..).zip(&topology.placement).filter(|(_, it)| it.wanted.contains(&node));
            let groups =
                held.map(|(group, _)| GroupStatus { group, wallets, ..GroupStatus::default() });
            Ok(NodeStatus { wallets_max: 900, groups: groups.collect(), ..NodeStatus::default() })
        };
        let survey =
            Survey { cluster: &cluster, topology: &topology, nodes: (0..6).map(status).collect() };
        assert_eq!(survey.lack_of_room(&topology), None);
        let retire = (3..6).map(|node| format!("node{node}")).collect();
        survey.lack_of_room(
            &cluster.with(&Change { retire, ..Change::default() }).unwrap().topology(),
        )
    }

    #[test]
    fn a_drain_lacks_room_only_if_the_wallets_would_not_fit() {
        assert_eq!(drain_half(150), None);
        assert!(
            drain_half(151).unwrap().ends_with("has 151 wallets and would have room for 150 there")
        );
    }
}
