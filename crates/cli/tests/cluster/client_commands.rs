//! The client commands, as a script would use them: their JSON and their exit codes.

use serde_json::{Value, json};

use crate::harness::{Cluster, meridian, nanos};

/// What a command that exits with 1 prints.
fn failing(cluster: &Cluster, line: &str) -> Value {
    let output = cluster.run(line).0;
    assert_eq!(output.status.code(), Some(1), "{line}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn no_command_prints_a_number_that_a_double_would_round() {
    fn check(value: &serde_json::Value) {
        match value {
            serde_json::Value::Array(all) => all.iter().for_each(check),
            serde_json::Value::Object(all) => all.values().for_each(check),
            _ => assert!(value.as_f64().is_none_or(|it| it.abs() < 2f64.powi(53)), "{value}"),
        }
    }
    let (cluster, place) = (Cluster::start(), tempfile::tempdir().unwrap());
    let (wide, place) = (u64::MAX, place.path().display());
    for line in [
        format!("open 1 2 {wide} --balance {}", 1u64 << 60),
        format!("transfer --id 1 1:-5 {wide}:5"),
        format!("transfer --id 2 1:-{0} 2:{0}", 1u64 << 61),
        format!("hold --id 3 --expires 1h {wide}:-5 2:5"),
        format!("wallet holds {wide}"),
        format!("wallet show {wide}"),
        format!("statement {wide}"),
        format!("balance {wide} --settled"),
        format!("backup --to {place}"),
        format!("backup status --from {place}"),
        format!("backup verify --from {place}"),
        "now".into(),
        "clock".into(),
        "status".into(),
        "lookup --owner 1 --id 2".into(),
        "lookup --owner 1 --id 9".into(),
        "journal".into(),
        "audit --balances".into(),
        "feed --until now".into(),
    ] {
        let line = format!("{line} --json");
        let ran = if line.contains("--from") { meridian(&line) } else { cluster.run(&line) };
        let said = String::from_utf8(ran.0.stdout).unwrap();
        assert!(!said.is_empty() && !said.contains(r#""outcome":"invalid""#), "{line}: {said}");
        said.lines().for_each(|it| check(&serde_json::from_str(it).unwrap()));
    }
}

#[test]
fn a_transfer_can_be_followed_through_every_command() {
    let mut cluster = Cluster::start();
    let run = |line: &str| cluster.run(&format!("{line} --json --timeout 2m")).json();
    assert_eq!(run("open 1-9 20 --balance 100")["created"], 10);
    let paid = run("transfer --id 7 20:30 1:-30 --reference rent");
    let (ts, time) = (nanos(&paid["ts"]), paid["time"].as_str().unwrap());
    assert_eq!(
        paid,
        json!({"owner": 1, "id": "7", "outcome": "confirmed", "ts": ts.to_string(), "time": time})
    );
    assert_eq!(run("transfer --id 7 1:-30 20:30 --reference rent"), paid);

    assert!(nanos(&run("now")["earliest"]) > ts);
    assert_eq!(run("lookup --owner 1 --id 7")["legs"], json!([[1, -30], [20, 30]]));
    let missing = run("lookup --owner 20 --id 7");
    assert!(missing["outcome"] == "nothing" && nanos(&missing["ts"]) > ts, "{missing}");
    assert_eq!(run("balance 20 1")["balances"], json!([130, 70]));
    assert_eq!(run(&format!("balance 20 1 --at {}", ts - 1))["balances"], json!([100, 100]));
    let cursor = &run("journal")["commits"][0]["cursor"];
    let posting = json!({
        "ts": ts.to_string(), "time": time, "owner": 1, "id": "7", "change": 30, "balance": 130, "cursor": cursor
    });
    assert_eq!(run("statement 20")["postings"], json!([posting]));
    assert_eq!(run(&format!("journal --until {ts}"))["commits"][0]["reference"], "rent");
    assert_eq!(run(&format!("journal --after {ts}"))["commits"], json!([]));
    let audit = run("audit --balances");
    assert_eq!((&audit["total"], &audit["adds_up"]), (&json!(1_000), &json!(true)));
    assert_eq!(audit["balances"].as_array().unwrap().len(), 10);

    for (line, outcome) in [
        ("transfer --id 8 1:-71 2:71", "declined"),
        ("transfer --id 7 1:-1 2:1", "conflict"),
        ("transfer --id 9 1:-1 99:1", "invalid"),
        ("statement 99", "invalid"),
    ] {
        assert_eq!(failing(&cluster, &format!("{line} --json --timeout 2m"))["outcome"], outcome);
    }
    cluster.run("transfer 1:-1 2:lots").fails(2, "WALLET:CHANGE");
    cluster.run("now --node nobody").fails(2, "no node named");

    // Other nodes could still answer, so this shows that only the one named is asked.
    cluster.fleet.kill("node1").unwrap();
    assert_eq!(failing(&cluster, "now --node node1 --json")["outcome"], "refused");
    cluster.run("now --timeout 2m").succeeds();
    cluster.fleet.kill_all().unwrap();
    assert_eq!(failing(&cluster, "transfer 1:-1 2:1 --json --timeout 1s")["outcome"], "refused");
}

/// What a parser that has only doubles, such as jq's or JavaScript's, makes of a value.
fn through_doubles(value: &Value) -> String {
    value.as_str().map_or_else(|| value.as_f64().unwrap().to_string(), str::to_owned)
}

#[test]
fn a_retry_made_from_parsed_output_pays_once() {
    let cluster = Cluster::start();
    let run = |line: &str| cluster.run(&format!("{line} --json --timeout 2m")).json();
    let payer = (1u64 << 60) + 1;
    run(&format!("open {payer} 2 --balance 100"));
    let legs = format!("{payer}:-30 2:30");
    let paid = run(&format!("transfer --id 123e4567-e89b-12d3-a456-426614174000 {legs}"));
    let [id, owner, time] = ["id", "owner", "time"].map(|key| through_doubles(&paid[key]));
    assert_eq!(run(&format!("transfer --id {id} --owner {owner} {legs}")), paid);
    assert_eq!(run(&format!("lookup --id {id} --owner {owner}"))["time"], paid["time"]);
    let then = run(&format!("balance 2 --at {time}"));
    assert_eq!((&then["ts"], &then["balances"]), (&paid["ts"], &json!([130])));
    assert_eq!(run("balance 2")["balances"], json!([130]));
}
