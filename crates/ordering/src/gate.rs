//! Rule 2, commit-wait: nothing that names or depends on timestamp t leaves until `earliest` > t on
//! this machine and on one other. If either clock is right, t is then truly in the past.
//!
//! Both readings must be taken after the request arrived. An older one may be from a clock that was
//! wrong then, and ours may be the wrong one now. No clock can show that a reading is new, so each
//! frame names the last that its sender had from us, and was read after that one left.
//!
//! With several regions, both clocks must also know that the clocks of all other regions have passed t.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use meridian_protocol::wire::{CallId, Sequence};
use meridian_time::{Span, Timestamp};

/// To forget one costs a question to a witness at most.
const READINGS_MAX: usize = 8;

/// Whose clocks must have passed a timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    OwnRegion,
    AllRegions,
}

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
    own_region: Queue,
    all_regions: Queue,
    /// How far below our clock lies the time that all regions have passed. `None` with one region.
    pub(super) lag: Option<Span>,
}

impl Gate {
    #[inline]
    pub fn enqueue(&mut self, until: Timestamp, since: Sequence, call: CallId) {
        self.enqueue_for(Scope::AllRegions, until, since, call);
    }

    #[inline]
    pub fn enqueue_for(&mut self, scope: Scope, until: Timestamp, since: Sequence, call: CallId) {
        let queue = if self.is_far(scope) { &mut self.all_regions } else { &mut self.own_region };
        queue.enqueue(until, since, call);
    }

    #[inline]
    fn is_far(&self, scope: Scope) -> bool {
        scope == Scope::AllRegions && self.lag.is_some()
    }

    /// `lag` is the other machine's.
    #[inline]
    pub(super) fn hear(&mut self, heard: Sequence, earliest: Timestamp, lag: Span) {
        self.own_region.hear(heard, earliest);
        if self.lag.is_some() || self.all_regions.lacks_second_reading() {
            self.all_regions.hear(heard, earliest - lag);
        }
    }

    /// What has passed by our `earliest`, and by the highest that another machine has read since that frame left.
    #[inline]
    pub(super) fn passed(&self, scope: Scope, own: Timestamp, since: Sequence) -> [Timestamp; 2] {
        match self.lag.filter(|_| scope == Scope::AllRegions) {
            Some(lag) => [own - lag, self.all_regions.second_earliest(since)],
            None => [own, self.own_region.second_earliest(since)],
        }
    }

    /// What our own clock must pass next.
    #[inline]
    pub fn next(&self) -> Option<Timestamp> {
        let far = self.all_regions.next().map(|it| it + self.lag.unwrap_or_default());
        self.own_region.next().into_iter().chain(far).min()
    }

    #[inline]
    pub fn lacks_second_reading(&self) -> bool {
        self.own_region.lacks_second_reading() || self.all_regions.lacks_second_reading()
    }

    /// Takes out those who may leave, each with the time that both clocks have reached for it.
    #[inline]
    pub fn release(&mut self, own: Timestamp, needs_second: bool) -> Vec<(CallId, Timestamp)> {
        let mut released = vec![];
        self.own_region.release(own, needs_second, &mut released);
        if self.all_regions.next().is_some() || self.all_regions.lacks_second_reading() {
            self.all_regions.release(
                own - self.lag.unwrap_or_default(),
                needs_second,
                &mut released,
            );
        }
        released
    }

    /// Bounds the queues while the gate is shut and requests time out in front of it.
    pub fn retain(&mut self, mut keep: impl FnMut(CallId) -> bool) {
        for queue in [&mut self.own_region, &mut self.all_regions] {
            queue.for_own_clock.retain(|Reverse(waiting)| keep(waiting.call));
            queue.for_second_clock.retain(|waiting| keep(waiting.call));
        }
    }
}

#[derive(Default)]
struct Queue {
    for_own_clock: BinaryHeap<Reverse<Waiting>>,
    /// In no order, since the one with the lowest timestamp may be the last to get a new reading.
    for_second_clock: Vec<Waiting>,
    /// None covers another.
    readings: Vec<SecondReading>,
    has_new_reading: bool,
}

impl Queue {
    fn enqueue(&mut self, until: Timestamp, since: Sequence, call: CallId) {
        self.for_own_clock.push(Reverse(Waiting { until, call, since }));
    }

    #[inline]
    fn hear(&mut self, heard: Sequence, earliest: Timestamp) {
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

    #[inline]
    fn second_earliest(&self, since: Sequence) -> Timestamp {
        let fresh = self.readings.iter().filter(|reading| reading.heard >= since);
        fresh.map(|reading| reading.earliest).max().unwrap_or(Timestamp::ZERO)
    }

    #[inline]
    fn next(&self) -> Option<Timestamp> {
        self.for_own_clock.peek().map(|Reverse(waiting)| waiting.until)
    }

    #[inline]
    fn lacks_second_reading(&self) -> bool {
        !self.for_second_clock.is_empty()
    }

    fn release(
        &mut self,
        own: Timestamp,
        needs_second: bool,
        released: &mut Vec<(CallId, Timestamp)>,
    ) {
        let mut due = vec![];
        if std::mem::take(&mut self.has_new_reading) || !needs_second {
            due = std::mem::take(&mut self.for_second_clock);
        }
        while self.next().is_some_and(|until| until < own) {
            due.extend(self.for_own_clock.pop().map(|Reverse(waiting)| waiting));
        }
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
    }
}

#[test]
fn only_a_reading_from_after_its_request_lets_a_reply_out_and_none_waits_for_another() {
    let (mut gate, at) = (Gate::default(), Timestamp::from_nanos);
    gate.hear(4, at(1_000), Span::ZERO);
    gate.enqueue(at(10), 7, 1);
    gate.enqueue(at(20), 5, 2);
    assert_eq!(gate.release(at(30), true), []);
    gate.hear(6, at(25), Span::ZERO);
    assert_eq!(gate.release(at(30), true), [(2, at(25))]);
    gate.hear(7, at(26), Span::ZERO);
    assert_eq!(gate.release(at(10), true), [], "our own clock has gone back");
    assert_eq!(gate.release(at(11), true), [(1, at(11))]);
}

#[test]
fn a_reply_waits_for_all_regions_by_both_clocks_unless_it_is_local() {
    let (at, lag) = (Timestamp::from_nanos, Span::from_nanos);
    let mut gate = Gate { lag: Some(lag(30)), ..Gate::default() };
    gate.enqueue(at(100), 1, 1);
    gate.enqueue_for(Scope::OwnRegion, at(100), 1, 2);
    gate.hear(1, at(135), lag(40));
    assert_eq!((gate.release(at(130), true), gate.next()), (vec![(2, at(130))], Some(at(130))));
    assert_eq!(gate.release(at(135), true), [], "the other machine knows less of the far regions");
    gate.hear(1, at(141), lag(40));
    assert_eq!(gate.release(at(141), true), [(1, at(101))]);
}
