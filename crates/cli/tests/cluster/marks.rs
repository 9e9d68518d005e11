//! When a node gives up the proof that its disk is not old, and when it keeps it.

use meridian_api::pb::group_status::Role;
use meridian_fleet::Goal;
use meridian_time::Span;

use crate::harness::{Cluster, eventually};
use crate::masters::{ALL, step_sources};
use crate::sources::on_real_servers;
use crate::steps::await_offset;

/// With a confirmed transfer, and node2 down.
pub fn short_of_a_node() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.open(2, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.fleet.kill("node2").unwrap();
    cluster.pay(1, &[(1, -10), (2, 10)]);
    cluster
}

pub fn await_held(cluster: &Cluster) {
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

/// How often any replica on the running nodes has ended a recovery.
fn recoveries(cluster: &Cluster) -> u64 {
    cluster.surveyor().survey().total("rejoined")
}

#[test]
fn no_freeze_or_jump_of_a_counter_makes_a_replica_recover_or_spoils_its_proof() {
    let mut cluster = short_of_a_node();
    let before = recoveries(&cluster);
    for (id, fault) in (2..).zip(["freeze 1s", "jump -1s", "jump 1s"]) {
        cluster.run(&format!("fault node1 {fault}")).succeeds();
        cluster.pay(id, &[(1, -10), (2, 10)]);
    }
    assert_eq!(recoveries(&cluster), before);
    cluster.fleet.kill_process("node1").unwrap();
    cluster.fleet.start("node1").unwrap();
    assert_eq!(cluster.balances(&[1, 2]), [60, 140]);
}

/// The record is what a process leaves when its host reports a restore.
#[test]
fn a_recorded_restore_overrides_the_mark_and_a_release_until_the_replicas_have_caught_up() {
    let mut cluster = short_of_a_node();
    let record = cluster.fleet.data_dir("node1").unwrap().join("restored");
    cluster.fleet.kill_process("node1").unwrap();
    std::fs::write(&record, "").unwrap();
    for _ in 0..2 {
        cluster.fleet.start("node1").unwrap();
        await_held(&cluster);
        cluster.run("release --accept-data-loss").fails(1, "its machine was restored");
        cluster.fleet.kill_process("node1").unwrap();
    }
    ["node1", "node2"].iter().for_each(|name| cluster.fleet.start(name).unwrap());
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
    eventually("the record is cleared", || !record.exists());

    cluster.fleet.wait_for(Goal::Whole).unwrap();
    ["node1", "node2"].iter().for_each(|name| cluster.fleet.kill(name).unwrap());
    cluster.fleet.start("node1").unwrap();
    await_held(&cluster);
    cluster.release();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

/// Old tokens under a good mark are what a snapshot leaves, if the host gives no signal.
#[test]
fn a_node_that_its_peers_prove_forked_starts_again_by_itself_and_recovers() {
    let mut cluster = Cluster::start();
    cluster.open(2, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let path = cluster.fleet.cluster().tokens_path(1);
    let old = std::fs::read(&path).unwrap();
    cluster.fleet.kill("node2").unwrap();
    for id in 1..=20 {
        cluster.pay(id, &[(1, -1), (2, 1)]);
    }
    eventually("node1 has drawn new tokens", || std::fs::read(&path).unwrap() != old);
    ["node1", "node0"].iter().for_each(|name| cluster.fleet.kill_process(name).unwrap());
    std::fs::write(&path, old).unwrap();
    ["node0", "node1", "node2"].iter().for_each(|name| cluster.fleet.start(name).unwrap());

    let log = || std::fs::read_to_string(cluster.fleet.log_path("node1")).unwrap();
    eventually("it has caught up", || log().contains("have caught up since the restore"));
    assert_eq!(log().matches("that this node never sent").count(), 1);
    assert!(cluster.fleet.missing().is_empty(), "no process ends");
    assert!(!cluster.fleet.data_dir("node1").unwrap().join("forked").exists());
    assert_eq!(cluster.balances(&[1, 2]), [80, 120]);
}

#[test]
fn a_proved_start_rejoins_beside_a_dead_node_while_its_masters_are_silent() {
    let mut cluster = short_of_a_node();
    let masters = cluster.fleet.names().into_iter().filter(|name| name.starts_with("master"));
    let masters: Vec<_> = masters.collect();
    masters.iter().for_each(|name| cluster.fleet.pause(name).unwrap());
    cluster.fleet.kill_process("node1").unwrap();
    cluster.fleet.start("node1").unwrap();
    let (surveyor, groups) = (cluster.surveyor(), cluster.fleet.cluster().groups);
    eventually("node1 has rejoined", || {
        let survey = surveyor.survey();
        (0..groups).all(|group| survey.replica(1, group).is_some_and(|it| it.role() != Role::Held))
    });
    masters.iter().for_each(|name| cluster.fleet.resume(name).unwrap());
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

#[test]
fn a_step_of_the_sources_stops_no_group_beside_a_dead_node_and_spoils_no_proof() {
    let mut cluster = short_of_a_node();
    let before = cluster.pay(2, &[(1, -10), (2, 10)]).timestamp;
    step_sources(&cluster, Span::from_secs(3_600));
    await_offset(&cluster, &[0, 1], Span::from_secs(-3_600));
    assert!(cluster.pay(3, &[(1, -1), (2, 1)]).timestamp > before);
    let balances = cluster.balances(&[1, 2]);
    cluster.fleet.kill_process("node1").unwrap();
    step_sources(&cluster, Span::from_secs(3_599));
    cluster.fleet.start("node1").unwrap();
    assert_eq!(cluster.balances(&[1, 2]), balances);
}

#[test]
fn under_real_servers_groups_serve_after_a_step_with_a_region_lost() {
    let Some((mut cluster, mut servers)) = on_real_servers() else { return };
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let surveyor = cluster.surveyor();
    let left = [1, 2, 4, 5];
    servers.kill_region(0);
    ["node0", "node3"].iter().chain(&ALL).for_each(|node| cluster.fleet.kill(node).unwrap());
    servers.step_all(2_000);
    await_offset(&cluster, &left, Span::from_secs(-2));
    eventually("every group has a leader", || {
        let survey = surveyor.survey();
        let leads = |node, group| {
            let replica = survey.replica(node, group);
            replica.is_some_and(|it| it.role() == Role::Leader)
        };
        (0..survey.cluster.groups).all(|group| left.iter().any(|&node| leads(node, group)))
    });
}

#[test]
fn a_cluster_that_is_stopped_leaves_nothing_in_shared_memory() {
    let mut cluster = Cluster::start();
    let prefix = format!("meridian-{}-", cluster.fleet.cluster().id);
    let files = || {
        let entries = std::fs::read_dir("/dev/shm").unwrap().flatten();
        entries.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix)).count()
    };
    assert_ne!(files(), 0);
    cluster.fleet.stop_all().unwrap();
    assert_eq!(files(), 0);
}
