//! Finds a Prepare's section with one read of memory.
//!
//! Among a hundred groups a ledger has hundreds of open sections of two or three rows, and looks for each several times.
//! It keeps a section for a second at most, so a place for every number since the oldest takes little room.

use std::collections::VecDeque;
use std::ops::Range;

use super::PrepareNumber;

#[derive(Default)]
pub struct SectionIndex {
    /// For each number from `first` on, the ordinal of the last section that begins at or below it. They wrap.
    ordinals: VecDeque<u32>,
    first: PrepareNumber,
    /// The ordinals of the sections that are here.
    sections: Range<u32>,
}

impl SectionIndex {
    /// The place, from the oldest on, of the last section that begins at or below this number.
    #[inline(always)]
    pub fn place_from(&self, number: PrepareNumber) -> Option<usize> {
        let Range { start, end } = self.sections;
        let ordinal = self.ordinals.get(number.checked_sub(self.first)? as usize);
        let place = ordinal.map_or(end.wrapping_sub(1), |&it| it).wrapping_sub(start);
        (place < end.wrapping_sub(start)).then_some(place as usize)
    }

    /// Its numbers are above all earlier ones.
    #[inline]
    pub fn push(&mut self, numbers: Range<PrepareNumber>) {
        if self.ordinals.is_empty() {
            self.first = numbers.start;
        }
        let ordinal = self.sections.end;
        self.ordinals.resize((numbers.start - self.first) as usize, ordinal.wrapping_sub(1));
        self.ordinals.resize((numbers.end - self.first) as usize, ordinal);
        self.sections.end = ordinal.wrapping_add(1);
    }

    /// Forgets the oldest. `next` is the first number of the one after it, if any.
    #[inline]
    pub fn pop(&mut self, next: Option<PrepareNumber>) {
        let all = self.ordinals.len();
        let gone = next.map_or(all, |it| all.min(it.wrapping_sub(self.first) as usize));
        self.ordinals.drain(..gone);
        self.first += gone as u64;
        self.sections.start = self.sections.start.wrapping_add(1);
    }

    pub fn shrink(&mut self) {
        self.ordinals.shrink_to(1_024);
    }
}

#[test]
fn it_agrees_with_a_search_across_gaps_and_when_its_ordinals_wrap() {
    let sections = u32::MAX - 500..u32::MAX - 500;
    let mut index = SectionIndex { sections, ..SectionIndex::default() };
    let (mut firsts, mut next) = (VecDeque::new(), 7);
    for random in (0..3_000).map(meridian_model::scatter) {
        if random % 2 == 0 {
            let first = next + (random >> 8) % 3;
            next = first + 1 + (random >> 16) % 5;
            index.push(first..next);
            firsts.push_back(first);
        } else if firsts.pop_front().is_some() {
            index.pop(firsts.front().copied());
        }
        for number in next.saturating_sub(300)..next + 3 {
            let searched = firsts.partition_point(|&it| it <= number).checked_sub(1);
            assert_eq!(index.place_from(number), searched);
        }
    }
}
