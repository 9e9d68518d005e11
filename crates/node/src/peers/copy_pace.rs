//! How fast a node sends and takes copies, all together. It is free of I/O.
//!
//! The rate rises while the node's lanes have time to spare and its log syncs as fast as usual, and is
//! halved when they do not. It never falls so low that a copy could not end. See journal/catching-up.md.

use std::time::Duration;

/// The rate is judged this often.
const PERIOD: Duration = Duration::from_millis(100);
const BYTES_PER_SECOND_FIRST: f64 = (64 << 20) as f64;
const BYTES_PER_SECOND_MIN: f64 = (16 << 20) as f64;
/// A copy must be three times as fast as history grows, and the log grows faster than that.
const TIMES_THE_LOG_MIN: f64 = 4.0;
/// A lane that wants more of a core has no time to spare.
const CPU_WANTED_MAX: f64 = 0.6;
/// Syncs are slow if they take this much over twice their usual time.
const SYNC_SLACK: Duration = Duration::from_millis(1);

/// What payments take of a node. The counts are running totals.
#[derive(Clone, Copy, Default)]
pub struct Strain {
    pub cpu_wanted: f64,
    pub log_bytes: u64,
    pub syncs: u64,
    pub in_syncs: Duration,
}

#[derive(Default)]
pub struct CopyPace {
    bytes_per_second: f64,
    /// When all that has been let through is paid for.
    paid_at: Duration,
    was_held: bool,
    judged: Option<(Duration, Strain)>,
    /// Before the copies began.
    usual_sync: Duration,
}

impl CopyPace {
    /// How long so many bytes must wait. `now` is since any fixed time.
    pub fn delay(
        &mut self,
        now: Duration,
        bytes: usize,
        strain: impl FnOnce() -> Strain,
    ) -> Duration {
        match self.judged {
            Some((at, _)) if now < at + PERIOD => {}
            Some((at, before)) if now < self.paid_at.max(at) + 10 * PERIOD => {
                self.judge(now, (at, before), strain())
            }
            _ => self.begin(now, strain()),
        }
        let start = self.paid_at.max(now);
        self.paid_at = start + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
        self.was_held |= start > now;
        start - now
    }

    fn begin(&mut self, now: Duration, strain: Strain) {
        self.usual_sync = strain.in_syncs.div_f64(strain.syncs.max(1) as f64);
        (self.bytes_per_second, self.judged) = (BYTES_PER_SECOND_FIRST, Some((now, strain)));
    }

    fn judge(&mut self, now: Duration, (then, before): (Duration, Strain), strain: Strain) {
        let syncs = (strain.syncs - before.syncs).max(1) as f64;
        let sync = (strain.in_syncs - before.in_syncs).div_f64(syncs);
        let is_strained =
            strain.cpu_wanted > CPU_WANTED_MAX || sync > 2 * self.usual_sync + SYNC_SLACK;
        let factor = match (is_strained, std::mem::take(&mut self.was_held)) {
            (true, _) => 0.5,
            (false, true) => 1.25,
            (false, false) => 1.0,
        };
        let log = (strain.log_bytes - before.log_bytes) as f64 / (now - then).as_secs_f64();
        let least = BYTES_PER_SECOND_MIN.max(TIMES_THE_LOG_MIN * log);
        (self.bytes_per_second, self.judged) =
            ((self.bytes_per_second * factor).max(least), Some((now, strain)));
    }
}

#[test]
fn a_copy_takes_what_payments_leave_and_always_outruns_history() {
    let (mut pace, mut now, mut strain) = (CopyPace::default(), Duration::ZERO, Strain::default());
    (strain.syncs, strain.in_syncs) = (1_000, Duration::from_secs(1));
    // The MiB that pass in the second of two seconds, on a link that takes 2,000.
    let mut speed = |cpu_wanted, sync_millis, log_mib_per_s: f64| {
        let (began, mut passed) = (now, 0);
        while now < began + Duration::from_secs(2) {
            let took = pace.delay(now, 1 << 20, || strain).max(Duration::from_micros(500));
            let log_bytes =
                strain.log_bytes + (took.as_secs_f64() * log_mib_per_s * 1_048_576.0) as u64;
            let in_syncs = strain.in_syncs + Duration::from_millis(sync_millis);
            strain = Strain { cpu_wanted, log_bytes, syncs: strain.syncs + 1, in_syncs };
            now += took;
            passed += u32::from(now > began + Duration::from_secs(1));
        }
        passed
    };
    assert!(speed(0.2, 1, 1.0) > 1_000);
    assert!(speed(0.9, 1, 1.0).abs_diff(16) <= 2);
    assert!(speed(0.2, 1, 1.0) > 128);
    assert!(speed(0.2, 9, 20.0).abs_diff(80) <= 2);
}
