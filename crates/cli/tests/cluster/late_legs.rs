//! A restore of legs that a write-off took, and that a late copy of their Prepare then posted.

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
const TERMS: Terms =
    Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
const OPENED: Timestamp = Timestamp::from_nanos(1 << 60);

fn after(seconds: WalletId) -> Timestamp {
    OPENED + Span::from_secs(seconds as i64)
}

fn payment(payee: WalletId) -> Transfer {
    transfer(payee.into(), &[(PAYER, -9), (payee, 9)])
}

fn is_posted_late(payee: &WalletId) -> bool {
    payee.is_multiple_of(2)
}

/// What such a cluster tells a backup. Real processes cannot be made to deliver a frame that late.
struct Torn;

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

    fn format(&self) -> Format {
        FORMAT
    }

    async fn has_posting(&self, _: WalletId, _: Position) -> Result<bool> {
        Ok(false)
    }

    async fn audit(&self, _: Option<Timestamp>) -> Result<Audited> {
        let payees = PAYEES.map(|it| (it, if is_posted_late(&it) { 109 } else { 100 }));
        let fingerprint = Fingerprint::of_wallets(TERMS, payees.chain([(PAYER, 10)]));
        Ok(Audited { at: after(100), fingerprint })
    }

    fn feed(&self, _: Query) -> impl Feed {
        Self
    }

    async fn half_applied(&self, _: Timestamp) -> Result<Vec<HalfApplied>> {
        let half = |payee, seconds, missing, unrecorded| {
            let position =
                Position { timestamp: after(seconds), identity: payment(payee).identity };
            HalfApplied { position, missing, unrecorded, held: vec![], drawn: vec![] }
        };
        let leg = |wallet| vec![Leg { wallet, change: 9 }];
        let late = PAYEES.filter(is_posted_late).map(|it| half(it, 50 + it, vec![], leg(it)));
        Ok(PAYEES.map(|it| half(it, it, leg(it), vec![])).chain(late).collect())
    }
}

impl Feed for Torn {
    fn new_sources(&self) -> u32 {
        0
    }

    async fn next(&mut self) -> Result<Vec<Event>> {
        let mut events = vec![Event::opened(OPENED, TERMS, (PAYER..PAYEES.end).collect())];
        for payee in PAYEES {
            let (transfer, outcome) = (payment(payee), Outcome::confirmed(after(payee)));
            let position = Position { timestamp: outcome.timestamp, identity: transfer.identity };
            let kind = Kind::Decided { transfer, outcome, currency: TERMS.currency };
            events.push(Event::new(position, kind));
        }
        events.push(Event::new(Position::end_of(after(100) + BACKDATED_MAX), Kind::Complete));
        events.iter_mut().for_each(|it| it.history = History(1));
        Ok(events)
    }
}

#[test]
fn a_restored_transfer_is_confirmed_only_if_its_lost_leg_was_posted_late() {
    let place = tempfile::tempdir().unwrap();
    let location = Location::parse(place.path().to_str().unwrap(), |_| None).unwrap();
    block_on(Writer::new(&Repository::new(Arc::new(location), None), &Torn).catch_up()).unwrap();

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
