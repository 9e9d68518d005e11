//! The Prepares that the log has not ended yet, by their numbers, which is also the order of their stamps.
//!
//! Each lies in a [section](super::open_section) or by itself. A replica may *unpack* a row at any time, and none
//! has to know what another has done: a checkpoint and a digest show every Prepare by itself.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::section::Section;
use meridian_model::{GroupId, fetch_all, prefetch_whole};
use meridian_protocol::wire::AttemptId;
use meridian_time::{Span, Timestamp};

use super::checks::require;
use super::open_section::{OpenSection, SectionHead};
use super::{Body, FLIPPED, Flaw, PrepareNumber, Prepared, Ring};

/// A section that the log has gone so far past is unpacked, so that its last rows do not keep it all in memory.
const SECTION_AGE_MAX: Span = Span::from_secs(1);
const FETCHED_MAX: usize = 32;

#[derive(Default)]
pub struct OpenPrepares {
    singles: Ring<Prepared>,
    /// Some may have no row left, but not the first.
    sections: VecDeque<OpenSection>,
    /// The first number of each, side by side. A search among the sections themselves would miss the cache at each step.
    firsts: VecDeque<PrepareNumber>,
    rows_in_sections: usize,
    next: PrepareNumber,
    bytes: usize,
}

/// One of them, wherever it lies.
#[derive(Clone, Copy)]
pub struct OpenPrepare<'a> {
    pub attempt: AttemptId,
    pub stamp: Timestamp,
    /// Set if it has been posted ahead of the log.
    pub committed: Option<Timestamp>,
    source: Source<'a>,
}

#[derive(Clone, Copy)]
enum Source<'a> {
    Single(&'a Body),
    Row(&'a Section, usize),
}

impl<'a> OpenPrepare<'a> {
    #[inline]
    fn of_single(&Prepared { attempt, stamp, ref body, committed }: &'a Prepared) -> Self {
        Self { attempt, stamp, committed, source: Source::Single(body) }
    }

    #[inline]
    fn of_row(section @ OpenSection { head, rows, .. }: &'a OpenSection, row: usize) -> Self {
        let (attempt, stamp) = (head.attempt(rows, row), head.stamp_of(row));
        Self { attempt, stamp, committed: section.committed(row), source: Source::Row(rows, row) }
    }

    pub fn body(&self) -> Cow<'a, Body> {
        match self.source {
            Source::Single(body) => Cow::Borrowed(body),
            Source::Row(rows, row) => Cow::Owned(Body::of_row(rows, row)),
        }
    }

    pub fn is_in_section(&self) -> bool {
        matches!(self.source, Source::Row(..))
    }

    pub fn posts_to(&self, slot: u32) -> bool {
        match self.source {
            Source::Single(body) => body.postings().iter().any(|it| it.slot == slot),
            Source::Row(rows, row) => rows.postings(row).any(|it| rows.slot(it) == slot),
        }
    }
}

impl OpenPrepares {
    pub fn len(&self) -> usize {
        self.singles.len() + self.rows_in_sections
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// About what they take in the log.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    pub fn next_number(&self) -> PrepareNumber {
        self.next
    }

    /// Of a Prepare that came by itself, or has been unpacked.
    #[inline(always)]
    pub fn get(&self, number: PrepareNumber) -> Option<&Prepared> {
        debug_assert!(self.place_of(number).is_none(), "it is still in its section");
        self.singles.get(number)
    }

    #[inline(always)]
    pub(super) fn get_mut(&mut self, number: PrepareNumber) -> Option<&mut Prepared> {
        self.singles.get_mut(number)
    }

    /// Those that [`Self::get`] has, from this number on.
    pub fn singles_from(
        &self,
        number: PrepareNumber,
    ) -> impl Iterator<Item = (PrepareNumber, &Prepared)> {
        self.singles.iter_from(number)
    }

    pub fn find(&self, number: PrepareNumber) -> Option<OpenPrepare<'_>> {
        let in_section =
            || self.place_of(number).map(|it| OpenPrepare::of_row(&self.sections[it.0], it.1));
        self.singles.get(number).map(OpenPrepare::of_single).or_else(in_section)
    }

    /// Its section and row, if it is in one.
    #[inline]
    fn place_of(&self, number: PrepareNumber) -> Option<(usize, usize)> {
        let at = self.section_from(number)?;
        Some((at, self.sections[at].row_of(number)?))
    }

    /// The last that begins at or below it.
    #[inline]
    fn section_from(&self, number: PrepareNumber) -> Option<usize> {
        self.firsts.partition_point(|&it| it <= number).checked_sub(1)
    }

    /// By the time of their Commits the sections have left the cache. Returns how many commits, from the last back, it has left out.
    pub(super) fn fetch_sections<T>(&self, mut commits: &[(PrepareNumber, T)]) -> usize {
        let (mut wanted, mut count) = ([0; FETCHED_MAX], 0);
        while let [(number, _), rest @ ..] = commits
            && count < FETCHED_MAX
        {
            commits = rest;
            let Some(at) = self.section_from(*number) else { continue };
            let numbers = self.firsts[at]..self.firsts.get(at + 1).copied().unwrap_or(self.next);
            commits = &rest[rest.iter().take_while(|it| numbers.contains(&it.0)).count()..];
            if !wanted[..count].contains(&at) {
                (wanted[count], count) = (at, count + 1);
            }
        }
        wanted[..count].iter().for_each(|&at| fetch_all(std::slice::from_ref(&self.sections[at])));
        wanted[..count].iter().for_each(|&at| self.sections[at].fetch_contents());
        commits.len()
    }

    /// For one that is here by itself, in steps from 0. The second returns its first slot.
    #[inline(always)]
    pub fn prefetch_single(&self, number: PrepareNumber, step: u8) -> Option<u32> {
        match step {
            0 => self.singles.prefetch(number).then_some(None)?,
            1 => self.singles.get(number)?.body.prefetch_tail(),
            _ => None,
        }
    }

    /// The same for one that is in a section.
    #[inline]
    pub fn prefetch_section(&self, number: PrepareNumber, step: u8) {
        match (step, self.section_from(number).and_then(|it| self.sections.get(it))) {
            (0, Some(section)) => prefetch_whole(section),
            (1, Some(section)) => section.prefetch_contents(),
            _ => {}
        }
    }

    /// If the first of these commits is of a section's row: that section, and all up to the first that is not of its rows.
    #[inline(always)]
    pub(super) fn run_at_start_of<'a, T>(
        &self,
        commits: &'a [(PrepareNumber, T)],
    ) -> Option<(usize, &'a [(PrepareNumber, T)])> {
        let (at, _) = self.place_of(commits.first()?.0)?;
        let section = &self.sections[at];
        Some((
            at,
            &commits[..commits.iter().take_while(|it| section.row_of(it.0).is_some()).count()],
        ))
    }

    #[inline(always)]
    pub(super) fn section(&self, at: usize) -> &OpenSection {
        &self.sections[at]
    }

    /// For a change that may remove rows.
    #[inline(always)]
    pub(super) fn change_section<T>(
        &mut self,
        at: usize,
        change: impl FnOnce(&mut OpenSection) -> T,
    ) -> T {
        let section = &mut self.sections[at];
        let before = section.left();
        let result = change(section);
        self.rows_in_sections -= before - section.left();
        if section.left() == 0 {
            self.bytes -= section.rows.bytes().len();
            section.rows.discard();
            while self.sections.front().is_some_and(|it| it.left() == 0) {
                self.sections.pop_front();
                self.firsts.pop_front();
            }
        }
        result
    }

    /// Its body is the first `length` of these bytes. None if they are malformed.
    #[inline(always)]
    pub(super) fn push(
        &mut self,
        attempt: AttemptId,
        stamp: Timestamp,
        bytes: &[u8],
        length: usize,
    ) -> Option<()> {
        let prepared = Prepared { attempt, stamp, body: Body::default(), committed: None };
        let prepared = self.singles.insert(self.next, prepared);
        (self.next, self.bytes) = (self.next + 1, self.bytes + length);
        prepared.body.fill(bytes, length).map(|()| prepared.seal())
    }

    #[inline]
    pub(super) fn push_section(&mut self, head: SectionHead, rows: Section) {
        let first = self.next;
        self.next += rows.len() as u64;
        self.rows_in_sections += rows.len();
        self.bytes += rows.bytes().len();
        self.firsts.push_back(first);
        self.sections.push_back(OpenSection::new(first, head, rows));
    }

    /// It must be here by itself.
    #[inline(always)]
    pub(super) fn remove(&mut self, number: PrepareNumber) {
        self.bytes -= self.singles.get(number).map_or(0, |it| it.body.bytes());
        self.singles.remove(number);
    }

    /// Does nothing unless it is in a section.
    pub(super) fn unpack(&mut self, number: PrepareNumber) -> Result<(), Flaw> {
        self.place_of(number).map_or(Ok(()), |(at, row)| self.unpack_rows(at, [row]))
    }

    fn unpack_rows(
        &mut self,
        at: usize,
        rows: impl IntoIterator<Item = usize>,
    ) -> Result<(), Flaw> {
        let is_intact = self.sections[at].is_intact();
        for row in rows {
            let (number, prepared) = self.change_section(at, |section| {
                let prepared = section.single(row);
                section.remove(row);
                (section.first + row as u64, prepared)
            });
            self.bytes += prepared.body.bytes();
            self.singles.insert_anywhere(number, prepared);
        }
        require(is_intact, FLIPPED)
    }

    /// Unpacks the sections that begin below this stamp.
    pub(super) fn unpack_below(&mut self, stamp: Timestamp) -> Result<(), Flaw> {
        while let Some(oldest) = self.sections.front().filter(|it| it.head.stamp < stamp) {
            self.unpack_rows(0, Vec::from_iter(oldest.rows_from(0)))?;
        }
        Ok(())
    }

    /// After each entry, which has brought the log to `closed`.
    pub(super) fn tidy(&mut self, closed: Timestamp) -> Result<(), Flaw> {
        self.singles.tidy();
        if self.sections.is_empty() {
            self.sections.shrink_to(self.sections.capacity().min(64));
            self.firsts.shrink_to(self.sections.capacity());
        }
        self.unpack_below(closed - SECTION_AGE_MAX)
    }

    pub(super) fn are_intact(&self) -> bool {
        self.singles.iter().all(|it| it.1.is_intact())
            && self.firsts.iter().eq(self.sections.iter().map(|it| &it.first))
            && self.sections.iter().all(|it| it.left() == 0 || it.is_intact())
    }

    #[inline]
    pub fn oldest_stamp(&self) -> Option<Timestamp> {
        let first =
            self.sections.front().and_then(|it| Some(it.head.stamp_of(it.rows_from(0).next()?)));
        first.into_iter().chain(self.singles.iter().next().map(|it| it.1.stamp)).min()
    }

    /// The oldest of this group's attempts.
    pub fn oldest_of(&self, owner: GroupId) -> Option<AttemptId> {
        let mut sections = self.sections.iter().filter(|it| it.head.owner == owner);
        let row = sections.find_map(|it| Some(it.head.attempt(&it.rows, it.rows_from(0).next()?)));
        let single = self.singles.iter().map(|it| it.1.attempt).find(|it| it.owner == owner);
        row.into_iter().chain(single).min()
    }

    /// In order of number.
    pub fn iter(&self) -> impl Iterator<Item = (PrepareNumber, OpenPrepare<'_>)> {
        self.iter_from(0)
    }

    pub fn iter_from(
        &self,
        number: PrepareNumber,
    ) -> impl Iterator<Item = (PrepareNumber, OpenPrepare<'_>)> {
        let singles = self.singles.iter_from(number);
        let mut singles = singles.map(|it| (it.0, OpenPrepare::of_single(it.1))).peekable();
        let first = self.section_from(number).unwrap_or(0);
        let rows = self.sections.range(first..).flat_map(move |section| {
            let view = move |row| (section.first + row as u64, OpenPrepare::of_row(section, row));
            section.rows_from(number).map(view)
        });
        let mut rows = rows.peekable();
        std::iter::from_fn(move || {
            let is_next = |it: &(PrepareNumber, _)| rows.peek().is_none_or(|row| it.0 < row.0);
            singles.next_if(is_next).or_else(|| rows.next())
        })
    }

    /// In the oldest.
    #[cfg(feature = "sabotage")]
    pub fn flip_bit(&mut self) -> Option<()> {
        let oldest = self.iter().next()?.0;
        match self.place_of(oldest) {
            Some((at, _)) => self.sections[at].rows.flip_bit(),
            None => self.singles.get_mut(oldest)?.body.flip_bit(),
        }
        Some(())
    }
}

/// As a `Ring` that has no places.
impl BorshSerialize for OpenPrepares {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let fields = self
            .iter()
            .map(|(number, it)| (number, (it.attempt, it.stamp, it.body(), it.committed)));
        (self.next, 0u32, 0u64, BTreeMap::from_iter(fields)).serialize(writer)
    }
}

impl BorshDeserialize for OpenPrepares {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut singles = Ring::<Prepared>::deserialize_reader(reader)?;
        singles.iter_mut().for_each(|(_, it)| it.seal());
        let bytes = singles.iter().map(|(_, it)| it.body.bytes()).sum();
        Ok(Self { next: singles.next_number(), singles, bytes, ..Self::default() })
    }
}
