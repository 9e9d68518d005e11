//! What `release --write-off` asks before it acts, and what becomes of the nodes that it has named.

use meridian_api::pb::group_status::Role;
use meridian_cluster::LocalLayout;
use meridian_fleet::{Goal, disk};

use crate::harness::{Cluster, eventually, small};
use crate::hosts::{Hosts, OPERATOR, layout};

const WRITE_OFF: &str = "release --accept-data-loss --write-off";

/// Until each replica that is left shows that it lacks both of `lost`, if it has them as voters.
fn await_survivors(cluster: &Cluster, lost: [u32; 2]) {
    let surveyor = cluster.surveyor();
    eventually("the survivors miss a majority", || {
        let survey = surveyor.survey();
        let replicas = survey.nodes.iter().flatten().flat_map(|node| &node.groups);
        let mut bereft = replicas.filter(|it| lost.iter().all(|node| it.voters.contains(node)));
        bereft.all(|it| lost.iter().all(|node| it.waiting_for.contains(node)))
    });
}

/// Only their processes ended, so their marks prove their disks.
#[test]
fn written_off_nodes_that_are_started_again_form_no_second_group() {
    let mut cluster = Cluster::start();
    cluster.open(2, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    ["node1", "node2"].into_iter().for_each(|name| cluster.fleet.kill_process(name).unwrap());
    await_survivors(&cluster, [1, 2]);
    cluster.run(&format!("{WRITE_OFF} node1,node2")).succeeds();

    cluster.fleet.pause("node0").unwrap();
    ["node1", "node2"].into_iter().for_each(|name| cluster.fleet.start(name).unwrap());
    let (surveyor, groups) = (cluster.surveyor(), cluster.fleet.cluster().groups);
    // A replica is stalled once it has had no leader for longer than an election takes.
    eventually("both have waited for the survivor", || {
        let survey = surveyor.survey();
        let replicas: Vec<_> = (0..groups).flat_map(|group| survey.replicas(group)).collect();
        assert!(replicas.iter().all(|it| it.1.role() == Role::Held), "a second group is forming");
        replicas.len() == 2 * groups as usize && replicas.iter().all(|it| it.1.stalled)
    });
    cluster.fleet.resume("node0").unwrap();
    cluster.pay(1, &[(1, -10), (2, 10)]);
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
    assert_eq!(cluster.fleet.missing(), [""; 0]);
}

/// No node is left to give them the newer file, and a payment waits for them as they wake.
#[test]
fn nodes_that_are_written_off_while_paused_confirm_nothing_when_they_wake() {
    let mut hosts = Hosts::start(&layout(3));
    hosts.cluster.open(2, 100);
    let paused = ["node1", "node2"];
    paused.into_iter().for_each(|node| hosts.host(node).pause(node).unwrap());
    let said = hosts.run(OPERATOR, &format!("{WRITE_OFF} node1,node2")).said();
    assert!(said.contains("Installing") && !said.contains("may not know"), "{said}");
    hosts.power_off("node0");

    let mut payment = hosts.host("node1").command("transfer");
    payment.args(["--id", "1", "1:-10", "2:10", "--timeout", "10s"]);
    let mut payment = meridian_fleet::spawn(payment, meridian_fleet::Lifetime::Tied).unwrap();
    paused.into_iter().for_each(|node| hosts.host(node).resume(node).unwrap());
    assert!(!payment.wait().unwrap().success(), "a second group has confirmed a transfer");
    assert!(hosts.run("node1", "status").said().contains("may have been written off"));

    hosts.boot("node0");
    hosts.wait_for(Goal::Whole);
    hosts.pay(2);
    assert_eq!(hosts.balances("node1"), [90, 110]);
}

#[test]
fn a_write_off_waits_for_every_node_and_fails_while_any_group_has_no_leader() {
    let mut cluster = Cluster::start_with(&LocalLayout { nodes: 5, ..small() });
    cluster.open(30, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.pay(1, &[(1, -10), (2, 10)]);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    // Two nodes that share groups with more than one other, and one of those others.
    let placement = cluster.fleet.cluster().topology().placement;
    let thirds = |a: u16, b: u16| {
        let shared = placement.iter().filter(|it| it.wanted.contains(&a) && it.wanted.contains(&b));
        let thirds = shared.flat_map(|it| it.wanted.clone()).filter(|&it| it != a && it != b);
        thirds.collect::<std::collections::BTreeSet<_>>()
    };
    let mut pairs = (0..5).flat_map(|a| (0..a).map(move |b| (a, b)));
    let (a, b) = pairs.find(|&(a, b)| thirds(a, b).len() > 1).unwrap();
    let [a_name, b_name, silent] =
        [a, b, *thirds(a, b).first().unwrap()].map(|it| format!("node{it}"));
    for name in [&a_name, &b_name, &silent] {
        cluster.fleet.kill(name).unwrap();
    }
    for name in [&a_name, &b_name] {
        disk::erase(&cluster.fleet.data_dir(name).unwrap()).unwrap();
    }
    let (lost, write_off) = ([a.into(), b.into()], format!("{WRITE_OFF} {a_name},{b_name}"));
    await_survivors(&cluster, lost);
    cluster.run(&write_off).fails(1, &format!("the write-off waits for {silent},"));
    assert_eq!(cluster.surveyor().survey().total("write_offs"), 0);

    cluster.fleet.start(&silent).unwrap();
    eventually("the write-off frees every group", || cluster.run(&write_off).0.status.success());
    cluster.fleet.wait_for(Goal::Led).unwrap();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

#[test]
fn a_write_off_does_not_succeed_beside_a_group_that_has_no_survivor() {
    let mut cluster = Cluster::start_with(&LocalLayout { nodes: 4, ..small() });
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let placement = cluster.fleet.cluster().topology().placement;
    let orphan = placement.iter().position(|it| !it.wanted.contains(&3)).unwrap();
    ["node0", "node1", "node2"].into_iter().for_each(|name| cluster.fleet.kill(name).unwrap());
    [[0, 1], [0, 2], [1, 2]].into_iter().for_each(|lost| await_survivors(&cluster, lost));
    let ran = cluster.run(&format!("{WRITE_OFF} node0,node1,node2"));
    ran.fails(1, &format!("group {orphan} ("));
    assert!(cluster.surveyor().survey().total("write_offs") > 0);
}
