//! Reading a wallet's postings from all of a book's stubs.
//!
//! One page of a large run can need more chunks than the cache holds, so its lane would never find them
//! all. The thread that fetches them therefore keeps its *answers*, which are far smaller.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_engine::Slot;
use meridian_model::{Position, WalletId};

use super::run::{Run, TOTALS, totals_of};
use super::table::Cursor;
use super::{Bookmarks, RunArchive};
use crate::book::{Bounds, Firsts};
use crate::bucket::is_fetching;
use crate::cache::Patience;

pub const ANSWERS_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct AnswerKey {
    /// The last stub, which stands for all before it too. Or else one run.
    source: u128,
    slot: Slot,
    asked: Asked,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Asked {
    SumAbove(Position),
    NamelessAbove(Position),
    Lines(Bounds),
    DebitMarks,
}

impl AnswerKey {
    /// For the marks of a wallet's debits in one run. The checksum is seeded with a secret of its book.
    pub(super) fn of_marks(run: &Run, slot: Slot) -> Self {
        let source =
            u128::from(run.summary.seeded_checksum) << 64 | u128::from(run.summary.history);
        Self {
            source: run.stub.as_ref().map_or(source, |it| it.head.id),
            slot,
            asked: Asked::DebitMarks,
        }
    }
}

impl RunArchive {
    fn key(&self, slot: Slot, asked: Asked) -> AnswerKey {
        let last = self.runs[self.first_local() - 1].stub.as_ref().expect("a base has a stub");
        AnswerKey { source: last.head.id, slot, asked }
    }

    fn recall<T: BorshDeserialize>(&self, key: AnswerKey) -> Option<T> {
        let answer = self.folder.answers.lock().get(key)?;
        Some(borsh::from_slice(&answer).expect("it was encoded here"))
    }

    fn keep(&self, key: AnswerKey, answer: &impl BorshSerialize) {
        if is_fetching() {
            self.store_answer(key, borsh::to_vec(answer).expect("a vector takes any write").into());
        }
    }

    /// Not on a lane.
    pub(super) fn store_answer(&self, key: AnswerKey, answer: Arc<[u8]>) {
        // A lane takes this lock, so what is evicted is freed outside it.
        let evicted = self.folder.answers.lock().insert(key, answer);
        drop(evicted);
    }

    /// A sum over the stubs' postings above `after`.
    pub(super) fn sum_in_stubs(
        &self,
        (slot, after): (Slot, Position),
        asked: fn(Position) -> Asked,
        read: impl FnOnce() -> io::Result<i64>,
    ) -> io::Result<i64> {
        if self.base().is_none_or(|base| base.summary.newest < after.timestamp) {
            return Ok(0);
        }
        let key = self.key(slot, asked(after));
        self.recall(key).map_or_else(|| read().inspect(|sum| self.keep(key, sum)), Ok)
    }

    pub(super) fn statement_in_stubs(
        &self,
        slot: Slot,
        wallet: WalletId,
        firsts: &mut Firsts<i64>,
    ) -> io::Result<()> {
        let is_needed = |newest| firsts.after.timestamp <= newest && !firsts.is_full_above(newest);
        if !self.base().is_some_and(|base| is_needed(base.summary.newest)) {
            return Ok(());
        }
        if let Some(base) = self.base_with_all_above(firsts.after) {
            return base.statement(slot, wallet, firsts);
        }
        let key = self.key(slot, Asked::Lines(firsts.bounds()));
        let mut kept = self.recall::<(usize, Vec<_>)>(key).filter(|it| it.0 >= firsts.limit);
        if kept.is_none() && self.is_in_stubs(slot, &mut Bookmarks::default(), Patience::Wait)? {
            let mut archived = firsts.emptied();
            super::statement_in(&self.runs[1..self.first_local()], slot, wallet, &mut archived)?;
            self.keep(key, kept.insert((firsts.limit, archived.into_rows().collect())));
        }
        kept.into_iter()
            .flat_map(|it| it.1)
            .for_each(|(position, change)| firsts.offer(position, change));
        Ok(())
    }

    /// Whether any has a posting of the wallet. It needs only the base.
    pub(super) fn is_in_stubs(
        &self,
        slot: Slot,
        marks: &mut Bookmarks,
        patience: Patience,
    ) -> io::Result<bool> {
        self.total(0, slot, marks, patience).map(|it| it.is_some())
    }

    /// The first of the last stubs that have nothing at or below `after`, and the sum of the wallet's postings in
    /// them. That is a difference of two totals, however many they are.
    #[inline]
    pub(super) fn sum_of_last_stubs(
        &self,
        slot: Slot,
        after: Position,
        marks: &mut Bookmarks,
        patience: Patience,
    ) -> io::Result<(usize, i64)> {
        let end = self.first_local();
        let is_before = |run: &Arc<Run>| !run.is_archived_above(after.timestamp);
        let before = self.runs[..end].iter().rposition(is_before).expect("the base is no stub");
        let mut total =
            |number| self.total(number, slot, marks, patience).map(|it| it.unwrap_or(0));
        let sum = match before {
            _ if before + 1 == end => 0,
            0 => total(0)?,
            _ => total(0)?.wrapping_sub(total(before)?),
        };
        Ok((before + 1, sum))
    }

    /// The sum of the wallet's postings in a stub and all before it. The base's is that of all stubs.
    fn total(
        &self,
        number: usize,
        slot: Slot,
        marks: &mut Bookmarks,
        patience: Patience,
    ) -> io::Result<Option<i64>> {
        let run = &self.runs[number];
        let (root, file) = match &run.stub {
            Some(stub) => (stub.head.totals, &stub.totals),
            None => (run.summary.roots[TOTALS.0], &run.file),
        };
        let TotalsMark { cursor, row } = marks
            .totals
            .entry(number)
            .or_insert(TotalsMark { cursor: Cursor::new(root), row: vec![] });
        if !row
            .first()
            .zip(row.last())
            .is_some_and(|(first, last)| (first.0..=last.0).contains(&slot))
        {
            cursor.seek_below(file.source(patience), &[u64::from(slot) + 1])?;
            *row = cursor.row().into_iter().flat_map(totals_of).collect::<io::Result<_>>()?;
        }
        Ok(row.binary_search_by_key(&slot, |it| it.0).ok().map(|at| row[at].1))
    }
}

/// A reader's place in a table of totals, with the row that it last decoded.
pub struct TotalsMark {
    cursor: Cursor<1>,
    row: Vec<(Slot, i64)>,
}
