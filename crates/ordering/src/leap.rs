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
    #[inline]
    pub fn watch(&mut self, reading: Reading, has_joined: bool) {
        let told = reading.interval.ok().map(|own| own.latest - reading.run.offset);
        let carried = self.expected.map(|(time, at)| time + (reading.counter - at).max(Span::ZERO));
        let expected = told.filter(|_| has_joined).or(carried);
        self.expected = expected.map(|time| (time, reading.counter));
        self.size = told.zip(expected).map(|(told, expected)| told - expected);
        self.size.take_if(|size| *size <= STEP_MAX);
    }

    pub fn accept(&mut self) {
        if let Some(((time, _), size)) = self.expected.as_mut().zip(self.size.take()) {
            *time += size;
        }
    }
}
