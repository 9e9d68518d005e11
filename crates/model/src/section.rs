//! A *section* is a block of plain transfers as [columns](crate::columns). A front sends one to the owner's leader,
//! and each group's log and ledger keep their open Prepares in them.
//!
//! A row has an identity, a number, its postings, and its *content* as [`put_content`](crate::packing::put_content)
//! writes it. Only the legs of that are ever read here, so whatever follows them stays on the fast path.
//!
//! | in | a row's number | its postings | its content |
//! |---|---|---|---|
//! | a request | its call | none | all |
//! | the owner's log | its attempt's sequence | the group's own | all |
//! | a participant's log | the same | the group's own | none |
//!
//! To read a section takes no look at its rows, and no bytes make a reader panic.
//! This is on disk: a change needs a new `FORMAT` in the store.

use std::ops::Range;

use crate::Identity;
use crate::columns::Column;
use crate::packing::{Unpacker, put_unsigned};

pub const SECTION_ROWS_MAX: usize = 256;
/// A section with this much content takes no more rows.
pub const SECTION_CONTENT_FULL: usize = 48 << 10;
/// Behind the last column and the last content, which are then read a word at a time.
const PADDING: usize = 16;
const ID_BYTES: usize = size_of::<u128>();

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Section {
    bytes: Vec<u8>,
    rows: u32,
    postings: u32,
    /// Where those begin in `bytes`.
    ids: u32,
    contents: u32,
    owners: Column,
    numbers: Column<1>,
    posting_ends: Column<1>,
    content_ends: Column,
    slots: Column,
    changes: Column,
    /// It makes the XOR of all the fields zero.
    parity: u64,
}

#[derive(Clone, Copy)]
struct Row {
    identity: Identity,
    number: u64,
    posting_end: u32,
    content_end: u32,
}

/// Rows that are to become a section. It keeps its memory for the next.
#[derive(Default)]
pub struct SectionBuilder {
    rows: Vec<Row>,
    postings: Vec<(u32, i64)>,
    contents: Vec<u8>,
}

impl SectionBuilder {
    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// It must then take no more rows.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.rows.len() >= SECTION_ROWS_MAX || self.contents.len() >= SECTION_CONTENT_FULL
    }

    /// For the next row.
    #[inline(always)]
    pub fn add_posting(&mut self, slot: u32, change: i64) {
        self.postings.push((slot, change));
    }

    /// The next row's content is appended to this.
    #[inline(always)]
    pub fn content(&mut self) -> &mut Vec<u8> {
        &mut self.contents
    }

    #[inline(always)]
    pub fn end_row(&mut self, identity: Identity, number: u64) {
        let (posting_end, content_end) = (self.postings.len() as u32, self.contents.len() as u32);
        self.rows.push(Row { identity, number, posting_end, content_end });
    }

    /// Takes all its rows.
    pub fn finish(&mut self) -> Section {
        let Self { rows, postings, contents } = self;
        let most = 96 + 40 * rows.len() + 12 * postings.len() + contents.len();
        let mut bytes = Vec::with_capacity(most);
        let out = &mut bytes;
        put_unsigned(out, rows.len() as u64);
        put_unsigned(out, postings.len() as u64);
        let mut section = Section {
            rows: rows.len() as u32,
            postings: postings.len() as u32,
            owners: Column::put(out, rows, |it| it.identity.owner),
            numbers: Column::put(out, rows, |it| it.number),
            posting_ends: Column::put(out, rows, |it| it.posting_end.into()),
            content_ends: Column::put(out, rows, |it| it.content_end.into()),
            slots: Column::put(out, postings, |it| it.0.into()),
            changes: Column::put(out, postings, |it| it.1 as u64),
            ids: out.len() as u32,
            contents: (out.len() + ID_BYTES * rows.len()) as u32,
            bytes: vec![],
            parity: 0,
        };
        rows.iter().for_each(|it| out.extend_from_slice(&{ it.identity.id }.to_le_bytes()));
        out.append(contents);
        rows.clear();
        postings.clear();
        section.seal(bytes);
        section
    }
}

impl Section {
    /// None unless these are all of a section's bytes, and it has a row.
    pub fn read(bytes: &[u8]) -> Option<Self> {
        let input = &mut Unpacker(bytes);
        let (rows, postings) = (input.small()? as usize, input.small()? as usize);
        if !(1..=SECTION_ROWS_MAX).contains(&rows) || postings > SECTION_CONTENT_FULL {
            return None;
        }
        let mut section = Self {
            rows: rows as u32,
            postings: postings as u32,
            owners: Column::take(bytes, input, rows)?,
            numbers: Column::take(bytes, input, rows)?,
            posting_ends: Column::take(bytes, input, rows)?,
            content_ends: Column::take(bytes, input, rows)?,
            slots: Column::take(bytes, input, postings)?,
            changes: Column::take(bytes, input, postings)?,
            ids: (bytes.len() - input.0.len()) as u32,
            contents: input.bytes(ID_BYTES * rows).map(|_| bytes.len() - input.0.len())? as u32,
            bytes: vec![],
            parity: 0,
        };
        if section.content_ends.get(bytes, rows - 1) != input.0.len() as u64 {
            return None;
        }
        let mut own = Vec::with_capacity(bytes.len() + PADDING);
        own.extend_from_slice(bytes);
        section.seal(own);
        Some(section)
    }

    #[inline(always)]
    fn seal(&mut self, mut bytes: Vec<u8>) {
        bytes.extend_from_slice(&[0; PADDING]);
        self.bytes = bytes;
        self.parity = self.xor();
    }

    /// What [`Self::read`] takes.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.bytes.len().saturating_sub(PADDING)]
    }

    /// The bytes that are left over are padding.
    fn xor(&self) -> u64 {
        let pairs = self.bytes.as_chunks().0.iter();
        let wide = pairs.fold(0, |all, &pair| all ^ u128::from_ne_bytes(pair));
        let Self { owners, numbers, posting_ends, content_ends, slots, changes, .. } = self;
        let plain = [owners, content_ends, slots, changes].map(Column::parity);
        let counts = u64::from(self.rows ^ self.postings ^ self.ids ^ self.contents);
        let rest = [numbers.parity(), posting_ends.parity(), counts, self.parity];
        plain.into_iter().chain(rest).fold(wide as u64 ^ (wide >> 64) as u64, |all, it| all ^ it)
    }

    /// False if a bit has flipped since it was built or read.
    #[inline]
    pub fn is_intact(&self) -> bool {
        self.xor() == 0
    }

    /// Frees its memory. Its rows then mean nothing.
    #[inline]
    pub fn discard(&mut self) {
        self.bytes = vec![];
    }

    /// For tests of [`Self::is_intact`]: one in the first row's id.
    pub fn flip_bit(&mut self) {
        self.bytes[self.ids as usize] ^= 32;
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.rows as usize
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    #[inline(always)]
    pub fn owner(&self, row: usize) -> u64 {
        self.owners.get(&self.bytes, row)
    }

    #[inline(always)]
    pub fn identity(&self, row: usize) -> Identity {
        let at = self.ids as usize + ID_BYTES * row;
        let id = self.bytes.get(at..).and_then(|it| it.first_chunk()).copied().unwrap_or_default();
        Identity { owner: self.owner(row), id: u128::from_le_bytes(id) }
    }

    #[inline(always)]
    pub fn number(&self, row: usize) -> u64 {
        self.numbers.get(&self.bytes, row)
    }

    /// Those of [`Self::posting`] that are this row's.
    #[inline(always)]
    pub fn postings(&self, row: usize) -> Range<usize> {
        if self.postings == self.rows && self.posting_ends.is_regular() {
            return row..row + 1;
        }
        let end = |row| self.posting_ends.get(&self.bytes, row).min(self.postings.into()) as usize;
        row.checked_sub(1).map_or(0, end)..end(row)
    }

    #[inline(always)]
    pub fn slot(&self, posting: usize) -> u32 {
        self.slots.get(&self.bytes, posting) as u32
    }

    /// A slot and its change.
    #[inline(always)]
    pub fn posting(&self, posting: usize) -> (u32, i64) {
        (self.slot(posting), self.changes.get(&self.bytes, posting) as i64)
    }

    /// The row's content, and the same with all the bytes behind it, which make its numbers quicker to read.
    #[inline(always)]
    pub fn content(&self, row: usize) -> (&[u8], &[u8]) {
        let all = self.bytes.get(self.contents as usize..).unwrap_or_default();
        if all.len() == PADDING {
            return (&[], all);
        }
        let end = |row| self.content_ends.get(&self.bytes, row) as usize;
        let start = row.checked_sub(1).map_or(0, end);
        (all.get(start..end(row)).unwrap_or_default(), all.get(start..).unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scatter;

    type Plain = (Identity, u64, Vec<(u32, i64)>, Vec<u8>);

    fn rows_of(section: &Section) -> Vec<Plain> {
        let row = |row| {
            let postings = section.postings(row).map(|it| section.posting(it)).collect();
            (section.identity(row), section.number(row), postings, section.content(row).0.to_vec())
        };
        (0..section.len()).map(row).collect()
    }

    fn section_of(count: u64, postings_max: u64, content_max: u64) -> (Section, Vec<Plain>) {
        let (mut builder, mut rows) = (SectionBuilder::default(), vec![]);
        for n in (1..=count).map(scatter) {
            let identity = Identity { owner: n >> (n % 64), id: u128::from(n) << 50 };
            let postings = (0..postings_max - (n >> 8) % postings_max.max(1) / 2 * 2)
                .map(|it| ((n >> it) as u32, n as i64 >> it));
            let content = vec![n as u8; (n % (content_max + 1)) as usize];
            postings.clone().for_each(|(slot, change)| builder.add_posting(slot, change));
            builder.content().extend(&content);
            builder.end_row(identity, !n);
            rows.push((identity, !n, postings.collect(), content));
        }
        (builder.finish(), rows)
    }

    #[test]
    fn a_section_comes_back_whole_and_no_other_length_is_read() {
        for (count, postings, content) in [(1, 1, 9), (256, 1, 0), (40, 0, 200), (90, 5, 30)] {
            let (section, rows) = section_of(count, postings, content);
            assert_eq!(rows_of(&section), rows);
            assert_eq!(Section::read(section.bytes()).as_ref(), Some(&section));
            let longer = [section.bytes(), &[0]].concat();
            let lengths = (0..=longer.len()).filter(|&it| Section::read(&longer[..it]).is_some());
            assert!(lengths.eq([section.bytes().len()]));
        }
    }

    #[test]
    fn any_flipped_bit_is_met_and_none_makes_a_reader_panic() {
        let (section, _) = section_of(5, 3, 9);
        assert!(section.is_intact());
        for bit in 0..8 * section.bytes().len() {
            let mut flipped = section.clone();
            flipped.bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(!flipped.is_intact(), "bit {bit}");
            rows_of(&flipped);
            Section::read(flipped.bytes()).as_ref().map(rows_of);
        }
    }
}
