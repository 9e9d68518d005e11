//! How much a leader may send to followers that are far behind, and that no majority needs.
//!
//! Sending and applying old entries takes the cores that payments need. So it goes only three times as fast as
//! the log grows, which is enough to end, and faster only while both lanes have time to spare.
//! See journal/catching-up.md.

use std::cell::Cell;

use meridian_protocol::ports::Percent;

/// It is sent in pieces of this size, each of which holds up a lane only briefly.
pub const PIECE_BYTES: u64 = 32 << 10;
/// So many times the log's growth may always be sent.
const LEAST_SPEED: u64 = 3;
/// What may be sent beyond that between two heartbeats: at least, at first on idle lanes, and at most.
const EXTRA_BYTES_MIN: u64 = 4 << 10;
const EXTRA_BYTES_FIRST: u64 = 256 << 10;
const EXTRA_BYTES_MAX: u64 = 64 << 20;
/// A lane that runs or waits for a core for more of its time has none to spare.
const LOAD_MAX: Percent = 75;

#[derive(Default)]
pub struct Allowance {
    /// It is overdrawn by the last piece.
    left: Cell<i64>,
    extra: u64,
    /// Since the last heartbeat.
    was_used: Cell<bool>,
    was_used_up: Cell<bool>,
}

impl Allowance {
    pub fn has_room(&self) -> bool {
        let has_room = self.left.get() > 0;
        self.was_used.set(true);
        self.was_used_up.update(|it| it || !has_room);
        has_room
    }

    pub fn spend(&self, bytes: u64) {
        self.left.update(|left| left - bytes as i64);
    }

    /// The log has grown by so much.
    pub fn earn(&mut self, bytes: u64) {
        self.add(LEAST_SPEED * bytes);
    }

    /// Due with each heartbeat. `load` is the highest of the leader's lane and of those that catch up.
    pub fn renew(&mut self, load: Percent) {
        let spare = u64::from(LOAD_MAX.saturating_sub(load));
        let extra = match (self.was_used.take(), self.was_used_up.take()) {
            // A lane's groups all begin together, so they begin gently on a busy one.
            (false, _) => EXTRA_BYTES_FIRST * spare.pow(2) / u64::from(LOAD_MAX).pow(2),
            _ if spare == 0 => self.extra / 2,
            (true, true) => self.extra + self.extra * spare / u64::from(2 * LOAD_MAX),
            (true, false) => self.extra,
        };
        self.extra = extra.clamp(EXTRA_BYTES_MIN, EXTRA_BYTES_MAX);
        self.add(self.extra);
    }

    /// What is not used is kept for one burst at most.
    fn add(&self, bytes: u64) {
        let most = self.extra.max(bytes).max(PIECE_BYTES);
        self.left.update(|left| (left + bytes as i64).min(most as i64));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The KiB that are sent after each heartbeat, on average, while the log grows by so many.
    fn sent(allowance: &mut Allowance, heartbeats: u64, growth: u64, load: Percent) -> u64 {
        let mut pieces = 0;
        for _ in 0..heartbeats {
            allowance.renew(load);
            for _ in 0..8 {
                allowance.earn((growth << 10) / 8);
                while allowance.has_room() {
                    allowance.spend(PIECE_BYTES);
                    pieces += 1;
                }
            }
        }
        pieces * PIECE_BYTES / 1_024 / heartbeats
    }

    #[test]
    fn busy_lanes_catch_up_three_times_as_fast_as_the_log_grows_and_never_stand_still() {
        assert_eq!(sent(&mut Allowance::default(), 80, 64, 90), 196);
        assert_eq!(sent(&mut Allowance::default(), 80, 0, 90), 4);
    }

    #[test]
    fn spare_time_is_taken_within_seconds_and_given_back_within_one() {
        let allowance = &mut Allowance::default();
        sent(allowance, 20, 64, 10);
        assert!(sent(allowance, 1, 64, 10) > 32 << 10);
        sent(allowance, 10, 64, 90);
        assert!(sent(allowance, 10, 64, 90) < 230);
    }
}
