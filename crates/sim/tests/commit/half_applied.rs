//! Two of the owner's three disks are lost, and with them all that its group knew of some transfers.

use meridian_engine::Limits;
use meridian_model::{
    Currency, Endpoint, Failure, Found, Position, Reply, Request, Rows, Scan, Terms, Verdict,
    WalletId, feed,
};
use meridian_sim::{ArchiveFault, CallId, Fault, Shape, Violation};
use meridian_time::{Span, Timestamp};

use crate::story::{Ending, MOMENT, SECOND, Story};

struct Loss {
    story: Story,
    /// Alice and Ada are in the group that loses history, Bob in the second and Carol in the third.
    wallets: [WalletId; 4],
    payments: Vec<CallId>,
}

/// Alice pays Bob 1 so many times while her third replica is down. The other two are then lost.
fn lose_payments(count: usize) -> Result<Loss, Violation> {
    lose_payments_in(Story::begin(1)?, count)
}

fn lose_payments_in(mut story: Story, count: usize) -> Result<Loss, Violation> {
    let ([alice, ada], [bob], [carol]) =
        (story.open(0, [10_000, 0]), story.open(1, [0]), story.open(2, [0]));
    let [a1, a2, a3] = story.nodes(0);
    story.wait(SECOND)?;
    story.stop(&[a3]);
    let payments: Vec<_> = (0..count).map(|_| story.send(&[(alice, -1), (bob, 1)])).collect();
    payments.iter().for_each(|&call| assert_eq!(story.verdict(call), Verdict::Confirmed));
    story.wait(SECOND)?;
    story.stop(&[a1, a2]);
    Ok(Loss { story, wallets: [alice, ada, bob, carol], payments })
}

#[test]
fn a_transfer_that_was_written_off_is_not_posted_again_by_a_resend() -> Ending {
    let Loss { mut story, wallets: [alice, _, bob, _], payments } = lose_payments(1)?;
    let ([a1, a2, _], payment) = (story.nodes(0), payments[0]);
    story.write_off(&[a1, a2])?;
    assert_eq!(story.repeat(payment), story.half_applied(payment));
    assert_eq!(story.look_up(payment), story.half_applied(payment));
    assert_eq!(story.balances(&[alice, bob]), [10_000, 1]);

    // The group goes on unaided, and the difference that the write-off has left stops nobody.
    assert!(story.pays(&[(alice, -5), (bob, 5)]));
    let agreed = story.count("sums_agreed");
    story.wait(SECOND * 5)?;
    assert!(story.count("sums_agreed") > agreed);
    assert_eq!((story.count("disagreements"), story.world.unsettled()), (0, None));

    // The replicas that were refilled from a copy know it too, after a power cut.
    story.stop(&story.nodes(0));
    story.start_all(&[]);
    story.wait(SECOND * 15)?;
    assert_eq!(story.repeat(payment), story.half_applied(payment));
    Ok(())
}

#[test]
fn the_search_for_lost_transfers_outlives_both_leaders() -> Ending {
    let Loss { mut story, wallets: [alice, _, bob, _], payments } = lose_payments(3_000)?;
    let ([a1, a2, a3], [b1, ..]) = (story.nodes(0), story.nodes(1));
    story.begin_write_off(&[a1, a2], "half_applied_legs")?;
    assert!(story.count("half_applied_legs") < 3_000);
    story.stop(&[a3, b1]);
    story.wait(SECOND * 2)?;
    story.write_off(&[a1, a2])?;
    story.wait(SECOND * 10)?;
    assert_eq!((story.status(0).half_applied, story.world.unsettled()), (3_000, None));
    for &payment in payments.iter().step_by(97) {
        assert_eq!(story.repeat(payment), story.half_applied(payment));
    }
    assert_eq!(story.balances(&[alice, bob]), [10_000, 3_000]);
    Ok(())
}

#[test]
fn the_search_for_lost_transfers_waits_for_the_archive_that_has_their_legs() -> Ending {
    let mut story = Story::begin_within(Limits { unsaved_bytes: 2_000, ..Limits::default() }, 1)?;
    story.world.turn_on_archive(Default::default(), MOMENT, MOMENT);
    let Loss { mut story, payments, .. } = lose_payments_in(story, 1_000)?;
    let [a1, a2, _] = story.nodes(0);
    story.world.fail_archive(ArchiveFault::Down, SECOND * 1_000);
    story.begin_write_off(&[a1, a2], "write_offs")?;
    story.wait(SECOND * 10)?;
    assert!(story.status(0).reconciling.is_some());
    story.world.fail_archive(ArchiveFault::Lying, SECOND * 1_000);
    story.write_off(&[a1, a2])?;
    story.wait(SECOND * 10)?;
    assert_eq!((story.status(0).half_applied, story.world.unsettled()), (1_000, None));
    assert_eq!(story.repeat(payments[0]), story.half_applied(payments[0]));
    Ok(())
}

#[test]
#[should_panic(expected = "it stays read-only")]
fn known_bug_a_write_off_beside_lost_objects_leaves_its_group_read_only() {
    let limits = Limits { unsaved_bytes: 2_000, ..Limits::default() };
    let mut story = Story::begin_within(limits, 1).unwrap();
    story.world.turn_on_archive(Default::default(), MOMENT, MOMENT);
    let Loss { mut story, .. } = lose_payments_in(story, 1_000).unwrap();
    let [a1, a2, _] = story.nodes(0);
    for name in story.world.archived_objects().iter().filter(|it| it.starts_with("1/")) {
        story.world.lose_object(name);
    }
    story.begin_write_off(&[a1, a2], "write_offs").unwrap();
    story.wait(SECOND * 60).unwrap();
    assert!(story.status(0).reconciling.is_none(), "it stays read-only");
}

#[test]
fn two_groups_that_fell_behind_at_different_times_each_find_their_own_lost_transfers() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], payees, [carol]) =
        (story.open(0, [10_000]), story.open(1, [0; 3]), story.open(2, [10_000]));
    let ([a1, a2, a3], [c1, c2, c3]) = (story.nodes(0), story.nodes(2));
    for behind in [a3, c3] {
        story.wait(SECOND)?;
        story.stop(&[behind]);
        let legs = |turn: usize| [([alice, carol][turn % 2], -1), (payees[turn % 3], 1)];
        let payments: Vec<_> = (0..2_400).map(|turn| story.send(&legs(turn))).collect();
        payments.iter().for_each(|&call| assert_eq!(story.verdict(call), Verdict::Confirmed));
    }
    story.wait(SECOND)?;
    story.stop(&[a1, a2, c1, c2]);
    story.write_off(&[a1, a2, c1, c2])?;
    assert_eq!([0, 2].map(|group| story.status(group).half_applied), [2_400, 1_200]);
    assert_eq!(story.world.unsettled(), None);
    Ok(())
}

#[test]
fn a_group_that_was_written_off_is_read_only_until_every_other_has_answered() -> Ending {
    let Loss { mut story, wallets: [alice, ada, bob, carol], payments } = lose_payments(1)?;
    let ([a1, a2, _], payment) = (story.nodes(0), payments[0]);
    story.begin_write_off(&[a1, a2], "write_offs")?;
    story.stop(&story.nodes(1));
    story.wait(SECOND * 10)?;
    assert_eq!(story.status(0).reconciling.map(|it| (it.first, it.groups)), Some((1, 1)));
    assert_eq!(story.balances(&[alice]), [10_000]);
    assert!(!story.pays(&[(alice, -1), (ada, 1)]));
    assert!(matches!(story.look_up(payment), Reply::Failed(Failure::Refused(_))));

    // The operator may end that wait, but not for transfers that have a leg in the silent group.
    story.resume(0)?;
    assert!(story.pays(&[(alice, -1), (carol, 1)]));
    assert!(matches!(story.look_up(payment), Reply::Failed(Failure::Refused(_))));
    story.start_all(&[]);
    let resends: Vec<_> = (0..100)
        .map(|_| {
            story.wait(MOMENT * 20).unwrap();
            story.ask(2, story.world.calls()[payment].request.clone())
        })
        .collect();
    for resend in resends {
        assert!(matches!(story.reply(resend), Reply::Failed(_)));
    }
    assert_eq!(story.repeat(payment), story.half_applied(payment));
    assert_eq!(story.balances(&[bob]), [1]);
    Ok(())
}

/// Bob's group still has the payment, so the owner's could be rebuilt from it.
#[test]
#[should_panic(expected = "money is not conserved")]
fn known_bug_a_written_off_group_serves_without_the_legs_that_others_still_know() {
    let Loss { mut story, wallets: [alice, _, bob, _], .. } = lose_payments(1).unwrap();
    let [lost @ .., _] = story.nodes(0);
    story.write_off(&lost).unwrap();
    let total: i64 = story.balances(&[alice, bob]).iter().sum();
    assert_eq!(total, 10_000, "money is not conserved");
}

/// Bob's group pays so many thousand wallets of its own during the loss.
fn pays_soon_after_a_write_off(thousands: usize) -> Result<bool, Violation> {
    let Loss { mut story, wallets: [alice, ada, bob, _], .. } = lose_payments(1)?;
    let (sharding, [lost @ .., _]) = (story.world.topology().sharding, story.nodes(0));
    let mut others = (1 << 20..).filter(|&it| sharding.group_of(it) == 1);
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 1, overdraft_limit: 0 };
    for _ in 0..thousands {
        let wallets = Vec::from_iter(others.by_ref().take(999));
        let legs = Vec::from_iter(wallets.iter().map(|&it| (it, -1)).chain([(bob, 999)]));
        let opening = story.ask(1, Request::Open { terms, wallets });
        story.reply(opening);
        assert!(story.pays(&legs));
    }
    story.begin_write_off(&lost, "write_offs")?;
    story.wait(SECOND * 3)?;
    let payment = story.send(&[(alice, -1), (ada, 1)]);
    story.wait(MOMENT * 100)?;
    Ok(matches!(story.world.calls()[payment].reply(), Some(Reply::Transfer(_))))
}

#[test]
#[should_panic(expected = "it is still read-only")]
fn known_bug_a_group_is_read_only_for_as_long_as_its_peers_read_their_changed_wallets() {
    assert!(pays_soon_after_a_write_off(1).unwrap());
    assert!(pays_soon_after_a_write_off(300).unwrap(), "it is still read-only");
}

#[test]
#[should_panic(expected = "the group is read-only")]
fn known_bug_a_written_off_group_takes_no_transfer_while_an_unrelated_one_is_down() {
    let mut story = Story::begin(1).unwrap();
    let ([payer, payee], [_, lost @ ..]) = (story.open(0, [100, 0]), story.nodes(0));
    story.stop(&lost);
    story.begin_write_off(&lost, "write_offs").unwrap();
    story.stop(&story.nodes(1)[..2]);
    story.wait(SECOND * 30).unwrap();
    assert_eq!(story.balances(&[payer]), [100]);
    assert!(story.pays(&[(payer, -1), (payee, 1)]), "the group is read-only");
}

#[test]
fn a_lost_transfer_is_half_applied_although_its_id_was_used_again_meanwhile() -> Ending {
    let Loss { mut story, wallets: [alice, ada, bob, _], payments } = lose_payments(1)?;
    let ([a1, a2, _], payment) = (story.nodes(0), payments[0]);
    story.begin_write_off(&[a1, a2], "write_offs")?;
    story.stop(&story.nodes(1));
    story.wait(SECOND * 10)?;
    story.resume(0)?;
    let Request::Transfer(mut other) = story.world.calls()[payment].request.clone() else {
        unreachable!("it is a payment")
    };
    other.legs.iter_mut().filter(|it| it.wallet == bob).for_each(|it| it.wallet = ada);
    let other = story.ask(2, Request::Transfer(other));
    assert_eq!(story.verdict(other), Verdict::Confirmed);
    story.start_all(&[]);
    story.wait(SECOND * 15)?;
    assert_eq!(story.repeat(payment), story.half_applied(payment));
    assert_eq!(story.balances(&[alice, ada, bob]), [9_999, 1, 1]);
    Ok(())
}

#[test]
fn a_transfer_that_was_written_off_with_all_its_legs_is_posted_once_by_a_resend() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob]) = (story.open(0, [100]), story.open(1, [0]));
    let ([a1, a2, a3], [b1, b2, b3]) = (story.nodes(0), story.nodes(1));
    story.wait(SECOND)?;
    story.stop(&[a3, b3]);
    let payment = story.send(&[(alice, -9), (bob, 9)]);
    assert_eq!(story.verdict(payment), Verdict::Confirmed);
    story.stop(&[a1, a2, b1, b2]);
    story.write_off(&[a1, a2, b1, b2])?;
    assert_eq!(story.look_up(payment), Reply::Lookup(Found::Nothing));
    assert!(
        matches!(story.repeat(payment), Reply::Transfer(it) if it.verdict == Verdict::Confirmed)
    );
    assert_eq!(story.balances(&[alice, bob]), [91, 9]);
    Ok(())
}

#[test]
fn a_transfer_whose_participant_was_written_off_is_half_applied_and_stops_nobody() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob], [b1, b2, b3]) = (story.open(0, [100]), story.open(1, [0]), story.nodes(1));
    story.wait(SECOND)?;
    story.stop(&[b3]);
    let payment = story.send(&[(alice, -9), (bob, 9)]);
    story.wait(SECOND * 3)?;
    story.stop(&[b1, b2]);
    story.write_off(&[b1, b2])?;
    assert_eq!(story.repeat(payment), story.half_applied(payment));
    assert_eq!(story.look_up(payment), story.half_applied(payment));
    assert!(story.pays(&[(alice, -1), (bob, 1)]));
    story.wait(SECOND * 5)?;
    assert_eq!(story.balances(&[alice, bob]), [90, 1]);
    assert_eq!((story.count("disagreements"), story.world.unsettled()), (0, None));
    Ok(())
}

#[test]
fn a_transfer_that_only_a_participant_has_lost_is_not_called_confirmed() {
    let mut story = Story::begin(1).unwrap();
    let ([alice], [bob], [b1, b2, b3]) = (story.open(0, [100]), story.open(1, [0]), story.nodes(1));
    story.wait(SECOND).unwrap();
    story.stop(&[b3]);
    let payment = story.send(&[(alice, -9), (bob, 9)]);
    story.wait(SECOND * 3).unwrap();
    story.stop(&[b1, b2]);
    story.write_off(&[b1, b2]).unwrap();
    let is_confirmed = story.repeat(payment) == story.reply(payment);
    assert!(!is_confirmed || story.balances(&[bob]) == [9], "a confirmed transfer lacks a leg");
}

/// A sole voter with a learner skips terms as it starts, as a write-off does.
#[test]
fn a_sole_voters_restart_during_a_move_is_not_taken_for_a_write_off() {
    let mut story = Story::begin_as(Shape { replicas: 1, ..Shape::default() }, 1).unwrap();
    let [alice, ada] = story.open(0, [100, 0]);
    let leaders @ [node, unrelated, _] = [0, 1, 2].map(|it| story.world.leader_of(it).unwrap());
    let next = story.world.node_ids().find(|it| !leaders.contains(it)).unwrap();
    story.world.inject(Fault::Pin { group: 0, node: next });
    while story.status(0).learners.is_empty() {
        story.wait(Span::from_micros(20)).unwrap();
    }
    story.world.inject(Fault::SlowDisk { node: next, length: SECOND });
    story.wait(MOMENT * 20).unwrap();
    story.world.inject(Fault::Kill { node, loss: meridian_sim::Loss::Unsynced, length: MOMENT });
    story.stop(&[unrelated]);
    story.wait(SECOND * 30).unwrap();
    assert!(story.status(0).reconciling.is_none(), "the restart is taken for a loss");
    assert!(story.pays(&[(alice, -1), (ada, 1)]));
}

#[test]
fn owners_learn_exactly_which_of_their_transfers_a_participant_has_lost() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob], [carol]) =
        (story.open(0, [10_000]), story.open(1, [0]), story.open(2, [10_000]));
    let ([a1, ..], [b1, b2, b3]) = (story.nodes(0), story.nodes(1));
    let pairs = [(alice, bob), (alice, carol), (carol, bob), (alice, bob)];
    for behind in [&[][..], &[b3]] {
        story.stop(behind);
        let legs = pairs.iter().cycle().take(2_400).map(|&(from, to)| [(from, -1), (to, 1)]);
        let payments = Vec::from_iter(legs.map(|legs| story.send(&legs)));
        payments.iter().for_each(|&call| assert_eq!(story.verdict(call), Verdict::Confirmed));
        story.wait(MOMENT * 4)?;
    }
    story.stop(&[b1, b2]);
    story.begin_write_off(&[b1, b2], "write_offs")?;
    while story.status(0).half_applied == 0 {
        assert!(story.world.unsettled().is_some());
        story.wait(MOMENT)?;
    }
    assert!(story.status(0).half_applied < 1_200);
    story.stop(&[a1]);
    story.wait(SECOND * 2)?;
    story.write_off(&[b1, b2])?;
    assert_eq!([0, 1, 2].map(|group| story.status(group).half_applied), [1_200, 0, 600]);
    assert_eq!(story.world.unsettled(), None);
    Ok(())
}

/// The owner's survivor has the transfers, and was down when the payee's group named them.
#[test]
fn transfers_stay_half_applied_after_a_write_off_of_their_owners_group_too() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob]) = (story.open(0, [10_000]), story.open(1, [0]));
    let ([a1, a2, a3], [b1, b2, b3]) = (story.nodes(0), story.nodes(1));
    story.wait(SECOND)?;
    story.stop(&[b3]);
    let payments = Vec::from_iter((0..1_500).map(|_| story.send(&[(alice, -1), (bob, 1)])));
    story.wait(SECOND * 2)?;
    story.stop(&[a3]);
    let wholly_lost = story.send(&[(alice, -7), (bob, 7)]);
    assert_eq!(story.verdict(wholly_lost), Verdict::Confirmed);
    story.stop(&[b1, b2]);
    story.start_all(&[b1, b2]);
    story.world.inject(Fault::Pause { node: a3, length: SECOND * 23 });
    story.write_off(&[b1, b2])?;
    assert_eq!(story.status(0).half_applied, 1_501);
    story.stop(&[a1, a2, a3]);
    story.write_off(&[a1, a2])?;
    assert_eq!((story.status(0).half_applied, story.world.unsettled()), (1_500, None));
    assert_eq!(story.repeat(payments[0]), story.half_applied(payments[0]));
    assert!(matches!(story.repeat(wholly_lost), Reply::Transfer(_)));
    assert_eq!(story.balances(&[bob]), [7]);
    Ok(())
}

/// A leader is cut off, and logs a decline that it cannot commit. Its successor confirms the resend, and both
/// followers are then lost. Returns the payer and the payee, and that resend.
fn confirm_behind_a_decline(story: &mut Story) -> Result<([WalletId; 2], CallId), Violation> {
    let ([payer, friend], [payee]) = (story.open(0, [0, 100]), story.open(1, [0]));
    let [leader, lost @ ..] = story.nodes(0);
    story.mute(leader, &lost);
    let first = story.send(&[(payer, -7), (payee, 7)]);
    story.wait(MOMENT * 20)?;
    story.stop(&[leader]);
    story.wait(SECOND * 3)?;
    assert!(story.pays(&[(friend, -7), (payer, 7)]));
    let second = story.ask(0, story.world.calls()[first].request.clone());
    assert_eq!(story.verdict(second), Verdict::Confirmed);
    story.wait(SECOND)?;
    story.stop(&lost);
    Ok(([payer, payee], second))
}

/// "Declined" would invite a new id, which pays twice.
#[test]
fn a_deposed_leaders_decline_does_not_hide_that_the_transfer_was_paid() -> Ending {
    let mut story = Story::begin(1)?;
    let (wallets, paid) = confirm_behind_a_decline(&mut story)?;
    story.write_off(&story.nodes(0)[1..])?;
    assert_eq!(story.balances(&wallets), [0, 7]);
    let half_applied = story.half_applied(paid);
    assert_eq!([story.repeat(paid), story.look_up(paid)], [half_applied.clone(), half_applied]);
    Ok(())
}

#[test]
fn a_deposed_leaders_decline_is_not_told_before_the_payees_group_has_answered() -> Ending {
    let mut story = Story::begin(1)?;
    let (_, paid) = confirm_behind_a_decline(&mut story)?;
    story.begin_write_off(&story.nodes(0)[1..], "write_offs")?;
    story.stop(&story.nodes(1));
    story.wait(SECOND * 10)?;
    assert!(story.status(0).reconciling.is_some());
    for reply in [story.repeat(paid), story.look_up(paid)] {
        assert!(
            matches!(reply, Reply::Failed(Failure::Refused(_) | Failure::Unknown)),
            "{reply:?}"
        );
    }
    story.start_all(&[]);
    story.wait(SECOND * 10)?;
    assert_eq!(story.repeat(paid), story.half_applied(paid));
    Ok(())
}

/// A consumer of the feed would take "declined" for leave to pay again.
#[test]
fn a_deposed_leaders_decline_of_a_paid_transfer_is_never_in_the_feed() -> Ending {
    let mut story = Story::begin(1)?;
    let ([payer, payee], paid) = confirm_behind_a_decline(&mut story)?;
    let [survivor, lost @ ..] = story.nodes(0);
    let (at, after) = (story.world.now(), Position::end_of(Timestamp::ZERO));
    let page = |at| Request::Scan { group: 0, at, scan: Scan::Feed { after }, limit: 100 };
    let decided = |reply: Reply| {
        let Reply::Page(page) = reply else { return None };
        let Rows::Feed(rows) = page.rows else { panic!("{page:?}") };
        let all = rows.events.iter().filter(|it| matches!(it.kind, feed::Kind::Decided { .. }));
        Some(Vec::from_iter(all.map(|it| it.position.identity)))
    };
    story.begin_write_off(&lost, "write_offs")?;
    story.stop(&story.nodes(1));
    let mut calls = vec![];
    for _ in 0..400 {
        calls.extend(story.world.ask(Endpoint { node: survivor, lane: 0 }, page(at)));
        story.wait(MOMENT * 4)?;
    }
    for call in calls {
        assert!(decided(story.reply(call)).is_none_or(|it| it.is_empty()), "it is declined");
    }
    story.start_all(&[]);
    story.wait(SECOND * 15)?;
    assert_eq!(story.repeat(paid), story.half_applied(paid));
    let later = story.send(&[(payer, -1), (payee, 1)]);
    assert_ne!(story.verdict(later), Verdict::Confirmed);
    let whole = story.ask(0, page(story.world.now()));
    assert_eq!(decided(story.reply(whole)), Some(vec![story.identity(later)]));
    Ok(())
}

#[test]
fn a_decline_from_before_all_that_was_lost_does_not_wait_for_the_payees_group() -> Ending {
    let mut story = Story::begin(1)?;
    let ([payer, friend], [payee]) = (story.open(0, [5, 0]), story.open(1, [0]));
    let declined = story.send(&[(payer, -7), (payee, 7)]);
    assert_ne!(story.verdict(declined), Verdict::Confirmed);
    let (at, after) = (story.world.now(), Position::end_of(Timestamp::ZERO));
    story.wait(SECOND)?;
    assert!(story.pays(&[(payer, -1), (friend, 1)]));
    story.wait(SECOND)?;
    let [survivor, lost @ ..] = story.nodes(0);
    story.stop(&lost);
    story.begin_write_off(&lost, "write_offs")?;
    story.stop(&story.nodes(1));
    story.wait(SECOND * 10)?;
    assert!(story.status(0).reconciling.is_some());
    let page = Request::Scan { group: 0, at, scan: Scan::Feed { after }, limit: 100 };
    let call = story.world.ask(Endpoint { node: survivor, lane: 0 }, page).unwrap();
    let reply = story.reply(call);
    let Reply::Page(page) = reply else { panic!("{reply:?}") };
    let Rows::Feed(rows) = page.rows else { panic!("{page:?}") };
    assert_eq!(rows.events.last().unwrap().position.identity, story.identity(declined));
    Ok(())
}
