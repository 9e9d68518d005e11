//! How long a caller that is refused for a lasting overload is told to wait.
//!
//! Callers retry until their deadline. With a constant hint each refusal therefore comes back a dozen
//! times, and refusing takes all of a node's time. So the hint is the time that the node would need to
//! work off all that it has refused, at a quarter of its speed. Once that is beyond a caller's deadline,
//! the caller gives up at its first refusal, and leaves no backlog behind the surge.
//! See journal/overload-at-the-door.md.

use meridian_model::Overload;
use meridian_time::{Monotonic, Span};

/// The hint may double once in this time, so the backlog of a pause gets short ones.
const DOUBLING: Span = Span::from_millis(100);
/// The longest hint is 12.8 s.
const DOUBLINGS_MAX: u32 = 8;
/// With no refusal for this long, the overload is over.
const CALM: Span = Span::from_secs(1);
/// It takes so many answers to work off one refusal. The others go to new requests.
const ANSWERS_PER_REFUSAL: u64 = 4;
/// The speed is that of the last one or two such periods.
const PERIOD: Span = Span::from_millis(500);

#[derive(Default)]
pub struct RetryHint {
    /// The answers that it would take to work off the refusals.
    owed: u64,
    /// When the last period and this one began, and the answers in each.
    periods: [(Monotonic, u64); 2],
    /// When the overload began, and when it ends if nothing more is refused.
    began: Monotonic,
    ends: Monotonic,
}

impl RetryHint {
    #[inline]
    pub fn count_answer(&mut self, now: Monotonic) {
        if now - self.periods[1].0 >= PERIOD {
            self.periods = [self.periods[1], (now, 0)];
        }
        self.periods[1].1 += 1;
        self.owed = self.owed.saturating_sub(1);
    }

    /// Counts a refusal, and returns its hint. That is one of a few values, whose encodings can be kept.
    pub fn refuse(&mut self, now: Monotonic) -> Span {
        if now >= self.ends {
            (self.began, self.owed) = (now, 0);
        }
        self.ends = now + CALM;
        let [(since, earlier), (_, later)] = self.periods;
        let least = Overload::RETRY_AFTER;
        let answers_per_least = ((earlier + later) * least.as_micros() as u64
            / (now - since).max(least).as_micros() as u64)
            .max(1);
        self.owed = (self.owed + ANSWERS_PER_REFUSAL).min(answers_per_least << (DOUBLINGS_MAX + 1));
        let for_backlog = (self.owed / answers_per_least).checked_ilog2().unwrap_or(0);
        let for_age =
            ((now - self.began).as_nanos() / DOUBLING.as_nanos()).min(DOUBLINGS_MAX.into());
        least * (1 << for_backlog.min(for_age as u32))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers 10 a millisecond and refuses so many, and returns the last hint in milliseconds.
    fn run(hint: &mut RetryHint, millis: std::ops::Range<i64>, refusals: usize) -> i64 {
        let mut last = Span::ZERO;
        for now in millis.map(|it| Monotonic::ZERO + Span::from_millis(it)) {
            (0..10).for_each(|_| hint.count_answer(now));
            (0..refusals).for_each(|_| last = hint.refuse(now));
        }
        last.as_micros() / 1_000
    }

    #[test]
    fn the_hint_grows_while_more_is_refused_than_can_be_worked_off() {
        let hint = &mut RetryHint::default();
        assert_eq!(run(hint, 0..5_000, 2), 50);
        let hints = [6_000, 7_000, 8_000].map(|end| run(hint, end - 1_000..end, 15));
        assert_eq!(hints, [3_200, 6_400, 12_800]);
    }

    #[test]
    fn a_burst_gets_short_hints_however_large_it_is() {
        let hint = &mut RetryHint::default();
        run(hint, 0..1_000, 0);
        assert_eq!([run(hint, 1_000..1_100, 1_000), run(hint, 1_100..1_300, 1_000)], [50, 200]);
    }

    #[test]
    fn a_second_without_a_refusal_ends_the_overload() {
        let hint = &mut RetryHint::default();
        assert_eq!(run(hint, 0..9_000, 50), 12_800);
        run(hint, 9_000..10_000, 0);
        assert_eq!(run(hint, 10_000..10_001, 1), 50);
    }
}
