//! Seals through a restore and a write-off. `checkers/integrations` checks receipts with other tools.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use meridian_backup::{Audited, Feed, HalfApplied, Location, Repository, Result, Source, Writer};
use meridian_model::feed::{BACKDATED_MAX, Event, Kind, Query};
use meridian_model::{Currency, Fingerprint, LostRecord, Position, Sharding, Terms, WalletId};
use meridian_time::{Span, Timestamp};
use serde_json::Value;
use tempfile::TempDir;

use crate::backup::restore;
use crate::half_applied::{put_back_before, start_with_groups_apart, write_off};
use crate::harness::{Cluster, Ran, assert_sound, meridian, nanos, small};

/// A folder with a pair of keys.
struct Office(TempDir);

impl Office {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        for line in ["genpkey -algorithm ed25519 -out key", "pkey -in key -pubout -out public"] {
            let mut openssl = Command::new("openssl");
            Ran(openssl.args(line.split(' ')).current_dir(&folder).output().unwrap()).succeeds();
        }
        Self(folder)
    }

    fn path(&self, name: &str) -> String {
        self.0.path().join(name).display().to_string()
    }

    fn seal(&self, cluster: &Cluster, flags: &str) -> Ran {
        let (seals, key) = (self.path("seals"), self.path("key"));
        cluster.run(&format!("seal --seals {seals} --key-file {key} --json --timeout 2m {flags}"))
    }

    fn receipt(&self, flags: &str) -> Ran {
        meridian(&format!("receipt --seals {} {flags}", self.path("seals")))
    }

    fn verify(&self, flags: &str) -> Ran {
        let receipt = self.path("receipt");
        fs::write(&receipt, self.receipt(flags).json().to_string()).unwrap();
        meridian(&format!("verify --json --public-key {} {receipt}", self.path("public")))
    }

    fn proved(&self, flags: &str) -> Value {
        self.verify(flags).json()["receipts"][0].take()
    }
}

#[test]
fn a_chain_goes_on_after_a_restore_to_another_layout_and_says_what_that_lost() {
    let (old, office) = (Cluster::start(), Office::new());
    let traffic = old.load_at(1_000, 3);
    old.run("open 5001-5002 --balance 100").succeeds();
    old.run("hold --id 1 --expires 1h --key order --meta till=7 5001:-60 5002:60").succeeds();
    old.run("capture --id 2 --hold 5001:1").succeeds();
    old.run("transfer --id 3 --refunds 5001:2 5002:-61 5001:61").fails(1, "exceeded");
    old.run("wallet set 5001 --id 4 --debit-limit 500/24h").succeeds();
    office.seal(&old, "").succeeds();
    assert_sound(traffic);
    let kept = office.seal(&old, "").json();
    let backup = office.path("backup");
    let restored = nanos(&old.run(&format!("backup --to {backup} --json")).json()["ts"]);
    let lost = old.pay(5, &[(5001, -1), (5002, 1)]).timestamp;
    office.seal(&old, "").succeeds();
    drop(old);

    let new = restore(backup.as_ref(), &format!("--at {restored} --shards 5"));
    office.proved("--owner 5001 --id 1");
    let read = format!("verify --public-key {} {}", office.path("public"), office.path("receipt"));
    assert!(meridian(&read).succeeds().contains(r#"key "order", metadata "till"="7""#));
    let captured = office.proved("--owner 5001 --id 2");
    fs::remove_file(office.path("seals/000001.outcomes")).unwrap();
    office.receipt("--owner 5001 --id 2").fails(1, "--recheck");
    office.seal(&new, "").fails(1, "in the seals [3]");
    let sealed = office.seal(&new, "--accept-changes").json();
    assert_eq!((&sealed["number"], &sealed["rechecked"]), (&4.into(), &2.into()));
    assert_eq!(office.proved("--owner 5001 --id 2"), captured);
    office.verify("--owner 5001 --id 5").fails(1, "seal 4 declares");
    let never = |deadline| format!("--owner 5001 --id 6 --valid-until {deadline}");
    assert_eq!(office.proved(&never(nanos(&kept["ts"])))["outcome"], "absent");
    office.receipt(&never(lost.as_nanos())).fails(1, "has changed that time");
    office.receipt(&never(nanos(&sealed["ts"]))).fails(1, "may lack outcomes");

    // A chain that begins on the restored cluster cannot know what the old one confirmed.
    let late = Office::new();
    late.seal(&new, "").succeeds();
    late.receipt(&format!("--owner 5001 --id 5 --valid-until {lost}"))
        .fails(1, "may lack outcomes");
}

/// Releases before 0.5.0 wrote no `[restored]` for a cluster on one host.
#[test]
fn no_absence_is_proved_for_the_past_of_a_cluster_that_an_old_release_may_have_restored() {
    let (old, office) = (Cluster::start(), Office::new());
    old.open(2, 100);
    let backup = office.path("backup");
    old.run(&format!("backup --to {backup}")).succeeds();
    let lost = old.pay(5, &[(1, -1), (2, 1)]).timestamp;
    drop(old);
    let new = restore(backup.as_ref(), "");
    let mut file = new.fleet.cluster().clone();
    (file.restored, file.formats[0].format, file.formats[0].release) = (None, 27, "0.4.0".into());
    file.path.set_file_name("of-0.4.0.toml");
    file.save().unwrap();
    let (seals, key, file) = (office.path("seals"), office.path("key"), file.path.display());
    meridian(&format!("seal --seals {seals} --key-file {key} --cluster {file}")).succeeds();
    office.receipt(&format!("--owner 1 --id 5 --valid-until {lost}")).fails(1, "may lack outcomes");
}

#[test]
fn the_receipt_of_a_hold_has_what_each_wallet_is_to_pay_or_get() {
    let (cluster, office) = (Cluster::start(), Office::new());
    cluster.open(3, 100);
    cluster.run("hold --id 1 --expires 1h 1:-60 2:50 3:10").succeeds();
    cluster.run("hold --id 2 --expires 1h --replaces 1:1 1:-70 2:70").succeeds();
    office.seal(&cluster, "").succeeds();
    let read = format!("verify --public-key {} {}", office.path("public"), office.path("receipt"));
    for (id, due) in [(1, "for 1:-60 2:50 3:10"), (2, "for 1:-70 2:70")] {
        office.proved(&format!("--owner 1 --id {id}"));
        let said = meridian(&read).succeeds();
        assert!(said.contains(due), "{said}");
    }
}

#[test]
fn a_payment_that_a_write_off_has_lost_is_never_proved_absent() {
    let (mut cluster, [one, two, survivor], bob) = start_with_groups_apart();
    let (unaware, witness) = (Office::new(), Office::new());
    for office in [&unaware, &witness] {
        office.seal(&cluster, "").succeeds();
    }
    cluster.fleet.kill(&survivor).unwrap();
    let paid = cluster.pay(2, &[(1, -9), (bob, 9)]).timestamp;
    witness.seal(&cluster, "").succeeds();
    assert_eq!(witness.proved("--owner 1 --id 2")["outcome"], "confirmed");
    write_off(&mut cluster, [&one, &two], &survivor);

    let doubt_until = nanos(&unaware.seal(&cluster, "").json()["doubt_until"]);
    unaware
        .receipt(&format!("--owner 1 --id 2 --valid-until {paid}"))
        .fails(1, "may lack outcomes");
    let next = unaware.seal(&cluster, "").json();
    let (after, until) = (doubt_until, nanos(&next["ts"]));
    let absent = unaware.proved(&format!("--owner 1 --id 3 --after {after} --valid-until {until}"));
    assert_eq!((nanos(&absent["after"]), nanos(&absent["until"])), (after, until));

    witness.seal(&cluster, "").fails(1, "in the seals [2]");
    witness.seal(&cluster, "--accept-changes").succeeds();
    witness.verify("--owner 1 --id 2").fails(1, "seal 3 declares");
}

/// Wallet 1's group is put back to before it paid a wallet of another group, or one of its own.
fn is_proved_absent_after_a_rollback(is_shared: bool) -> bool {
    let ((mut cluster, old, bob), office) = (start_with_groups_apart(), Office::new());
    let sharding = cluster.fleet.cluster().sharding();
    let neighbour = (2..200).find(|&it| sharding.group_of(it) == sharding.group_of(1)).unwrap();
    let payee = if is_shared { bob } else { neighbour };
    office.seal(&cluster, "").succeeds();
    let paid = put_back_before(&mut cluster, &old, |it| it.pay(2, &[(1, -9), (payee, 9)]));
    office.seal(&cluster, "").succeeds();
    let receipt = office.receipt(&format!("--owner 1 --id 2 --valid-until {}", paid.timestamp));
    assert!(receipt.0.status.success() || receipt.said().contains("may lack outcomes"));
    receipt.0.status.success()
}

#[test]
fn a_payment_that_a_rollback_has_lost_is_not_proved_absent_before_that_is_accepted() {
    assert!(!is_proved_absent_after_a_rollback(true));
}

/// The sealer reaches one node, which has no replica of either group.
#[test]
fn a_lost_payment_is_not_proved_absent_although_the_sealer_hears_of_no_disagreement() {
    let (mut layout, office) = (small(), Office::new());
    layout.nodes = 7;
    let mut cluster = Cluster::start_with(&layout);
    cluster.open(200, 100);
    let topology = cluster.fleet.cluster().topology();
    let nodes_of = |wallet| &topology.placement[topology.sharding.group_of(wallet) as usize].wanted;
    let shared =
        |&payee: &u64| nodes_of(payee).iter().filter(|it| nodes_of(1).contains(it)).count();
    let payee = (2..=200).find(|it| shared(it) <= 1).unwrap();
    let old = Vec::from_iter(nodes_of(1).iter().map(|it| format!("node{it}")));
    let other = (0..).find(|it| [1, payee].iter().all(|&of| !nodes_of(of).contains(it))).unwrap();
    office.seal(&cluster, "").succeeds();
    let paid = put_back_before(&mut cluster, &old, |it| it.pay(2, &[(1, -9), (payee, 9)]));

    let mut file = cluster.fleet.cluster().clone();
    let hidden = (0..).zip(&mut file.nodes).filter(|it| it.0 != other);
    hidden.for_each(|(_, node)| node.api.host = "127.2.0.99".into());
    let path = cluster.folder().join("narrow.toml");
    fs::write(&path, file.to_text().unwrap()).unwrap();
    let (seals, key, path) = (office.path("seals"), office.path("key"), path.display());
    meridian(&format!("seal --seals {seals} --key-file {key} --timeout 2m --cluster {path}"))
        .succeeds();
    let receipt = office.receipt(&format!("--owner 1 --id 2 --valid-until {}", paid.timestamp));
    receipt.fails(1, "may lack outcomes");
}

/// The cluster is then just as if the payment had never been sent.
#[test]
#[should_panic(expected = "it is proved absent")]
fn known_bug_an_absence_is_proved_after_a_rollback_that_no_group_notices() {
    assert!(!is_proved_absent_after_a_rollback(false), "it is proved absent");
}

/// The old ledger's time leaps by an hour, and it confirms a payment that a restore to before the leap loses.
fn assert_doubt_covers_a_lost_payment(is_backed_up_after_the_leap: bool) {
    let (old, office) = (Cluster::start(), Office::new());
    old.open(2, 100);
    let back_up = || old.run(&format!("backup --to {} --json", office.path("backup"))).json();
    let (before, floor) = (nanos(&back_up()["ts"]), crate::far_ahead::seconds_from_now(3_600));
    old.run(&format!("set time_floor_s={floor}")).succeeds();
    crate::harness::eventually("the time has leapt", || {
        let now = meridian_fleet::block_on(old.client.now());
        now.is_ok_and(|it| it.earliest.as_nanos() / 1_000_000_000 >= floor.into())
    });
    if is_backed_up_after_the_leap {
        back_up();
    }
    let lost = old.pay(1, &[(1, -7), (2, 7)]).timestamp.as_nanos();
    drop(old);

    let new = restore(office.path("backup").as_ref(), &format!("--at {before}"));
    let doubt_until = nanos(&office.seal(&new, "").json()["doubt_until"]);
    assert!(doubt_until >= lost, "the doubt ends below a confirmed payment");

    new.run(&format!("backup --to {}", office.path("next"))).succeeds();
    drop(new);
    let third = restore(office.path("next").as_ref(), "");
    assert!(nanos(&Office::new().seal(&third, "").json()["doubt_until"]) >= lost);
}

#[test]
fn after_a_restore_the_doubt_covers_how_far_the_old_ledger_was_ahead() {
    assert_doubt_covers_a_lost_payment(true);
}

/// The backup's writer and its ledger were both an hour ahead, and so no lead shows. A copy has lost its files' dates.
#[test]
fn after_a_restore_the_doubt_covers_all_that_the_backup_has_whatever_its_hosts_time() {
    let (place, office) = (tempfile::tempdir().unwrap(), Office::new());
    let now = SystemTime::now() + Duration::from_secs(3_600);
    let (restored_to, reached) = Ahead::back_up(place.path(), now);
    let new = restore(place.path(), &format!("--at {restored_to}"));
    let doubt_until = Timestamp::from_nanos(nanos(&office.seal(&new, "").json()["doubt_until"]));
    assert!((reached..reached + Span::from_secs(600)).contains(&doubt_until), "{doubt_until}");

    new.run(&format!("backup --to {}", office.path("next"))).succeeds();
    drop(new);
    let third = restore(office.path("next").as_ref(), "");
    assert!(nanos(&Office::new().seal(&third, "").json()["doubt_until"]) >= reached.as_nanos());
}

#[test]
#[should_panic(expected = "the doubt ends below a confirmed payment")]
fn known_bug_an_absence_is_proved_if_the_old_time_leapt_after_the_backup() {
    assert_doubt_covers_a_lost_payment(false);
}

/// A ledger with one wallet, whose time leapt to its host's.
#[derive(Clone, Copy)]
struct Ahead(Timestamp);

impl Ahead {
    const TERMS: Terms =
        Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };

    fn opened(self) -> Timestamp {
        self.0 - Span::from_secs(7_200)
    }

    /// Returns a time from before the leap, and the backup's last.
    fn back_up(place: &Path, now: SystemTime) -> (Timestamp, Timestamp) {
        let nanos = now.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_nanos();
        let source = Self(Timestamp::from_nanos(nanos as i64));
        let location = Location::parse(place.to_str().unwrap(), |_| None).unwrap();
        let repository = Repository::new(Arc::new(location), None);
        meridian_fleet::block_on(Writer::new(&repository, &source).catch_up()).unwrap();
        for path in crate::archive::objects(place) {
            fs::File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }
        (source.opened() + Span::from_secs(1), source.0)
    }
}

impl Source for Ahead {
    fn cluster_id(&self) -> &str {
        "old"
    }

    fn host_time(&self) -> Timestamp {
        self.0 + Span::from_secs(9)
    }

    fn sharding(&self) -> Sharding {
        Sharding { regions: 1, shards: 1, groups: 1 }
    }

    async fn has_posting(&self, _: WalletId, _: Position) -> Result<bool> {
        Ok(false)
    }

    async fn audit(&self, at: Option<Timestamp>) -> Result<Audited> {
        let fingerprint = Fingerprint::of_wallets(Self::TERMS, [(1, 100)]);
        Ok(Audited { at: at.unwrap_or(self.0), fingerprint })
    }

    fn feed(&self, _: Query) -> impl Feed {
        *self
    }

    async fn lost_records(&self, _: Timestamp) -> Result<Vec<LostRecord>> {
        Ok(vec![])
    }

    async fn half_applied(&self, _: Timestamp) -> Result<Vec<HalfApplied>> {
        Ok(vec![])
    }
}

impl Feed for Ahead {
    fn new_sources(&self) -> u32 {
        0
    }

    async fn next(&mut self) -> Result<Vec<Event>> {
        let end = Event::new(Position::end_of(self.0 + BACKDATED_MAX), Kind::Complete);
        Ok(vec![Event::opened(self.opened(), Self::TERMS, vec![1]), end])
    }
}
