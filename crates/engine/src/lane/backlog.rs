//! Whether this lane gets more from the others than it can work off.
//!
//! A turn takes every frame that waits. So under overload each turn is longer than the last, until
//! peers take the lane for dead and abort what they had sent it. No sender can see that coming: a
//! popular wallet gets a little from each of them. The lane therefore tells them, and they all slow down.

use meridian_time::Monotonic;

use crate::timing;

/// One long turn may be a pause of the machine's, and is soon made up.
const LONG_TURNS_MAX: u8 = 2;

#[derive(Default)]
pub struct Backlog {
    /// From other lanes, in this turn.
    pub messages: usize,
    last_turn: Monotonic,
    long_turns: u8,
}

impl Backlog {
    /// Returns whether the lane is behind. A turn with few messages was not made late by them.
    pub fn end_turn(&mut self, now: Monotonic, many: usize) -> bool {
        let waited = now - std::mem::replace(&mut self.last_turn, now);
        let is_long = std::mem::take(&mut self.messages) >= many && waited >= timing::BEHIND;
        self.long_turns = if is_long { self.long_turns.saturating_add(1) } else { 0 };
        self.long_turns >= LONG_TURNS_MAX
    }
}

#[test]
fn only_a_run_of_long_and_full_turns_is_a_backlog() {
    let (mut backlog, mut now) = (Backlog::default(), Monotonic::ZERO);
    let mut turn = |millis, messages| {
        now += meridian_time::Span::from_millis(millis);
        backlog.messages = messages;
        backlog.end_turn(now, 100)
    };
    assert!(!turn(500, 1_000) && !turn(5, 1_000) && !turn(5, 1_000));
    assert!(!turn(60, 10) && !turn(60, 10));
    assert!(!turn(60, 1_000) && turn(60, 1_000) && !turn(5, 1_000));
}
