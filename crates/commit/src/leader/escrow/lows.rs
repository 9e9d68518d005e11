//! The moments at which a busy wallet was surely short of money.
//!
//! While credits keep coming and are spent at once, a wallet is never short *now*: something is
//! always undecided. But a round later it is known how little it held between two credits, and a
//! debit that had already been asked for by then can be declined at that timestamp.

use meridian_time::{Span, Timestamp};

const POSTINGS_MAX: usize = 16_384;
const LOWS_MAX: usize = 1_024;

pub struct LowBalances {
    /// Every posting at or above this is in `postings`.
    from: Timestamp,
    postings: Vec<(Timestamp, i64)>,
    /// Whether a debit was posted since the last survey. Nothing else makes a new low worth finding.
    pub is_stale: bool,
    /// Whether a debit has had to wait since the last sweep.
    pub is_wanted: bool,
    /// The most that the wallet held at any place in the order of a timestamp. Both fall along the
    /// list. These are facts: nothing new can be stamped at or below them.
    lows: Vec<(Timestamp, i128)>,
}

impl LowBalances {
    /// Nothing that has been posted so far is above `floor`.
    pub fn new(floor: Timestamp) -> Self {
        Self {
            from: floor + Span::NANOSECOND,
            postings: vec![],
            is_stale: false,
            is_wanted: true,
            lows: vec![],
        }
    }

    pub fn posted(&mut self, timestamp: Timestamp, change: i64) {
        self.postings.push((timestamp, change));
        self.is_stale |= change < 0;
    }

    pub fn is_full(&self) -> bool {
        self.postings.len() >= POSTINGS_MAX
    }

    /// The next surveys need not look below this again.
    pub fn forget_below(&mut self, timestamp: Timestamp) {
        self.from = self.from.max(timestamp - Span::NANOSECOND);
        self.postings.retain(|posting| posting.0 >= self.from);
    }

    /// Works back from the posted `balance`. An undecided credit counts from its stamp on, and an
    /// undecided debit not at all.
    pub fn survey(&mut self, balance: i64, undecided: impl Iterator<Item = (Timestamp, i64)>) {
        let mut changes: Vec<_> = undecided.filter(|claim| claim.1 > 0).collect();
        let mut most = changes.iter().fold(i128::from(balance), |sum, it| sum + i128::from(it.1));
        // Within its own timestamp a debit may come after the decline, so it counts from the next.
        let counts_from = |&(at, change): &(Timestamp, i64)| {
            (if change < 0 { at + Span::NANOSECOND } else { at }, change)
        };
        changes.extend(self.postings.iter().map(counts_from));
        changes.sort_unstable();
        let earlier = std::mem::take(&mut self.lows);
        self.is_stale = false;
        let mut lowest = i128::MAX;
        for tied in changes.chunk_by(|a, b| a.0 == b.0).rev() {
            let before = tied[0].0 - Span::NANOSECOND;
            if before < self.from {
                break;
            }
            most -= tied.iter().map(|it| i128::from(it.1)).sum::<i128>();
            if most < lowest {
                lowest = most;
                self.lows.push((before, most));
            }
        }
        let from = self.from;
        self.lows.extend(earlier.into_iter().filter(|low| low.0 < from && low.1 < lowest));
        self.lows.truncate(LOWS_MAX);
    }

    /// The newest timestamp, at or above `stamp`, at which the wallet held less than `needed`.
    pub fn short_of(&self, needed: i128, stamp: Timestamp) -> Option<Timestamp> {
        let newest = self.lows.get(self.lows.partition_point(|low| low.1 >= needed))?;
        (newest.0 >= stamp).then_some(newest.0)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_low_is_found_exactly_when_no_order_of_ties_and_no_ending_would_have_paid() {
        let mut random = SmallRng::seed_from_u64(1);
        for _ in 0..5_000 {
            let mut draw = |count| -> Vec<_> {
                let at = |random: &mut SmallRng| Timestamp::from_nanos(random.random_range(1..12));
                (0..count).map(|_| (at(&mut random), random.random_range(-5..=5))).collect()
            };
            let (posted, undecided) = (draw(8), draw(3));
            let mut lows = LowBalances::new(Timestamp::from_nanos(2));
            posted.iter().for_each(|&(at, change)| lows.posted(at, change));
            lows.survey(posted.iter().map(|it| it.1).sum(), undecided.iter().copied());
            let most = |at: Timestamp| -> i128 {
                let credits = posted.iter().chain(&undecided).filter(|it| it.1 > 0 && it.0 <= at);
                let debits = posted.iter().filter(|it| it.1 < 0 && it.0 < at);
                credits.chain(debits).map(|it| i128::from(it.1)).sum()
            };
            let stamp = random.random_range(0..12);
            // A wallet that is short in the end is declined without looking back.
            let needed = most(Timestamp::MAX) - random.random_range(0..6);
            let moments = (stamp.max(3)..14).map(Timestamp::from_nanos);
            let newest = moments.rev().find(|&at| most(at) < needed);
            assert_eq!(lows.short_of(needed, Timestamp::from_nanos(stamp)), newest);
        }
    }

    #[test]
    fn surveys_that_each_forget_what_they_saw_find_the_same_lows_as_one_over_all() {
        let (mut random, at) = (SmallRng::seed_from_u64(2), Timestamp::from_nanos);
        for _ in 0..2_000 {
            let (mut stepwise, mut whole, mut balance) =
                (LowBalances::new(at(0)), LowBalances::new(at(0)), 0);
            for round in (1..40).step_by(4) {
                for _ in 0..random.random_range(1..5) {
                    let posting =
                        (at(round + random.random_range(0..4)), random.random_range(-5..=5));
                    stepwise.posted(posting.0, posting.1);
                    whole.posted(posting.0, posting.1);
                    balance += posting.1;
                }
                stepwise.survey(balance, [].into_iter());
                stepwise.forget_below(at(round + 4));
            }
            whole.survey(balance, [].into_iter());
            for needed in i128::from(balance) - 30..=balance.into() {
                assert_eq!(stepwise.short_of(needed, at(0)), whole.short_of(needed, at(0)));
            }
        }
    }
}
