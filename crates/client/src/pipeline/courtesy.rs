//! How many items that were refused for overload may be out at once.
//!
//! After a surge there may be millions. Sent as fast as the nodes take them, they keep every queue
//! full, and new items are slow or refused for as long as the backlog lasts. So the backlog gets
//! only the room that leaves first tries quick, but a tenth of theirs unless they are being refused,
//! and in any case what its deadlines need.

use std::collections::VecDeque;

use meridian_time::{Monotonic, Span};

const PERIOD_MIN: Span = Span::from_millis(25);
/// First tries that take this long on average are quick, whatever they took before. Their p99 is
/// about twice that.
const QUICK: Span = Span::from_millis(12);
/// What first tries usually take is the best second of this many.
const SECONDS_REMEMBERED: usize = 16;
const ALLOWED_MIN: usize = 64;
const LEAST_SHARE: i64 = 10;

#[derive(Clone, Copy, Default)]
struct Tally {
    count: i64,
    total: Span,
}

impl Tally {
    fn mean(self) -> Option<Span> {
        self.total.as_nanos().checked_div(self.count).map(Span::from_nanos)
    }
}

pub struct Courtesy {
    pub out: usize,
    most_out: usize,
    allowed: usize,
    /// The first tries that ended in this period.
    answered: Tally,
    any_refused: bool,
    period_began: Monotonic,
    /// The newest first.
    seconds: VecDeque<Tally>,
    second_began: Monotonic,
    usual: Span,
}

impl Courtesy {
    pub fn new() -> Self {
        Self {
            out: 0,
            most_out: 0,
            allowed: usize::MAX,
            answered: Tally::default(),
            any_refused: false,
            period_began: Monotonic::ZERO,
            seconds: [Tally::default()].into(),
            second_began: Monotonic::ZERO,
            usual: Span::ZERO,
        }
    }

    pub fn has_room(&self) -> bool {
        self.out < self.allowed
    }

    #[inline]
    pub fn first_try_took(&mut self, took: Span) {
        self.answered.count += 1;
        self.answered.total += took;
    }

    pub fn first_try_refused(&mut self) {
        self.any_refused = true;
    }

    /// Called after each turn's retries, with the least rate that will do for the backlog.
    pub fn adapt(&mut self, now: Monotonic, due_per_s: i64) {
        self.most_out = self.most_out.max(self.out);
        let period = now - self.period_began;
        if period < PERIOD_MIN.max(self.usual) {
            return;
        }
        self.period_began = now;
        let answered = std::mem::take(&mut self.answered);
        let most_out = std::mem::take(&mut self.most_out);
        let bearable = QUICK.max(self.usual + Span::from_nanos(self.usual.as_nanos() / 4));
        let is_slow = answered.mean().is_some_and(|mean| mean > bearable);
        let any_refused = std::mem::take(&mut self.any_refused);
        if any_refused || is_slow {
            // Both by Little's law.
            let first_tries_out = answered.total.as_nanos() / period.as_nanos();
            let share = if any_refused { 0 } else { first_tries_out / LEAST_SHARE };
            let due = due_per_s * answered.mean().unwrap_or(period).as_micros() / 1_000_000;
            let least = ALLOWED_MIN.max(due.max(share) as usize);
            self.allowed = (self.allowed.min(most_out) * 3 / 4).max(least);
        } else if let Some(mean) = answered.mean().filter(|_| most_out >= self.allowed) {
            let room = (bearable - mean).as_nanos() * self.allowed as i64 / bearable.as_nanos();
            self.allowed += (room as usize).max(self.allowed / 16);
        } else if answered.count == 0 && most_out >= self.allowed {
            self.allowed *= 4;
        }
        self.remember(now, answered);
    }

    fn remember(&mut self, now: Monotonic, answered: Tally) {
        let Tally { count, total } = &mut self.seconds[0];
        (*count, *total) = (*count + answered.count, *total + answered.total);
        if now - self.second_began >= Span::from_secs(1) {
            self.second_began = now;
            self.usual = self.seconds.iter().filter_map(|it| it.mean()).min().unwrap_or(Span::ZERO);
            self.seconds.truncate(SECONDS_REMEMBERED - 1);
            self.seconds.push_front(Tally::default());
        }
    }
}
