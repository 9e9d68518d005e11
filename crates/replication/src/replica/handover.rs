//! Giving the lead to a chosen peer: back to the node that is first in line, or away from one that
//! is unfit or sick. Raft's election still decides, so nothing here can do worse than
//! cost time.

use meridian_links::Trips;
use meridian_model::{GroupId, NodeId};
use meridian_protocol::timing;
use meridian_protocol::wire::{Brief, Fitness, LogEnd, ReplicaId};
use meridian_time::{Monotonic, Span, Timestamp};
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::Replica;
use crate::{Context, View};

/// The last that this replica began.
pub struct Handover {
    to: ReplicaId,
    term: u64,
    at: Monotonic,
    overdue_at: Monotonic,
}

/// In 65,536ths. Steps of the golden ratio spread any set of group numbers that a node is likely to
/// hold, with no word among their leaders.
fn fraction_of(group: GroupId) -> i64 {
    (group.wrapping_mul(0x9E37_79B9) >> 16).into()
}

/// A node that returns is given its groups one by one.
fn turn_in_spread(group: GroupId) -> Span {
    Span::from_nanos((timing::HANDBACK_SPREAD.as_nanos() * fraction_of(group)) >> 16)
}

/// A `MsgTimeoutNow` that lay in a socket through a pause is for a handover long called off. To stand
/// then would unseat the leader for an election that we cannot win.
fn is_overtaken(lane: View, word: &Message) -> bool {
    let expires = Timestamp::from_nanos(word.commit as i64);
    lane.clock.map_or(true, |now| now.earliest > expires)
}

impl Replica {
    /// How long a handover with `peer` may take. A slow leader has the most need of one, and would
    /// otherwise begin them and call them off for ever, serving hardly at all.
    fn handover_patience(&self, lane: View, peer: ReplicaId) -> Span {
        timing::HANDOVER + self.lag_of(lane, peer) * 2
    }

    /// Puts an expiry into a `MsgTimeoutNow`, in a field that Raft does not use there.
    pub(super) fn date(&self, lane: View, word: &mut Message) {
        let patience = self.handover_patience(lane, ReplicaId(word.to));
        word.commit = lane.clock.map_or(i64::MAX, |now| (now.latest + patience).as_nanos()) as u64;
    }

    /// The voter on `node`, if it is caught up and has been at least this fit for so long.
    fn ready(&self, lane: View, node: NodeId, least: Fitness, steady: Span) -> Option<ReplicaId> {
        let voter = self.members.voters.iter().copied().find(|voter| voter.node() == node)?;
        let (fitness, fit_for) =
            lane.peers.links.fitness(lane.turn.endpoint(node, self.group)?, lane.turn.now);
        let is_there = self.patience_left_with(lane, voter)? > Span::ZERO;
        (is_there && fitness >= least && fit_for >= steady && self.is_caught_up(lane, voter))
            .then_some(voter)
    }

    /// The nodes that should hold the group, its preferred leader first.
    pub fn line<'a>(&self, lane: View<'a>) -> &'a [NodeId] {
        &lane.turn.config.topology.placement[self.group as usize].wanted
    }

    fn trips<'a>(&self, lane: View<'a>, node: NodeId) -> Option<&'a Trips> {
        lane.peers.links.trips(lane.turn.endpoint(node, self.group)?, lane.turn.now)
    }

    /// How much later transfers would be with the lead on `node` than with it here. Each takes a round
    /// trip longer if the lead is away from its home region.
    fn loss_by_moving(&self, lane: View, node: NodeId) -> Option<Span> {
        let trips = self.trips(lane, node)?;
        let distance = trips.distance()?;
        let home = lane.turn.region_of(self.line(lane)[0]);
        let cost = |node, sick_by: Brief| {
            Span::from(sick_by)
                + if lane.turn.region_of(node) == home { Span::ZERO } else { distance }
        };
        Some(
            cost(node, trips.told.sick_by) - cost(self.id.node(), lane.peers.health.vitals.sick_by),
        )
    }

    /// Who should lead in our place, if anyone should and can.
    pub fn successor(&self, lane: View) -> Option<ReplicaId> {
        let (me, line) = (self.id.node(), self.acting_line(lane));
        let others = line.iter().copied().filter(|&node| node != me);
        let steady = |node| self.ready(lane, node, Fitness::Fit, timing::STEADY);
        let loss = |node| self.loss_by_moving(lane, node).unwrap_or(Span::MAX);
        let well = others.clone().filter(|&node| !lane.peers.is_sick(lane.turn, node));
        if lane.must_give_up_leads() {
            let strained = |node| self.ready(lane, node, Fitness::Strained, Span::ZERO);
            // Two that are unknown to a peer must not pass the lead to and fro.
            let is_better = |&node: &NodeId| {
                lane.cannot_serve()
                    || lane.peers.is_sick(lane.turn, me) && !lane.peers.is_sick(lane.turn, node)
            };
            let unknown = |node| self.ready(lane, node, Fitness::Unknown, Span::ZERO);
            return (well.clone().find_map(steady))
                .or_else(|| others.clone().find_map(strained))
                .or_else(|| others.filter(is_better).find_map(unknown));
        }
        let has_more_room = |&node: &NodeId| self.compare_room(lane, node).is_gt();
        if let Some(heir) = well.clone().chain(others).filter(has_more_room).find_map(steady) {
            return Some(heir);
        }
        let well = well.filter(|&node| self.compare_room(lane, node).is_ge());
        // One follower alone should not get them all.
        let favoured = (fraction_of(self.group) * (line.len() as i64 - 1)) >> 16;
        let would_lend = |it: &Trips| lane.peers.health.would_lend(self.group, it.told);
        let heirs = (0..).zip(well).filter(|it| self.trips(lane, it.1).is_some_and(would_lend));
        let heirs =
            heirs.filter_map(|(at, node)| Some((loss(node), at != favoured, steady(node)?)));
        let relief = heirs.filter(|it| it.0 < Span::ZERO).min().map(|it| it.2);

        // Among those that lead for the first in line, only the region matters.
        let is_home = |node| lane.turn.region_of(node) == lane.turn.region_of(line[0]);
        let is_better =
            |node| node == line[0] || !line.contains(&me) || is_home(node) && !is_home(me);
        let ahead = line.iter().copied().take_while(|&node| node != me);
        let mut ahead = ahead.filter(|&node| is_better(node) && self.may_return_to(lane, node));
        let wait = timing::STEADY + turn_in_spread(self.group);
        // A node whose frames are ever later still seems fit, since its word of sickness is late too.
        let is_prompt = |&it: &ReplicaId| {
            let distance = self.trips(lane, it.node()).and_then(Trips::distance);
            let excused = lane.peers.links.lags.usual() + distance.unwrap_or(Span::ZERO) * 2;
            self.lag_of(lane, it) <= excused + timing::DELAY_BEARABLE
        };
        let ready = |node| self.ready(lane, node, Fitness::Fit, wait).filter(is_prompt);
        relief.or_else(|| ahead.find_map(ready))
    }

    /// A sick node is better only than one in the wrong region. It must be better by far, since it
    /// may measure the distance otherwise than we do, and would then hand the group back.
    fn may_return_to(&self, lane: View, node: NodeId) -> bool {
        let is_worth_it = |it: &Trips| Some(Span::from(it.told.sick_by) * 2) < it.distance();
        self.compare_room(lane, node).is_ge()
            && (!lane.peers.is_sick(lane.turn, node)
                || self.trips(lane, node).is_some_and(is_worth_it))
    }

    /// Whether nothing but its sickness or its full disk keeps the group from the first in line.
    pub fn is_on_loan(&self, lane: View) -> bool {
        let first = self.line(lane)[0];
        first != self.id.node() && !self.may_return_to(lane, first)
    }

    /// Whether the last handover is long enough ago to try another.
    pub fn may_hand_over(&self, lane: View) -> bool {
        // One that worked may be followed at once, if the lead has come back and we are leaving.
        let is_recent = |last: &Handover| last.term == self.term() || !lane.must_give_up_leads();
        self.handover
            .as_ref()
            .is_none_or(|it| !is_recent(it) || lane.turn.now - it.at > timing::STEADY)
    }

    /// Must follow the last proposal.
    pub fn hand_over(&mut self, lane: &mut Context, to: ReplicaId) {
        lane.turn.counters.handovers += 1;
        lane.peers.health.has_lent = true;
        lane.turn.note(self.group, self.term(), "handing over the lead");
        let overdue_at = lane.turn.now + self.handover_patience(lane.view(), to);
        self.handover = Some(Handover { to, term: self.term(), at: lane.turn.now, overdue_at });
        self.raft.transfer_leader(to.0);
        // Raft gives the word once the last entry is acknowledged. This one travels right behind
        // that entry, which saves a round trip and a sync, and is void if the entry did not arrive.
        let end = self.log_end();
        self.raft.raft.msgs.push(Message {
            msg_type: MessageType::MsgTimeoutNow,
            from: self.id.0,
            to: to.0,
            term: self.term(),
            log_term: end.term,
            index: end.index,
            ..Message::default()
        });
    }

    /// Nobody serves meanwhile, so an heir is missed as soon as a leader would be. Returns whether it did.
    pub(super) fn abandon_overdue_handover(&mut self, lane: &mut Context) -> bool {
        if !self.is_handing_over() {
            return false;
        }
        let left = self.handover.as_ref().and_then(|it| {
            Some(self.patience_left_with(lane.view(), it.to)?.min(it.overdue_at - lane.turn.now))
        });
        if let Some(left) = left.filter(|&left| left > Span::ZERO) {
            lane.turn.tick_at = lane.turn.tick_at.min(lane.turn.now + left);
            return false;
        }
        lane.turn.counters.handovers_abandoned += 1;
        self.raft.raft.abort_leader_transfer();
        true
    }

    pub(super) fn is_handing_over(&self) -> bool {
        self.raft.raft.lead_transferee.is_some()
    }

    /// The node that we are giving the lead to, or that has it from us.
    pub fn heir(&self) -> Option<NodeId> {
        let Handover { to, term, .. } = *self.handover.as_ref()?;
        let has_taken_it = self.term() == term + 1 && self.raft.raft.vote == to.0;
        (self.is_handing_over() || has_taken_it).then(|| to.node())
    }

    /// Returns whether to obey a leader's word to stand at once.
    pub(super) fn accept_lead(&mut self, lane: View, word: &Message) -> bool {
        let accepts = word.term == self.term()
            && !is_overtaken(lane, word)
            && self.has_rejoined()
            && self.log_end() >= LogEnd { term: word.log_term, index: word.index };
        if accepts {
            self.stood_at = lane.turn.now;
            self.taking_over_until =
                lane.turn.now + self.handover_patience(lane, ReplicaId(word.from));
        }
        accepts
    }

    /// Whether we have been chosen to lead, and expect to within moments.
    pub fn is_taking_over(&self, lane: View) -> bool {
        lane.turn.now < self.taking_over_until
            && matches!(self.raft.raft.state, StateRole::Candidate | StateRole::Leader)
            && !self.is_handing_over()
    }

    /// Whether we lead, and some peer that is alive could instead.
    pub fn could_hand_over(&self, lane: View) -> bool {
        let could_lead = |voter: &ReplicaId| {
            let peer = lane.turn.endpoint(voter.node(), self.group);
            peer.is_some_and(|peer| {
                lane.peers.links.fitness(peer, lane.turn.now).0 > Fitness::Unfit
            })
        };
        self.leads() && self.members.voters.iter().any(could_lead)
    }
}
