//! Ordering by time: whether a lane's clock may be used, which stamps it may give, and when a reply
//! may leave. [`TimeOrder`] holds all of that. It knows nothing of logs or money.
//!
//! It rests on one property of the clock: no right clock's cover ends below where another's began earlier.
//! That holds from a clock's first reading, so a lane that has just started waits for nobody. Between regions it
//! holds once the earlier cover is lowered by its *lag*, which the masters measure.

mod gate;
mod haste;
mod leap;
mod proved;
mod setback;
mod third_clock;

use meridian_links::Peers;
use meridian_model::{Endpoint, GroupId, Request};
use meridian_protocol::ports::{Reading, Safeguard};
use meridian_protocol::wire::{Answer, CompactSpan, Header, Message, Sequence, Time};
use meridian_protocol::{Caller, Turn, timing};
use meridian_time::{ClockRefusal, Interval, Monotonic, Regions, Span, Timestamp};

use gate::Gate;
pub use gate::Scope;
use leap::Leap;
use proved::Proved;
use third_clock::ThirdClockRule;

/// It outlasts every request, so none that was under way is confirmed by a region that is cut off.
const CUT_OFF_LAG: Span = Span::from_secs(8);
const _: () = assert!(timing::REQUEST_DEADLINE.as_nanos() < CUT_OFF_LAG.as_nanos());

/// A lane's clock, judged against what other machines have said of theirs.
pub struct TimeOrder {
    /// This turn's reading, widened to its cover. It is replaced at every turn, so no verdict outlives a wait.
    pub clock: Result<Interval, ClockRefusal>,
    /// Its upper end before it was widened.
    pub true_latest: Timestamp,
    pub clock_well_at: Monotonic,
    haste_after: Monotonic,
    pub gate: Gate,
    /// What a leased read or `Now` waits for. That is all regions while their sources are in doubt.
    pub local_scope: Scope,
    /// Whether our masters know too little of the other regions. Only reads of the past are then served.
    pub is_cut_off: bool,
    /// How far above our clock another region may have confirmed a transfer. A request for the present first waits that out.
    pub lead: Span,
    pub proved: Proved,
    leap: Leap,
    /// Whether the last reading was below the time that is proved past.
    is_behind: bool,
    /// False if the whole cluster is one machine, which then has one clock.
    pub has_other_machines: bool,
    /// The last lane on another machine whose frame had a reading.
    pub last_told_time: Option<Endpoint>,
    pub third_clock: ThirdClockRule,
}

impl Default for TimeOrder {
    fn default() -> Self {
        Self {
            clock: Err(ClockRefusal::Unsynchronised),
            true_latest: Timestamp::ZERO,
            clock_well_at: Monotonic::ZERO,
            haste_after: Monotonic::ZERO,
            gate: Gate::default(),
            local_scope: Scope::OwnRegion,
            is_cut_off: false,
            lead: Span::ZERO,
            proved: Proved::default(),
            leap: Leap::default(),
            is_behind: false,
            has_other_machines: true,
            last_told_time: None,
            third_clock: ThirdClockRule::default(),
        }
    }
}

impl TimeOrder {
    /// Judges this turn's reading, and so sets [`Self::clock`].
    pub fn begin_turn(&mut self, turn: &mut Turn, peers: &Peers, reading: Reading) {
        self.clock = reading.interval.and_then(|own| {
            assert!(own.error_bound() <= meridian_time::ERROR_BOUND_MAX, "P4: {own:?}");
            if !turn.config.limits.is_for_tests {
                self.leap.judge(own, reading.counter, self.proved.time())?;
            }
            self.true_latest = own.latest;
            self.is_cut_off = reading.regions == Regions::CutOff;
            self.lead = reading.regions.lead();
            (self.gate.lag, self.local_scope) = match reading.regions {
                Regions::One => (None, Scope::OwnRegion),
                Regions::CutOff => (Some(CUT_OFF_LAG), Scope::AllRegions),
                Regions::Several { lag, is_in_doubt: false, .. } => (Some(lag), Scope::OwnRegion),
                Regions::Several { lag, is_in_doubt: true, .. } => (Some(lag), Scope::AllRegions),
            };
            let cover = reading.cover.filter(|_| turn.keeps(Safeguard::Cover));
            match own.hull(cover.unwrap_or(own)) {
                cover if cover.width() <= timing::COVER_MAX => Ok(cover),
                cover => Err(ClockRefusal::TooUncertain { bound: cover.error_bound() }),
            }
        });
        self.third_clock.watch(reading);
        self.proved.watch(self.clock.ok(), reading.counter, peers.links.next_sequence());
        if !self.has_other_machines {
            self.proved.setback = None;
        }
        let is_behind = self.clock.is_ok_and(|own| own.latest < self.proved.time());
        turn.counters.clock_behind += u64::from(is_behind && !self.is_behind);
        self.is_behind = is_behind;
        if self.keeps_floor(turn) {
            self.clock = self.clock.and_then(|own| self.proved.judge(own, turn.now));
        }
        if self.clock.is_ok() {
            self.clock_well_at = turn.now;
        }
    }

    /// Our reading, if it may serve that request.
    #[inline]
    pub fn clock_for(&self, request: &Request) -> Result<Interval, ClockRefusal> {
        let is_unordered = self.is_cut_off && request.needs_order();
        if is_unordered { Err(ClockRefusal::Unsynchronised) } else { self.clock }
    }

    /// Whether a request for the present can be stamped by our clock as it is.
    #[inline]
    pub fn is_abreast(&self) -> bool {
        !self.is_cut_off && self.lead == Span::ZERO
    }

    pub fn tick(&mut self, turn: &Turn, peers: &mut Peers) {
        self.ask_the_unaware(turn, peers);
        self.ask_about_setback(turn, peers);
    }

    /// What this turn's frames say of the time.
    pub fn time_to_tell(&self, turn: &Turn) -> Time {
        Time {
            earliest: self.witness_reading(turn).map_or(Timestamp::ZERO, |own| own.earliest),
            lag: self.gate.lag.map_or(CompactSpan::ZERO, CompactSpan::at_least),
            proved: self.proved.time(),
            is_set_back: self.proved.setback.is_some(),
        }
    }

    #[inline]
    pub fn needs_second_clock(&self, turn: &Turn) -> bool {
        self.has_other_machines && turn.keeps(Safeguard::SecondClock)
    }

    /// Takes what a frame says of the time. Its reading counts if it is another machine's.
    #[inline]
    pub fn hear_time(&mut self, turn: &Turn, peers: &Peers, from: Endpoint, header: &Header) {
        let Time { earliest, lag, proved, .. } = header.time;
        let lag = Span::from(lag);
        // Another region may be ahead of ours, and its proofs would then stop our clock.
        let is_far = lag > Span::ZERO && !turn.is_in_our_region(from.node);
        self.proved.raise(if is_far { proved - lag } else { proved });
        if self.proved.setback.is_some() {
            self.hear_in_setback(turn, peers, from.node, header);
        }
        if earliest == Timestamp::ZERO || !turn.is_other_machine(from.node) {
            return;
        }
        self.last_told_time = Some(from);
        if let Ok(own) = self.clock {
            self.time_hop(turn, peers, from.node, earliest, own);
        }
        let heard = match turn.keeps(Safeguard::FreshReading) {
            true if peers.links.has_sent(header.heard) => header.heard,
            false if self.clock.is_ok_and(|own| earliest <= own.latest) => Sequence::MAX,
            _ => return,
        };
        if self.clock.is_ok() {
            self.gate.hear(heard, earliest, lag);
        }
        self.proved.hear(heard, earliest);
    }

    /// Rule 2 for a request that arrived before frame `since` left: all below this has truly passed.
    #[inline]
    pub fn frontier(&self, turn: &Turn, since: Sequence) -> Timestamp {
        self.frontier_for(Scope::AllRegions, turn, since)
    }

    #[inline]
    pub fn frontier_for(&self, scope: Scope, turn: &Turn, since: Sequence) -> Timestamp {
        let Ok(own) = self.clock else { return Timestamp::ZERO };
        let [own, second] = self.gate.passed(scope, own.earliest, since);
        if self.needs_second_clock(turn) { own.min(second) } else { own }
    }

    /// Without sound proofs there can be no floor.
    #[inline]
    fn keeps_floor(&self, turn: &Turn) -> bool {
        let needed = [Safeguard::Floor, Safeguard::FreshReading, Safeguard::SecondClock];
        needed.into_iter().all(|it| turn.keeps(it))
    }

    /// Whether our clock is below a time that may have been told.
    #[inline]
    pub fn is_below_floor(&self, turn: &Turn, latest: Timestamp) -> bool {
        latest < self.proved.floor() && self.keeps_floor(turn)
    }

    /// Our reading, if we may take a stamp from it.
    #[inline]
    pub fn second_reading(&self, turn: &Turn) -> Option<Interval> {
        self.clock.ok().filter(|own| !self.is_below_floor(turn, own.latest))
    }

    /// A time that may go into a log without a witness.
    #[inline]
    pub fn proved_past(&self, turn: &Turn) -> Timestamp {
        let proved =
            if self.needs_second_clock(turn) { self.proved.time() } else { Timestamp::MAX };
        self.clock.map_or(Timestamp::ZERO, |own| own.earliest.min(proved))
    }

    /// How long our clock has gone without a proof.
    pub fn age_of_proof(&self) -> Span {
        self.clock.map_or(Span::ZERO, |own| own.earliest - self.proved.time())
    }

    #[inline(always)]
    pub fn answer(
        &self,
        peers: &mut Peers,
        caller: Caller,
        group: GroupId,
        after: Timestamp,
        answer: Answer,
    ) {
        peers.send_with(caller.front, || Message::Answer {
            group,
            call: caller.call,
            after,
            answer,
        });
    }
}
