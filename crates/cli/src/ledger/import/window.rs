//! How much may be under way at once. It follows the answers, so that no row waits on a slow link until its deadline.

use std::time::Duration;

const FIRST_LEGS: usize = 256;
const LEGS_MIN: usize = 16;
/// Nodes limit wide transfers by their legs, so many more would wait there until their deadlines.
const LEGS_MAX: usize = 12_288;
/// An answer that takes so much longer than the fastest has waited in a queue.
const QUEUE_TIME: Duration = Duration::from_millis(300);

pub struct Window {
    legs: usize,
    under_way: usize,
    fastest: Duration,
}

impl Window {
    pub fn new() -> Self {
        Self { legs: FIRST_LEGS, under_way: 0, fastest: Duration::MAX }
    }

    pub fn has_room(&self) -> bool {
        self.under_way < self.legs
    }

    pub fn sent(&mut self, legs: usize) {
        self.under_way += legs;
    }

    /// A round of prompt answers doubles the window, and one of slow answers halves it.
    pub fn ended(&mut self, legs: usize, took: Duration) {
        self.fastest = self.fastest.min(took);
        // A window that is not used says nothing of a larger one.
        let growth = if 2 * self.under_way >= self.legs { legs } else { 0 };
        self.legs = match took - self.fastest < QUEUE_TIME {
            true => LEGS_MAX.min(self.legs + growth),
            false => LEGS_MIN.max(self.legs.saturating_sub(legs / 2)),
        };
        self.under_way -= legs;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Sends rows over a link that takes `gap` for each. Gives the time for all, the longest wait and the most at once.
    fn send(
        rows: u32,
        legs: usize,
        gap: Duration,
        round_trip: Duration,
    ) -> (Duration, Duration, usize) {
        let (mut window, mut sent, mut left) = (Window::new(), VecDeque::new(), rows);
        let (mut now, mut link_free, mut longest, mut most) = Default::default();
        loop {
            while left > 0 && window.has_room() {
                window.sent(legs);
                link_free = Duration::max(link_free, now) + gap;
                sent.push_back((now, link_free + round_trip));
                left -= 1;
            }
            most = sent.len().max(most);
            let Some((began, answered)) = sent.pop_front() else { return (now, longest, most) };
            (now, longest) = (answered, Duration::max(longest, answered - began));
            window.ended(legs, now - began);
        }
    }

    #[test]
    fn a_slow_link_is_kept_busy_and_no_row_waits_long_for_it() {
        for (gap_ms, round_trip_ms) in [(1, 1), (1, 700), (10, 100)] {
            let [gap, round_trip] = [gap_ms, round_trip_ms].map(Duration::from_millis);
            let (all, longest, _) = send(30_000, 2, gap, round_trip);
            assert!(all < 40_000 * gap && longest < Duration::from_secs(2), "{all:?} {longest:?}");
        }
    }

    #[test]
    fn a_fast_link_gets_many_narrow_rows_at_once_and_few_wide_ones() {
        let most =
            |legs| send(30_000, legs, Duration::from_micros(1), Duration::from_millis(600)).2;
        assert_eq!([most(2), most(1_000)], [6_144, 13]);
    }
}
