//! A node goes by the newest settings and addresses, whether it runs or was down when they were set.

use std::net::TcpListener;

use meridian_cluster::LocalLayout;
use meridian_fleet::{Goal, Ports, block_on};
use meridian_model::ReadAt;

use crate::harness::{Cluster, eventually, small};
use crate::hosts::{Hosts, OPERATOR, layout};

#[test]
fn running_nodes_heal_as_soon_as_that_is_set() {
    let mut layout = LocalLayout { nodes: 4, lanes: 1, ..small() };
    layout.shape.settings.heal_after_s = 0;
    let mut cluster = Cluster::start_with(&layout);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.fleet.kill("node3").unwrap();
    cluster.run("set heal_after_s=2").succeeds();
    cluster.fleet.wait_for(Goal::Healed).unwrap();
}

/// An old disk brings the old setting with it, which is just what the new one was meant for.
#[test]
fn nodes_that_start_with_trusted_disks_stop_trusting_them_once_they_hear_of_it() {
    let mut layout = layout(1);
    layout.shape.settings.trust_disks = true;
    let mut hosts = Hosts::start(&layout);
    hosts.power_off("node1");
    hosts.run(OPERATOR, "set trust_disks=false").succeeds();
    ["node0", "node2"].into_iter().for_each(|it| hosts.power_off(it));
    hosts.boot("node1");
    let surveyor = hosts.surveyor();
    eventually("node1 runs", || surveyor.survey().nodes[1].is_ok());
    hosts.boot("node0");
    eventually("both have long been held", || {
        let survey = surveyor.survey();
        let is_held = |node| {
            let replica = survey.replica(node, 0);
            replica.map(|it| (it.role() == meridian_api::pb::group_status::Role::Held, it.stalled))
        };
        assert!((0..2).all(|it| is_held(it).is_none_or(|it| it.0)), "a disk was trusted");
        (0..2).all(|it| is_held(it) == Some((true, true)))
    });
}

#[test]
fn a_node_that_was_down_listens_at_its_new_port_from_its_first_start() {
    let (mut hosts, ports) = (Hosts::start(&layout(1)), Ports::reserve(4).unwrap());
    hosts.power_off("node2");
    hosts.run(OPERATOR, &format!("set node2.port={}", ports.base)).succeeds();
    hosts.boot("node2");
    hosts.wait_for(Goal::Whole);
}

#[test]
fn a_port_at_which_a_node_cannot_listen_is_set_back() {
    let (mut hosts, ports) = (Hosts::start(&layout(1)), Ports::reserve(4).unwrap());
    let _taken = TcpListener::bind(("127.0.0.1", ports.base)).unwrap();
    let old = hosts.file(OPERATOR).nodes[2].api.port;
    hosts.run(OPERATOR, &format!("set node2.port={}", ports.base)).succeeds();
    hosts.power_off("node2");
    hosts.run("node2", "node --name node2").fails(1, "cannot listen");
    hosts.run(OPERATOR, &format!("set node2.port={old}")).succeeds();
    // The first, brief question gets no answer.
    let peers = ["node0", "node1"];
    peers.iter().for_each(|it| hosts.host(it).pause(it).unwrap());
    hosts.boot("node2");
    let log = hosts.host("node2").log_path("node2");
    eventually("it has tried to start", || {
        std::fs::read_to_string(&log).unwrap().matches("against restores").count() > 1
    });
    peers.iter().for_each(|it| hosts.host(it).resume(it).unwrap());
    hosts.wait_for(Goal::Whole);
}

#[test]
fn restores_are_called_signalled_only_where_nodes_could_start_with_that() {
    let mut cluster = Cluster::start();
    let ran = cluster.run("set restores=signalled");
    if !ran.0.status.success() {
        ran.fails(1, "could read no generation ID");
    }
    cluster.fleet.stop("node2").unwrap();
    cluster.fleet.start("node2").unwrap();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
}

#[test]
fn a_running_client_follows_every_node_to_a_new_address() {
    let (mut hosts, ports) = (Hosts::start(&layout(1)), Ports::reserve(12).unwrap());
    hosts.cluster.open(2, 100);
    let client = hosts.client(OPERATOR);
    for (id, name) in (0..).zip(["node0", "node1", "node2"]) {
        block_on(client.balances(&[1], ReadAt::Strong)).unwrap();
        hosts.host(name).stop(name).unwrap();
        hosts.run(OPERATOR, &format!("set {name}.port={}", ports.base + 4 * id)).succeeds();
        hosts.boot(name);
        hosts.wait_for(Goal::Whole);
        eventually("the client finds it", || block_on(client.now_on(id)).is_ok());
    }
    block_on(client.balances(&[1], ReadAt::Strong)).unwrap();
}

#[test]
#[should_panic(expected = "it listens at its old port")]
fn known_bug_a_node_that_starts_alone_keeps_its_old_address() {
    let is_at_the_new_port = {
        let (mut hosts, ports) = (Hosts::start(&layout(1)), Ports::reserve(4).unwrap());
        hosts.power_off("node2");
        hosts.run(OPERATOR, &format!("set node2.port={}", ports.base)).succeeds();
        let (peers, old) = (["node0", "node1"], hosts.file("node2").nodes[2].api.port);
        peers.iter().for_each(|it| hosts.host(it).pause(it).unwrap());
        hosts.boot("node2");
        let listens = |port| std::net::TcpStream::connect(("127.0.0.1", port)).is_ok();
        eventually("it listens", || listens(old));
        peers.iter().for_each(|it| hosts.host(it).resume(it).unwrap());
        eventually("it has the epoch", || hosts.file("node2").epoch == 1);
        std::thread::sleep(std::time::Duration::from_secs(3));
        listens(ports.base)
    };
    assert!(is_at_the_new_port, "it listens at its old port");
}
