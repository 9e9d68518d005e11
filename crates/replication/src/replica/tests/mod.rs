//! One replica, told exactly what its peers would tell it. These are schedules so narrow that the
//! simulator's seeds do not find them.

mod catching_up;
mod census;
mod chain;
mod changes;
mod lane;
mod own_tail;
mod read_index;
mod sole_voter;
mod starts;
mod validation;
mod verdict;
mod write_off;

use std::sync::Arc;

use meridian_model::{CommitWait, Endpoint, GroupPlacement, NodeInfo, Sharding, Topology};
use meridian_protocol::ports::{Config, Effect, Incarnation, Limits, Release};
use meridian_protocol::timing;
use meridian_protocol::wire::{self, Header, NoCopy, Poll, Report};
use meridian_time::Span;
use raft::eraftpb::{ConfChange, ConfChangeType};

use super::*;
use lane::Lane;

const fn founder(node: NodeId) -> ReplicaId {
    ReplicaId(FOUNDING.index << NodeId::BITS | node as u64)
}

const ME: ReplicaId = founder(0);
const B: ReplicaId = founder(1);
const C: ReplicaId = founder(2);
/// Added by the entry at [`BASE`], on the fourth node.
const LEARNER: ReplicaId = ReplicaId(BASE.index << NodeId::BITS | 3);
const BASE: LogEnd = LogEnd { term: 2, index: 5 };

struct Scene {
    lane: Lane,
    replica: Replica,
}

impl Scene {
    /// A replica that has just restarted from a checkpoint at [`BASE`].
    fn new(voters: &[ReplicaId], learners: &[ReplicaId]) -> Self {
        Self::wanted_on(&[0, 1, 2], voters, learners)
    }

    fn wanted_on(wanted: &[NodeId], voters: &[ReplicaId], learners: &[ReplicaId]) -> Self {
        let node = |machine| NodeInfo {
            zone: None,
            region: 0,
            machine,
            lanes: 1,
            joined: 0,
            retired: false,
            retired_in: None,
            revoked_in: None,
        };
        let (founders, wanted) = (vec![0, 1, 2], wanted.to_vec());
        let topology = Arc::new(Topology {
            regions: 1,
            epoch: 1,
            sharding: Sharding { regions: 1, shards: 1, groups: 1 },
            nodes: (0..6).map(node).collect(),
            placement: vec![GroupPlacement { founders, wanted, ..Default::default() }],
            stripe: 1,
            lane_step: 0,
        });
        let mut lane = Lane::new(Config {
            me: Endpoint { node: 0, lane: 0 },
            topology,
            commit_wait: CommitWait::TwoClocks,
            limits: Limits::default(),
            seed: 1,
            mark_id: 1,
            has_forked: false,
        });
        let zero = meridian_time::Timestamp::ZERO;
        lane.turn.rollback_evidence.newest_epoch = Some(1);
        lane.begin_turn(meridian_protocol::ports::Reading {
            counter: lane.turn.now,
            interval: Ok(meridian_time::Interval { earliest: zero, latest: zero }),
            cover: None,
            regions: Default::default(),
            checked_at: Monotonic::ZERO,
            load: Default::default(),
        });
        let state = ReplicaState {
            replica: ME.0,
            term: BASE.term,
            commit: BASE.index,
            ..ReplicaState::default()
        };
        let members = members_at(BASE, voters, learners);
        let reader: EntryReader = Arc::new(|_, _, _, _, _| unreachable!("nothing is evicted"));
        let base = Base { applied: BASE, checksum: 0, members };
        let replica = Replica::new(&mut lane.for_replica(), 0, reader, state, base, &[]);
        let mut scene = Self { lane, replica };
        (1..5).for_each(|node| scene.meet(node));
        (1..6).for_each(|node| {
            scene.lane.replication.count_in(&scene.lane.turn, Endpoint { node, lane: 0 }, 1, &[])
        });
        scene
    }

    fn meet(&mut self, node: NodeId) {
        let peer = Endpoint { node, lane: 0 };
        self.lane.peers.links.greet(peer, self.lane.turn.now);
        let [wire::Message::Hello { challenge, .. }] = self.sent()[..] else {
            panic!("no greeting")
        };
        let header = Header {
            health_report: Default::default(),
            echo: Default::default(),
            backlog_ms: 0,
            promises_next_frame: false,
            count: 0,
            gaps: 0,
            nonce: Default::default(),
            echoed_nonce: Default::default(),
            from_boot: 1,
            knows_boot: false,
            sequence: 0,
            heard: 0,
            time: wire::Time::default(),
            fitness: wire::Fitness::Fit,
        };
        self.lane.peers.links.welcomed(peer, &header, challenge);
    }

    /// Lets the replica write and apply all that it can, and returns what it has sent.
    fn sent(&mut self) -> Vec<wire::Message> {
        while self.replica.has_ready() {
            for entry in self.replica.advance(&mut self.lane.for_replica()) {
                self.replica.apply(&entry);
            }
            self.replica.persisted(&mut self.lane.for_replica(), u64::MAX);
        }
        let (mut effects, mut messages) = (vec![], vec![]);
        self.lane.end_turn(&mut effects);
        for effect in effects {
            if let Effect::Send { frame, .. } = effect {
                messages.extend(wire::messages_of(&frame));
            }
        }
        messages
    }

    fn said(&mut self, what: impl Fn(&ReplicaMessage) -> bool) -> bool {
        let sent = self.sent();
        sent.iter().any(|it| matches!(it, wire::Message::Replica { message, .. } if what(message)))
    }

    fn report(&self, from: ReplicaId, term: u64, log: LogEnd) -> Report {
        let (members, wanted) =
            (self.replica.members.clone(), self.replica.wanted_nodes(self.lane.view()).into());
        Report {
            pending: vec![],
            from,
            term,
            log,
            members,
            has_rejoined: true,
            copy: wire::CopyState::Sound,
            wanted,
            spares: self.replica.spares(self.lane.view()).into(),
            epoch: self.replica.placement(self.lane.view()).epoch,
            round: self.replica.round,
            life: 0,
        }
    }

    /// The reporter knows of every start that we do.
    fn hear(&mut self, report: Report) {
        let theirs = self.replica.crash_vector.incarnations.clone();
        self.replica.reported(&mut self.lane.for_replica(), report, &theirs);
    }

    /// A message from `peer` says that `started` is in its `count`th incarnation.
    fn accepts(&mut self, peer: ReplicaId, started: ReplicaId, count: u64) -> bool {
        let mut theirs = self.replica.crash_vector.incarnations.clone();
        theirs.set(started.0, Incarnation { count, salt: 0 });
        self.replica.accepts(&mut self.lane.for_replica(), peer.node(), &theirs)
    }

    fn has_no_copy(&mut self, node: NodeId) {
        let answer = NoCopy { round: self.replica.round, ..NoCopy::default() };
        self.replica.has_no_copy(&mut self.lane.for_replica(), node, answer);
    }

    fn rejoin(&mut self) {
        for voter in self.replica.members.voters.clone().into_iter().filter(|&it| it != ME) {
            self.hear(self.report(voter, BASE.term, BASE));
        }
        assert!(self.replica.has_rejoined());
    }

    fn step(&mut self, from: ReplicaId, msg_type: MessageType, term: u64, rest: Message) {
        let message = Message { msg_type, from: from.0, to: ME.0, term, ..rest };
        self.replica.step(&mut self.lane.for_replica(), message);
    }

    fn votes_for(&mut self, candidate: ReplicaId, term: u64, log: LogEnd) -> bool {
        self.step(candidate, MessageType::MsgRequestVote, term, at(log));
        self.said(|message| {
            matches!(message, ReplicaMessage::Raft(RaftMessage(it))
                if it.msg_type == MessageType::MsgRequestVoteResponse && !it.reject)
        })
    }

    fn win_election(&mut self) {
        self.replica.raft.campaign().unwrap();
        let term = self.replica.term() + 1;
        self.step(B, MessageType::MsgRequestPreVoteResponse, term, Message::default());
        self.step(B, MessageType::MsgRequestVoteResponse, term, Message::default());
    }

    fn lead(&mut self) {
        self.win_election();
        self.commit();
    }

    fn commit(&mut self) {
        self.sent();
        let end = self.replica.log_end();
        let commit = self.replica.applied.index;
        self.step(B, MessageType::MsgAppendResponse, end.term, Message { commit, ..at(end) });
        self.sent();
        assert!(self.replica.is_established());
    }

    /// B, as leader, sends a change and never says that it is committed.
    fn log_change(&mut self, change_type: ConfChangeType, replica: ReplicaId) {
        let change = ConfChange { change_type, node_id: replica.0, ..ConfChange::default() };
        let entry = Entry {
            entry_type: EntryType::EntryConfChange,
            term: BASE.term,
            index: BASE.index + 1,
            data: change.write_to_bytes().unwrap().into(),
            ..Entry::default()
        };
        let append = Message { entries: vec![entry], ..at(BASE) };
        self.step(B, MessageType::MsgAppend, BASE.term, append);
        self.sent();
    }

    fn vouches_for(&mut self, replica: ReplicaId) -> bool {
        self.polled(replica);
        self.said(|message| matches!(message, ReplicaMessage::Vouch { .. }))
    }

    fn wait(&mut self, span: Span) {
        self.lane.turn.now += span + Span::from_secs(1);
    }

    fn polled(&mut self, from: ReplicaId) {
        self.replica.polled(
            &mut self.lane.for_replica(),
            Poll { from, is_recovering: true, round: 0, generation: 0 },
        );
    }

    fn release(&mut self) {
        self.replica
            .release(&mut self.lane.for_replica(), Release { id: 0, view: self.replica.view });
    }
}

fn members_at(entry: LogEnd, voters: &[ReplicaId], learners: &[ReplicaId]) -> Members {
    let (voters, learners) = (voters.into(), learners.into());
    Members {
        changed_at: entry.index,
        changed_in: entry.term,
        voters,
        learners,
        ..Members::default()
    }
}

fn at(log: LogEnd) -> Message {
    Message { log_term: log.term, index: log.index, ..Message::default() }
}

fn after_base(entries: u64) -> LogEnd {
    LogEnd { index: BASE.index + entries, ..BASE }
}

/// It may have voted for B in term 7 and forgotten. A vote for C would make two leaders.
#[test]
fn a_restarted_replica_votes_only_above_every_reported_term() {
    for reported in [BASE.term, 7] {
        let mut scene = Scene::new(&[ME, B, C], &[]);
        scene.hear(scene.report(B, reported, BASE));
        assert!(!scene.votes_for(B, reported + 1, BASE), "it has not heard from C");
        scene.hear(scene.report(C, BASE.term, BASE));
        assert!(!scene.votes_for(C, reported, BASE));
        assert!(scene.votes_for(C, reported + 1, BASE));
    }
}

#[test]
fn a_leader_outlasts_a_tick_in_the_turn_of_its_election() {
    let mut scene = Scene::new(&[ME, B, C], &[]);
    scene.rejoin();
    scene.lane.turn.now += timing::QUORUM * 2;
    scene.win_election();
    scene.replica.tick(&mut scene.lane.for_replica());
    assert!(scene.replica.leads());
}

/// The link to leader B heals between C's pre-vote and its vote, and brings an entry that C lacks.
#[test]
fn a_voter_stands_at_once_if_it_has_outrun_the_candidate_that_it_encouraged() {
    for is_outrun in [false, true] {
        let mut scene = Scene::new(&[ME, B, C], &[]);
        scene.rejoin();
        let zero = meridian_time::Timestamp::ZERO;
        scene.lane.clock = Ok(meridian_time::Interval { earliest: zero, latest: zero });
        scene.step(C, MessageType::MsgRequestPreVote, BASE.term + 1, at(BASE));
        let entry = Entry { term: BASE.term, index: BASE.index + 1, ..Entry::default() };
        let entries = Vec::from_iter(is_outrun.then_some(entry));
        scene.step(B, MessageType::MsgAppend, BASE.term, Message { entries, ..at(BASE) });
        assert_eq!(scene.votes_for(C, BASE.term + 1, BASE), !is_outrun);
        scene.replica.tick(&mut scene.lane.for_replica());
        assert_eq!(scene.replica.raft.raft.state == StateRole::PreCandidate, is_outrun);
    }
}

#[test]
fn a_follower_commits_ahead_only_with_its_own_copy_saved_in_the_leaders_term() {
    for has_moved_on in [false, true] {
        let mut scene = Scene::new(&[ME, B, C], &[]);
        scene.rejoin();
        let entry = Entry { term: BASE.term, index: BASE.index + 1, ..Entry::default() };
        let append = Message { entries: vec![entry], ..at(BASE) };
        scene.step(B, MessageType::MsgAppend, BASE.term, append);
        let theirs = scene.replica.crash_vector.incarnations.clone();
        scene.replica.leader_saved(&mut scene.lane.for_replica(), after_base(1), vec![], &theirs);
        assert!(!scene.replica.is_ahead_at(BASE.index + 1), "its own copy is not saved");
        if has_moved_on {
            scene.step(C, MessageType::MsgHeartbeat, BASE.term + 1, Message::default());
        }
        scene.sent();
        assert_eq!(scene.replica.applied, after_base(u64::from(!has_moved_on)));
    }
}
