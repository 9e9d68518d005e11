//! A backup outlives every node and disk, and gives a new cluster that is the old one at any instant.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::sync::Arc;

use meridian_backup::{Audited, HalfApplied, Location, Repository, Writer};
use meridian_client::{Client, Error, Options, Period};
use meridian_cluster::{ClusterFile, FILE_NAME};
use meridian_fleet::{Fleet, Goal, Lifetime, PATIENCE, Ports, block_on, disk, spawn};
use meridian_model::feed::{BACKDATED_MAX, Event, Kind, Query};
use meridian_model::{
    Commit, Currency, Fingerprint, Outcome, Position, ReadAt, Sharding, StatementLine, Terms,
    Transfer, Verdict, WalletId,
};
use meridian_time::{Span, Timestamp};

use crate::half_applied::{start_with_groups_apart, write_off};
use crate::harness::{BINARY, Cluster, Ran, assert_sound, eventually, meridian, nanos, transfer};

/// All that a cluster says of the time up to one timestamp, in a form that no layout changes.
#[derive(PartialEq)]
pub struct Past {
    fingerprint: Fingerprint,
    journal: Vec<Commit>,
    decisions: Vec<(Position, Transfer, Outcome)>,
    openings: Vec<(WalletId, Timestamp, Terms)>,
    statements: Vec<StatementLine>,
}

pub fn past(client: &Client, at: Timestamp) -> Past {
    block_on(async {
        let period = Period { until: ReadAt::Timestamp(at), ..Period::all() };
        let fingerprint = client.audit(period.until).await.unwrap().fingerprint();
        let (mut journal, mut decisions, mut openings, mut statements) =
            (vec![], vec![], vec![], vec![]);
        client.journal(period, |it| journal.extend(it)).await.unwrap();
        let mut feed = client.feed(Query { until: Some(at), ..Query::after_time(Timestamp::ZERO) });
        while let Some(events) = feed.next().await.unwrap() {
            for (position, kind) in events.into_iter().map(|it| (it.position, it.kind)) {
                match kind {
                    Kind::Decided { transfer, outcome, .. } => {
                        decisions.push((position, transfer, outcome))
                    }
                    Kind::Opened { terms, wallets, .. } => {
                        openings.extend(wallets.iter().map(|&it| (it, position.timestamp, terms)));
                    }
                    Kind::Complete => {}
                }
            }
        }
        openings.sort_by_key(|it| it.0);
        for &(wallet, ..) in openings.iter().take(200) {
            client.statement(wallet, period, |it| statements.extend(it)).await.unwrap();
        }
        Past { fingerprint, journal, decisions, openings, statements }
    })
}

pub fn ts(ran: Ran) -> Timestamp {
    Timestamp::from_nanos(nanos(&ran.json()["ts"]))
}

pub fn back_up(cluster: &Cluster, place: &Path) -> Timestamp {
    ts(cluster.run(&format!("backup --to {} --json", place.display())))
}

/// Starts the cluster whose folder `make` fills, which must pass on the flag that it is given.
/// Ports that a command chose itself would be free for another test as soon as it had ended.
pub fn start_in(make: impl FnOnce(&Path, &str)) -> Cluster {
    let (folder, ports) = (tempfile::tempdir().unwrap(), Ports::reserve(120).unwrap());
    make(folder.path(), &format!("--base-port {}", ports.base));
    let file = ClusterFile::load(folder.path().join(FILE_NAME)).unwrap();
    let client = Client::new(&file, Options { deadline: PATIENCE, ..Options::default() }).unwrap();
    let fleet = Fleet::of(BINARY.as_ref(), file, Lifetime::Tied).on_ports(ports);
    let mut cluster = Cluster { client, fleet, folder };
    cluster.fleet.start_missing().unwrap();
    cluster
}

fn run_restore(place: &Path, dir: &Path, flags: &str) -> Ran {
    meridian(&format!(
        "restore --from {} --dir {} --lanes 1 {flags}",
        place.display(),
        dir.display()
    ))
}

fn start_restored(place: &Path, flags: &str) -> Cluster {
    start_in(|dir, ports| drop(run_restore(place, dir, &format!("{ports} {flags}")).succeeds()))
}

pub fn restore(place: &Path, flags: &str) -> Cluster {
    let cluster = start_restored(place, flags);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster
}

/// `backup --follow`, which is killed when this is dropped.
struct Follower(Child, tempfile::NamedTempFile);

impl Follower {
    fn start(cluster: &Cluster, place: &Path) -> Self {
        let (mut command, said) =
            (cluster.fleet.command("backup"), tempfile::NamedTempFile::new().unwrap());
        command
            .args(["--follow", "--json", "--to"])
            .arg(place)
            .stdout(File::create(&said).unwrap());
        Self(spawn(command, Lifetime::Tied).unwrap(), said)
    }

    fn wait_for(&self, at: Timestamp) {
        let covers = |line: &str| {
            serde_json::from_str(line)
                .is_ok_and(|it: serde_json::Value| nanos(&it["ts"]) >= at.as_nanos())
        };
        eventually("the backup got there", || {
            fs::read_to_string(&self.1).unwrap().lines().any(covers)
        });
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

pub fn now(cluster: &Cluster) -> Timestamp {
    block_on(cluster.client.audit(ReadAt::Strong)).unwrap().timestamp
}

#[test]
fn with_every_node_and_disk_destroyed_under_load_any_instant_is_restored_on_any_layout() {
    let (mut old, place) = (Cluster::start(), tempfile::tempdir().unwrap());
    let (place, traffic) = (place.path(), old.load_at(1_000, 60));
    let mut follower = Follower::start(&old, place);
    let (mut pasts, mut told) = (vec![], vec![]);
    for name in ["node0", "node1", "node2"] {
        follower.wait_for(now(&old));
        // A commit's own timestamp, so that the cut has transfers just on either side of it.
        let at = past(&old.client, now(&old)).journal.last().unwrap().timestamp;
        pasts.push((at, past(&old.client, at)));
        let mut decisions = past(&old.client, at + BACKDATED_MAX).decisions;
        decisions.retain(|it| it.2.timestamp <= at);
        told.push(Past { decisions, ..past(&old.client, at) });
        let next = Follower::start(&old, place);
        old.fleet.kill_process(name).unwrap();
        old.fleet.start(name).unwrap();
        next.wait_for(now(&old));
        follower = next;
        old.fleet.wait_for(Goal::Whole).unwrap();
    }
    let (last, old_id) = (now(&old), old.fleet.cluster().id.clone());
    follower.wait_for(last);
    old.fleet.kill_all().unwrap();
    drop((traffic, follower, old));
    meridian(&format!("backup prune --older-than 2s --from {}", place.display())).succeeds();
    assert!(ts(meridian(&format!("backup verify --json --from {}", place.display()))) >= last);

    let layouts = [
        "--nodes 2 --replicas 1 --shards 1",
        "--nodes 3 --regions 3 --shards 6",
        "--nodes 4 --shards 40 --groups 7",
    ];
    for (count, layout) in (1..).zip(layouts) {
        let (at, kept) = (&pasts[count - 1].0, &told[count - 1]);
        let new = restore(place, &format!("--at {at} {layout}"));
        assert_ne!(new.fleet.cluster().id, old_id);
        assert!(pasts[..count].iter().all(|(at, then)| past(&new.client, *at) == *then));
        let declines = kept.decisions.iter().filter(|it| it.2.verdict != Verdict::Confirmed);
        for (_, transfer, outcome) in declines.take(20).chain(kept.decisions.iter().rev().take(20))
        {
            assert_eq!(block_on(new.client.transfer(transfer.clone())), Ok(*outcome));
        }
        assert!(past(&new.client, now(&new)) == *kept, "nothing above the cut is there");
        let (payer, payee) =
            (kept.journal[0].transfer.legs[0].wallet, kept.journal[0].transfer.legs[1].wallet);
        assert!(new.pay(7, &[(payer, -1), (payee, 1)]).timestamp > *at);
    }
    assert!(pasts[2].1.decisions.len() > pasts[2].1.journal.len(), "the load had declines");
}

#[test]
fn holds_refunds_and_terms_are_restored_and_go_on_binding() {
    let (old, place) = (Cluster::start(), tempfile::tempdir().unwrap());
    old.open(20, 100);
    let mut times = vec![];
    for line in [
        "hold --id 1 --expires 1h 1:-60 2:60",
        "capture --id 2 --hold 1:1 --keep 1:-10 3:10",
        "transfer --id 3 4:-30 5:30",
        "transfer --id 4 --refunds 4:3 5:-20 4:20",
        "wallet set 6 --id 5 --freeze debits",
        "wallet set 7 --id 6 --overdraft 50",
        "hold --id 7 --expires 1s 8:-100 9:100",
    ] {
        run(&old, line).succeeds();
        times.push(now(&old));
    }
    run(&old, "transfer --id 8 6:-1 7:1").fails(1, "frozen");
    times.push(back_up(&old, place.path()));
    let new = restore(place.path(), "--shards 5");
    let pasts = Vec::from_iter(times.iter().map(|&at| past(&old.client, at)));
    assert!(pasts[..6].windows(2).all(|it| it[0].fingerprint != it[1].fingerprint));
    assert!(times.iter().zip(pasts).all(|(&at, then)| past(&new.client, at) == then));

    run(&new, "transfer --id 8 6:-1 7:1").fails(1, "frozen");
    run(&new, "transfer --id 9 6:-1 7:1").fails(1, "frozen");
    run(&new, "transfer --id 10 --json 1:-41 2:41").fails(1, "funds");
    run(&new, "transfer --id 11 --json --refunds 4:3 5:-11 4:11").fails(1, "exceeded");
    run(&new, "capture --id 12 --hold 1:1").succeeds();
    run(&new, "transfer --id 13 7:-150 10:150").succeeds();
    eventually("the short hold expired", || new.run("balance 8 --json").json()["held"][0] == 0);
    assert_eq!(new.balances(&[1, 3, 4, 7]), [40, 110, 90, -50]);
}

/// With the cluster file last, so that the command may have two words.
fn run(cluster: &Cluster, line: &str) -> Ran {
    meridian(&format!("{line} --cluster {}", cluster.fleet.cluster().path.display()))
}

#[test]
fn after_a_write_off_both_the_lost_history_and_the_half_applied_one_are_restored() {
    let (mut old, [one, two, survivor], bob) = start_with_groups_apart();
    let place = tempfile::tempdir().unwrap();
    let follower = Follower::start(&old, place.path());
    old.fleet.kill(&survivor).unwrap();
    let timestamp = old.pay(2, &[(1, -9), (bob, 9)]).timestamp;
    old.pay(3, &[(bob, -4), (1, 4)]);
    old.run(&format!("hold --id 5 --expires 1h --owner 1 {bob}:-20 1:20")).succeeds();
    old.run(&format!("capture --id 6 --hold 1:5 --keep {bob}:-2 1:2")).succeeds();
    old.run(&format!("hold --id 7 --expires 1h --owner {bob} 1:-30 {bob}:30")).succeeds();
    let before = now(&old);
    let whole = past(&old.client, before);
    follower.wait_for(before);
    write_off(&mut old, [&one, &two], &survivor);
    let after = old.pay(4, &[(1, -1), (bob, 1)]).timestamp;
    let torn = past(&old.client, after);
    follower.wait_for(after);
    drop((follower, old));

    assert!(
        past(&restore(place.path(), &format!("--at {before} --shards 3")).client, before) == whole
    );
    let new = restore(place.path(), "--shards 3");
    assert!(past(&new.client, after) == torn);
    assert_eq!(new.balances(&[1, bob]), [99, 104]);
    let resent = block_on(new.client.transfer(transfer(2, &[(1, -9), (bob, 9)])));
    assert_eq!(resent, Err(Error::HalfApplied { timestamp }));
}

#[test]
fn a_lost_capture_of_another_owners_hold_is_restored_with_its_draw() {
    let (mut old, [one, two, survivor], bob) = start_with_groups_apart();
    let place = tempfile::tempdir().unwrap();
    old.fleet.kill(&survivor).unwrap();
    old.run(&format!("hold --id 1 --expires 1h --owner {bob} {bob}:-20 1:20 --timeout 2m"))
        .succeeds();
    old.run(&format!("capture --id 2 --hold {bob}:1 --owner 1 --keep {bob}:-2 1:2 --timeout 2m"))
        .succeeds();
    old.run("audit --transfers").succeeds();
    write_off(&mut old, [&one, &two], &survivor);
    let at = back_up(&old, place.path());
    let new = restore(place.path(), "--shards 3");
    assert!(past(&new.client, at) == past(&old.client, at));
    let state = |cluster: &Cluster| {
        let wallet = block_on(cluster.client.wallets(&[bob], ReadAt::Strong)).unwrap().wallets[0];
        (wallet.posted, wallet.held)
    };
    for cluster in [&old, &new] {
        assert_eq!(state(cluster), (98, 18));
        cluster.run("lookup --owner 1 --id 2 --timeout 2m").fails(1, "half applied");
        cluster
            .run(&format!("capture --id 4 --hold {bob}:1 {bob}:-19 1:19 --timeout 2m"))
            .fails(1, "declined");
        assert_eq!(state(cluster), (98, 18));
        cluster.run(&format!("void --id 3 --hold {bob}:1 --timeout 2m")).succeeds();
        assert_eq!(state(cluster), (98, 0));
    }
}

/// Wallet 1's group loses a refund of Bob's transfer, and a capture of his hold for two payees.
#[test]
fn a_lost_refund_or_capture_still_counts_against_every_leg_of_its_original() {
    let (mut old, [one, two, survivor], bob) = start_with_groups_apart();
    let (places, carol) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), 200);
    let send =
        |cluster: &Cluster, line: String| cluster.run(&format!("{line} --timeout 2m --json"));
    old.fleet.kill(&survivor).unwrap();
    send(&old, format!("transfer --id 1 {bob}:-30 1:30")).succeeds();
    send(&old, format!("transfer --id 2 --owner 1 --refunds {bob}:1 1:-20 {bob}:20")).succeeds();
    send(&old, format!("hold --id 3 --expires 1h {bob}:-10 1:6 {carol}:4")).succeeds();
    send(&old, format!("capture --id 4 --owner 1 --hold {bob}:3 --keep {bob}:-2 1:2")).succeeds();
    old.run("audit --transfers").succeeds();
    write_off(&mut old, [&one, &two], &survivor);
    // The second backup is made from a restored cluster.
    let [first, second] = places.each_ref().map(|it| it.path());
    back_up(&old, first);
    back_up(&restore(first, "--shards 1"), second);
    for cluster in [&old, &restore(second, "--shards 3")] {
        send(cluster, format!("transfer --id 5 --refunds {bob}:1 1:-11 {bob}:11"))
            .fails(1, "exceeded");
        send(cluster, format!("transfer --id 6 --refunds {bob}:1 1:-10 {bob}:10")).succeeds();
        send(cluster, format!("capture --id 7 --hold {bob}:3")).succeeds();
        assert_eq!(cluster.balances(&[1, bob, carol]), [94, 90, 104]);
    }
}

/// No journal has that refund. Only Bob's group has a note of it.
#[test]
fn a_restore_counts_a_refund_that_its_originals_owner_has_lost() {
    let (mut old, [one, two, survivor], bob) = start_with_groups_apart();
    let places = [(); 2].map(|()| tempfile::tempdir().unwrap());
    // Only with the survivor is there a majority for the original.
    old.fleet.kill(&one).unwrap();
    old.pay(1, &[(1, -20), (bob, 20)]);
    old.run("audit --transfers").succeeds();
    old.fleet.start(&one).unwrap();
    old.fleet.wait_for(Goal::Whole).unwrap();
    old.fleet.kill(&survivor).unwrap();
    let refund =
        |id| format!("transfer --id {id} --refunds 1:1 {bob}:-20 1:20 --timeout 2m --json");
    old.run(&refund(2)).succeeds();
    old.run("audit --transfers").succeeds();
    write_off(&mut old, [&one, &two], &survivor);
    old.run(&refund(3)).fails(1, "exceeded");
    // The second backup is made from a restored cluster.
    for (place, shards) in places.iter().zip([1, 3]) {
        back_up(&old, place.path());
        old = restore(place.path(), &format!("--shards {shards}"));
        old.run(&refund(3 + shards)).fails(1, "exceeded");
    }
}

#[test]
fn a_void_frees_what_a_lost_capture_left_held_and_does_so_after_a_restore() {
    let (mut old, [one, two, survivor], bob) = start_with_groups_apart();
    let place = tempfile::tempdir().unwrap();
    // Only with the survivor is there a majority for the hold.
    old.fleet.kill(&one).unwrap();
    old.run(&format!("hold --id 1 --expires 1h 1:-20 {bob}:20 --timeout 2m")).succeeds();
    old.run("audit --transfers").succeeds();
    old.fleet.start(&one).unwrap();
    old.fleet.wait_for(Goal::Whole).unwrap();
    old.fleet.kill(&survivor).unwrap();
    old.run(&format!("capture --id 2 --hold 1:1 --owner {bob} --keep 1:-2 {bob}:2 --timeout 2m"))
        .succeeds();
    old.run("audit --transfers").succeeds();
    write_off(&mut old, [&one, &two], &survivor);
    old.pay(4, &[(1, -1), (bob, 1)]);
    back_up(&old, place.path());
    for cluster in [&old, &restore(place.path(), "--shards 3")] {
        assert_eq!(cluster.run("balance 1 --json --timeout 2m").json()["held"][0], 20);
        cluster.run("void --id 3 --hold 1:1 --timeout 2m").succeeds();
        assert_eq!(cluster.run("balance 1 --json --timeout 2m").json()["held"][0], 0);
    }
}

/// Wallet 1's group loses a hold of Bob's on that wallet, and a capture of its own hold on Bob.
#[test]
fn holds_release_only_what_they_reserve_once_a_restore_has_joined_their_groups() {
    let (mut old, [one, two, survivor], bob) = start_with_groups_apart();
    let place = tempfile::tempdir().unwrap();
    let send =
        |cluster: &Cluster, line: String| cluster.run(&format!("{line} --timeout 2m --json"));
    // Only with the survivor is there a majority for the first hold.
    old.fleet.kill(&one).unwrap();
    send(&old, format!("hold --id 1 --expires 1h --owner 1 {bob}:-100 1:100")).succeeds();
    old.run("audit --transfers").succeeds();
    old.fleet.start(&one).unwrap();
    old.fleet.wait_for(Goal::Whole).unwrap();
    old.fleet.kill(&survivor).unwrap();
    send(&old, format!("capture --id 2 --hold 1:1 --keep {bob}:-60 1:60")).succeeds();
    send(&old, format!("hold --id 3 --expires 1h --owner {bob} 1:-100 {bob}:100")).succeeds();
    old.run("audit --transfers").succeeds();
    write_off(&mut old, [&one, &two], &survivor);
    back_up(&old, place.path());
    let new = restore(place.path(), "--shards 1");
    send(&new, format!("void --id 4 --hold {bob}:3")).succeeds();
    send(&new, "capture --id 5 --hold 1:1".into()).succeeds();
    send(&new, format!("hold --id 6 --expires 1h 1:-30 {bob}:30")).succeeds();
    let wallets = block_on(new.client.wallets(&[1, bob], ReadAt::Strong)).unwrap().wallets;
    assert_eq!(Vec::from_iter(wallets.iter().map(|it| (it.posted, it.held))), [(140, 30), (0, 0)]);
}

#[test]
fn a_held_wallet_can_void_a_lost_hold_once_a_restore_has_joined_their_groups() {
    let (mut old, [one, two, survivor], bob) = start_with_groups_apart();
    let place = tempfile::tempdir().unwrap();
    old.fleet.kill(&survivor).unwrap();
    old.run(&format!("hold --id 1 --expires 1h --owner 1 {bob}:-100 1:100 --timeout 2m"))
        .succeeds();
    old.run("audit --transfers").succeeds();
    write_off(&mut old, [&one, &two], &survivor);
    back_up(&old, place.path());
    let new = restore(place.path(), "--shards 1");
    new.run(&format!("void --id 2 --owner {bob} --hold 1:1 --timeout 2m")).succeeds();
    new.run(&format!("transfer --id 3 {bob}:-100 1:100 --timeout 2m")).succeeds();
}

#[test]
fn a_cluster_that_was_put_back_to_old_disks_is_not_joined_to_what_it_lost() {
    let (mut old, place) = (Cluster::start(), tempfile::tempdir().unwrap());
    let (data, copy) = (old.folder().join("data"), old.folder().join("copy"));
    old.open(3, 100);
    old.fleet.kill_all().unwrap();
    disk::copy(&data, &copy).unwrap();
    old.fleet.up().unwrap();
    old.pay(1, &[(1, -100), (2, 100)]);
    back_up(&old, place.path());
    old.fleet.kill_all().unwrap();
    fs::remove_dir_all(&data).and_then(|()| fs::rename(copy, data)).unwrap();
    old.fleet.up().unwrap();
    old.pay(2, &[(1, -100), (3, 100)]);
    back_up(&old, place.path());
    assert_eq!(restore(place.path(), "--shards 3").balances(&[1, 2, 3]), [0, 100, 200]);

    let from =
        |line: &str| meridian(&format!("backup {line} --json --from {}", place.path().display()));
    from("verify").succeeds();
    let older = place.path().join(from("status").json()["series"][0]["name"].as_str().unwrap());
    fs::remove_dir_all(older).unwrap();
    from("verify").fails(1, "pruned or is missing");
}

#[test]
fn a_cluster_that_lost_only_a_freeze_and_a_decline_to_old_disks_is_not_joined_to_them() {
    let (mut old, place) = (Cluster::start(), tempfile::tempdir().unwrap());
    let (data, copy) = (old.folder().join("data"), old.folder().join("copy"));
    old.open(3, 100);
    old.fleet.kill_all().unwrap();
    disk::copy(&data, &copy).unwrap();
    old.fleet.up().unwrap();
    old.run("wallet set 1 --id 1 --freeze all --timeout 2m").succeeds();
    old.pay(2, &[(2, -500), (3, 500)]);
    // All but the first add an empty segment.
    (0..4).for_each(|_| _ = back_up(&old, place.path()));
    old.fleet.kill_all().unwrap();
    fs::remove_dir_all(&data).and_then(|()| fs::rename(copy, data)).unwrap();
    old.fleet.up().unwrap();
    old.pay(2, &[(2, -5), (3, 5)]);
    back_up(&old, place.path());
    assert_eq!(restore(place.path(), "--shards 3").balances(&[1, 2, 3]), [100, 95, 105]);
}

/// Across regions, a decline by another group comes a round trip after its timestamp.
#[test]
fn a_decline_is_restored_from_its_timestamp_on_although_the_feed_has_it_later() {
    let mut layout = crate::harness::small();
    (layout.shape.regions, layout.shape.settings.simulated_wan_round_trip_ms) = (3, 60);
    let (old, place) = (Cluster::start_with(&layout), tempfile::tempdir().unwrap());
    old.run("open 5001-5002 --currency EUR --timeout 2m").succeeds();
    old.run("open 5003 --currency EUR --balance 5 --timeout 2m").succeeds();
    let (traffic, mut ids, mut late) = (old.load_at(1_000, 600), 1.., None);
    eventually("a decline was filed late", || {
        let legs = transfer(0, &[(5_001, -5), (5_002, 5)]).legs;
        let asked = Transfer::new(ids.next().unwrap(), Some(5_002), legs, None, "".into()).unwrap();
        let outcome = block_on(old.client.transfer(asked.clone())).unwrap();
        let until = Some(outcome.timestamp + BACKDATED_MAX);
        let mut feed = old.client.feed(Query { until, ..Query::after_time(outcome.timestamp) });
        while let Some(events) = block_on(feed.next()).unwrap() {
            if events.iter().any(|it| it.position.identity == asked.identity) {
                late = Some((asked.clone(), outcome));
            }
        }
        late.is_some()
    });
    drop(traffic);
    let (transfer, outcome) = late.unwrap();
    back_up(&old, place.path());
    let new = restore(place.path(), &format!("--at {} --shards 3", outcome.timestamp));
    new.pay(1, &[(5_003, -5), (5_001, 5)]);
    assert_eq!(block_on(new.client.transfer(transfer)), Ok(outcome));
}

#[test]
fn each_host_restores_its_own_node_and_a_lost_disk_is_then_refilled() {
    let (old, place) = (Cluster::start(), tempfile::tempdir().unwrap());
    old.run("open 5001-5200 --currency EUR --balance 100").succeeds();
    (0..20).for_each(|it| _ = old.pay(it.into(), &[(5_001 + it, -7), (5_100 + it, 7)]));
    let at = back_up(&old, place.path());
    let (then, from) = (past(&old.client, at), place.path().display());
    let mut new = start_in(|dir, ports| {
        let hosts = (0..3)
            .map(|it| format!("node 127.0.0.1 machine=n{it}\nmaster 127.0.0.1 machine=m{it}\n"));
        fs::write(dir.join("hosts"), hosts.collect::<String>()).unwrap();
        let dir = dir.display();
        let flags = format!("--shards 6 --restores never --allow-faults {ports}");
        meridian(&format!("init --dir {dir} --hosts {dir}/hosts --from {from} {flags}")).succeeds();
        for (name, id) in ["node0", "node1", "node2"].into_iter().zip(100..) {
            // The backup grows meanwhile, and every node must still get the same point of it.
            old.pay(id, &[(5_001, -1), (5_002, 1)]);
            back_up(&old, place.path());
            let node = format!("--cluster {dir}/cluster.toml --name {name}");
            meridian(&format!("node --create {node}")).fails(1, "founded on a backup");
            // As a restore that was killed leaves it.
            let file = ClusterFile::load(format!("{dir}/cluster.toml")).unwrap();
            let claim = file.locate(&file.node(name).unwrap().1.data_dir).join("restoring");
            fs::create_dir_all(claim.parent().unwrap()).and(File::create(&claim)).unwrap();
            meridian(&format!("node {node}")).fails(1, "or was killed");
            fs::remove_file(claim).unwrap();
            let restored = meridian(&format!("restore --from {from} {node} --json")).json();
            assert_eq!(restored["fingerprint"], then.fingerprint.to_string());
            meridian(&format!("restore --from {from} {node}")).fails(1, "not empty");
        }
    });
    new.fleet.wait_for(Goal::Whole).unwrap();
    for name in ["node0", "node1", "node2"] {
        new.fleet.kill(name).unwrap();
        disk::erase(&new.fleet.data_dir(name).unwrap()).unwrap();
        new.fleet.start(name).unwrap();
        new.fleet.wait_for(Goal::Whole).unwrap();
    }
    assert!(past(&new.client, now(&new)) == then);
    assert_sound(new.load(1));
    new.run(&format!("backup --to {from}")).fails(1, "a place of its own");
    old.run(&format!("restore --from {from} --name node0")).fails(2, "init --from");
}

#[test]
fn a_host_refuses_the_times_that_a_local_restore_refuses_unless_the_series_is_typed() {
    let (old, place) = (Cluster::start(), tempfile::tempdir().unwrap());
    old.open(2, 100);
    let early = back_up(&old, place.path());
    old.pay(1, &[(1, -7), (2, 7)]);
    let (at, from) = (back_up(&old, place.path()), place.path().display());
    let status = meridian(&format!("backup status --from {from} --json")).json();
    let series = status["series"][0]["name"].as_str().unwrap();
    let new = tempfile::tempdir().unwrap();
    let dir = new.path().display();
    let hosts =
        (0..3).map(|it| format!("node 127.0.0.1 machine=n{it}\nmaster 127.0.0.1 machine=m{it}\n"));
    fs::write(new.path().join("hosts"), hosts.collect::<String>()).unwrap();
    meridian(&format!("init --dir {dir} --hosts {dir}/hosts --from {from} --restores never"))
        .succeeds();

    let host = format!("restore --from {from} --cluster {dir}/cluster.toml --name node0");
    for (note, why) in
        [(format!("{early}.end"), "may mix two histories"), (format!("{at}.since"), "is missing")]
    {
        let note = place.path().join(series).join(note);
        File::create(&note).unwrap();
        run_restore(place.path(), &new.path().join("local"), "").fails(1, why);
        meridian(&host).fails(1, why);
        fs::remove_file(note).unwrap();
    }
    File::create(place.path().join(series).join(format!("{early}.end"))).unwrap();
    assert_eq!(ts(meridian(&format!("{host} --series {series} --json"))), at);
    File::create(place.path().join(series).join(format!("{early}.end.twin"))).unwrap();
    assert_eq!(ts(meridian(&format!("backup status --from {from} --json"))), early);
}

#[test]
fn a_restored_cluster_whose_clock_is_behind_the_cut_serves_nothing_until_it_is_past() {
    let mut layout = crate::harness::small();
    layout.shape.settings.time_floor_s = crate::far_ahead::seconds_from_now(3_600);
    let (old, place) = (Cluster::start_with(&layout), tempfile::tempdir().unwrap());
    old.open(2, 100);
    old.pay(1, &[(1, -7), (2, 7)]);
    let at = back_up(&old, place.path());
    let check_age = format!("backup status --max-age 1us --from {}", place.path().display());
    meridian(&check_age).fails(1, "behind");
    // As release 0.3.0 leaves it.
    for name in ["head", "has-head"] {
        std::fs::remove_file(place.path().join(name)).unwrap();
    }
    meridian(&check_age).fails(1, "behind");
    let new = start_restored(place.path(), "--shards 3");
    let floor = crate::far_ahead::named_floor(&new);
    new.run("balance 1 --timeout 1s").fails(1, "Nothing changed");

    let mut file = new.fleet.cluster().clone();
    file.settings.time_floor_s = floor;
    file.save().unwrap();
    assert!(new.pay(2, &[(1, -1), (2, 1)]).timestamp > at);
    assert_eq!(new.balances(&[1, 2]), [92, 108]);
}

#[test]
fn a_wrong_key_a_time_not_covered_or_a_bad_object_is_refused_and_leaves_nothing() {
    let (old, scratch) = (Cluster::start(), tempfile::tempdir().unwrap());
    let [place, dir, key, wrong] =
        ["backup", "new", "key", "wrong"].map(|it| scratch.path().join(it));
    fs::write(&key, "A1".repeat(32) + "\r\n").and(fs::write(&wrong, "b2".repeat(32))).unwrap();
    let [key, wrong] = [key, wrong].map(|it| format!("--key-file {}", it.display()));
    let refuses = |flags: &str, saying| {
        meridian(&format!("backup verify --from {} {flags}", place.display())).fails(1, saying);
        run_restore(&place, &dir, flags).fails(1, saying);
        assert!(dir.read_dir().into_iter().flatten().next().is_none());
    };
    refuses(&key, "no complete backup");
    old.open(2, 100);
    let times = [1, 2, 3].map(|id| {
        old.run(&format!("transfer --id {id} --reference confidential 1:-1 2:1")).succeeds();
        ts(old.run(&format!("backup --json {key} --to {}", place.display())))
    });
    refuses("", "is encrypted");
    refuses(&wrong, "another key");
    refuses(&format!("{key} --at {}", times[2] + Span::NANOSECOND), "not covered");
    refuses(&format!("{key} --at 2001-01-01T00:00:00"), "not covered");

    let list =
        |folder: &Path| Vec::from_iter(folder.read_dir().unwrap().map(|it| it.unwrap().path()));
    let mut segments: Vec<PathBuf> = list(list(&place).iter().find(|it| it.is_dir()).unwrap());
    segments.retain(|it| it.extension() == Some("segment".as_ref()));
    segments.sort();
    let [_, second, third] = [0, 1, 2].map(|at| fs::read(&segments[at]).unwrap());
    assert!(!String::from_utf8_lossy(&second).contains("confidential"));
    for bytes in [&second[..second.len() - 1], &third] {
        fs::write(&segments[1], bytes).unwrap();
        refuses(&key, "is damaged");
    }
    fs::remove_file(&segments[1]).unwrap();
    refuses(&key, &format!("lacks the events after {}", times[0]));
    meridian(&format!("backup status --from {}", place.display())).fails(1, "lacks the events");
    old.run(&format!("backup {key} --to {}", place.display())).succeeds();
    assert_eq!(restore(&place, &format!("{key} --shards 3")).balances(&[1, 2]), [97, 103]);
}

/// It has every kind of event. If this fails, the format needs a new version, and a reader for this one.
#[test]
fn a_recorded_backup_of_format_1_restores_with_its_fingerprint() {
    let place = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released/backup-1");
    let (dir, key) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    fs::write(&key, "1".repeat(64)).unwrap();
    let flags = format!("--json --key-file {}", key.path().display());
    assert_eq!(
        run_restore(&place, dir.path(), &flags).json()["fingerprint"],
        "3286c4023d5aa44bba40961650048a7b"
    );
}

/// Its cluster was put back to old disks. The fingerprints are those of that cluster's audits.
#[test]
fn both_series_of_a_backup_that_release_0_3_0_wrote_restore() {
    let place = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released/backup-0.3.0");
    meridian(&format!("backup status --from {}", place.display())).succeeds();
    for (flags, fingerprint) in [
        ("--json --at 1799485372026539853", "6ae120c7d5d4c55ac8c8ffb7c5342a59"),
        ("--json", "dbac39b910327352875afc112d15960f"),
    ] {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(run_restore(&place, dir.path(), flags).json()["fingerprint"], fingerprint);
    }
}

#[test]
#[should_panic(expected = "both clusters have paid")]
fn known_bug_the_old_cluster_takes_payments_beside_the_restored_one() {
    let (old, place) = (Cluster::start(), tempfile::tempdir().unwrap());
    old.open(3, 100);
    back_up(&old, place.path());
    let new = restore(place.path(), "--shards 3");
    assert_eq!(new.pay(1, &[(1, -100), (2, 100)]).verdict, Verdict::Confirmed);
    let again = block_on(old.client.transfer(transfer(2, &[(1, -100), (3, 100)])));
    assert!(!again.is_ok_and(|it| it.verdict == Verdict::Confirmed), "both clusters have paid");
}

/// A feed that has only these openings and then these events, all at one timestamp.
#[derive(Clone)]
struct Openings(Timestamp, Vec<(Terms, Vec<WalletId>)>, Vec<Event>);

impl meridian_backup::Source for Openings {
    fn cluster_id(&self) -> &str {
        "old"
    }

    fn host_time(&self) -> Timestamp {
        self.0
    }

    fn sharding(&self) -> Sharding {
        Sharding { regions: 1, shards: 1, groups: 1 }
    }

    async fn has_posting(&self, _: WalletId, _: Position) -> meridian_backup::Result<bool> {
        Ok(false)
    }

    async fn audit(&self, _: Option<Timestamp>) -> meridian_backup::Result<Audited> {
        let wallets = self.1.iter().flat_map(|(terms, all)| all.iter().map(move |it| (terms, *it)));
        let parts = wallets
            .map(|(terms, it)| Fingerprint::of_wallets(*terms, [(it, terms.opening_balance)]));
        Ok(Audited { at: self.0, fingerprint: parts.sum() })
    }

    fn feed(&self, _: Query) -> impl meridian_backup::Feed {
        self.clone()
    }

    async fn lost_records(
        &self,
        _: Timestamp,
    ) -> meridian_backup::Result<Vec<meridian_model::LostRecord>> {
        Ok(vec![])
    }

    async fn half_applied(&self, _: Timestamp) -> meridian_backup::Result<Vec<HalfApplied>> {
        Ok(vec![])
    }
}

impl meridian_backup::Feed for Openings {
    fn new_sources(&self) -> u32 {
        0
    }

    async fn next(&mut self) -> meridian_backup::Result<Vec<Event>> {
        let opened = self.1.iter().map(|(terms, all)| Event::opened(self.0, *terms, all.clone()));
        let opened = opened.chain(self.2.clone());
        Ok(opened
            .chain([Event::new(Position::end_of(self.0 + BACKDATED_MAX), Kind::Complete)])
            .collect())
    }
}

#[test]
fn openings_of_several_groups_at_one_timestamp_keep_their_terms_in_one_restored_group() {
    let terms = |opening_balance| Terms {
        currency: Currency(*b"EUR"),
        opening_balance,
        overdraft_limit: 0,
    };
    let mut groups = vec![(terms(1), vec![1, 3, 5]), (terms(2), vec![2, 4])];
    groups.extend((10..13).map(|first| (terms(3), (first..12_000).step_by(3).collect())));
    let (source, place) =
        (Openings(Timestamp::from_nanos(1 << 60), groups, vec![]), tempfile::tempdir().unwrap());
    let location = Location::parse(place.path().to_str().unwrap(), |_| None).unwrap();
    let repository = Repository::new(Arc::new(location), None);
    let audited = block_on(Writer::new(&repository, &source).catch_up()).unwrap();

    let wallets =
        source.1.iter().flat_map(|(terms, all)| all.iter().map(|it| (*it, source.0, *terms)));
    let mut openings = Vec::from_iter(wallets);
    openings.sort_by_key(|it| it.0);
    let restored = past(&restore(place.path(), "--shards 1").client, source.0);
    assert!(restored.openings == openings && restored.fingerprint == audited.fingerprint);
}

#[test]
fn a_backup_that_is_erased_while_it_follows_is_made_again_and_stays_private() {
    let (old, scratch) = (Cluster::start(), tempfile::tempdir().unwrap());
    let place = scratch.path().join("backup");
    old.open(2, 100);
    let follower = Follower::start(&old, &place);
    follower.wait_for(old.pay(1, &[(1, -7), (2, 7)]).timestamp);
    fs::rename(&place, scratch.path().join("gone")).unwrap();
    follower.wait_for(old.pay(2, &[(1, -7), (2, 7)]).timestamp);
    let verify = || meridian(&format!("backup verify --json --from {}", place.display()));
    eventually("it is whole again", || verify().0.status.success());
    assert_eq!(place.metadata().unwrap().permissions().mode() & 0o777, 0o700);
    assert_eq!(restore(&place, "--shards 3").balances(&[1, 2]), [86, 114]);
}

#[test]
fn a_lost_twin_fails_the_status_until_a_following_backup_writes_it_again() {
    let (cluster, place) = (Cluster::start(), tempfile::tempdir().unwrap());
    cluster.open(2, 100);
    back_up(&cluster, place.path());
    let status = || meridian(&format!("backup status --json --from {}", place.path().display()));
    let series = place.path().join(status().json()["series"][0]["name"].as_str().unwrap());
    let note = "0000000000000000000.pruned";
    fs::write(series.join(note), "").unwrap();
    status().fails(1, &format!("{note}.twin is missing"));
    let _follower = Follower::start(&cluster, place.path());
    eventually("it is written again", || series.join(format!("{note}.twin")).exists());
    status().succeeds();
}

#[test]
fn a_decline_of_release_0_1_0_at_an_openings_position_has_a_cursor_of_its_own() {
    let (at, currency) = (Timestamp::from_nanos(1 << 60), Currency(*b"EUR"));
    let (transfer, outcome) =
        (transfer(0, &[(1, -5), (2, 5)]), Outcome::declined(at, 1, meridian_model::Reason::Funds));
    let position = Position { timestamp: at, identity: transfer.identity };
    let decline = Event::new(position, Kind::Decided { transfer, outcome, currency });
    let terms = Terms { currency, opening_balance: 0, overdraft_limit: 0 };
    let (source, place) =
        (Openings(at, vec![(terms, vec![1, 2])], vec![decline]), tempfile::tempdir().unwrap());
    let location = Location::parse(place.path().to_str().unwrap(), |_| None).unwrap();
    block_on(Writer::new(&Repository::new(Arc::new(location), None), &source).catch_up()).unwrap();

    let new = restore(place.path(), "--shards 1");
    let after = |cursor: &str| {
        crate::feed::lines(
            new.run(&format!("feed --json --timeout 2m --until {at} --after {cursor}")),
        )
    };
    let all = after("0");
    assert_eq!(all.len(), 3);
    for (read, event) in (1..).zip(&all) {
        assert_eq!(after(event["cursor"].as_str().unwrap()), all[read..]);
    }
}

/// Only so can a group be put back to old disks while one call of the feed goes on.
#[test]
fn a_feed_tells_the_backup_when_it_reads_from_restarted_nodes() {
    let mut layout = crate::harness::small();
    layout.nodes = 7;
    let mut cluster = Cluster::start_with(&layout);
    cluster.open(200, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    // A call that breaks needs no sign, so it may take several tries to restart only nodes that it does not end at.
    let mut names = (0..7).cycle().map(|it| format!("node{it}"));
    eventually("an unbroken call has told of a restart", || {
        let mut feed = cluster.client.feed(Query::after_time(Timestamp::ZERO));
        let mut read_until = |at: Timestamp| {
            while block_on(feed.next()).unwrap().unwrap().last().unwrap().position.timestamp < at {}
            (feed.calls(), feed.new_sources())
        };
        let (before, name) = (read_until(now(&cluster)), names.next().unwrap());
        cluster.fleet.kill_process(&name).and_then(|()| cluster.fleet.start(&name)).unwrap();
        cluster.fleet.wait_for(Goal::Whole).unwrap();
        let after = read_until(now(&cluster));
        after.0 == before.0 && after.1 > before.1
    });
}
