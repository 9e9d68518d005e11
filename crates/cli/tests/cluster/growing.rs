//! Regions, zones and the number of replicas change while payments go on.

use std::collections::BTreeSet;

use meridian_cluster::LocalLayout;
use meridian_fleet::Goal;

use crate::harness::{Cluster, small};
use crate::references::assert_nothing_missed;

fn regions_of_each_group(cluster: &mut Cluster) -> BTreeSet<Vec<u16>> {
    cluster.fleet.reload().unwrap();
    let (file, surveyor) = (cluster.fleet.cluster(), cluster.surveyor());
    let survey = surveyor.survey();
    let regions = |group| {
        let voters = &survey.leader(group).unwrap().1.voters;
        let mut regions = Vec::from_iter(voters.iter().map(|&it| file.nodes[it as usize].region));
        regions.sort_unstable();
        regions
    };
    (0..file.groups).map(regions).collect()
}

#[test]
fn a_cluster_gains_two_regions_doubles_its_replicas_and_retires_its_first_region_under_load() {
    let mut layout = LocalLayout { masters: 0, lanes: 1, ..small() };
    (layout.shape.groups, layout.shape.settings.liars) = (Some(3), 1);
    let mut cluster = Cluster::start_with(&layout);
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    cluster.run("add-node --region 2 --count 3").fails(2, "the next one is 1");
    cluster.run("add-node --region 1").fails(2, "`liars = 1` needs 3");
    cluster.run("replicas 4").fails(2, "4 replicas need as many nodes");
    cluster.run("replicas 2").fails(2, "from 3 to 7");
    cluster.fleet.reload().unwrap();
    assert_eq!(cluster.fleet.cluster().epoch, 0);

    let traffic = cluster.load(50);
    for region in [1, 2] {
        cluster.run(&format!("add-node --region {region} --count 3 --zone a,b,c")).succeeds();
    }
    assert_eq!(regions_of_each_group(&mut cluster), [vec![0, 1, 2]].into());
    assert!(cluster.run("replicas 6").succeeds().contains("needs 4 of its 6 replicas"));
    assert_eq!(regions_of_each_group(&mut cluster), [vec![0, 0, 1, 1, 2, 2]].into());
    cluster.run("replicas 4").succeeds();
    cluster.run("drain node0 node1 node2").succeeds();
    assert_eq!(regions_of_each_group(&mut cluster), [vec![1, 1, 2, 2]].into());
    assert_eq!(cluster.fleet.cluster().masters_in(0).count(), 0);
    assert_nothing_missed(traffic);

    // The checkpoints and logs have the number.
    cluster.fleet.kill_all().unwrap();
    cluster.fleet.up().unwrap();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    assert_eq!(cluster.run("status --json").json()["nodes"][4]["zone"], "b");
}

#[test]
fn a_new_region_of_a_local_cluster_gets_masters_of_its_own() {
    let mut cluster = Cluster::start();
    cluster.open(2, 100);
    cluster.run("add-node --region 1 --zone a").succeeds();
    assert_eq!(regions_of_each_group(&mut cluster), [vec![0, 0, 1]].into());
    assert_eq!(cluster.fleet.cluster().masters_in(1).count(), 5);
    cluster.fleet.wait_for(Goal::Serving).unwrap();
    cluster.fleet.kill("node0").unwrap();
    cluster.pay(1, &[(1, -10), (2, 10)]);
    cluster.run("now --node node3").succeeds();
}
