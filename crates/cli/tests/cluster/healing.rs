//! A node is gone, and nobody does anything about it.

use meridian_api::pb::GroupStatus;
use meridian_api::pb::group_status::Role;
use meridian_cluster::LocalLayout;
use meridian_fleet::{Goal, disk};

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

/// Of two files that have parted, the one that is given up has put the stand-in where the other never looks.
#[test]
fn a_write_off_does_not_pass_over_a_stand_in_that_a_parted_file_chose() {
    let mut layout = LocalLayout { nodes: 7, lanes: 1, ..small() };
    (layout.shape.shards, layout.shape.groups) = (1, Some(1));
    layout.shape.settings.heal_after_s = 2;
    let mut cluster = Cluster::start_with(&layout);
    cluster.open(2, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let first = cluster.fleet.cluster().clone();
    let placement = first.topology().placement.remove(0);
    let unlisted: Vec<_> = (0..7).filter(|&it| placement.holders().all(|on| on != it)).collect();
    let (stand_in, idle) = (unlisted[0], unlisted[1]);
    let [a, b, gone] = [0, 1, 2].map(|at| format!("node{}", placement.wanted[at]));
    let save_without = |cluster: &mut Cluster, retired: &[u16]| {
        let mut file = first.clone();
        file.epoch += 1;
        retired.iter().for_each(|&it| file.nodes[usize::from(it)].retired = Some(file.epoch));
        file.save().unwrap();
        cluster.fleet.reload().unwrap();
    };
    first.nodes.iter().for_each(|it| cluster.fleet.kill_process(&it.name).unwrap());
    save_without(&mut cluster, &[&placement.spares[..], &[idle]].concat());
    first.nodes.iter().for_each(|it| cluster.fleet.start(&it.name).unwrap());
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.fleet.kill(&gone).unwrap();
    cluster.fleet.wait_for(Goal::Healed).unwrap();
    cluster.pay(1, &[(1, -10), (2, 10)]);
    save_without(&mut cluster, &[idle]);
    let surveyor = cluster.surveyor();
    // Voters that restarted together would wait for the node that is gone.
    for (id, node) in (0..).zip(&first.nodes).filter(|it| it.1.name != gone) {
        cluster.fleet.kill_process(&node.name).unwrap();
        cluster.fleet.start(&node.name).unwrap();
        eventually("it has rejoined", || {
            let survey = surveyor.survey();
            let is_behind = |it: &GroupStatus| matches!(it.role(), Role::Held | Role::CatchingUp);
            survey.nodes[usize::from(id)].is_ok() && !survey.replica(id, 0).is_some_and(is_behind)
        });
    }
    cluster.fleet.wait_for(Goal::Healed).unwrap();
    cluster.pay(2, &[(1, -10), (2, 10)]);
    let applied = |node| surveyor.survey().replica(node, 0).map(|it| it.applied_index);
    let end =
        placement.wanted.iter().map(|&it| applied(it)).chain([applied(stand_in)]).max().unwrap();
    eventually("the stand-in has it", || applied(stand_in) >= end);

    for name in [&a, &b] {
        cluster.fleet.kill(name).unwrap();
        disk::erase(&cluster.fleet.data_dir(name).unwrap()).unwrap();
    }
    cluster.fleet.start(&gone).unwrap();
    // Until the stale replica has been without a leader for long enough to take a word.
    eventually("it is stalled", || {
        surveyor.survey().replica(placement.wanted[2], 0).is_some_and(|it| it.stalled)
    });
    let write_off = format!("release --write-off {a},{b} --accept-data-loss");
    eventually("the write-off acts", || cluster.run(&write_off).0.status.success());
    assert_eq!(cluster.balances(&[1, 2]), [80, 120]);
}
