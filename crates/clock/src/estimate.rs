//! What is known of true time, and how that knowledge decays as the local counter runs on.
//!
//! Invariant: if an estimate held true time at its anchor, and the counter has since run within
//! its [`Drift`] of the true rate, every projection of it holds true time too.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{ClockRefusal, ERROR_BOUND_MAX, Interval, Monotonic, Span};
use serde::{Deserialize, Serialize};

/// How far from a perfect clock's rate a healthy counter may run, in parts per million.
pub const DRIFT_PPM_MAX: i64 = 200;

/// How far a healthy counter's rate may be from that of true time, which depends on who keeps it.
/// It is held as the counted nanoseconds in which the error can grow by one.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Drift(u32);

impl Drift {
    /// Under real time servers, whose rate is perfect.
    pub const UNDER_SERVERS: Self = Self::ppm(DRIFT_PPM_MAX);
    /// A master's clock follows its own counter, and slews on top of that.
    pub const UNDER_MASTERS: Self = Self::ppm(2 * DRIFT_PPM_MAX + crate::master::SLEW_PPM);

    /// For what is only carried along with the counter.
    pub(crate) const NONE: Self = Self(u32::MAX);

    /// A slow counter under-counts its own age, so the worst error over `d` counted nanoseconds is
    /// `d * ppm / (1e6 - ppm)`, a little more than `d * ppm / 1e6`. Truncating rounds toward doubt.
    const fn ppm(ppm: i64) -> Self {
        Self(((1_000_000 - ppm) / ppm) as u32)
    }

    /// The counted nanoseconds in which the error can grow by one. It is never zero.
    pub fn to_word(self) -> i64 {
        self.0.into()
    }
}

/// True time was within `interval` when the local counter read `at`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Estimate {
    pub at: Monotonic,
    pub interval: Interval,
    pub drift: Drift,
}

impl Estimate {
    /// Bounds on true time when the counter reads `counter`, before or after the anchor.
    #[inline]
    pub fn project(self, counter: Monotonic) -> Interval {
        let age = counter - self.at;
        let drift = age.as_nanos().unsigned_abs().div_ceil(self.drift.0.into());
        let drift = Span::from_nanos(drift as i64);
        Interval {
            earliest: self.interval.earliest + age - drift,
            latest: self.interval.latest + age + drift,
        }
    }

    /// The interval that a clock may hand out at `now`: promise P4 is kept here.
    #[inline]
    pub fn read(self, now: Monotonic) -> Result<Interval, ClockRefusal> {
        if now < self.at {
            // The counter went back, so its distance from the anchor says nothing.
            return Err(ClockRefusal::Unsynchronised);
        }
        let interval = self.project(now);
        match interval.error_bound() {
            bound if bound > ERROR_BOUND_MAX => Err(ClockRefusal::TooUncertain { bound }),
            _ => Ok(interval),
        }
    }
}

/// How far `other` lies wholly above (positive) or below (negative) `base`, if they do not overlap.
pub(crate) fn gap(base: Interval, other: Interval) -> Option<Span> {
    if other.earliest > base.latest {
        Some(other.earliest - base.latest)
    } else if other.latest < base.earliest {
        Some(other.latest - base.earliest)
    } else {
        None
    }
}

pub(crate) fn is_narrow(interval: Interval) -> bool {
    interval.error_bound() <= ERROR_BOUND_MAX
}

/// What two sound intervals say together, unless they contradict each other.
pub(crate) fn overlap(a: Interval, b: Interval) -> Option<Interval> {
    let both = Interval { earliest: a.earliest.max(b.earliest), latest: a.latest.min(b.latest) };
    (both.earliest <= both.latest).then_some(both)
}

#[cfg(test)]
mod tests {
    use meridian_time::Timestamp;

    use super::*;

    fn exact() -> Estimate {
        let zero = Timestamp::ZERO;
        let interval = Interval { earliest: zero, latest: zero };
        Estimate { at: Monotonic::ZERO, interval, drift: Drift::UNDER_SERVERS }
    }

    #[test]
    fn holds_true_time_at_both_limits_of_drift_in_both_directions() {
        for ppm in [-DRIFT_PPM_MAX, DRIFT_PPM_MAX] {
            for millis in [-3_600_000, -1, 1, 100, 30_000, 3_600_000] {
                let counter = Monotonic::from_nanos(millis * (1_000_000 + ppm));
                let truth = Timestamp::from_nanos(millis * 1_000_000);
                assert!(exact().project(counter).contains(truth), "{ppm} ppm for {millis} ms");
            }
        }
    }

    #[test]
    fn refuses_past_the_limit_and_when_the_counter_goes_back() {
        assert!(exact().read(Monotonic::ZERO + Span::from_secs(49)).is_ok());
        let late = exact().read(Monotonic::ZERO + Span::from_secs(50));
        assert!(matches!(late, Err(ClockRefusal::TooUncertain { .. })), "{late:?}");
        assert_eq!(exact().read(Monotonic::from_nanos(-1)), Err(ClockRefusal::Unsynchronised));
    }
}
