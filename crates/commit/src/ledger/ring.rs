//! Items that are numbered as they come and leave in nearly the same order, found by their number with no hashing.
//!
//! Most numbers go to the rows of sections, and so stay vacant here. A number's place is therefore only half a word,
//! and the items lie close together in a list of their own.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{fill_vacant, prefetch_whole};

/// The oldest item is moved aside once there are so many places for each item, and the second number more.
const PLACES_PER_ITEM: usize = 32;
const SLACK: usize = 4_096;
/// In calls of [`Ring::tidy`]. It spans many batches, between which a ring may be empty.
const PEAK_MEMORY: usize = 256;

/// One more than an item's position in the list, above a bit that makes the parity even.
#[derive(Clone, Copy)]
struct Place(u32);

impl Place {
    const VACANT: Self = Self(0);

    #[inline(always)]
    fn of(position: usize) -> Self {
        let word = (position as u32 + 1) << 1;
        Self(word | word.count_ones() & 1)
    }

    /// With a flipped bit it would hide an item, or name another whose own parity is good.
    #[inline(always)]
    fn position(self) -> Option<usize> {
        assert!(self.0.count_ones() & 1 == 0, "a bit has flipped in memory");
        (self.0 as usize >> 1).checked_sub(1)
    }
}

pub struct Ring<T> {
    /// The numbers that have a place. All other places are vacant.
    first: u64,
    span: usize,
    /// A power of two of them, or none. The low bits of a number are its place.
    places: Box<[Place]>,
    items: Vec<Option<T>>,
    /// The positions that have no item. The last is the likeliest to be in the cache.
    free: Vec<Place>,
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
        let (places, items, free, stragglers) = Default::default();
        Self { first, span: 0, places, items, free, stragglers, peak: 0 }
    }

    pub fn len(&self) -> usize {
        self.occupied() + self.stragglers.len()
    }

    #[inline(always)]
    fn occupied(&self) -> usize {
        self.items.len() - self.free.len()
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

    /// For a number that has a place.
    #[inline(always)]
    fn position(&self, number: u64) -> Option<usize> {
        self.places[self.index(number)].position()
    }

    /// For a number whose place is vacant.
    #[inline(always)]
    fn fill(&mut self, number: u64, item: T) -> &mut T {
        if let [.., soon, _, _, _] = self.free[..] {
            soon.position().inspect(|&it| prefetch_whole(&self.items[it]));
        }
        let position = self.free.pop().and_then(Place::position).unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() - 1
        });
        self.places[self.index(number)] = Place::of(position);
        fill_vacant(&mut self.items[position], item)
    }

    /// For a number that has a place. The caller empties what it gets.
    #[inline(always)]
    fn vacate(&mut self, number: u64) -> Option<&mut Option<T>> {
        let place = std::mem::replace(&mut self.places[self.index(number)], Place::VACANT);
        let position = place.position()?;
        self.free.push(place);
        Some(&mut self.items[position])
    }

    /// `number` is at least the next one. Those in between stay vacant.
    #[inline(always)]
    pub fn insert(&mut self, number: u64, item: T) -> &mut T {
        let gap = number.checked_sub(self.next_number()).expect("numbers rise") as usize;
        if gap >= self.places.len() - self.span {
            self.make_room_for(number, gap);
        }
        self.span = (number - self.first) as usize + 1;
        self.fill(number, item)
    }

    /// For a number that has no item, and may have been passed over.
    pub fn insert_anywhere(&mut self, number: u64, item: T) -> &mut T {
        if number >= self.next_number() {
            self.insert(number, item)
        } else if self.has_place(number) {
            self.fill(number, item)
        } else {
            self.stragglers.entry(number).or_insert(item)
        }
    }

    #[cold]
    fn make_room_for(&mut self, number: u64, gap: usize) {
        if self.occupied() == 0 || gap > 4 * self.span + SLACK {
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
        let mut places: Box<[_]> = vec![Place::VACANT; count].into();
        for number in self.first..self.next_number() {
            places[number as usize % count] = self.places[self.index(number)];
        }
        self.places = places;
    }

    fn give_up_first(&mut self) {
        if let Some(item) = self.vacate(self.first).and_then(Option::take) {
            self.stragglers.insert(self.first, item);
        }
        (self.first, self.span) = (self.first + 1, self.span - 1);
    }

    #[inline(always)]
    pub fn get(&self, number: u64) -> Option<&T> {
        if self.has_place(number) {
            self.items[self.position(number)?].as_ref()
        } else {
            self.straggler(number)
        }
    }

    #[inline(always)]
    pub fn get_mut(&mut self, number: u64) -> Option<&mut T> {
        if self.has_place(number) {
            let position = self.position(number)?;
            self.items[position].as_mut()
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

    /// Returns whether the item is there, and no straggler.
    #[inline(always)]
    pub fn prefetch(&self, number: u64) -> bool {
        let position = self.has_place(number).then(|| self.position(number)).flatten();
        position.inspect(|&it| prefetch_whole(&self.items[it])).is_some()
    }

    /// The item must be there.
    #[inline(always)]
    pub fn remove(&mut self, number: u64) {
        if self.has_place(number) {
            self.vacate(number).into_iter().for_each(|it| *it = None);
        } else {
            self.take(number);
        }
    }

    #[inline(never)]
    pub fn take(&mut self, number: u64) -> Option<T> {
        if !self.has_place(number) {
            return self.stragglers.remove(&number);
        }
        self.vacate(number)?.take()
    }

    /// Gives up the vacant places at the front.
    pub fn tidy(&mut self) {
        self.peak = (self.peak - self.peak.div_ceil(PEAK_MEMORY)).max(self.span);
        loop {
            let end = self.next_number();
            let start = if self.occupied() == 0 { end } else { self.first };
            self.first = (start..end).find(|&it| self.position(it).is_some()).unwrap_or(end);
            self.span = (end - self.first) as usize;
            if self.span <= PLACES_PER_ITEM * self.occupied() + SLACK {
                break;
            }
            self.give_up_first();
        }
        // Going round a buffer that a burst left large would miss the cache at every step.
        if self.places.len() > 4 * self.peak.max(16) {
            self.resize(self.places.len() / 2);
            self.close_up_items();
        }
    }

    #[cold]
    fn close_up_items(&mut self) {
        let mut old = std::mem::take(&mut self.items);
        self.free = vec![];
        for number in self.first..self.next_number() {
            if let Some(item) = self.position(number).and_then(|it| old[it].take()) {
                self.fill(number, item);
            }
        }
    }

    /// In order of number.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        self.iter_from(0)
    }

    pub fn iter_from(&self, number: u64) -> impl Iterator<Item = (u64, &T)> {
        let placed = number.max(self.first)..self.next_number();
        let placed = placed.filter_map(|it| Some((it, self.items[self.position(it)?].as_ref()?)));
        self.stragglers.range(number..).map(|(&number, item)| (number, item)).chain(placed)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u64, &mut T)> {
        let (numbers, places) = (self.first..self.next_number(), &self.places);
        let mut items = Vec::from_iter(self.items.iter_mut().map(Some));
        let placed = numbers.filter_map(move |number| {
            let position = places[number as usize % places.len()].position()?;
            Some((number, items[position].take()?.as_mut()?))
        });
        self.stragglers.iter_mut().map(|(&number, item)| (number, item)).chain(placed)
    }
}

impl<T: BorshSerialize> BorshSerialize for Ring<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let places = Vec::from_iter((self.first..self.next_number()).map(|it| self.get(it)));
        (self.first, places, self.occupied() as u64, &self.stragglers).serialize(writer)
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Ring<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (first, places, _occupied, stragglers): (u64, Vec<Option<T>>, u64, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let end = first.checked_add(places.len() as u64).ok_or(io::ErrorKind::InvalidData)?;
        let mut ring = Self { stragglers, ..Self::starting_at(first) };
        ring.resize(places.len().next_power_of_two());
        ring.span = places.len();
        let items = (first..end).zip(places).filter_map(|(number, item)| Some((number, item?)));
        items.for_each(|(number, item)| _ = ring.fill(number, item));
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
        assert!(ring.places.len() < 256 && ring.len() == numbers.len());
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
    fn no_flipped_bit_of_a_place_hides_an_item_or_shows_another() {
        for (number, bit) in (0..3).flat_map(|number| (0..32).map(move |bit| (number, bit))) {
            let mut ring = Ring::default();
            [0, 2].into_iter().for_each(|it| _ = ring.insert(it, it));
            ring.places[number].0 ^= 1 << bit;
            assert!(std::panic::catch_unwind(|| ring.get(number as u64).copied()).is_err());
        }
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
            assert!(ring.span <= PLACES_PER_ITEM * twin.len() + SLACK);
            assert!(ring.items.len() <= 41);
            if number % 100 == 0 {
                ring = borsh::from_slice(&borsh::to_vec(&ring).unwrap()).unwrap();
            }
            assert!(
                ring.len() == twin.len() && ring.iter().eq(twin.iter().map(|(&n, item)| (n, item)))
            );
        }
    }
}
