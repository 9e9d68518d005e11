//! How a new epoch of the cluster file reaches nodes that each have a copy of their own.

use std::process::Stdio;
use std::time::Duration;

use meridian_client::{Cause, Client, Courier, Options, Role};
use meridian_cluster::{Change, ClusterFile, LOOPBACK, Lead, LocalLayout};
use meridian_fleet::{
    Canvass, Fleet, Goal, Lifetime, Load, PATIENCE, Quorum, Traffic, Workload, block_on, spawn,
};
use meridian_model::WalletId;

use crate::harness::{BINARY, Cluster, Ran, assert_sound, eventually, small, transfer};

/// The cluster's own file is the operator's, and no node reads it.
struct Hosts {
    nodes: Vec<Fleet>,
    cluster: Cluster,
}

fn copy_of(cluster: &Cluster, name: &str) -> ClusterFile {
    let path = cluster.folder().join(format!("{name}.toml"));
    let copy = ClusterFile { path, ..cluster.fleet.cluster().clone() };
    copy.save().unwrap();
    copy
}

fn pin(group: u32, node: u16) -> Change {
    Change { pin: vec![Lead { group, node, extra_load: 0 }], ..Change::default() }
}

impl Hosts {
    fn start(layout: &LocalLayout) -> Self {
        let (mut cluster, mut nodes) = (Cluster::create(layout), Vec::new());
        for name in cluster.fleet.names() {
            if cluster.fleet.cluster().node(&name).is_ok() {
                nodes.push(Fleet::of(BINARY.as_ref(), copy_of(&cluster, &name), Lifetime::Tied));
                nodes.last_mut().unwrap().start(&name).unwrap();
            } else {
                cluster.fleet.start(&name).unwrap();
            }
        }
        cluster.fleet.wait_for(Goal::Whole).unwrap();
        Self { nodes, cluster }
    }

    fn saved_by(&self, node: usize) -> ClusterFile {
        ClusterFile::load(&self.nodes[node].cluster().path).unwrap()
    }
}

#[test]
fn a_drain_reaches_every_node_and_one_that_was_down_gets_it_from_a_peer() {
    let mut hosts = Hosts::start(&LocalLayout { nodes: 4, ..small() });
    let stale = Fleet::of(BINARY.as_ref(), copy_of(&hosts.cluster, "stale"), Lifetime::Tied);
    let traffic = hosts.cluster.load(6);
    hosts.nodes[0].kill("node0").unwrap();
    hosts.cluster.run("drain node3 --no-wait").succeeds();
    assert_eq!([0, 1, 2, 3].map(|node| hosts.saved_by(node).epoch), [0, 1, 1, 1]);

    hosts.nodes[0].start("node0").unwrap();
    let status = stale.command("status").args(["--wait", "settled", "--json"]).output();
    assert_eq!(Ran(status.unwrap()).json()["epoch"], 1, "an old copy is enough to watch with");
    assert!(hosts.saved_by(0).nodes[3].retired.is_some());
    hosts.nodes[3].kill("node3").unwrap();
    assert_sound(traffic);
}

#[test]
fn of_two_writers_one_is_refused_and_only_an_operator_may_write() {
    let hosts = Hosts::start(&small());
    // A node that is too slow for a canvass gets little time for the offer, which is not this story.
    let canvass = |name| {
        let mut canvass = None;
        eventually("every node answers a canvass", || {
            let heard = canvass.insert(Canvass::of(&copy_of(&hosts.cluster, name)).unwrap());
            (0..3).all(|node| heard.has_answered(node))
        });
        canvass.unwrap().catch_up().unwrap()
    };
    let (first, second) = (canvass("first"), canvass("second"));
    let (winner, missed) = first.publish(&pin(0, 1)).unwrap();
    assert!(missed.is_empty());
    let refusal = second.publish(&pin(0, 2)).unwrap_err().to_string();
    assert!(refusal.contains("try again"), "{refusal}");
    assert_eq!(ClusterFile::load(&second.newest.path).unwrap().epoch, 0);
    assert!((0..3).all(|node| hosts.saved_by(node).pins == winner.pins));

    let payer = Courier::new(&winner, Role::Payer, PATIENCE).unwrap();
    let text = winner.with(&pin(0, 2)).unwrap().to_text().unwrap();
    assert!(matches!(block_on(payer.offer(0, &text)), Err(Cause::Denied(_))));
    let operator = Courier::new(&winner, Role::Operator, PATIENCE).unwrap();
    assert!(block_on(operator.offer(0, &text.replace("group = 0", "group = 99"))).is_err());
    assert_eq!(hosts.saved_by(0).epoch, 1);

    // Its second try builds on the winner's epoch.
    let (next, _) = canvass("second").publish(&pin(1, 2)).unwrap();
    assert_eq!((next.epoch, next.pins.len()), (2, 2));
}

#[test]
fn files_that_have_parted_are_reported_and_stop_further_changes_but_no_transfers() {
    let mut hosts = Hosts::start(&small());
    let founding = hosts.cluster.fleet.cluster().clone();
    let traffic = hosts.cluster.load(3);
    hosts.nodes[2].kill("node2").unwrap();
    let (ours, _) = Canvass::of(&founding).unwrap().publish(&pin(0, 1)).unwrap();
    // A node that has missed the offer would take node2's file instead.
    eventually("the others have our file", || {
        let _ = Canvass::of(&ours).and_then(|it| it.spread());
        [0, 1].map(|node| hosts.saved_by(node).epoch) == [1, 1]
    });
    hosts.saved_by(2).commit(&pin(0, 2)).unwrap();
    hosts.nodes[2].start("node2").unwrap();

    hosts.cluster.fleet.reload().unwrap();
    let surveyor = hosts.cluster.surveyor();
    eventually("a node and a survey both tell", || {
        let survey = surveyor.survey();
        let trouble = survey.shortfall(Goal::Whole).unwrap_or_default();
        trouble.contains("node2 has another epoch 1") && survey.total("cluster_files_refused") > 0
    });
    for command in ["add-node", "release --write-off node0"] {
        hosts.cluster.run(command).fails(1, "node2's cluster file has parted");
    }
    assert_sound(traffic);

    // As the runbook says.
    hosts.nodes[2].stop("node2").unwrap();
    std::fs::copy(&ours.path, hosts.saved_by(2).path).unwrap();
    hosts.nodes[2].start("node2").unwrap();
    hosts.cluster.fleet.wait_for(Goal::Settled).unwrap();
}

/// Only node2 has the file that lacks node3. Returns once node3 leads a group, and node2 is back.
fn parted_over_a_new_node(layout: &LocalLayout, epochs: u32) -> (Hosts, ClusterFile) {
    let mut hosts = Hosts::start(layout);
    hosts.cluster.open(100, 1_000);
    hosts.nodes[2].stop("node2").unwrap();
    hosts.saved_by(2).commit(&pin(2, 2)).unwrap();
    let operator = &mut hosts.cluster.fleet;
    let add = vec![operator.cluster().next_node(0, LOOPBACK)];
    let change = Change { add, pin: [pin(1, 3).pin, pin(2, 2).pin].concat(), ..Change::default() };
    Canvass::of(operator.cluster()).unwrap().publish(&change).unwrap();
    operator.reload().unwrap();
    operator.start("node3").unwrap();
    let surveyor = hosts.cluster.surveyor();
    eventually("node3 leads", || surveyor.survey().leader(1).is_some_and(|it| it.0 == 3));
    if epochs == 2 {
        let operator = &mut hosts.cluster.fleet;
        Canvass::of(operator.cluster()).unwrap().publish(&pin(0, 0)).unwrap();
        operator.reload().unwrap();
    }
    hosts.nodes[2].start("node2").unwrap();
    eventually("node2 leads", || surveyor.survey().leader(2).is_some_and(|it| it.0 == 2));
    let ours = hosts.cluster.fleet.cluster().clone();
    (hosts, ours)
}

/// A transfer between groups 1 and 2.
fn legs(file: &ClusterFile) -> [(WalletId, i64); 2] {
    let wallet = |group| (1..=100).find(|&it| file.sharding().group_of(it) == group).unwrap();
    [(wallet(1), -1), (wallet(2), 1)]
}

fn mend(hosts: &mut Hosts, chosen: &ClusterFile) {
    hosts.nodes[2].stop("node2").unwrap();
    std::fs::copy(&chosen.path, hosts.saved_by(2).path).unwrap();
    hosts.nodes[2].start("node2").unwrap();
    hosts.cluster.fleet.wait_for(Goal::Settled).unwrap();
}

/// The file that has it may be of the same epoch as the other, or of a later one.
#[test]
fn a_node_that_a_parted_file_lacks_leaves_the_lead_to_others_so_that_transfers_go_on() {
    for epochs in [1, 2] {
        let (mut hosts, ours) = parted_over_a_new_node(&small(), epochs);
        let surveyor = hosts.cluster.surveyor();
        eventually("node3 has handed over", || {
            let survey = surveyor.survey();
            (0..ours.groups).all(|group| survey.leader(group).is_some_and(|it| it.0 != 3))
        });
        hosts.cluster.pay(1, &legs(&ours));
        assert_eq!(hosts.cluster.balances(&legs(&ours).map(|it| it.0)), [999, 1_001]);
        eventually("no wait is reported", || surveyor.survey().parted_leaders().unwrap().is_none());

        mend(&mut hosts, &ours);
        eventually("node3 leads again", || surveyor.survey().leader(1).is_some_and(|it| it.0 == 3));
    }
}

/// With one replica to a group, node3 has nobody to hand over to.
fn parted_over_a_sole_voter() -> (Hosts, ClusterFile) {
    let mut layout = small();
    layout.shape.replicas = 1;
    parted_over_a_new_node(&layout, 1)
}

#[test]
fn status_names_two_leaders_that_parted_files_keep_apart() {
    let (mut hosts, ours) = parted_over_a_sole_voter();
    hosts.cluster.run("status --wait led").succeeds();
    hosts.cluster.run("status").fails(1, "node3 and node2 both lead groups, but cannot talk");

    mend(&mut hosts, &ours);
    hosts.cluster.pay(1, &legs(&ours));
    assert_eq!(hosts.cluster.surveyor().survey().parted_leaders().unwrap(), None);
}

#[test]
#[should_panic(expected = "parted files stop a transfer")]
fn known_bug_a_group_that_only_a_new_node_can_lead_is_cut_off_by_a_parted_file() {
    let outcome = {
        let (_hosts, ours) = parted_over_a_sole_voter();
        let options = Options { deadline: Duration::from_secs(5), ..Options::default() };
        block_on(Client::new(&ours, options).unwrap().transfer(transfer(1, &legs(&ours))))
    };
    assert!(outcome.is_ok(), "parted files stop a transfer");
}

#[test]
fn across_regions_a_watcher_gives_a_hot_group_room_with_no_one_copying_a_file() {
    let mut layout = LocalLayout { nodes: 6, lanes: 1, ..small() };
    (layout.shape.regions, layout.shape.shards, layout.shape.groups) = (3, 48, Some(48));
    let hosts = Hosts::start(&layout);
    let load = Load { workload: Workload::Peak, wallets: 1_000, rate: 300, seconds: 12, seed: 1 };
    let traffic = Traffic::start(&hosts.cluster.fleet, load).unwrap();
    let mut command = hosts.cluster.fleet.command("rebalance");
    command.args(["--watch", "--seconds", "1", "--above", "1"]);
    command.stderr(Stdio::null());
    let mut watcher = spawn(command, Lifetime::Tied).unwrap();
    eventually("every node has a pin", || (0..6).all(|node| hosts.saved_by(node).epoch > 0));
    watcher.kill().unwrap();
    watcher.wait().unwrap();

    // The move goes on without it.
    hosts.cluster.run("status --wait settled").succeeds();
    let file = hosts.saved_by(0);
    let hot = file.pins.iter().max_by_key(|pin| pin.extra_load).unwrap();
    let survey = hosts.cluster.run("status --json").json();
    let led = &survey["nodes"][usize::from(file.node(&hot.node).unwrap().0)]["groups_led"];
    assert!(led.as_u64().unwrap() < 8, "it leads {led} groups, as many as any: {:?}", file.pins);
    assert_sound(traffic);
}

#[test]
fn a_node_whose_file_names_no_living_peer_is_given_the_new_one() {
    let mut hosts = Hosts::start(&small());
    let founding = hosts.saved_by(2);
    let operator = &mut hosts.cluster;
    for (old, new) in [(0, "node3"), (1, "node4")] {
        let add = vec![operator.fleet.cluster().next_node(0, LOOPBACK)];
        let change = Change { add, retire: vec![format!("node{old}")], ..Change::default() };
        Canvass::of(operator.fleet.cluster()).unwrap().publish(&change).unwrap();
        operator.fleet.reload().unwrap();
        operator.fleet.start(new).unwrap();
        operator.fleet.wait_for(Goal::Settled).unwrap();
        hosts.nodes[old].kill(&format!("node{old}")).unwrap();
    }
    hosts.nodes[2].kill("node2").unwrap();
    founding.save().unwrap();
    hosts.nodes[2].start("node2").unwrap();
    eventually("node2 has the newest file", || hosts.saved_by(2).epoch == 2);
    hosts.cluster.fleet.wait_for(Goal::Whole).unwrap();
}

#[test]
fn a_change_is_offered_to_nodes_that_were_too_slow_for_its_first_question() {
    let mut hosts = Hosts::start(&small());
    let names = ["node0", "node1", "node2"];
    hosts.nodes.iter_mut().zip(names).for_each(|(host, name)| host.pause(name).unwrap());
    let canvass = Canvass::of(hosts.cluster.fleet.cluster()).unwrap();
    hosts.nodes.iter_mut().zip(names).for_each(|(host, name)| host.resume(name).unwrap());
    canvass.publish_by(&pin(0, 1), Quorum::ThoseThatAnswer).unwrap();
    eventually("all have the file", || (0..3).all(|node| hosts.saved_by(node).epoch == 1));
}
