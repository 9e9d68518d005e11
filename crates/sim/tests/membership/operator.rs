//! An operator who tells the truth and follows the runbook must lose nothing that still exists.

use meridian_cluster::write_off::Refusal;
use meridian_engine::Role;
use meridian_sim::{Check, Fault, Loss, Options, Shape, Step, Violation, World};
use meridian_time::Span;

use crate::story::*;

/// Why the survivor does not hear from the replica that it has never known of.
#[derive(Clone, Copy, PartialEq)]
enum Newcomer {
    MissingFromItsFile,
    Down,
}

/// The survivor missed a whole move, so the two peers that it knows of are both truly gone.
fn a_write_off_after_a_missed_move(options: Options, why: Newcomer) -> Ending {
    let mut story = Story::begin(3, 3, options)?;
    let [lost, scrapped, survivor] = story.nodes();
    story.stop(survivor);
    if why == Newcomer::MissingFromItsFile {
        story.then(Fault::StaleFile { node: survivor, length: LONG });
    }
    let newcomer = story.replace(scrapped);
    story.wait(secs(15))?;
    story.then(Fault::Crash { node: scrapped, loss: Loss::Everything, length: Span::MAX });
    story.wait(secs(3))?;
    assert!(story.pay(lost, 2, secs(1))?);

    // One replica of three is lost. The newcomer has the transfer, and the survivor has not.
    story.then(Fault::Crash { node: lost, loss: Loss::Everything, length: Span::MAX });
    if why == Newcomer::Down {
        story.stop(newcomer);
    }
    story.start(survivor);
    story.wait(secs(7))?;
    story.then(Fault::Release { node: survivor, group: 0 });
    story.wait(secs(7))?;
    story.begin_write_off(&[lost, scrapped]);
    story.wait(secs(3))?;
    story.read(survivor);

    story.start(newcomer);
    story.then(Fault::CopyFile { node: survivor });
    story.replace(lost);
    story.end(&[lost, scrapped])
}

/// The survivor's voters are just the wanted ones, although the group has been elsewhere, and still is.
#[test]
fn a_write_off_waits_for_a_better_copy_on_a_node_that_is_being_drained() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let ([first, second, survivor], drained) = (story.nodes(), 3);
    story.stop(survivor);
    story.then(Fault::AddNode { region: 0 });
    story.then(Fault::Pin { group: 0, node: drained });
    assert!(story.nodes::<3>().contains(&survivor));
    story.wait(secs(15))?;
    assert!(story.pay(drained, 2, secs(1))?);

    story.stop(drained);
    story.then(Fault::Retire { node: drained });
    for node in [first, second] {
        story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
    }
    story.start(survivor);
    for _ in 0..2 {
        story.wait(secs(7))?;
        story.begin_write_off(&[first, second]);
    }
    story.wait(secs(3))?;
    assert_eq!(story.refusal(), Some(Refusal::Silent(vec![drained])));

    [drained, first, second].into_iter().for_each(|node| story.start(node));
    story.end(&[first, second])
}

/// The two recovering replicas are a majority of the voters that they know of.
#[test]
fn a_write_off_frees_no_recovering_replica_while_a_better_copy_may_exist() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [lost, replaced, survivor] = story.nodes();
    story.then(Fault::BackUp { node: replaced });
    story.stop(survivor);
    let newcomer = story.replace(replaced);
    story.wait(secs(15))?;
    assert!(story.pay(lost, 2, secs(1))?);

    story.then(Fault::Crash { node: lost, loss: Loss::Everything, length: Span::MAX });
    story.stop(newcomer);
    story.restart(replaced, Loss::SinceBackup);
    story.start(survivor);
    story.wait(secs(7))?;
    story.begin_write_off(&[lost]);
    story.wait(secs(3))?;
    for replica in [survivor, replaced].map(|node| story.replica(node).unwrap()) {
        assert_eq!((replica.role, replica.waiting_for), (Role::Recovering, vec![lost, newcomer]));
    }

    story.start(newcomer);
    story.replace(lost);
    story.end(&[lost])
}

/// The learner's store is slow to open its copy, which has a transfer that is given up meanwhile.
fn a_copy_outlives_its_source(hears_of_the_write_off: bool) -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [source, replaced, survivor] = story.nodes();
    story.part(&[survivor], &[source, replaced]);
    assert!(story.pay(source, 2, secs(1))?);
    let learner = story.replace(replaced);
    story.then(Fault::StuckBooks { node: learner, length: secs(30) });
    assert!(story.wait_for(learner, Step::Fetches { from: source }, secs(10))?);
    story.wait(secs(1))?;
    for node in [source, replaced] {
        story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
    }
    story.wait(secs(7))?;
    assert!(story.write_off(&[source, replaced])?);
    if !hears_of_the_write_off {
        assert_ne!(story.replica(survivor).unwrap().leader, Some(survivor));
        story.part(&[survivor], &[learner]);
    }
    story.wait(secs(30))?;
    story.then(Fault::Mend);
    story.wait(secs(10))?;
    assert_eq!(story.world.coverage()["fetches_outdated"], 1);
    assert_eq!(story.replica(learner).unwrap().voters, [survivor, learner]);
    assert!(story.pay(survivor, 3, secs(1))?, "the money that was given up can be paid again");
    Ok(())
}

#[test]
fn a_checkpoint_from_a_source_that_was_written_off_is_not_installed() -> Ending {
    a_copy_outlives_its_source(true)
}

/// The learner has told the survivor that it has no copy, and the survivor has gone by that.
#[test]
fn a_replica_that_missed_the_write_off_installs_no_checkpoint_of_a_written_off_source() -> Ending {
    a_copy_outlives_its_source(false)
}

/// Only two of the five voters are lost. But the survivors never hear that a sixth was removed.
#[test]
fn half_of_the_voters_that_the_survivors_know_of_may_be_written_off() -> Ending {
    let mut story = Story::begin(5, 5, Options::default())?;
    let [leader, lost, replaced, second, third] = story.nodes();
    let newcomer = story.replace(replaced);
    assert!(story.wait_for(leader, Step::Removes(replaced), secs(15))?);
    assert!(story.wait_for(leader, Step::CommitsChange, secs(1))?);
    story.mute(&[leader], &[second, third, newcomer]);
    let gone = [leader, lost, replaced];
    for node in gone {
        story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
    }
    story.wait(secs(7))?;
    assert_eq!(story.replica(second).unwrap().voters.len(), 6);
    story.then(Fault::SlowDisk { node: newcomer, length: secs(3) });
    story.begin_write_off(&gone);
    story.replace(leader);
    story.replace(lost);
    story.end(&gone)
}

/// The group is growing again. Its three voters commit an entry behind the promotion of a fourth.
#[test]
fn a_leader_that_has_not_heard_of_a_promotion_commits_with_the_voters_before_it() -> Ending {
    let mut story = Story::begin(5, 5, Options::default())?;
    let [first, second, third, fourth, fifth] = story.nodes();
    let gone = [third, fourth, fifth];
    for node in gone {
        story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
    }
    story.wait(secs(7))?;
    story.begin_write_off(&gone);
    story.wait(secs(3))?;
    story.start(third);
    story.wait(secs(5))?;
    story.start(fourth);
    assert!(story.wait_for(first, Step::Promotes(fourth), secs(5))?);
    assert!(story.wait_for(first, Step::CommitsChange, secs(1))?);
    story.part(&[first, fourth], &[second, third]);
    story.wait(secs(5))?;
    assert_eq!(story.replica(second).unwrap().voters.len(), 4);
    story.start(fifth);
    story.end(&[])
}

/// The survivor has the promotion in its log, but learns that it is committed by committing it again.
#[test]
fn a_survivor_that_has_not_heard_of_a_promotion_commits_alone() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [leader, replaced, survivor] = story.nodes();
    let newcomer = story.replace(replaced);
    assert!(story.wait_for(leader, Step::Promotes(newcomer), secs(15))?);
    assert!(story.wait_for(leader, Step::CommitsChange, secs(1))?);
    story.mute(&[leader], &[survivor, newcomer]);
    let gone = [leader, replaced];
    for node in gone {
        story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
    }
    story.wait(secs(7))?;
    assert_eq!(story.replica(survivor).unwrap().voters.len(), 3);
    story.then(Fault::SlowDisk { node: newcomer, length: secs(3) });
    story.begin_write_off(&gone);
    story.replace(leader);
    story.end(&gone)
}

/// Four recovering voters are told that the fifth has no data. One is then cut off, and so goes on believing
/// it, while the fifth is filled with no restart.
fn outlive_a_write_off() -> Result<Story, meridian_sim::Violation> {
    let mut story = Story::begin(5, 5, Options::default())?;
    let [first, second, third, believer, refilled] = story.nodes();
    story.restart(refilled, Loss::Everything);
    story.then(Fault::StuckBooks { node: refilled, length: secs(20) });
    assert!(story.wait_for(refilled, Step::Fetches { from: first }, secs(10))?);
    let held = [first, second, third, believer];
    held.into_iter().for_each(|node| story.restart(node, Loss::Unsynced));
    story.wait(secs(7))?;
    for node in held {
        assert_eq!(story.replica(node).unwrap().waiting_for, [refilled]);
    }
    assert!(story.write_off(&[refilled])?);
    story.part(&[believer], &[first, second, third, refilled]);
    story.wait(secs(30))?;
    assert_eq!(story.replica(refilled).unwrap().role, Role::Follower);

    [first, second].into_iter().for_each(|node| story.then(Fault::BackUp { node }));
    story.part(&[third], &[first, second, refilled]);
    assert!(story.pay(first, 2, secs(3))?);
    Ok(story)
}

#[test]
fn a_start_waits_for_a_voter_that_a_peer_still_takes_for_lost() -> Ending {
    let mut story = outlive_a_write_off()?;
    let [first, second, third, believer, refilled] = story.nodes();
    story.then(Fault::Mend);
    story.part(&[refilled], &[first, second, third, believer]);
    [first, second].into_iter().for_each(|node| story.restart(node, Loss::SinceBackup));
    story.wait(secs(7))?;
    assert_eq!(story.replica(first).unwrap().waiting_for, [refilled]);
    story.end(&[])
}

#[test]
fn a_write_off_waits_for_a_voter_that_only_an_earlier_write_off_named() -> Ending {
    let mut story = outlive_a_write_off()?;
    let [first, second, third, believer, refilled] = story.nodes();
    let gone = [first, second, third];
    for node in gone {
        story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
    }
    story.wait(secs(7))?;
    story.begin_write_off(&gone);
    story.wait(secs(3))?;
    assert!(story.replica(believer).unwrap().waiting_for.contains(&refilled));
    gone.into_iter().for_each(|node| story.start(node));
    story.end(&gone)
}

/// For a moment after a write-off the survivor is the only voter, and a backup may be made then.
#[test]
fn a_backup_from_just_after_a_write_off_does_not_lead_alone() -> Ending {
    let mut story = Story::begin(4, 3, Options::default())?;
    let [survivor, second, third] = story.nodes();
    for node in [second, third] {
        story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
    }
    story.wait(secs(7))?;
    story.begin_write_off(&[second, third]);
    let is_alone =
        |story: &Story| story.replica(survivor).is_some_and(|it| it.voters == [survivor]);
    assert!(story.wait_until(secs(5), is_alone)?);
    story.wait(secs(1))?;
    story.then(Fault::BackUp { node: survivor });

    // The group becomes whole again, and then has one old disk.
    story.start(second);
    story.start(third);
    assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
    assert!(story.pay(survivor, 2, secs(1))?);
    story.part(&[survivor], &[second, third]);
    story.restart(survivor, Loss::SinceBackup);
    story.wait(secs(5))?;
    story.pay(survivor, 3, secs(1))?;
    story.end(&[])
}

/// Two operators make the same epoch. One adds four nodes and reaches only node 0, which moves its
/// groups to them. The other drains node 3.
fn part_the_files(options: Options) -> Result<Story, meridian_sim::Violation> {
    let mut story = Story::begin_in(Shape { nodes: 7, groups: 56, ..Shape::default() }, options)?;
    story.then(Fault::PartFiles { nodes: (1..7).collect(), retire: 3 });
    (0..4).for_each(|_| story.then(Fault::AddNode { region: 0 }));
    story.wait(secs(25))?;
    Ok(story)
}

#[test]
fn a_write_off_waits_for_a_better_copy_that_the_survivors_file_lacks() -> Ending {
    a_write_off_after_a_missed_move(Options::default(), Newcomer::MissingFromItsFile)
}

#[test]
fn a_write_off_waits_for_a_better_copy_that_is_down() -> Ending {
    a_write_off_after_a_missed_move(Options::default(), Newcomer::Down)
}

/// The runbook's steps: every node keeps its data, and is given the file that has all the nodes.
#[test]
fn parted_files_are_mended_without_erasing_anything() -> Ending {
    let mut story = part_the_files(Options::default())?;
    for node in 1..7 {
        story.then(Fault::CopyFile { node });
        story.restart(node, Loss::Unsynced);
        story.wait(secs(2))?;
    }
    story.then(Fault::Retire { node: 3 });
    story.end(&[])
}

/// An operator chooses the file that most nodes have, and erases the other's new nodes.
#[test]
fn no_group_moves_to_nodes_that_only_its_leaders_file_has() -> Ending {
    let erase = |options| {
        let mut story = part_the_files(options)?;
        (7..11).for_each(|node| story.then(Fault::Erase { node }));
        story.wait(BRIEFLY)
    };
    let alone = Options { without: "agreed-moves".parse().ok(), ..Options::default() };
    assert_eq!(erase(alone).map_err(|it| it.check), Err(Check::Erasure));
    erase(Options::default())
}

/// The release does without two silent voters. The write-off, which names only one, must not undo that.
#[test]
fn a_refused_write_off_does_not_take_back_a_release() -> Ending {
    let mut story = Story::begin(5, 5, Options::default())?;
    let [first, second, behind, silent, lost] = story.nodes();
    story.stop(behind);
    assert!(story.pay(first, 2, secs(1))?);
    // The two that run on back it.
    story.stop(silent);
    story.then(Fault::Crash { node: lost, loss: Loss::Everything, length: Span::MAX });
    story.replace(lost);
    story.wait(secs(2))?;
    // So that they elect nobody, and it stays below its bar.
    story.part(&[first], &[second]);
    story.start(behind);
    story.wait(secs(7))?;
    story.then(Fault::Release { node: behind, group: 0 });
    story.begin_write_off(&[lost]);
    story.wait(secs(3))?;
    let replica = story.replica(behind).unwrap();
    assert_eq!((replica.role, replica.waiting_for), (Role::CatchingUp, vec![]));
    story.start(silent);
    story.end(&[lost])
}

/// The caller's retry arrives when the group has grown back on the same nodes, and gone on without the survivor.
#[test]
fn a_repeated_write_off_does_not_outlast_the_refill() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [survivor, second, third] = story.nodes();
    let gone = [second, third];
    for node in gone {
        story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
    }
    story.wait(secs(7))?;
    let retried_at = story.world.now() + secs(40);
    story.then(Fault::LateCommands { node: survivor, length: secs(40), is_repeated: true });
    assert!(story.write_off(&gone)?);
    gone.into_iter().for_each(|node| story.start(node));
    assert!(story.wait_until(secs(25), |it| it.world.unsettled().is_none())?);

    story.part(&[survivor], &gone);
    assert!(story.pay(second, 2, secs(5))?);
    story.wait(retried_at + secs(3) - story.world.now())?;
    assert_eq!(story.installs(), 1);
    story.end(&[])
}

/// It needs no vote, so nothing else makes it wait for its disk. The transfer is only in its memory.
#[test]
fn a_sole_survivor_leads_only_once_its_log_is_saved() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [leader, other, survivor] = story.nodes();
    story.then(Fault::SlowDisk { node: survivor, length: secs(12) });
    assert!(story.pay(leader, 2, secs(1))?);
    story.wait(BRIEFLY)?;
    for node in [leader, other] {
        story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
    }
    story.wait(secs(7))?;
    assert!(story.write_off(&[leader, other])?);
    story.wait(secs(8))?;
    assert_eq!(story.replica(survivor).unwrap().leader, Some(survivor));
    [leader, other].into_iter().for_each(|node| story.start(node));
    story.end(&[])
}

/// The new replica needs a checkpoint, and the group is too young to have one.
#[test]
fn a_leader_that_cannot_save_its_first_checkpoint_does_not_block_a_move() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [leader, _, third] = story.nodes();
    story.then(Fault::StuckBooks { node: leader, length: secs(70) });
    let new = story.replace(third);
    let has_moved = |it: &Story| {
        it.replica(new).is_some_and(|it| it.voters.contains(&new) && !it.voters.contains(&third))
    };
    assert!(story.wait_until(secs(60), has_moved)?, "the move waits for the leader's checkpoint");
    story.end(&[])
}

/// The group has committed since it was founded, but never on the replica that reboots. Its disk is good, and
/// reads like an old one that has lost a commit with the two others.
fn with_a_reboot_before_the_first_entry() -> Result<Story, Violation> {
    let shape = Shape { nodes: 5, replicas: 5, groups: 1, ..Shape::default() };
    let mut story = Story { world: World::new(shape, 1, Options::default()) };
    let [first, second, third, fourth, behind] = story.nodes();
    assert!(story.wait_for(first, Step::Elected, secs(5))?);
    story.part(&[behind], &[first, second, third, fourth]);
    story.wait(secs(1))?;
    (1..=3).for_each(|wallet| story.open_wallet(wallet));
    story.wait(secs(1))?;
    story.stop(first);
    story.replace(first);
    story.restart(second, Loss::Everything);
    story.restart(behind, Loss::Unsynced);
    story.then(Fault::Mend);
    story.wait(secs(20))?;
    let it = story.replica(behind).unwrap();
    assert_eq!((it.last_index, it.waiting_for), (1, vec![first, second]));
    Ok(story)
}

#[test]
#[should_panic(expected = "the group waits")]
fn known_bug_a_reboot_beside_lost_disks_waits_for_an_operator() {
    let story = with_a_reboot_before_the_first_entry().unwrap();
    assert!(story.world.leader_of(0).is_some(), "the group waits");
}

#[test]
fn a_release_ends_the_wait_of_a_replica_that_has_only_the_founding_entry() -> Ending {
    let mut story = with_a_reboot_before_the_first_entry()?;
    story.then(Fault::Release { node: 4, group: 0 });
    story.wait(secs(5))?;
    assert!(story.pay(2, 2, secs(5))?);
    story.end(&[0, 1])
}

#[test]
fn the_runbook_helps_a_replica_that_has_only_the_founding_entry() -> Ending {
    with_a_reboot_before_the_first_entry()?.end(&[0, 1])
}
