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
    let tail = match bytes.last_chunk() {
        Some(&last) => u64::from_le_bytes(last).unbounded_shr(8 * (8 - rest.len() as u32)),
        None => rest.iter().fold(0, |all, &byte| all ^ u64::from(byte)),
    };
    parity_of_word(words.iter().fold(tail, |all, &word| all ^ u64::from_le_bytes(word)))
}

/// The same for a row whose fields have been XORed together, which keeps them in registers.
#[inline(always)]
pub fn parity_of_word(word: u64) -> u8 {
    let half = word as u32 ^ (word >> 32) as u32;
    let quarter = half ^ half >> 16;
    quarter as u8 ^ (quarter >> 8) as u8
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
