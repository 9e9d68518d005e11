//! Every credential is replaced under load, and a retired node's key stops working.

use std::path::Path;

use meridian_client::{Cause, Client, Courier, Options};
use meridian_cluster::{ClusterFile, Role};
use meridian_fleet::{Goal, PATIENCE, block_on, disk};
use meridian_model::feed::Query;
use meridian_time::Span;
use tonic::Code;

use crate::access::{call, curl, token};
use crate::harness::{Cluster, Ran, eventually};
use crate::hosts::{Hosts, OPERATOR, layout};
use crate::observe::once_it_shows;

const NODES: [&str; 3] = ["node0", "node1", "node2"];

/// The cluster as a host sees it whose secrets are in that folder.
fn with_secrets(cluster: &ClusterFile, folder: &Path) -> ClusterFile {
    ClusterFile { secrets: Some(folder.to_owned()), ..cluster.clone() }
}

/// As that node, to node1.
fn fetch_as(cluster: &ClusterFile, node: u16) -> Result<Option<String>, Cause> {
    block_on(Courier::of_node(cluster, node, PATIENCE).unwrap().fetch_any(1))
}

#[test]
fn replacing_every_token_certificate_and_the_authority_under_load_misses_and_denies_nothing() {
    let mut hosts = Hosts::start(&layout(3));
    // The load reads the cluster's own folder, as a client on a host of its own would.
    let (theirs, ours) =
        (hosts.cluster.folder().join("secrets"), hosts.home(OPERATOR).join("secrets"));
    let old = hosts.cluster.folder().join("old");
    disk::copy(&ours, &old).unwrap();
    let old_tokens = Role::MAIN.map(|role| token(&hosts.cluster, role));
    let copy = |file: &str, to: &Path| {
        std::fs::copy(ours.join(file), to.join("draft")).unwrap();
        std::fs::rename(to.join("draft"), to.join(file)).unwrap();
    };
    let folders = NODES.map(|node| hosts.home(node).join("secrets"));
    let spread_authorities = || folders.iter().chain([&theirs]).for_each(|to| copy("ca.pem", to));
    let traffic = hosts.cluster.load_at(1_000, 20);
    let run = |line: &str| hosts.run(OPERATOR, line);

    for role in Role::MAIN {
        let file = format!("{role}.token");
        run(&format!("token add {role}-2 --role {role} --out {}", ours.join(&file).display()))
            .succeeds();
        copy(&file, &theirs);
    }
    let authority = run("cert new-authority --json").json()["authority"].clone();
    run("cert renew").fails(1, "node0, node1, node2: the new authority is not trusted");
    spread_authorities();
    eventually("all trust the new authority", || run("cert renew").0.status.success());
    run("cert drop-old-authorities").fails(1, "no certificate from the new authority");
    for (node, folder) in NODES.iter().zip(&folders) {
        copy(&format!("{node}.key"), folder);
        let log =
            || std::fs::read_to_string(hosts.home(node).join(format!("logs/{node}.log"))).unwrap();
        once_it_shows(&["keeping the previous keys"], log);
        copy(&format!("{node}.crt"), folder);
    }
    run("token revoke auditor payer operator").succeeds();
    eventually("all have new certificates", || run("cert drop-old-authorities").0.status.success());
    spread_authorities();
    eventually("none trusts the old authority", || {
        let status = run("cert status --json").json();
        let is_new = |it: &serde_json::Value| it["trusts"] == serde_json::json!([authority]);
        status["nodes"].as_array().unwrap().iter().all(is_new)
    });
    assert!(!traffic.remaining().is_zero(), "the load ended before the rotation did");

    let findings = traffic.finish().unwrap();
    findings.verdict().unwrap();
    assert_eq!(findings.measured.missed, 0);
    eprintln!("the longest wait was {:?} ms", findings.measured.longest_gap_ms);
    for token in old_tokens {
        let denial = call(&hosts.cluster, "/meridian.v1.Admin/Status", Some(&token), ());
        assert_eq!(denial.unwrap_err().code(), Code::Unauthenticated);
    }
    // It trusts us, so that it is the node which must refuse.
    copy("ca.pem", &old);
    fetch_as(&with_secrets(hosts.cluster.fleet.cluster(), &old), 0).unwrap_err();
    fetch_as(&hosts.file("node0"), 0).unwrap();
    hosts.power_off("node0");
    hosts.boot("node0");
    hosts.run(OPERATOR, "status --wait whole").succeeds();
}

fn await_one_authority(run: impl Fn(&str) -> Ran) {
    eventually("each founder trusts one authority", || {
        let status = run("cert status --json").json();
        (0..3)
            .all(|node| status["nodes"][node]["trusts"].as_array().is_some_and(|it| it.len() == 1))
    });
}

#[test]
fn an_old_copy_of_the_file_is_proved_the_newest_after_the_authority_is_replaced() {
    let cluster = Cluster::start();
    cluster.run("token add shop --role payer").succeeds();
    for step in ["new-authority", "renew", "drop-old-authorities"] {
        eventually(step, || cluster.run(&format!("cert {step}")).0.status.success());
    }
    let old = cluster.fleet.cluster();
    let (new, verifier) = (ClusterFile::load(&old.path), old.secrets().unwrap().verifier());
    old.extended_on_proof(&new.unwrap(), Some(&verifier.unwrap()), &Default::default()).unwrap();
}

#[test]
fn a_console_that_was_open_sees_every_node_after_the_authority_is_replaced() {
    let cluster = Cluster::start();
    let bearer = ["--oauth2-bearer", &token(&cluster, Role::Auditor)];
    let sees_all = || {
        let (code, overview) = curl(&cluster, "http", "/overview.json", &bearer);
        code == 200 && !overview.contains("does not answer")
    };
    eventually("the console sees every node", sees_all);
    for step in ["new-authority", "renew", "drop-old-authorities"] {
        eventually(step, || cluster.run(&format!("cert {step}")).0.status.success());
    }
    await_one_authority(|line| cluster.run(line));
    eventually("the console still sees every node", sees_all);
}

/// Its successor is never started, so node0 stays a voter.
fn with_a_retired_voter() -> Hosts {
    let hosts = Hosts::start(&layout(1));
    hosts.cluster.open(2, 100);
    hosts.run(OPERATOR, "replace node0 --no-wait").succeeds();
    hosts
}

#[test]
fn the_authority_is_replaced_on_a_node_that_is_still_being_drained_too() {
    let hosts = with_a_retired_voter();
    let copy = |file: &str, node: &str| {
        let [from, to] = [OPERATOR, node].map(|it| hosts.home(it).join("secrets"));
        std::fs::copy(from.join(file), to.join("draft")).unwrap();
        std::fs::rename(to.join("draft"), to.join(file)).unwrap();
    };
    let copy_keys =
        |node| ["key", "crt"].into_iter().for_each(|it| copy(&format!("{node}.{it}"), node));
    let run = |line: &str| hosts.run(OPERATOR, line);
    let awaits_only_node0 = |line: &str| {
        eventually("node0 is awaited", || run(line).fails(1, "node0").contains("error: node0: "));
    };
    run("cert new-authority").succeeds();
    NODES[1..].iter().for_each(|node| copy("ca.pem", node));
    awaits_only_node0("cert renew");
    copy("ca.pem", "node0");
    eventually("all trust the new authority", || run("cert renew").0.status.success());
    NODES[1..].iter().copied().for_each(copy_keys);
    awaits_only_node0("cert drop-old-authorities");
    copy_keys("node0");
    eventually("all have new certificates", || run("cert drop-old-authorities").0.status.success());
    NODES.iter().for_each(|node| copy("ca.pem", node));
    await_one_authority(run);
    fetch_as(&hosts.file("node0"), 0).unwrap();
    hosts.pay(1);
}

#[test]
fn an_upgrade_counts_a_retired_voter_that_does_not_answer() {
    let mut hosts = with_a_retired_voter();
    // With no majority, the group cannot drop it.
    ["node0", "node1"].into_iter().for_each(|node| hosts.power_off(node));
    once_it_shows(&["Start node0, node1, node3"], || hosts.run(OPERATOR, "upgrade status").said());
}

#[test]
fn a_revocation_names_a_retired_voter_that_has_not_taken_it() {
    let hosts = with_a_retired_voter();
    eventually("node0 knows that it is retired", || hosts.file("node0").epoch == 1);
    let lock = hosts.file("node0").path.with_extension("lock");
    std::fs::remove_file(&lock).and_then(|()| std::fs::create_dir(&lock)).unwrap();
    let said = hosts.run(OPERATOR, "token revoke payer").succeeds();
    assert!(said.lines().any(|it| it.starts_with("node0") && it.contains("not confirm")), "{said}");
}

#[test]
fn a_replaced_nodes_key_opens_neither_the_api_nor_the_peer_port() {
    let mut cluster = Cluster::start();
    cluster.open(2, 100);
    let (founding, kept) = (cluster.fleet.cluster().clone(), cluster.folder().join("kept"));
    fetch_as(&founding, 0).unwrap();
    assert!(cluster.run("replace node0").succeeds().contains("Revoked the certificate of node0"));
    cluster.fleet.reload().unwrap();
    assert!(matches!(fetch_as(&founding, 0), Err(Cause::Denied(_))));

    // Whoever has the old host's keys starts a node with them, by a file that has not retired it.
    disk::copy(&cluster.folder().join("secrets"), &kept.join("secrets")).unwrap();
    let stolen = ClusterFile { path: kept.join("cluster.toml"), ..founding };
    stolen.save().unwrap();
    meridian_node::create(&stolen, "node0").unwrap();
    let binary = crate::harness::BINARY.as_ref();
    let mut thief = meridian_fleet::Fleet::of(binary, stolen, meridian_fleet::Lifetime::Tied);
    thief.start("node0").unwrap();
    let read = |node| std::fs::read_to_string(cluster.fleet.log_path(node)).unwrap();
    let refusal = "refused a caller on the peer port";
    once_it_shows(&["the certificate of node0 has been revoked"], || {
        ["node1", "node2"].map(read).concat().lines().filter(|it| it.contains(refusal)).collect()
    });
    cluster.run("transfer --id 1 1:-5 2:5").succeeds();
    cluster.fleet.wait_for(Goal::Led).unwrap();
}

#[test]
fn a_feed_goes_on_with_a_token_that_was_written_just_after_the_last_look_at_its_file() {
    let cluster = Cluster::start();
    let (secrets, next) = (cluster.folder().join("reader"), cluster.folder().join("next.token"));
    // In the cluster's own folder, the client would find a stronger token once `revoke` had deleted this one.
    std::fs::create_dir(&secrets).unwrap();
    for file in ["ca.pem", "auditor.token"] {
        std::fs::copy(cluster.folder().join("secrets").join(file), secrets.join(file)).unwrap();
    }
    cluster.run(&format!("token add next --role auditor --out {}", next.display())).succeeds();
    let options = Options { role: Role::Auditor, deadline: PATIENCE, ..Options::default() };
    let client = Client::new(&with_secrets(cluster.fleet.cluster(), &secrets), options).unwrap();
    let mut feed = client.feed(Query::after_time(block_on(client.now()).unwrap().latest));
    block_on(feed.next()).unwrap();

    cluster.run("token revoke auditor").succeeds();
    let revoked = block_on(cluster.client.now()).unwrap().latest + Span::from_secs(1);
    block_on(client.now()).unwrap_err();
    std::fs::rename(next, secrets.join("auditor.token")).unwrap();
    while block_on(feed.next()).unwrap().unwrap()[0].position.timestamp < revoked {}
}
