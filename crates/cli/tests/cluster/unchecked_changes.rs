//! Changes that should be refused, and a wait that should pass.

use meridian_cluster::LocalLayout;
use meridian_fleet::Goal;

use crate::harness::{Cluster, small};
use crate::limits::Confined;

/// Node 0 of five is four fifths full, and the command would give it every group.
fn assert_refused_for_memory(command: &str) {
    let mut layout = LocalLayout { nodes: 5, lanes: 1, ..small() };
    (layout.shape.shards, layout.shape.groups) = (10, Some(10));
    let mut cluster = Cluster::start_with(&layout);
    let _node = Confined::start(&mut cluster, &format!("-d {}", 512 << 10));
    let surveyor = cluster.surveyor();
    let mut room = None;
    crate::harness::eventually("node0 answers", || {
        room = surveyor.survey().nodes[0].as_ref().ok().map(|it| it.wallets_max);
        room.is_some()
    });
    cluster.open(room.unwrap() * 4 / 3, 0);
    cluster.run(command);
    cluster.fleet.reload().unwrap();
    assert_eq!(cluster.fleet.cluster().epoch, 0, "the change was made, and does not fit");
}

#[test]
#[should_panic(expected = "the change was made, and does not fit")]
fn known_bug_more_replicas_than_fit_are_accepted() {
    assert_refused_for_memory("replicas 5 --no-wait");
}

#[test]
#[should_panic(expected = "the change was made, and does not fit")]
fn known_bug_zones_that_overfill_a_node_are_accepted() {
    assert_refused_for_memory(
        "set node0.zone=c node1.zone=a node2.zone=a node3.zone=b node4.zone=b",
    );
}

#[test]
#[should_panic(expected = "three of four replicas are in step")]
fn known_bug_whole_without_a_node_never_passes_with_even_replicas() {
    let mut layout = LocalLayout { nodes: 4, lanes: 1, ..small() };
    layout.shape.replicas = 4;
    let mut cluster = Cluster::start_with(&layout);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.fleet.kill("node3").unwrap();
    let waited = cluster.run("status --wait whole --without node3 --timeout-s 40");
    assert!(waited.0.status.success(), "three of four replicas are in step: {}", waited.said());
}
