//! The clock's processes and commands, with no ledger running.

use serde_json::Value;

use crate::harness::{Cluster, eventually, meridian, nanos, small};

fn clock_only() -> Cluster {
    let mut cluster = Cluster::create(&small());
    for name in cluster.fleet.names().iter().filter(|name| !name.starts_with("node")) {
        cluster.fleet.start(name).unwrap();
    }
    await_doubts(&cluster, [""; 5]);
    cluster
}

/// Waits until `meridian clock` doubts each master for the given reason, or not at all.
#[track_caller]
fn await_doubts(cluster: &Cluster, expected: [&str; 5]) {
    eventually(&format!("the doubts were {expected:?}"), || {
        let clock: Value = serde_json::from_slice(&cluster.run("clock --json").0.stdout).unwrap();
        let kind = |place: usize| clock["sources"][place]["doubt"]["kind"].as_str().unwrap_or("");
        (0..5).map(kind).eq(expected)
    });
}

#[test]
fn faults_reach_running_masters_and_the_clock_names_the_culprits() {
    let mut cluster = clock_only();
    cluster.run("fault master0 lie -50ms").succeeds();
    cluster.run("fault master1 lose-reference 30ms").succeeds();
    cluster.fleet.kill("master2").unwrap();
    cluster.run("fault master3 drift 150ppm").succeeds();
    await_doubts(&cluster, ["disagrees", "lost-reference", "silent", "", ""]);
    cluster.run("fault master2 heal").fails(1, "it is down");

    cluster.fleet.start("master2").unwrap();
    cluster.run("fault master0 heal").succeeds();
    cluster.run("fault master1 heal").succeeds();
    cluster.run("fault master3 jump -3s").succeeds();
    cluster.run("fault master4 freeze 300ms").succeeds();
    await_doubts(&cluster, [""; 5]);

    let report = cluster.run("clock-bench --clients 20 --seconds 1 --json").json();
    assert_eq!(report["missed_true_time"], 0);
    assert!(report["readings"].as_u64() > Some(0));
}

#[test]
fn killing_the_references_never_moves_time_back() {
    let mut cluster = clock_only();
    let now = |cluster: &Cluster| cluster.run("clock --json").json()["agreed"].clone();
    let before = now(&cluster);
    let references = ["reference0", "reference1", "reference2"];
    references.iter().for_each(|name| cluster.fleet.kill(name).unwrap());
    await_doubts(&cluster, ["lost-reference"; 5]);
    references.iter().for_each(|name| cluster.fleet.start(name).unwrap());
    await_doubts(&cluster, [""; 5]);
    assert!(nanos(&now(&cluster)["earliest"]) > nanos(&before["latest"]));
    let log = std::fs::read_to_string(cluster.fleet.log_path("master0")).unwrap();
    assert!(
        log.lines().filter(|it| it.contains("offset=")).all(|it| it.contains("offset=0")),
        "the master saw the reference move: {log}"
    );
}

#[test]
fn a_fault_needs_sense_and_the_clusters_leave() {
    let mut layout = small();
    layout.shape.settings.allow_faults = false;
    let cluster = Cluster::create(&layout);
    cluster.run("fault master0 lie 5ms").fails(1, "does not allow faults");
    cluster.run("fault master9 lie 5ms").fails(2, "no master or node");
    cluster.run("fault master0 lie 5").fails(2, "such as 5ms");
    cluster.run("fault master0 melt").fails(2, "unknown fault");
}

#[test]
fn clock_bench_passes_two_liars_and_fails_three() {
    let bench = "clock-bench --clients 50 --seconds 1 --json \
                 --fault master0:lie:50ms --fault master1:lie:50ms";
    let report = meridian(bench).json();
    assert_eq!(report["missed_true_time"], 0);
    assert!(report["width_us"]["p99"].is_u64() && report["requests_per_s"].as_u64() > Some(0));
    meridian(&format!("{bench} --fault master2:lie:50ms")).fails(1, "missed true time");
}
