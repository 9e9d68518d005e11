//! Numbers the stretches in which a clock keeps to one line, and measures each against those before.

use meridian_time::{Interval, Monotonic, Span};

use crate::Estimate;
use crate::estimate::gap;

#[derive(Debug, Default)]
pub(super) struct Runs {
    pub number: u64,
    /// See [`Run::step`](meridian_time::Run::step).
    pub step: Span,
    /// The lines that other clocks may still follow, each with when ours left it.
    left: Vec<(Monotonic, Estimate)>,
}

impl Runs {
    pub fn leave(&mut self, line: Option<Estimate>, now: Monotonic, apart: Span) {
        self.left.retain(|&(at, _)| (Span::ZERO..=apart).contains(&(now - at)));
        self.left.extend(line.map(|line| (now, line)));
    }

    pub fn begin(&mut self, agreed: Estimate) {
        // A line that overlaps shows no step, however wide it is. We then know as little as after a restart.
        let distance =
            |old: Interval| gap(old, agreed.interval).map_or(Span::MAX, |by| by.max(by * -1));
        let distances = self.left.iter().map(|(_, line)| distance(line.project(agreed.at)));
        (self.number, self.step) = (self.number + 1, distances.min().unwrap_or(Span::MAX));
    }
}

#[test]
fn a_run_is_measured_against_every_line_that_was_left_lately() {
    use meridian_time::Timestamp;
    let (ms, mut runs) = (Span::from_millis, Runs::default());
    let line = |offset: i64, at: i64| {
        let time = Timestamp::ZERO + ms(10_000 + offset + at);
        let interval = Interval { earliest: time, latest: time };
        Estimate { at: Monotonic::ZERO + ms(at), interval, drift: crate::Drift::UNDER_SERVERS }
    };
    let mut step = |from, to, at| {
        runs.leave(Some(line(from, at)), Monotonic::ZERO + ms(at), ms(6_000));
        runs.begin(line(to, at));
        runs.step.as_micros() / 1_000
    };
    assert_eq!(step(0, 4_000, 0), 4_000);
    assert_eq!(step(4_000, 30, 1_000), 29, "forward and nearly all the way back");
    assert_eq!(step(30, 4_030, 8_000), 4_000, "nobody follows the first two any more");
}
