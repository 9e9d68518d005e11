//! Holds, refunds, changes of terms and deadlines, through the commands, the client and single calls.

use meridian_api::{Period, pb};
use meridian_fleet::{Load, Traffic, Workload, block_on};
use meridian_model::{AskedLeg, Expiry, Found, Kind, ReadAt, Transfer, Verdict};
use meridian_time::Span;
use serde_json::{Value, json};
use tonic::Code;

use crate::access::call;
use crate::harness::{Cluster, assert_sound, eventually, nanos};
use crate::tokens::{add, run_with};

const APPLY: &str = "/meridian.v1.Ledger/Apply";

#[track_caller]
fn reason(cluster: &Cluster, line: &str) -> Value {
    let ran = cluster.run(&format!("{line} --json")).0;
    assert_eq!(ran.status.code(), Some(1), "{ran:?}");
    serde_json::from_slice::<Value>(&ran.stdout).unwrap()["reason"].clone()
}

fn hold(id: u128, payer: u64, lasting: Span) -> Transfer {
    let legs =
        [(payer, -1), (9, 1)].map(|(wallet, change)| AskedLeg { wallet, change, currency: None });
    let kind = Kind::Hold { legs: legs.into(), expiry: Expiry::After(lasting) };
    Transfer::of_kind(id, None, kind, None, "".into()).unwrap()
}

#[test]
fn each_decline_names_its_rule_and_is_replayed() {
    let cluster = Cluster::start();
    cluster.open(9, 100);
    cluster.run("hold --id 1 --expires 1h 1:-60 2:60").succeeds();
    cluster.run("hold --id 1 --expires 1ns 3:-60 2:60").succeeds();
    cluster.run("wallet set 4 --freeze debits").succeeds();
    cluster.run("transfer --id 1 5:-100 2:100").succeeds();
    cluster.run("wallet close 5").succeeds();
    let declines = [
        ("transfer --id 2 1:-41 2:41", "funds"),
        ("capture --id 3 --hold 1:1 1:-61 2:61", "exceeded"),
        ("capture --id 2 --hold 3:1", "expired"),
        ("transfer --id 2 4:-1 2:1", "frozen"),
        ("transfer --id 2 2:-1 5:1", "closed"),
        ("wallet close 6 --id 2", "not-empty"),
        ("transfer --id 2 --valid-until 2001-01-01T00:00:00Z 7:-1 2:1", "deadline"),
    ];
    for (line, rule) in declines {
        assert_eq!(reason(&cluster, line), rule, "{line}");
    }
    cluster.run("void --id 4 --hold 1:1").succeeds();
    cluster.run("wallet set 4 --unfreeze").succeeds();
    for (line, rule) in declines {
        assert_eq!(reason(&cluster, line), rule, "{line}");
    }
    assert_eq!(reason(&cluster, "capture --id 5 --hold 1:1"), "settled");
    assert_eq!(cluster.balances(&[1, 2, 3, 4, 5]), [100, 200, 100, 100, 0]);
}

#[test]
fn a_missing_original_or_a_time_in_seconds_is_invalid_and_leaves_the_id_free() {
    let cluster = Cluster::start();
    cluster.open(9, 100);
    cluster.run("open 20 --currency USDC").succeeds();
    for (line, saying) in [
        ("capture --id 2 --hold 1:1", "no such hold"),
        ("void --id 2 --hold 1:1", "no such hold"),
        ("transfer --id 2 --refunds 1:1 2:-1 1:1", "no such transfer"),
        ("transfer --id 2 --valid-until 1800000000 1:-1 2:1", "before 1973"),
        ("hold --id 2 --expires 1800000000 1:-1 2:1", "before 1973"),
        ("hold --id 2 --expires 0s 1:-1 2:1", "must last"),
        ("transfer --id 2 1:-1:EUR 20:1:USDC", "sum to"),
        ("wallet set 1 --id 2 --overdraft -1", "negative"),
    ] {
        cluster.run(line).fails(1, saying);
    }
    cluster.run("capture --hold 1").fails(2, "OWNER:ID");
    cluster.run("wallet set 1 --overdraft 5 --unfreeze").fails(2, "cannot be used with");
    cluster.run("transfer --id 2 1:-1 2:1").succeeds();
}

#[test]
fn past_snapshots_show_past_holds_and_terms() {
    let cluster = Cluster::start();
    cluster.open(9, 100);
    let placed = cluster.run("hold --id 1 --expires 300ms 1:-60 2:60 --json").json();
    let (at, expiry) = (nanos(&placed["ts"]), placed["expires_at"].as_str().unwrap());
    cluster.run("wallet set 1 --overdraft 7").succeeds();
    eventually("the hold expires", || cluster.run("balance 1 --json").json()["held"] == json!([0]));
    assert_eq!(
        cluster.run(&format!("balance 1 2 --at {expiry} --json")).json()["held"],
        json!([60, 0])
    );
    let shown =
        |at: &str| cluster.run(&format!("wallet show 1 {at} --json")).json()["wallets"][0].clone();
    let wallet = |held, overdraft| json!({ "wallet": 1, "currency": "EUR", "balance": 100, "held": held, "overdraft": overdraft, "status": "open" });
    assert_eq!([shown(&format!("--at {at}")), shown("")], [wallet(60, 0), wallet(0, 7)]);
    let holds = cluster.run(&format!("wallet holds 1 --at {at} --json")).json();
    assert_eq!(
        holds["holds"],
        json!([{ "owner": 1, "id": "1", "amount": 60, "expires_at": expiry }])
    );
}

#[test]
fn a_wallets_holds_are_listed_over_several_pages_and_recorded_as_they_were_sent() {
    let cluster = Cluster::start();
    cluster.open(9, 10_000);
    let sent = Vec::from_iter((1..=5_000).map(|id| hold(id, 1, Span::from_secs(600 * id as i64))));
    for some in sent.chunks(500) {
        let placing = some.iter().map(|it| cluster.client.transfer(it.clone()));
        let outcomes = block_on(futures_util::future::try_join_all(placing)).unwrap();
        assert!(outcomes.iter().all(|it| it.verdict == Verdict::Confirmed));
    }
    let (mut listed, mut journal) = (Vec::new(), Vec::new());
    block_on(cluster.client.holds(1, ReadAt::Strong, |page| listed.extend(page))).unwrap();
    assert!(listed.iter().map(|it| it.hold).eq(sent.iter().map(|it| it.identity)));
    block_on(cluster.client.journal(Period::all(), |page| journal.extend(page))).unwrap();
    let Found::Final(found) = block_on(cluster.client.lookup(sent[0].identity)).unwrap() else {
        panic!("it was confirmed");
    };
    assert!(found.0.is_same_request(&sent[0]) && journal.iter().any(|it| it.transfer == found.0));
}

#[test]
fn each_kind_of_operation_takes_its_own_kind_of_token() {
    let cluster = Cluster::start();
    cluster.open(9, 100);
    let [cards, shop, thief, disputes, registrar, auditor] = [
        "cards --role payer",
        "shop --role payer --debits 2",
        "thief --role payer --debits 3",
        "disputes --role payer --debits 2 --privileged",
        "accounts --role registrar",
        "books --role auditor",
    ]
    .map(|arguments| add(&cluster, arguments));
    run_with(&cluster, &cards, "hold --id 1 --owner 2 --expires 1h 1:-60 2:60").succeeds();
    for (token, line) in [
        (&thief, "hold --id 2 --owner 3 --expires 1h 1:-5 3:5"),
        (&thief, "capture --id 2 --hold 2:1 1:-60 3:60"),
        (&thief, "void --id 2 --hold 2:1"),
        (&cards, "wallet set 1 --overdraft 1000"),
        (&shop, "transfer --privileged 2:-500 1:500"),
        (&disputes, "transfer --privileged 3:-500 1:500"),
        (&registrar, "transfer --privileged 2:-500 1:500"),
        (&registrar, "void --id 2 --hold 2:1"),
        (&auditor, "void --id 2 --hold 2:1"),
        (&auditor, "wallet close 1"),
    ] {
        run_with(&cluster, token, line).fails(1, "access denied");
    }
    let single = pb::Operation::of(&hold(7, 3, Span::from_secs(60))).unwrap();
    for token in [&shop, &registrar, &auditor] {
        let denial = call(&cluster, APPLY, Some(token), single.clone()).unwrap_err();
        assert_eq!(denial.code(), Code::PermissionDenied, "{denial}");
    }
    call(&cluster, APPLY, Some(&thief), single).unwrap();
    run_with(&cluster, &shop, "capture --id 2 --hold 2:1").succeeds();
    run_with(&cluster, &registrar, "wallet set 2 --freeze all").succeeds();
    run_with(&cluster, &disputes, "transfer --privileged 2:-500 1:500").succeeds();
    assert_eq!(cluster.balances(&[1, 2, 3]), [540, -340, 100]);
}

#[test]
fn racing_operations_keep_the_rules_while_a_node_is_killed() {
    let mut cluster = Cluster::start();
    let load =
        Load { workload: Workload::ContendedCards, wallets: 40, rate: 500, seconds: 6, seed: 1 };
    let traffic = Traffic::start(&cluster.fleet, load).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    cluster.fleet.kill("node1").unwrap();
    assert_sound(traffic);
    cluster.run("audit --journal").succeeds();
    cluster.run("audit --transfers").succeeds();
}

#[test]
fn bench_counts_no_miss_for_a_settlement_whose_original_was_declined() {
    let cluster = Cluster::start();
    let trace = cluster.folder().join("trace.jsonl");
    let lines = [
        r#"{"op":"setup","wallets":2,"balance":1}"#,
        r#"{"at_us":0,"op":"transfer","id":1,"legs":[[1,-5],[2,5]]}"#,
        r#"{"at_us":9,"op":"transfer","id":2,"owner":1,"refunds":[1,1],"legs":[[1,5],[2,-5]]}"#,
        r#"{"at_us":9,"op":"capture","id":3,"owner":1,"hold":[1,9],"legs":[]}"#,
    ];
    std::fs::write(&trace, lines.join("\n")).unwrap();
    let line = format!("bench --trace {} --deadline 120 --json", trace.display());
    assert_eq!(cluster.run(&line).json()["missed"], 0);
}
