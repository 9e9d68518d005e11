//! What a node pays to use its clock.

use std::hint::black_box;

use meridian_time::Span;

use super::histogram::{Histogram, Percentiles};
use crate::{Clock, raw_counter};

/// The mean over the median batch, so that a batch which lost the processor does not count.
pub fn read_ns(clock: &Clock) -> f64 {
    const BATCH: u32 = 10_000;
    let mut batches = [(); 101].map(|()| {
        let began = raw_counter();
        for _ in 0..BATCH {
            black_box(clock.read());
        }
        raw_counter() - began
    });
    batches.sort();
    batches[batches.len() / 2].as_nanos() as f64 / f64::from(BATCH)
}

pub fn wait_lateness(clock: &Clock) -> Percentiles {
    let mut lateness = Histogram::default();
    for _ in 0..1_000 {
        let Ok(now) = clock.read().interval else { continue };
        let target = now.earliest + Span::from_micros(200);
        if let Ok(after) = clock.wait_until_past(target) {
            lateness.record(after.earliest - target);
        }
    }
    lateness.percentiles()
}
