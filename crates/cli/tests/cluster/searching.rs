//! A group that restarts cannot rule out that it has moved to a node which is gone.

use meridian_cluster::LocalLayout;
use meridian_fleet::Goal;

use crate::harness::{Cluster, eventually, small};

/// One group on four nodes, which has confirmed a transfer. Returns its voters and its spare.
fn begin() -> (Cluster, Vec<String>, String) {
    let mut layout = LocalLayout { nodes: 4, lanes: 1, ..small() };
    (layout.shape.shards, layout.shape.groups) = (1, Some(1));
    let cluster = Cluster::start_with(&layout);
    cluster.open(2, 100);
    cluster.pay(1, &[(1, -10), (2, 10)]);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let placement = cluster.fleet.cluster().topology().placement.remove(0);
    let name = |node: &u16| format!("node{node}");
    (cluster, placement.wanted.iter().map(name).collect(), name(&placement.spares[0]))
}

fn cut_the_power(cluster: &mut Cluster, voters: &[String], gone: &str) {
    cluster.fleet.kill(gone).unwrap();
    voters.iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    voters.iter().for_each(|it| cluster.fleet.start(it).unwrap());
}

#[test]
fn status_names_the_spare_that_a_group_waits_for_and_a_release_ends_the_wait() {
    let (mut cluster, voters, spare) = begin();
    cut_the_power(&mut cluster, &voters, &spare);
    let surveyor = cluster.surveyor();
    eventually("each voter waits only for the spare", || {
        surveyor.survey().describe(0).matches(&format!("waiting for {spare}")).count() == 3
    });
    let said = String::from_utf8(cluster.run("status").0.stdout).unwrap();
    assert!(said.contains(&format!("wait for {spare},")), "{said}");
    assert!(said.contains("`meridian release` ends the wait"), "{said}");
    cluster.run("release --accept-data-loss").succeeds();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

#[test]
fn a_spare_may_be_stopped_for_good_as_soon_as_it_is_drained() {
    let (mut cluster, voters, spare) = begin();
    cluster.run(&format!("drain {spare}")).succeeds();
    cut_the_power(&mut cluster, &voters, &spare);
    cluster.run("status --wait whole").succeeds();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}
