//! `audit --transfers` names what a write-off has left half applied.

use meridian_fleet::{Goal, disk};
use serde_json::json;

use crate::harness::{Cluster, eventually, small};

/// Bob's group loses a credit and the debit that passed it on, so every balance is still right.
#[test]
fn an_audit_names_each_half_applied_transfer_although_the_money_adds_up() {
    let mut layout = small();
    layout.nodes = 5;
    let mut cluster = Cluster::start_with(&layout);
    cluster.open(200, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let topology = cluster.fleet.cluster().topology();
    let nodes_of = |wallet| &topology.placement[topology.sharding.group_of(wallet) as usize].wanted;
    let is_apart = |bob, other| {
        nodes_of(other).iter().filter(|node| nodes_of(bob)[..2].contains(node)).count() < 2
    };
    let (bob, others) = (1, Vec::from_iter((2..=200).filter(|&it| is_apart(1, it)).take(2)));
    let (alice, carol) = (others[0], others[1]);
    let [one, two, survivor] = [0, 1, 2].map(|at| format!("node{}", nodes_of(bob)[at]));
    cluster.pay(1, &[(alice, -1), (carol, 1)]);
    assert!(cluster.run("audit --transfers").succeeds().contains("applied in full"));

    cluster.fleet.kill(&survivor).unwrap();
    let credit = cluster.pay(2, &[(alice, -9), (bob, 9)]);
    let debit = crate::harness::transfer(3, &[(bob, -9), (carol, 9)]);
    let debit = meridian_model::Transfer::new(3, Some(carol), debit.legs, None, "".into());
    let debit = meridian_fleet::block_on(cluster.client.transfer(debit.unwrap())).unwrap();
    // A statement closes each log above both, so their owners' logs have their Commits.
    cluster.run("audit --transfers").succeeds();
    for name in [&one, &two] {
        cluster.fleet.kill(name).unwrap();
        disk::erase(&cluster.fleet.data_dir(name).unwrap()).unwrap();
    }
    cluster.fleet.start(&survivor).unwrap();
    let write_off = format!("release --write-off {one},{two} --accept-data-loss");
    eventually("every group is led", || {
        cluster.run(&write_off);
        cluster.run("status --wait led --timeout-s 2").0.status.success()
    });

    cluster.run("audit --journal").succeeds();
    cluster.run("audit --transfers").fails(1, &format!("id 3  confirmed but not posted: {bob}:-9"));
    let named = |line: &str| {
        let said: serde_json::Value = serde_json::from_slice(&cluster.run(line).0.stdout).unwrap();
        let named = said["half_applied"].as_array().unwrap().iter();
        Vec::from_iter(named.map(|it| json!([it["ts"], it["owner"], it["id"], it["missing"]])))
    };
    let due = [
        json!([credit.timestamp, alice, "2", [[bob, 9]]]),
        json!([debit.timestamp, carol, "3", [[bob, -9]]]),
    ];
    assert_eq!(named("audit --transfers --json"), due);
    assert_eq!(named(&format!("audit --transfers --json --after {}", credit.timestamp)), due[1..]);
}
