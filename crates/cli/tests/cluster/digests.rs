//! A ledger that is wrong although every checksum holds: in one replica's memory, or in all of a group.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use meridian_fleet::{Goal, disk};
use meridian_model::{NodeId, WalletId};

use crate::harness::{Cluster, assert_sound, eventually, small};

/// Unlike any other number in a node's memory.
const RICH: i64 = 0x1234_5678_9abc;

/// Where a running node keeps this balance. A wallet's row has 32 bytes, and starts with its id and that.
fn find_balance(pid: u32, memory: &File, wallet: WalletId, balance: i64) -> Vec<u64> {
    let row = [wallet.to_le_bytes(), balance.to_le_bytes()].concat();
    let (mut piece, mut found) = (vec![0; 1 << 20], vec![]);
    for line in fs::read_to_string(format!("/proc/{pid}/maps")).unwrap().lines() {
        let [range, "rw-p", _, _, _] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            continue;
        };
        let (start, end) = range.split_once('-').unwrap();
        let [start, end] = [start, end].map(|it| u64::from_str_radix(it, 16).unwrap());
        for offset in (start..end).step_by(piece.len()) {
            let length = memory.read_at(&mut piece, offset).unwrap_or(0).min((end - offset) as _);
            let rows = (offset..).step_by(32).zip(piece[..length].chunks(32));
            found.extend(rows.filter(|(_, bytes)| bytes.starts_with(&row)).map(|it| it.0 + 8));
        }
    }
    found
}

/// Changes balances at one instant, as a debugger would. The daemon has no way to ask for that.
fn post_in_memory(cluster: &Cluster, node: &str, postings: [(WalletId, i64, i64); 2]) {
    let pid = cluster.fleet.process(node).unwrap().pid;
    let memory = File::options().read(true).write(true).open(format!("/proc/{pid}/mem")).unwrap();
    let mut writes = vec![];
    for (wallet, balance, change) in postings {
        let mut found = vec![];
        eventually("the node has that balance", || {
            found = find_balance(pid, &memory, wallet, balance);
            !found.is_empty()
        });
        writes.extend(found.into_iter().map(|address| (address, balance, balance + change)));
    }
    cluster.fleet.pause(node).unwrap();
    for (address, old, new) in writes {
        memory.write_all_at(&new.to_le_bytes(), address).unwrap();
        // A real posting keeps the row's parity right, so only the digests can catch it.
        let mut parity = [0];
        memory.read_exact_at(&mut parity, address + 8).unwrap();
        (old ^ new).to_le_bytes().iter().for_each(|byte| parity[0] ^= byte);
        memory.write_all_at(&parity, address + 8).unwrap();
    }
    cluster.fleet.resume(node).unwrap();
}

/// Both legs are in one group, so that its total stays right.
#[test]
fn a_transfer_posted_twice_on_one_replica_is_caught_and_repaired_under_load() {
    let cluster = Cluster::start();
    let topology = cluster.fleet.cluster().topology();
    let mut wallets = (5_000..).filter(|&wallet| topology.sharding.group_of(wallet) == 0);
    let (payer, payee) = (wallets.next().unwrap(), wallets.next().unwrap());
    cluster.run(&format!("open {payer} {payee} --balance {RICH}")).succeeds();
    let traffic = cluster.load(6);
    let wanted = &topology.placement[0].wanted;
    // A follower, and then the leader.
    for (round, node) in [(1, wanted[2]), (2, wanted[0])] {
        cluster.pay(round as u128, &[(payer, -7), (payee, 7)]);
        let (name, left, got) = (format!("node{node}"), RICH - 7 * round, RICH + 7 * round);
        post_in_memory(&cluster, &name, [(payer, left, -7), (payee, got, 7)]);

        let log = || fs::read_to_string(cluster.fleet.log_path(&name)).unwrap();
        eventually("it is caught", || log().contains("is not what its log makes it"));
        let surveyor = cluster.surveyor();
        eventually("it is repaired", || {
            surveyor.survey().total("replicas_repaired") == round as u64
        });
        cluster.fleet.wait_for(Goal::Settled).unwrap();
        assert_eq!(cluster.balances(&[payer, payee]), [left, got]);
        let kept = cluster.fleet.data_dir(&name).unwrap().join("quarantine/written-off-1");
        eventually("its old book is kept", || kept.join("manifest").exists());
    }
    assert!(cluster.fleet.missing().is_empty(), "no process ends");
    assert_sound(traffic);
    assert_eq!(cluster.surveyor().survey().total("flawed_ledgers"), 2);
    assert_eq!(cluster.run("audit --journal --json").json()["journal"]["matches"], true);
    cluster.run("resume").fails(1, "no such replica");
}

/// Rewinding a group's only replica is beyond the promises, and tears the transfers that it shared.
#[test]
fn an_audit_against_the_journal_finds_money_in_the_wrong_wallet_although_the_total_is_right() {
    let mut layout = small();
    layout.shape.replicas = 1;
    let mut cluster = Cluster::start_with(&layout);
    cluster.open(100, 50);
    let topology = cluster.fleet.cluster().topology();
    let on = |node: NodeId| {
        let home = |&wallet: &u64| {
            topology.placement[topology.sharding.group_of(wallet) as usize].wanted[0]
        };
        Vec::from_iter((1..=100).filter(|wallet| home(wallet) == node))
    };
    let (owner, short, long) = (on(0)[0], on(1)[0], on(1)[1]);
    let (data, old) = (cluster.fleet.data_dir("node1").unwrap(), cluster.folder().join("old"));
    cluster.fleet.kill("node1").unwrap();
    disk::copy(&data, &old).unwrap();
    cluster.fleet.up().unwrap();
    cluster.run(&format!("transfer --id 1 --owner {owner} {owner}:-5 {short}:5")).succeeds();
    cluster.run(&format!("transfer --id 2 --owner {owner} {owner}:5 {long}:-5")).succeeds();
    let said = cluster.run("audit --journal").succeeds();
    assert!(said.contains("every balance matches the journal's 2 commits"), "{said}");

    cluster.fleet.kill("node1").unwrap();
    disk::copy(&old, &data).unwrap();
    cluster.fleet.up().unwrap();
    cluster.run("audit").succeeds();
    cluster.run("audit --journal").fails(1, &format!("wallet {short} is off by -5"));
    cluster.run("audit --journal --json").fails(1, &format!(r#"{{"wallet":{long},"excess":5}}"#));
}
