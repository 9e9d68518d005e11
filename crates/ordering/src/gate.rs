//! Rule 2, commit-wait: nothing that names or depends on timestamp t leaves until `earliest` > t on
//! this machine and on one other. If either clock is right, t is then truly in the past.
//!
//! Both readings must be taken after the request arrived. An older one may be from a clock that was
//! wrong then, and ours may be the wrong one now. No clock can show that a reading is new, so each
//! frame names the last that its sender had from us, and was read after that one left.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use meridian_protocol::wire::{CallId, Sequence};
use meridian_time::Timestamp;

/// To forget one costs a question to a witness at most.
const READINGS_MAX: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Waiting {
    until: Timestamp,
    call: CallId,
    /// The first frame that left after its request arrived.
    since: Sequence,
}

/// Another machine's `earliest`, read after our frame `heard` had left.
#[derive(Clone, Copy)]
struct SecondReading {
    heard: Sequence,
    earliest: Timestamp,
}

impl SecondReading {
    fn covers(self, other: Self) -> bool {
        self.heard >= other.heard && self.earliest >= other.earliest
    }
}

#[derive(Default)]
pub struct Gate {
    for_own_clock: BinaryHeap<Reverse<Waiting>>,
    /// In no order, since the one with the lowest timestamp may be the last to get a new reading.
    for_second_clock: Vec<Waiting>,
    /// None covers another.
    readings: Vec<SecondReading>,
    has_new_reading: bool,
}

impl Gate {
    pub fn enqueue(&mut self, until: Timestamp, since: Sequence, call: CallId) {
        self.for_own_clock.push(Reverse(Waiting { until, call, since }));
    }

    #[inline]
    pub fn hear(&mut self, heard: Sequence, earliest: Timestamp) {
        let new = SecondReading { heard, earliest };
        if self.readings.iter().any(|old| old.covers(new)) {
            return;
        }
        self.readings.retain(|&old| !new.covers(old));
        if self.readings.len() == READINGS_MAX {
            self.readings.remove(0);
        }
        self.readings.push(new);
        self.has_new_reading = true;
    }

    /// The highest `earliest` that another machine has read since that frame left.
    #[inline]
    pub fn second_earliest(&self, since: Sequence) -> Timestamp {
        let fresh = self.readings.iter().filter(|reading| reading.heard >= since);
        fresh.map(|reading| reading.earliest).max().unwrap_or(Timestamp::ZERO)
    }

    /// What our own clock must pass next.
    pub fn next(&self) -> Option<Timestamp> {
        self.for_own_clock.peek().map(|Reverse(waiting)| waiting.until)
    }

    pub fn lacks_second_reading(&self) -> bool {
        !self.for_second_clock.is_empty()
    }

    /// Takes out those who may leave, each with the time that both clocks have reached for it.
    pub fn release(&mut self, own: Timestamp, needs_second: bool) -> Vec<(CallId, Timestamp)> {
        let mut due = vec![];
        if std::mem::take(&mut self.has_new_reading) || !needs_second {
            due = std::mem::take(&mut self.for_second_clock);
        }
        while self.next().is_some_and(|until| until < own) {
            due.extend(self.for_own_clock.pop().map(|Reverse(waiting)| waiting));
        }
        let mut released = vec![];
        for waiting in due {
            let second = if needs_second { self.second_earliest(waiting.since) } else { own };
            if waiting.until >= own {
                self.for_own_clock.push(Reverse(waiting));
            } else if waiting.until >= second {
                self.for_second_clock.push(waiting);
            } else {
                released.push((waiting.call, own.min(second)));
            }
        }
        released
    }

    /// Bounds the queue while the gate is shut and requests time out in front of it.
    pub fn retain(&mut self, mut keep: impl FnMut(CallId) -> bool) {
        self.for_own_clock.retain(|Reverse(waiting)| keep(waiting.call));
        self.for_second_clock.retain(|waiting| keep(waiting.call));
    }
}

#[test]
fn only_a_reading_from_after_its_request_lets_a_reply_out_and_none_waits_for_another() {
    let (mut gate, at) = (Gate::default(), Timestamp::from_nanos);
    gate.hear(4, at(1_000));
    gate.enqueue(at(10), 7, 1);
    gate.enqueue(at(20), 5, 2);
    assert_eq!(gate.release(at(30), true), []);
    gate.hear(6, at(25));
    assert_eq!(gate.release(at(30), true), [(2, at(25))]);
    gate.hear(7, at(26));
    assert_eq!(gate.release(at(10), true), [], "our own clock has gone back");
    assert_eq!(gate.release(at(11), true), [(1, at(11))]);
}
