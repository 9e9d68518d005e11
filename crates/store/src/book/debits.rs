//! The sum of a wallet's debits in a period, in work that does not grow with its postings.

use std::io::ErrorKind::WouldBlock;

use meridian_engine::{Budget, Debited, DebitsRead, debit_of};
use meridian_model::Position;
use meridian_time::Timestamp;

use super::Book;
use super::paging::Missing;
use crate::bucket::is_unavailable;
use crate::cache::Patience::{CacheOnly, Wait};
use crate::memory::{Stretch, Visitor};
use crate::runs::DebitReader;

/// Each step along a wallet's chain of postings may miss the cache.
const STEP_COST: usize = 4;

struct UnsavedDebits {
    after: Timestamp,
    until: Timestamp,
    sum: u128,
    steps: usize,
}

impl Visitor for UnsavedDebits {
    fn opens(&mut self, Stretch { oldest, newest, debits, .. }: Stretch) -> bool {
        let is_within = self.after < oldest && newest <= self.until;
        self.sum += if is_within { debits } else { 0 };
        self.steps += 1;
        !is_within && debits > 0 && self.after < newest && oldest <= self.until
    }

    fn posting(&mut self, Position { timestamp, .. }: Position, change: i64) {
        let is_within = self.after < timestamp && timestamp <= self.until;
        self.sum += if is_within { debit_of(change) } else { 0 };
        self.steps += 1;
    }
}

impl Book {
    pub(super) fn sum_debits(&self, read: DebitsRead, budget: &Budget) -> Debited {
        let DebitsRead { slot, after, until, is_paged_in } = read;
        let (mut unsaved, blocks) =
            (UnsavedDebits { after, until, sum: 0, steps: 0 }, self.summarised_postings());
        let is_saved =
            self.past.borrow().memtables(&self.active).all(|it| until < it.postings.oldest());
        let reaches_runs = is_saved || self.visit_memtables(slot, after, &mut unsaved);
        budget.spend(STEP_COST * (1 + unsaved.steps) + self.summarised_postings() - blocks);

        let mut reader = DebitReader::on_lane(slot, if is_paged_in { Wait } else { CacheOnly });
        let saved = match reaches_runs {
            true => reader.sum(&self.past.borrow().edition.archive, (after, until)),
            false => Ok(0),
        };
        budget.spend(reader.cost());
        match saved {
            Err(error) if error.kind() == WouldBlock || is_unavailable(&error) => {
                self.past.borrow().edition.archive.note_interest();
                Debited::Later(self.start_paging(Missing::Debits(slot, (after, until))))
            }
            saved => self.shelf.check(saved).map_or(Debited::Unreadable, |saved| {
                Debited::Sum(saved.wrapping_add(unsaved.sum) as i128)
            }),
        }
    }

    fn summarised_postings(&self) -> usize {
        let frozen = self.past.borrow().frozen.as_ref().map_or(0, |it| it.1.summaries.postings());
        frozen + self.guide.borrow().summaries.postings()
    }
}
