//! How late a lane's turns are for want of a core, and how much of that is the doing of others.

use meridian_protocol::ports::{Delays, Load, Percent};
use meridian_time::Span;

use super::LATE;

/// What the gauge showed at the ticks of one window, added up.
#[derive(Default)]
pub struct Ticks {
    pub count: i64,
    pub flat_out: i64,
    pub wanted: i64,
    /// In percent: what it lost in all, what its process used of its cores, and what was surely taken from it.
    lost: i64,
    own_use: i64,
    taken: i64,
    pub own_round: Span,
}

impl Ticks {
    pub fn add(&mut self, load: Load) {
        let Delays { stolen, stopped, own_use, own_round } = load.delays;
        let with_stops = |lost: Percent| {
            100 - i64::from(100_u16.saturating_sub(lost) * 100_u16.saturating_sub(stopped)) / 100
        };
        self.count += 1;
        self.flat_out += i64::from(load.is_flat_out);
        self.wanted += i64::from(load.wanted);
        self.lost += with_stops(load.withheld);
        self.own_use += i64::from(own_use);
        self.taken += with_stops(stolen);
        self.own_round = self.own_round.max(own_round);
    }

    /// How late others make its turns. Threads that keep a core busy for some share of the time wait for
    /// each other for about that share.
    pub fn wait_for_others(&self) -> Span {
        let wait = |percents| wait_for_a_core(percents, self.count);
        (wait(self.lost) - wait(self.own_use)).max(wait(self.taken))
    }
}

/// How long twice [`LATE`] of work waits, if so many gauges add up to this many percent.
pub fn wait_for_a_core(withheld: i64, count: i64) -> Span {
    Span::from_nanos(2 * LATE.as_nanos() * withheld / (100 * count - withheld).max(1))
}
