//! A run's tallies. A row is a key, and the sum of that key's amount and all later ones in the table.
//! So two seeks give the sum of any range, and an amount is a difference of two rows.

use std::io;

use meridian_engine::{TallyIndex, TallyKey, TallyRange};

use super::RunArchive;
use super::file::Source;
use super::rows::{sign, unsign};
use super::run::{Run, TALLIES};
use super::table::Cursor;
use crate::cache::Patience;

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

impl Run {
    fn tallies(
        &self,
        range: &TallyRange,
        (limit, source): (usize, Source),
        take: &mut impl FnMut(TallyKey, i64),
    ) -> io::Result<()> {
        let mut cursor = self.cursor(TALLIES);
        cursor.seek(source, &row(range.keys.start, i64::MIN))?;
        for _ in 0..limit {
            let Some(key) = key(&cursor).filter(|key| *key < range.keys.end) else { break };
            let sum = remaining(&cursor);
            cursor.advance(source)?;
            take(key, sum.wrapping_sub(remaining(&cursor)));
        }
        Ok(())
    }
}

impl RunArchive {
    /// Each commit that adds to a tally also posts, so a run's `newest` covers its tallies.
    fn with_tallies(&self, range: &TallyRange) -> impl Iterator<Item = &Run> {
        let runs = self.runs.iter().map(|run| &**run);
        runs.filter(|run| {
            run.summary.newest > range.after && run.summary.roots[TALLIES.0].is_some()
        })
    }

    pub fn may_have_tallies(&self, range: &TallyRange) -> bool {
        self.with_tallies(range).next().is_some()
    }

    /// Gives the first `limit` of each run.
    pub fn tallies(
        &self,
        range: &TallyRange,
        limit: usize,
        patience: Patience,
        mut take: impl FnMut(TallyKey, i64),
    ) -> io::Result<()> {
        let mut runs = self.with_tallies(range);
        runs.try_for_each(|run| run.tallies(range, (limit, run.file.source(patience)), &mut take))
    }

    pub fn tally_sum(&self, range: &TallyRange) -> io::Result<i64> {
        self.with_tallies(range).try_fold(0i64, |sum, run| {
            let (mut cursor, source) = (run.cursor(TALLIES), run.file.source(Patience::Wait));
            let mut from =
                |key| cursor.seek(source, &row(key, i64::MIN)).map(|()| remaining(&cursor));
            Ok(sum.wrapping_add(from(range.keys.start)?).wrapping_sub(from(range.keys.end)?))
        })
    }

    pub fn tally_index(&self) -> io::Result<TallyIndex> {
        let mut index = TallyIndex::new(self.newest().unwrap_or_default());
        let range = TallyRange::indexed(index.horizon());
        self.tallies(&range, usize::MAX, Patience::ReadAhead, |key, amount| {
            index.restore(key, amount)
        })?;
        Ok(index)
    }
}
