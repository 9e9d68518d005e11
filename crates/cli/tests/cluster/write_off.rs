//! The operator's last resort passes over no better copy, and says what it did.

use meridian_api::pb::group_status::Role;
use meridian_api::pb::release_request::Replica;
use meridian_api::pb::write_off_request::Freeze;
use meridian_api::pb::{ReleaseRequest, WriteOffRequest};
use meridian_cluster::LocalLayout;
use meridian_fleet::{Goal, block_on, disk};
use meridian_model::GroupId;

use crate::harness::{Cluster, eventually, meridian, small};

/// The survivor misses a whole move, and the operator's copy of the cluster file predates it too.
#[test]
fn a_write_off_waits_for_a_replica_that_the_survivor_has_never_heard_of() {
    let mut cluster = Cluster::start();
    cluster.open(2, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let old_file = cluster.fleet.cluster().path.with_file_name("old.toml");
    std::fs::copy(&cluster.fleet.cluster().path, &old_file).unwrap();
    cluster.fleet.kill("node2").unwrap();
    cluster.run("replace node1 --no-wait").succeeds();
    cluster.fleet.reload().unwrap();
    let (surveyor, groups) = (cluster.surveyor(), cluster.fleet.cluster().groups);
    eventually("every group has left node1", || {
        let survey = surveyor.survey();
        let has_left =
            |it: &meridian_api::pb::GroupStatus| it.voters.len() == 3 && it.voters.contains(&3);
        (0..groups).all(|group| survey.replica(3, group).is_some_and(has_left))
    });
    assert!(
        (0..groups).all(|it| surveyor.survey().replica(1, it).is_some()),
        "it is not yet whole"
    );
    cluster.fleet.kill("node1").unwrap();
    cluster.pay(1, &[(1, -10), (2, 10)]);
    for name in ["node0", "node3"] {
        cluster.fleet.kill(name).unwrap();
    }
    disk::erase(&cluster.fleet.data_dir("node0").unwrap()).unwrap();
    cluster.fleet.start("node2").unwrap();
    let waits_for = |node| {
        let survey = surveyor.survey();
        (0..groups)
            .all(|group| survey.replica(2, group).is_some_and(|it| it.waiting_for.contains(&node)))
    };
    eventually("node2 is held", || waits_for(0));
    // A replica takes no word until it has been without a leader for 2 s. Sooner than that, the
    // refusals below would prove nothing.
    std::thread::sleep(std::time::Duration::from_millis(2_500));
    cluster.run("release --accept-data-loss").fails(1, "were not released");

    let write_off = "release --write-off node0,node1 --accept-data-loss";
    cluster.run(write_off).fails(1, "were not released");
    eventually("node2 misses a majority", || waits_for(3));
    meridian(&format!("{write_off} --cluster {}", old_file.display())).fails(1, "waits for node3");
    assert_eq!(surveyor.survey().total("write_offs"), 0);

    // No word is kept, so the one that node3 missed must be said again.
    cluster.fleet.start("node3").unwrap();
    eventually("both wait for the lost", || {
        let survey = surveyor.survey();
        let waits =
            |node, group| survey.replica(node, group).is_some_and(|it| it.waiting_for.contains(&0));
        (0..groups).all(|group| waits(2, group) && waits(3, group))
    });
    cluster.run(write_off).succeeds();
    cluster.fleet.wait_for(Goal::Led).unwrap();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

/// The first step of the command, for every replica of node0.
fn freeze(cluster: &Cluster, command: u64) -> WriteOffRequest {
    let replicas = cluster.surveyor().survey().nodes.swap_remove(0).unwrap().groups;
    let freezes =
        replicas.iter().map(|it| Freeze { group: it.group, generation: 1, view: it.view() });
    WriteOffRequest { command, freezes: freezes.collect(), ..Default::default() }
}

fn await_freeze(cluster: &Cluster, command: u64) {
    eventually("node0 is frozen", || {
        let replicas = cluster.surveyor().survey().nodes.swap_remove(0).unwrap().groups;
        replicas.iter().all(|it| it.frozen_by == Some(command))
    });
}

/// By the time that it arrives, the nodes that its command names may have been filled again.
#[test]
fn a_freeze_that_was_ordered_before_a_restart_is_refused() {
    let mut cluster = Cluster::start();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    ["node1", "node2"].into_iter().for_each(|name| cluster.fleet.kill(name).unwrap());
    eventually("status advises a write-off", || {
        let advice = cluster.surveyor().survey().waits().unwrap_or_default();
        advice.contains("node1, node2") && advice.contains("release --write-off")
    });
    let late = freeze(&cluster, 1);
    cluster.fleet.kill("node0").unwrap();
    cluster.fleet.start("node0").unwrap();
    eventually("node0 answers", || cluster.surveyor().survey().replica(0, 0).is_some());
    // Had the first been taken, the second would be refused for its generation.
    for request in [late, freeze(&cluster, 2)] {
        block_on(cluster.client.write_off(0, request)).unwrap();
    }
    await_freeze(&cluster, 2);
}

#[test]
fn an_interrupted_write_off_whose_nodes_return_is_finished_without_accepting_any_loss() {
    let mut cluster = Cluster::start();
    cluster.open(2, 100);
    cluster.pay(1, &[(1, -10), (2, 10)]);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    ["node1", "node2"].into_iter().for_each(|name| cluster.fleet.kill_process(name).unwrap());
    cluster.run("release --write-off node1,node2").fails(1, "add --accept-data-loss");
    block_on(cluster.client.write_off(0, freeze(&cluster, 1))).unwrap();
    await_freeze(&cluster, 1);

    ["node1", "node2"].into_iter().for_each(|name| cluster.fleet.start(name).unwrap());
    eventually("all answer", || cluster.surveyor().survey().nodes.iter().all(Result::is_ok));
    cluster.run("status").fails(1, "a write-off has stopped");
    assert!(cluster.run("release --write-off").succeeds().contains("groups lose nothing, unless"));
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

#[test]
fn malformed_orders_of_a_write_off_are_refused_and_change_nothing() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    for (group, generation, why) in
        [(0, u32::MAX, "must be at most"), (u32::MAX, 1, "has no group")]
    {
        let mut request = freeze(&cluster, 1);
        request.freezes.push(Freeze { group, generation, view: 0 });
        let refusal = block_on(cluster.client.write_off(0, request)).unwrap_err().to_string();
        assert!(refusal.contains(why), "{refusal}");
    }
    let replicas = vec![Replica { group: 0, view: 0 }];
    let old = ReleaseRequest { replicas, write_off: vec![1, 2], ..Default::default() };
    let refusal = block_on(cluster.client.release(0, old)).unwrap_err().to_string();
    assert!(refusal.contains("meridian release --write-off"), "{refusal}");
    cluster.fleet.wait_for(Goal::Whole).unwrap();
}

/// The two are only cut off until just before the command, and are started as soon as it has ended.
#[test]
fn nodes_that_restart_at_once_after_a_write_off_do_not_back_each_other() {
    let mut cluster = Cluster::start();
    cluster.open(2, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let (surveyor, groups) = (cluster.surveyor(), cluster.fleet.cluster().groups);
    cluster.fleet.cut(&[0], &[1, 2], true).unwrap();
    eventually("every group misses both", || {
        let survey = surveyor.survey();
        (0..groups).all(|it| survey.replica(0, it).is_some_and(|it| it.waiting_for == [1, 2]))
    });
    ["node1", "node2"].into_iter().for_each(|name| cluster.fleet.kill_process(name).unwrap());
    cluster.run("release --write-off node1,node2 --accept-data-loss").succeeds();
    ["node1", "node2"].into_iter().for_each(|name| cluster.fleet.start(name).unwrap());

    eventually("both have waited for the survivor", || {
        let survey = surveyor.survey();
        let replicas = (0..groups).flat_map(|group| survey.replicas(group));
        let replicas: Vec<_> = replicas.filter(|it| it.0 != 0).collect();
        assert!(replicas.iter().all(|it| it.1.role() == Role::Held), "a second group is forming");
        replicas.len() == 2 * groups as usize && replicas.iter().all(|it| it.1.stalled)
    });
    assert_eq!(surveyor.survey().total("write_offs"), u64::from(groups));
    cluster.run("fault node0 heal").succeeds();
    cluster.pay(1, &[(1, -10), (2, 10)]);
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

#[test]
fn a_write_off_says_so_if_its_new_leaders_wait_for_the_time() {
    let mut cluster = Cluster::start_with(&LocalLayout { nodes: 4, ..small() });
    cluster.open(2, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.pay(1, &[(1, -10), (2, 10)]);
    ["node0", "node1", "node2"].into_iter().for_each(|name| cluster.fleet.kill(name).unwrap());
    cluster.fleet.start("node2").unwrap();
    let surveyor = cluster.surveyor();
    let lacks_a_majority = |group: &GroupId| {
        let wanted = &cluster.fleet.cluster().topology().placement[*group as usize].wanted;
        wanted.contains(&0) && wanted.contains(&1)
    };
    let stuck = Vec::from_iter((0..cluster.fleet.cluster().groups).filter(lacks_a_majority));
    eventually("the survivors miss both", || {
        let survey = surveyor.survey();
        let waits = |&group: &GroupId| {
            survey.replicas(group).any(|it| it.1.waiting_for.starts_with(&[0, 1]))
        };
        stuck.iter().all(waits)
    });
    let masters = cluster.fleet.cluster().masters.clone();
    masters.iter().for_each(|it| cluster.fleet.kill(&it.name).unwrap());
    eventually("the clocks have run out", || {
        surveyor.survey().nodes.iter().flatten().all(|it| !it.serving)
    });
    cluster.run("release --write-off node0,node1 --accept-data-loss").fails(1, "cannot serve yet");

    masters.iter().for_each(|it| cluster.fleet.start(&it.name).unwrap());
    cluster.fleet.wait_for(Goal::Led).unwrap();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

/// The drained node misses its removal, and is then the only one with a copy.
#[test]
fn a_write_off_installs_the_log_of_a_retired_node() {
    let mut cluster = Cluster::start();
    cluster.open(2, 100);
    cluster.pay(1, &[(1, -10), (2, 10)]);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let (surveyor, groups) = (cluster.surveyor(), cluster.fleet.cluster().groups);
    eventually("node0 has all that is committed", || {
        let survey = surveyor.survey();
        let end =
            |node, group| survey.replica(node, group).map(|it| (it.last_index, it.open_prepares));
        (0..groups).all(|it| (0..3).all(|node| end(node, it) == end(0, it).map(|it| (it.0, 0))))
    });
    cluster.fleet.stop("node0").unwrap();
    cluster.run("replace node0 --no-wait").succeeds();
    cluster.fleet.reload().unwrap();
    for name in ["node1", "node2"] {
        cluster.fleet.kill(name).unwrap();
    }
    cluster.fleet.kill("node3").unwrap();
    disk::erase(&cluster.fleet.data_dir("node3").unwrap()).unwrap();
    ["node0", "node3"].into_iter().for_each(|name| cluster.fleet.start(name).unwrap());
    for name in ["node1", "node2"] {
        cluster.run(&format!("replace {name} --no-wait")).succeeds();
    }
    cluster.fleet.reload().unwrap();
    let surveyor = cluster.surveyor();
    eventually("node0 misses both", || {
        let survey = surveyor.survey();
        (0..groups).all(|it| survey.replica(0, it).is_some_and(|it| it.waiting_for == [1, 2]))
    });
    cluster.run("release --write-off node1,node2 --accept-data-loss").succeeds();
    cluster.fleet.reload().unwrap();
    assert_eq!(cluster.fleet.cluster().write_offs[0].nodes, [1, 2]);
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

/// The two nodes that are not in doubt are only half of the cluster.
#[test]
fn no_clock_waits_for_a_dead_node_beside_a_rebooted_one_without_replicas() {
    let mut layout = LocalLayout { nodes: 4, ..small() };
    layout.shape.shards = 1;
    let mut cluster = Cluster::start_with(&layout);
    cluster.open(2, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    ["node2", "node3"].into_iter().for_each(|name| cluster.fleet.kill(name).unwrap());
    let surveyor = cluster.surveyor();
    for (node, name) in [(0, "node0"), (1, "node1")] {
        cluster.fleet.kill_process(name).unwrap();
        cluster.fleet.start(name).unwrap();
        eventually("the other voter has backed it", || {
            let survey = surveyor.survey();
            survey
                .replica(node, 0)
                .is_some_and(|it| !matches!(it.role(), Role::Held | Role::CatchingUp))
        });
    }
    crate::masters::step_sources(&cluster, meridian_time::Span::from_secs(1));
    cluster.fleet.start("node3").unwrap();
    cluster.pay(1, &[(1, -10), (2, 10)]);
    crate::masters::tells_a_time_above(&cluster, 3, meridian_time::Timestamp::ZERO);
}
