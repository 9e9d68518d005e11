//! How long requests spend in this node, from their arrival to their reply.

use std::time::Duration;

use meridian_api::pb;
use meridian_model::{Reply, UsualReply};

/// The buckets' upper bounds. One more bucket takes the rest.
pub const BOUNDS_MICROS: [u64; 20] = [
    250, 500, 1_000, 1_500, 2_000, 3_000, 4_000, 5_000, 7_500, 10_000, 15_000, 25_000, 50_000,
    75_000, 100_000, 150_000, 250_000, 500_000, 1_000_000, 2_500_000,
];

#[derive(Clone, Copy, Debug, Default)]
pub struct Histogram {
    pub counts: [u64; BOUNDS_MICROS.len() + 1],
    pub sum_micros: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Latency {
    micros: u64,
    bucket: usize,
}

impl Latency {
    pub fn of(latency: Duration) -> Self {
        let micros = latency.as_micros() as u64;
        Self { micros, bucket: BOUNDS_MICROS.partition_point(|&bound| bound < micros) }
    }
}

impl Histogram {
    #[inline(always)]
    fn record(&mut self, Latency { micros, bucket }: Latency) {
        self.counts[bucket] += 1;
        self.sum_micros += micros;
    }

    fn add(&mut self, other: &Self) {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        self.sum_micros += other.sum_micros;
    }
}

impl From<Histogram> for pb::Latency {
    fn from(Histogram { counts, sum_micros }: Histogram) -> Self {
        Self { bounds_micros: BOUNDS_MICROS.into(), counts: counts.into(), sum_micros }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Latencies {
    pub transfers: Histogram,
    pub reads: Histogram,
}

impl Latencies {
    #[inline(always)]
    pub fn record(&mut self, reply: &Reply, latency: Latency) {
        match reply {
            Reply::Transfer(_) => self.transfers.record(latency),
            Reply::Balances { .. } => self.reads.record(latency),
            _ => {}
        }
    }

    #[inline(always)]
    pub fn record_usual(&mut self, reply: UsualReply, latency: Latency) {
        if reply.is_transfer() { &mut self.transfers } else { &mut self.reads }.record(latency)
    }

    pub fn add(&mut self, other: &Self) {
        self.transfers.add(&other.transfers);
        self.reads.add(&other.reads);
    }
}
