//! Whether transfers have latency to spare, to be spent on CPU.
//!
//! Much of a node's cost is the waves', and not the requests'. Transfers that take only every
//! second wave halve their share of that, and those that wait a little longer for the log share
//! fewer entries and syncs. They may while they stay well inside their 25 ms, and a busy host, a
//! slow disk or a contended wallet soon ends it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A transfer is slow if it spends this long in the node, or would with the longer wait.
const SLOW: Duration = Duration::from_millis(19);
/// There is slack while at most one transfer in so many is slow.
const SLOW_ONE_IN: u32 = 200;
const WEIGHING: Duration = Duration::from_millis(50);
/// How long there must have been slack. It doubles each time that spending it proves too much.
const PATIENCE_MIN: Duration = Duration::from_millis(200);
const PATIENCE_MAX: Duration = Duration::from_secs(10);
/// Long enough for the transfers that went to a witness to join the others' entry.
pub const LINGER: Duration = Duration::from_micros(1_700);
/// Long enough for the other nodes' entries of a wave to share a sync with our own.
pub const SYNC_PATIENCE: Duration = Duration::from_micros(500);

#[derive(Default)]
pub struct Slack {
    /// Since the last weighing.
    transfers: AtomicU32,
    slow: AtomicU32,
    is_spent: AtomicBool,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    weighed_at: Option<Instant>,
    calm_for: Duration,
    patience: Duration,
}

impl Slack {
    pub fn is_spent(&self) -> bool {
        self.is_spent.load(Relaxed)
    }

    /// The wait, or none while there is no slack.
    pub fn affords(&self, wait: Duration) -> Duration {
        if self.is_spent() { wait } else { Duration::ZERO }
    }

    pub fn slow_from(&self, wave: Duration) -> Duration {
        if self.is_spent() { SLOW } else { SLOW.saturating_sub(wave) }
    }

    pub fn count(&self, transfers: u32, slow: u32) {
        self.transfers.fetch_add(transfers, Relaxed);
        self.slow.fetch_add(slow, Relaxed);
    }

    /// Called at every wave. Without `is_wanted` no slack is spent.
    pub fn weigh(&self, now: Instant, is_wanted: bool) {
        if !is_wanted {
            self.is_spent.store(false, Relaxed);
        }
        let record = &mut *self.record.lock();
        if record.weighed_at.is_some_and(|at| now.saturating_duration_since(at) < WEIGHING) {
            return;
        }
        record.weighed_at = Some(now);
        let is_calm = self.slow.swap(0, Relaxed) <= self.transfers.swap(0, Relaxed) / SLOW_ONE_IN;
        if !is_calm && self.is_spent() {
            let was_soon = record.calm_for < record.patience + PATIENCE_MAX;
            let doubled = (2 * record.patience.max(PATIENCE_MIN)).min(PATIENCE_MAX);
            record.patience = if was_soon { doubled } else { PATIENCE_MIN };
        }
        record.calm_for = if is_calm { record.calm_for + WEIGHING } else { Duration::ZERO };
        let has_slack = record.calm_for >= record.patience.max(PATIENCE_MIN);
        self.is_spent.store(has_slack && is_wanted, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In how many of a minute's weighings it is spent, if a transfer takes this long in every wave.
    fn spent_with(millis: u64) -> usize {
        let (slack, wave, start) = (Slack::default(), Duration::from_millis(4), Instant::now());
        let weigh = |&number: &u32| {
            let latency = Duration::from_millis(millis) + wave * u32::from(slack.is_spent()) * 2;
            slack.count(1_000, 1_000 * u32::from(latency > slack.slow_from(wave)));
            slack.weigh(start + WEIGHING * number, true);
            slack.is_spent()
        };
        (0..1_200).filter(weigh).count()
    }

    #[test]
    fn slack_is_spent_if_it_is_there_and_seldom_tried_if_it_only_seems_to_be() {
        assert!(spent_with(8) > 1_190);
        assert!((1..12).contains(&spent_with(13)));
        assert_eq!(spent_with(16), 0);
    }
}
