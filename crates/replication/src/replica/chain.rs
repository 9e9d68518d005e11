//! Keeps a second entry from passing for the first.
//!
//! Raft takes two entries with the same term and index for the same. But a leader that is put back to a snapshot, and
//! is not told, logs others under the indexes that it has used. So each entry has a checksum of itself and of the
//! entries of its term before it. Each replica works it out, and saves it as the entry's `context`.
//!
//! Every message that Raft or a recovery counts on names one entry of its sender's log, with that checksum. A replica
//! that has another entry there takes nothing from the message, and says so. Then:
//!
//! - the replica that led that term takes itself for restored, unless its own entry is committed. Its node starts
//!   again, and it drops those of its entries that it then finds are not committed: see `own_tail`;
//! - any other gives way only to a leader that has committed its own entry. It keeps its book, and is refilled.
//!
//! Entries of format 24 have no checksum, and are compared by term and index alone. A checksum starts anew in each
//! term, so replicas agree on it wherever they stood at the migration. `models/chain.pml` has the argument.

use meridian_protocol::ports::Safeguard;
use meridian_protocol::wire::{Checksum, LogEnd, Members, ReplicaMessage};
use raft::eraftpb::{Entry, Message, MessageType};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Replica;
use crate::Context;

/// Stands for the checksum of an entry that has none.
pub const UNCHAINED: u64 = 0;

pub fn checksum_of(entry: &Entry) -> u64 {
    entry.context[..].try_into().map_or(UNCHAINED, u64::from_le_bytes)
}

/// `so_far` is the checksum of the entry before, or 0 for the first of a term. Checkpoints have the result.
pub fn add_to_checksum(so_far: u64, entry: &Entry) -> u64 {
    xxh3_64_with_seed(&entry.data, so_far ^ entry.entry_type as u64)
}

/// The checksum of `entry`, which comes after an entry of that term and checksum.
fn chain((term, checksum): (u64, u64), entry: &Entry) -> u64 {
    match term == entry.term {
        true if checksum == UNCHAINED => UNCHAINED,
        true => add_to_checksum(checksum, entry),
        false => add_to_checksum(0, entry),
    }
}

/// Whether these entries are still those for which their checksums were worked out.
pub fn are_intact(mut before: (u64, u64), entries: &[Entry]) -> bool {
    entries.iter().all(|entry| {
        let (found, saved) = (chain(before, entry), checksum_of(entry));
        before = (entry.term, saved);
        found == saved || found == UNCHAINED || saved == UNCHAINED
    })
}

/// What follows from comparing a message with our log.
#[derive(PartialEq)]
pub enum LogMatch {
    Alike,
    /// The message must not be acted on.
    Unlike,
    /// And a leader has committed the other entry.
    Overruled,
}

impl Replica {
    /// Gives their checksums to the entries that Raft has taken since the last call.
    pub(super) fn chain_new_entries(&mut self) {
        let unstable = &self.raft.raft.raft_log.unstable;
        let first = unstable.entries.partition_point(|it| !it.context.is_empty());
        let Some(next) = unstable.entries.get(first) else { return };
        let before = next.index - 1;
        let term = self.raft.raft.raft_log.term(before).unwrap_or(0);
        let checksum = (term == next.term).then(|| self.checksum_at(before)).flatten();
        let mut last = (term, checksum.map_or(UNCHAINED, |it| it.value));
        let unstable = &mut self.raft.raft.raft_log.unstable;
        for entry in &mut unstable.entries[first..] {
            last = (entry.term, chain(last, entry));
            entry.context = last.1.to_le_bytes()[..].into();
            unstable.entries_size += entry.context.len();
        }
    }

    fn checksum_at(&self, index: u64) -> Option<Checksum> {
        let log = &self.raft.raft.raft_log;
        let value = match index.checked_sub(log.unstable.offset) {
            Some(place) => checksum_of(log.unstable.entries.get(place as usize)?),
            None => self.log().checksum(index),
        };
        let entry = LogEnd { term: log.term(index).ok()?, index };
        (value != UNCHAINED).then_some(Checksum { entry, value })
    }

    /// Of the entry that the receiver of this message will count on our having.
    pub(super) fn checksum_for(&self, message: &ReplicaMessage) -> Option<Checksum> {
        use MessageType::*;
        let last = || self.raft.raft.raft_log.unstable.offset.checked_sub(1);
        let index = match message {
            _ if self.has_withdrawn() => return None,
            ReplicaMessage::Raft(raft) => match raft.0.msg_type {
                MsgAppend | MsgSnapshot => raft.0.index,
                MsgAppendResponse if !raft.0.reject => raft.0.index,
                MsgRequestVoteResponse | MsgRequestPreVoteResponse if raft.0.commit > 0 => {
                    raft.0.commit
                }
                MsgRequestVote | MsgRequestVoteResponse => last()?,
                MsgRequestPreVote | MsgRequestPreVoteResponse => last()?,
                _ => return None,
            },
            ReplicaMessage::Poll(_) | ReplicaMessage::Report(_) => last()?,
            ReplicaMessage::ConfirmTerm { .. } | ReplicaMessage::TermConfirmed { .. } => last()?,
            ReplicaMessage::Saved { end, .. } | ReplicaMessage::AlsoSaved { end, .. } => end.index,
            &ReplicaMessage::Differs { index, .. } => index,
            _ => return None,
        };
        self.checksum_at(index)
    }

    /// A request for a vote, or a refusal, tells its sender's commit by term and index alone. That counts only if we
    /// also have the entry that the message names, which [`Self::compare_log`] has found alike: see `models/told_commit.pml`.
    pub fn drop_unproved_commit(&self, message: &mut ReplicaMessage, theirs: Option<Checksum>) {
        let ReplicaMessage::Raft(raft) = message else { return };
        // Only those of an election have this.
        if raft.0.commit_term == 0 {
            return;
        }
        let (commit, log) = (raft.0.commit, &self.raft.raft.raft_log);
        let is_proved = match theirs {
            Some(Checksum { entry, .. }) => {
                entry.index >= commit && log.match_term(entry.index, entry.term)
            }
            None => self.checksum_at(commit).is_none(),
        };
        if !is_proved {
            (raft.0.commit, raft.0.commit_term) = (0, 0);
        }
    }

    /// Whether we have yet to commit the change that gave a peer these members. Without a checksum, our entry there
    /// must at least be a change. A write-off's is the first of its term.
    pub(super) fn has_uncommitted(&self, members: &Members) -> bool {
        let (log, value) = (&self.raft.raft.raft_log, members.checksum);
        let (term, index) = (members.changed_in, members.changed_at);
        index > log.committed
            && log.match_term(index, term)
            && (value == UNCHAINED
                || !self.differs_from(Checksum { entry: LogEnd { term, index }, value }))
            && (!log.match_term(index - 1, term)
                || !self.changes_between(index - 1, index).is_empty())
    }

    fn differs_from(&self, theirs: Checksum) -> bool {
        self.raft.raft.raft_log.match_term(theirs.entry.index, theirs.entry.term)
            && self.checksum_at(theirs.entry.index).is_some_and(|it| it.value != theirs.value)
    }

    /// Raft skips the entries of an append that we seem to have. Returns the index of the first that is not ours.
    fn first_mismatch(&self, append: &Message, before: Option<Checksum>) -> Option<u64> {
        // A deposed leader's last appends may leave after it has replaced the entry that they follow.
        let before = before.filter(|it| it.entry.term == append.log_term);
        let mut last = (append.log_term, before.map_or(UNCHAINED, |it| it.value));
        let is_held = |it: &&Entry| self.raft.raft.raft_log.match_term(it.index, it.term);
        let mut checksums = append.entries.iter().take_while(is_held).map(|entry| {
            last = (entry.term, chain(last, entry));
            Checksum { entry: LogEnd { term: entry.term, index: entry.index }, value: last.1 }
        });
        let unlike = checksums.find(|it| it.value != UNCHAINED && self.differs_from(*it));
        unlike.map(|it| it.entry.index)
    }

    /// For a message from `node`, with the checksum that came with it.
    pub fn compare_log(
        &mut self,
        lane: &mut Context,
        node: meridian_model::NodeId,
        message: &ReplicaMessage,
        theirs: Option<Checksum>,
    ) -> LogMatch {
        if self.has_withdrawn() || !lane.turn.keeps(Safeguard::Chain) {
            return LogMatch::Alike;
        }
        self.chain_new_entries();
        let named = theirs.filter(|&it| self.differs_from(it)).map(|it| it.entry.index);
        let carried = || match message {
            ReplicaMessage::Raft(raft) => self.first_mismatch(&raft.0, theirs),
            _ => None,
        };
        let Some(index) = named.or_else(carried) else { return LogMatch::Alike };
        lane.turn.counters.entries_differed += 1;
        if lane.turn.counters.entries_differed.is_power_of_two() {
            lane.turn.note(
                self.group,
                self.term(),
                "a peer has another entry under the same term and index",
            );
        }
        let log = &self.raft.raft.raft_log;
        let is_committed = index <= log.committed;
        let is_decided = is_committed && self.leads();
        // A sole voter commits whatever it saves.
        let is_own = !is_committed && log.match_term(index, self.led) && !self.is_sole_voter();
        let is_overruled = matches!(message, ReplicaMessage::Differs { is_decided: true, .. });
        if is_own && self.doubts_own_tail(lane.view()) {
            let is_from_successor = matches!(message, ReplicaMessage::Raft(raft)
                if raft.0.term > self.led
                    && matches!(raft.0.msg_type, MessageType::MsgAppend | MessageType::MsgSnapshot));
            self.own_entry_differs(lane, node, index, is_overruled || is_from_successor);
        } else {
            lane.turn.is_forked |= is_own;
        }
        match message {
            _ if is_overruled && !is_own && !self.leads() && !lane.turn.is_forked => {
                return LogMatch::Overruled;
            }
            ReplicaMessage::Differs { is_decided: theirs, .. } if *theirs || !is_decided => {}
            _ => self.tell(lane, node, ReplicaMessage::Differs { index, is_decided }),
        }
        LogMatch::Unlike
    }
}
