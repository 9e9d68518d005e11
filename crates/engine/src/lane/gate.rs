//! Rule 2, commit-wait: nothing that names or depends on timestamp t leaves until `earliest` > t on
//! this machine and on one other. If either clock is right, t is then truly in the past.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use meridian_model::GroupId;
use meridian_time::{Interval, Timestamp};

use crate::ports::Serial;
use crate::wire::CallId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Passenger {
    Call(CallId),
    /// A committed attempt whose locks are held through commit-wait.
    Unlock(GroupId, Serial),
}

#[derive(Default)]
pub struct Gate {
    waiting: BinaryHeap<Reverse<(Timestamp, Passenger)>>,
    /// The highest `earliest` heard first-hand from another machine. Unlike an interval it may be
    /// kept: a time that has passed stays passed.
    second_earliest: Timestamp,
}

impl Gate {
    pub fn hold(&mut self, until: Timestamp, passenger: Passenger) {
        self.waiting.push(Reverse((until, passenger)));
    }

    /// A reading that contradicts our own is dropped: a clock in the far future would otherwise
    /// leave the gate resting on one clock for ever.
    pub fn hear(&mut self, earliest: Timestamp, own: Interval) {
        if earliest <= own.latest {
            self.second_earliest = self.second_earliest.max(earliest);
        }
    }

    /// Every timestamp below this has passed by both clocks.
    pub fn frontier(&self, own: Interval) -> Timestamp {
        own.earliest.min(self.second_earliest)
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn next(&self) -> Option<Timestamp> {
        self.waiting.peek().map(|Reverse((until, _))| *until)
    }

    pub fn release(&mut self, frontier: Timestamp) -> Option<Passenger> {
        (self.next()? < frontier).then(|| self.waiting.pop()).flatten().map(|entry| entry.0.1)
    }

    /// Bounds the queue while the gate is shut and requests time out in front of it.
    pub fn retain(&mut self, mut keep: impl FnMut(Passenger) -> bool) {
        self.waiting.retain(|entry| keep(entry.0.1));
    }
}
