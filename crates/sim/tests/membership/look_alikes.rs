//! Why the groups of `known_stops` wait. Each story is told twice, and the replicas that are up see the same in both.
//! In one telling they lack a confirmed transfer, although only one voter's disk is old.

use meridian_engine::{GroupStatus, Role};
use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Options, Step, Violation};

use crate::story::*;

/// A replica's log, its members, and whom it waits for.
type Seen = ((u64, u64), [Vec<NodeId>; 3]);

/// Only `up` start again, and those in `old` on their backups. Afterwards all return, and nothing may be lost.
fn reboot(mut story: Story, up: &[NodeId], old: &[NodeId]) -> Result<Vec<Seen>, Violation> {
    story.world.node_ids().for_each(|node| story.stop(node));
    story.then(Fault::Mend);
    for &node in up {
        let loss = if old.contains(&node) { Loss::SinceBackup } else { Loss::Unsynced };
        story.then(Fault::Start { node, loss });
    }
    story.wait(secs(30))?;
    let seen = |it: GroupStatus| {
        assert_eq!(it.role, Role::Recovering);
        ((it.last_term, it.last_index), [it.voters, it.learners, it.waiting_for])
    };
    let seen = up.iter().filter_map(|&node| story.replica(node)).map(seen).collect();
    story.world.node_ids().filter(|it| !up.contains(it)).for_each(|node| story.start(node));
    story.end(&[]).map(|()| seen)
}

#[test]
fn a_sole_survivor_that_reboots_cannot_tell_whether_its_group_has_grown_again() -> Ending {
    let tell = |has_grown: bool| {
        let mut story = Story::begin_in(one_group_among(7, true), Options::default())?;
        let [a, b, c] = story.nodes();
        story.kill_all(&[b, c]);
        story.wait(secs(7))?;
        assert!(story.write_off(&[b, c])?);
        story.wait(secs(5))?;
        story.then(Fault::BackUp { node: a });
        if has_grown {
            [b, c].into_iter().for_each(|node| story.start(node));
            assert!(story.wait_until(secs(30), |it| it.world.unsettled().is_none())?);
            assert!(story.pay(a, 2, secs(5))?);
        }
        let up = Vec::from_iter(story.world.node_ids().filter(|it| ![b, c].contains(it)));
        reboot(story, &up, has_grown.then_some(a).as_slice())
    };
    assert_eq!(tell(true)?, tell(false)?);
    Ok(())
}

/// C's disk no longer counts once it is removed.
#[test]
fn voters_that_reboot_during_a_move_cannot_tell_whether_it_has_ended() -> Ending {
    let tell = |has_ended: bool| {
        let mut story = Story::begin(3, 3, Options::default())?;
        let voters @ [a, b, c] = story.nodes();
        let new = story.replace(c);
        assert!(story.wait_for(a, Step::Adds(new), secs(10))?);
        story.part(&[new], &voters);
        story.wait(secs(1))?;
        [a, c].into_iter().for_each(|node| story.then(Fault::BackUp { node }));
        story.stop(b);
        if has_ended {
            story.then(Fault::Mend);
            assert!(story.wait_for(a, Step::Removes(c), secs(10))?);
            story.wait(secs(1))?;
            assert!(story.pay(a, 2, secs(5))?);
        }
        story.world.node_ids().for_each(|node| story.stop(node));
        story.reboot_masters(0..5);
        reboot(story, &voters, &if has_ended { vec![a, c] } else { vec![] })
    };
    assert_eq!(tell(true)?, tell(false)?);
    Ok(())
}
