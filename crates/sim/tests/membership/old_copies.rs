//! Copies of a replica that its group has left behind come to life again, and find each other.

use meridian_engine::Safeguard;
use meridian_model::NodeId;
use meridian_sim::{Check, Cut, Fault, Loss, Options};
use meridian_time::Span;

use crate::story::*;

/// Only one of the group's replicas is on an old disk. The two that answer it were replaced long
/// ago, and for each of the three the other two are every other voter.
fn replaced_replicas_return(options: Options) -> Ending {
    replaced_replicas_return_with(Files::Newest, options)
}

#[derive(PartialEq)]
enum Files {
    Newest,
    FromBeforeTheirReplacement,
}

fn replaced_replicas_return_with(files: Files, options: Options) -> Ending {
    let mut story = Story::begin(3, 3, options)?;
    let [stays, second, third] = story.nodes();
    story.then(Fault::BackUp { node: stays });
    story.then(Fault::BackUp { node: second });
    let mut newcomers = Vec::new();
    for node in [third, second] {
        story.stop(node);
        if files == Files::FromBeforeTheirReplacement {
            story.then(Fault::StaleFile { node, length: LONG });
        }
        newcomers.push(story.replace(node));
        assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
    }
    assert!(story.pay(newcomers[0], 2, secs(1))?);

    story.part(&newcomers, &[stays, second, third]);
    story.restart(stays, Loss::SinceBackup);
    story.restart(second, Loss::SinceBackup);
    story.start(third);
    story.wait(secs(6))?;
    story.read(stays);
    story.pay(stays, 3, secs(1))?;
    if files == Files::FromBeforeTheirReplacement {
        story.wait(secs(10))?;
        [second, third].into_iter().for_each(|node| story.then(Fault::CopyFile { node }));
    }
    story.end(&[])
}

/// The replaced replicas ask where the group is going before it arrives, and where it was after it
/// has left. So every node says that it has no copy.
#[test]
fn a_group_that_moves_while_replaced_replicas_look_for_it_is_found() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [stays, second, third] = story.nodes();
    let (replaced, between, last) = ([second, third], [3, 4], [5, 6]);
    (0..3).for_each(|node| story.then(Fault::BackUp { node }));
    for node in replaced {
        story.stop(node);
        story.replace(node);
        assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
    }
    assert!(story.pay(stays, 2, secs(1))?);

    story.part(&[replaced, last].concat(), &[stays, between[0], between[1]]);
    assert_eq!(between.map(|node| story.replace(node)), last);
    replaced.into_iter().for_each(|node| story.restart(node, Loss::SinceBackup));
    story.wait(secs(6))?;

    story.then(Fault::Mend);
    story.part(&replaced, &[&[stays][..], &between, &last].concat());
    assert!(story.wait_until(secs(30), |it| between.iter().all(|&n| it.replica(n).is_none()))?);

    story.then(Fault::Mend);
    story.part(&last, &[stays, second, third]);
    story.restart(stays, Loss::SinceBackup);
    story.wait(secs(6))?;
    story.read(second);
    story.pay(second, 3, secs(1))?;
    story.end(&[])
}

/// Their files send the replaced replicas to nodes that the group has since left. Those know better.
#[test]
fn a_node_whose_file_has_the_group_elsewhere_does_not_end_the_search() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let replace = |story: &mut Story, node| {
        story.replace(node);
        story.wait_until(secs(30), |it| it.world.unsettled().is_none()).map(|done| assert!(done))
    };
    let founders = [0, 1, 2];
    founders.into_iter().for_each(|node| story.then(Fault::BackUp { node }));
    for node in [2, 1] {
        story.stop(node);
        replace(&mut story, node)?;
    }
    story.stop(0);
    founders.into_iter().for_each(|node| story.then(Fault::StaleFile { node, length: LONG }));
    [0, 3, 4].into_iter().try_for_each(|node| replace(&mut story, node))?;
    assert!(story.pay(5, 2, secs(1))?);

    founders.into_iter().for_each(|node| story.restart(node, Loss::SinceBackup));
    story.wait(secs(6))?;
    story.read(0);
    story.pay(0, 3, secs(1))?;
    story.wait(secs(10))?;
    founders.into_iter().for_each(|node| story.then(Fault::CopyFile { node }));
    story.end(&[])
}

/// One voter missed the move, and the other two have forgotten it. The newcomer answers last.
#[test]
fn a_start_gives_the_node_that_its_group_may_have_moved_to_time_to_answer() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [stays, replaced, absent] = story.nodes();
    story.then(Fault::BackUp { node: stays });
    story.then(Fault::BackUp { node: replaced });
    story.stop(absent);
    let newcomer = story.replace(replaced);
    story.wait(secs(15))?;
    assert!(story.pay(stays, 2, secs(1))?);

    story.part(&[newcomer], &[stays, replaced, absent]);
    story.restart(stays, Loss::SinceBackup);
    story.restart(replaced, Loss::SinceBackup);
    story.start(absent);
    story.wait(secs(3))?;
    story.end(&[])
}

/// The frozen process never restarted, so nothing tells it that it may have missed something.
fn a_frozen_node_wakes_beside_its_twin(options: Options) -> Ending {
    let mut story = Story::begin(3, 3, options)?;
    let [_, frozen, _] = story.nodes();
    story.then(Fault::Twin { node: frozen, loss: Loss::Unsynced });
    wake_beside_the_twin(story)
}

fn wake_beside_the_twin(mut story: Story) -> Ending {
    let [leader, frozen, other] = story.nodes();
    assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);

    // Only the leader and the twin have this transfer, and both then fall silent.
    story.part(&[other], &[leader, frozen]);
    assert!(story.pay(leader, 2, secs(1))?);
    story.then(Fault::Mend);
    story.part(&[leader], &[frozen, other]);
    story.then(Fault::SwapTwins { node: frozen });
    story.wait(secs(5))?;
    story.read(other);
    story.pay(other, 3, secs(1))?;

    // The operator finds the two, and keeps the restored one.
    story.then(Fault::SwapTwins { node: frozen });
    story.then(Fault::KillTwin { node: frozen });
    story.end(&[])
}

/// The group has its three voters again, but one of them is down and has missed the whole move.
fn a_replica_is_replaced_while_another_is_down(options: Options) -> Ending {
    let mut story = Story::begin(3, 3, options)?;
    let [leader, replaced, down] = story.nodes();
    story.stop(down);
    assert!(story.pay(leader, 2, secs(1))?);
    story.replace(replaced);
    story.wait(secs(15))?;
    story.start(down);
    story.end(&[])
}

#[test]
fn a_replaced_copy_is_kept_until_its_group_is_whole() -> Ending {
    a_replica_is_replaced_while_another_is_down(Options::default())
}

#[test]
fn without_keeping_copies_a_sound_one_is_erased_too_soon() {
    let story = a_replica_is_replaced_while_another_is_down;
    assert_eq!(without(Safeguard::KeepCopies, story), Some(Check::Erasure));
}

/// The operator is right that the disk is good. But no peer has heard of that start, so the twin
/// rejoins with a lower incarnation, and the frozen process would pass for the newer of the two.
#[test]
fn a_release_does_not_let_a_node_outrank_its_later_twin() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [leader, frozen, other] = story.nodes();
    story.then(Fault::BackUp { node: frozen });
    story.part(&[frozen], &[leader, other]);
    for _ in 0..2 {
        story.restart(frozen, Loss::Unsynced);
        story.wait(secs(1))?;
    }
    story.then(Fault::Release { node: frozen, group: 0 });
    story.wait(secs(1))?;
    story.then(Fault::Twin { node: frozen, loss: Loss::SinceBackup });
    story.then(Fault::Mend);
    wake_beside_the_twin(story)
}

#[test]
fn replaced_replicas_form_no_second_group() -> Ending {
    replaced_replicas_return(Options::default())
}

#[test]
fn replaced_replicas_with_old_files_form_no_second_group() -> Ending {
    replaced_replicas_return_with(Files::FromBeforeTheirReplacement, Options::default())
}

#[test]
fn a_node_and_its_twin_do_not_both_count() -> Ending {
    a_frozen_node_wakes_beside_its_twin(Options::default())
}

#[test]
fn without_asking_the_wanted_nodes_replaced_replicas_form_a_second_group() {
    // Which shows first depends on whether the two groups happen to reach the same term.
    let check = without(Safeguard::AskWanted, replaced_replicas_return);
    assert!(matches!(check, Some(Check::OneLog | Check::OneLeader)), "{check:?}");
}

#[test]
fn without_crash_vectors_a_node_and_its_twin_both_count() {
    let story = a_frozen_node_wakes_beside_its_twin;
    assert_eq!(without(Safeguard::CrashVectors, story), Some(Check::OneLog));
}

/// Two new nodes do not start, and are written off. One founder is then cut off, and never learns
/// that they were started after all, and that the group moved to them.
#[test]
fn a_replaced_replica_that_repeats_an_old_write_off_ends_no_search() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let founders @ [stays, second, believer] = story.nodes();
    for node in founders {
        story.then(Fault::BackUp { node });
        story.stop(node);
    }
    let newcomers = [second, believer].map(|node| story.replace(node));
    story.wait(secs(1))?;
    newcomers.into_iter().for_each(|node| story.stop(node));
    founders.into_iter().for_each(|node| story.start(node));
    story.wait(secs(7))?;
    for node in founders {
        assert_eq!(story.replica(node).unwrap().waiting_for, newcomers);
    }
    assert!(story.write_off(&newcomers)?);
    story.part(&[believer], &[stays, second, newcomers[0], newcomers[1]]);
    story.wait(secs(3))?;
    newcomers.into_iter().for_each(|node| story.start(node));
    story.wait(secs(30))?;
    assert_eq!(story.replica(stays).unwrap().voters, [stays, newcomers[0], newcomers[1]]);
    assert!(story.pay(stays, 2, secs(1))?);

    story.then(Fault::Mend);
    story.part(&newcomers, &founders);
    [stays, second].into_iter().for_each(|node| story.restart(node, Loss::SinceBackup));
    story.wait(secs(6))?;
    story.read(stays);
    story.pay(stays, 3, secs(1))?;
    story.end(&[])
}

/// The founders are told that the last nodes are empty, and go on waiting for those in between.
/// By the time that these answer, the group has left them for the nodes that were written off.
#[test]
fn a_write_off_that_does_not_end_a_search_is_not_kept_for_it() -> Ending {
    the_group_moves_to_nodes_that_were_written_off(|_| None)
}

/// Here it is the word that waits, and every answer in its round is new and true.
#[test]
fn a_late_write_off_does_not_end_a_search() -> Ending {
    the_group_moves_to_nodes_that_were_written_off(|node| {
        Some(Fault::LateCommands { node, length: secs(20), is_repeated: false })
    })
}

/// Here the round lasts as long as the move, and the founders' counters do not show it.
#[test]
fn a_write_off_whose_round_is_frozen_does_not_end_a_search() -> Ending {
    the_group_moves_to_nodes_that_were_written_off(|node| {
        let fault = Box::new(Fault::Freeze { node, length: secs(20) });
        Some(Fault::Later { after: BRIEFLY, fault })
    })
}

fn the_group_moves_to_nodes_that_were_written_off(delay: fn(NodeId) -> Option<Fault>) -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let (founders, between, last) = ([0, 1, 2], [3, 4, 5], [6, 7, 8]);
    founders.into_iter().for_each(|node| story.then(Fault::BackUp { node }));
    for node in founders {
        story.stop(node);
        story.replace(node);
        assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
    }
    assert!(story.pay(between[0], 2, secs(1))?);

    assert_eq!(between.map(|node| story.replace(node)), last);
    last.into_iter().for_each(|node| story.stop(node));
    story.part(&founders, &[between, last].concat());
    founders.into_iter().for_each(|node| story.restart(node, Loss::SinceBackup));
    story.wait(secs(7))?;
    let delays_end = story.world.now() + secs(20);
    for node in founders {
        delay(node).into_iter().for_each(|fault| story.then(fault));
        story.begin_write_off(&last);
    }
    last.into_iter().for_each(|node| story.start(node));
    assert!(story.wait_until(secs(60), |it| between.iter().all(|&n| it.replica(n).is_none()))?);

    story.then(Fault::Mend);
    story.part(&founders, &last);
    if delay(0).is_some() {
        assert!(story.world.now() < delays_end, "the move took too long to matter");
        story.wait(delays_end - story.world.now())?;
    }
    story.wait(secs(6))?;
    story.read(0);
    story.pay(0, 3, secs(1))?;
    story.end(&[])
}

/// A replaced replica is told of a lost majority too. It hears nothing of the write-off, nor of the refills.
#[test]
fn an_old_write_off_of_a_majority_does_not_free_a_later_start() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [survivor, second, believer] = story.nodes();
    story.stop(believer);
    let third = story.replace(believer);
    assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
    story.restart(third, Loss::Unsynced);
    story.wait(secs(3))?;
    story.then(Fault::BackUp { node: survivor });
    let gone = [second, third];
    for node in gone {
        story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
    }
    story.start(believer);
    story.wait(secs(7))?;
    story.begin_write_off(&gone);
    story.wait(BRIEFLY)?;
    story.part(&[believer], &[survivor, second, third]);
    story.wait(secs(3))?;
    gone.into_iter().for_each(|node| story.start(node));
    story.wait(secs(15))?;
    assert_eq!(story.replica(survivor).unwrap().voters.len(), 3);

    // The group is whole again, and then has one old disk.
    story.part(&[third], &[survivor, second]);
    assert!(story.pay(survivor, 2, secs(1))?);
    story.stop(second);
    story.stop(survivor);
    story.then(Fault::Mend);
    story.part(&[third], &[survivor, believer]);
    story.restart(survivor, Loss::SinceBackup);
    story.wait(secs(3))?;
    story.then(Fault::Mend);
    story.wait(secs(6))?;
    story.read(third);
    story.start(second);
    story.end(&[])
}

/// The last nodes say that they have no copy, and that is held up until the group has moved to them.
/// The nodes in between have been scrapped by then, and are truthfully written off.
#[test]
fn a_late_answer_does_not_let_a_write_off_end_a_search() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let (founders, between, last) = ([0, 1, 2], [3, 4, 5], [6, 7, 8]);
    founders.into_iter().for_each(|node| story.then(Fault::BackUp { node }));
    for node in founders {
        story.stop(node);
        story.replace(node);
        assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
    }
    assert!(story.pay(between[0], 2, secs(1))?);

    let cut = Cut { from: between.to_vec(), to: last.to_vec(), delays: false };
    story.then(Fault::Cut { cut, length: secs(9) });
    assert_eq!(between.map(|node| story.replace(node)), last);
    story.part(&founders, &between);
    founders.into_iter().for_each(|node| story.restart(node, Loss::SinceBackup));
    story.wait(secs(7))?;
    answer_late(&mut story, &last, &founders, &between)?;
    story.begin_write_off(&between);
    story.wait(secs(6))?;
    story.read(0);
    story.pay(0, 3, secs(1))?;
    story.end(&between)
}

/// The same for a founder that never restarted, and so is the only survivor.
#[test]
fn a_late_answer_does_not_let_a_write_off_pass_over_a_better_copy() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let (founders @ [first, second, cut_off], last) = (story.nodes(), [3, 4, 5]);
    story.part(&[cut_off], &[first, second]);
    assert!(story.pay(first, 2, secs(1))?);
    let cut = Cut { from: founders[..2].to_vec(), to: last.to_vec(), delays: false };
    story.then(Fault::Cut { cut, length: secs(9) });
    assert_eq!(founders.map(|node| story.replace(node)), last);
    story.wait(secs(7))?;
    answer_late(&mut story, &last, &[cut_off], &[first, second])?;
    story.begin_write_off(&[first, second]);
    story.wait(secs(6))?;
    story.read(cut_off);
    story.pay(cut_off, 3, secs(1))?;
    story.end(&[first, second])
}

/// One second's answers arrive when the group has left `scrapped`, and those have been destroyed.
fn answer_late(story: &mut Story, from: &[NodeId], to: &[NodeId], scrapped: &[NodeId]) -> Ending {
    let cut = Cut { from: from.to_vec(), to: to.to_vec(), delays: true };
    story.then(Fault::Cut { cut, length: secs(40) });
    story.wait(secs(1))?;
    story.mute(to, from);
    story.wait(secs(38))?;
    for &node in scrapped {
        assert!(story.replica(node).is_none(), "the group has left");
        story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
    }
    story.wait(secs(1) + Span::from_millis(100))
}

/// No message is late here. The founder is paused, and so takes old answers for new ones.
#[test]
fn a_pause_does_not_let_a_write_off_pass_over_a_better_copy() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let (founders @ [first, second, paused], last) = (story.nodes(), [3, 4, 5]);
    story.part(&[paused], &[first, second]);
    assert!(story.pay(first, 2, secs(1))?);
    let cut = Cut { from: vec![first, second], to: last.to_vec(), delays: false };
    story.then(Fault::Cut { cut, length: secs(9) });
    assert_eq!(founders.map(|node| story.replace(node)), last);
    story.wait(secs(7))?;
    story.part(&[paused], &last);
    story.then(Fault::Pause { node: paused, length: secs(40) });
    story.wait(secs(39))?;
    for node in [first, second] {
        assert!(story.replica(node).is_none(), "the group has left");
        story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
    }
    story.wait(secs(1) + BRIEFLY)?;
    story.begin_write_off(&[first, second]);
    story.wait(secs(6))?;
    story.read(paused);
    story.pay(paused, 3, secs(1))?;
    story.end(&[first, second])
}

/// The same with a counter that stands still.
#[test]
fn a_freeze_does_not_let_a_write_off_pass_over_a_better_copy() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let (founders @ [first, second, paused], last) = (story.nodes(), [3, 4, 5]);
    story.part(&[paused], &[first, second]);
    assert!(story.pay(first, 2, secs(1))?);
    let cut = Cut { from: vec![first, second], to: last.to_vec(), delays: false };
    story.then(Fault::Cut { cut, length: secs(9) });
    assert_eq!(founders.map(|node| story.replace(node)), last);
    story.wait(secs(7))?;
    story.part(&[paused], &last);
    story.then(Fault::Freeze { node: paused, length: secs(40) });
    story.wait(secs(39))?;
    for node in [first, second] {
        assert!(story.replica(node).is_none(), "the group has left");
        story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
    }
    story.wait(secs(1) + BRIEFLY)?;
    story.begin_write_off(&[first, second]);
    story.wait(secs(6))?;
    story.read(paused);
    story.pay(paused, 3, secs(1))?;
    story.end(&[first, second])
}
