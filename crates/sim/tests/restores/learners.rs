//! A leader's entry reaches only a learner, and the leader is put back just as another stamped transfer arrives.

use meridian_model::NodeId;
use meridian_sim::{Fault, Shape, Violation};
use meridian_time::Span;

use crate::scene::*;
use crate::story::{Ending, Story, secs};

/// Returns the leader, and whether it has logged a second entry in the place of the learner's.
fn put_back_during_a_move(signals_restores: bool) -> Result<(Story, NodeId, bool), Violation> {
    let undone = ms(400);
    let learner_of = |story: &Story, leader| story.replica(leader).unwrap().learners[0];
    let (mut story, leader) = with_a_snapshot(|| {
        let mut story = begin(Shape { signals_restores, ..cluster(6) })?;
        let ([leader, second, third], outsiders) = (story.nodes(), story.outsiders());
        story.then(Fault::Retire { node: third });
        let is_filled = |it: &Story, node| it.replica(node).is_some_and(|it| it.last_index > 0);
        assert!(
            story.wait_until(secs(30), |it| outsiders.iter().any(|&node| is_filled(it, node)))?
        );
        [second, third].into_iter().for_each(|node| story.stop(node));
        let sender = *outsiders.iter().find(|&&it| it != learner_of(&story, leader)).unwrap();
        story.read(sender);
        story.wait(ms(20))?;
        // Its witnesses answer before the link to the leader slows down.
        let rounds = story.world.coverage()["witness_rounds"];
        story.pay(sender, 3, Span::ZERO)?;
        while story.world.coverage()["witness_rounds"] == rounds {
            story.wait(Span::from_micros(10))?;
        }
        story.delay(sender, leader, undone + ms(40));
        story.wait(ms(30)).map(|()| (story, leader))
    })?;
    let (learner, revert_at) = (learner_of(&story, leader), story.world.now() + undone);
    let before = story.last_index(leader);
    story.pay(learner, 2, undone)?;
    assert!(story.last_index(learner) > before, "it has the first entry");
    story.wait(revert_at - story.world.now())?;
    story.stop(learner);
    story.deafen(leader, secs(2));
    story.revert(leader);
    let has_logged = |it: &Story| it.replica(leader).is_some_and(|it| it.last_index > before);
    let has_logged = story.wait_until(ms(50), has_logged)?;
    Ok((story, leader, has_logged))
}

#[test]
fn a_restored_leader_logs_no_second_entry_where_only_a_learner_has_the_first() -> Ending {
    let (mut story, leader, has_logged) = put_back_during_a_move(true)?;
    assert!(!has_logged && !story.world.is_up(leader));
    story.world.node_ids().for_each(|node| story.start(node));
    story.end(&[])
}

#[test]
fn without_a_signal_a_restored_leader_logs_a_second_entry_beside_the_learners() {
    assert_eq!(put_back_during_a_move(false).map(|it| it.2), Ok(true));
}
