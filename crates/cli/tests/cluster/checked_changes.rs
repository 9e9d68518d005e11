//! Changes that are refused before they are made, and the wait between the steps of a restart.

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
    let said = cluster.run(command).said();
    cluster.fleet.reload().unwrap();
    assert_eq!(cluster.fleet.cluster().epoch, 0, "the change was made, and does not fit");
    assert!(said.contains("node0 has no memory for group"), "{said}");
}

#[test]
fn more_replicas_than_fit_are_refused() {
    assert_refused_for_memory("replicas 5 --no-wait");
}

#[test]
fn zones_that_overfill_a_node_are_refused() {
    assert_refused_for_memory(
        "set node0.zone=c node1.zone=a node2.zone=a node3.zone=b node4.zone=b",
    );
}

#[test]
fn an_even_cluster_is_restarted_node_by_node_beside_a_dead_one() {
    let mut layout = LocalLayout { nodes: 4, lanes: 1, ..small() };
    layout.shape.replicas = 4;
    let mut cluster = Cluster::start_with(&layout);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.fleet.kill("node3").unwrap();
    cluster.open(2, 100);
    for (id, node) in (1..).zip(["node0", "node1", "node2"]) {
        cluster.run("status --wait whole --without node3").succeeds();
        cluster.fleet.stop(node).unwrap();
        cluster.run("status --wait whole --without node3 --timeout-s 1").fails(1, node);
        cluster
            .run(&format!("status --wait whole --without node3,{node} --timeout-s 1"))
            .fails(1, "after 1 s");
        cluster.fleet.start(node).unwrap();
        cluster.pay(id, &[(1, -1), (2, 1)]);
    }
}

#[test]
fn the_floor_of_the_time_is_not_raised_beside_a_dead_master() {
    let mut layout = LocalLayout { masters: 0, lanes: 1, ..small() };
    layout.shape.settings.liars = 1;
    let mut cluster = Cluster::start_with(&layout);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.fleet.kill("node2").unwrap();
    cluster.fleet.wait_for(Goal::Led).unwrap();
    let set = |ahead| {
        cluster.run(&format!("set time_floor_s={}", crate::far_ahead::seconds_from_now(ahead)))
    };
    set(3_600).fails(1, "would wait for the time masters of node2");
    cluster.run("set time_floor_s=1000").succeeds();
}

#[test]
fn a_drain_waits_for_paused_successors_no_longer_than_its_timeout() {
    let mut cluster = Cluster::start_with(&crate::hosts::layout(1));
    cluster.run("add-node --count 3 --no-wait").succeeds();
    cluster.fleet.reload().unwrap();
    (3..6).for_each(|it| cluster.fleet.pause(&format!("node{it}")).unwrap());
    let began = std::time::Instant::now();
    cluster
        .run("drain node0 node1 node2 --timeout-s 1")
        .fails(1, "start node3, node4, node5 first");
    assert!(began.elapsed() < meridian_fleet::PATIENCE);
}

/// docs/promises.md has clocks serve while most of a region's masters are well.
#[test]
#[should_panic(expected = "most masters are well")]
fn known_bug_four_masters_of_seven_give_no_time() {
    let serves = {
        let mut cluster = Cluster::start_with(&LocalLayout { masters: 7, lanes: 1, ..small() });
        (4..7).for_each(|it| cluster.fleet.kill(&format!("master{it}")).unwrap());
        // Longer than a node's samples last.
        std::thread::sleep(std::time::Duration::from_secs(12));
        cluster.run("now --timeout 5s").0.status.success()
    };
    assert!(serves, "most masters are well");
}
