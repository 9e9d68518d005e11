//! A restore of legs that a write-off took, and that a late copy of their Prepare then posted, or that
//! release 0.3.0 then released.

use std::sync::Arc;

use meridian_backup::{Audited, Feed, HalfApplied, Location, Repository, Result, Source, Writer};
use meridian_client::Error;
use meridian_fleet::block_on;
use meridian_model::feed::{BACKDATED_MAX, Event, History, Kind, Query};
use meridian_model::*;
use meridian_time::{Span, Timestamp};

use crate::backup::restore;
use crate::harness::transfer;

const PAYER: WalletId = 1;
/// Each is paid 9, under its own number as the id, and loses its leg. The even ones have it posted late.
const PAYEES: std::ops::Range<WalletId> = 2..12;
/// Of three groups, it is not in the payer's, which records a loss when it is restored.
const HELD: WalletId = 3;
const TERMS: Terms =
    Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
const OPENED: Timestamp = Timestamp::from_nanos(1 << 60);

fn after(seconds: WalletId) -> Timestamp {
    OPENED + Span::from_secs(seconds as i64)
}

fn payment(payee: WalletId) -> Transfer {
    transfer(payee.into(), &[(PAYER, -9), (payee, 9)])
}

/// Two holds on one wallet with one expiry, and 0.3.0's void of the second, whose leg is lost.
fn holds() -> [Transfer; 3] {
    use meridian_model::Kind::{Hold, Void};
    let expiry = Expiry::At(after(1 << 30));
    let planned = |id, hold, kind, actions: [Action; 2]| {
        let mut transfer = Transfer::of_kind(id, Some(2), kind, None, "".into()).unwrap();
        let step = |(wallet, action)| Step { wallet, currency: TERMS.currency, action };
        let steps = [2, HELD].into_iter().zip(actions).map(step).collect();
        transfer.operation.as_mut().unwrap().plan = Plan { hold: Some((hold, expiry)), steps };
        transfer.legs = [2, HELD].into_iter().map(|wallet| Leg { wallet, change: 0 }).collect();
        transfer
    };
    let hold = |id, amount: i64| {
        let legs = [(2, amount), (HELD, -amount)];
        let legs = legs.map(|(wallet, change)| AskedLeg { wallet, change, currency: None }).into();
        planned(id, id, Hold { legs, expiry }, [Action::Expect, Action::Reserve(amount)])
    };
    let void = Void { hold: Identity { owner: 2, id: 91 } };
    [hold(90, 60), hold(91, 40), planned(92, 91, void, [0, 40].map(Action::Release))]
}

fn is_posted_late(payee: &WalletId) -> bool {
    payee.is_multiple_of(2)
}

/// What such a cluster tells a backup. Real processes cannot be made to deliver a frame that late.
#[derive(Clone, Copy)]
struct Torn {
    shows_lost_hold: bool,
}

impl Source for Torn {
    fn cluster_id(&self) -> &str {
        "old"
    }

    fn host_time(&self) -> Timestamp {
        after(100)
    }

    fn sharding(&self) -> Sharding {
        Sharding { regions: 1, shards: 1, groups: 1 }
    }

    async fn has_posting(&self, _: WalletId, _: Position) -> Result<bool> {
        Ok(false)
    }

    async fn audit(&self, _: Option<Timestamp>) -> Result<Audited> {
        let payees = PAYEES.map(|it| (it, if is_posted_late(&it) { 109 } else { 100 }));
        let mut fingerprint = Fingerprint::of_wallets(TERMS, payees.chain([(PAYER, 10)]));
        fingerprint += Fingerprint::of_held(HELD, 60 - 40);
        Ok(Audited { at: after(100), fingerprint })
    }

    fn feed(&self, _: Query) -> impl Feed {
        *self
    }

    async fn lost_records(&self, _: Timestamp) -> Result<Vec<LostRecord>> {
        Ok(vec![])
    }

    async fn half_applied(&self, _: Timestamp) -> Result<Vec<HalfApplied>> {
        let half = |payee, seconds, missing, unrecorded| {
            let position =
                Position { timestamp: after(seconds), identity: payment(payee).identity };
            HalfApplied { position, missing, unrecorded, held: vec![], drawn: vec![] }
        };
        let leg = |wallet| vec![Leg { wallet, change: 9 }];
        let late = PAYEES.filter(is_posted_late).map(|it| half(it, 50 + it, vec![], leg(it)));
        let mut hold = half(91, 91, vec![Leg { wallet: HELD, change: 0 }], vec![]);
        hold.position.identity.owner = 2;
        let hold = self.shows_lost_hold.then_some(hold);
        Ok(PAYEES.map(|it| half(it, it, leg(it), vec![])).chain(late).chain(hold).collect())
    }
}

impl Feed for Torn {
    fn new_sources(&self) -> u32 {
        0
    }

    async fn next(&mut self) -> Result<Vec<Event>> {
        let mut events = vec![Event::opened(OPENED, TERMS, (PAYER..PAYEES.end).collect())];
        let holds = holds().into_iter().filter(|it| self.shows_lost_hold || it.identity.id != 91);
        for transfer in PAYEES.map(payment).chain(holds) {
            let outcome = Outcome::confirmed(after(transfer.identity.id as u64));
            let position = Position { timestamp: outcome.timestamp, identity: transfer.identity };
            let kind = Kind::Decided { transfer, outcome, currency: TERMS.currency };
            events.push(Event::new(position, kind));
        }
        events.push(Event::new(Position::end_of(after(100) + BACKDATED_MAX), Kind::Complete));
        events.iter_mut().for_each(|it| it.history = History(1));
        Ok(events)
    }
}

fn back_up(source: Torn) -> tempfile::TempDir {
    let place = tempfile::tempdir().unwrap();
    let location = Location::parse(place.path().to_str().unwrap(), |_| None).unwrap();
    block_on(Writer::new(&Repository::new(Arc::new(location), None), &source).catch_up()).unwrap();
    place
}

fn spend_only_what_is_not_held(source: Torn) {
    let place = back_up(source);
    let new = restore(place.path(), "--shards 3");
    let pay = |id, amount: i64| {
        block_on(new.client.transfer(transfer(id, &[(2, amount), (HELD, -amount)])))
    };
    assert_ne!(pay(200, 41).unwrap().verdict, Verdict::Confirmed, "held money is spent");
    assert_eq!(pay(201, 40).unwrap().verdict, Verdict::Confirmed);
}

#[test]
fn a_restored_void_of_a_lost_hold_cancels_no_hold_with_its_expiry() {
    spend_only_what_is_not_held(Torn { shows_lost_hold: true });
}

/// The restore of 0.3.0 left the held wallet's group the void, and no trace of the lost hold.
/// This release's writes the same there if the backup does not show that hold.
#[test]
fn a_cluster_that_an_old_release_restored_spends_no_held_money() {
    spend_only_what_is_not_held(Torn { shows_lost_hold: false });
}

#[test]
fn a_restored_transfer_is_confirmed_only_if_its_lost_leg_was_posted_late() {
    let place = back_up(Torn { shows_lost_hold: true });
    for shards in [1, 3] {
        let new = restore(place.path(), &format!("--shards {shards}"));
        for payee in PAYEES {
            let (resent, timestamp) = (block_on(new.client.transfer(payment(payee))), after(payee));
            let found = new.run(&format!("lookup --owner {PAYER} --id {payee} --timeout 2m"));
            if is_posted_late(&payee) {
                assert_eq!(resent, Ok(Outcome::confirmed(timestamp)), "{shards} shards");
                found.succeeds();
                assert_eq!(new.balances(&[PAYER, payee]), [10, 109]);
            } else {
                assert_eq!(resent, Err(Error::HalfApplied { timestamp }), "{shards} shards");
                found.fails(1, "half applied");
                assert_eq!(new.balances(&[PAYER, payee]), [10, 100]);
            }
        }
    }
}

#[test]
fn an_audit_asks_to_correct_no_leg_that_was_posted_late() {
    let place = back_up(Torn { shows_lost_hold: true });
    let new = restore(place.path(), "--shards 3");
    let whole = new.run("audit --transfers --timeout 2m").said();
    // This period has only the late postings, and not their transfers.
    let later = new.run(&format!("audit --transfers --after {} --at {}", after(50), after(89)));
    let later = later.fails(1, "correct nothing");
    for payee in PAYEES {
        let count = |what| whole.matches(&format!("{what}: {payee}:+9")).count();
        let counts = ["not posted", "not in the journal", "needs no correction"].map(count);
        assert_eq!(counts, if is_posted_late(&payee) { [0, 0, 2] } else { [1, 0, 0] }, "{whole}");
    }
    assert!(!later.contains("not in the journal"), "{later}");
}
