//! Time in which the whole process did not run: it was stopped, throttled or on a machine that stood still.
//!
//! The kernel counts none of that as a wait for a core, and a lane cannot tell it from a long turn of its own. So a
//! thread that does nothing else wakes at fixed times, and counts those that it has missed. It does so only
//! for a while after a lane with work has been late, so an idle node pays nothing.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

/// Unlike the usual periods of schedulers, so that it does not fall in step with them.
const STEP: Duration = Duration::from_micros(7_300);
/// A thread that wakes on a busy core may wait for a slice of this length.
const GRACE: Duration = Duration::from_millis(3);
const WATCH: Duration = Duration::from_secs(2);
/// A turn that begins this late, or takes this long, is a reason to watch.
pub const SUSPECT: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Stops {
    watcher: OnceLock<Thread>,
    is_suspected: AtomicBool,
    missed_steps: AtomicU32,
}

impl Stops {
    pub fn start(self: &Arc<Self>) -> io::Result<()> {
        let stops = self.clone();
        let thread = std::thread::Builder::new().name("stops".into()).spawn(move || {
            loop {
                while stops.is_suspected.swap(false, Relaxed) {
                    stops.watch();
                }
                std::thread::park();
            }
        })?;
        self.watcher.set(thread.thread().clone()).expect("it is started once");
        Ok(())
    }

    pub fn suspect(&self) {
        if !self.is_suspected.swap(true, Relaxed) {
            self.watcher.get().inspect(|it| it.unpark());
        }
    }

    /// Since the last call.
    pub fn take(&self) -> Duration {
        STEP * self.missed_steps.swap(0, Relaxed)
    }

    fn watch(&self) {
        let mut due = Instant::now();
        let until = due + WATCH;
        while due < until {
            due += STEP;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let missed = steps_missed(due.elapsed());
            self.missed_steps.fetch_add(missed, Relaxed);
            due += STEP * missed.saturating_sub(1);
        }
    }
}

/// By a thread that wakes so `late` for one. Those that fell into the last of that time are forgiven.
fn steps_missed(late: Duration) -> u32 {
    late.saturating_sub(GRACE).div_duration_f64(STEP).ceil() as u32
}

#[test]
fn the_missed_steps_add_up_to_most_of_the_stopped_time_whatever_the_pattern() {
    for (off, run) in [(20, 10), (15, 5), (50, 50), (75, 25), (300, 100), (2, 98)] {
        let [off, cycle] = [off, off + run].map(Duration::from_millis);
        let (mut due, mut missed) = (Duration::ZERO, 0);
        while due < Duration::from_secs(10) {
            due += STEP;
            let into_cycle = Duration::from_nanos((due.as_nanos() % cycle.as_nanos()) as u64);
            let steps = steps_missed(off.saturating_sub(into_cycle));
            missed += steps;
            due += STEP * steps.saturating_sub(1);
        }
        let share = (STEP * missed).div_duration_f64(due);
        let expected = off.saturating_sub(GRACE).div_duration_f64(cycle);
        assert!((share - expected).abs() < 0.02, "{share} of {off:?} in {cycle:?}");
    }
}
