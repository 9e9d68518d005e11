//! The requests that wait for [the masters as their second clock](meridian_ordering::TimeOrder::may_ask_masters).

use std::collections::VecDeque;

use meridian_protocol::ports::Effect;
use meridian_protocol::wire::CallId;
use meridian_time::{Monotonic, Span, Timestamp};

use crate::lane::Lane;

/// Nothing wakes a lane when its masters have answered.
const LOOK_AFTER: Span = Span::from_micros(300);
/// A request then goes to a witness after all, as do all others for the next while.
const PATIENCE: Span = Span::from_millis(15);
const PAUSE: Span = Span::from_millis(200);

struct Waiting {
    call: CallId,
    since: Monotonic,
    asked: u64,
    first: Timestamp,
}

#[derive(Default)]
pub struct Checks {
    waiting: VecDeque<Waiting>,
    has_news: bool,
}

impl Checks {
    /// `first` is our own `latest`.
    pub fn enqueue(&mut self, lane: &Lane, call: CallId, first: Timestamp) {
        let (since, asked) = (lane.turn.now, lane.order.check.asked);
        self.waiting.push_back(Waiting { call, since, asked, first });
        self.has_news = true;
    }

    /// The next that has its stamp, or has waited too long for one.
    #[inline]
    pub fn pop(&mut self, lane: &mut Lane) -> Option<(CallId, Option<Timestamp>)> {
        let &Waiting { call, since, asked, first } = self.waiting.front()?;
        let stamp = lane.order.stamp_by_masters(&lane.turn, asked, first);
        if stamp.is_none() && lane.turn.now - since < PATIENCE {
            return None;
        } else if stamp.is_none() {
            lane.order.pause_haste(&lane.turn, PAUSE);
        }
        self.waiting.pop_front();
        Some((call, stamp))
    }

    /// Returns when to look for the answers.
    pub fn ask(&mut self, lane: &mut Lane) -> Span {
        if std::mem::take(&mut self.has_news) {
            lane.turn.effects.push(Effect::CheckClock);
        }
        if self.waiting.is_empty() { Span::MAX } else { LOOK_AFTER }
    }
}
