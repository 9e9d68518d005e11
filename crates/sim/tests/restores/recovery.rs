//! How a restored machine comes back: unaided beside its peers, and by no release before it has caught up.

use meridian_sim::{Fault, Loss, Shape, Violation};

use crate::scene::*;
use crate::story::{Ending, Story, secs};

fn with_a_snapshot_of(place: usize, shape: Shape) -> Result<Story, Violation> {
    let tell = || begin(shape).map(|story| (story.voters()[place], story)).map(|it| (it.1, it.0));
    with_a_snapshot(tell).map(|it| it.0)
}

/// Its peers have had frames with numbers that it is yet to reach. Its counter may have lost and gained days too.
#[test]
fn a_restored_machine_rejoins_however_much_it_had_sent() -> Ending {
    for (undone, jumps) in [(300, &[][..]), (0, &[-3, 3])] {
        let mut story = with_a_snapshot_of(1, cluster(3))?;
        let [leader, restored, third] = story.nodes();
        story.wait(secs(undone))?;
        for days in jumps {
            story.then(Fault::Jump { node: restored, by: secs(days * 86_400) });
            story.wait(secs(5))?;
        }
        story.revert(restored);
        story.wait(secs(5))?;
        story.stop(third);
        assert!(story.pay(leader, 2, secs(3))?, "the restored node has not rejoined");
        story.start(third);
        story.end(&[])?;
    }
    Ok(())
}

/// The machine's partner in a transfer is down. However often it then restarts or reboots, its disk is known to be old.
#[test]
fn a_restored_machine_is_not_released_before_it_has_caught_up() -> Ending {
    let cases =
        [cluster(3), stock(3)].into_iter().flat_map(|it| (0..3).map(move |reboots| (it, reboots)));
    for (place, (shape, reboots)) in cases.flat_map(|it| [(0, it), (1, it)]) {
        let mut story = with_a_snapshot_of(place, shape)?;
        let nodes @ [leader, _, laggard] = story.nodes();
        let (restored, partner) = (nodes[place], nodes[1 - place]);
        story.part(&[laggard], &[restored, partner]);
        assert!(story.pay(leader, 2, secs(1))?);
        story.stop(partner);
        story.wait(UNDONE)?;
        story.revert_and_set_forward(restored);
        story.await_restart(restored)?;
        story.then(Fault::Mend);
        story.wait(secs(10))?;
        for _ in 0..reboots {
            story.restart(restored, Loss::Unsynced);
            story.wait(secs(10))?;
        }
        assert_eq!(story.replica(restored).unwrap().waiting_for, [partner]);
        story.then(Fault::Release { node: restored, group: 0 });
        story.wait(secs(5))?;
        assert!(story.is_recovering(restored), "it was released, after {reboots} reboots");
        story.start(partner);
        story.end(&[])?;
    }
    Ok(())
}

#[test]
fn a_restored_machine_that_has_caught_up_is_proved_by_its_mark_and_can_be_released() -> Ending {
    for shape in [cluster(3), stock(3)] {
        let mut story = with_a_snapshot_of(1, shape)?;
        let [leader, restored, third] = story.nodes();
        story.wait(UNDONE)?;
        story.revert(restored);
        story.wait(secs(10))?;
        story.stop(third);
        story.restart_process(restored);
        story.wait(secs(3))?;
        assert!(story.pay(leader, 2, secs(2))?, "its mark proves nothing");
        story.restart(restored, Loss::Unsynced);
        story.wait(secs(10))?;
        story.then(Fault::Release { node: restored, group: 0 });
        story.wait(secs(3))?;
        assert!(story.pay_from(leader, (3, 1), secs(2))?, "the release was refused");
        story.start(third);
        story.end(&[])?;
    }
    Ok(())
}

/// A start without a mark plays the new machine, and the old one comes back from a snapshot with its mark.
#[test]
fn a_machine_that_is_restored_after_its_folder_was_released_elsewhere_loses_no_transfer() -> Ending
{
    let mut story = begin(cluster(3))?;
    let [peer, node, laggard] = story.nodes();
    story.part(&[laggard], &[peer, node]);
    story.then(Fault::BackUp { node });
    story.restart(node, Loss::Unsynced);
    story.wait(secs(10))?;
    story.then(Fault::Release { node, group: 0 });
    story.wait(secs(3))?;
    assert!(story.pay(peer, 2, secs(2))?);
    [peer, node].into_iter().for_each(|node| story.stop(node));
    story.then(Fault::RestoreMemory { node });
    story.then(Fault::Start { node, loss: Loss::SinceBackup });
    story.then(Fault::Mend);
    story.wait(secs(15))?;
    assert!(story.is_recovering(node) && story.world.is_restore_recorded(node));
    story.start(peer);
    story.end(&[])
}
