//! A clock that has leapt far ahead is not used, since two that did so alike would prove a time that never comes.
//!
//! The masters' time leaps only after a silence, in which the clock refuses. So one that leaps while it serves is wrong,
//! or its machine was frozen. The proved time soon shows the second, and the masters mend the first.

use meridian_time::{ClockRefusal, Interval, Monotonic, Span, Timestamp};

const LEAP_MAX: Span = Span::from_secs(86_400);
/// The masters' silence outlasts the nodes' samples by more than this.
const SILENCE: Span = Span::from_millis(300);
/// No reading rests on a sample that is older, so by then the masters have borne the leap out.
const DOUBT_MAX: Span = Span::from_secs(10);

#[derive(Default)]
pub struct Leap {
    /// The last reading that was used, and its counter.
    last: Option<(Timestamp, Monotonic)>,
    is_doubted: bool,
}

impl Leap {
    #[inline]
    pub fn judge(
        &mut self,
        own: Interval,
        counter: Monotonic,
        proved: Timestamp,
    ) -> Result<Interval, ClockRefusal> {
        self.is_doubted = self.last.is_some_and(|(last, then)| {
            own.earliest > last.max(proved) + LEAP_MAX
                && counter - then < if self.is_doubted { DOUBT_MAX } else { SILENCE }
        });
        if self.is_doubted {
            return Err(ClockRefusal::Unsynchronised);
        }
        self.last = Some((own.latest, counter));
        Ok(own)
    }
}

#[test]
fn a_leap_is_doubted_until_it_is_proved_or_has_lasted_unless_a_silence_came_first() {
    let is_used_after = |millis: &[i64], proved: Timestamp| {
        let (mut leap, far) = (Leap::default(), Timestamp::ZERO + LEAP_MAX * 2);
        leap.judge(Interval::point(Timestamp::ZERO), Monotonic::ZERO, Timestamp::ZERO).unwrap();
        let counters = millis.iter().map(|&it| Monotonic::ZERO + Span::from_millis(it));
        Vec::from_iter(counters.map(|it| leap.judge(Interval::point(far), it, proved).is_ok()))
    };
    assert_eq!(is_used_after(&[1, 9_999, 10_000], Timestamp::ZERO), [false, false, true]);
    assert_eq!(is_used_after(&[400], Timestamp::ZERO), [true]);
    assert_eq!(is_used_after(&[1], Timestamp::ZERO + LEAP_MAX * 2), [true]);
}
