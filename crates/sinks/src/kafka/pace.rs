//! How much goes into a transaction, so that a slow broker takes it well before it times out.

use std::time::Duration;

const FIRST_BYTES: usize = 256 << 10;
const MOST_BYTES: usize = 16 << 20;
/// A smaller transaction that is slow but commits waits for round trips, and not for its bytes.
const SLOW_BYTES_MIN: usize = 32 << 10;

pub struct Pace {
    pub bytes: usize,
    aim: Duration,
}

impl Pace {
    pub fn new(transaction_time: Duration) -> Self {
        Self { bytes: FIRST_BYTES, aim: transaction_time / 6 }
    }

    /// `was_full` if more records were waiting.
    pub fn committed(&mut self, was_full: bool, took: Duration) {
        if took > self.aim && self.bytes > SLOW_BYTES_MIN {
            self.bytes /= 2;
        } else if was_full && took < self.aim / 2 {
            self.bytes = MOST_BYTES.min(2 * self.bytes);
        }
    }

    pub fn failed(&mut self) {
        self.bytes = (self.bytes / 4).clamp(1, FIRST_BYTES);
    }
}

#[test]
fn transactions_grow_at_a_fast_broker_and_fit_again_after_one_failure_when_it_slows_down() {
    let timeout = Duration::from_secs(60);
    let mut pace = Pace::new(timeout);
    for (bytes_a_second, most_failures) in [(1e8, 0), (2e5, 1), (5e3, 1), (1e8, 0)] {
        let time_of = |pace: &Pace| Duration::from_secs_f64(pace.bytes as f64 / bytes_a_second);
        let mut failures = 0;
        for _ in 0..20 {
            match time_of(&pace) {
                took if took < timeout => pace.committed(true, took),
                _ => (failures += 1, pace.failed()).0,
            }
        }
        assert!(failures <= most_failures && time_of(&pace) <= timeout / 6, "{bytes_a_second}");
    }
    assert_eq!(pace.bytes, MOST_BYTES);
}
