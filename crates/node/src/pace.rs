//! Bounds how often a thread wakes, without delaying it when there is little to do.
//!
//! Waking a thread costs as much as serving dozens of requests, and every turn of a lane ends in
//! packets and wake-ups elsewhere. So a busy thread sleeps out the rest of its pace while work
//! gathers, and nobody needs to wake it. A token bucket tells busy from idle: a thread that has
//! been quiet may take [`BURST`] turns at once, which is enough to see a lone transfer through.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use meridian_engine::Period;
use meridian_time::Span;
use meridian_timekeeper::precise::tighten_timers;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};

/// Turns that a rested thread takes without waiting.
const BURST: u32 = 16;

/// The period that the node's lanes last had, for the threads that serve them all.
#[derive(Clone, Default)]
pub struct SharedPeriod(Arc<AtomicI64>);

impl SharedPeriod {
    pub fn get(&self) -> Period {
        Period(Span::from_nanos(self.0.load(Relaxed)))
    }

    /// It seldom changes, and a store at every turn would take the line from the readers' caches.
    pub fn set(&self, period: Period) {
        if self.get() != period {
            self.0.store(period.0.as_nanos(), Relaxed);
        }
    }
}

#[derive(Default)]
pub struct Pacer {
    /// When the turns taken so far will have been paid for.
    paid_until: Duration,
}

impl Pacer {
    /// Counts a turn that ended `now` after any fixed origin, and returns how long to rest before the next.
    pub fn count_turn(&mut self, now: Duration, period: Duration) -> Duration {
        self.paid_until = self.paid_until.max(now) + period;
        (self.paid_until - now).saturating_sub(period * BURST)
    }

    pub fn rest(&mut self, period: Duration) {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        std::thread::sleep(self.count_turn(ORIGIN.elapsed(), period));
    }
}

/// Starts a thread that runs tasks, and polls its sockets at most once a pace when busy.
pub fn spawn_runtime(
    name: String,
    pace: impl Fn() -> Span + Send + Sync + 'static,
) -> std::io::Result<Handle> {
    let pacer = Mutex::new(Pacer::default());
    let rest = move || pacer.lock().rest(pace().to_duration());
    let runtime = Builder::new_current_thread().enable_all().on_thread_park(rest).build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name(name).spawn(move || {
        tighten_timers();
        runtime.block_on(std::future::pending::<()>());
    })?;
    Ok(handle)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_micros(500);

    #[test]
    fn a_busy_thread_turns_once_a_period_and_a_rested_one_at_once() {
        let mut pacer = Pacer::default();
        let start = Duration::ZERO;
        let mut now = start;
        for _ in 0..BURST + 1_000 {
            now += pacer.count_turn(now, PERIOD);
        }
        assert_eq!(now - start, PERIOD * 1_000);

        now += PERIOD * BURST;
        for _ in 0..BURST {
            assert_eq!(pacer.count_turn(now, PERIOD), Duration::ZERO);
        }
        assert_eq!(pacer.count_turn(now, PERIOD), PERIOD);
    }

    #[test]
    fn slow_turns_never_rest() {
        let mut pacer = Pacer::default();
        let start = Duration::ZERO;
        assert!((0..100).all(|turn| pacer.count_turn(start + PERIOD * turn, PERIOD).is_zero()));
    }
}
