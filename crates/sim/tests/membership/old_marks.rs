//! A release on another machine waits for a mark to expire, so a wrong counter must not keep one alive.

use meridian_engine::Role;
use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Options, Shape, Violation};
use meridian_time::Span;

use crate::story::*;

/// Whether a node proves its disk beside a dead one after so long `down`. Its counter has `lost` some
/// of that time, and may make up for it `after` the start.
fn is_proved_after(
    (down, lost): (Span, Span),
    after: impl Fn(&mut Story, NodeId) -> Ending,
) -> Result<bool, Violation> {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [node, dead, _] = story.nodes();
    // Drift would end the proof by itself.
    story.then(Fault::Wander { node, ppb: 0 });
    story.stop(dead);
    story.wait(secs(3))?;
    story.then(Fault::Kill { node, loss: Loss::Unsynced, length: Span::MAX });
    story.then(Fault::Jump { node, by: lost * -1 });
    story.wait(down)?;
    story.start(node);
    after(&mut story, node)?;
    story.wait(secs(10))?;
    Ok(story.replica(node).unwrap().role != Role::Recovering)
}

#[test]
fn a_counter_that_is_set_forward_just_after_a_start_does_not_keep_a_mark_alive() {
    for (down, is_proved) in [(secs(480), true), (secs(600), false)] {
        let jump = |story: &mut Story, node| {
            story.then(Fault::Jump { node, by: secs(200) });
            Ok(())
        };
        assert_eq!(is_proved_after((down, secs(200)), jump), Ok(is_proved));
    }
}

/// The node hears no masters while its counter makes up what it has `lost`, with no gap.
fn run_fast(story: &mut Story, node: NodeId, lost: Span) -> Ending {
    let (each, mut left) = (Span::from_millis(50), lost);
    story.then(Fault::SlowTime { node, lag: LONG, length: lost });
    while left > Span::ZERO {
        story.then(Fault::Jump { node, by: each.min(left) });
        story.wait(each.min(left))?;
        left = left - each;
    }
    Ok(())
}

/// The start's first poll has left by then, and is answered.
#[test]
fn a_mark_does_not_expire_once_a_process_has_heard_the_time() {
    let wait = |story: &mut Story, node| {
        story.then(Fault::SlowTime { node, lag: LONG, length: secs(400) });
        story.wait(secs(400))
    };
    assert_eq!(is_proved_after((secs(400), Span::ZERO), wait), Ok(true));
}

/// The second run reads the same counter and the same times as the one in the next test.
#[test]
fn a_start_that_waits_for_the_time_keeps_its_proof_for_just_the_life_of_its_mark() {
    for (down, is_proved) in [(secs(90), true), (secs(400), false)] {
        let start_deaf = |story: &mut Story, node| {
            story.then(Fault::Kill { node, loss: Loss::Unsynced, length: Span::MAX });
            story.then(Fault::SlowTime { node, lag: LONG, length: secs(400) });
            story.start(node);
            story.wait(secs(400))
        };
        assert_eq!(is_proved_after((down, Span::ZERO), start_deaf), Ok(is_proved));
    }
}

#[test]
fn a_counter_that_runs_fast_after_a_start_does_not_keep_a_mark_alive() {
    let make_up = |story: &mut Story, node| run_fast(story, node, secs(200));
    assert_eq!(is_proved_after((secs(600), secs(200)), make_up), Ok(false));
}

/// It sees two steps that cancel, and the referees then find its counter like theirs.
#[test]
fn nor_if_the_start_has_heard_the_time_first() {
    let make_up = |story: &mut Story, node| {
        story.then(Fault::SlowTime { node, lag: LONG, length: secs(1) });
        story.wait(secs(1))?;
        run_fast(story, node, secs(200))
    };
    assert_eq!(is_proved_after((secs(600), secs(200)), make_up), Ok(false));
}

/// A start without a mark plays the new machine. The old one stands still meanwhile, as in a snapshot.
#[test]
fn the_machine_that_a_released_folder_has_left_loses_no_transfer() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [peer, node, laggard] = story.nodes();
    story.then(Fault::Wander { node, ppb: 0 });
    story.wait(secs(3))?;
    story.part(&[laggard], &[peer, node]);
    story.then(Fault::BackUp { node });
    let left_at = story.world.now();
    story.restart(node, Loss::Unsynced);
    story.wait(secs(560))?;
    story.then(Fault::Release { node, group: 0 });
    story.wait(secs(3))?;
    assert!(story.pay(peer, 2, secs(2))?);
    story.stop(peer);
    story.stop(node);

    // To put the memory back takes a moment too.
    let lost = story.world.now() - left_at + Span::from_millis(150);
    story.then(Fault::RestoreMemory { node });
    story.then(Fault::Start { node, loss: Loss::SinceBackup });
    story.part(&[laggard], &[node]);
    run_fast(&mut story, node, lost)?;
    story.wait(secs(3))?;
    story.then(Fault::Mend);
    story.wait(secs(15))?;
    story.read(laggard);
    story.wait(secs(1))?;
    story.start(peer);
    story.end(&[])
}

#[test]
fn a_start_that_hears_no_time_rejoins_again_when_its_mark_expires() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [leader, node, dead] = story.nodes();
    story.then(Fault::Wander { node, ppb: 0 });
    story.wait(secs(3))?;
    story.then(Fault::Kill { node, loss: Loss::Unsynced, length: Span::MAX });
    story.wait(secs(480))?;
    story.then(Fault::SlowTime { node, lag: LONG, length: secs(40) });
    story.start(node);
    let has_rejoined = |story: &Story| story.replica(node).unwrap().role == Role::Follower;
    assert!(story.wait_until(secs(10), has_rejoined)?);
    assert!(story.wait_until(secs(25), |it| !has_rejoined(it))?);
    assert!(story.wait_until(secs(2), has_rejoined)?);
    story.stop(dead);
    story.wait(secs(30))?;
    assert!(story.pay(leader, 2, secs(2))?, "{:?}", story.world.unsettled());
    story.start(dead);
    story.end(&[])
}

/// Under stock servers any long absence would keep two from backing each other, so an old one must be forgotten.
#[test]
fn long_absences_that_are_over_do_not_stop_later_restarts_beside_a_dead_node() -> Ending {
    for stock_masters in [false, true] {
        let shape = Shape { nodes: 3, groups: 1, stock_masters, ..Shape::default() };
        let mut story = Story::begin_in(shape, Options::default())?;
        let [dead, second, third] = story.nodes();
        story.wait(secs(3))?;
        story.stop(dead);
        let long = [(&[second][..], secs(60)), (&[third], secs(60))];
        let brief = [(&[second][..], secs(1)), (&[third], secs(1)), (&[second, third], secs(1))];
        for (nodes, length) in long.into_iter().chain(brief) {
            story.wait(secs(5))?;
            for &node in nodes {
                story.then(Fault::Kill { node, loss: Loss::Unsynced, length });
            }
            story.wait(length + secs(2))?;
            assert!(story.world.leader_of(0).is_some(), "{stock_masters} {nodes:?} {length:?}");
        }
        story.start(dead);
        story.end(&[])?;
    }
    Ok(())
}

/// Beside a dead voter a process restarts at once, and hears no master for `silence`. Its clock gets a second for its
/// pause, and the group the 2 s that are promised.
fn restarted_in_a_silence(stock_masters: bool, silence: Span) -> Result<Story, Violation> {
    let shape = Shape { nodes: 3, groups: 1, stock_masters, ..Shape::default() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [_, node, dead] = story.nodes();
    // Drift would end the proof by itself.
    story.then(Fault::Wander { node, ppb: 0 });
    story.stop(dead);
    story.wait(secs(3))?;
    story.then(Fault::Kill { node, loss: Loss::Unsynced, length: Span::MAX });
    story.then(Fault::SlowTime { node, lag: LONG, length: silence });
    story.start(node);
    story.wait(silence + secs(3))?;
    Ok(story)
}

#[test]
#[should_panic(expected = "the group waits for the dead voter")]
fn known_bug_a_restart_that_hears_no_master_for_long_waits_for_a_dead_voter() {
    let story = restarted_in_a_silence(false, secs(510)).unwrap();
    assert!(story.world.leader_of(0).is_some(), "the group waits for the dead voter");
}

#[test]
fn a_release_or_that_voter_ends_the_wait_and_a_shorter_silence_needs_neither() -> Ending {
    for stock_masters in [false, true] {
        assert!(restarted_in_a_silence(stock_masters, secs(490))?.world.leader_of(0).is_some());
        for is_released in [true, false] {
            let mut story = restarted_in_a_silence(stock_masters, secs(510))?;
            let [peer, node, dead] = story.nodes();
            story.wait(secs(10))?;
            assert_eq!(story.replica(node).unwrap().waiting_for, [dead]);
            match is_released {
                true => story.then(Fault::Release { node, group: 0 }),
                false => story.start(dead),
            }
            story.wait(secs(3))?;
            assert!(story.pay(peer, 2, secs(2))?, "{stock_masters} {is_released}");
            story.start(dead);
            story.end(&[])?;
        }
    }
    Ok(())
}

/// Under stock servers and beside a dead voter, a process has been `down` while its counter and its peer's drifted apart.
fn restarted_after_drift(down: Span) -> Result<Story, Violation> {
    let shape = Shape { nodes: 3, groups: 1, stock_masters: true, ..Shape::default() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [peer, node, dead] = story.nodes();
    story.then(Fault::Wander { node, ppb: 200_000 });
    story.then(Fault::Wander { node: peer, ppb: -200_000 });
    story.stop(dead);
    story.wait(secs(3))?;
    story.then(Fault::Kill { node, loss: Loss::Unsynced, length: down });
    story.wait(down + secs(3))?;
    Ok(story)
}

#[test]
#[should_panic(expected = "the group waits for the dead voter")]
fn known_bug_a_restart_after_minutes_of_drift_waits_for_a_dead_voter() {
    let story = restarted_after_drift(secs(300)).unwrap();
    assert!(story.world.leader_of(0).is_some(), "the group waits for the dead voter");
}

#[test]
fn a_release_ends_that_wait_too_and_less_drift_needs_none() -> Ending {
    assert!(restarted_after_drift(secs(240))?.world.leader_of(0).is_some());
    let mut story = restarted_after_drift(secs(300))?;
    let [peer, node, dead] = story.nodes();
    story.wait(secs(10))?;
    assert_eq!(story.replica(node).unwrap().waiting_for, [dead]);
    story.then(Fault::Release { node, group: 0 });
    story.wait(secs(3))?;
    assert!(story.pay(peer, 2, secs(2))?);
    story.start(dead);
    story.end(&[])
}

/// Beside a dead voter a node freezes for under 100 ms. Its counter then runs slow and its referees' run fast, each by `ppb`.
fn after_a_short_freeze(millis: i64, ppb: i64) -> Result<Story, Violation> {
    let shape = Shape { nodes: 4, groups: 1, stock_masters: true, ..Shape::default() };
    let mut story = Story::begin_in(shape, Options::default())?;
    let [peer, frozen, dead] = story.nodes();
    for node in story.world.node_ids() {
        story.then(Fault::Wander { node, ppb: if node == frozen { -ppb } else { ppb } });
    }
    assert!(story.pay_from(peer, (3, 1), secs(2))?);
    story.stop(dead);
    story.wait(secs(3))?;
    story.then(Fault::Freeze { node: frozen, length: Span::from_millis(millis) });
    story.wait(secs(10))?;
    assert!(story.world.leader_of(0).is_some(), "the freeze alone is too long");
    story.wait(secs(120)).map(|()| story)
}

#[test]
#[should_panic(expected = "the group waits for the dead voter")]
fn known_bug_a_short_freeze_and_some_drift_wait_for_a_dead_voter() {
    let story = after_a_short_freeze(90, 200_000).unwrap();
    assert!(story.world.leader_of(0).is_some(), "the group waits for the dead voter");
}

#[test]
fn a_release_or_that_voter_ends_the_wait_after_a_short_freeze() -> Ending {
    for is_released in [true, false] {
        let mut story = after_a_short_freeze(90, 200_000)?;
        let [peer, node, dead] = story.nodes();
        assert_eq!(story.replica(node).unwrap().waiting_for, [dead]);
        match is_released {
            true => story.then(Fault::Release { node, group: 0 }),
            false => story.start(dead),
        }
        story.wait(secs(3))?;
        assert!(story.pay(peer, 2, secs(2))?, "{is_released}");
        story.start(dead);
        story.end(&[])?;
    }
    Ok(())
}

/// The leads are renewed as soon as drift could explain the loss. The second does not reach 100 ms before that.
#[test]
fn a_short_freeze_costs_no_proof_unless_the_rest_is_soon_made_up() -> Ending {
    for (millis, ppb) in [(90, 0), (72, 200_000)] {
        let story = after_a_short_freeze(millis, ppb)?;
        assert!(story.world.leader_of(0).is_some(), "{millis} ms, {ppb} ppb");
    }
    Ok(())
}
