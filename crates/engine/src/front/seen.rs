//! Requests whose callers have seen a timestamp that our clock has yet to pass.
//!
//! Any number of frozen clocks bear each other out, but a caller knows what it was last told. So a request
//! is stamped only above that. It is never raised to it, and so no false word gets into a log.
//! An answer leaves only once its timestamp has passed, so with a right clock nothing waits here.
//!
//! They wait before admission, where they hold no place that another request could want.

use meridian_model::Request;
use meridian_protocol::ports::{RequestTime, Ticket};
use meridian_time::{Interval, Monotonic, Span};

/// One that is further ahead is refused at once, since its caller does better to ask another node.
const WAIT_MAX: Span = Span::from_millis(100);
const WAITING_MAX: usize = 256;

pub struct Ahead {
    pub ticket: Ticket,
    pub request: Request,
    pub time: RequestTime,
}

#[derive(Default)]
pub struct Seen {
    /// Each with the lane's time by which a right clock has passed its `seen`.
    waiting: Vec<(Monotonic, Ahead)>,
}

impl Seen {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// Returns false if it must be refused instead.
    pub fn hold(&mut self, now: Monotonic, own: Interval, ahead: Ahead) -> bool {
        let wait = ahead.time.seen - own.earliest;
        let has_room = wait <= WAIT_MAX && self.waiting.len() < WAITING_MAX;
        if has_room {
            self.waiting.push((now + wait + Span::NANOSECOND, ahead));
        }
        has_room
    }

    pub fn take_due(&mut self, now: Monotonic) -> Vec<Ahead> {
        self.waiting.extract_if(.., |it| it.0 <= now).map(|it| it.1).collect()
    }

    /// How long until the next is due.
    pub fn wait(&self, now: Monotonic) -> Span {
        self.waiting.iter().map(|it| it.0 - now).min().unwrap_or(Span::MAX)
    }
}
