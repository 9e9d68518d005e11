//! Moves, what is left behind by them, and write-offs.

use super::*;

/// Nobody asks a learner what it knows, so it must not hold anybody's vote.
#[test]
fn a_learner_stands_only_once_it_knows_that_its_promotion_is_committed() {
    let mut scene = Scene::new(&[B, C, LEARNER], &[ME]);
    scene.rejoin();
    scene.log_change(ConfChangeType::AddNode, ME);
    scene.wait(timing::ORPHANED);
    scene.replica.tick(&mut scene.lane.for_replica());
    assert_eq!(scene.lane.turn.counters.elections, 0);

    let members = members_at(after_base(1), &[B, C, LEARNER, ME], &[]);
    scene.hear(Report { members, ..scene.report(C, BASE.term, after_base(1)) });
    scene.sent();
    scene.replica.tick(&mut scene.lane.for_replica());
    assert_eq!(scene.lane.turn.counters.elections, 1);
}

#[test]
fn a_leader_moves_its_group_only_where_most_voters_want_it() {
    let mut scene = Scene::wanted_on(&[0, 1, 3], &[ME, B, C], &[]);
    scene.rejoin();
    scene.lead();
    for voter in [B, C] {
        scene.hear(Report { wanted: vec![0, 1, 2], ..scene.report(voter, BASE.term, BASE) });
    }
    assert_eq!(scene.replica.next_change(&mut scene.lane.for_replica(), |_| true), None);
    scene.hear(scene.report(B, BASE.term, BASE));
    let (change, learner) =
        scene.replica.next_change(&mut scene.lane.for_replica(), |_| true).unwrap();
    assert_eq!((change, learner.node()), (ConfChangeType::AddLearnerNode, 3));
}

fn removed(wanted: &[NodeId]) -> (Scene, impl Fn(&Scene, ReplicaId) -> Report + use<>) {
    let mut scene = Scene::wanted_on(wanted, &[ME, B, C, LEARNER], &[]);
    scene.rejoin();
    let without_us = |scene: &Scene, from| Report {
        members: members_at(after_base(1), &[B, C, LEARNER], &[]),
        ..scene.report(from, BASE.term, after_base(1))
    };
    (scene, without_us)
}

#[test]
fn a_removed_replica_is_erased_only_when_its_group_is_whole_without_it() {
    let (mut scene, without_us) = removed(&[1, 2, 3]);
    [B, C].into_iter().for_each(|voter| scene.hear(without_us(&scene, voter)));
    assert!(!scene.replica.may_be_erased(scene.lane.view()), "one voter has not heard of it");
    scene.hear(Report { has_rejoined: false, ..without_us(&scene, LEARNER) });
    assert!(!scene.replica.may_be_erased(scene.lane.view()), "one voter may have an old disk");
    scene.hear(without_us(&scene, LEARNER));
    assert!(scene.replica.may_be_erased(scene.lane.view()));
}

#[test]
fn a_removed_replica_goes_on_as_its_successor_unless_it_holds_what_was_written_off() {
    let new = ReplicaId::new(BASE.index + 2, ME.node());
    // In the last case its log is longer because it was filled again after the write-off.
    for (kept, term, id) in [(BASE, 9, new), (FOUNDING, 9, ME), (FOUNDING, BASE.term, new)] {
        let (mut scene, without_us) = removed(&[0, 1, 2]);
        let members = members_at(after_base(2), &[B, C, LEARNER], &[new]);
        let members = Members { written_off: vec![(ME, wire::Cutoff { kept, term })], ..members };
        for voter in [B, C, LEARNER] {
            scene.hear(Report { members: members.clone(), ..without_us(&scene, voter) });
        }
        assert_eq!((scene.replica.id, scene.replica.log_end()), (id, BASE));
        assert!(!scene.replica.may_be_erased(scene.lane.view()));
    }
}

/// The survivor led term 1, and still has entries from then that were never committed.
#[test]
fn a_write_off_overrules_a_commit_with_an_older_entry_too() {
    let scene = Scene::new(&[ME, B, C], &[]);
    let is_overruled = |term, previous| {
        let append = Message { msg_type: MessageType::MsgAppend, term, ..at(previous) };
        scene.replica.is_overruled_by(&append)
    };
    let (older, after_write_off) = (LogEnd { term: 1, ..BASE }, 1 << 20);
    assert!(is_overruled(after_write_off, older));
    assert!(!is_overruled(after_write_off, BASE));
    assert!(!is_overruled(after_write_off, FOUNDING));
    assert!(!is_overruled(BASE.term + 1, older), "that is a deposed leader");
}

/// B was elected after a write-off, without the change. C was elected after B, and committed it.
#[test]
fn a_deposed_leader_does_not_overrule_a_commit_that_a_report_told_of() {
    let mut scene = Scene::new(&[ME, B, C], &[LEARNER]);
    scene.rejoin();
    scene.log_change(ConfChangeType::AddNode, LEARNER);
    let (deposed, members) = (1 << 20, members_at(after_base(1), &[ME, B, C, LEARNER], &[]));
    scene.hear(Report { members, ..scene.report(C, deposed + 1, after_base(1)) });
    let its_own = at(LogEnd { term: deposed, ..after_base(1) });
    let append = Message { msg_type: MessageType::MsgAppend, term: deposed, ..its_own };
    assert!(!scene.replica.is_overruled_by(&append));
}
