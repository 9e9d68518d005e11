//! A bit flips in what a leader keeps of a transfer that is under way. The next leader gives the right answers.

use meridian_engine::UnderWay;
use meridian_model::{Identity, Reply, Verdict, WalletId};

use crate::story::{Ending, MOMENT, SECOND, Story};

/// Alice has 100 and pays these amounts while Bob's votes are late. The bit flips before the last is sent.
fn pay_around_a_flip(amounts: &[i64], what: fn(WalletId, Identity) -> UnderWay) -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob]) = (story.open(0, [100]), story.open(1, [0]));
    story.wait(SECOND)?;
    story.delay(story.nodes(1)[0], story.nodes(0)[0], MOMENT * 20);
    let mut calls = vec![];
    for (at, &amount) in amounts.iter().enumerate() {
        if at + 1 == amounts.len() {
            story.world.flip_bit(0, what(alice, story.identity(calls[at - 1])));
        }
        calls.push(story.send(&[(alice, -amount), (bob, amount)]));
        story.wait(MOMENT * 2)?;
    }
    story.wait(SECOND * 20)?;
    let mut paid = 0;
    for (call, amount) in calls.into_iter().zip(amounts) {
        let (first, again) = (story.reply(call), story.repeat(call));
        let Reply::Transfer(outcome) = again else { panic!("it has no outcome") };
        assert!(matches!(first, Reply::Failed(_)) || first == again, "{first:?} became {again:?}");
        paid += if outcome.verdict == Verdict::Confirmed { *amount } else { 0 };
    }
    assert!((60..=100).contains(&paid), "{paid} are paid");
    assert_eq!(story.balances(&[alice, bob]), [100 - paid, paid]);
    assert_eq!((story.count("flawed_ledgers"), story.count("breaches")), (1, 0));
    Ok(())
}

#[test]
fn a_flipped_bit_in_a_lone_claim_confirms_no_overdraft() -> Ending {
    pay_around_a_flip(&[60, 60], |alice, _| UnderWay::Claims(alice))
}

#[test]
fn a_flipped_bit_in_the_sum_of_claims_confirms_no_overdraft() -> Ending {
    pay_around_a_flip(&[60, 10, 60], |alice, _| UnderWay::Claims(alice))
}

#[test]
fn a_flipped_bit_in_an_open_prepare_is_not_posted() -> Ending {
    pay_around_a_flip(&[60, 60], |_, _| UnderWay::Prepare)
}

#[test]
fn a_flipped_bit_in_an_attempt_gives_its_transfer_no_other_timestamp() -> Ending {
    pay_around_a_flip(&[60, 60], |_, _| UnderWay::Attempt)
}

#[test]
fn a_flipped_bit_in_a_transfer_that_waits_for_money_is_not_logged() -> Ending {
    pay_around_a_flip(&[60, 60, 1], |_, last| UnderWay::Parked(last))
}
