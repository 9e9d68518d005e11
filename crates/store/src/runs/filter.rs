//! A Bloom filter over the identities of one run or of several, which answers "not here" from one cache line.
//!
//! A damaged filter could pay a transfer twice, so each line has its own check word, tested
//! whenever the line is read. Lines are in the order of hashes, so a filter of any size is built as
//! a stream. What is kept of it in memory is a sieve (`sieve.rs`).
//!
//! Each book hashes with its own key, so another book's filter of the same history is wrong for this one.
//! A line is *bound* if its check word covers that key. One from before format 27 is not, and is never
//! believed by itself: the run's table of identities, for which the manifest vouches, must bear it out.

use std::io;

use meridian_model::scatter;
use xxhash_rust::xxh3::xxh3_64;

use super::file::{FileWriter, RunFile, Source};
use super::table::Cursor;
use crate::failure::{Outcome, ensure};

/// With seven words of bits a line, under one in a thousand absent identities gets through.
const IDENTITIES_PER_LINE: u64 = 24;
const LINE_BYTES: u64 = 64;
/// A filter is built so many lines at a time.
const WINDOW_LINES: u64 = 1_024;

pub const LINE_WORDS: usize = 8;

pub type Line = [u64; LINE_WORDS];

fn lines_for(identities: u64) -> u64 {
    identities.div_ceil(IDENTITIES_PER_LINE)
}

#[inline]
pub fn line_of(hash: u64, lines: u64) -> u64 {
    ((u128::from(hash) * u128::from(lines)) >> 64) as u64
}

/// One bit in each word but the check word. Each word is a filter by itself, which lets through about a third of
/// the absent identities.
#[inline(always)]
pub fn places_of(hash: u64) -> [u64; LINE_WORDS - 1] {
    let mixed = scatter(hash);
    std::array::from_fn(|word| mixed >> (6 * word) & 63)
}

#[inline(always)]
fn bits_of(hash: u64) -> Line {
    let places = places_of(hash);
    std::array::from_fn(|word| places.get(word).map_or(0, |place| 1 << place))
}

fn passes(hash: u64, line: Line) -> bool {
    line.into_iter().zip(bits_of(hash)).all(|(word, bit)| bit & !u64::from_le(word) == 0)
}

/// What the check words of a filter cover, besides each line and its place.
#[derive(Clone, Copy)]
pub struct Origin {
    /// The digest of the runs that its identities are from.
    pub history: u64,
    /// That of their book's hasher.
    pub seed: u64,
}

impl Origin {
    pub fn bound_salt(self) -> u64 {
        self.history ^ self.seed
    }
}

#[inline]
fn check_word(line: &Line, number: u64, salt: u64) -> u64 {
    let mut words = [0; LINE_WORDS + 1];
    words[..7].copy_from_slice(&line[..7]);
    words[7..].copy_from_slice(&[number.to_le(), salt.to_le()]);
    xxh3_64(bytemuck::cast_slice(&words))
}

/// The lines that are being built.
pub struct Window<'a> {
    lines: &'a mut [Line],
    first: u64,
    all: u64,
}

impl Window<'_> {
    /// False if the hash belongs to another window.
    #[inline(always)]
    pub fn add(&mut self, hash: u64) -> bool {
        let line = self.lines.get_mut(line_of(hash, self.all).wrapping_sub(self.first) as usize);
        let set = |line: &mut Line| {
            line.iter_mut().zip(bits_of(hash)).for_each(|(word, bit)| *word |= bit.to_le())
        };
        line.map(set).is_some()
    }

    /// Returns how many it has taken. `also` is given them too, some at a time.
    pub fn add_from(
        &mut self,
        hashes: &mut Cursor<2>,
        source: Source,
        mut also: impl FnMut(&mut [u64]),
    ) -> io::Result<u64> {
        let (mut count, mut taken) = (0, vec![]);
        loop {
            taken.clear();
            if let Some(leaf) = hashes.rest_of_leaf([0]) {
                taken.extend(leaf.map(|[hash]| hash).take_while(|&hash| self.add(hash)));
            }
            if taken.is_empty() {
                return Ok(count);
            }
            also(&mut taken);
            hashes.skip(taken.len(), source)?;
            count += taken.len() as u64;
        }
    }
}

/// Appends a filter, and returns its offset. `fill` adds the next hashes, in order, and returns how many.
pub fn write(
    file: &mut FileWriter,
    identities: u64,
    salt: u64,
    mut fill: impl FnMut(&mut Window) -> io::Result<u64>,
) -> io::Result<u64> {
    let (offset, all) = (file.offset().next_multiple_of(LINE_BYTES), lines_for(identities));
    file.append(&[0; LINE_BYTES as usize][..(offset - file.offset()) as usize])?;
    let (mut lines, mut added) = (Vec::new(), 0);
    for first in (0..all).step_by(WINDOW_LINES as usize) {
        lines.clear();
        lines.resize(WINDOW_LINES.min(all - first) as usize, [0; LINE_WORDS]);
        added += fill(&mut Window { lines: &mut lines, first, all })?;
        for (number, line) in (first..).zip(&mut lines) {
            line[7] = check_word(line, number, salt).to_le();
        }
        file.append(bytemuck::cast_slice(&lines))?;
    }
    ensure(added == identities, "hashes are out of order")?;
    Ok(offset)
}

/// Where a filter is in its file.
#[derive(Clone, Copy)]
pub struct Filter {
    offset: u64,
    pub lines: u64,
    origin: Origin,
}

impl Filter {
    pub fn locate(
        file: &RunFile,
        offset: u64,
        identities: u64,
        origin: Origin,
    ) -> io::Result<Self> {
        let lines = lines_for(identities);
        let end = offset.saturating_add(lines.saturating_mul(LINE_BYTES));
        ensure(end <= file.bytes, "a filter lies outside its file").in_file(&file.path)?;
        Ok(Self { offset, lines, origin })
    }

    /// Returns whether they are all bound.
    pub fn read(self, source: Source, first: u64, lines: &mut [Line]) -> io::Result<bool> {
        source.read(self.offset + first * LINE_BYTES, bytemuck::cast_slice_mut(lines))?;
        let all_hold = |salt| {
            let mut lines = (first..).zip(&*lines);
            lines.all(|(number, line)| check_word(line, number, salt) == u64::from_le(line[7]))
        };
        let are_bound = all_hold(self.origin.bound_salt());
        ensure(are_bound || all_hold(self.origin.history), "a filter fails its checksum")
            .in_file(&source.file.path)?;
        Ok(are_bound)
    }

    /// Gives the bytes of its file the check words of format 26.
    #[cfg(test)]
    pub fn unbind(self, file: &mut [u8]) {
        let lines = file[self.offset as usize..].chunks_exact_mut(LINE_BYTES as usize);
        for (number, bytes) in (0..self.lines).zip(lines) {
            let word =
                check_word(&bytemuck::pod_read_unaligned(bytes), number, self.origin.history);
            bytes[LINE_BYTES as usize - 8..].copy_from_slice(&word.to_le_bytes());
        }
    }

    pub fn may_hold(self, source: Source, hash: u64) -> io::Result<bool> {
        let mut line = [[0; LINE_WORDS]];
        let is_bound = self.read(source, line_of(hash, self.lines), &mut line)?;
        // The checksums of an object bind all of it to its stub.
        Ok(passes(hash, line[0]) || !(is_bound || source.file.is_archived()))
    }
}
