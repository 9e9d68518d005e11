//! A Bloom filter over a run's identities, which answers "not here" from one cache line.
//!
//! It is mapped from the run's file, so the kernel keeps as much of it in memory as there is room
//! for. A damaged filter could pay a transfer twice, so each line has its own check word, tested
//! at every look. Lines are in the order of hashes, so a filter of any size is built as a stream.

use std::io;

use memmap2::{Advice, Mmap, MmapOptions};
use meridian_model::scatter;

use super::file::{FileWriter, RunFile};
use crate::failure::ensure;

/// With seven words of bits a line, under one in a thousand absent identities gets through.
const IDENTITIES_PER_LINE: u64 = 24;
const LINE_BYTES: u64 = 64;

type Line = [u64; 8];

fn lines_for(identities: u64) -> u64 {
    identities.div_ceil(IDENTITIES_PER_LINE)
}

#[inline]
fn line_of(hash: u64, lines: u64) -> u64 {
    ((u128::from(hash) * u128::from(lines)) >> 64) as u64
}

/// One bit in each word.
#[inline]
fn bits_of(hash: u64) -> [u64; 7] {
    let mixed = scatter(hash);
    std::array::from_fn(|word| 1 << (mixed >> (6 * word) & 63))
}

/// A change to any one word always changes this, as does the line being in another place.
#[inline]
fn check_word(line: &Line, number: u64, lines: u64) -> u64 {
    let mix = |check: u64, word: &u64| {
        (check ^ u64::from_le(*word)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
    };
    line[..7].iter().fold(!number ^ lines << 32, mix)
}

pub struct FilterWriter {
    pub offset: u64,
    lines: u64,
    number: u64,
    line: Line,
}

impl FilterWriter {
    /// Nothing else may be appended to `file` until [`FilterWriter::finish`].
    pub fn new(file: &mut FileWriter, identities: u64) -> io::Result<Self> {
        let offset = file.offset().next_multiple_of(LINE_BYTES);
        file.append(&[0; LINE_BYTES as usize][..(offset - file.offset()) as usize])?;
        Ok(Self { offset, lines: lines_for(identities), number: 0, line: [0; 8] })
    }

    fn move_to(&mut self, file: &mut FileWriter, number: u64) -> io::Result<()> {
        assert!(self.number <= number, "hashes come in order");
        while self.number < number {
            self.line[7] = check_word(&self.line, self.number, self.lines).to_le();
            file.append(bytemuck::bytes_of(&self.line))?;
            (self.number, self.line) = (self.number + 1, [0; 8]);
        }
        Ok(())
    }

    #[inline]
    pub fn push(&mut self, file: &mut FileWriter, hash: u64) -> io::Result<()> {
        self.move_to(file, line_of(hash, self.lines))?;
        self.line.iter_mut().zip(bits_of(hash)).for_each(|(word, bit)| *word |= bit.to_le());
        Ok(())
    }

    pub fn finish(mut self, file: &mut FileWriter) -> io::Result<u64> {
        self.move_to(file, self.lines)?;
        Ok(self.offset)
    }
}

pub struct Filter(Mmap);

impl Filter {
    /// A run without decisions has no filter.
    pub fn map(file: &RunFile, offset: u64, identities: u64) -> io::Result<Option<Self>> {
        if identities == 0 {
            return Ok(None);
        }
        let bytes = lines_for(identities).saturating_mul(LINE_BYTES);
        let fits = offset.is_multiple_of(LINE_BYTES) && offset.saturating_add(bytes) <= file.bytes;
        ensure(fits, "a filter lies outside its file")?;
        // SAFETY: runs are never written again. If something else changes the file, the map is read
        // only as plain words, whose check then fails, or raises SIGBUS, which stops the process.
        let map =
            unsafe { MmapOptions::new().offset(offset).len(bytes as usize).map(&file.open()?) };
        let map = map?;
        // Both are only hints.
        let _ = map.advise(Advice::Random);
        let _ = map.advise(Advice::WillNeed);
        Ok(Some(Self(map)))
    }

    /// Takes the page faults now, so that a lane does not.
    pub fn warm(&self) {
        let _ = self.0.advise(Advice::PopulateRead);
    }

    #[inline]
    fn locate(&self, hash: u64) -> (&Line, u64, u64) {
        let lines: &[Line] = bytemuck::cast_slice(&self.0);
        let number = line_of(hash, lines.len() as u64);
        (&lines[number as usize], number, lines.len() as u64)
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        crate::system::prefetch(self.locate(hash).0);
    }

    #[inline]
    pub fn may_hold(&self, hash: u64) -> io::Result<bool> {
        let (&line, number, lines) = self.locate(hash);
        let holds = check_word(&line, number, lines) == u64::from_le(line[7]);
        ensure(holds, "a filter fails its checksum")?;
        let absent = line.iter().zip(bits_of(hash)).map(|(word, bit)| bit & !u64::from_le(*word));
        Ok(absent.fold(0, |any, bit| any | bit) == 0)
    }
}
