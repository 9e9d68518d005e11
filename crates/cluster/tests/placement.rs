//! Placement: spread, evenness, and how little moves when the nodes change.

use std::collections::BTreeSet;
use std::path::Path;

use meridian_cluster::{
    Change, ClusterFile, Edit, FAR_REGIONS, LOOPBACK, Lead, LocalLayout, Node, REPLICAS, Shape,
};
use meridian_model::{NodeId, NodeInfo, Topology, scatter};

fn cluster(nodes: u16, regions: u32, groups: u32, lanes: u16) -> ClusterFile {
    let shape = Shape { regions, shards: groups, groups: Some(groups), ..Shape::default() };
    LocalLayout { shape, nodes, masters: 5, lanes }.found(Path::new("."), 1000)
}

fn grown(cluster: &ClusterFile, region: u16) -> ClusterFile {
    let add = vec![cluster.next_node(region, LOOPBACK)];
    cluster.with(&Change { add, ..Change::default() }).unwrap()
}

/// How many groups have `node` among their first `ranks` replicas.
fn count(topology: &Topology, node: NodeId, ranks: usize) -> usize {
    topology.placement.iter().filter(|it| it.wanted[..ranks].contains(&node)).count()
}

fn copies(before: &Topology, after: &Topology) -> usize {
    let pairs = before.placement.iter().zip(&after.placement);
    pairs.map(|(old, new)| new.wanted.iter().filter(|it| !old.wanted.contains(it)).count()).sum()
}

/// Within a region, no node is more than `slack` groups from its share.
fn assert_even(cluster: &ClusterFile, slack: f64) {
    let topology = cluster.topology();
    for region in 0..cluster.regions as u16 {
        let nodes: Vec<_> = cluster.active_nodes().filter(|(_, it)| it.region == region).collect();
        let weights: u32 = nodes.iter().map(|(_, it)| it.weight).sum();
        for ranks in [1, 3] {
            let total: usize = nodes.iter().map(|&(id, _)| count(&topology, id, ranks)).sum();
            for &(id, node) in &nodes {
                let share = total as f64 * f64::from(node.weight) / f64::from(weights);
                let has = count(&topology, id, ranks) as f64;
                assert!((has - share).abs() <= slack, "{} has {has}, not {share}", node.name);
            }
        }
    }
}

#[test]
fn spares_scatter_and_none_is_ever_forgotten() {
    let mut cluster = cluster(60, 3, 600, 1);
    let mut before = cluster.topology();
    let of_node_0 = before.placement.iter().filter(|it| it.wanted.contains(&0));
    let firsts: BTreeSet<_> = of_node_0.map(|it| it.spares[0]).collect();
    assert!(firsts.len() > 10, "{firsts:?}");
    for step in 0..12 {
        let retire = Change { retire: vec![format!("node{step}")], ..Change::default() };
        cluster =
            if step % 2 == 0 { grown(&cluster, step % 3) } else { cluster.with(&retire).unwrap() };
        let after = cluster.topology();
        for (old, new) in before.placement.iter().zip(&after.placement) {
            assert!(old.holders().all(|node| new.holders().any(|it| it == node)));
            let may_stay = |node: &&NodeId| {
                !after.nodes[usize::from(**node)].retired && !new.wanted.contains(node)
            };
            assert!(old.spares.iter().filter(may_stay).all(|it| new.spares.contains(it)));
            let regions =
                new.spares.iter().filter(may_stay).map(|&it| after.nodes[usize::from(it)].region);
            assert_eq!(regions.collect::<Vec<_>>(), [0, 0, 1, 1, 2, 2]);
        }
        before = after;
    }
}

fn assert_sound(cluster: &ClusterFile) {
    let topology = cluster.topology();
    for (group, placement) in (0..).zip(&topology.placement) {
        let nodes = || placement.wanted.iter().map(|&id| &topology.nodes[usize::from(id)]);
        let distinct = |values: Vec<u32>| values.into_iter().collect::<BTreeSet<_>>().len() as u32;
        assert_eq!(placement.wanted.len() as u32, cluster.replicas);
        assert!(nodes().all(|node| !node.retired));
        assert_eq!(distinct(nodes().map(|it| it.machine).collect()), cluster.replicas);
        let regions = distinct(nodes().map(|it| it.region.into()).collect());
        assert_eq!(regions, cluster.regions.min(cluster.replicas), "group {group}");
        assert_eq!(nodes().next().unwrap().region, topology.sharding.home_region(group));
        let known: Vec<_> = [&placement.wanted[..], &placement.former].concat();
        assert_eq!(distinct(known.iter().map(|&id| id.into()).collect()) as usize, known.len());
        assert!(placement.founders.iter().all(|founder| known.contains(founder)));
    }
}

#[test]
fn equal_nodes_share_evenly_and_have_few_peers() {
    for (nodes, regions, groups) in [(3, 1, 64), (6, 1, 2000), (48, 1, 384), (600, 3, 2000)] {
        let cluster = cluster(nodes, regions, groups, 4);
        assert_sound(&cluster);
        assert_even(&cluster, 1.0);
        let topology = cluster.topology();
        for node in 0..nodes {
            let shared = topology.placement.iter().filter(|it| it.wanted.contains(&node));
            let peers = shared.flat_map(|it| &it.wanted).collect::<BTreeSet<_>>().len() - 1;
            assert!(peers <= 8, "{node} of {nodes} has {peers} peers");
        }
    }
}

#[test]
fn leaders_follow_weight_and_cover_the_lanes() {
    let mut cluster = cluster(8, 1, 960, 4);
    cluster.nodes[0].weight = 2;
    cluster.nodes[5].weight = 2;
    assert_even(&cluster, 1.0);
    for cluster in [cluster.clone(), grown(&cluster, 0)] {
        let topology = cluster.topology();
        for (node, _) in cluster.active_nodes() {
            let mut lanes = [0; 4];
            for (group, _) in (0..).zip(&topology.placement).filter(|it| it.1.wanted[0] == node) {
                lanes[usize::from(topology.endpoint(node, group).lane)] += 1;
            }
            assert!(lanes.iter().max().unwrap() - lanes.iter().min().unwrap() <= 3, "{lanes:?}");
        }
    }
}

/// The most replicas that any lane has.
fn most_on_a_lane(topology: &Topology) -> usize {
    let replicas = (0..).zip(&topology.placement).flat_map(|(group, place)| {
        place.wanted.iter().map(move |&node| topology.endpoint(node, group))
    });
    let mut lanes = Vec::from_iter(replicas);
    lanes.sort();
    lanes.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap()
}

#[test]
fn with_few_groups_each_replica_has_a_lane_unless_an_earlier_release_founded_the_cluster() {
    for (nodes, regions, groups, lanes) in [(18, 3, 36, 6), (9, 3, 9, 3), (3, 1, 3, 3)] {
        let new = cluster(nodes, regions, groups, lanes);
        let mut old = new.clone();
        old.formats[0].format = 28;
        assert_eq!([&new, &old].map(|it| most_on_a_lane(&it.topology())), [1, 3]);
        assert!(new.roster().contradicts(old.roster().file_version()), "their lanes differ");
        assert_eq!(grown(&new, 0).topology().lane_step, new.topology().lane_step);
    }
    assert_eq!(cluster(18, 3, 108, 6).topology().lane_step, 0);
}

#[test]
fn replicas_avoid_sharing_a_machine() {
    let mut cluster = cluster(8, 1, 100, 1);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.machine = format!("host{}", index / 2);
    }
    assert_sound(&cluster);
    assert_sound(&grown(&cluster, 0));
}

#[test]
fn a_change_copies_only_what_it_must() {
    for (nodes, regions, groups) in [(3, 1, 64), (7, 1, 500), (12, 3, 96), (600, 3, 2000)] {
        let old = cluster(nodes, regions, groups, 2);
        let before = old.topology();
        let retire = vec!["node0".to_owned()];

        let new = grown(&old, 0);
        let after = new.topology();
        assert_eq!(copies(&before, &after), count(&after, nodes, 3), "adding to {nodes}");
        assert_even(&new, 1.0);

        let drained = new.with(&Change { retire: retire.clone(), ..Change::default() }).unwrap();
        let (must, did) = (count(&after, 0, 3), copies(&after, &drained.topology()));
        assert!(
            did <= must + must.div_ceil(10),
            "draining one of {nodes}: {did} copies for {must}"
        );
        assert_even(&drained, 1.0);

        let add = vec![old.next_node(0, LOOPBACK)];
        let replaced = old.with(&Change { add, retire, ..Change::default() }).unwrap();
        assert_eq!(copies(&before, &replaced.topology()), count(&before, 0, 3), "of {nodes}");
    }
}

#[test]
fn any_history_stays_sound_and_keeps_its_founders() {
    for seed in 0..60 {
        let mut draws = (seed * 1000..).map(scatter);
        let mut below = |limit: u32| (draws.next().unwrap() % u64::from(limit)) as u32;
        let regions = 1 + below(4);
        let mut cluster = cluster((3 * regions + below(5)) as u16, regions, 4 + below(90), 3);
        cluster.nodes.iter_mut().for_each(|node| node.weight = 1 + below(4));
        let founded = cluster.topology();
        for _ in 0..12 {
            let group = below(cluster.groups);
            let home = cluster.sharding().home_region(group);
            let at_home: Vec<_> = cluster.active_nodes().filter(|it| it.1.region == home).collect();
            let (id, node) = at_home[below(at_home.len() as u32) as usize];
            let mut change = Change::default();
            match below(3) {
                0 if at_home.len() > 3 => change.retire.push(node.name.clone()),
                1 => change.pin.push(Lead { group, node: id, extra_load: 0 }),
                _ => change.add.push(cluster.next_node(home, LOOPBACK)),
            }
            let next = cluster.with(&change).unwrap();
            cluster.check_successor(&next).unwrap();
            cluster = next;
            assert_sound(&cluster);
            let topology = cluster.topology();
            assert!(change.pin.is_empty() || topology.placement[group as usize].wanted[0] == id);
            let mut pairs = topology.placement.iter().zip(&founded.placement);
            assert!(pairs.all(|(now, then)| now.founders == then.wanted));
        }
    }
}

#[test]
fn a_region_that_lost_all_its_nodes_is_led_from_elsewhere() {
    let retire = vec!["node0".to_owned(), "node3".to_owned()];
    let cluster = cluster(6, 3, 30, 1).with(&Change { retire, ..Change::default() }).unwrap();
    let whole = |wanted: &[NodeId]| wanted.len() == 3 && wanted.iter().all(|node| node % 3 != 0);
    assert!(cluster.topology().placement.iter().all(|it| whole(&it.wanted)));
    // When the region has a node again, its groups go back to having a replica there.
    assert_sound(&grown(&cluster, 0));
}

#[test]
fn a_hot_group_is_pinned_to_the_large_node_and_even_load_to_none() {
    let mut cluster = cluster(4, 1, 28, 1);
    cluster.nodes[3].weight = 4;
    let mut load = vec![100; 28];
    assert_eq!(cluster.pins_for(&load, &[], 8), []);
    let hot = cluster.topology().placement.iter().position(|it| it.wanted[0] == 0).unwrap();
    load[hot] = 2000;
    let pin = cluster.pins_for(&load, &[], 8);
    assert_eq!(pin, [Lead { group: hot as u32, node: 3, extra_load: 10 }]);
    let pinned = cluster.with(&Change { pin, ..Change::default() }).unwrap();
    assert_eq!(pinned.pins_for(&load, &[], 8), []);
}

#[test]
fn the_nodes_of_a_hot_group_give_up_their_other_groups_and_get_them_back_when_it_cools() {
    let cluster = cluster(48, 1, 192, 1);
    let rebalanced = |cluster: &ClusterFile, records: &[u64]| {
        let pin = cluster.pins_for(records, &[], 8);
        let next = cluster.with(&Change { pin, ..Change::default() }).unwrap();
        assert_eq!(next.pins_for(records, &[], 8), []);
        next
    };
    // These two start on the same node.
    let mut records = vec![100; 192];
    (records[4], records[52]) = (5_000, 4_500);
    let hot = rebalanced(&cluster, &records);
    let placement = hot.topology().placement;
    for node in [4, 52].into_iter().flat_map(|group| &placement[group].wanted) {
        let holds = placement.iter().filter(|group| group.wanted.contains(node)).count();
        assert!(holds <= 6, "node {node} still holds {holds} groups, where 12 is usual");
    }
    for leader in [4, 52].map(|group| placement[group].wanted[0]) {
        assert_eq!(placement.iter().filter(|group| group.wanted[0] == leader).count(), 1);
    }
    assert_sound(&rebalanced(&hot, &[100; 192]));
}

#[test]
fn the_hottest_groups_go_to_the_fastest_of_equal_nodes_and_then_stay() {
    let cluster = cluster(12, 1, 72, 1);
    let (mut records, mut slowness) = (vec![100; 72], vec![1.0; 12]);
    (records[0], records[1], records[2]) = (3_000, 4_000, 400);
    (slowness[7], slowness[9], slowness[11]) = (0.7, 0.6, 0.8);
    let pin = cluster.pins_for(&records, &slowness, 8);
    let places: Vec<_> = pin.iter().map(|lead| (lead.group, lead.node)).collect();
    assert_eq!(places, [(1, 9), (0, 7), (2, cluster.topology().placement[2].wanted[0])]);
    // What a hot group's node then measures cannot be compared with the others.
    slowness.reverse();
    let pinned = cluster.with(&Change { pin, ..Change::default() }).unwrap();
    assert_eq!(pinned.pins_for(&records, &slowness, 8), []);
}

#[test]
fn a_slow_node_leads_fewer_groups_until_it_measures_like_the_others_again() {
    let (records, mut slowness) = (vec![100; 288], vec![1.0; 48]);
    let rebalanced = |cluster: ClusterFile, slowness: &[f64]| {
        let pin = cluster.pins_for(&records, slowness, 8);
        let next = cluster.with(&Change { pin, ..Change::default() }).unwrap();
        assert_eq!(next.pins_for(&records, slowness, 8), []);
        next
    };
    let led = |cluster: &ClusterFile| {
        cluster.topology().placement.iter().filter(|group| group.wanted[0] == 5).count()
    };
    (slowness[5], slowness[6]) = (2.0, 1.1);
    let spared = rebalanced(cluster(48, 1, 288, 1), &slowness);
    assert_eq!((led(&spared), spared.pins.len()), (4, 1));
    assert_eq!(led(&rebalanced(spared, &[1.0; 48])), 6);
}

#[test]
fn noise_does_not_move_pinned_groups_about() {
    let mut cluster = cluster(4, 1, 28, 1);
    cluster.nodes[3].weight = 2;
    let mut records = vec![100; 28];
    (records[0], records[1], records[2]) = (1_020, 1_000, 205);
    let pin = cluster.pins_for(&records, &[], 8);
    let pinned = cluster.with(&Change { pin, ..Change::default() }).unwrap();
    (records[0], records[1], records[2]) = (950, 1_080, 195);
    assert_eq!(pinned.pins_for(&records, &[], 8), []);
}

/// If this fails, existing clusters would look for their groups on the wrong nodes.
#[test]
fn the_answers_never_change() {
    let mut cluster = cluster(14, 3, 200, 3);
    cluster.nodes[4].weight = 3;
    let change = Change {
        retire: vec!["node1".into()],
        pin: vec![Lead { group: 0, node: 3, extra_load: 0 }],
        ..Change::default()
    };
    let topology = grown(&cluster, 2).with(&change).unwrap().topology();
    let nodes = topology.placement.iter().flat_map(|it| it.founders.iter().chain(&it.wanted));
    assert_eq!(
        nodes.fold(0, |digest, &node| scatter(digest ^ u64::from(node))),
        1002048326914856201
    );
}

#[test]
fn the_two_regions_that_survive_share_the_groups_of_the_third() {
    for lanes in 1..=6 {
        let topology = cluster(18, 3, 216, lanes).topology();
        let survives = |node: &NodeId| topology.nodes[usize::from(*node)].region != 1;
        let leaders = Vec::from_iter((0..216).map(|it| topology.succession(it).find(survives)));
        for node in (0..18).filter(survives) {
            let led = leaders.iter().filter(|&&it| it == Some(node)).count();
            assert!((16..=20).contains(&led), "with {lanes} lanes, node {node} leads {led}");
        }
    }
}

#[test]
fn a_cluster_may_grow_tenfold_and_is_warned_once_a_node_has_nothing_to_lead() {
    for (nodes, regions) in [(3, 1), (18, 3)] {
        let groups = meridian_cluster::groups_to_grow(nodes.into(), regions);
        assert_eq!(cluster(10 * nodes, regions, groups, 1).outgrown(), None);
        let full = cluster(groups as u16, regions, groups, 1);
        assert_eq!(full.outgrown(), None);
        assert!(grown(&full, 0).outgrown().unwrap().contains("outgrown its groups: region 0"));
    }
}

fn edited(cluster: &ClusterFile, edits: impl IntoIterator<Item = (String, String)>) -> ClusterFile {
    let edits = edits.into_iter().map(|(key, value)| Edit::new(&key, value)).collect();
    cluster.with(&Change { edits, ..Change::default() }).unwrap()
}

fn with_replicas(cluster: &ClusterFile, count: u32) -> ClusterFile {
    edited(cluster, [(REPLICAS.into(), count.to_string())])
}

/// With its own masters.
fn with_region(cluster: &ClusterFile, region: u16, nodes: usize) -> ClusterFile {
    let mut draft = cluster.clone();
    (0..nodes).for_each(|_| draft.nodes.push(draft.next_node(region, LOOPBACK)));
    cluster.with(&cluster.adding(draft.nodes.split_off(cluster.nodes.len()))).unwrap()
}

fn most_in_one<K: Ord>(topology: &Topology, place: impl Fn(&NodeInfo) -> K) -> usize {
    let most = |wanted: &[NodeId]| {
        let places = || wanted.iter().map(|&it| place(&topology.nodes[usize::from(it)]));
        places().map(|one| places().filter(|it| *it == one).count()).max().unwrap()
    };
    topology.placement.iter().map(|it| most(&it.wanted)).max().unwrap()
}

#[test]
fn replicas_stay_in_different_zones_through_every_change() {
    let founded = cluster(12, 1, 36, 1);
    let zones = (0..12).map(|it| (format!("node{it}.zone"), format!("z{}", it / 4)));
    let mut file = edited(&founded, zones);
    assert_eq!(file.topology().placement[5].founders, founded.topology().placement[5].founders);
    assert_even(&file, 1.0);
    for step in 0..40 {
        let topology = file.topology();
        assert_eq!(
            most_in_one(&topology, |it| it.zone),
            (file.replicas_wanted() as usize).div_ceil(3),
            "step {step}"
        );
        for group in topology.placement.iter().filter(|it| it.wanted.len() == 3) {
            let zones = group.spares.iter().map(|&it| topology.nodes[usize::from(it)].zone);
            assert_eq!(BTreeSet::from_iter(zones).len(), 3, "a zone has no spare");
        }
        let (node, it) = file.active_nodes().nth(scatter(step) as usize % 12).unwrap();
        let zone = file.zone_of(it).map(str::to_owned);
        let pin = vec![Lead { group: (scatter(!step) % 36) as u32, node, extra_load: 3 }];
        let (add, retire) =
            (vec![Node { zone, ..file.next_node(0, LOOPBACK) }], vec![it.name.clone()]);
        file = match step % 4 {
            0 | 1 => file.with(&Change { pin, ..Change::default() }).unwrap(),
            2 => file.with(&Change { add, retire, ..Change::default() }).unwrap(),
            _ => with_replicas(&file, [6, 3, 5, 3][step as usize / 4 % 4]),
        };
    }
}

#[test]
fn a_cluster_of_one_region_spreads_over_three_and_changes_its_replicas_with_few_copies() {
    for homes in [1, 3] {
        let mut one = cluster(6, 1, 36, 1);
        one.regions = homes;
        let early = one.with(&one.adding(vec![one.next_node(1, LOOPBACK)]));
        assert!(early.unwrap_err().to_string().contains("only `meridian add-node` can begin"));
        let announced = edited(&one, [(FAR_REGIONS.into(), "true".into())]);
        let three = with_region(&with_region(&announced, 1, 6), 2, 6);
        assert_eq!([0, 1, 2].map(|it| three.masters_in(it).count()), [5, 6, 6]);
        let (six, before) = (with_replicas(&three, 6), three.topology());
        let back = with_replicas(&six, 3);
        for (file, in_one_region) in [(&three, 1), (&six, 2), (&back, 1)] {
            let topology = file.topology();
            assert_eq!(most_in_one(&topology, |it| it.region), in_one_region);
            assert_even(file, 2.0);
            for ((group, now), first) in
                (0..).zip(&topology.placement).zip(one.topology().placement)
            {
                assert_eq!(now.founders, first.founders, "an earlier epoch is placed anew");
                assert_eq!(
                    u32::from(topology.nodes[usize::from(now.wanted[0])].region),
                    group % homes
                );
            }
        }
        assert!(copies(&before, &six.topology()) <= 3 * 36 + 4);
        assert!(copies(&six.topology(), &back.topology()) <= 4);
        let group = &back.topology().placement[0];
        assert!(group.keeps_count(back.epoch, 3) && !group.keeps_count(three.epoch, 3));
    }
}

#[test]
fn a_hot_group_is_pinned_although_an_earlier_ones_region_is_retired() {
    let (cluster, mut records) = (cluster(6, 2, 12, 1), vec![100; 12]);
    records[1] = 2_000;
    let pin = cluster.pins_for(&records, &[], 8);
    let pinned = cluster.with(&Change { pin, ..Change::default() }).unwrap();
    let retire = pinned.nodes.iter().filter(|it| it.region == 1).map(|it| it.name.clone());
    let drained = pinned.with(&Change { retire: retire.collect(), ..Change::default() }).unwrap();
    records.swap(0, 1);
    for slowness in [[1.0; 3], [1.0, 3.0, 3.0]] {
        let slowness = Vec::from_iter(slowness.iter().flat_map(|&it| [it; 2]));
        let pin = drained.pins_for(&records, &slowness, 8);
        assert!(pin.iter().any(|it| it.group == 0), "{pin:?}");
        drained.with(&Change { pin, ..Change::default() }).unwrap();
    }
}
