//! After a write-off one group has forgotten what others remember. No group may be lost or stuck for that.

use meridian_model::{Failure, Found, Reply, Verdict, WalletId};
use meridian_sim::{CallId, Fault, Loss, Violation, Weather, play_the_operator};

use crate::operations::hold;
use crate::story::{Ending, MOMENT, SECOND, Story};

#[test]
fn a_last_copy_outlives_a_rider_whose_credit_was_written_off() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob, bystander]) = (story.open(0, [100]), story.open(1, [0, 500]));
    let [carol] = story.open(2, [0]);
    let ([a1, a2, a3], [b1, b2, b3]) = (story.nodes(0), story.nodes(1));
    story.stop(&[a3]);
    story.wait(SECOND)?;

    // Bob pays Carol out of Alice's credit. His third replica hears how neither ends.
    story.delay(b1, a1, MOMENT * 6);
    let credit = story.send(&[(alice, -9), (bob, 9)]);
    story.wait(MOMENT * 2)?;
    let rider = story.send(&[(carol, 9), (bob, -9)]);
    story.wait(MOMENT * 2)?;
    assert_eq!(story.count("rides"), 1);
    story.stop(&[b3]);
    assert_eq!([credit, rider].map(|call| story.verdict(call)), [Verdict::Confirmed; 2]);
    story.wait(SECOND)?;

    story.stop(&[a1, a2, b1, b2]);
    story.write_off(&[a1, a2, b1, b2])?;
    assert_eq!(story.count("flawed_ledgers"), 0);
    assert_eq!(story.world.unsettled(), None);
    // The credit is lost. So Bob's leg is left out of the rider, which is half applied.
    assert_eq!(story.balances(&[alice, bob, carol, bystander]), [100, 0, 9, 500]);
    assert_eq!(story.repeat(rider), story.half_applied(rider));
    Ok(())
}

#[test]
fn a_last_copy_outlives_a_commit_below_a_prepare_that_it_made_again() -> Ending {
    for seed in 1..=40 {
        let mut story = Story::begin(seed)?;
        let ([alice], [bob], [b1, b2, b3]) =
            (story.open(0, [100]), story.open(1, [0]), story.nodes(1));
        story.wait(SECOND)?;

        // The Prepare commits on the followers' disks alone, and a copy of its frame is very late.
        story.world.inject(Fault::SlowDisk { node: b1, length: MOMENT * 10 });
        let weather = Weather { repeated: 100, delay: SECOND * 60, ..Weather::default() };
        story.world.inject(Fault::Weather { weather, length: MOMENT });
        let payment = story.send_by(story.nodes(0)[1], &[(alice, -9), (bob, 9)]);
        assert_eq!(story.verdict(payment), Verdict::Confirmed);
        story.stop(&[b1, b2, b3]);

        // A read then makes sure that the second stamp is above the commit.
        story.write_off(&[b2, b3])?;
        story.balances(&[bob]);
        story.wait(SECOND * 40)?;
        assert_eq!(story.count("flawed_ledgers"), 0);
        assert_eq!(story.world.unsettled(), None);
        if story.count("legs_posted_late") > 0 {
            assert_eq!(story.balances(&[alice, bob]), [91, 9]);
            return Ok(());
        }
    }
    panic!("no copy came after the write-off");
}

#[test]
fn attempts_that_their_participants_have_forgotten_end_as_they_did_before() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice, spare], [bob, dave]) = (story.open(0, [100, 100]), story.open(1, [0, 1_000]));
    let ([carol], [a1, a2, a3], [b1, ..]) = (story.open(2, [0]), story.nodes(0), story.nodes(1));
    story.wait(SECOND)?;

    // Alice's third replica has both Begins and neither ending. Bob is paid many times before
    // either reaches him, so that his group has to look far for them.
    story.delay(a1, b1, MOMENT * 30);
    let paid = story.send(&[(alice, -10), (bob, 9), (carol, 1)]);
    let declined = story.send(&[(alice, 5_000), (bob, -5_000)]);
    story.wait(MOMENT * 2)?;
    story.mute(a1, &[a3]);
    for _ in 0..20 {
        (0..30).for_each(|_| _ = story.send(&[(dave, -1), (bob, 1)]));
        story.wait(MOMENT)?;
    }
    assert_eq!(story.verdict(paid), Verdict::Confirmed);
    assert_eq!(story.verdict(declined), Verdict::Declined { wallet: bob });
    story.stop(&[a3]);

    // Later Prepares let the participants forget both. They move none of their money.
    for _ in 0..20 {
        story.send(&[(spare, -1), (alice, 1), (bob, 0), (carol, 0)]);
        story.wait(MOMENT)?;
    }

    story.stop(&[a1, a2]);
    story.write_off(&[a1, a2])?;
    assert_eq!(story.world.unsettled(), None);
    assert_eq!(story.count("attempts_inherited"), 2);
    assert_eq!(story.balances(&[alice, bob, carol, dave]), [90, 609, 1, 400]);
    assert_eq!(story.repeat(paid), story.reply(paid));
    let again = story.repeat(declined);
    assert!(matches!(again, Reply::Transfer(it) if it.verdict != Verdict::Confirmed), "{again:?}");
    Ok(())
}

#[test]
fn an_attempt_that_its_participant_has_aborted_does_not_commit_after_a_write_off() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob]) = (story.open(0, [100]), story.open(1, [0]));
    let ([a1, a2, a3], [b1, ..], [.., front]) = (story.nodes(0), story.nodes(1), story.nodes(2));
    story.wait(SECOND)?;

    // Bob's group prepares, and its vote is late. Alice's third replica has the Begin and not the Abort.
    story.delay(b1, a1, SECOND * 3);
    let payment = story.send_by(front, &[(alice, -9), (bob, 9)]);
    story.wait(MOMENT * 4)?;
    story.stop(&[a3, front]);
    story.wait(SECOND * 6)?;
    assert_eq!(story.count("attempts_timed_out"), 1);

    story.stop(&[a1, a2]);
    story.write_off(&[a1, a2])?;
    assert_eq!(story.world.unsettled(), None);
    assert_eq!(story.count("attempts_inherited"), 1);
    assert_eq!(story.balances(&[alice, bob]), [100, 0]);
    let again = story.repeat(payment);
    assert!(matches!(again, Reply::Transfer(it) if it.verdict == Verdict::Confirmed), "{again:?}");
    assert_eq!(story.balances(&[alice, bob]), [91, 9]);
    Ok(())
}

/// Alice pays Bob, whose group then stops. Only its followers have the Prepare, and a copy of that may be very late.
pub fn pay_beside_a_late_copy(story: &mut Story) -> Result<(CallId, WalletId), Violation> {
    let ([alice], [bob], nodes) = (story.open(0, [100]), story.open(1, [0]), story.nodes(1));
    story.wait(SECOND)?;
    story.world.inject(Fault::SlowDisk { node: nodes[0], length: MOMENT * 10 });
    let weather = Weather { repeated: 100, delay: SECOND * 60, ..Weather::default() };
    story.world.inject(Fault::Weather { weather, length: MOMENT });
    let payment = story.send_by(story.nodes(0)[1], &[(alice, -9), (bob, 9)]);
    assert_eq!(story.verdict(payment), Verdict::Confirmed);
    story.stop(&nodes);
    Ok((payment, bob))
}

/// The payee's group loses that payment. The late copy may then be posted.
fn lose_a_leg_beside_a_late_copy(seed: u64) -> Result<(Story, CallId, WalletId), Violation> {
    let mut story = Story::begin(seed)?;
    let (payment, bob) = pay_beside_a_late_copy(&mut story)?;
    story.write_off(&story.nodes(1)[1..])?;
    Ok((story, payment, bob))
}

/// Whether a resend and a lookup say that the transfer is confirmed. If not, they say that it is half applied.
#[track_caller]
pub fn is_called_whole(story: &mut Story, payment: CallId) -> bool {
    let (resent, found) = (story.repeat(payment), story.look_up(payment));
    if resent == story.half_applied(payment) {
        assert_eq!(found, resent);
        return false;
    }
    assert_eq!(resent, story.reply(payment));
    let Reply::Lookup(Found::Final(found)) = found else { panic!("a lookup gave {found:?}") };
    assert_eq!(Reply::Transfer(found.1), resent);
    true
}

#[test]
fn a_transfer_is_half_applied_only_until_its_lost_leg_is_posted_late() -> Ending {
    let mut marked_and_whole = 0;
    for seed in 1..=20 {
        let (mut story, payment, bob) = lose_a_leg_beside_a_late_copy(seed)?;
        story.wait(SECOND * 40)?;
        let is_whole = story.balances(&[bob]) == [9];
        assert_eq!(is_called_whole(&mut story, payment), is_whole, "seed {seed}");
        marked_and_whole += usize::from(is_whole && story.status(0).half_applied > 0);

        story.stop(&[story.nodes(0), story.nodes(1)].concat());
        story.start_all(&[]);
        story.wait(SECOND * 15)?;
        assert_eq!(is_called_whole(&mut story, payment), is_whole, "seed {seed}");
    }
    assert!(marked_and_whole > 0, "no copy came after the write-off");
    Ok(())
}

#[test]
fn a_late_leg_that_is_lost_in_its_turn_leaves_its_transfer_half_applied() -> Ending {
    for seed in 1..=40 {
        let (mut story, payment, bob) = lose_a_leg_beside_a_late_copy(seed)?;
        if story.balances(&[bob]) == [9] {
            continue;
        }
        let leader = story.world.leader_of(1).unwrap();
        let behind = story.nodes(1).into_iter().find(|&it| it != leader).unwrap();
        story.stop(&[behind]);
        for _ in 0..150 {
            story.wait(MOMENT * 20)?;
            if story.count("legs_posted_late") > 0 {
                assert!(is_called_whole(&mut story, payment));
                let mut lost = story.nodes(1).to_vec();
                lost.retain(|&it| it != behind);
                story.stop(&lost);
                assert_eq!(story.repeat(payment), Reply::Failed(Failure::Unknown));
                story.write_off(&lost)?;
                assert_eq!(story.balances(&[bob]), [0]);
                assert!(!is_called_whole(&mut story, payment));
                return Ok(());
            }
        }
    }
    panic!("no copy came after the write-off");
}

#[test]
fn a_transfer_is_whole_again_once_a_written_off_disk_has_brought_its_leg_back() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob], [b1, b2, b3]) = (story.open(0, [100]), story.open(1, [0]), story.nodes(1));
    story.wait(SECOND)?;
    story.stop(&[b3]);
    let payment = story.send(&[(alice, -9), (bob, 9)]);
    assert_eq!(story.verdict(payment), Verdict::Confirmed);
    story.wait(SECOND)?;
    story.world.inject(Fault::BackUp { node: b1 });
    story.stop(&[b1, b2]);
    story.write_off(&[b1, b2])?;
    assert!(!is_called_whole(&mut story, payment));

    story.stop(&[b1, b2, b3]);
    story.world.inject(Fault::Start { node: b1, loss: Loss::SinceBackup });
    story.write_off(&[b2, b3])?;
    assert_eq!(story.balances(&[alice, bob]), [91, 9]);
    assert!(is_called_whole(&mut story, payment));
    Ok(())
}

/// Posted late, it would have another expiry in the payer's group, and could not be captured.
#[test]
fn a_late_copy_of_a_half_applied_hold_reserves_nothing() {
    for seed in 1..=40 {
        let mut story = Story::begin(seed).unwrap();
        let ([shop], [payer], nodes) = (story.open(0, [0]), story.open(1, [9]), story.nodes(1));
        story.wait(SECOND).unwrap();
        story.world.inject(Fault::SlowDisk { node: nodes[0], length: MOMENT * 20 });
        let weather = Weather { repeated: 100, delay: SECOND * 60, ..Weather::default() };
        story.world.inject(Fault::Weather { weather, length: MOMENT });
        let placed = story.apply(shop, hold(&[(payer, -9), (shop, 9)], SECOND * 1_000));
        assert_eq!(story.verdict(placed), Verdict::Confirmed);
        story.stop(&nodes);
        story.write_off(&nodes[1..]).unwrap();
        story.wait(SECOND * 40).unwrap();
        assert!(
            is_called_whole(&mut story, placed) || story.pays(&[(payer, -9), (shop, 9)]),
            "a hold that reserves its money is called half applied"
        );
    }
}

/// Only that group knows whether the leg is back.
#[test]
#[should_panic(expected = "it gets no answer")]
fn known_bug_a_resend_of_a_marked_transfer_waits_for_a_stopped_group() {
    let mut story = Story::begin(1).unwrap();
    let ([alice], [bob], [b1, b2, b3]) = (story.open(0, [100]), story.open(1, [0]), story.nodes(1));
    story.wait(SECOND).unwrap();
    story.stop(&[b3]);
    let payment = story.send(&[(alice, -9), (bob, 9)]);
    assert_eq!(story.verdict(payment), Verdict::Confirmed);
    story.stop(&[b1, b2]);
    story.write_off(&[b1, b2]).unwrap();
    assert!(!is_called_whole(&mut story, payment));
    story.stop(&[b1, b2, b3]);
    assert_eq!(story.repeat(payment), story.half_applied(payment), "it gets no answer");
}

/// The owner's group asked what it had lost while no group had the transfer.
#[test]
fn a_written_off_disk_that_brings_back_a_leg_which_its_owner_has_lost_gets_no_second() -> Ending {
    for is_resumed in [false, true] {
        let mut story = Story::begin(1)?;
        let ([alice], [bob]) = (story.open(0, [100]), story.open(1, [0]));
        let (owners @ [a1, a2, a3], payees @ [b1, b2, b3]) = (story.nodes(0), story.nodes(1));
        story.wait(SECOND)?;
        story.stop(&[a3, b3]);
        let payment = story.send(&[(alice, -9), (bob, 9)]);
        assert_eq!(story.verdict(payment), Verdict::Confirmed);
        story.wait(SECOND)?;
        story.world.inject(Fault::BackUp { node: b1 });
        story.stop(&[a1, a2, b1, b2]);
        story.write_off(&[a1, a2, b1, b2])?;

        story.stop(&payees);
        story.world.inject(Fault::Start { node: b1, loss: Loss::SinceBackup });
        story.start_all(&[b2, b3]);
        if is_resumed {
            payees.into_iter().for_each(|node| story.mute(node, &owners));
        }
        for _ in 0..2 {
            story.wait(SECOND * 6)?;
            play_the_operator(&mut story.world, &|node, _| [b2, b3].contains(&node));
        }
        story.wait(SECOND * 5)?;
        if is_resumed {
            story.resume(1)?;
        }
        // The resends race with the groups' questions.
        let request = story.world.calls()[payment].request.clone();
        for step in 0..600 {
            story.ask(2, request.clone());
            story.wait(MOMENT)?;
            if step == 300 {
                story.world.inject(Fault::Mend);
            }
        }
        story.wait(SECOND * 15)?;
        assert_eq!(story.repeat(payment), story.half_applied(payment));
        assert_eq!(story.balances(&[alice, bob]), [100, 9], "the payee is paid twice");
    }
    Ok(())
}
