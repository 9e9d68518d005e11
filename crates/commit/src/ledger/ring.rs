//! Items that are numbered as they come and leave in nearly the same order: found by their number
//! with no hashing, and lying side by side in memory.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{prefetch_beyond, prefetch_whole};

/// An item may hold this many vacant places open before it is moved aside.
const SLACK: usize = 256;
/// In places.
const WRITE_AHEAD: usize = 8;
/// In calls of [`Ring::tidy`]. It spans many batches, between which a ring may be empty.
const PEAK_MEMORY: usize = 256;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Ring<T> {
    /// The number of the first place.
    first: u64,
    places: VecDeque<Option<T>>,
    occupied: u64,
    /// Items below `first` that stayed long after those around them left.
    stragglers: BTreeMap<u64, T>,
    /// About the most places that it has lately had.
    #[borsh(skip)]
    peak: usize,
}

impl<T> Default for Ring<T> {
    fn default() -> Self {
        Self::starting_at(0)
    }
}

impl<T> Ring<T> {
    pub fn starting_at(first: u64) -> Self {
        Self { first, places: VecDeque::new(), occupied: 0, stragglers: BTreeMap::new(), peak: 0 }
    }

    pub fn len(&self) -> usize {
        self.occupied as usize + self.stragglers.len()
    }

    pub fn next_number(&self) -> u64 {
        self.first + self.places.len() as u64
    }

    /// `number` is at least the next one. Those in between stay vacant.
    #[inline(always)]
    pub fn insert(&mut self, number: u64, item: T) -> &mut T {
        if number != self.next_number() {
            self.skip_to(number);
        }
        self.push(item)
    }

    fn skip_to(&mut self, number: u64) {
        let gap = number.checked_sub(self.next_number()).expect("numbers rise") as usize;
        if gap > 4 * self.places.len() + SLACK {
            let placed = (self.first..).zip(self.places.drain(..));
            self.stragglers.extend(placed.filter_map(|(number, item)| Some((number, item?))));
            (self.first, self.occupied) = (number, 0);
        } else {
            self.places.resize_with(self.places.len() + gap, || None);
        }
    }

    #[inline(always)]
    pub fn push(&mut self, item: T) -> &mut T {
        self.occupied += 1;
        self.places.push_back(None);
        let place = self.places.back_mut().expect("it was just added");
        for line in 0..size_of::<T>().div_ceil(64) {
            prefetch_beyond(place, WRITE_AHEAD * size_of::<T>() + 64 * line);
        }
        place.insert(item)
    }

    #[inline]
    pub fn get(&self, number: u64) -> Option<&T> {
        match number.checked_sub(self.first) {
            Some(at) => self.places.get(at as usize)?.as_ref(),
            None => self.stragglers.get(&number),
        }
    }

    #[inline]
    pub fn prefetch(&self, number: u64) {
        self.places.get(number.wrapping_sub(self.first) as usize).inspect(|&it| prefetch_whole(it));
    }

    #[inline]
    pub fn get_mut(&mut self, number: u64) -> Option<&mut T> {
        match number.checked_sub(self.first) {
            Some(at) => self.places.get_mut(at as usize)?.as_mut(),
            None => self.stragglers.get_mut(&number),
        }
    }

    /// The item must be there.
    #[inline(always)]
    pub fn remove(&mut self, number: u64) {
        match number.checked_sub(self.first) {
            Some(at) => {
                self.places[at as usize] = None;
                self.occupied -= 1;
            }
            None => drop(self.stragglers.remove(&number)),
        }
    }

    #[inline(always)]
    pub fn take(&mut self, number: u64) -> Option<T> {
        let Some(at) = number.checked_sub(self.first) else {
            return self.stragglers.remove(&number);
        };
        let place = self.places.get_mut(at as usize)?;
        self.occupied -= u64::from(place.is_some());
        place.take()
    }

    /// Gives up the vacant places at the front.
    pub fn tidy(&mut self) {
        self.peak = (self.peak - self.peak.div_ceil(PEAK_MEMORY)).max(self.places.len());
        loop {
            let vacant = self.places.iter().take_while(|place| place.is_none()).count();
            self.places.drain(..vacant);
            self.first += vacant as u64;
            if self.places.len() <= 4 * self.occupied as usize + SLACK {
                break;
            }
            let item = self.places[0].take().expect("the vacant ones are gone");
            self.stragglers.insert(self.first, item);
            self.occupied -= 1;
        }
        // Going round a buffer that a burst left large would miss the cache at every step.
        if self.places.capacity() > 4 * self.peak.max(SLACK / 16) {
            self.places.shrink_to(self.places.capacity() / 2);
        }
    }

    /// In order of number.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        self.iter_from(0)
    }

    pub fn iter_from(&self, number: u64) -> impl Iterator<Item = (u64, &T)> {
        let first = number.clamp(self.first, self.next_number());
        let placed = (first..).zip(self.places.range((first - self.first) as usize..));
        let placed = placed.filter_map(|(number, item)| Some((number, item.as_ref()?)));
        self.stragglers.range(number..).map(|(&number, item)| (number, item)).chain(placed)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u64, &mut T)> {
        let placed = (self.first..).zip(&mut self.places);
        let placed = placed.filter_map(|(number, item)| Some((number, item.as_mut()?)));
        self.stragglers.iter_mut().map(|(&number, item)| (number, item)).chain(placed)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn skipped_numbers_stay_vacant_and_a_long_gap_takes_no_memory() {
        let (mut ring, numbers) = (Ring::starting_at(5), [5, 6, 9, 1 << 40, (1 << 40) + 2]);
        numbers.iter().for_each(|&number| _ = ring.insert(number, !number));
        assert!(ring.places.len() < SLACK && ring.len() == numbers.len());
        assert!(ring.iter_from(6).map(|it| it.0).eq(numbers[1..].iter().copied()));
        assert!(ring.iter_mut().map(|it| (it.0, *it.1)).eq(numbers.map(|it| (it, !it))));
        assert_eq!(
            [7, 9, 9, 1 << 40].map(|it| ring.take(it)),
            [None, Some(!9), None, Some(!(1 << 40))]
        );
        assert_eq!(ring.len(), 3);
    }

    #[test]
    fn a_ring_is_a_map_whose_size_a_stuck_item_does_not_inflate() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut ring, mut twin, mut leaving) = (Ring::default(), BTreeMap::new(), vec![]);
        for number in 0..50_000 {
            assert_eq!(ring.next_number(), number);
            ring.push(!number);
            twin.insert(number, !number);
            leaving.push(number);
            while leaving.len() > 40 {
                let oldest_stays = !random.random_ratio(1, 500);
                let at = random.random_range(usize::from(oldest_stays)..leaving.len());
                let gone = leaving.remove(at);
                assert_eq!(ring.get_mut(gone).copied(), twin.remove(&gone));
                ring.remove(gone);
                assert_eq!(ring.get(gone), None);
            }
            ring.tidy();
            assert!(ring.places.len() <= 4 * twin.len() + SLACK);
            assert!(
                ring.len() == twin.len() && ring.iter().eq(twin.iter().map(|(&n, item)| (n, item)))
            );
        }
    }
}
