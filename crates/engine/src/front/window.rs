//! Admission control: how many requests a lane works on at once. The rest wait, unstamped, at no cost.
//!
//! Work that is let in faster than it is finished outlives its timeouts and is done again, and
//! throughput collapses. No fixed limit fits: the bottleneck may be this lane, a hot group on
//! another node, or a disk. So the window is what the lane has lately been able to finish in a
//! target time. By Little's law that bounds the latency of admitted work, whatever is slow.

use meridian_time::{Monotonic, Span};

const WINDOW_MIN: usize = 1_024;
/// A fall in the rate is believed slowly, so that a failover does not leave the window shut.
const DECAY: usize = 16;

pub struct Window {
    target: Span,
    size: usize,
    size_min: usize,
    finished: usize,
    period_ends: Monotonic,
    /// Requests that have long been waiting for something that is down. They do not fill the
    /// window, or one lost group would starve all the others.
    pub stalled: usize,
}

impl Window {
    pub fn new(target: Span, requests_max: usize) -> Self {
        // Under a small limit some of it is left for the queue, which the simulator then reaches.
        let size_min = WINDOW_MIN.min(requests_max.div_ceil(2));
        Self {
            target,
            size: size_min,
            size_min,
            finished: 0,
            period_ends: Monotonic::ZERO,
            stalled: 0,
        }
    }

    pub fn has_room(&self, under_way: usize) -> bool {
        under_way < self.size + self.stalled
    }

    pub fn counts_as_stalled(&self, age: Span) -> bool {
        age > self.target * 3
    }

    pub fn finish(&mut self) {
        self.finished += 1;
    }

    pub fn adapt(&mut self, now: Monotonic) {
        if now >= self.period_ends {
            let period = self.target + (now - self.period_ends);
            let per_target = self.finished as i64 * self.target.as_nanos() / period.as_nanos();
            self.size = (self.size - self.size / DECAY).max(per_target as usize).max(self.size_min);
            (self.finished, self.period_ends) = (0, now + self.target);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after a while, for a server that finishes `capacity` a millisecond and takes 5 ms.
    fn settle(window: &mut Window, now: &mut Monotonic, capacity: usize) -> usize {
        for _ in 0..5_000 {
            *now += Span::from_millis(1);
            (0..capacity.min(window.size / 5)).for_each(|_| window.finish());
            window.adapt(*now);
        }
        window.size
    }

    #[test]
    fn the_window_follows_capacity_up_and_down() {
        let (mut window, mut now) = (Window::new(Span::from_millis(40), 1 << 15), Monotonic::ZERO);
        assert_eq!(settle(&mut window, &mut now, 500), 500 * 40);
        assert_eq!(settle(&mut window, &mut now, 100), 100 * 40);
        assert_eq!(settle(&mut window, &mut now, 0), WINDOW_MIN);
    }
}
