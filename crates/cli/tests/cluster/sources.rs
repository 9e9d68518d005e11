//! Which masters the nodes ask and which sources those follow, and changing both while they run.

use std::thread::sleep;
use std::time::Duration;

use meridian_cluster::{Address, ClusterFile, LocalLayout, Source};
use meridian_fleet::Ports;
use meridian_time::{Span, Timestamp};

use crate::chrony::Chronyds;
use crate::harness::{Cluster, assert_sound, eventually, small};
use crate::masters::{edit, tells_a_time_above};
use crate::references::assert_nothing_missed;
use crate::steps::await_offset;

fn serving(cluster: &Cluster) -> usize {
    let status = cluster.run("status --json").0.stdout;
    let status: serde_json::Value = serde_json::from_slice(&status).unwrap();
    status["nodes"].as_array().unwrap().iter().filter(|node| node["serving"] == true).count()
}

/// Has each master follow one of the servers.
pub fn follow(file: &mut ClusterFile, servers: &Chronyds) {
    for (master, server) in file.masters.iter_mut().zip(&servers.addresses) {
        master.source = Some(Source::Ntp(server.clone()));
    }
    assert!(file.validate().unwrap_err().to_string().contains("remove the references"));
    file.references.clear();
}

pub fn switch_to(cluster: &mut Cluster, servers: &Chronyds) {
    edit(cluster, |file| follow(file, servers));
}

/// The servers keep this host's system time.
pub fn under_chronyd(layout: &LocalLayout) -> Option<(Cluster, Chronyds)> {
    let mut cluster = Cluster::create(layout);
    let servers = Chronyds::start(cluster.folder(), layout.shape.regions as u16, 0)?;
    switch_to(&mut cluster, &servers);
    cluster.fleet.up().unwrap();
    Some((cluster, servers))
}

pub fn following_real_servers() -> Option<(Cluster, Chronyds)> {
    under_chronyd(&small())
}

/// Six nodes in three regions, each region with its own servers.
pub fn on_real_servers() -> Option<(Cluster, Chronyds)> {
    let mut layout = LocalLayout { nodes: 6, lanes: 1, ..small() };
    layout.shape.regions = 3;
    under_chronyd(&layout)
}

#[test]
fn running_nodes_follow_their_masters_to_new_addresses() {
    let mut cluster = Cluster::start();
    let traffic = cluster.load(5);
    let (ports, mut file) = (Ports::reserve(5).unwrap(), cluster.fleet.cluster().clone());
    for (master, port) in file.masters.iter_mut().zip(ports.base..) {
        cluster.fleet.kill(&master.name).unwrap();
        master.address = Address::new(&master.address.host, port);
    }
    file.save().unwrap();
    cluster.fleet.reload().unwrap();
    file.masters.iter().for_each(|master| cluster.fleet.start(&master.name).unwrap());

    // Only a node that asks the new addresses can hear that they have all become too wide.
    assert_sound(traffic);
    for (fault, expected) in [("widen 40ms", 0), ("heal", 3)] {
        for master in &file.masters {
            eventually("it takes the fault", || {
                cluster.run(&format!("fault {} {fault}", master.name)).0.status.success()
            });
        }
        eventually(&format!("{expected} nodes serve"), || serving(&cluster) == expected);
    }
}

#[test]
fn masters_on_one_machine_count_as_one_liar() {
    let mut layout = small();
    layout.masters = 7;
    let mut cluster = Cluster::create(&layout);
    let mut file = cluster.fleet.cluster().clone();
    file.masters[..3].iter_mut().for_each(|master| master.machine = "shared".to_owned());
    file.save().unwrap();
    cluster.fleet.reload().unwrap();
    cluster.fleet.up().unwrap();
    let traffic = cluster.load(4);
    for master in &file.masters[..4] {
        cluster.run(&format!("fault {} lie -5s", master.name)).succeeds();
    }
    assert_sound(traffic);
    let asked = cluster.run("clock --json").json()["sources"].as_array().unwrap().len();
    assert_eq!(asked, 5);
}

/// As docs/deploy.md says. Real time is behind the simulated one here, which is the harder way.
#[test]
fn a_running_cluster_moves_from_the_simulated_reference_to_real_servers_in_one_edit() {
    let mut cluster = Cluster::start();
    let Some(servers) = Chronyds::start(cluster.folder(), 1, -15_000) else { return };
    let traffic = cluster.load_at(500, 8);
    sleep(Duration::from_secs(2));
    let said = tells_a_time_above(&cluster, 0, Timestamp::ZERO);
    switch_to(&mut cluster, &servers);
    await_offset(&cluster, &[0, 1, 2], Span::from_secs(15));
    ["reference0", "reference1", "reference2"]
        .iter()
        .for_each(|it| cluster.fleet.kill(it).unwrap());
    tells_a_time_above(&cluster, 1, said);
    assert_nothing_missed(traffic);
}

#[test]
fn a_move_to_real_servers_beside_a_dead_node_stops_no_group() {
    let mut cluster = crate::marks::short_of_a_node();
    let Some(servers) = Chronyds::start(cluster.folder(), 1, 2_000) else { return };
    switch_to(&mut cluster, &servers);
    await_offset(&cluster, &[0, 1], Span::from_secs(-2));
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

fn regions_go_on_without_one(outage_s: u32) {
    let Some((mut cluster, mut servers)) = on_real_servers() else { return };
    let traffic = cluster.load_at(500, outage_s + 1);
    servers.kill_region(0);
    crate::masters::ALL.iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    for node in cluster.fleet.cluster().nodes.clone().iter().filter(|node| node.region == 0) {
        cluster.fleet.kill(&node.name).unwrap();
    }
    let findings = traffic.finish().unwrap();
    eprintln!("{findings}");
    findings.verdict().unwrap();
    assert_eq!((serving(&cluster), findings.measured.missed), (4, 0), "{findings}");
}

#[test]
fn regions_with_real_servers_keep_time_without_each_other() {
    regions_go_on_without_one(5);
}

/// Far longer than a clock can go without its sources.
#[test]
#[ignore = "it takes five minutes"]
fn regions_with_real_servers_keep_time_without_each_other_for_five_minutes() {
    regions_go_on_without_one(300);
}

#[test]
fn masters_follow_real_servers_and_admit_it_when_those_are_gone() {
    let Some((mut cluster, servers)) = following_real_servers() else { return };
    let traffic = cluster.load(4);
    cluster.run("fault master0 lie -5s").succeeds();
    cluster.fleet.kill("node0").unwrap();
    cluster.fleet.start("node0").unwrap();
    assert_sound(traffic);

    drop(servers);
    eventually("a master says that it has lost its source", || {
        cluster.run("clock").said().contains("lost its reference")
    });
}

#[test]
fn clock_warns_of_a_server_whose_bound_nears_the_limit() {
    let Some((cluster, mut servers)) = following_real_servers() else { return };
    servers.stop_receivers();
    eventually("it warns", || {
        let clock = cluster.run("clock");
        clock.0.status.success() && clock.said().contains("and the limit is 10ms")
    });
}

#[test]
fn init_gives_masters_their_sources_and_no_references() {
    let folder = tempfile::tempdir().unwrap();
    let init = |name: &str, device: &str| {
        let follows = ["ntp.example", "ntp.example:1123", "::1", "10.0.0.1", device];
        let masters =
            (0..).zip(follows).map(|(n, it)| format!("master t{n}.example follows={it}\n"));
        let hosts = masters.chain((0..3).map(|n| format!("node db{n}.example\n")));
        std::fs::write(folder.path().join("hosts"), hosts.collect::<String>()).unwrap();
        crate::harness::meridian(&format!(
            "init --dir {0}/{name} --hosts {0}/hosts",
            folder.path().display()
        ))
    };
    init("faulty", "/dev/ptp0").fails(2, "needs `error_us` or `error_file`");
    init("mixed", "x\nmaster t5.example").fails(2, "give one to all, or to none");
    init("stock", "x\nntp gps.example").fails(2, "`master HOST follows=gps.example`");
    init("sound", "/dev/ptp0 error_us=50 ahead_s=37").succeeds();
    let file = std::fs::read_to_string(folder.path().join("sound/cluster.toml")).unwrap();
    for part in
        ["ntp.example:123", "ntp.example:1123", "[::1]:123", "error_us = 50", "ahead_s = 37"]
    {
        assert!(file.contains(part) && !file.contains("[[references]]"), "{part}: {file}");
    }
}

#[test]
fn a_leap_that_the_nodes_do_not_follow_expires_no_token() {
    let Some((cluster, servers)) = following_real_servers() else { return };
    let token = crate::tokens::add(&cluster, "books --role auditor --expires 1d");
    servers.step_all(3 * 86_400_000);
    await_offset(&cluster, &[0, 1, 2], Span::from_secs(-3 * 86_400));
    for _ in 0..5 {
        let said = crate::tokens::run_with(&cluster, &token, "now --timeout 300ms").said();
        assert!(!said.contains("expired"), "{said}");
    }
}
