//! Rule 1: a stamp is at least the `latest` of two machines, each read after the request arrived.
//!
//! A paused VM can wake with its clock behind and no way to tell, so one clock is not enough. One
//! round of asking serves every request that arrived before it. Rounds overlap, and a slow witness
//! is hedged by asking the next. The same question gets the gate its second `earliest`.
//!
//! A transfer may [need a third clock](meridian_ordering::TimeOrder::needs_third_clock). The same round then goes to a second witness too.
//! If no near one serves, the masters are asked to check our clock, and whichever comes first will do.

use std::collections::VecDeque;

use meridian_model::{Endpoint, NodeId};
use meridian_protocol::ports::Effect;
use meridian_protocol::timing;
use meridian_protocol::wire::{CallId, Fitness, Message};
use meridian_time::{Interval, Monotonic, Span};
use rand::Rng;

use super::candidates::Candidates;
use super::lead::Stamp;
use crate::lane::Lane;

const HEDGE_MIN: Span = Span::from_millis(3);
const HEDGE_MAX: Span = Span::from_millis(25);
/// Keeps the gate from spinning on a witness whose interval is wider than ours.
const PING_GAP: Span = Span::from_micros(200);
/// Nothing wakes a lane when its masters have answered. It looks after this, and then ever less often.
const CHECK_GAP: Span = Span::from_micros(200);
/// How long one machine's contradiction waits for a second's.
const CONTRADICTION_MEMORY: Span = Span::from_millis(500);
/// How many questions are remembered from before one that has been answered, and in all.
const QUESTIONS_BEHIND: usize = 256;
const QUESTIONS_MAX: usize = 1 << 16;

/// A transfer that has two clocks of three.
struct AwaitingThirdClock {
    /// The first that began after it arrived.
    round: u64,
    call: CallId,
    /// Of its first witness.
    machine: Option<u32>,
    stamp: Stamp,
    /// When that answered, by the lane's time and by the counter.
    since: Monotonic,
    counter: Monotonic,
}

pub struct Witnesses {
    candidates: Candidates,
    favourite: Endpoint,
    /// Whether another has been asked since the last answer.
    has_hedged: bool,
    /// Starts at random, so that an answer to an earlier boot fits no round of this one.
    /// It moves on when our clock is corrected, since what we asked before that proves nothing.
    first_round: u64,
    corrections: u64,
    round: u64,
    /// Our own stamp at each of the last rounds. A machine that is restored from a snapshot
    /// numbers its rounds again, but does not begin them in the same nanoseconds.
    questions: VecDeque<Stamp>,
    /// Each call, with the first round that began after it arrived.
    waiting: VecDeque<(u64, CallId)>,
    awaiting_third_clock: VecDeque<AwaitingThirdClock>,
    /// The last that was a third clock. Without a near one, all the usual witnesses are asked.
    last_third_clock: Option<Endpoint>,
    /// The last round that a transfer needs it in.
    third_wanted_in: u64,
    seek_third_at: Monotonic,
    /// Whether the last transfer had its third clock from a near witness.
    was_third_near: bool,
    /// Whether a transfer has got its second clock since the masters were last hurried.
    lacks_check: bool,
    last_question: Option<Interval>,
    /// The last round that any witness has answered.
    answered: u64,
    asked_at: Monotonic,
    ping_after: Monotonic,
    /// Since the last answer or hedge, if a round is unanswered.
    waiting_since: Option<Monotonic>,
    /// The first question since the last answer that agreed with our clock, however late.
    unanswered_since: Option<Monotonic>,
    round_trip: Span,
    contradicted_by: Option<(u32, Monotonic)>,
}

impl Witnesses {
    pub fn new(lane: &mut Lane) -> Self {
        let round = lane.turn.rng.random::<u64>() >> 1;
        let mut witnesses = Self {
            candidates: Candidates::new(&lane.turn.config.topology, lane.turn.config.me),
            favourite: lane.turn.config.me,
            has_hedged: false,
            first_round: round,
            corrections: 0,
            round,
            questions: VecDeque::new(),
            waiting: VecDeque::new(),
            awaiting_third_clock: VecDeque::new(),
            last_third_clock: None,
            third_wanted_in: 0,
            seek_third_at: Monotonic::ZERO,
            was_third_near: true,
            lacks_check: false,
            last_question: None,
            answered: 0,
            asked_at: Monotonic::ZERO,
            ping_after: Monotonic::ZERO,
            waiting_since: None,
            unanswered_since: None,
            round_trip: Span::ZERO,
            contradicted_by: None,
        };
        witnesses.choose(lane);
        witnesses
    }

    pub fn choose(&mut self, lane: &mut Lane) {
        self.candidates = Candidates::new(&lane.turn.config.topology, lane.turn.config.me);
        self.favourite = self.candidates.first().unwrap_or(lane.turn.config.me);
        lane.order.has_other_machines = self.candidates.first().is_some();
        lane.order.count_machines(&lane.turn);
    }

    /// A lane with no replica hears nothing while it is idle, and so would prove no time past.
    pub fn keep_in_touch(&mut self, lane: &mut Lane) {
        self.leave_sick_favourite(lane);
        let age = lane.order.age_of_proof();
        // A question does as well as a ping, and a lane that is short of CPU has enough of those out.
        let is_due = lane.turn.now >= self.ping_after.max(self.asked_at + timing::PROOF);
        if age < timing::PROOF || !is_due || !lane.order.needs_second_clock(&lane.turn) {
            return;
        }
        self.ping_after = lane.turn.now + timing::PROOF;
        lane.peers.send(self.favourite, Message::Ping);
        if age > timing::PROOF * 2 {
            let mut others = (0..2).map(|_| self.candidates.next(self.favourite, false, None));
            if let Some(other) = others.find(|&it| it != self.favourite) {
                lane.peers.send(other, Message::Ping);
            }
        }
    }

    /// Only for a near one that is known to be there. The others are pinged, to find that out.
    fn leave_sick_favourite(&mut self, lane: &mut Lane) {
        if !lane.peers.is_sick(&lane.turn, self.favourite.node) {
            return;
        }
        for &other in self.candidates.usual() {
            if !lane.turn.is_in_our_region(other.node) || lane.peers.is_sick(&lane.turn, other.node)
            {
                continue;
            } else if lane.peers.links.fitness(other, lane.turn.now).0 == Fitness::Fit {
                self.favourite = other;
                return;
            }
            lane.peers.send(other, Message::Ping);
        }
    }

    /// Whether the next to be asked is in another region.
    #[inline]
    pub fn is_far(&self, lane: &Lane) -> bool {
        !lane.turn.is_in_our_region(self.favourite.node)
    }

    pub fn enqueue(&mut self, call: CallId) {
        self.waiting.push_back((self.round + 1, call));
    }

    pub fn enqueue_transfer(&mut self, lane: &Lane, call: CallId) {
        if lane.order.needs_third_clock(&lane.turn) {
            self.third_wanted_in = self.round + 1;
        }
        self.enqueue(call);
    }

    /// For a transfer that `from` has witnessed in that round.
    pub fn await_third(
        &mut self,
        lane: &Lane,
        from: Endpoint,
        (round, call): (u64, CallId),
        stamp: Stamp,
    ) {
        let machine = lane.turn.other_machine(from.node);
        self.lacks_check = true;
        self.awaiting_third_clock.push_back(AwaitingThirdClock {
            round,
            call,
            machine,
            stamp,
            since: lane.turn.now,
            counter: lane.turn.counter(),
        });
    }

    /// The transfers for which this answer is the last that they need, each with its stamp.
    pub fn take_third(
        &mut self,
        lane: &mut Lane,
        from: Endpoint,
        round: u64,
        stamp: Stamp,
    ) -> Vec<(CallId, Stamp)> {
        let (machine, mut done) = (lane.turn.other_machine(from.node), vec![]);
        self.awaiting_third_clock.retain(|it| {
            let is_third = it.round <= round && it.machine != machine;
            if is_third && from != self.favourite {
                self.last_third_clock = Some(from);
            }
            if is_third {
                self.was_third_near = lane.turn.is_in_our_region(from.node);
            }
            done.extend(is_third.then_some((it.call, it.stamp.max(stamp))));
            !is_third
        });
        done
    }

    /// The next transfer for which the masters have taken the place of a third clock, with its stamp so far.
    #[inline]
    pub fn take_checked(&mut self, lane: &Lane) -> Option<(CallId, Stamp)> {
        let checked = self
            .awaiting_third_clock
            .pop_front_if(|it| lane.order.third_clock.is_checked_after(it.counter))?;
        self.was_third_near = false;
        Some((checked.call, checked.stamp))
    }

    /// Puts the last question to more witnesses if the third clock is slow. Returns when to be called again.
    #[inline]
    pub fn seek_third(&mut self, lane: &mut Lane) -> Span {
        let Some(oldest) = self.awaiting_third_clock.front() else { return Span::MAX };
        let due = oldest.since + self.patience(lane);
        if lane.turn.now >= self.seek_third_at.max(due) {
            self.seek_third_at = lane.turn.now + timing::TICK;
            let first = oldest.machine;
            let widely =
                lane.turn.now - oldest.since > timing::SILENCE + lane.peers.links.lags.usual() * 2;
            let rare = widely.then(|| self.candidates.next_of_the_rest()).flatten();
            for &other in self.candidates.usual().iter().chain(&rare) {
                if lane.turn.other_machine(other.node) != first {
                    self.ask_again(lane, other);
                }
            }
        }
        let wait = self.seek_third_at.max(due) - lane.turn.now;
        let is_near = lane.order.third_clock.has_two_near() && self.was_third_near;
        if is_near { wait } else { wait.min(self.hurry_masters(lane)) }
    }

    /// Returns when to look for their answers.
    fn hurry_masters(&mut self, lane: &mut Lane) -> Span {
        let Some(newest) = self.awaiting_third_clock.back() else { return Span::MAX };
        if std::mem::take(&mut self.lacks_check) {
            lane.turn.effects.push(Effect::CheckClock);
        }
        CHECK_GAP.max(Span::from_nanos((lane.turn.now - newest.since).as_nanos() / 2))
    }

    fn ask_again(&self, lane: &mut Lane, witness: Endpoint) {
        if let Some(asker) = self.last_question {
            let is_cut_off = lane.order.is_cut_off;
            lane.peers.send(witness, Message::Witness { round: self.round, asker, is_cut_off });
        }
    }

    fn patience(&self, lane: &Lane) -> Span {
        (self.round_trip * 3).clamp(HEDGE_MIN, HEDGE_MAX) + lane.peers.links.lags.usual()
    }

    pub fn retain(&mut self, mut keep: impl FnMut(CallId) -> bool) {
        self.waiting.retain(|&(_, call)| keep(call));
        self.awaiting_third_clock.retain(|it| keep(it.call));
    }

    /// Starts a round if one is due. Returns when to be called again at the latest.
    pub fn ask(&mut self, lane: &mut Lane, own: Interval, gate_needs_reading: bool) -> Span {
        if self.waiting.is_empty() && !gate_needs_reading {
            self.waiting_since = None;
            return Span::MAX;
        }
        let patience = self.patience(lane);
        let new_calls = self.waiting.back().is_some_and(|&(round, _)| round > self.round);
        match self.waiting_since {
            Some(since) if lane.turn.now - since >= patience => {
                lane.turn.counters.witness_hedges += 1;
                (self.has_hedged, self.waiting_since) = (true, None);
                let silence = lane.turn.now - self.unanswered_since.unwrap_or(lane.turn.now);
                let widely = silence > timing::SILENCE + lane.peers.links.lags.usual() * 2;
                let next = self.candidates.next(self.favourite, widely, lane.order.last_told_time);
                self.start_round(lane, own, next);
            }
            _ if new_calls => self.start_round(lane, own, self.favourite),
            None if lane.turn.now - self.asked_at < PING_GAP => {
                return self.asked_at + PING_GAP - lane.turn.now;
            }
            None => {
                lane.turn.counters.gate_pings += 1;
                self.start_round(lane, own, self.favourite);
            }
            Some(_) => {}
        }
        *self.waiting_since.get_or_insert(lane.turn.now) + patience - lane.turn.now
    }

    /// A clock that is far ahead when it asks and when it hears may have been right in between,
    /// while its witness was ahead alike.
    fn drop_rounds_if_corrected(&mut self, lane: &Lane) {
        if self.corrections != lane.order.proved.corrections() {
            (self.corrections, self.first_round) = (lane.order.proved.corrections(), self.round);
        }
    }

    fn start_round(&mut self, lane: &mut Lane, own: Interval, witness: Endpoint) {
        self.drop_rounds_if_corrected(lane);
        self.round += 1;
        if self.questions.len() == QUESTIONS_MAX {
            self.questions.pop_front();
        }
        self.questions.push_back(Stamp::by(lane, own.latest));
        self.asked_at = lane.turn.now;
        self.unanswered_since.get_or_insert(lane.turn.now);
        lane.turn.counters.witness_rounds += 1;
        let is_cut_off = lane.order.is_cut_off;
        lane.peers.send(witness, Message::Witness { round: self.round, asker: own, is_cut_off });
        self.last_question = Some(own);
        // The masters are nearer than any second witness then, which is left to `seek_third`.
        let is_last_near =
            !lane.order.third_clock.has_two_near() && lane.turn.is_in_our_region(witness.node);
        // Not with each hedge too, which would flood a witness that is merely slow.
        if self.third_wanted_in == self.round && !is_last_near {
            let machine = lane.turn.other_machine(witness.node);
            // One that is sick has too much to do already, and is left to `seek_third`.
            // So is the one near machine, which has been too slow if the witness is far.
            let suits = |lane: &Lane, it: Endpoint| {
                lane.turn.other_machine(it.node) != machine
                    && !lane.peers.is_sick(&lane.turn, it.node)
                    && (lane.order.third_clock.has_two_near()
                        || !lane.turn.is_in_our_region(it.node))
            };
            let last_third_clock = self
                .last_third_clock
                .filter(|&it| suits(lane, it) && lane.turn.is_in_our_region(it.node));
            for &other in if last_third_clock.is_some() {
                last_third_clock.as_slice()
            } else {
                self.candidates.usual()
            } {
                if suits(lane, other) {
                    self.ask_again(lane, other);
                }
            }
        }
    }

    /// The stamp for the calls of `round` and before, if the reading is good. `asked` is our own
    /// interval from when we asked, so true time at the witness lay between that and the present.
    pub fn hear(
        &mut self,
        lane: &mut Lane,
        from: Endpoint,
        round: u64,
        asked: Interval,
        (theirs, lead): (Interval, Span),
    ) -> Option<Stamp> {
        let own = lane.order.clock.ok()?;
        self.drop_rounds_if_corrected(lane);
        if round <= self.first_round || round > self.round || !lane.turn.is_other_machine(from.node)
        {
            return None;
        }
        let place =
            self.questions.len().checked_sub(usize::try_from(self.round - round).ok()? + 1)?;
        if self.questions[place].at != asked.latest {
            return None;
        }
        if theirs.earliest > own.latest || theirs.latest < asked.earliest {
            self.contradict(lane, from.node);
            return None;
        }
        self.unanswered_since = None;
        // Its calls have failed by now, unless both clocks have leapt ahead, one after the other.
        if theirs.earliest - asked.latest
            > timing::STAMP_DEADLINE + lane.peers.links.lags.usual() * 2
        {
            return None;
        }
        let stamp = self.questions[place].max(Stamp { at: theirs.latest, lead });
        // Proofs move on while a reading travels, so it is enough if our clock is above those now.
        if lane.order.is_below_floor(&lane.turn, stamp.at.max(own.latest)) {
            return None;
        }
        let needed = self
            .awaiting_third_clock
            .front()
            .map_or(0, |it| round.saturating_sub(it.round) as usize);
        self.questions.drain(..place.saturating_sub(QUESTIONS_BEHIND.max(needed)));
        // The third clock's answer to the same round says nothing of which witness is best.
        let is_second = round <= self.answered && lane.order.needs_third_clock(&lane.turn);
        self.answered = self.answered.max(round);
        if self.waiting.front().is_some_and(|&(first, _)| first <= round)
            || round == self.round && !is_second
        {
            if let Some(since) = self.waiting_since.filter(|_| !self.has_hedged) {
                let (old, new) = (self.round_trip.as_nanos(), (lane.turn.now - since).as_nanos());
                self.round_trip = Span::from_nanos(old + (new - old) / 8);
            }
            // One that is catching up may win a race, and then stall for its next long turn.
            let fitness = |witness| lane.peers.links.fitness(witness, lane.turn.now).0;
            let is_worse = lane.peers.is_sick(&lane.turn, from.node)
                && lane.turn.is_in_our_region(self.favourite.node)
                && fitness(self.favourite) == Fitness::Fit;
            if fitness(from) >= fitness(self.favourite) && !is_worse {
                if self.last_third_clock == Some(from) && self.favourite != from && !self.has_hedged
                {
                    self.last_third_clock = Some(self.favourite);
                }
                self.favourite = from;
            }
            if lane.turn.is_in_our_region(from.node) {
                self.candidates.start_over();
            }
            // Its region hears fewer others than ours does, so another's may wait less.
            if lead > Span::ZERO && lane.order.lead == Span::ZERO && from == self.favourite {
                self.favourite = self.candidates.next(from, false, None);
            }
            self.has_hedged = false;
            self.waiting_since = (round < self.round).then_some(lane.turn.now);
        }
        Some(stamp)
    }

    /// One that is a few places behind the next.
    pub fn soon_stamped(&self) -> Option<CallId> {
        self.waiting.get(3).map(|&(_, call)| call)
    }

    pub fn next_stamped(&mut self, round: u64) -> Option<(u64, CallId)> {
        self.waiting.pop_front_if(|(first, _)| *first <= round)
    }

    /// One machine that disagrees with us may be the wrong one. Two cannot both be.
    fn contradict(&mut self, lane: &mut Lane, node: NodeId) {
        lane.turn.counters.contradictions += 1;
        let machine = lane.turn.config.topology.nodes[usize::from(node)].machine;
        let earlier = self.contradicted_by.replace((machine, lane.turn.now));
        if earlier.is_some_and(|(other, at)| {
            other != machine && lane.turn.now - at < CONTRADICTION_MEMORY
        }) {
            self.contradicted_by = None;
            lane.turn.counters.resyncs += 1;
            lane.turn.effects.push(Effect::Resync);
        }
    }
}
