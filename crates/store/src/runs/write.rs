//! Making a run, from a memtable or from older runs. A merge is one pass in constant memory.

use std::io;
use std::sync::Arc;

use meridian_engine::Slot;
use meridian_model::TransferId;
use meridian_time::Timestamp;

use super::FAN_IN;
use super::file::FileWriter;
use super::filter::FilterWriter;
use super::run::{Run, Summary, Table, remaining, spell_sum};
use super::table::{Cursor, TableWriter};
use crate::cache::Patience;
use crate::codec::{self, Input, POSTING_KEY_BYTES};
use crate::memory::{IdentityHasher, Memtable};

const TOTALS_ROW_BYTES: usize = 2_048;

struct RunWriter {
    file: FileWriter,
    tables: [TableWriter; 5],
    summary: Summary,
    /// The row of totals being filled, with its first slot and its last.
    totals: (Vec<u8>, Slot, Slot),
}

impl RunWriter {
    fn new(file: FileWriter, level: u8) -> Self {
        use Table::*;
        let tables = [Openings, Postings, Totals, Decisions, Identities];
        let summary = Summary {
            level,
            bytes: 0,
            checksum: 0,
            newest: Timestamp::from_nanos(i64::MIN),
            decisions: 0,
            lowest_id: TransferId::MAX,
            highest_id: 0,
            filter_offset: 0,
            roots: [None; 5],
        };
        let tables = tables.map(|table| TableWriter::new(table.layout()));
        Self { file, tables, summary, totals: Default::default() }
    }

    #[inline(always)]
    fn push(&mut self, table: Table, key: &[u8], value: &[u8]) -> io::Result<()> {
        // Any new transfer may look among the identities, whether or not clients read the past.
        self.file.is_cached |= matches!(table, Table::Identities);
        self.tables[table as usize].push(&mut self.file, key, value)
    }

    #[inline]
    fn push_total(&mut self, slot: Slot, total: i64) -> io::Result<()> {
        let (row, first, last) = &mut self.totals;
        if row.is_empty() {
            (*first, *last) = (slot, slot);
        }
        codec::put_unsigned(row, u64::from(slot - std::mem::replace(last, slot)));
        codec::put_signed(row, total);
        if row.len() >= TOTALS_ROW_BYTES { self.close_totals() } else { Ok(()) }
    }

    fn close_totals(&mut self) -> io::Result<()> {
        let (row, first, _) = &mut self.totals;
        if !row.is_empty() {
            self.tables[Table::Totals as usize].push(&mut self.file, &first.to_be_bytes(), row)?;
            row.clear();
        }
        Ok(())
    }

    fn finish(mut self) -> io::Result<Run> {
        self.close_totals()?;
        let Self { mut file, tables, mut summary, .. } = self;
        for (root, table) in summary.roots.iter_mut().zip(tables) {
            *root = table.finish(&mut file)?;
        }
        // The filter must be in one piece, so it is made last, from the identities just written.
        let written = file.reader()?;
        let written = written.source(Patience::Wait);
        let root = summary.roots[Table::Identities as usize];
        let mut hashes = Cursor::new(Table::Identities.layout(), root);
        let mut filter = FilterWriter::new(&mut file, summary.decisions)?;
        hashes.seek(written, &[])?;
        while let Some((key, _)) = hashes.row() {
            filter.push(&mut file, u64::from_be_bytes(Input(key).array()?))?;
            hashes.advance(written)?;
        }
        summary.filter_offset = filter.finish(&mut file)?;
        let sieves = file.folder.sieves.clone();
        let (file, checksum) = file.finish()?;
        let summary = Summary { bytes: file.bytes, checksum, ..summary };
        Run::new(file, summary, &sieves)
    }
}

pub fn from_memtable(
    file: FileWriter,
    memtable: &Memtable,
    hasher: IdentityHasher,
) -> io::Result<Run> {
    let mut run = RunWriter::new(file, 0);
    for opening in &memtable.openings {
        run.push(Table::Openings, &opening.first.to_be_bytes(), &opening.encode())?;
    }
    memtable.postings.by_wallet(|slot, postings| {
        let mut sum = postings.iter().fold(0i64, |sum, (_, change)| sum.wrapping_add(*change));
        run.push_total(slot, sum)?;
        for &(position, change) in postings {
            run.push(Table::Postings, &codec::posting_key(slot, position), &spell_sum(sum))?;
            run.summary.newest = run.summary.newest.max(position.timestamp);
            sum = sum.wrapping_sub(change);
        }
        io::Result::Ok(())
    })?;
    for (position, encoded) in memtable.decisions.by_position() {
        run.push(Table::Decisions, &codec::position_key(position), encoded)?;
        let summary = &mut run.summary;
        summary.decisions += 1;
        summary.newest = summary.newest.max(position.timestamp);
        summary.lowest_id = summary.lowest_id.min(position.identity.id);
        summary.highest_id = summary.highest_id.max(position.identity.id);
    }
    for (hash, timestamp) in memtable.decisions.by_hash(hasher) {
        let key = [hash.to_be_bytes(), codec::timestamp_key(timestamp)];
        run.push(Table::Identities, key.as_flattened(), &[])?;
    }
    run.finish()
}

/// The same table of several runs, read as one.
struct Inputs<'a> {
    runs: &'a [Arc<Run>],
    cursors: Vec<Cursor>,
    /// The start of each cursor's key, which nearly always decides the order alone.
    prefixes: [u128; FAN_IN],
    /// A tournament. The inputs are the second half, and place n has the lower of 2n and 2n + 1.
    lower: [usize; 2 * FAN_IN],
}

#[inline]
fn prefix(cursor: &Cursor) -> u128 {
    let Some((key, _)) = cursor.row() else { return u128::MAX };
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 16];
        padded[..key.len()].copy_from_slice(key);
        padded
    }))
}

impl<'a> Inputs<'a> {
    fn new(runs: &'a [Arc<Run>], table: Table) -> io::Result<Self> {
        let cursors = runs.iter().map(|run| run.scan(table)).collect::<io::Result<Vec<_>>>()?;
        let prefixes = std::array::from_fn(|input| prefix(&cursors[input]));
        let lower = std::array::from_fn(|place| place % FAN_IN);
        let mut inputs = Self { runs, cursors, prefixes, lower };
        (1..FAN_IN).rev().for_each(|place| inputs.play(place));
        Ok(inputs)
    }

    #[inline]
    fn play(&mut self, place: usize) {
        let (a, b) = (self.lower[2 * place] % FAN_IN, self.lower[2 * place + 1] % FAN_IN);
        let mut a_is_lower = self.prefixes[a] < self.prefixes[b];
        if self.prefixes[a] == self.prefixes[b] {
            let (a, b) = (self.cursors[a].row(), self.cursors[b].row());
            a_is_lower = a.is_some_and(|a| b.is_none_or(|b| a.0 <= b.0));
        }
        self.lower[place] = std::hint::select_unpredictable(a_is_lower, a, b);
    }

    /// Which input has the lowest row, and that row.
    #[inline]
    fn lowest(&self) -> Option<(usize, &[u8], &[u8])> {
        let input = self.lower[1];
        self.cursors[input].row().map(|(key, value)| (input, key, value))
    }

    #[inline]
    fn advance(&mut self, input: usize) -> io::Result<()> {
        self.cursors[input].advance(self.runs[input].source())?;
        self.prefixes[input] = prefix(&self.cursors[input]);
        (1..=FAN_IN.ilog2()).for_each(|round| self.play((FAN_IN + input) >> round));
        Ok(())
    }
}

pub fn from_runs(file: FileWriter, runs: &[Arc<Run>]) -> io::Result<Run> {
    let mut run = RunWriter::new(file, runs[0].summary.level.saturating_add(1));
    for input in runs.iter().map(|input| &input.summary) {
        let summary = &mut run.summary;
        summary.decisions += input.decisions;
        summary.newest = summary.newest.max(input.newest);
        summary.lowest_id = summary.lowest_id.min(input.lowest_id);
        summary.highest_id = summary.highest_id.max(input.highest_id);
    }
    merge_postings(&mut run, Inputs::new(runs, Table::Postings)?)?;
    for table in [Table::Openings, Table::Decisions, Table::Identities] {
        let mut inputs = Inputs::new(runs, table)?;
        while let Some((input, key, value)) = inputs.lowest() {
            run.push(table, key, value)?;
            inputs.advance(input)?;
        }
    }
    run.finish()
}

/// What remains of a wallet in the merged run is the sum of what remains of it in each input.
fn merge_postings(run: &mut RunWriter, mut inputs: Inputs) -> io::Result<()> {
    let (mut wallet, mut sum) = (None, 0i64);
    while let Some((input, key, _)) = inputs.lowest() {
        let key: [u8; POSTING_KEY_BYTES] = Input(key).array()?;
        let slot = Input(&key).slot()?;
        if wallet.replace(slot) != Some(slot) {
            let heads = inputs.prefixes.iter().zip(&inputs.cursors);
            let own = heads.filter(|(prefix, _)| (**prefix >> 96) as Slot == slot);
            sum = own.fold(0, |sum, (_, cursor)| sum.wrapping_add(remaining(cursor, &key)));
            run.push_total(slot, sum)?;
        }
        run.push(Table::Postings, &key, &spell_sum(sum))?;
        sum = sum.wrapping_sub(remaining(&inputs.cursors[input], &key));
        inputs.advance(input)?;
        sum = sum.wrapping_add(remaining(&inputs.cursors[input], &key));
    }
    Ok(())
}
