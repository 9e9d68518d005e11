//! History outlasts the loss of an object of the archive, and one host's wrong settings.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use meridian_fleet::Goal;
use meridian_model::Outcome;

use crate::harness::{Cluster, eventually};

pub fn objects(folder: &Path) -> BTreeSet<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { objects(&path) } else { [path].into() }).collect()
}

fn pay(cluster: &Cluster) -> Outcome {
    cluster.pay(77, &[(1, -7), (2, 7)])
}

fn rebuild(cluster: &mut Cluster, nodes: &[&str]) {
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
    rebuild(&mut cluster, &["node0", "node1", "node2"]);
    (cluster, outcome)
}

/// Nodes that start later get these settings too.
fn restart_with(cluster: &mut Cluster, nodes: &[&str], store: &str, key: &str) {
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

fn runs_archived(cluster: &Cluster, node: usize) -> Option<u64> {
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
