//! Gives a flood of small reads only the time that payments leave. It is free of I/O.
//!
//! A payment takes eight turns of lanes, so reads that fill every turn make it many times slower, long
//! before anything is refused. A token *floods* if it reads far more than it pays. While there are payers,
//! such tokens share a rate, which falls if a lane has no time to spare and rises if all have.

use meridian_engine::{RetryHint, TokenId};
use meridian_time::{Monotonic, Span};
use rustc_hash::FxHashMap;

/// The rate is judged this often.
const PERIOD: Span = Span::from_millis(100);
/// A token may read so much weight for each of its writes, whatever the load.
const READS_PER_WRITE: usize = 16;
/// Floods always get so much weight a second, and twice the node's payments. So a service that only
/// reads keeps pace with those that pay.
const PER_SECOND_MIN: usize = 25_000;
/// A lane that wants more of a core has no time to spare.
const CPU_WANTED_MAX: f64 = 0.7;
/// A flood that has been quiet may send this long's worth of the rate at once.
const BURST: Span = Span::from_millis(5);

#[derive(Clone, Copy)]
pub struct Payers {
    pub per_second: usize,
    /// By the busiest lane.
    pub cpu_wanted: f64,
}

/// What some calls or batches hold.
#[derive(Clone, Copy, Default)]
pub struct Work {
    pub read_weight: usize,
    pub writes: usize,
}

#[derive(Default)]
pub struct Floods {
    /// What each token has sent, less a half for each period.
    tokens: FxHashMap<TokenId, Work>,
    /// `None` while floods are not limited.
    per_second: Option<usize>,
    paid_until: Monotonic,
    period_began: Monotonic,
    /// Of floods, in this period.
    taken: usize,
    has_refused: bool,
    hint: RetryHint,
}

impl Floods {
    /// A refusal comes with its hint. Work that has a write is never refused.
    #[inline]
    pub fn admit(
        &mut self,
        now: Monotonic,
        token: TokenId,
        work: Work,
        payers: impl FnOnce() -> Option<Payers>,
    ) -> Result<(), Span> {
        if now - self.period_began >= PERIOD {
            self.judge(now, payers());
        }
        let sent = self.tokens.entry(token).or_default();
        (sent.read_weight, sent.writes) =
            (sent.read_weight + work.read_weight, sent.writes + work.writes);
        if sent.read_weight <= READS_PER_WRITE * sent.writes {
            return Ok(());
        }
        if let Some(per_second) = self.per_second {
            if work.writes == 0 && self.paid_until > now {
                self.has_refused = true;
                return Err(self.hint.refuse(now));
            }
            let time = Span::from_nanos((work.read_weight * 1_000_000_000 / per_second) as i64);
            self.paid_until = (self.paid_until.max(now - BURST) + time).min(now + PERIOD);
            self.hint.count_answer(now);
        }
        self.taken += work.read_weight;
        Ok(())
    }

    #[cold]
    fn judge(&mut self, now: Monotonic, payers: Option<Payers>) {
        let took = now - std::mem::replace(&mut self.period_began, now);
        let taken = std::mem::take(&mut self.taken) * 1_000_000 / took.as_micros() as usize;
        let has_refused = std::mem::take(&mut self.has_refused);
        self.per_second = payers.and_then(|payers| match self.per_second {
            _ if payers.cpu_wanted > CPU_WANTED_MAX => {
                Some((taken * 3 / 4).max(PER_SECOND_MIN + 2 * payers.per_second))
            }
            Some(rate) if has_refused => Some(rate + rate / 16),
            Some(rate) => Some(rate + rate / 2).filter(|_| rate < 4 * taken),
            None => None,
        });
        for sent in self.tokens.values_mut() {
            (sent.read_weight, sent.writes) = (sent.read_weight / 2, sent.writes.div_ceil(2));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The thousands of reads that are let in during the last of three seconds, of 900 a millisecond.
    /// Payments take 30% of the lane, and each 10,000 reads a second 1%.
    fn reads_taken(writes: usize, has_payers: bool) -> usize {
        let (mut floods, mut taken) = (Floods::default(), vec![]);
        for millis in 1..=3_000 {
            let now = Monotonic::ZERO + Span::from_millis(millis);
            let cpu_wanted = 0.3 + taken.iter().rev().take(100).sum::<usize>() as f64 / 100_000.0;
            let payers = || has_payers.then_some(Payers { per_second: 20_000, cpu_wanted });
            assert!(floods.admit(now, 1, Work { read_weight: 0, writes }, payers).is_ok());
            let reads = Work { read_weight: 900, writes: 0 };
            taken.push(floods.admit(now, 1, reads, payers).map_or(0, |()| 900));
        }
        taken[2_000..].iter().sum::<usize>() / 1_000
    }

    #[test]
    fn a_flood_gets_what_payments_leave() {
        let taken = reads_taken(1, true);
        assert!((300..=420).contains(&taken), "{taken}");
    }

    #[test]
    fn reads_are_not_limited_without_payers_or_beside_their_own_payments() {
        assert_eq!([reads_taken(0, false), reads_taken(90, true)], [900; 2]);
    }
}
