//! Confirms for strong reads that a leader still leads, with no entry and no sync (Raft's ReadIndex).
//!
//! The leader asks the other voters in numbered *rounds*. A follower answers at once, from memory, if it would
//! acknowledge an entry of that term. So a round that a majority has answered began before any successor was elected.
//!
//! The library's own ReadIndex rides on heartbeats, whose answers wait for the follower's disk. Nor can it take back
//! an answer when its sender turns out to be a twin. `models/read_index.pml` has the argument.

use std::collections::VecDeque;

use meridian_model::NodeId;
use meridian_protocol::wire::{LogEnd, ReplicaId, ReplicaMessage};

use super::Replica;
use crate::Context;

/// Beyond this many unanswered rounds, new reads share the one that begins with the next answer.
const OPEN_ROUNDS_MAX: usize = 512;

#[derive(Default)]
pub struct ReadIndex {
    /// The newest round that has begun, and the newest that a majority has answered.
    begun: u64,
    confirmed: u64,
    /// The term in which the `open` rounds began.
    term: u64,
    open: VecDeque<u64>,
    /// The newest round that each follower has answered.
    answers: Vec<(ReplicaId, u64)>,
    begun_at_tick: u64,
}

impl ReadIndex {
    /// Its rounds are above `first`.
    pub(super) fn new(first: u64) -> Self {
        Self { begun: first, ..Self::default() }
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        self.answers.retain(|it| it.0.node() != node);
    }
}

impl Replica {
    /// The newest round that has begun, and the newest that is confirmed.
    #[inline]
    pub fn read_rounds(&self) -> (u64, u64) {
        (self.read_index.begun, self.read_index.confirmed)
    }

    /// As a serving leader. Returns false if too many are open.
    pub fn begin_read_round(&mut self, lane: &mut Context) -> bool {
        let (term, rounds) = (self.term(), &mut self.read_index);
        if std::mem::replace(&mut rounds.term, term) != term {
            rounds.open.clear();
        }
        if rounds.open.len() >= OPEN_ROUNDS_MAX {
            return false;
        }
        // A machine that is put back to a snapshot begins its rounds again, but not in the same nanoseconds.
        rounds.begun += 1 + u64::from(lane.turn.counter().as_nanos() as u16);
        rounds.open.push_back(rounds.begun);
        lane.turn.counters.read_rounds += 1;
        self.ask_for_confirmation(lane);
        self.count_confirmations(self.read_index.begun);
        true
    }

    /// At each tick. A question or its answer may have been lost, and the newest round stands for all before it.
    pub fn repeat_read_round(&mut self, lane: &mut Context) {
        let ReadIndex { begun, confirmed, term, .. } = self.read_index;
        let is_late = std::mem::replace(&mut self.read_index.begun_at_tick, begun) > confirmed;
        if is_late && self.leads() && term == self.term() {
            self.ask_for_confirmation(lane);
            // The voters may have become fewer.
            self.count_confirmations(begun);
        }
    }

    fn ask_for_confirmation(&self, lane: &mut Context) {
        let (end, round) = (self.log_end(), self.read_index.begun);
        for to in self.electorate().filter(|&voter| voter != self.id) {
            self.tell(lane, to.node(), ReplicaMessage::ConfirmTerm { to, end, round });
        }
    }

    /// As a follower. The leader's log ends at `end`, in its own term. Its messages come in order, so ours is
    /// longer only if the leader was put back to a snapshot.
    pub fn confirm_term(&self, lane: &mut Context, leader: NodeId, end: LogEnd, round: u64) {
        let counts = self.has_saved_its_rejoining() && self.members.voters.contains(&self.id);
        let is_sound = !self.has_withdrawn && !self.log().is_damaged.get();
        if counts && is_sound && self.term() == end.term && self.log_end() <= end {
            self.tell(lane, leader, ReplicaMessage::TermConfirmed { from: self.id, round });
        }
    }

    pub fn term_confirmed(&mut self, from: ReplicaId, round: u64) {
        let is_current = self.leads() && self.read_index.term == self.term();
        if is_current && self.read_index.open.binary_search(&round).is_ok() {
            self.read_index.forget(from.node());
            self.read_index.answers.push((from, round));
            self.count_confirmations(round);
        }
    }

    fn count_confirmations(&mut self, round: u64) {
        let has_answered = |&voter: &ReplicaId| {
            voter == self.id
                || self.read_index.answers.iter().any(|it| it.0 == voter && it.1 >= round)
        };
        if 2 * self.electorate().filter(has_answered).count() > self.electorate().count() {
            self.read_index.confirmed = round;
            while self.read_index.open.pop_front_if(|open| *open <= round).is_some() {}
        }
    }
}
