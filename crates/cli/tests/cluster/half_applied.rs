//! What a write-off or a restore leaves half applied is named by `audit --transfers`, and is never posted again.

use meridian_client::Error;
use meridian_fleet::{Goal, block_on, disk};
use serde_json::json;

use crate::harness::{Cluster, eventually, small, transfer};

const PAYER: u64 = 1;

/// Bob's group loses a credit and the debit that passed it on, so every balance is still right.
#[test]
fn an_audit_names_each_half_applied_transfer_although_the_money_adds_up() {
    let (mut cluster, [one, two, survivor], _) = start_with_groups_apart();
    let topology = cluster.fleet.cluster().topology();
    let nodes_of = |wallet| &topology.placement[topology.sharding.group_of(wallet) as usize].wanted;
    let is_apart = |bob, other| {
        nodes_of(other).iter().filter(|node| nodes_of(bob)[..2].contains(node)).count() < 2
    };
    let (bob, others) = (1, Vec::from_iter((2..=200).filter(|&it| is_apart(1, it)).take(2)));
    let (alice, carol) = (others[0], others[1]);
    cluster.pay(1, &[(alice, -1), (carol, 1)]);
    assert!(cluster.run("audit --transfers").succeeds().contains("applied in full"));

    cluster.fleet.kill(&survivor).unwrap();
    let credit = cluster.pay(2, &[(alice, -9), (bob, 9)]);
    let debit = transfer(3, &[(bob, -9), (carol, 9)]);
    let debit = meridian_model::Transfer::new(3, Some(carol), debit.legs, None, "".into());
    let debit = block_on(cluster.client.transfer(debit.unwrap())).unwrap();
    // A statement closes each log above both, so their owners' logs have their Commits.
    cluster.run("audit --transfers").succeeds();
    write_off(&mut cluster, [&one, &two], &survivor);

    cluster.run("audit --journal").succeeds();
    cluster.run("audit --transfers").fails(1, &format!("id 3  confirmed but not posted: {bob}:-9"));
    let named = |line: &str| {
        let said: serde_json::Value = serde_json::from_slice(&cluster.run(line).0.stdout).unwrap();
        let named = said["half_applied"].as_array().unwrap().iter();
        Vec::from_iter(named.map(|it| json!([it["ts"], it["owner"], it["id"], it["missing"]])))
    };
    let due = [
        json!([credit.timestamp.to_string(), alice, "2", [[bob, 9]]]),
        json!([debit.timestamp.to_string(), carol, "3", [[bob, -9]]]),
    ];
    assert_eq!(named("audit --transfers --json"), due);
    assert_eq!(named(&format!("audit --transfers --json --after {}", credit.timestamp)), due[1..]);

    let posted = [(alice, -1), (carol, 1), (alice, -9), (carol, 9)];
    assert_eq!(
        exported(&cluster),
        posted.map(|(wallet, by)| format!("transfer,{wallet},EUR,{by}"))
    );
}

/// The kind and the leg of each row.
fn exported(cluster: &Cluster) -> Vec<String> {
    let ran = cluster.run("export --to - --format csv --timeout 2m");
    assert!(String::from_utf8_lossy(&ran.0.stderr).contains("Half applied"));
    let cells = |row: &str| Vec::from_iter(row.split(','))[4..8].join(",");
    String::from_utf8_lossy(&ran.0.stdout).lines().skip(1).map(cells).collect()
}

/// The nodes of wallet 1's group, and a wallet whose group keeps a majority without the first two of them.
pub fn start_with_groups_apart() -> (Cluster, [String; 3], u64) {
    let mut layout = small();
    layout.nodes = 5;
    let cluster = Cluster::start_with(&layout);
    cluster.open(200, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let topology = cluster.fleet.cluster().topology();
    let nodes_of = |wallet| &topology.placement[topology.sharding.group_of(wallet) as usize].wanted;
    let is_apart =
        |&other: &u64| !nodes_of(PAYER)[..2].iter().all(|it| nodes_of(other).contains(it));
    let names = [0, 1, 2].map(|at| format!("node{}", nodes_of(PAYER)[at]));
    let other = (2..=200).find(is_apart).unwrap();
    (cluster, names, other)
}

pub fn write_off(cluster: &mut Cluster, lost: [&str; 2], survivor: &str) {
    for name in lost {
        cluster.fleet.kill(name).unwrap();
        disk::erase(&cluster.fleet.data_dir(name).unwrap()).unwrap();
    }
    cluster.fleet.start(survivor).unwrap();
    let write_off = format!("release --write-off {} --accept-data-loss", lost.join(","));
    eventually("every group is led", || {
        cluster.run(&write_off);
        cluster.run("status --wait led --timeout-s 2").0.status.success()
    });
}

#[test]
fn a_resend_or_lookup_after_a_write_off_is_told_that_its_transfer_is_half_applied() {
    let (mut cluster, [one, two, survivor], bob) = start_with_groups_apart();
    cluster.fleet.kill(&survivor).unwrap();
    let timestamp = cluster.pay(2, &[(PAYER, -9), (bob, 9)]).timestamp;
    cluster.run("audit --transfers").succeeds();
    write_off(&mut cluster, [&one, &two], &survivor);

    let resent = block_on(cluster.client.transfer(transfer(2, &[(PAYER, -9), (bob, 9)])));
    assert_eq!(resent, Err(Error::HalfApplied { timestamp }));
    cluster.run(&format!("transfer --id 2 {PAYER}:-9 {bob}:9")).fails(1, "half applied");
    cluster.run(&format!("lookup --owner {PAYER} --id 2")).fails(1, "half applied");
    cluster.pay(3, &[(PAYER, -1), (bob, 1)]);
    assert_eq!(cluster.balances(&[PAYER, bob]), [99, 110]);
    let posted = [("half_applied", bob, 9), ("transfer", PAYER, -1), ("transfer", bob, 1)];
    assert_eq!(exported(&cluster), posted.map(|(kind, it, by)| format!("{kind},{it},EUR,{by}")));
}

#[test]
fn a_sink_that_starts_from_a_time_after_a_write_off_saves_a_start_that_it_can_go_on_from() {
    let (mut cluster, [one, two, survivor], bob) = start_with_groups_apart();
    cluster.fleet.kill(&survivor).unwrap();
    write_off(&mut cluster, [&one, &two], &survivor);
    let after = cluster.pay(2, &[(PAYER, -1), (bob, 1)]).timestamp;
    let [secret, file] = ["secret", "cursor"].map(|it| cluster.folder().join(it));
    std::fs::write(&secret, "A".repeat(40)).unwrap();
    // It takes a connection and never answers, so the place stays at the start.
    let receiver = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    cluster.pay(3, &[(PAYER, -1), (bob, 1)]);
    let mut sink = cluster.fleet.command("feed");
    sink.args(["--to", &format!("http://{}", receiver.local_addr().unwrap())]);
    sink.args(["--after", &after.to_string(), "--secret-file"]).arg(secret);
    let mut sink = sink.arg("--cursor-file").arg(&file).spawn().unwrap();
    eventually("it has saved its start", || file.exists());
    sink.kill().unwrap();
    sink.wait().unwrap();
    let start = std::fs::read_to_string(file).unwrap();
    let rest = cluster.run(&format!("feed --timeout 2m --until now --after {}", start.trim()));
    assert!(start.starts_with('f') && rest.succeeds().contains("id 3"), "{start}");
}

#[test]
#[should_panic(expected = "history that the cluster has lost")]
fn known_bug_a_write_off_that_loses_nothing_ends_a_feed() {
    let (mut cluster, [one, two, survivor], _) = start_with_groups_apart();
    cluster.fleet.kill(&survivor).unwrap();
    let until = block_on(cluster.client.now()).unwrap().latest + meridian_time::Span::from_secs(1);
    let feed = format!("feed --json --timeout 2m --until {until}");
    let last = crate::feed::lines(cluster.run(&feed)).pop().unwrap();
    write_off(&mut cluster, [&one, &two], &survivor);
    let cursor = last["cursor"].as_str().unwrap();
    cluster.run(&format!("feed --timeout 2m --until now --after {cursor}")).succeeds();
}

#[test]
fn a_statements_cursor_from_after_a_write_off_starts_a_journal() {
    let (mut cluster, [one, two, survivor], bob) = start_with_groups_apart();
    cluster.fleet.kill(&survivor).unwrap();
    write_off(&mut cluster, [&one, &two], &survivor);
    cluster.open(PAYER, 100);
    cluster.pay(9, &[(PAYER, -1), (bob, 1)]);
    let statement = cluster.run(&format!("statement {bob} --newest 1 --json --timeout 2m")).json();
    let cursor = statement["postings"][0]["cursor"].as_str().unwrap();
    cluster.run(&format!("journal --timeout 2m --after {cursor}")).succeeds();
}

#[test]
fn every_call_refuses_a_cursor_from_the_history_that_a_write_off_lost() {
    let (mut cluster, [one, two, survivor], bob) = start_with_groups_apart();
    let feed = |cluster: &Cluster, after: &str| {
        cluster.run(&format!("feed --json --timeout 2m --until now --after {after}"))
    };
    let cursor = |event: &serde_json::Value| event["cursor"].as_str().unwrap().to_owned();
    // A replica saves that the first openings are committed only along with its next entry.
    cluster.open(400, 100);
    let surveyor = cluster.surveyor();
    for group in 0..cluster.fleet.cluster().groups {
        let end = surveyor.survey().replicas(group).map(|it| it.1.last_index).max().unwrap();
        eventually("each replica has saved the later openings", || {
            surveyor.survey().replicas(group).filter(|it| it.1.saved_index >= end).count() == 3
        });
    }
    cluster.fleet.kill(&survivor).unwrap();
    cluster.pay(2, &[(PAYER, -9), (bob, 9)]);
    let before = crate::feed::lines(feed(&cluster, "0"));
    assert!(before.iter().any(|event| event["id"] == "2"));
    let lists = [("journal", "commits"), ("statement 1", "postings")];
    let list = |cluster: &Cluster, line: &str| cluster.run(&format!("{line} --json --timeout 2m"));
    let last_of = |cluster: &Cluster, (line, key): (&str, &str)| {
        cursor(list(cluster, line).json()[key].as_array().unwrap().last().unwrap())
    };
    let [journal, statement] = lists.map(|it| last_of(&cluster, it));
    let untouched = last_of(&cluster, (&format!("statement {bob}"), "postings"));
    write_off(&mut cluster, [&one, &two], &survivor);

    feed(&cluster, &cursor(before.last().unwrap())).fails(1, "history that the cluster has lost");
    let after = crate::feed::lines(feed(&cluster, &cursor(&before[0])));
    assert!(after.iter().all(|event| event["id"] != "2"));
    feed(&cluster, &cursor(after.last().unwrap())).succeeds();
    for part in ["0/2", "1/2"] {
        feed(&cluster, &format!("{} --part {part}", cursor(after.last().unwrap()))).succeeds();
    }

    cluster.pay(9, &[(PAYER, -1), (bob, 1)]);
    let [new_journal, new_statement] = lists.map(|it| last_of(&cluster, it));
    for (line, lost, new) in [
        ("journal", &journal, &new_journal),
        ("feed --until now", &journal, &new_journal),
        ("statement 1", &journal, &new_journal),
        ("statement 1", &statement, &new_statement),
        ("statement 1 --newest 5", &statement, &new_statement),
    ] {
        list(&cluster, &format!("{line} --after {lost}")).fails(1, "that the cluster has lost");
        list(&cluster, &format!("{line} --after {new}")).succeeds();
    }
    list(&cluster, &format!("statement {bob} --after {untouched}")).succeeds();
}

/// These nodes' folders are put back to before `pay`, and all nodes start.
pub fn put_back_before<T>(
    cluster: &mut Cluster,
    old: &[String],
    pay: impl FnOnce(&Cluster) -> T,
) -> T {
    let folder = |cluster: &Cluster, name: &str| cluster.fleet.data_dir(name).unwrap();
    let backup = |cluster: &Cluster, name: &str| cluster.folder().join(format!("backup-{name}"));
    cluster.fleet.kill_all().unwrap();
    old.iter().for_each(|it| disk::copy(&folder(cluster, it), &backup(cluster, it)).unwrap());
    cluster.fleet.up().unwrap();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    let paid = pay(cluster);
    cluster.run("audit --transfers").succeeds();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.fleet.kill_all().unwrap();
    for name in old {
        std::fs::remove_dir_all(folder(cluster, name)).unwrap();
        std::fs::rename(backup(cluster, name), folder(cluster, name)).unwrap();
    }
    cluster.fleet.start_missing().unwrap();
    paid
}

#[test]
fn folders_from_different_moments_stop_payments_until_the_operator_resumes_them() {
    let (mut cluster, old, bob) = start_with_groups_apart();
    let topology = cluster.fleet.cluster().topology();
    let bobs = &topology.placement[topology.sharding.group_of(bob) as usize].wanted;
    assert!(bobs.iter().any(|node| !old.contains(&format!("node{node}"))));
    put_back_before(&mut cluster, &old, |it| it.pay(2, &[(PAYER, -9), (bob, 9)]));

    let disagreeing = || String::from_utf8(cluster.run("resume").0.stderr).unwrap();
    eventually("both groups have noticed", || {
        [PAYER, bob]
            .map(|it| topology.sharding.group_of(it))
            .iter()
            .all(|group| disagreeing().contains(&format!("it disagrees with group {group} ")))
    });
    cluster.fleet.wait_for(Goal::Led).unwrap();
    cluster.run("status").fails(1, "shards cannot commit");
    let resend = format!("transfer --id 2 {PAYER}:-9 {bob}:9");
    cluster.run(&format!("{resend} --timeout 1s")).fails(1, "");
    assert!(cluster.run("resume --all").succeeds().contains("1 transfers are recorded as half"));
    cluster.run(&resend).fails(1, "half applied");
    cluster.pay(3, &[(PAYER, -1), (bob, 1)]);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    assert_eq!(cluster.balances(&[PAYER, bob]), [99, 110]);
}

#[test]
fn a_statement_keeps_the_reference_of_a_transfer_that_only_its_payee_has_lost() {
    let (mut cluster, [one, two, survivor], bob) = start_with_groups_apart();
    cluster.fleet.kill(&survivor).unwrap();
    for (id, from, to) in [(1, PAYER, bob), (0, bob, PAYER), (2, bob, PAYER)] {
        let line = format!("transfer --id {id} --reference invoice-{id} {from}:-5 {to}:5");
        cluster.run(&format!("{line} --timeout 2m")).succeeds();
    }
    cluster.run("audit --transfers").succeeds();
    write_off(&mut cluster, [&one, &two], &survivor);
    cluster.run(&format!("transfer --id 3 {PAYER}:-1 {bob}:1 --timeout 2m")).succeeds();
    eventually("Bob's group knows of the loss", || {
        let ran = cluster.run(&format!("lookup --owner {bob} --id 2")).0;
        String::from_utf8_lossy(&[ran.stdout, ran.stderr].concat()).contains("half applied")
    });
    let printed = cluster.run(&format!("statement {bob} --references --timeout 2m")).0.stdout;
    let printed = String::from_utf8_lossy(&printed);
    let counts = [0, 1, 2].map(|id| printed.matches(&format!("invoice-{id}")).count());
    assert_eq!(counts, [1, 0, 1], "{printed}");
}

fn refund(id: u32) -> String {
    format!("transfer --id {id} --owner 2 --refunds 3:1 2:9 3:-9 --timeout 2m")
}

/// Each group in turn loses refund 2. The first remembers it, and no wallet has a posting of it for a backup to find.
fn lose_a_refund_in_turn(groups: [(usize, &str); 2]) -> Cluster {
    let mut layout = small();
    (layout.nodes, layout.lanes, layout.shape.shards, layout.shape.groups) = (6, 1, 2, Some(2));
    let mut cluster = Cluster::start_with(&layout);
    cluster.open(3, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    // The shop's wallet, 3, is on the even nodes, and the payer's on the odd ones.
    cluster.run("transfer --id 1 --owner 3 2:-9 3:9").succeeds();
    cluster.run("audit --transfers").succeeds();
    ["node4", "node5"].into_iter().for_each(|name| cluster.fleet.kill(name).unwrap());
    cluster.run(&refund(2)).succeeds();
    for (group, named) in groups {
        let nodes = [0, 2, 4].map(|first| format!("node{}", first + group));
        for name in &nodes[..2] {
            cluster.fleet.kill(name).unwrap();
            disk::erase(&cluster.fleet.data_dir(name).unwrap()).unwrap();
        }
        nodes.iter().for_each(|name| cluster.fleet.start(name).unwrap());
        let write_off = format!("release --group {group} --write-off {named} --accept-data-loss");
        eventually("the group is released", || cluster.run(&write_off).0.status.success());
    }
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    assert_eq!(cluster.balances(&[2, 3]), [91, 109]);
    cluster
}

fn restored_copy(cluster: &Cluster, options: &str) -> Cluster {
    let place = tempfile::tempdir().unwrap();
    cluster.run(&format!("backup --to {}", place.path().display())).succeeds();
    crate::backup::restore(place.path(), options)
}

#[test]
fn a_restore_counts_a_refund_that_two_write_offs_took_from_all_its_groups() {
    let cluster = lose_a_refund_in_turn([(0, "node0,node2,node5"), (1, "node1,node3")]);
    let restored = restored_copy(&cluster, "--shards 2");
    let restored_twice = restored_copy(&restored, "--shards 1");
    let [live, restored @ ..] =
        [cluster, restored, restored_twice].map(|it| it.run(&refund(3)).0.status.code());
    assert_ne!(live, Some(0));
    assert_eq!(restored, [live; 2], "a restored cluster answers otherwise");
}

#[test]
fn a_restore_keeps_the_mark_of_a_refund_that_two_write_offs_took_from_all_its_groups() {
    let cluster = lose_a_refund_in_turn([(1, "node1,node3,node4"), (0, "node0,node2")]);
    let restored = restored_copy(&cluster, "--shards 2");
    let restored_twice = restored_copy(&restored, "--shards 1");
    for it in [cluster, restored, restored_twice] {
        it.run(&refund(2)).fails(1, "half applied");
    }
}
