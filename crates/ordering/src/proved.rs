//! The highest time that two machines' clocks have both shown to be past. It is the one thing that a lane
//! keeps of the clocks from one request to the next, so it can hold a reply back but never lets one out.
//!
//! One wrong clock cannot raise it, so it may go into a log without a witness. `models/gate.pml` has the rule.
//!
//! It is also a floor. The masters' time never goes back, so a right clock is never below it, and order does not rest on it.
//! It is for masters that have lost their disks while their sources stepped back, and for the time of an earlier release.

use meridian_protocol::timing;
use meridian_protocol::wire::Sequence;
use meridian_time::{ClockRefusal, Interval, Monotonic, Span, Timestamp};

use crate::setback::Setback;

/// How far a right clock and its counter can part over this span.
fn drift(counted: Span) -> Span {
    Span::from_nanos(counted.as_nanos() / 1_000 + 1)
}

#[derive(Default)]
pub struct Proved {
    time: Timestamp,
    /// How far answers may have gone, if the clock has stayed below the proof.
    resumes_at: Timestamp,
    pub(super) setback: Option<Setback>,
    /// The last reading that had a time, and its counter.
    last: Option<(Interval, Monotonic)>,
    /// This turn's.
    own: Option<Interval>,
    /// The first frame whose answers count. Our clock has run steadily since it left.
    steady_since: Sequence,
    patience_ends: Monotonic,
    corrections: u64,
}

impl Proved {
    pub fn time(&self) -> Timestamp {
        self.time
    }

    #[inline]
    pub fn raise(&mut self, time: Timestamp) {
        self.time = self.time.max(time);
    }

    /// How often our clock has fallen back against its counter, or refused.
    pub fn corrections(&self) -> u64 {
        self.corrections
    }

    /// No stamp is taken while the clock is below this.
    #[inline]
    pub fn floor(&self) -> Timestamp {
        self.proved_floor().max(self.setback.as_ref().map_or(Timestamp::ZERO, |it| it.floor))
    }

    /// A clock that is below this is surely wrong.
    #[inline]
    pub(super) fn proved_floor(&self) -> Timestamp {
        self.time.max(self.resumes_at)
    }

    /// This turn's, also if it is below the floor.
    pub(super) fn reading(&self) -> Option<Interval> {
        self.own
    }

    /// Takes each turn's reading, and the number of the next frame.
    pub fn watch(&mut self, own: Option<Interval>, counter: Monotonic, next_frame: Sequence) {
        let (mut ran_on, mut is_steady) = (false, false);
        if let Some((own, (last, then))) = own.zip(self.last) {
            let moved = (counter - then).max(Span::ZERO);
            let has_fallen = own.latest < last.earliest + moved - drift(moved);
            if has_fallen {
                let earlier = self.setback.as_ref().map_or(Timestamp::ZERO, |it| it.floor);
                let floor = earlier.max(last.latest + moved + drift(moved));
                self.setback = Some(Setback::new(floor, next_frame));
            }
            self.setback.take_if(|it| own.latest >= it.floor);
            ran_on = self.own.is_some() && !has_fallen;
            is_steady = ran_on && own.earliest - last.latest <= timing::LEAP_MAX;
            if own.earliest > last.latest + moved + drift(moved) {
                // The masters have put the clock forward, so it was our counter that was behind.
                self.resumes_at = Timestamp::ZERO;
            }
        }
        self.corrections += u64::from(!ran_on);
        if !is_steady {
            self.steady_since = next_frame;
        }
        (self.own, self.last) = (own, own.map(|own| (own, counter)).or(self.last));
    }

    /// Turns a reading into a refusal if the clock has stayed below the proof. Until then it may just
    /// be the one wrong clock, which the masters will soon correct.
    pub fn judge(&mut self, own: Interval, now: Monotonic) -> Result<Interval, ClockRefusal> {
        if own.latest >= self.proved_floor() {
            self.patience_ends = now + timing::CLOCK_GRACE;
        }
        if now < self.patience_ends {
            return Ok(own);
        }
        if own.latest < self.time {
            self.resumes_at = self.time + timing::UNPROVED_MAX;
        }
        Err(ClockRefusal::Behind { by: self.proved_floor() - own.latest })
    }

    /// Another machine read `earliest` after our frame `heard` had left.
    ///
    /// A proof of a time that has not come would stop everyone. So it counts only if our own clock
    /// has run steadily meanwhile: two clocks must be wrong at the same moment, and not just in turn.
    #[inline]
    pub fn hear(&mut self, heard: Sequence, earliest: Timestamp) {
        if let Some(own) = self.own.filter(|_| heard >= self.steady_since) {
            self.raise(earliest.min(own.earliest));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads `time` when the counter reads `now`, both in milliseconds.
    fn serves(proved: &mut Proved, now: i64, time: i64) -> bool {
        let [now, time] = [now, time].map(Span::from_millis);
        let own = Interval { earliest: Timestamp::ZERO + time, latest: Timestamp::ZERO + time };
        proved.watch(Some(own), Monotonic::ZERO + now, 1);
        proved.judge(own, Monotonic::ZERO + now).is_ok()
    }

    fn proved_at(millis: i64) -> Proved {
        Proved { time: Timestamp::ZERO + Span::from_millis(millis), ..Proved::default() }
    }

    #[test]
    fn a_clock_that_has_gone_back_waits_until_it_is_beyond_all_that_may_have_been_told() {
        let mut proved = proved_at(10_000);
        let first = (0..100).map(|it| it * 100).find(|&now| serves(&mut proved, now, 5_000 + now));
        assert_eq!(first, Some(6_400));
    }

    #[test]
    fn a_clock_that_is_put_forward_serves_at_once() {
        let mut proved = proved_at(10_000);
        assert!(!serves(&mut proved, 0, 5_000));
        assert!(serves(&mut proved, 100, 10_100));
    }
}
