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
