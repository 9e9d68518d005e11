//! What a node says of its masters when it answers a census.

use super::*;

#[test]
fn the_masters_word_is_passed_on_only_if_it_is_newer_than_the_askers_start() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    scene.lane.turn.rollback_evidence.masters_remember = true;
    for (asked, answered, is_passed_on) in [(7, 7, false), (9, 7, false), (9, 8, true)] {
        let Lane { turn, peers, replication, .. } = &mut scene.lane;
        turn.rollback_evidence.round_asked = asked;
        turn.rollback_evidence.round_answered = answered;
        replication.answer_census(turn, peers, Endpoint { node: 1, lane: 0 }, vec![0]);
        let is_word = |it: &wire::Message| matches!(it, wire::Message::MastersHeard { .. });
        assert_eq!(scene.sent().iter().any(is_word), is_passed_on, "{asked} {answered}");
    }
}
