//! Confirms for strong reads that a leader still leads, with no entry and no sync (Raft's ReadIndex).
//!
//! The leader asks the other voters in numbered *rounds*. A follower answers at once, from memory, if it would
//! acknowledge an entry of that term. So a round that a majority has answered began before any successor was elected.
//!
//! The library's own ReadIndex rides on heartbeats, whose answers wait for the follower's disk. Nor can it take back
//! an answer when its sender turns out to be a twin. `models/read_index.pml` has the argument.

use std::collections::VecDeque;

use meridian_model::{Few, NodeId};
use meridian_protocol::wire::{LogEnd, ReplicaId, ReplicaMessage};

use super::Replica;
use crate::Context;

/// Beyond this many unanswered rounds, new reads share the one that begins with the next answer.
const OPEN_ROUNDS_MAX: usize = 512;
/// A follower in our region with this many unanswered is slow or cut off, and more would only pile up for it.
const IN_FLIGHT_NEAR: usize = 8;

#[derive(Default)]
pub struct ReadIndex {
    /// The newest round that has begun, and the newest that a majority has answered.
    begun: u64,
    confirmed: u64,
    /// The term in which the `open` rounds began.
    term: u64,
    open: VecDeque<u64>,
    followers: Vec<Follower>,
    begun_at_tick: u64,
}

struct Follower {
    id: ReplicaId,
    /// The newest round that it was asked, and the newest that it answered while that was open.
    asked: u64,
    answered: u64,
    /// Bounded like appends, so that a follower which is short of CPU is not buried.
    in_flight: usize,
}

impl ReadIndex {
    /// Its rounds are above `first`.
    pub(super) fn new(first: u64) -> Self {
        Self { begun: first, ..Self::default() }
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        self.followers.retain(|it| it.id.node() != node);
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
            rounds.followers.clear();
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
        for follower in &mut self.read_index.followers {
            follower.in_flight = follower.in_flight.saturating_sub(1);
        }
        if is_late && self.leads() && term == self.term() {
            let end = self.log_end();
            for to in self.electorate().filter(|&voter| voter != self.id) {
                self.tell(lane, to.node(), ReplicaMessage::ConfirmTerm { to, end, round: begun });
            }
            // The voters may have become fewer.
            self.count_confirmations(begun);
        }
    }

    /// Asks the followers that have not had the newest round, and have room for it.
    fn ask_for_confirmation(&mut self, lane: &mut Context) {
        let (end, round) = (self.log_end(), self.read_index.begun);
        for to in Few::from_iter(self.electorate().filter(|&voter| voter != self.id)) {
            let limit = match lane.turn.is_in_our_region(to.node()) {
                true => IN_FLIGHT_NEAR,
                false => self.in_flight(lane.view(), to),
            };
            let followers = &mut self.read_index.followers;
            let follower = match followers.iter().position(|it| it.id == to) {
                Some(at) => &mut followers[at],
                None => {
                    followers.push_mut(Follower { id: to, asked: 0, answered: 0, in_flight: 0 })
                }
            };
            if follower.asked < round && follower.in_flight < limit {
                (follower.asked, follower.in_flight) = (round, follower.in_flight + 1);
                self.tell(lane, to.node(), ReplicaMessage::ConfirmTerm { to, end, round });
            }
        }
    }

    /// As a follower. The leader's log ends at `end`, in its own term. Its messages come in order, so ours is
    /// longer only if the leader was put back to a snapshot.
    pub fn confirm_term(&self, lane: &mut Context, leader: NodeId, end: LogEnd, round: u64) {
        let counts = self.has_saved_its_rejoining() && self.members.voters.contains(&self.id);
        let is_sound = !self.log().is_damaged.get();
        if counts && is_sound && self.term() == end.term && self.log_end() <= end {
            self.tell(lane, leader, ReplicaMessage::TermConfirmed { from: self.id, round });
        }
    }

    pub fn term_confirmed(&mut self, lane: &mut Context, from: ReplicaId, round: u64) {
        let is_current = self.leads() && self.read_index.term == self.term();
        let ReadIndex { open, followers, .. } = &mut self.read_index;
        let Some(follower) = followers.iter_mut().find(|it| is_current && it.id == from) else {
            return;
        };
        follower.in_flight =
            if round >= follower.asked { 0 } else { follower.in_flight.saturating_sub(1) };
        if open.binary_search(&round).is_ok() {
            follower.answered = round;
            self.count_confirmations(round);
        }
        if !self.read_index.open.is_empty() {
            self.ask_for_confirmation(lane);
        }
    }

    fn count_confirmations(&mut self, round: u64) {
        let followers = &self.read_index.followers;
        let has_answered = |&voter: &ReplicaId| {
            // As for entries, a voter stops counting when its drop is proposed.
            let counts = self.dropping != Some(voter);
            voter == self.id
                || counts && followers.iter().any(|it| it.id == voter && it.answered >= round)
        };
        if 2 * self.electorate().filter(has_answered).count() > self.electorate().count() {
            self.read_index.confirmed = round;
            while self.read_index.open.pop_front_if(|open| *open <= round).is_some() {}
        }
    }
}
