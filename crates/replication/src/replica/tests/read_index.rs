//! Which answers confirm a leader's term.

use super::*;

const FIVE: [ReplicaId; 5] = [ME, B, C, founder(3), founder(4)];

impl Scene {
    fn begin_round(&mut self) -> u64 {
        assert!(self.replica.begin_read_round(&mut self.lane.for_replica()));
        self.replica.read_rounds().0
    }

    fn is_confirmed_by(&mut self, follower: ReplicaId, round: u64) -> bool {
        self.replica.term_confirmed(&mut self.lane.for_replica(), follower, round);
        self.replica.read_rounds().1 >= round
    }

    fn confirms(&mut self, end: LogEnd) -> bool {
        self.replica.confirm_term(&mut self.lane.for_replica(), B.node(), end, 1);
        self.said(|it| matches!(it, ReplicaMessage::TermConfirmed { .. }))
    }
}

#[test]
fn a_follower_confirms_a_term_only_once_rejoined_and_without_waiting_for_its_disk() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    assert!(!scene.confirms(BASE));
    scene.rejoin();
    scene.sent();
    let entry = Entry { term: BASE.term, index: BASE.index + 1, ..Entry::default() };
    scene.step(B, MessageType::MsgAppend, BASE.term, Message { entries: vec![entry], ..at(BASE) });
    scene.replica.advance(&mut scene.lane.for_replica());
    assert!(scene.confirms(after_base(1)) && scene.replica.saved_index() == BASE.index);
    assert!(!scene.confirms(BASE), "that leader has forgotten an entry");
    scene.step(C, MessageType::MsgHeartbeat, BASE.term + 1, Message::default());
    assert!(!scene.confirms(after_base(1)));
}

#[test]
fn a_read_round_needs_a_voters_answer_to_that_very_round_or_a_later_one() {
    let mut scene = Scene::new(&[ME, B, C], &[LEARNER]);
    scene.rejoin();
    scene.lead();
    let [first, second, third] = [(); 3].map(|()| scene.begin_round());
    assert!(!scene.is_confirmed_by(LEARNER, first));
    scene.replica.term_confirmed(&mut scene.lane.for_replica(), B, third + 1);
    assert!(scene.replica.read_rounds().1 < first, "no such round has begun");
    assert!(scene.is_confirmed_by(B, first) && scene.replica.read_rounds().1 < second);
    assert!(scene.is_confirmed_by(C, third));
}

#[test]
fn an_answer_to_a_read_round_stops_counting_when_its_sender_is_superseded() {
    let mut scene = Scene::wanted_on(&[0, 1, 2, 3, 4], &FIVE, &[]);
    scene.replica.state = super::State::Rejoined;
    scene.replica.raft.raft.become_candidate();
    scene.replica.raft.raft.become_leader();
    let round = scene.begin_round();
    assert!(!scene.is_confirmed_by(B, round) && !scene.is_confirmed_by(B, round));
    assert!(scene.accepts(C, B, 9));
    assert!(!scene.is_confirmed_by(C, round));
    assert!(scene.is_confirmed_by(FIVE[3], round));
}

#[test]
fn an_unanswered_read_round_is_asked_again_after_a_whole_tick() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    scene.rejoin();
    scene.lead();
    let round = scene.begin_round();
    scene.sent();
    let tick = |scene: &mut Scene| {
        scene.replica.repeat_read_round(&mut scene.lane.for_replica());
        scene.said(|it| matches!(it, ReplicaMessage::ConfirmTerm { .. }))
    };
    assert!(!tick(&mut scene) && tick(&mut scene));
    assert!(scene.is_confirmed_by(C, round) && !tick(&mut scene));
}
