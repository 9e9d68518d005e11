//! Self-healing. When a wanted node has been dropped and stays silent, its leader adds a replica on a *spare*, a node
//! of the same region that the cluster file lists for the group. The new replica is a *stand-in*.
//!
//! If much of that region is silent too, the spare is in another of the group's regions, if that one is well.
//!
//! A wrong guess about the silence costs only a copy. When the wanted node or its replacement is a voter
//! again, the stand-in is the voter too many.
//!
//! A voter whose disk stays full takes no entries, and gets a stand-in too. It is dropped only once that has caught up,
//! and is not taken back until it has ample room.
//!
//! In an even group a silent voter too is dropped only once its stand-in has caught up. So is the second in a group of five.
//!
//! Requests and starts look for a group where the file wants it. So the log marks the stand-ins, and they
//! stay a minority.

use std::borrow::Cow;

use meridian_model::NodeId;
use meridian_protocol::ports::{BookSize, Room, Safeguard};
use meridian_protocol::timing;
use meridian_protocol::wire::{Message, ReplicaId, ReplicaMessage, StandIn};
use meridian_time::{Monotonic, Span};
use raft::eraftpb::ConfChangeType;

use super::Replica;
use crate::{Context, View};

/// A region is found unwell until its nodes have been pinged, and have had time to answer.
const REGION_PATIENCE: Span = Span::from_nanos(5 * timing::LIVENESS_CHECK.as_nanos());

/// A leader's search for a spare with room.
#[derive(Default)]
pub struct Healing {
    ask_at: Monotonic,
    asked: usize,
    /// Since when we have been calling for a wanted node that is no voter, or have had a voter that is full.
    short_since: Option<Monotonic>,
    /// Since when the region of the node that is due for a stand-in has been found unwell.
    unwell_since: Option<(u16, Monotonic)>,
    /// Since when we have been looking for the next stand-in.
    seeking_since: Option<Monotonic>,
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
    pub(super) fn silence_of(&self, lane: View, node: NodeId) -> Span {
        let other = lane.turn.endpoint(node, self.group).filter(|_| node != self.id.node());
        other.map_or(Span::ZERO, |peer| lane.turn.now - lane.peers.links.named_at(peer))
    }

    pub(super) fn is_absent(&self, lane: View, node: NodeId) -> bool {
        self.silence_of(lane, node) > timing::QUORUM
    }

    /// Whether we have led for long enough to have missed a member's answers.
    pub(super) fn has_led_steadily(&self, lane: View) -> bool {
        self.leads() && lane.turn.now - self.led_since > timing::STEADY
    }

    /// A wanted node whose place no voter fills, and that has been silent for so long, or has no room.
    /// A voter that is being drained fills no dropped node's place, so that the drain can end.
    fn vacancy(&self, lane: View, silence: Span) -> Option<NodeId> {
        let (members, wanted) = (&self.members, self.wanted_nodes(lane));
        let is_draining = members.voters.iter().any(|it| lane.turn.is_retired(it.node()));
        let is_vacant = |&node: &NodeId| {
            let lacks_room = self.lacks_room(lane, node);
            let places = self.count() + usize::from(is_draining && members.left.contains(&node));
            self.present_voters(lane).count() < places
                && self.present_voters(lane).all(|it| it.node() != node)
                && (lacks_room || self.silence_of(lane, node) > silence)
        };
        let vacant = wanted.iter().copied().filter(is_vacant);
        vacant.clone().find(|&node| {
            let is_near = |&it: &NodeId| lane.turn.region_of(it) == lane.turn.region_of(node);
            let stand_ins = self.present_stand_ins(lane).map(ReplicaId::node);
            stand_ins.filter(is_near).count() < vacant.clone().filter(is_near).count()
        })
    }

    /// The one voter that is short of room, if it is full, and the group is otherwise in place.
    fn full_voter(&self, lane: View) -> Option<ReplicaId> {
        let mut short = self.electorate().filter(|it| self.room_of(lane, it.node()) > Room::Ample);
        let (voter, wanted) = (short.next()?, self.wanted_nodes(lane));
        let is_relievable = short.next().is_none()
            && voter != self.id
            && self.room_of(lane, voter.node()) == Room::Full
            && wanted.contains(&voter.node())
            && self.members.voters.len() == wanted.len()
            && self.is_in_place(lane, &self.members);
        is_relievable.then_some(voter)
    }

    /// For a wanted node that is no voter: whether it may never catch up, although it answers.
    fn lacks_room(&self, lane: View, node: NodeId) -> bool {
        self.healing.without_room.iter().any(|it| it.node() == node)
            || self.room_of(lane, node) > Room::Ample && !self.is_absent(lane, node)
    }

    /// For a wanted node that is no member. As a learner it would only displace a stand-in.
    pub(super) fn is_kept_out_for_room(&self, lane: View, node: NodeId) -> bool {
        self.room_of(lane, node) > Room::Ample && self.stand_ins(lane).next().is_some()
    }

    fn voting_stand_ins(&self, lane: View) -> impl Iterator<Item = ReplicaId> {
        self.electorate().filter(move |&it| self.is_stand_in(lane, it))
    }

    /// All but those that the group has given up.
    fn present_voters(&self, lane: View) -> impl Iterator<Item = ReplicaId> {
        self.electorate().filter(move |&it| !self.is_given_up(lane, it))
    }

    fn present_stand_ins(&self, lane: View) -> impl Iterator<Item = ReplicaId> {
        self.present_voters(lane).filter(move |&it| self.is_stand_in(lane, it))
    }

    /// The voter that must be dropped before this stand-in takes its place. Stand-ins go first, to stay a minority.
    fn voter_in_the_way_of(&self, lane: View, stand_in: ReplicaId) -> Option<ReplicaId> {
        let region = |it: ReplicaId| lane.turn.region_of(it.node());
        let gone = self.electorate().filter(|&it| self.is_given_up(lane, it));
        gone.filter(|_| self.members.voters.len() >= self.quorums().wanted())
            .min_by_key(|&it| (!self.is_stand_in(lane, it), region(it) != region(stand_in)))
            .or_else(|| self.full_voter(lane))
    }

    /// The wanted node that is due for a stand-in.
    pub(super) fn node_to_relieve(&self, lane: View) -> Option<NodeId> {
        let waited = lane.turn.now - self.healing.short_since?;
        let after = lane.turn.config.limits.heal_after.filter(|_| self.has_led_steadily(lane))?;
        let is_due = |it: &NodeId| waited > timing::STEADY || self.members.left.last() == Some(it);
        let full = || self.full_voter(lane).filter(|_| waited > after).map(ReplicaId::node);
        self.vacancy(lane, after).filter(is_due).or_else(full)
    }

    /// That node if it is gone, or a voter that has been silent for as long and could not be dropped.
    pub fn lost_voter(&self, lane: View) -> Option<NodeId> {
        let after = lane.turn.config.limits.heal_after.filter(|_| self.has_led_steadily(lane))?;
        let mut voters = self.electorate().map(ReplicaId::node);
        let gone = self.node_to_relieve(lane).filter(|_| self.full_voter(lane).is_none());
        gone.or_else(|| voters.find(|&it| self.silence_of(lane, it) > after))
    }

    /// Whether the node has returned, or its replacement has started, and will soon be a voter.
    fn expects_a_wanted_voter(&self, lane: View) -> bool {
        let learners = self.members.learners.iter();
        let mut started = learners.filter(|it| !self.lacks_room(lane, it.node()));
        started.any(|&it| {
            self.wanted_nodes(lane).contains(&it.node()) && !self.is_absent(lane, it.node())
        })
    }

    pub fn note_room_for(&mut self, learner: ReplicaId, lacks_room: bool) {
        let without_room = &mut self.healing.without_room;
        without_room.retain(|it| *it != learner && self.members.learners.contains(it));
        without_room.extend(lacks_room.then_some(learner));
    }

    /// Whether this learner is a stand-in that is still worth filling.
    pub(super) fn is_needed(&self, lane: View, learner: ReplicaId) -> bool {
        self.is_stand_in(lane, learner)
            && (self.vacancy(lane, timing::QUORUM).is_some() || self.full_voter(lane).is_some())
            && self.spares(lane).contains(&learner.node())
            && !self.expects_a_wanted_voter(lane)
    }

    /// With one stand-in too many, the next voter to go must be one, whatever the file says by then.
    pub(super) fn may_go_first(&self, lane: View, voter: ReplicaId) -> bool {
        2 * self.voting_stand_ins(lane).count() < self.count()
            || self.is_stand_in(lane, voter)
            || !lane.turn.keeps(Safeguard::FewStandIns)
    }

    /// The voters must be well, and enough of them no stand-ins to be a majority by themselves.
    fn may_relieve(&self, lane: View) -> bool {
        let stand_ins = self.present_stand_ins(lane).count() + 1;
        let full = self.full_voter(lane);
        self.members.voters.len() >= self.quorums().fewest_voters()
            && self.is_quorum(self.present_voters(lane).count())
            && (2 * stand_ins < self.count() || !lane.turn.keeps(Safeguard::FewStandIns))
            && self
                .present_voters(lane)
                .all(|it| it == self.id || Some(it) == full || self.is_caught_up(lane, it))
            && !self.expects_a_wanted_voter(lane)
    }

    /// A search asks the spares that its file lists, so a file that only we have must not choose one.
    fn other_voters_list(&self, lane: View, spare: NodeId) -> bool {
        self.present_voters(lane).filter(|&it| it != self.id).all(|voter| {
            let report = self.answers.report_of(voter, lane.turn.now);
            report.is_some_and(|it| {
                it.wanted == self.wanted_nodes(lane) && it.spares.contains(&spare)
            })
        })
    }

    fn learning_stand_in(&self, lane: View) -> Option<ReplicaId> {
        self.members.learners.iter().copied().find(|&it| self.is_stand_in(lane, it))
    }

    /// Calls for the wanted nodes that are missing, and asks for what `Replica::next_relief` goes by. It asks one
    /// spare at a time, since one that agrees turns other groups away for a while.
    pub fn prepare_relief(&mut self, lane: &mut Context, size: impl FnOnce() -> BookSize) {
        let votes = |node: &NodeId| self.present_voters(lane.view()).any(|it| it.node() == *node);
        if self.wanted_nodes(lane.view()).iter().all(votes)
            && self.full_voter(lane.view()).is_none()
        {
            let Healing { short_since, unwell_since, seeking_since, .. } = &mut self.healing;
            (*short_since, *unwell_since, *seeking_since) = (None, None, None);
            return;
        }
        let is_new = lane.turn.now - *self.healing.short_since.get_or_insert(lane.turn.now)
            < timing::LIVENESS_CHECK;
        let is_due = lane.turn.now >= self.healing.ask_at;
        if is_new || is_due {
            for node in Vec::from_iter(self.missing_nodes(lane.view())) {
                let to = lane.turn.config.topology.endpoint(node, self.group);
                lane.peers.tell_spare(lane.turn, to, &Message::Ping);
            }
        }
        if !is_due {
            return;
        }
        self.healing.ask_at = lane.turn.now + timing::LIVENESS_CHECK;
        let (lost, learner) =
            (self.node_to_relieve(lane.view()), self.learning_stand_in(lane.view()));
        self.healing.seeking_since.take_if(|_| lost.is_none() || learner.is_some());
        if lost.is_none() && learner.is_none() || !self.may_relieve(lane.view()) {
            return;
        }
        self.poll(lane);
        let Some(lost) = lost.filter(|_| learner.is_none()) else { return };
        self.healing.seeking_since.get_or_insert(lane.turn.now);
        let region =
            lane.turn.region_of(lost).filter(|_| !lane.peers.is_region_well(lane.turn, lost));
        let known = self.healing.unwell_since.filter(|it| Some(it.0) == region);
        self.healing.unwell_since = known.or(region.map(|it| (it, lane.turn.now)));
        let mut spares = self.fitting_spares(lane.view(), lost);
        spares.retain(|&it| lane.peers.is_region_well(lane.turn, it));
        if !spares.is_empty() {
            let spare = spares[self.healing.asked / 2 % spares.len()];
            // A first message to a stranger is only a greeting, so each is asked twice.
            self.healing.asked += 1;
            self.tell(lane, spare, ReplicaMessage::SeekRoom(size()));
        }
    }

    /// The next step in filling the place of a node that is gone, if one is and it can be taken now.
    pub(super) fn next_relief(&self, lane: View) -> Option<(ConfChangeType, ReplicaId)> {
        let (change, replica) = match self.learning_stand_in(lane) {
            Some(it) if self.is_caught_up(lane, it) && self.is_announced(lane, it) => {
                self.is_needed(lane, it).then_some((ConfChangeType::AddNode, it))?
            }
            Some(_) => return None,
            None => {
                let lost = self.node_to_relieve(lane)?;
                let (spare, _) = self.healing.offer.filter(|&(spare, at)| {
                    lane.turn.now - at < timing::LIVENESS_CHECK
                        && self.fitting_spares(lane, lost).contains(&spare)
                })?;
                (ConfChangeType::AddLearnerNode, ReplicaId::new(self.log_end().index + 1, spare))
            }
        };
        if !self.may_relieve(lane) || !self.other_voters_list(lane, replica.node()) {
            return None;
        }
        match self.voter_in_the_way_of(lane, replica).filter(|_| change == ConfChangeType::AddNode)
        {
            Some(it) => self.may_drop(lane, it).then_some((ConfChangeType::RemoveNode, it)),
            None => Some((change, replica)),
        }
    }

    /// Those on machines that have no replica of the group: in the lost voter's region, or else outside it if that is unwell.
    /// Until the search has taken as long as the wait before it, only those whose regions and zones have the fewest voters.
    fn fitting_spares(&self, lane: View, lost: NodeId) -> Vec<NodeId> {
        let info = |it: NodeId| lane.turn.config.topology.nodes.get(usize::from(it));
        let machine = |it: NodeId| Some(info(it)?.machine);
        let is_region_lost = self.healing.unwell_since.is_some_and(|(region, since)| {
            lane.turn.region_of(lost) == Some(region) && lane.turn.now - since > REGION_PATIENCE
        });
        let fits = |&spare: &NodeId| {
            (lane.turn.region_of(spare) == lane.turn.region_of(lost)) != is_region_lost
                && self.members.all().all(|member| machine(member.node()) != machine(spare))
        };
        let crowding = |&spare: &NodeId| {
            let voters =
                || self.present_voters(lane).filter_map(|it| info(it.node()).zip(info(spare)));
            let in_zone = voters().filter(|(it, spare)| it.shares_a_zone_with(spare)).count();
            (voters().filter(|(it, spare)| it.region == spare.region).count(), in_zone)
        };
        let mut spares = Vec::from_iter(self.spares(lane).iter().copied().filter(fits));
        let sought = self.healing.seeking_since.map_or(Span::ZERO, |it| lane.turn.now - it);
        if Some(sought) < lane.turn.config.limits.heal_after {
            let fewest = spares.iter().map(crowding).min();
            spares.retain(|it| Some(crowding(it)) == fewest);
        }
        spares
    }

    pub fn has_room(&mut self, lane: View, spare: NodeId) {
        self.healing.offer = Some((spare, lane.turn.now));
    }
}
