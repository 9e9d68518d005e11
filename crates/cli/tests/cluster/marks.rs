//! When a running node gives up the proof that its disk is not old, and when it keeps it.

use meridian_api::pb::group_status::Role;
use meridian_fleet::Goal;

use crate::harness::{Cluster, eventually};

/// With a confirmed transfer, and node2 down.
fn short_of_a_node() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.open(2, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.fleet.kill("node2").unwrap();
    cluster.pay(1, &[(1, -10), (2, 10)]);
    cluster
}

fn await_held(cluster: &Cluster) {
    let (surveyor, groups) = (cluster.surveyor(), cluster.fleet.cluster().groups);
    eventually("node1 waits for node2", || {
        let survey = surveyor.survey();
        let waits = |group| {
            let replica = survey.replica(1, group);
            replica.is_some_and(|it| it.role() == Role::Held && it.waiting_for == [2] && it.stalled)
        };
        (0..groups).all(waits)
    });
}

/// That is all that a node sees of its machine's being put back to a snapshot.
#[test]
fn a_node_whose_counter_loses_time_recovers_and_a_restart_does_not_undo_that() {
    let mut cluster = short_of_a_node();
    cluster.run("fault node1 jump -5s").succeeds();
    await_held(&cluster);
    // The injected fault ends with the process, so the counter is put right first.
    cluster.run("fault node1 jump 5s").succeeds();
    cluster.fleet.kill_process("node1").unwrap();
    cluster.fleet.start("node1").unwrap();
    await_held(&cluster);
    cluster.fleet.start("node2").unwrap();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

#[test]
fn a_proof_outlasts_masters_that_are_silent_at_the_start() {
    let mut cluster = short_of_a_node();
    let masters = cluster.fleet.names().into_iter().filter(|name| name.starts_with("master"));
    let masters: Vec<_> = masters.collect();
    masters.iter().for_each(|name| cluster.fleet.pause(name).unwrap());
    cluster.fleet.kill_process("node1").unwrap();
    cluster.fleet.start("node1").unwrap();
    await_held(&cluster);
    masters.iter().for_each(|name| cluster.fleet.resume(name).unwrap());
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}
