//! Giving the lead to a chosen peer: back to the node that is first in line, or away from one that
//! is unfit. Raft's election still decides, so nothing here can do worse than cost time.

use meridian_model::{GroupId, NodeId};
use meridian_time::{Monotonic, Span, Timestamp};
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::Replica;
use crate::lane::{Books, Lane};
use crate::timing;
use crate::wire::{Fitness, LogEnd, ReplicaId};

/// The last that this replica began.
pub struct Handover {
    to: ReplicaId,
    term: u64,
    at: Monotonic,
}

/// A node that returns is given its groups one by one. Steps of the golden ratio spread any set of
/// group numbers that a node is likely to hold, with no word among their leaders.
fn turn_in_spread(group: GroupId) -> Span {
    let fraction = group.wrapping_mul(0x9E37_79B9);
    Span::from_nanos((timing::HANDBACK_SPREAD.as_nanos() * i64::from(fraction >> 16)) >> 16)
}

/// Puts the time in a word to stand, in a field that Raft does not use there.
pub(super) fn date(lane: &Lane, word: &mut Message) {
    word.commit = lane.clock.map_or(i64::MAX, |now| now.latest.as_nanos()) as u64;
}

/// A word that lay in a socket through a pause is for a handover long called off. To stand then
/// would unseat the leader for an election that we cannot win.
fn is_overtaken(lane: &Lane, word: &Message) -> bool {
    let sent = Timestamp::from_nanos(word.commit as i64);
    lane.clock.map_or(true, |now| now.earliest - timing::HANDOVER > sent)
}

impl Replica {
    /// Who should lead in our place, if anyone should and can.
    pub fn successor(&self, lane: &Lane) -> Option<ReplicaId> {
        let ready = |node: NodeId, least: Fitness, steady: Span| {
            let voter = self.members.voters.iter().copied().find(|voter| voter.node() == node)?;
            let (fitness, fit_for) = lane.links.fitness(lane.endpoint(node, self.group)?, lane.now);
            (fitness >= least && fit_for >= steady && self.is_caught_up(lane, voter))
                .then_some(voter)
        };
        let me = self.id.node();
        let line = lane.config.topology.placement[self.group as usize].wanted.iter().copied();
        let mut others = line.clone().filter(|&node| node != me);
        let steady = |node| ready(node, Fitness::Fit, timing::STEADY);
        if lane.must_give_up_leads() {
            let best = others.clone().find_map(steady);
            best.or_else(|| others.find_map(|node| ready(node, Fitness::Strained, Span::ZERO)))
        } else if lane.books >= Books::Overflowing {
            others.find_map(steady)
        } else {
            let wait = timing::STEADY + turn_in_spread(self.group);
            line.take_while(|&node| node != me).find_map(|node| ready(node, Fitness::Fit, wait))
        }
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
        self.handover = Some(Handover { to, term: self.term(), at: lane.now });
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
        let is_overdue = |it: &Handover| lane.now - it.at > timing::HANDOVER;
        if self.is_handing_over() && self.handover.as_ref().is_none_or(is_overdue) {
            lane.counters.handovers_abandoned += 1;
            self.raft.raft.abort_leader_transfer();
        }
    }

    fn is_handing_over(&self) -> bool {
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
            self.taking_over_until = lane.now + timing::HANDOVER;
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
