//! The commands that make, start and stop a cluster, as a user runs them.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use meridian_cluster::{ClusterFile, FILE_NAME};
use meridian_fleet::{Fleet, Lifetime, Ports, disk, running, spawn};

use crate::harness::{BINARY, eventually, meridian};

#[test]
fn up_starts_only_what_is_not_running_and_never_formats_twice() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), Ports::reserve(64).unwrap());
    let (dir, file) = (folder.path().display(), folder.path().join(FILE_NAME));
    let up = format!("up --dir {dir} --shards 6 --base-port {} --detach --json", ports.base);
    assert_eq!(meridian(&up).json()["started"].as_array().unwrap().len(), 3 + 5 + 3);
    let mut fleet = Fleet::of(BINARY.as_ref(), ClusterFile::load(&file).unwrap(), Lifetime::Tied);
    let run = |line: &str| meridian(&format!("{line} --cluster {}", file.display()));
    run("open 1-2 --balance 100").succeeds();
    run("transfer --id 1 1:-5 2:5").succeeds();

    let status = run("status --wait settled --json").json();
    let (node, master) = (&status["nodes"][1], &status["masters"][0]);
    assert_eq!(node["pid"], fleet.process("node1").unwrap().pid);
    assert_eq!(node["data_dir"].as_str(), fleet.data_dir("node1").unwrap().to_str());
    assert_eq!(master["pid"], fleet.process("master0").unwrap().pid);

    fleet.kill("node1").unwrap();
    disk::erase(&fleet.data_dir("node1").unwrap()).unwrap();
    assert_eq!(run("status --json").json()["nodes"][1]["serving"], false);
    assert_eq!(meridian(&up).json()["started"], serde_json::json!(["node1"]));
    meridian(&up.replace("--shards 6", "--shards 7")).fails(2, "another --shards");

    assert_eq!(meridian(&format!("down --dir {dir} --json")).json()["stopped"], 11);
    assert!(running(&file).is_empty());
    meridian(&format!("up --dir {dir} --detach")).succeeds();
    assert!(run("balance 1").succeeds().contains("95"));

    // With every disk gone there is nothing to serve, and an empty ledger would be a lie.
    fleet.kill_all().unwrap();
    disk::erase(&folder.path().join("data")).unwrap();
    fleet.start_missing().unwrap();
    run("status --wait led --timeout-s 3").fails(1, "have no leader");
}

#[test]
fn killing_up_leaves_no_orphans() {
    let folder = tempfile::tempdir().unwrap();
    let mut command = Command::new(BINARY);
    command.args(["up", "--shards", "3", "--dir"]).arg(folder.path()).stdout(Stdio::piped());
    let mut up = spawn(command, Lifetime::Tied).unwrap();
    let first_line = BufReader::new(up.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    assert!(first_line.starts_with("Serving"));
    let file = folder.path().join(FILE_NAME);
    assert_eq!(running(&file).len(), 11);
    up.kill().unwrap();
    up.wait().unwrap();
    eventually("its processes end", || running(&file).is_empty());
}

#[test]
fn init_lays_out_six_hundred_hosts_and_names_a_bad_line() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, hosts) = (folder.path().join("cluster"), folder.path().join("hosts"));
    // `add-node` calls every host, and names would have it wait for a name server.
    let (host, ports) =
        (|n| format!("127.1.{}.{}", n / 200, 1 + n % 200), Ports::reserve(120).unwrap());
    let masters = (0..15).map(|n| format!("master {} region={}\n", host(n), n % 3));
    let nodes = (0..600).map(|n| format!("node {} region={} # a remark\n", host(n), n % 3));
    let list: String =
        [format!("reference {}\n", host(0))].into_iter().chain(masters).chain(nodes).collect();
    let flags = format!("--hosts {} --shards 2000 --base-port {}", hosts.display(), ports.base);
    let init = format!("init --dir {} {flags}", dir.display());

    std::fs::write(&hosts, format!("{list}node x colour=red")).unwrap();
    meridian(&init).fails(2, "line 617 of the list of hosts: a node has no key `colour`");
    assert!(!dir.exists());
    std::fs::write(&hosts, list).unwrap();
    meridian(&init).succeeds();
    meridian(&init).fails(1, "exists");
    meridian(&format!("up --dir {}", dir.display())).fails(2, "for other hosts");

    let cluster = ClusterFile::load(dir.join(FILE_NAME)).unwrap();
    assert_eq!((cluster.regions, cluster.settings.liars), (3, 2));
    let references = cluster.references.iter().map(|it| (it.region, &*it.machine));
    assert!(references.eq([(0, "127.1.0.1")]));
    assert!(!cluster.settings.allow_faults);
    assert_eq!(cluster.settings.restores, None, "only the operator can state that");
    let add = format!("add-node --cluster {} --host 127.1.3.1 --no-wait", cluster.path.display());
    meridian(&add).fails(1, "needs a majority of the nodes");
    assert!(cluster.secrets().unwrap().peer_tls("node600").is_err());
    meridian(&format!("{add} --without-majority")).succeeds();
    cluster.check_successor(&ClusterFile::load(&cluster.path).unwrap()).unwrap();
    cluster.secrets().unwrap().peer_tls("node600").unwrap();
}

#[test]
fn a_cluster_from_init_gets_its_time_with_no_further_word() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, hosts) = (folder.path().join("cluster"), folder.path().join("hosts"));
    let lines = "master 127.0.0.1 machine=a\nnode 127.0.0.1 machine=a\nnode 127.0.0.1 machine=b\n";
    std::fs::write(&hosts, lines).unwrap();
    let ports = Ports::reserve(120).unwrap();
    let flags = format!(
        "--hosts {} --replicas 1 --restores never --base-port {}",
        hosts.display(),
        ports.base
    );
    meridian(&format!("init --dir {} {flags}", dir.display())).succeeds();

    let cluster = ClusterFile::load(dir.join(FILE_NAME)).unwrap();
    let mut fleet = Fleet::of(BINARY.as_ref(), cluster, Lifetime::Tied);
    fleet.start("master0").unwrap();
    let tells_the_time = || fleet.command("clock").output().unwrap().status.success();
    eventually("the master has the time", tells_the_time);
}

#[test]
fn the_demo_ends_well_and_cleans_up() {
    let scratch = tempfile::tempdir().unwrap();
    let mut demo = Command::new(BINARY);
    let demo = demo.arg("demo").env("TMPDIR", scratch.path()).output().unwrap();
    assert!(crate::harness::Ran(demo).succeeds().contains("every promise held"));
    assert_eq!(scratch.path().read_dir().unwrap().count(), 0);
}

#[test]
fn up_finds_nodes_for_its_replicas_and_names_flags_that_cannot_work() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path().display();
    let up = |flags| meridian(&format!("up --dir {dir} --detach {flags}"));
    up("--nodes 1").fails(2, "two nodes");
    up("--nodes 3 --replicas 5").fails(2, "these flags make no cluster: 5 replicas");
    let started = up("--replicas 5 --shards 5 --lanes 1");
    meridian(&format!("down --dir {dir}")).succeeds();
    assert!(started.succeeds().contains("on 5 nodes"));
}
