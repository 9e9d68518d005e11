//! How readers see the oscillator, the agreement and the raw counter as of one moment, with no lock.
//!
//! A plain sequence lock makes readers spin while the writer is descheduled. This keeps two copies
//! and writes the one that is not in use, so a reader retries only if a write *finished* meanwhile.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering, fence};

use meridian_clock::Oscillator;
use meridian_clock::client::Agreed;
use meridian_time::Monotonic;

use crate::os::counter::raw_counter;

const WORDS: usize = 5 + Agreed::WORDS;

#[derive(Default)]
#[repr(align(64))]
pub struct Latch {
    version: AtomicU64,
    copies: [[AtomicI64; WORDS]; 2],
}

/// What was published when the raw counter read `raw`.
#[derive(Clone, Copy)]
pub struct View {
    pub raw: Monotonic,
    pub oscillator: Oscillator,
    pub agreed: Option<Agreed>,
    pub checked_at: Monotonic,
}

impl Latch {
    /// Callers must take turns.
    pub fn publish(&self, oscillator: Oscillator, agreed: Option<Agreed>, checked_at: Monotonic) {
        let [a, b, c] = oscillator.to_words();
        let words = [a, b, c, checked_at.as_nanos(), agreed.is_some().into()];
        let words = words.into_iter().chain(agreed.into_iter().flat_map(Agreed::to_words));
        let next = self.version.load(Ordering::Relaxed) + 1;
        // A slow reader may still be in this copy. If it sees a new word, it must see that the
        // version has moved on.
        fence(Ordering::Release);
        for (slot, word) in self.copies[next as usize % 2].iter().zip(words) {
            slot.store(word, Ordering::Relaxed);
        }
        self.version.store(next, Ordering::Release);
    }

    /// The counter is read between the two looks at the version. A thread that is paused across a
    /// fault therefore never runs a later counter through an earlier oscillator.
    #[inline]
    pub fn view(&self) -> View {
        loop {
            let version = self.version.load(Ordering::Acquire);
            let copy = &self.copies[version as usize % 2];
            let [a, b, c, checked_at, has_agreed, agreed @ ..] =
                std::array::from_fn::<_, WORDS, _>(|word| copy[word].load(Ordering::Relaxed));
            let raw = raw_counter();
            fence(Ordering::Acquire);
            if self.version.load(Ordering::Relaxed) != version {
                continue;
            }
            return View {
                raw,
                oscillator: Oscillator::from_words([a, b, c]),
                agreed: (has_agreed != 0).then(|| Agreed::from_words(agreed)),
                checked_at: Monotonic::from_nanos(checked_at),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_never_mixes_two_writes() {
        const WRITES: i64 = 3_000_000;
        let state =
            |n| (Oscillator::from_words([n; 3]), (n % 3 != 0).then(|| Agreed::from_words([n; _])));
        let latch = Latch::default();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                (1..=WRITES).map(state).for_each(|(a, b)| latch.publish(a, b, Monotonic::ZERO))
            });
            let mut seen = 0;
            while seen < WRITES {
                let view = latch.view();
                let [n, ..] = view.oscillator.to_words();
                assert!(n >= seen);
                assert_eq!((view.oscillator, view.agreed), state(n));
                seen = n;
            }
        });
    }
}
