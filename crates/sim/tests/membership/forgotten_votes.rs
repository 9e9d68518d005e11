//! A voter forgets a vote, and those whom it asks have not heard of the candidate's term. So it
//! votes again in that term, which then has two leaders.

use meridian_engine::{Limits, Safeguard};
use meridian_model::NodeId;
use meridian_sim::{Check, Fault, Loss, Options, Shape, Step};

use crate::story::*;

/// `candidate` needs the votes of `forgetful` and `late`. The first gives it, and comes back on its
/// backup. The request to the second is on its way meanwhile, and `other` never gets one.
/// A learner must not stand at all.
fn vote_twice(mut story: Story, [candidate, forgetful, late, other]: [NodeId; 4]) -> Ending {
    let is_voter = story.replica(candidate).unwrap().voters.contains(&candidate);
    assert_eq!(story.wait_for(candidate, Step::Stands, secs(4))?, is_voter);
    story.delay(candidate, late, secs(4));
    assert_eq!(story.wait_for(forgetful, Step::Votes { candidate }, secs(1))?, is_voter);
    story.wait(BRIEFLY)?;
    story.then(Fault::Pause { node: candidate, length: secs(5) });

    // It hears from every voter but the candidate, and then elects a leader with `other` alone.
    story.then(Fault::Mend);
    story.part(&[candidate], &[forgetful, other]);
    story.part(&[late], &[other]);
    story.restart(forgetful, Loss::SinceBackup);
    story.wait_while_recovering(forgetful)?;
    story.part(&[late], &[forgetful]);
    story.wait(secs(2))?;
    story.pay(other, 2, secs(1))?;

    // The request arrives, and the candidate wakes. It must not spend the same money.
    story.wait(secs(4))?;
    story.read(candidate);
    story.pay(candidate, 3, secs(1))?;
    story.end(&[])
}

/// The candidate is a learner, and only its own log holds its promotion.
fn a_learner_stands(options: Options) -> Ending {
    let mut story = Story::begin(3, 3, options)?;
    let [leader, other, leaving] = story.nodes();
    let learner = story.replace(leaving);
    assert!(story.wait_for(leader, Step::Promotes(learner), secs(15))?);
    story.then(Fault::BackUp { node: leader });
    story.mute(&[leader], &[other, leaving]);
    story.part(&[other], &[leaving, learner]);
    vote_twice(story, [learner, leader, leaving, other])
}

/// The same with a stand-in.
fn a_stand_in_stands(options: Options) -> Ending {
    let limits = Limits { heal_after: Some(secs(5)), ..Limits::default() };
    let shape = Shape { nodes: 4, groups: 1, limits, ..Shape::default() };
    let mut story = Story::begin_in(shape, options)?;
    let ([leader, other, away], learner) = (story.nodes(), 3);
    story.part(&[away], &[leader, other, learner]);
    assert!(story.wait_for(leader, Step::Promotes(learner), secs(15))?);
    story.then(Fault::BackUp { node: leader });
    story.then(Fault::Mend);
    story.mute(&[leader], &[other, away]);
    story.part(&[other], &[away, learner]);
    vote_twice(story, [learner, leader, away, other])
}

/// The candidate has just been removed. It has that entry, but never hears of its commit.
fn a_removed_voter_stands(options: Options) -> Ending {
    let mut story = Story::begin(3, 3, options)?;
    let [leader, other, removed] = story.nodes();
    let newcomer = story.replace(removed);
    // A report by the old file would not count.
    story.world.give_newest_file(other);
    assert!(story.wait_for(leader, Step::Removes(removed), secs(15))?);
    story.then(Fault::BackUp { node: leader });
    assert!(story.wait_for(leader, Step::CommitsChange, secs(1))?);
    story.part(&[removed], &[leader, other]);
    story.wait(BRIEFLY)?;

    // The leader's first restart on that backup leaves the removed voter with the best log.
    story.restart(leader, Loss::SinceBackup);
    story.wait_while_recovering(leader)?;
    story.then(Fault::Mend);
    story.part(&[other], &[leader, removed, newcomer]);
    story.part(&[leader], &[newcomer]);
    vote_twice(story, [removed, leader, newcomer, other])
}

#[test]
fn a_learner_that_holds_its_promotion_gets_no_vote() -> Ending {
    a_learner_stands(Options::default())?;
    a_stand_in_stands(Options::default())
}

#[test]
fn a_vote_for_a_removed_voter_is_not_given_again() -> Ending {
    a_removed_voter_stands(Options::default())
}

#[test]
fn without_crash_vectors_a_removed_voter_is_a_second_leader() {
    assert_eq!(without(Safeguard::CrashVectors, a_removed_voter_stands), Some(Check::OneLeader));
}
