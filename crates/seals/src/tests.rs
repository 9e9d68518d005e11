//! Seals of a ledger in memory. Blocks and runs are tiny here, so a few hundred outcomes fill many.

use std::cell::Cell;
use std::fs;

use anyhow::{Result, bail};
use meridian_model::feed::{self, Event, History};
use meridian_model::{
    Action, AskedLeg, Currency, Expiry, Identity, Kind, Leg, Memo, Outcome, Position, Reason, Step,
    Transfer,
};
use meridian_time::{Span, Timestamp};
use tempfile::TempDir;

use crate::outcome::{Edition, key_of, write_text};
use crate::seal::Seal;
use crate::{Folder, Ledger, Proved, Receipt, Request, Sealed, SigningKey, Verifier, seal};

const EUR: Currency = Currency(*b"EUR");

fn at(nanos: i64) -> Timestamp {
    Timestamp::from_nanos(nanos)
}

fn identity(id: i64) -> Identity {
    Identity { owner: 1, id: id as u128 }
}

fn key(seed: u8) -> SigningKey {
    let prefix = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    SigningKey::from_pkcs8(&[&prefix[..], &[seed; 32]].concat()).unwrap()
}

fn event(transfer: Transfer, outcome: Outcome) -> Event {
    let position = Position { timestamp: outcome.timestamp, identity: transfer.identity };
    Event::new(position, feed::Kind::Decided { transfer, outcome, currency: EUR })
}

/// Its id, amount and timestamp are the same. One in seven is declined.
fn payment(id: i64) -> Event {
    let legs = [Leg { wallet: 1, change: -id }, Leg { wallet: 2, change: id }];
    let transfer =
        Transfer::new(id as u128, None, legs.into_iter().collect(), None, "".into()).unwrap();
    let declined = Outcome::declined(at(id), 1, Reason::Funds);
    event(transfer, if id % 7 == 0 { declined } else { Outcome::confirmed(at(id)) })
}

#[derive(Default)]
struct Memory {
    id: &'static str,
    is_restored: bool,
    former_lead: i64,
    events: Vec<Event>,
    now: i64,
    lost_after: Cell<Option<i64>>,
    loses_during_read: Cell<Option<i64>>,
    fails_reads: bool,
}

impl Ledger for Memory {
    fn cluster_id(&self) -> &str {
        self.id
    }

    fn may_be_restored(&self) -> bool {
        self.is_restored
    }

    fn former_time(&self, now: Timestamp) -> Timestamp {
        now + Span::from_nanos(self.former_lead)
    }

    async fn suspects_a_loss(&self, _: Timestamp, _: Timestamp) -> Result<bool> {
        Ok(false)
    }

    async fn now(&self) -> Result<Timestamp> {
        Ok(at(self.now))
    }

    async fn history(&self, below: Timestamp) -> Result<History> {
        Ok(History(self.lost_after.get().is_some_and(|it| at(it) < below).into()))
    }

    async fn lost_after(&self, below: Timestamp, history: History) -> Result<Option<Timestamp>> {
        let differs = self.history(below).await? != history;
        Ok(self.lost_after.get().map(at).filter(|_| differs))
    }

    async fn read(
        &self,
        after: Timestamp,
        until: Timestamp,
        mut take: impl FnMut(Vec<Event>) -> Result<()>,
    ) -> Result<()> {
        let is_in = |it: &&Event| after < it.position.timestamp && it.position.timestamp <= until;
        take(self.events.iter().filter(is_in).cloned().collect())?;
        self.lost_after.set(self.loses_during_read.take().or(self.lost_after.get()));
        if self.fails_reads {
            bail!("a shard is down");
        }
        Ok(())
    }
}

struct World {
    ledger: Memory,
    place: TempDir,
}

impl World {
    /// With a payment at each time from 1 to `count`.
    async fn sealed(count: i64, ends: &[i64]) -> Self {
        let ledger =
            Memory { id: "first", events: (1..=count).map(payment).collect(), ..Memory::default() };
        let world = Self { ledger, place: tempfile::tempdir().unwrap() };
        for &end in ends {
            world.seal(until(end)).await.unwrap();
        }
        world
    }

    fn folder(&self) -> Folder {
        Folder::new(self.place.path())
    }

    async fn seal(&self, request: Request) -> Result<Sealed> {
        seal(&self.ledger, &self.folder(), &key(1), request).await
    }

    fn receipt(&self, id: i64, after: i64, deadline: Option<i64>) -> Result<Receipt> {
        Ok(self.folder().receipt(identity(id), at(after), deadline.map(at))?.0)
    }

    fn files(&self) -> Vec<(String, Vec<u8>)> {
        let file = |it: fs::DirEntry| {
            (it.file_name().into_string().unwrap(), fs::read(it.path()).unwrap())
        };
        let mut files = Vec::from_iter(fs::read_dir(&self.place).unwrap().flatten().map(file));
        files.sort();
        files
    }
}

fn until(end: i64) -> Request {
    Request { until: at(end), ..Request::default() }
}

fn verify(receipts: &[&Receipt]) -> Result<Proved> {
    let mut verifier = Verifier::new(key(1).public());
    let mut proved =
        receipts.iter().map(|it| verifier.add_receipt(it)).collect::<Result<Vec<_>>>()?;
    verifier.finish().map(|_| proved.remove(0))
}

fn absence(id: i64, after: i64, until: i64) -> Proved {
    Proved::Absence { identity: identity(id), after: at(after), until: at(until) }
}

#[track_caller]
fn fails<T>(result: Result<T>, saying: &str) {
    let said = format!("{:#}", result.err().expect("it must fail"));
    assert!(said.contains(saying), "expected `{saying}` in: {said}");
}

#[tokio::test]
async fn every_outcome_and_every_absence_has_a_receipt_in_trees_of_any_size() {
    let ends = [1, 3, 7, 12, 20, 240, 300];
    let world = World::sealed(240, &ends).await;
    for id in 1..=240 {
        let proved = verify(&[&world.receipt(id, 0, Some(1)).unwrap()]).unwrap();
        let Proved::Outcome { is_confirmed, timestamp, content, seal, is_in_doubt: false, .. } =
            proved
        else {
            panic!("{proved:?}")
        };
        assert_eq!((is_confirmed, timestamp), (id % 7 != 0, at(id)));
        assert_eq!(content["legs"][1]["change"], id.to_string());
        assert_eq!(seal as usize, ends.partition_point(|&end| end < id) + 1);
    }
    for id in 241..400 {
        assert_eq!(
            verify(&[&world.receipt(id, 0, Some(241)).unwrap()]).unwrap(),
            absence(id, 0, 300)
        );
    }
    assert_eq!(verify(&[&world.receipt(999, 7, Some(20)).unwrap()]).unwrap(), absence(999, 7, 20));
    fails(world.receipt(999, 0, Some(301)), "could still commit");
    fails(world.receipt(999, 0, None), "give --valid-until");
    fails(world.receipt(999, 20, Some(20)), "must be later");
}

#[tokio::test]
async fn no_character_of_a_receipt_can_be_changed() {
    let world = World::sealed(12, &[2, 12]).await;
    for receipt in [world.receipt(5, 0, None), world.receipt(99, 0, Some(12))].map(Result::unwrap) {
        let (text, due) = (serde_json::to_vec(&receipt).unwrap(), verify(&[&receipt]).unwrap());
        for place in 0..text.len() {
            let mut altered = text.clone();
            altered[place] ^= 1;
            let proved =
                serde_json::from_slice(&altered).map_err(Into::into).and_then(|it| verify(&[&it]));
            // The same gap can hold another identity that is absent too.
            if let Ok(proved) = proved {
                assert!(matches!(proved, Proved::Absence { .. }) && proved != due, "{place}");
                assert!(place < r#"{"format":"meridian-receipt-1","owner":"1","id":"99""#.len());
            }
        }
        fails(Verifier::new(key(2).public()).add_receipt(&receipt), "another key");
    }
}

#[tokio::test]
async fn no_true_leaves_prove_the_absence_of_an_outcome_or_another_outcome() {
    let world = World::sealed(9, &[9]).await;
    let all = Vec::from_iter((1..=9).map(|id| world.receipt(id, 0, None).unwrap()));
    let leaves = || all.iter().map(|it| Some(&it.periods[0].leaves[0])).chain([None]);
    for own in &all {
        for pair in leaves().flat_map(|one| leaves().map(move |two| [one, two])) {
            let mut forged = own.clone();
            forged.periods[0].leaves = pair.into_iter().flatten().cloned().collect();
            let is_own = matches!(&forged.periods[0].leaves[..], [it] if it.key == own.periods[0].leaves[0].key);
            assert_eq!(verify(&[&forged]).is_ok(), is_own);
            forged.outcome = None;
            fails(verify(&[&forged]), "do not show");
        }
    }
}

#[tokio::test]
async fn a_proof_of_absence_cannot_skip_a_period_or_borrow_one_from_another_chain() {
    let (world, other) =
        (World::sealed(30, &[10, 20, 30]).await, World::sealed(0, &[10, 20, 30]).await);
    let (whole, borrowed) =
        (world.receipt(99, 0, Some(30)).unwrap(), other.receipt(99, 0, Some(30)).unwrap());
    let mut forged = whole.clone();
    forged.periods[1] = borrowed.periods[1].clone();
    fails(verify(&[&forged]), "the chain is broken");
    forged.periods.remove(1);
    fails(verify(&[&forged]), "the chain is broken");
    forged.periods.remove(0);
    assert_eq!(verify(&[&forged]).unwrap(), absence(99, 20, 30));
    forged.periods.clear();
    fails(verify(&[&forged]), "0 periods");
    fails(verify(&[&whole, &borrowed]), "two different seals");
    fails(
        verify(&[&world.receipt(5, 0, None).unwrap(), &other.receipt(99, 10, Some(20)).unwrap()]),
        "broken",
    );
}

#[tokio::test]
async fn a_run_may_fail_or_be_killed_at_any_step_and_be_repeated() {
    let due = World::sealed(200, &[100, 200]).await.files();
    let mut world = World::sealed(200, &[100]).await;
    world.ledger.fails_reads = true;
    fails(world.seal(until(200)).await, "a shard is down");
    assert_eq!(world.files(), due[..2]);

    world.ledger.fails_reads = false;
    for left in ["draft", "000002.outcomes"] {
        fs::write(world.place.path().join(left), "of a run with another end").unwrap();
    }
    assert!(world.seal(until(200)).await.unwrap().is_new);
    for (end, number) in [(200, 2), (100, 1)] {
        let again = world.seal(until(end)).await.unwrap();
        assert_eq!((again.is_new, again.statement.number), (false, number));
    }
    fails(world.seal(until(150)).await, "must end later than 200");
    fails(world.seal(Request { after: Some(at(250)), ..until(300) }).await, "no gaps");
    fails(seal(&world.ledger, &world.folder(), &key(2), until(300)).await, "another key");
    let folder = world.folder();
    let rival = folder.lock().unwrap();
    fails(world.seal(until(300)).await, "another process");
    drop(rival);
    assert_eq!(world.files(), due);
}

#[tokio::test]
async fn a_damaged_file_of_outcomes_gives_no_false_receipt_and_is_written_again() {
    let world = World::sealed(6, &[6]).await;
    let (path, due) = (world.place.path().join("000001.outcomes"), world.files());
    let text = |id| world.receipt(id, 0, Some(6)).map(|it| serde_json::to_string(&it).unwrap());
    let ids = [1, 2, 3, 4, 5, 6, 99];
    let (whole, receipts) = (&due[0].1, ids.map(|id| text(id).unwrap()));
    for place in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[place] ^= 1 << (place % 8);
        for damaged in [&flipped, &whole[..place]] {
            fs::write(&path, damaged).unwrap();
            for (id, due) in ids.into_iter().zip(&receipts) {
                match text(id) {
                    Ok(text) => assert_eq!(&text, due),
                    failed => fails(failed, "--recheck"),
                }
            }
        }
    }
    assert_eq!(world.seal(Request { rechecks: true, ..until(6) }).await.unwrap().rechecked, 1);
    assert_eq!(world.files(), due);
}

#[tokio::test]
async fn a_folder_with_a_missing_swapped_or_resigned_seal_is_refused() {
    let world = World::sealed(30, &[10, 20, 30]).await;
    let check = |paths: &[std::path::PathBuf]| {
        let mut verifier = Verifier::new(key(1).public());
        paths.iter().try_for_each(|it| verifier.add_path(it).map(drop))?;
        verifier.finish()
    };
    let ([first, second, third], whole) =
        ([1, 2, 3].map(|it| world.folder().seal_path(it)), [world.place.path().into()]);
    let mut statement = check(&whole).unwrap().remove(1);
    fails(check(&[first.clone(), third]), "seal 2 is missing");
    statement.size += 1;
    fs::write(&second, serde_json::to_string(&Seal::new(&statement, &key(1))).unwrap()).unwrap();
    fails(check(&whole), "seal 3 does not follow");
    fs::copy(first, &second).unwrap();
    fails(check(&whole), "it is seal 1");
    fs::remove_file(second).unwrap();
    fails(check(&whole), "000002.seal is missing");
    fails(world.seal(until(40)).await, "the chain is broken");
    fails(world.receipt(25, 0, None), "the chain is broken");
}

#[tokio::test]
async fn no_absence_is_proved_for_a_time_whose_outcomes_a_write_off_may_have_lost() {
    let mut world = World::sealed(14, &[10]).await;
    world.ledger.now = 35;
    world.ledger.loses_during_read.set(Some(14));
    fails(world.seal(until(20)).await, "while it was being read");
    world.seal(until(20)).await.unwrap();
    world.ledger.now = 99;
    for end in [30, 40] {
        assert_eq!(world.seal(until(end)).await.unwrap().statement.doubt_until, at(35));
    }
    assert_eq!(verify(&[&world.receipt(15, 0, Some(10)).unwrap()]).unwrap(), absence(15, 0, 10));
    for (after, deadline) in [(0, 16), (0, 40), (21, 29), (34, 40)] {
        fails(world.receipt(15, after, Some(deadline)), "may lack outcomes up to 35");
    }
    let mut late = world.receipt(15, 35, Some(40)).unwrap();
    assert_eq!(verify(&[&late]).unwrap(), absence(15, 35, 40));
    late.periods[0].seal = world.folder().chain().unwrap().remove(2).0;
    fails(verify(&[&late]), "may have lost outcomes");
    let kept = verify(&[&world.receipt(13, 0, None).unwrap()]).unwrap();
    assert!(matches!(kept, Proved::Outcome { is_in_doubt: true, .. }));
}

#[tokio::test]
async fn sealed_outcomes_that_the_ledger_has_lost_stop_the_chain_until_a_seal_declares_it() {
    for is_restored in [false, true] {
        let mut world = World::sealed(30, &[10, 20, 30]).await;
        let (early, lost) =
            (world.receipt(5, 0, None).unwrap(), world.receipt(25, 0, None).unwrap());
        world.ledger.events.truncate(22);
        world.ledger.now = 41;
        match is_restored {
            true => (world.ledger.id, world.ledger.is_restored) = ("second", true),
            false => world.ledger.lost_after.set(Some(15)),
        }
        fails(world.seal(until(40)).await, "in the seals [3]");
        fails(world.seal(Request { accepts_changes: true, ..until(30) }).await, "a new period");
        let sealed = world.seal(Request { accepts_changes: true, ..until(40) }).await.unwrap();
        assert_eq!(
            (sealed.rechecked, &*sealed.statement.changed),
            (1 + usize::from(is_restored), &[3][..])
        );
        assert_eq!((sealed.statement.doubt_until, &*sealed.statement.ledger), (at(41), "first"));
        assert_eq!(world.seal(until(50)).await.unwrap().rechecked, 0);
        assert_eq!(world.seal(Request { rechecks: true, ..until(60) }).await.unwrap().rechecked, 4);

        fails(verify(&[&world.receipt(25, 0, None).unwrap()]), "seal 4 declares");
        fails(world.receipt(99, 0, Some(30)), "has changed that time");
        for (receipt, holds) in [(early, true), (lost, false)] {
            let mut verifier = Verifier::new(key(1).public());
            verifier.add_receipt(&receipt).unwrap();
            verifier.add_path(world.place.path()).unwrap();
            assert_eq!(verifier.finish().is_ok(), holds);
        }
    }
}

#[tokio::test]
async fn a_chain_that_begins_late_or_after_a_restore_proves_no_earlier_absence() {
    for (after, is_restored) in [(Some(at(15)), false), (None, true)] {
        let mut world = World::sealed(10, &[]).await;
        (world.ledger.is_restored, world.ledger.now) = (is_restored, 15);
        world.seal(Request { after, ..until(15 + i64::from(!is_restored)) }).await.unwrap();
        world.seal(until(20)).await.unwrap();
        fails(world.receipt(99, 0, Some(20)), "may lack outcomes up to 15");
        assert_eq!(
            verify(&[&world.receipt(99, 15, Some(20)).unwrap()]).unwrap(),
            absence(99, 15, 20)
        );
    }
}

#[tokio::test]
async fn no_absence_is_proved_for_a_time_that_the_former_cluster_can_have_used() {
    let mut world = World::sealed(10, &[10]).await;
    (world.ledger.id, world.ledger.is_restored) = ("second", true);
    (world.ledger.now, world.ledger.former_lead) = (15, 40);
    for end in [15, 30, 60] {
        world.seal(until(end)).await.unwrap();
    }
    fails(world.receipt(99, 20, Some(30)), "may lack outcomes up to 55");
    assert_eq!(verify(&[&world.receipt(99, 55, Some(60)).unwrap()]).unwrap(), absence(99, 55, 60));
}

#[tokio::test]
async fn the_seals_before_a_changed_one_give_receipts_once_their_outcomes_are_written_again() {
    let mut world = World::sealed(20, &[10, 20]).await;
    let kept = verify(&[&world.receipt(5, 0, None).unwrap()]).unwrap();
    for number in [1, 2] {
        fs::remove_file(world.folder().seal_path(number).with_extension("outcomes")).unwrap();
    }
    world.ledger.events.truncate(12);
    (world.ledger.id, world.ledger.is_restored, world.ledger.now) = ("second", true, 31);
    world.seal(Request { rechecks: true, accepts_changes: true, ..until(30) }).await.unwrap();
    assert_eq!(verify(&[&world.receipt(5, 0, None).unwrap()]).unwrap(), kept);
    fails(world.receipt(11, 0, None), "seal 3 declares");
    fails(world.receipt(99, 0, Some(30)), "seal 3 declares");
}

#[tokio::test]
async fn an_identity_with_two_outcomes_is_not_sealed() {
    let mut world = World::sealed(100, &[]).await;
    world.ledger.events.push(payment(3));
    fails(world.seal(until(100)).await, "two outcomes");
    assert_eq!(world.files(), []);
}

/// If this fails, the receipts of every seal that has ever been made are lost.
#[test]
fn the_text_of_an_outcome_never_changes() {
    let asked = |wallet, change| AskedLeg { wallet, change, currency: None };
    let kind = Kind::Replace {
        hold: identity(6),
        legs: vec![asked(1, -9), asked(u64::MAX, 9)],
        expiry: Expiry::After(Span::from_nanos(50)),
    };
    let memo = Memo::new("café \"x\"\n", ["b", "a"], [("till", "7")]).unwrap();
    let mut hold = Transfer::of_kind(u128::MAX, None, kind, Some(at(20)), memo).unwrap();
    let replaces = Action::Replace { released: 5, reserved: 9, expiry: Expiry::At(at(60)) };
    hold.operation.as_mut().unwrap().plan.steps = [(1, replaces), (u64::MAX, Action::Expect)]
        .map(|(wallet, action)| Step { wallet, currency: EUR, action })
        .into();
    let due = [
        concat!(
            r#"{"owner":"1","id":"7","outcome":"declined","reason":"funds","declined_wallet":"1","ts":"7","#,
            r#""kind":"transfer","legs":[{"wallet":"1","change":"-7","currency":"EUR"},"#,
            r#"{"wallet":"2","change":"7","currency":"EUR"}]}"#,
        ),
        concat!(
            r#"{"owner":"1","id":"340282366920938463463374607431768211455","outcome":"confirmed","ts":"10","#,
            r#""kind":"hold","legs":[{"wallet":"1","change":"0","currency":"EUR","held":"4"},"#,
            r#"{"wallet":"18446744073709551615","change":"0","currency":"EUR"}],"original":"1:6","expires":"60","#,
            r#""valid_until":"20","reference":"café \"x\"\n","keys":["a","b"],"metadata":{"till":"7"}}"#,
        ),
    ];
    for (event, due) in [payment(7), event(hold, Outcome::confirmed(at(10)))].iter().zip(due) {
        let asked = r#""hold_legs":[{"wallet":"1","change":"-9"},{"wallet":"18446744073709551615","change":"9"}]"#;
        let second = due.replace(r#""original""#, &format!(r#"{asked},"original""#));
        for (edition, due) in [(Edition::First, due), (Edition::Second, &second)] {
            let mut text = Vec::new();
            write_text(event, edition, &mut text).unwrap();
            assert_eq!(String::from_utf8(text).unwrap(), due);
        }
    }
    assert_eq!(key_of(identity(7)), crate::Hash::of(b"1:7"));
}

#[tokio::test]
async fn a_hold_that_was_sealed_in_the_first_edition_keeps_its_receipt_through_a_recheck() {
    let mut world = World::sealed(0, &[]).await;
    let legs =
        [(1, -9), (2, 9)].map(|(wallet, change)| AskedLeg { wallet, change, currency: None });
    let kind = Kind::Hold { legs: legs.into(), expiry: Expiry::At(at(60)) };
    let hold = Transfer::of_kind(1, None, kind, None, "".into()).unwrap();
    world.ledger.events.push(event(hold, Outcome::declined(at(5), 1, Reason::Funds)));
    let newest = world.seal(until(10)).await.unwrap().statement;
    let text = |world: &World| world.receipt(1, 0, None).unwrap().outcome.unwrap();
    assert!(text(&world).contains("hold_legs"));

    let folder = world.folder();
    let writer = folder.lock().unwrap();
    let mut sorter = writer.sorter();
    sorter.add(world.ledger.events.clone()).unwrap();
    let (_, root) = writer.draft_outcomes(sorter, Edition::First).unwrap();
    writer.keep_outcomes(1).unwrap();
    writer.write_seal(1, &Seal::new(&crate::Statement { root, ..newest }, &key(1))).unwrap();
    drop(writer);
    let first = text(&world);
    assert!(!first.contains("hold_legs"));
    assert_eq!(world.seal(Request { rechecks: true, ..until(20) }).await.unwrap().rechecked, 1);
    assert_eq!(text(&world), first);
}

/// Release 0.5.0 took such a cluster for one that began empty. Its seal is signed, and no later one takes that back.
#[tokio::test]
#[should_panic(expected = "it is proved absent")]
async fn known_bug_an_old_seal_of_a_cluster_that_was_restored_with_no_record_proves_an_absence() {
    let mut world = World::sealed(5, &[10]).await;
    (world.ledger.is_restored, world.ledger.now) = (true, 25);
    world.seal(Request { rechecks: true, ..until(20) }).await.unwrap();
    assert!(world.receipt(6, 0, Some(10)).is_err(), "it is proved absent");
}
