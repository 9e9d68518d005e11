//! A clock that has leapt far ahead bears nobody out, since a ledger that uses such a time must wait for it ever after.
//!
//! The lane cannot tell whether its sources have leapt or its machine was frozen. Another machine that has
//! served the new time shows that it was frozen. Otherwise the sources must return, or an operator must restart the node.

use meridian_protocol::ports::Reading;
use meridian_time::{Monotonic, STEP_MAX, Span, Timestamp};

#[derive(Default)]
pub struct Leap {
    /// The sources' time as the lane last served it, carried on to this reading of the counter.
    expected: Option<(Timestamp, Monotonic)>,
    /// How far they are beyond that, if too far.
    pub size: Option<Span>,
}

impl Leap {
    /// A lane that `is_alone` has no other machine to join by, and serves all but a leap.
    #[inline]
    pub fn watch(&mut self, reading: Reading, has_joined: bool, is_alone: bool) {
        let told = reading.interval.ok().map(|own| own.latest - reading.run.offset);
        let carried = self.served_line_at(reading.counter);
        let step = told.zip(carried).map(|(told, carried)| told - carried);
        self.size = step.filter(|&step| step > STEP_MAX);
        let served = told.filter(|_| (has_joined || is_alone) && self.size.is_none());
        self.expected = served.or(carried).map(|time| (time, reading.counter));
    }

    /// Without the offset.
    #[inline]
    pub fn served_line_at(&self, counter: Monotonic) -> Option<Timestamp> {
        self.expected.map(|(time, at)| time + (counter - at).max(Span::ZERO))
    }

    pub fn accept(&mut self) {
        if let Some(((time, _), size)) = self.expected.as_mut().zip(self.size.take()) {
            *time += size;
        }
    }
}
