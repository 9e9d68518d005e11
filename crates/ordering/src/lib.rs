//! Ordering by time: whether a lane's clock may be used, which stamps it may give, and when a reply
//! may leave. [`TimeOrder`] holds all of that. It knows nothing of logs or money.

mod exclusion;
mod gate;
mod haste;
mod joining;
mod leap;
mod newcomers;
mod past;
mod silence;
mod support;
mod third_clock;

use meridian_links::Peers;
use meridian_model::{Endpoint, GroupId};
use meridian_protocol::ports::{Reading, Safeguard};
use meridian_protocol::wire::{Answer, Header, Message, Sequence, Time};
use meridian_protocol::{Caller, Turn};
use meridian_time::{ClockRefusal, Interval, Monotonic, Timestamp};

use exclusion::Excluding;
use gate::Gate;
use joining::Joining;
use leap::Leap;
use past::Past;
use third_clock::ThirdClockRule;

/// A lane's clock, judged against what other machines have said of theirs.
pub struct TimeOrder {
    /// This turn's reading, widened to the lines that other clocks may be on. It is replaced at
    /// every turn, so no verdict outlives a wait.
    pub clock: Result<Interval, ClockRefusal>,
    /// Its upper end before it was widened.
    pub true_latest: Timestamp,
    may_witness: bool,
    pub clock_well_at: Monotonic,
    haste_after: Monotonic,
    pub gate: Gate,
    pub past: Past,
    pub joining: Joining,
    pub leap: Leap,
    excluding: Excluding,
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
            may_witness: false,
            clock_well_at: Monotonic::ZERO,
            haste_after: Monotonic::ZERO,
            gate: Gate::default(),
            past: Past::default(),
            joining: Joining::default(),
            leap: Leap::default(),
            excluding: Excluding::default(),
            is_behind: false,
            has_other_machines: true,
            last_told_time: None,
            third_clock: ThirdClockRule::default(),
        }
    }
}

impl TimeOrder {
    /// Judges this turn's reading, and so sets [`Self::clock`].
    pub fn begin_turn(&mut self, turn: &mut Turn, peers: &Peers, mut reading: Reading) {
        if let Ok(own) = &mut reading.interval {
            assert!(own.error_bound() <= meridian_time::ERROR_BOUND_MAX, "P4: {own:?}");
            self.true_latest = own.latest;
            *own = own.hull(reading.cover.unwrap_or(*own));
        }
        self.third_clock.watch(reading);
        self.past.watch(reading, peers.links.next_sequence());
        (self.clock, self.may_witness) = (reading.interval, reading.may_witness);
        if self.keeps_floor(turn) {
            self.clock = self.past.judge(reading.interval, turn.now);
        }
        self.watch_run(turn, reading);
        if !self.has_other_machines && self.second_reading(turn).is_some() {
            self.past.end_wait();
        }
        let is_behind = reading.interval.is_ok_and(|own| own.latest < self.past.proved());
        turn.counters.clock_behind += u64::from(is_behind && !self.is_behind);
        self.is_behind = is_behind;
        if self.clock.is_ok() {
            self.clock_well_at = turn.now;
        }
    }

    /// What this turn's frames say of the time.
    pub fn time_to_tell(&self, turn: &Turn) -> Time {
        Time {
            earliest: self.passed_reading(turn).map_or(Timestamp::ZERO, |own| own.earliest),
            proved: self.past.proved(),
        }
    }

    #[inline]
    pub fn needs_second_clock(&self, turn: &Turn) -> bool {
        self.has_other_machines && turn.keeps(Safeguard::SecondClock)
    }

    /// Takes what a frame says of the time. Its reading counts if it is another machine's.
    #[inline]
    pub fn hear_time(&mut self, turn: &Turn, peers: &Peers, from: Endpoint, header: &Header) {
        let Time { earliest, proved } = header.time;
        self.past.raise(proved);
        self.note_proof_from(turn, peers, from.node, header.heard);
        self.excluding.silence.note_frame(from.node, turn.now);
        let has_reading = earliest != Timestamp::ZERO;
        let Some(machine) = turn.other_machine(from.node).filter(|_| has_reading) else { return };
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
            self.gate.hear(heard, earliest);
        }
        if self.leap.size.is_none() {
            self.past.hear(machine, heard, earliest);
        }
    }

    /// Rule 2 for a request that arrived before frame `since` left: all below this has truly passed.
    #[inline]
    pub fn frontier(&self, turn: &Turn, since: Sequence) -> Timestamp {
        match self.clock {
            Ok(own) if self.needs_second_clock(turn) => {
                (own.earliest - self.clock_doubt()).min(self.gate.second_earliest(since))
            }
            Ok(own) => own.earliest,
            Err(_) => Timestamp::ZERO,
        }
    }

    /// Without sound proofs there can be no floor.
    #[inline]
    fn keeps_floor(&self, turn: &Turn) -> bool {
        let needed = [Safeguard::Floor, Safeguard::FreshReading, Safeguard::SecondClock];
        needed.into_iter().all(|it| turn.keeps(it))
    }

    /// Whether an answer may already have been given from above this stamp. Proofs move on while a
    /// witness's reading travels, so it is enough if our clock is above those now.
    #[inline]
    pub fn is_used_time(&self, turn: &Turn, stamp: Timestamp, own: Interval) -> bool {
        let is_low = stamp < self.past.high_water() || stamp.max(own.latest) < self.past.proved();
        is_low && self.keeps_floor(turn)
    }

    /// Our reading, if it may be another machine's second clock for what has passed.
    #[inline]
    fn passed_reading(&self, turn: &Turn) -> Option<Interval> {
        self.clock.ok().filter(|&own| self.may_witness && !self.is_used_time(turn, own.latest, own))
    }

    /// Our reading, if it may be the second clock of another machine's stamp.
    #[inline]
    pub fn second_reading(&self, turn: &Turn) -> Option<Interval> {
        self.passed_reading(turn).filter(|&own| self.is_remembered(turn, own))
    }

    /// A time that may go into a log without a witness. See `past`.
    #[inline]
    pub fn proved_past(&self, turn: &Turn) -> Timestamp {
        let proved =
            if self.needs_second_clock(turn) { self.past.proved() } else { Timestamp::MAX };
        self.clock.map_or(Timestamp::ZERO, |own| own.earliest.min(proved))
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
        // A strong read from below this is made again.
        let after = after.max(self.past.least_stamp());
        peers.send_with(caller.front, || Message::Answer {
            group,
            call: caller.call,
            after,
            answer,
        });
    }
}
