//! Caps on balances and limits on debits, through the commands and on real disks.

use futures_util::future::join_all;
use meridian_fleet::block_on;
use meridian_model::Reason;
use serde_json::json;

use crate::backup::{restore, ts};
use crate::harness::{Cluster, transfer};

#[test]
fn limits_are_set_shown_met_and_removed() {
    let cluster = Cluster::start();
    cluster.open(3, 100);
    cluster.run("wallet set 1 --id 1 --max-balance 110").succeeds();
    cluster.run("wallet set 1 --id 2 --debit-limit 30/1d").succeeds();
    let shown = |key: &str| cluster.run("wallet show 1 --json").json()["wallets"][0][key].clone();
    assert_eq!(["max_balance", "debit_limit"].map(shown), [json!(110), json!("30/24h")]);
    assert!(
        cluster.run("wallet show 1").succeeds().contains("max balance 110, debit limit 30/24h")
    );
    assert_eq!(cluster.run("lookup --owner 1 --id 2 --json").json()["debit_limit"], "30/24h");
    cluster.run("transfer 2:-11 1:11").fails(1, "wallet 1 above its cap");
    cluster.run("transfer 1:-31 2:31").fails(1, "limit on debits of wallet 1");
    for (flags, code, saying) in [
        ("--max-balance -1", 1, "cannot be negative"),
        ("--debit-limit 5/400d", 1, "at most 366 days"),
        ("--debit-limit 5", 2, "AMOUNT/WINDOW"),
        ("--max-balance 1.50", 2, "whole minor units"),
        ("--max-balance 1 --debit-limit 5/1h", 2, "cannot be used with"),
    ] {
        cluster.run(&format!("wallet set 1 {flags}")).fails(code, saying);
    }
    cluster.run("wallet set 1 --max-balance none").succeeds();
    cluster.run("wallet set 1 --debit-limit None").succeeds();
    assert_eq!(["max_balance", "debit_limit"].map(shown), [json!(null), json!(null)]);
    cluster.run("transfer 2:-11 1:11").succeeds();
    cluster.run("transfer 1:-31 2:31").succeeds();
}

#[test]
fn racing_payments_use_up_exactly_their_limits() {
    let cluster = Cluster::start();
    cluster.open(40, 10_000);
    cluster.run("wallet set 1 --id 1 --debit-limit 777/1h").succeeds();
    cluster.run("wallet set 2 --id 1 --max-balance 10555").succeeds();
    let race = |id: u64| {
        let other = 3 + id % 37;
        let (from, to) = if id.is_multiple_of(2) { (1, other) } else { (other, 2) };
        cluster.client.transfer(transfer(id.into(), &[(from, -1), (to, 1)]))
    };
    let reasons =
        block_on(join_all((10..4_010).map(race))).into_iter().map(|it| it.unwrap().reason);
    let reasons = Vec::from_iter(reasons);
    let count = |reason| reasons.iter().filter(|&&it| it == reason).count();
    assert_eq!([Some(Reason::Limit), Some(Reason::Cap)].map(count), [2_000 - 777, 2_000 - 555]);
    assert_eq!(cluster.balances(&[1, 2]), [10_000 - 777, 10_555]);
}

#[test]
fn limits_and_their_windows_are_restored_onto_another_layout() {
    let (cluster, place) = (Cluster::start(), tempfile::tempdir().unwrap());
    cluster.open(9, 100);
    let fingerprint = |cluster: &Cluster| cluster.run("audit --json").json()["fingerprint"].clone();
    let unlimited = fingerprint(&cluster);
    for (flags, is_as_before) in [("--max-balance 7", false), ("--max-balance none", true)] {
        cluster.run(&format!("wallet set 9 {flags}")).succeeds();
        assert_eq!(fingerprint(&cluster) == unlimited, is_as_before);
    }
    cluster.run("transfer 1:-10 2:10").succeeds();
    cluster.run("wallet set 1 --debit-limit 30/1h").succeeds();
    cluster.run("wallet set 2 --max-balance 115").succeeds();
    cluster.run("hold --id 1 --expires 1h 1:-15 3:15").succeeds();
    ts(cluster.run(&format!("backup --to {} --json", place.path().display())));
    let restored = restore(place.path(), "--shards 7");
    assert_eq!(fingerprint(&restored), fingerprint(&cluster));
    restored.run("transfer 1:-6 3:6").fails(1, "limit on debits");
    restored.run("transfer 3:-6 2:6").fails(1, "above its cap");
    restored.run("transfer 1:-5 2:5").succeeds();
    assert_eq!(restored.run("lookup --owner 1 --id 1 --json").json()["hold_state"], "open");
}
