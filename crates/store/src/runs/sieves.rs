//! What a node keeps of its filters in memory, within a fixed budget.
//!
//! Room is made by halving the [sieve](super::sieve) that frees the most memory for the reads that it adds.
//! A book that checks no new transfers, as a follower's does not, goes first.

use std::collections::BinaryHeap;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Weak};
use std::time::Duration;

use meridian_model::GroupId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::file::Source;
use super::filter::{Filter, LINE_WORDS};
use super::sieve::{Shape, Sieve};
use crate::host::Host;
use crate::stats::Counters;

/// Making room frees this share of the budget, so that it is seldom needed.
const SLACK_DIVISOR: u64 = 32;
/// Screens leave this share of it to the sieves of runs that no union has yet.
const UNSCREENED_DIVISOR: u64 = 6;
/// A book is *in demand* for this long after new transfers have asked its filters.
const DEMAND: Duration = Duration::from_secs(5);
/// What a read counts for: of any book, of one in demand, and of its screen, which all its transfers ask.
const WEIGHTS: [u64; 3] = [1, 100, 100_000];

/// What halving a sieve frees, for each read that it adds.
fn gain_of_halving(shape: Shape, weight: u64) -> u64 {
    let percent_more_reads = match shape.width {
        0 => return 0,
        1 => 69,
        2 => 21,
        4 => 9,
        _ => 1,
    };
    ((shape.bytes() - shape.halved().bytes()) << 24) / (percent_more_reads * weight)
}

/// One sieve's part of the budget.
pub struct Share {
    group: GroupId,
    is_screen: bool,
    sieve: Mutex<Arc<Sieve>>,
    counters: Arc<Counters>,
}

impl Share {
    /// Whoever keeps this must let go of it when [`Sieves::changes`] changes.
    pub fn sieve(&self) -> Arc<Sieve> {
        self.sieve.lock().clone()
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.counters.filter_bytes.subtract(self.sieve.get_mut().shape.bytes());
    }
}

/// All of a node's sieves. What they take is counted in `filter_bytes`, which rises only under the lock and
/// never above the budget. A sieve that is being halved, or a screen that is being made again, exists twice meanwhile.
pub struct Sieves {
    host: Arc<dyn Host>,
    budget: u64,
    shares: Mutex<Vec<Weak<Share>>>,
    /// When each book was last in demand, and how many decisions it had.
    demand: Mutex<FxHashMap<GroupId, (Duration, u64)>>,
    changes: AtomicU64,
    counters: Arc<Counters>,
}

impl Sieves {
    pub fn new(host: Arc<dyn Host>, budget: u64, counters: Arc<Counters>) -> Self {
        let (shares, demand, changes) = Default::default();
        Self { host, budget, shares, demand, changes, counters }
    }

    /// How often a sieve that may be in use has been replaced.
    #[inline]
    pub fn changes(&self) -> u64 {
        self.changes.load(Acquire)
    }

    pub fn note_demand(&self, group: GroupId, decisions: u64) {
        self.demand.lock().insert(group, (self.host.now(), decisions));
    }

    fn in_demand(&self) -> FxHashMap<GroupId, u64> {
        let (demand, now) = (self.demand.lock(), self.host.now());
        let recent = demand.iter().filter(|(_, (at, _))| now - *at < DEMAND);
        recent.map(|(&group, &(_, decisions))| (group, decisions)).collect()
    }

    /// The most bytes for the screen of a book. Those in demand get the same for each decision.
    pub fn room_for_screen(&self, group: GroupId, decisions: u64) -> u64 {
        let others: u64 = self.in_demand().iter().filter(|it| *it.0 != group).map(|it| it.1).sum();
        let all = self.budget - self.budget / UNSCREENED_DIVISOR;
        (u128::from(all) * u128::from(decisions) / u128::from(others + decisions).max(1)) as u64
    }

    /// Reads a new run's sieve, as wide as there is room for. Not for a lane. `check` is given a sieve
    /// that is made of unbound lines.
    pub fn insert(
        &self,
        filter: Filter,
        source: Source,
        check: impl FnOnce(&Sieve) -> io::Result<()>,
    ) -> io::Result<Arc<Share>> {
        let share = self.enrol(source.file.group, false);
        let shape = self.reserve(&share, Shape { lines: filter.lines, width: LINE_WORDS });
        let give_up = |_: &_| self.counters.filter_bytes.subtract(shape.bytes());
        let (sieve, is_bound) = Sieve::load(filter, source, shape.width).inspect_err(give_up)?;
        *share.sieve.lock() = Arc::new(sieve);
        if !is_bound {
            check(&share.sieve())?;
        }
        Ok(share)
    }

    /// A share that has no room yet.
    pub fn enrol(&self, group: GroupId, is_screen: bool) -> Arc<Share> {
        let sieve = Mutex::new(Arc::new(Sieve::empty(Shape { lines: 0, width: 0 })));
        let share = Arc::new(Share { group, is_screen, sieve, counters: self.counters.clone() });
        let mut shares = self.shares.lock();
        if shares.len() == shares.capacity() {
            shares.retain(|share| share.strong_count() > 0);
        }
        shares.push(Arc::downgrade(&share));
        share
    }

    /// Gives a share this sieve, or what there is room for of it. It must have all that the last one had.
    pub fn replace(&self, share: &Share, mut sieve: Sieve) {
        self.evict([share]);
        let shape = self.reserve(share, sieve.shape);
        while sieve.shape.width > shape.width {
            sieve = sieve.halved();
        }
        let _lock = self.shares.lock();
        *share.sieve.lock() = Arc::new(sieve);
        self.changes.fetch_add(1, Release);
    }

    /// Takes all their room.
    pub fn evict<'a>(&self, shares: impl IntoIterator<Item = &'a Share>) {
        let _lock = self.shares.lock();
        for share in shares {
            self.narrow(share, Sieve::empty(Shape { lines: 0, width: 0 }));
        }
    }

    /// If it still has that sieve, any later half of it has all that has been added so far.
    pub fn is_still(&self, share: &Share, sieve: &Arc<Sieve>) -> bool {
        let _lock = self.shares.lock();
        Arc::ptr_eq(&share.sieve(), sieve)
    }

    /// Makes room for a sieve, and returns what may be kept of it.
    fn reserve(&self, new: &Share, mut shape: Shape) -> Shape {
        let (shares, used) = (self.shares.lock(), &self.counters.filter_bytes);
        if used.get() + shape.bytes() > self.budget {
            let in_demand = self.in_demand();
            let weight = |share: &Share| {
                let is_in_demand = in_demand.contains_key(&share.group);
                WEIGHTS[usize::from(is_in_demand) * (1 + usize::from(share.is_screen))]
            };
            let gain = |share: &Share| gain_of_halving(share.sieve().shape, weight(share));
            let shares: Vec<_> = shares.iter().filter_map(Weak::upgrade).collect();
            let mut best: BinaryHeap<_> = shares.iter().map(|share| gain(share)).zip(0..).collect();
            let target = self.budget - self.budget / SLACK_DIVISOR;
            while shape.width > 0 && used.get() + shape.bytes() > target {
                let own = gain_of_halving(shape, weight(new));
                match best.peek_mut().filter(|top| top.0 > own) {
                    Some(mut top) => {
                        let share = &shares[top.1];
                        self.narrow(share, share.sieve().halved());
                        top.0 = gain(share);
                    }
                    None => shape = shape.halved(),
                }
            }
        }
        used.add(shape.bytes());
        shape
    }

    fn narrow(&self, share: &Share, narrow: Sieve) {
        let bytes = narrow.shape.bytes();
        let wide = std::mem::replace(&mut *share.sieve.lock(), Arc::new(narrow));
        self.counters.filter_bytes.subtract(wide.shape.bytes() - bytes);
        self.changes.fetch_add(1, Release);
    }
}
