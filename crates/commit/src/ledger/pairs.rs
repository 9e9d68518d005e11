//! What this group has posted together with one other, as a single sum that both can work out.
//!
//! Each leg that one of the two posts for the other's transfer adds a hash, on both sides. Postings
//! come out of the order of their timestamps, so the two compare their sums as of a whole second.
//!
//! This is on disk, and finds accidents only.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{Position, scatter};
use meridian_protocol::ports::hash_words;
pub use meridian_protocol::wire::Second;
use meridian_time::Timestamp;

const NANOS: u64 = 1_000_000_000;
/// A pair that is always busy can be compared while both safe times are under two seconds behind.
const SECONDS_KEPT: usize = 3;

#[inline(always)]
pub fn second_at_or_above(timestamp: Timestamp) -> Second {
    (timestamp.as_nanos().max(0) as u64).div_ceil(NANOS).try_into().unwrap_or(Second::MAX)
}

pub fn second_at_or_below(timestamp: Timestamp) -> Second {
    (timestamp.as_nanos().max(0) as u64 / NANOS).try_into().unwrap_or(Second::MAX - 1)
}

pub fn timestamp_of(second: Second) -> Timestamp {
    Timestamp::from_nanos((u64::from(second) * NANOS) as i64)
}

#[inline(always)]
pub fn commit_hash(Position { timestamp, identity }: Position) -> u64 {
    let (high, low) = ((identity.id >> 64) as u64, identity.id as u64);
    hash_words([timestamp.as_nanos() as u64, identity.owner, high, low])
}

#[inline(always)]
pub fn leg_hash(commit: u64, change: i64) -> u64 {
    scatter(commit ^ change as u64)
}

/// The last comparison that was logged. Until there is one, both sums are taken to begin at zero.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Baseline {
    pub at: Second,
    /// When the other group had last begun its sums again, or zero.
    pub their_start: Second,
    /// Their sum less ours.
    pub offset: u64,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Pair {
    total: u64,
    /// The newest seconds that have a posting, newest first, and what each added.
    seconds: [Second; SECONDS_KEPT],
    sums: [u64; SECONDS_KEPT],
    /// The newest second that has a posting and is not among those.
    forgotten: Second,
    pub baseline: Baseline,
}

impl Pair {
    #[inline(always)]
    pub fn add(&mut self, second: Second, hash: u64) {
        self.total = self.total.wrapping_add(hash);
        if second == self.seconds[0] {
            self.sums[0] = self.sums[0].wrapping_add(hash);
        } else {
            self.add_to_another(second, hash);
        }
    }

    fn add_to_another(&mut self, second: Second, hash: u64) {
        let Some(place) = self.seconds.iter().position(|&kept| kept <= second) else {
            self.forgotten = self.forgotten.max(second);
            return;
        };
        if self.seconds[place] < second {
            self.forgotten = self.forgotten.max(self.seconds[SECONDS_KEPT - 1]);
            self.seconds[place..].rotate_right(1);
            self.sums[place..].rotate_right(1);
            (self.seconds[place], self.sums[place]) = (second, 0);
        }
        self.sums[place] = self.sums[place].wrapping_add(hash);
    }

    /// The second of the newest posting, or zero.
    pub fn newest(&self) -> Second {
        self.seconds[0]
    }

    /// The sum of the postings up to this second, unless too many seconds have had one since.
    pub fn sum_at(&self, second: Second) -> Option<u64> {
        let later = self.seconds.iter().zip(self.sums).filter(|it| *it.0 > second).map(|it| it.1);
        (second >= self.forgotten).then(|| later.fold(self.total, u64::wrapping_sub))
    }

    pub fn clear_sums(&mut self) {
        (self.total, self.sums) = Default::default();
    }
}

#[test]
fn a_sum_as_of_a_second_is_right_or_refused_whatever_the_order_of_postings() {
    let (mut pair, mut all, mut refused) = (Pair::default(), vec![], 0);
    for (step, random) in (0..3_000).map(|step| (step as Second, scatter(step))) {
        let second = 10 + step / 9 - (random % 6) as Second;
        pair.add(second, random);
        all.push((second, random));
        for at in second - 3..second + 7 {
            let sum = all.iter().filter(|it| it.0 <= at).map(|it| it.1).fold(0, u64::wrapping_add);
            match pair.sum_at(at) {
                Some(kept) => assert_eq!(kept, sum),
                None => refused += 1,
            }
            assert!(pair.sum_at(at).is_some() || at + (SECONDS_KEPT as Second) < pair.newest());
        }
    }
    assert!(refused > 0);
}
