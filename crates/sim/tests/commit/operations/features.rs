//! One operation at a time.

use super::*;

const WEEK: Span = Span::from_secs(7 * 86_400);

#[test]
fn a_hold_is_captured_in_parts_and_every_past_snapshot_shows_what_was_held() {
    let mut bank = Bank::open();
    let [a, b, c] = bank.euros;
    let placed = bank.confirms(hold(&[(a, -80), (b, 80)], WEEK));
    bank.declines(pay(&[(a, -21), (c, 21)]), Reason::Funds);
    bank.declines(capture(placed.identity, &[(a, -81), (b, 81)], true), Reason::Exceeded);
    let part = bank.confirms(capture(placed.identity, &[(a, -30), (b, 29), (c, 1)], true));
    let rest = bank.confirms(capture(placed.identity, &[], false));
    assert_eq!([a, b, c].map(|it| bank.posted_and_held(it)), [(20, 0), (179, 0), (101, 0)]);
    bank.declines(capture(placed.identity, &[], false), Reason::Settled);
    bank.declines(Kind::Void { hold: placed.identity }, Reason::Settled);
    for (Position { timestamp, .. }, before, after) in
        [(placed, 0, 80), (part, 80, 50), (rest, 50, 0)]
    {
        for (at, held) in [(timestamp - Span::NANOSECOND, before), (timestamp, after)] {
            assert_eq!(bank.state_at(a, at).held, held);
            assert_eq!(
                bank.holds_at(a, at),
                Vec::from_iter((held > 0).then_some((placed.identity, held)))
            );
        }
    }
    bank.end();
}

#[test]
fn a_hold_lasts_through_its_expiry_and_no_longer() {
    let mut bank = Bank::open();
    let [a, b, c] = bank.euros;
    let holds =
        [900, 300, 600].map(|span| bank.confirms(hold(&[(a, -20), (c, -30), (b, 50)], ms(span))));
    let (expiry, in_order) =
        (holds[1].timestamp + ms(300), [1, 2, 0].map(|at| (holds[at].identity, 30)));
    bank.wait(ms(5_000));
    bank.declines(capture(holds[0].identity, &[], false), Reason::Expired);
    bank.confirms(hold(&[(a, -100), (c, -100), (b, 200)], WEEK));
    for (at, open) in [(expiry, &in_order[..]), (expiry + Span::NANOSECOND, &in_order[1..])] {
        assert_eq!(bank.holds_at(c, at), open);
        assert_eq!(bank.state_at(c, at).held, 30 * open.len() as i64);
    }
    bank.end();
}

/// A run is the same each time, so the first tells the others which timestamp the capture will get.
#[test]
fn a_hold_can_be_captured_at_the_instant_of_its_expiry_and_no_later() {
    let capture_with = |expiry: Option<Timestamp>| {
        let mut bank = Bank::open();
        let [a, b, _] = bank.euros;
        let expiry = Expiry::At(expiry.unwrap_or(bank.world.now() + ms(900)));
        let held = bank.confirms(Kind::Hold { legs: legs(&[(a, -20), (b, 20)]), expiry }).identity;
        bank.wait(ms(600));
        let call = bank.send(capture(held, &[], false));
        let outcome = bank.outcome(call);
        bank.end();
        outcome
    };
    let in_time = capture_with(None);
    assert_eq!(in_time.reason, None);
    assert_eq!(capture_with(Some(in_time.timestamp)), in_time);
    let late = capture_with(Some(in_time.timestamp - Span::NANOSECOND));
    assert_eq!(late.reason, Some(Reason::Expired));
}

#[test]
fn a_capture_needs_legs_if_the_rest_could_be_shared_out_in_several_ways() {
    let mut bank = Bank::open();
    let ([a, b, c], [other, ..]) = (bank.euros, bank.more_euros);
    let held = bank.confirms(hold(&[(a, -80), (b, 78), (c, 2)], WEEK)).identity;
    bank.confirms(capture(held, &[(a, -30), (other, 30)], true));
    bank.rejects(capture(held, &[], false), Invalid::LegsNeeded);
    bank.confirms(capture(held, &[(a, -2), (c, 2)], true));
    bank.rejects(capture(held, &[], false), Invalid::LegsNeeded);
    bank.confirms(Kind::Void { hold: held });
    bank.declines(capture(held, &[], false), Reason::Settled);
    assert_eq!(bank.posted_and_held(a), (68, 0));
    bank.end();
}

#[test]
fn a_freeze_blocks_a_capture_and_no_void_or_chargeback() {
    let mut bank = Bank::open();
    let [a, b, _] = bank.euros;
    let held = bank.confirms(hold(&[(a, -80), (b, 80)], WEEK)).identity;
    bank.confirms(set(a, WalletStatus::DebitsFrozen));
    bank.confirms(pay(&[(a, 1), (b, -1)]));
    bank.declines(capture(held, &[], false), Reason::Frozen);
    bank.confirms(set(a, WalletStatus::Frozen));
    bank.declines(pay(&[(a, 1), (b, -1)]), Reason::Frozen);
    bank.declines(hold(&[(a, 1), (b, -1)], WEEK), Reason::Frozen);
    bank.confirms(Kind::Void { hold: held });
    bank.confirms(chargeback(&[(a, -151), (b, 151)]));
    assert_eq!(bank.posted_and_held(a), (-50, 0));
    bank.end();
}

#[test]
fn terms_change_from_their_timestamp_on_and_a_wallet_closes_only_when_empty() {
    let mut bank = Bank::open();
    let [a, b, _] = bank.euros;
    let raised = bank.confirms(limit(a, 50)).timestamp;
    bank.confirms(pay(&[(a, -150), (b, 150)]));
    let lowered = bank.confirms(limit(a, 10)).timestamp;
    bank.declines(pay(&[(a, -1), (b, 1)]), Reason::Funds);
    bank.declines(set(a, WalletStatus::Closed), Reason::NotEmpty);
    bank.confirms(pay(&[(a, 50), (b, -50)]));
    bank.confirms(hold(&[(a, -10), (b, 10)], ms(200)));
    bank.declines(set(a, WalletStatus::Closed), Reason::NotEmpty);
    bank.wait(ms(200));
    let closed = bank.confirms(set(a, WalletStatus::Closed)).timestamp;
    bank.declines(set(a, WalletStatus::Open), Reason::Closed);
    bank.declines(chargeback(&[(a, 1), (b, -1)]), Reason::Closed);
    let states =
        [raised - Span::NANOSECOND, raised, lowered, closed].map(|at| bank.state_at(a, at));
    assert_eq!(states.map(|it| it.overdraft_limit), [0, 50, 10, 10]);
    assert_eq!(states.map(|it| it.status == WalletStatus::Closed), [false, false, false, true]);
    bank.end();
}

#[test]
fn only_a_confirmed_operation_of_the_right_kind_can_be_drawn_on() {
    let mut bank = Bank::open();
    let [a, b, _] = bank.euros;
    let paid = bank.confirms(pay(&[(a, -5), (b, 5)])).identity;
    let held = bank.confirms(hold(&[(a, -5), (b, 5)], WEEK)).identity;
    bank.declines(hold(&[(a, -500), (b, 500)], WEEK), Reason::Funds);
    bank.rejects(capture(Identity { id: bank.ids, ..held }, &[], false), Invalid::UnknownHold);
    bank.rejects(Kind::Void { hold: paid }, Invalid::UnknownHold);
    bank.rejects(Kind::Void { hold: Identity { id: bank.ids + 1, ..held } }, Invalid::UnknownHold);
    bank.rejects(refund(held, &[(a, 5), (b, -5)]), Invalid::UnknownTransfer);
    bank.confirms(refund(paid, &[(a, 5), (b, -5)]));
    bank.end();
}

#[test]
fn a_capture_or_refund_cannot_reach_other_wallets_money() {
    let mut bank = Bank::open();
    let [a, b, c] = bank.euros;
    let held = bank.confirms(hold(&[(a, -5), (b, 5)], WEEK)).identity;
    bank.rejects(capture(held, &[(c, -5), (b, 5)], false), Invalid::LegNotAllowed { wallet: c });
    let paid = bank.confirms(capture(held, &[], false)).identity;
    bank.rejects(refund(paid, &[(a, 5), (c, -5)]), Invalid::LegNotAllowed { wallet: c });
    bank.rejects(refund(paid, &[(a, -5), (b, 5)]), Invalid::LegNotAllowed { wallet: a.min(b) });
    bank.confirms(refund(paid, &[(a, 3), (b, -3)]));
    bank.declines(refund(paid, &[(a, 3), (b, -3)]), Reason::Exceeded);
    bank.end();
}

#[test]
fn each_currency_sums_to_zero_and_a_decline_hides_no_invalid_leg() {
    let mut bank = Bank::open();
    let ([a, b, _], [_, y, z]) = (bank.euros, bank.dollars);
    let exchange = |legs: &[(WalletId, i64, Currency)]| {
        let leg =
            |&(wallet, change, currency)| AskedLeg { wallet, change, currency: Some(currency) };
        Kind::Transfer { legs: legs.iter().map(leg).collect(), refunds: None, is_privileged: false }
    };
    let paid = bank.confirms(exchange(&[(a, -10, EUR), (b, 10, EUR), (y, 11, USD), (z, -11, USD)]));
    bank.declines(
        exchange(&[(a, -10, EUR), (b, 10, EUR), (y, 90, USD), (z, -90, USD)]),
        Reason::Funds,
    );
    assert_eq!([a, b, y, z].map(|it| bank.posted_and_held(it).0), [90, 110, 111, 89]);
    bank.confirms(refund(paid.identity, &[(a, 10), (b, -10), (y, -11), (z, 11)]));
    let unbalanced = Invalid::UnbalancedCurrency { currency: EUR, sum: -500 };
    bank.rejects(exchange(&[(a, -500, EUR), (y, 500, USD)]), unbalanced);
    bank.confirms(set(a, WalletStatus::Frozen));
    let wrong = Invalid::WrongCurrency { wallet: y, holds: USD, expected: EUR };
    bank.rejects(hold(&[(a, -5), (y, 5)], WEEK), wrong);
    bank.rejects(hold(&[(a, -5), (999, 5)], WEEK), Invalid::UnknownWallet { wallet: 999 });
    bank.declines(hold(&[(a, -5), (b, 5)], WEEK), Reason::Frozen);
    bank.end();
}

#[test]
fn no_privilege_or_hold_takes_a_sum_out_of_range() {
    let mut bank = Bank::open();
    let ([a, b, c], most) = (bank.euros, i64::MAX - 100);
    bank.confirms(chargeback(&[(a, -most), (b, most)]));
    bank.rejects(pay(&[(c, -1), (b, 1)]), Invalid::Overflow { wallet: b });
    bank.rejects(chargeback(&[(a, -201), (c, 201)]), Invalid::Overflow { wallet: a });
    bank.confirms(limit(b, i64::MAX));
    bank.confirms(hold(&[(b, -i64::MAX), (c, i64::MAX)], Span::MAX));
    bank.rejects(hold(&[(b, -1), (c, 1)], WEEK), Invalid::Overflow { wallet: b });
    assert_eq!(bank.posted_and_held(b), (i64::MAX, i64::MAX));
    bank.end();
}

#[test]
fn a_capture_void_or_refund_may_be_owned_by_any_of_its_wallets() {
    let mut bank = Bank::open();
    let ([a, b, c], [near, stranger, _]) = (bank.euros, bank.more_euros);
    let placed = [(a, -20), (c, -10), (b, 25), (near, 5)];
    let [one, two] = [(); 2].map(|()| bank.confirms(hold(&placed, WEEK)).identity);
    let captured = Identity { owner: b, id: bank.ids + 1 };
    for (owner, kind, reason) in [
        (b, capture(one, &[(c, -4), (b, 4)], true), None),
        (c, refund(captured, &[(c, 3), (b, -3)]), None),
        (c, refund(captured, &[(c, 2), (b, -2)]), Some(Reason::Exceeded)),
        (near, capture(one, &[(a, -20), (c, -6), (b, 21), (near, 5)], false), None),
        (b, Kind::Void { hold: one }, Some(Reason::Settled)),
        (c, Kind::Void { hold: two }, None),
    ] {
        let call = bank.send_as(owner, kind);
        assert_eq!(bank.outcome(call).reason, reason);
    }
    let rest = Transfer::of_kind(1, Some(b), capture(one, &[], false), None, "".into());
    assert_eq!(rest, Err(Invalid::WrongOwner { required: one.owner }));
    let not_a_leg = Invalid::OwnerNotALeg { owner: stranger };
    for (hold, why) in [(one, not_a_leg), (Identity { id: 99, ..one }, Invalid::UnknownHold)] {
        let call = bank.send_as(stranger, Kind::Void { hold });
        assert_eq!(bank.reply(call), Reply::Failed(why.into()));
    }
    assert_eq!([a, b, c].map(|it| bank.posted_and_held(it)), [(80, 0), (122, 0), (93, 0)]);
    assert_eq!(bank.holds_at(c, bank.world.now()), []);
    bank.end();
}

#[test]
fn malformed_operations_are_refused_before_they_are_planned() {
    let new = |owner, kind| {
        Transfer::of_kind(1, owner, kind, None, "".into()).map(|it| it.identity.owner)
    };
    let held = Identity { owner: 2, id: 7 };
    assert_eq!(new(None, capture(held, &[(1, -5), (3, 5)], false)), Ok(2));
    assert_eq!(new(Some(3), capture(held, &[(1, -5), (3, 5)], false)), Ok(3));
    assert_eq!(
        new(Some(4), capture(held, &[(1, -5), (3, 5)], false)),
        Err(Invalid::OwnerNotALeg { owner: 4 })
    );
    assert_eq!(new(None, limit(1, -1)), Err(Invalid::Terms));
    assert_eq!(new(None, hold(&[(1, -5), (2, 5)], Span::ZERO)), Err(Invalid::Expiry));
}
