//! A leader that meets a flipped bit tells and proposes nothing that it has worked out from it.

use super::*;

#[test]
fn a_leader_with_a_wrong_balance_confirms_no_overdraft() {
    let mut scene = Scene::new(1, Limits::default()).unwrap();
    scene.corrupt(scene.nodes[0], Corruption::Balance { wallet: 1, by: 1_024 });
    assert_ne!(
        scene.pay(8, 500, "").unwrap(),
        Some(Verdict::Confirmed),
        "an overdraft is confirmed"
    );
}

#[test]
fn a_leader_that_cannot_find_an_outcome_does_not_pay_its_resend() {
    let mut scene = Scene::new(1, Limits::default()).unwrap();
    let rent = scene.world.calls().last().unwrap().clone();
    scene.corrupt(scene.nodes[0], Corruption::Outcome(RENT));
    if let again @ Reply::Transfer(_) = scene.ask(rent.request.clone()).unwrap() {
        assert_eq!(Some(&again), rent.reply(), "the resend is paid again");
    }
}

#[test]
fn the_request_that_meets_a_flipped_bit_is_answered_by_the_next_leader() -> Result<(), Violation> {
    let declined = Verdict::Declined { wallet: 1 };
    for (by, amount, verdict) in [(1_024, 500, declined), (-64, 50, Verdict::Confirmed)] {
        let mut scene = Scene::new(1, Limits::default())?;
        scene.corrupt(scene.nodes[0], Corruption::Balance { wallet: 1, by });
        assert_eq!(scene.pay(8, amount, "")?, Some(verdict));
        scene.assert_repaired(scene.nodes[0])?;
    }
    Ok(())
}

/// A wrong sum has the right parity.
#[test]
#[should_panic(expected = "an overdraft is confirmed")]
fn known_bug_a_leader_that_miscounts_a_balance_confirms_an_overdraft() {
    let mut scene = Scene::new(1, Limits::default()).unwrap();
    scene.corrupt(scene.nodes[0], Corruption::Miscount { wallet: 1, by: 1_024 });
    assert_ne!(
        scene.pay(8, 500, "").unwrap(),
        Some(Verdict::Confirmed),
        "an overdraft is confirmed"
    );
}

/// No debit is logged, so a follower that refused overdrafts would not notice.
#[test]
#[should_panic(expected = "a payment that is covered is declined")]
fn known_bug_a_leader_that_miscounts_a_balance_declines_a_covered_payment() {
    let mut scene = Scene::new(1, Limits::default()).unwrap();
    scene.corrupt(scene.nodes[0], Corruption::Miscount { wallet: 1, by: -64 });
    assert_ne!(
        scene.pay(8, 50, "").unwrap(),
        Some(Verdict::Declined { wallet: 1 }),
        "a payment that is covered is declined"
    );
}
