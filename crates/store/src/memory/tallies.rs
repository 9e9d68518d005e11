//! What a memtable has added to each tally.
//!
//! A write only appends, since a follower is seldom asked. A leader asks about one hold, original or key at a time,
//! and finds its few rows by a hash. Only other reads put rows in order, and only those of the kind that they ask for.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;

use bytemuck::{Pod, Zeroable};
use meridian_engine::{TallyKey, TallyRange, kind_of_tally, subject_of_tally};

use super::TallySums;
use super::arena::Arena;
use super::index::HashIndex;
use super::parity::Flipped;

/// A subject with so many rows is read from the ordered sums instead.
const CROWD: usize = 16;
/// The kinds from this one on are ordered together.
const LAST_KIND: u64 = 15;
const ROWS_AT_ONCE: u32 = 32;

pub(super) fn parity(key: &TallyKey, amount: i64) -> i64 {
    key.iter().fold(amount, |all, &word| all ^ word as i64)
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Row {
    key: TallyKey,
    amount: i64,
    parity: i64,
}

impl Row {
    #[inline(always)]
    fn checked(&self) -> Result<&Self, Flipped> {
        if self.parity == parity(&self.key, self.amount) { Ok(self) } else { Err(Flipped) }
    }
}

/// Leaves one row for each key. Amounts that cancel out leave none.
fn add_up(rows: &mut Vec<(TallyKey, i64)>) {
    rows.sort_unstable_by_key(|it| it.0);
    let (mut kept, mut next) = (0, 0);
    while let Some(&(key, _)) = rows.get(next) {
        let count = rows[next..].iter().take_while(|it| it.0 == key).count();
        let sum = rows[next..next + count].iter().fold(0, |sum, it| it.1.wrapping_add(sum));
        if sum != 0 || count == 1 {
            (rows[kept], kept) = ((key, sum), kept + 1);
        }
        next += count;
    }
    rows.truncate(kept);
}

#[derive(Default)]
pub struct Tallies {
    rows: Arena<Row>,
}

impl Tallies {
    pub fn len(&self) -> usize {
        self.rows.len() as usize
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.len() * size_of::<Row>()
    }

    #[inline]
    pub fn add(&mut self, key: TallyKey, amount: i64) {
        self.rows.push(Row { key, amount, parity: parity(&key, amount) });
    }

    /// In the order of their keys, for a checkpoint. Its digest shows any bit that has flipped.
    pub fn sums(&self) -> Vec<(TallyKey, i64)> {
        let mut rows = Vec::with_capacity(self.len());
        rows.extend(self.rows.slices().flatten().map(|it| (it.key, it.amount)));
        add_up(&mut rows);
        rows
    }
}

/// Finds the tallies of one memtable.
#[derive(Default)]
pub struct TallyGuide {
    by_subject: HashIndex<50>,
    /// Seeded at random, because clients choose the ids.
    hasher: foldhash::quality::RandomState,
    hashed: u32,
    /// By kind, with how many of all the rows each has looked at.
    ordered: Vec<(u32, TallySums)>,
}

impl TallyGuide {
    /// Hands over the first `limit` sums in the range, in order.
    pub fn visit(
        &mut self,
        tallies: &Tallies,
        (range, limit): (&TallyRange, usize),
        mut each: impl FnMut(TallyKey, i64),
    ) -> Result<(), Flipped> {
        if tallies.len() == 0 {
            return Ok(());
        }
        if let Some(subject) = range.subject()
            && let Some(rows) = self.of_subject(tallies, subject, range)?
        {
            rows.into_iter().take(limit).for_each(|(key, sum)| each(key, sum));
            return Ok(());
        }
        let [first, last] =
            [range.keys.start, range.keys.end].map(|it| kind_of_tally(&it).min(LAST_KIND));
        let mut left = limit;
        for kind in first..=last {
            let sums = self.ordered(tallies, kind)?;
            for (key, sum) in sums.within(range).take(left) {
                each(key, sum);
                left -= 1;
            }
            sums.flips.check()?;
        }
        Ok(())
    }

    /// None if the subject is crowded.
    fn of_subject(
        &mut self,
        tallies: &Tallies,
        subject: &[u64],
        range: &TallyRange,
    ) -> Result<Option<Vec<(TallyKey, i64)>>, Flipped> {
        let hash = self.hasher.hash_one(subject);
        self.by_subject.prefetch(hash);
        self.hash_new_rows(tallies)?;
        let numbers = RefCell::new(vec![]);
        self.by_subject.find(hash, |number| {
            numbers.borrow_mut().push(number);
            false
        })?;
        let (numbers, mut rows) = (numbers.into_inner(), vec![]);
        if numbers.len() >= CROWD {
            return Ok(None);
        }
        for number in numbers {
            let &Row { key, amount, .. } = tallies.rows[number].checked()?;
            rows.extend(range.keys.contains(&key).then_some((key, amount)));
        }
        add_up(&mut rows);
        Ok(Some(rows))
    }

    fn hash_new_rows(&mut self, tallies: &Tallies) -> Result<(), Flipped> {
        while self.hashed < tallies.rows.len() {
            let numbers = self.hashed..tallies.rows.len().min(self.hashed + ROWS_AT_ONCE);
            let mut hashes = [None; ROWS_AT_ONCE as usize];
            for (number, hash) in numbers.clone().zip(&mut hashes) {
                let subject = subject_of_tally(&tallies.rows[number].checked()?.key);
                *hash = subject.map(|it| self.hasher.hash_one(it));
                hash.inspect(|&it| self.by_subject.prefetch(it));
            }
            for (number, hash) in numbers.clone().zip(hashes) {
                let (Some(hash), count) = (hash, Cell::new(0)) else { continue };
                let is_crowded = |_| count.replace(count.get() + 1) + 1 >= CROWD;
                if self.by_subject.find(hash, is_crowded)?.is_none() {
                    self.by_subject.insert(hash, number)?;
                }
            }
            self.hashed = numbers.end;
        }
        Ok(())
    }

    fn ordered(&mut self, tallies: &Tallies, kind: u64) -> Result<&TallySums, Flipped> {
        self.ordered.resize_with(LAST_KIND as usize + 1, Default::default);
        let ((seen, sums), mut new) = (&mut self.ordered[kind as usize], vec![]);
        for number in *seen..tallies.rows.len() {
            let &Row { key, amount, .. } = tallies.rows[number].checked()?;
            new.extend((kind_of_tally(&key).min(LAST_KIND) == kind).then_some((key, amount)));
        }
        add_up(&mut new);
        new.into_iter().for_each(|(key, amount)| sums.add(key, amount));
        *seen = tallies.rows.len();
        Ok(sums)
    }
}

#[cfg(test)]
mod tests {
    use meridian_engine::Tally;
    use meridian_engine::labels::key_tally;
    use meridian_model::find::KeyHash;
    use meridian_model::{Identity, Position, scatter};
    use meridian_time::Timestamp;

    use super::*;

    fn found(
        guide: &mut TallyGuide,
        tallies: &Tallies,
        range: &TallyRange,
        limit: usize,
    ) -> Result<Vec<(TallyKey, i64)>, Flipped> {
        let mut rows = vec![];
        guide.visit(tallies, (range, limit), |key, sum| rows.push((key, sum))).map(|()| rows)
    }

    fn drawn_from(identity: Identity) -> TallyRange {
        TallyRange::drawn_from(Position { timestamp: Timestamp::ZERO, identity })
    }

    #[test]
    fn every_range_has_the_sums_of_an_ordered_map_for_rare_and_crowded_subjects() {
        let (mut tallies, mut guide, mut twin) =
            (Tallies::default(), TallyGuide::default(), TallySums::default());
        for random in (1..6_000).map(scatter) {
            let (number, amount) =
                (random % (1 + (random >> 8) % 900), [-1, 1, 2][random as usize / 7 % 3]);
            let (hold, slot) = (Identity { owner: 3, id: number.into() }, number as u32 % 4);
            let (expiry, at) =
                (Timestamp::from_nanos(9), Timestamp::from_nanos((random >> 20) as i64 % 5));
            let (key, range) = match (random >> 32) % 5 {
                0 => {
                    (Tally::Drawn { original: hold, wallet: random >> 62 }.key(), drawn_from(hold))
                }
                1 => (
                    Tally::Hold { slot, expiry, hold, at }.key(),
                    TallyRange::of_hold(slot, expiry, hold),
                ),
                2 => {
                    (Tally::Held { slot, at }.key(), TallyRange::held_after(slot, Timestamp::ZERO))
                }
                3 => (Tally::Ended { hold }.key(), TallyRange::all_holds()),
                _ => (
                    [(14 + number % 40) << 32; 6],
                    TallyRange { keys: [0; 6]..[u64::MAX; 6], after: at },
                ),
            };
            tallies.add(key, amount);
            twin.add(key, amount);
            if random >> 40 & 3 == 0 {
                let limit = [1, 3, usize::MAX][random as usize % 3];
                let expected = Vec::from_iter(twin.within(&range).take(limit));
                assert_eq!(found(&mut guide, &tallies, &range, limit), Ok(expected));
            }
        }
        assert!(tallies.sums().into_iter().eq(twin.iter()));
    }

    #[test]
    fn a_search_for_a_rare_key_puts_no_rows_in_order() {
        let (mut tallies, mut guide) = (Tallies::default(), TallyGuide::default());
        let at = |nanos| Position::end_of(Timestamp::from_nanos(nanos));
        let row = |nanos: i64| (key_tally(KeyHash(nanos as u64 % 1_000), at(nanos)), 1);
        (1..4_000).for_each(|nanos| tallies.add(row(nanos).0, 1));
        let range = TallyRange::keyed(KeyHash(7), at(7), at(3_006).timestamp);
        assert_eq!(found(&mut guide, &tallies, &range, 9), Ok(vec![row(1_007), row(2_007)]));
        assert!(guide.ordered.is_empty());
    }

    #[test]
    fn no_flipped_bit_hides_or_changes_an_unsaved_tally() {
        let hold = Identity { owner: 3, id: 4 };
        let all = TallyRange { keys: [0; 6]..[9; 6], after: Timestamp::ZERO };
        for (range, is_indexed) in
            [(drawn_from(hold), false), (drawn_from(hold), true), (all, false)]
        {
            for bit in 0..8 * size_of::<Row>() {
                let (mut tallies, mut guide) = (Tallies::default(), TallyGuide::default());
                tallies.add(Tally::Ended { hold }.key(), 1);
                if is_indexed {
                    assert_eq!(found(&mut guide, &tallies, &range, 9).map(|it| it.len()), Ok(1));
                }
                bytemuck::bytes_of_mut(&mut tallies.rows[0])[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(found(&mut guide, &tallies, &range, 9), Err(Flipped), "bit {bit}");
            }
        }
    }
}
