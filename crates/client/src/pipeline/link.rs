//! What a pipeline knows of one node: the work given to it, and whether it is alive.
//!
//! A killed node resets its connections, but a paused or cut-off one just goes quiet, and so does
//! a healthy one whose shards are electing. So a node that owes answers and says nothing is pinged,
//! and only one that ignores the ping is suspect. Its connection stays open for a while: whatever
//! it says next both counts as an answer and clears it.
//!
//! A badly starved node speaks for a moment every few seconds, and may be slow to say that it is sick.
//! So after a long silence a node is on *probation*: it gets pings, and work only if no other can.

use std::collections::VecDeque;

use meridian_time::{Monotonic, Span};

use super::table::Key;
use crate::retry::{PATIENCE, SHUN, SILENCE};

/// A node gives up on a request by itself after about this much more.
const SLOW_MAX: Span = Span::from_secs(4);

/// A node whose answers have been slow may be silent for up to this much longer. Any more, and
/// a paused one would hold its work for over the 250 ms that are promised.
const SLOW_SILENCE_MAX: Span = Span::from_millis(90);

/// And only for this long after the last slow one. A node that is behind answers or gives up as often.
const SLOWNESS_LASTS: Span = Span::from_secs(5);

/// In answers: how quickly a node is believed to have become slow, and to be quick again.
const SLOWING: i64 = 4;
const QUICKENING: i64 = 64;

/// Longer than a healthy transfer in one region, so that there are few pings. A farther node gets its round trip.
const QUIET_BEFORE_PING: Span = Span::from_millis(20);

/// TCP backs off while a path is dead, so after this long a new connection recovers sooner.
const SILENCE_BEFORE_REDIAL: Span = Span::from_secs(4);

/// After this much silence a node has lost its leads, so to do without it costs little.
const LONG_SILENCE: Span = Span::from_millis(500);
const PROBATION: Span = Span::from_millis(400);
/// For one that falls silent again, on probation or this soon after. It gets no lead back any sooner.
const PROBATION_AFTER_RELAPSE: Span = Span::from_secs(2);

/// Connecting takes about this many round trips: TCP, TLS and the stream's headers.
const ROUND_TRIPS_TO_CONNECT: i64 = 3;

/// Caps the estimate, since a connection is also slow when the node is.
const ROUND_TRIP_MAX: Span = Span::from_millis(150);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum State {
    #[default]
    Closed,
    Connecting,
    Open,
}

/// A try, and when to stop waiting for it.
#[derive(Clone, Copy)]
pub struct Try {
    pub key: Key,
    pub overdue_at: Monotonic,
}

#[derive(Default)]
pub struct Link {
    pub state: State,
    /// Not sent yet, so surely without effect.
    pub queued: VecDeque<Try>,
    /// Sent, oldest first.
    pub flying: VecDeque<Try>,
    pub sent_at: Monotonic,
    pub routes_asked_at: Monotonic,
    pub broke_at: Monotonic,
    /// It has said that any other node would answer sooner.
    pub is_sick: bool,
    /// Its last connection broke or fell silent, and nothing has been heard from it since.
    suspect: bool,
    shunned_until: Monotonic,
    /// The probation that will begin when it is next heard, and the end of the last.
    probation_due: Option<Span>,
    probation_until: Option<Monotonic>,
    quiet_since: Monotonic,
    /// When the unanswered ping, or the attempt to connect, began.
    asked_at: Option<Monotonic>,
    round_trip: Span,
    /// About what its slower answers have lately taken.
    slow_answer: Span,
    /// The same without rejections. A slow one must not slow a later failover.
    slow_outcome: Span,
    /// When an outcome last bore that out, by taking at least half as long.
    slow_at: Monotonic,
    /// When it last decided an item, or was sent one while it had none.
    pub progress_at: Monotonic,
}

#[inline]
fn follow(estimate: &mut Span, took: Span) {
    let change = (took - *estimate).as_nanos();
    let step = if change > 0 { change / SLOWING } else { change / QUICKENING };
    *estimate += Span::from_nanos(step);
}

impl Link {
    pub fn is_usable(&self, now: Monotonic) -> bool {
        !self.suspect && self.shunned_until <= now
    }

    pub fn is_best_avoided(&self, now: Monotonic) -> bool {
        self.is_sick || self.is_on_probation(now)
    }

    fn is_on_probation(&self, now: Monotonic) -> bool {
        Some(now) < self.probation_until
    }

    pub fn is_silent(&self) -> bool {
        self.suspect && self.state != State::Closed
    }

    /// It answers pings, but asks to be avoided and decides nothing. It is probably cut off from its peers.
    pub fn is_stuck(&self, now: Monotonic) -> bool {
        self.is_sick
            && !self.flying.is_empty()
            && now - self.progress_at > SILENCE + self.round_trip
    }

    pub fn has_work(&self) -> bool {
        !self.queued.is_empty() || !self.flying.is_empty()
    }

    /// Where answers are slow the cluster is short of something, and a second try would cost it more.
    pub fn patience(&self) -> Span {
        PATIENCE + self.round_trip * 2 + (self.slow_answer * 2).min(SLOW_MAX)
    }

    #[inline]
    pub fn answer_took(&mut self, took: Span, now: Monotonic) {
        follow(&mut self.slow_answer, took);
        follow(&mut self.slow_outcome, took);
        if took * 2 >= self.slow_outcome {
            self.slow_at = now;
        }
    }

    pub fn rejection_took(&mut self, took: Span) {
        follow(&mut self.slow_answer, took);
    }

    /// Whether it is time to find out if a node whose connection broke is back.
    pub fn is_due_a_probe(&self, now: Monotonic) -> bool {
        self.suspect && self.state == State::Closed && self.shunned_until <= now
    }

    pub fn shun(&mut self, now: Monotonic) {
        self.shunned_until = now + SHUN;
    }

    /// No handshake with another region is done within [`SILENCE`], so it gets the longest round trips.
    pub fn dialled(&mut self, now: Monotonic, is_far: bool) {
        if is_far {
            self.round_trip = ROUND_TRIP_MAX * ROUND_TRIPS_TO_CONNECT;
        }
        self.state = State::Connecting;
        self.asked_at = Some(now);
    }

    pub fn opened(&mut self, now: Monotonic) {
        let took = now - self.asked_at.unwrap_or(now);
        let estimate = Span::from_nanos(took.as_nanos() / ROUND_TRIPS_TO_CONNECT);
        self.round_trip = estimate.min(ROUND_TRIP_MAX);
        self.state = State::Open;
        self.heard(now);
    }

    pub fn heard(&mut self, now: Monotonic) {
        if let Some(length) = self.probation_due.take() {
            self.probation_until = Some(now + length);
        }
        self.suspect = false;
        self.asked_at = None;
        self.quiet_since = now;
    }

    pub fn broke(&mut self, now: Monotonic) {
        (self.state, self.is_sick, self.broke_at) = (State::Closed, false, now);
        self.suspect = true;
        self.asked_at = None;
        self.shun(now);
    }

    /// Call before adding to `flying`: a node that owed nothing had no reason to speak.
    pub fn sending(&mut self, now: Monotonic) {
        self.sent_at = now;
        if self.flying.is_empty() {
            (self.quiet_since, self.progress_at) = (now, now);
        }
    }

    /// Whether to send a ping now. It then counts as sent.
    pub fn take_ping(&mut self, now: Monotonic) -> bool {
        let due = self.asked_at.is_none()
            && (!self.flying.is_empty() || self.is_on_probation(now))
            && now - self.quiet_since >= QUIET_BEFORE_PING.max(self.round_trip);
        if due {
            self.asked_at = Some(now);
        }
        due
    }

    /// Marks a silent node as suspect. Returns whether its connection should be given up.
    pub fn check_silence(&mut self, now: Monotonic) -> bool {
        if now - self.slow_at > SLOWNESS_LASTS {
            self.slow_outcome = Span::ZERO;
        }
        let silence = now - self.asked_at.unwrap_or(now);
        let slowness =
            (self.slow_outcome * 2 - QUIET_BEFORE_PING * 2).clamp(Span::ZERO, SLOW_SILENCE_MAX);
        self.suspect |= silence > SILENCE + self.round_trip + slowness;
        if self.suspect && self.state == State::Open {
            if self.probation_until.is_some_and(|it| now < it + PROBATION_AFTER_RELAPSE) {
                self.probation_due = Some(PROBATION_AFTER_RELAPSE);
            } else if silence > LONG_SILENCE {
                self.probation_due.get_or_insert(PROBATION);
            }
        }
        silence > SILENCE_BEFORE_REDIAL
    }

    /// This process did not run for a while, which is no evidence against the node.
    pub fn excuse(&mut self, stall: Span, now: Monotonic) {
        self.asked_at = self.asked_at.map(|asked_at| (asked_at + stall).min(now));
    }
}
