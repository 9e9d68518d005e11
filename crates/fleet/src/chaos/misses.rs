//! A request that has no answer by its deadline fails a run, unless its round may stop the time for that long.

use std::time::Duration;

use serde::Serialize;

use crate::traffic::{DEADLINE, Second};

pub(super) struct Round {
    pub troubles: String,
    /// From the start of the load.
    pub lasted: std::ops::Range<Duration>,
    pub may_need_cold_start: bool,
}

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Misses {
    /// While the masters made a cold start, which outlasts the deadline.
    pub in_cold_starts: u64,
    /// The rounds during which other requests were sent that were missed.
    pub unexplained_in: Vec<String>,
}

pub(super) fn explain(timeline: &[Second], rounds: &[Round]) -> Misses {
    let mut misses = Misses::default();
    for &Second { second, missed } in timeline.iter().filter(|it| it.missed > 0) {
        let (sent, given_up) =
            (Duration::from_secs(second), Duration::from_secs(second + 1) + DEADLINE);
        let met = || rounds.iter().filter(|it| it.lasted.end > sent && it.lasted.start < given_up);
        if met().any(|it| it.may_need_cold_start && it.lasted.end - it.lasted.start >= DEADLINE) {
            misses.in_cold_starts += missed;
        } else {
            misses.unexplained_in.extend(met().next().map(|it| it.troubles.clone()));
        }
    }
    misses.unexplained_in.dedup();
    misses
}

#[test]
fn only_a_cold_start_that_outlasts_the_deadline_explains_a_miss() {
    let round = |troubles: &str, from, to, may_need_cold_start| Round {
        troubles: troubles.into(),
        lasted: Duration::from_secs(from)..Duration::from_secs(to),
        may_need_cold_start,
    };
    let rounds =
        [round("warm", 0, 3, true), round("kill", 20, 35, false), round("cold", 50, 80, true)];
    let timeline = [(1, 1), (10, 0), (21, 2), (22, 2), (49, 4), (60, 8)];
    let timeline = timeline.map(|(second, missed)| Second { second, missed });
    let unexplained_in = vec!["warm".into(), "kill".into()];
    assert_eq!(explain(&timeline, &rounds), Misses { in_cold_starts: 12, unexplained_in });
}
