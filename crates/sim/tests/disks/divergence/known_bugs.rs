//! A leader whose memory has gone wrong answers by itself until it is caught. Each test asserts what should happen.

use super::*;

#[test]
#[should_panic(expected = "an overdraft is confirmed")]
fn known_bug_a_leader_with_a_wrong_balance_confirms_an_overdraft() {
    let mut scene = Scene::new(1, Limits::default()).unwrap();
    scene.corrupt(scene.nodes[0], Corruption::Balance { wallet: 1, by: 1_024 });
    assert_ne!(
        scene.pay(8, 500, "").unwrap(),
        Some(Verdict::Confirmed),
        "an overdraft is confirmed"
    );
}

#[test]
#[should_panic(expected = "the resend is paid again")]
fn known_bug_a_leader_that_cannot_find_an_outcome_pays_its_resend() {
    let mut scene = Scene::new(1, Limits::default()).unwrap();
    let rent = scene.world.calls().last().unwrap().clone();
    scene.corrupt(scene.nodes[0], Corruption::Outcome(RENT));
    if let again @ Reply::Transfer(_) = scene.ask(rent.request.clone()).unwrap() {
        assert_eq!(Some(&again), rent.reply(), "the resend is paid again");
    }
}
