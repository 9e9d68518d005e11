//! TallySums in the order of their keys.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use meridian_engine::{TallyKey, TallyRange};

use super::parity::Flips;
use super::tallies::parity;

#[derive(Default)]
pub struct TallySums {
    /// Each sum, and its [`parity`].
    sums: BTreeMap<TallyKey, [i64; 2]>,
    pub flips: Flips,
}

impl TallySums {
    /// A sum that comes to zero is dropped.
    pub fn add(&mut self, key: TallyKey, amount: i64) {
        match self.sums.entry(key) {
            Entry::Vacant(entry) => _ = entry.insert([amount, parity(&key, amount)]),
            Entry::Occupied(mut entry) => {
                let [sum, kept] = *entry.get();
                self.flips.passes(parity(&key, sum) == kept);
                match sum.wrapping_add(amount) {
                    0 => entry.remove(),
                    sum => entry.insert([sum, parity(&key, sum)]),
                };
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (TallyKey, i64)> {
        self.sums.iter().map(|(&key, &[sum, _])| (key, sum))
    }

    /// It also tests the rows on either side, since a search that a wrong key misleads ends beside it.
    pub fn within(&self, range: &TallyRange) -> impl Iterator<Item = (TallyKey, i64)> {
        let tested = |(&key, &[sum, kept]): (&TallyKey, &[i64; 2])| {
            self.flips.passes(parity(&key, sum) == kept);
            (key, sum)
        };
        _ = self.sums.range(..range.keys.start).next_back().map(tested);
        self.sums.range(range.keys.start..).map(tested).take_while(|it| it.0 < range.keys.end)
    }
}

#[test]
fn a_flipped_bit_of_an_unsaved_tally_is_met_although_it_moves_the_key_out_of_the_range() {
    let range =
        TallyRange { keys: [5; 6]..[5, 5, 5, 5, 5, 6], after: meridian_time::Timestamp::ZERO };
    for (word, bit) in (0..7).flat_map(|word| (0..64).map(move |bit| (word, bit))) {
        let mut tallies = TallySums::default();
        tallies.add([5; 6], 9);
        assert!(tallies.within(&range).count() == 1 && tallies.flips.check().is_ok());
        let (mut key, mut row) = tallies.sums.pop_first().unwrap();
        match key.get_mut(word) {
            Some(word) => *word ^= 1 << bit,
            None => row[0] ^= 1 << bit,
        }
        tallies.sums.insert(key, row);
        tallies.within(&range).for_each(drop);
        assert!(tallies.flips.check().is_err(), "word {word}, bit {bit}");
    }
}
