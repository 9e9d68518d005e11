//! A rolling upgrade from the release before this one, which `.ci/upgrade` builds.

use std::path::{Path, PathBuf};
use std::process::Command;

use meridian_client::{Client, Options};
use meridian_cluster::{Change, ClusterFile, FILE_NAME, LOOPBACK};
use meridian_fleet::{Fleet, Goal, Lifetime, Load, Ports, Traffic, Workload};
use meridian_model::{FORMAT, Format, RELEASE};

use crate::harness::{BINARY, Cluster, Ran, eventually};

const PREVIOUS_FORMAT: Format = 26;
const NEW_FEATURE: &str = "token add shop --role payer --debits 1 --owners 2";

/// A cluster whose processes start through a link, as if from one place where releases are installed.
struct Hosts {
    cluster: Cluster,
    installed: PathBuf,
    _ports: Ports,
}

impl Hosts {
    fn founded_by(binary: &Path) -> Self {
        let (folder, ports) = (tempfile::tempdir().unwrap(), Ports::reserve(64).unwrap());
        let (dir, installed) = (folder.path().join("cluster"), folder.path().join("meridian"));
        let up = format!("up --lanes 2 --shards 12 --detach --base-port {}", ports.base);
        for line in [&up, "down"] {
            let mut command = Command::new(binary);
            Ran(command.args(line.split(' ')).arg("--dir").arg(&dir).output().unwrap()).succeeds();
        }
        std::os::unix::fs::symlink(binary, &installed).unwrap();
        let file = ClusterFile::load(dir.join(FILE_NAME)).unwrap();
        let client = Client::new(&file, Options::default()).unwrap();
        let mut fleet = Fleet::of(&installed, file, Lifetime::Tied);
        fleet.up().unwrap();
        Self { cluster: Cluster { fleet, client, folder }, installed, _ports: ports }
    }

    fn install(&self, binary: &Path) {
        let draft = self.installed.with_extension("new");
        std::os::unix::fs::symlink(binary, &draft).unwrap();
        std::fs::rename(draft, &self.installed).unwrap();
    }

    fn restart_on(&mut self, binary: &Path, name: &str) {
        self.cluster.fleet.wait_for(Goal::Whole).unwrap();
        self.install(binary);
        self.cluster.fleet.stop(name).unwrap();
        self.cluster.fleet.start(name).unwrap();
        self.cluster.fleet.wait_for(Goal::Whole).unwrap();
    }

    fn under_load(&mut self, seed: u64, seconds: u32, work: impl FnOnce(&mut Self)) {
        let load = Load { workload: Workload::Peak, wallets: 10_000, rate: 2_000, seconds, seed };
        let traffic = Traffic::start(&self.cluster.fleet, load).unwrap();
        work(self);
        let findings = traffic.finish().unwrap();
        findings.verdict().unwrap();
        assert_eq!(findings.measured.missed, 0);
    }
}

#[test]
#[ignore = "it needs the previous release: run .ci/upgrade"]
fn nodes_upgrade_and_go_back_under_load_until_it_is_final() {
    let old = &PathBuf::from(std::env::var_os("MERIDIAN_PREVIOUS").unwrap());
    let (new, mut hosts) = (Path::new(BINARY), Hosts::founded_by(old));
    hosts.under_load(1, 30, |hosts| {
        for (binary, name) in [(new, "node0"), (new, "node1"), (old, "node0"), (new, "node2")] {
            hosts.restart_on(binary, name);
        }
        hosts.cluster.run("upgrade finalize").fails(1, &format!("install {RELEASE} on node0"));
        hosts.cluster.run(NEW_FEATURE).fails(2, "upgrade finalize");
        for name in ["node0", "master0", "reference0"] {
            hosts.restart_on(new, name);
        }
    });
    let status = hosts.cluster.run("upgrade status --json").json();
    assert_eq!(status["format"], PREVIOUS_FORMAT);
    assert!(status["next_step"].as_str().unwrap().contains("upgrade finalize"));

    let unfinalized = hosts.cluster.fleet.cluster().folder().join("unfinalized.toml");
    std::fs::copy(&hosts.cluster.fleet.cluster().path, &unfinalized).unwrap();
    hosts.under_load(2, 6, |hosts| drop(hosts.cluster.run("upgrade finalize").succeeds()));
    let cluster = &mut hosts.cluster;
    eventually("all follow the new format", || {
        let status = cluster.run("upgrade status --json").json();
        status["nodes"].as_array().unwrap().iter().all(|it| it["format"] == FORMAT)
    });
    assert_eq!(cluster.run("upgrade finalize --json").json()["epoch"], 1);

    cluster.fleet.stop("node0").unwrap();
    for (binary, file, advice) in [
        (&**old, &cluster.fleet.cluster().path, format!("Install {RELEASE}")),
        (old, &unfinalized, "Install the release that wrote the folder".into()),
        (new, &unfinalized, "Copy the newest cluster file".into()),
    ] {
        let mut start = Command::new(binary);
        start.args(["node", "--name", "node0", "--cluster"]).arg(file);
        Ran(start.output().unwrap()).fails(1, &advice);
    }
    cluster.fleet.start("node0").unwrap();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.run(NEW_FEATURE).succeeds();
}

/// Its successor is never started, so it stays a voter. Finalizing would shut it out if its release were old.
#[test]
fn a_retired_node_counts_in_an_upgrade_while_it_has_replicas() {
    let cluster = Cluster::start();
    let add = vec![cluster.fleet.cluster().next_node(0, LOOPBACK)];
    let change = Change { add, retire: vec!["node0".into()], ..Change::default() };
    cluster.fleet.cluster().commit(&change).unwrap();
    eventually("its release is listed", || {
        let first = &cluster.run("upgrade status --json").json()["nodes"][0];
        first["name"] == "node0" && first["release"] == RELEASE
    });
}
