//! When a thread that serves payers wakes, while its node keeps rounds.
//!
//! A request that comes between two rounds would only wait in a lane. So it waits in its socket, where it wakes nobody.
//! The thread sleeps until just before the next round, or until a lane has replies for it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

use meridian_engine::Rounds;
use meridian_time::Span;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};

use super::{Pacer, SharedPeriod, run_on_thread, thread_cpu};

/// The least time before a round at which the thread wakes. A request that misses its round waits a whole one.
const LEAD_MIN: Span = Span::from_micros(250);
/// A thread that is busy for more of a round than one part in this many could not do its work just before the next.
const BUSY_PARTS: i64 = 3;
/// Nothing but replies ends its sleep, so this bounds the delay of its timers and of new connections.
const SLEEP_MAX: Span = Span::from_millis(3);

#[derive(Default)]
pub struct Bell {
    /// Replies have come since the thread last began to run its tasks.
    has_rung: AtomicBool,
    thread: OnceLock<Thread>,
}

impl Bell {
    pub fn ring(&self) {
        if !self.has_rung.swap(true, SeqCst) {
            self.thread.get().inspect(|it| it.unpark());
        }
    }

    fn wait(&self, most: Duration) {
        self.thread.get_or_init(std::thread::current);
        let until = Instant::now() + most;
        while !self.has_rung.load(SeqCst)
            && let Some(wait) = until.checked_duration_since(Instant::now())
        {
            std::thread::park_timeout(wait);
        }
    }
}

/// The thread's CPU time, by rounds.
#[derive(Default)]
struct Effort {
    /// When the present count began, and the thread's CPU time then.
    began: (Span, Span),
    last_round: Span,
}

impl Effort {
    /// How long to sleep, or `None` if it has too much to do for that.
    fn sleep(&mut self, now: Span, cpu: Span, rounds: Rounds) -> Option<Span> {
        let (since, used) = (now - self.began.0, cpu - self.began.1);
        if since >= rounds.between {
            let share = rounds.between.as_nanos() as f64 / since.as_nanos() as f64;
            self.last_round = Span::from_nanos((used.as_nanos() as f64 * share) as i64);
            self.began = (now, cpu);
        }
        let busy = self.last_round.max(cpu - self.began.1);
        // About half of that is for requests, and the rest for replies.
        let lead = LEAD_MIN.max(Span::from_nanos(busy.as_nanos() / 2));
        // What comes during the lead is too little to be worth a wake-up.
        let is_within_lead = rounds.until_next <= lead;
        let until_next =
            rounds.until_next + if is_within_lead { rounds.between } else { Span::ZERO };
        (busy * BUSY_PARTS < rounds.between || crate::knob(8) > 0).then(|| (until_next - lead).min(SLEEP_MAX))
    }
}

/// Like [`spawn_runtime`](super::spawn_runtime), with the pace for clients when there are no rounds.
pub fn spawn_for_callers(name: String, period: &SharedPeriod) -> std::io::Result<Handle> {
    let (bell, period) = (Arc::<Bell>::default(), period.clone());
    period.0.bells.lock().push(bell.clone());
    let (own, state) = (bell.clone(), Mutex::new((Pacer::default(), Effort::default())));
    let rest = move || {
        let (pacer, effort) = &mut *state.lock();
        let sleep =
            |rounds| effort.sleep(super::ORIGIN.elapsed().into(), thread_cpu().into(), rounds);
        match period.rounds().and_then(sleep) {
            Some(sleep) => own.wait(sleep.to_duration()),
            None => pacer.rest(period.get().client_pace().to_duration()),
        }
    };
    let wake = move || bell.has_rung.store(false, SeqCst);
    run_on_thread(name, Builder::new_current_thread().on_thread_park(rest).on_thread_unpark(wake))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_sleeps_until_just_before_a_round_unless_it_is_busy() {
        let (mut effort, micros) = (Effort::default(), Span::from_micros);
        let mut sleep = |now: i64, cpu| {
            let rounds = Rounds { until_next: micros(3_000 - now % 3_000), between: micros(3_000) };
            effort.sleep(micros(now), micros(cpu), rounds).map(Span::as_micros)
        };
        assert_eq!([sleep(1_000, 50), sleep(2_800, 100)], [Some(1_750), Some(2_950)]);
        assert_eq!([sleep(4_000, 200), sleep(7_000, 1_000)], [Some(1_750), Some(1_600)]);
        assert_eq!([sleep(8_500, 2_100), sleep(10_000, 3_000)], [None, None]);
        assert_eq!(sleep(40_000, 3_100), Some(1_750));
    }

    #[test]
    fn replies_end_a_sleep_whether_they_come_before_it_or_during_it() {
        let bell = Bell::default();
        let for_ever = Duration::from_secs(3_600);
        bell.ring();
        bell.wait(for_ever);
        bell.has_rung.store(false, SeqCst);
        std::thread::scope(|scope| {
            scope.spawn(|| bell.ring());
            bell.wait(for_ever);
        });
        assert!(bell.has_rung.load(SeqCst));
    }
}
