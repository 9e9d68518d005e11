//! The sums of many neighbouring wallets' postings above one timestamp, for an audit of the past.
//!
//! A run that lies wholly above it is read from its totals, which are a few bytes a wallet. Only the run that has
//! the timestamp within it, or two, has its postings read. See `journal/audits-of-the-past.md`.

use std::io;
use std::ops::Range;

use meridian_engine::Slot;
use meridian_time::Timestamp;

use super::RunArchive;
use super::rows::PostingRow;
use super::run::{POSTINGS, Run, TOTALS, totals_of};
use crate::cache::Patience;
use crate::codec::{sign, unsign};

pub struct SumsAbove {
    pub at: Timestamp,
    first: Slot,
    sums: Vec<i64>,
}

impl SumsAbove {
    pub fn slots(&self) -> Range<Slot> {
        self.first..self.first + self.sums.len() as Slot
    }

    #[inline]
    pub fn of(&self, slot: Slot) -> i64 {
        self.sums[(slot - self.first) as usize]
    }

    /// It passes over other wallets.
    #[inline(always)]
    fn add(&mut self, slot: u64, amount: i64) {
        if let Some(sum) = self.sums.get_mut(slot.wrapping_sub(self.first.into()) as usize) {
            *sum = sum.wrapping_add(amount);
        }
    }

    fn add_totals(&mut self, run: &Run) -> io::Result<()> {
        let (mut totals, source) = (run.cursor(TOTALS), run.rows(Patience::Wait));
        totals.seek_below(source, &[u64::from(self.first) + 1])?;
        if totals.numbers().is_none() {
            totals.seek(source, &[0])?;
        }
        while let Some(row) = totals.row().filter(|it| it.0[0] < self.slots().end.into()) {
            totals_of(row)
                .try_for_each(|it| it.map(|(slot, total)| self.add(slot.into(), total)))?;
            totals.advance(source)?;
        }
        Ok(())
    }

    /// A wallet's first posting above the timestamp has the sum. It seeks from each leaf to the next that may have one,
    /// so a busy wallet costs two leaves at most.
    fn add_postings(&mut self, run: &Run, patience: Patience) -> io::Result<()> {
        let (mut postings, at) = (run.cursor(POSTINGS), unsign(self.at.as_nanos()));
        let mut next = u64::from(self.first);
        while next < self.slots().end.into() {
            postings.seek(run.rows(patience), &[next, at + 1, 0, 0, 0, 0, 0])?;
            let Some(rows) = postings.rest_of_leaf(PostingRow::SLOT_TIME_AND_SUM) else { break };
            for [slot, timestamp, sum] in rows {
                let (is_above, is_wanted) = (timestamp > at, slot >= next);
                self.add(slot, if is_above & is_wanted { sign(sum) } else { 0 });
                next = next.max(slot.saturating_add(is_above.into()));
            }
        }
        Ok(())
    }
}

impl RunArchive {
    /// Whether it has on this disk all that [`Self::sums_above`] needs.
    pub fn is_local_above(&self, at: Timestamp) -> bool {
        self.base().is_none_or(|base| base.summary.newest <= at)
    }

    pub fn sums_above(
        &self,
        slots: Range<Slot>,
        at: Timestamp,
        patience: Patience,
    ) -> io::Result<SumsAbove> {
        let mut sums = SumsAbove { at, first: slots.start, sums: vec![0; slots.len()] };
        for run in self.local_runs().iter().filter(|run| run.summary.newest > at) {
            match run.summary.oldest_posting > at {
                true => sums.add_totals(run)?,
                false => sums.add_postings(run, patience)?,
            }
        }
        Ok(sums)
    }
}
