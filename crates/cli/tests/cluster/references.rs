//! The masters outvote one simulated reference, and book a step of all.

use std::thread::sleep;
use std::time::Duration;

use meridian_cluster::LocalLayout;
use meridian_fleet::{Goal, Traffic, block_on};
use meridian_time::Span;
use meridian_timekeeper::Fault;
use meridian_timekeeper::cluster::inject;

use crate::harness::{Cluster, assert_sound, eventually, small};
use crate::masters::{ALL, await_serving, step_sources};
use crate::steps::await_offset;

pub fn assert_nothing_missed(traffic: Traffic) {
    let findings = traffic.finish().unwrap();
    findings.verdict().unwrap();
    assert_eq!(findings.measured.missed, 0, "{findings}");
}

pub fn log(cluster: &Cluster, name: &str) -> String {
    std::fs::read_to_string(cluster.fleet.log_path(name)).unwrap()
}

#[test]
fn payments_go_on_when_the_references_die_in_turn() {
    let mut cluster = Cluster::start();
    let traffic = cluster.load(20);
    cluster.fleet.kill("reference0").unwrap();
    sleep(Duration::from_secs(12));
    let status = cluster.run("status --json").json();
    assert_eq!([0, 1, 2].map(|it| status["references"][it]["active"] == true), [false, true, true]);

    cluster.fleet.start("reference0").unwrap();
    cluster.fleet.kill("reference1").unwrap();
    sleep(Duration::from_secs(1));
    // With two left, nothing says which of them has jumped.
    cluster.run("fault reference2 jump -3s").succeeds();
    assert_nothing_missed(traffic);
}

#[test]
fn no_fault_of_one_references_clock_reaches_the_ledger() {
    let cluster = Cluster::start();
    await_serving(&cluster, &ALL);
    let traffic = cluster.load(20);
    let jumps = ["-1ms", "1ms", "-50ms", "3s", "-1h", "1h"].map(|by| format!("jump {by}"));
    let others = ["freeze 3s", "stall 1s", "drift -5000ppm"].map(String::from);
    for (turn, fault) in jumps.iter().chain(&others).enumerate() {
        let name = format!("reference{}", turn % 3);
        cluster.run(&format!("fault {name} {fault}")).succeeds();
        sleep(Duration::from_millis(700));
        cluster.run(&format!("fault {name} heal")).succeeds();
        sleep(Duration::from_millis(700));
    }
    assert_nothing_missed(traffic);
    assert!(!log(&cluster, "node0").contains("booked a step"));
}

/// Two then outvote the third, which to the masters is a step like any other.
#[test]
fn references_that_go_wrong_in_turn_misorder_nothing_and_stop_nothing() {
    let cluster = Cluster::start_with(&far_apart());
    let traffic = cluster.load_at(500, 10);
    for fault in ["1 jump 30ms", "0 drift 50000ppm", "0 heal", "1 heal", "0 jump -5s", "2 jump -5s"]
    {
        sleep(Duration::from_millis(1_200));
        cluster.run(&format!("fault reference{fault}")).succeeds();
    }
    assert_nothing_missed(traffic);
}

/// Two regions, with a round trip that is longer than a step of 30 ms.
fn far_apart() -> LocalLayout {
    let mut layout = LocalLayout { nodes: 4, lanes: 1, ..small() };
    (layout.shape.regions, layout.shape.settings.simulated_wan_round_trip_ms) = (2, 80);
    layout
}

#[test]
fn a_step_that_the_far_masters_take_late_or_asleep_or_never_misorders_nothing() {
    for how in ["late", "asleep", "never"] {
        let mut cluster = Cluster::start_with(&far_apart());
        let file = cluster.fleet.cluster().clone();
        let [near, far] =
            [0, 1].map(|region| Vec::from_iter(file.masters_in(region).map(|it| &*it.name)));
        let step = |masters: &[&str]| {
            masters
                .iter()
                .for_each(|it| inject(&file, it, Fault::Step(Span::from_millis(30))).unwrap())
        };
        let traffic = cluster.load_at(500, 9);
        sleep(Duration::from_secs(2));
        if how == "never" {
            [&near[..], &far[..2]].into_iter().for_each(step);
            far[3..].iter().for_each(|it| cluster.fleet.kill(it).unwrap());
        } else {
            far.iter().filter(|_| how == "asleep").for_each(|it| cluster.fleet.pause(it).unwrap());
            step(&near);
            sleep(Duration::from_secs(3));
            far.iter().for_each(|it| cluster.fleet.resume(it).unwrap());
            step(&far);
        }
        assert_sound(traffic);
    }
}

#[test]
fn a_step_of_all_sources_either_way_stops_no_payment_and_is_named() {
    let cluster = Cluster::start();
    await_serving(&cluster, &ALL);
    let traffic = cluster.load_at(500, 8);
    for by in [1_000, 0, -50, 0].map(Span::from_millis) {
        step_sources(&cluster, by);
        await_offset(&cluster, &[0, 1, 2], by * -1);
        for node in ["node0", "node1", "node2"] {
            eventually("each node names the step", || {
                log(&cluster, node).contains("booked a step")
            });
        }
    }
    assert_nothing_missed(traffic);
}

/// That is beyond the assumptions, but the nodes still refuse a time below one that they have told.
#[test]
fn a_lie_of_all_masters_either_way_breaks_no_promise() {
    let cluster = Cluster::start();
    let traffic = cluster.load_at(500, 8);
    let file = cluster.fleet.cluster();
    for offset in ["1s", "0s", "-50ms", "0s"] {
        let lie = Fault::parse("lie", Some(offset)).unwrap();
        for master in &file.masters {
            inject(file, &master.name, lie).unwrap();
        }
        sleep(Duration::from_secs(1));
        cluster.fleet.wait_for(Goal::Serving).unwrap();
    }
    assert_sound(traffic);
}

#[test]
fn two_rebooted_nodes_tell_the_time_beside_a_dead_one() {
    let mut cluster = Cluster::start();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let rebooted = ["node0", "node1"];
    for node in rebooted {
        let saved =
            || std::fs::read(cluster.fleet.data_dir(node).unwrap().join("proved-past")).ok();
        for _ in 0..2 {
            let before = saved();
            eventually("the time is saved again", || saved() != before);
        }
    }
    ["node2", "node0", "node1"].iter().for_each(|node| cluster.fleet.kill(node).unwrap());
    rebooted.iter().for_each(|node| cluster.fleet.start(node).unwrap());
    eventually("they tell the time", || block_on(cluster.client.now_on(0)).is_ok());
}
