//! Items that are numbered as they come and leave in nearly the same order: found by their number
//! with no hashing, and lying side by side in memory.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{prefetch_beyond, prefetch_whole};

/// An item may hold this many vacant places open before it is moved aside.
const SLACK: usize = 256;
/// In places.
const WRITE_AHEAD: usize = 6;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Ring<T> {
    /// The number of the first place.
    first: u64,
    places: VecDeque<Option<T>>,
    occupied: u64,
    /// Items below `first` that stayed long after those around them left.
    stragglers: BTreeMap<u64, T>,
}

impl<T> Default for Ring<T> {
    fn default() -> Self {
        Self { first: 0, places: VecDeque::new(), occupied: 0, stragglers: BTreeMap::new() }
    }
}

impl<T> Ring<T> {
    pub fn len(&self) -> usize {
        self.occupied as usize + self.stragglers.len()
    }

    pub fn next_number(&self) -> u64 {
        self.first + self.places.len() as u64
    }

    #[inline]
    pub fn push(&mut self, item: T) -> &mut T {
        self.occupied += 1;
        self.places.push_back(None);
        let place = self.places.back_mut().expect("it was just added");
        prefetch_beyond(place, WRITE_AHEAD * size_of::<T>());
        prefetch_beyond(place, WRITE_AHEAD * size_of::<T>() + size_of::<T>() / 2);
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
    #[inline]
    pub fn remove(&mut self, number: u64) {
        match number.checked_sub(self.first) {
            Some(at) => {
                self.places[at as usize] = None;
                self.occupied -= 1;
            }
            None => drop(self.stragglers.remove(&number)),
        }
    }

    /// Gives up the vacant places at the front.
    pub fn tidy(&mut self) {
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
        if self.places.capacity() > 8 * self.places.len().max(SLACK / 4) {
            self.places.shrink_to(self.places.capacity() / 2);
        }
    }

    /// In order of number.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        let placed =
            (self.first..).zip(&self.places).filter_map(|(n, item)| Some((n, item.as_ref()?)));
        self.stragglers.iter().map(|(&number, item)| (number, item)).chain(placed)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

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
