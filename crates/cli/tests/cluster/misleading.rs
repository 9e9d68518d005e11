//! An operator acts on `status`, so it must not say that all is well when it is not.

use std::time::Duration;

use meridian_api::pb::CutLinksRequest;
use meridian_api::pb::ledger_server::SERVICE_NAME;
use meridian_cluster::LocalLayout;
use meridian_fleet::{Fleet, Goal, Lifetime, block_on};
use tonic_health::pb::health_check_response::ServingStatus;

use crate::harness::*;
use crate::raw::metric;

#[test]
fn a_wait_for_whole_fails_from_the_first_moment_of_a_cut_and_on_a_detour() {
    let mut layout = LocalLayout { nodes: 4, lanes: 1, ..small() };
    (layout.shape.shards, layout.shape.groups) = (1, Some(1));
    let cluster = Cluster::start_with(&layout);
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    cluster.run("fault node0 cut node1").succeeds();
    let surveyor = cluster.surveyor();
    eventually("the group is whole by a detour", || {
        let survey = surveyor.survey();
        let has_detour = survey.nodes[0].as_ref().is_ok_and(|it| it.detours.contains_key("node1"));
        has_detour && survey.shortfall(Goal::Whole).is_none()
    });
    cluster.run("status --wait whole --timeout-s 1").fails(1, "after 1 s");
    cluster.run("fault node0 heal").succeeds();
    cluster.run("status --wait whole").succeeds();

    for node in [0, 1] {
        let (drop_to, drop_from) = (vec![2, 3], vec![2, 3]);
        let cut = CutLinksRequest { drop_to, drop_from, ..CutLinksRequest::default() };
        block_on(cluster.client.cut_links(node, cut)).unwrap();
    }
    cluster.run("status --wait whole --timeout-s 1").fails(1, "after 1 s");
}

#[test]
fn no_release_is_advised_that_every_held_replica_would_refuse() {
    let mut cluster = Cluster::start();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    ["node2", "node1", "node0"].iter().for_each(|node| cluster.fleet.kill(node).unwrap());
    ["node0", "node1"].iter().for_each(|node| cluster.fleet.start(node).unwrap());
    let surveyor = cluster.surveyor();
    eventually("both have long been held", || {
        let survey = surveyor.survey();
        (0..2).all(|node| survey.replica(node, 0).is_some_and(|it| it.stalled))
    });
    let said = cluster.run("status").fails(1, "`meridian release --write-off`");
    assert!(!said.contains("`meridian release` ends the wait"), "{said}");
    cluster.run("release --accept-data-loss").fails(1, "--write-off node2");
}

/// The fourth node is the cut-off voter's witness, so every node serves.
#[test]
fn a_voter_that_is_cut_off_keeps_its_group_from_being_whole() {
    let mut layout = LocalLayout { nodes: 4, lanes: 1, ..small() };
    (layout.shape.shards, layout.shape.groups) = (1, Some(1));
    let cluster = Cluster::start_with(&layout);
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    assert_eq!(cluster.fleet.cluster().topology().placement[0].wanted, [0, 1, 2]);
    for (near, far) in [(0, 2), (0, 3), (1, 2), (1, 3)] {
        cluster.run(&format!("fault node{near} cut node{far}")).succeeds();
    }
    let surveyor = cluster.surveyor();
    eventually("only node2 has no leader, and all serve", || {
        let survey = surveyor.survey();
        let is_so = survey.replica(2, 0).is_some_and(|it| it.stalled)
            && survey.shortfall(Goal::Serving).is_none();
        let is_whole =
            survey.group_reached(0, Goal::Healed) || survey.group_reached(0, Goal::Whole);
        assert!(!(is_so && is_whole), "a group with a voter that is cut off was called whole");
        is_so
    });
    cluster.run("status --wait whole --timeout-s 1").fails(1, "after 1 s");
    (0..2).for_each(|node| _ = cluster.run(&format!("fault node{node} heal")).succeeds());
    cluster.fleet.wait_for(Goal::Whole).unwrap();

    // Now it hears its leader, and so has no complaint, but nobody hears it.
    let mute = CutLinksRequest { drop_to: vec![0, 1, 3], ..CutLinksRequest::default() };
    block_on(cluster.client.cut_links(2, mute)).unwrap();
    eventually("the leader misses node2", || {
        let survey = surveyor.survey();
        let is_so = survey.leader(0).is_some_and(|it| it.1.unheard_voters == [2]);
        assert!(!(is_so && survey.group_reached(0, Goal::Healed)));
        is_so
    });
}

#[test]
fn shards_whose_leader_has_no_witness_count_as_stopped() {
    let mut layout = LocalLayout { lanes: 1, ..small() };
    layout.shape.regions = 3;
    let cluster = Cluster::start_with(&layout);
    cluster.open(2, 10);
    let fault = |fault| {
        for master in cluster.fleet.cluster().masters.iter().filter(|it| it.region > 0) {
            cluster.run(&format!("fault {} {fault}", master.name)).succeeds();
        }
    };
    fault("lose-reference 30ms");
    let surveyor = cluster.surveyor();
    eventually("no node serves, and node0 leads every group", || {
        let survey = surveyor.survey();
        let groups = 0..survey.cluster.groups;
        let is_so = survey.nodes.iter().all(|it| it.as_ref().is_ok_and(|it| !it.serving))
            && groups.clone().all(|group| survey.leader(group).is_some_and(|it| it.0 == 0));
        let are_stopped = survey.stopped_groups().len() == groups.len();
        assert!(!is_so || are_stopped, "shards with no witness were counted as able to commit");
        is_so
    });
    cluster.run("status").fails(1, "12 shards cannot commit");
    assert_eq!(metric(&cluster, "shards_led"), 0);
    eventually("the metrics count them", || metric(&cluster, "groups_stopped") > 0);
    fault("heal");
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    cluster.pay(1, &[(1, -1), (2, 1)]);
}

/// The check is some looks behind a survey. Once it has failed, it must not pass while the fault lasts.
#[test]
fn a_leader_with_no_witness_fails_its_health_check() {
    let mut layout = LocalLayout { lanes: 1, ..small() };
    layout.shape.regions = 3;
    let cluster = Cluster::start_with(&layout);
    let fault = |fault| {
        for master in cluster.fleet.cluster().masters.iter().filter(|it| it.region > 0) {
            cluster.run(&format!("fault {} {fault}", master.name)).succeeds();
        }
    };
    fault("lose-reference 30ms");
    let surveyor = cluster.surveyor();
    let leads_in_vain = || {
        let survey = surveyor.survey();
        survey.nodes.iter().all(|it| it.as_ref().is_ok_and(|it| !it.serving))
            && (0..survey.cluster.groups).all(|it| survey.leader(it).is_some_and(|it| it.0 == 0))
    };
    let checks = || ["", SERVICE_NAME].map(|service| cluster.health_of(service));
    eventually("node0 leads every group in vain, and fails both checks", || {
        leads_in_vain() && checks() == [ServingStatus::NotServing; 2]
    });
    for _ in 0..20 {
        std::thread::sleep(Duration::from_millis(500));
        let misleads =
            leads_in_vain() && checks().contains(&ServingStatus::Serving) && leads_in_vain();
        assert!(!misleads, "a leader with no witness passes its health check");
    }
    fault("heal");
    eventually("it passes again", || checks() == [ServingStatus::Serving; 2]);
}

#[test]
fn status_names_a_certificate_of_another_authority() {
    let (mut cluster, other) = (Cluster::start(), Cluster::create(&small()));
    cluster.fleet.stop("node2").unwrap();
    let mut file = cluster.fleet.cluster().clone();
    file.path.set_file_name("misconfigured.toml");
    file.secrets = Some(other.folder().join("secrets"));
    file.save().unwrap();
    let mut host = meridian_fleet::Fleet::of(BINARY.as_ref(), file, meridian_fleet::Lifetime::Tied);
    host.start("node2").unwrap();
    eventually("status names the cause, and fails", || {
        let status = cluster.run("status");
        let cause =
            "cannot talk to node2: that node's certificate is signed by an unknown authority";
        status.said().contains(cause) && status.0.status.code() == Some(1)
    });

    host.stop("node2").unwrap();
    cluster.fleet.start("node2").unwrap();
    eventually("status passes", || cluster.run("status").0.status.success());
}

#[test]
fn a_rolling_restart_passes_a_dead_node_that_is_named() {
    let mut cluster = Cluster::start();
    cluster.open(2, 10);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.fleet.kill("node2").unwrap();
    cluster
        .run("status --wait whole --without node1 --timeout-s 1")
        .fails(1, "node2 does not answer");
    for (id, name) in [(1, "node0"), (2, "node1")] {
        cluster.run("status --wait whole --without node2").succeeds();
        cluster.fleet.stop(name).unwrap();
        cluster.run("status --wait whole --without node2 --timeout-s 0").fails(1, "after 0 s");
        cluster.fleet.start(name).unwrap();
        cluster.pay(id, &[(1, -1), (2, 1)]);
    }
    assert_eq!(cluster.balances(&[1, 2]), [8, 12]);
}

#[test]
fn no_process_ends_at_a_hangup() {
    let cluster = Cluster::start();
    for name in cluster.fleet.names() {
        let pid = rustix::process::Pid::from_raw(cluster.fleet.process(&name).unwrap().pid as i32);
        let status = format!("/proc/{}/status", pid.unwrap().as_raw_nonzero());
        eventually("it has started", || {
            !std::fs::read_to_string(&status).unwrap().contains("Threads:\t1\n")
        });
        rustix::process::kill_process(pid.unwrap(), rustix::process::Signal::HUP).unwrap();
    }
    cluster.open(2, 10);
    assert_eq!(cluster.fleet.missing(), [""; 0]);
}

#[test]
fn a_dead_reference_is_named_by_status_and_by_the_console() {
    let mut cluster = Cluster::start();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let name = cluster.fleet.cluster().references[2].name.clone();
    cluster.fleet.kill(&name).unwrap();
    let said = cluster.run("status --wait settled").succeeds();
    assert!(said.lines().last().unwrap().contains("But a reference does not answer"), "{said}");
    crate::observe::once_it_shows(&["1 reference silent"], || cluster.console());
}

#[test]
fn status_says_that_a_nodes_file_has_another_shape() {
    let mut cluster = Cluster::create(&crate::hosts::layout(3));
    let mut other = cluster.fleet.cluster().clone();
    (other.path, other.shards) = (cluster.folder().join("other.toml"), other.shards + 3);
    other.save().unwrap();
    std::fs::remove_dir_all(cluster.fleet.data_dir("node2").unwrap()).unwrap();
    let mut other = Fleet::of(BINARY.as_ref(), other, Lifetime::Tied);
    Ran(other.command("node").args(["--name", "node2", "--create"]).output().unwrap()).succeeds();
    other.start("node2").unwrap();
    for name in cluster.fleet.names().iter().filter(|&it| it != "node2") {
        cluster.fleet.start(name).unwrap();
    }
    eventually("it names the difference", || {
        let said = cluster.run("status").said();
        said.contains("The cluster file of node2 gives the cluster `regions = 1, shards = 15")
    });
}

#[test]
fn shards_are_not_called_stopped_because_status_cannot_reach_their_leader() {
    let mut hosts = crate::hosts::Hosts::start(&crate::hosts::layout(3));
    hosts.wait_for(Goal::Settled);
    let mut file = hosts.file(crate::hosts::OPERATOR);
    file.nodes[0].api.host = "127.2.0.99".into();
    hosts.give("far", &file);
    let said = hosts.run("far", "status").succeeds();
    assert!(said.contains("node0 does not answer"), "{said}");
    hosts.power_off("node1");
    hosts.power_off("node0");
    hosts.run("far", "status").fails(1, "12 shards cannot commit");
}
