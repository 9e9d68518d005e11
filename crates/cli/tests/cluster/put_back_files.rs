//! An older cluster file is put back beside data folders that are left as they are.

use meridian_cluster::{Change, ClusterFile, Grant, Role, new_token};
use meridian_fleet::Goal;

use crate::harness::{Ran, eventually};
use crate::hosts::{Hosts, OPERATOR, layout};

const ACTIVE: [&str; 3] = ["node0", "node1", "node3"];

/// Since the file that it returns, the auditor's token has been revoked, and node3 has replaced node2.
fn change_a_cluster() -> (Hosts, ClusterFile, String) {
    let mut hosts = Hosts::start(&layout(3));
    hosts.cluster.open(2, 100);
    let leaked = hosts.home("leaked");
    let add = format!("token add leaked --role auditor --out {}", leaked.display());
    hosts.run(OPERATOR, &add).succeeds();
    let old = hosts.file(OPERATOR);
    hosts.replace("node2", "node3");
    hosts.wait_for(Goal::Whole);
    hosts.run(OPERATOR, "token revoke leaked").succeeds();
    let epoch = hosts.file(OPERATOR).epoch;
    eventually("all have it", || ACTIVE.iter().all(|it| hosts.file(it).epoch == epoch));
    (hosts, old, std::fs::read_to_string(leaked).unwrap())
}

fn assert_nothing_is_undone(hosts: &mut Hosts, leaked: &str) {
    hosts.wait_for(Goal::Whole);
    hosts.pay(1);
    for host in ACTIVE {
        assert_eq!(hosts.file(host).history_digest(), hosts.file(OPERATOR).history_digest());
        let now = hosts.host(host).command("now").env("MERIDIAN_TOKEN", leaked).output();
        Ran(now.unwrap()).fails(1, "revoked");
    }
}

#[test]
fn running_nodes_write_their_epochs_back_into_an_older_file_and_keep_its_settings() {
    let (mut hosts, mut old, leaked) = change_a_cluster();
    old.settings.heal_after_s = 77;
    ACTIVE.into_iter().for_each(|host| hosts.give(host, &old));
    eventually("it is mended", || ACTIVE.iter().all(|it| hosts.file(it).epoch > old.epoch));
    assert_eq!(hosts.file("node0").settings.heal_after_s, 77);
    assert_nothing_is_undone(&mut hosts, &leaked);
}

/// The older file does not even list node3.
#[test]
fn nodes_that_all_start_on_an_older_file_go_by_their_folders() {
    let (mut hosts, old, leaked) = change_a_cluster();
    for host in ACTIVE {
        hosts.power_off(host);
        ClusterFile { path: hosts.file(host).path, ..old.clone() }.save().unwrap();
    }
    ACTIVE.into_iter().for_each(|host| hosts.boot(host));
    assert_nothing_is_undone(&mut hosts, &leaked);
}

#[test]
fn a_parted_file_that_undoes_a_revocation_is_reported_and_taken_only_on_the_operators_word() {
    let (mut hosts, old, _) = change_a_cluster();
    let adding = |name| {
        let tokens = vec![Grant::new(name, Role::Payer, &new_token(0))];
        Change { tokens, ..Change::default() }
    };
    let parted = old.with(&adding("one")).unwrap().with(&adding("two")).unwrap();
    for file in [ClusterFile { id: "another".into(), ..old }, parted.clone()] {
        hosts.give("node0", &file);
        let why = if file.id == "another" { "belongs to cluster" } else { "it rewrites" };
        eventually("status tells of it", || {
            let said = hosts.run(OPERATOR, "status").said();
            said.contains("node0 ignores the cluster file on its host") && said.contains(why)
        });
    }
    hosts.pay(1);
    ACTIVE.into_iter().chain(["node2"]).for_each(|host| hosts.power_off(host));
    hosts.run("node0", "node --name node0").fails(2, "the revoked token `leaked`");
    hosts.run("node0", "node --name node0 --take-file").succeeds();
    assert_eq!(hosts.file("node0").caught_up_for("node0").unwrap().tokens, parted.tokens);
}

#[test]
fn a_master_beside_a_stopped_node_takes_no_fault_from_a_token_that_an_older_file_lists() {
    let mut cluster = crate::harness::Cluster::start();
    cluster.run("token add ada --role operator").succeeds();
    cluster.fleet.reload().unwrap();
    let old = cluster.fleet.cluster().clone();
    cluster.run("token revoke operator").succeeds();
    old.nodes.iter().for_each(|it| cluster.fleet.kill(&it.name).unwrap());
    old.save().unwrap();
    cluster.run("fault master0 drift 1ppm").fails(1, "token");
}
