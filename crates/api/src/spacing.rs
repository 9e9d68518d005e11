//! Whether a stream's caller sends on a schedule of its own, or only when it has been answered.
//!
//! Making the first kind wait for a round costs it a little latency, and saves most of a node's CPU. Making the
//! second kind wait only slows it down. Rounds tell them apart: answers leave at about the same point of each, so a
//! caller that waits for them sends at about the same point too, however far away it is.

use meridian_time::Span;

/// The equal parts of a round in which batches are counted.
const PARTS: usize = 8;
/// A verdict takes at least so many batches, sent over so many microseconds.
const BATCHES_MIN: u32 = 32;
const MICROS_MIN: u64 = 100_000;
/// A caller waits for its answers if this share of its batches is sent in one half of the round.
const IN_STEP_PERCENT: u32 = 80;
/// That shows only while there are rounds. So it is believed for this long, and twice as long each time.
const BELIEF_MICROS_MIN: u64 = 4_000_000;
const BELIEF_MICROS_MAX: u64 = 64_000_000;

/// For one stream. Its times are the caller's own.
#[derive(Default)]
pub struct Spacing {
    round_micros: u64,
    counts: [u32; PARTS],
    counted_since: u64,
    judged_at: u64,
    /// For so long after `judged_at` it is taken to wait.
    belief_micros: u64,
}

impl Spacing {
    /// Notes a batch. `round` is the time between the node's rounds, if it keeps any.
    pub fn is_steady(&mut self, sent_micros: u64, round: Option<Span>) -> bool {
        if sent_micros == 0 || sent_micros.abs_diff(self.judged_at) < self.belief_micros {
            return false;
        }
        let Some(round_micros @ 1..) = round.map(|it| it.as_micros() as u64) else { return true };
        if self.round_micros != round_micros || self.counts == [0; PARTS] {
            (self.round_micros, self.counts, self.counted_since) =
                (round_micros, [0; PARTS], sent_micros);
        }
        let part =
            &mut self.counts[(sent_micros % round_micros * PARTS as u64 / round_micros) as usize];
        *part += 1;
        let all: u32 = self.counts.iter().sum();
        let is_long =
            sent_micros.abs_diff(self.counted_since) >= MICROS_MIN || all > u16::MAX.into();
        if all >= BATCHES_MIN && is_long {
            let counts = std::mem::take(&mut self.counts);
            let half = |first| counts.iter().cycle().skip(first).take(PARTS / 2).sum::<u32>();
            let waits = (0..PARTS).any(|first| 100 * half(first) >= IN_STEP_PERCENT * all);
            let longer = (2 * self.belief_micros).clamp(BELIEF_MICROS_MIN, BELIEF_MICROS_MAX);
            (self.judged_at, self.belief_micros) = (sent_micros, if waits { longer } else { 0 });
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND: Option<Span> = Some(Span::from_millis(3));

    /// The times at which it was taken to be steady, in whole seconds.
    fn steady_seconds(sent: impl Iterator<Item = u64>, round: Option<Span>) -> Vec<u64> {
        let mut spacing = Spacing::default();
        let steady = sent.filter(|&at| spacing.is_steady(at, round));
        let mut seconds = Vec::from_iter(steady.map(|at| at / 1_000_000));
        seconds.dedup();
        seconds
    }

    #[test]
    fn a_caller_that_sends_on_a_schedule_stays_steady() {
        for gap in [400, 1_000, 7_000] {
            let mut spacing = Spacing::default();
            assert!((1..50_000).all(|number| spacing.is_steady(number * gap, ROUND)));
        }
    }

    #[test]
    fn a_caller_that_waits_for_its_answers_is_tried_ever_more_rarely() {
        for delay in [1, 1_400, 2_900] {
            let sent =
                (0..10_000).flat_map(|round| [0, 300, 700].map(|it| 3_000 * round + delay + it));
            assert_eq!(steady_seconds(sent.clone(), ROUND), [0, 4, 12, 28]);
            assert_eq!(steady_seconds(sent, None).len(), 30 + usize::from(delay == 2_900));
        }
    }

    #[test]
    fn a_caller_that_tells_no_time_or_any_time_does_no_harm() {
        assert!(steady_seconds([0; 100].into_iter(), ROUND).is_empty());
        let mut spacing = Spacing::default();
        let verdicts = (0..200_000).map(|_| spacing.is_steady(u64::MAX, ROUND));
        assert_eq!(verdicts.last(), Some(false));
    }
}
