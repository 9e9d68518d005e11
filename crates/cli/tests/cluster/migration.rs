//! The migration beside faults, on the data of earlier releases.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use meridian_cluster::{ClusterFile, LocalLayout, Restored};
use meridian_fleet::{Fleet, Surveyor};

use crate::harness::{BINARY, Cluster, eventually, meridian, small};
use crate::released::{Released, UNFINISHED};

/// That file of each node that has replicas.
fn in_folders(released: &Released, file: &str) -> Vec<PathBuf> {
    let cluster = released.fleet.cluster();
    cluster.active_nodes().map(|it| cluster.locate(&it.1.data_dir).join(file)).collect()
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read).collect()
}

/// Every active node has compared its replicas with their peers', and none was found wrong.
pub fn assert_digests_agree(fleet: &Fleet) {
    let surveyor = Surveyor::new(fleet.cluster()).unwrap();
    eventually("all have compared their digests", || {
        let survey = surveyor.survey();
        assert_eq!(survey.total("replicas_damaged") + survey.total("flawed_ledgers"), 0);
        fleet.cluster().active_nodes().all(|(id, _)| {
            survey.nodes[usize::from(id)].as_ref().is_ok_and(|node| {
                let agreed = node.counters.get("digests_agreed").copied().unwrap_or(0);
                agreed >= node.groups.len() as u64 && node.groups.iter().all(|it| !it.disputed)
            })
        })
    });
}

#[test]
fn a_migration_is_killed_again_and_again_and_changes_no_log_or_run() {
    let mut released = Released::unpack(UNFINISHED);
    let data = released.dir().join("data");
    let history = || {
        let mut all = files(&data);
        all.retain(|path, _| path.iter().any(|it| it == "log" || it == "books"));
        all
    };
    let before = history();
    for micros in (0..).step_by(500) {
        let mut command = std::process::Command::new(BINARY);
        command.args(["migrate", "--dir"]).arg(released.dir()).stdout(Stdio::null());
        let mut migration = command.spawn().unwrap();
        std::thread::sleep(Duration::from_micros(micros));
        migration.kill().unwrap();
        if let Some(code) = migration.wait().unwrap().code() {
            assert_eq!(code, 0);
            break;
        }
    }
    assert!(before == history() && before.len() > 10);
    released.assert_whole();
    assert_digests_agree(&released.fleet);
}

#[test]
fn no_folder_changes_if_a_later_one_cannot_be_migrated() {
    let released = Released::unpack(UNFINISHED);
    let [first, last] = ["node0", "node4"].map(|it| released.fleet.data_dir(it).unwrap());
    for label in ["label", "label.copy"] {
        fs::copy(first.join(label), last.join(label)).unwrap();
    }
    let before = files(released.dir());
    released.migrate().fails(1, "belongs to another node");
    assert!(before == files(released.dir()));
}

#[test]
fn a_folder_that_restored_another_time_than_its_file_names_is_refused() {
    let mut released = Released::unpack(UNFINISHED);
    let restored_to = |ts| {
        let restored = Some(Restored { series: "a".into(), ts, ahead_nanos: 0, reached: 0 });
        ClusterFile { restored, ..released.fleet.cluster().clone() }
    };
    let (right, wrong) = (restored_to(1), restored_to(2));
    right.save().unwrap();
    for node in &right.nodes {
        let file = if node.name == "node3" { &wrong } else { &right };
        file.remember_in(&right.locate(&node.data_dir)).unwrap();
    }
    released.migrate().fails(2, "restored from series a at 2");

    fs::remove_file(released.fleet.data_dir("node3").unwrap().join("cluster-seen")).unwrap();
    released.migrate().succeeds();
    released.assert_whole();
    released.fleet.kill_all().unwrap();
    wrong.save().unwrap();
    released.run("node --name node0").fails(2, "ts = 1");
}

fn trusted_beside_a_dead_node(format: &str) -> Released {
    let mut released = Released::unpack(format);
    if format == "27" {
        released.use_archive();
    }
    // Otherwise each start would know the unpacked folder for a copy, and doubt it for that.
    in_folders(&released, "created").iter().for_each(|it| fs::remove_file(it).unwrap());
    let mut file = released.fleet.cluster().clone();
    file.settings.trust_disks = true;
    // The folders stand for the originals. A copy is never trusted.
    for node in &file.nodes {
        let _ = std::fs::remove_file(file.locate(&node.data_dir).join("created"));
    }
    file.save().unwrap();
    released.migrate().succeeds();
    released.fleet.reload().unwrap();
    for name in released.fleet.names().iter().filter(|it| *it != "node4") {
        released.fleet.start(name).unwrap();
    }
    released
}

#[test]
fn a_log_of_format_27_is_still_trusted() {
    trusted_beside_a_dead_node("27").run("balance 1001 --timeout 60s").succeeds();
}

/// Nothing in a log of format 26 shows that it has lost its newest file, so no word makes such a disk good.
#[test]
fn a_log_of_format_26_is_neither_trusted_nor_released_until_it_has_caught_up() {
    let mut released = trusted_beside_a_dead_node(UNFINISHED);
    released.run("balance 1001 --timeout 15s").fails(1, "");
    released.run("release --accept-data-loss").fails(1, "");
    released.run("balance 1001 --timeout 3s").fails(1, "");
    released.assert_whole();
    let records = in_folders(&released, "incomplete");
    eventually("the doubt has ended", || !records.iter().any(|it| it.exists()));
}

#[test]
fn a_local_cluster_whose_nodes_run_its_masters_is_migrated() {
    let mut layout = LocalLayout { masters: 0, ..small() };
    layout.shape.settings.liars = 1;
    let mut cluster = Cluster::start_with(&layout);
    cluster.fleet.stop_all().unwrap();
    let said = meridian(&format!("migrate --dir {}", cluster.folder().display())).succeeds();
    assert_eq!(said.matches("is up to date").count(), 3, "{said}");
}
