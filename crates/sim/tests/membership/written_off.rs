//! Nodes that were dead when they were written off may be started again, with their data and their marks.

use meridian_engine::{Role, Safeguard};
use meridian_model::NodeId;
use meridian_sim::{Check, Cut, Fault, Loss, Moment, Options, Shape, Step, Violation, World};
use meridian_time::Span;

use crate::story::*;

fn assert_no_second_group(story: &Story, nodes: &[NodeId]) {
    let serves = |&node: &NodeId| story.serves_an_old_generation(node);
    assert!(!nodes.iter().any(serves), "the written-off have formed a second group");
}

#[derive(Clone, Copy, PartialEq)]
enum Survivor {
    InReach,
    CutOff,
    /// It is down, and the masters have lost their disks, so they fence nobody.
    Forgotten,
}

fn written_off_and_started(options: Options, survivor_is: Survivor) -> Ending {
    let mut story = Story::begin(3, 3, options)?;
    let [survivor, second, third] = story.nodes();
    let gone = [second, third];
    story.kill_all(&gone);
    story.wait(secs(7))?;
    assert!(story.write_off(&gone)?);
    let new = gone.map(|node| story.replace(node));
    story.wait(secs(15))?;
    assert!(story.pay(survivor, 2, secs(1))?);

    let rest = [survivor, new[0], new[1]];
    match survivor_is {
        Survivor::InReach => {}
        Survivor::CutOff => story.part(&gone, &rest),
        Survivor::Forgotten => {
            story.kill_all(&rest);
            (0..5).for_each(|master| story.then(Fault::WipeMaster { region: 0, master }));
        }
    }
    gone.into_iter().for_each(|node| story.start(node));
    story.wait(secs(10))?;
    story.pay(second, 3, secs(2))?;
    story.read(second);
    story.wait(secs(1))?;
    rest.into_iter().for_each(|node| story.start(node));
    story.end(&[])
}

#[test]
fn written_off_nodes_that_prove_their_disks_form_no_second_group() -> Ending {
    let unbacked =
        without(Safeguard::Backers, |it| written_off_and_started(it, Survivor::Forgotten));
    assert!(unbacked.is_some());
    [Survivor::InReach, Survivor::CutOff, Survivor::Forgotten]
        .into_iter()
        .try_for_each(|it| written_off_and_started(Options::default(), it))
}

/// The survivor has installed its log, and is yet to stand. Its report must not let them rejoin, even after a reboot.
#[test]
fn written_off_nodes_form_no_second_group_before_the_survivor_is_elected() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [survivor, second, third] = story.nodes();
    let gone = [second, third];
    gone.into_iter().for_each(|node| story.stop(node));
    story.wait(secs(7))?;
    assert!(story.write_off(&gone)?);
    // Its timers stand still, and it goes on answering.
    story.then(Fault::Stall { node: survivor, length: secs(1) });
    gone.into_iter().for_each(|node| story.start(node));
    story.wait(Span::from_millis(500))?;
    assert_eq!(story.replica(survivor).unwrap().leader, None);
    assert_no_second_group(&story, &gone);
    story.part(&[survivor], &gone);
    story.wait(secs(5))?;
    assert_no_second_group(&story, &gone);
    story.end(&gone)
}

/// One's node is still wanted, and the other's has been replaced.
#[test]
fn written_off_nodes_with_longer_logs_quarantine_them_and_are_refilled() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [first, second, survivor] = story.nodes();
    let gone = [first, second];
    story.part(&[survivor], &gone);
    assert!(story.pay(first, 2, secs(1))?);
    story.kill_all(&gone);
    story.then(Fault::Mend);
    story.wait(secs(7))?;
    assert!(story.write_off(&gone)?);
    story.replace(second);
    story.wait(secs(2))?;
    gone.into_iter().for_each(|node| story.start(node));
    assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
    assert_eq!(story.world.coverage()["replicas_damaged"], 2);
    assert!(story.pay(first, 3, secs(1))?, "the money that was given up can be paid again");
    Ok(())
}

/// The word was true when it was said. The survivor hears them, and they do not hear its polls.
#[test]
fn a_write_off_is_refused_once_the_survivor_has_heard_of_their_start() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [survivor, second, third] = story.nodes();
    let gone = [second, third];
    story.kill_all(&gone);
    story.wait(secs(7))?;
    story.then(Fault::LateCommands { node: survivor, length: secs(5), is_repeated: false });
    story.begin_write_off(&gone);
    gone.into_iter().for_each(|node| story.start(node));
    let is_free = |story: &Story, node| story.replica(node).unwrap().role != Role::Recovering;
    assert!(story.wait_until(secs(2), |it| is_free(it, second) && is_free(it, third))?);
    story.part(&[survivor], &gone);
    story.wait(secs(8))?;
    assert_eq!(story.installs(), 0);
    assert!(story.pay(second, 2, secs(2))?);
    story.end(&[])
}

#[test]
fn brief_restarts_around_a_write_off_do_not_hide_it() -> Ending {
    let troubles: [fn(NodeId, Span) -> Fault; 4] = [
        |node, length| Fault::Pause { node, length },
        |node, length| Fault::Freeze { node, length },
        |node, length| Fault::SlowTime { node, lag: LONG, length },
        |node, length| Fault::SlowDisk { node, length },
    ];
    for trouble in troubles {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [survivor, gone @ ..] = story.nodes::<3>();
        story.part(&[survivor], &gone);
        story.part(&gone[..1], &gone[1..]);
        for down in [BRIEFLY, secs(6), BRIEFLY, BRIEFLY] {
            story.kill_all(&gone);
            story.wait(down)?;
            assert!(down == BRIEFLY || story.write_off(&gone)?);
            gone.into_iter().for_each(|node| story.start(node));
            story.wait(Span::from_millis(500))?;
            gone.into_iter().for_each(|node| story.then(trouble(node, secs(3))));
            story.wait(secs(4))?;
        }
        story.then(Fault::Mend);
        stay_held(story, survivor, gone)?;
    }
    Ok(())
}

/// They reach only each other, and are released in vain.
fn stay_held(mut story: Story, survivor: NodeId, gone: [NodeId; 2]) -> Ending {
    story.part(&[survivor], &gone);
    story.wait(secs(10))?;
    gone.into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
    story.wait(secs(3))?;
    assert!(gone.iter().all(|&it| story.replica(it).unwrap().role == Role::Recovering));
    story.end(&[])
}

/// One counter stands still for all but a second of the time that the two are down, and then catches up.
#[test]
fn written_off_nodes_do_not_back_each_other_whatever_their_counters_say() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [survivor, gone @ ..] = story.nodes::<3>();
    story.kill_all(&gone);
    story.then(Fault::Stall { node: gone[0], length: secs(10) });
    story.wait(secs(11))?;
    assert!(story.write_off(&gone)?);
    story.part(&[survivor], &gone);
    gone.into_iter().for_each(|node| story.start(node));
    story.then(Fault::Jump { node: gone[0], by: secs(10) });
    stay_held(story, survivor, gone)
}

/// To the two, a third that is down looks just like one that has written them off and is cut off.
#[test]
fn two_voters_that_were_down_together_wait_for_the_third_or_for_its_write_off() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [absent, second, third] = story.nodes();
    assert!(story.pay(absent, 2, secs(1))?);
    story.stop(absent);
    for down in [BRIEFLY, secs(6)] {
        story.kill_all(&[second, third]);
        story.wait(down)?;
        [second, third].into_iter().for_each(|node| story.start(node));
        story.wait(secs(10))?;
        assert_eq!(story.replica(second).unwrap().waiting_for, [absent]);
    }
    assert!(story.write_off(&[absent])?);
    assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
    story.start(absent);
    story.end(&[])
}

/// One voter missed a move, and the leader's disk is lost. The only copy of a transfer is on the new voter, whose
/// process restarts just after the first one's. Neither has rejoined, so neither backs the other.
#[test]
fn a_voter_that_missed_a_move_and_a_restarted_newcomer_keep_a_transfer_by_a_write_off() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [leader, replaced, late] = story.nodes();
    story.kill_all(&[late]);
    let newcomer = story.replace(replaced);
    assert!(story.wait_until(secs(30), |it| {
        it.replica(replaced).is_none_or(|it| !it.voters.contains(&replaced))
    })?);
    assert!(story.pay(leader, 2, secs(2))?);
    let lost = [leader, replaced];
    lost.into_iter().for_each(|node| story.stop(node));
    story.kill_all(&[newcomer]);
    story.start(late);
    story.wait(secs(7))?;
    assert!(!story.write_off(&lost)?, "it has passed over the silent newcomer");
    story.start(newcomer);
    story.wait(secs(10))?;
    assert_eq!(story.world.leader_of(0), None);
    assert!(story.write_off(&lost)?);
    story.replace(leader);
    story.wait(secs(30))?;
    assert!(story.world.leader_of(0).is_some());
    assert!(!story.pay(newcomer, 3, secs(2))?, "the money is paid twice");
    story.end(&lost)
}

/// Each is backed by the other, however long it was down.
#[test]
fn two_voters_that_were_down_in_turn_go_on_without_the_third() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [absent, second, third] = story.nodes();
    story.stop(absent);
    for (node, down) in [(second, secs(10)), (third, BRIEFLY), (second, secs(600))] {
        story.kill_all(&[node]);
        story.wait(down)?;
        story.start(node);
        story.wait(secs(10))?;
        assert!(story.world.leader_of(0).is_some());
    }
    assert!(story.pay(second, 2, secs(1))?);
    story.start(absent);
    story.end(&[])
}

/// Two of three voters are left, but one missed the transfer and the other has forgotten it.
#[test]
fn a_write_off_that_leaves_most_voters_does_not_pass_over_a_learner() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [lost, forgetful, replaced] = story.nodes();
    story.then(Fault::BackUp { node: forgetful });
    story.stop(replaced);
    assert!(story.pay(lost, 2, secs(1))?);
    let learner = story.replace(replaced);
    assert!(story.wait_for(learner, Step::Fetches { from: lost }, secs(10))?);
    // Its promotion cannot be committed now.
    story.stop(forgetful);
    story.mute(&[learner], &[lost]);
    story.wait(secs(1))?;
    assert!(story.replica(learner).is_some_and(|it| it.wallets == 3 && it.learners == [learner]));

    story.then(Fault::Crash { node: lost, loss: Loss::Everything, length: Span::MAX });
    story.then(Fault::Start { node: forgetful, loss: Loss::SinceBackup });
    story.start(replaced);
    story.wait(secs(8))?;
    assert!(story.write_off(&[lost])?);
    assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
    assert!(!story.pay(learner, 3, secs(1))?, "the money is spent");
    story.replace(lost);
    story.end(&[lost])
}

/// The voter that is left restarts before it has the learner's log, and must stay frozen.
#[test]
fn a_frozen_voter_that_restarts_does_not_back_the_lost() -> Ending {
    [false, true].into_iter().try_for_each(restart_a_frozen_voter_beside_the_lost)
}

/// If it reaches the learner, those two may go on as the new generation.
fn restart_a_frozen_voter_beside_the_lost(reaches_learner: bool) -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [first, second, voter] = story.nodes();
    let gone = [first, second];
    story.part(&[voter], &gone);
    let learner = story.replace(voter);
    assert!(story.wait_for(learner, Step::Fetches { from: first }, secs(10))?);
    // Its promotion cannot be committed now.
    story.kill_all(&[second]);
    story.mute(&[learner], &[first]);
    story.wait(secs(1))?;
    story.kill_all(&[first]);
    story.then(Fault::Mend);
    story.wait(secs(8))?;
    assert!(story.write_off(&gone)?);

    story.part(&[learner], &gone);
    if !reaches_learner {
        story.part(&[learner], &[voter]);
    }
    story.kill_all(&[voter]);
    [voter, first, second].into_iter().for_each(|node| story.start(node));
    let is_led = |story: &Story| story.world.leader_of(0).is_some();
    let is_misled = |it: &Story| {
        it.world.leader_of(0).is_some_and(|it| it != learner || !reaches_learner)
            || gone.iter().any(|&node| it.serves_an_old_generation(node))
    };
    assert!(!story.wait_until(secs(10), is_misled)?, "the old generation has gone on");
    story.then(Fault::Mend);
    assert!(story.wait_until(secs(10), is_led)?);
    story.wait(secs(5))?;
    assert!(story.pay(first, 2, secs(2))?);
    assert!(!story.pay(learner, 3, secs(2))?, "the money is paid twice");
    story.end(&[])
}

/// The survivor installs its log, and is cut off. The two then see just what they would if it were merely down.
fn written_off_and_cut_off() -> Result<(Story, NodeId, [NodeId; 2]), Violation> {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [survivor, second, third] = story.nodes();
    let gone = [second, third];
    assert!(story.pay(survivor, 2, secs(1))?);
    story.wait(secs(1))?;
    story.kill_all(&gone);
    story.wait(secs(7))?;
    assert!(story.write_off(&gone)?);
    story.wait(secs(3))?;
    story.part(&[survivor], &gone);
    gone.into_iter().for_each(|node| story.start(node));
    story.wait(secs(10))?;
    Ok((story, survivor, gone))
}

#[test]
fn a_release_does_not_let_the_written_off_form_a_second_group() -> Ending {
    let (mut story, _, gone) = written_off_and_cut_off()?;
    gone.into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
    story.wait(secs(5))?;
    assert!(gone.iter().all(|&it| !story.replica(it).unwrap().ruling.unwrap().has_acted));
    story.end(&[])
}

/// One's machine stands still while they are written off, and the sources step back by as much. So by its mark
/// it was down only for a moment.
#[test]
fn released_written_off_nodes_form_no_second_group_when_a_step_back_hides_a_freeze() -> Ending {
    for (stock_masters, have_masters_rebooted) in [(false, false), (false, true), (true, false)] {
        let shape = Shape { groups: 1, stock_masters, ..Shape::default() };
        let mut story = Story::begin_in(shape, Options::default())?;
        let [survivor, frozen, third] = story.nodes();
        let (gone, killed_at) = ([frozen, third], story.world.now());
        story.kill_all(&gone);
        story.wait(secs(7))?;
        assert!(story.write_off(&gone)?);
        story.part(&gone, &[survivor]);
        let lost = killed_at - story.world.now();
        story.then(Fault::Jump { node: frozen, by: lost });
        story.then(Fault::StepSources { offset: lost, within: Span::ZERO });
        if have_masters_rebooted {
            story.reboot_masters(0..5);
        }
        gone.into_iter().for_each(|node| story.start(node));
        story.wait(secs(10))?;
        gone.into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
        story.wait(secs(5))?;
        let has_acted = |it| story.replica(it).unwrap().ruling.unwrap().has_acted;
        assert!(!gone.into_iter().any(has_acted), "{stock_masters} {have_masters_rebooted}");
    }
    Ok(())
}

/// Its own log says that the two count for nothing, so it would lead alone, and its mark may prove its disk.
#[test]
fn a_survivor_that_is_written_off_in_turn_does_not_go_on_when_it_is_started() -> Ending {
    for has_rebooted in [true, false] {
        let (mut story, survivor, _) = written_off_and_cut_off()?;
        if has_rebooted {
            story.stop(survivor)
        } else {
            story.kill_all(&[survivor])
        }
        story.wait(secs(6))?;
        assert!(story.write_off(&[survivor])?);
        assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
        story.then(Fault::Mend);
        story.start(survivor);
        story.wait(secs(10))?;
        assert_no_second_group(&story, &[survivor]);
        story.restart(survivor, Loss::Everything);
        story.end(&[])?;
    }
    Ok(())
}

/// It is a majority by itself. The move is called off, so its file wants it just where it is.
#[test]
fn a_sole_voter_is_not_released_while_its_learner_may_have_gone_on() -> Ending {
    let mut story = Story::begin(4, 1, Options::default())?;
    let [sole] = story.nodes();
    let handover_target = (sole + 1) % 4;
    story.then(Fault::Pin { group: 0, node: handover_target });
    assert!(story.wait_for(sole, Step::Promotes(handover_target), secs(30))?);
    story.stop(sole);
    story.then(Fault::Pin { group: 0, node: sole });
    story.wait(secs(8))?;
    assert!(story.write_off(&[sole])?);
    assert!(story.pay(handover_target, 2, secs(5))?);

    story.part(&[sole], &[handover_target]);
    story.start(sole);
    story.wait(secs(10))?;
    story.then(Fault::Release { node: sole, group: 0 });
    story.wait(secs(5))?;
    assert_no_second_group(&story, &[sole]);
    assert_eq!(story.replica(sole).unwrap().waiting_for, [handover_target]);
    story.then(Fault::Mend);
    story.wait(secs(10))?;
    assert!(!story.pay(sole, 3, secs(2))?, "the money was spent twice");
    story.end(&[])
}

fn silence_the_masters(story: &mut Story, length: Span) {
    (0..5).for_each(|master| story.then(Fault::Master { region: 0, master, fault: None, length }));
}

/// Their clocks have refused for a while, so they go by their last reading.
#[test]
fn a_write_off_without_a_clock_takes_a_higher_term_than_an_earlier_one() -> Ending {
    let (mut story, survivor, gone) = written_off_and_cut_off()?;
    let first = story.replica(survivor).unwrap().term;
    story.stop(survivor);
    silence_the_masters(&mut story, secs(100));
    story.wait(secs(90))?;
    assert!(story.write_off(&[survivor])?);
    assert!(gone.iter().all(|&it| story.replica(it).unwrap().term > first));
    Ok(())
}

/// The survivor is written off in turn after the sources have stepped, and the two confirm a transfer.
fn written_off_in_turn(
    step: Span,
    led_for: Span,
) -> Result<(Story, NodeId, [NodeId; 2]), Violation> {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [survivor, second, third] = story.nodes();
    let gone = [second, third];
    story.kill_all(&gone);
    story.wait(secs(7))?;
    assert!(story.write_off(&gone)?);
    assert!(story.wait_for(survivor, Step::Elected, secs(3))?);
    story.wait(led_for)?;
    let first = story.replica(survivor).unwrap().term;
    story.stop(survivor);
    story.then(Fault::StepSources { offset: step, within: Span::ZERO });
    gone.into_iter().for_each(|node| story.start(node));
    story.wait(secs(10))?;
    assert!(story.write_off(&[survivor])?);
    assert!(story.replica(second).unwrap().term > first);
    story.wait(secs(5))?;
    story.then(Fault::StepSources { offset: Span::ZERO, within: Span::ZERO });
    story.wait(secs(90))?;
    assert!(story.pay(second, 2, secs(5))?);
    // Each is an entry, so that their log is the longer.
    for to in 4..12 {
        story.pay(second, to, secs(1))?;
    }
    Ok((story, survivor, gone))
}

/// The survivor must not lead, and the two must keep their copies, whichever of them restart beside it.
fn meets_those_that_went_on(step: Span, led_for: Span, restarts: usize) -> Ending {
    let (story, survivor, gone) = written_off_in_turn(step, led_for)?;
    meet(story, survivor, gone, restarts)
}

fn meet(mut story: Story, survivor: NodeId, gone: [NodeId; 2], restarts: usize) -> Ending {
    story.start(survivor);
    gone[..restarts].iter().for_each(|&node| story.restart(node, Loss::Unsynced));
    story.wait(secs(15))?;
    assert_no_second_group(&story, &[survivor]);
    for node in gone {
        assert_eq!(story.replica(node).map(|it| it.wallets), Some(3), "it has given up its copy");
    }
    // Its folder is emptied. A voter that has restarted may then need a write-off again.
    story.restart(survivor, Loss::Everything);
    story.wait(secs(15))?;
    if story.world.leader_of(0).is_none() {
        assert!(story.write_off(&[survivor])?);
        story.wait(secs(15))?;
    }
    assert!(!story.pay(survivor, 3, secs(2))?, "the money was spent twice");
    story.end(&[])
}

#[test]
fn a_step_back_between_two_write_offs_does_not_let_the_first_survivor_lead() -> Ending {
    (0..=2).try_for_each(|restarts| meets_those_that_went_on(secs(-30), secs(3), restarts))
}

/// Its log ends in the higher term, and does not yet say that anyone was written off.
#[test]
fn a_survivor_that_went_down_during_its_write_off_does_not_lead_after_a_second_write_off() -> Ending
{
    let led_for = Span::from_millis(1);
    (0..=2).try_for_each(|restarts| meets_those_that_went_on(secs(-30), led_for, restarts))
}

/// Its log says that they were removed, and is the only one with a change of members.
#[test]
fn serving_replicas_do_not_give_way_to_a_survivor_that_they_wrote_off() -> Ending {
    (1..=2).try_for_each(|restarts| meets_those_that_went_on(Span::ZERO, secs(3), restarts))
}

/// The group has since left every node that the survivor wrote off, by changes from a lower term than its own.
#[test]
fn the_first_survivor_does_not_lead_beside_replicas_that_it_has_never_heard_of() -> Ending {
    let (mut story, survivor, gone) = written_off_in_turn(secs(-30), secs(3))?;
    let mut handover_targets = vec![];
    for node in [survivor, gone[0], gone[1]] {
        handover_targets.push(story.replace(node));
        story.wait(secs(20))?;
    }
    assert!(gone.iter().all(|&it| story.replica(it).is_none()));
    story.start(survivor);
    story.wait(secs(15))?;
    assert_no_second_group(&story, &[survivor]);
    handover_targets.into_iter().for_each(|node| story.restart(node, Loss::Unsynced));
    story.wait(secs(15))?;
    assert_no_second_group(&story, &[survivor]);
    story.stop(survivor);
    story.end(&[survivor])
}

/// An earlier write-off has left the terms above the time, since the sources have stepped back. So two
/// more that know nothing of each other skip from the same term.
fn two_skips_from_one_term(
    seed: u64,
    options: Options,
    lead: impl Fn(&mut Story, NodeId) -> Ending,
) -> Result<(Story, NodeId, [NodeId; 2]), Violation> {
    let mut story =
        Story::open(World::new(Shape { groups: 1, ..Shape::default() }, seed, options))?;
    let [survivor, gone @ ..] = story.nodes::<3>();
    story.kill_all(&gone);
    story.wait(secs(7))?;
    assert!(story.write_off(&gone)?);
    story.wait(secs(3))?;
    gone.into_iter().for_each(|node| story.restart(node, Loss::Everything));
    story.wait(secs(20))?;

    story.kill_all(&gone);
    story.then(Fault::StepSources { offset: secs(-120), within: Span::ZERO });
    story.wait(secs(10))?;
    assert!(story.write_off(&gone)?);
    assert!(story.wait_for(survivor, Step::Elected, secs(3))?);
    lead(&mut story, survivor)?;
    story.stop(survivor);
    gone.into_iter().for_each(|node| story.start(node));
    story.wait(secs(10))?;
    assert!(story.write_off(&[survivor])?);
    story.wait(secs(5))?;
    story.then(Fault::StepSources { offset: Span::ZERO, within: Span::ZERO });
    story.wait(secs(90))?;
    assert!(story.pay(gone[0], 2, secs(5))?);
    Ok((story, survivor, gone))
}

#[test]
fn a_survivor_does_not_lead_after_two_write_offs_during_one_step_back() -> Ending {
    (0..=2).try_for_each(|restarts| {
        let (story, survivor, gone) =
            two_skips_from_one_term(1, Options::default(), |it, _| it.wait(secs(3)))?;
        meet(story, survivor, gone, restarts)
    })
}

/// It has removed nobody, and nor have the two, so only the terms show that their logs have parted.
/// It drops an entry that it has not seen committed, so the safeguard is needed only once it has saved a commit.
#[test]
fn a_survivor_that_skipped_from_the_same_term_does_not_depose_those_that_went_on() {
    let tell = |has_saved_an_entry, has_saved_a_commit| {
        let lead = |story: &mut Story, survivor| {
            let first = story.replica(survivor).unwrap().last_index;
            let limit = story.world.now() + secs(1);
            while has_saved_an_entry && story.replica(survivor).unwrap().saved_index < first {
                assert!(story.world.now() < limit, "it saves no entry");
                story.wait(Span::from_micros(20))?;
            }
            if has_saved_an_entry {
                return Ok(());
            }
            story.wait(if has_saved_a_commit { secs(1) } else { Span::from_millis(2) })?;
            let replica = story.replica(survivor).unwrap();
            assert!(!has_saved_a_commit || replica.applied_index == replica.last_index);
            Ok(())
        };
        (1..=8).try_for_each(|seed| {
            let (mut story, survivor, _) = two_skips_from_one_term(seed, Options::default(), lead)?;
            story.start(survivor);
            story.wait(secs(15))?;
            if story.world.leader_of(0).is_none() {
                let what = format!("seed {seed}: the group has stopped");
                return Err(Violation { check: Check::Progress, what });
            }
            story.read(survivor);
            assert!(!story.pay(survivor, 3, secs(2))?, "the money was spent twice");
            story.restart(survivor, Loss::Everything);
            story.end(&[])
        })
    };
    assert_eq!(tell(false, false), Ok(()));
    assert_eq!(tell(true, false), Ok(()));
    assert_eq!(tell(false, true), Ok(()));
}

/// The survivor stops just after its election, and the write-off is repeated. The learner gets the first
/// entry of that, and is cut off before it hears of any commit.
#[test]
fn a_learner_that_followed_two_write_offs_has_not_parted_from_the_survivor() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [survivor, gone @ ..] = story.nodes::<3>();
    story.stop(gone[1]);
    let learner = story.replace(gone[1]);
    assert!(story.wait_for(learner, Step::Fetches { from: survivor }, secs(10))?);
    story.stop(gone[0]);
    story.mute(&[learner], &[survivor]);
    story.wait(secs(3))?;
    story.then(Fault::Mend);
    story.wait(secs(8))?;
    assert!(story.write_off(&gone)?);
    assert!(story.wait_for(survivor, Step::Elected, secs(3))?);
    story.wait(Span::from_micros(150))?;
    story.restart(survivor, Loss::Unsynced);
    story.wait(secs(8))?;

    let last_term = |it: &Story| it.replica(learner).unwrap().last_term;
    let (first, limit) = (last_term(&story), story.world.now() + secs(3));
    assert!(story.write_off(&gone)?);
    while last_term(&story) == first && story.world.now() < limit {
        story.wait(Span::from_micros(20))?;
    }
    story.part(&[survivor], &[learner]);
    story.wait(secs(2))?;
    assert!(last_term(&story) > first);
    assert_eq!(story.replica(survivor).unwrap().voters, [survivor]);

    [survivor, learner].into_iter().for_each(|node| story.restart(node, Loss::Unsynced));
    story.then(Fault::Mend);
    story.wait(secs(8))?;
    assert_eq!(
        story.replica(survivor).unwrap().waiting_for,
        gone[..1],
        "the learner counts as silent"
    );
    story.replace(gone[0]);
    story.end(&gone)
}

/// The install commits the last step of a move, so the replica that has moved never gets the new generation.
#[test]
fn a_replica_that_is_moved_away_during_a_write_off_is_dropped() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [gone @ .., moved] = story.nodes::<3>();
    let survivor = story.replace(moved);
    assert!(story.wait_for(gone[0], Step::Removes(moved), secs(10))?);
    story.mute(&gone[..1], &[gone[1], moved]);
    story.wait(Span::from_millis(20))?;
    gone.into_iter().for_each(|node| story.stop(node));
    story.restart(moved, Loss::Unsynced);
    story.then(Fault::Mend);
    story.wait(secs(8))?;
    assert!(story.write_off(&gone)?);
    assert!(story.wait_until(secs(5), |it| it.replica(survivor).unwrap().voters == [survivor])?);

    gone.into_iter().for_each(|node| story.start(node));
    story.end(&[])
}

/// A voter waits to catch up with the log of the lost leader. A learner has less than that, and more than any voter.
fn behind_a_learner_that_is_behind_the_lost() -> Result<(Story, [NodeId; 2]), Violation> {
    // The node that is left over is the leader's witness.
    let mut story = Story::begin(5, 3, Options::default())?;
    let [lost, voter, replaced] = story.nodes();
    story.part(&[replaced], &[lost, voter]);
    story.then(Fault::Retire { node: replaced });
    let learner = story.nodes::<3>().into_iter().find(|it| ![lost, voter].contains(it)).unwrap();
    assert!(story.wait_for(learner, Step::Fetches { from: lost }, secs(10))?);
    story.mute(&[lost], &[voter]);
    let last = |it: &Story, node| it.replica(node).unwrap().last_index;
    assert!(story.wait_until(secs(1), |it| last(it, learner) > last(it, voter))?);
    story.part(&[lost], &[learner]);
    story.pay(lost, 2, secs(3))?;
    story.restart(voter, Loss::Unsynced);
    assert!(last(&story, lost) > last(&story, learner));
    story.then(Fault::Mend);
    story.part(&[lost], &[learner, replaced]);
    assert!(story.wait_until(secs(5), |it| it.replica(voter).unwrap().role == Role::CatchingUp)?);
    story.stop(lost);
    story.wait(secs(10))?;
    assert_eq!(story.replica(voter).unwrap().waiting_for, [lost]);
    Ok((story, [lost, voter]))
}

#[test]
fn one_write_off_frees_a_voter_that_is_behind_a_learner() -> Ending {
    let (mut story, [lost, voter]) = behind_a_learner_that_is_behind_the_lost()?;
    assert!(story.write_off(&[lost])?);
    assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
    assert!(story.replica(voter).unwrap().waiting_for.is_empty());
    story.start(lost);
    story.end(&[])
}

/// The write-off never arrives, and its nodes return. Much later a candidate is paused, and wakes to a vote for a
/// term that has passed. It can commit nothing, so the world must not take it for a survivor with a worse copy.
#[test]
fn the_check_of_write_offs_does_not_object_to_a_deposed_leader() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [leader, second, third] = story.nodes();
    story.kill_all(&[leader, second]);
    story.wait(secs(5))?;
    story.then(Fault::LateCommands { node: third, length: LONG, is_repeated: false });
    story.begin_write_off(&[leader, second]);
    [leader, second].into_iter().for_each(|node| story.start(node));
    story.wait(secs(10))?;

    story.then(Fault::Pause { node: leader, length: Span::from_millis(400) });
    let vote = story.world.run_to(secs(5), |it| matches!(it.step, Step::Votes { .. }))?;
    let Some(Moment { node: voter, step: Step::Votes { candidate }, .. }) = vote else {
        panic!("nobody has voted");
    };
    story.then(Fault::Pause { node: candidate, length: secs(4) });
    story.mute(&[leader], &[candidate]);
    story.wait(Span::from_millis(20))?;
    let cut = Cut { from: vec![voter], to: vec![candidate], delays: false };
    story.then(Fault::Cut { cut, length: Span::from_millis(3_500) });
    story.then(Fault::Stall { node: candidate, length: Span::from_millis(50) });
    assert!(story.wait_for(candidate, Step::Elected, secs(7))?);
    assert!(story.replica(candidate).unwrap().term < story.replica(voter).unwrap().term);
    story.end(&[])
}
