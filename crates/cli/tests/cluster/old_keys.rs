//! What can still be done with the keys of a retired host, or with a revoked token beside the API.

use std::net::TcpListener;

use meridian_client::{Client, Options};
use meridian_cluster::write_off::Fence;
use meridian_cluster::{Change, ClusterFile, LocalLayout, Revocation, Role};
use meridian_fleet::{Canvass, Goal, PATIENCE, block_on};
use meridian_time::Reminder;
use meridian_timekeeper::cluster::{ask_masters, ask_protections};
use meridian_timekeeper::fence::{highest_count, tell_masters, tell_of_revocations};

use crate::access::{curl_at, token};
use crate::harness::{BINARY, Cluster, eventually};
use crate::hosts::{Hosts, OPERATOR, layout};
use crate::revocations::replace_and_revoke;
use crate::tokens::{add, run_with};

/// node2 goes on running.
fn with_a_revoked_node() -> Hosts {
    let mut hosts = Hosts::start(&layout(1));
    replace_and_revoke(&mut hosts, "node2", "node3");
    hosts
}

#[test]
fn commands_take_no_token_to_a_revoked_nodes_address() {
    let hosts = with_a_revoked_node();
    let (mut file, old_host) = (hosts.file(OPERATOR), TcpListener::bind("127.0.0.1:0").unwrap());
    file.nodes[2].api = old_host.local_addr().unwrap().to_string().parse().unwrap();
    file.save().unwrap();
    old_host.set_nonblocking(true).unwrap();
    let bench = "bench --workload uniform --wallets 100 --rate 10 --seconds 2";
    hosts.run(OPERATOR, bench);
    assert!(old_host.accept().is_err(), "`bench` called the revoked node");
    block_on(hosts.client(OPERATOR).sicken_disk(2, Default::default())).unwrap_err();
    assert!(old_host.accept().is_err(), "a client called the revoked node");
    for line in ["status --wait whole", "token revoke payer", "cert status", "upgrade status"] {
        hosts.run(OPERATOR, line).succeeds();
        assert!(old_host.accept().is_err(), "`{line}` called the revoked node");
    }
}

/// The nodes that the console of `node` shows, or what it says instead.
fn shown_by(hosts: &Hosts, node: usize) -> Result<Vec<String>, String> {
    let bearer = ["--oauth2-bearer", &token(&hosts.cluster, Role::Auditor)];
    let (_, body) = curl_at(&hosts.cluster, node, "https", "/overview.json", &bearer);
    let overview: serde_json::Value = serde_json::from_str(&body).map_err(|_| body)?;
    let nodes = overview["nodes"].as_array().unwrap().iter();
    Ok(nodes.map(|it| it["name"].as_str().unwrap().to_owned()).collect())
}

#[test]
fn no_console_shows_a_revoked_node_and_its_own_says_why_it_sees_nothing() {
    let hosts = with_a_revoked_node();
    for node in ["node0", "node2"] {
        eventually("it has the revocation", || hosts.file(node).is_node_revoked(2));
    }
    eventually("node0 leaves it out", || {
        shown_by(&hosts, 0).is_ok_and(|it| it == ["node0", "node1", "node3"])
    });
    // An answer that comes late is left out too, so one look proves little.
    for _ in 0..5 {
        std::thread::sleep(std::time::Duration::from_millis(600));
        assert_eq!(shown_by(&hosts, 0).unwrap(), ["node0", "node1", "node3"]);
    }
    eventually("node2 says so", || shown_by(&hosts, 2).is_err_and(|it| it.contains("revoked")));
}

#[test]
fn a_console_does_not_take_one_nodes_answer_for_a_retired_ones() {
    let mut hosts = Hosts::start(&layout(1));
    hosts.replace("node2", "node3");
    hosts.wait_for(Goal::Settled);
    // As if its address had gone to another node, under another name.
    let mut file = hosts.file("node0");
    file.nodes[2].api = format!("localhost:{}", file.nodes[3].api.port).parse().unwrap();
    hosts.host("node0").stop("node0").unwrap();
    hosts.give("node0", &file);
    hosts.boot("node0");
    hosts.wait_for(Goal::Whole);
    assert_eq!(shown_by(&hosts, 0).unwrap(), ["node0", "node1", "node3"]);
}

#[test]
fn a_client_takes_no_revoked_key_at_an_active_nodes_address() {
    let answer = {
        let hosts = with_a_revoked_node();
        // As if its traffic for node1 were diverted.
        let mut file = hosts.file(OPERATOR);
        file.nodes[1].api = file.nodes[2].api.clone();
        let options = Options { deadline: PATIENCE, ..Options::default() };
        block_on(Client::new(&file, options).unwrap().status(1, false))
    };
    assert!(answer.is_err(), "a revoked key was sent a client's token");
}

#[test]
#[should_panic(expected = "a revoked key was sent a client's token")]
fn known_bug_a_client_that_has_not_heard_of_a_retirement_takes_the_revoked_key() {
    let answer = {
        let hosts = with_a_revoked_node();
        let options = Options { deadline: PATIENCE, ..Options::default() };
        block_on(Client::new(hosts.cluster.fleet.cluster(), options).unwrap().status(2, false))
    };
    assert!(answer.is_err(), "a revoked key was sent a client's token");
}

#[test]
fn the_time_keys_are_replaced_one_process_at_a_time_and_the_old_one_stops_working() {
    let mut cluster = Cluster::start_with(&layout(1));
    cluster.open(2, 100);
    let (file, path) = (cluster.fleet.cluster().clone(), cluster.folder().join("secrets/ntp.key"));
    let old = &*std::fs::read_to_string(&path).unwrap();
    let new = &*format!("2 AES128 HEX:{}\n", "5a".repeat(16));
    let sources = file.masters.len() + file.references.len();
    for (id, keys) in (1..).zip([[old, new], [new, old], [new, ""]]) {
        std::fs::write(&path, keys.concat()).unwrap();
        eventually("the next step talks with this one", || {
            ask_protections(&file).unwrap().len() == sources
        });
        for name in cluster.fleet.names() {
            cluster.fleet.stop(&name).unwrap();
            cluster.fleet.start(&name).unwrap();
            cluster.fleet.wait_for(Goal::Whole).unwrap();
        }
        cluster.pay(id, &[(1, -1), (2, 1)]);
    }
    eventually("all have started", || ask_protections(&file).unwrap().len() == sources);
    std::fs::write(&path, old).unwrap();
    assert!(ask_protections(&file).unwrap().is_empty());
}

/// Each host has only the keys that docs/deploy.md lists, and node2's has master2 too.
#[test]
fn a_revoked_host_has_no_key_with_which_to_answer_for_another_master() {
    let mut cluster = Cluster::create(&layout(1));
    let (file, secrets) = (cluster.fleet.cluster().clone(), cluster.folder().join("secrets"));
    let stolen = cluster.folder().join("stolen");
    std::fs::create_dir_all(stolen.join("secrets")).unwrap();
    std::fs::rename(secrets.join("ntp.key"), cluster.folder().join("kept")).unwrap();
    cluster.fleet.up().unwrap();
    let copy = ClusterFile { path: stolen.join("cluster.toml"), ..file.clone() };
    copy.save().unwrap();
    let mut thief =
        meridian_fleet::Fleet::of(BINARY.as_ref(), copy, meridian_fleet::Lifetime::Tied);
    std::fs::copy(secrets.join("operator.token"), stolen.join("secrets/operator.token")).unwrap();

    cluster.fleet.kill("master0").unwrap();
    let own = meridian_cluster::key_id("master0", "master0");
    let held = ["node2", "master2"]
        .map(|it| std::fs::read_to_string(secrets.join(format!("{it}.ntp"))).unwrap());
    let held = Vec::from_iter(
        held.iter().flat_map(|it| it.lines()).filter_map(|it| it.split_once(" AES128")),
    );
    assert_eq!(held.len(), 2 * (file.masters.len() + file.references.len()) + 1);
    let sound = std::fs::read_to_string(secrets.join("master0.ntp")).unwrap();
    let (_, secret) = sound.split_once(&format!("{own} AES128")).unwrap();
    let secret = secret.lines().next().unwrap();
    // The true secret comes last, to show that the scene would tell.
    for (key, is_heard) in held.iter().map(|it| (it.1, false)).chain([(secret, true)]) {
        let path = stolen.join("secrets/master0.ntp");
        std::fs::copy(secrets.join("master0.ntp"), &path).unwrap();
        std::fs::write(&path, sound.replace(secret, key)).unwrap();
        thief.start("master0").unwrap();
        eventually("it listens", || thief.last_words("master0").contains("is listening"));
        match is_heard {
            true => eventually("it is heard", || {
                ask_protections(&file).unwrap().contains_key("master0")
            }),
            false => assert!(!ask_protections(&file).unwrap().contains_key("master0")),
        }
        thief.kill_process("master0").unwrap();
        std::fs::remove_file(thief.log_path("master0")).unwrap();
    }
}

#[test]
fn a_fault_port_drops_a_revoked_token_and_takes_the_one_that_replaces_it() {
    let cluster = Cluster::start();
    let (old, new) = (token(&cluster, Role::Operator), add(&cluster, "ada --role operator"));
    let [path, kept] =
        ["operator.token", "kept"].map(|it| cluster.folder().join("secrets").join(it));
    std::fs::copy(&path, &kept).unwrap();
    run_with(&cluster, &new, "token revoke operator").succeeds();
    std::fs::rename(kept, &path).unwrap();
    run_with(&cluster, &old, "fault master0 drift 1ppm").fails(1, "token is wrong");
    std::fs::write(&path, &new).unwrap();
    run_with(&cluster, &new, "fault master0 drift 1ppm").succeeds();
}

#[test]
fn a_master_on_a_host_with_no_node_takes_no_faults_from_a_revoked_token() {
    let is_obeyed = {
        let hosts = Hosts::start(&layout(1));
        hosts.run(OPERATOR, "token add ada --role operator").succeeds();
        hosts.run(OPERATOR, "token revoke operator").succeeds();
        hosts.cluster.run("fault master0 drift 1ppm").0.status.success()
    };
    assert!(!is_obeyed, "a master obeyed a revoked token");
}

#[test]
fn a_host_with_no_node_takes_faults_until_one_node_tells_it_of_the_revocation() {
    let mut hosts = Hosts::start(&layout(1));
    let line = "fault reference1 drift 1ppm";
    hosts.cluster.run(line).succeeds();
    hosts.run(OPERATOR, "token add ada --role operator").succeeds();
    hosts.run(OPERATOR, "token revoke operator").succeeds();
    eventually("node0 has the revocation", || hosts.file("node0").epoch == 2);
    ["node1", "node2"].into_iter().for_each(|node| hosts.power_off(node));
    eventually("it is refused", || hosts.cluster.run(line).said().contains("has been revoked"));
}

#[test]
fn the_cluster_file_says_who_revoked_a_token() {
    let cluster = Cluster::start();
    let token = add(&cluster, "ada-lovelace --role operator");
    let text = || std::fs::read_to_string(&cluster.fleet.cluster().path).unwrap();
    let before = text();
    run_with(&cluster, &token, "token revoke payer").succeeds();
    let [before, after] = [before, text()].map(|it| it.matches("ada-lovelace").count());
    assert!(after > before, "only the logs say who gave the command");
    let said = cluster.run("changes").succeeds();
    assert!(said.contains("Epoch 1, by operator: adds"), "{said}");
    assert!(said.contains("Epoch 2, by ada-lovelace: revokes payer"), "{said}");
}

#[test]
fn a_node_still_says_who_gave_a_write_off_after_a_restart() {
    let mut hosts = Hosts::start(&layout(1));
    let nodes = ["node0", "node1", "node2"];
    nodes.into_iter().for_each(|node| hosts.power_off(node));
    nodes[..2].iter().for_each(|node| hosts.boot(node));
    eventually("it goes ahead", || {
        hosts.run(OPERATOR, "release --write-off node2 --accept-data-loss").0.status.success()
    });
    hosts.power_off("node0");
    hosts.boot("node0");
    eventually("the restarted node tells of it", || {
        let said = hosts.run(OPERATOR, "changes").succeeds();
        said.contains("on node0, by operator: write-off: freeze of 1 replicas")
            && said.contains("by operator: begins generation 1")
            && said.contains("node2 does not answer")
    });
}

/// As a command on a host that has only that node's time keys.
fn is_believed_on_a_write_off(cluster: &Cluster, node: &str, epoch: u32) -> bool {
    let (stolen, file) =
        (cluster.folder().join(format!("stolen-{node}")), format!("secrets/{node}.ntp"));
    std::fs::create_dir_all(stolen.join("secrets")).unwrap();
    std::fs::copy(cluster.folder().join(&file), stolen.join(&file)).unwrap();
    let mut forged =
        ClusterFile { path: stolen.join("cluster.toml"), epoch, ..cluster.fleet.cluster().clone() };
    forged.write_offs.push(Fence { epoch, generation: 1, nodes: vec![1], groups: vec![0] });
    tell_masters(&forged, 0).unwrap()
}

#[test]
fn a_revoked_host_tells_the_masters_of_no_epoch() {
    let mut cluster = Cluster::start_with(&LocalLayout { nodes: 4, ..layout(1) });
    cluster.open(2, 100);
    cluster.run("drain node3").succeeds();
    let follows = |it: &&meridian_cluster::Master| {
        let log = std::fs::read_to_string(cluster.fleet.log_path(&it.name)).unwrap();
        log.contains("no longer believes")
    };
    let masters = &cluster.fleet.cluster().masters;
    eventually("the masters have the revocation", || masters.iter().all(|it| follows(&it)));
    assert!(!is_believed_on_a_write_off(&cluster, "node3", 90));
    cluster.fleet.kill("node0").and_then(|()| cluster.fleet.start("node0")).unwrap();
    cluster.pay(1, &[(1, -1), (2, 1)]);
    assert!(is_believed_on_a_write_off(&cluster, "node0", 80));
}

/// The masters never get the new file. node2 is revoked, and `away` are down meanwhile.
fn revoked_beside_separate_masters(away: &[&str]) -> Hosts {
    let mut layout = LocalLayout { masters: 3, ..layout(1) };
    layout.shape.settings.liars = 1;
    let mut hosts = Hosts::start(&layout);
    hosts.replace("node2", "node3");
    hosts.wait_for(Goal::Settled);
    away.iter().for_each(|it| hosts.cluster.fleet.kill(it).unwrap());
    let file = hosts.file(OPERATOR);
    let revocation = Change { revoke: vec![Revocation::of_node("node2")], ..Change::default() };
    if away.is_empty() {
        hosts.run(OPERATOR, "cert revoke node2").succeeds();
    } else {
        // The command would wait for them. They can still go down between its two steps.
        let file = Canvass::of(&file).unwrap().publish(&revocation).unwrap().0;
        assert_eq!(Vec::from_iter(tell_of_revocations(&file).unwrap()), away);
    }
    away.iter().for_each(|it| hosts.cluster.fleet.start(it).unwrap());
    hosts
}

fn newest_epoch_at_the_masters(hosts: &Hosts) -> u64 {
    highest_count(&hosts.file(OPERATOR), 0, None, Reminder::EPOCH).unwrap().unwrap().0
}

#[test]
fn a_revoked_host_tells_separate_masters_of_no_epoch_and_revokes_nobody() {
    let mut hosts = revoked_beside_separate_masters(&[]);
    is_believed_on_a_write_off(&hosts.cluster, "node2", 90);
    assert!(newest_epoch_at_the_masters(&hosts) < 90);

    let stolen = hosts.cluster.folder().join("stolen-node2/cluster.toml");
    let mut forged = ClusterFile { path: stolen, epoch: 90, ..hosts.file(OPERATOR) };
    forged.nodes[0].retired = Some(90);
    forged.revocations = vec![Revocation { epoch: 90, ..Revocation::of_node("node0") }];
    assert_eq!(tell_of_revocations(&forged).unwrap().len(), 3);

    // They write twice a second.
    std::thread::sleep(std::time::Duration::from_secs(2));
    for master in ["master0", "master1", "master2"] {
        crate::masters::power_off(&mut hosts.cluster, master);
        hosts.cluster.fleet.start(master).unwrap();
    }
    eventually("they believe an active node", || {
        is_believed_on_a_write_off(&hosts.cluster, "node0", 80)
    });
    assert!(!is_believed_on_a_write_off(&hosts.cluster, "node2", 90), "a reboot forgot it");
}

#[test]
#[should_panic(expected = "it has believed the revoked host")]
fn known_bug_a_separate_master_that_missed_a_revocation_believes_the_host() {
    let hosts = revoked_beside_separate_masters(&["master0"]);
    eventually("master0 answers", || ask_masters(&hosts.file(OPERATOR)).unwrap().len() == 3);
    is_believed_on_a_write_off(&hosts.cluster, "node2", 90);
    assert!(newest_epoch_at_the_masters(&hosts) < 90, "it has believed the revoked host");
}

#[test]
#[should_panic(expected = "it has the secret of another master")]
fn known_bug_a_host_that_keeps_the_root_of_the_time_keys_can_answer_for_every_master() {
    let cluster = Cluster::create(&layout(1));
    let (file, kept) = (cluster.fleet.cluster(), cluster.folder().join("kept"));
    std::fs::create_dir_all(kept.join("secrets")).unwrap();
    std::fs::copy(cluster.folder().join("secrets/ntp.key"), kept.join("secrets/ntp.key")).unwrap();
    let secret = |file: &ClusterFile| {
        let keys = file.secrets().unwrap().time_keys(file, Some("master0")).ok()?;
        Some(keys.secret().ok()?[0].line())
    };
    let hosts = ClusterFile { path: kept.join("cluster.toml"), ..file.clone() };
    assert_ne!(secret(&hosts), secret(file), "it has the secret of another master");
}
