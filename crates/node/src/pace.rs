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

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// The period that the node's lanes last had, for the threads that serve them all.
#[derive(Clone, Default)]
pub struct SharedPeriod(Arc<Shared>);

#[derive(Default)]
struct Shared {
    period: AtomicI64,
    round_at: AtomicI64,
    between_rounds: AtomicI64,
    api_threads: Mutex<Vec<std::thread::Thread>>,
}

impl SharedPeriod {
    pub fn get(&self) -> Period {
        Period(Span::from_nanos(self.0.period.load(Relaxed)))
    }

    /// It seldom changes, and a store at every turn would take the line from the readers' caches.
    pub fn set(&self, period: Period, now: Instant, rounds: Option<(Span, Span)>) {
        if self.get() != period {
            self.0.period.store(period.0.as_nanos(), Relaxed);
        }
        let (until, between) = rounds.unwrap_or_default();
        if self.0.between_rounds.load(Relaxed) != between.as_nanos() {
            self.0.between_rounds.store(between.as_nanos(), Relaxed);
        }
        let at = (now - *ORIGIN).as_nanos() as i64 + until.as_nanos();
        if rounds.is_some() && at.abs_diff(self.0.round_at.load(Relaxed)) > 20_000 {
            self.0.round_at.store(at, Relaxed);
        }
    }

    /// The time until `lead` before the next of so many equal parts of a round.
    fn until(&self, parts: i64, lead: i64) -> Option<Duration> {
        let step = self.0.between_rounds.load(Relaxed).checked_div(parts)?;
        let at = self.0.round_at.load(Relaxed) - lead;
        Some(Duration::from_nanos((at - ORIGIN.elapsed().as_nanos() as i64).checked_rem_euclid(step)? as u64))
    }

    pub fn ring_api_threads(&self) {
        if self.0.between_rounds.load(Relaxed) > 0 {
            self.0.api_threads.lock().iter().for_each(std::thread::Thread::unpark);
        }
    }

    pub fn rest_for_peers(&self) -> impl FnMut() + use<> {
        let (this, mut pacer) = (self.clone(), Pacer::default());
        move || match this.until(meridian_engine::tried!("slots", 0), -5_000) {
            Some(wait) => std::thread::sleep(wait),
            None => pacer.rest(this.get().pace().to_duration()),
        }
    }

    pub fn rest_for_callers(&self) -> impl FnMut() + use<> {
        let (this, mut pacer, mut is_listed) = (self.clone(), Pacer::default(), false);
        move || {
            if !std::mem::replace(&mut is_listed, true) {
                this.0.api_threads.lock().push(std::thread::current());
            }
            let lead = meridian_engine::tried!("lead", 250);
            match this.until(i64::from(lead > 0), lead * 1_000) {
                Some(wait) => std::thread::park_timeout(wait),
                None => pacer.rest(this.get().client_pace().to_duration()),
            }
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
        std::thread::sleep(self.count_turn(ORIGIN.elapsed(), period));
    }
}

/// Starts a thread that runs tasks, and polls its sockets at most once a pace when busy.
pub fn spawn_runtime(
    name: String,
    pace: impl Fn() -> Span + Send + Sync + 'static,
) -> std::io::Result<Handle> {
    let mut pacer = Pacer::default();
    spawn_resting(name, move || pacer.rest(pace().to_duration()))
}

pub fn spawn_resting(name: String, rest: impl FnMut() + Send + 'static) -> std::io::Result<Handle> {
    let rest = Mutex::new(rest);
    let rest = move || rest.lock()();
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
