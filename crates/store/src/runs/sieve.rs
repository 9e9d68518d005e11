//! What a node keeps of its runs' filters in memory, within a fixed budget.
//!
//! A *sieve* is the first 8, 4, 2, 1 or 0 words of every line of a filter. Like the filter it never
//! says "not here" wrongly. A narrower one only sends more new transfers on to the line in the file:
//! about 1%, 10% and 31% of them, and then all. Room is made by halving the sieve that frees the most
//! memory for the reads that it adds. A book that causes no reads, as a follower's does not, goes first.
//!
//! Each word gives up one bit for parity. A line that fails it lets every identity through to the disk.

use std::collections::BinaryHeap;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Weak};
use std::time::Duration;

use meridian_model::{GroupId, fetch_each};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::file::Source;
use super::filter::{Filter, LINE_WORDS, Line, bits_of, line_of};
use crate::host::Host;
use crate::memory::Words;
use crate::memory::parity::{is_even, made_even};
use crate::stats::Counters;

/// Making room frees this share of the budget, so that it is seldom needed.
const SLACK_DIVISOR: u64 = 32;
/// A book is *in demand* for this long after a new transfer has needed a line of its filters.
const DEMAND: Duration = Duration::from_secs(5);
/// What a read counts for: of any book, of one in demand, and of its union. The next union ends the
/// reads of a run's filter, but a union's own go on.
const WEIGHTS: [u64; 3] = [1, 100, 400];

/// A sieve is filled so many words at a time.
const PIECE_WORDS: usize = 2_048;

/// To a hash, this bit of each word counts as set.
const PARITY: u64 = 1;

pub struct Sieve {
    lines: u64,
    width: usize,
    words: Words,
}

fn bytes_of(lines: u64, width: usize) -> u64 {
    lines * width as u64 * 8
}

/// What halving a sieve frees, for each read that it adds.
fn gain_of_halving(lines: u64, width: usize, weight: u64) -> u64 {
    let percent_more_reads = match width {
        0 => return 0,
        1 => 69,
        2 => 21,
        4 => 9,
        _ => 1,
    };
    (bytes_of(lines, width - width / 2) << 16) / (percent_more_reads * weight)
}

#[inline(always)]
fn lets_through(line: &[u64], bits: &Line) -> bool {
    let absent = line.iter().zip(bits).fold(0, |any, (&word, bit)| any | bit & !u64::from_le(word));
    (absent & !PARITY == 0) | !is_even(line.iter().fold(0, |all, word| all ^ word))
}

impl Sieve {
    fn none(lines: u64) -> Self {
        Self { lines, width: 0, words: Words::zeroed(0) }
    }

    /// `fill` is given the number of a line, and the room for it and some that follow.
    fn build(
        lines: u64,
        width: usize,
        mut fill: impl FnMut(u64, &mut [u64]) -> io::Result<()>,
    ) -> io::Result<Self> {
        let (mut words, mut first) = (Words::zeroed(lines as usize * width), 0);
        for piece in words.all_mut().chunks_mut(PIECE_WORDS) {
            fill(first, piece)?;
            first += (piece.len() / width) as u64;
        }
        Ok(Self { lines, width, words })
    }

    /// Also returns whether all its lines were bound.
    fn load(filter: Filter, source: Source, width: usize) -> io::Result<(Self, bool)> {
        let (mut lines, mut is_bound) = (Vec::new(), true);
        let sieve = Self::build(filter.lines, width, |first, piece| {
            lines.resize(piece.len() / width, [0; LINE_WORDS]);
            is_bound &= filter.read(source, first, &mut lines)?;
            for (kept, line) in piece.chunks_mut(width).zip(&lines) {
                kept.iter_mut().zip(line).for_each(|(kept, &word)| *kept = made_even(word, PARITY));
            }
            Ok(())
        })?;
        Ok((sieve, is_bound))
    }

    fn halved(&self) -> Self {
        let width = self.width / 2;
        let halved = Self::build(self.lines, width, |first, piece| {
            for (kept, line) in piece.chunks_mut(width).zip(first..) {
                kept.copy_from_slice(&self.line(line)[..width]);
            }
            Ok(())
        });
        halved.expect("nothing is read")
    }

    fn bytes(&self) -> u64 {
        bytes_of(self.lines, self.width)
    }

    #[inline]
    fn line(&self, number: u64) -> &[u64] {
        &self.words.all()[number as usize * self.width..][..self.width]
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        self.line(line_of(hash, self.lines))
            .first()
            .inspect(|&it| meridian_model::prefetch_beyond(it, 0));
    }

    #[inline]
    pub fn may_hold(&self, hash: u64) -> bool {
        lets_through(self.line(line_of(hash, self.lines)), &bits_of(hash))
    }

    /// Sets the doubts of the hashes that it [may hold](Self::may_hold), given their [`bits_of`].
    #[inline]
    pub fn sift(&self, hashes: &[u64], bits: &[Line], doubts: &mut [bool]) {
        let (words, all) = (self.words.all(), hashes.iter().zip(bits).zip(doubts));
        let number = |hash| line_of(hash, self.lines) as usize;
        fetch_each(hashes.iter().filter_map(|&hash| words.get(number(hash) * self.width)));
        if self.is_whole() {
            let lines = words.as_chunks::<LINE_WORDS>().0;
            all.for_each(|((&hash, bits), doubt)| {
                *doubt |= lets_through(&lines[number(hash)], bits)
            });
        } else {
            let line = |hash| &words[number(hash) * self.width..][..self.width];
            all.for_each(|((&hash, bits), doubt)| *doubt |= lets_through(line(hash), bits));
        }
    }

    /// Whether the filter in the file has nothing to add.
    pub fn is_whole(&self) -> bool {
        self.width == LINE_WORDS
    }
}

/// One filter's part of the budget.
pub struct Share {
    group: GroupId,
    is_union: bool,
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
        self.counters.filter_bytes.subtract(self.sieve.get_mut().bytes());
    }
}

/// All of a node's sieves. What they take is counted in `filter_bytes`, which rises only under the
/// lock and never above the budget. A sieve that is being halved exists twice for a moment.
pub struct Sieves {
    host: Arc<dyn Host>,
    budget: u64,
    shares: Mutex<Vec<Weak<Share>>>,
    /// When each book's filters were last read.
    read_at: Mutex<FxHashMap<GroupId, Duration>>,
    changes: AtomicU64,
    counters: Arc<Counters>,
}

impl Sieves {
    pub fn new(host: Arc<dyn Host>, budget: u64, counters: Arc<Counters>) -> Self {
        let (shares, read_at, changes) = Default::default();
        Self { host, budget, shares, read_at, changes, counters }
    }

    /// How often a sieve that may be in use has been replaced.
    #[inline]
    pub fn changes(&self) -> u64 {
        self.changes.load(Acquire)
    }

    pub fn note_reads(&self, group: GroupId) {
        self.read_at.lock().insert(group, self.host.now());
    }

    /// Reads a new run's sieve, as wide as there is room for. Not for a lane. `check` is given a sieve
    /// that is made of unbound lines.
    pub fn insert(
        &self,
        filter: Filter,
        source: Source,
        check: impl FnOnce(&Sieve) -> io::Result<()>,
    ) -> io::Result<Arc<Share>> {
        let share = self.enrol(source.file.group, filter, false);
        if !self.load(&share, filter, source)? {
            check(&share.sieve())?;
        }
        Ok(share)
    }

    /// A share that has no room yet.
    pub fn enrol(&self, group: GroupId, filter: Filter, is_union: bool) -> Arc<Share> {
        let sieve = Mutex::new(Arc::new(Sieve::none(filter.lines)));
        let share = Arc::new(Share { group, is_union, sieve, counters: self.counters.clone() });
        let mut shares = self.shares.lock();
        if shares.len() == shares.capacity() {
            shares.retain(|share| share.strong_count() > 0);
        }
        shares.push(Arc::downgrade(&share));
        share
    }

    /// Takes all their room from some shares, and then gives one that has none what it is due.
    pub fn pass_on<'a>(
        &self,
        from: impl Iterator<Item = &'a Share>,
        to: &Share,
        filter: Filter,
        source: Source,
    ) -> io::Result<()> {
        let lock = self.shares.lock();
        from.for_each(|share| self.narrow(share, Sieve::none(share.sieve().lines)));
        drop(lock);
        self.load(to, filter, source)?;
        self.changes.fetch_add(1, Release);
        Ok(())
    }

    /// Returns whether all its lines were bound.
    fn load(&self, share: &Share, filter: Filter, source: Source) -> io::Result<bool> {
        let width = self.reserve(share, filter.lines);
        let give_up = |_: &_| self.counters.filter_bytes.subtract(bytes_of(filter.lines, width));
        let (sieve, is_bound) = Sieve::load(filter, source, width).inspect_err(give_up)?;
        *share.sieve.lock() = Arc::new(sieve);
        Ok(is_bound)
    }

    /// Makes room for a sieve of so many lines, and returns its width.
    fn reserve(&self, new: &Share, lines: u64) -> usize {
        let (shares, used, mut width) =
            (self.shares.lock(), &self.counters.filter_bytes, LINE_WORDS);
        if used.get() + bytes_of(lines, width) > self.budget {
            let (read_at, now) = (self.read_at.lock().clone(), self.host.now());
            let weight = |share: &Share| {
                let is_in_demand = read_at.get(&share.group).is_some_and(|at| now - *at < DEMAND);
                WEIGHTS[usize::from(is_in_demand) * (1 + usize::from(share.is_union))]
            };
            let gain = |share: &Share| {
                let sieve = share.sieve();
                gain_of_halving(sieve.lines, sieve.width, weight(share))
            };
            let shares: Vec<_> = shares.iter().filter_map(Weak::upgrade).collect();
            let mut best: BinaryHeap<_> = shares.iter().map(|share| gain(share)).zip(0..).collect();
            let target = self.budget - self.budget / SLACK_DIVISOR;
            while width > 0 && used.get() + bytes_of(lines, width) > target {
                let own = gain_of_halving(lines, width, weight(new));
                match best.peek_mut().filter(|top| top.0 > own) {
                    Some(mut top) => {
                        let share = &shares[top.1];
                        self.narrow(share, share.sieve().halved());
                        top.0 = gain(share);
                    }
                    None => width /= 2,
                }
            }
        }
        used.add(bytes_of(lines, width));
        width
    }

    fn narrow(&self, share: &Share, narrow: Sieve) {
        let bytes = narrow.bytes();
        let wide = std::mem::replace(&mut *share.sieve.lock(), Arc::new(narrow));
        self.counters.filter_bytes.subtract(wide.bytes() - bytes);
        self.changes.fetch_add(1, Release);
    }
}

#[test]
fn no_flipped_bit_makes_a_sieve_turn_away_an_identity_that_it_has() {
    let hashes = || (0..1_000).map(meridian_model::scatter);
    for bit in 0..64 * LINE_WORDS {
        let fill = |_, line: &mut [u64]| {
            line.fill(u64::MAX);
            line[bit / 64] ^= 1 << (bit % 64);
            Ok(())
        };
        let mut sieve = Sieve::build(1, LINE_WORDS, fill).unwrap();
        while sieve.width > 0 {
            assert!(hashes().all(|hash| sieve.may_hold(hash)), "bit {bit}");
            sieve = sieve.halved();
        }
    }
}
