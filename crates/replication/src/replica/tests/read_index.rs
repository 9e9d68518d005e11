//! Which answers confirm a leader's term.

use meridian_protocol::wire::{FrontRound, ReadRound};

use super::*;

const FIVE: [ReplicaId; 5] = [ME, B, C, founder(3), founder(4)];

impl Scene {
    fn begin_round(&mut self) -> u64 {
        assert!(self.replica.begin_read_round(&mut self.lane.for_replica()));
        self.replica.read_rounds().0
    }

    fn is_confirmed_by(&mut self, follower: ReplicaId, round: u64) -> bool {
        self.hear_term((follower, self.replica.log_end()), ReadRound::Leader(round));
        self.replica.read_rounds().1 >= round
    }

    /// If that confirms a front's round: how far ahead of us the followers were, once all have said.
    fn hear_term(
        &mut self,
        answer: (ReplicaId, LogEnd),
        round: ReadRound,
    ) -> Option<Option<usize>> {
        let confirmed = self.replica.term_confirmed(&mut self.lane.for_replica(), answer, round);
        confirmed.map(|it| it.held_ahead)
    }

    fn confirms(&mut self, told: LogEnd) -> bool {
        self.replica.confirm_term(&mut self.lane.for_replica(), B.node(), ReadRound::Leader(1));
        self.said(|it| matches!(it, ReplicaMessage::TermConfirmed { end, .. } if *end == told))
    }
}

#[test]
fn a_fronts_round_is_confirmed_by_a_majority_in_our_term_and_bounded_by_all() {
    let mut scene = Scene::new(&[ME, B, C], &[LEARNER]);
    scene.rejoin();
    scene.lead();
    let applied = scene.replica.applied.index;
    scene.replica.propose(&mut scene.lane.for_replica(), vec![1]);
    let end = scene.replica.log_end();
    let [round, other] = [FrontRound::MIN, FrontRound::MAX].map(ReadRound::Front);
    assert_eq!(scene.hear_term((B, LogEnd { term: end.term + 1, ..end }), round), None);
    let longer = LogEnd { index: end.index + 1, ..end };
    assert_eq!(scene.hear_term((B, longer), round), None, "we have forgotten an entry");
    assert_eq!(scene.hear_term((LEARNER, LogEnd { index: applied, ..end }), round), None);
    assert_eq!(scene.hear_term((B, end), round), Some(None));
    assert_eq!(scene.hear_term((C, end), other), Some(None));
    let ahead = (end.index - applied) as usize;
    assert_eq!(scene.hear_term((C, LogEnd { index: applied, ..end }), round), Some(Some(ahead)));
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
    scene.hear_term((B, scene.replica.log_end()), ReadRound::Leader(third + 1));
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
    let (end, of_front) = (scene.replica.log_end(), ReadRound::Front(FrontRound::MIN));
    assert_eq!(scene.hear_term((B, end), of_front), None);
    assert!(scene.accepts(C, B, 9));
    assert_eq!(scene.hear_term((C, end), of_front), None);
    assert_eq!(scene.hear_term((FIVE[3], end), of_front), Some(None));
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
