//! The second of two regions, which is no quorum of regions by itself.

use std::thread::sleep;
use std::time::Duration;

use meridian_cluster::LocalLayout;
use meridian_time::Timestamp;

use crate::harness::{Cluster, eventually, small};
use crate::masters::tells_a_time_above;
use crate::references::assert_nothing_missed;

/// The first region's nodes stay up, so every group keeps its majority.
fn pays_without_the_first_regions_masters(seconds: u32) {
    let mut layout = LocalLayout { nodes: 6, lanes: 1, ..small() };
    layout.shape.regions = 2;
    let mut cluster = Cluster::start_with(&layout);
    let file = cluster.fleet.cluster().clone();
    let node_in = |region| file.active_nodes().find(|it| it.1.region == region).unwrap().0;
    let said = tells_a_time_above(&cluster, node_in(0), Timestamp::ZERO);
    sleep(Duration::from_secs(2));
    file.masters_in(0).for_each(|it| cluster.fleet.kill(&it.name).unwrap());
    let is_slowed = |it: &Cluster| it.run("status").said().contains("hears too few regions, so");
    eventually("its masters say that it is slowed", || is_slowed(&cluster));
    sleep(Duration::from_secs(5));
    tells_a_time_above(&cluster, node_in(1), said);
    assert_nothing_missed(cluster.load_at(500, seconds));
    cluster.run("audit").succeeds();

    let said = tells_a_time_above(&cluster, node_in(1), said);
    file.masters_in(0).for_each(|it| cluster.fleet.start(&it.name).unwrap());
    tells_a_time_above(&cluster, node_in(0), said);
    eventually("it has its quorum again", || !is_slowed(&cluster));
}

#[test]
fn the_second_region_pays_without_the_masters_of_the_first() {
    pays_without_the_first_regions_masters(20);
}

#[test]
#[ignore = "it takes half an hour"]
fn the_second_region_pays_without_the_masters_of_the_first_for_half_an_hour() {
    pays_without_the_first_regions_masters(1_800);
}
