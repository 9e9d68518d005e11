//! A write-off may stop at any step, meet a rival, or see its nodes return. To run it again always ends it.

use meridian_cluster::write_off::{Loss as Lost, Setback};
use meridian_model::{LEASE_WAIT, NodeId, generation_of};
use meridian_sim::{Fault, Loss, Options, Step, Violation};
use meridian_time::Span;

use crate::story::*;

const fn ms(count: i64) -> Span {
    Span::from_millis(count)
}

/// Before the freeze is saved, before the fence, before the install, and after it.
fn stages() -> [Span; 4] {
    [Span::ZERO, ms(10), ms(500), LEASE_WAIT + ms(25)]
}

/// All have confirmed a transfer. Then the processes of most voters end. Returns the survivors and the lost.
fn bereft(replicas: u16) -> Result<(Story, Vec<NodeId>, Vec<NodeId>), Violation> {
    let mut story = Story::begin(replicas, replicas.into(), Options::default())?;
    let mut survivors = story.world.topology().placement[0].wanted.clone();
    let lost = survivors.split_off(usize::from(replicas / 2));
    assert!(story.pay(survivors[0], 2, secs(1))?);
    story.wait(secs(1))?;
    story.kill_all(&lost);
    story.wait(secs(7))?;
    Ok((story, survivors, lost))
}

fn interrupt(story: &mut Story, lost: &[NodeId], after: Span) -> Ending {
    story.begin_write_off(lost);
    story.wait(after)?;
    story.then(Fault::InterruptWriteOffs);
    Ok(())
}

fn told_loss(story: &Story) -> Lost {
    story.world.last_write_off().unwrap().as_ref().unwrap().plan.loss()
}

fn setback(story: &Story) -> Option<Setback> {
    story.world.last_write_off()?.as_ref().ok()?.command.setbacks.get(&0).copied()
}

/// With no further command the group becomes whole, and still has the transfer.
fn becomes_whole(mut story: Story) -> Ending {
    story.then(Fault::Mend);
    story.wait_until(secs(60), |it| it.world.unsettled().is_none())?;
    assert_eq!(story.world.unsettled(), None);
    assert!(!story.pay(0, 3, secs(2))?, "the money was spent twice");
    assert!(story.pay_from(0, (2, 1), secs(2))?);
    story.wait(secs(1))?;
    story.world.judge()
}

#[test]
fn a_write_off_that_is_interrupted_at_any_step_can_be_run_again() -> Ending {
    for (replicas, reboots) in [(3, false), (3, true), (5, false), (5, true)] {
        for after in stages() {
            let (mut story, survivors, lost) = bereft(replicas)?;
            interrupt(&mut story, &lost, after)?;
            if reboots {
                story.restart(survivors[0], Loss::Unsynced);
            }
            story.wait(secs(7))?;
            // One of two survivors recovers from the other, once both have the new log.
            let is_needed = after < LEASE_WAIT || reboots && survivors.len() == 1;
            assert_eq!(story.write_off(&lost)?, is_needed, "{replicas} {reboots} {after:?}");
            lost.iter().for_each(|&node| story.restart(node, Loss::Everything));
            becomes_whole(story)?;
        }
    }
    Ok(())
}

#[test]
fn nodes_that_return_to_an_interrupted_write_off_wait_for_a_run_that_names_none() -> Ending {
    for after in stages().into_iter().filter(|&it| it < LEASE_WAIT) {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [lost @ .., survivor] = story.nodes::<3>();
        story.part(&[survivor], &lost);
        assert!(story.pay(lost[0], 2, secs(1))?);
        story.kill_all(&lost);
        story.then(Fault::Mend);
        story.wait(secs(7))?;
        interrupt(&mut story, &lost, after)?;
        assert_eq!(told_loss(&story), Lost::Unreplicated);
        lost.into_iter().for_each(|node| story.start(node));
        assert!(!story.wait_until(secs(15), |it| it.world.leader_of(0).is_some())?);
        assert!(story.write_off(&[])?);
        assert_eq!(told_loss(&story), Lost::IfItRanUnheard);
        becomes_whole(story)?;
    }
    Ok(())
}

#[test]
fn a_write_off_installs_nothing_once_a_named_node_has_come_back() -> Ending {
    let (mut story, _, lost) = bereft(3)?;
    story.begin_write_off(&lost);
    story.wait(ms(500))?;
    story.start(lost[0]);
    story.wait(secs(7))?;
    assert_eq!((story.installs(), setback(&story)), (0, Some(Setback::Returned(lost[0]))));
    assert!(story.write_off(&lost[1..])?);
    story.start(lost[1]);
    becomes_whole(story)
}

#[test]
fn of_two_rival_write_offs_only_one_installs_a_log() -> Ending {
    for replicas in [3, 5] {
        for after in [Span::ZERO, ms(10), ms(500), LEASE_WAIT] {
            let (mut story, _, lost) = bereft(replicas)?;
            story.begin_write_off(&lost);
            story.wait(after)?;
            story.begin_write_off(&lost);
            story.wait(secs(5))?;
            assert_eq!((story.installs(), story.world.is_writing_off()), (1, false));
            lost.iter().for_each(|&node| story.start(node));
            becomes_whole(story)?;
        }
    }
    Ok(())
}

/// Both take the same generation, and each freezes one of the two survivors.
#[test]
fn rival_write_offs_that_split_the_survivors_install_nothing() -> Ending {
    let (mut story, survivors, lost) = bereft(5)?;
    let late = |node, length| Fault::LateCommands { node, length, is_repeated: false };
    story.then(late(survivors[1], ms(5)));
    story.begin_write_off(&lost);
    story.then(late(survivors[1], Span::ZERO));
    story.begin_write_off(&lost);
    story.wait(secs(5))?;
    assert_eq!((story.installs(), setback(&story)), (0, Some(Setback::MovedOn(survivors[0]))));
    assert!(story.write_off(&lost)?);
    lost.iter().for_each(|&node| story.start(node));
    becomes_whole(story)
}

/// One survivor is frozen. The other's order is held up, and it goes on with the lost, which have returned.
#[test]
fn a_replica_that_was_left_frozen_in_a_serving_group_is_freed_with_no_loss() -> Ending {
    let mut story = Story::begin(5, 5, Options::default())?;
    let all @ [frozen, second, third, fourth, lost] = story.nodes();
    assert!(story.pay(frozen, 2, secs(1))?);
    story.kill_all(&[lost]);
    all.into_iter().for_each(|node| story.mute(&[node], &all));
    story.wait(secs(7))?;
    for node in [second, third, fourth] {
        story.then(Fault::LateCommands { node, length: secs(10), is_repeated: false });
    }
    interrupt(&mut story, &[lost], ms(500))?;
    story.then(Fault::Mend);
    story.start(lost);
    story.wait(secs(15))?;
    assert!(story.world.leader_of(0).is_some());
    assert_eq!(all.map(|it| generation_of(story.replica(it).unwrap().term)), [1, 0, 0, 0, 0]);
    assert!(story.write_off(&[])?);
    assert_eq!(told_loss(&story), Lost::IfItRanUnheard);
    becomes_whole(story)
}

/// The survivor that began the generation is then cut off, or the other reboots.
#[test]
fn three_of_five_that_return_at_any_stage_after_their_write_off_are_taken_in() -> Ending {
    for step in [None, Some(Step::Stands), Some(Step::Elected), Some(Step::CommitsChange)] {
        for (is_cut_off, reboots) in [(false, false), (true, false), (false, true), (true, true)] {
            let (mut story, survivors, lost) = bereft(5)?;
            assert!(story.write_off(&lost)?);
            if step == Some(Step::CommitsChange) {
                story.start(lost[0]);
            }
            if let Some(step) = step {
                assert!(story.wait_for(survivors[0], step, secs(5))?);
            }
            lost.iter().for_each(|&node| story.start(node));
            if is_cut_off {
                story.part(&survivors[..1], &[&survivors[1..], &lost].concat());
            }
            if reboots {
                story.restart(survivors[1], Loss::Unsynced);
            }
            story.wait(secs(10))?;
            becomes_whole(story)?;
        }
    }
    Ok(())
}

/// Every voter of the old generation is then up, with the old cluster file. Only the masters know better.
#[test]
fn a_survivor_on_a_disk_from_before_its_freeze_does_not_revive_the_old_generation() -> Ending {
    let (mut story, survivors, lost) = bereft(3)?;
    let survivor = survivors[0];
    story.then(Fault::BackUp { node: survivor });
    assert!(story.write_off(&lost)?);
    story.wait(secs(3))?;
    story.then(Fault::FileFromBackup { node: survivor, number: 0, length: secs(20) });
    story.restart(survivor, Loss::SinceBackup);
    lost.iter().for_each(|&node| story.start(node));
    assert!(!story.wait_until(secs(30), |it| it.world.leader_of(0).is_some())?);
    assert!(story.write_off(&[])?);
    assert!(told_loss(&story) > Lost::IfItRanUnheard, "what the survivor confirmed alone is gone");
    becomes_whole(story)
}

#[test]
fn after_a_power_cut_a_write_off_of_the_missing_node_loses_a_transfer_only_if_a_disk_is_old()
-> Ending {
    for loss in [Loss::Unsynced, Loss::SinceBackup] {
        let mut story = Story::begin(3, 3, Options::default())?;
        let all @ [missing, second, third] = story.nodes();
        story.then(Fault::BackUp { node: second });
        story.part(&[third], &[missing, second]);
        assert!(story.pay(missing, 2, secs(1))?);
        all.into_iter().for_each(|node| story.stop(node));
        story.then(Fault::Mend);
        story.then(Fault::Start { node: second, loss });
        story.start(third);
        assert!(!story.wait_until(secs(10), |it| it.world.leader_of(0).is_some())?);
        assert!(story.write_off(&[missing])?);
        assert_eq!(told_loss(&story), Lost::IfADiskIsOld);
        assert!(story.wait_until(secs(5), |it| it.world.leader_of(0).is_some())?);
        assert_eq!(story.pay(third, 3, secs(2))?, loss == Loss::SinceBackup);
    }
    Ok(())
}

#[test]
fn a_node_that_was_written_off_after_a_power_cut_and_then_dropped_keeps_its_files() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [a, b, missing] = story.nodes();
    story.stop(missing);
    [a, b].into_iter().for_each(|node| story.restart(node, Loss::Unsynced));
    story.wait(secs(8))?;
    assert!(story.write_off(&[missing])?);
    assert!(story.wait_until(secs(30), |it| it.replica(a).unwrap().voters.len() == 2)?);
    assert!(story.pay(a, 2, secs(1))?);
    story.start(missing);
    assert!(story.wait_until(secs(20), |it| it.replica(a).unwrap().voters.len() == 3)?);
    assert_eq!(story.count("replicas_damaged"), 0);
    story.end(&[])
}
