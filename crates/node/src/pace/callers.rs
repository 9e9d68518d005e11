//! When a thread that serves payers wakes, while its node keeps rounds.
//!
//! A request that comes between two rounds would only wait in a lane. So it waits in its socket, where it wakes nobody.
//! The thread sleeps until just before the next round, or until a lane has enough replies for it.
//! Each wake-up costs a read and a write of every busy connection, so replies wait a little for more.

use std::sync::Arc;

use meridian_engine::Rounds;
use meridian_time::Span;
use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Builder, Handle};

use super::{Pacer, SharedPeriod, run_on_thread, thread_cpu};

/// The least time before a round at which the thread wakes. A request that misses its round waits a whole one.
const LEAD_MIN: Span = Span::from_micros(250);
/// A thread that is busy for more of a round than this has little sleep to lose, and must keep up with its sockets.
const BUSY_PERCENT: i64 = 60;
/// Nothing but replies ends its sleep, so this bounds the delay of its timers and of new connections.
const SLEEP_MAX: Span = Span::from_millis(3);

/// What a lane has handed over.
#[derive(Clone, Copy)]
pub struct Replies {
    pub are_new: bool,
    /// Whether the lane has no more to come.
    pub are_last: bool,
}

#[derive(Default)]
pub struct Bell {
    state: Mutex<Sleeper>,
    sound: Condvar,
}

#[derive(Default)]
struct Sleeper {
    /// When the first replies came since the thread last began to run its tasks.
    has_replies_since: Option<Span>,
    has_rung: bool,
    /// When it wakes by itself, if it sleeps by the bell.
    timer: Option<Span>,
}

impl Sleeper {
    /// Returns whether the replies need no further call.
    fn ring_for(&mut self, replies: Replies, now: Span, wait: Span) -> bool {
        if replies.are_new {
            self.has_replies_since.get_or_insert(now);
        }
        let Some(since) = self.has_replies_since else { return true };
        let wakes_soon = self.timer.is_some_and(|at| at - now <= wait);
        self.has_rung |= !wakes_soon && (replies.are_last || now - since >= wait);
        wakes_soon || self.has_rung
    }
}

impl Bell {
    pub fn ring_for(&self, replies: Replies, now: Span, wait: Span) -> bool {
        let mut state = self.state.lock();
        let (is_settled, has_rung) = (state.ring_for(replies, now, wait), state.has_rung);
        drop(state);
        if has_rung {
            self.sound.notify_one();
        }
        is_settled
    }

    fn wait(&self, until: Span) {
        let mut state = self.state.lock();
        state.timer = Some(until);
        let until = *super::ORIGIN + until.to_duration();
        self.sound.wait_while_until(&mut state, |it| !it.has_rung, until);
        state.timer = None;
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
        // About half of that is for requests, and it has taken some of those at earlier wake-ups.
        let lead = LEAD_MIN.max(Span::from_nanos(busy.as_nanos() / 3));
        // What comes during the lead is too little to be worth a wake-up.
        let is_within_lead = rounds.until_next <= lead;
        let until_next =
            rounds.until_next + if is_within_lead { rounds.between } else { Span::ZERO };
        (busy * 100 < rounds.between * BUSY_PERCENT).then(|| (until_next - lead).min(SLEEP_MAX))
    }
}

/// Like [`spawn_runtime`](super::spawn_runtime), with the pace for clients when there are no rounds.
pub fn spawn_for_callers(name: String, period: &SharedPeriod) -> std::io::Result<Handle> {
    let (bell, period) = (Arc::<Bell>::default(), period.clone());
    period.0.bells.lock().push(bell.clone());
    let (own, state) = (bell.clone(), Mutex::new((Pacer::default(), Effort::default())));
    let rest = move || {
        let (pacer, effort) = &mut *state.lock();
        let now = super::ORIGIN.elapsed().into();
        match period.rounds_at(now).and_then(|it| effort.sleep(now, thread_cpu().into(), it)) {
            Some(sleep) => own.wait(now + sleep),
            None => pacer.rest(period.get().client_pace().to_duration()),
        }
    };
    let wake = move || {
        crate::stir::CALLERS.stir();
        *bell.state.lock() = Sleeper::default();
    };
    run_on_thread(name, Builder::new_current_thread().on_thread_park(rest).on_thread_unpark(wake))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_sleeps_until_just_before_a_round_unless_it_is_busy() {
        let (mut effort, micros) = (Effort::default(), Span::from_micros);
        let mut sleep = |now: i64, cpu| {
            let rounds = Rounds {
                until_next: micros(3_000 - now % 3_000),
                between: micros(3_000),
                are_across_regions: false,
            };
            effort.sleep(micros(now), micros(cpu), rounds).map(Span::as_micros)
        };
        assert_eq!([sleep(1_000, 50), sleep(2_800, 100)], [Some(1_750), Some(2_950)]);
        assert_eq!([sleep(4_000, 200), sleep(7_000, 1_000)], [Some(1_750), Some(1_733)]);
        assert_eq!([sleep(8_500, 2_900), sleep(10_000, 3_000)], [None, None]);
        assert_eq!(sleep(40_000, 3_100), Some(1_750));
    }

    #[test]
    fn replies_end_a_sleep_whether_they_come_before_it_or_during_it() {
        let (bell, for_ever) = (Bell::default(), Span::from_secs(3_600));
        let ring =
            || bell.ring_for(Replies { are_new: true, are_last: true }, Span::ZERO, Span::ZERO);
        assert!(ring());
        bell.wait(for_ever);
        *bell.state.lock() = Sleeper::default();
        std::thread::scope(|scope| {
            scope.spawn(ring);
            bell.wait(for_ever);
        });
        assert!(bell.state.lock().has_rung);
    }

    #[test]
    fn replies_wait_for_more_or_for_a_timer_that_is_near() {
        let micros = Span::from_micros;
        let outcomes = |calls: &[(i64, bool, bool)]| {
            let mut sleeper = Sleeper { timer: Some(micros(2_750)), ..Sleeper::default() };
            Vec::from_iter(calls.iter().map(|&(now, are_new, are_last)| {
                (
                    sleeper.ring_for(Replies { are_new, are_last }, micros(now), micros(750)),
                    sleeper.has_rung,
                )
            }))
        };
        let (waits, rings, needs_no_bell) = ((false, false), (true, true), (true, false));
        let trickle = [(100, true, false), (500, true, false), (900, false, false)];
        assert_eq!(outcomes(&trickle), [waits, waits, rings]);
        assert_eq!(outcomes(&[(100, true, false), (200, true, true)]), [waits, rings]);
        assert_eq!(outcomes(&[(2_100, true, true)]), [needs_no_bell]);
        assert_eq!(outcomes(&[(100, false, true)]), [needs_no_bell]);
    }
}
