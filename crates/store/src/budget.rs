//! A budget for bulk writes, which otherwise come in bursts that the log's syncs wait behind.
//!
//! Each job books its bytes and the time that it may take, which is a part of the time in which its
//! input built up. All the jobs of one kind then write at the sum of the booked rates. So the pace
//! follows the load, and assumes nothing about the disk. See `journal/bulk-budget.md`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::background::Closing;
use crate::host::Host;

/// No disk is troubled by this, and a slower job would only keep its thread and its room for longer.
const BYTES_PER_SECOND_MIN: u64 = 16 << 20;
/// Writers that have overslept or were busy may make up for this much time.
const SLACK: Duration = Duration::from_millis(10);

/// For one kind of job.
#[derive(Clone, Default)]
pub struct Budget(Arc<Mutex<Pace>>);

#[derive(Default)]
struct Pace {
    bytes_per_second: u64,
    /// When all that has been written is paid for.
    paid_at: Duration,
}

impl Budget {
    /// A job books as it is queued, so that those ahead of it hurry.
    pub fn book(&self, bytes: u64, within: Duration) -> Booking {
        let bytes_per_second = (bytes as f64 / within.max(SLACK).as_secs_f64()) as u64;
        self.0.lock().bytes_per_second += bytes_per_second;
        Booking { budget: self.clone(), bytes_per_second }
    }
}

pub struct Booking {
    budget: Budget,
    bytes_per_second: u64,
}

impl Booking {
    /// Waits until these bytes may be written.
    pub fn spend(&self, bytes: usize, host: &dyn Host, closing: &Closing) -> io::Result<()> {
        closing.pause(self.delay(bytes, host.now()))
    }

    fn delay(&self, bytes: usize, now: Duration) -> Duration {
        let mut pace = self.budget.0.lock();
        let rate = pace.bytes_per_second.max(BYTES_PER_SECOND_MIN);
        let start = pace.paid_at.max(now.saturating_sub(SLACK));
        pace.paid_at = start + Duration::from_secs_f64(bytes as f64 / rate as f64);
        start.saturating_sub(now)
    }
}

impl Drop for Booking {
    fn drop(&mut self) {
        self.budget.0.lock().bytes_per_second -= self.bytes_per_second;
    }
}

#[test]
fn a_job_takes_the_time_that_it_booked_and_hurries_for_those_behind_it() {
    let (budget, second) = (Budget::default(), Duration::from_secs(1));
    let mut now = second;
    let mut tenths_for_100_mb = |job: &Booking| {
        let began = now;
        (0..1_000).for_each(|_| now += job.delay(100_000, now));
        ((now - began).as_secs_f64() * 10.0).round()
    };
    let job = budget.book(100_000_000, 2 * second);
    assert_eq!(tenths_for_100_mb(&job), 20.0);
    let queued = budget.book(150_000_000, second);
    assert_eq!(tenths_for_100_mb(&job), 5.0);
    drop((job, queued));
    assert_eq!(tenths_for_100_mb(&budget.book(100_000_000, 3_600 * second)), 60.0);
}
