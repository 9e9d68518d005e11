//! A credit is an overflow only if it is one however the undecided transfers end, and offers that
//! nobody can pay take no room from those that somebody can.

use meridian_model::{Invalid, Reply, Verdict, WalletId};
use meridian_time::Span;

use crate::story::{Ending, MOMENT, SECOND, Story};

/// Offers that together fill the merchant's wallet to the brim keep coming, owned by the merchant
/// or by a third wallet. Each honest payment must be confirmed as soon as it would be without them.
fn pay_among_empty_offers(balance: i64, amount: i64, is_third_owner: bool) -> Ending {
    let mut story = Story::begin(1)?;
    let ([merchant], [broke]) = (story.open(0, [balance]), story.open(1, [0]));
    let [honest, third] = story.open(2, [amount * 20, 0]);
    story.wait(SECOND)?;
    let offer = |story: &mut Story, amount: i64| {
        let legs = [(third, 0), (merchant, amount), (broke, -amount)];
        story.send(&legs[usize::from(!is_third_owner)..])
    };
    let mut payments = vec![];
    for round in 0..100 {
        (0..63).rev().for_each(|bit| _ = offer(&mut story, 1 << bit));
        if round % 5 == 0 {
            let mut legs: [(WalletId, i64); 2] = [(honest, -amount), (merchant, amount)];
            legs.rotate_left(round % 2);
            payments.push(story.send(&legs));
        }
        story.wait(Span::from_micros(500))?;
    }
    for call in payments {
        assert_eq!(story.verdict(call), Verdict::Confirmed);
        let call = &story.world.calls()[call];
        let took = call.end.as_ref().unwrap().0 - call.start;
        assert!(took < MOMENT * 4, "{call:?} took {took}");
    }
    story.wait(SECOND * 5)?;
    assert_eq!(story.balances(&[merchant]), [balance + amount * 20]);
    assert_eq!(story.world.unsettled(), None);
    story.world.judge()
}

#[test]
fn an_empty_wallet_that_offers_a_merchant_fortunes_holds_up_no_payment() -> Ending {
    for is_third_owner in [false, true] {
        pay_among_empty_offers(0, 1, is_third_owner)?;
        pay_among_empty_offers(0, 1 << 58, is_third_owner)?;
        pay_among_empty_offers(i64::MAX - 20, 1, is_third_owner)?;
    }
    Ok(())
}

#[test]
fn a_credit_overflows_only_once_the_undecided_legs_have_ended_so() -> Ending {
    let mut story = Story::begin(1)?;
    let ([hoard, payer], [other]) = (story.open(0, [i64::MAX - 5, 100]), story.open(1, [0]));
    let ([a1, ..], [b1, ..], unknown) = (story.nodes(0), story.nodes(1), other + 1);
    let sharding = story.world.topology().sharding;
    let unknown = (unknown..).find(|&wallet| sharding.group_of(wallet) == 1).unwrap();
    let mut pay_beside = |undecided: &[(WalletId, i64)], amount: i64| {
        story.delay(b1, a1, MOMENT * 6);
        story.send(undecided);
        story.wait(MOMENT).unwrap();
        let payment = story.send(&[(payer, -amount), (hoard, amount)]);
        story.wait(SECOND).unwrap();
        match story.reply(payment) {
            Reply::Transfer(outcome) => Ok(outcome.verdict),
            other => Err(other),
        }
    };
    let overflow = Err(Reply::Failed(Invalid::Overflow { wallet: hoard }.into()));
    // A credit that aborts, a debit that commits, a debit that aborts and a credit that commits.
    assert_eq!(pay_beside(&[(hoard, 5), (payer, -5), (unknown, 0)], 5), Ok(Verdict::Confirmed));
    assert_eq!(pay_beside(&[(hoard, -9), (other, 9)], 4), Ok(Verdict::Confirmed));
    assert_eq!(pay_beside(&[(hoard, -9), (unknown, 9)], 6), overflow);
    assert_eq!(pay_beside(&[(hoard, 5), (payer, -5), (other, 0)], 1), overflow);
    assert_eq!(story.world.unsettled(), None);
    story.world.judge()
}

/// Each large offer also needs the one coin of a purse, which is taken out once they have passed
/// their trials. So all are declined, but first they claim the merchant's room. An empty wallet's
/// small offers take what they leave.
#[test]
fn a_rich_payer_whose_offers_pass_their_trials_holds_up_no_small_payment() -> Ending {
    let mut story = Story::begin(1)?;
    let ([merchant], [honest]) = (story.open(0, [0]), story.open(2, [100]));
    let [rich, purse, broke] = story.open(1, [1 << 62, 0, 0]);
    story.wait(SECOND)?;
    let mut payments = vec![story.send(&[(honest, -1), (merchant, 1)])];
    for _ in 0..3 {
        story.send(&[(purse, 1), (rich, -1)]);
        story.wait(MOMENT)?;
        for bit in (0..200).flat_map(|_| [61; 4].into_iter().chain((43..61).rev())) {
            story.send(&[(merchant, 1 << bit), (rich, 1 - (1 << bit)), (purse, -1)]);
        }
        story.send(&[(merchant, 0), (purse, -1), (rich, 1)]);
        for step in 0..120 {
            for bit in (0..43).rev() {
                story.send(&[(merchant, 1 << bit), (broke, -1 << bit)]);
            }
            payments.extend((step % 4 == 0).then(|| story.send(&[(honest, -1), (merchant, 1)])));
            story.wait(Span::from_micros(200))?;
        }
    }
    let mut calm = None;
    for call in payments {
        assert_eq!(story.verdict(call), Verdict::Confirmed);
        let call = &story.world.calls()[call];
        let took = call.end.as_ref().unwrap().0 - call.start;
        assert!(took < *calm.get_or_insert(took) * 2, "{call:?} took {took}");
    }
    story.wait(SECOND * 5)?;
    assert_eq!(story.balances(&[honest]), [9]);
    assert_eq!(story.world.unsettled(), None);
    story.world.judge()
}
