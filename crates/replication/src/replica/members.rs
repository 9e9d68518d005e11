//! Membership. A leader moves its group, one change at a time, towards the placement in the cluster
//! file, or away from a node that is gone: see `dropping` and `healing`. Only a write-off changes the members
//! otherwise: a replica that has lost its disk stays one, and is filled again.
//!
//! A move promotes a learner and then removes a voter, so the voters are the configured number or one
//! more, or one less after a drop. Every commit is on a majority of that number: see [`Quorums`].
//!
//! That number is the *count* in the log. If the file wants another, an entry raises it by one when there is a voter too many,
//! or lowers it by one when there is none. A move then goes on by the new count: see `models/replica_count.pml`.
//!
//! The log also says which epoch of the file the group follows, and no leader goes by an older one. That
//! tells a replica which nodes it need not ask when it starts: see `search`.

use std::cmp::Ordering;

use meridian_model::{GroupPlacement, NodeId, Quorums};
use meridian_protocol::ports::Safeguard;
use meridian_protocol::timing;
use meridian_protocol::wire::{
    Cutoff, LogEnd, Members, ReplicaId, ReplicaMessage, Report, StandIn,
};
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, EntryType};
use raft::{GetEntriesContext, INVALID_ID, Progress, ProgressState, StateRole};

use super::Replica;
use super::log::LAG_MAX;
use super::write_off::{BEGIN_GENERATION, NewGeneration};
use crate::{Context, View};

/// The change that names no replica logs the epoch of the leader's file.
const LOG_THE_EPOCH: (ConfChangeType, ReplicaId) = (ConfChangeType::AddNode, ReplicaId(INVALID_ID));

/// The learner that is no replica stands for the next count.
const LOG_THE_COUNT: (ConfChangeType, ReplicaId) =
    (ConfChangeType::AddLearnerNode, ReplicaId(INVALID_ID));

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

pub(super) fn change_in(entry: &Entry) -> ConfChange {
    ConfChange::parse_from_bytes(&entry.data).expect("an entry that passed its checksum decodes")
}

impl Replica {
    pub(super) fn electorate(&self) -> impl Iterator<Item = ReplicaId> {
        self.members.voters.iter().copied()
    }

    /// How many replicas the entries that we have applied want.
    pub fn count(&self) -> usize {
        self.members.count_or(self.founders)
    }

    /// By the entries that we have applied.
    pub(super) fn quorums(&self) -> Quorums {
        Quorums::of(self.count())
    }

    pub(super) fn quorums_of(&self, members: &Members) -> Quorums {
        Quorums::of(members.count_or(self.founders))
    }

    /// By the newest members that we have heard of since our start.
    pub(super) fn known_quorums(&self) -> Quorums {
        self.quorums_of(self.known_members())
    }

    /// Whether so many of the voters can commit or elect.
    pub fn is_quorum(&self, count: usize) -> bool {
        self.quorums().is_quorum(count, self.members.voters.len())
    }

    pub(super) fn is_sole_voter(&self) -> bool {
        self.members.voters == [self.id]
    }

    /// The changes in our log that are not applied.
    pub(super) fn changes_up_to(&self, index: u64) -> Vec<ConfChange> {
        self.changes_between(self.applied.index, index)
    }

    /// Those that we do not know to be committed.
    pub(super) fn undecided_changes(&self) -> Vec<ConfChange> {
        self.changes_between(self.raft.raft.raft_log.committed, self.log_end().index)
    }

    pub(super) fn changes_between(&self, after: u64, index: u64) -> Vec<ConfChange> {
        let (log, context) = (&self.raft.raft.raft_log, GetEntriesContext::empty(false));
        let tail = log.slice(after + 1, index + 1, None, context);
        let tail = tail.expect("unapplied entries are never compacted");
        tail.iter()
            .filter(|it| it.entry_type == EntryType::EntryConfChange)
            .map(change_in)
            .collect()
    }

    pub(super) fn apply_change(&mut self, entry: &Entry) {
        let change = change_in(entry);
        let (kind, replica) = (change.change_type, ReplicaId(change.node_id));
        let (quorums, members) = (self.quorums(), &mut self.members);
        (members.changed_at, members.changed_in) = (entry.index, entry.term);
        members.checksum = super::chain::checksum_of(entry);
        members.voters.retain(|&voter| voter != replica);
        members.learners.retain(|&learner| learner != replica);
        match kind {
            _ if (kind, replica) == LOG_THE_EPOCH => {
                members.epoch = borsh::from_slice(&change.context).unwrap_or(members.epoch);
            }
            _ if (kind, replica) == LOG_THE_COUNT => {
                members.count = borsh::from_slice(&change.context).unwrap_or(members.count);
                self.raft.raft.mut_prs().quorum_of =
                    Quorums::of(members.count_or(self.founders)).rule();
            }
            _ if (kind, replica) == BEGIN_GENERATION => {
                if let Ok(generation) = borsh::from_slice::<NewGeneration>(&change.context) {
                    generation.apply_to(members, quorums);
                }
            }
            ConfChangeType::AddNode => {
                members.voters.push(replica);
                // What it has acknowledged as a learner commits nothing: see `dropping`.
                let committed = self.raft.raft.raft_log.committed;
                if let Some(progress) = self.raft.raft.mut_prs().get_mut(replica.0) {
                    progress.matched = progress.matched.min(committed);
                }
            }
            ConfChangeType::AddLearnerNode => {
                members.learners.push(replica);
                let relieved = borsh::from_slice::<ReplicaId>(&change.context);
                members.stand_ins.extend(relieved.map(|relieves| StandIn { replica, relieves }));
            }
            ConfChangeType::RemoveNode => {
                members.remove(replica);
                // A log of format 24 has one such entry for each replica that was written off.
                let cutoff = borsh::from_slice::<Cutoff>(&change.context);
                members.written_off.extend(cutoff.map(|cutoff| (replica, cutoff)));
            }
        }
        let (members, me) = (&self.members, self.id);
        self.crash_vector
            .incarnations
            .retain(|id| id == me.0 || !members.has_removed(ReplicaId(id)));
        self.tell_raft_the_members();
        self.raft.raft.mut_prs().uncounted = None;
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
    /// One of two voters cannot lead until then, and an even group may need its vote too.
    pub fn vacant(&mut self, lane: &mut Context, replica: ReplicaId) {
        let voters = &self.members.voters;
        let is_only_peer = *voters == [self.id, replica] || *voters == [replica, self.id];
        let may_be_needed = self.quorums_of(self.newest_members(lane.view())).is_even()
            && self.leader().is_none()
            && self.newest_members(lane.view()).voters.contains(&replica);
        if self.leads() && self.members.all().any(|member| member == replica)
            || self.has_rejoined() && (is_only_peer || may_be_needed)
        {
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

    /// Whether no replica seems to need old entries. A follower, which may lead next, goes by what its peers say
    /// of themselves. A wrong guess costs a copy.
    pub fn are_all_in_step(&self, lane: View) -> bool {
        let is_fit = |peer| lane.peers.links.fitness(peer, lane.turn.now).1 >= timing::STEADY;
        let is_in_step = |it: ReplicaId| match self.leads() {
            true => self.is_caught_up(lane, it),
            false => lane.turn.endpoint(it.node(), self.group).is_some_and(is_fit),
        };
        self.has_rejoined()
            && self.missing_nodes(lane).next().is_none()
            && self.members.all().all(|it| self.members.voters.contains(&it))
            && self.members.all().filter(|&it| it != self.id).all(is_in_step)
    }

    /// The next step towards the wanted placement, if there is one and it can be taken now.
    /// `have_all_history` tells whether the voters on some nodes could do without the books of the others.
    pub fn next_change(
        &mut self,
        lane: &mut Context,
        have_all_history: impl FnOnce(&[NodeId]) -> bool,
    ) -> Option<(ConfChangeType, ReplicaId)> {
        if self.raft.raft.has_pending_conf() {
            return None;
        }
        if self.members.epoch > lane.turn.config.topology.epoch {
            return None;
        }
        if let Some(replica) = self.next_drop(lane.view()) {
            return Some((ConfChangeType::RemoveNode, replica));
        }
        let GroupPlacement { epoch, wanted, wanted_before, .. } = self.placement(lane.view());
        if !self.has_logged_our_file(lane.view(), &self.members) {
            if self.most_voters(lane.view(), |it| (it.epoch, &it.wanted) == (*epoch, wanted))
                && (lane.replication.has_spread(lane.turn, self.group, self.members.epoch..*epoch)
                    || !lane.turn.keeps(Safeguard::AgreedMoves))
            {
                return Some(LOG_THE_EPOCH);
            }
            // The wait may be long. To undo a drop needs no new file if the logged one wants the same nodes.
            let may_refill = self.members.voters.len() < self.count()
                && wanted_before.iter().all(|it| it.1 <= self.members.epoch)
                && self.most_voters(lane.view(), |it| it.wanted == *wanted);
            lane.replication.take_census(lane.turn, lane.peers, self.group);
            self.poll(lane);
            return self.next_for_a_wanted_node(lane.view()).filter(|_| may_refill);
        }
        if self.next_count(lane.view()).is_some() {
            return Some(LOG_THE_COUNT);
        }
        if let Some(replica) = self.surplus(lane.view()) {
            let rest =
                Vec::from_iter(self.electorate().filter(|&it| it != replica).map(ReplicaId::node));
            if self.members.learners.contains(&replica) || have_all_history(&rest) {
                return Some((ConfChangeType::RemoveNode, replica));
            }
        }
        let Some(change) = self.next_for_a_wanted_node(lane.view()) else {
            return self.next_relief(lane.view());
        };
        if !self.most_voters(lane.view(), |report| report.wanted.contains(&change.1.node())) {
            self.poll(lane);
            return None;
        }
        Some(change)
    }

    /// The step towards the file's number of replicas, if the voters that are alive can take it now.
    fn next_count(&self, lane: View) -> Option<usize> {
        let (count, voters) = (self.count(), self.members.voters.len());
        let stand_ins = self.electorate().filter(|&it| self.is_stand_in(lane, it)).count();
        let next = match self.wanted_nodes(lane).len().cmp(&count) {
            Ordering::Greater if voters > count && 2 * stand_ins <= count => count + 1,
            Ordering::Less if voters <= count => count - 1,
            _ => return None,
        };
        let live = self.electorate().filter(|&it| it == self.id || self.is_caught_up(lane, it));
        Quorums::of(next).is_quorum(live.count(), voters).then_some(next)
    }

    /// Until it has, a leader only drops members and takes them back.
    pub(super) fn has_logged_our_file(&self, lane: View, members: &Members) -> bool {
        members.epoch >= self.placement(lane).epoch
    }

    /// The wanted nodes that have no member.
    pub(super) fn missing_nodes(&self, lane: View) -> impl Iterator<Item = NodeId> {
        let wanted = self.wanted_nodes(lane).iter().copied();
        wanted.filter(|&node| self.members.all().all(|it| it.node() != node))
    }

    /// A start may wait for any learner, so a node becomes one only when it answers.
    fn next_for_a_wanted_node(&self, lane: View) -> Option<(ConfChangeType, ReplicaId)> {
        let (members, wanted) = (&self.members, self.wanted_nodes(lane));
        let is_ready = |&&it: &&ReplicaId| {
            members.voters.len() <= self.count()
                && wanted.contains(&it.node())
                && self.is_caught_up(lane, it)
                && self.is_announced(lane, it)
        };
        if let Some(&learner) = members.learners.iter().find(is_ready) {
            return Some((ConfChangeType::AddNode, learner));
        }
        let node = self
            .missing_nodes(lane)
            .find(|&it| !self.is_absent(lane, it) && !self.is_kept_out_for_room(lane, it))?;
        Some((ConfChangeType::AddLearnerNode, ReplicaId::new(self.log_end().index + 1, node)))
    }

    /// A member that the file does not want, and that the group can do without.
    fn surplus(&self, lane: View) -> Option<ReplicaId> {
        let (members, wanted) = (&self.members, self.wanted_nodes(lane));
        let is_one_too_many = members.voters.len() > self.count();
        let voters =
            members.voters.iter().filter(|&&it| is_one_too_many && self.may_go_first(lane, it));
        let learners = members.learners.iter().filter(|&&it| !self.is_needed(lane, it));
        // A node that our cluster file lacks was added by a newer one, which we should not undo.
        let unwanted = learners.chain(voters).filter(|&&it| {
            !wanted.contains(&it.node()) && lane.turn.endpoint(it.node(), self.group).is_some()
        });
        let long_recovering =
            self.recovering_members.0.iter().filter(|it| !self.may_vouch_for(lane, it.0));
        // The change must leave a quorum that is alive.
        let removable = |replica: &ReplicaId| {
            let others = members.voters.iter().filter(|&voter| voter != replica);
            let live = others.filter(|&&voter| self.is_live(lane, voter)).count();
            *replica != self.id && self.quorums().is_quorum(live, members.voters.len() - 1)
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
            _ if (change_type, replica) == LOG_THE_COUNT => {
                let count = self.next_count(lane.view()).expect("that was the next change");
                change.context = vec![count as u8].into();
                "changing the number of replicas by one"
            }
            ConfChangeType::AddLearnerNode
                if !self.wanted_nodes(lane.view()).contains(&replica.node()) =>
            {
                let lost =
                    self.node_to_relieve(lane.view()).expect("only a stand-in is not wanted");
                change.context =
                    borsh::to_vec(&ReplicaId::new(0, lost)).expect("it encodes").into();
                lane.turn.counters.stand_ins_added += 1;
                "adding a stand-in for a voter that has long been silent"
            }
            ConfChangeType::AddLearnerNode => "adding a learner",
            ConfChangeType::AddNode => {
                lane.turn.counters.promotions += 1;
                lane.turn.counters.voters_relieved +=
                    u64::from(self.is_stand_in(lane.view(), replica));
                "promoting a learner that has caught up"
            }
            ConfChangeType::RemoveNode => self.prepare_removal(lane, replica),
        };
        lane.turn.note(self.group, self.term(), what);
        self.raft.propose_conf_change(vec![], change).expect("a serving leader may propose");
    }

    /// Returns what to say of it.
    fn prepare_removal(&mut self, lane: &mut Context, replica: ReplicaId) -> &'static str {
        let is_voter = self.members.voters.contains(&replica);
        let left = self.members.voters.len() - 1;
        assert!(
            !is_voter || 2 * left > self.count() || !lane.turn.keeps(Safeguard::VoterFloor),
            "P1: a removal would leave group {} with {left} voters",
            self.group
        );
        self.dropping = self.quorum_stays_without(replica).then_some(replica);
        self.recovering_members.forget(replica.node());
        lane.turn.counters.removals += 1;
        if self.next_drop(lane.view()) != Some(replica) && !self.is_given_up(lane.view(), replica) {
            return "removing a replica that has moved";
        }
        lane.turn.counters.voters_dropped += u64::from(is_voter);
        "dropping a member that has long been silent"
    }
}
