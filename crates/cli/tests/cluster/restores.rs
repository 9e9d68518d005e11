//! The host's signal of a restore, as `meridian fault` simulates it. `checkers/restore` restores a real guest.

use std::process::Child;

use meridian_cluster::Restores;
use meridian_fleet::{Goal, Lifetime, spawn};
use meridian_timekeeper::generation::EXIT_RESTORED;
use serde_json::Value;

use crate::harness::{Cluster, assert_sound, eventually, meridian, small};
use crate::marks::{await_held, short_of_a_node};
use crate::masters::{ALL, await_serving};

const ONE_OF_EACH: [(&str, &str); 3] =
    [("node", "node1"), ("master", "master1"), ("reference", "reference1")];

/// As the test's own child, so that its exit code can be seen.
fn start_own(cluster: &Cluster, kind: &str, name: &str) -> Child {
    let mut command = cluster.fleet.command(kind);
    command.args(["--name", name]).env("MERIDIAN_LOG", "error");
    let child = spawn(command, Lifetime::Tied).unwrap();
    eventually("it answers", || status_of(cluster, kind, name)["restore_protection"].is_string());
    child
}

fn status_of(cluster: &Cluster, kind: &str, name: &str) -> Value {
    let status: Value = serde_json::from_slice(&cluster.run("status --json").0.stdout).unwrap();
    let processes = status[format!("{kind}s")].as_array().unwrap();
    processes.iter().find(|it| it["name"] == name).unwrap().clone()
}

fn restore(cluster: &Cluster, name: &str) {
    cluster.run(&format!("fault {name} new-generation")).succeeds();
    eventually("it has exited", || cluster.fleet.process(name).is_none());
}

#[test]
fn each_kind_of_process_exits_with_75_on_a_new_generation_and_comes_back_under_load() {
    let mut cluster = Cluster::create(&small());
    let children = ONE_OF_EACH.map(|(kind, name)| (name, start_own(&cluster, kind, name)));
    cluster.fleet.up().unwrap();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let traffic = cluster.load(8);
    for (name, mut child) in children {
        restore(&cluster, name);
        assert_eq!(child.wait().unwrap().code(), Some(EXIT_RESTORED), "{name}");
    }
    assert!(cluster.fleet.data_dir("node1").unwrap().join("restored").exists());
    cluster.fleet.up().unwrap();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    assert_sound(traffic);
}

#[test]
fn a_node_answers_nothing_once_its_host_has_a_new_generation() {
    let cluster = Cluster::start();
    cluster.run("now --node node1").succeeds();
    cluster.run("fault node1 new-generation").succeeds();
    assert!(!cluster.run("now --node node1 --timeout 1s").0.status.success());
}

/// A clone of a disk boots with the name of its original, and with no mark. That original may yet wake.
#[test]
fn a_machine_that_boots_with_another_generation_is_not_released() {
    let mut cluster = short_of_a_node();
    restore(&cluster, "node1");
    let record = cluster.fleet.data_dir("node1").unwrap().join("restored");
    // The clone's disk was copied before that, and its memory is new.
    std::fs::remove_file(&record).unwrap();
    std::fs::remove_file(cluster.fleet.cluster().mark_path(1)).unwrap();
    cluster.fleet.start("node1").unwrap();
    await_held(&cluster);
    cluster.run("release --accept-data-loss").fails(1, "its machine was restored");
    cluster.fleet.start("node2").unwrap();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
    eventually("the record is cleared", || !record.exists());
}

/// Its old machine could wake, and back the node that was written off.
#[test]
fn a_moved_folder_takes_a_write_off_only_once_it_has_caught_up_or_its_old_machine_is_ruled_out() {
    let mut cluster = short_of_a_node();
    let named = cluster.fleet.data_dir("node1").unwrap().join("mark-machine");
    let reboot = |cluster: &mut Cluster| {
        cluster.fleet.kill("node1").unwrap();
        cluster.fleet.start("node1").unwrap();
    };
    let write_off = "release --write-off node2 --accept-data-loss";
    std::fs::write(&named, "another machine\n").unwrap();
    reboot(&mut cluster);
    await_held(&cluster);
    cluster.run(write_off).fails(1, "node1 refuses: its data has moved");
    await_held(&cluster);

    std::fs::remove_file(&named).unwrap();
    reboot(&mut cluster);
    await_held(&cluster);
    cluster.run(write_off).succeeds();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);

    std::fs::write(&named, "another machine\n").unwrap();
    reboot(&mut cluster);
    cluster.fleet.start("node2").unwrap();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    cluster.pay(2, &[(1, -10), (2, 10)]);
    ["node0", "node2"].iter().for_each(|name| cluster.fleet.kill(name).unwrap());
    cluster.run("release --write-off node0,node2 --accept-data-loss").succeeds();
}

/// Its original may have told the time a moment ago.
#[test]
fn a_restored_master_is_silent_for_a_samples_life_though_a_restarted_one_resumes() {
    let mut cluster = Cluster::start();
    await_serving(&cluster, &ALL);
    cluster.fleet.kill_process("master1").unwrap();
    cluster.fleet.start("master1").unwrap();
    await_serving(&cluster, &["master1"]);

    restore(&cluster, "master1");
    let began = std::time::Instant::now();
    cluster.fleet.start("master1").unwrap();
    await_serving(&cluster, &["master1"]);
    assert!(began.elapsed().as_secs() >= 10, "it served after {:?}", began.elapsed());
}

/// What must happen depends on the machine that runs the test, so it asks first.
#[test]
fn a_machine_without_a_signal_starts_no_process_until_the_file_states_restores() {
    let mut cluster = Cluster::start();
    assert_eq!(cluster.fleet.cluster().settings.restores, Some(Restores::Never));
    let protection = status_of(&cluster, "node", "node1")["restore_protection"].clone();
    for (kind, name) in ONE_OF_EACH {
        assert_eq!(status_of(&cluster, kind, name)["restore_protection"], protection);
    }
    let text = cluster.run("status --wait serving").succeeds();
    assert!(text.contains("Protection against restores, for every process that answers"), "{text}");
    cluster.fleet.stop_all().unwrap();

    let mut unstated = cluster.fleet.cluster().clone();
    unstated.settings.restores = None;
    unstated.save().unwrap();
    for (kind, name) in ONE_OF_EACH {
        if protection == "never" {
            let said = cluster.run(&format!("{kind} --name {name}")).fails(2, "refusing to start");
            assert!(said.contains("restores = \"never\"") && said.contains("\"signalled\""));
        } else {
            let mut child = start_own(&cluster, kind, name);
            child.kill().and_then(|()| child.wait()).unwrap();
        }
    }
    meridian(&format!("up --detach --dir {}", cluster.folder().display())).succeeds();
    cluster.fleet.reload().unwrap();
    assert_eq!(cluster.fleet.cluster().settings.restores, Some(Restores::Never));
}
