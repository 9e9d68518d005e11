//! A restore of a refund whose leg a write-off took, and a late copy of its Prepare then posted.

use std::sync::Arc;

use meridian_backup::{Audited, Feed, HalfApplied, Location, Repository, Result, Source, Writer};
use meridian_fleet::block_on;
use meridian_model::feed::{BACKDATED_MAX, Event, History, Kind, Query};
use meridian_model::*;
use meridian_time::{Span, Timestamp};

use crate::backup::restore;
use crate::harness::transfer;

const PAYER: WalletId = 1;
/// It is paid 9, and refunds 6. Its leg of the refund is posted late.
const SHOP: WalletId = 12;
const TERMS: Terms =
    Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };

fn after(seconds: TransferId) -> Timestamp {
    Timestamp::from_nanos(1 << 60) + Span::from_secs(seconds as i64)
}

fn payment() -> Transfer {
    transfer(1, &[(PAYER, -9), (SHOP, 9)])
}

fn refund(id: TransferId, amount: i64) -> Transfer {
    let legs = [(PAYER, amount), (SHOP, -amount)];
    let legs = legs.map(|(wallet, change)| AskedLeg { wallet, change, currency: None }).into();
    let refunds = Some(payment().identity);
    let kind = meridian_model::Kind::Transfer { legs, refunds, is_privileged: false };
    Transfer::of_kind(id, Some(PAYER), kind, None, "".into()).unwrap()
}

/// What such a cluster tells a backup.
#[derive(Clone, Copy)]
struct Torn {
    /// Otherwise it is as release 0.3.0 restored it: with the shop's leg, and no trace of what that was for.
    has_the_refund: bool,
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
        let payer = if self.has_the_refund { 97 } else { 91 };
        let fingerprint = Fingerprint::of_wallets(TERMS, [(PAYER, payer), (SHOP, 103)]);
        Ok(Audited { at: after(100), fingerprint })
    }

    fn feed(&self, _: Query) -> impl Feed {
        *self
    }

    async fn lost_records(&self, _: Timestamp) -> Result<Vec<LostRecord>> {
        Ok(vec![])
    }

    async fn half_applied(&self, _: Timestamp) -> Result<Vec<HalfApplied>> {
        let half = |seconds, missing, unrecorded, drawn| {
            let position = Position { timestamp: after(seconds), identity: refund(70, 6).identity };
            HalfApplied { position, missing, unrecorded, held: vec![], drawn }
        };
        let (back, original) = (vec![Leg { wallet: SHOP, change: -6 }], payment().identity);
        if !self.has_the_refund {
            return Ok(vec![half(70, vec![], back, vec![])]);
        }
        let drawn = [PAYER, SHOP].map(|wallet| Draw { original, wallet, amount: 6 }).into();
        Ok(vec![half(70, back.clone(), vec![], vec![]), half(80, vec![], back, drawn)])
    }
}

impl Feed for Torn {
    fn new_sources(&self) -> u32 {
        0
    }

    async fn next(&mut self) -> Result<Vec<Event>> {
        let mut events = vec![Event::opened(after(0), TERMS, [PAYER, SHOP].into_iter().collect())];
        let mut refund = refund(70, 6);
        let step = |wallet| Step { wallet, currency: TERMS.currency, action: Action::Post };
        refund.operation.as_mut().unwrap().plan.steps = [PAYER, SHOP].map(step).into();
        for transfer in [payment()].into_iter().chain(self.has_the_refund.then_some(refund)) {
            let outcome = Outcome::confirmed(after(transfer.identity.id));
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

#[test]
#[should_panic(expected = "it is refunded twice")]
fn known_bug_a_refund_that_release_0_3_0_restored_in_part_stays_uncounted() {
    let reason = {
        let place = back_up(Torn { has_the_refund: false });
        let new = restore(place.path(), "");
        block_on(new.client.transfer(refund(71, 9))).unwrap().reason
    };
    assert_eq!(reason, Some(Reason::Exceeded), "it is refunded twice");
}

#[test]
fn a_restore_counts_a_refund_once_although_its_leg_was_posted_late() {
    let place = back_up(Torn { has_the_refund: true });
    for shards in [1, 3] {
        let new = restore(place.path(), &format!("--shards {shards}"));
        let reason = |it| block_on(new.client.transfer(it)).unwrap().reason;
        assert_eq!(reason(refund(71, 4)), Some(Reason::Exceeded));
        assert_eq!(reason(refund(72, 3)), None, "a late refund counts twice");
    }
}
