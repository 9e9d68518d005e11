//! Giving the lead to a chosen peer: back to the preferred leader, or away from one that
//! is unfit or sick. Raft's election still decides, so nothing here can do worse than
//! cost time.

use meridian_links::PeerLatency;
use meridian_model::{Few, GroupId, NodeId};
use meridian_protocol::ports::{Percent, Symptom};
use meridian_protocol::timing;
use meridian_protocol::wire::{CompactSpan, Fitness, LogEnd, ReplicaId};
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
fn handback_delay(group: GroupId) -> Span {
    Span::from_nanos((timing::HANDBACK_SPREAD.as_nanos() * fraction_of(group)) >> 16)
}

/// From this load on, a node's lanes need about as long to work off a pause as it lasted.
const HEAVY: Percent = 50;

/// Whether `group` has its turn at that time, in a cycle of that length. A turn outlasts two heartbeats.
fn has_turn(group: GroupId, time: Timestamp, cycle: Span) -> bool {
    let begins = (cycle.as_nanos() * fraction_of(group)) >> 16;
    (time.as_nanos() - begins).rem_euclid(cycle.as_nanos()) < 3 * timing::HEARTBEAT.as_nanos()
}

/// A `MsgTimeoutNow` that lay in a socket through a pause is for a handover long called off. To stand
/// then would unseat the leader for an election that we cannot win.
fn has_expired(lane: View, timeout_now: &Message) -> bool {
    let expires = Timestamp::from_nanos(timeout_now.commit as i64);
    lane.clock.map_or(true, |now| now.earliest > expires)
}

impl Replica {
    /// How long a handover with `peer` may take. A slow leader has the most need of one, and would
    /// otherwise begin them and call them off for ever, serving hardly at all.
    fn handover_patience(&self, lane: View, peer: ReplicaId) -> Span {
        timing::HANDOVER + self.lag_of(lane, peer) * 2
    }

    /// Puts an expiry into a `MsgTimeoutNow`, in a field that Raft does not use there.
    pub(super) fn set_expiry(&self, lane: View, timeout_now: &mut Message) {
        let patience = self.handover_patience(lane, ReplicaId(timeout_now.to));
        timeout_now.commit =
            lane.clock.map_or(i64::MAX, |now| (now.latest + patience).as_nanos()) as u64;
    }

    /// The voter on `node`, if it is caught up and has been at least this fit for so long.
    pub(super) fn ready(
        &self,
        lane: View,
        node: NodeId,
        least: Fitness,
        steady: Span,
    ) -> Option<ReplicaId> {
        let voter = self.members.voters.iter().copied().find(|voter| voter.node() == node)?;
        let (fitness, fit_for) =
            lane.peers.links.fitness(lane.turn.endpoint(node, self.group)?, lane.turn.now);
        let is_there = self.patience_left_with(lane, voter)? > Span::ZERO;
        (is_there && fitness >= least && fit_for >= steady && self.is_caught_up(lane, voter))
            .then_some(voter)
    }

    /// The nodes that should hold the group, its preferred leader first.
    pub fn wanted_nodes<'a>(&self, lane: View<'a>) -> &'a [NodeId] {
        &lane.turn.config.topology.placement[self.group as usize].wanted
    }

    fn trips<'a>(&self, lane: View<'a>, node: NodeId) -> Option<&'a PeerLatency> {
        lane.peers.links.trips(lane.turn.endpoint(node, self.group)?, lane.turn.now)
    }

    /// How much later transfers would be with the lead on `node` than with it here. Each takes a round
    /// trip longer if the lead is away from its home region.
    fn latency_cost_of_moving(&self, lane: View, node: NodeId) -> Option<Span> {
        let trips = self.trips(lane, node)?;
        let distance = trips.distance()?;
        let home = lane.turn.region_of(self.wanted_nodes(lane)[0]);
        let cost = |node, sick_by: CompactSpan| {
            Span::from(sick_by)
                + if lane.turn.region_of(node) == home { Span::ZERO } else { distance }
        };
        Some(
            cost(node, trips.told.sick_by)
                - cost(self.id.node(), lane.peers.health.health_report.sick_by),
        )
    }

    /// Who should lead in our place, if anyone should and can.
    pub fn successor(&self, lane: View) -> Option<ReplicaId> {
        let (me, preference) = (self.id.node(), self.leader_preference(lane));
        let others = preference.iter().copied().filter(|&node| node != me);
        let steady = |node| self.ready(lane, node, Fitness::Fit, timing::STEADY);
        let loss = |node| self.latency_cost_of_moving(lane, node).unwrap_or(Span::MAX);
        let is_well =
            |&it: &NodeId| !lane.peers.is_sick(lane.turn, it) && !self.is_mending(lane, it);
        let well = others.clone().filter(is_well);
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
        if let Some(handover_target) =
            well.clone().chain(others.clone()).filter(has_more_room).find_map(steady)
        {
            return Some(handover_target);
        }
        let well = well.filter(|&node| self.compare_room(lane, node).is_ge());
        // The backlog of a failover says nothing of the load to come.
        let is_new = lane.turn.now - self.led_since < timing::STEADY * 2;
        let would_lend = |it: &PeerLatency| {
            let afar = it.distance().filter(|&distance| distance > timing::NEARBY);
            lane.peers.health.would_lend(self.group, it.told)
                && afar.is_none_or(|afar| lane.peers.health.would_lend_afar(afar, is_new))
        };
        let handover_targets = well.filter(|&it| self.trips(lane, it).is_some_and(would_lend));
        // A leader whose frames or turns stall makes its followers catch up again and again, so none would ever be steady.
        let sickness = lane.peers.health.sickness;
        let stalls =
            sickness.is_some_and(|it| matches!(it.symptom, Symptom::Answers | Symptom::Turns));
        let fit = |node| {
            self.ready(lane, node, Fitness::Fit, if stalls { Span::ZERO } else { timing::STEADY })
        };
        let handover_targets = handover_targets.filter_map(|it| Some((loss(it), fit(it)?)));
        let relief = self.best_of(lane, handover_targets.filter(|it| it.0 < Span::ZERO).collect());

        // Among those that lead for the preferred leader, only the region matters.
        let is_home = |node| lane.turn.region_of(node) == lane.turn.region_of(preference[0]);
        let is_better = |node| {
            node == preference[0] || !preference.contains(&me) || is_home(node) && !is_home(me)
        };
        let ahead = preference.iter().copied().take_while(|&node| node != me);
        let mut ahead = ahead.filter(|&node| {
            is_better(node) && self.may_return_to(lane, node) && self.is_time_to_return(lane, node)
        });
        let wait = timing::STEADY + handback_delay(self.group);
        // A node whose frames are ever later still seems fit, since its word of sickness is late too.
        let is_prompt = |&it: &ReplicaId| {
            let distance = self.trips(lane, it.node()).and_then(PeerLatency::distance);
            let excused = lane.peers.links.lags.usual() + distance.unwrap_or(Span::ZERO) * 2;
            self.lag_of(lane, it) <= excused + timing::DELAY_BEARABLE
        };
        // A handback over a link that stalls may be called off, and has then stopped the group for nothing.
        let is_worth_trying = |it: &ReplicaId| {
            !is_home(me) || self.trips(lane, it.node()).is_none_or(|it| !it.is_unsteady)
        };
        let ready = |node| {
            self.ready(lane, node, Fitness::Fit, wait).filter(is_prompt).filter(is_worth_trying)
        };
        // On a busy host most nodes have lately been sick, and a region's loss leaves only one to choose.
        let is_last_resort = |&node: &NodeId| {
            !is_new
                && lane.peers.is_sick(lane.turn, node)
                && !self.is_mending(lane, node)
                && self.compare_room(lane, node).is_ge()
                && self.trips(lane, node).is_some_and(|it| {
                    would_lend(it)
                        && lane.peers.health.is_starved_beside(it.told)
                        && it.distance() < Some(lane.peers.health.health_report.sick_by.into())
                })
        };
        let last_resort = || others.filter(is_last_resort).find_map(fit);
        relief.or_else(|| ahead.find_map(ready)).or_else(last_resort)
    }

    /// Of voters that each have a cost in latency. Those that are about as good share a node's groups
    /// as they would if it died. By the cost alone, one that is nearer by a hair would get them all.
    fn best_of(&self, lane: View, voters: Few<(Span, ReplicaId)>) -> Option<ReplicaId> {
        // Our own lateness is in the trips to all. One that adds much is slow too, and its word of that is still on the way.
        let quickest = voters.iter().map(|it| self.lag_of(lane, it.1)).min()?;
        let prompt = Span::from_nanos(quickest.as_nanos() * 5 / 4) + timing::TICK;
        let voters: Few<_> =
            voters.iter().copied().filter(|it| self.lag_of(lane, it.1) <= prompt).collect();
        let least = voters.iter().map(|it| it.0).min()?;
        let place = |voter: &ReplicaId| {
            let succession = lane.turn.config.topology.succession(self.group);
            succession.take_while(|&node| node != voter.node()).count()
        };
        voters.iter().filter(|it| it.0 - least <= timing::NEARBY).map(|it| it.1).min_by_key(place)
    }

    /// A handover to another region stops the group for several round trips, and a busy cluster takes about
    /// a second to work that off. So when a region returns, all leaders take turns by true time.
    fn is_time_to_return(&self, lane: View, node: NodeId) -> bool {
        let distance = self.trips(lane, node).and_then(PeerLatency::distance);
        let is_cheap = lane.turn.load.node < HEAVY || distance <= Some(timing::NEARBY);
        // One node has fewer groups, and has already waited through its probation.
        let cycle = match lane.peers.was_sick_within(lane.turn, node, timing::HANDBACK_CYCLE) {
            true => timing::HANDBACK_SPREAD,
            false => timing::HANDBACK_CYCLE,
        };
        is_cheap || lane.clock.is_ok_and(|now| has_turn(self.group, now.earliest, cycle))
    }

    /// A sick node is better only than one in the wrong region. It must be better by far, since it
    /// may measure the distance otherwise than we do, and would then hand the group back.
    fn may_return_to(&self, lane: View, node: NodeId) -> bool {
        let is_worth_it = |it: &PeerLatency| Some(Span::from(it.told.sick_by) * 2) < it.distance();
        self.compare_room(lane, node).is_ge()
            && !self.is_mending(lane, node)
            && (!lane.peers.is_sick(lane.turn, node)
                || self.trips(lane, node).is_some_and(is_worth_it))
    }

    /// Whether nothing but its sickness, its full disk or its mending keeps the group from the preferred leader.
    pub fn is_on_loan(&self, lane: View) -> bool {
        let first = self.wanted_nodes(lane)[0];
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

    /// Nobody serves meanwhile, so a handover target is missed as soon as a leader would be. Returns whether it did.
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

    /// Whether a handover's target stands after all, though we have called that off and logged more. Its term unseats
    /// us, and it is unlikely to win. Unless we stand at once, the group then waits out an election timeout.
    pub(super) fn is_from_outrun_handover_target(&self, message: &Message) -> bool {
        message.msg_type == MessageType::MsgRequestVote
            && message.context == raft::CAMPAIGN_TRANSFER
            && self.leads()
            && !self.is_handing_over()
            && LogEnd { term: message.log_term, index: message.index } < self.log_end()
    }

    pub(super) fn is_handing_over(&self) -> bool {
        self.raft.raft.lead_transferee.is_some()
    }

    /// The node that we are giving the lead to, or that has it from us.
    pub fn handover_target(&self) -> Option<NodeId> {
        let Handover { to, term, .. } = *self.handover.as_ref()?;
        let has_taken_it = self.term() == term + 1 && self.raft.raft.vote == to.0;
        (self.is_handing_over() || has_taken_it).then(|| to.node())
    }

    /// Returns whether to obey a leader's word to stand at once.
    pub(super) fn accept_lead(&mut self, lane: View, timeout_now: &Message) -> bool {
        let accepts = timeout_now.term == self.term()
            && !has_expired(lane, timeout_now)
            && self.has_rejoined()
            && !self.is_sole_voter()
            && self.log_end() >= LogEnd { term: timeout_now.log_term, index: timeout_now.index };
        if accepts {
            self.stood_at = lane.turn.now;
            self.taking_over_until =
                lane.turn.now + self.handover_patience(lane, ReplicaId(timeout_now.from));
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
