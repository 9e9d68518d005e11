//! Hosts that come back with a cluster file from before they, or their peers, were replaced.

use std::time::Duration;

use meridian_client::{Client, Options};
use meridian_cluster::ClusterFile;
use meridian_fleet::{Goal, block_on, disk};
use meridian_model::ReadAt;

use crate::harness::eventually;
use crate::hosts::{Hosts, OPERATOR, layout};

const FOUNDERS: [&str; 3] = ["node0", "node1", "node2"];

/// With the file that is in the backups.
fn backed_up() -> (Hosts, ClusterFile) {
    let mut hosts = Hosts::start(&layout(1));
    hosts.cluster.open(2, 100);
    hosts.wait_for(Goal::Whole);
    let founding = hosts.file(OPERATOR);
    for node in FOUNDERS {
        hosts.host(node).pause(node).unwrap();
        disk::copy(&hosts.data(node), &hosts.home(node).join("backup")).unwrap();
        hosts.host(node).resume(node).unwrap();
    }
    (hosts, founding)
}

fn restore(hosts: &mut Hosts, node: &str, file: &ClusterFile) {
    std::fs::rename(hosts.home(node).join("backup"), hosts.data(node)).unwrap();
    hosts.give(node, file);
    hosts.boot(node);
}

/// Nothing in the newest file gives any node a reason to call them.
#[test]
fn hosts_that_were_all_replaced_and_are_restored_get_the_newest_file() {
    let (mut hosts, founding) = backed_up();
    for (old, new) in FOUNDERS.into_iter().zip(["node3", "node4", "node5"]) {
        hosts.replace(old, new);
        hosts.wait_for(Goal::Whole);
        hosts.destroy(old);
    }
    hosts.pay(1);

    // One at a time, so that what is shown does not depend on how fast the machine is.
    for node in FOUNDERS {
        restore(&mut hosts, node, &founding);
        eventually("the retired node has the newest file", || hosts.file(node).epoch == 3);
    }
    hosts.give("late client", &founding);
    assert_eq!(hosts.balances("late client"), [90, 110]);
}

#[test]
fn a_write_off_on_a_retired_host_does_not_pass_over_its_successor() {
    let mut hosts = Hosts::start(&layout(1));
    hosts.cluster.open(2, 100);
    hosts.wait_for(Goal::Whole);
    hosts.power_off("node2");
    hosts.replace("node2", "node3");
    hosts.wait_for(Goal::Whole);
    hosts.pay(1);
    hosts.wait_for(Goal::Whole);
    ["node0", "node1"].into_iter().for_each(|node| hosts.destroy(node));

    hosts.boot("node2");
    eventually("the retired node has the newest file", || hosts.file("node2").epoch == 1);
    let write_off = "release --write-off node0,node1 --accept-data-loss";
    eventually("the write-off is taken", || hosts.run("node2", write_off).0.status.success());
    ["node0", "node1"].into_iter().for_each(|node| hosts.boot(node));
    hosts.wait_for(Goal::Whole);
    assert_eq!(hosts.balances("node2"), [90, 110]);
}

/// No node is left that would tell the lost of the newest file, so the operator does what the refusal says.
#[test]
fn a_retired_host_survives_a_write_off_once_the_lost_are_started_on_empty_folders() {
    let mut hosts = Hosts::start(&layout(1));
    hosts.cluster.open(2, 100);
    hosts.pay(1);
    hosts.wait_for(Goal::Whole);
    hosts.power_off("node2");
    hosts.replace("node2", "node3");
    hosts.wait_for(Goal::Whole);
    let lost = ["node0", "node1", "node3"];
    lost.into_iter().for_each(|node| hosts.destroy(node));
    hosts.give("node2", &hosts.file(OPERATOR));
    hosts.boot("node2");

    let write_off = "release --write-off node0,node1,node3 --accept-data-loss";
    let refusal = || String::from_utf8(hosts.run(OPERATOR, write_off).0.stderr).unwrap();
    eventually("the way out is named", || refusal().contains("with empty folders"));
    lost.into_iter().for_each(|node| hosts.boot(node));
    eventually("the write-off is taken", || hosts.run(OPERATOR, write_off).0.status.success());
    assert_eq!(hosts.balances(OPERATOR), [90, 110]);
}

#[test]
fn a_successor_on_a_retired_nodes_address_does_not_answer_for_it() {
    let mut hosts = Hosts::start(&layout(1));
    hosts.cluster.open(2, 100);
    hosts.pay(1);
    hosts.destroy("node2");
    hosts.run(OPERATOR, "replace node2 --host localhost --no-wait").succeeds();
    hosts.join("node3");
    hosts.wait_for(Goal::Whole);
    let file = hosts.file(OPERATOR);
    assert_eq!(file.nodes[2].api.port, file.nodes[3].api.port);
    // On a busy host a survey may get no answer in time. None may take node3's for node2's.
    eventually("the successor is recognised", || {
        hosts.surveyor().survey().nodes.swap_remove(2).unwrap_err() == "node3 has its address"
    });

    ["node0", "node1"].into_iter().for_each(|node| hosts.destroy(node));
    let write_off = "release --write-off node0,node1,node2 --accept-data-loss";
    eventually("the write-off is taken", || hosts.run(OPERATOR, write_off).0.status.success());
    hosts.boot("node0");
    assert_eq!(hosts.balances(OPERATOR), [90, 110]);
}

/// But for their masters, this is to the restored hosts a power cut on the day of the backup.
#[test]
fn restored_hosts_that_no_newer_node_reaches_learn_from_their_masters_that_they_must_wait() {
    let (mut hosts, founding) = backed_up();
    for (old, new) in [("node1", "node3"), ("node2", "node4")] {
        hosts.replace(old, new);
        hosts.wait_for(Goal::Whole);
        hosts.destroy(old);
    }
    hosts.pay(1);
    ["node3", "node4"].into_iter().for_each(|node| hosts.power_off(node));
    hosts.destroy("node0");
    FOUNDERS.into_iter().for_each(|node| restore(&mut hosts, node, &founding));

    // Several times as long as they listen for a newer file.
    let options = Options { deadline: Duration::from_secs(8), ..Options::default() };
    let client = Client::new(&founding, options).unwrap();
    let read = block_on(client.balances(&[1, 2], ReadAt::Strong));
    assert!(read.is_err(), "a strong read missed a confirmed transfer");
    eventually("status names the wait", || {
        let output = hosts.run("node0", "status").0;
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat())
            .contains("newer cluster file")
    });
    let refusal = hosts.run("node0", "release --accept-data-loss").0;
    let words = String::from_utf8_lossy(&refusal.stderr);
    assert!(!refusal.status.success() && words.contains("newer cluster file"), "{words}");
    assert!(!words.contains("--write-off"), "it would name nodes that are up: {words}");

    ["node3", "node4"].into_iter().for_each(|node| hosts.boot(node));
    assert_eq!(hosts.balances(OPERATOR), [90, 110]);
}
