//! Where even groups are placed, and what each shape is said to survive.

use meridian_cluster::{ClusterFile, LocalLayout, Shape};

fn cluster(nodes: u16, regions: u32, replicas: u32) -> ClusterFile {
    let shape = Shape { regions, replicas, shards: 24, groups: Some(24), ..Shape::default() };
    LocalLayout { shape, nodes, ..LocalLayout::default() }.found(".".as_ref(), 1000)
}

#[test]
fn six_replicas_in_three_regions_are_two_in_each_and_bear_the_loss_of_any() {
    for nodes in [6, 7, 12] {
        let cluster = cluster(nodes, 3, 6);
        for group in cluster.topology().placement {
            let regions = group.wanted.iter().map(|&it| cluster.nodes[usize::from(it)].region);
            assert!((0..3).all(|region| regions.clone().filter(|&it| it == region).count() == 2));
        }
        let said = cluster.tolerance().to_string();
        assert!(said.contains("any 2 machines down") && said.contains("without any one region"));
    }
}

#[test]
fn four_replicas_in_three_regions_stop_without_the_region_that_has_two() {
    let stopped = |nodes| {
        let regions = cluster(nodes, 3, 4).tolerance().regions;
        assert!(regions.iter().all(|it| !it.can_lose_transfers));
        Vec::from_iter(regions.iter().map(|it| it.groups_stopped))
    };
    assert_eq!([4, 6].map(stopped), [[24, 0, 0], [8, 8, 8]]);
    let said = cluster(4, 3, 4).tolerance().to_string();
    assert!(said.ends_with(
        "Without region 0, 24 groups stop until it returns or is written off, which loses nothing if the other disks are good."
    ));
}

#[test]
fn only_even_groups_on_separate_machines_bear_a_power_cut_with_a_dead_machine() {
    let bears = |cluster: ClusterFile| {
        let it = cluster.tolerance();
        (it.machines_down, it.power_cut_with_a_dead_machine)
    };
    let expected = [(0, false), (1, false), (1, true), (2, false), (2, true)];
    assert_eq!([1, 3, 4, 5, 6].map(|replicas| bears(cluster(6, 1, replicas))), expected);
    let mut crowded = cluster(4, 1, 4);
    crowded.nodes[1].machine = crowded.nodes[0].machine.clone();
    assert_eq!(bears(crowded), (0, false));
    let mut few_masters = cluster(4, 1, 4);
    few_masters.masters.truncate(3);
    few_masters.settings.liars = 1;
    assert_eq!(bears(few_masters), (1, false));
    assert!(cluster(3, 2, 3).tolerance().regions[0].can_lose_transfers);
}
