//! Bounds how often a thread wakes, without delaying it when there is little to do.
//!
//! Waking a thread costs as much as serving dozens of requests, and every turn of a lane ends in
//! packets and wake-ups elsewhere. So a busy thread sleeps out the rest of its pace while work
//! gathers, and nobody needs to wake it. A token bucket tells busy from idle: a thread that has
//! been quiet may take [`BURST`] turns at once, which is enough to see a lone transfer through.
//!
//! While the node keeps rounds, a thread that serves payers can do better: see [`callers`].

mod callers;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use meridian_engine::{LinkKind, Period, Rounds};
use meridian_time::Span;
use meridian_timekeeper::precise::tighten_timers;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};

use callers::Bell;
pub use callers::{Replies, spawn_for_callers};

/// Turns that a rested thread takes without waiting.
const BURST: u32 = 16;
/// Lanes differ by less than this on when a round starts.
const ROUND_JITTER_NANOS: u64 = 20_000;

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// The period and the rounds that the node's lanes last had, for the threads that serve them all.
#[derive(Clone, Default)]
pub struct SharedPeriod(Arc<Shared>);

/// In nanoseconds.
#[derive(Default)]
struct Shared {
    period: AtomicI64,
    /// See [`meridian_engine::relay::beat`].
    beat: AtomicI64,
    /// The beat is for light loads. It would make each frame of a hand wait for a whole one more.
    uses_hands: AtomicBool,
    /// Zero unless the node keeps rounds.
    between_rounds: AtomicI64,
    /// From [`ORIGIN`] to the start of a recent or the next round.
    round_at: AtomicI64,
    are_rounds_across_regions: AtomicBool,
    bells: Mutex<Vec<Arc<Bell>>>,
}

impl SharedPeriod {
    pub fn get(&self) -> Period {
        Period(Span::from_nanos(self.0.period.load(Relaxed)))
    }

    pub fn set_beat(&self, beat: Span) {
        self.0.beat.store(beat.as_nanos(), Relaxed);
    }

    pub fn set_uses_hands(&self, uses_hands: bool) {
        if self.0.uses_hands.load(Relaxed) != uses_hands {
            self.0.uses_hands.store(uses_hands, Relaxed);
        }
    }

    pub fn uses_hands(&self) -> bool {
        self.0.uses_hands.load(Relaxed)
    }

    fn beat(&self) -> Span {
        Span::from_nanos(if self.0.uses_hands.load(Relaxed) {
            0
        } else {
            self.0.beat.load(Relaxed)
        })
    }

    pub fn peers_pace(&self) -> Span {
        self.get().pace().max(self.beat())
    }

    pub fn link_gap(&self, link: LinkKind) -> Span {
        self.get().link_gap(link, self.beat(), self.rounds_at(self.now()))
    }

    pub fn has_long_rounds(&self) -> bool {
        self.rounds_at(self.now()).is_some_and(Rounds::are_long)
    }

    pub fn between_rounds(&self) -> Option<Span> {
        Some(Span::from_nanos(self.0.between_rounds.load(Relaxed))).filter(|&it| it > Span::ZERO)
    }

    /// They seldom change, and a store at every turn would take the line from the readers' caches.
    pub fn set(&self, period: Period, rounds: Option<Rounds>, now: Instant) {
        let update = |shared: &AtomicI64, span: Span, tolerance| {
            if shared.load(Relaxed).abs_diff(span.as_nanos()) > tolerance {
                shared.store(span.as_nanos(), Relaxed);
            }
        };
        update(&self.0.period, period.0, 0);
        if let Some(rounds) = rounds {
            let at = Span::from(now - *ORIGIN) + rounds.until_next;
            update(&self.0.round_at, at, ROUND_JITTER_NANOS);
            if self.0.are_rounds_across_regions.load(Relaxed) != rounds.are_across_regions {
                self.0.are_rounds_across_regions.store(rounds.are_across_regions, Relaxed);
            }
        }
        update(&self.0.between_rounds, rounds.map_or(Span::ZERO, |it| it.between), 0);
    }

    fn rounds_at(&self, now: Span) -> Option<Rounds> {
        let between = self.between_rounds()?;
        let until = self.0.round_at.load(Relaxed) - now.as_nanos();
        let until_next = Span::from_nanos(until.rem_euclid(between.as_nanos()));
        let are_across_regions = self.0.are_rounds_across_regions.load(Relaxed);
        Some(Rounds { until_next, between, are_across_regions })
    }

    /// From a fixed origin.
    pub fn now(&self) -> Span {
        ORIGIN.elapsed().into()
    }

    /// From the same, if the node keeps rounds.
    pub fn next_round(&self) -> Option<Span> {
        let now = self.now();
        Some(now + self.rounds_at(now)?.until_next)
    }

    /// To be called after replies have been handed to the threads that serve callers, and after
    /// each later turn until it returns true.
    pub fn ring_for(&self, replies: Replies, may_wait: bool) -> bool {
        if self.between_rounds().is_none() {
            return true;
        }
        let (now, wait) =
            (ORIGIN.elapsed().into(), if may_wait { self.get().reply_wait() } else { Span::ZERO });
        self.0.bells.lock().iter().filter(|bell| !bell.ring_for(replies, now, wait)).count() == 0
    }
}

pub fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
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
    let pacer = Mutex::new(Pacer::default());
    let rest = move || pacer.lock().rest(pace().to_duration());
    run_on_thread(name, Builder::new_current_thread().on_thread_park(rest))
}

fn run_on_thread(name: String, builder: &mut Builder) -> std::io::Result<Handle> {
    let runtime = builder.enable_all().build()?;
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
