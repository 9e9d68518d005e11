//! A command does all that its words say and no more, and tells why if it cannot.

use std::process::Command;

use meridian_cluster::Role;

use crate::access::token;
use crate::harness::{BINARY, Cluster, Ran};

fn run_at(cluster: &Cluster, address: &str, token: &str, line: &str) -> Ran {
    let mut command = Command::new(BINARY);
    command.args(line.split(' ')).args(["--cluster", address, "--ca"]);
    command.arg(cluster.folder().join("secrets/ca.pem")).env("MERIDIAN_TOKEN", token);
    Ran(command.output().unwrap())
}

#[test]
fn a_command_that_cannot_get_the_cluster_from_an_address_prints_its_outcome() {
    let mut cluster = Cluster::start();
    let address = cluster.fleet.cluster().nodes[0].api.to_string();
    let outcome = |cluster: &Cluster, token: &str, timeout: &str| {
        let line = format!("transfer 1:-1 2:1 --json --timeout {timeout}");
        let said = run_at(cluster, &address, token, &line).0.stdout;
        serde_json::from_slice::<serde_json::Value>(&said).unwrap()["outcome"].clone()
    };
    assert_eq!(outcome(&cluster, "guess", "60s"), "denied");
    cluster.fleet.kill_all().unwrap();
    let began = std::time::Instant::now();
    assert_eq!(outcome(&cluster, &token(&cluster, Role::Payer), "100ms"), "refused");
    assert!(began.elapsed().as_secs() < 10, "it waited for as long as without --timeout");
}

#[test]
fn a_second_freeze_keeps_the_first() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    let after = |words: &str| {
        cluster.run(&format!("wallet set 1 {words}")).succeeds();
        cluster.run("wallet show 1 --json").json()["wallets"][0]["status"].clone()
    };
    let (debits, credits) = (after("--freeze debits"), after("--unfreeze --freeze credits"));
    let all = after("--freeze debits --id 5");
    assert!(debits != credits && all == "frozen", "{debits} {credits} {all}");
    assert_eq!([after("--freeze credits"), after("--freeze debits")], [all.clone(), all]);
    cluster.run("transfer 1:-1 2:1").fails(1, "frozen");
    assert_eq!([after("--unfreeze"), after("--freeze debits --id 5")], ["open", "open"]);
    cluster.run("wallet set 1 --unfreeze --overdraft 5").fails(2, "cannot be used with");
    cluster.run("wallet set 1").fails(2, "required");
}

#[test]
fn a_capture_without_legs_takes_no_currency_since_nothing_would_check_it() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    cluster.run("hold --id 1 --expires 1h 1:-60 2:60").succeeds();
    cluster.run("capture --hold 1:1 --currency USD").fails(2, "required");
    assert_eq!(cluster.balances(&[1, 2]), [100, 100]);
}

#[test]
fn a_hold_that_is_captured_in_full_is_settled_though_its_rest_was_kept() {
    let cluster = Cluster::start();
    cluster.open(2, 200);
    cluster.run("hold --id 1 --expires 1h 1:-100 2:100").succeeds();
    cluster.run("capture --hold 1:1 --keep 1:-100 2:100").succeeds();
    cluster.run("capture --hold 1:1 --allow-tip 1:-20 2:20").fails(1, "captured in full");
}

#[test]
fn the_payers_that_a_final_capture_only_frees_do_not_count_as_its_legs() {
    let cluster = Cluster::start();
    cluster.open(1_001, 100);
    let payers = String::from_iter((1..=999).map(|wallet| format!("{wallet}:-10 ")));
    cluster.run(&format!("hold --id 1 --expires 1h {payers} 1000:9990")).succeeds();
    cluster.run("capture --hold 1:1 1:-10 1000:9 1001:1").succeeds();
    cluster.run("transfer 999:-100 1:100").succeeds();
    assert_eq!(cluster.balances(&[1, 999, 1_000, 1_001]), [190, 0, 109, 101]);
}

#[test]
fn a_freeze_keeps_another_that_is_sent_at_the_same_moment() {
    let cluster = &Cluster::start();
    cluster.open(200, 100);
    for wallet in 1..=200 {
        let freeze = |side| cluster.run(&format!("wallet set {wallet} --freeze {side}"));
        std::thread::scope(|scope| {
            scope.spawn(|| freeze("debits").succeeds());
            freeze("credits").succeeds();
        });
        let shown = cluster.run(&format!("wallet show {wallet} --json")).json();
        assert_eq!(shown["wallets"][0]["status"], "frozen", "a freeze was lifted");
    }
}
