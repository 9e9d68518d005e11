//! Holds that are raised, extended or for zero, and captures with tips, through the commands.

use serde_json::json;

use crate::backup::restore;
use crate::harness::Cluster;
use crate::tokens::{add, run_with};

#[test]
fn a_raised_hold_keeps_its_reference_and_is_restored_onto_another_layout() {
    let (cluster, place) = (Cluster::start(), tempfile::tempdir().unwrap());
    cluster.open(9, 100);
    cluster.run("hold --id 1 --expires 1h 1:0 2:0").fails(1, "every leg is zero");
    cluster.run("hold --id 1 --owner 1 --expires 1h --reference room-7 1:0 2:0").succeeds();
    cluster.run("hold --id 2 --replaces 1:1 --expires 1h 1:-30 2:30").succeeds();
    cluster
        .run("hold --id 3 --replaces 1:2 --owner 2 --expires 2h 1:-80 2:80")
        .fails(1, "must be wallet 1");
    cluster.run("hold --id 3 --replaces 1:2 --expires 2h 1:-80 2:80").succeeds();
    cluster.run(&format!("backup --to {}", place.path().display())).succeeds();
    let restored = restore(place.path(), "--shards 7");
    let fingerprint = |cluster: &Cluster| cluster.run("audit --json").json()["fingerprint"].clone();
    assert_eq!(fingerprint(&restored), fingerprint(&cluster));
    let found = restored.run("lookup --owner 1 --id 2 --json").json();
    let told = ["hold_state", "replaced_by", "replaces", "held"].map(|key| found[key].clone());
    assert_eq!(told, [json!("replaced"), json!("3"), json!("1:1"), json!([[1, 30]])]);
    restored.run("capture --id 4 --hold 1:3 --allow-tip").fails(2, "required");
    restored.run("capture --id 4 --hold 1:3 --allow-tip 1:-90 2:80 3:10").succeeds();
    let line = restored.run("statement 1 --newest 1 --json").json()["postings"][0].clone();
    let told = ["kind", "change", "held_change", "reference"].map(|key| line[key].clone());
    assert_eq!(told, [json!("capture"), json!(-90), json!(-80), json!("room-7")]);
    restored.run("transfer --id 5 --refunds 1:4 3:-10 1:10").succeeds();
    restored.run("audit --journal").succeeds();
}

#[test]
fn only_a_token_that_may_debit_the_payer_takes_more_than_its_hold() {
    let cluster = Cluster::start();
    cluster.open(9, 100);
    cluster.run("hold --id 1 --owner 2 --expires 1h 1:-30 2:30").succeeds();
    let [shop, payer] = ["shop --role payer --debits 2", "customer --role payer --debits 1"]
        .map(|it| add(&cluster, it));
    for line in
        ["hold --replaces 2:1 --expires 9h 1:-30 2:30", "capture --hold 2:1 --allow-tip 1:-31 2:31"]
    {
        for token in [&shop, &payer] {
            run_with(&cluster, token, line).fails(1, "may not debit");
        }
    }
    run_with(&cluster, &shop, "hold --owner 1 --expires 1h 1:0 2:0").fails(1, "may not debit");
    run_with(&cluster, &shop, "capture --hold 2:1").succeeds();
}
