//! `bench` and `check`, as acceptance runs use them.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::Value;

use crate::harness::{Cluster, meridian, nanos};

/// Long enough that a busy machine misses nothing.
const BENCH: &str = "bench --deadline 120 --json";

fn lines(path: &std::path::Path) -> Vec<Value> {
    let text = std::fs::read_to_string(path).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn a_trace_is_sent_recorded_and_checked() {
    let cluster = Cluster::start();
    let [trace, history] = ["trace", "history"].map(|name| cluster.folder().join(name));
    let text = r#"{"op":"setup","wallets":4,"balance":100}
        {"at_us":0,"op":"transfer","id":340282366920938463463374607431768211455,"legs":[[2,60],[1,-60]]}
        {"at_us":5,"op":"transfer","id":340282366920938463463374607431768211455,"legs":[[1,-60],[2,60]]}
        {"at_us":10,"op":"transfer","id":2,"legs":[[3,-101],[4,101]]}
        {"at_us":20,"op":"transfer","id":3,"legs":[[3,-1],[4,2]]}
        {"at_us":30,"op":"transfer","id":4,"legs":[[3,-1],[9,1]]}
        {"at_us":40,"op":"read","wallets":[4,3]}
        {"at_us":50,"op":"read","wallets":[1],"ago_us":60000000}
        {"at_us":60,"op":"audit"}"#;
    std::fs::write(&trace, text).unwrap();
    let run = format!("{BENCH} --trace {} --history {}", trace.display(), history.display());
    let report = cluster.run(&run).json();
    assert_eq!((&report["violations"], &report["missed"]), (&0.into(), &2.into()), "{report}");
    assert_eq!(report["transfer_ms"]["count"], 4);
    assert!(report["transfer_ms"]["max"].is_null());

    let mut recorded = lines(&history).split_off(1);
    recorded.sort_by_key(|line| line["at_us"].as_u64());
    let outcomes: Vec<_> = recorded.iter().map(|line| line["outcome"].as_str().unwrap()).collect();
    assert_eq!(outcomes.join(" "), "confirmed confirmed declined refused refused ok ok ok ok");
    assert_eq!(recorded[8]["balances"], serde_json::json!([40, 160, 100, 100]));

    let check = format!("check {}", history.display());
    meridian(&check).succeeds();
    let text = std::fs::read_to_string(&history).unwrap();
    assert!(text.contains("\"id\":340282366920938463463374607431768211455,"));
    std::fs::write(&history, text.replace("[40,160,100,100]", "[100,100,100,100]")).unwrap();
    meridian(&check).fails(1, "P1 Durable");
    std::fs::write(&history, text + "{\"op\":\"read\"}\n").unwrap();
    meridian(&check).fails(2, "line 11: `wallets` is missing");

    // Sent again, it is told the same outcomes, and that is no violation.
    assert_eq!(cluster.run(&run).json()["violations"], 0);
}

#[test]
fn every_workload_checks_out_on_a_ledger_that_the_others_have_used() {
    let cluster = Cluster::start();
    for (workload, wallets, extras) in [
        ("contended", 8, ""),
        ("peak", 1_100, "--audit-at 0.2 --wide-every 0.4 --warmup 0.1"),
        ("hot-credit", 50, ""),
        ("hot-debit", 50, ""),
        ("uniform", 2_000, ""),
        ("merchant", 50, ""),
    ] {
        let load = format!("--workload {workload} --wallets {wallets} --rate 100 --seconds 0.5");
        let report = cluster.run(&format!("{BENCH} {load} {extras}")).json();
        assert_eq!(report["transfer_ms"]["count"], 50, "{report}");
        assert_eq!(report["check"]["complete"], true);
        assert_eq!((&report["violations"], &report["missed"]), (&0.into(), &0.into()), "{report}");
        assert_eq!(report["servers"]["unmeasured"], serde_json::json!([]));
        assert_eq!(report["wide_ms"]["count"], u64::from(workload == "peak"));
    }
    cluster.run("bench --workload peak --wallets 2 --rate 1 --seconds 1").fails(2, "at least 4");
}

#[test]
fn unary_callers_keep_a_schedule_or_a_closed_loop_and_outlive_their_node() {
    let mut cluster = Cluster::start();
    let load = format!("{BENCH} --workload contended --wallets 10");
    cluster.run(&format!("{load} --seconds 1")).fails(2, "--callers");
    let report = cluster.run(&format!("{load} --callers 7 --rate 100 --seconds 0.5")).json();
    assert_eq!(report["transfer_ms"]["count"], 50, "{report}");
    assert_eq!((&report["violations"], &report["missed"]), (&0.into(), &0.into()), "{report}");

    let mut bench = cluster.fleet.command("bench");
    bench.args(format!("{load} --callers 24 --seconds 2").split(' ').skip(1));
    let mut bench = bench.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(bench.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap() == "load started"));
    cluster.fleet.kill("node1").unwrap();
    let report: Value = serde_json::from_slice(&bench.wait_with_output().unwrap().stdout).unwrap();
    assert!(report["transfer_ms"]["count"].as_u64() > Some(0), "{report}");
    assert_eq!((&report["violations"], &report["missed"]), (&0.into(), &0.into()), "{report}");
}

/// Returns what names a part's file of some kind.
fn run_in_two_parts(cluster: &Cluster, load: &str) -> impl Fn(u32, &'static str) -> String {
    let load = format!("{BENCH} {load}");
    cluster.run(&format!("{load} --open-only")).succeeds();
    let start_at = nanos(&cluster.run("now --json").json()["latest"]) + 8_000_000_000;
    let file = |part, kind| cluster.folder().join(format!("{part}.{kind}")).display().to_string();
    std::thread::scope(|scope| {
        for part in 0..2 {
            let history = file(part, "packed");
            let line = format!("{load} --part {part}/2 --start-at {start_at} --history {history}");
            let report = file(part, "json");
            scope.spawn(move || std::fs::write(report, cluster.run(&line).json().to_string()));
        }
    });
    file
}

#[test]
fn the_parts_of_a_run_are_checked_apart_with_excerpts_of_each_other() {
    let cluster = Cluster::start();
    let file = run_in_two_parts(
        &cluster,
        "--workload contended-cards --wallets 10 --rate 300 --seconds 1",
    );
    let folder = cluster.folder().display();
    for (own, other) in [(0, 1), (1, 0)] {
        let (history, excerpt) =
            (file(other, "packed"), format!("{folder}/{other}-for-{own}.packed"));
        meridian(&format!("excerpt {history} --to {folder}")).succeeds();
        meridian(&format!("check {history} {excerpt}")).fails(2, "the excerpts for it");
        let check = meridian(&format!("check --json {} {excerpt}", file(own, "packed"))).json();
        std::fs::write(file(own, "check"), check.to_string()).unwrap();
    }
    let merge = format!(
        "bench-merge {} {} --checks {}",
        file(0, "json"),
        file(1, "json"),
        file(0, "check")
    );
    meridian(&merge).fails(1, "unchecked");
    let report = meridian(&format!("{merge} {} --json", file(1, "check"))).json();
    assert_eq!((&report["violations"], &report["check"]["complete"]), (&0.into(), &true.into()));
}

#[test]
fn the_parts_of_a_run_add_up_and_are_checked_together() {
    let cluster = Cluster::start();
    let file =
        run_in_two_parts(&cluster, "--workload contended --wallets 10 --rate 100 --seconds 1");
    meridian(&format!("check {}", file(1, "packed"))).fails(1, "NOT checked");
    let both = |kind| format!("{} {}", file(0, kind), file(1, kind));
    let merge = format!("bench-merge --json {} --histories {}", both("json"), both("packed"));
    let report = meridian(&merge).json();
    assert_eq!(report["transfer_ms"]["count"], 100);
    assert_eq!((&report["violations"], &report["check"]["complete"]), (&0.into(), &true.into()));
    let (reports, histories) = (both("json"), both("packed"));
    meridian(&format!("bench-merge {reports}")).fails(1, "unchecked");
    meridian(&format!("bench-merge {reports} --histories {}", file(0, "packed")))
        .fails(1, "unchecked");
    meridian(&format!("bench-merge {} --histories {histories}", file(0, "json")))
        .fails(1, "every part");
}

#[test]
fn money_that_strays_between_untouched_wallets_is_found_and_lookups_are_recorded() {
    let cluster = Cluster::start();
    let [trace, history] = ["trace", "history"].map(|name| cluster.folder().join(name));
    let text = r#"{"op":"setup","wallets":9,"balance":100}
        {"at_us":0,"op":"transfer","id":1,"legs":[[1,-60],[2,60]]}
        {"at_us":10,"op":"lookup","id":2,"owner":1}"#;
    std::fs::write(&trace, text).unwrap();
    let run = format!("{BENCH} --trace {} --history {}", trace.display(), history.display());
    assert_eq!(cluster.run(&run).json()["check"]["lookups"], 1);
    let text = std::fs::read_to_string(&history).unwrap();
    assert!(text.contains(r#""outcome":"nothing""#), "{text}");
    std::fs::write(&history, text.replace("100,100,100]", "100,93,107]")).unwrap();
    meridian(&format!("check {}", history.display())).fails(1, "wallet 8 was read as 93");
}
