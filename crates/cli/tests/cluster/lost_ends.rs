//! A write-off takes the end of a hold from the group of its owner, wallet 1.

use serde_json::Value;

use crate::backup::restore;
use crate::half_applied::{start_with_groups_apart, write_off};
use crate::harness::Cluster;

fn state_of_the_hold(cluster: &Cluster) -> Value {
    cluster.run("lookup --owner 1 --id 1 --timeout 2m --json").json()["hold_state"].take()
}

/// Wallet 1 is the shop. `ending` may name its customer as `PAYER`.
fn lose(ending: &str) -> Cluster {
    let (mut cluster, [one, two, survivor], payer) = start_with_groups_apart();
    cluster.run(&format!("hold --id 1 --owner 1 --expires 7d {payer}:-50 1:50")).succeeds();
    crate::migration::assert_digests_agree(&cluster.fleet);
    cluster.fleet.kill(&survivor).unwrap();
    cluster.run(&ending.replace("PAYER", &payer.to_string())).succeeds();
    cluster.run("audit --transfers").succeeds();
    write_off(&mut cluster, [&one, &two], &survivor);
    cluster.pay(9, &[(1, -1), (payer, 1)]);
    cluster
}

#[test]
fn a_hold_whose_void_was_lost_is_not_called_captured() {
    assert_eq!(state_of_the_hold(&lose("void --id 2 --hold 1:1")), "voided");
}

#[test]
fn a_hold_whose_replacement_was_lost_is_called_replaced_after_a_restore_too() {
    let assert_is_replaced = |cluster: &Cluster| {
        let found = cluster.run("lookup --owner 1 --id 1 --timeout 2m --json").json();
        assert_eq!([&found["hold_state"], &found["replaced_by"]], ["replaced", "2"], "{found}");
    };
    let cluster = lose("hold --id 2 --replaces 1:1 --expires 7d PAYER:-70 1:70");
    assert_is_replaced(&cluster);
    let place = tempfile::tempdir().unwrap();
    cluster.run(&format!("backup --to {}", place.path().display())).succeeds();
    drop(cluster);
    assert_is_replaced(&restore(place.path(), ""));
}

#[test]
fn a_restore_does_not_end_a_hold_by_the_capture_of_a_lost_one_with_its_id() {
    let (mut cluster, [one, two, survivor], other) = start_with_groups_apart();
    let sharding = cluster.fleet.cluster().sharding();
    let payer = (2..200).find(|&it| sharding.group_of(it) == sharding.group_of(1)).unwrap();
    let hold = format!("hold --id 1 --owner 1 --expires 7d --timeout 2m {payer}:-50 1:50");
    cluster.fleet.kill(&survivor).unwrap();
    cluster.run(&hold).succeeds();
    cluster
        .run(&format!("capture --id 2 --owner {other} --hold 1:1 {payer}:-30 {other}:30"))
        .succeeds();
    cluster.run("audit --transfers").succeeds();
    write_off(&mut cluster, [&one, &two], &survivor);
    cluster.run(&hold).succeeds();
    cluster.pay(9, &[(payer, -1), (1, 1)]);
    assert_eq!(state_of_the_hold(&cluster), "open");

    let place = tempfile::tempdir().unwrap();
    cluster.run(&format!("backup --to {}", place.path().display())).succeeds();
    drop(cluster);
    let restored = restore(place.path(), "");
    assert_eq!(state_of_the_hold(&restored), "open");
    restored.run("capture --id 3 --hold 1:1").succeeds();
}
