//! A node's host stands still, and the node is started elsewhere on a copy of its folder. Later the old host wakes.
//! Nothing was put back there, so it gets no signal.

use meridian_cluster::write_off;
use meridian_model::NodeId;
use meridian_sim::{Check, Fault, Loss, Shape, Violation};
use meridian_time::Span;

use crate::scene::*;
use crate::story::{Ending, Story, secs};

/// The third voter's process is down when the node moves. Returns the leader, the node and that voter.
fn moved_beside_a_process_that_is_down() -> Result<(Story, [NodeId; 3]), Violation> {
    let mut story = begin(cluster(3))?;
    let nodes @ [_, moved, absent] = story.nodes();
    story.kill(absent, Span::MAX);
    story.wait(secs(1))?;
    story.then(Fault::Twin { node: moved, loss: Loss::Unsynced });
    story.wait(secs(15))?;
    assert_eq!(story.replica(moved).unwrap().waiting_for, [absent]);
    Ok((story, nodes))
}

/// It meets only the third voter, whose process is started if it is down. Returns whether the two have elected a leader.
fn wake_the_old_host(
    story: &mut Story,
    [leader, moved, absent]: [NodeId; 3],
) -> Result<bool, Violation> {
    story.part(&[leader], &[moved, absent]);
    story.wait(secs(1))?;
    story.then(Fault::SwapTwins { node: moved });
    story.start(absent);
    story.wait_until(secs(15), |it| it.leads(moved) || it.leads(absent))
}

#[test]
fn the_old_host_of_a_node_that_has_caught_up_elsewhere_backs_nobody() -> Ending {
    let (mut story, nodes @ [leader, moved, absent]) = moved_beside_a_process_that_is_down()?;
    story.start(absent);
    story.wait(secs(5))?;
    story.kill(absent, Span::MAX);
    assert!(story.pay(leader, 2, secs(3))?);
    assert!(!wake_the_old_host(&mut story, nodes)?);
    story.then(Fault::KillTwin { node: moved });
    story.end(&[])
}

/// The voter that was done without has not heard of the move. That is why a daemon whose folder has moved takes neither word.
#[test]
fn a_release_or_a_write_off_on_a_moved_folder_would_let_its_old_host_form_a_second_group() -> Ending
{
    for is_written_off in [false, true] {
        let (mut story, nodes @ [leader, moved, absent]) = moved_beside_a_process_that_is_down()?;
        story.then(Fault::BackUp { node: moved });
        match is_written_off {
            true => assert!(story.write_off(&[absent])?),
            false => story.then(Fault::Release { node: moved, group: 0 }),
        }
        story.wait(secs(3))?;
        assert!(story.pay(leader, 2, secs(3))?);
        // The old host has not heard of the write-off either. Nor may its masters have, or they would fence it.
        if is_written_off {
            [leader, moved]
                .into_iter()
                .for_each(|node| story.then(Fault::Pause { node, length: secs(60) }));
            (0..5).for_each(|master| story.then(Fault::WipeMaster { region: 0, master }));
        }
        story.then(Fault::FileFromBackup { node: moved, number: 0, length: secs(60) });
        let objection = wake_the_old_host(&mut story, nodes).unwrap_err();
        assert!(matches!(objection.check, Check::OneLeader | Check::OneLog), "{objection:?}");
    }
    Ok(())
}

/// Two voters move at once and go back, so neither has heard of the other's move. The third had, and is lost. So had the masters.
#[test]
fn a_write_off_calls_no_voters_intact_that_are_back_on_their_old_hosts() {
    let mut story = begin(Shape { signals_restores: false, ..cluster(3) }).unwrap();
    let [lost, moved @ ..] = story.nodes::<3>();
    story.kill_all(&moved);
    for node in moved {
        story.then(Fault::BackUp { node });
        story.start(node);
        // Its new host has no mark.
        story.restart(node, Loss::Unsynced);
    }
    story.wait(secs(15)).unwrap();
    assert!(story.pay(lost, 2, secs(3)).unwrap());

    story.stop(lost);
    for node in moved {
        story.then(Fault::Crash { node, loss: Loss::SinceBackup, length: Span::MAX });
        story.then(Fault::RestoreMemory { node });
    }
    moved.into_iter().for_each(|node| story.start(node));
    story.wait(secs(10)).unwrap();
    story.write_off(&[lost]).unwrap();
    let loss = story.world.last_write_off().unwrap().as_ref().unwrap().plan.loss();
    assert_eq!(loss, write_off::Loss::IfADiskIsOld);
}

/// The sole survivor of a write-off confirms a transfer, and is put back with its memory to when it was frozen.
/// The written-off voters return, so all three are frozen, and each seems intact to itself.
#[test]
fn a_write_off_calls_no_sole_survivor_intact_that_was_put_back() -> Ending {
    let mut story = begin(Shape { signals_restores: false, ..cluster(7) })?;
    let [survivor, lost @ ..] = story.nodes::<3>();
    story.kill_all(&lost);
    story.wait(secs(7))?;
    story.begin_write_off(&lost);
    story.wait(Span::from_millis(500))?;
    story.kill_all(&[survivor]);
    story.then(Fault::BackUp { node: survivor });
    story.start(survivor);
    story.wait(secs(7))?;
    assert!(story.write_off(&lost)?);
    story.wait(secs(5))?;
    assert!(story.pay(survivor, 2, secs(5))?, "{:?}", story.world.unsettled());
    story.wait(secs(2))?;

    story.then(Fault::Crash { node: survivor, loss: Loss::SinceBackup, length: Span::MAX });
    story.then(Fault::RestoreMemory { node: survivor });
    story.nodes::<3>().into_iter().for_each(|node| story.start(node));
    story.wait(secs(10))?;
    story.begin_write_off(&[]);
    let loss = story.world.last_write_off().unwrap().as_ref().unwrap().plan.loss();
    assert_eq!(loss, write_off::Loss::IfADiskIsOld);
    Ok(())
}
