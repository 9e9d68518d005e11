//! Which neighbour a frame is handed to when the cluster is too large for everyone to talk to everyone.
//!
//! Any two groups may share a transfer, so with a link for each pair of nodes the packets hold a
//! message each, and a packet costs far more than a message. Instead each region's nodes are split
//! into *blocks*, and the first of a block is its *hub*. A frame goes to its sender's hub, from there
//! to its receiver's, and then to its receiver. So a node has one such link in use at any size. There are
//! about √n / 2 hubs for n nodes, so the links between hubs are fewer than the nodes.
//!
//! A hub is an ordinary node, and keeps nothing but its queues. Each node has another hub as its *standby*,
//! and the standbys of one block differ. Nodes need not agree on any of this: a frame that has crossed
//! too many links is sent straight to its end. See journal/hubs.md.

use meridian_model::NodeId;
use meridian_time::Span;

/// With two, the survivor would carry a whole region.
const HUBS_MIN: usize = 3;
/// A frame waits half a beat at each hop. Twice this saved a tenth of the CPU, and doubled the p99 of reads.
const BEAT_IN_ONE_REGION: Span = Span::from_micros(750);
const BEAT_ACROSS_REGIONS: Span = Span::from_millis(3);

/// The neighbours through which one node is reached, best first. With none, it is sent to directly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Relays {
    /// Their links are made in advance.
    pub usual: [Option<NodeId>; 2],
    /// For when both of those are down.
    pub spare: [Option<NodeId>; 3],
    /// Whether that node is a hub itself.
    pub is_hub: bool,
}

/// The nodes that relay to and from one node.
#[derive(Clone, Copy)]
struct Entrances {
    hub: NodeId,
    standby: NodeId,
    /// The second node of its block, which is nobody's hub.
    deputy: Option<NodeId>,
}

fn is_large(regions: &[Option<u16>], direct_peers_max: usize) -> bool {
    regions.iter().flatten().count() > direct_peers_max.saturating_add(1)
}

/// The least mean time between two wake-ups of the thread that serves peers. Each node of a large cluster has little to
/// do, but hears from many, so without this every frame would cost a wake-up and a packet at each hop.
pub fn beat(regions: &[Option<u16>], direct_peers_max: usize) -> Span {
    let present = || regions.iter().flatten();
    match () {
        () if !is_large(regions, direct_peers_max) => Span::ZERO,
        () if present().min() == present().max() => BEAT_IN_ONE_REGION,
        () => BEAT_ACROSS_REGIONS,
    }
}

/// Neighbours in the list often share a rack, so the hubs are far apart in it.
fn entrances(regions: &[Option<u16>]) -> Vec<Option<Entrances>> {
    let mut members: Vec<Vec<NodeId>> = Vec::new();
    for (node, region) in (0..).zip(regions) {
        let Some(region) = region.map(usize::from) else { continue };
        members.resize(members.len().max(region + 1), Vec::new());
        members[region].push(node);
    }
    let mut entrances = vec![None; regions.len()];
    for nodes in members {
        let hubs = (nodes.len().isqrt() / 2).max(HUBS_MIN).min(nodes.len());
        let block = |at: usize| &nodes[at * nodes.len() / hubs..(at + 1) * nodes.len() / hubs];
        for at in 0..hubs {
            for (place, &node) in block(at).iter().enumerate() {
                let standby = block((at + 1 + place % (hubs - 1).max(1)) % hubs)[0];
                let (hub, deputy) = (block(at)[0], block(at).get(1).copied());
                entrances[usize::from(node)] = Some(Entrances { hub, standby, deputy });
            }
        }
    }
    entrances
}

/// `regions` gives each node's region, or `None` if it is retired. The result is indexed alike.
pub fn relays(regions: &[Option<u16>], me: NodeId, direct_peers_max: usize) -> Vec<Relays> {
    let entrances = entrances(regions);
    let Some(ours) = entrances[usize::from(me)].filter(|_| is_large(regions, direct_peers_max))
    else {
        return vec![Relays::default(); regions.len()];
    };
    let towards = |(to, theirs): (NodeId, &Option<Entrances>)| {
        let Some(theirs) = theirs.filter(|_| to != me) else { return Relays::default() };
        let or_direct = |relay: NodeId| Some(if relay == me { to } else { relay });
        let [hub, standby] = [theirs.hub, theirs.standby].map(or_direct);
        let deputy = theirs.deputy.filter(|_| theirs.hub != to).and_then(or_direct);
        let (usual, spare) = match () {
            () if ours.hub != me => ([ours.hub, ours.standby].map(Some), [hub, standby, deputy]),
            // Frames for a dead hub would only load its standby.
            () if theirs.hub == to => ([hub, None], [None; 3]),
            () => ([hub, standby], [deputy, None, None]),
        };
        Relays { usual, spare, is_hub: theirs.hub == to }
    };
    (0..).zip(&entrances).map(towards).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    fn tables(nodes: u16, regions: u16) -> Vec<Vec<Relays>> {
        let regions: Vec<_> = (0..nodes).map(|node| Some(node % regions)).collect();
        (0..nodes).map(|me| relays(&regions, me, 8)).collect()
    }

    /// The nodes that a frame visits after `from`, when nobody hands it to `dead`.
    fn path(tables: &[Vec<Relays>], from: NodeId, to: NodeId, dead: Option<NodeId>) -> Vec<NodeId> {
        let next = |&(last, at): &(NodeId, NodeId)| {
            let mut relays = tables[usize::from(at)][usize::from(to)].usual.into_iter().flatten();
            (at != to)
                .then(|| (at, relays.find(|&it| Some(it) != dead && it != last).unwrap_or(to)))
        };
        std::iter::successors(next(&(from, from)), next).map(|it| it.1).take(10).collect()
    }

    fn pairs(nodes: u16) -> impl Iterator<Item = (NodeId, NodeId)> {
        (0..nodes).flat_map(move |a| (0..nodes).filter(move |&b| b != a).map(move |b| (a, b)))
    }

    #[test]
    fn a_small_cluster_has_no_relays_and_no_beat() {
        assert!(tables(9, 3).iter().flatten().all(|relays| *relays == Relays::default()));
        assert_eq!(beat(&[Some(0), Some(1), None, Some(2)], 2), Span::ZERO);
    }

    #[test]
    fn paths_are_short_and_the_links_in_use_are_under_three_for_each_node_at_any_size() {
        for nodes in [66, 200, 600, 1_200] {
            let (tables, mut links) = (tables(nodes, 3), BTreeSet::new());
            for (from, to) in pairs(nodes) {
                let path = path(&tables, from, to, None);
                let crossings = [&[from], &path[..]].concat();
                let crossings = crossings.windows(2).filter(|it| it[0] % 3 != it[1] % 3).count();
                assert!(path.len() <= 3, "{from}: {path:?}");
                assert_eq!(crossings, usize::from(from % 3 != to % 3));
                links.insert((from, path[0]));
            }
            assert!(links.len() < 3 * usize::from(nodes), "{} for {nodes}", links.len());
        }
    }

    /// A hub has its block and the other hubs.
    #[test]
    fn a_hub_has_few_links_in_use_and_any_other_node_has_one() {
        for (nodes, most) in [(66, 15), (200, 27), (600, 48), (1_200, 68)] {
            let tables = tables(nodes, 3);
            for me in 0..nodes {
                let next = |to| path(&tables, me, to, None).first().copied();
                let links = BTreeSet::from_iter((0..nodes).filter_map(next)).len();
                let is_hub = tables[usize::from((me + 1) % nodes)][usize::from(me)].is_hub;
                assert!(links <= if is_hub { most } else { 1 }, "{me} of {nodes} has {links}");
            }
        }
    }

    #[test]
    fn frames_get_round_any_dead_node_in_clusters_of_any_shape() {
        for (nodes, regions) in [(10, 1), (23, 1), (48, 1), (29, 2), (50, 3), (10, 7)] {
            let tables = tables(nodes, regions);
            for ((from, to), dead) in pairs(nodes).flat_map(|p| (0..nodes).map(move |d| (p, d))) {
                let path = path(&tables, from, to, Some(dead));
                assert!(path.len() <= 4 && path.last() == Some(&to), "{from} to {to}: {path:?}");
            }
        }
    }

    #[test]
    fn a_dead_hubs_block_is_shared_among_all_the_others() {
        let mut taken = BTreeMap::<NodeId, usize>::new();
        let all = entrances(&[Some(0); 200]);
        for it in all.iter().flatten().filter(|it| it.hub == 0) {
            *taken.entry(it.standby).or_default() += 1;
        }
        assert_eq!(Vec::from_iter(taken.into_values()), [5, 5, 5, 5, 4, 4]);
    }

    #[test]
    fn a_retired_node_relays_nothing_and_is_sent_to_directly() {
        let regions: Vec<_> = (0..30).map(|node| (node != 0).then_some(0)).collect();
        assert!(relays(&regions, 0, 8).iter().all(|relays| *relays == Relays::default()));
        let table = relays(&regions, 7, 8);
        assert_eq!(table[0], Relays::default());
        assert!(!table.iter().any(|it| it.usual.contains(&Some(0)) || it.spare.contains(&Some(0))));
    }
}
