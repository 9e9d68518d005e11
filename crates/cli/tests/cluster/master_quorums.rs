//! Commands and waits that must leave the time masters their quorum.

use std::thread::sleep;
use std::time::Duration;

use meridian_api::pb::CutLinksRequest;
use meridian_client::{Client, Options};
use meridian_cluster::{Address, Change, ClusterFile, LOOPBACK, LocalLayout, Master, Source};
use meridian_fleet::{Canvass, Goal, Ports, block_on};
use meridian_time::Timestamp;

use crate::chrony::Chronyds;
use crate::harness::{Cluster, eventually, small};
use crate::hosts::{Hosts, OPERATOR};
use crate::masters::{await_serving, edit, power_off, tells_a_time_above};
use crate::references::{assert_nothing_missed, log};

/// Longer than a master's ceiling and then a node's samples last.
const OUTAGE: Duration = Duration::from_secs(16);

/// With so many separate masters in each region. If there are none, the nodes run them.
fn layout(nodes: u16, masters: u16) -> LocalLayout {
    let mut layout = LocalLayout { nodes, masters, lanes: 1, ..small() };
    (layout.shape.groups, layout.shape.settings.liars) = (Some(3), 1);
    layout
}

fn settled(layout: &LocalLayout) -> Cluster {
    let cluster = Cluster::start_with(layout);
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    cluster
}

fn masters(cluster: &mut Cluster) -> Vec<String> {
    cluster.fleet.reload().unwrap();
    cluster.fleet.cluster().masters.iter().map(|it| it.name.clone()).collect()
}

#[test]
fn whole_waits_for_the_master_of_a_rebooted_node() {
    let mut cluster = settled(&layout(3, 0));
    power_off(&mut cluster, "node0");
    cluster.fleet.start("node0").unwrap();
    let status = cluster.run("status --wait whole --json").json();
    assert_eq!(status["masters"][0]["serving"], true, "{status}");
}

#[test]
fn two_nodes_that_are_away_together_keep_their_masters() {
    let mut cluster = settled(&layout(6, 0));
    let before = masters(&mut cluster);
    ["node0", "node1"].into_iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    cluster.run("move-masters").succeeds();
    assert_eq!((masters(&mut cluster), before.len()), (before, 6));
}

#[test]
fn no_move_at_once_makes_a_second_quorum_beside_masters_that_are_not_retired() {
    let mut cluster = settled(&layout(3, 0));
    let zones = (0..3).map(|it| format!("node{it}.zone=a"));
    cluster.run(&format!("set {}", Vec::from_iter(zones).join(" "))).succeeds();
    cluster.run("add-node --count 6 --zone b,c,d --no-wait").succeeds();
    let before = masters(&mut cluster);
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    before.iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    cluster.run("move-masters --without-majority").fails(1, "a time of their own");
    assert_eq!(masters(&mut cluster), before);
}

/// Five nodes and four masters. The first node is dead, and its replicas have stand-ins.
fn healed_but_for_a_master() -> Cluster {
    let mut layout = layout(5, 0);
    layout.shape.settings.heal_after_s = 2;
    let mut cluster = settled(&layout);
    cluster.fleet.kill("node0").unwrap();
    eventually("only the master is missed", || {
        let waited = cluster.run("status --wait healed --timeout-s 1");
        assert!(!waited.0.status.success(), "it is called healed");
        waited.said().contains("the time masters of node0 do not serve")
    });
    cluster
}

fn tells_the_time(file: &ClusterFile, node: u16) -> bool {
    let options = Options { deadline: Duration::from_secs(2), ..Options::default() };
    block_on(Client::new(file, options).unwrap().now_on(node)).is_ok()
}

#[test]
#[should_panic(expected = "the second loss has stopped the time")]
fn known_bug_nothing_stands_in_for_a_dead_master_among_five_nodes() {
    let mut cluster = healed_but_for_a_master();
    cluster.fleet.kill("node1").unwrap();
    sleep(OUTAGE);
    assert!(tells_the_time(cluster.fleet.cluster(), 4), "the second loss has stopped the time");
}

#[test]
fn healed_waits_until_the_time_can_do_without_another_node() {
    let mut cluster = healed_but_for_a_master();
    cluster.run("move-masters").succeeds();
    assert_eq!(masters(&mut cluster), ["node1", "node2", "node3", "node4"]);
    cluster.run("status --wait healed").succeeds();
    cluster.fleet.kill("node1").unwrap();
    sleep(OUTAGE);
    cluster.open(2, 100);
}

#[test]
fn a_node_that_returns_takes_the_place_of_the_next_master_that_dies() {
    let mut cluster = healed_but_for_a_master();
    cluster.run("move-masters").succeeds();
    cluster.fleet.start("node0").unwrap();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.fleet.kill("node1").unwrap();
    cluster.run("move-masters").succeeds();
    assert_eq!(masters(&mut cluster), ["node0", "node2", "node3", "node4"]);
}

#[test]
fn a_successor_that_does_not_hear_its_source_counts_only_once_that_is_mended() {
    let mut cluster = Cluster::create(&layout(3, 0));
    let Some(servers) = Chronyds::start(cluster.folder(), 1, 0) else { return };
    edit(&mut cluster, |file| {
        for ((node, master), server) in
            file.nodes.iter_mut().zip(&mut file.masters).zip(&servers.addresses)
        {
            node.source = Some(Source::Ntp(server.clone()));
            master.source.clone_from(&node.source);
        }
        file.references.clear();
    });
    cluster.fleet.up().unwrap();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let (traffic, unused) = (cluster.load(35), Ports::reserve(1).unwrap());
    cluster.fleet.kill("node2").unwrap();
    let replace = format!("replace node2 --follows {LOOPBACK}:{}", unused.base);
    cluster.run(&replace).fails(1, "node3 does not count yet");
    assert_nothing_missed(traffic);
    assert_eq!(masters(&mut cluster), ["node0", "node1", "node2"]);

    cluster.run(&format!("set node3.follows={}", servers.addresses[3])).succeeds();
    cluster.run("move-masters").succeeds();
    assert_eq!(masters(&mut cluster), ["node0", "node1", "node3"]);
    tells_a_time_above(&cluster, 0, Timestamp::ZERO);
}

#[test]
fn the_successor_of_a_dead_separate_master_counts_only_once_it_serves() {
    let mut cluster = settled(&layout(3, 3));
    let (traffic, ports) = (cluster.load(20), Ports::reserve(2).unwrap());
    cluster.fleet.kill("master2").unwrap();
    let new = Master { machine: "new".into(), ..Master::on("new", 0, LOOPBACK, ports.base) };
    edit(&mut cluster, |file| file.masters.push(new));
    sleep(OUTAGE);
    cluster.run("now").succeeds();
    cluster.fleet.start("new").unwrap();
    await_serving(&cluster, &["new"]);
    for name in ["node0", "master0"] {
        eventually("it follows", || {
            log(&cluster, name).contains("following the changed cluster file")
        });
    }
    assert_nothing_missed(traffic);
}

#[test]
fn a_restarted_master_or_node_counts_no_listed_successor_that_does_not_run() {
    let (mut cluster, ports) = (settled(&layout(3, 3)), Ports::reserve(2).unwrap());
    cluster.fleet.kill("master2").unwrap();
    let new = Master { machine: "new".into(), ..Master::on("new", 0, LOOPBACK, ports.base) };
    edit(&mut cluster, |file| file.masters.push(new));
    eventually("it waits", || log(&cluster, "master0").contains("too few would serve"));
    let restarted = ["master0", "master1", "node0"];
    restarted.iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    restarted.iter().for_each(|it| cluster.fleet.start(it).unwrap());
    sleep(OUTAGE);
    assert!(tells_the_time(cluster.fleet.cluster(), 0), "the restart has stopped the time");
    cluster.fleet.start("new").unwrap();
    for name in restarted {
        eventually("it follows", || {
            log(&cluster, name).contains("following the changed cluster file")
        });
    }
}

#[test]
fn a_host_that_has_no_key_left_for_a_removed_master_follows_its_removal() {
    let mut hosts = Hosts::start(&layout(3, 4));
    let mut file = hosts.file("node0");
    file.masters.pop();
    file.secrets().unwrap().issue_time_keys(&file, "node0").unwrap();
    for key in hosts.home("node0").join("secrets").read_dir().unwrap().map(|it| it.unwrap().path())
    {
        let is_of_another = key.extension() == Some("ntp".as_ref()) && !key.ends_with("node0.ntp");
        if is_of_another || key.ends_with("ntp.key") {
            std::fs::remove_file(key).unwrap();
        }
    }
    hosts.give("node0", &file);
    let path = hosts.host("node0").log_path("node0");
    eventually("it follows", || {
        std::fs::read_to_string(&path).unwrap().contains("asking the changed time masters")
    });
}

/// Five masters need three if two may lie, and four if one may.
#[test]
fn liars_is_not_set_to_what_the_masters_that_serve_cannot_meet() {
    let mut cluster = settled(&small());
    ["master0", "master1"].iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    cluster.run("set liars=1").fails(1, "that would stop the time");
    assert_eq!(ClusterFile::load(&cluster.fleet.cluster().path).unwrap().epoch, 0);
}

const STAYING: [&str; 3] = ["master0", "master1", "master2"];

/// Region 1 has the odd nodes, and the masters 3 to 5.
fn with_a_second_region() -> Cluster {
    let mut layout = layout(6, 3);
    (layout.shape.regions, layout.shape.groups) = (2, Some(4));
    Cluster::create(&layout)
}

fn assert_time_restarts(cluster: &mut Cluster) {
    for name in ["master3", "master4", "master5"] {
        cluster.fleet.stop(name).unwrap();
    }
    STAYING.iter().for_each(|it| power_off(cluster, it));
    STAYING.iter().for_each(|it| cluster.fleet.start(it).unwrap());
    eventually("the silence is over", || {
        let answers = meridian_timekeeper::cluster::ask_masters(cluster.fleet.cluster()).unwrap();
        let stage = answers.get(STAYING[0]).map(|it| it.stage);
        assert!(
            stage != Some(meridian_timekeeper::Stage::TooFewToRestart { region: 1 }),
            "they wait for the retired region"
        );
        stage == Some(meridian_timekeeper::Stage::Serving)
    });
}

#[test]
fn the_time_restarts_without_the_separate_masters_of_a_retired_region() {
    let mut cluster = with_a_second_region();
    cluster.fleet.up().unwrap();
    cluster.run("drain node1 node3 node5").succeeds();
    assert_eq!(masters(&mut cluster), STAYING);
    assert_time_restarts(&mut cluster);
}

#[test]
fn masters_on_other_hosts_hear_from_their_nodes_that_a_region_is_retired() {
    let mut hosts = Hosts::start_from(with_a_second_region());
    let said = hosts.run(OPERATOR, "drain node1 node3 node5").succeeds();
    assert!(!said.contains("Keep these machines on"), "{said}");
    eventually("its own masters stop serving", || {
        let answers = meridian_timekeeper::cluster::ask_masters(hosts.cluster.fleet.cluster());
        answers.unwrap()["master3"].stage == meridian_timekeeper::Stage::Retired
    });
    hosts.run(OPERATOR, "set retired_region=0").fails(2, "`meridian drain` retires a region");
    assert_time_restarts(&mut hosts.cluster);
}

/// Region 0 is drained as release 0.5.0 did it, with no epoch for its masters, which are then switched off.
fn assert_pays_after_an_old_drain(last_step: impl Fn(&mut Hosts)) {
    let mut hosts = Hosts::start_from(with_a_second_region());
    hosts.cluster.open(2, 100);
    hosts.run(OPERATOR, "drain node0 node2 node4 --no-wait").succeeds();
    hosts.wait_for(Goal::Settled);
    ["node0", "node2", "node4"].into_iter().for_each(|it| hosts.power_off(it));
    last_step(&mut hosts);
    assert_eq!(hosts.file(OPERATOR).retired_regions(), [0].into());
    hosts.pay(1);
}

fn stop_the_first_regions_masters(hosts: &mut Hosts) {
    (0..3).for_each(|it| hosts.cluster.fleet.stop(&format!("master{it}")).unwrap());
}

#[test]
fn a_region_that_an_earlier_release_drained_is_left_out_once_its_nodes_are_revoked() {
    assert_pays_after_an_old_drain(|hosts| {
        hosts.run(OPERATOR, "upgrade check").fails(1, "Region 0 is drained");
        hosts.run(OPERATOR, "cert revoke node0 node2 node4").succeeds();
        stop_the_first_regions_masters(hosts);
        // Longer than the other masters go on without a quorum of the regions.
        std::thread::sleep(std::time::Duration::from_secs(15));
    });
}

#[test]
fn status_fails_while_no_node_serves_and_a_drained_region_is_left_out_without_the_time() {
    assert_pays_after_an_old_drain(|hosts| {
        stop_the_first_regions_masters(hosts);
        let others = ["master3", "master4", "master5"];
        others.iter().for_each(|it| hosts.cluster.fleet.pause(it).unwrap());
        let surveyor = hosts.surveyor();
        eventually("none serves", || {
            surveyor.survey().nodes.iter().flatten().all(|it| !it.serving)
        });
        hosts.run(OPERATOR, "status").fails(1, "shards cannot commit");
        hosts.run(OPERATOR, "status --wait led --timeout-s 1").fails(1, "after 1 s");
        hosts.run(OPERATOR, "move-masters").succeeds();
        others.iter().for_each(|it| hosts.cluster.fleet.resume(it).unwrap());
    });
}

/// Three separate masters have no sources, so node0 has come to run a fourth. Only the nodes know that.
fn with_outdated_separate_masters() -> Hosts {
    let mut cluster = Cluster::create(&layout(4, 3));
    edit(&mut cluster, |file| file.references.clear());
    let hosts = Hosts::start_from(cluster);
    let fourth = Change { start_masters: vec!["node0".into()], ..Change::default() };
    Canvass::of(&hosts.file(OPERATOR)).unwrap().publish(&fourth).unwrap();
    hosts
}

fn update_separate_masters(hosts: &Hosts) {
    let newest = hosts.file(OPERATOR);
    hosts.cluster.fleet.cluster().extended_by(&newest).unwrap().save().unwrap();
    hosts.run(OPERATOR, "status --wait whole").succeeds();
}

#[test]
fn whole_waits_until_separate_masters_count_the_same_masters_as_the_nodes() {
    let hosts = with_outdated_separate_masters();
    let waited = hosts.run(OPERATOR, "status --wait whole --timeout-s 2");
    assert!(waited.said().contains("goes by another list"), "{}", waited.said());
    update_separate_masters(&hosts);
}

#[test]
#[should_panic(expected = "one lost master has stopped the time")]
fn known_bug_separate_masters_do_not_hear_that_a_nodes_master_has_moved() {
    let mut hosts = with_outdated_separate_masters();
    update_separate_masters(&hosts);
    hosts.run(OPERATOR, "drain node0").succeeds();
    hosts.cluster.fleet.kill("master2").unwrap();
    sleep(OUTAGE);
    assert!(tells_the_time(&hosts.file(OPERATOR), 1), "one lost master has stopped the time");
}

/// Each host's file has an address that nobody listens on for every node but its neighbours. The links that it has to those are cut.
#[test]
fn six_nodes_in_a_ring_keep_the_time() {
    let mut hosts = Hosts::start(&layout(6, 0));
    let unused = Ports::reserve(6).unwrap();
    for me in 0..6 {
        let name = format!("node{me}");
        let mut file = hosts.file(&name);
        let far = Vec::from_iter((2..5).map(|it| (me + it) % 6));
        let drop_to = Vec::from_iter(far.iter().map(|&it| u32::from(it)));
        let cut = CutLinksRequest { drop_from: drop_to.clone(), drop_to, ..Default::default() };
        block_on(hosts.client(OPERATOR).cut_links(me, cut)).unwrap();
        for far in far {
            file.nodes[usize::from(far)].peer = Address::new(LOOPBACK, unused.base + far);
        }
        hosts.give(&name, &file);
    }
    sleep(OUTAGE);
    for node in 0..6 {
        assert!(tells_the_time(&hosts.file(OPERATOR), node), "node{node} has no time");
    }
}

#[test]
fn a_master_on_a_host_with_no_node_keeps_an_old_offset_as_its_floor() {
    let cluster = Cluster::create(&small());
    let mut file = cluster.fleet.cluster().clone();
    file.formats.clear();
    file.settings.time_offset_s = 3_600;
    file.save().unwrap();
    let ledger = meridian_timekeeper::system_time() + meridian_time::Span::from_secs(3_600);
    cluster.run("migrate --name master0").succeeds();
    assert!(ClusterFile::load(&file.path).unwrap().time_floor() >= ledger);
}
