//! What each open hold reserves, for a book that may have a hold below zero. Release 0.3.0 could release
//! more than was reserved, and a sum by expiry hides that behind any other hold with the same expiry.

use std::ops::Range;

use meridian_model::Identity;
use meridian_time::Timestamp;

use super::checked::CheckedSums;
use super::{Slot, Tally, TallyKey};

/// So many holds are looked over for each one that is placed, and dropped if they have expired.
const SWEPT_PER_HOLD: usize = 4;

type Key = (Slot, Timestamp, Identity);

#[derive(Default)]
pub struct HoldSums {
    sums: CheckedSums<Key>,
    /// By wallet and expiry, the sum of those that are below zero.
    below_zero: CheckedSums<(Slot, Timestamp)>,
    swept: Option<Key>,
}

impl HoldSums {
    /// Tallies may come in any order. What has expired before `horizon`, which never falls, may be forgotten.
    pub fn add(&mut self, key: TallyKey, amount: i64, horizon: Timestamp) {
        if let Some(Tally::Hold { slot, expiry, hold, .. }) = Tally::of(key)
            && expiry >= horizon
        {
            self.change((slot, expiry, hold), amount);
        }
    }

    fn change(&mut self, key @ (slot, expiry, _): Key, amount: i64) {
        let after = self.sums.add(key, amount);
        let before = after.wrapping_sub(amount);
        if before < 0 || after < 0 {
            self.below_zero.add((slot, expiry), after.min(0).wrapping_sub(before.min(0)));
        }
    }

    pub(super) fn bytes(&self) -> u64 {
        self.sums.bytes() + self.below_zero.bytes()
    }

    pub(super) fn has_met_flip(&self) -> bool {
        self.sums.has_met_flip.get() || self.below_zero.has_met_flip.get()
    }

    pub(super) fn sweep(&mut self, horizon: Timestamp) {
        let next = Vec::from_iter(self.sums.after(self.swept).take(SWEPT_PER_HOLD));
        self.swept = next.get(SWEPT_PER_HOLD - 1).map(|it| it.0);
        for (key, sum) in next.into_iter().filter(|it| it.0.1 < horizon) {
            self.change(key, sum.wrapping_neg());
        }
    }

    /// Of these wallets, with expiries from this one on.
    pub(super) fn below_zero(
        &self,
        slots: Range<Slot>,
        from: Timestamp,
    ) -> impl Iterator<Item = ((Slot, Timestamp), i64)> {
        let found = self.below_zero.from((slots.start, from));
        found.take_while(move |it| it.0.0 < slots.end).filter(move |it| it.0.1 >= from)
    }
}

#[test]
fn a_hold_below_zero_shows_beside_others_with_its_expiry_until_it_is_swept() {
    let (mut sums, at) = (HoldSums::default(), Timestamp::from_nanos);
    for (id, amount) in [(1, -8), (2, 9), (3, -2), (3, 2), (4, 5), (4, -6), (5, 1), (6, 1)] {
        let hold = Identity { owner: 1, id };
        sums.add(Tally::Hold { slot: 1, expiry: at(5), hold, at: at(0) }.key(), amount, at(0));
    }
    for (horizon, left) in [(5, vec![((1, at(5)), -9)]), (6, vec![])] {
        (0..3).for_each(|_| sums.sweep(at(horizon)));
        assert_eq!(Vec::from_iter(sums.below_zero(1..2, at(5))), left);
        assert_eq!(sums.below_zero(0..1, at(0)).chain(sums.below_zero(0..2, at(6))).count(), 0);
    }
    assert_eq!(sums.sums.len(), 0);
}
