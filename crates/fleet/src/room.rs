//! Whether the nodes have memory and disk for the replicas that a cluster file wants on them.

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
        groups
            .find_map(|(group, it)| it.wanted.iter().find_map(|&node| lack(group, node)))
            .or_else(|| (0..).take(self.nodes.len()).find_map(|node| self.lack_of_disk(next, node)))
    }

    /// A copy that has stopped for want of disk, in words. It goes on by itself once there is room.
    pub(crate) fn copy_without_room(&self) -> Option<String> {
        let replicas = (0..self.cluster.groups).flat_map(|group| self.replicas(group));
        let lacks =
            replicas.filter_map(|(node, it)| Some((it.copy?.disk_lacking_bytes, node, it.group)));
        let (bytes, node, group) = lacks.max().filter(|it| it.0 > 0)?;
        let (name, more) = (self.name(node), bytes.div_ceil(1 << 20));
        Some(format!(
            "The copy of group {group} on {name} waits until {more} MiB more of its disk are free"
        ))
    }

    /// All that is to come must fit, and the largest twice, since merges write a book once more.
    fn lack_of_disk(&self, next: &Topology, node: NodeId) -> Option<String> {
        let room = self.nodes[usize::from(node)].as_ref().ok()?.disk_room_bytes?;
        let coming = (0..).zip(&next.placement).filter(|&(group, it)| {
            it.wanted.contains(&node) && self.replica(node, group).is_none()
        });
        let sizes: Vec<u64> = coming
            .filter_map(|(group, _)| self.replicas(group).map(|(_, it)| it.saved_bytes).max())
            .collect();
        let needed = sizes.iter().fold(*sizes.iter().max()?, |sum, &it| sum.saturating_add(it));
        (needed >= room).then(|| format!("{} has room for {room} more bytes on its disk, and its new replicas need over {needed}", self.name(node)))
    }
}

#[cfg(test)]
mod tests {
    use meridian_api::pb::{CopyProgress, GroupStatus, NodeStatus};
    use meridian_cluster::{Change, LocalLayout, Shape};

    use super::*;

    /// Six nodes that each have room for 900 wallets and 1,000 more bytes hold three such groups, and three are drained.
    fn drain_half(wallets: u32, saved_bytes: u64) -> Option<String> {
        let shape = Shape { shards: 6, groups: Some(6), ..Shape::default() };
        let cluster =
            LocalLayout { shape, nodes: 6, ..LocalLayout::default() }.found(".".as_ref(), 1000);
        let topology = cluster.topology();
        let status = |node| {
            let held = (0..).zip(&topology.placement).filter(|(_, it)| it.wanted.contains(&node));
            let groups = held.map(|(group, _)| GroupStatus {
                group,
                wallets,
                saved_bytes,
                ..GroupStatus::default()
            });
            Ok(NodeStatus {
                wallets_max: 900,
                disk_room_bytes: Some(1_000),
                groups: groups.collect(),
                ..NodeStatus::default()
            })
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
    fn a_copy_that_waits_for_the_disk_is_named() {
        let shape = Shape { shards: 1, groups: Some(1), ..Shape::default() };
        let cluster =
            LocalLayout { shape, nodes: 3, ..LocalLayout::default() }.found(".".as_ref(), 1000);
        let topology = cluster.topology();
        let shortfall = |disk_lacking_bytes| {
            let status = |node| {
                let copy = CopyProgress { disk_lacking_bytes, ..CopyProgress::default() };
                let copy = (node == 2).then_some(copy);
                let groups = vec![GroupStatus { copy, ..GroupStatus::default() }];
                let (epoch, history_digest) = (cluster.epoch, cluster.history_digest());
                Ok(NodeStatus {
                    serving: true,
                    epoch,
                    history_digest,
                    groups,
                    ..NodeStatus::default()
                })
            };
            let nodes = (0..3).map(status).collect();
            Survey { cluster: &cluster, topology: &topology, nodes }
                .shortfall(crate::Goal::Whole)
                .unwrap()
        };
        assert!(
            shortfall(5 << 20).ends_with("on node2 waits until 5 MiB more of its disk are free")
        );
        assert!(!shortfall(0).contains("disk"));
    }

    #[test]
    fn a_drain_lacks_room_only_if_the_wallets_would_not_fit() {
        assert_eq!(drain_half(150, 0), None);
        assert!(
            drain_half(151, 0)
                .unwrap()
                .ends_with("has 151 wallets and would have room for 150 there")
        );
    }

    #[test]
    fn a_drain_lacks_room_if_the_books_together_would_not_fit_on_a_disk() {
        assert_eq!(drain_half(1, 249), None);
        assert!(drain_half(1, 250).unwrap().ends_with("its new replicas need over 1000"));
    }
}
