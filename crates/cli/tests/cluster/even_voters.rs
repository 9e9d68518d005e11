//! Four voters, and six in three regions. No operator helps.

use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use meridian_cluster::LocalLayout;
use meridian_fleet::{Goal, disk};

use crate::harness::{Cluster, assert_sound, meridian, small};
use crate::masters::power_off;

const WALLETS: u64 = 40;

/// Four nodes run their own masters. Six have four in each region.
fn begin(replicas: u16) -> Cluster {
    begin_with(replicas, if replicas == 6 { 4 } else { 0 })
}

/// Every group is on every node.
fn begin_with(replicas: u16, masters: u16) -> Cluster {
    let mut layout = LocalLayout { nodes: replicas, lanes: 1, ..small() };
    (layout.shape.replicas, layout.shape.regions) =
        (replicas.into(), if replicas == 6 { 3 } else { 1 });
    (layout.masters, layout.shape.settings.liars) = (masters, 1);
    let cluster = Cluster::start_with(&layout);
    cluster.open(WALLETS, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster
}

/// Every other wallet pays 1 to the last.
fn collect(cluster: &Cluster, id: u128) {
    let legs = (1..WALLETS).map(|it| (it, -1)).chain([(WALLETS, WALLETS as i64 - 1)]);
    cluster.pay(id, &Vec::from_iter(legs));
}

fn assert_collected(cluster: &Cluster, times: i64) {
    let payers = Vec::from_iter(1..WALLETS);
    assert_eq!(cluster.balances(&payers), vec![100 - times; payers.len()]);
}

/// Those that a bare quorum with node0 and node1 leaves out.
fn laggards(replicas: u16) -> Vec<String> {
    (replicas / 2 + 1..replicas).map(|it| format!("node{it}")).collect()
}

/// Where node1's data folder is, and a copy of it.
fn copy_folder(cluster: &Cluster) -> (PathBuf, PathBuf) {
    let (folder, copy) = (cluster.fleet.data_dir("node1").unwrap(), cluster.folder().join("copy"));
    disk::copy(&folder, &copy).unwrap();
    (folder, copy)
}

#[test]
fn a_power_cut_that_one_machine_does_not_survive_ends_by_itself_beside_an_old_or_empty_disk() {
    for (replicas, masters, is_empty) in [(4, 0, false), (4, 4, true), (6, 4, false), (6, 4, true)]
    {
        let mut cluster = begin_with(replicas, masters);
        cluster.fleet.pause("node1").unwrap();
        let (folder, copy) = copy_folder(&cluster);
        cluster.fleet.resume("node1").unwrap();
        let file = cluster.fleet.cluster().clone();
        let master = file.masters_in(file.nodes[1].region).nth(1).filter(|it| !it.is_in_node);
        let ceiling = master.map(|it| file.ceiling_path(&it.name));
        let ceiling = ceiling.map(|path| (std::fs::read(&path).unwrap(), path));
        laggards(replicas).iter().for_each(|name| cluster.fleet.kill(name).unwrap());
        collect(&cluster, 1);
        cluster.fleet.kill_all().unwrap();
        file.masters.iter().for_each(|it| power_off(&mut cluster, &it.name));
        ceiling.into_iter().for_each(|(old, path)| std::fs::write(path, old).unwrap());
        if is_empty { disk::erase(&folder) } else { disk::copy(&copy, &folder) }.unwrap();
        for name in cluster.fleet.names().iter().filter(|&it| it != "node0" && it != "master0") {
            cluster.fleet.start(name).unwrap();
        }
        assert_collected(&cluster, 1);
        collect(&cluster, 2);
        cluster.fleet.start_missing().unwrap();
        cluster.fleet.wait_for(Goal::Whole).unwrap();
        assert_collected(&cluster, 2);
    }
}

/// A node's mark and its nonces are all that it keeps in memory from one process to the next. With them its old disk
/// passes for proved, as it does when a host puts the machine back and gives no signal. `checkers/restore` does that to a
/// real guest.
#[test]
fn a_disk_that_is_put_back_with_its_memory_loses_nothing_beside_a_dead_node() {
    for replicas in [4, 6] {
        let mut cluster = begin(replicas);
        let file = cluster.fleet.cluster();
        let memory = [file.mark_path(1), file.tokens_path(1)];
        laggards(replicas).iter().for_each(|name| cluster.fleet.kill_process(name).unwrap());
        cluster.fleet.pause("node1").unwrap();
        let ((folder, copy), saved) = (copy_folder(&cluster), memory.clone().map(std::fs::read));
        cluster.fleet.resume("node1").unwrap();
        collect(&cluster, 1);
        ["node0", "node1"].iter().for_each(|name| cluster.fleet.kill_process(name).unwrap());
        // In place, since a folder that is a copy would give the restore away.
        put_back_in_place(&copy, &folder);
        let [mark, nonces] = saved.map(Result::unwrap);
        std::fs::write(&memory[0], stamped_now(mark)).unwrap();
        std::fs::write(&memory[1], nonces).unwrap();
        for name in laggards(replicas).iter().map(String::as_str).chain(["node1"]) {
            cluster.fleet.start(name).unwrap();
        }
        assert_collected(&cluster, 1);
        let log = std::fs::read_to_string(cluster.fleet.log_path("node1")).unwrap();
        assert!(log.contains("the disk is proved to have lost nothing"), "{log}");
        collect(&cluster, 2);
        cluster.fleet.start("node0").unwrap();
        cluster.fleet.wait_for(Goal::Whole).unwrap();
        assert_collected(&cluster, 2);
    }
}

/// A mark counts only if its file last changed at the time that it names. A host puts the two back together.
fn stamped_now(mut mark: Vec<u8>) -> Vec<u8> {
    let now = UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
    mark[4..12].copy_from_slice(&now.to_le_bytes());
    let checksum = crc32fast::hash(&mark[4..]);
    mark[..4].copy_from_slice(&checksum.to_le_bytes());
    mark
}

fn put_back_in_place(copy: &Path, folder: &Path) {
    for entry in std::fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let saved = copy.join(entry.file_name());
        match (entry.path().is_dir(), saved.exists()) {
            (true, true) => put_back_in_place(&saved, &entry.path()),
            (true, false) => std::fs::remove_dir_all(entry.path()).unwrap(),
            (false, true) => _ = std::fs::copy(saved, entry.path()).unwrap(),
            (false, false) => std::fs::remove_file(entry.path()).unwrap(),
        }
    }
}

#[test]
fn six_voters_go_on_under_load_without_a_region_while_a_third_node_reboots_on_an_old_disk() {
    let mut cluster = begin(6);
    cluster.fleet.pause("node1").unwrap();
    let (folder, copy) = copy_folder(&cluster);
    cluster.fleet.resume("node1").unwrap();
    let traffic = cluster.load(10);
    std::thread::sleep(Duration::from_secs(2));
    ["node0", "node3", "node1"].iter().for_each(|name| cluster.fleet.kill(name).unwrap());
    disk::copy(&copy, &folder).unwrap();
    cluster.fleet.start("node1").unwrap();
    cluster.fleet.wait_for(Goal::Led).unwrap();
    ["node0", "node3"].iter().for_each(|name| cluster.fleet.start(name).unwrap());
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    assert_sound(traffic);
}

#[test]
fn a_dead_voter_of_four_is_replaced_under_load() {
    let mut cluster = begin(4);
    let traffic = cluster.load(8);
    cluster.fleet.kill("node3").unwrap();
    cluster.run("replace node3").succeeds();
    cluster.fleet.reload().unwrap();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    assert_sound(traffic);
}

#[test]
fn init_gives_four_machines_of_one_region_four_replicas_and_says_what_each_shape_survives() {
    // Machines, regions, flags, and then the replicas and whether a power cut may kill one machine.
    let cases = [
        (3, 1, "", 3, false),
        (4, 1, "", 4, true),
        (4, 1, "--replicas 3", 3, false),
        (6, 3, "", 3, false),
        (6, 3, "--replicas 6", 6, false),
        (12, 3, "--replicas 6", 6, true),
    ];
    for (machines, regions, flags, replicas, bears_it) in cases {
        let (folder, liars) = (tempfile::tempdir().unwrap(), (machines / regions - 1) / 2);
        let node =
            |it| format!("node db{it}.example region={} follows=ntp.example\n", it % regions);
        let (dir, hosts) = (folder.path().display(), String::from_iter((0..machines).map(node)));
        std::fs::write(folder.path().join("hosts"), hosts).unwrap();
        let report = meridian(&format!(
            "init --dir {dir}/new --hosts {dir}/hosts --liars {liars} --json {flags}"
        ))
        .json();
        let survives = &report["survives"];
        assert_eq!(survives["replicas"], replicas, "{report}");
        assert_eq!(survives["power_cut_with_a_dead_machine"], bears_it, "{report}");
    }
}

#[test]
fn a_short_run_of_chaos_on_four_voters_breaks_no_promise() {
    let report = meridian(
        "chaos --seconds 25 --seed 1 --replicas 4 --shards 12 --lanes 1 --rate 100 --json",
    )
    .json();
    assert!(!report["faults"].as_object().unwrap().is_empty());
    assert_eq!(report["violations"], 0);
}
