//! A group that restarts cannot rule out that it has moved to a node which is gone.

use std::fs;
use std::path::Path;

use meridian_api::pb::group_status::Role;
use meridian_cluster::{Change, LOOPBACK, LocalLayout};
use meridian_fleet::{Goal, disk};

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

/// The voters start with a cluster file that their logs do not know, so the group may have moved by it.
fn cut_the_power_as_a_node_is_added(cluster: &mut Cluster, voters: &[String], gone: &str) {
    cluster.fleet.kill(gone).unwrap();
    voters.iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    let add = vec![cluster.fleet.cluster().next_node(0, LOOPBACK)];
    cluster.fleet.change(&Change { add, ..Change::default() }).unwrap();
    voters.iter().for_each(|it| cluster.fleet.start(it).unwrap());
}

#[test]
fn status_names_the_spare_that_a_group_waits_for_and_a_release_ends_the_wait() {
    let (mut cluster, voters, spare) = begin();
    cut_the_power_as_a_node_is_added(&mut cluster, &voters, &spare);
    let surveyor = cluster.surveyor();
    eventually("each voter waits only for the spare", || {
        surveyor.survey().describe(0).matches(&format!("waiting for {spare}")).count() == 3
    });
    let said = String::from_utf8(cluster.run("status").0.stdout).unwrap();
    assert!(said.contains(&format!("wait for {spare},")), "{said}");
    assert!(said.contains("`meridian release` ends the wait"), "{said}");
    cluster.release();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

/// The folders of two voters have come from other machines, so those refuse, and one is no majority.
#[test]
fn a_release_that_only_one_voter_accepts_fails() {
    let (mut cluster, voters, spare) = begin();
    for voter in &voters[1..] {
        let folder = cluster.fleet.data_dir(voter).unwrap();
        std::fs::write(folder.join("mark-machine"), "another machine\n").unwrap();
    }
    cut_the_power_as_a_node_is_added(&mut cluster, &voters, &spare);
    let surveyor = cluster.surveyor();
    eventually("each voter waits only for the spare", || {
        surveyor.survey().describe(0).matches(&format!("waiting for {spare}")).count() == 3
    });
    eventually("one voter accepts", || {
        let ran = cluster.run("release --accept-data-loss --json");
        let is_accepted = ran.groups("released") == [0];
        assert_eq!(ran.groups("leaderless"), [0]);
        ran.fails(1, if is_accepted { "1 groups still have no leader" } else { "" });
        is_accepted
    });
    cluster.fleet.start(&spare).unwrap();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

/// One group has a held replica. The other has lost its majority, so there is nobody to release.
#[test]
fn a_release_fails_for_a_group_that_it_cannot_help() {
    let mut cluster = Cluster::start_with(&LocalLayout { nodes: 5, lanes: 1, ..small() });
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let placement = cluster.fleet.cluster().topology().placement;
    let first = &placement[0].wanted;
    let is_elsewhere = |wanted: &[u16]| wanted.iter().any(|it| !first.contains(it));
    let (lost, other) = (0..).zip(&placement).find(|it| is_elsewhere(&it.1.wanted)).unwrap();
    let rebooted = *first.iter().find(|it| !other.wanted.contains(it)).unwrap();
    for is_shared in [true, false] {
        let node = other.wanted.iter().find(|it| first.contains(it) == is_shared).unwrap();
        cluster.fleet.kill(&format!("node{node}")).unwrap();
    }
    cluster.fleet.kill(&format!("node{rebooted}")).unwrap();
    cluster.fleet.start(&format!("node{rebooted}")).unwrap();
    let surveyor = cluster.surveyor();
    eventually("both groups wait", || {
        let survey = surveyor.survey();
        survey.replica(rebooted, 0).is_some_and(|it| it.role() == Role::Held && it.stalled)
            && [0, lost].iter().all(|&group| survey.leader(group).is_none())
    });
    let ran = cluster.run(&format!("release --accept-data-loss --json --group 0,{lost}"));
    assert!(ran.groups("leaderless").contains(&lost), "{:?}", ran.0);
    ran.fails(1, "still has no leader");
}

#[test]
fn a_spare_may_be_stopped_for_good_as_soon_as_it_is_drained() {
    let (mut cluster, voters, spare) = begin();
    cluster.run(&format!("drain {spare}")).succeeds();
    cut_the_power(&mut cluster, &voters, &spare);
    cluster.run("status --wait whole").succeeds();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

/// The voter that stays away may have written the others off, and only its own write-off rules that out.
#[test]
fn after_a_power_cut_a_voter_that_does_not_return_is_written_off_and_nothing_is_lost() {
    let (mut cluster, voters, _) = begin();
    let gone = &voters[0];
    cut_the_power(&mut cluster, &voters[1..], gone);
    let surveyor = cluster.surveyor();
    eventually("both wait for it", || {
        surveyor.survey().describe(0).matches(&format!("waiting for {gone}")).count() == 2
    });
    let write_off = format!("release --write-off {gone} --accept-data-loss");
    cluster.run("release --accept-data-loss").fails(1, &write_off);
    cluster.run(&write_off).succeeds();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

/// The replicas refuse it until they have searched, which the command waits for.
#[test]
fn a_release_right_after_a_power_cut_frees_the_voters_beside_an_empty_one() {
    let (mut cluster, voters, _) = begin();
    voters.iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    disk::erase(&cluster.fleet.data_dir(&voters[0]).unwrap()).unwrap();
    voters.iter().for_each(|it| cluster.fleet.start(it).unwrap());
    let (surveyor, waiting) = (cluster.surveyor(), format!("waiting for {}", voters[0]));
    eventually("both wait for it", || surveyor.survey().describe(0).matches(&waiting).count() == 2);
    cluster.release();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

#[test]
fn with_trusted_disks_two_of_three_serve_unaided_after_a_power_cut() {
    let mut layout = LocalLayout { nodes: 3, lanes: 1, ..small() };
    layout.shape.settings.trust_disks = true;
    let mut cluster = Cluster::start_with(&layout);
    cluster.open(2, 100);
    cluster.pay(1, &[(1, -10), (2, 10)]);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cut_the_power(&mut cluster, &["node1".into(), "node2".into()], "node0");
    cluster.run("status --wait led").succeeds();
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

/// node1 and node2 start beside a dead node0, after `change` was done to the folder of node1.
fn is_neither_trusted_nor_released(change: impl Fn(&Path)) {
    let mut layout = LocalLayout { nodes: 3, lanes: 1, ..small() };
    layout.shape.settings.trust_disks = true;
    let mut cluster = Cluster::start_with(&layout);
    cluster.open(2, 100);
    cluster.pay(1, &[(1, -10), (2, 10)]);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    ["node0", "node1"].into_iter().for_each(|name| cluster.fleet.kill(name).unwrap());
    let folder = cluster.fleet.data_dir("node1").unwrap();
    change(&folder);
    cluster.fleet.start("node1").unwrap();
    let (surveyor, groups) = (cluster.surveyor(), cluster.fleet.cluster().groups);
    eventually("node1 has listened for long enough to trust its disk", || {
        let survey = surveyor.survey();
        let replicas = Vec::from_iter((0..groups).filter_map(|group| survey.replica(1, group)));
        assert!(replicas.iter().all(|it| it.role() == Role::Held), "the disk was trusted");
        !replicas.is_empty() && replicas.iter().all(|it| it.stalled)
    });
    cluster.run("release --accept-data-loss").fails(1, "may lack writes");
    cluster.fleet.start("node0").unwrap();
    eventually("node1 has caught up", || !folder.join("incomplete").exists());
    assert_eq!(cluster.balances(&[1, 2]), [90, 110]);
}

#[test]
fn a_disk_with_rot_in_its_last_write_is_neither_trusted_nor_released() {
    is_neither_trusted_nor_released(|folder| {
        let files = fs::read_dir(folder.join("log")).unwrap().map(|it| it.unwrap().path());
        let files = files.map(|path| (fs::read(&path).unwrap(), path));
        let end = |bytes: &[u8]| bytes.iter().rposition(|&it| it != 0);
        // After one start, only the newest file has more than the founding states.
        let (mut bytes, path) = files.max_by_key(|it| end(&it.0)).unwrap();
        let last = end(&bytes).unwrap();
        bytes[last] ^= 1;
        fs::write(path, bytes).unwrap();
    });
}

#[test]
fn a_folder_that_was_put_back_from_a_copy_is_neither_trusted_nor_released() {
    is_neither_trusted_nor_released(|folder| {
        let copy = folder.with_extension("copy");
        disk::copy(folder, &copy).unwrap();
        disk::copy(&copy, folder).unwrap();
    });
}
