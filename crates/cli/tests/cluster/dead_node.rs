//! One node is dead, and the others have an everyday fault. No operator helps.

use meridian_cluster::LocalLayout;
use meridian_fleet::{Goal, disk};

use crate::harness::{Cluster, eventually, small};

const WALLETS: u64 = 40;

fn begin(layout: &LocalLayout) -> Cluster {
    let cluster = Cluster::start_with(layout);
    cluster.open(WALLETS, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster
}

/// Every other wallet pays 1 to the last.
fn collect(cluster: &Cluster, id: u128) {
    let legs = (1..WALLETS).map(|it| (it, -1)).chain([(WALLETS, WALLETS as i64 - 1)]);
    cluster.pay(id, &Vec::from_iter(legs));
}

fn assert_two_were_collected(cluster: &Cluster) {
    let payers = Vec::from_iter(1..WALLETS);
    assert_eq!(cluster.balances(&payers), vec![98; payers.len()]);
}

fn wait_for_drop(cluster: &Cluster, node: u32) {
    let surveyor = cluster.surveyor();
    eventually("the dead node is dropped", || {
        let survey = surveyor.survey();
        survey.nodes.iter().flatten().flat_map(|it| &it.groups).all(|it| !it.voters.contains(&node))
    });
}

#[test]
fn a_node_that_is_shut_down_beside_a_dead_one_serves_again_on_its_own_disk_or_an_old_copy() {
    for is_restored in [false, true] {
        let mut cluster = begin(&small());
        let (folder, copy) =
            (cluster.fleet.data_dir("node0").unwrap(), cluster.folder().join("copy"));
        cluster.fleet.pause("node0").unwrap();
        disk::copy(&folder, &copy).unwrap();
        cluster.fleet.resume("node0").unwrap();
        cluster.fleet.kill("node2").unwrap();
        collect(&cluster, 1);
        cluster.fleet.stop("node0").unwrap();
        cluster.fleet.kill("node0").unwrap();
        if is_restored {
            disk::copy(&copy, &folder).unwrap();
        }
        cluster.fleet.start("node0").unwrap();
        collect(&cluster, 2);
        assert_two_were_collected(&cluster);
        cluster.fleet.start("node2").unwrap();
        cluster.fleet.wait_for(Goal::Whole).unwrap();
    }
}

#[test]
fn after_a_drop_one_node_or_all_may_lose_power() {
    let mut cluster = begin(&LocalLayout { nodes: 4, lanes: 1, ..small() });
    cluster.fleet.kill("node3").unwrap();
    wait_for_drop(&cluster, 3);
    cluster.fleet.kill("node0").unwrap();
    cluster.fleet.start("node0").unwrap();
    collect(&cluster, 1);
    cut_power_and_lose(&mut cluster, "node3");
    cluster.fleet.wait_for(Goal::Led).unwrap();
    collect(&cluster, 2);
    assert_two_were_collected(&cluster);
}

fn cut_power_and_lose(cluster: &mut Cluster, missing: &str) {
    cluster.fleet.kill_all().unwrap();
    for name in cluster.fleet.names().iter().filter(|&it| it != missing) {
        cluster.fleet.start(name).unwrap();
    }
}

#[test]
fn a_node_that_dies_in_a_power_cut_stops_only_its_own_groups_until_it_is_written_off() {
    let mut cluster = begin(&LocalLayout { nodes: 5, lanes: 1, ..small() });
    collect(&cluster, 1);
    cut_power_and_lose(&mut cluster, "node4");
    let placement = cluster.fleet.cluster().topology().placement;
    let on_it = (0..).zip(&placement).filter(|it| it.1.wanted.contains(&4)).map(|it| it.0);
    let (on_it, surveyor) = (Vec::from_iter(on_it), cluster.surveyor());
    assert!(on_it.len() < placement.len());
    eventually("the other groups serve", || surveyor.survey().stopped_groups() == on_it);
    cluster.run("release --write-off node4 --accept-data-loss").succeeds();
    collect(&cluster, 2);
    assert_two_were_collected(&cluster);
}
