//! What a write-off may go by.

use super::*;

/// B and C are gone, and node 3, where the group is wanted too, has said that it has no copy.
fn peers_missing_frames() -> Scene {
    let mut scene = Scene::wanted_on(&[0, 2, 3], &[ME, B, C], &[]);
    scene.rejoin();
    scene.wait(timing::LEADERLESS);
    scene.has_no_copy(3);
    scene
}

fn has_acted(scene: &Scene) -> Option<bool> {
    scene.replica.ruling().map(|it| it.has_acted)
}

/// In another life the node may have had the group, and passed it on to a node that was named.
#[test]
fn a_write_off_goes_only_by_answers_to_its_own_round_from_a_life_that_began_before_it() {
    for (is_late, life, ruling) in
        [(false, 0, Some(true)), (true, 0, None), (false, 1, Some(false))]
    {
        let mut scene = peers_missing_frames();
        let before = scene.replica.round;
        scene.say(&[1, 2]);
        assert_eq!(has_acted(&scene), None);
        let round = if is_late { before } else { scene.replica.round };
        scene.replica.has_no_copy(
            &mut scene.lane.for_replica(),
            3,
            NoCopy { wanted: vec![], epoch: 0, round, life },
        );
        assert_eq!(has_acted(&scene), ruling);
    }
}

#[test]
fn a_write_off_that_is_not_answered_in_time_is_refused_for_good() {
    let mut scene = peers_missing_frames();
    scene.say(&[1, 2]);
    let (wanted, round) = (vec![0, 3, 4], scene.replica.round);
    scene.replica.has_no_copy(
        &mut scene.lane.for_replica(),
        3,
        NoCopy { wanted, epoch: 0, round, life: 0 },
    );
    assert_eq!(has_acted(&scene), None, "that file is newer, and node 4 has not been asked");
    scene.wait(timing::WRITE_OFF);
    scene.replica.tick(&mut scene.lane.for_replica());
    scene.has_no_copy(3);
    assert_eq!((has_acted(&scene), scene.lane.turn.counters.write_offs), (Some(false), 0));
}

/// The learner's log has grown since it answered, and it has been given a command of its own.
#[test]
fn a_takeover_gives_way_to_a_better_copy_that_claims_the_group() {
    for is_pending in [true, false] {
        let mut scene = peers_missing_frames();
        scene.say(&[1, 2]);
        if !is_pending {
            scene.has_no_copy(3);
            assert_eq!(scene.replica.electorate().count(), 1);
        }
        scene.polled(LEARNER, Some(after_base(1)));
        scene.has_no_copy(3);
        assert_eq!(scene.replica.electorate().count(), 3);
    }
}

#[test]
fn a_leader_takes_no_word_and_lets_no_peer_decide_one() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    scene.rejoin();
    scene.lead();
    assert_eq!(scene.replica.view(), None);
    for claim in [Some(scene.replica.log_end()), None] {
        scene.polled(B, claim);
        assert_eq!(scene.said(|it| matches!(it, ReplicaMessage::Report(_))), claim.is_none());
    }
}
