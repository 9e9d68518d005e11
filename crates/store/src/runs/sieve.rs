//! A Bloom filter in memory, which answers from one cache line.
//!
//! A run's *sieve* is the first 8, 4, 2, 1 or 0 words of every line of its filter. Like the filter it never
//! says "not here" wrongly. A narrower one only sends more new transfers on to the line in the file:
//! about 1%, 10% and 31% of them, and then all. A book's [screen](super::screen) is a sieve too.
//!
//! Each word gives up one bit for parity. A line that fails it lets every identity through to the disk.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use meridian_model::fetch_each;

use super::file::Source;
use super::filter::{Filter, LINE_WORDS, line_of, places_of};
use crate::memory::Words;
use crate::memory::parity::{is_even, made_even};

/// A filter is read so many lines at a time.
const PIECE_LINES: usize = 512;

/// To a hash, this bit of each word counts as set.
const PARITY: u64 = 1;

#[derive(Clone, Copy)]
pub struct Shape {
    pub lines: u64,
    /// In words.
    pub width: usize,
}

impl Shape {
    pub fn bytes(self) -> u64 {
        self.lines * self.width as u64 * 8
    }

    pub fn halved(self) -> Self {
        Self { width: self.width / 2, ..self }
    }

    /// About the share of absent identities that get through, once it has so many.
    pub fn error(self, identities: u64) -> f64 {
        let set = 1.0 - (-(identities as f64) / (63 * self.lines.max(1)) as f64).exp();
        set.powi(self.width.min(LINE_WORDS - 1) as i32)
    }
}

pub struct Sieve {
    pub shape: Shape,
    words: Words,
}

#[inline(always)]
fn lets_through(line: &[AtomicU64], hash: u64) -> bool {
    let (mut present, mut all) = (1, 0);
    for (word, place) in line.iter().zip(places_of(hash)) {
        let word = word.load(Relaxed);
        (present, all) = (present & (word | PARITY) >> place, all ^ word);
    }
    (present == 1) | !is_even(all)
}

/// Each word stays as even as it was, so a reader may come at any moment, and damage still shows.
#[inline(always)]
fn add_to(line: &[AtomicU64], hash: u64) {
    for (word, place) in line.iter().zip(places_of(hash)) {
        let old = word.load(Relaxed);
        let is_clear = !(old | PARITY) >> place & 1;
        word.store(old ^ (is_clear << place) ^ (is_clear * PARITY), Relaxed);
    }
}

/// Gives each width a loop of its own.
macro_rules! by_width {
    ($sieve:expr, $method:ident($($argument:expr),*), $otherwise:expr) => {
        match $sieve.shape.width {
            1 => $sieve.$method::<1>($($argument),*),
            2 => $sieve.$method::<2>($($argument),*),
            4 => $sieve.$method::<4>($($argument),*),
            8 => $sieve.$method::<8>($($argument),*),
            _ => $otherwise,
        }
    };
}

impl Sieve {
    pub fn empty(shape: Shape) -> Self {
        Self { shape, words: Words::zeroed(shape.bytes() as usize / 8) }
    }

    /// Also returns whether all its lines were bound.
    pub fn load(filter: Filter, source: Source, width: usize) -> io::Result<(Self, bool)> {
        let sieve = Self::empty(Shape { lines: filter.lines, width });
        let (mut lines, mut is_bound) = (Vec::new(), true);
        let pieces = sieve.words.all().chunks(PIECE_LINES * width.max(1));
        for (piece, first) in pieces.zip((0..).step_by(PIECE_LINES)) {
            lines.resize(piece.len() / width, [0; LINE_WORDS]);
            is_bound &= filter.read(source, first, &mut lines)?;
            for (kept, line) in piece.chunks(width).zip(&lines) {
                let words = line.iter().map(|&word| made_even(u64::from_le(word), PARITY));
                kept.iter().zip(words).for_each(|(kept, word)| kept.store(word, Relaxed));
            }
        }
        Ok((sieve, is_bound))
    }

    pub fn halved(&self) -> Self {
        let (half, width) = (Self::empty(self.shape.halved()), self.shape.width);
        let lines = half.words.all().chunks(half.shape.width.max(1));
        for (kept, line) in lines.zip(self.words.all().chunks(width.max(1))) {
            kept.iter().zip(line).for_each(|(kept, word)| kept.store(word.load(Relaxed), Relaxed));
        }
        half
    }

    #[inline]
    fn line(&self, hash: u64) -> &[AtomicU64] {
        let Shape { lines, width } = self.shape;
        &self.words.all()[line_of(hash, lines) as usize * width..][..width]
    }

    /// Once they are all in the cache.
    #[inline(always)]
    fn lines<const WIDTH: usize>(
        &self,
        hashes: &[u64],
    ) -> impl Iterator<Item = (&[AtomicU64; WIDTH], u64)> {
        let all = self.words.all().as_chunks().0;
        let line = move |&hash: &u64| (&all[line_of(hash, all.len() as u64) as usize], hash);
        fetch_each(hashes.iter().map(|hash| line(hash).0));
        hashes.iter().map(line)
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        self.line(hash).first().inspect(|&it| meridian_model::prefetch_beyond(it, 0));
    }

    #[inline]
    pub fn may_hold(&self, hash: u64) -> bool {
        lets_through(self.line(hash), hash)
    }

    /// Sets the doubts of the hashes that it [may hold](Self::may_hold).
    pub fn sift(&self, hashes: &[u64], doubts: &mut [bool]) {
        by_width!(self, sift_lines(hashes, doubts), doubts.fill(true));
    }

    fn sift_lines<const WIDTH: usize>(&self, hashes: &[u64], doubts: &mut [bool]) {
        for ((line, hash), doubt) in self.lines::<WIDTH>(hashes).zip(doubts) {
            *doubt |= lets_through(line, hash);
        }
    }

    /// Only one thread at a time may add.
    pub fn add(&self, hashes: &[u64]) {
        by_width!(self, add_to_lines(hashes), ());
    }

    fn add_to_lines<const WIDTH: usize>(&self, hashes: &[u64]) {
        self.lines::<WIDTH>(hashes).for_each(|(line, hash)| add_to(line, hash));
    }

    /// Whether the filter in the file has nothing to add.
    pub fn is_whole(&self) -> bool {
        self.shape.width == LINE_WORDS
    }
}

#[test]
fn no_flipped_bit_makes_a_sieve_turn_away_an_identity_that_it_has() {
    let hashes = Vec::from_iter((0..1_000).map(meridian_model::scatter));
    // Some identities are added after the flip.
    for (bit, count) in (0..64 * LINE_WORDS).flat_map(|bit| [(bit, 1_000), (bit, 20)]) {
        let mut sieve = Sieve::empty(Shape { lines: 1, width: LINE_WORDS });
        sieve.add(&hashes[..count]);
        sieve.words.all()[bit / 64].fetch_xor(1 << (bit % 64), Relaxed);
        let hashes = &hashes[..count.max(30)];
        sieve.add(&hashes[count..]);
        while sieve.shape.width > 0 {
            let mut doubts = vec![false; hashes.len()];
            sieve.sift(hashes, &mut doubts);
            assert!(!doubts.contains(&false), "bit {bit}");
            assert!(hashes.iter().all(|&hash| sieve.may_hold(hash)), "bit {bit}");
            sieve = sieve.halved();
        }
    }
}
