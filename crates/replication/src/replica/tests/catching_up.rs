//! Who is sent old entries at full speed.

use super::*;

#[test]
fn only_the_follower_that_a_majority_needs_is_hurried() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    scene.rejoin();
    scene.lead();
    let first = scene.replica.log_end();
    for _ in 0..300 {
        scene.replica.propose(&mut scene.lane.for_replica(), vec![1; 4 << 10]);
        scene.sent();
    }
    let acknowledge = |scene: &mut Scene, follower, entries| {
        let end = LogEnd { index: first.index + entries, ..first };
        scene.step(follower, MessageType::MsgAppendResponse, first.term, at(end));
        scene.sent();
    };
    // Both are far behind, and what B was sent beyond that is lost.
    acknowledge(&mut scene, B, 100);
    scene.replica.raft.report_unreachable(B.0);
    scene.lane.turn.load.wanted = 90;
    scene.replica.pace_followers(scene.lane.view());
    acknowledge(&mut scene, C, 0);
    acknowledge(&mut scene, B, 101);

    let sent_to =
        |it: ReplicaId| scene.replica.raft.raft.prs().get(it.0).unwrap().next_idx - 1 - first.index;
    assert_eq!(sent_to(B), 300);
    assert!((1..=20).contains(&sent_to(C)), "{}", sent_to(C));
}
