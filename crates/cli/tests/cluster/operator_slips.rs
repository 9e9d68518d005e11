//! Commands that would lose transfers, and that a peer or a time master knows to be mistakes.

use meridian_cluster::{ClusterFile, LocalLayout};
use meridian_fleet::Goal;

use crate::harness::eventually;
use crate::hosts::{Hosts, OPERATOR, layout};

fn start() -> Hosts {
    let hosts = Hosts::start(&layout(3));
    hosts.cluster.open(2, 100);
    hosts
}

/// Over the file of a host whose node is stopped.
fn put_back(hosts: &Hosts, host: &str, old: &ClusterFile) {
    ClusterFile { path: hosts.file(host).path, ..old.clone() }.save().unwrap();
}

#[test]
fn a_node_that_has_lost_its_disk_is_not_created_again() {
    let mut hosts = start();
    hosts.pay(1);
    std::thread::sleep(std::time::Duration::from_secs(2));
    hosts.destroy("node1");
    hosts.run("node1", "node --name node1 --create").fails(1, "start it without --create");
    hosts.boot("node1");
    hosts.wait_for(Goal::Whole);
    assert_eq!(hosts.balances(OPERATOR), [90, 110]);
}

/// A cluster whose other hosts have yet to start looks the same.
#[test]
#[should_panic(expected = "it is created again")]
fn known_bug_a_node_is_created_again_while_all_who_know_better_are_down() {
    let is_created = {
        let mut hosts = start();
        hosts.pay(1);
        std::thread::sleep(std::time::Duration::from_secs(2));
        hosts.destroy("node1");
        hosts.run("node1", "node --name node1 --create").fails(1, "start it without --create");
        ["node0", "node2"].into_iter().for_each(|node| hosts.power_off(node));
        hosts.cluster.fleet.kill_all().unwrap();
        hosts.run("node1", "node --name node1 --create").0.status.success()
    };
    assert!(!is_created, "it is created again");
}

/// Only the masters of a node's own region remember it.
#[test]
fn a_node_of_a_lost_region_is_not_created_again() {
    let mut layout = LocalLayout { masters: 3, ..layout(3) };
    (layout.shape.regions, layout.shape.settings.liars) = (3, 1);
    let mut hosts = Hosts::start(&layout);
    hosts.cluster.open(2, 100);
    hosts.pay(1);
    std::thread::sleep(std::time::Duration::from_secs(2));
    hosts.destroy("node1");
    hosts.run("node1", "node --name node1 --create").fails(1, "start it without --create");
    for master in hosts.file(OPERATOR).masters_in(1) {
        hosts.cluster.fleet.kill(&master.name).unwrap();
    }
    let is_created = hosts.run("node1", "node --name node1 --create").0.status.success();
    assert!(!is_created, "node1 was created again beside peers that have heard from it");
    for peer in ["node0", "node2"] {
        hosts.power_off(peer);
    }
    hosts.boot("node2");
    eventually("node2 answers", || hosts.surveyor().survey().nodes[2].is_ok());
    hosts.run("node1", "node --name node1 --create").fails(1, "as node2 remembers");
}

/// The old file does not list node3, which may have the only copy of the last transfers.
#[test]
fn a_write_off_by_an_outdated_file_is_refused_although_no_node_with_the_newer_one_answers() {
    let mut hosts = start();
    hosts.power_off("node2");
    hosts.replace("node1", "node3");
    eventually("node3 serves", || {
        hosts.surveyor().survey().nodes[3].as_ref().is_ok_and(|it| it.serving)
    });
    ["node0", "node1", "node3"].into_iter().for_each(|node| hosts.power_off(node));
    hosts.boot("node2");
    eventually("node2 answers", || hosts.surveyor().survey().nodes[2].is_ok());
    let write_off = "release --write-off node0,node1 --accept-data-loss";
    hosts.run("node2", write_off).fails(1, "has heard of epoch 1");
    assert_eq!(hosts.surveyor().survey().total("write_offs"), 0);
}

#[test]
fn a_folder_takes_no_file_that_a_peer_or_a_master_knows_to_be_outdated() {
    let mut hosts = start();
    let old = hosts.file(OPERATOR);
    hosts.run(OPERATOR, "token add ada --role auditor").succeeds();
    hosts.power_off("node1");
    put_back(&hosts, "node1", &old);
    hosts.run("node1", "node --name node1 --take-file").fails(1, "has epoch 1");

    hosts.power_off("node2");
    hosts.run(OPERATOR, "release --write-off node1,node2 --accept-data-loss").succeeds();
    hosts.power_off("node0");
    put_back(&hosts, "node0", &old);
    hosts.run("node0", "node --name node0 --take-file").fails(1, "a write-off in epoch 2");
    assert_eq!(hosts.file("node0").caught_up_for("node0").unwrap().epoch, 2);
}
