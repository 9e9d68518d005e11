//! A replica that has lost its data gets a checkpoint first, and then the log. Between the two it has a copy, but
//! not all that it once acknowledged.

use meridian_cluster::write_off;
use meridian_sim::{Fault, Loss, Options, Shape, Step, Violation};

use crate::story::*;

/// A and B confirm a transfer that C misses. B loses its data, and A dies when B has only an earlier checkpoint.
fn half_refill(shape: Shape, reboots: bool) -> Result<Story, Violation> {
    let mut story = Story::begin_in(shape, Options::default())?;
    let [a, b, c] = story.nodes();
    // The leader makes a checkpoint for this refill, and keeps it for the next.
    story.restart(c, Loss::Everything);
    story.wait(secs(10))?;
    story.then(Fault::StuckBooks { node: a, length: secs(30) });
    story.mute(&[a], &[c]);
    assert!(story.pay(a, 2, secs(2))?);
    story.restart(b, Loss::Everything);
    assert!(story.wait_for(b, Step::Fetches { from: a }, secs(10))?);
    assert!(story.wait_for(b, Step::ReplacesBook, secs(10))?);
    story.stop(a);
    story.wait(secs(1))?;
    if reboots {
        story.restart(b, Loss::Unsynced);
    }
    story.then(Fault::Mend);
    story.wait(secs(7))?;
    let it = story.replica(b).unwrap();
    assert!(it.voters.contains(&b) && it.waiting_for == [a], "{it:?}");
    Ok(story)
}

#[test]
fn a_half_refilled_replica_is_not_released() -> Ending {
    for reboots in [true, false] {
        let mut story = half_refill(one_group_among(3, true), reboots)?;
        let [a, b, _] = story.nodes();
        story.then(Fault::Release { node: b, group: 0 });
        story.wait(secs(5))?;
        assert!(story.replica(b).unwrap().refuses_release);
        story.start(a);
        story.end(&[])?;
    }
    Ok(())
}

#[test]
fn a_write_off_counts_a_half_refilled_replica_among_the_lost_voters() -> Ending {
    let mut story = half_refill(one_group_among(3, true), true)?;
    let [a, _, _] = story.nodes();
    story.begin_write_off(&[a]);
    let run = story.world.last_write_off().unwrap().as_ref().unwrap();
    assert_eq!(run.plan.loss(), write_off::Loss::Unreplicated);
    Ok(())
}
