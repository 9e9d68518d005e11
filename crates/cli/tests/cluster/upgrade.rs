//! Upgrades.

use meridian_cluster::{Change, LOOPBACK};
use meridian_model::RELEASE;

use crate::harness::{Cluster, eventually};

/// Its successor is never started, so it stays a voter.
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
