//! What a replica does with a write-off's orders.

use meridian_model::{WriteOffOrder, first_term_of, generation_of};
use meridian_time::Timestamp;

use super::*;

impl Scene {
    fn freeze(&mut self, command: u64, generation: u32, view: u64) -> bool {
        self.replica.take_order(
            &mut self.lane.for_replica(),
            WriteOffOrder::Freeze { command, generation, view },
            Timestamp::ZERO,
        );
        self.sent();
        self.replica.saved_freeze().is_some_and(|it| it.command == command)
    }

    fn install(&mut self, command: u64, survivors: &[ReplicaId], applied: LogEnd) -> bool {
        let survivors = survivors.iter().map(|it| it.0).collect();
        let applied = (applied.term, applied.index);
        self.replica.take_order(
            &mut self.lane.for_replica(),
            WriteOffOrder::Install { command, survivors, applied },
            Timestamp::ZERO,
        );
        self.sent();
        generation_of(self.replica.applied.term) > 0
    }
}

fn frozen(voters: &[ReplicaId], learners: &[ReplicaId]) -> Scene {
    let mut scene = Scene::new(voters, learners);
    assert!(scene.freeze(7, 1, scene.replica.view));
    scene
}

#[test]
fn a_freeze_is_refused_once_the_replica_has_heard_of_a_start() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    let view = scene.replica.view;
    scene.polled(B);
    assert!(!scene.freeze(7, 1, view) && !scene.replica.is_frozen());
}

#[test]
fn only_the_last_command_that_froze_a_replica_installs_its_log() {
    let mut scene = frozen(&[ME, B, C], &[]);
    assert!(!scene.freeze(8, 1, scene.replica.view), "a rival has the same generation");
    assert!(scene.freeze(9, 2, scene.replica.view));
    assert!(!scene.install(7, &[ME], BASE) && !scene.install(8, &[ME], BASE));
    assert!(scene.install(9, &[ME], BASE));
}

#[test]
fn a_replica_that_has_started_again_stays_frozen_and_installs_nothing() {
    let mut scene = frozen(&[ME, B, C], &[]);
    scene.accepts(B, ME, 9);
    assert!(!scene.install(7, &[ME], BASE) && scene.replica.is_frozen());
}

/// The learner is one of the lost, added in a move that we have missed.
#[test]
fn a_frozen_replica_answers_nobody_of_an_earlier_generation() {
    for (from, generation) in [(B, 0), (LEARNER, 0), (B, 1)] {
        let poll = Poll { from, is_recovering: true, round: 1, generation };
        let ignores = frozen(&[ME, B, C], &[]).replica.ignores(&ReplicaMessage::Poll(poll));
        assert_eq!(ignores, generation == 0);
    }
}

#[test]
fn an_install_removes_the_lost_unless_most_voters_survive() {
    for (survivors, voters) in [(&[ME][..], &[ME][..]), (&[ME, B], &[ME, B, C])] {
        let mut scene = frozen(&[ME, B, C], &[]);
        assert!(scene.install(7, survivors, BASE));
        assert_eq!(scene.replica.members.voters, voters);
    }
}

/// Both logs end in the removal of one, and no member is lost.
#[test]
fn a_survivor_that_the_installed_log_removes_knows_that_its_log_was_kept() {
    let [mut source, mut removed] = [(); 2].map(|()| {
        let mut scene = Scene::new(&[ME, B, C, LEARNER], &[]);
        scene.rejoin();
        scene.log_change(ConfChangeType::RemoveNode, ME);
        assert!(scene.freeze(7, 1, scene.replica.view));
        scene
    });
    source.replica.id = B;
    assert!(source.install(7, &[ME, B, C, LEARNER], BASE));
    assert_eq!(source.replica.written_off_nodes(), []);
    let (members, end) = (source.replica.members.clone(), source.replica.log_end());
    assert!(members.has_removed(ME));
    removed.wait(timing::LEADERLESS);
    removed.hear(Report { members, ..removed.report(B, end.term, end) });
    assert!(!removed.replica.holds_discarded_entries(removed.lane.view()));
}

#[test]
fn a_learner_that_installs_its_log_becomes_a_voter() {
    let mut scene = frozen(&[B, C, LEARNER], &[ME]);
    assert!(scene.install(7, &[ME, B], BASE));
    assert_eq!(scene.replica.members.voters, [B, ME]);
}

/// We led a later term than that entry's, and were deposed before we had committed anything.
#[test]
fn a_log_that_lacks_what_another_survivor_has_applied_is_not_installed() {
    let mut scene = frozen(&[ME, B, C], &[]);
    assert!(!scene.install(7, &[ME, B], LogEnd { term: 1, ..after_base(1) }));
    assert!(scene.replica.saved_freeze().unwrap().lacks_a_commit);
    assert!(!scene.install(7, &[ME, B], BASE), "the command may have asked another since");
}

/// The survivor lacks the entry that added us, so its members neither have us nor have removed us.
#[test]
fn a_replica_that_a_new_generation_lacks_moves_aside_and_takes_no_other_id() {
    let mut scene = Scene::new(&[B, C], &[ME]);
    let again = ReplicaId::new(8, ME.node());
    (scene.replica.id, scene.replica.raft.raft.id) = (again, again.0);
    scene.replica.start_new_incarnation(&mut scene.lane.for_replica(), Incarnation::default());
    scene.wait(timing::LEADERLESS);
    let end = LogEnd { term: first_term_of(1), index: BASE.index + 2 };
    let members = members_at(end, &[B], &[ME]);
    scene.hear(Report { members, ..scene.report(B, end.term, end) });
    assert!(scene.replica.id == again && scene.replica.holds_discarded_entries(scene.lane.view()));
}

/// Our node was added, dropped and added again since the write-off. C has missed the last two.
#[test]
fn a_replica_that_was_left_behind_does_not_go_back_to_the_id_that_a_straggler_names() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    scene.wait(timing::LEADERLESS);
    let term = first_term_of(1);
    let [first, second] = [3, 5].map(|after| ReplicaId::new(BASE.index + after, ME.node()));
    for (from, named, taken) in [(C, first, first), (B, second, second), (C, first, second)] {
        let end = LogEnd { term, index: named.added_at() };
        let written_off = vec![(ME, wire::Cutoff { kept: BASE, term })];
        let members = Members { written_off, ..members_at(end, &[B, C], &[named]) };
        scene.hear(Report { members, ..scene.report(from, term, end) });
        assert_eq!(scene.replica.id, taken);
    }
}

/// An install is committed with no quorum, so at first only the learner that made it has our last entries too.
#[test]
fn a_damaged_replica_that_is_written_off_stays_until_most_voters_have_the_installed_log() {
    for kept in [BASE, LogEnd { index: BASE.index - 1, ..BASE }] {
        let mut scene = Scene::new(&[ME, B, C], &[LEARNER]);
        scene.replica.withdraw(&mut scene.lane.for_replica());
        let end = LogEnd { term: first_term_of(1), index: kept.index + 1 };
        let written_off = vec![(ME, wire::Cutoff { kept, term: end.term })];
        let members = Members { written_off, ..members_at(end, &[B, C, LEARNER], &[]) };
        for (voter, may_go) in [(LEARNER, false), (B, true)] {
            scene.hear(Report { members: members.clone(), ..scene.report(voter, end.term, end) });
            assert_eq!(scene.replica.may_be_erased(scene.lane.view()), may_go);
        }
    }
}
