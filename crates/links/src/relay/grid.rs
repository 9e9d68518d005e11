//! Which neighbour a frame is handed to when the cluster is too large for everyone to talk to everyone.
//!
//! Any two groups may share a transfer, so with a link for each pair of nodes the packets hold a
//! message each, and the leader of a popular wallet gets one from every node. Instead each region's
//! nodes are laid out in a square. A node's neighbours are its row, its column and its *twins*, which
//! have its place in the other regions: 28 of 600 nodes. Any node is then three links away at most.
//!
//! Each step has a second choice that shares no relay with the first. Nodes need not agree on the
//! grid: a frame that has crossed too many links is sent straight to its end.

use meridian_model::NodeId;

/// The neighbours through which one node is reached, best first. With none, it is sent to directly.
pub type Relays = [Option<NodeId>; 2];

/// `regions` gives each node's region, or `None` if it is retired. The result is indexed alike.
pub fn relays(regions: &[Option<u16>], me: NodeId, direct_peers_max: usize) -> Vec<Relays> {
    let mut members: Vec<Vec<NodeId>> = Vec::new();
    let mut places = vec![None; regions.len()];
    for (node, region) in (0..).zip(regions) {
        let Some(region) = region.map(usize::from) else { continue };
        members.resize(members.len().max(region + 1), Vec::new());
        places[usize::from(node)] = Some((region, members[region].len()));
        members[region].push(node);
    }
    let is_large = places.iter().flatten().count() > direct_peers_max.saturating_add(1);
    let Some((home, mine)) = places[usize::from(me)].filter(|_| is_large) else {
        return vec![[None; 2]; regions.len()];
    };
    let width = (members[home].len() - 1).isqrt() + 1;
    let at = |region: usize, place: usize| members[region].get(place).copied();
    // The corners of the rectangle that we span with `theirs`. The last row may lack one.
    let corners = |theirs: usize| {
        let corner = |row: usize, column: usize| at(home, row - row % width + column % width);
        [corner(mine, theirs), corner(theirs, mine)].map(|node| node.filter(|&node| node != me))
    };
    let towards = |&place: &Option<(usize, usize)>| match place {
        None => [None; 2],
        Some((region, theirs)) if region == home => corners(theirs),
        Some((region, theirs)) => [at(region, mine), corners(theirs).into_iter().flatten().next()],
    };
    places.iter().map(towards).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn tables(nodes: u16, regions: u16) -> Vec<Vec<Relays>> {
        let regions: Vec<_> = (0..nodes).map(|node| Some(node % regions)).collect();
        (0..nodes).map(|me| relays(&regions, me, 8)).collect()
    }

    /// The nodes that a frame visits after `from`, when nobody hands it to `dead`.
    fn path(tables: &[Vec<Relays>], from: NodeId, to: NodeId, dead: Option<NodeId>) -> Vec<NodeId> {
        let next = |&at: &NodeId| {
            let mut relays = tables[usize::from(at)][usize::from(to)].into_iter().flatten();
            (at != to).then(|| relays.find(|&node| Some(node) != dead).unwrap_or(to))
        };
        std::iter::successors(next(&from), next).take(10).collect()
    }

    fn pairs(nodes: u16) -> impl Iterator<Item = (NodeId, NodeId)> {
        (0..nodes).flat_map(move |a| (0..nodes).filter(move |&b| b != a).map(move |b| (a, b)))
    }

    #[test]
    fn a_small_cluster_has_no_relays() {
        assert!(tables(9, 3).iter().flatten().all(|relays| relays == &[None; 2]));
    }

    #[test]
    fn six_hundred_nodes_have_few_neighbours_and_short_paths() {
        let tables = tables(600, 3);
        let mut neighbours = vec![BTreeSet::new(); 600];
        for (from, to) in pairs(600) {
            let path = path(&tables, from, to, None);
            let same_region = from % 3 == to % 3;
            assert!(path.len() <= if same_region { 2 } else { 3 }, "{from}: {path:?}");
            assert!(path.iter().all(|node| node % 3 == to % 3), "it crosses once at most");
            neighbours[usize::from(from)].insert(path[0]);
        }
        assert!(neighbours.iter().all(|set| set.len() <= 29));
    }

    #[test]
    fn frames_get_round_any_dead_node_in_grids_of_any_shape() {
        for (nodes, regions) in [(10, 1), (23, 1), (48, 1), (29, 2), (50, 3)] {
            let tables = tables(nodes, regions);
            for ((from, to), dead) in pairs(nodes).flat_map(|p| (0..nodes).map(move |d| (p, d))) {
                let path = path(&tables, from, to, Some(dead));
                assert!(path.len() <= 4 && path.last() == Some(&to), "{from} to {to}: {path:?}");
            }
        }
    }

    #[test]
    fn a_retired_node_relays_nothing_and_is_sent_to_directly() {
        let regions: Vec<_> = (0..30).map(|node| (node != 7).then_some(0)).collect();
        assert!(relays(&regions, 7, 8).iter().all(|relays| relays == &[None; 2]));
        let table = relays(&regions, 0, 8);
        assert!(table[7] == [None; 2] && !table.iter().flatten().any(|&relay| relay == Some(7)));
    }
}
