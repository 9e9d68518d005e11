//! A replica's part in a write-off. The command makes the decisions: see `meridian_cluster::write_off`.
//!
//! A replica is *frozen* while its term is of a later generation than its last entry. It then stands for no
//! election, and ignores every message from an earlier generation. The term is saved, so that outlasts a restart.
//!
//! One frozen replica *installs* its log: it appends the generation's first entry, and commits it without a
//! quorum. That entry sets the members. The others stay frozen until Raft has brought it to them.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{
    Freeze, GENERATION_MAX, LEASE_WAIT, NodeId, Quorums, WriteOffOrder, first_term_of,
    generation_of,
};
use meridian_protocol::terms::is_a_skip;
use meridian_protocol::timing;
use meridian_protocol::wire::{Cutoff, LogEnd, Members, ReplicaId, ReplicaMessage, Report};
use meridian_time::Timestamp;
use raft::INVALID_ID;
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, EntryType, Message, MessageType};

use super::Replica;
use super::members::change_in;
use crate::Context;

const _: () = assert!(timing::LOGGED_AHEAD_MAX.as_nanos() * 4 / 3 < LEASE_WAIT.as_nanos());

/// The change of members that begins a generation. Its context is a [`NewGeneration`].
pub(super) const BEGIN_GENERATION: (ConfChangeType, ReplicaId) =
    (ConfChangeType::RemoveNode, ReplicaId(INVALID_ID));

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct NewGeneration {
    /// The replica whose log it continues.
    source: ReplicaId,
    survivors: Vec<ReplicaId>,
    cutoff: Cutoff,
    /// The source's safe time by what it knew to be committed. The rest of its log may be a deposed leader's.
    agreed_until: Timestamp,
}

/// If the entry begins a generation: the time up to which that has the same history as the last.
pub fn history_kept_by(entry: &Entry) -> Option<Timestamp> {
    let change = (entry.entry_type == EntryType::EntryConfChange).then(|| change_in(entry))?;
    let generation = borsh::from_slice::<NewGeneration>(&change.context).ok()?;
    ((change.change_type, ReplicaId(change.node_id)) == BEGIN_GENERATION)
        .then_some(generation.agreed_until)
}

impl NewGeneration {
    /// If a quorum of the voters survives, the members stay, and one that returns needs no new copy.
    pub(super) fn apply_to(self, members: &mut Members, quorums: Quorums) {
        let Self { source, survivors, cutoff, .. } = self;
        let lost = Vec::from_iter(members.all().filter(|it| !survivors.contains(it)));
        // One that stays may be dropped before it returns, and must then be able to tell that its log was kept.
        members.written_off.extend(lost.iter().map(|&it| (it, cutoff)));
        // So must a replica that is no member any longer.
        members.written_off.extend(lost.is_empty().then_some((ReplicaId(INVALID_ID), cutoff)));
        let left = members.voters.iter().filter(|it| survivors.contains(it)).count();
        if members.voters.contains(&source) && quorums.is_quorum(left, members.voters.len()) {
            return;
        }
        lost.into_iter().for_each(|it| members.remove(it));
        members.learners.retain(|&it| it != source);
        if !members.voters.contains(&source) {
            members.voters.push(source);
        }
    }
}

impl Replica {
    pub fn generation(&self) -> u32 {
        generation_of(self.term())
    }

    #[inline]
    pub fn is_frozen(&self) -> bool {
        self.generation() > 0 && self.generation() > generation_of(self.log_end().term)
    }

    pub fn written_off_nodes(&self) -> Vec<NodeId> {
        let replicas = self.members.written_off.iter().map(|it| it.0);
        replicas.filter(|it| it.0 != INVALID_ID).map(ReplicaId::node).collect()
    }

    pub(super) fn start_of_generation(&self) -> LogEnd {
        LogEnd { term: first_term_of(self.generation()), index: 0 }
    }

    /// Once the command may go by it: it is on the disk, and all that is known to be committed is applied.
    pub fn saved_freeze(&self) -> Option<Freeze> {
        let is_settled = || {
            self.crash_vector.is_saved() && self.applied.index == self.raft.raft.raft_log.committed
        };
        self.freeze.filter(|_| self.is_frozen() && is_settled())
    }

    /// A replica that has the new log still answers polls, and so tells stragglers what has become of them.
    #[inline]
    pub fn ignores(&self, message: &ReplicaMessage) -> bool {
        let theirs = match message {
            ReplicaMessage::Raft(raft) => generation_of(raft.0.term),
            _ if !self.is_frozen() => return false,
            ReplicaMessage::Poll(poll) => poll.generation,
            ReplicaMessage::Report(report) => generation_of(report.term),
            ReplicaMessage::Vouch { entry, .. }
            | ReplicaMessage::Saved { end: entry, .. }
            | ReplicaMessage::AlsoSaved { end: entry, .. } => generation_of(entry.term),
            _ => return false,
        };
        theirs < self.generation()
    }

    /// At a start, and whenever the cluster file has changed.
    pub fn follow_fence(&mut self, lane: &mut Context) {
        self.enter_generation(lane, self.placement(lane.view()).generation);
    }

    fn enter_generation(&mut self, lane: &mut Context, generation: u32) -> bool {
        let is_new = self.generation() < generation && generation <= GENERATION_MAX;
        if is_new {
            self.recall(|_| true);
            self.pollers.clear();
            self.raft.raft.become_follower(first_term_of(generation), INVALID_ID);
            (self.freeze, self.handover, self.early_commit) = Default::default();
            self.crash_vector.is_changed = true;
            self.await_leader(lane);
        }
        is_new
    }

    pub fn take_order(&mut self, lane: &mut Context, order: WriteOffOrder, safe_time: Timestamp) {
        match order {
            _ if self.is_blank() || self.has_withdrawn() => {}
            WriteOffOrder::Freeze { command, generation, view } => {
                if view == self.view && self.enter_generation(lane, generation) {
                    self.freeze = Some(Freeze { command, lacks_a_commit: false });
                    lane.turn.note(self.group, self.term(), "frozen by an operator's write-off");
                }
            }
            WriteOffOrder::Install { command, survivors, applied: (term, index) } => {
                if self.saved_freeze() != Some(Freeze { command, lacks_a_commit: false }) {
                    return;
                }
                if index <= self.applied.index || self.raft.raft.raft_log.match_term(index, term) {
                    self.install(lane, survivors.into_iter().map(ReplicaId).collect(), safe_time);
                } else {
                    self.freeze = Some(Freeze { command, lacks_a_commit: true });
                }
            }
        }
    }

    fn install(&mut self, lane: &mut Context, survivors: Vec<ReplicaId>, agreed_until: Timestamp) {
        self.skip_past(lane, self.term());
        let (kept, term) = (self.log_end(), self.term());
        let generation = NewGeneration {
            source: self.id,
            survivors,
            cutoff: Cutoff { kept, term },
            agreed_until,
        };
        let change = ConfChange {
            change_type: BEGIN_GENERATION.0,
            context: borsh::to_vec(&generation).expect("it encodes").into(),
            ..ConfChange::default()
        };
        let (entry_type, index) = (EntryType::EntryConfChange, kept.index + 1);
        let data = change.write_to_bytes().expect("it encodes").into();
        let log = &mut self.raft.raft.raft_log;
        log.append(&[Entry { entry_type, term, index, data, ..Entry::default() }]);
        log.commit_to(index);
        self.freeze = None;
        self.answers = Default::default();
        self.lower_recovery_target(lane, self.start_of_generation());
        self.election_at = lane.turn.now;
        self.expect_voter(lane.view());
        lane.turn.counters.write_offs += 1;
        lane.turn.note(
            self.group,
            term,
            "beginning a new generation with this log, after a write-off",
        );
    }

    /// A replica that has run since it was frozen has promised nothing in the new generation, whatever its disk
    /// had forgotten of the old. So it need only hear that a peer with the new log knows of its start.
    pub(super) fn rejoin_after_freeze(&mut self, lane: &mut Context, report: &Report) {
        if self.freeze.is_some() && generation_of(report.log.term) == self.generation() {
            self.lower_recovery_target(lane, self.start_of_generation());
        }
    }

    /// Whether a write-off has replaced an entry that we know to be committed. Raft would take our log to match
    /// the leader's up to there.
    pub fn is_overruled_by(&self, message: &Message) -> bool {
        let is_append =
            matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgSnapshot);
        if !is_append || message.term < self.term() {
            return false;
        }
        let log = &self.raft.raft.raft_log;
        let entries = message.entries.iter().map(|it| (it.index, it.term));
        let all = std::iter::once((message.index, message.log_term)).chain(entries);
        let Ok(ours) = log.term(log.committed) else { return false };
        // The survivor's entry there may be older than ours too, if it once led and was deposed.
        let differs = |(index, term)| term > ours || index == log.committed && term != ours;
        // A deposed leader may contradict a commit too, but only from a term nearby.
        is_a_skip(ours, message.term)
            && all.take_while(|it| it.0 <= log.committed).last().is_some_and(differs)
    }
}
