//! Keeps from the Raft library whatever would make it panic.
//!
//! The library trusts its peers, and aborts on a message that contradicts its log. But the sender may be
//! the one at fault, and to abort would take a sound copy of every other group on this node down too.
//! So such a message is dropped and counted. The simulator fails a seed that has one.

use meridian_model::NodeId;
use meridian_protocol::terms::NUMBER_MAX;
use meridian_protocol::wire::{ReplicaId, ReplicaMessage};
use raft::StateRole;
use raft::eraftpb::{ConfChange, Entry, EntryType, Message, MessageType};

use super::Replica;
use crate::Context;

/// Whether a replica on `sender` could have said this, whatever the state of the group.
pub fn is_well_formed(message: &ReplicaMessage, sender: NodeId, receiver: NodeId) -> bool {
    match message {
        ReplicaMessage::Raft(raft) => {
            ReplicaId(raft.0.from).node() == sender && is_raft_well_formed(&raft.0)
        }
        ReplicaMessage::Report(report) => {
            let members = &report.members;
            report.term < NUMBER_MAX && (members.changed_in > 0 || members.changed_at == 0)
        }
        ReplicaMessage::Vouch { entry, .. } => entry.term < NUMBER_MAX,
        ReplicaMessage::TermConfirmed { from, .. } | ReplicaMessage::AlsoSaved { from, .. } => {
            from.node() == sender
        }
        ReplicaMessage::Create(replica) => replica.node() == receiver && replica.added_at() > 0,
        _ => true,
    }
}

fn is_raft_well_formed(message: &Message) -> bool {
    use MessageType::*;
    let Message { msg_type, from, to, term, log_term, index, reject_hint, .. } = *message;
    let fits_its_kind = match msg_type {
        // The library gives a term of 0 to every index that it lacks, and so would find a match.
        MsgAppend | MsgSnapshot => (1..=term).contains(&log_term),
        MsgAppendResponse | MsgHeartbeat | MsgHeartbeatResponse | MsgTimeoutNow => true,
        MsgRequestVote | MsgRequestVoteResponse => true,
        MsgRequestPreVote | MsgRequestPreVoteResponse => true,
        _ => false,
    };
    let mut before = (log_term, index);
    let follows = |entry: &Entry| {
        let (last_term, last_index) = std::mem::replace(&mut before, (entry.term, entry.index));
        entry.index == last_index + 1 && (last_term..=term).contains(&entry.term) && decodes(entry)
    };
    fits_its_kind
        && ReplicaId(from).added_at() > 0
        && from != to
        && (1..NUMBER_MAX).contains(&term)
        && index.max(reject_hint) < NUMBER_MAX
        && message.entries.iter().all(follows)
}

fn decodes(entry: &Entry) -> bool {
    match entry.entry_type {
        EntryType::EntryNormal => true,
        EntryType::EntryConfChange => ConfChange::parse_from_bytes(&entry.data).is_ok(),
        EntryType::EntryConfChangeV2 => false,
    }
}

impl Replica {
    /// Followers may start a replica anew while its leader is out of reach. Until that leader learns of it, its
    /// heartbeats rightly name entries that the erased copy had acknowledged.
    pub(super) fn is_for_erased_copy(&self, heartbeat: &Message) -> bool {
        self.is_refilling() && heartbeat.commit > self.raft.raft.raft_log.last_index()
    }

    /// Whether the message cannot be true if our own log and term are.
    pub(super) fn is_contradicted_by(&self, message: &Message) -> bool {
        let (raft, is_current) = (&self.raft.raft, message.term == self.term());
        let last = raft.raft_log.last_index();
        let is_second_leader = is_current && self.leader().is_some_and(|it| it.0 != message.from);
        let is_unsaved = raft.raft_log.persisted < last;
        match message.msg_type {
            _ if message.term < self.term() => false,
            MessageType::MsgAppend | MessageType::MsgSnapshot => is_second_leader,
            MessageType::MsgHeartbeat => is_second_leader || message.commit > last,
            MessageType::MsgAppendResponse => {
                is_current && self.leads() && !message.reject && message.index > last
            }
            // We ask for votes only once our log is saved, and a sole voter has no leader to succeed.
            MessageType::MsgRequestVoteResponse => {
                is_current && raft.state == StateRole::Candidate && is_unsaved && !message.reject
            }
            MessageType::MsgTimeoutNow => is_unsaved && self.electorate().eq([self.id]),
            _ => false,
        }
    }
}

pub fn refuse(lane: &mut Context, group: meridian_model::GroupId) {
    lane.turn.counters.messages_refused += 1;
    // The sender will repeat it many times a second.
    if lane.turn.counters.messages_refused.is_power_of_two() {
        lane.turn.note(group, 0, "dropping a peer's message that no sound replica could have sent");
    }
}
