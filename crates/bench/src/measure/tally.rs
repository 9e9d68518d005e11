//! Counts and latencies, in a form that adds up over threads and over hosts.

use std::ops::Range;

use meridian_history::{Answer, Record};
use serde::{Deserialize, Serialize};

use super::latency::Latencies;
use crate::load::{Class, region_of};

/// Answers this long after the load still count towards its rates, which are then taken over the
/// longer time. So an overloaded cluster is not credited with a backlog that it cleared afterwards,
/// and one straggler does not halve the rate of a short run.
const GRACE_US: u64 = 1_000_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// Requests meant to be sent before this are warm-up, and appear only in `seconds`.
    pub window_us: Range<u64>,
    pub same_region: Latencies,
    pub cross_region: Latencies,
    pub wide: Latencies,
    pub reads: Latencies,
    pub audits: Latencies,
    /// The answers that count towards the rates, and when the last of them came.
    pub confirmed: u64,
    pub declined: u64,
    pub read: u64,
    pub last_answer_us: u64,
    /// A missed transfer counts until it was given up.
    pub longest_wait_us: u64,
    /// How far the sender itself fell behind its schedule.
    pub longest_lag_us: u64,
    pub seconds: Vec<Second>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Second {
    /// Of the requests meant to be sent in this second.
    pub transfers: Latencies<2>,
    pub reads: Latencies<2>,
    /// The confirmations that arrived in it.
    pub confirmed: u64,
}

impl Tally {
    /// `sent_us` and `answered_us` are from the start of the load.
    pub fn add(&mut self, record: &Record, class: Class, regions: u32, times_us: (u64, u64)) {
        let (sent_us, answered_us) = times_us;
        let waited_us = answered_us.saturating_sub(record.at_us);
        let missed = matches!(record.answer, Answer::Refused | Answer::Unknown);
        let latency = (!missed).then_some(waited_us);
        let confirmed = matches!(record.answer, Answer::Confirmed(_));
        match class {
            Class::Uncounted => return,
            Class::Transfer => self.second(record.at_us).transfers.add(latency),
            Class::Read => self.second(record.at_us).reads.add(latency),
            Class::Wide | Class::Audit => {}
        }
        if confirmed {
            self.second(answered_us).confirmed += 1;
        }
        if record.at_us < self.window_us.start {
            return;
        }
        let legs = record.op.legs();
        let region = |index: usize| region_of(legs[index].wallet, regions);
        let latencies = match class {
            Class::Read => &mut self.reads,
            Class::Audit => return self.audits.add(latency),
            Class::Wide => &mut self.wide,
            _ if (1..legs.len()).all(|index| region(index) == region(0)) => &mut self.same_region,
            _ => &mut self.cross_region,
        };
        latencies.add(latency);
        self.longest_lag_us = self.longest_lag_us.max(sent_us.saturating_sub(record.at_us));
        if class != Class::Read {
            self.longest_wait_us = self.longest_wait_us.max(waited_us);
        }
        if !missed && answered_us <= self.window_us.end + GRACE_US {
            self.last_answer_us = self.last_answer_us.max(answered_us);
            self.confirmed += u64::from(confirmed);
            self.declined += u64::from(matches!(record.answer, Answer::Declined(..)));
            self.read += u64::from(class == Class::Read);
        }
    }

    fn second(&mut self, at_us: u64) -> &mut Second {
        let index = (at_us / 1_000_000) as usize;
        if index >= self.seconds.len() {
            self.seconds.resize_with(index + 1, Second::default);
        }
        &mut self.seconds[index]
    }

    pub fn merge(&mut self, other: &Self) {
        self.same_region.merge(&other.same_region);
        self.cross_region.merge(&other.cross_region);
        self.wide.merge(&other.wide);
        self.reads.merge(&other.reads);
        self.audits.merge(&other.audits);
        self.confirmed += other.confirmed;
        self.declined += other.declined;
        self.read += other.read;
        self.last_answer_us = self.last_answer_us.max(other.last_answer_us);
        self.longest_wait_us = self.longest_wait_us.max(other.longest_wait_us);
        self.longest_lag_us = self.longest_lag_us.max(other.longest_lag_us);
        for (index, theirs) in (0..).zip(&other.seconds) {
            let ours = self.second(index * 1_000_000);
            ours.transfers.merge(&theirs.transfers);
            ours.reads.merge(&theirs.reads);
            ours.confirmed += theirs.confirmed;
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_history::Op;
    use meridian_model::Leg;
    use meridian_time::{Monotonic, Timestamp};

    use super::*;

    #[test]
    fn latency_runs_from_the_intended_time_and_rates_leave_out_warm_up_repeats_and_backlog() {
        let mut tally = Tally { window_us: 1_000..2_000, ..Tally::default() };
        let mut add = |at_us, payee, class, times_us| {
            let legs = [(1, -1), (payee, 1)].map(|(wallet, change)| Leg { wallet, change });
            let op = Op::Transfer { id: 0, owner: None, legs: legs.into_iter().collect() };
            let (start, end) = (Monotonic::ZERO, Monotonic::ZERO);
            let answer = Answer::Confirmed(Timestamp::ZERO);
            tally.add(&Record { at_us, op, start, end, answer }, class, 3, times_us);
        };
        add(999, 4, Class::Transfer, (999, 1_500));
        add(1_000, 4, Class::Transfer, (1_400, 1_500));
        add(1_000, 4, Class::Uncounted, (1_000, 1_900));
        add(1_999, 2, Class::Transfer, (1_999, 5_001_999));
        assert_eq!(tally.same_region.percentiles().max, Some(0.5));
        assert_eq!((tally.same_region.count(), tally.cross_region.count()), (1, 1));
        assert_eq!((tally.confirmed, tally.last_answer_us), (1, 1_500));
        assert_eq!((tally.longest_wait_us, tally.longest_lag_us), (5_000_000, 400));
        assert_eq!((tally.seconds[0].confirmed, tally.seconds[5].confirmed), (2, 1));
    }
}
