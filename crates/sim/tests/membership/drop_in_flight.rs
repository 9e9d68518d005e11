//! A has logged the drop of C, and B loses its disk before that is committed. A does not count C's vote, so it needs B's.

use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Options, Violation};
use meridian_time::Span;

use crate::story::*;

/// B dies at each of these moments after C, of which some are too early or too late for the drop to be in flight.
#[test]
#[should_panic(expected = "the group has stopped")]
fn known_bug_a_disk_that_is_lost_while_another_voters_drop_is_in_flight_stops_the_group() {
    lose_a_disk_beside_a_drop().unwrap();
}

fn lose_a_disk_beside_a_drop() -> Ending {
    let mut times_in_flight = 0;
    for millis in (19_000..21_000).step_by(50) {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [a, b, c] = story.nodes();
        assert!(story.pay(a, 2, secs(5))?);
        story.kill_all(&[c]);
        story.wait(Span::from_millis(millis))?;
        story.stop(b);
        story.wait(secs(5))?;
        let left = story.replica(a).unwrap();
        if left.voters.len() < 3 {
            continue;
        }
        times_in_flight += u32::from(left.last_index > left.applied_index);
        story.start(c);
        story.then(Fault::Start { node: b, loss: Loss::Everything });
        story.wait(secs(30))?;
        assert!(story.world.leader_of(0).is_some(), "the group has stopped: {millis}");
        story.end(&[])?;
    }
    assert!(times_in_flight > 0);
    Ok(())
}

/// Tells a story for each moment after a voter fell silent at which its drop may be about to be proposed.
/// The story returns whether the drop was in flight.
fn around_the_drop(story: impl Fn(Span) -> Result<bool, Violation>) -> Ending {
    let mut times_in_flight = 0;
    for millis in (19_000..21_000).step_by(100) {
        times_in_flight += u32::from(story(Span::from_millis(millis))?);
    }
    assert!(times_in_flight > 0);
    Ok(())
}

fn has_an_undecided_drop(story: &Story, node: NodeId, voters: usize) -> bool {
    story
        .replica(node)
        .is_some_and(|it| it.voters.len() == voters && it.last_index > it.applied_index)
}

/// C has the longest log, and does not count its own vote.
#[test]
#[should_panic(expected = "the group has stopped")]
fn known_bug_a_lost_disk_stops_the_group_if_only_the_dropped_voter_has_its_drop() {
    let tell = |moment| {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [a, b, c] = story.nodes();
        assert!(story.pay(a, 2, secs(5))?);
        story.mute(&[c], &[a, b]);
        story.wait(moment)?;
        story.kill_all(&[b]);
        story.wait(secs(5))?;
        if !has_an_undecided_drop(&story, c, 3) {
            return Ok(false);
        }
        story.stop(a);
        story.then(Fault::Mend);
        story.start(b);
        story.wait(secs(3))?;
        story.then(Fault::Start { node: a, loss: Loss::Everything });
        story.wait(secs(30))?;
        assert!(story.world.leader_of(0).is_some(), "the group has stopped: {moment:?}");
        story.end(&[]).map(|()| true)
    };
    around_the_drop(tell).unwrap();
}

/// B and C go on without A, and then both lose what they did.
#[test]
fn a_deposed_leader_with_a_drop_is_not_elected_beside_an_empty_disk_and_an_old_one() -> Ending {
    around_the_drop(|moment| {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [a, b, c] = story.nodes();
        story.then(Fault::BackUp { node: c });
        story.part(&[c], &[a, b]);
        story.wait(moment)?;
        story.then(Fault::Mend);
        story.part(&[a], &[b, c]);
        story.wait(secs(10))?;
        if !has_an_undecided_drop(&story, a, 3) {
            return Ok(false);
        }
        assert!(story.pay(b, 2, secs(5))?);
        story.restart(b, Loss::Everything);
        story.restart(c, Loss::SinceBackup);
        story.then(Fault::Mend);
        story.wait(secs(30))?;
        assert_eq!(story.world.leader_of(0), None, "it serves an old ledger: {moment:?}");
        Ok(true)
    })
}

/// The longest logs need three votes of four, and neither blank replica could recover without the other's report.
#[test]
#[should_panic(expected = "the group has stopped")]
fn known_bug_two_lost_disks_of_five_beside_a_drop_in_flight_stop_the_group() {
    let tell = |moment| {
        let mut story = Story::begin(5, 5, Options::default())?;
        let [a, b, c, _, e] = story.nodes();
        story.kill_all(&[e]);
        story.wait(moment)?;
        story.kill_all(&[b, c]);
        story.wait(secs(5))?;
        if !has_an_undecided_drop(&story, a, 5) {
            return Ok(false);
        }
        story.start(e);
        story.wait(secs(2))?;
        [b, c]
            .into_iter()
            .for_each(|node| story.then(Fault::Start { node, loss: Loss::Everything }));
        story.wait(secs(60))?;
        assert!(story.world.leader_of(0).is_some(), "the group has stopped: {moment:?}");
        Ok(true)
    };
    around_the_drop(tell).unwrap();
}
