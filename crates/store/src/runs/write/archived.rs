//! Making the two files that stay when a run leaves for the archive. See `stub.rs`.

use std::io;
use std::sync::Arc;

use meridian_engine::Slot;
use meridian_model::{Identity, Position};

use super::merge::merge_tallies;
use super::{Digests, Inputs, Output, RunWriter, TableWriter, Totals};
use crate::cache::Patience;
use crate::runs::debits::{total_of, total_row};
use crate::runs::file::FileWriter;
use crate::runs::rows::{DecisionRow, PostingRow};
use crate::runs::run::{
    DECISIONS, IDENTITIES, OPENINGS, POSTINGS, Run, Summary, TALLIES, TOTALS, totals_of,
};
use crate::runs::stub::{BASE_LEVEL, Head, STUB_LEVEL};
use crate::runs::table::{Cursor, Root};

/// A run's totals, by slot.
struct TotalsReader<'a> {
    run: &'a Run,
    rows: Cursor<1>,
    /// What is left of the last row, lowest slot last. It is empty only at the end.
    rest: Vec<(Slot, i64)>,
}

impl<'a> TotalsReader<'a> {
    fn new(run: &'a Arc<Run>) -> io::Result<Self> {
        let mut reader = Self { run, rows: run.cursor(TOTALS), rest: Vec::new() };
        reader.rows.seek(run.source().sparsely(), &[0])?;
        reader.refill().map(|()| reader)
    }

    fn refill(&mut self) -> io::Result<()> {
        while let Some(row) = self.rows.row().filter(|_| self.rest.is_empty()) {
            self.rest = totals_of(row).collect::<io::Result<_>>()?;
            self.rest.reverse();
            self.rows.advance(self.run.source().sparsely())?;
        }
        Ok(())
    }

    fn take(&mut self, slot: Slot) -> io::Result<i64> {
        let total = self.rest.pop_if(|it| it.0 == slot).map_or(0, |it| it.1);
        self.refill().map(|()| total)
    }
}

/// `runs` are the last base, if there is one, and the run that leaves. `debits` is the root of that
/// base's totals of debits. Both kinds of totals come first in the file. Their length and the new root are returned too.
pub fn base(
    file: FileWriter,
    runs: &[Arc<Run>],
    debits: Option<Root>,
) -> io::Result<(Run, u64, Option<Root>)> {
    let (mut base, mut totals) = (RunWriter::new(file, BASE_LEVEL), Totals::new());
    let mut inputs = runs.iter().map(TotalsReader::new).collect::<io::Result<Vec<_>>>()?;
    while let Some(slot) = inputs.iter().filter_map(|it| Some(it.rest.last()?.0)).min() {
        let mut sum = 0i64;
        for input in &mut inputs {
            sum = sum.wrapping_add(input.take(slot)?);
        }
        // Even a sum of zero tells a start that the wallet has postings.
        totals.push(&mut base.out, slot.into(), sum)?;
    }
    totals.close_row(&mut base.out)?;
    base.summary.roots[TOTALS.0] = totals.table.finish(&mut base.out)?;
    let debits = add_up_debits(runs, debits, &mut base.out)?;
    let totals_bytes = base.out.file.offset();
    base.merge(OPENINGS, runs)?;
    keep_last_decisions(runs, &mut base)?;
    merge_tallies(Inputs::new(runs, TALLIES)?, &mut base)?;
    base.summary.newest =
        runs.iter().map(|it| it.summary.newest).fold(base.summary.newest, Ord::max);
    keep_last_postings(runs, &mut base)?;
    // Each stub keeps the digest of its whole run, tallies included.
    base.out.digests = Digests::default();
    Ok((base.finish()?, totals_bytes, debits))
}

/// A wallet that has never been debited gets no row.
fn add_up_debits(
    runs: &[Arc<Run>],
    earlier: Option<Root>,
    out: &mut Output,
) -> io::Result<Option<Root>> {
    let (base, run) = (&runs[0], &runs[runs.len() - 1]);
    let (mut earlier, mut postings) = (Cursor::new(earlier), run.scan(POSTINGS)?);
    earlier.seek(base.source(), &[0; 3])?;
    let mut table = TableWriter::<3>::new(None);
    loop {
        let slots = [earlier.numbers().map(|it| it[0]), postings.numbers().map(|it| it[0])];
        let Some(slot) = slots.into_iter().flatten().min() else { return table.finish(out) };
        let mut debits = 0;
        if let Some(row) = earlier.numbers().filter(|it| it[0] == slot) {
            debits = total_of(row);
            earlier.advance(base.source())?;
        }
        while postings.numbers().is_some_and(|it| it[0] == slot) {
            debits += postings.pass_debit(run.source())?;
        }
        if debits > 0 {
            table.push(out, total_row(slot, debits), &[])?;
        }
    }
}

/// All those of the base's newest timestamp, or none if an earlier base may have left some out.
fn keep_last_postings(runs: &[Arc<Run>], base: &mut RunWriter) -> io::Result<()> {
    let newest = base.summary.newest;
    if runs.iter().any(|it| it.summary.newest == newest && it.summary.roots[POSTINGS.0].is_none()) {
        return Ok(());
    }
    let mut inputs = Inputs::new(runs, POSTINGS)?;
    base.table(POSTINGS, |table, base| {
        while let Some(row) = inputs.lowest().numbers().copied().map(PostingRow) {
            if row.position().timestamp == newest {
                let sums =
                    inputs.cursors.iter().map(|it| PostingRow::remaining(it.numbers(), row.slot()));
                table.push(&mut base.out, row.with_sum(sums.fold(0, i64::wrapping_add)).0, &[])?;
            }
            inputs.advance()?;
        }
        Ok(())
    })
}

/// Those of the newest timestamp that has any.
fn keep_last_decisions(runs: &[Arc<Run>], base: &mut RunWriter) -> io::Result<()> {
    let lasts = runs.iter().map(|run| run.last_decided()).collect::<io::Result<Vec<_>>>()?;
    let Some(timestamp) = lasts.into_iter().flatten().max() else { return Ok(()) };
    let (first, mut rows) =
        (Position { timestamp, identity: Identity { owner: 0, id: 0 } }, vec![]);
    for run in runs {
        let mut decisions = run.cursor(DECISIONS);
        decisions.seek(run.source(), &DecisionRow::key(first))?;
        while let Some((row, tail)) = decisions.row() {
            rows.push((row, tail.to_vec()));
            decisions.advance(run.source())?;
        }
    }
    rows.sort_unstable();
    base.table(DECISIONS, |table, base| {
        rows.iter().try_for_each(|(row, tail)| table.push(&mut base.out, *row, tail))
    })
}

/// `run` is the one that leaves, or a stub that lacks its identities.
pub fn stub(mut file: FileWriter, run: &Arc<Run>, head: &Head) -> io::Result<Run> {
    file.append(&head.encode(run.summary.history)?)?;
    let mut summary = Summary { level: STUB_LEVEL, ..run.summary.clone() };
    for table in [OPENINGS.0, TOTALS.0, TALLIES.0] {
        summary.roots[table] = None;
    }
    let mut stub = RunWriter { summary, ..RunWriter::new(file, STUB_LEVEL) };
    stub.out.digests.history = stub.summary.history.wrapping_sub(stub.summary.names);
    let (mut hashes, source) = (run.cursor(IDENTITIES), run.identities(Patience::ReadAhead));
    hashes.seek(source, &[0, 0])?;
    stub.table(IDENTITIES, |table, stub| {
        while let Some(&row) = hashes.numbers() {
            table.push(&mut stub.out, row, &[])?;
            hashes.advance(source)?;
        }
        Ok(())
    })?;
    stub.finish()
}
