//! Transfers whose outcome nobody learned. Each may take effect once, whole, at any timestamp above
//! everything that had ended when it was sent. So a balance is the replayed one plus some subset of
//! them, and a read that only one of them can explain proves that it has happened.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use meridian_model::{Leg, WalletId};
use meridian_time::{Monotonic, Timestamp};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::identities::Undecided;
use super::{Domain, Lines};

/// With more than this many on one wallet, only the range of their sums is checked.
const SUBSETS_OF_MAX: usize = 10;

pub(super) struct Doubts<'a> {
    all: &'a [Undecided],
    /// Those that cannot have happened yet, each with the timestamp it must exceed, highest first.
    waiting: Vec<(Timestamp, usize)>,
    by_wallet: FxHashMap<WalletId, Possible>,
}

#[derive(Default)]
struct Possible {
    changes: FxHashMap<usize, i64>,
    debits: i128,
    credits: i128,
}

impl<'a> Doubts<'a> {
    pub fn new(lines: &Lines, all: &'a [Undecided]) -> Self {
        let floors = floors(lines, all);
        let floor = |transfer: &Undecided| transfer.sent.iter().map(|sent| floors[sent]).min();
        let mut waiting: Vec<_> = all.iter().filter_map(floor).zip(0..).collect();
        waiting.sort_unstable_by(|a, b| b.cmp(a));
        Self { all, waiting, by_wallet: FxHashMap::default() }
    }

    pub fn advance_to(&mut self, ts: Timestamp) {
        while let Some((_, index)) = self.waiting.pop_if(|(floor, _)| *floor < ts) {
            for leg in self.all[index].legs.iter() {
                let possible = self.by_wallet.entry(leg.wallet).or_default();
                possible.changes.insert(index, leg.change);
                possible.debits += i128::from(leg.change.min(0));
                possible.credits += i128::from(leg.change.max(0));
            }
        }
    }

    /// How far the wallet may be from its replayed balance.
    #[inline]
    pub fn range(&self, wallet: WalletId) -> RangeInclusive<i128> {
        self.by_wallet.get(&wallet).map_or(0..=0, |possible| possible.debits..=possible.credits)
    }

    /// The transfers that must have happened if the wallet is `excess` above its replayed balance,
    /// or `None` if it cannot be.
    #[inline]
    pub fn explain(&self, wallet: WalletId, excess: i128) -> Option<Vec<usize>> {
        if excess == 0 {
            return Some(Vec::new());
        }
        let changes = &self.by_wallet.get(&wallet)?.changes;
        if changes.len() > SUBSETS_OF_MAX {
            return self.range(wallet).contains(&excess).then(Vec::new);
        }
        let members =
            |set: u32| changes.iter().zip(0..).filter(move |(_, bit)| set >> bit & 1 == 1);
        let sum = |set| members(set).map(|((_, &change), _)| i128::from(change)).sum::<i128>();
        let fitting = (0..1 << changes.len()).filter(|&set| sum(set) == excess);
        let in_all = fitting.reduce(|a, b| a & b)?;
        Some(members(in_all).map(|((&index, _), _)| index).collect())
    }

    /// Ends the doubt about a transfer that has happened, and returns the legs to replay.
    pub fn settle(&mut self, index: usize) -> &'a [Leg] {
        for leg in self.all[index].legs.iter() {
            let possible = self.by_wallet.get_mut(&leg.wallet).expect("it was possible");
            possible.changes.remove(&index);
            possible.debits -= i128::from(leg.change.min(0));
            possible.credits -= i128::from(leg.change.max(0));
        }
        &self.all[index].legs
    }
}

/// For each time at which one was sent, the highest fresh timestamp answered before it.
fn floors(lines: &Lines, all: &[Undecided]) -> FxHashMap<(Domain, Monotonic), Timestamp> {
    let mut sends: Vec<_> = all.iter().flat_map(|transfer| transfer.sent.clone()).collect();
    if sends.is_empty() {
        return FxHashMap::default();
    }
    sends.sort_unstable();
    sends.dedup();
    let just_before: Vec<_> = sends.iter().map(|_| AtomicI64::new(i64::MIN)).collect();
    lines.all().for_each(|(_, domain, record)| {
        let next = sends.partition_point(|&send| send <= (domain, record.end));
        if let Some(ts) = record.fresh_timestamp()
            && sends.get(next).is_some_and(|send| send.0 == domain)
        {
            just_before[next].fetch_max(ts.as_nanos(), Relaxed);
        }
    });
    let mut highest = vec![i64::MIN; lines.drift_ppm.len()];
    let floors = sends.into_iter().zip(just_before).map(|(send, ts)| {
        highest[send.0] = highest[send.0].max(ts.into_inner());
        (send, Timestamp::from_nanos(highest[send.0]))
    });
    floors.collect()
}
