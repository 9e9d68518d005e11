//! Replicas that had to share a machine part again when they can.

use std::collections::BTreeSet;
use std::path::Path;

use meridian_cluster::{Change, ClusterFile, LOOPBACK, LocalLayout, Shape};

fn on_machine(cluster: &ClusterFile, machine: &str) -> ClusterFile {
    let mut node = cluster.next_node(0, LOOPBACK);
    node.machine = machine.into();
    cluster.with(&Change { add: vec![node], ..Change::default() }).unwrap()
}

/// How many groups have two replicas on one machine.
fn crowded(cluster: &ClusterFile) -> usize {
    let topology = cluster.topology();
    let machines = |nodes: &[u16]| {
        BTreeSet::from_iter(nodes.iter().map(|&it| topology.nodes[usize::from(it)].machine))
    };
    topology.placement.iter().filter(|it| machines(&it.wanted).len() < it.wanted.len()).count()
}

#[test]
fn a_new_machine_takes_a_replica_of_every_group_that_has_two_on_one() {
    let shape = Shape { shards: 18, groups: Some(18), ..Shape::default() };
    let mut cluster =
        LocalLayout { shape, nodes: 6, masters: 5, lanes: 1 }.found(Path::new("."), 1000);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.machine = format!("host{}", index % 3);
    }
    let retire = vec!["node2".into(), "node5".into()];
    cluster = cluster.with(&Change { retire, ..Change::default() }).unwrap();
    assert_eq!(crowded(&cluster), 18);
    for _ in 0..2 {
        cluster = on_machine(&cluster, "new");
        assert_eq!(crowded(&cluster), 0, "groups keep a majority on one machine");
    }
    let topology = cluster.topology();
    for (node, _) in cluster.active_nodes() {
        assert_eq!(topology.placement.iter().filter(|it| it.wanted.contains(&node)).count(), 9);
    }
}
