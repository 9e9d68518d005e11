//! Items that are numbered as they come and leave in nearly the same order: found by their number
//! with no hashing, and lying side by side in memory.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{fill_vacant, prefetch_whole};

/// An item may hold this many vacant places open before it is moved aside.
const SLACK: usize = 256;
/// In places.
const WRITE_AHEAD: u64 = 8;
/// In calls of [`Ring::tidy`]. It spans many batches, between which a ring may be empty.
const PEAK_MEMORY: usize = 256;

pub struct Ring<T> {
    /// The numbers that have a place. All other places are vacant.
    first: u64,
    span: usize,
    /// A power of two of them, or none. The low bits of a number are its place.
    places: Box<[Option<T>]>,
    occupied: usize,
    /// Items below `first` that stayed long after those around them left.
    stragglers: BTreeMap<u64, T>,
    /// About the widest span that it has lately had.
    peak: usize,
}

impl<T> Default for Ring<T> {
    fn default() -> Self {
        Self::starting_at(0)
    }
}

impl<T> Ring<T> {
    pub fn starting_at(first: u64) -> Self {
        let (places, stragglers) = Default::default();
        Self { first, span: 0, places, occupied: 0, stragglers, peak: 0 }
    }

    pub fn len(&self) -> usize {
        self.occupied + self.stragglers.len()
    }

    pub fn next_number(&self) -> u64 {
        self.first + self.span as u64
    }

    #[inline(always)]
    fn has_place(&self, number: u64) -> bool {
        number.wrapping_sub(self.first) < self.span as u64
    }

    #[inline(always)]
    fn index(&self, number: u64) -> usize {
        number as usize & self.places.len().wrapping_sub(1)
    }

    #[inline(always)]
    fn place(&mut self, number: u64) -> &mut Option<T> {
        &mut self.places[self.index(number)]
    }

    /// `number` is at least the next one. Those in between stay vacant.
    #[inline(always)]
    pub fn insert(&mut self, number: u64, item: T) -> &mut T {
        let gap = number.checked_sub(self.next_number()).expect("numbers rise") as usize;
        if gap >= self.places.len() - self.span {
            self.make_room_for(number, gap);
        }
        (self.span, self.occupied) = ((number - self.first) as usize + 1, self.occupied + 1);
        self.prefetch(number.wrapping_add(WRITE_AHEAD));
        fill_vacant(self.place(number), item)
    }

    /// For a number that has no item, and may have been passed over.
    pub fn insert_anywhere(&mut self, number: u64, item: T) -> &mut T {
        if number >= self.next_number() {
            self.insert(number, item)
        } else if self.has_place(number) {
            self.occupied += 1;
            fill_vacant(self.place(number), item)
        } else {
            self.stragglers.entry(number).or_insert(item)
        }
    }

    #[cold]
    fn make_room_for(&mut self, number: u64, gap: usize) {
        if self.occupied == 0 || gap > 4 * self.span + SLACK {
            (0..self.span).for_each(|_| self.give_up_first());
            self.first = number;
        }
        let needed = ((number - self.first) as usize + 1).next_power_of_two();
        if needed > self.places.len() {
            self.resize(needed);
        }
    }

    #[cold]
    fn resize(&mut self, count: usize) {
        let mut places: Box<[_]> = (0..count).map(|_| None).collect();
        for number in self.first..self.next_number() {
            places[number as usize % count] = self.place(number).take();
        }
        self.places = places;
    }

    fn give_up_first(&mut self) {
        if let Some(item) = self.place(self.first).take() {
            self.stragglers.insert(self.first, item);
            self.occupied -= 1;
        }
        (self.first, self.span) = (self.first + 1, self.span - 1);
    }

    #[inline(always)]
    pub fn get(&self, number: u64) -> Option<&T> {
        if self.has_place(number) {
            self.places[self.index(number)].as_ref()
        } else {
            self.straggler(number)
        }
    }

    #[inline(always)]
    pub fn get_mut(&mut self, number: u64) -> Option<&mut T> {
        if self.has_place(number) {
            self.place(number).as_mut()
        } else {
            self.straggler_mut(number)
        }
    }

    #[cold]
    fn straggler(&self, number: u64) -> Option<&T> {
        self.stragglers.get(&number)
    }

    #[cold]
    fn straggler_mut(&mut self, number: u64) -> Option<&mut T> {
        self.stragglers.get_mut(&number)
    }

    #[inline(always)]
    pub fn prefetch(&self, number: u64) {
        self.places.get(self.index(number)).inspect(|&it| prefetch_whole(it));
    }

    /// The item must be there.
    #[inline(always)]
    pub fn remove(&mut self, number: u64) {
        if self.has_place(number) {
            *self.place(number) = None;
            self.occupied -= 1;
        } else {
            self.take(number);
        }
    }

    #[inline(never)]
    pub fn take(&mut self, number: u64) -> Option<T> {
        if !self.has_place(number) {
            return self.stragglers.remove(&number);
        }
        self.place(number).take().inspect(|_| self.occupied -= 1)
    }

    /// Gives up the vacant places at the front.
    pub fn tidy(&mut self) {
        self.peak = (self.peak - self.peak.div_ceil(PEAK_MEMORY)).max(self.span);
        loop {
            let (start, end) = (self.first, self.next_number());
            self.first =
                (start..end).find(|&it| self.places[self.index(it)].is_some()).unwrap_or(end);
            self.span = (end - self.first) as usize;
            if self.span <= 4 * self.occupied + SLACK {
                break;
            }
            self.give_up_first();
        }
        // Going round a buffer that a burst left large would miss the cache at every step.
        if self.places.len() > 4 * self.peak.max(SLACK / 16) {
            self.resize(self.places.len() / 2);
        }
    }

    /// In order of number.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        self.iter_from(0)
    }

    pub fn iter_from(&self, number: u64) -> impl Iterator<Item = (u64, &T)> {
        let placed = number.max(self.first)..self.next_number();
        let placed = placed.filter_map(|it| Some((it, self.places[self.index(it)].as_ref()?)));
        self.stragglers.range(number..).map(|(&number, item)| (number, item)).chain(placed)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u64, &mut T)> {
        let (numbers, start) = (self.first..self.next_number(), self.index(self.first));
        let (later, earlier) = self.places.split_at_mut_checked(start).unwrap_or_default();
        let placed = numbers.zip(earlier.iter_mut().chain(later));
        let placed = placed.filter_map(|(number, item)| Some((number, item.as_mut()?)));
        self.stragglers.iter_mut().map(|(&number, item)| (number, item)).chain(placed)
    }
}

impl<T: BorshSerialize> BorshSerialize for Ring<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let places = Vec::from_iter((self.first..self.next_number()).map(|it| self.get(it)));
        (self.first, places, self.occupied as u64, &self.stragglers).serialize(writer)
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Ring<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (first, places, occupied, stragglers): (u64, Vec<Option<T>>, u64, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let end = first.checked_add(places.len() as u64).ok_or(io::ErrorKind::InvalidData)?;
        let mut ring = Self { occupied: occupied as usize, stragglers, ..Self::starting_at(first) };
        ring.resize(places.len().next_power_of_two());
        ring.span = places.len();
        (first..end).zip(places).for_each(|(number, item)| *ring.place(number) = item);
        Ok(ring)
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
    fn numbers_that_were_passed_over_can_be_filled_in_any_order() {
        let (mut ring, numbers) = (Ring::default(), [900, 905, 3, 902, 899, 906]);
        numbers.iter().for_each(|&number| _ = ring.insert_anywhere(number, !number));
        let sorted = [3, 899, 900, 902, 905, 906].map(|it| (it, !it));
        assert!(ring.len() == 6 && ring.iter().map(|it| (it.0, *it.1)).eq(sorted));
    }

    #[test]
    fn a_ring_is_a_map_whose_size_a_stuck_item_does_not_inflate() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut ring, mut twin, mut leaving) = (Ring::default(), BTreeMap::new(), vec![]);
        for number in 0..50_000 {
            assert_eq!(ring.next_number(), number);
            ring.insert(number, !number);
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
            assert!(ring.span <= 4 * twin.len() + SLACK);
            if number % 100 == 0 {
                ring = borsh::from_slice(&borsh::to_vec(&ring).unwrap()).unwrap();
            }
            assert!(
                ring.len() == twin.len() && ring.iter().eq(twin.iter().map(|(&n, item)| (n, item)))
            );
        }
    }
}
