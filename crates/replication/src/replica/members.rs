//! Membership. A leader moves its group, one change at a time, towards the placement in the cluster
//! file, or away from a node that is gone: see `healing`. No other process has a say, and nothing but a
//! move or a write-off changes the members: a replica that has lost its disk stays one, and is filled again.
//!
//! A move promotes a learner and then removes a voter, so the voters are the configured number or one
//! more. That number is odd, and a majority of one more is a majority of the rest without any one of
//! them. So every commit is on a majority of the configured number, before a removal and after it.
//!
//! The log also says which epoch of the file the group follows, and no leader goes by an older one. That
//! tells a replica which nodes it need not ask when it starts: see `search`.

use meridian_model::{GroupPlacement, NodeId};
use meridian_protocol::ports::Safeguard;
use meridian_protocol::wire::{
    LogEnd, Members, ReplicaId, ReplicaMessage, Report, StandIn, Takeover,
};
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, EntryType};
use raft::{GetEntriesContext, INVALID_ID, Progress, ProgressState, StateRole};

use super::Replica;
use super::log::LAG_MAX;
use crate::{Context, View};

/// The change that names no replica logs the epoch of the leader's file.
const LOG_THE_EPOCH: (ConfChangeType, ReplicaId) = (ConfChangeType::AddNode, ReplicaId(INVALID_ID));

/// The members that a leader knows to be recovering, and the entry that is to vouch for each.
#[derive(Default)]
pub struct RecoveringMembers(Vec<(ReplicaId, LogEnd)>);

impl RecoveringMembers {
    pub fn entry_for(&self, replica: ReplicaId) -> Option<LogEnd> {
        self.0.iter().find(|it| it.0 == replica).map(|it| it.1)
    }

    pub fn await_entry(&mut self, replica: ReplicaId, entry: LogEnd) {
        self.forget(replica.node());
        self.0.push((replica, entry));
    }

    pub fn forget(&mut self, node: NodeId) {
        self.0.retain(|it| it.0.node() != node);
    }
}

fn change_in(entry: &Entry) -> ConfChange {
    ConfChange::parse_from_bytes(&entry.data).expect("an entry that passed its checksum decodes")
}

impl Replica {
    /// The changes in our log that are not applied.
    pub(super) fn changes_up_to(&self, index: u64) -> Vec<ConfChange> {
        let (log, context) = (&self.raft.raft.raft_log, GetEntriesContext::empty(false));
        let tail = log.slice(self.applied.index + 1, index + 1, None, context);
        let tail = tail.expect("unapplied entries are never compacted");
        tail.iter()
            .filter(|it| it.entry_type == EntryType::EntryConfChange)
            .map(change_in)
            .collect()
    }

    pub(super) fn apply_change(&mut self, entry: &Entry) {
        let change = change_in(entry);
        let (kind, replica) = (change.change_type, ReplicaId(change.node_id));
        let Members {
            changed_at,
            changed_in,
            voters,
            learners,
            written_off,
            stand_ins,
            left,
            epoch,
        } = &mut self.members;
        (*changed_at, *changed_in) = (entry.index, entry.term);
        voters.retain(|&voter| voter != replica);
        learners.retain(|&learner| learner != replica);
        match kind {
            _ if (kind, replica) == LOG_THE_EPOCH => {
                *epoch = borsh::from_slice(&change.context).unwrap_or(*epoch);
            }
            ConfChangeType::AddNode => voters.push(replica),
            ConfChangeType::AddLearnerNode => {
                learners.push(replica);
                let relieved = borsh::from_slice::<ReplicaId>(&change.context);
                stand_ins.extend(relieved.map(|relieves| StandIn { replica, relieves }));
            }
            ConfChangeType::RemoveNode => {
                stand_ins.retain(|it| it.replica != replica);
                left.retain(|&node| node != replica.node());
                left.push(replica.node());
                let takeover = borsh::from_slice::<Takeover>(&change.context);
                written_off.extend(takeover.map(|takeover| (replica, takeover)));
                self.forced_recovery.written_off.retain(|&lost| lost != replica);
            }
        }
        let (members, me) = (&self.members, self.id);
        self.forced_recovery.promotes_itself &= !members.voters.contains(&me);
        self.crash_vector
            .incarnations
            .retain(|id| id == me.0 || !members.has_removed(ReplicaId(id)));
        self.tell_raft_the_members();
        // No leader proposes its own removal, but it may inherit one. Raft would let it lead on.
        // And the votes that a candidate has were asked of other voters.
        let state = self.raft.raft.state;
        if state != StateRole::Follower && !(self.leads() && self.electorate().any(|it| it == me)) {
            self.raft.ping();
            self.raft.raft.become_follower(self.term(), INVALID_ID);
        }
    }

    /// Raft takes one change at a time, and must never be without a voter.
    pub(super) fn tell_raft_the_members(&mut self) {
        let voters: Vec<_> = self.electorate().collect();
        let learners = self.members.learners.iter().copied().filter(|it| !voters.contains(it));
        let has = self.raft.raft.prs().conf().to_conf_state();
        let known = has.voters.iter().chain(&has.learners).map(|&id| ReplicaId(id));
        let new_voters = voters.iter().filter(|it| !has.voters.contains(&it.0));
        let new_learners = learners.clone().filter(|it| !has.learners.contains(&it.0));
        let gone = known.filter(|it| !voters.contains(it) && learners.clone().all(|l| l != *it));
        let changes: Vec<_> = (new_voters.map(|&it| (ConfChangeType::AddNode, it)))
            .chain(new_learners.map(|it| (ConfChangeType::AddLearnerNode, it)))
            .chain(gone.map(|it| (ConfChangeType::RemoveNode, it)))
            .collect();
        for (change_type, replica) in changes {
            let change = ConfChange { change_type, node_id: replica.0, ..ConfChange::default() };
            // It refuses only to remove the last voter, which no sound leader proposes.
            let _ = self.raft.apply_conf_change(&change);
        }
    }

    /// A member's node has no replica. Whether or not it ever had, the one that it starts is recovering.
    pub fn vacant(&mut self, lane: &mut Context, replica: ReplicaId) {
        if self.leads() && self.members.all().any(|member| member == replica) {
            self.tell(lane, replica.node(), ReplicaMessage::Create(replica));
        }
    }

    pub(super) fn is_caught_up(&self, lane: View, replica: ReplicaId) -> bool {
        let committed = self.raft.raft.raft_log.committed;
        // After a copy Raft probes, and in an idle group it never gets an entry to stop probing with.
        let keeps_up = |p: &Progress| {
            p.matched >= committed
                || p.state == ProgressState::Replicate && p.matched + LAG_MAX >= committed
        };
        self.is_live(lane, replica) && self.raft.raft.prs().get(replica.0).is_some_and(keeps_up)
    }

    /// The next step towards the wanted placement, if there is one and it can be taken now.
    pub fn next_change(&mut self, lane: &mut Context) -> Option<(ConfChangeType, ReplicaId)> {
        if self.raft.raft.has_pending_conf() {
            return None;
        }
        if self.forced_recovery.is_under_way() && !self.members.voters.contains(&self.id) {
            return Some((ConfChangeType::AddNode, self.id));
        }
        if let Some(&lost) = self.forced_recovery.written_off.first() {
            return Some((ConfChangeType::RemoveNode, lost));
        }
        if self.members.epoch > lane.turn.config.topology.epoch {
            return None;
        }
        let GroupPlacement { epoch, wanted, .. } = self.placement(lane.view());
        if self.members.epoch < *epoch {
            if self.most_voters(lane.view(), |it| (it.epoch, &it.wanted) == (*epoch, wanted)) {
                return Some(LOG_THE_EPOCH);
            }
            self.poll(lane);
        }
        if let Some(replica) = self.surplus(lane.view()) {
            return Some((ConfChangeType::RemoveNode, replica));
        }
        let (members, wanted) = (&self.members, self.wanted_nodes(lane.view()));
        let has_room = members.voters.len() <= wanted.len();
        let ready = |it: &&ReplicaId| {
            has_room && wanted.contains(&it.node()) && self.is_caught_up(lane.view(), **it)
        };
        let change = match members.learners.iter().find(ready) {
            Some(&learner) => (ConfChangeType::AddNode, learner),
            None => {
                let is_missing = |&&node: &&NodeId| members.all().all(|it| it.node() != node);
                let Some(node) = wanted.iter().find(is_missing) else {
                    return self.next_relief(lane.view());
                };
                (ConfChangeType::AddLearnerNode, ReplicaId::new(self.log_end().index + 1, *node))
            }
        };
        if !self.most_voters(lane.view(), |report| report.wanted.contains(&change.1.node())) {
            self.poll(lane);
            return None;
        }
        Some(change)
    }

    /// A member that the file does not want, and that the group can do without.
    fn surplus(&self, lane: View) -> Option<ReplicaId> {
        let (members, wanted) = (&self.members, self.wanted_nodes(lane));
        let is_one_too_many = members.voters.len() > wanted.len();
        let voters =
            members.voters.iter().filter(|&&it| is_one_too_many && self.may_go_first(lane, it));
        let learners = members.learners.iter().filter(|&&it| !self.is_needed(lane, it));
        // A node that our cluster file lacks was added by a newer one, which we should not undo.
        let unwanted = learners.chain(voters).filter(|&&it| {
            !wanted.contains(&it.node()) && lane.turn.endpoint(it.node(), self.group).is_some()
                || self.is_relieved(lane, it)
        });
        let long_recovering =
            self.recovering_members.0.iter().filter(|it| !self.may_vouch_for(lane, it.0));
        // The change must leave a majority that is alive.
        let removable = |replica: &ReplicaId| {
            let others = members.voters.iter().filter(|&voter| voter != replica);
            let live = others.filter(|&&voter| self.is_live(lane, voter)).count();
            *replica != self.id && live > (members.voters.len() - 1) / 2
        };
        let is_needed_there = |replica: ReplicaId| {
            let is_near =
                |&node: &NodeId| lane.turn.region_of(node) == lane.turn.region_of(replica.node());
            let voters = members.voters.iter().map(|it| it.node());
            voters.filter(is_near).count() <= wanted.iter().copied().filter(is_near).count()
        };
        // The dead go first, since the group may yet need the living. A drain does not wait for a dead
        // node's replacement, so a stand-in goes last.
        let doomed = unwanted.copied().chain(long_recovering.map(|it| it.0)).filter(removable);
        doomed.min_by_key(|&it| {
            (self.is_live(lane, it), is_needed_there(it), self.is_stand_in(lane, it))
        })
    }

    /// Without this safeguard, a voter that stays recovering is removed and added anew.
    pub(super) fn may_vouch_for(&self, lane: View, replica: ReplicaId) -> bool {
        lane.turn.keeps(Safeguard::VoterFloor) || !self.members.voters.contains(&replica)
    }

    /// A file that only the leader has may be one of two that have parted. To follow it could take
    /// the whole group to nodes that the rest of the cluster has never heard of.
    fn most_voters(&self, lane: View, has_our_file: impl Fn(&Report) -> bool) -> bool {
        let agrees = |&voter: &ReplicaId| {
            voter == self.id
                || self.answers.report_of(voter, lane.turn.now).is_some_and(&has_our_file)
        };
        2 * self.electorate().filter(agrees).count() > self.electorate().count()
            || !lane.turn.keeps(Safeguard::AgreedMoves)
    }

    /// Must directly follow [`Replica::next_change`], since a new id names its entry's index.
    pub fn propose_change(
        &mut self,
        lane: &mut Context,
        change_type: ConfChangeType,
        replica: ReplicaId,
    ) {
        let mut change = ConfChange { change_type, node_id: replica.0, ..ConfChange::default() };
        let what = match change_type {
            _ if (change_type, replica) == LOG_THE_EPOCH => {
                let epoch = self.placement(lane.view()).epoch;
                change.context = borsh::to_vec(&epoch).expect("it encodes").into();
                "logging the epoch of a cluster file that lists other nodes for the group"
            }
            ConfChangeType::AddLearnerNode
                if !self.wanted_nodes(lane.view()).contains(&replica.node()) =>
            {
                let lost = self.lost_voter(lane.view()).expect("only a stand-in is not wanted");
                change.context = borsh::to_vec(&lost).expect("it encodes").into();
                lane.turn.counters.stand_ins_added += 1;
                "adding a stand-in for a voter that has long been silent"
            }
            ConfChangeType::AddLearnerNode => "adding a learner",
            ConfChangeType::AddNode => {
                lane.turn.counters.promotions += 1;
                "promoting a learner that has caught up"
            }
            ConfChangeType::RemoveNode if self.forced_recovery.written_off.contains(&replica) => {
                change.context =
                    borsh::to_vec(&self.forced_recovery.takeover).expect("it encodes").into();
                "removing a replica that an operator has written off"
            }
            ConfChangeType::RemoveNode => {
                let left = self.members.voters.iter().filter(|&&it| it != replica).count();
                assert!(
                    left >= self.wanted_nodes(lane.view()).len()
                        || self.members.learners.contains(&replica)
                        || !lane.turn.keeps(Safeguard::VoterFloor),
                    "P1: a removal would leave group {} with {left} voters",
                    self.group
                );
                self.recovering_members.forget(replica.node());
                lane.turn.counters.removals += 1;
                lane.turn.counters.voters_relieved +=
                    u64::from(self.is_relieved(lane.view(), replica));
                "removing a replica that has moved"
            }
        };
        lane.turn.note(self.group, self.term(), what);
        self.raft.propose_conf_change(vec![], change).expect("a serving leader may propose");
    }
}
