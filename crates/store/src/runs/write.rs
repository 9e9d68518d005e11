//! Making a run, from a memtable or from older runs. A merge is one pass in constant memory.

mod archived;
mod checkpoint;

use std::io;
use std::sync::Arc;

use meridian_engine::{PackedDecision, Slot, TallyKey, posting_digest, tally_digest};
use meridian_model::{TransferId, scatter};
use meridian_time::Timestamp;

use super::FAN_IN;
use super::block::Columns;
use super::file::FileWriter;
use super::rows::{DecisionRow, PostingRow};
use super::run::{DECISIONS, IDENTITIES, OPENINGS, POSTINGS, Run, Summary, TALLIES, TOTALS, Table};
use super::table::{Cursor, TableWriter};
use super::{filter, tallies};
use crate::cache::Patience;
use crate::codec;
use crate::failure::{Outcome, ensure};
pub use archived::{base, stub};
pub use checkpoint::from_memtable;

const TOTALS_ROW_BYTES: usize = 2_048;
/// More than any merge has, and a power of two.
const INPUTS_MAX: usize = (2 * FAN_IN).next_power_of_two();

type PostingsWriter = TableWriter<7, { PostingRow::OPTIONAL }>;

struct RunWriter {
    file: FileWriter,
    summary: Summary,
    digests: Digests,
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
        Self { table: TableWriter::new(), row: Vec::new(), slots: (0, 0) }
    }

    #[inline]
    fn push(&mut self, file: &mut FileWriter, slot: u64, total: i64) -> io::Result<()> {
        if self.row.is_empty() {
            self.slots = (slot, slot);
        }
        codec::put_unsigned(&mut self.row, slot - std::mem::replace(&mut self.slots.1, slot));
        codec::put_signed(&mut self.row, total);
        if self.row.len() >= TOTALS_ROW_BYTES { self.close_row(file) } else { Ok(()) }
    }

    fn close_row(&mut self, file: &mut FileWriter) -> io::Result<()> {
        if !self.row.is_empty() {
            self.table.push(file, [self.slots.0], &self.row)?;
            self.row.clear();
        }
        Ok(())
    }
}

/// Of the rows that have been written.
#[derive(Default)]
struct Digests {
    /// A nameless posting counts here with an identity of zeros.
    history: u64,
    /// The nameless postings, less the decisions that say they have one. It must end at zero.
    unpaired: u64,
}

#[inline]
fn pair_digest(timestamp: Timestamp, change: i64) -> u64 {
    scatter(timestamp.as_nanos() as u64 ^ scatter(change as u64))
}

impl Digests {
    /// Returns what it adds to the history.
    #[inline(always)]
    fn add_posting(&mut self, row: PostingRow, change: i64) -> u64 {
        let digest = posting_digest(row.slot() as Slot, row.position(), change);
        self.history = self.history.wrapping_add(digest);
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
            decisions: 0,
            history: 0,
            names: 0,
            lowest_id: TransferId::MAX,
            highest_id: 0,
            filter_offset: 0,
            roots: [None; _],
            seeded_checksum: 0,
        };
        Self { file, summary, digests: Digests::default() }
    }

    fn table<const N: usize, const OPTIONAL: Columns>(
        &mut self,
        table: Table<N, OPTIONAL>,
        fill: impl FnOnce(&mut TableWriter<N, OPTIONAL>, &mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        // Any new transfer may look among the identities, whether or not clients read the past.
        self.file.is_cached |= table.0 == IDENTITIES.0;
        let mut writer = TableWriter::new();
        fill(&mut writer, self)?;
        self.summary.roots[table.0] = writer.finish(&mut self.file)?;
        Ok(())
    }

    /// The totals are written along with the postings.
    fn postings(
        &mut self,
        fill: impl FnOnce(&mut PostingsWriter, &mut Totals, &mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut totals = Totals::new();
        self.table(POSTINGS, |postings, run| fill(postings, &mut totals, run))?;
        totals.close_row(&mut self.file)?;
        self.summary.roots[TOTALS.0] = totals.table.finish(&mut self.file)?;
        Ok(())
    }

    fn merge<const N: usize, const OPTIONAL: Columns>(
        &mut self,
        table: Table<N, OPTIONAL>,
        runs: &[Arc<Run>],
        mut each: impl FnMut(&mut Digests, [u64; N], &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut inputs = Inputs::new(runs, table)?;
        self.table(table, |merged, run| {
            while let Some((numbers, tail)) = inputs.lowest().row() {
                each(&mut run.digests, numbers, tail)?;
                merged.push(&mut run.file, numbers, tail)?;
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
        self.table(TALLIES, |table, RunWriter { file, digests, .. }| {
            while let Some((key, amount)) = next()? {
                if amount != 0 {
                    table.push(file, tallies::row(key, sum), &[])?;
                    digests.history = digests.history.wrapping_add(tally_digest(key, amount));
                    sum = sum.wrapping_sub(amount);
                }
            }
            ensure(sum == 0, "tallies differ from their sum")
        })
    }

    /// The filter must be in one piece, so it is made last, from the identities just written.
    fn finish(mut self) -> io::Result<Run> {
        let written = self.file.reader()?;
        let (written, mut hashes) =
            (written.source(Patience::ReadAhead), Cursor::new(self.summary.roots[IDENTITIES.0]));
        hashes.seek(written, &[0, 0]).writing(self.file.path())?;
        self.finish_with(|window| window.add_from(&mut hashes, written))
    }

    fn finish_with(
        mut self,
        hashes: impl FnMut(&mut filter::Window) -> io::Result<u64>,
    ) -> io::Result<Run> {
        ensure(self.digests.unpaired == 0, "nameless postings differ from their decisions")?;
        let (path, Self { file, summary, digests }) = (self.file.path().to_owned(), &mut self);
        summary.history = digests.history.wrapping_add(summary.names);
        let salt = filter::Origin { history: summary.history, seed: file.seed() }.bound_salt();
        // No book has this file yet. If it cannot be read back, it is the write that has failed.
        summary.filter_offset =
            filter::write(file, summary.decisions, salt, hashes).writing(&path)?;
        self.close().writing(&path)
    }

    fn close(self) -> io::Result<Run> {
        let Self { file, summary, .. } = self;
        let folder = file.folder.clone();
        let (file, sums) = file.finish()?;
        let (checksum, seeded_checksum) = (sums.crc(), sums.seeded());
        let summary = Summary { bytes: file.bytes, checksum, seeded_checksum, ..summary };
        Run::new(file, summary, sums.seed, &folder)
    }
}

/// The same table of several runs, read as one.
struct Inputs<'a, const N: usize> {
    runs: &'a [Arc<Run>],
    /// With empty ones, up to a power of two.
    cursors: Vec<Cursor<N>>,
    /// The first two numbers at each cursor, which nearly always decide the order alone.
    prefixes: [u128; INPUTS_MAX],
    /// A knockout tournament for the lowest row. Match n is between the winners of 2n and 2n + 1, and
    /// the last are between the inputs. A new row has only to play its input's old opponents.
    losers: [usize; INPUTS_MAX],
    winner: usize,
}

#[inline]
fn prefix<const N: usize>(cursor: &Cursor<N>) -> u128 {
    let join = |row: &[u64; N]| u128::from(row[0]) << 64 | u128::from(*row.get(1).unwrap_or(&0));
    cursor.numbers().map_or(u128::MAX, join)
}

impl<'a, const N: usize> Inputs<'a, N> {
    fn new<const OPTIONAL: Columns>(
        runs: &'a [Arc<Run>],
        table: Table<N, OPTIONAL>,
    ) -> io::Result<Self> {
        let mut cursors = runs.iter().map(|run| run.scan(table)).collect::<io::Result<Vec<_>>>()?;
        let (count, mut prefixes) = (runs.len().next_power_of_two(), [0; INPUTS_MAX]);
        cursors.resize_with(count, || Cursor::new(None));
        (0..count).for_each(|input| prefixes[input] = prefix(&cursors[input]));
        let mut inputs = Self { runs, cursors, prefixes, losers: [0; INPUTS_MAX], winner: 0 };
        let mut winners: Vec<_> = (0..2 * count).map(|place| place % count).collect();
        for game in (1..count).rev() {
            (winners[game], inputs.losers[game]) =
                inputs.play(winners[2 * game], winners[2 * game + 1]);
        }
        inputs.winner = winners[1];
        Ok(inputs)
    }

    /// Returns the winner and the loser.
    #[inline(always)]
    fn play(&self, a: usize, b: usize) -> (usize, usize) {
        let (a, b) = (a % INPUTS_MAX, b % INPUTS_MAX);
        let mut a_wins = self.prefixes[a] < self.prefixes[b];
        if self.prefixes[a] == self.prefixes[b] {
            let (a, b) = (self.cursors[a].numbers(), self.cursors[b].numbers());
            a_wins = a.is_some_and(|a| b.is_none_or(|b| a <= b));
        }
        std::hint::select_unpredictable(a_wins, (a, b), (b, a))
    }

    /// It has no row only if none has.
    #[inline]
    fn lowest(&self) -> &Cursor<N> {
        &self.cursors[self.winner]
    }

    /// Passes the lowest row, and returns the cursor that had it.
    #[inline(always)]
    fn advance(&mut self) -> io::Result<&Cursor<N>> {
        let input = self.winner % INPUTS_MAX;
        self.cursors[input].advance(self.runs[input].source())?;
        self.prefixes[input] = prefix(&self.cursors[input]);
        let (mut winner, mut game) = (input, (self.cursors.len() + input) / 2 % INPUTS_MAX);
        while game > 0 {
            (winner, self.losers[game]) = self.play(winner, self.losers[game]);
            game /= 2;
        }
        self.winner = winner;
        Ok(&self.cursors[input])
    }
}

pub fn from_runs(file: FileWriter, runs: &[Arc<Run>]) -> io::Result<Run> {
    let mut run = RunWriter::new(file, runs[0].summary.level.saturating_add(1));
    for input in runs.iter().map(|input| &input.summary) {
        let summary = &mut run.summary;
        summary.decisions += input.decisions;
        summary.names = summary.names.wrapping_add(input.names);
        summary.newest = summary.newest.max(input.newest);
        summary.lowest_id = summary.lowest_id.min(input.lowest_id);
        summary.highest_id = summary.highest_id.max(input.highest_id);
    }
    let inputs = Inputs::new(runs, POSTINGS)?;
    run.postings(|table, totals, run| merge_postings(inputs, table, totals, run))?;
    run.merge(OPENINGS, runs, |_, _, _| Ok(()))?;
    let mut scratch = vec![];
    run.merge(DECISIONS, runs, |digests, row, tail| {
        let row = DecisionRow(row);
        let nameless = row.has_nameless_posting().then(|| row.own_change(tail).unwrap_or(0));
        digests.add_decision(&row.decision(tail, &mut scratch)?, nameless);
        Ok(())
    })?;
    merge_tallies(Inputs::new(runs, TALLIES)?, &mut run)?;
    run.merge(IDENTITIES, runs, |_, _, _| Ok(()))?;
    let history = run.digests.history.wrapping_add(run.summary.names);
    ensure(history == super::history_of(runs), "a merge changed the history")?;
    run.finish()
}

/// The amounts of one key become one row, or none if they cancel out.
fn merge_tallies(mut inputs: Inputs<7>, run: &mut RunWriter) -> io::Result<()> {
    let sum = inputs.cursors.iter().map(tallies::remaining).fold(0, i64::wrapping_add);
    run.tallies(sum, || {
        let (key, mut amount) = (tallies::key(inputs.lowest()), 0i64);
        while key.is_some() && tallies::key(inputs.lowest()) == key {
            amount = amount.wrapping_add(tallies::remaining(inputs.lowest()));
            amount = amount.wrapping_sub(tallies::remaining(inputs.advance()?));
        }
        Ok(key.map(|key| (key, amount)))
    })
}

/// What remains of a wallet in the merged run is the sum of what remains of it in each input.
fn merge_postings(
    mut inputs: Inputs<7>,
    table: &mut PostingsWriter,
    totals: &mut Totals,
    RunWriter { file, digests, .. }: &mut RunWriter,
) -> io::Result<()> {
    let (mut wallet, mut sum) = (None, 0i64);
    while let Some(row) = inputs.lowest().numbers().copied().map(PostingRow) {
        let remaining = |cursor: &Cursor<7>| PostingRow::remaining(cursor.numbers(), row.slot());
        if wallet.replace(row.slot()) != Some(row.slot()) {
            sum = inputs.cursors.iter().map(remaining).fold(0, i64::wrapping_add);
            totals.push(file, row.slot(), sum)?;
        }
        table.push(file, row.with_sum(sum).0, &[])?;
        let change = remaining(inputs.lowest()).wrapping_sub(remaining(inputs.advance()?));
        digests.add_posting(row, change);
        sum = sum.wrapping_sub(change);
    }
    Ok(())
}
