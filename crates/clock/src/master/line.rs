//! A master's own clock, which never jumps. It follows the counter, and slews toward an aim.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Interval, Monotonic, Span, Timestamp};

/// The most that a master adds to its counter's rate, or takes from it.
pub const SLEW_PPM: i64 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Line {
    at: Monotonic,
    /// A point, except for a few seconds after a restart. Both ends then slew toward the aim.
    clock: Interval,
    aim: Timestamp,
}

impl Line {
    pub fn new(at: Monotonic, time: Timestamp) -> Self {
        Self { at, clock: Interval::point(time), aim: time }
    }

    /// `None` if the counter has gone back.
    pub fn read(self, now: Monotonic) -> Option<Interval> {
        let age = Some(now - self.at).filter(|&it| it >= Span::ZERO)?;
        let most = age.ppm(SLEW_PPM);
        let end = |it: Timestamp| it + age + (self.aim - it).clamp(most * -1, most);
        Some(Interval { earliest: end(self.clock.earliest), latest: end(self.clock.latest) })
    }

    pub fn steered(self, now: Monotonic, aim: Timestamp) -> Option<Self> {
        Some(Self { at: now, clock: self.read(now)?, aim })
    }

    /// For a new process. The last one may have slewed either way after it saved this, for as long
    /// as it answered. Since then the clock has had time to slew back.
    pub fn resumed(self, now: Monotonic, ceiling: Timestamp) -> Option<Self> {
        let age = Some(now - self.at).filter(|&it| it >= Span::ZERO)?;
        let answered = (ceiling - self.clock.earliest).ppm(1_000_000 + 2 * SLEW_PPM);
        let slewed = age.min(answered * 2 - age).max(Span::ZERO).ppm(SLEW_PPM);
        let clock = self.clock.shifted(age).widened(slewed);
        Some(Self { at: now, clock, aim: clock.middle() })
    }
}

#[test]
fn a_resumed_line_holds_whatever_the_last_process_can_have_said() {
    let at = |millis| Monotonic::ZERO + Span::from_millis(millis);
    let time = Timestamp::ZERO + Span::from_secs(1_000);
    let (saved, ceiling) = (Line::new(at(0), time), time + Span::from_secs(3));
    for aim in [Timestamp::ZERO, Timestamp::MAX] {
        let went_on = saved.steered(at(0), aim).unwrap();
        for millis in [0, 1, 1_000, 3_000] {
            let resumed = saved.resumed(at(millis), ceiling).unwrap().read(at(millis)).unwrap();
            assert!(resumed.contains(went_on.read(at(millis)).unwrap().latest));
        }
    }
    assert_eq!(saved.resumed(at(7_000), ceiling).unwrap().clock.width(), Span::ZERO);
    assert_eq!(saved.resumed(at(-1), ceiling), None);
}
