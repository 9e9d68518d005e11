//! Steps of the sources, and lost machines beside them. The masters follow chronyd.

use std::thread::sleep;
use std::time::{Duration, Instant};

use meridian_cluster::LocalLayout;
use meridian_fleet::{Goal, disk};
use meridian_time::{Span, Timestamp};

use crate::harness::{Cluster, assert_sound, eventually, small};
use crate::masters::{ALL, await_serving, power_off, tells_a_time_above};
use crate::references::assert_nothing_missed;
use crate::sources::{following_real_servers, on_real_servers, under_chronyd};

const HOUR_MS: i64 = 3_600_000;

/// Waits until the nodes have booked about so much.
#[track_caller]
pub fn await_offset(cluster: &Cluster, nodes: &[u16], offset: Span) {
    let surveyor = cluster.surveyor();
    eventually(&format!("the nodes have an offset of {offset}"), || {
        let survey = surveyor.survey();
        let has_it = |&node: &u16| {
            let status = survey.nodes[usize::from(node)].as_ref();
            status.is_ok_and(|it| (it.clock_offset_nanos - offset.as_nanos()).abs() < 20_000_000)
        };
        nodes.iter().all(has_it)
    });
}

fn restart(cluster: &mut Cluster, nodes: &[&str]) {
    nodes.iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    nodes.iter().for_each(|it| cluster.fleet.start(it).unwrap());
}

fn now(cluster: &Cluster, node: u16) -> Timestamp {
    tells_a_time_above(cluster, node, Timestamp::ZERO)
}

#[test]
fn a_step_is_booked_and_shown_everywhere_and_the_clock_command_subtracts_it() {
    let Some((cluster, servers)) = following_real_servers() else { return };
    servers.step_all(-HOUR_MS);
    await_offset(&cluster, &[0, 1, 2], Span::from_secs(3_600));
    assert!(cluster.run("status").succeeds().contains("ahead of the time sources"));
    let metrics = cluster.metrics();
    let (_, rest) = metrics.split_once("\nmeridian_clock_offset_seconds ").unwrap();
    assert!(rest.lines().next().unwrap().parse::<f64>().unwrap() > 3_599.0);
    let clock = cluster.run("clock --json").json();
    let [ledger, source] =
        ["agreed", "source_time"].map(|it| crate::harness::nanos(&clock[it]["latest"]));
    let system = meridian_timekeeper::system_time().as_nanos();
    assert!((ledger - system).abs() < 60_000_000_000, "{clock}");
    assert!((ledger - source - HOUR_MS * 1_000_000).abs() < 1_000_000_000, "{clock}");
}

#[test]
fn sources_that_are_hours_or_a_year_ahead_for_a_while_stop_nothing_though_the_nodes_restart() {
    let Some((mut cluster, servers)) = following_real_servers() else { return };
    cluster.open(2, 100);
    let (first, began) = (cluster.pay(1, &[(1, -1), (2, 1)]).timestamp, Instant::now());
    for (id, ahead_ms) in [(2, 20 * HOUR_MS), (4, 365 * 24 * HOUR_MS)] {
        servers.step_all(ahead_ms);
        await_offset(&cluster, &[0, 1, 2], Span::from_millis(-ahead_ms));
        restart(&mut cluster, &["node0", "node1", "node2"]);
        cluster.pay(id, &[(1, -1), (2, 1)]);
        servers.step_all(-ahead_ms);
        await_offset(&cluster, &[0, 1, 2], Span::ZERO);
        let last = cluster.pay(id + 1, &[(1, -1), (2, 1)]).timestamp;
        assert!(last - first < Span::from(began.elapsed()) + Span::from_secs(5));
    }
}

#[test]
fn a_step_that_reaches_the_regions_eight_seconds_apart_misorders_nothing_and_stops_nothing() {
    let Some((cluster, servers)) = on_real_servers() else { return };
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let traffic = cluster.load_at(500, 20);
    for region in 0..3 {
        sleep(Duration::from_secs(if region == 0 { 1 } else { 8 }));
        servers.step_region(region, -1_000);
    }
    assert_nothing_missed(traffic);
}

#[test]
fn two_old_disks_beside_a_dead_node_and_a_step_back_tell_no_earlier_time() {
    let Some((mut cluster, servers)) = following_real_servers() else { return };
    let folders = ["node0", "node1"].map(|it| cluster.fleet.data_dir(it).unwrap());
    for (node, folder) in ["node0", "node1"].iter().zip(&folders) {
        cluster.fleet.pause(node).unwrap();
        disk::copy(folder, &folder.with_extension("old")).unwrap();
        cluster.fleet.resume(node).unwrap();
    }
    sleep(Duration::from_secs(3));
    let said = now(&cluster, 0);
    ["node0", "node1", "node2"].iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    servers.step_all(-HOUR_MS);
    folders.iter().for_each(|it| disk::copy(&it.with_extension("old"), it).unwrap());
    ["node0", "node1"].iter().for_each(|it| cluster.fleet.start(it).unwrap());
    await_offset(&cluster, &[0, 1], Span::from_secs(3_600));
    tells_a_time_above(&cluster, 1, said);
}

/// The nodes have lost their disks too, so only the masters' say how far time had come.
#[test]
fn a_power_cut_with_a_dead_master_an_old_one_and_a_step_back_tells_no_earlier_time() {
    let Some((mut cluster, servers)) = following_real_servers() else { return };
    await_serving(&cluster, &ALL);
    let path = cluster.fleet.cluster().ceiling_path("master0");
    let old = std::fs::read(&path).unwrap();
    sleep(Duration::from_secs(20));
    let said = now(&cluster, 0);
    cluster.fleet.kill_all().unwrap();
    ALL.iter().for_each(|it| power_off(&mut cluster, it));
    std::fs::write(path, old).unwrap();
    servers.step_all(-HOUR_MS);
    for node in ["node0", "node1"] {
        disk::erase(&cluster.fleet.data_dir(node).unwrap()).unwrap();
        cluster.fleet.start(node).unwrap();
    }
    ALL[..4].iter().for_each(|it| cluster.fleet.start(it).unwrap());
    tells_a_time_above(&cluster, 0, said);
}

#[test]
fn the_time_is_told_beside_a_dead_node_when_a_second_loses_its_disk_and_the_third_restarts() {
    let Some((mut cluster, _servers)) = following_real_servers() else { return };
    let said = now(&cluster, 0);
    ["node2", "node1"].iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    disk::erase(&cluster.fleet.data_dir("node1").unwrap()).unwrap();
    restart(&mut cluster, &["node0", "node1"]);
    tells_a_time_above(&cluster, 1, said);
}

#[test]
fn the_time_is_told_when_a_node_that_was_long_away_returns_beside_a_dead_one() {
    let Some((mut cluster, _servers)) = following_real_servers() else { return };
    cluster.fleet.kill("node2").unwrap();
    sleep(Duration::from_secs(25));
    let said = now(&cluster, 0);
    cluster.fleet.kill("node0").unwrap();
    cluster.fleet.start("node2").unwrap();
    tells_a_time_above(&cluster, 2, said);
}

#[test]
fn the_time_is_told_when_both_survivors_restart_as_a_dead_node_is_replaced() {
    let Some((mut cluster, _servers)) = following_real_servers() else { return };
    let said = now(&cluster, 0);
    cluster.fleet.kill("node2").unwrap();
    cluster.run("replace node2 --no-wait").succeeds();
    cluster.fleet.reload().unwrap();
    cluster.fleet.kill("node3").unwrap();
    restart(&mut cluster, &["node0", "node1"]);
    tells_a_time_above(&cluster, 1, said);
}

#[test]
fn all_restart_after_two_dead_machines_were_drained_and_need_no_write_off() {
    let mut layout = LocalLayout { nodes: 5, ..small() };
    layout.shape.shards = 1;
    let Some((mut cluster, servers)) = under_chronyd(&layout) else { return };
    cluster.open(2, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    ["node3", "node4"].iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    cluster.run("drain node3 node4 --no-wait").succeeds();
    // Until the group has logged that file, a reboot of all its voters must hear the nodes that the old one listed.
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let paid = cluster.pay(1, &[(1, -10), (2, 10)]).timestamp;
    servers.step_all(-HOUR_MS);
    restart(&mut cluster, &["node0", "node1", "node2"]);
    assert!(cluster.pay(2, &[(1, -10), (2, 10)]).timestamp > paid);
}

#[test]
fn two_of_four_nodes_tell_the_time_after_a_pause_while_the_masters_have_lost_their_sources() {
    let Some((mut cluster, servers)) = under_chronyd(&LocalLayout { nodes: 4, ..small() }) else {
        return;
    };
    let said = now(&cluster, 0);
    ["node2", "node3"].iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    drop(servers);
    cluster.fleet.pause("node1").unwrap();
    sleep(Duration::from_secs(3));
    cluster.fleet.resume("node1").unwrap();
    tells_a_time_above(&cluster, 1, said);
}

#[test]
fn real_servers_all_step_by_a_second_either_way() {
    let Some((cluster, servers)) = on_real_servers() else { return };
    let traffic = cluster.load_at(500, 12);
    for by_ms in [1_000, -1_000, -1_000] {
        sleep(Duration::from_secs(3));
        servers.step_all(by_ms);
    }
    assert_sound(traffic);
}
