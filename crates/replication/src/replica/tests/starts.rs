//! What a start voids, and what ends its hold.

use super::*;

/// C has since come back on an old disk, and may vote for another in this very term.
#[test]
fn a_vote_is_void_once_another_voter_tells_of_a_newer_start() {
    for has_restarted in [false, true] {
        let mut scene = Scene::new(&[ME, B, C, LEARNER], &[]);
        scene.rejoin();
        scene.replica.raft.campaign().unwrap();
        let term = scene.replica.term() + 1;
        for voter in [B, C] {
            scene.step(voter, MessageType::MsgRequestPreVoteResponse, term, Message::default());
        }
        scene.step(C, MessageType::MsgRequestVoteResponse, term, Message::default());
        assert!(scene.accepts(B, C, u64::from(has_restarted)));
        scene.step(B, MessageType::MsgRequestVoteResponse, term, Message::default());
        assert_eq!(scene.replica.leads(), !has_restarted);
    }
}

#[test]
fn a_twin_is_ignored_by_its_peers_and_recovers_when_it_hears_of_the_other() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    scene.rejoin();
    assert!(scene.accepts(C, B, 2));
    assert!(!scene.accepts(B, B, 1));
    assert!(scene.said(|it| matches!(it, ReplicaMessage::Superseded)));

    scene.lead();
    scene.accepts(B, ME, 9);
    assert!(scene.replica.is_recovering() && !scene.replica.leads());
    assert_eq!(scene.replica.crash_vector.incarnations.of(ME.0).count, 10);
}

#[test]
fn a_report_counts_only_if_its_sender_has_saved_the_start() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    for voter in [B, C] {
        let report = scene.report(voter, BASE.term, BASE);
        scene.replica.reported(&mut scene.lane.for_replica(), report, &Default::default());
    }
    assert!(scene.replica.is_recovering());

    scene.sent();
    scene.accepts(B, B, 1);
    scene.polled(B);
    scene.replica.advance(&mut scene.lane.for_replica());
    let is_report = |it: &ReplicaMessage| matches!(it, ReplicaMessage::Report(_));
    assert!(!scene.said(is_report));
    scene.replica.persisted(&mut scene.lane.for_replica(), u64::MAX);
    assert!(scene.said(is_report));
}

#[test]
fn a_leader_vouches_only_by_an_entry_committed_since_the_start_and_removes_nobody() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    scene.rejoin();
    scene.lead();
    for count in [1, 2] {
        scene.accepts(C, C, count);
        assert!(!scene.vouches_for(C) && !scene.vouches_for(C));
        scene.wait(timing::LEADERLESS);
        scene.commit();
        assert!(scene.vouches_for(C));
        assert_eq!(scene.replica.next_change(&mut scene.lane.for_replica(), |_| true), None);
    }
}

impl Scene {
    /// For as many rounds as a search takes, B and C report that they are recovering too, and these nodes
    /// answer from these lives that they have no copy.
    fn search(&mut self, answering: &[(NodeId, u64)]) {
        for _ in 0..4 {
            self.wait(timing::NEWER_FILE);
            for voter in [B, C] {
                self.hear(Report { has_rejoined: false, ..self.report(voter, BASE.term, BASE) });
            }
            for &(node, life) in answering {
                let answer = NoCopy { round: self.replica.round, life, ..NoCopy::default() };
                self.replica.has_no_copy(&mut self.lane.for_replica(), node, answer);
            }
        }
    }
}

/// The file has listed other nodes for the group since ours, although it wants the same ones now.
#[test]
fn a_search_does_not_end_while_a_peer_or_the_log_has_a_newer_file() {
    for (peers, logged, ends) in [(1, 1, true), (2, 1, false), (1, 2, false)] {
        let mut scene = Scene::new(&[ME, B, C], &[]);
        scene.replica.members.epoch = logged;
        for _ in 0..3 {
            for voter in [B, C] {
                let report = scene.report(voter, BASE.term, BASE);
                scene.hear(Report { has_rejoined: false, epoch: peers, ..report });
            }
            scene.wait(timing::NEWER_FILE);
        }
        assert_eq!(scene.replica.has_rejoined(), ends);
    }
}

/// It would add a node that no later start asks.
#[test]
fn a_leader_whose_file_is_older_than_the_log_changes_no_members() {
    for (logged, changes) in [(1, true), (2, false)] {
        let mut scene = Scene::new(&[ME, B, C], &[]);
        scene.rejoin();
        scene.lead();
        Arc::make_mut(&mut scene.lane.turn.config.topology).placement[0].wanted = vec![0, 1, 3];
        scene.replica.members.epoch = logged;
        [B, C].into_iter().for_each(|voter| scene.hear(scene.report(voter, BASE.term, BASE)));
        assert_eq!(
            scene.replica.next_change(&mut scene.lane.for_replica(), |_| true).is_some(),
            changes
        );
    }
}

/// B and C were replaced long ago, and have come back on disks from before that.
#[test]
fn voters_that_may_all_have_been_replaced_are_not_enough_even_for_a_release() {
    let mut scene = Scene::wanted_on(&[0, 3, 4], &[ME, B, C], &[]);
    scene.search(&[]);
    scene.release();
    scene.search(&[]);
    assert_eq!(scene.replica.waiting_for(scene.lane.view()), [3, 4]);
    assert!(!scene.replica.ruling.unwrap().has_acted);
    scene.search(&[(3, 0), (4, 0)]);
    assert!(scene.replica.has_rejoined());
}

/// Node 3 may have been refilled since its answer, and node 4 have lost its disk only then.
#[test]
fn a_search_is_not_evaded_by_disks_that_are_lost_in_turn() {
    let mut scene = Scene::wanted_on(&[0, 3, 4], &[ME, B, C], &[]);
    [3, 4].into_iter().for_each(|node| scene.has_no_copy(node));
    for (answering, awaited) in [((3, 0), 4), ((4, 1), 3)] {
        scene.search(&[answering]);
        assert_eq!(scene.replica.waiting_for(scene.lane.view()), [awaited]);
        assert!(scene.replica.is_recovering());
    }
    scene.search(&[(3, 0)]);
    assert!(scene.replica.has_rejoined());
}

/// The file has moved the group from B and C to nodes 3 and 5, and then from 5 to 4. It may be on 5.
#[test]
fn nodes_that_were_wanted_in_between_are_asked_too() {
    for (logged, awaited) in [(0, &[3, 4, 5][..]), (1, &[3, 4])] {
        let mut scene = Scene::wanted_on(&[0, 3, 4], &[ME, B, C], &[]);
        Arc::make_mut(&mut scene.lane.turn.config.topology).placement[0].dropped = vec![(5, 1)];
        scene.replica.members.epoch = logged;
        scene.search(&[]);
        assert_eq!(scene.replica.waiting_for(scene.lane.view()), awaited);
    }
}

/// B tells of a move, and then comes back on a disk from before it. Only the newcomer has it now.
#[test]
fn members_that_were_reported_are_not_forgotten_when_the_reporter_forgets() {
    let mut scene = Scene::wanted_on(&[0, 1, 3], &[ME, B, C], &[]);
    let members = members_at(after_base(3), &[ME, B, LEARNER], &[]);
    scene.hear(Report { members, ..scene.report(B, BASE.term, after_base(3)) });
    [B, C].into_iter().for_each(|voter| scene.hear(scene.report(voter, BASE.term, BASE)));
    assert_eq!(scene.replica.waiting_for(scene.lane.view()), [LEARNER.node()]);
}

/// B may have caught up since its report, and C have gone back only then.
#[test]
fn of_five_voters_all_report_again_once_one_has_restarted() {
    let others = [B, C, founder(3), founder(4)];
    let mut scene = Scene::wanted_on(&[0, 1, 2, 3, 4], &[[ME].as_slice(), &others].concat(), &[]);
    let hear = |scene: &mut Scene, voter, life| {
        scene.hear(Report { life, ..scene.report(voter, BASE.term, BASE) });
    };
    others.into_iter().for_each(|voter| hear(&mut scene, voter, 0));
    for (voter, life) in [(B, 0), (C, 1), (C, 1), (others[2], 0), (others[3], 0)] {
        hear(&mut scene, voter, life);
    }
    assert_eq!(scene.replica.waiting_for(scene.lane.view()), [1]);
    hear(&mut scene, B, 0);
    assert!(scene.replica.has_rejoined());
}

/// If B had missed it all, it could agree with old disks on us and on C that nothing had happened.
#[test]
fn a_learner_is_announced_only_once_most_wanted_nodes_have_synced_its_arrival() {
    let mut scene = Scene::new(&[ME, B], &[LEARNER]);
    scene.replica.members.left.push(C.node());
    scene.rejoin();
    scene.wait(timing::QUORUM);
    scene.lead();
    for (synced, is_announced) in [(LEARNER.added_at() - 1, false), (LEARNER.added_at(), true)] {
        scene.replica.raft.raft.mut_prs().get_mut(B.0).unwrap().matched = synced;
        assert_eq!(scene.replica.is_announced(scene.lane.view(), LEARNER), is_announced);
    }
}

/// Both have the same memory, and so the same random numbers.
#[test]
fn one_snapshot_that_is_restored_twice_takes_two_incarnations() {
    let [first, second] = [70_000_001, 70_000_002].map(|nanos| {
        let Scene { mut lane, mut replica } = Scene::new(&[ME, B, C], &[]);
        lane.begin_turn(meridian_protocol::ports::Reading {
            counter: Monotonic::from_nanos(nanos),
            interval: Err(meridian_time::ClockRefusal::Unsynchronised),
            cover: None,
            regions: Default::default(),
            checked_at: Monotonic::ZERO,
            load: Default::default(),
        });
        replica.start_new_incarnation(&mut lane.for_replica(), Incarnation::default());
        replica.crash_vector.incarnations.of(ME.0)
    });
    assert_ne!(first, second);
}

/// C was written off with entries that removed us and added our node again. Our log has gone on since.
#[test]
fn a_replica_does_not_take_an_id_that_a_write_off_has_given_up() {
    let again = ReplicaId(8 << NodeId::BITS);
    for (term, expected) in [(BASE.term - 1, ME), (BASE.term, again)] {
        let mut scene = Scene::new(&[ME, B], &[]);
        let end = LogEnd { term, index: 8 };
        let members = members_at(end, &[B, C], &[again]);
        scene.hear(Report { members, ..scene.report(C, term, end) });
        assert_eq!(scene.replica.id, expected);
    }
}

/// The survivor had missed our last change, so the one that removed us has a lower index.
#[test]
fn the_members_after_a_write_off_are_newer_than_those_that_it_gave_up() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    let end = LogEnd { term: 1 << 20, index: BASE.index - 1 };
    scene.hear(Report { members: members_at(end, &[B], &[]), ..scene.report(B, end.term, end) });
    assert_eq!(scene.replica.known_members().voters, [B]);
}

/// It has answered the census, and may have the only good copy.
#[test]
fn a_start_waits_for_a_node_that_has_a_replica_and_is_not_listed() {
    for (groups, awaited) in [(vec![], vec![]), (vec![0], vec![4])] {
        let mut scene = Scene::new(&[ME, B, C], &[]);
        scene.lane.replication.count_in(
            &scene.lane.turn,
            Endpoint { node: 4, lane: 0 },
            1,
            &groups,
        );
        for _ in 0..3 {
            for voter in [B, C] {
                let report = scene.report(voter, BASE.term, BASE);
                scene.hear(Report { has_rejoined: false, ..report });
            }
            scene.wait(timing::NEWER_FILE);
        }
        assert_eq!(scene.replica.unheard(scene.lane.view()), awaited);
        assert_eq!(scene.replica.has_rejoined(), awaited.is_empty());
    }
}

/// The poll was waiting for an earlier batch. A crash would undo the copy, and a removed replica
/// is erased on the word of such reports.
#[test]
fn no_report_tells_of_a_copy_before_its_install_is_durable() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    scene.rejoin();
    scene.sent();
    scene.accepts(B, B, 1);
    scene.polled(B);
    scene.replica.advance(&mut scene.lane.for_replica());
    let earlier = scene.lane.turn.batch.number;
    let is_report = |it: &ReplicaMessage| matches!(it, ReplicaMessage::Report(_));
    assert!(!scene.said(is_report));

    let applied = LogEnd { term: BASE.term, index: BASE.index + 100 };
    let base = Base { applied, checksum: 0, members: members_at(applied, &[ME, B, LEARNER], &[]) };
    let reader: EntryReader = Arc::new(|_, _, _, _, _| unreachable!("nothing is evicted"));
    scene.lane.replication.await_book(&mut scene.lane.turn, 0);
    scene.replica.jump_to(&mut scene.lane.for_replica(), reader, base);
    let mut persist = |batch| {
        scene.lane.replication.unsynced.confirm(batch, scene.lane.turn.now);
        scene.replica.persisted(&mut scene.lane.for_replica(), batch);
        scene.said(is_report)
    };
    assert!(!persist(earlier), "it has reported a log that is not on its disk");
    persist(earlier + 1);
    scene.polled(B);
    assert!(scene.said(is_report));
}

#[test]
fn a_damaged_replica_polls_nobody_before_its_quarantine_is_durable() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    scene.rejoin();
    scene.sent();
    scene.lane.replication.await_book(&mut scene.lane.turn, 0);
    scene.replica.withdraw(&mut scene.lane.for_replica());
    for is_durable in [false, true] {
        scene.replica.poll(&mut scene.lane.for_replica());
        assert_eq!(scene.said(|it| matches!(it, ReplicaMessage::Poll(_))), is_durable);
        scene.lane.replication.unsynced.confirm(u64::MAX, scene.lane.turn.now);
    }
}
