//! One operation at a time: what is invalid, and the cases that chance seldom draws.

use meridian_model::{Identity, Invalid, WalletId};
use meridian_money::InvalidOperation::{
    self, LegNotAllowed, LegsNeeded, UnbalancedCurrency, UnknownHold, UnknownTransfer,
};
use meridian_money::{Amendment, Decision, Expiry, Freeze, Kind, Operation, Posting, Rule};
use meridian_time::{Span, Timestamp};

use crate::groups::Groups;
use crate::{EUR, USD, capture, chargeback, legs, refund, transfer};

#[derive(Debug, PartialEq)]
enum Failure {
    Declined(Rule),
    Invalid(InvalidOperation),
}

fn declined(rule: Rule) -> Result<Identity, Failure> {
    Err(Failure::Declined(rule))
}

fn invalid(why: impl Into<InvalidOperation>) -> Result<Identity, Failure> {
    Err(Failure::Invalid(why.into()))
}

fn amend(wallet: WalletId, amendment: Amendment) -> Kind {
    Kind::Amend { wallet, amendment }
}

const EXPIRY: Timestamp = Timestamp::from_nanos(1_000);

fn hold(changes: &[(WalletId, i64)]) -> Kind {
    Kind::Hold { legs: legs(changes), expiry: Expiry::At(EXPIRY) }
}

/// Every wallet opens with 100.
struct Ledger {
    groups: Groups,
    clock: Timestamp,
    ids: std::ops::RangeFrom<u128>,
}

impl Ledger {
    fn new() -> Self {
        Self { groups: Groups::open(100), clock: Timestamp::ZERO, ids: 1.. }
    }

    fn run(&mut self, kind: Kind) -> Result<Identity, Failure> {
        let operation = Operation::new(self.ids.next().unwrap(), None, kind, None, Box::default());
        let mut attempt =
            operation.and_then(|it| self.groups.begin(it)).map_err(Failure::Invalid)?;
        let parts = 0..attempt.votes.len();
        parts.clone().for_each(|part| self.groups.vote(&mut attempt, part, self.clock));
        let decision = attempt.decide().unwrap();
        self.groups.record(&attempt, decision);
        parts.for_each(|part| self.groups.resolve(&attempt, part, decision));
        match decision {
            Decision::Confirmed(_) => Ok(attempt.operation.identity),
            Decision::Declined(_, decline) => declined(decline.rule),
            Decision::Invalid(why) => invalid(why),
            Decision::Retry => panic!("nothing else is under way"),
        }
    }

    fn posted_and_held(&mut self, wallet: WalletId) -> (i64, i64) {
        self.groups.read(wallet, self.clock).map(|(_, it)| (it.posted, it.held)).unwrap()
    }
}

#[test]
fn a_capture_without_legs_takes_what_earlier_captures_have_left() {
    let mut ledger = Ledger::new();
    let held = ledger.run(hold(&[(1, -80), (2, 80)])).unwrap();
    ledger.run(capture(held, &[(1, -30), (2, 29), (3, 1)], true)).unwrap();
    assert_eq!(ledger.posted_and_held(1), (70, 50));
    ledger.run(capture(held, &[], false)).unwrap();
    assert_eq!([1, 2, 3].map(|it| ledger.posted_and_held(it)), [(20, 0), (179, 0), (101, 0)]);
    assert_eq!(ledger.run(capture(held, &[], false)), declined(Rule::Settled));
}

#[test]
fn a_capture_needs_legs_if_the_rest_could_be_shared_out_in_several_ways() {
    let mut ledger = Ledger::new();
    let held = ledger.run(hold(&[(1, -80), (2, 78), (3, 2)])).unwrap();
    ledger.run(capture(held, &[(1, -30), (4, 30)], true)).unwrap();
    assert_eq!(ledger.run(capture(held, &[], false)), invalid(LegsNeeded));
    ledger.run(Kind::Void { hold: held }).unwrap();
    assert_eq!(ledger.run(capture(held, &[], false)), declined(Rule::Settled));
}

#[test]
fn a_hold_can_be_captured_at_its_expiry_and_no_later() {
    let mut ledger = Ledger::new();
    let held = ledger.run(hold(&[(1, -80), (2, 80)])).unwrap();
    // The owner's group stamps twice: for its wallet, and for the hold.
    ledger.clock = EXPIRY - Span::NANOSECOND;
    ledger.run(capture(held, &[(1, -30), (2, 30)], true)).unwrap();
    assert_eq!(ledger.run(capture(held, &[], false)), declined(Rule::Expired));
    assert_eq!(ledger.posted_and_held(1), (70, 0));
}

#[test]
fn a_freeze_blocks_a_capture_and_no_void() {
    let mut ledger = Ledger::new();
    let held = ledger.run(hold(&[(1, -80), (2, 80)])).unwrap();
    ledger.run(amend(1, Amendment::Freeze(Freeze::All))).unwrap();
    assert_eq!(ledger.run(capture(held, &[], false)), declined(Rule::Frozen));
    ledger.run(Kind::Void { hold: held }).unwrap();
    assert_eq!(ledger.posted_and_held(1), (100, 0));
}

#[test]
fn only_a_confirmed_operation_of_the_right_kind_can_be_drawn_on() {
    let mut ledger = Ledger::new();
    let (paid, held) =
        (ledger.run(transfer(&[(1, -5), (2, 5)])), ledger.run(hold(&[(1, -5), (2, 5)])));
    let (paid, held) = (paid.unwrap(), held.unwrap());
    assert_eq!(ledger.run(hold(&[(1, -500), (2, 500)])), declined(Rule::Funds));
    let not_held = Identity { id: held.id + 1, ..held };
    assert_eq!(ledger.run(capture(not_held, &[], false)), invalid(UnknownHold));
    assert_eq!(ledger.run(Kind::Void { hold: paid }), invalid(UnknownHold));
    assert_eq!(ledger.run(refund(held, &[(1, 5), (2, -5)])), invalid(UnknownTransfer));
}

#[test]
fn a_capture_or_refund_cannot_reach_other_wallets_money() {
    let mut ledger = Ledger::new();
    let held = ledger.run(hold(&[(1, -5), (2, 5)])).unwrap();
    let not_allowed = |wallet| invalid(LegNotAllowed { wallet });
    assert_eq!(ledger.run(capture(held, &[(3, -5), (2, 5)], false)), not_allowed(3));
    let paid = ledger.run(capture(held, &[], false)).unwrap();
    assert_eq!(ledger.run(refund(paid, &[(1, 5), (3, -5)])), not_allowed(3));
    assert_eq!(ledger.run(refund(paid, &[(1, -5), (2, 5)])), not_allowed(1));
    ledger.run(refund(paid, &[(1, 3), (2, -3)])).unwrap();
    assert_eq!(ledger.run(refund(paid, &[(1, 3), (2, -3)])), declined(Rule::Exceeded));
}

#[test]
fn each_currency_sums_to_zero_and_a_decline_hides_no_invalid_leg() {
    let mut ledger = Ledger::new();
    ledger.run(transfer(&[(1, -10), (2, 10), (5, 11), (6, -11)])).unwrap();
    let unbalanced = UnbalancedCurrency { currency: EUR, sum: -500 };
    assert_eq!(ledger.run(transfer(&[(1, -500), (5, 500)])), invalid(unbalanced));

    let unnamed = |payee| {
        let legs = [(1, -500), (payee, 500)].map(|(wallet, change)| Posting {
            wallet,
            change,
            currency: None,
        });
        Kind::Transfer { legs: legs.to_vec(), refunds: None, is_privileged: false }
    };
    let wrong = Invalid::WrongCurrency { wallet: 5, holds: USD, expected: EUR };
    assert_eq!(ledger.run(unnamed(5)), invalid(wrong));
    assert_eq!(ledger.run(unnamed(9)), invalid(Invalid::UnknownWallet { wallet: 9 }));
    assert_eq!(ledger.run(unnamed(2)), declined(Rule::Funds));
}

#[test]
fn no_privilege_or_hold_takes_a_sum_out_of_range() {
    let mut ledger = Ledger::new();
    let most = i64::MAX - 100;
    ledger.run(chargeback(&[(1, -most), (2, most)])).unwrap();
    assert_eq!(ledger.run(transfer(&[(3, -1), (2, 1)])), invalid(Invalid::Overflow { wallet: 2 }));
    assert_eq!(
        ledger.run(chargeback(&[(1, -201), (3, 201)])),
        invalid(Invalid::Overflow { wallet: 1 })
    );

    ledger.run(amend(2, Amendment::OverdraftLimit(i64::MAX))).unwrap();
    ledger.run(hold(&[(2, -i64::MAX), (3, i64::MAX)])).unwrap();
    assert_eq!(ledger.run(hold(&[(2, -1), (3, 1)])), invalid(Invalid::Overflow { wallet: 2 }));
}

#[test]
fn malformed_operations_are_refused_before_they_are_planned() {
    let new = |owner, kind| {
        Operation::new(1, owner, kind, None, Box::default()).map(|it| it.identity.owner)
    };
    let held = Identity { owner: 2, id: 7 };
    assert_eq!(new(None, capture(held, &[(1, -5), (3, 5)], false)), Ok(2));
    assert_eq!(new(Some(3), capture(held, &[(1, -5), (3, 5)], false)), Ok(3));
    assert_eq!(
        new(Some(3), Kind::Void { hold: held }),
        Err(Invalid::OwnerNotALeg { owner: 3 }.into())
    );
    assert_eq!(new(None, amend(1, Amendment::OverdraftLimit(-1))), Err(Invalid::Terms.into()));
    let at_once = Kind::Hold { legs: legs(&[(1, -5), (2, 5)]), expiry: Expiry::After(Span::ZERO) };
    assert_eq!(new(None, at_once), Err(InvalidOperation::Expiry));
}
