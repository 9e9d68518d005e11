//! A run's tallies. A row is a key, and the sum of that key's amount and all later ones in the table.
//! So two seeks give the sum of any range, and an amount is a difference of two rows.

use std::io;

use meridian_engine::{HoldSums, Tally, TallyIndex, TallyKey, TallyRange};
use meridian_time::Timestamp;

use super::file::Source;
use super::run::TALLIES;
use super::table::Cursor;
use super::{Bookmarks, RunArchive};
use crate::cache::Patience;
use crate::codec::{sign, unsign};

pub fn row([a, b, c, d, e, f]: TallyKey, sum: i64) -> [u64; 7] {
    [a, b, c, d, e, f, unsign(sum)]
}

pub fn key(cursor: &Cursor<7>) -> Option<TallyKey> {
    cursor.numbers().map(|&[key @ .., _]| key)
}

/// The sum from the cursor's row to the end.
pub fn remaining(cursor: &Cursor<7>) -> i64 {
    cursor.numbers().map_or(0, |&[.., sum]| sign(sum))
}

impl RunArchive {
    pub fn has_tallies(&self) -> bool {
        self.runs.iter().any(|run| run.summary.roots[TALLIES.0].is_some())
    }

    /// Gives a cursor at the start of the range, in each run that may have some of it.
    fn visit_tallies(
        &self,
        range: &TallyRange,
        marks: &mut Bookmarks,
        patience: Patience,
        mut visit: impl FnMut(&mut Cursor<7>, Source) -> io::Result<()>,
    ) -> io::Result<()> {
        // Each commit that adds to a tally also posts or decides, so a run's `newest` covers its tallies.
        let runs = self.runs.iter().enumerate().filter(|it| it.1.stub.is_none());
        for (number, run) in runs.filter(|it| range.may_reach(it.1.summary.newest)) {
            let cursor =
                marks.tallies.entry((number, range.kind())).or_insert_with(|| run.cursor(TALLIES));
            cursor.seek(run.file.source(patience), &row(range.keys.start, i64::MIN))?;
            visit(cursor, run.file.source(patience))?;
        }
        Ok(())
    }

    /// Gives the first `limit` of each run.
    pub fn tallies(
        &self,
        range: &TallyRange,
        limit: usize,
        marks: &mut Bookmarks,
        patience: Patience,
        mut take: impl FnMut(TallyKey, i64),
    ) -> io::Result<()> {
        self.visit_tallies(range, marks, patience, |cursor, source| {
            for _ in 0..limit {
                let Some(key) = key(cursor).filter(|key| *key < range.keys.end) else { break };
                let sum = remaining(cursor);
                cursor.advance(source)?;
                take(key, sum.wrapping_sub(remaining(cursor)));
            }
            Ok(())
        })
    }

    pub fn tally_sum(&self, range: &TallyRange, marks: &mut Bookmarks) -> io::Result<i64> {
        let mut sum = 0i64;
        self.visit_tallies(range, marks, Patience::Wait, |cursor, source| {
            sum = sum.wrapping_add(remaining(cursor));
            cursor.seek(source, &row(range.keys.end, i64::MIN))?;
            sum = sum.wrapping_sub(remaining(cursor));
            Ok(())
        })?;
        Ok(sum)
    }

    pub fn tally_index(&self) -> io::Result<TallyIndex> {
        let mut index = TallyIndex::new(self.newest().unwrap_or_default());
        for range in TallyRange::indexed(index.horizon()) {
            let (restore, marks) =
                (|key, amount| index.restore(key, amount), &mut Bookmarks::default());
            self.tallies(&range, usize::MAX, marks, Patience::ReadAhead, restore)?;
        }
        Ok(index)
    }

    /// It skips the holds that have expired before `horizon`.
    pub fn hold_sums(&self, horizon: Timestamp) -> io::Result<HoldSums> {
        let (mut sums, marks) = (HoldSums::default(), &mut Bookmarks::default());
        self.visit_tallies(
            &TallyRange::all_holds(),
            marks,
            Patience::ReadAhead,
            |cursor, source| {
                while let Some(key) = key(cursor)
                    && let Some(Tally::Hold { slot, expiry, .. }) = Tally::of(key)
                {
                    if expiry < horizon {
                        let start = TallyRange::holds_reaching(slot, horizon).keys.start;
                        cursor.seek(source, &row(start, i64::MIN))?;
                    } else {
                        let sum = remaining(cursor);
                        cursor.advance(source)?;
                        sums.add(key, sum.wrapping_sub(remaining(cursor)), horizon);
                    }
                }
                Ok(())
            },
        )?;
        Ok(sums)
    }
}
