//! Making a run from older ones, in one pass and in constant memory.

use std::hint::select_unpredictable;
use std::io;
use std::sync::Arc;

use meridian_engine::debit_of;

use super::inputs::Inputs;
use super::{Output, PostingsWriter, RunWriter, Totals, finish_part};
use crate::codec::{sign, unsign};
use crate::failure::ensure;
use crate::memory::{Order, sort};
use crate::runs::file::{FileWriter, Source};
use crate::runs::rows::{DecisionRow, PostingRow};
use crate::runs::run::{DECISIONS, IDENTITIES, OPENINGS, POSTINGS, Run, TALLIES};
use crate::runs::table::Cursor;
use crate::runs::{history_of, tallies};

pub fn from_runs(file: FileWriter, runs: &[Arc<Run>], joins_parts: bool) -> io::Result<Run> {
    let mut run = RunWriter::new(file, runs[0].summary.level.saturating_add(1));
    for input in runs.iter().map(|input| &input.summary) {
        let summary = &mut run.summary;
        summary.decisions += input.decisions;
        summary.names = summary.names.wrapping_add(input.names);
        summary.newest = summary.newest.max(input.newest);
        summary.oldest_posting = summary.oldest_posting.min(input.oldest_posting);
        summary.lowest_id = summary.lowest_id.min(input.lowest_id);
        summary.highest_id = summary.highest_id.max(input.highest_id);
    }
    run.parts.extend(runs.iter().flat_map(|it| it.parts()).cloned());
    if joins_parts {
        run.parts = Vec::from_iter(join(run.out.file.sibling()?, &run.parts)?);
    }
    // What an input with parts has left in its own file is not worth another.
    run.begin_part(
        runs.iter().filter(|it| it.parts_bytes() == 0).map(|it| it.summary.bytes).sum(),
    )?;
    let inputs = Inputs::sharing(runs, POSTINGS)?;
    run.postings(|table, totals, run| merge_postings(inputs, table, totals, &mut run.out))?;
    run.merge(OPENINGS, runs)?;
    merge_decisions(Inputs::sharing(runs, DECISIONS)?, &mut run)?;
    merge_tallies(Inputs::new(runs, TALLIES)?, &mut run)?;
    merge_identities(Inputs::new(runs, IDENTITIES)?, &mut run)?;
    run.out.digests.forget_pairs();
    let history = run.out.digests.history.wrapping_add(run.summary.names);
    ensure(history == history_of(runs), "a merge changed the history")?;
    run.finish()
}

/// Every leaf keeps its offset.
fn join(mut file: FileWriter, parts: &[Arc<Run>]) -> io::Result<Option<Arc<Run>>> {
    parts.iter().try_for_each(|part| part.read_whole(|piece| file.append(piece))?)?;
    finish_part(file)
}

fn merge_identities(mut inputs: Inputs<2>, run: &mut RunWriter) -> io::Result<()> {
    let mut rows = vec![];
    run.table(IDENTITIES, |table, RunWriter { out, .. }| {
        while let Some(&row) = inputs.lowest().numbers() {
            table.push(out, row, &[])?;
            inputs.advance()?;
            inputs.take_window(&mut rows, |_| ());
            sort(&mut rows, |it| it[0], |a, b| a[1].cmp(&b[1]));
            rows.iter().try_for_each(|&row| table.push(out, row, &[]))?;
        }
        Ok(())
    })
}

fn merge_decisions(mut inputs: Inputs<9>, run: &mut RunWriter) -> io::Result<()> {
    let mut scratch = vec![];
    run.table(DECISIONS, |table, RunWriter { out, .. }| {
        loop {
            while let Some((leaf, _)) = inputs.take_leaf(|_, _| Ok(()))? {
                table.link(out, &leaf, 0)?;
            }
            let Some((row, tail)) = inputs.lowest().row().map(|it| (DecisionRow(it.0), it.1))
            else {
                return Ok(());
            };
            let nameless = row.has_nameless_posting().then(|| row.own_change(tail).unwrap_or(0));
            out.digests.add_decision(&row.decision(tail, &mut scratch)?, nameless);
            table.push(out, row.0, tail)?;
            inputs.advance()?;
        }
    })
}

/// The amounts of one key become one row, or none if they cancel out.
pub(super) fn merge_tallies(mut inputs: Inputs<7>, run: &mut RunWriter) -> io::Result<()> {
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
    out: &mut Output,
) -> io::Result<()> {
    let mut window = Window::default();
    while let Some(&[slot, ..]) = inputs.lowest().numbers() {
        merge_wallet(slot, &mut inputs, table, totals, out)?;
        window.take(&mut inputs);
        window.write(table, totals, out)?;
    }
    Ok(())
}

/// Row by row, for a wallet whose postings may go on into other leaves.
fn merge_wallet(
    slot: u64,
    inputs: &mut Inputs<7>,
    table: &mut PostingsWriter,
    totals: &mut Totals,
    out: &mut Output,
) -> io::Result<()> {
    let remaining = |cursor: &Cursor<7>| PostingRow::remaining(cursor.numbers(), slot);
    let mut sum = inputs.cursors.iter().map(remaining).fold(0, i64::wrapping_add);
    totals.push(out, slot, sum)?;
    while inputs.lowest().numbers().is_some_and(|it| it[0] == slot) {
        // Such a leaf has only this wallet's rows, so the lowest row is still its own after one is opened.
        let mut counted = 0;
        let count = |cursor: &Cursor<7>, source: Source| {
            if cursor.unread().is_some_and(|it| it.debits.is_none()) {
                counted = cursor.read_debits_of_leaf(source)?;
            }
            Ok(())
        };
        if let Some((leaf, cursor)) = inputs.take_leaf(count)? {
            let [before, last] =
                [leaf.first, leaf.last].map(|it| PostingRow::remaining(Some(&it), slot));
            // A run from before format 29 does not tell them.
            let debits = leaf
                .debits
                .map_or(counted + debit_of(last.wrapping_sub(remaining(cursor))), |it| it.own);
            table.link(out, &leaf.rebased(sum.wrapping_sub(before) as u64), debits)?;
            sum = sum.wrapping_sub(before.wrapping_sub(remaining(cursor)));
        } else if let Some(row) = inputs.lowest().numbers().copied().map(PostingRow) {
            let change = remaining(inputs.lowest()).wrapping_sub(remaining(inputs.advance()?));
            out.digests.add_posting(row, change);
            table.push(out, row.with_sum(sum).0, &[])?;
            sum = sum.wrapping_sub(change);
        }
    }
    Ok(())
}

/// All the postings of some wallets. Wallets end at random, so its passes take no branch at their ends.
#[derive(Default)]
struct Window {
    /// Each has its own change in place of a sum.
    rows: Vec<[u64; 7]>,
    order: Order,
    /// By that order.
    sums: Vec<i64>,
    /// Each wallet's slot and total. The last comes first, at place 1.
    totals: Vec<(u64, i64)>,
}

impl Window {
    #[inline(never)]
    fn take(&mut self, inputs: &mut Inputs<7>) {
        let Self { rows, order, .. } = self;
        let lowest = inputs.lowest().numbers().map_or(0, |it| it[0]);
        inputs.take_window(rows, |rows| {
            for at in 1..rows.len() {
                let rest = PostingRow::remaining(Some(&rows[at]), rows[at - 1][0]);
                rows[at - 1][6] = unsign(sign(rows[at - 1][6]).wrapping_sub(rest));
            }
        });
        order.words.clear();
        order.words.extend(rows.iter().map(|it| it[0].wrapping_sub(lowest)));
        order.sort_small();
        // The inputs are in order of age, so only a late posting is now out of place.
        let (row, mut rest) =
            (|word: &u64| &rows[Order::row(*word) as usize], &mut order.words[..]);
        let may_be_late = |it: &[u64]| {
            let ([a, earlier, ..], [b, later, ..]) = (row(&it[0]), row(&it[1]));
            (a == b) & (earlier >= later)
        };
        while let Some(at) = rest.windows(2).position(may_be_late) {
            let [start, end] = [0, 1].map(|more| {
                rest.partition_point(|&it| Order::key(it) < Order::key(rest[at]) + more)
            });
            rest[start..end].sort_by_key(|it| &row(it)[..6]);
            rest = &mut rest[end..];
        }
    }

    #[inline(never)]
    fn write(
        &mut self,
        table: &mut PostingsWriter,
        totals: &mut Totals,
        out: &mut Output,
    ) -> io::Result<()> {
        let rows = self.order.words.iter().map(|&it| self.rows[Order::row(it) as usize]);
        self.sums.resize(rows.len(), 0);
        self.totals.resize(rows.len() + 1, (0, 0));
        let (mut wallet, mut sum, mut count) = (u64::MAX, 0i64, 0);
        for ([slot, .., change], kept) in rows.clone().zip(&mut self.sums).rev() {
            let is_other = std::mem::replace(&mut wallet, slot) != slot;
            sum = select_unpredictable(is_other, 0, sum).wrapping_add(sign(change));
            count += usize::from(is_other);
            (*kept, self.totals[count]) = (sum, (slot, sum));
        }
        let mut wallets = self.totals[1..=count].iter().rev();
        wallets.try_for_each(|&(slot, total)| totals.push(out, slot, total))?;
        for (row, &sum) in rows.map(PostingRow).zip(&self.sums) {
            out.digests.add_posting(row, sign(row.0[6]));
            table.push(out, row.with_sum(sum).0, &[])?;
        }
        Ok(())
    }
}
