//! A write-off leaves one voter, which needs no other to be elected or to commit. It crashes as it takes over.

use meridian_model::NodeId;
use meridian_sim::{Fault, Options, Step, Violation};

use crate::story::*;

/// Returns when the survivor has installed its log.
fn left_alone() -> Result<(Story, NodeId, [NodeId; 2]), Violation> {
    let mut story = Story::begin(4, 3, Options::default())?;
    let [survivor, lost @ ..] = story.nodes::<3>();
    assert!(story.pay(survivor, 2, secs(1))?);
    story.kill_all(&lost);
    story.wait(secs(7))?;
    assert!(story.write_off(&lost)?);
    Ok((story, survivor, lost))
}

#[test]
fn a_sole_voter_that_is_killed_as_it_is_elected_never_leads_that_term_again() -> Ending {
    for step in [Step::Stands, Step::Elected] {
        let (mut story, survivor, lost) = left_alone()?;
        assert!(story.wait_for(survivor, step, secs(2))?);
        story.kill_all(&[survivor]);
        story.start(survivor);
        story.wait(secs(10))?;
        lost.into_iter().for_each(|node| story.start(node));
        story.end(&[])?;
    }
    Ok(())
}

/// The first install commits a drop, and is lost in a crash. The world must still know of that drop after the second.
#[test]
fn a_replica_that_was_dropped_by_a_log_that_is_installed_twice_may_be_erased() -> Ending {
    let mut story = Story::begin(4, 3, Options::default())?;
    let [survivor, lost, dropped] = story.nodes();
    story.kill_all(&[dropped]);
    assert!(story.wait_for(survivor, Step::Removes(dropped), secs(30))?);
    story.kill_all(&[lost]);
    story.wait(secs(3))?;
    story.then(Fault::Retire { node: dropped });
    story.start(dropped);
    story.wait(secs(7))?;
    assert!(story.write_off(&[lost])?);
    story.kill_all(&[survivor]);
    story.start(survivor);
    story.wait(secs(25))?;
    assert!(story.write_off(&[lost])?);
    story.start(lost);
    assert!(story.wait_until(secs(90), |it| it.replica(dropped).is_none())?);
    story.end(&[])
}
