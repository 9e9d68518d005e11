//! When a lane's groups propose.
//!
//! An entry costs its replicas as much as several records do, and the log a sync. The records of
//! one wave of requests reach a group from many lanes, a little apart. So a busy lane lets them
//! gather for a moment, and then all its groups propose at once. A quiet lane waits only before it declines.

use meridian_time::{Monotonic, Span};

use crate::ports::Limits;
use crate::timing;

#[derive(Default)]
pub struct Linger {
    /// Messages for the lane's groups in this period, and whether the last period had many.
    messages: u32,
    is_busy: bool,
    period_ends: Monotonic,
    /// Set while some group has records waiting.
    until: Option<Monotonic>,
    is_insisted_on: bool,
}

impl Linger {
    #[inline]
    pub fn count_message(&mut self) {
        self.messages = self.messages.saturating_add(1);
    }

    /// Whether groups propose in this turn.
    pub fn is_over(&mut self, now: Monotonic, limits: &Limits) -> bool {
        if now >= self.period_ends {
            let is_recent = now - self.period_ends < timing::SWEEP;
            self.is_busy = is_recent && self.messages >= limits.busy_messages;
            (self.messages, self.period_ends) = (0, now + timing::SWEEP);
        }
        let lingers = (self.is_busy || self.is_insisted_on) && limits.linger > Span::ZERO;
        let waited = self.until.take_if(|until| now >= *until || !lingers).is_some();
        self.is_insisted_on &= !waited;
        waited || !lingers
    }

    /// Makes even a quiet lane linger, once.
    pub fn insist(&mut self) {
        self.is_insisted_on = true;
    }

    /// Records were left waiting. The first ones start the wait, and later ones do not extend it.
    pub fn begin(&mut self, now: Monotonic, limits: &Limits) {
        self.until.get_or_insert(now + limits.linger);
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    pub fn wait(&self, now: Monotonic) -> Span {
        self.until.map_or(Span::MAX, |until| until - now)
    }
}

#[test]
fn only_a_busy_lane_lingers_and_never_for_longer_than_its_limit() {
    let limits = Limits { linger: Span::from_millis(1), busy_messages: 2, ..Limits::default() };
    let (mut linger, at) = (Linger::default(), |ms| Monotonic::ZERO + Span::from_millis(ms));
    assert!(linger.is_over(at(0), &limits));
    (0..2).for_each(|_| linger.count_message());
    assert!(!linger.is_over(at(10), &limits));
    linger.begin(at(10), &limits);
    linger.begin(at(11), &limits);
    assert!(linger.is_over(at(11), &limits) && linger.wait(at(11)) == Span::MAX);
    assert!(!linger.is_over(at(12), &limits));
    assert!(linger.is_over(at(20), &limits));
}
