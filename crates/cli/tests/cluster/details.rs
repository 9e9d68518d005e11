//! What an app shows: the details of a statement's lines, and what is left of holds and transfers.

use serde_json::{Value, json};

use crate::harness::Cluster;

fn picked(object: &Value, keys: &[&str]) -> Value {
    keys.iter().map(|&key| object[key].clone()).collect()
}

#[test]
fn each_line_says_what_it_was_from_its_wallets_side() {
    let cluster = Cluster::start();
    cluster.open(9, 100);
    cluster.run("open 20-21 --currency USDC --balance 100").succeeds();
    for line in [
        "hold --id 1 --owner 2 --expires 1h --reference order-7 1:-60 2:60",
        "capture --id 2 --hold 2:1 --keep --reference part 1:-10 2:10",
        "capture --id 3 --hold 2:1 1:-30 2:29 3:1",
        "transfer --id 4 --refunds 2:3 2:-9 1:9",
        "transfer --id 5 1:-5 4:5 20:-7:USDC 21:7:USDC",
        "hold --id 6 --expires 1h --reference order-8 1:-8 5:8",
        "void --id 7 --hold 1:6",
        "wallet set 1 --id 8 --overdraft 3",
    ] {
        cluster.run(line).succeeds();
    }
    let lines = |words: &str| {
        let keys = ["kind", "change", "held_change", "counterparty", "original", "reference"];
        let found = cluster.run(&format!("statement {words} --json")).json();
        Value::from_iter(found["postings"].as_array().unwrap().iter().map(|it| picked(it, &keys)))
    };
    let due = json!([
        ["hold", 0, 60, 2, null, "order-7"],
        ["capture", -10, -10, 2, "2:1", "part"],
        ["capture", -30, -50, 2, "2:1", "order-7"],
        ["refund", 9, 0, 2, "2:3", null],
        ["transfer", -5, 0, 4, null, null],
        ["hold", 0, 8, 5, null, "order-8"],
        ["void", 0, -8, 5, "1:6", "order-8"],
        ["terms", 0, 0, null, null, null],
    ]);
    assert_eq!(lines("1 --details"), due);
    assert_eq!(lines("3 --newest 5"), json!([["capture", 1, 0, 1, "2:1", "order-7"]]));
    assert_eq!(lines("3"), json!([[null, 1, null, null, null, null]]));
    let text = cluster.run("statement 1 --details").succeeds();
    assert!(text.contains(r#"capture of 2:1 with 2, held -50  "order-7""#), "{text}");
}

#[test]
fn a_lookup_tells_the_state_of_a_hold_and_what_is_left() {
    let cluster = Cluster::start();
    cluster.open(9, 100);
    let left = |owner: u64, id: u64| {
        let found = cluster.run(&format!("lookup --owner {owner} --id {id} --json")).json();
        picked(&found, &["hold_state", "captured", "left", "refunded"])
    };
    cluster.run("hold --id 1 --expires 1h 1:-60 2:60").succeeds();
    assert_eq!(left(1, 1), json!(["open", 0, [[1, 60]], null]));
    cluster.run("capture --id 2 --owner 2 --hold 1:1 --keep 1:-10 2:10").succeeds();
    assert_eq!(left(1, 1), json!(["open", 10, [[1, 50]], null]));
    cluster.run("capture --id 3 --hold 1:1 1:-30 7:30").succeeds();
    assert_eq!(left(1, 1), json!(["captured", 40, [[1, 0]], null]));
    cluster.run("transfer --id 4 --refunds 1:3 7:-9 1:9").succeeds();
    assert_eq!(left(1, 3), json!([null, null, [[1, 21], [7, 21]], [[1, 9], [7, 9]]]));
    cluster.run("hold --id 1 --expires 1h 3:-5 2:5").succeeds();
    cluster.run("void --id 2 --hold 3:1").succeeds();
    assert_eq!(left(3, 1), json!(["voided", 0, [[3, 0]], null]));
    cluster.run("hold --id 1 --expires 1ns 4:-5 2:5").succeeds();
    assert_eq!(left(4, 1), json!(["expired", 0, [[4, 0]], null]));
    cluster.run("hold --id 1 --expires 1h 5:-101 2:101").fails(1, "lacked the funds");
    assert_eq!([left(5, 1), left(3, 2)], [(); 2].map(|()| json!([null, null, null, null])));
}
