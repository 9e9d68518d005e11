//! When each item that has failed is next looked at.
//!
//! Under overload there are millions, and a heap of them took more of the thread than sending did.
//! So times are rounded to a millisecond, and all the alarms of one share a list.

use std::collections::BTreeMap;

use meridian_time::{Monotonic, Span};

use super::table::Key;

const GRAIN_NANOS: i64 = Span::from_millis(1).as_nanos();

#[derive(Clone, Copy)]
pub enum Alarm {
    Deadline,
    Retry,
}

#[derive(Default)]
pub struct Alarms(BTreeMap<Monotonic, Vec<(Alarm, Key)>>);

impl Alarms {
    /// A deadline never rings late, nor a retry early.
    pub fn set(&mut self, at: Monotonic, alarm: Alarm, key: Key) {
        let nanos = match alarm {
            Alarm::Deadline => at.as_nanos(),
            Alarm::Retry => at.as_nanos() + GRAIN_NANOS - 1,
        };
        let at = Monotonic::from_nanos(nanos - nanos % GRAIN_NANOS);
        self.0.entry(at).or_default().push((alarm, key));
    }

    pub fn next(&self) -> Monotonic {
        self.0.first_key_value().map_or(Monotonic::MAX, |(&at, _)| at)
    }

    /// The earliest of those that are due.
    pub fn take_due(&mut self, now: Monotonic) -> Option<Vec<(Alarm, Key)>> {
        self.0.first_entry().filter(|first| *first.key() <= now).map(|first| first.remove())
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}
