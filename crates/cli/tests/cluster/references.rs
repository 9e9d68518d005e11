//! The active reference's host is one machine like any other, and a step of all sources is noticed.

use std::thread::sleep;
use std::time::Duration;

use meridian_fleet::{Goal, Traffic, block_on};

use crate::harness::{Cluster, assert_sound, eventually};

/// Waits until exactly one reference says that it is active, and all that run have the time.
fn active(cluster: &Cluster) -> String {
    let mut names = Vec::new();
    eventually("one reference is active", || {
        let status = cluster.run("status --json").json();
        let references = status["references"].as_array().unwrap().iter();
        let running: Vec<_> = references.filter(|it| it["pid"].is_u64()).collect();
        let actives = running.iter().filter(|it| it["active"] == true);
        names = actives.map(|it| it["name"].as_str().unwrap().to_owned()).collect();
        names.len() == 1
            && running.iter().all(|it| it["active"] == true || it["state"] == "standby")
    });
    names.remove(0)
}

fn assert_nothing_missed(traffic: Traffic) {
    let findings = traffic.finish().unwrap();
    findings.verdict().unwrap();
    assert_eq!(findings.measured.missed, 0, "{findings}");
}

fn log(cluster: &Cluster, name: &str) -> String {
    std::fs::read_to_string(cluster.fleet.log_path(name)).unwrap()
}

/// It stays dead for longer than any clock can go without its sources.
#[test]
fn payments_go_on_when_the_active_reference_dies_and_it_returns_without_its_file() {
    let mut cluster = Cluster::start();
    let traffic = cluster.load(20);
    let first = active(&cluster);
    cluster.fleet.kill(&first).unwrap();
    let second = active(&cluster);
    sleep(Duration::from_secs(12));

    std::fs::remove_file(cluster.folder().join(format!("{first}.state"))).unwrap();
    cluster.fleet.start(&first).unwrap();
    active(&cluster);
    cluster.fleet.kill(&second).unwrap();
    // With two left, only the masters can say which of them has jumped.
    let third = active(&cluster);
    cluster.run(&format!("fault {third} jump -3s")).succeeds();
    eventually("it finds out", || log(&cluster, &third).contains("was outvoted"));
    active(&cluster);
    assert_nothing_missed(traffic);
}

#[test]
fn no_fault_of_the_active_references_clock_reaches_the_ledger() {
    let cluster = Cluster::start();
    let traffic = cluster.load(20);
    let jumps = ["-1ms", "1ms", "-50ms", "3s", "-1h", "1h"].map(|by| format!("jump {by}"));
    let others = ["freeze 3s", "stall 1s", "drift -5000ppm"].map(String::from);
    for fault in jumps.iter().chain(&others) {
        let name = active(&cluster);
        let outvoted = || log(&cluster, &name).matches("was outvoted").count();
        let before = outvoted();
        cluster.run(&format!("fault {name} {fault}")).succeeds();
        // On a starved machine a millisecond may be too small to be seen.
        eventually("it finds out", || outvoted() > before || fault.ends_with("1ms"));
        cluster.run(&format!("fault {name} heal")).succeeds();
        sleep(Duration::from_millis(700));
    }
    assert_nothing_missed(traffic);
}

/// The masters' own counters stay true, so nothing but the nodes can notice.
#[test]
fn a_step_of_all_masters_either_way_breaks_no_promise_and_is_named() {
    let cluster = Cluster::start();
    let traffic = cluster.load_at(500, 8);
    let file = cluster.fleet.cluster();
    for (round, offset) in ["1s", "0s", "-50ms", "0s"].into_iter().enumerate() {
        let lie = meridian_timekeeper::Fault::parse("lie", Some(offset)).unwrap();
        for master in &file.masters {
            meridian_timekeeper::cluster::inject(file, &master.name, lie).unwrap();
        }
        for node in &file.nodes {
            let steps = || log(&cluster, &node.name).matches("time stepped").count();
            eventually("each node names the step", || steps() > round);
        }
        cluster.fleet.wait_for(Goal::Serving).unwrap();
    }
    assert_sound(traffic);
}

/// Every host comes back in a new boot, and the last line ran a day ahead of the system clock.
#[test]
fn after_a_power_cut_time_resumes_by_itself_above_all_that_was_said() {
    const DAY: i64 = 86_400_000_000_000;
    let mut cluster = Cluster::start();
    cluster.open(2, 100);
    let paid = cluster.pay(1, &[(1, -1), (2, 1)]).timestamp;
    cluster.fleet.kill_all().unwrap();
    for reference in &cluster.fleet.cluster().references {
        let path = cluster.folder().join(&reference.state_file);
        let mut saved: serde_json::Value =
            serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        saved["boot"] = "an earlier one".into();
        saved["state"]["ceiling"] = (saved["state"]["ceiling"].as_i64().unwrap() + DAY).into();
        let oscillator = serde_json::from_value(saved["oscillator"].clone()).unwrap();
        let state = serde_json::from_value(saved["state"].clone()).unwrap();
        saved["checksum"] = meridian_timekeeper::state_checksum(oscillator, &state).into();
        std::fs::write(path, saved.to_string()).unwrap();
    }
    cluster.fleet.up().unwrap();
    assert!(cluster.pay(2, &[(1, -1), (2, 1)]).timestamp.as_nanos() > paid.as_nanos() + DAY);
}

/// Neither disk is proved, so only the id that the masters pass on can let them.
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
