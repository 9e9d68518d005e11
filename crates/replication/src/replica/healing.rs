//! Self-healing. When a voter has long been silent, its leader moves that replica to a *spare*, a node
//! of the same region that the cluster file lists for the group. The new replica is a *stand-in*.
//!
//! It is an ordinary move, so a wrong guess about the silence costs only a copy. The file still wants the
//! silent node, which is added again as a learner at once. When it or its replacement has caught up, the
//! stand-in is the voter too many.
//!
//! Requests look for a group only where the file has wanted it. So the log marks the stand-ins, and they
//! stay a minority. A replica that starts asks the spares too: see `search`.

use std::borrow::Cow;

use meridian_model::NodeId;
use meridian_protocol::ports::{BookSize, Safeguard};
use meridian_protocol::timing;
use meridian_protocol::wire::{ReplicaId, ReplicaMessage, StandIn};
use meridian_time::{Monotonic, Span};
use raft::eraftpb::ConfChangeType;

use super::Replica;
use crate::{Context, View};

/// A leader's search for a spare with room.
#[derive(Default)]
pub struct Healing {
    ask_at: Monotonic,
    asked: usize,
    offer: Option<(NodeId, Monotonic)>,
    /// The learners that are not started, for want of memory or disk on their nodes.
    without_room: Vec<ReplicaId>,
}

impl Replica {
    pub(super) fn spares<'a>(&self, lane: View<'a>) -> &'a [NodeId] {
        &self.placement(lane).spares
    }

    /// One whose node the file has come to want is a member like any other.
    pub fn stand_ins(&self, lane: View) -> impl Iterator<Item = StandIn> {
        let wanted = self.wanted_nodes(lane);
        self.members.stand_ins.iter().copied().filter(|it| !wanted.contains(&it.replica.node()))
    }

    pub fn is_stand_in(&self, lane: View, replica: ReplicaId) -> bool {
        self.stand_ins(lane).any(|it| it.replica == replica)
    }

    /// A stand-in takes a missing node's place in line too, so that the lead is as near and as spread.
    pub(super) fn leader_preference<'a>(&self, lane: View<'a>) -> Cow<'a, [NodeId]> {
        let votes = |node: NodeId| self.members.voters.iter().any(|it| it.node() == node);
        let mut preference = Cow::Borrowed(self.wanted_nodes(lane));
        for node in self.stand_ins(lane).map(|it| it.replica.node()).filter(|&it| votes(it)) {
            let is_vacant =
                |&it: &NodeId| !votes(it) && lane.turn.region_of(it) == lane.turn.region_of(node);
            if let Some(place) = preference.iter().position(is_vacant) {
                preference.to_mut()[place] = node;
            }
        }
        preference
    }

    /// Since it last showed that it hears us, for a node that only sends is of no more use than a dead one.
    /// Voters send each other their digests, so a new leader already knows this.
    fn silence_of(&self, lane: View, peer: ReplicaId) -> Span {
        let peer = lane.turn.endpoint(peer.node(), self.group);
        let other = peer.filter(|it| it.node != self.id.node());
        other.map_or(Span::ZERO, |peer| lane.turn.now - lane.peers.links.named_at(peer))
    }

    fn is_absent(&self, lane: View, peer: ReplicaId) -> bool {
        self.silence_of(lane, peer) > timing::QUORUM
    }

    fn is_gone(&self, lane: View, peer: ReplicaId) -> bool {
        lane.turn.config.limits.heal_after.is_some_and(|after| self.silence_of(lane, peer) > after)
    }

    /// The voter that is due for a stand-in, if we have led for long enough to have missed its answers.
    pub fn lost_voter(&self, lane: View) -> Option<ReplicaId> {
        let has_asked = self.leads() && lane.turn.now - self.led_since > timing::STEADY;
        self.members.voters.iter().copied().find(|&it| has_asked && self.is_gone(lane, it))
    }

    /// Whether the node has returned, or its replacement has started, and will soon be a voter.
    fn expects_a_wanted_voter(&self, lane: View) -> bool {
        let learners = self.members.learners.iter();
        let mut started = learners.filter(|it| !self.healing.without_room.contains(it));
        started.any(|&it| self.wanted_nodes(lane).contains(&it.node()) && !self.is_absent(lane, it))
    }

    pub fn note_room_for(&mut self, learner: ReplicaId, lacks_room: bool) {
        let without_room = &mut self.healing.without_room;
        without_room.retain(|it| *it != learner && self.members.learners.contains(it));
        without_room.extend(lacks_room.then_some(learner));
    }

    /// Whether this learner is a stand-in that is still worth filling.
    pub(super) fn is_needed(&self, lane: View, learner: ReplicaId) -> bool {
        let has_cause = |voter| self.members.voters.contains(&voter) && self.is_absent(lane, voter);
        self.stand_ins(lane).any(|it| it.replica == learner && has_cause(it.relieves))
            && self.spares(lane).contains(&learner.node())
            && !self.is_gone(lane, learner)
            && !self.expects_a_wanted_voter(lane)
    }

    /// Whether this voter is still away, and its stand-in has been promoted.
    pub(super) fn is_relieved(&self, lane: View, voter: ReplicaId) -> bool {
        let votes = |it: StandIn| it.relieves == voter && self.members.voters.contains(&it.replica);
        self.stand_ins(lane).any(votes) && self.is_absent(lane, voter)
    }

    /// With one stand-in too many, the next voter to go must be one, whatever the file says by then.
    pub(super) fn may_go_first(&self, lane: View, voter: ReplicaId) -> bool {
        let stand_ins = self.members.voters.iter().filter(|&&it| self.is_stand_in(lane, it));
        2 * stand_ins.count() < self.wanted_nodes(lane).len()
            || self.is_stand_in(lane, voter)
            || !lane.turn.keeps(Safeguard::FewStandIns)
    }

    /// The other voters must be well, and enough of them wanted to be a majority by themselves.
    fn may_relieve(&self, lane: View, lost: ReplicaId) -> bool {
        let (voters, wanted) = (&self.members.voters, self.wanted_nodes(lane));
        let mut others = voters.iter().copied().filter(|&it| it != lost);
        let at_home = others.clone().filter(|it| wanted.contains(&it.node())).count();
        voters.len() == wanted.len()
            && (2 * at_home > wanted.len() || !lane.turn.keeps(Safeguard::FewStandIns))
            && others.all(|it| it == self.id || self.is_caught_up(lane, it))
            && !self.expects_a_wanted_voter(lane)
    }

    /// A write-off asks the spares that its file lists, so a file that only we have must not choose one.
    /// And a stand-in votes only once the others have saved that it has come.
    fn other_voters_list(&self, lane: View, lost: ReplicaId, stand_in: ReplicaId) -> bool {
        let has_come = self.members.learners.contains(&stand_in);
        let mut others = self.members.voters.iter().filter(|&&it| it != lost && it != self.id);
        others.all(|&voter| {
            let report = self.answers.report_of(voter, lane.turn.now);
            report.is_some_and(|it| {
                it.wanted == self.wanted_nodes(lane)
                    && it.spares.contains(&stand_in.node())
                    && (!has_come || it.members.changed_at >= stand_in.added_at())
            })
        })
    }

    /// The voter that is to be relieved now, and its stand-in if that has been added.
    fn relief(&self, lane: View) -> Option<(ReplicaId, Option<ReplicaId>)> {
        let learner = self.stand_ins(lane).find(|it| self.members.learners.contains(&it.replica));
        let lost = learner.map(|it| it.relieves).or_else(|| self.lost_voter(lane))?;
        self.may_relieve(lane, lost).then_some((lost, learner.map(|it| it.replica)))
    }

    /// Asks for what `Replica::next_relief` goes by. It asks one spare at a time, since one that
    /// agrees turns other groups away for a while.
    pub fn prepare_relief(&mut self, lane: &mut Context, size: impl FnOnce() -> BookSize) {
        let Some((lost, learner)) =
            self.relief(lane.view()).filter(|_| lane.turn.now >= self.healing.ask_at)
        else {
            return;
        };
        self.healing.ask_at = lane.turn.now + timing::LIVENESS_CHECK;
        self.poll(lane);
        let spares = self.fitting_spares(lane.view(), lost);
        if learner.is_none()
            && !spares.is_empty()
            && lane.peers.is_region_well(lane.turn, lost.node())
        {
            let spare = spares[self.healing.asked / 2 % spares.len()];
            // A first message to a stranger is only a greeting, so each is asked twice.
            self.healing.asked += 1;
            self.tell(lane, spare, ReplicaMessage::SeekRoom(size()));
        }
    }

    /// The next step in replacing a voter that is gone, if one is and it can be taken now.
    pub(super) fn next_relief(&self, lane: View) -> Option<(ConfChangeType, ReplicaId)> {
        let (lost, learner) = self.relief(lane)?;
        let (change, replica) = match learner {
            Some(it) if self.is_needed(lane, it) && self.is_caught_up(lane, it) => {
                (ConfChangeType::AddNode, it)
            }
            Some(_) => return None,
            None => {
                let (spare, _) = self.healing.offer.filter(|&(spare, at)| {
                    lane.turn.now - at < timing::LIVENESS_CHECK
                        && self.fitting_spares(lane, lost).contains(&spare)
                })?;
                (ConfChangeType::AddLearnerNode, ReplicaId::new(self.log_end().index + 1, spare))
            }
        };
        self.other_voters_list(lane, lost, replica).then_some((change, replica))
    }

    /// Those in the lost voter's region, on machines that have no replica of the group.
    fn fitting_spares(&self, lane: View, lost: ReplicaId) -> Vec<NodeId> {
        let machine =
            |it: NodeId| Some(lane.turn.config.topology.nodes.get(usize::from(it))?.machine);
        let fits = |&spare: &NodeId| {
            lane.turn.region_of(spare) == lane.turn.region_of(lost.node())
                && self.members.all().all(|member| machine(member.node()) != machine(spare))
        };
        self.spares(lane).iter().copied().filter(fits).collect()
    }

    pub fn has_room(&mut self, lane: View, spare: NodeId) {
        self.healing.offer = Some((spare, lane.turn.now));
    }
}
