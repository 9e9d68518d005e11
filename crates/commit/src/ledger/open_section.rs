//! A run of open Prepares that the ledger keeps as its log had them.
//!
//! Its rows have consecutive numbers and stamps. Each means just what a record of its own would.

use meridian_model::section::Section;
use meridian_model::{GroupId, fetch_all, prefetch_all, prefetch_whole};
use meridian_protocol::ports::Serial;
use meridian_protocol::wire::AttemptId;
use meridian_time::{Span, Timestamp};

use super::{Body, PrepareNumber, Prepared};

/// In place of a row's timestamp, which is neither.
const UNDECIDED: Timestamp = Timestamp::ZERO;
const GONE: Timestamp = Timestamp::from_nanos(-1);

/// What a section's Prepares have in common.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SectionHead {
    pub owner: GroupId,
    /// Of the attempts' serials.
    pub term: u64,
    /// Of the first row.
    pub stamp: Timestamp,
}

impl SectionHead {
    #[inline(always)]
    pub fn attempt(&self, rows: &Section, row: usize) -> AttemptId {
        AttemptId {
            owner: self.owner,
            serial: Serial { term: self.term, sequence: rows.number(row) },
        }
    }

    #[inline(always)]
    pub fn stamp_of(&self, row: usize) -> Timestamp {
        self.stamp + Span::from_nanos(row as i64)
    }
}

pub struct OpenSection {
    pub first: PrepareNumber,
    pub head: SectionHead,
    pub rows: Section,
    /// For each row, the timestamp at which it has been posted ahead of the log.
    states: Vec<Timestamp>,
    /// How many rows are not gone.
    left: usize,
    /// It makes the XOR of the numbers above zero.
    parity: u64,
}

pub struct States<'a> {
    states: &'a mut [Timestamp],
    left: &'a mut usize,
    parity: &'a mut u64,
}

impl States<'_> {
    /// The row goes if its Commit `IS_LOGGED`. Returns where it had been posted ahead of the log, or None if it was gone.
    #[inline(always)]
    pub fn commit<const IS_LOGGED: bool>(
        &mut self,
        row: usize,
        timestamp: Timestamp,
    ) -> Option<Option<Timestamp>> {
        let (state, new) = (
            self.states.get_mut(row).filter(|it| **it != GONE)?,
            if IS_LOGGED { GONE } else { timestamp },
        );
        let earlier = std::mem::replace(state, new);
        *self.parity ^= (earlier.as_nanos() ^ new.as_nanos()) as u64;
        *self.left -= usize::from(IS_LOGGED);
        Some((earlier != UNDECIDED).then_some(earlier))
    }
}

impl OpenSection {
    #[inline]
    pub fn new(first: PrepareNumber, head: SectionHead, rows: Section) -> Self {
        let (states, left) = (vec![UNDECIDED; rows.len()], rows.len());
        let mut section = Self { first, head, rows, states, left, parity: 0 };
        section.parity = section.xor_of_head();
        section
    }

    #[inline]
    fn xor_of_head(&self) -> u64 {
        let SectionHead { owner, term, stamp } = self.head;
        self.first ^ u64::from(owner) ^ term ^ stamp.as_nanos() as u64 ^ self.parity
    }

    #[inline]
    pub fn is_intact(&self) -> bool {
        let states = self.states.iter().fold(0, |all, it| all ^ it.as_nanos() as u64);
        states == self.xor_of_head() && self.rows.is_intact()
    }

    #[inline(always)]
    pub fn left(&self) -> usize {
        self.left
    }

    /// The row of this Prepare, if it is still here.
    #[inline(always)]
    pub fn row_of(&self, number: PrepareNumber) -> Option<usize> {
        let row = number.wrapping_sub(self.first) as usize;
        (*self.states.get(row)? != GONE).then_some(row)
    }

    /// Those that are still here, from this number on.
    pub fn rows_from(&self, number: PrepareNumber) -> impl Iterator<Item = usize> {
        let first = number.saturating_sub(self.first) as usize;
        let end = if self.left == 0 { 0 } else { self.states.len() };
        (first..end).filter(|&row| self.states[row] != GONE)
    }

    #[inline(always)]
    pub fn committed(&self, row: usize) -> Option<Timestamp> {
        Some(self.states[row]).filter(|&it| it != UNDECIDED)
    }

    /// Its first number, its head, its rows, and the means to commit them.
    #[inline(always)]
    pub fn parts(&mut self) -> (PrepareNumber, SectionHead, &Section, States<'_>) {
        let Self { first, head, rows, states, left, parity } = self;
        (*first, *head, rows, States { states, left, parity })
    }

    #[inline(always)]
    pub fn remove(&mut self, row: usize) {
        self.parts().3.commit::<true>(row, GONE);
    }

    /// All that a commit reads of it, besides itself.
    #[inline]
    pub fn fetch_contents(&self) {
        fetch_all(&self.states);
        fetch_all(self.rows.bytes());
    }

    /// The same as a hint, if it is small.
    #[inline]
    pub fn prefetch_contents(&self) {
        self.states.first().into_iter().for_each(prefetch_whole);
        prefetch_all(&self.rows.bytes()[..self.rows.bytes().len().min(256)]);
    }

    /// The row as it would be had it come by itself.
    pub fn single(&self, row: usize) -> Prepared {
        let (attempt, stamp) = (self.head.attempt(&self.rows, row), self.head.stamp_of(row));
        let (body, committed) = (Body::of_row(&self.rows, row), self.committed(row));
        let mut prepared = Prepared { attempt, stamp, body, committed };
        prepared.seal();
        prepared
    }
}
