//! A cluster as on real hosts: each node, and each operator, has a folder with a copy of the file.

use std::collections::BTreeMap;
use std::path::PathBuf;

use meridian_client::{Client, Options};
use meridian_cluster::{ClusterFile, FILE_NAME, LocalLayout};
use meridian_fleet::{Fleet, Goal, Lifetime, PATIENCE, Surveyor, block_on, disk};
use meridian_model::ReadAt;

use crate::harness::{BINARY, Cluster, Ran, small};

pub const OPERATOR: &str = "operator";

/// A founder's host has the node's name. The cluster's own file is read only by its sources of time.
pub struct Hosts {
    hosts: BTreeMap<String, Fleet>,
    pub cluster: Cluster,
}

/// Three nodes, and so many groups.
pub fn layout(groups: u32) -> LocalLayout {
    let mut layout = LocalLayout { lanes: 1, ..small() };
    layout.shape.groups = Some(groups);
    layout
}

impl Hosts {
    pub fn start(layout: &LocalLayout) -> Self {
        Self::start_from(Cluster::create(layout))
    }

    /// For a cluster that is formatted, with nothing running.
    pub fn start_from(cluster: Cluster) -> Self {
        let mut it = Self { hosts: BTreeMap::new(), cluster };
        let founding = it.cluster.fleet.cluster().clone();
        it.give(OPERATOR, &founding);
        for name in it.cluster.fleet.names() {
            if founding.node(&name).is_err() {
                it.cluster.fleet.start(&name).unwrap();
                continue;
            }
            it.give(&name, &founding);
            std::fs::create_dir(it.home(&name).join("data")).unwrap();
            std::fs::rename(it.cluster.fleet.data_dir(&name).unwrap(), it.data(&name)).unwrap();
            it.boot(&name);
        }
        it.wait_for(Goal::Whole);
        it
    }

    pub fn home(&self, host: &str) -> PathBuf {
        self.cluster.folder().join("hosts").join(host)
    }

    pub fn data(&self, node: &str) -> PathBuf {
        self.hosts[node].data_dir(node).unwrap()
    }

    pub fn file(&self, host: &str) -> ClusterFile {
        ClusterFile::load(self.home(host).join(FILE_NAME)).unwrap()
    }

    /// Copies a file to a host. A new host also gets all the keys that are in the folder of that file.
    pub fn give(&mut self, host: &str, file: &ClusterFile) {
        let home = self.home(host);
        if !home.exists() {
            std::fs::create_dir_all(home.join("secrets")).unwrap();
            for key in file.folder().join("secrets").read_dir().unwrap().map(Result::unwrap) {
                std::fs::copy(key.path(), home.join("secrets").join(key.file_name())).unwrap();
            }
        }
        let copy = ClusterFile { path: home.join(FILE_NAME), ..file.clone() };
        copy.save().unwrap();
        let fleet = || Fleet::of(BINARY.as_ref(), copy, Lifetime::Tied);
        self.hosts.entry(host.to_owned()).or_insert_with(fleet).reload().unwrap();
    }

    pub fn host(&mut self, host: &str) -> &mut Fleet {
        self.hosts.get_mut(host).unwrap()
    }

    pub fn boot(&mut self, node: &str) {
        self.host(node).start(node).unwrap();
    }

    /// Starts a node that the operator has added.
    pub fn join(&mut self, node: &str) {
        self.give(node, &self.file(OPERATOR));
        self.boot(node);
    }

    pub fn power_off(&mut self, node: &str) {
        self.host(node).kill(node).unwrap();
    }

    pub fn destroy(&mut self, node: &str) {
        self.power_off(node);
        disk::erase(&self.data(node)).unwrap();
    }

    pub fn run(&self, host: &str, line: &str) -> Ran {
        let mut words = line.split_whitespace();
        Ran(self.hosts[host].command(words.next().unwrap()).args(words).output().unwrap())
    }

    /// By the book, but for the wait.
    pub fn replace(&mut self, old: &str, new: &str) {
        self.run(OPERATOR, &format!("replace {old} --no-wait")).succeeds();
        self.join(new);
    }

    pub fn surveyor(&self) -> Surveyor {
        Surveyor::new(&self.file(OPERATOR)).unwrap()
    }

    pub fn wait_for(&self, goal: Goal) {
        self.surveyor().wait_for(goal, PATIENCE, |_| Ok(())).unwrap();
    }

    /// For the nodes that the host's file lists.
    pub fn client(&self, host: &str) -> Client {
        Client::new(&self.file(host), Options { deadline: PATIENCE, ..Options::default() }).unwrap()
    }

    /// Moves 10 from wallet 1 to wallet 2.
    pub fn pay(&self, id: u128) {
        let transfer = crate::harness::transfer(id, &[(1, -10), (2, 10)]);
        block_on(self.client(OPERATOR).transfer(transfer)).unwrap();
    }

    pub fn balances(&self, host: &str) -> Vec<i64> {
        block_on(self.client(host).balances(&[1, 2], ReadAt::Strong)).unwrap().balances.to_vec()
    }
}
