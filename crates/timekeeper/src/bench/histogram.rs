//! Spans counted to the microsecond. No served interval is wider than 20 ms, so that is exact.

use meridian_time::{ERROR_BOUND_MAX, Span};
use serde::Serialize;

const BUCKETS: usize = 2 * ERROR_BOUND_MAX.as_micros() as usize + 1;

/// In microseconds, rounded up. `None` if nothing was measured.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: Option<usize>,
    pub p99: Option<usize>,
    pub max: Option<usize>,
}

pub struct Histogram(Vec<u64>);

impl Default for Histogram {
    fn default() -> Self {
        Self(vec![0; BUCKETS])
    }
}

impl Histogram {
    pub fn record(&mut self, span: Span) {
        let micros = (span.as_nanos().max(0) as usize).div_ceil(1_000);
        self.0[micros.min(BUCKETS - 1)] += 1;
    }

    pub fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(mine, theirs)| *mine += theirs);
    }

    pub fn percentiles(&self) -> Percentiles {
        let total: u64 = self.0.iter().sum();
        let at = |percent: u64| {
            let (rank, mut seen) = ((total * percent).div_ceil(100).max(1), 0);
            self.0.iter().position(|count| {
                seen += count;
                seen >= rank
            })
        };
        Percentiles { p50: at(50), p99: at(99), max: at(100) }
    }
}
