//! Rule 1: a stamp is at least the `latest` of two machines, each read after the request arrived.
//!
//! A paused VM can wake with its clock behind and no way to tell, so one clock is not enough. One
//! round of asking serves every request that arrived before it. Rounds overlap, and a slow witness
//! is hedged by asking the next. The same question gets the gate its second `earliest`.

use std::collections::VecDeque;

use meridian_model::{Endpoint, NodeId};
use meridian_time::{Interval, Monotonic, Span, Timestamp};
use rand::Rng;

use crate::lane::Lane;
use crate::ports::{Effect, Safeguard};
use crate::wire::{CallId, Message};

const NEAR_WITNESSES: usize = 4;
/// Asked only when the near ones fail: a stamp from afar is slow, but better than none.
const FAR_WITNESSES: usize = 2;
const HEDGE_MIN: Span = Span::from_millis(3);
const HEDGE_MAX: Span = Span::from_millis(25);
/// Keeps the gate from spinning on a witness whose interval is wider than ours.
const PING_GAP: Span = Span::from_micros(200);
/// How long one machine's contradiction waits for a second's.
const CONTRADICTION_MEMORY: Span = Span::from_millis(500);

pub struct Witnesses {
    /// Nearest first. Empty if the whole cluster is one machine, which then has one clock.
    candidates: Vec<Endpoint>,
    favourite: usize,
    hedges: usize,
    /// Starts at random, so that an answer to an earlier boot fits no round of this one.
    first_round: u64,
    round: u64,
    /// Each call, with the first round that began after it arrived.
    waiting: VecDeque<(u64, CallId)>,
    asked_at: Monotonic,
    /// Since the last answer or hedge, if a round is unanswered.
    waiting_since: Option<Monotonic>,
    round_trip: Span,
    contradicted_by: Option<(u32, Monotonic)>,
}

impl Witnesses {
    pub fn new(lane: &mut Lane) -> Self {
        let round = lane.rng.random::<u64>() >> 1;
        let mut witnesses = Self {
            candidates: vec![],
            favourite: 0,
            hedges: 0,
            first_round: round,
            round,
            waiting: VecDeque::new(),
            asked_at: Monotonic::ZERO,
            waiting_since: None,
            round_trip: Span::ZERO,
            contradicted_by: None,
        };
        witnesses.choose(lane);
        witnesses
    }

    /// Takes the nodes that follow this one in the ring, so that each is asked by as many as it asks.
    pub fn choose(&mut self, lane: &Lane) {
        let (nodes, me) = (&lane.config.topology.nodes, lane.config.me);
        let ring = (1..nodes.len()).map(|step| (usize::from(me.node) + step) % nodes.len());
        let others = ring.filter(|&node| lane.is_other_machine(node as NodeId));
        let (active, retired): (Vec<_>, Vec<_>) = others.partition(|&node| !nodes[node].retired);
        let home = nodes[usize::from(me.node)].region;
        let near = active.iter().filter(|&&node| nodes[node].region == home).take(NEAR_WITNESSES);
        let far = active.iter().filter(|&&node| nodes[node].region != home).take(FAR_WITNESSES);
        let endpoint =
            |&node: &usize| Endpoint { node: node as NodeId, lane: me.lane % nodes[node].lanes };
        let chosen = near
            .chain(far)
            .chain(&retired)
            .take(active.len().clamp(2, NEAR_WITNESSES + FAR_WITNESSES));
        self.candidates = chosen.map(endpoint).collect();
        self.favourite = 0;
    }

    pub fn are_needed(&self, lane: &Lane) -> bool {
        !self.candidates.is_empty() && lane.keeps(Safeguard::SecondClock)
    }

    pub fn enqueue(&mut self, call: CallId) {
        self.waiting.push_back((self.round + 1, call));
    }

    pub fn retain(&mut self, mut keep: impl FnMut(CallId) -> bool) {
        self.waiting.retain(|&(_, call)| keep(call));
    }

    /// Starts a round if one is due. Returns when to be called again at the latest.
    pub fn ask(&mut self, lane: &mut Lane, own: Interval, gate_needs_reading: bool) -> Span {
        if self.waiting.is_empty() && !gate_needs_reading {
            self.waiting_since = None;
            return Span::MAX;
        }
        let patience = (self.round_trip * 3).clamp(HEDGE_MIN, HEDGE_MAX) + lane.links.lags.usual();
        let new_calls = self.waiting.back().is_some_and(|&(round, _)| round > self.round);
        match self.waiting_since {
            Some(since) if lane.now - since >= patience => {
                lane.counters.witness_hedges += 1;
                self.hedges += 1;
                self.waiting_since = None;
                self.start_round(lane, own, (self.favourite + self.hedges) % self.candidates.len());
            }
            _ if new_calls => self.start_round(lane, own, self.favourite),
            None if lane.now - self.asked_at < PING_GAP => {
                return self.asked_at + PING_GAP - lane.now;
            }
            None => {
                lane.counters.gate_pings += 1;
                self.start_round(lane, own, self.favourite);
            }
            Some(_) => {}
        }
        *self.waiting_since.get_or_insert(lane.now) + patience - lane.now
    }

    fn start_round(&mut self, lane: &mut Lane, own: Interval, witness: usize) {
        self.round += 1;
        self.asked_at = lane.now;
        lane.counters.witness_rounds += 1;
        lane.send(self.candidates[witness], Message::Witness { round: self.round, asker: own });
    }

    /// The stamp for the calls of `round` and before, if the reading is good. `asked` is our own
    /// interval from when we asked, so true time at the witness lay between that and the present.
    pub fn hear(
        &mut self,
        lane: &mut Lane,
        from: Endpoint,
        round: u64,
        asked: Interval,
        theirs: Interval,
    ) -> Option<Timestamp> {
        let own = lane.clock.ok()?;
        let witness = self.candidates.iter().position(|&candidate| candidate == from)?;
        if round <= self.first_round || round > self.round {
            return None;
        }
        if theirs.earliest > own.latest || theirs.latest < asked.earliest {
            self.contradict(lane, from.node);
            return None;
        }
        if self.waiting.front().is_some_and(|&(first, _)| first <= round) || round == self.round {
            if let Some(since) = self.waiting_since.filter(|_| self.hedges == 0) {
                let (old, new) = (self.round_trip.as_nanos(), (lane.now - since).as_nanos());
                self.round_trip = Span::from_nanos(old + (new - old) / 8);
            }
            // One that is catching up may win a race, and then stall for its next long turn.
            let fitness = |witness: usize| lane.links.fitness(self.candidates[witness], lane.now).0;
            if fitness(witness) >= fitness(self.favourite) {
                self.favourite = witness;
            }
            self.hedges = 0;
            self.waiting_since = (round < self.round).then_some(lane.now);
        }
        Some(asked.latest.max(theirs.latest))
    }

    /// One that is a few places behind the next.
    pub fn soon_stamped(&self) -> Option<CallId> {
        self.waiting.get(3).map(|&(_, call)| call)
    }

    pub fn next_stamped(&mut self, round: u64) -> Option<CallId> {
        self.waiting.pop_front_if(|(first, _)| *first <= round).map(|(_, call)| call)
    }

    /// One machine that disagrees with us may be the wrong one. Two cannot both be.
    fn contradict(&mut self, lane: &mut Lane, node: NodeId) {
        lane.counters.contradictions += 1;
        let machine = lane.config.topology.nodes[usize::from(node)].machine;
        let earlier = self.contradicted_by.replace((machine, lane.now));
        if earlier
            .is_some_and(|(other, at)| other != machine && lane.now - at < CONTRADICTION_MEMORY)
        {
            self.contradicted_by = None;
            lane.counters.resyncs += 1;
            lane.effects.push(Effect::Resync);
        }
    }
}
