//! Adding, draining and replacing nodes while money moves.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use meridian_client::{Client, Credentials, Error, Options, Role, SetupError};
use meridian_cluster::{Address, Change, LOOPBACK, LocalLayout};
use meridian_fleet::{Canvass, Goal, Lifetime, PATIENCE, Ports, block_on, disk, spawn};
use meridian_model::ReadAt;

use crate::harness::{BINARY, Cluster, assert_sound, eventually, small, transfer};
use crate::hosts::{Hosts, OPERATOR, layout};

#[test]
fn doubling_and_then_draining_under_load_loses_nothing() {
    let mut cluster = Cluster::start();
    let traffic = cluster.load(12);
    let added = cluster.run("add-node --count 3 --timeout-s 120 --json").json();
    assert_eq!(added["added"], serde_json::json!(["node3", "node4", "node5"]));
    cluster.run("drain node0 node4 --timeout-s 120").succeeds();
    cluster.fleet.reload().unwrap();
    assert!(cluster.fleet.process("node0").is_none());
    cluster.run("drain node1 node2").fails(2, "3 replicas need as many nodes");
    assert_sound(traffic);

    // What is left is enough, even from cold, and nothing lingers where it does not belong.
    let before = block_on(cluster.client.audit(ReadAt::Strong)).unwrap();
    cluster.fleet.kill_all().unwrap();
    assert!(!cluster.fleet.up().unwrap().contains(&"node0".to_owned()));
    assert_eq!(block_on(cluster.client.audit(ReadAt::Strong)).unwrap().totals, before.totals);
    let surveyor = cluster.surveyor();
    eventually("each group has just three replicas", || {
        let replicas = surveyor.survey().nodes.iter().flatten().flat_map(|it| &it.groups).count();
        replicas as u32 == 3 * cluster.fleet.cluster().groups
    });
}

#[test]
fn a_dead_node_is_replaced_under_load_and_its_successor_counts() {
    let mut cluster = Cluster::start();
    let traffic = cluster.load(8);
    cluster.fleet.kill("node1").unwrap();
    disk::erase(&cluster.fleet.data_dir("node1").unwrap()).unwrap();
    cluster.run("replace node1 --timeout-s 120").succeeds();
    cluster.fleet.kill("node0").unwrap();
    assert_sound(traffic);
}

#[test]
fn a_region_lost_for_good_is_drained_and_later_rebuilt() {
    let mut layout = LocalLayout { nodes: 6, lanes: 1, ..small() };
    layout.shape.regions = 3;
    let mut cluster = Cluster::start_with(&layout);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let traffic = cluster.load(8);
    for name in ["node0", "node3"] {
        cluster.fleet.kill(name).unwrap();
    }
    cluster.run("drain node0 node3 --timeout-s 120").succeeds();
    cluster.run("add-node --region 0 --timeout-s 120").succeeds();
    cluster.fleet.reload().unwrap();
    let surveyor = cluster.surveyor();
    eventually("it leads again", || surveyor.survey().leader(0).is_some_and(|it| it.0 == 6));
    assert_sound(traffic);
}

#[test]
fn a_pinned_group_is_led_where_it_is_pinned() {
    let mut cluster = Cluster::start_with(&LocalLayout { nodes: 4, ..small() });
    let wanted = cluster.fleet.cluster().topology().placement[0].wanted.clone();
    let outsider = (0..4).find(|node| !wanted.contains(node)).unwrap();
    let pin = vec![meridian_cluster::Lead { group: 0, node: outsider, extra_load: 0 }];
    cluster.fleet.change(&Change { pin, ..Change::default() }).unwrap();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let surveyor = cluster.surveyor();
    eventually("it leads", || surveyor.survey().leader(0).is_some_and(|it| it.0 == outsider));
    assert!(cluster.run("rebalance --seconds 1 --dry-run --json").json()["pins"].is_array());
}

/// The command reads its cluster file from a pipe, so it gets past its measurement only once the change is made.
#[test]
fn rebalance_gives_up_what_it_measured_before_a_change() {
    let mut cluster = Cluster::start_with(&LocalLayout { nodes: 4, ..small() });
    let (file, pipe) = (cluster.fleet.cluster().path.clone(), cluster.folder().join("pipe.toml"));
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let feed = || {
        let (pipe, text) = (pipe.clone(), std::fs::read(&file).unwrap());
        std::thread::spawn(move || std::fs::write(pipe, text))
    };
    let mut command = Command::new(BINARY);
    command.args(["rebalance", "--seconds", "1", "--cluster"]).arg(&pipe);
    command.stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = spawn(command, Lifetime::Tied).unwrap();
    let mut said = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    feed();
    assert!(said.any(|line| line.starts_with("Measuring")));

    let node = cluster.fleet.cluster().topology().placement[0].wanted[0];
    let pin = vec![meridian_cluster::Lead { group: 0, node, extra_load: 0 }];
    cluster.fleet.change(&Change { pin, ..Change::default() }).unwrap();
    feed();
    let said: String = said.collect();
    assert!(said.contains("was changed while its load was measured"), "{said}");
    assert_eq!(child.wait().unwrap().code(), Some(1));
}

#[test]
fn a_drain_of_silent_nodes_needs_no_write_off_for_the_next_restart() {
    let mut layout = LocalLayout { nodes: 7, lanes: 1, ..small() };
    (layout.shape.shards, layout.shape.groups) = (1, Some(1));
    let mut cluster = Cluster::start_with(&layout);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.run("drain node6 --timeout-s 120").succeeds();
    for name in ["node3", "node4", "node5"] {
        cluster.fleet.kill(name).unwrap();
    }
    cluster.run("drain node3 node4 node5 --without-majority --timeout-s 120").succeeds();
    let left = ["node0", "node1", "node2"];
    left.iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    left.iter().for_each(|it| cluster.fleet.start(it).unwrap());
    cluster.open(2, 10);
}

#[test]
fn a_client_that_was_given_one_address_outlives_every_node_that_it_first_knew() {
    let mut cluster = Cluster::start();
    cluster.open(2, 10);
    let (file, secrets) = (cluster.fleet.cluster(), cluster.fleet.cluster().secrets().unwrap());
    let unused = Ports::reserve(1).unwrap();
    let addresses = [Address::new(LOOPBACK, unused.base), file.nodes[1].api.clone()];
    let connect = |token: &str| {
        let credentials = Credentials { ca_pem: secrets.ca_pem().unwrap(), token: token.into() };
        let options = Options { deadline: PATIENCE, ..Options::default() };
        let addresses = &addresses[usize::from(token == "wrong")..];
        block_on(Client::connect(addresses, Some(&credentials), options))
    };
    assert!(matches!(connect("wrong"), Err(SetupError::Discovery(Error::Denied(_)))));
    let client = connect(secrets.token(Role::Payer).unwrap().expose()).unwrap();
    let pay = |id| block_on(client.transfer(transfer(id, &[(1, -1), (2, 1)]))).unwrap();
    pay(1);

    cluster.run("add-node --count 3 --timeout-s 120").succeeds();
    cluster.fleet.reload().unwrap();
    eventually("the idle client hears of them", || client.epoch() == cluster.fleet.cluster().epoch);
    cluster.run("drain node0 node1 node2 --timeout-s 120").succeeds();
    cluster.fleet.reload().unwrap();
    assert!((0..3).all(|node| cluster.fleet.process(&format!("node{node}")).is_none()));
    let paid = pay(2);
    assert!(block_on(client.now()).unwrap().earliest > paid.timestamp);
}

#[test]
fn the_last_node_that_clients_can_call_is_drained_only_once_a_successor_runs() {
    let mut hosts = Hosts::start(&layout(1));
    hosts.cluster.open(2, 100);
    hosts.run(OPERATOR, "add-node --count 3 --no-wait").succeeds();
    let drain = "drain node0 node1 node2 --no-wait";
    hosts.run(OPERATOR, drain).fails(1, "start node3, node4, node5 first");
    hosts.pay(1);
    ["node3", "node4", "node5"].into_iter().for_each(|node| hosts.join(node));
    eventually("it is drained", || hosts.run(OPERATOR, drain).0.status.success());
    hosts.pay(2);
    assert_eq!(hosts.balances(OPERATOR), [80, 120]);
}

#[test]
fn the_old_nodes_are_not_drained_while_only_one_of_their_successors_runs() {
    let mut hosts = Hosts::start(&layout(1));
    hosts.cluster.open(2, 100);
    hosts.run(OPERATOR, "add-node --count 3 --no-wait").succeeds();
    hosts.join("node3");
    eventually("node3 answers", || Canvass::of(&hosts.file(OPERATOR)).unwrap().has_answered(3));
    hosts.run(OPERATOR, "drain node0 node1 node2 --no-wait").fails(1, "node4, node5 first");
    hosts.pay(1);
}

#[test]
fn a_drain_waits_for_successors_that_have_just_been_started() {
    let mut hosts = Hosts::start(&layout(1));
    hosts.cluster.open(2, 100);
    hosts.run(OPERATOR, "add-node --count 3 --no-wait").succeeds();
    // They run beside the operator's file, as after `up`. Each stalls before it listens, until its pipe is fed.
    let (file, successors) = (hosts.file(OPERATOR), ["node3", "node4", "node5"]);
    let keys = successors.map(|name| {
        let path = file.folder().join("secrets").join(name).with_extension("key");
        let aside = path.with_extension("aside");
        std::fs::rename(&path, &aside).unwrap();
        assert!(Command::new("mkfifo").arg("-m600").arg(&path).status().unwrap().success());
        hosts.host(OPERATOR).reload().unwrap();
        hosts.host(OPERATOR).start(name).unwrap();
        (path, aside)
    });
    let mut command = hosts.host(OPERATOR).command("drain");
    command.args(["node0", "node1", "node2", "--no-wait"]).stderr(Stdio::piped());
    let mut child = spawn(command, Lifetime::Tied).unwrap();
    let mut said = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let first = said.next().unwrap();
    assert!(first.starts_with("Waiting for node3, node4, node5"), "{first}");
    for (path, aside) in keys {
        let mut pipe = std::fs::File::options().write(true).open(&path).unwrap();
        std::fs::rename(aside, &path).unwrap();
        pipe.write_all(&std::fs::read(path).unwrap()).unwrap();
    }
    let said: String = said.collect();
    assert!(child.wait().unwrap().success(), "{said}");
    hosts.pay(1);
}

#[test]
fn a_refused_change_does_not_advise_starting_nodes_that_were_written_off() {
    let mut hosts = Hosts::start(&layout(1));
    ["node1", "node2"].into_iter().for_each(|node| hosts.destroy(node));
    hosts.run(OPERATOR, "release --write-off node1,node2 --accept-data-loss").succeeds();
    hosts.run(OPERATOR, "replace node0 --no-wait").fails(1, ": replace node1, node2 and start");
}

#[test]
fn of_two_drains_at_once_that_leave_no_node_to_call_one_is_refused() {
    let mut hosts = Hosts::start(&LocalLayout { nodes: 5, ..layout(1) });
    hosts.cluster.open(2, 100);
    hosts.run(OPERATOR, "add-node --count 3 --no-wait").succeeds();
    let lock = hosts.file(OPERATOR).lock_for_change().unwrap();
    let drains = ["node0", "node1 node2 node3 node4"].map(|nodes| {
        let mut command = hosts.host(OPERATOR).command("drain");
        command.args(nodes.split(' ')).arg("--no-wait").stdout(Stdio::null());
        let child = spawn(command, Lifetime::Tied).unwrap();
        eventually("it waits for the folder's lock", || {
            let locks = std::fs::read_to_string("/proc/locks").unwrap();
            locks.lines().any(|it| it.contains("->") && it.contains(&format!(" {} ", child.id())))
        });
        child
    });
    drop(lock);
    let [one, other] = drains.map(|mut it| it.wait().unwrap().success());
    assert_ne!(one, other);
    hosts.pay(1);
}

/// The commands of 0.3.0 make such an epoch. A file cannot show that a retired node has not been revoked since.
#[test]
#[should_panic(expected = "the retired nodes serve, but a new client is refused")]
fn known_bug_a_new_client_calls_no_retired_node_even_if_no_other_runs() {
    let paid = {
        let hosts = Hosts::start(&layout(1));
        hosts.cluster.open(2, 100);
        hosts.run(OPERATOR, "add-node --count 3 --no-wait").succeeds();
        let retire = ["node0", "node1", "node2"].map(String::from).into();
        let file = hosts.file(OPERATOR).commit(&Change { retire, ..Change::default() }).unwrap();
        Canvass::of(&file).unwrap().spread().unwrap();
        let old = Client::new(hosts.cluster.fleet.cluster(), Options::default()).unwrap();
        eventually("a retired node tells the time", || block_on(old.now_on(0)).is_ok());
        let new = Client::new(&file, Options::default()).unwrap();
        block_on(new.transfer(transfer(2, &[(1, -1), (2, 1)])))
    };
    assert!(paid.is_ok(), "the retired nodes serve, but a new client is refused");
}
