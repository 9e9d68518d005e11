//! Membership. A leader moves its group, one change at a time, towards the placement in the cluster
//! file, and replaces replicas that have lost their disk. No other process has a say.
//!
//! A replica always joins as a learner under a new id. So a node that has forgotten everything can
//! never vote or acknowledge in the name of the replica that it once held.
//!
//! Whatever is committed is on a majority of the voters, after a removal as before it. Raft does not
//! see to that: one of three voters can commit its own removal with the leader alone, and take away
//! the second copy of all that the third lacks. So such a *leaver* is never sent its removal.

use meridian_model::NodeId;
use protobuf::Message as _;
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, EntryType, Message, MessageType};
use raft::{GetEntriesContext, Progress, ProgressState, StateRole};

use super::log::LAG_MAX;
use super::{IN_FLIGHT_CATCHING_UP, Replica};
use crate::lane::Lane;
use crate::wire::{Members, ReplicaId, ReplicaMessage};

/// What a leader knows of its peers beyond their logs. It is dropped with the lead.
#[derive(Default)]
pub struct Roster {
    /// Replicas that must be replaced.
    lost: Vec<ReplicaId>,
    /// Learners that we admitted, on nodes that have not restarted since. Only these can be known
    /// never to have existed before, so only these may be created.
    invited: Vec<ReplicaId>,
}

fn change_in(entry: &Entry) -> ConfChange {
    ConfChange::parse_from_bytes(&entry.data).expect("an entry that passed its checksum decodes")
}

impl Replica {
    /// The changes that are in our log but not applied, each with its index.
    pub(super) fn pending(&self, kind: ConfChangeType) -> Vec<(u64, ReplicaId)> {
        let log = &self.raft.raft.raft_log;
        let tail = log.entries(self.applied.index + 1, None, GetEntriesContext::empty(false));
        let tail = tail.expect("unapplied entries are never compacted");
        let changes = tail.iter().filter(|entry| entry.entry_type == EntryType::EntryConfChange);
        changes
            .map(|entry| (entry.index, change_in(entry)))
            .filter(|(_, change)| change.change_type == kind)
            .map(|(index, change)| (index, ReplicaId(change.node_id)))
            .collect()
    }

    /// Due whenever our role or the electorate changes. A follower asks nothing of anyone, and a
    /// majority of an even number of voters is a majority of the rest without any one of them.
    pub(super) fn find_leaver(&mut self) {
        self.leaver = None;
        if self.raft.raft.state != StateRole::Follower && self.electorate().count() % 2 == 1 {
            let removed = self.pending(ConfChangeType::RemoveNode).into_iter();
            self.leaver = removed.map(|it| it.1).find(|&it| self.electorate().any(|v| v == it));
        }
    }

    /// The leaver's vote is not asked for either: it could only elect a leader that cannot commit.
    pub(super) fn is_withheld(&self, message: &Message) -> bool {
        use MessageType::*;
        self.leaver == Some(ReplicaId(message.to))
            && matches!(
                message.msg_type,
                MsgAppend | MsgSnapshot | MsgHeartbeat | MsgRequestPreVote | MsgRequestVote
            )
    }

    pub(super) fn apply_change(&mut self, entry: &Entry) {
        let change = change_in(entry);
        let (kind, replica) = (change.change_type, ReplicaId(change.node_id));
        if replica == self.id && kind == ConfChangeType::RemoveNode {
            self.undo_write_off();
        }
        self.salvage.written_off.retain(|&lost| lost != replica);
        self.tell_raft(kind, replica);
        let Members { changed_at, voters, learners } = &mut self.members;
        *changed_at = entry.index;
        voters.retain(|&voter| voter != replica);
        learners.retain(|&learner| learner != replica);
        match kind {
            ConfChangeType::AddNode => voters.push(replica),
            ConfChangeType::AddLearnerNode => learners.push(replica),
            ConfChangeType::RemoveNode => {}
        }
        // No leader proposes its own removal, but it may inherit one. Raft would let it lead on.
        if self.leads() && self.members.has_removed(self.id) {
            self.raft.ping();
            self.raft.raft.become_follower(self.term(), raft::INVALID_ID);
        }
        self.find_leaver();
    }

    pub(super) fn mark_lost(&mut self, replica: ReplicaId) {
        if self.leads() && !self.roster.lost.contains(&replica) {
            self.roster.lost.push(replica);
        }
    }

    /// It has answered as a replica, so it is neither gone nor held any longer.
    pub(super) fn mark_found(&mut self, replica: ReplicaId) {
        self.roster.lost.retain(|&lost| lost != replica);
    }

    pub fn vacant(&mut self, lane: &mut Lane, replica: ReplicaId) {
        if self.leads() && self.roster.invited.contains(&replica) {
            lane.send_to_replica(replica.node(), self.group, ReplicaMessage::Create(replica));
        } else {
            self.mark_lost(replica);
        }
    }

    /// Forgets what the node's earlier life acknowledged, and what we were about to tell it.
    pub fn peer_restarted(&mut self, node: NodeId) {
        let elsewhere = |message: &Message| ReplicaId(message.to).node() != node;
        self.raft.raft.msgs.retain(elsewhere);
        self.unpersisted.iter_mut().for_each(|ready| ready.messages.retain(elsewhere));
        self.roster.invited.retain(|replica| replica.node() != node);
        let next = self.log_end().index + 1;
        for replica in self.members.all().filter(|replica| replica.node() == node) {
            if let Some(progress) = self.raft.raft.mut_prs().get_mut(replica.0) {
                *progress = Progress::new(next, IN_FLIGHT_CATCHING_UP);
            }
        }
    }

    pub(super) fn is_caught_up(&self, lane: &Lane, replica: ReplicaId) -> bool {
        let committed = self.raft.raft.raft_log.committed;
        // After a copy Raft probes, and in an idle group it never gets an entry to stop probing with.
        let keeps_up = |p: &Progress| {
            p.matched >= committed
                || p.state == ProgressState::Replicate && p.matched + LAG_MAX >= committed
        };
        self.is_live(lane, replica) && self.raft.raft.prs().get(replica.0).is_some_and(keeps_up)
    }

    /// The next step towards the wanted placement, if there is one and it can be taken now.
    pub fn next_change(&mut self, lane: &Lane) -> Option<(ConfChangeType, ReplicaId)> {
        let members = &self.members;
        self.roster.lost.retain(|&lost| members.all().any(|member| member == lost));
        if self.raft.raft.has_pending_conf() {
            return None;
        }
        if let Some(&lost) = self.salvage.written_off.first() {
            return Some((ConfChangeType::RemoveNode, lost));
        }
        let wanted = &lane.config.topology.placement[self.group as usize].wanted;
        let is_wanted = |replica: &&ReplicaId| wanted.contains(&replica.node());
        // The change must commit among the voters as they are, and leave a majority that is alive.
        let removable = |replica: &&ReplicaId| {
            let others = members.voters.iter().filter(|&voter| voter != *replica);
            let live = others.filter(|&&voter| self.is_live(lane, voter)).count();
            **replica != self.id && live > (members.voters.len() - 1) / 2
        };
        // A node that our cluster file lacks was added by a newer one, which we should not undo.
        let known = |replica: &&ReplicaId| lane.endpoint(replica.node(), self.group).is_some();
        let all_wanted_vote =
            wanted.iter().all(|&node| members.voters.iter().any(|v| v.node() == node));
        let surplus =
            members.learners.iter().chain(members.voters.iter().filter(|_| all_wanted_vote));
        let surplus = surplus.filter(|replica| !is_wanted(replica)).filter(known);
        // The dead go first, since the group may yet need the living.
        let doomed = self.roster.lost.iter().chain(surplus).filter(removable);
        if let Some(&replica) = doomed.min_by_key(|&&replica| self.is_live(lane, replica)) {
            return Some((ConfChangeType::RemoveNode, replica));
        }
        let mut learners = members.learners.iter().filter(is_wanted);
        if let Some(&learner) = learners.find(|&&learner| self.is_caught_up(lane, learner)) {
            return Some((ConfChangeType::AddNode, learner));
        }
        let missing =
            wanted.iter().find(|&&node| members.all().all(|member| member.node() != node))?;
        Some((ConfChangeType::AddLearnerNode, ReplicaId::new(self.log_end().index + 1, *missing)))
    }

    /// Must directly follow [`Replica::next_change`], since a new id names its entry's index.
    pub fn propose_change(
        &mut self,
        lane: &mut Lane,
        change_type: ConfChangeType,
        replica: ReplicaId,
    ) {
        self.roster.invited.retain(|&invited| invited != replica);
        let what = match change_type {
            ConfChangeType::AddLearnerNode => {
                self.roster.invited.push(replica);
                "admitting a learner"
            }
            ConfChangeType::AddNode => {
                lane.counters.promotions += 1;
                "promoting a learner that has caught up"
            }
            ConfChangeType::RemoveNode
                if self
                    .roster
                    .lost
                    .iter()
                    .chain(&self.salvage.written_off)
                    .any(|&it| it == replica) =>
            {
                lane.counters.readmissions += 1;
                "removing a replica that lost its disk or cannot rejoin"
            }
            ConfChangeType::RemoveNode => {
                lane.counters.removals += 1;
                "removing a replica that has moved"
            }
        };
        lane.note(self.group, self.term(), what);
        let change = ConfChange { change_type, node_id: replica.0, ..ConfChange::default() };
        self.raft.propose_conf_change(vec![], change).expect("a serving leader may propose");
        self.find_leaver();
    }
}
