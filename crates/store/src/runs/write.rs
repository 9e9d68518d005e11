//! Making a run, from a memtable or from older runs.

mod archived;
mod checkpoint;
mod inputs;
mod merge;
mod tables;

use std::io;
use std::sync::Arc;

use meridian_engine::{PackedDecision, Slot, TallyKey, debit_of, posting_digest, tally_digest};
use meridian_model::{TransferId, scatter};
use meridian_time::Timestamp;

use super::block::Columns;
use super::file::FileWriter;
use super::parts::PART_LEVEL;
use super::rows::PostingRow;
use super::run::{IDENTITIES, POSTINGS, Run, Summary, TALLIES, TOTALS, Table};
use super::table::Cursor;
use super::{filter, tallies};
use crate::cache::Patience;
use crate::codec;
use crate::failure::{Outcome, ensure};
pub use archived::{base, stub};
pub use checkpoint::from_memtable;
use inputs::Inputs;
pub use merge::from_runs;
#[cfg(test)]
pub use tables::write_block;
pub use tables::{Output, TableWriter};

const TOTALS_ROW_BYTES: usize = 2_048;
/// For fewer rows than fill so many pieces, another file costs more than writing them again.
const PART_PIECES_MIN: u64 = 2;

type PostingsWriter = TableWriter<7, { PostingRow::OPTIONAL }>;

struct RunWriter {
    out: Output,
    summary: Summary,
    /// Those that are finished.
    parts: Vec<Arc<Run>>,
}

/// Gathers the wallets' totals into rows.
struct Totals {
    table: TableWriter<1>,
    row: Vec<u8>,
    /// The row's first slot and its last.
    slots: (u64, u64),
}

impl Totals {
    fn new() -> Self {
        Self { table: TableWriter::new(None), row: Vec::new(), slots: (0, 0) }
    }

    #[inline]
    fn push(&mut self, out: &mut Output, slot: u64, total: i64) -> io::Result<()> {
        if self.row.is_empty() {
            self.slots = (slot, slot);
        }
        codec::put_unsigned(&mut self.row, slot - std::mem::replace(&mut self.slots.1, slot));
        codec::put_signed(&mut self.row, total);
        if self.row.len() >= TOTALS_ROW_BYTES { self.close_row(out) } else { Ok(()) }
    }

    fn close_row(&mut self, out: &mut Output) -> io::Result<()> {
        if !self.row.is_empty() {
            self.table.push(out, [self.slots.0], &self.row)?;
            self.row.clear();
        }
        Ok(())
    }
}

/// Of the rows that have been written.
#[derive(Default)]
pub struct Digests {
    /// A nameless posting counts here with an identity of zeros.
    history: u64,
    /// The nameless postings, less the decisions that say they have one. It must end at zero.
    unpaired: u64,
    /// The sum of the postings that are debits.
    debits: u128,
}

#[inline]
fn pair_digest(timestamp: Timestamp, change: i64) -> u64 {
    scatter(timestamp.as_nanos() as u64 ^ scatter(change as u64))
}

impl Digests {
    /// A merge needs no more of a leaf that it passes on, since the pairs cancel out.
    pub fn sum(&self) -> u64 {
        self.history.wrapping_add(self.unpaired)
    }

    fn add_shared(&mut self, sum: u64, debits: u128) {
        self.history = self.history.wrapping_add(sum);
        self.debits += debits;
    }

    /// After shared leaves, only the sum means anything.
    fn forget_pairs(&mut self) {
        *self = Self { history: self.sum(), unpaired: 0, ..*self };
    }

    /// Returns what it adds to the history.
    #[inline(always)]
    fn add_posting(&mut self, row: PostingRow, change: i64) -> u64 {
        let digest = posting_digest(row.slot() as Slot, row.position(), change);
        self.history = self.history.wrapping_add(digest);
        self.debits = self.debits.wrapping_add(debit_of(change));
        let pair = pair_digest(row.position().timestamp, change) & row.nameless_mask();
        self.unpaired = self.unpaired.wrapping_add(pair);
        digest
    }

    /// `nameless` is the change of its nameless posting, if it has one.
    #[inline(always)]
    fn add_decision(&mut self, decision: &PackedDecision, nameless: Option<i64>) {
        self.history = self.history.wrapping_add(decision.digest());
        let pair = nameless.map_or(0, |it| pair_digest(decision.position.timestamp, it));
        self.unpaired = self.unpaired.wrapping_sub(pair);
    }
}

impl RunWriter {
    fn new(file: FileWriter, level: u8) -> Self {
        let summary = Summary {
            level,
            bytes: 0,
            checksum: 0,
            newest: Timestamp::from_nanos(i64::MIN),
            oldest_posting: Timestamp::MAX,
            decisions: 0,
            history: 0,
            names: 0,
            lowest_id: TransferId::MAX,
            highest_id: 0,
            filter_offset: 0,
            roots: [None; _],
            seeded_checksum: 0,
        };
        Self { out: Output::new(file), summary, parts: vec![] }
    }

    /// Gives the run a part of its own, if it has rows enough.
    fn begin_part(&mut self, bytes: u64) -> io::Result<()> {
        if bytes >= PART_PIECES_MIN * self.out.file.folder.host.piece_bytes() as u64 {
            let start = self.parts.iter().map(|it| it.summary.bytes).sum();
            self.out.part = Some((start, self.out.file.sibling()?));
        }
        Ok(())
    }

    fn table<const N: usize, const OPTIONAL: Columns>(
        &mut self,
        table: Table<N, OPTIONAL>,
        fill: impl FnOnce(&mut TableWriter<N, OPTIONAL>, &mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        // Any new transfer may look among the identities, whether or not clients read the past.
        self.out.file.is_cached |= table.0 == IDENTITIES.0;
        let mut writer = TableWriter::new(table.time_column());
        writer.digest_before = self.out.digests.sum();
        fill(&mut writer, self)?;
        self.summary.roots[table.0] = writer.finish(&mut self.out)?;
        Ok(())
    }

    /// The totals are written along with the postings.
    fn postings(
        &mut self,
        fill: impl FnOnce(&mut PostingsWriter, &mut Totals, &mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut totals = Totals::new();
        self.table(POSTINGS, |postings, run| {
            postings.debits_before = Some(run.out.digests.debits);
            #[cfg(test)]
            postings.debits_before.take_if(|_| {
                run.out.file.folder.omits_debits.load(std::sync::atomic::Ordering::Relaxed)
            });
            fill(postings, &mut totals, run)
        })?;
        totals.close_row(&mut self.out)?;
        self.summary.roots[TOTALS.0] = totals.table.finish(&mut self.out)?;
        Ok(())
    }

    /// For a table that adds nothing to the digests.
    fn merge<const N: usize>(&mut self, table: Table<N>, runs: &[Arc<Run>]) -> io::Result<()> {
        let mut inputs = Inputs::new(runs, table)?;
        self.table(table, |merged, run| {
            while let Some((numbers, tail)) = inputs.lowest().row() {
                merged.push(&mut run.out, numbers, tail)?;
                inputs.advance()?;
            }
            Ok(())
        })
    }

    /// `sum` is that of all the amounts that `next` will give, in the order of their distinct keys.
    fn tallies(
        &mut self,
        mut sum: i64,
        mut next: impl FnMut() -> io::Result<Option<(TallyKey, i64)>>,
    ) -> io::Result<()> {
        self.table(TALLIES, |table, RunWriter { out, .. }| {
            while let Some((key, amount)) = next()? {
                if amount != 0 {
                    out.digests.history =
                        out.digests.history.wrapping_add(tally_digest(key, amount));
                    table.push(out, tallies::row(key, sum), &[])?;
                    sum = sum.wrapping_sub(amount);
                }
            }
            ensure(sum == 0, "tallies differ from their sum")
        })
    }

    /// The filter must be in one piece, so it is made last, from the identities just written.
    fn finish(mut self) -> io::Result<Run> {
        let written = self.out.file.reader()?;
        let (written, mut hashes) =
            (written.source(Patience::ReadAhead), Cursor::new(self.summary.roots[IDENTITIES.0]));
        hashes.seek(written, &[0, 0]).writing(self.out.file.path())?;
        self.finish_with(|window| window.add_from(&mut hashes, written, |_| ()))
    }

    fn finish_with(
        mut self,
        hashes: impl FnMut(&mut filter::Window) -> io::Result<u64>,
    ) -> io::Result<Run> {
        let Self { out: Output { file, part, digests }, summary, parts } = &mut self;
        ensure(digests.unpaired == 0, "nameless postings differ from their decisions")?;
        let path = file.path().to_owned();
        summary.history = digests.history.wrapping_add(summary.names);
        let salt = filter::Origin { history: summary.history, seed: file.seed() }.bound_salt();
        // No book has this file yet. If it cannot be read back, it is the write that has failed.
        summary.filter_offset =
            filter::write(file, summary.decisions, salt, hashes).writing(&path)?;
        parts.extend(part.take().map_or(Ok(None), |(_, part)| finish_part(part))?);
        self.close().writing(&path)
    }

    fn close(self) -> io::Result<Run> {
        let Self { out: Output { file, .. }, summary, parts } = self;
        let folder = file.folder.clone();
        let (file, sums) = file.finish()?;
        let (checksum, seeded_checksum) = (sums.crc(), sums.seeded());
        let summary = Summary { bytes: file.bytes, checksum, seeded_checksum, ..summary };
        Run::new(file, summary, parts, sums.seed, &folder)
    }
}

/// None if it is empty.
fn finish_part(file: FileWriter) -> io::Result<Option<Arc<Run>>> {
    (file.offset() > 0).then(|| RunWriter::new(file, PART_LEVEL).close().map(Arc::new)).transpose()
}
