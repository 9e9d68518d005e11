//! Giving the lead to a chosen peer: back to the node that is first in line, or away from one that
//! is unfit or has too much to do. Raft's election still decides, so nothing here can do worse than
//! cost time.

use meridian_model::{GroupId, NodeId};
use meridian_time::{Monotonic, Span, Timestamp};
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::Replica;
use crate::lane::{Books, Effort, Lane};
use crate::timing;
use crate::wire::{Burden, Fitness, LogEnd, ReplicaId};

/// A voter that could lead, and what its lane last said of its load.
type Candidate = (ReplicaId, Burden);

/// The last that this replica began.
pub struct Handover {
    to: ReplicaId,
    term: u64,
    at: Monotonic,
    overdue_at: Monotonic,
}

/// A node that returns is given its groups one by one. Steps of the golden ratio spread any set of
/// group numbers that a node is likely to hold, with no word among their leaders.
fn turn_in_spread(group: GroupId) -> Span {
    let fraction = group.wrapping_mul(0x9E37_79B9);
    Span::from_nanos((timing::HANDBACK_SPREAD.as_nanos() * i64::from(fraction >> 16)) >> 16)
}

/// A `MsgTimeoutNow` that lay in a socket through a pause is for a handover long called off. To stand
/// then would unseat the leader for an election that we cannot win.
fn is_overtaken(lane: &Lane, word: &Message) -> bool {
    let expires = Timestamp::from_nanos(word.commit as i64);
    lane.clock.map_or(true, |now| now.earliest > expires)
}

impl Replica {
    /// How long a handover with `peer` may take. A slow leader has the most need of one, and would
    /// otherwise begin them and call them off for ever, serving hardly at all.
    fn handover_patience(&self, lane: &Lane, peer: ReplicaId) -> Span {
        timing::HANDOVER + self.lag_of(lane, peer) * 2
    }

    /// Puts an expiry into a `MsgTimeoutNow`, in a field that Raft does not use there.
    pub(super) fn date(&self, lane: &Lane, word: &mut Message) {
        let patience = self.handover_patience(lane, ReplicaId(word.to));
        word.commit = lane.clock.map_or(i64::MAX, |now| (now.latest + patience).as_nanos()) as u64;
    }

    /// The voter on `node`, if it is caught up and has been at least this fit for so long.
    fn ready(&self, lane: &Lane, node: NodeId, least: Fitness, steady: Span) -> Option<Candidate> {
        let voter = self.members.voters.iter().copied().find(|voter| voter.node() == node)?;
        let peer = lane.endpoint(node, self.group)?;
        let (fitness, fit_for) = lane.links.fitness(peer, lane.now);
        // A peer does not know that it is slow to reach, unless we are the cause.
        let is_laggard =
            lane.links.lag(peer, lane.now) > lane.links.lags.usual() * 2 + timing::YOUNG;
        let fitness = if is_laggard { fitness.min(Fitness::Strained) } else { fitness };
        (fitness >= least && fit_for >= steady && self.is_caught_up(lane, voter))
            .then(|| (voter, lane.links.burden(peer)))
    }

    /// The nodes that should hold the group, its preferred leader first.
    pub fn line<'a>(&self, lane: &'a Lane) -> &'a [NodeId] {
        &lane.config.topology.placement[self.group as usize].wanted
    }

    /// Whether `node` is as well placed to lead as the first in line. From another region every
    /// transfer would take a round trip longer, which no load is worth.
    fn may_borrow(&self, lane: &Lane, node: NodeId) -> bool {
        let region = |node: NodeId| lane.config.topology.nodes[usize::from(node)].region;
        let line = self.line(lane);
        line.contains(&node) && region(node) == region(line[0])
    }

    /// Who should lead in our place, if anyone should and can.
    pub fn successor(&self, lane: &Lane, effort: &Effort) -> Option<ReplicaId> {
        let (me, line) = (self.id.node(), self.line(lane));
        let mut others = line.iter().copied().filter(|&node| node != me);
        let steady = |node| self.ready(lane, node, Fitness::Fit, timing::STEADY);
        let best = if lane.must_give_up_leads() {
            let strained = |node| self.ready(lane, node, Fitness::Strained, Span::ZERO);
            others.clone().find_map(steady).or_else(|| others.find_map(strained))
        } else if lane.books >= Books::Overflowing {
            others.find_map(steady)
        } else {
            let (wait, lending) = (timing::STEADY + turn_in_spread(self.group), &lane.lending);
            // Under load a group goes back only to the first in line, and at the pace that it left.
            let is_due = |&(voter, burden): &Candidate| {
                !self.may_borrow(lane, me)
                    || lending.is_light_for(effort, burden)
                    || voter.node() == line[0]
                        && lending.is_rested(lane.now)
                        && lane.now - effort.on_loan_at > timing::ROOMY
                        && lending.has_room_for(effort, burden)
            };
            let ahead = line.iter().take_while(|&&node| node != me);
            ahead.filter_map(|&node| self.ready(lane, node, Fitness::Fit, wait)).find(is_due)
        };
        best.map(|(voter, _)| voter)
    }

    /// Whether nothing but load keeps the group from the first in line.
    pub fn is_on_loan(&self, lane: &Lane, effort: &Effort) -> bool {
        let first = self.ready(lane, self.line(lane)[0], Fitness::Fit, Span::ZERO);
        self.may_borrow(lane, self.id.node())
            && first.is_some_and(|(_, burden)| !lane.lending.has_room_for(effort, burden))
    }

    /// The followers that could take the lead for a while. There are none while the group is new to
    /// us, since its work is not yet known, or while its members are changing.
    pub fn borrowers(&self, lane: &Lane) -> impl Iterator<Item = Candidate> {
        let line = self.line(lane);
        let is_at_rest = lane.now - self.led_since > timing::STEADY
            && self.may_hand_over(lane)
            && !self.raft.raft.has_pending_conf()
            && self.members.learners.is_empty()
            && self.members.voters.len() == line.len();
        let others = line.iter().filter(move |&&node| is_at_rest && node != self.id.node());
        others
            .filter(|&&node| self.may_borrow(lane, node))
            .filter_map(|&node| self.ready(lane, node, Fitness::Fit, timing::STEADY))
    }

    /// Whether the last handover is long enough ago to try another.
    pub fn may_hand_over(&self, lane: &Lane) -> bool {
        // One that worked may be followed at once, if the lead has come back and we are leaving.
        let is_recent = |last: &Handover| last.term == self.term() || !lane.must_give_up_leads();
        self.handover.as_ref().is_none_or(|it| !is_recent(it) || lane.now - it.at > timing::STEADY)
    }

    /// Must follow the last proposal.
    pub fn hand_over(&mut self, lane: &mut Lane, to: ReplicaId) {
        lane.counters.handovers += 1;
        lane.note(self.group, self.term(), "handing over the lead");
        let overdue_at = lane.now + self.handover_patience(lane, to);
        self.handover = Some(Handover { to, term: self.term(), at: lane.now, overdue_at });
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

    pub(super) fn abandon_overdue_handover(&mut self, lane: &mut Lane) {
        let is_overdue = |it: &Handover| lane.now > it.overdue_at;
        if self.is_handing_over() && self.handover.as_ref().is_none_or(is_overdue) {
            lane.counters.handovers_abandoned += 1;
            self.raft.raft.abort_leader_transfer();
        }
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
    pub(super) fn accept_lead(&mut self, lane: &Lane, word: &Message) -> bool {
        let accepts = word.term == self.term()
            && !is_overtaken(lane, word)
            && self.has_rejoined()
            && self.log_end() >= LogEnd { term: word.log_term, index: word.index };
        if accepts {
            self.taking_over_until = lane.now + self.handover_patience(lane, ReplicaId(word.from));
        }
        accepts
    }

    /// Whether we have been chosen to lead, and expect to within moments.
    pub fn is_taking_over(&self, lane: &Lane) -> bool {
        lane.now < self.taking_over_until
            && matches!(self.raft.raft.state, StateRole::Candidate | StateRole::Leader)
            && !self.is_handing_over()
    }

    /// Whether we lead, and some peer that is alive could instead.
    pub fn could_hand_over(&self, lane: &Lane) -> bool {
        let could_lead = |voter: &ReplicaId| {
            let peer = lane.endpoint(voter.node(), self.group);
            peer.is_some_and(|peer| lane.links.fitness(peer, lane.now).0 > Fitness::Unfit)
        };
        self.leads() && self.members.voters.iter().any(could_lead)
    }
}
