//! A voter that is a majority by itself.

use super::*;

#[test]
fn a_sole_voter_leads_only_once_its_vote_is_on_its_disk() {
    let mut scene = Scene::new(&[ME], &[LEARNER]);
    scene.replica.state = State::Rejoined;
    scene.sent();
    scene.wait(timing::LEADERLESS);
    scene.replica.tick(&mut scene.lane.for_replica());
    scene.replica.advance(&mut scene.lane.for_replica());
    assert_eq!(scene.replica.term(), BASE.term + 1);
    assert!(!scene.said(|it| matches!(it, ReplicaMessage::Raft(_))) && !scene.replica.leads());
    scene.replica.persisted(&mut scene.lane.for_replica(), u64::MAX);
    assert!(scene.said(|it| matches!(it, ReplicaMessage::Raft(_))) && scene.replica.leads());
}

#[test]
fn a_late_handover_does_not_elect_a_sole_voter() {
    let mut scene = Scene::new(&[ME], &[]);
    scene.replica.state = State::Rejoined;
    let zero = meridian_time::Timestamp::ZERO;
    scene.lane.clock = Ok(meridian_time::Interval { earliest: zero, latest: zero });
    let mut word = Message { to: B.0, ..Message::default() };
    scene.replica.set_expiry(scene.lane.view(), &mut word);
    scene.step(B, MessageType::MsgTimeoutNow, BASE.term, word);
    assert!(!scene.replica.leads());
}

/// Any other node may have survived a write-off of this one.
#[test]
fn a_sole_voter_with_a_proved_disk_does_not_back_itself() {
    let mut scene = Scene::new(&[ME], &[LEARNER]);
    scene.replica.start_proved(&mut scene.lane.for_replica());
    scene.wait(timing::NEWER_FILE);
    scene.replica.poll(&mut scene.lane.for_replica());
    assert!(scene.replica.is_recovering());
}

/// Release 0.3.0 led before its vote was saved, and may have written this disk.
#[test]
fn a_sole_voter_with_a_trusted_disk_skips_the_terms_that_it_may_have_led() {
    let mut scene = Scene::new(&[ME], &[LEARNER]);
    scene.lane.turn.config.limits.trusts_disks = true;
    scene.replica.state = State::starting(Disk::Trusted { rejoined_in: 7 });
    scene.wait(timing::NEWER_FILE);
    scene.replica.poll(&mut scene.lane.for_replica());
    assert!(scene.replica.has_rejoined());
    assert!(meridian_protocol::terms::is_a_skip(BASE.term, scene.replica.term()));
}
