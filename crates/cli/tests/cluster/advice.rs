//! An operator does what a command advises, so that must be accepted, and must make nothing worse.

use meridian_api::pb::CutLinksRequest;
use meridian_api::pb::disk_space::State;
use meridian_fleet::disk::DiskFault;
use meridian_fleet::{Goal, block_on};

use crate::harness::{Cluster, eventually, meridian};
use crate::hosts::{Hosts, OPERATOR, layout};

#[test]
fn a_second_replace_advises_no_write_off_and_a_restart_of_all_needs_none() {
    let mut hosts = Hosts::start(&layout(1));
    ["node1", "node2"].into_iter().for_each(|node| hosts.destroy(node));
    let write_off = "release --write-off node1,node2 --accept-data-loss";
    eventually("the write-off is taken", || hosts.run(OPERATOR, write_off).0.status.success());
    hosts.run(OPERATOR, "replace node1 --no-wait").succeeds();
    let said = hosts.run(OPERATOR, "replace node2 --no-wait").succeeds();
    assert!(!said.contains("--write-off"), "{said}");
    ["node3", "node4"].into_iter().for_each(|node| hosts.join(node));
    hosts.wait_for(Goal::Whole);
    let all = ["node0", "node3", "node4"];
    all.into_iter().for_each(|node| hosts.power_off(node));
    all.into_iter().for_each(|node| hosts.boot(node));
    hosts.run(OPERATOR, "now --timeout 2m").succeeds();
}

#[test]
fn draining_some_of_the_nodes_that_never_started_does_not_use_up_the_majority() {
    let hosts = Hosts::start(&layout(1));
    hosts.run(OPERATOR, "token add shop --role payer").succeeds();
    hosts.run(OPERATOR, "add-node --count 4 --no-wait").succeeds();
    hosts
        .run(OPERATOR, "drain node3 --no-wait")
        .fails(1, "`meridian drain node3 node4 node5 node6`");
    hosts.run(OPERATOR, "drain node3 node4 --no-wait").succeeds();
    hosts.run(OPERATOR, "token revoke shop").succeeds();
}

#[test]
fn nodes_that_were_added_one_at_a_time_and_never_started_are_not_counted_on() {
    let hosts = Hosts::start(&layout(1));
    (0..3).for_each(|_| drop(hosts.run(OPERATOR, "add-node --no-wait").succeeds()));
    hosts.run(OPERATOR, "token add shop --role payer").fails(1, "`meridian drain node5`");
    hosts.run(OPERATOR, "drain node5 --no-wait").succeeds();
    hosts.run(OPERATOR, "token add shop --role payer").succeeds();
    hosts.run(OPERATOR, "token revoke shop").succeeds();
}

#[test]
fn a_refused_release_advises_no_write_off_of_a_node_that_is_up_with_its_data() {
    let mut cluster = Cluster::start_with(&layout(1));
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let (drop_to, drop_from) = (vec![1, 2], vec![1, 2]);
    cluster.fleet.kill("node1").unwrap();
    cluster.fleet.kill("node2").unwrap();
    let cut = CutLinksRequest { drop_to, drop_from, ..CutLinksRequest::default() };
    block_on(cluster.client.cut_links(0, cut)).unwrap();
    cluster.fleet.start("node1").unwrap();
    let surveyor = cluster.surveyor();
    eventually("node1 waits for both", || {
        surveyor.survey().replica(1, 0).is_some_and(|it| it.waiting_for == [0, 2])
    });
    let said = cluster.run("release --accept-data-loss").fails(1, "--write-off node2 ");
    assert!(said.contains("reach node0"), "{said}");
}

#[test]
fn status_does_not_blame_the_network_for_voters_that_have_lost_their_data() {
    let mut hosts = Hosts::start(&layout(1));
    ["node1", "node2"].into_iter().for_each(|node| hosts.destroy(node));
    // As long as it leads, it would refill them.
    let surveyor = hosts.surveyor();
    eventually("node0 misses both", || {
        surveyor.survey().replica(0, 0).is_some_and(|it| it.waiting_for == [1, 2])
    });
    ["node1", "node2"].into_iter().for_each(|node| hosts.boot(node));
    let mut said = String::new();
    eventually("all answer, and node0 waits", || {
        said = hosts.run(OPERATOR, "status").said();
        said.contains("cannot go on without node1, node2") && !said.contains("Start node")
    });
    assert!(said.contains("node1, node2 run without") && !said.contains("reach each"), "{said}");
}

#[test]
fn a_group_is_not_whole_while_a_full_voter_has_stopped_following() {
    let cluster = Cluster::start_with(&layout(1));
    cluster.open(2, 10);
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    DiskFault::Fill(0).inject(cluster.fleet.cluster(), "node2").unwrap();
    let (surveyor, mut id) = (cluster.surveyor(), 0);
    eventually("node2 is full, and is sent nothing", || {
        id += 1;
        cluster.pay(id, &[(1, -1), (2, 1)]);
        let survey = surveyor.survey();
        let space = survey.nodes[2].as_ref().ok().and_then(|it| it.disk_space);
        let ends = survey.replica(0, 0).zip(survey.replica(2, 0));
        space.is_some_and(|it| it.state() == State::Full)
            && ends.is_some_and(|(other, full)| other.applied_index > full.last_index + 20)
    });
    let said = cluster.run("status").said();
    assert!(!said.contains("Every group is whole") && said.contains("on a full disk"), "{said}");
}

#[test]
fn init_says_that_masters_need_sources_for_real_time_and_for_several_regions() {
    for (regions, source, code, words) in [
        (1, "", 0, "drifts from UTC"),
        (3, "", 2, "common source"),
        (3, "follows=127.0.0.1", 0, "Wrote"),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let host = |it| {
            let place = format!("127.1.0.{it} region={}", it % regions);
            format!("node {place}\nmaster {place} {source}\n")
        };
        std::fs::write(folder.path().join("hosts"), String::from_iter((1..=9).map(host))).unwrap();
        let dir = folder.path().display();
        let said =
            meridian(&format!("init --dir {dir}/new --hosts {dir}/hosts")).fails(code, words);
        assert_eq!(said.contains("follows="), source.is_empty(), "{said}");
    }
}
