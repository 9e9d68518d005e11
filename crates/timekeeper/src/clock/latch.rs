//! How readers see the oscillator, the estimate and the raw counter as of one moment, with no lock.
//!
//! A plain sequence lock makes readers spin while the writer is descheduled. This keeps two copies
//! and writes the one that is not in use, so a reader retries only if a write *finished* meanwhile.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering, fence};

use meridian_clock::{Drift, Estimate, Oscillator};
use meridian_time::{Interval, LineId, Monotonic, Run, Span, Timestamp};

use crate::os::counter::raw_counter;

const WORDS: usize = 23;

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
    pub estimate: Option<Estimate>,
    pub sync_state: SyncState,
}

/// What a node's lanes or a master need to know of the clock, beside the time.
#[derive(Clone, Copy, Default)]
pub struct SyncState {
    pub may_witness: bool,
    pub run: Run,
    pub cover: Option<Estimate>,
    pub leap: u8,
    pub source_stratum: u8,
}

impl Latch {
    /// Callers must take turns.
    pub fn publish(
        &self,
        oscillator: Oscillator,
        estimate: Option<Estimate>,
        sync_state: SyncState,
    ) {
        let ([a, b, c], d) = (oscillator.to_words(), sync_state.may_witness.into());
        let Run {
            number,
            step,
            fresh_until,
            locked_until,
            covered_until,
            checked_at,
            apart,
            holdover,
            line_id,
            offset,
        } = sync_state.run;
        let [step, apart, holdover, offset] = [step, apart, holdover, offset].map(Span::as_nanos);
        let line_id = line_id.map_or(0, |it| it.0.as_nanos());
        let [fresh_until, checked_at] = [fresh_until, checked_at].map(Monotonic::as_nanos);
        let run = [
            number as i64,
            fresh_until,
            locked_until.as_nanos(),
            covered_until.as_nanos(),
            checked_at,
            line_id,
            u16::from_le_bytes([sync_state.leap, sync_state.source_stratum]).into(),
            step,
            apart,
            holdover,
            offset,
        ];
        let words = [[a, b, c, d], to_words(estimate), to_words(sync_state.cover)];
        let next = self.version.load(Ordering::Relaxed) + 1;
        // A slow reader may still be in this copy. If it sees a new word, it must see that the
        // version has moved on.
        fence(Ordering::Release);
        for (slot, word) in
            self.copies[next as usize % 2].iter().zip(words.into_iter().flatten().chain(run))
        {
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
            let [a, b, c, may_witness, e0, e1, e2, e3, c0, c1, c2, c3, number, fresh, rest @ ..] =
                std::array::from_fn::<_, WORDS, _>(|word| copy[word].load(Ordering::Relaxed));
            let raw = raw_counter();
            fence(Ordering::Acquire);
            if self.version.load(Ordering::Relaxed) != version {
                continue;
            }
            let [estimate, cover] = [[e0, e1, e2, e3], [c0, c1, c2, c3]].map(from_words);
            let oscillator = Oscillator::from_words([a, b, c]);
            let [locked_until, covered_until, checked_at, line_id, small, spans @ ..] = rest;
            let [leap, source_stratum, ..] = small.to_le_bytes();
            let line_id = (line_id != 0).then_some(LineId(Timestamp::from_nanos(line_id)));
            let [step, apart, holdover, offset] = spans.map(Span::from_nanos);
            let [locked_until, covered_until, checked_at] =
                [locked_until, covered_until, checked_at].map(Monotonic::from_nanos);
            let (number, fresh_until) = (number as u64, Monotonic::from_nanos(fresh));
            let run = Run {
                number,
                step,
                fresh_until,
                locked_until,
                covered_until,
                checked_at,
                apart,
                holdover,
                line_id,
                offset,
            };
            let sync_state =
                SyncState { may_witness: may_witness != 0, run, cover, leap, source_stratum };
            return View { raw, oscillator, estimate, sync_state };
        }
    }
}

fn to_words(estimate: Option<Estimate>) -> [i64; 4] {
    estimate.map_or([0; 4], |Estimate { at, interval, drift }| {
        [drift.to_word(), at.as_nanos(), interval.earliest.as_nanos(), interval.latest.as_nanos()]
    })
}

#[inline]
fn from_words([drift, at, earliest, latest]: [i64; 4]) -> Option<Estimate> {
    let [earliest, latest] = [earliest, latest].map(Timestamp::from_nanos);
    let (at, interval) = (Monotonic::from_nanos(at), Interval { earliest, latest });
    Drift::from_word(drift).map(|drift| Estimate { at, interval, drift })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_never_mixes_two_writes() {
        const WRITES: i64 = 3_000_000;
        let state = |n| {
            let time = Timestamp::from_nanos(n);
            let interval = Interval { earliest: time, latest: time };
            let estimate =
                Estimate { at: Monotonic::from_nanos(n), interval, drift: Drift::UNDER_SERVERS };
            (Oscillator::from_words([n; 3]), (n % 3 != 0).then_some(estimate))
        };
        let latch = Latch::default();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                (1..=WRITES).map(state).for_each(|(a, b)| latch.publish(a, b, SyncState::default()))
            });
            let mut seen = 0;
            while seen < WRITES {
                let view = latch.view();
                let [n, ..] = view.oscillator.to_words();
                assert!(n >= seen);
                assert_eq!((view.oscillator, view.estimate), state(n));
                seen = n;
            }
        });
    }
}
