//! Confirms for strong reads that a leader still leads, with no entry and no sync (Raft's ReadIndex).
//!
//! The leader asks the other voters in numbered *rounds*. A follower that would acknowledge an entry tells its term at
//! once, from memory. So a round that a majority has answered in our term began before any successor was elected.
//!
//! A front in another region begins a round itself, as it sends its reads. The followers answer to the leader all the
//! same, and the answer from the front's own region arrives with the reads. That saves them a round trip.
//!
//! The library's own ReadIndex rides on heartbeats, whose answers wait for the follower's disk. Nor can it take back
//! an answer when its sender turns out to be a twin. `models/read_index.pml` has the argument.

use std::collections::{BTreeMap, VecDeque};

use meridian_model::{Endpoint, Few, NodeId};
use meridian_protocol::timing;
use meridian_protocol::wire::{FrontRound, LogEnd, ReadRound, ReplicaId, ReplicaMessage};
use meridian_time::{Monotonic, Span};

use super::Replica;
use crate::{Context, View};

/// Beyond this many unanswered rounds, new reads share the one that begins with the next answer.
const OPEN_ROUNDS_MAX: usize = 512;
/// The reads of any more wait for a round of our own.
const FRONT_ROUNDS_MAX: usize = 1 << 14;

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
    /// The fronts' rounds that some voter has yet to answer.
    of_fronts: BTreeMap<FrontRound, FrontAnswers>,
}

struct FrontAnswers {
    since: Monotonic,
    /// Each with the index at which its log ended.
    followers: Few<(ReplicaId, u64)>,
}

/// A front's round that a majority has answered.
pub struct ConfirmedRound {
    pub round: FrontRound,
    /// Once all voters have: how many of the entries that we have yet to apply any of them had.
    pub held_ahead: Option<usize>,
}

struct Follower {
    id: ReplicaId,
    /// The newest round that it was asked, and the newest that it answered while that was open.
    asked: u64,
    answered: u64,
    /// Its questions since the last that it answered, and when each was sent.
    unanswered: VecDeque<(u64, Monotonic)>,
}

impl Follower {
    /// The later its answers are, the rarer its questions. A follower that is short of CPU would otherwise spend a third
    /// of it on them, and never work off its queue. One that is merely silent is asked at every tick.
    fn may_be_asked(&self, lane: View, peer: Endpoint) -> bool {
        let (Some(first), Some(last)) = (self.unanswered.front(), self.unanswered.back()) else {
            return true;
        };
        let (now, links) = (lane.turn.now, &lane.peers.links);
        let distance = match lane.turn.is_in_our_region(peer.node) {
            true => Span::ZERO,
            false => links.trips(peer, now).and_then(|it| it.distance()).unwrap_or(timing::YOUNG),
        };
        let gap = now - last.1;
        gap * 2 >= now - first.1 - distance * 2 || gap >= timing::TICK + links.lag(peer, now)
    }
}

impl ReadIndex {
    /// Its rounds are above `first`.
    pub(super) fn new(first: u64) -> Self {
        Self { begun: first, ..Self::default() }
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        self.followers.retain(|it| it.id.node() != node);
        self.of_fronts.values_mut().for_each(|it| it.followers.retain(|it| it.0.node() != node));
    }

    fn enter_term(&mut self, term: u64) {
        if std::mem::replace(&mut self.term, term) != term {
            self.open.clear();
            self.followers.clear();
            self.of_fronts.clear();
        }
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
        rounds.enter_term(term);
        if rounds.open.len() >= OPEN_ROUNDS_MAX {
            return false;
        }
        // A machine that is put back to a snapshot begins its rounds again, but not in the same nanoseconds.
        rounds.begun += 1 + u64::from(lane.turn.counter().as_nanos() as u16);
        rounds.open.push_back(rounds.begun);
        lane.turn.counters.read_rounds += 1;
        self.ask_for_confirmation(lane, false);
        self.count_confirmations(self.read_index.begun);
        true
    }

    /// At each tick. A question or its answer may have been lost, and the newest round stands for all before it.
    pub fn repeat_read_round(&mut self, lane: &mut Context) {
        let ReadIndex { begun, confirmed, term, .. } = self.read_index;
        let is_late = std::mem::replace(&mut self.read_index.begun_at_tick, begun) > confirmed;
        let forgotten = lane.turn.now - lane.turn.profile.silence;
        self.read_index.of_fronts.retain(|_, it| it.since > forgotten);
        if begun > confirmed && self.leads() && term == self.term() {
            self.ask_for_confirmation(lane, is_late);
            // The voters may have become fewer.
            self.count_confirmations(begun);
        }
    }

    /// Asks the followers that have not had the newest round, or all of them `again`.
    fn ask_for_confirmation(&mut self, lane: &mut Context, again: bool) {
        let round = self.read_index.begun;
        for to in Few::from_iter(self.electorate().filter(|&voter| voter != self.id)) {
            let followers = &mut self.read_index.followers;
            let follower = match followers.iter().position(|it| it.id == to) {
                Some(at) => &mut followers[at],
                None => followers.push_mut(Follower {
                    id: to,
                    asked: 0,
                    answered: 0,
                    unanswered: VecDeque::new(),
                }),
            };
            if (again || follower.asked < round)
                && let Some(peer) = lane.turn.endpoint(to.node(), self.group)
                && follower.may_be_asked(lane.view(), peer)
            {
                follower.asked = round;
                follower.unanswered.truncate(OPEN_ROUNDS_MAX);
                follower.unanswered.push_back((round, lane.turn.now));
                self.tell(lane, to.node(), ReplicaMessage::ConfirmTerm { to, round });
            }
        }
    }

    /// As a follower.
    pub fn confirm_term(&self, lane: &mut Context, leader: NodeId, round: ReadRound) {
        let counts = self.has_saved_its_rejoining() && self.members.voters.contains(&self.id);
        if counts && !self.log().is_damaged.get() && !self.is_frozen() {
            let end = LogEnd { term: self.term(), ..self.log_end() };
            self.tell(lane, leader, ReplicaMessage::TermConfirmed { from: self.id, end, round });
        }
    }

    pub fn term_confirmed(
        &mut self,
        lane: &mut Context,
        (from, end): (ReplicaId, LogEnd),
        round: ReadRound,
    ) -> Option<ConfirmedRound> {
        // A longer log may have entries that we lost by being put back to a snapshot.
        if !self.leads() || end.term != self.term() || end.index > self.log_end().index {
            return None;
        }
        self.read_index.enter_term(end.term);
        match round {
            ReadRound::Front(round) => self.hear_for_front(lane.turn.now, (from, end.index), round),
            ReadRound::Leader(round) => {
                self.hear_for_own_round(lane, from, round);
                None
            }
        }
    }

    fn hear_for_front(
        &mut self,
        now: Monotonic,
        answer: (ReplicaId, u64),
        round: FrontRound,
    ) -> Option<ConfirmedRound> {
        let first = || FrontAnswers { since: now, followers: Few::default() };
        let mut answers = self.read_index.of_fronts.remove(&round).unwrap_or_else(first);
        answers.followers.push(answer);
        let has_answered = |voter| answers.followers.iter().any(|it| it.0 == voter);
        let is_confirmed = self.is_majority_with_us(has_answered);
        let is_complete = self.electorate().all(|voter| voter == self.id || has_answered(voter));
        let held = answers.followers.iter().map(|it| it.1).max().filter(|_| is_complete);
        if !is_complete && self.read_index.of_fronts.len() < FRONT_ROUNDS_MAX {
            self.read_index.of_fronts.insert(round, answers);
        }
        let held_ahead = held.map(|index| index.saturating_sub(self.applied.index) as usize);
        is_confirmed.then_some(ConfirmedRound { round, held_ahead })
    }

    fn hear_for_own_round(&mut self, lane: &mut Context, from: ReplicaId, round: u64) {
        let ReadIndex { open, followers, .. } = &mut self.read_index;
        let Some(follower) = followers.iter_mut().find(|it| it.id == from) else { return };
        while follower.unanswered.pop_front_if(|it| it.0 <= round).is_some() {}
        if open.binary_search(&round).is_ok() {
            follower.answered = round;
            self.count_confirmations(round);
        }
        if !self.read_index.open.is_empty() {
            self.ask_for_confirmation(lane, false);
        }
    }

    /// As for entries, a voter stops counting when its drop is proposed.
    fn is_majority_with_us(&self, has_answered: impl Fn(ReplicaId) -> bool) -> bool {
        let counts =
            |&it: &ReplicaId| it == self.id || self.dropping != Some(it) && has_answered(it);
        self.is_quorum(self.electorate().filter(counts).count())
    }

    fn count_confirmations(&mut self, round: u64) {
        let followers = &self.read_index.followers;
        let has_answered =
            |voter| followers.iter().any(|it| it.id == voter && it.answered >= round);
        if self.is_majority_with_us(has_answered) {
            self.read_index.confirmed = round;
            while self.read_index.open.pop_front_if(|open| *open <= round).is_some() {}
        }
    }
}
