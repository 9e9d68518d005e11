//! Another reference as this one sees it: open questions, and the last answer.

use std::collections::VecDeque;

use meridian_time::{Interval, Monotonic, Span};

use super::knowing::DOUBT_MAX;
use super::{Status, TICK, estimate};
use crate::Estimate;

/// An answer counts for this many ticks, and is awaited for as long.
pub(super) const FRESH_TICKS: u32 = 10;
const FRESH: Span = Span::from_nanos(TICK.as_nanos() * FRESH_TICKS as i64);
/// A second's worth.
const STEADY_ANSWERS: u32 = 50;

#[derive(Clone, Copy, Debug)]
pub(super) struct Heard {
    pub status: Status,
    pub asked: Monotonic,
    /// The tick in which the question left.
    pub tick: u64,
    pub received: Monotonic,
    /// What it says of true time, on our counter.
    pub sample: Option<Estimate>,
    /// How many answers have come with no long silence between them.
    pub in_a_row: u32,
}

#[derive(Debug, Default)]
pub(super) struct Peer {
    /// Oldest first: each one's nonce, and when it left, by the counter and in ticks.
    open: VecDeque<(u64, Monotonic, u64)>,
    last: Option<Heard>,
    /// How many answers in a row took too long for the two to keep time together.
    slow_in_a_row: u32,
    /// How many have come since the last long silence, or run of slow ones.
    steady_in_a_row: u32,
}

impl Peer {
    pub fn ask(&mut self, nonce: u64, now: Monotonic, tick: u64) {
        if self.open.len() == FRESH_TICKS as usize {
            self.open.pop_front();
        }
        self.open.push_back((nonce, now, tick));
    }

    /// Takes an answer, unless a later question has been answered already.
    pub fn take(&mut self, nonce: u64, status: Status, received: Monotonic) -> Option<Heard> {
        let place = self.open.iter().position(|open| open.0 == nonce)?;
        let (_, asked, tick) = self.open.drain(..=place).next_back()?;
        let sample = status.time.and_then(|time| {
            let latest = estimate(asked, time).project(received).latest;
            // Any failure means that a counter broke during the exchange, or that we slept through it.
            let sound = asked < received && received - asked <= FRESH && time.earliest <= latest;
            sound.then(|| estimate(received, Interval { latest, ..time }))
        });
        let is_slow = received - asked > DOUBT_MAX;
        self.slow_in_a_row = if is_slow { self.slow_in_a_row.saturating_add(1) } else { 0 };
        let in_a_row = self.fresh(received).map_or(1, |last| last.in_a_row.saturating_add(1));
        let goes_on = in_a_row > 1 && self.is_near();
        self.steady_in_a_row = if goes_on { self.steady_in_a_row.saturating_add(1) } else { 0 };
        self.last = Some(Heard { status, asked, tick, received, sample, in_a_row });
        self.last
    }

    pub fn is_near(&self) -> bool {
        self.slow_in_a_row < FRESH_TICKS
    }

    pub fn is_steady(&self, now: Monotonic) -> bool {
        self.fresh(now).is_some() && self.steady_in_a_row >= STEADY_ANSWERS
    }

    /// Its place in the queue of candidates, when it was last heard.
    pub fn turn(&self) -> u32 {
        self.last.map_or(0, |last| last.status.turn)
    }

    pub fn fresh(&self, now: Monotonic) -> Option<Heard> {
        self.last.filter(|last| (Span::ZERO..=FRESH).contains(&(now - last.received)))
    }
}
