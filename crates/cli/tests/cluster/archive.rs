//! History outlasts the loss of an object of the archive, and one host's wrong settings.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use meridian_api::pb;
use meridian_cluster::Role;
use meridian_fleet::{Goal, block_on};
use meridian_model::limits::Limit;
use meridian_model::{Outcome, ReadAt, Refusal, Reply};

use crate::harness::{Cluster, eventually};
use crate::limits::exchange;

pub fn objects(folder: &Path) -> BTreeSet<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { objects(&path) } else { [path].into() }).collect()
}

fn pay(cluster: &Cluster) -> Outcome {
    cluster.pay(77, &[(1, -7), (2, 7)])
}

pub fn rebuild(cluster: &mut Cluster, nodes: &[&str]) {
    for node in nodes {
        cluster.fleet.wait_for(Goal::Whole).unwrap();
        cluster.fleet.kill(node).unwrap();
        fs::remove_dir_all(cluster.fleet.data_dir(node).unwrap()).unwrap();
        cluster.fleet.start(node).unwrap();
    }
    cluster.fleet.wait_for(Goal::Whole).unwrap();
}

/// A cluster with no archive so far. Every replica has the payment in a run, since each was copied.
fn paid() -> (Cluster, Outcome) {
    let mut cluster = Cluster::start();
    cluster.open(2, 1_000);
    let outcome = pay(&cluster);
    // The last postings would stay on the disk.
    cluster.pay(76, &[(1, -1), (2, 1)]);
    rebuild(&mut cluster, &["node0", "node1", "node2"]);
    (cluster, outcome)
}

/// Nodes that start later get these settings too.
pub fn restart_with(cluster: &mut Cluster, nodes: &[&str], store: &str, key: &str) {
    let [store, key_file] = [store, key].map(|it| cluster.folder().join(it));
    fs::write(&key_file, key.repeat(64)).unwrap();
    cluster.fleet.node_flags = vec![
        format!("--archive={}", store.display()),
        format!("--archive-key-file={}", key_file.display()),
        "--archive-after=1s".into(),
    ];
    for node in nodes {
        cluster.fleet.kill_process(node).and_then(|()| cluster.fleet.start(node)).unwrap();
        cluster.fleet.wait_for(Goal::Whole).unwrap();
    }
}

pub fn runs_archived(cluster: &Cluster, node: usize) -> Option<u64> {
    cluster.surveyor().survey().nodes[node].as_ref().ok().map(|it| it.counters["archive_runs"])
}

#[test]
fn rebuilt_replicas_do_not_depend_on_their_sources_objects() {
    let (mut cluster, outcome) = paid();
    restart_with(&mut cluster, &["node0", "node1", "node2"], "store", "1");
    eventually("all have archived", || (0..3).all(|it| runs_archived(&cluster, it) > Some(0)));
    rebuild(&mut cluster, &["node0", "node1", "node2"]);
    cluster.fleet.kill_all().unwrap();
    let is_copy = |it: &PathBuf| it.file_name().unwrap().to_str().unwrap().contains("-copy");
    let mut originals = objects(&cluster.folder().join("store"));
    originals.retain(|it| !is_copy(it));
    originals.iter().for_each(|it| fs::write(it, "").unwrap());
    cluster.fleet.up().unwrap();
    assert_eq!(pay(&cluster), outcome);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
}

fn a_host_with_other_settings_keeps_its_history(store: &str, key: &str) {
    let (mut cluster, outcome) = paid();
    restart_with(&mut cluster, &["node0"], store, key);
    restart_with(&mut cluster, &["node1", "node2"], "store", "1");
    eventually("the others have archived", || {
        (1..3).all(|it| runs_archived(&cluster, it) > Some(0))
    });
    eventually("status names it", || {
        let is_it = |it: &str| it.contains("fails for node0") && it.contains("cannot read it");
        cluster.run("status").said().lines().any(is_it)
    });
    eventually("it says that nothing has left", || runs_archived(&cluster, 0) == Some(0));
    rebuild(&mut cluster, &["node1", "node2", "node0"]);
    assert_eq!(pay(&cluster), outcome);
}

#[test]
fn a_host_without_the_mount_keeps_its_history() {
    a_host_with_other_settings_keeps_its_history("unmounted", "1");
}

#[test]
fn a_host_with_another_key_keeps_its_history() {
    a_host_with_other_settings_keeps_its_history("store", "2");
}

#[test]
fn reads_that_wait_for_the_archive_keep_out_no_recent_read() {
    let is_kept_out = {
        let (mut cluster, outcome) = paid();
        archive_all(&mut cluster);
        take_the_store_away(&mut cluster);
        let now = cluster.pay(78, &[(1, -1), (2, 1)]).timestamp;
        let read = |count, at| {
            let mut batch = pb::Batch::default();
            (0..count).for_each(|tag| batch.push_read(tag, &[1], ReadAt::Timestamp(at)));
            block_on(exchange(&cluster, Role::Auditor, vec![batch]))
        };
        let refused = [Reply::Failed(Refusal::OverLimit(Limit::PastReads).into())];
        let (late, mut is_kept_out) = (Reply::Failed(Refusal::Unavailable.into()), false);
        eventually("old reads have waited until their deadline", || {
            std::thread::scope(|scope| {
                let old = scope.spawn(|| read(3_000, outcome.timestamp));
                while !old.is_finished() {
                    is_kept_out |= read(1, now) == refused;
                }
                let old = old.join().unwrap();
                old.iter().filter(|it| **it == late).count() >= 1_024
                    && old.iter().all(|it| *it == late || *it == refused[0])
                    || is_kept_out
            })
        });
        is_kept_out
    };
    assert!(!is_kept_out, "old reads keep out a recent one");
}

fn archive_all(cluster: &mut Cluster) {
    let nodes = ["node0", "node1", "node2"];
    let books = nodes.map(|it| cluster.fleet.data_dir(it).unwrap().join("books"));
    let mut runs: Vec<_> = books.iter().flat_map(|it| objects(it)).collect();
    runs.retain(|it| it.extension().is_some_and(|ending| ending == "run"));
    restart_with(cluster, &nodes, "store", "1");
    eventually("the runs have left", || !runs.iter().any(|run| run.exists()));
}

fn take_the_store_away(cluster: &mut Cluster) {
    fs::rename(cluster.folder().join("store"), cluster.folder().join("away")).unwrap();
    // It empties the caches.
    cluster.fleet.kill_all().unwrap();
    cluster.fleet.up().unwrap();
}

fn back_up_an_idle_cluster_without_its_store(mut cluster: Cluster) {
    let backup = format!("backup --to {}", cluster.folder().join("backup").display());
    cluster.run(&backup).succeeds();
    archive_all(&mut cluster);
    take_the_store_away(&mut cluster);
    cluster.run("status --wait serving").succeeds();
    cluster.run(&backup).succeeds();
}

#[test]
fn the_backup_of_idle_groups_needs_no_archive() {
    back_up_an_idle_cluster_without_its_store(paid().0);
}

const HOLD: &str = "hold --id 77 --owner SHOP --expires 1h 1:-5 SHOP:5";

/// A shop in another group does these with wallet 1, and then pays that so many times.
fn back_up_a_hold_without_the_store(lines: &[&str], credits: u128) {
    let mut cluster = Cluster::start();
    cluster.open(20, 1_000);
    let sharding = cluster.fleet.cluster().sharding();
    let shop = (2..=20).find(|&it| sharding.group_of(it) != sharding.group_of(1)).unwrap();
    let payee = 2 + u64::from(shop == 2);
    for line in lines {
        let line = line.replace("SHOP", &shop.to_string()).replace("PAYEE", &payee.to_string());
        cluster.run(&line).succeeds();
    }
    (0..credits).for_each(|id| _ = cluster.pay(id, &[(shop, -1), (1, 1)]));
    rebuild(&mut cluster, &["node0", "node1", "node2"]);
    back_up_an_idle_cluster_without_its_store(cluster);
}

#[test]
fn the_backup_needs_no_archive_for_an_idle_groups_last_hold() {
    back_up_a_hold_without_the_store(&[HOLD], 0);
}

#[test]
fn the_backup_needs_no_archive_for_a_hold_that_only_credits_follow() {
    back_up_a_hold_without_the_store(&[HOLD], 1);
}

#[test]
fn the_backup_needs_no_archive_for_a_void_or_a_holds_credit_that_only_credits_follow() {
    let lines = [HOLD, "void --hold SHOP:77", "hold --expires 1h SHOP:-5 1:5"];
    back_up_a_hold_without_the_store(&lines, 1);
}

#[test]
#[should_panic(expected = "cannot read from the cluster")]
fn known_bug_the_backup_needs_the_archive_for_a_leg_of_zero_that_only_credits_follow() {
    back_up_a_hold_without_the_store(&["transfer SHOP:-5 1:0 PAYEE:5"], 1);
}

#[test]
fn a_lost_object_is_mended_with_no_replica_out_of_service() {
    let (mut cluster, outcome) = paid();
    archive_all(&mut cluster);
    cluster.fleet.kill_all().unwrap();
    let is_rows = |it: &PathBuf| it.to_str().unwrap().ends_with("-rows.0");
    let mut all = objects(&cluster.folder().join("store"));
    all.retain(is_rows);
    // An earlier one may be from an upload that a restart cut short.
    let newest = all.iter().max_by_key(|it| fs::metadata(it).unwrap().modified().unwrap());
    fs::remove_file(newest.unwrap()).unwrap();
    cluster.fleet.up().unwrap();
    let count = |name: &str| -> u64 {
        cluster.surveyor().survey().nodes.iter().flatten().map(|it| it.counters[name]).sum()
    };
    eventually("a book has been replaced", || count("installs") > 0);
    assert_eq!(count("replicas_damaged"), 0);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    assert_eq!(pay(&cluster), outcome);
}

#[test]
#[should_panic(expected = "all is called well")]
fn known_bug_status_is_slow_to_notice_that_the_archive_is_gone() {
    let said = {
        let (mut cluster, _) = paid();
        archive_all(&mut cluster);
        cluster.fleet.wait_for(Goal::Settled).unwrap();
        fs::rename(cluster.folder().join("store"), cluster.folder().join("away")).unwrap();
        cluster.run("status").said()
    };
    assert!(said.contains("archive"), "all is called well: {said}");
}
