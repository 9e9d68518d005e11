//! A node is gone, and nobody does anything about it.

use meridian_cluster::LocalLayout;
use meridian_fleet::disk;

use crate::harness::{Cluster, assert_sound, eventually, small};

#[test]
fn a_dead_nodes_replicas_are_remade_unaided_and_go_home_when_it_returns() {
    let mut layout = LocalLayout { nodes: 5, ..small() };
    layout.shape.settings.heal_after_s = 3;
    let mut cluster = Cluster::start_with(&layout);
    cluster.run("status --wait whole").succeeds();
    let traffic = cluster.load(20);
    cluster.fleet.kill("node1").unwrap();
    disk::erase(&cluster.fleet.data_dir("node1").unwrap()).unwrap();
    let said = cluster.run("status --wait healed --groups").succeeds();
    assert!(
        said.contains("groups are healed by stand-ins") && said.contains("stand-in "),
        "{said}"
    );
    cluster.run("status --wait whole --timeout-s 1").fails(1, "node1 does not answer");

    // The groups that had both nodes go on by their stand-ins, and get no second one.
    cluster.fleet.kill("node0").unwrap();
    eventually("status asks for a replacement", || {
        let status = cluster.run("status --wait led --json").json();
        status["healing"].as_str().is_some_and(|it| it.contains("`meridian replace`"))
    });
    assert_sound(traffic);

    cluster.fleet.start("node0").unwrap();
    cluster.fleet.start("node1").unwrap();
    cluster.run("status --wait whole").succeeds();
    let surveyor = cluster.surveyor();
    eventually("the stand-ins are erased", || {
        let replicas = surveyor.survey().nodes.iter().flatten().flat_map(|it| &it.groups).count();
        replicas as u32 == 3 * cluster.fleet.cluster().groups
    });
    cluster.run("audit --journal").succeeds();
}
