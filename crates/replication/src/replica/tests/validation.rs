//! No message from a peer aborts a replica.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::*;
use crate::replica::validation::is_well_formed;

#[test]
fn a_second_leader_in_our_term_is_ignored() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    scene.rejoin();
    scene.step(B, MessageType::MsgHeartbeat, BASE.term, Message::default());
    scene.step(C, MessageType::MsgHeartbeat, BASE.term, Message::default());
    assert_eq!((scene.replica.leader(), scene.lane.turn.counters.messages_refused), (Some(B), 1));
}

/// Mostly numbers near those of the replica's own log, since it ignores most others anyway.
fn any_message(rng: &mut SmallRng, scene: &Scene) -> Message {
    let (term, end) = (scene.replica.term(), scene.replica.log_end());
    let near = |rng: &mut SmallRng, it: u64| {
        *[it, it, it, it, it + 1, it + 3, it.saturating_sub(1), 0, u64::MAX].choose(rng).unwrap()
    };
    let (index, term) = (near(rng, end.index), near(rng, term));
    let entry = |after: u64, rng: &mut SmallRng| {
        let change_type = ConfChangeType::from_i32(rng.random_range(0..3)).unwrap();
        let node_id = [ME, B, C, LEARNER].choose(rng).unwrap().0;
        let change = ConfChange { change_type, node_id, ..ConfChange::default() };
        let data = [change.write_to_bytes().unwrap(), vec![0xff]].choose(rng).unwrap().clone();
        Entry {
            entry_type: EntryType::from_i32(rng.random_range(0..3)).unwrap(),
            term: near(rng, term.min(1 << 62)),
            index: near(rng, index.min(1 << 62) + after),
            data: data.into(),
            ..Entry::default()
        }
    };
    Message {
        msg_type: MessageType::from_i32(rng.random_range(0..19)).unwrap(),
        from: [B, B, C, LEARNER, ME, ReplicaId(0)].choose(rng).unwrap().0,
        to: ME.0,
        term,
        index,
        log_term: near(rng, end.term),
        commit: near(rng, end.index),
        commit_term: near(rng, end.term),
        reject: rng.random_ratio(1, 4),
        reject_hint: near(rng, end.index),
        entries: (1..rng.random_range(0..4)).map(|after| entry(after, rng)).collect(),
        ..Message::default()
    }
}

#[test]
fn no_message_makes_the_raft_library_panic() {
    for seed in 0..3_000 {
        let (mut rng, mut scene) = (SmallRng::seed_from_u64(seed), Scene::new(&[ME, B, C], &[]));
        scene.rejoin();
        scene.lane.clock = Ok(meridian_time::Interval {
            earliest: meridian_time::Timestamp::ZERO,
            latest: meridian_time::Timestamp::ZERO,
        });
        if seed % 3 == 0 {
            scene.lead();
        }
        for _ in 0..300 {
            let message = any_message(&mut rng, &scene);
            let sender = ReplicaId(message.from).node();
            let wrapped = ReplicaMessage::Raft(RaftMessage(Box::new(message.clone())));
            if is_well_formed(&wrapped, sender, ME.node()) {
                scene.replica.step(&mut scene.lane.for_replica(), message);
            }
            if rng.random_ratio(1, 10) {
                scene.lane.turn.now += timing::HEARTBEAT * 3;
                scene.replica.tick(&mut scene.lane.for_replica());
            }
            if rng.random_ratio(1, 4) {
                scene.sent();
            }
        }
    }
}
