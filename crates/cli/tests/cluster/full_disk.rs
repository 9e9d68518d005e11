//! Disks that fill are announced, stop no read, and stop payments only when no majority has room.

use std::path::PathBuf;
use std::time::Duration;

use meridian_client::{Client, Error, Options};
use meridian_cluster::LocalLayout;
use meridian_fleet::disk::DiskFault;
use meridian_fleet::{Goal, block_on};
use meridian_model::Refusal;

use crate::harness::{Cluster, assert_sound, eventually, small, transfer};
use crate::limits::Confined;
use crate::observe::once_it_shows;

fn disk(cluster: &Cluster, node: usize) -> serde_json::Value {
    let status: serde_json::Value =
        serde_json::from_slice(&cluster.run("status --json").0.stdout).unwrap();
    status["nodes"][node]["disk"].clone()
}

/// `low` is just within the reserve, and `full` has nothing free.
fn make_disk(cluster: &Cluster, node: usize, state: &str) {
    let fault = match state {
        "low" => DiskFault::Fill(disk(cluster, node)["reserve_bytes"].as_u64().unwrap() * 3 / 4),
        "full" => DiskFault::Fill(0),
        _ => DiskFault::Heal,
    };
    fault.inject(cluster.fleet.cluster(), &format!("node{node}")).unwrap();
    eventually(state, || (disk(cluster, node)["state"] == state) || state == "healed");
}

fn status(cluster: &Cluster) -> String {
    String::from_utf8(cluster.run("status").0.stdout).unwrap()
}

#[test]
fn with_every_disk_full_new_writes_are_refused_and_all_else_goes_on_until_there_is_room() {
    let cluster = Cluster::start();
    cluster.open(40, 100);
    let paid = cluster.pay(1, &[(1, -5), (2, 5)]);
    let options = Options { deadline: Duration::from_secs(2), ..Options::default() };
    let hasty = Client::new(cluster.fleet.cluster(), options).unwrap();
    for state in ["low", "full"] {
        (0..3).for_each(|node| make_disk(&cluster, node, state));
        once_it_shows(&["12 shards refuse new transfers", "disk of node2"], || status(&cluster));
        cluster.run("status").fails(1, "lack disk space");
        let refusal = block_on(hasty.transfer(transfer(2, &[(1, -7), (3, 7)]))).unwrap_err();
        assert!(matches!(refusal, Error::Refused(_)), "{refusal:?}");
        assert!(refusal.to_string().contains(&Refusal::DiskFull.to_string()), "{refusal}");
        cluster.run("open 41-80 --balance 5 --timeout 2s").fails(1, "nearly full");
        let names = String::from_iter((0..20).map(|it| format!(" --name user{it}")));
        cluster.run(&format!("open {names} --timeout 2s")).fails(1, "nearly full");
        assert_eq!(cluster.pay(1, &[(1, -5), (2, 5)]), paid);
        assert_eq!(cluster.balances(&[1, 2, 3]), [95, 105, 100]);
        cluster.run("lookup --owner 1 --id 1").succeeds();
        cluster.run("audit").succeeds();
    }
    (0..2).for_each(|node| make_disk(&cluster, node, "healed"));
    cluster.pay(2, &[(1, -7), (3, 7)]);
    assert_eq!(cluster.balances(&[1, 2, 3]), [88, 105, 107]);
}

#[test]
fn one_full_disk_misses_no_payment_and_its_node_catches_up_when_it_has_room() {
    let cluster = Cluster::start();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let traffic = cluster.load(8);
    let node0 = |key: &str| {
        let status = cluster.run("status --json").json();
        status["nodes"][0].pointer(key).and_then(|it| it.as_u64()).unwrap()
    };
    make_disk(&cluster, 0, "low");
    eventually("node0 leads nothing", || node0("/leaders") == 0);
    make_disk(&cluster, 0, "full");
    once_it_shows(&["disk of node0", "no room even to follow"], || status(&cluster));
    let before = node0("/counters/log_written_bytes");
    let findings = traffic.finish().unwrap();
    findings.verdict().unwrap();
    assert_eq!(findings.measured.missed, 0);
    let written = node0("/counters/log_written_bytes") - before;
    assert!(written < before / 2, "it wrote {written} bytes when full, and {before} until then");
    make_disk(&cluster, 0, "healed");
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    eventually("node0 leads again", || node0("/leaders") > 0);
}

#[test]
fn new_nodes_take_over_from_full_ones() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    (0..3).for_each(|node| make_disk(&cluster, node, "low"));
    once_it_shows(&["12 shards refuse new transfers"], || status(&cluster));
    cluster.run("replace node0").succeeds();
    cluster.run("replace node1").succeeds();
    cluster.run("transfer --id 1 1:-5 2:5").succeeds();
}

#[test]
fn a_drain_is_refused_if_its_replicas_fit_only_in_a_reserve() {
    let cluster = Cluster::start_with(&LocalLayout { nodes: 4, ..small() });
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    (0..3).for_each(|node| make_disk(&cluster, node, "low"));
    cluster.run("drain node3 --no-wait").fails(1, "has room for 0 more bytes");
}

/// Returns where another program can write to node0's disk.
fn on_a_small_disk(cluster: &mut Cluster, options: &str) -> (Confined, PathBuf) {
    let data = cluster.fleet.data_dir("node0").unwrap().display().to_string();
    let mount = format!(
        "cp -a {data} {data}.old && mount -t tmpfs -o {options} disk {data} \
         && cp -a {data}.old/. {data}"
    );
    let node = Confined::with_mounts(cluster, &mount);
    let filler = format!("/proc/{}/root{data}/filler", node.0.id());
    (node, filler.into())
}

/// The node may look in time, and then no write of its own fails.
#[test]
fn a_node_outlasts_another_program_that_takes_all_bytes_at_once() {
    let mut cluster = Cluster::start();
    let (mut node, filler) = on_a_small_disk(&mut cluster, "size=512m");
    let traffic = cluster.load_at(5_000, 10);
    let mut file = std::fs::File::create(&filler).unwrap();
    std::io::copy(&mut std::io::repeat(1), &mut file).unwrap_err();
    assert_sound(traffic);
    assert!(node.is_running());
    file.set_len(0).unwrap();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    crate::migration::assert_digests_agree(&cluster.fleet);
}

/// The node cannot see that coming, however often it looks.
#[test]
fn a_node_outlasts_another_program_that_takes_all_inodes() {
    let mut cluster = Cluster::start();
    let (mut node, filler) = on_a_small_disk(&mut cluster, "size=256m,nr_inodes=500");
    let log = cluster.folder().join("confined.log");
    let has_met_it = || std::fs::read_to_string(&log).unwrap().contains("the disk is full");
    std::fs::create_dir(&filler).unwrap();
    let (mut names, mut ids) = ((0..).map(|it: u32| filler.join(it.to_string())), 0..);
    cluster.open(1_000, 1 << 40);
    let legs = Vec::from_iter((2..=1_000).map(|it| (it, 1)).chain([(1, -999)]));
    while !has_met_it() {
        names.find(|it| std::fs::File::create(it).is_err());
        cluster.pay(ids.next().filter(|&it| it < 20_000).expect("it needs no file"), &legs);
    }
    cluster.pay(ids.next().unwrap(), &legs);
    assert!(node.is_running(), "the node has exited");
    std::fs::remove_dir_all(filler).unwrap();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    crate::migration::assert_digests_agree(&cluster.fleet);
    assert_eq!(cluster.balances(&[2]), [(1 << 40) + ids.start as i64]);
}
