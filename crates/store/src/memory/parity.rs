//! Parity for the rows and indexes that stay in memory for long, and that a payment is judged by.
//!
//! It is tested at each use, so one flipped bit gives no wrong answer. The ledger's digests find
//! far more kinds of damage, but only within a minute.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

/// A bit has changed in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flipped;

/// Whether a test has ever failed, in rows that a checkpoint's thread reads too.
#[derive(Default)]
pub struct Flips(AtomicBool);

impl Flips {
    /// Takes note of a test, and returns its result.
    #[inline]
    pub fn passes(&self, is_intact: bool) -> bool {
        if !is_intact {
            self.0.store(true, Relaxed);
        }
        is_intact
    }

    /// An error if any read so far may have been wrong.
    #[inline]
    pub fn check(&self) -> Result<(), Flipped> {
        if self.0.load(Relaxed) { Err(Flipped) } else { Ok(()) }
    }
}

/// The XOR of all the bytes. A row keeps one byte that makes this zero.
#[inline(always)]
pub fn parity(bytes: &[u8]) -> u8 {
    let (words, rest) = bytes.as_chunks();
    let word = words.iter().fold(0, |all, &word| all ^ u64::from_ne_bytes(word));
    let folded = [32, 16, 8].into_iter().fold(word, |word, half| word ^ word >> half);
    rest.iter().fold(folded as u8, |all, byte| all ^ byte)
}

#[inline(always)]
pub fn is_even(word: u64) -> bool {
    word.count_ones().is_multiple_of(2)
}

/// The word, with its `spare` bit chosen so that it [`is_even`].
#[inline(always)]
pub fn made_even(word: u64, spare: u64) -> u64 {
    if is_even(word) { word } else { word ^ spare }
}
