//! Payments go on while one disk is slow or hangs, and what is said of it is true.

use std::time::Duration;

use meridian_client::{Client, Options};
use meridian_cluster::LocalLayout;
use meridian_fleet::{Goal, Survey, Surveyor, block_on};
use tonic_health::pb::health_check_response::ServingStatus;

use crate::harness::{Cluster, assert_sound, eventually, small, transfer};
use crate::observe::once_it_shows;

fn status(cluster: &Cluster) -> String {
    String::from_utf8(cluster.run("status").0.stdout).unwrap()
}

/// The fault is never healed while the load runs, so whatever waited for that disk would be missed.
#[test]
fn a_load_misses_nothing_while_one_disk_is_slow_and_then_hangs() {
    let cluster = Cluster::start();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let traffic = cluster.load(8);
    cluster.run("fault node0 slow-disk 100ms").succeeds();
    once_it_shows(&["But node0 has a slow disk"], || status(&cluster));
    cluster.run("fault node0 hang-disk").succeeds();
    let said = once_it_shows(&["node0 has a disk that has hung"], || status(&cluster));
    assert!(!said.contains("Every group is whole"), "{said}");
    let findings = traffic.finish().unwrap();
    findings.verdict().unwrap();
    assert_eq!(findings.measured.missed, 0);

    let node0 = &cluster.run("status --json").json()["nodes"][0];
    assert_eq!((&node0["serving"], &node0["leaders"]), (&true.into(), &0.into()));
    cluster.run("status --wait whole --timeout-s 0").fails(1, "node0 has a disk that has hung");
    cluster.run("fault node0 heal").succeeds();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
}

/// Otherwise a power cut could make a voter miss a move that the operator was told had ended.
#[test]
fn a_group_is_not_whole_while_a_replica_has_a_commit_only_in_memory() {
    let cluster = Cluster::start();
    cluster.open(2, 5);
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    cluster.run("fault node2 hang-disk").succeeds();
    cluster.run("transfer --id 1 1:-1 2:1").succeeds();
    // For its first second a disk does not count as hung.
    cluster.run("status --wait whole --timeout-s 1").fails(1, "node2");
    cluster.run("fault node2 heal").succeeds();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
}

/// A stand-in can come and go during a long wait, so where the log ended before that says nothing.
#[test]
fn a_wait_for_whole_does_not_go_by_the_log_as_it_was_before_a_fault() {
    let cluster = Cluster::start();
    cluster.open(2, 5);
    let commit_only_in_memory = |id: u32| {
        cluster.fleet.wait_for(Goal::Settled).unwrap();
        cluster.run("fault node2 hang-disk").succeeds();
        cluster.run(&format!("transfer --id {id} 1:-1 2:1")).succeeds();
    };
    let surveyor = Surveyor::new(cluster.fleet.cluster()).unwrap();
    commit_only_in_memory(1);
    let mut shortfalls = 0;
    let watch = |_: &Survey| {
        shortfalls += 1;
        match shortfalls {
            1 => drop(once_it_shows(&["node2 has a disk that has hung"], || status(&cluster))),
            2 | 3 => drop(cluster.run("fault node2 heal").succeeds()),
            _ => {}
        }
        if shortfalls == 2 {
            commit_only_in_memory(2);
        }
        Ok(())
    };
    surveyor.wait_for(Goal::Whole, Duration::from_secs(120), watch).unwrap();
    assert!(shortfalls >= 3, "the wait ended while node2's disk lacked the second transfer");
}

/// What it had applied was never on its disk.
#[test]
fn a_node_that_is_killed_while_its_disk_hangs_loses_nothing() {
    let mut cluster = Cluster::start();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let traffic = cluster.load(6);
    cluster.run("fault node0 hang-disk").succeeds();
    once_it_shows(&["node0 has a disk that has hung"], || status(&cluster));
    cluster.fleet.kill_all().unwrap();
    cluster.fleet.up().unwrap();
    assert_sound(traffic);
}

#[test]
fn shards_with_most_of_their_disks_hung_are_not_said_to_serve() {
    let cluster = Cluster::start_with(&LocalLayout { lanes: 1, ..small() });
    cluster.open(2, 5);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    for name in ["node1", "node2"] {
        cluster.run(&format!("fault {name} hang-disk")).succeeds();
    }
    let hasty = Options { deadline: Duration::from_secs(2), ..Options::default() };
    let hasty = Client::new(cluster.fleet.cluster(), hasty).unwrap();
    block_on(hasty.transfer(transfer(1, &[(1, -5), (2, 5)]))).unwrap_err();

    let said = cluster.run("status").fails(1, "12 shards cannot commit");
    assert!(said.contains("node1 has a disk that has hung") && said.contains("on a hung disk"));
    cluster.run("status --wait led --timeout-s 0").fails(1, "no leader that can commit");
    eventually("its health check fails", || cluster.health() == ServingStatus::NotServing);
    assert!(!cluster.metrics().contains("meridian_groups_stopped 0"));
    once_it_shows(&["12 shards unable to commit", "2 nodes with a sick disk"], || {
        cluster.console()
    });

    cluster.run("fault node1 heal").succeeds();
    cluster.pay(1, &[(1, -5), (2, 5)]);
    assert_eq!(cluster.balances(&[1, 2]), [0, 10]);
    eventually("it is healthy", || cluster.health() == ServingStatus::Serving);
}
