//! All of a group's disks are put back from copies. Nothing in that group shows it, but the others know more.

use meridian_model::{Endpoint, Failure, GroupId, Reply, Verdict, WalletId};
use meridian_sim::{CallId, Cut, Fault, Loss, Violation};
use meridian_time::Span;

use crate::story::{Ending, SECOND, Story};

fn back_up(story: &mut Story, group: GroupId) -> Ending {
    story.wait(SECOND * 3)?;
    let nodes = story.nodes(group as usize);
    nodes.into_iter().for_each(|node| story.world.inject(Fault::BackUp { node }));
    Ok(())
}

fn restore(story: &mut Story, group: GroupId) -> Ending {
    put_back(story, group)?;
    story.wait(SECOND * 15)
}

fn put_back(story: &mut Story, group: GroupId) -> Ending {
    story.wait(SECOND * 3)?;
    let nodes = story.nodes(group as usize);
    story.stop(&nodes);
    story.world.has_rewound_majority = true;
    for node in nodes {
        story.world.inject(Fault::Start { node, loss: Loss::SinceBackup });
    }
    Ok(())
}

/// Group 0 goes down as soon as group 1 has prepared its transfer.
fn leave_a_prepare_open(story: &mut Story, legs: &[(WalletId, i64)]) -> Ending {
    story.send(legs);
    while story.status(1).open_prepares == 0 {
        story.wait(Span::from_micros(20))?;
    }
    story.stop(&story.nodes(0));
    Ok(())
}

fn peers(story: &Story) -> [Option<GroupId>; 3] {
    [0, 1, 2].map(|group| story.status(group).disagreement.map(|it| it.peer))
}

#[test]
fn groups_that_disagree_stop_until_they_are_resumed_and_no_resend_pays_twice() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice, ada], [bob, ben]) = (story.open(0, [100, 0]), story.open(1, [0, 0]));
    let [carol, cid] = story.open(2, [100, 0]);
    back_up(&mut story, 0)?;
    let payment = story.send(&[(alice, -9), (bob, 9)]);
    assert_eq!(story.verdict(payment), Verdict::Confirmed);
    restore(&mut story, 0)?;

    assert_eq!(peers(&story), [Some(1), Some(0), None]);
    assert_eq!(story.balances(&[alice, bob]), [100, 9]);
    assert!(!story.pays(&[(alice, -1), (ada, 1)]) && !story.pays(&[(bob, -1), (ben, 1)]));
    assert!(!story.pays(&[(carol, -1), (bob, 1)]) && story.pays(&[(carol, -1), (cid, 1)]));
    assert!(matches!(story.look_up(payment), Reply::Failed(Failure::Refused(_))));

    // It is in their logs, so a restart does not end it.
    restart(&mut story, 1)?;
    story.resume(0)?;
    assert_eq!(peers(&story), [None, Some(0), None]);
    story.resume(1)?;
    assert_eq!(story.repeat(payment), story.half_applied(payment));
    assert!(story.pays(&[(alice, -1), (bob, 1)]));
    story.wait(SECOND * 10)?;
    assert_eq!((peers(&story), story.world.unsettled()), ([None; 3], None));
    assert_eq!(story.balances(&[alice, bob]), [99, 10]);
    Ok(())
}

#[test]
fn groups_that_were_resumed_notice_the_next_loss() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob]) = (story.open(0, [100]), story.open(1, [0]));
    for _ in 0..2 {
        back_up(&mut story, 1)?;
        assert!(story.pays(&[(alice, -9), (bob, 9)]));
        restore(&mut story, 1)?;
        assert_eq!(peers(&story), [Some(1), Some(0), None]);
        [0, 1].into_iter().try_for_each(|group| story.resume(group))?;
        assert_eq!(peers(&story), [None; 3]);
    }
    Ok(())
}

/// Group 1 restarts, or is put back to before two payments, while group 0 waits for a write-off that keeps both.
/// Bob is in group 1, and gets `change` from each.
fn put_back_beside_a_write_off(
    change: i64,
    is_put_back: bool,
) -> Result<(Story, CallId), Violation> {
    let mut story = Story::begin(1)?;
    let ([alice], [bob]) = (story.open(0, [100]), story.open(1, [100]));
    back_up(&mut story, 1)?;
    assert!(story.pays(&[(alice, -change), (bob, change)]));
    story.wait(SECOND * 3)?;
    let payment = story.send(&[(alice, -change), (bob, change)]);
    assert_eq!(story.verdict(payment), Verdict::Confirmed);
    story.wait(SECOND * 5)?;
    let [lost @ .., _] = story.nodes(0);
    story.stop(&lost);
    match is_put_back {
        true => put_back(&mut story, 1)?,
        false => {
            let nodes = story.nodes(1);
            story.stop(&nodes);
            for node in nodes {
                story.world.inject(Fault::Start { node, loss: Loss::Unsynced });
            }
        }
    }
    story.write_off(&lost)?;
    story.wait(SECOND * 15)?;
    let paid = if is_put_back { 0 } else { 2 * change };
    assert_eq!(story.balances(&[alice, bob]), [100 - 2 * change, 100 + paid]);
    Ok((story, payment))
}

#[test]
fn a_write_off_does_not_hide_that_another_group_was_put_back() -> Ending {
    for change in [9, -9] {
        let (story, _) = put_back_beside_a_write_off(change, false)?;
        assert_eq!((peers(&story), story.world.unsettled()), ([None; 3], None));
        let (mut story, payment) = put_back_beside_a_write_off(change, true)?;
        assert_eq!(peers(&story), [None, Some(0), None], "the loss goes unnoticed");
        story.resume(1)?;
        assert_eq!(story.repeat(payment), story.half_applied(payment));
        story.wait(SECOND * 10)?;
        assert_eq!((peers(&story), story.world.unsettled()), ([None; 3], None));
    }
    Ok(())
}

/// A power cut, after which the group has a new term.
fn restart(story: &mut Story, group: usize) -> Ending {
    story.stop(&story.nodes(group));
    story.start_all(&[]);
    story.wait(SECOND * 15)
}

#[test]
fn a_resumed_group_does_not_name_a_new_attempt_as_it_did_a_lost_one() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob]) = (story.open(0, [100]), story.open(1, [0]));
    back_up(&mut story, 0)?;
    restart(&mut story, 0)?;
    assert!(story.pays(&[(alice, -9), (bob, 9)]));
    let lost_term = story.status(0).term;
    restore(&mut story, 0)?;
    assert_eq!(story.status(0).term, lost_term);
    [0, 1].into_iter().try_for_each(|group| story.resume(group))?;
    assert!(story.pays(&[(alice, -1), (bob, 1)]));
    assert_eq!(story.balances(&[alice, bob]), [99, 10]);
    Ok(())
}

#[test]
fn a_group_that_is_asked_about_a_term_that_it_has_lost_stops() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob]) = (story.open(0, [100]), story.open(1, [0]));
    back_up(&mut story, 0)?;
    (0..4).try_for_each(|_| restart(&mut story, 0))?;
    leave_a_prepare_open(&mut story, &[(alice, -9), (bob, 9)])?;
    restore(&mut story, 0)?;
    assert_eq!((peers(&story), story.status(1).open_prepares), ([Some(1), None, None], 1));
    story.resume(0)?;
    story.wait(SECOND * 5)?;
    assert!(story.pays(&[(alice, -1), (bob, 1)]));
    story.wait(SECOND)?;
    assert_eq!((story.balances(&[alice, bob]), story.world.unsettled()), (vec![99, 1], None));
    Ok(())
}

#[test]
fn groups_are_compared_again_after_a_write_off() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob], [a1, a2, a3]) = (story.open(0, [100]), story.open(1, [0]), story.nodes(0));
    story.stop(&[a3]);
    assert!(story.pays(&[(alice, -9), (bob, 9)]));
    story.stop(&[a1, a2]);
    story.write_off(&[a1, a2])?;
    back_up(&mut story, 1)?;
    assert!(story.pays(&[(alice, -9), (bob, 9)]));
    assert_eq!(peers(&story), [None; 3]);
    restore(&mut story, 1)?;
    assert_eq!(peers(&story), [Some(1), Some(0), None]);
    Ok(())
}

#[test]
fn a_silent_group_and_its_open_prepares_stop_no_other_group() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob, ben], [carol]) =
        (story.open(0, [100]), story.open(1, [0, 100]), story.open(2, [0]));
    leave_a_prepare_open(&mut story, &[(alice, -9), (bob, 9)])?;
    for _ in 0..20 {
        assert!(story.pays(&[(ben, -1), (carol, 1)]));
        story.wait(SECOND)?;
    }
    assert_eq!(story.status(1).open_prepares, 1);
    story.start_all(&[]);
    story.wait(SECOND * 15)?;
    assert_eq!((peers(&story), story.world.unsettled()), ([None; 3], None));
    Ok(())
}

#[test]
fn groups_that_have_agreed_log_only_the_time_while_they_are_idle() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob]) = (story.open(0, [100]), story.open(1, [0]));
    assert!(story.pays(&[(alice, -9), (bob, 9)]));
    story.wait(SECOND * 5)?;
    let work = |story: &Story| {
        ([0, 1, 2].map(|it| story.status(it).last_index), story.count("sums_agreed"))
    };
    let ([first, second, empty], agreed) = work(&story);
    story.wait(SECOND * 100)?;
    assert_eq!(work(&story), ([first + 10, second + 10, empty], agreed));
    Ok(())
}

#[test]
fn a_resend_before_a_restored_groups_first_comparison_is_not_paid_again() {
    let mut story = Story::begin(1).unwrap();
    let ([alice], [bob]) = (story.open(0, [100]), story.open(1, [0]));
    back_up(&mut story, 0).unwrap();
    let payment = story.send(&[(alice, -9), (bob, 9)]);
    assert_eq!(story.verdict(payment), Verdict::Confirmed);
    put_back(&mut story, 0).unwrap();
    for _ in 0..3_000 {
        story.ask(2, story.world.calls()[payment].request.clone());
        story.wait(Span::from_millis(5)).unwrap();
    }
    assert_eq!(story.balances(&[bob]), [9], "the resend was paid");
}

/// No sums can be compared meanwhile, and the leader that followed the restore is long gone.
#[test]
fn a_resend_is_not_paid_again_by_a_group_that_was_down_when_its_owner_was_restored() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice, ada], [bob]) = (story.open(0, [100, 0]), story.open(1, [0]));
    back_up(&mut story, 0)?;
    let payment = story.send(&[(alice, -9), (bob, 9)]);
    assert_eq!(story.verdict(payment), Verdict::Confirmed);
    put_back(&mut story, 0)?;
    story.stop(&story.nodes(1)[..2]);
    story.wait(SECOND * 15)?;
    assert!(story.pays(&[(alice, -1), (ada, 1)]));
    story.stop(&[story.world.leader_of(0).unwrap()]);
    story.wait(SECOND * 5)?;
    story.start_all(&[]);
    for _ in 0..3_000 {
        story.ask(2, story.world.calls()[payment].request.clone());
        story.wait(Span::from_millis(5))?;
    }
    assert_eq!((story.balances(&[bob]), peers(&story)[0]), (vec![9], Some(1)));
    Ok(())
}

/// Its open Prepare holds back the payee's safe time, so the other two cannot compare their sums.
#[test]
fn a_restarted_group_pays_another_beside_a_third_that_has_stopped() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob], [carol]) =
        (story.open(0, [100]), story.open(1, [0]), story.open(2, [100]));
    story.stop(&story.nodes(0)[1..]);
    story.send(&[(alice, -9), (bob, 9)]);
    story.wait(SECOND * 5)?;
    assert!(story.pays(&[(carol, -1), (bob, 1)]));
    story.stop(&story.nodes(2));
    for node in story.nodes(2) {
        story.world.inject(Fault::Start { node, loss: Loss::Unsynced });
    }
    story.wait(SECOND * 15)?;
    assert_eq!(story.status(1).open_prepares, 1);
    assert!(story.pays(&[(carol, -1), (bob, 1)]));
    Ok(())
}

#[test]
fn a_resend_is_not_paid_again_by_a_voter_that_ran_on_while_the_others_were_restored() -> Ending {
    for place in 0..3 {
        let mut story = Story::begin(1)?;
        let ([alice], [bob]) = (story.open(0, [100]), story.open(1, [0]));
        let (nodes, [front, ..]) = (story.nodes(0), story.nodes(1));
        let [third, restored @ ..] = [0, 1, 2].map(|it| nodes[(place + it) % 3]);
        back_up(&mut story, 0)?;
        assert!(story.pays(&[(alice, -1), (bob, 1)]));
        story.wait(SECOND)?;
        let rest = Vec::from_iter(story.world.node_ids().filter(|&it| it != third));
        for (from, to) in [(vec![third], rest.clone()), (rest, vec![third])] {
            let cut = Cut { from, to, delays: false };
            story.world.inject(Fault::Cut { cut, length: SECOND * 8 });
        }
        story.wait(SECOND * 3)?;
        let payment = story.send_by(front, &[(alice, -9), (bob, 9)]);
        assert_eq!(story.verdict(payment), Verdict::Confirmed);
        story.wait(SECOND)?;
        story.stop(&restored);
        story.world.has_rewound_majority = true;
        for node in restored {
            story.world.inject(Fault::Start { node, loss: Loss::SinceBackup });
        }
        for _ in 0..2_000 {
            story.ask(2, story.world.calls()[payment].request.clone());
            story.wait(Span::from_millis(5))?;
        }
        assert_eq!((story.balances(&[bob]), peers(&story)[0]), (vec![10], Some(1)), "{place}");
    }
    Ok(())
}

/// The resend waits in its sockets, so it begins that before it hears of the restarts.
#[test]
fn a_resend_is_not_paid_again_by_a_leader_that_was_paused_while_the_others_were_restored() -> Ending
{
    for seed in 1..=4 {
        let mut story = Story::begin(seed)?;
        let ([alice], [bob]) = (story.open(0, [100]), story.open(1, [0]));
        let ([paused, restored @ ..], [front, ..]) = (story.nodes(0), story.nodes(1));
        assert!(story.pays(&[(alice, -1), (bob, 1)]));
        back_up(&mut story, 0)?;
        let wakes = story.world.now() + SECOND * 8;
        story.world.inject(Fault::Pause { node: paused, length: SECOND * 8 });
        let cut = Cut { from: restored.to_vec(), to: vec![paused], delays: false };
        story.world.inject(Fault::Cut { cut, length: SECOND * 7 });
        story.wait(SECOND * 3)?;
        let payment = story.send_by(front, &[(alice, -9), (bob, 9)]);
        assert_eq!(story.verdict(payment), Verdict::Confirmed);
        story.wait(SECOND)?;
        story.stop(&restored);
        story.wait(wakes - story.world.now() - Span::from_millis(5))?;
        story.world.has_rewound_majority = true;
        for turn in 0..2_000 {
            let request = story.world.calls()[payment].request.clone();
            story.world.ask(Endpoint { node: paused, lane: 0 }, request);
            story.wait(Span::from_millis(5))?;
            for node in restored.into_iter().filter(|_| turn == 20) {
                story.world.inject(Fault::Start { node, loss: Loss::SinceBackup });
            }
        }
        assert_eq!((story.balances(&[bob]), peers(&story)[0]), (vec![10], Some(1)), "{seed}");
    }
    Ok(())
}

/// To every node this is a power cut at the moment of the copy.
#[test]
#[should_panic(expected = "a confirmed transfer is gone")]
fn known_bug_a_group_whose_disks_are_put_back_tells_old_balances() {
    let mut story = Story::begin(1).unwrap();
    let [alice, ada] = story.open(0, [100, 0]);
    back_up(&mut story, 0).unwrap();
    assert!(story.pays(&[(alice, -9), (ada, 9)]));
    restore(&mut story, 0).unwrap();
    let has_stopped = peers(&story)[0].is_some();
    assert!(has_stopped || story.balances(&[ada]) == [9], "a confirmed transfer is gone");
}
