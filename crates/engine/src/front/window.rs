//! Admission control: how many requests a lane works on at once. The rest wait, unstamped, at no cost.
//!
//! Work that is let in faster than it is finished outlives its timeouts and is done again, and
//! throughput collapses. No fixed limit fits: the bottleneck may be this lane, a hot group on
//! another node, or a disk. So the window is what the lane has lately been able to finish in a
//! target time. By Little's law that bounds the latency of admitted work, whatever is slow.
//!
//! A lane that was offered little has learned nothing of what it could finish. So the window closes
//! only while requests queue for it or finish late, and otherwise stands open for a burst. Lateness
//! is the only sign that a lane of a large cluster gets: it is offered too little to fill an open window.
//!
//! A long queue is right for a burst, which it saves a refusal and a retry. One that never empties
//! only makes everything late, so it is then kept short and the excess is refused at the door.

use meridian_time::{Monotonic, Span};

use crate::timing::Profile;

/// A slow disk shuts every window although nothing is busy. A cluster with few groups, and so few
/// fronts in use, still has as much under way as this many would.
const FRONTS_MIN: usize = 12;
/// About what the slowest lane finishes in the target time, so a burst of this size is safe.
const WINDOW_RESTED: usize = 8_192;
/// A fall in the rate is believed slowly, so that a failover does not leave the window shut.
const DECAY: usize = 16;
/// One that has made requests late is believed sooner.
const DECAY_LATE: usize = 4;
/// Old requests count as moving if at their pace they would finish in this many periods.
const MOVING_PERIODS: usize = 25;
/// A queue that has stood for this many periods is overload. The backlog of a failover is gone sooner.
const STANDING_PERIODS: i64 = 12;
const STANDING_MAX: Span = Span::from_secs(3);

pub struct Window {
    /// It must be well above what a request takes with nothing queued, or the window closes for good.
    target: Span,
    size: usize,
    size_min: usize,
    size_rested: usize,
    /// Whether requests were seen waiting in this period.
    pressed: bool,
    /// In how many periods before it, without a break.
    pressed_periods: i64,
    finished: usize,
    /// The sum of their ages.
    took: Span,
    period_ends: Monotonic,
    /// Requests that have long been waiting for something that is down. They do not fill the
    /// window, or one lost group would starve all the others.
    pub stalled: usize,
    /// Requests of that age that finished in this period, and the most in a recent one.
    finished_late: usize,
    late_pace: usize,
    /// Whether frames are so late that it must be a queue, and not a failure, that makes requests old.
    is_congested: bool,
}

impl Window {
    pub fn new(profile: Profile, requests_max: usize, groups: u32) -> Self {
        // Under a small limit some of it is left for the queue, which the simulator then reaches.
        let size_rested = WINDOW_RESTED.min(requests_max.div_ceil(2));
        Self {
            target: profile.admitted_latency,
            size: size_rested,
            size_min: size_min(profile, groups).min(size_rested),
            size_rested,
            pressed: false,
            pressed_periods: 0,
            finished: 0,
            took: Span::ZERO,
            period_ends: Monotonic::ZERO,
            stalled: 0,
            finished_late: 0,
            late_pace: 0,
            is_congested: false,
        }
    }

    pub fn set_profile(&mut self, profile: Profile, groups: u32) {
        self.target = profile.admitted_latency;
        self.size_min = size_min(profile, groups).min(self.size_rested);
    }

    /// Old requests that are finishing are not stalled but queued, behind a lane that is overloaded.
    /// Making room beside them would lengthen that queue without end.
    pub fn has_room(&self, under_way: usize) -> bool {
        let moving = self.late_pace.max(self.finished_late) * MOVING_PERIODS;
        let stalled = if self.is_congested { 0 } else { self.stalled.saturating_sub(moving) };
        under_way < self.size + stalled
    }

    pub fn note_lag(&mut self, lag: Span) {
        self.is_congested = lag * 2 > self.target;
    }

    pub fn lets_queue(&self, queued: usize) -> bool {
        queued < self.size / 2
            || self.pressed_periods < STANDING_PERIODS
                && self.target * self.pressed_periods < STANDING_MAX
    }

    pub fn counts_as_stalled(&self, age: Span) -> bool {
        age > self.target * 3
    }

    pub fn finish(&mut self, age: Span) {
        self.finished_late += usize::from(self.counts_as_stalled(age));
        self.finished += 1;
        self.took += age;
    }

    pub fn adapt(&mut self, now: Monotonic, under_way: usize, any_queued: bool) {
        self.pressed |= any_queued;
        if now >= self.period_ends {
            let period = self.target + (now - self.period_ends);
            let per_target = self.finished as i64 * self.target.as_nanos() / period.as_nanos();
            let is_late = std::mem::take(&mut self.took) > self.target * self.finished as i64;
            let kept = match (is_late || self.is_congested, self.pressed) {
                (true, _) => self.size.min(under_way) * (DECAY_LATE - 1) / DECAY_LATE,
                (false, true) => self.size - self.size / DECAY,
                (false, false) => {
                    (self.size - self.size / DECAY).max(self.size_rested.min(2 * self.size))
                }
            };
            self.size = kept.max(per_target as usize).max(self.size_min);
            self.late_pace = (self.late_pace / 2).max(std::mem::take(&mut self.finished_late));
            self.pressed_periods =
                if self.pressed { self.pressed_periods.saturating_add(1) } else { 0 };
            (self.finished, self.pressed, self.period_ends) = (0, false, now + self.target);
        }
    }
}

fn size_min(profile: Profile, groups: u32) -> usize {
    (profile.admitted_min * FRONTS_MIN / groups as usize)
        .clamp(profile.admitted_min, WINDOW_RESTED / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW_MIN: usize = Profile::ONE_REGION.admitted_min;

    /// The window after a while, for a server that finishes `capacity` a millisecond and takes 5 ms.
    fn settle(window: &mut Window, now: &mut Monotonic, capacity: usize) -> usize {
        for _ in 0..5_000 {
            *now += Span::from_millis(1);
            (0..capacity.min(window.size / 5)).for_each(|_| window.finish(Span::ZERO));
            window.adapt(*now, 0, true);
        }
        window.size
    }

    #[test]
    fn the_window_follows_capacity_up_and_down() {
        let (mut window, mut now) =
            (Window::new(Profile::ONE_REGION, 1 << 15, 24), Monotonic::ZERO);
        assert_eq!(settle(&mut window, &mut now, 500), 500 * 40);
        assert_eq!(settle(&mut window, &mut now, 100), 100 * 40);
        assert_eq!(settle(&mut window, &mut now, 0), WINDOW_MIN);
    }

    #[test]
    fn old_requests_make_room_only_while_they_do_not_move() {
        let mut window = Window::new(Profile::ONE_REGION, 1 << 15, 24);
        window.stalled = 10_000;
        assert!(window.has_room(WINDOW_RESTED + 9_999));
        (0..400).for_each(|_| window.finish(Span::from_secs(1)));
        assert!(!window.has_room(WINDOW_RESTED));
        (1..20).for_each(|n| window.adapt(Monotonic::ZERO + Span::from_millis(40 * n), 0, false));
        assert!(window.has_room(WINDOW_RESTED + 9_999));
    }

    #[test]
    fn a_queue_may_be_long_only_until_it_has_stood_for_a_while() {
        let (mut window, mut now) =
            (Window::new(Profile::ONE_REGION, 1 << 15, 24), Monotonic::ZERO);
        window.adapt(now, 0, true);
        assert!(window.lets_queue(20_000));
        let size = settle(&mut window, &mut now, 100);
        assert!(window.lets_queue(size / 4) && !window.lets_queue(size));
        (1..=2).for_each(|period| window.adapt(now + Span::from_millis(40 * period), 0, false));
        assert!(window.lets_queue(20_000));
    }

    #[test]
    fn a_lane_with_nothing_queued_makes_room_for_a_burst() {
        let (mut window, mut now) =
            (Window::new(Profile::ONE_REGION, 1 << 15, 24), Monotonic::ZERO);
        settle(&mut window, &mut now, 0);
        assert!(!window.has_room(WINDOW_MIN));
        for _ in 0..5 {
            now += Span::from_millis(40);
            window.adapt(now, 0, false);
        }
        assert!(window.has_room(WINDOW_RESTED - 1) && !window.has_room(WINDOW_RESTED));
    }
}
