//! A machine is put back, with no signal, to a snapshot from before one of its peers joined the group. That peer has
//! heard the undone time on a link of which the snapshot knows nothing.

use meridian_sim::{Fault, Shape};

use crate::scene::*;
use crate::story::{Ending, secs};

/// The leader and the machine confirm a transfer that the newcomer misses. Then the leader goes down.
fn beside_a_newcomer(restarts: [bool; 2]) -> Ending {
    let (mut story, restored) = with_a_snapshot(|| {
        let story = begin(Shape { signals_restores: false, ..stock(3) })?;
        let node = story.voters()[1];
        Ok((story, node))
    })?;
    if restarts[0] {
        story.restart_process(restored);
        story.wait(secs(3))?;
    }
    let replaced = story.voters()[2];
    story.replace(replaced);
    story.wait(secs(20))?;
    story.stop(replaced);
    let leader = story.world.leader_of(0).expect("it serves");
    let others = Vec::from_iter(story.voters().into_iter().filter(|&it| it != restored));
    let (partner, newcomer) = (others[0].min(others[1]), others[0].max(others[1]));
    story.part(&[newcomer], &[restored, partner]);
    story.wait(secs(if leader == newcomer { 3 } else { 0 }))?;
    assert!(story.pay(partner, 2, secs(1))?);
    story.stop(partner);
    story.revert_and_set_forward(restored);
    if restarts[1] {
        story.restart_process(restored);
    }
    story.then(Fault::Mend);
    story.wait(secs(10))?;
    let seen = (story.world.leader_of(0), story.world.coverage().get("forks found").copied());
    story.start(partner);
    story.end(&[])?;
    assert_eq!(seen, (None, Some(1)), "{restarts:?}");
    Ok(())
}

#[test]
fn a_peer_that_joined_after_the_snapshot_refuses_the_fork() -> Ending {
    beside_a_newcomer([false, false])
}

#[test]
fn a_newcomer_refuses_the_fork_of_a_process_that_restarted_in_the_undone_time() -> Ending {
    beside_a_newcomer([true, false])
}

#[test]
fn a_newcomer_refuses_the_fork_of_a_process_that_restarts_after_the_restore() -> Ending {
    beside_a_newcomer([false, true])
}
