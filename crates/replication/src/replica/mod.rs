//! One replica of a Raft group: the `raft` crate, with our own timers, log and rules for rejoining.
//! It knows nothing of what the entries mean.
//!
//! Writing is asynchronous. A replica leads only a term that is on its disk. Its messages then leave at once, so that
//! its followers write while it does. Anyone else's wait until all that it has written so far is durable.
//! A commit is a fact whichever disks it is on, so it is applied without waiting for our own.

mod allowance;
mod catching_up;
mod chain;
mod clean_restart;
mod clean_stop;
mod crash_vector;
mod disk_room;
mod dropping;
mod early_commit;
mod elections;
mod handover;
mod healing;
mod leaving;
mod log;
mod members;
mod mending;
mod own_tail;
mod polls;
mod read_index;
mod rejoin;
mod release;
mod search;
mod state;
mod terms;
#[cfg(test)]
mod tests;
pub mod validation;
mod verdict;
mod withdrawal;
mod write_off;

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{Freeze, GroupId, NodeId, Quorums};
use meridian_protocol::ports::{CommandResult, EntryInfo, LogWrite, ReplicaState, Safeguard};
use meridian_protocol::timing;
use meridian_protocol::wire::{
    self, LogEnd, Members, Poll, RaftMessage, ReplicaId, ReplicaMessage,
};
use meridian_time::Monotonic;
use raft::eraftpb::{Entry, EntryType, Message, MessageType};
use raft::{INVALID_ID, RawNode, StateRole};
use rand::Rng;

use crate::{Context, View};
pub use chain::LogMatch;
use clean_stop::CleanStop;
use crash_vector::CrashVector;
use early_commit::EarlyCommit;
use handover::Handover;
use healing::Healing;
pub use log::{EntryReader, Log, cost};
use members::RecoveringMembers;
use polls::Answers;
use read_index::ReadIndex;
use state::{Disk, State};
pub use write_off::history_kept_by;

/// Appends that may be unacknowledged: enough for a turn every half millisecond across regions.
const IN_FLIGHT: usize = 512;
const IN_FLIGHT_CATCHING_UP: usize = 32;
/// Bounds the time that replaying one group takes from a turn.
const APPLY_BYTES: u64 = 1 << 20;

/// Where a group starts. Founders share it without an entry, so anyone added later needs a copy.
pub const FOUNDING: LogEnd = LogEnd { term: 1, index: 1 };

/// The point of the log that a checkpoint reflects.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Base {
    pub applied: LogEnd,
    /// Of the entries of that term, up to there: see `chain`.
    pub checksum: u64,
    pub members: Members,
}

struct Unpersisted {
    batch: u64,
    ready: u64,
    messages: Vec<Message>,
}

pub struct Replica {
    pub group: GroupId,
    pub id: ReplicaId,
    /// The change of members by which it last took another id, since this start.
    id_taken_at: LogEnd,
    raft: RawNode<Log>,
    pub applied: LogEnd,
    /// As in [`Base`].
    applied_checksum: u64,
    pub members: Members,
    /// By the number of replicas that is wanted, which the voters differ from while they change.
    /// How many replicas the group began with.
    founders: usize,
    unpersisted: VecDeque<Unpersisted>,
    state: State,
    /// The boot from which each recovering peer last polled us.
    peer_starts: Vec<(NodeId, u64)>,
    clean_stop: CleanStop,
    crash_vector: CrashVector,
    answers: Answers,
    /// Numbers our polls, so that a late answer is not taken for one to a later poll.
    round: u64,
    /// The nodes whose polls we have yet to answer, and what they asked.
    pollers: Vec<(NodeId, Poll)>,
    recovering_members: RecoveringMembers,
    /// While it stands or leads: the last voter that its log drops.
    dropping: Option<ReplicaId>,
    healing: Healing,
    /// See `release`. No two replicas may have one in common, so the first is random.
    pub view: u64,
    pub ruling: Option<CommandResult>,
    freeze: Option<Freeze>,
    early_commit: EarlyCommit,
    read_index: ReadIndex,
    /// The last term that we led.
    led: u64,
    /// Where our last skip of terms began, if nothing suggested a loss: see `terms`.
    term_before_precaution: Option<u64>,
    started_at: Monotonic,
    beat_at: Monotonic,
    polled_at: Monotonic,
    election_at: Monotonic,
    /// It has supported another, and does not hurry to stand before then.
    defers_until: Monotonic,
    /// Until then it asks for pre-votes again at every tick.
    insists_until: Monotonic,
    /// The same, for a voter that has just started.
    voter_due_until: Monotonic,
    /// When it last began a candidacy.
    stood_at: Monotonic,
    /// The batch that holds its newest vote, and when that was written, until it is durable.
    unsaved_vote: Option<(u64, Monotonic)>,
    /// How many of its candidacies ran out of time since the group last had a leader.
    failed_candidacies: u8,
    leader_heard_at: Option<Monotonic>,
    /// The last term whose leader we have heard, and when we first did.
    followed_since: (u64, Monotonic),
    led_since: Monotonic,
    handover: Option<Handover>,
    /// When each last said so.
    mending_peers: Vec<(NodeId, Monotonic)>,
    taking_over_until: Monotonic,
    /// The last handover target that asked for our vote, and in which term.
    backed_handover_target: Option<(ReplicaId, u64)>,
    /// The last candidate whose pre-vote we considered, and its term.
    encouraged: Option<(ReplicaId, u64)>,
    /// The voter whose pre-vote completed our majority, and for which term.
    last_backer: Option<(ReplicaId, u64)>,
    /// When each follower last answered.
    heard: Vec<(ReplicaId, Monotonic)>,
}

/// Builds Raft's state from a checkpoint and the log beside it. Returns too whether the log was of
/// use. It is not if the checkpoint has overtaken it, and then it must be cleared on disk.
fn restore(
    (group, founders): (GroupId, usize),
    reader: EntryReader,
    mut state: ReplicaState,
    base: &Base,
    entries: &[EntryInfo],
) -> (RawNode<Log>, bool) {
    let at = base.applied;
    let (start, kept) = match entries {
        [first, ..] if first.index == at.index + 1 => (at, entries),
        [first, rest @ ..] if entries.iter().any(|e| (e.index, e.term) == (at.index, at.term)) => {
            (LogEnd { term: first.term, index: first.index }, rest)
        }
        _ => (at, &[][..]),
    };
    state.commit = state.commit.clamp(at.index, start.index + kept.len() as u64);
    if state.term < at.term {
        (state.term, state.vote) = (at.term, state.replica);
    }
    let config = raft::Config {
        id: state.replica,
        applied: at.index,
        pre_vote: true,
        skip_bcast_commit: true,
        max_size_per_msg: meridian_protocol::sizes::APPEND_BYTES as u64,
        max_inflight_msgs: IN_FLIGHT,
        max_committed_size_per_ready: APPLY_BYTES,
        ..raft::Config::default()
    };
    let log = Log::new(group, reader, &state, &base.members, start, kept);
    log.note_checksum(at.index, base.checksum);
    let raft = RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()));
    let mut raft = raft.expect("the configuration is valid");
    raft.raft.mut_prs().quorum_of = Quorums::of(base.members.count_or(founders)).rule();
    (raft, !kept.is_empty())
}

impl Replica {
    /// It starts by recovering, in a new incarnation unless its disk is proved to have lost nothing.
    pub fn new(
        lane: &mut Context,
        group: GroupId,
        reader: EntryReader,
        state: ReplicaState,
        base: Base,
        entries: &[EntryInfo],
    ) -> Self {
        let (id, incarnations) = (ReplicaId(state.replica), state.incarnations.clone());
        let ReplicaState { rejoined_in, led, is_refilling, .. } = state;
        let founders = lane.turn.config.topology.placement[group as usize].founders.len();
        let (raft, log_kept) = restore((group, founders), reader, state, &base, entries);
        // An earlier replica's rounds and views may still be named by what is on its way here.
        let first = lane.turn.rng.random::<u64>() >> 1;
        let mut replica = Self {
            group,
            id,
            id_taken_at: LogEnd::default(),
            raft,
            applied: base.applied,
            applied_checksum: base.checksum,
            members: base.members,
            founders,
            unpersisted: VecDeque::new(),
            state: State::starting(Disk::MayBeOld),
            peer_starts: vec![],
            clean_stop: CleanStop::default(),
            crash_vector: CrashVector { incarnations, ..CrashVector::default() },
            answers: Answers::default(),
            round: first,
            pollers: vec![],
            recovering_members: RecoveringMembers::default(),
            dropping: None,
            healing: Healing::default(),
            view: first,
            ruling: None,
            freeze: None,
            early_commit: EarlyCommit::default(),
            read_index: ReadIndex::new(first),
            led,
            term_before_precaution: None,
            started_at: lane.turn.now,
            beat_at: lane.turn.now,
            polled_at: lane.turn.now,
            election_at: lane.turn.now,
            defers_until: lane.turn.now,
            insists_until: lane.turn.now,
            voter_due_until: lane.turn.now,
            stood_at: lane.turn.now,
            unsaved_vote: None,
            failed_candidacies: 0,
            leader_heard_at: None,
            followed_since: (0, Monotonic::ZERO),
            led_since: lane.turn.now,
            handover: None,
            mending_peers: vec![],
            taking_over_until: Monotonic::ZERO,
            backed_handover_target: None,
            encouraged: None,
            last_backer: None,
            heard: vec![],
        };
        replica.follow_fence(lane);
        replica.await_leader(lane);
        if rejoined_in == lane.turn.config.mark_id {
            replica.start_proved(lane);
        } else {
            replica.start_new_incarnation(lane, replica.crash_vector.incarnations.of(id.0));
            if lane.turn.config.limits.trusts_disks && rejoined_in != 0 {
                replica.state = State::starting(Disk::Trusted { rejoined_in });
            } else if is_refilling || replica.is_blank() {
                replica.state = State::starting(Disk::Refilling);
            }
        }
        lane.turn.counters.checkpoints_ahead += u64::from(!log_kept && !entries.is_empty());
        if replica.is_blank() || !log_kept && !entries.is_empty() {
            replica.rewrite(lane);
        }
        replica
    }

    /// Carries on from a copied checkpoint, which [`Replica::lacks`] has approved.
    pub fn jump_to(&mut self, lane: &mut Context, reader: EntryReader, base: Base) {
        self.raft =
            restore((self.group, self.founders), reader, self.saved_state(lane.view()), &base, &[])
                .0;
        (self.applied, self.members) = (base.applied, base.members);
        self.applied_checksum = base.checksum;
        self.unpersisted.clear();
        self.view += 1;
        self.early_commit = EarlyCommit::default();
        self.rewrite(lane);
        self.await_leader(lane);
    }

    pub fn base(&self) -> Base {
        Base {
            applied: self.applied,
            checksum: self.applied_checksum,
            members: self.members.clone(),
        }
    }

    fn rewrite(&mut self, lane: &mut Context) {
        lane.turn.write(self.group, LogWrite::Clear);
        let batch = lane.turn.write(self.group, LogWrite::State(self.saved_state(lane.view())));
        self.unpersisted.push_back(Unpersisted { batch, ready: 0, messages: vec![] });
    }

    fn saved_state(&self, lane: View) -> ReplicaState {
        let raft = &self.raft.raft;
        // A write-off may leave too few voters to back a start.
        let has_enough_voters = self.electorate().count() >= self.quorums().fewest_voters();
        ReplicaState {
            replica: raft.id,
            term: raft.term,
            vote: raft.vote,
            commit: raft.raft_log.committed,
            led: self.led,
            incarnations: self.crash_vector.incarnations.clone(),
            is_refilling: self.is_refilling(),
            rejoined_in: match self.state.disk() {
                Disk::Proved if has_enough_voters => lane.turn.config.mark_id,
                Disk::Trusted { rejoined_in } if has_enough_voters => rejoined_in,
                _ => 0,
            },
        }
    }

    pub fn term(&self) -> u64 {
        self.raft.raft.term
    }

    pub fn leads(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        Some(self.raft.raft.leader_id).filter(|&id| id != INVALID_ID).map(ReplicaId)
    }

    /// Whether it leads, is not handing over, and has applied all its log, which ends in its own term.
    pub fn is_established(&self) -> bool {
        self.leads() && self.raft.raft.lead_transferee.is_none() && self.applied == self.log_end()
    }

    pub fn log_end(&self) -> LogEnd {
        let log = &self.raft.raft.raft_log;
        LogEnd { term: log.last_term(), index: log.last_index() }
    }

    pub fn saved_index(&self) -> u64 {
        self.raft.raft.raft_log.persisted
    }

    pub fn log(&self) -> &Log {
        self.raft.store()
    }

    pub fn log_mut(&mut self) -> &mut Log {
        self.raft.mut_store()
    }

    /// Whether only a copy can bring us to this committed entry. If so, all of our log that the copy
    /// would discard is in conflict with it, and so was never committed.
    pub fn lacks(&self, entry: LogEnd) -> bool {
        let log = &self.raft.raft.raft_log;
        !self.leads() && entry.index > log.committed && !log.match_term(entry.index, entry.term)
    }

    pub fn propose(&mut self, lane: &mut Context, entry: Vec<u8>) {
        lane.turn.counters.entries_proposed += 1;
        self.raft.propose(vec![], entry).expect("a serving leader may propose");
    }

    /// Returns the node to copy a checkpoint from, if the message shows that we need one.
    pub fn step(&mut self, lane: &mut Context, mut message: Message) -> Option<NodeId> {
        if !lane.turn.keeps(Safeguard::Rejoin) && !self.has_withdrawn() {
            self.state = State::Rejoined;
        }
        let from = ReplicaId(message.from);
        let mut copy_from = None;
        match message.msg_type {
            _ if self.is_recovering() => return None,
            MessageType::MsgHeartbeat if self.is_for_erased_copy(&message) => return None,
            _ if self.is_contradicted_by(&message) => {
                validation::refuse(lane, self.group);
                return None;
            }
            _ if !self.counts(lane.view(), &message) => return None,
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote
                if !self.may_consider_vote(lane, &message) =>
            {
                return None;
            }
            MessageType::MsgTimeoutNow if !self.accept_lead(lane.view(), &message) => return None,
            MessageType::MsgAppend if message.commit > message.index + log::LAG_MAX => {
                lane.replication.mark_catching_up(lane.turn);
            }
            MessageType::MsgSnapshot => {
                let offered = LogEnd { term: message.log_term, index: message.index };
                copy_from =
                    (message.term >= self.term() && self.lacks(offered)).then(|| from.node());
                // To Raft an offer is a probe at that entry, which succeeds once the copy is in place.
                (message.msg_type, message.commit) = (MessageType::MsgAppend, offered.index);
            }
            _ => {}
        }
        let (kind, term) = (message.msg_type, message.term);
        let (own_term, led) = (self.term(), self.leads());
        let stands_again = self.is_from_outrun_handover_target(&message);
        // It fails only for messages that are to be ignored, such as a removed peer's answer.
        let _ = self.raft.step(message);
        if self.term() > own_term {
            self.enter_term(lane.view());
        }
        self.heard_from(lane, from, kind, term);
        if led && !self.leads() {
            self.leader_heard_at = Some(lane.turn.now);
            self.await_leader(lane);
            if stands_again {
                (self.election_at, lane.turn.tick_at) = (lane.turn.now, lane.turn.now);
            }
        } else if !led && self.leads() {
            // At once, because a tick may follow in this turn and find that no majority has answered.
            self.led_since = lane.turn.now;
        }
        if kind == MessageType::MsgAppendResponse && self.leads() && self.quorums().is_even() {
            self.advance_early_commit(lane);
        }
        self.check_caught_up(lane);
        copy_from
    }

    pub fn has_ready(&self) -> bool {
        !self.log().is_damaged.get() && (self.raft.has_ready() || self.crash_vector.is_changed)
    }

    /// While it is paused, [`Replica::advance`] returns no entries.
    #[inline]
    pub fn pause_applying(&mut self, is_paused: bool) {
        self.raft.is_applying_paused = is_paused;
    }

    #[inline]
    pub fn is_applying_paused(&self) -> bool {
        self.raft.is_applying_paused
    }

    /// Writes and sends what Raft has ready. Returns newly committed entries for [`Replica::apply`].
    pub fn advance(&mut self, lane: &mut Context) -> Vec<Entry> {
        self.chain_new_entries();
        let mut ready = self.raft.ready();
        if self.log().is_damaged.get() {
            return vec![];
        }
        if ready.ss().is_some_and(|soft| soft.raft_state == StateRole::Leader) {
            self.recovering_members = RecoveringMembers::default();
            self.view += 1;
            lane.turn.note(self.group, self.term(), "elected");
        }
        self.send(lane, ready.take_messages());
        let committed = ready.take_committed_entries();
        let persisted = self.raft.raft.raft_log.persisted;
        lane.turn.counters.applied_unsynced +=
            committed.iter().rev().take_while(|entry| entry.index > persisted).count() as u64;
        if !committed.is_empty() && !self.has_rejoined() {
            lane.replication.mark_catching_up(lane.turn);
        }
        let entries = ready.take_entries();
        if !entries.is_empty() {
            if self.leads() {
                self.led = self.term();
            }
            self.log_mut().append(&entries);
            lane.turn.write(self.group, LogWrite::Append(entries));
        }
        // The commit index can be relearned, so it only rides along. But a restart that forgot a
        // membership change would wait for a voter that is gone.
        let changes_members =
            committed.iter().any(|entry| entry.entry_type == EntryType::EntryConfChange);
        let (number, mut messages) = (ready.number(), ready.take_persisted_messages());
        // A removed replica is erased on our word that we have the change, so no report goes before it is saved.
        let has_news = std::mem::take(&mut self.crash_vector.is_changed) || changes_members;
        // A learner's acknowledgement tells the leader whether it has saved its promotion: see `dropping`.
        let is_learning = ready.hs().is_some() && self.members.learners.contains(&self.id);
        let writes = ready.must_sync() || has_news || is_learning;
        let votes = messages.iter().any(|it| match it.msg_type {
            MessageType::MsgRequestVoteResponse => !it.reject,
            kind => kind == MessageType::MsgRequestVote,
        }) || self.stands_alone() && ready.hs().is_some();
        self.raft.advance_append_async(ready);
        if writes {
            let batch = lane.turn.write(self.group, LogWrite::State(self.saved_state(lane.view())));
            self.crash_vector.saving = has_news.then_some(batch).or(self.crash_vector.saving);
            self.unsaved_vote = votes.then_some((batch, lane.turn.now)).or(self.unsaved_vote);
            self.unpersisted.push_back(Unpersisted { batch, ready: number, messages });
        } else if let Some(newest) = self.unpersisted.back_mut() {
            newest.ready = number;
            // Answers to heartbeats would pile up behind a disk that hangs. Any message may be lost.
            newest.messages.truncate(IN_FLIGHT);
            // The leader is patient with a slow disk only while frames tell it of one.
            if lane.replication.disk_wait(lane.turn) > timing::DISK_SLOW
                && let Some(to) = messages.first().map(|it| ReplicaId(it.to).node())
                && let Some(to) = lane.turn.endpoint(to, self.group)
            {
                lane.peers.send(to, wire::Message::Alive);
            }
            newest.messages.append(&mut messages);
        } else {
            self.raft.on_persist_ready(number);
            self.send(lane, messages);
        }
        committed
    }

    pub fn persisted(&mut self, lane: &mut Context, batch: u64) {
        if self.log().is_damaged.get() {
            return;
        }
        while let Some(done) = self.unpersisted.pop_front_if(|ready| ready.batch <= batch) {
            self.raft.on_persist_ready(done.ready);
            self.send(lane, done.messages);
        }
        self.crash_vector.saving.take_if(|saving| *saving <= batch);
        if let Some((_, at)) = self.unsaved_vote.take_if(|it| it.0 <= batch) {
            self.vote_saved(lane.view(), lane.turn.now - at);
            self.lead_if_alone(lane.view());
        }
        self.answer_polls(lane);
        self.advance_early_commit(lane);
    }

    /// Returns whether the entry holds records for the ledger.
    pub fn apply(&mut self, entry: &Entry) -> bool {
        assert_eq!(entry.index, self.applied.index + 1, "entries are applied in order");
        let so_far = if entry.term == self.applied.term { self.applied_checksum } else { 0 };
        self.applied_checksum = match chain::checksum_of(entry) {
            chain::UNCHAINED => chain::add_to_checksum(so_far, entry),
            saved => saved,
        };
        self.applied = LogEnd { term: entry.term, index: entry.index };
        let changes_members = entry.entry_type == EntryType::EntryConfChange;
        if changes_members {
            self.apply_change(entry);
        }
        self.raft.advance_apply_to(entry.index);
        !changes_members && !entry.data.is_empty()
    }

    pub fn evict(&mut self) {
        let followers = self.raft.raft.prs().iter().filter(|_| self.leads());
        // One that needs a copy must not keep the log beyond its limit meanwhile.
        let first = self.raft.raft.raft_log.first_index();
        let fed = followers.filter(|(_, progress)| progress.next_idx >= first);
        let everywhere = fed.map(|(_, progress)| progress.matched).min().unwrap_or(u64::MAX);
        let spent = self.applied.index.min(self.raft.raft.raft_log.persisted);
        self.log_mut().evict(spent, everywhere);
    }

    fn send(&self, lane: &mut Context, messages: Vec<Message>) {
        if self.has_withdrawn() || self.log().is_damaged.get() {
            return;
        }
        for mut message in messages {
            if self.would_fill_disk(lane.view(), &message) {
                lane.turn.counters.appends_withheld += 1;
                continue;
            }
            if let Some(offer) = message.snapshot.take() {
                (message.index, message.log_term) =
                    (offer.get_metadata().index, offer.get_metadata().term);
            }
            if message.msg_type == MessageType::MsgTimeoutNow {
                self.set_expiry(lane.view(), &mut message);
            }
            let node = ReplicaId(message.to).node();
            self.tell(lane, node, ReplicaMessage::Raft(RaftMessage(Box::new(message))));
        }
    }
}
