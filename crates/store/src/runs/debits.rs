//! The sum of a wallet's debits in a period, from a book's runs. `journal/sums-of-debits.md` has the design.
//!
//! - In a run, each leaf's parent has the [debits before it](super::table::LeafDebits). So two seeks give any sum.
//! - Each stub has every wallet's debits up to its end. So two seeks pass over any number of whole stubs.
//!
//! Runs and stubs from before format 29 have neither. A lane adds up only a few thousand of their rows. For a longer
//! read, another thread goes through the wallet's rows once, and leaves [`Mark`]s in memory for all later reads.

use std::io;
use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use meridian_engine::{Budget, Slot, debit_of};
use meridian_time::Timestamp;

use super::rows::PostingRow;
use super::run::{POSTINGS, Run};
use super::stub_reads::AnswerKey;
use super::table::Cursor;
use super::{Bookmarks, RunArchive};
use crate::cache::Patience;
use crate::codec::{sign, unsign};

/// A lane scans fewer rows than this in one go, so marks are no further apart.
const SCAN_ROWS: usize = 2_048;
/// Over all the runs of one read.
const ROWS_ON_A_LANE_MAX: usize = 16 * SCAN_ROWS;
/// Most wallets have a few postings, and their neighbours' are not wanted.
const ROWS_BEFORE_READING_AHEAD: usize = 256;

/// Above the first, and at or below the second.
pub type Period = (Timestamp, Timestamp);

/// The debits of one wallet in one run, from the first mark up to this one's timestamp. The last is at the end of time.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Mark {
    nanos: i64,
    debits: u128,
}

/// One read, and what it has cost.
pub struct DebitReader {
    slot: Slot,
    patience: Patience,
    /// If so it fails with `WouldBlock` before it has read too many rows. If not it leaves marks.
    is_on_lane: bool,
    seeks: usize,
    rows: usize,
}

impl DebitReader {
    pub fn on_lane(slot: Slot, patience: Patience) -> Self {
        Self { slot, patience, is_on_lane: true, seeks: 0, rows: 0 }
    }

    pub fn in_background(slot: Slot) -> Self {
        Self { is_on_lane: false, ..Self::on_lane(slot, Patience::Wait) }
    }

    /// In the units of a [`Budget`].
    pub fn cost(&self) -> usize {
        self.seeks * Budget::SEEK + self.rows
    }

    pub fn sum(&mut self, archive: &RunArchive, period: Period) -> io::Result<u128> {
        let mut sum = self.in_stubs(archive, period)?;
        for run in archive.local_runs() {
            sum = sum.wrapping_add(self.in_run(archive, run, period)?);
        }
        Ok(sum)
    }

    fn in_stubs(&mut self, archive: &RunArchive, period: Period) -> io::Result<u128> {
        if archive.base().is_none_or(|base| base.summary.newest <= period.0) {
            return Ok(0);
        }
        self.seeks += 1;
        if !archive.is_in_stubs(self.slot, &mut Bookmarks::default(), self.patience)? {
            return Ok(0);
        }
        let is_summed = |run: &Run| {
            run.stub.as_ref().is_some_and(|it| it.head.debits.is_some())
                && run.part_of(period) == Some(WHOLE)
        };
        let stubs = &archive.runs[1..archive.first_local()];
        let (mut sum, mut first) = (0u128, 1);
        for alike in stubs.chunk_by(|a, b| is_summed(a) && is_summed(b)) {
            let numbers = first..first + alike.len();
            first = numbers.end;
            sum = sum.wrapping_add(match is_summed(&alike[0]) {
                true => self.in_whole_stubs(archive, numbers)?,
                false => self.in_run(archive, &alike[0], period)?,
            });
        }
        Ok(sum)
    }

    fn in_whole_stubs(&mut self, archive: &RunArchive, numbers: Range<usize>) -> io::Result<u128> {
        let before = self.up_to_stub(archive, numbers.start - 1)?;
        Ok(self.up_to_stub(archive, numbers.end - 1)?.wrapping_sub(before))
    }

    /// In this stub and those before it, as far back as they have such sums.
    fn up_to_stub(&mut self, archive: &RunArchive, number: usize) -> io::Result<u128> {
        let Some(stub) = &archive.runs[number].stub else { return Ok(0) };
        // The last one's are on this disk too.
        let is_last = number + 1 == archive.first_local();
        let file = if is_last { &archive.runs[0].file } else { &stub.totals };
        let (mut totals, slot) = (Cursor::new(stub.head.debits.flatten()), u64::from(self.slot));
        self.seeks += 1;
        totals.seek(file.source(self.patience), &[slot, 0, 0])?;
        Ok(totals.numbers().filter(|it| it[0] == slot).map_or(0, total_of))
    }

    fn in_run(&mut self, archive: &RunArchive, run: &Run, period: Period) -> io::Result<u128> {
        let Some(period) = run.part_of(period) else { return Ok(0) };
        let key = AnswerKey::of_marks(run, self.slot);
        let marks = archive.folder.answers.lock().get(key);
        if let Some(marks) = marks
            && let Some(sum) = self.by_marks(run, bytemuck::cast_slice(&marks), period)?
        {
            return Ok(sum);
        }
        // A period may have any number of old stubs, whose chunks no cache could hold.
        let is_old_stub = run.stub.as_ref().is_some_and(|it| it.head.debits.is_none());
        if (self.is_on_lane || !is_old_stub)
            && let Some(sum) = self.by_leaves(run, period)?
        {
            return Ok(sum);
        }
        if self.is_on_lane {
            return self.scan(run, period)?.ok_or(io::ErrorKind::WouldBlock.into());
        }
        let marks = self.make_marks(run, period)?;
        archive.store_answer(key, bytemuck::cast_slice(&marks).into());
        Ok(self.by_marks(run, &marks, period)?.expect("the marks were made for this period"))
    }

    /// The least key above the wallet's postings at this timestamp.
    fn key_above(&self, at: Timestamp) -> [u64; 7] {
        [self.slot.into(), unsign(at.as_nanos()), u64::MAX, 0, 0, 0, 0]
    }

    fn seek_above(&mut self, run: &Run, at: Timestamp) -> io::Result<Cursor<7>> {
        let mut postings = run.cursor(POSTINGS);
        self.seeks += 1;
        postings.seek(run.rows(self.patience), &self.key_above(at)).map(|()| postings)
    }

    /// None if it has to scan.
    fn by_leaves(&mut self, run: &Run, (after, until): Period) -> io::Result<Option<u128>> {
        let (mut postings, end) = (self.seek_above(run, after)?, self.key_above(until));
        if postings.numbers().is_none_or(|row| *row > end) {
            return Ok(Some(0));
        }
        let Some(before) = postings.debits_before()? else { return Ok(None) };
        let (source, mut last) = (run.rows(self.patience), 0);
        self.seeks += 1;
        postings.seek(source, &end)?;
        if postings.numbers().is_none() {
            postings.seek_below(source, &end)?;
            last = debit_of(PostingRow::remaining(postings.numbers(), self.slot.into()));
        }
        Ok(postings.debits_before()?.map(|it| it.wrapping_add(last).wrapping_sub(before)))
    }

    /// None if the period has too many rows.
    fn scan(&mut self, run: &Run, (after, until): Period) -> io::Result<Option<u128>> {
        if after >= until {
            return Ok(Some(0));
        }
        let (mut postings, end) = (self.seek_above(run, after)?, self.key_above(until));
        let (mut sum, mut rows_end) = (0, self.rows + SCAN_ROWS);
        if self.is_on_lane {
            rows_end = rows_end.min(ROWS_ON_A_LANE_MAX);
        }
        while postings.numbers().is_some_and(|row| *row < end) {
            self.rows += 1;
            if self.rows >= rows_end {
                return Ok(None);
            }
            sum += postings.pass_debit(run.rows(self.patience))?;
        }
        Ok(Some(sum))
    }

    /// None if they begin too late, or are too far apart.
    fn by_marks(&mut self, run: &Run, marks: &[Mark], period: Period) -> io::Result<Option<u128>> {
        let mut up_to = |at: Timestamp| {
            let below = &marks[..marks.partition_point(|it| it.nanos <= at.as_nanos())];
            let Some(&Mark { nanos, debits }) = below.last() else { return Ok(None) };
            let rest = self.scan(run, (Timestamp::from_nanos(nanos), at))?;
            io::Result::Ok(rest.map(|rest| debits + rest))
        };
        let Some(before) = up_to(period.0)? else { return Ok(None) };
        Ok(up_to(period.1)?.map(|through| through - before))
    }

    /// From the period's start to the run's end, since a window only moves on. A whole run needs just two.
    fn make_marks(&mut self, run: &Run, period: Period) -> io::Result<Vec<Mark>> {
        let (mut postings, slot) = (self.seek_above(run, period.0)?, u64::from(self.slot));
        let time =
            |it: &Cursor<7>| it.numbers().filter(|row| row[0] == slot).map(|row| sign(row[1]));
        let mut marks = vec![Mark { nanos: period.0.as_nanos(), debits: 0 }];
        let (mut debits, mut rows, mut marked) = (0, 0, 0);
        while let Some(nanos) = time(&postings) {
            let is_long = rows > ROWS_BEFORE_READING_AHEAD;
            let patience = if is_long { Patience::ReadAhead } else { Patience::Wait };
            debits += postings.pass_debit(run.rows(patience))?;
            rows += 1;
            if period != WHOLE && rows - marked >= SCAN_ROWS && time(&postings) != Some(nanos) {
                marks.push(Mark { nanos, debits });
                marked = rows;
            }
        }
        marks.push(Mark { nanos: i64::MAX, debits });
        Ok(marks)
    }
}

const WHOLE: Period = (Timestamp::from_nanos(i64::MIN), Timestamp::MAX);

impl Run {
    /// The period, with each end that is outside the run made infinite. None if the run has no posting in it.
    fn part_of(&self, (after, until): Period) -> Option<Period> {
        let (oldest, newest) = (self.summary.oldest_posting, self.summary.newest);
        let oldest = self.stub.as_ref().map_or(oldest, |it| it.head.oldest.max(oldest));
        (after < newest && oldest <= until).then_some((
            if after < oldest { WHOLE.0 } else { after },
            if newest <= until { WHOLE.1 } else { until },
        ))
    }
}

/// A row of a base's totals of debits.
pub fn total_row(slot: u64, debits: u128) -> [u64; 3] {
    [slot, (debits >> 64) as u64, debits as u64]
}

pub fn total_of(&[_, high, low]: &[u64; 3]) -> u128 {
    u128::from(high) << 64 | u128::from(low)
}
