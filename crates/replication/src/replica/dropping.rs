//! A member that has long been silent is *dropped*: its leader removes it, although no other takes its place.
//!
//! A, B and C keep a group, and C dies. Once C is dropped, every commit is on both A and B. So either can reboot,
//! even on an old disk, and recover from the other alone. When C answers again, it is added as a new learner.
//!
//! An even group recovers without C as it is, so it drops C only to make room for a stand-in: see `healing`.
//!
//! A start does not wait for C, so it must be sure to learn that C has been promoted. The entry that adds a learner
//! *announces* it, and a start waits for every node that is announced: see `search`.
//! `models/dropping.pml`, `even.pml` and `change_in_flight.pml` show that each rule here is needed.

use meridian_model::NodeId;
use meridian_protocol::ports::Safeguard;
use meridian_protocol::timing;
use meridian_protocol::wire::{Members, ReplicaId};
use meridian_time::Span;
use raft::StateRole;
use raft::eraftpb::{ConfChangeType, Message, MessageType};

use super::Replica;
use crate::View;

impl Replica {
    /// Whether a silent voter is dropped with no other ready to take its place. In an even group that would leave the
    /// quorum as it is, and the voter could not help when it returns.
    pub(super) fn drops_silent_voters(&self) -> bool {
        !self.quorums().is_even() || self.members.voters.len() > self.quorums().wanted()
    }

    /// Whether this voter has been silent for so long that a group of three would have dropped it. A larger one may be unable to.
    pub(super) fn is_given_up(&self, lane: View, voter: ReplicaId) -> bool {
        self.count() > 3 && self.silence_of(lane, voter.node()) > self.drop_after(lane)
    }

    /// Whether no move is under way: the voters are the wanted nodes, but for a minority that has been dropped, and
    /// stand-ins for those. No leader changes that until it has logged a newer cluster file.
    pub(super) fn is_in_place(&self, lane: View, members: &Members) -> bool {
        let wanted = self.wanted_nodes(lane);
        let votes = |node: &&NodeId| members.voters.iter().any(|it| it.node() == **node);
        let belongs = |it: &ReplicaId| wanted.contains(&it.node()) || members.was_stand_in(*it);
        members.count_or(self.founders) == wanted.len()
            && members.voters.iter().all(belongs)
            && wanted.iter().all(|node| votes(&node) || members.left.contains(node))
            && 2 * wanted.iter().filter(votes).count() > wanted.len()
    }

    /// Whether a start is sure to hear of this learner. During a move it asks every node that the group may be on.
    pub(super) fn is_announced(&self, lane: View, learner: ReplicaId) -> bool {
        let wanted = self.wanted_nodes(lane);
        let has_synced = |voter: &&ReplicaId| {
            let progress = self.raft.raft.prs().get(voter.0);
            wanted.contains(&voter.node())
                && progress.is_some_and(|it| it.matched >= learner.added_at())
        };
        2 * self.members.voters.iter().filter(has_synced).count() > wanted.len()
            || !self.is_in_place(lane, &self.members)
            || !lane.turn.keeps(Safeguard::Announcements)
    }

    pub(super) fn drop_after(&self, lane: View) -> Span {
        lane.turn.config.limits.silence_before_drop()
    }

    /// The member to drop now, if we have led for long enough to have missed its answers.
    pub(super) fn next_drop(&self, lane: View) -> Option<ReplicaId> {
        let after = self.drop_after(lane);
        let is_urgent = self.stop_asked_since(lane).is_some();
        let after = if is_urgent { after.min(timing::DROP_BEFORE_STOP) } else { after };
        // If those that do answer are late, the queue may be our own, with the missing answers in it.
        let is_due = |&member: &ReplicaId| {
            let others = self.electorate().filter(|&it| it != member && it != self.id);
            let lag = others.map(|it| self.lag_of(lane, it)).min().unwrap_or(Span::ZERO);
            self.silence_of(lane, member.node()) > after + lag * 2
        };
        let may_go =
            |it: &ReplicaId| self.drops_silent_voters() || self.members.learners.contains(it);
        let mut due = self.members.all().filter(may_go).filter(is_due);
        due.find(|&it| self.has_led_steadily(lane) && self.may_drop(lane, it))
    }

    pub(super) fn may_drop(&self, lane: View, member: ReplicaId) -> bool {
        let rest = self.electorate().filter(|&it| it != member);
        let live = rest.filter(|&it| it == self.id || self.is_caught_up(lane, it)).count();
        self.members.learners.contains(&member)
            || self.quorums().is_quorum(live, self.members.voters.len() - 1)
                && self.can_do_without(lane, member)
    }

    /// Whether enough voters would be left, and enough of them no stand-ins.
    pub(super) fn can_do_without(&self, lane: View, voter: ReplicaId) -> bool {
        let rest = self.members.voters.iter().copied().filter(|&it| it != voter);
        // The file that the log follows may want other nodes than ours does.
        let may_stand_in = |&it: &ReplicaId| match self.has_logged_our_file(lane, &self.members) {
            true => self.is_stand_in(lane, it),
            false => self.members.was_stand_in(it),
        };
        let (count, stand_ins) = (rest.clone().count(), rest.filter(may_stand_in).count());
        count >= self.quorums().fewest_voters()
            && (2 * (count - stand_ins) > self.count() || !lane.turn.keeps(Safeguard::FewStandIns))
    }

    /// Whether removing this member leaves the quorum as large as it is. Only then can a quorum of the voters before
    /// be none of those after.
    pub(super) fn quorum_stays_without(&self, member: ReplicaId) -> bool {
        let voters = &self.members.voters;
        voters.contains(&member)
            && self.quorums().size(voters.len() - 1) == self.quorums().size(voters.len())
    }

    /// The voter that an undecided entry of our log drops in that way.
    pub(super) fn pending_drop(&self) -> Option<ReplicaId> {
        let changes = self.undecided_changes().into_iter();
        let removals = changes.filter(|it| it.change_type == ConfChangeType::RemoveNode);
        removals.map(|it| ReplicaId(it.node_id)).find(|&it| self.quorum_stays_without(it))
    }

    /// Raft goes by the old voters until a change is applied, and by the new ones at once after. A start goes by the
    /// changes that its peers know to be committed. So that both agree on who may hold the only other copy of a commit,
    /// a voter stops counting when its drop is proposed, and starts only when it has saved that it was promoted.
    ///
    /// One that alone holds its own drop may have the only log that can win. It is elected, and leads, by the others alone.
    pub(super) fn counts(&mut self, lane: View, message: &Message) -> bool {
        let from = ReplicaId(message.from);
        let counts = match message.msg_type {
            MessageType::MsgRequestVoteResponse | MessageType::MsgRequestPreVoteResponse => {
                if matches!(self.raft.raft.state, StateRole::Candidate | StateRole::PreCandidate) {
                    self.dropping = self.pending_drop();
                    self.raft.raft.mut_prs().uncounted = self.dropping.map(|it| it.0);
                }
                message.reject || self.dropping != Some(from)
            }
            MessageType::MsgHeartbeatResponse => !self.leads() || self.dropping != Some(from),
            MessageType::MsgAppendResponse if self.leads() && message.term == self.term() => {
                let is_unaware = message.commit < self.members.changed_at
                    && self.members.voters.last() == Some(&from)
                    && message.index > self.raft.raft.raft_log.committed;
                self.dropping != Some(from) && (message.reject || !is_unaware)
            }
            _ => true,
        };
        counts || !lane.turn.keeps(Safeguard::Announcements)
    }
}
