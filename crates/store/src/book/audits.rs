//! A page of an audit: the totals of many neighbouring wallets at one timestamp.
//!
//! Where few have changed since, each is looked up. Otherwise the runs are read for all of them at once, by the thread
//! that pages them in. That leaves its sums on the shelf, so the lane reads no run.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use meridian_engine::{Account, Book as _, Slot, Unreadable};
use meridian_model::{Position, Total};
use meridian_time::Timestamp;

use super::{Book, Past, Shelf, SumAbove};
use crate::cache::Patience::{ReadAhead, Wait};
use crate::runs::{RunArchive, SumsAbove};

/// A page ends once it has had to work out about this many balances one by one.
const CHANGED_MAX: usize = 2_048;
/// The runs are read for all wallets at once if one in so many has changed.
const DENSE_DIVISOR: usize = 16;
/// So many audits of one book do not take each other's sums away.
const KEPT_MAX: usize = 4;

/// The newest last, each with the checkpoints of its edition. A merge changes no sum.
pub type KeptSums = Vec<(u64, Arc<SumsAbove>)>;

#[derive(Clone)]
pub struct WantedSums {
    shelf: Arc<Shelf>,
    checkpoints: u64,
    slots: Range<Slot>,
    at: Timestamp,
}

impl WantedSums {
    pub fn read(self, runs: &RunArchive) -> io::Result<()> {
        let sums = runs.sums_above(self.slots, self.at, ReadAhead)?;
        let mut kept = self.shelf.sums.lock();
        kept.retain(|it| it.0 >= self.checkpoints);
        if kept.len() == KEPT_MAX {
            kept.remove(0);
        }
        kept.push((self.checkpoints, Arc::new(sums)));
        Ok(())
    }

    /// They may end early, if that leaves enough for a page.
    pub fn kept(&self) -> Option<Arc<SumsAbove>> {
        let end = self.slots.end.min(self.slots.start.saturating_add(CHANGED_MAX as Slot));
        let serves = |it: &SumsAbove| {
            it.at == self.at && it.slots().start <= self.slots.start && end <= it.slots().end
        };
        let kept = self.shelf.sums.lock();
        kept.iter().rfind(|it| it.0 == self.checkpoints && serves(&it.1)).map(|it| it.1.clone())
    }
}

impl Book {
    /// None if the page is better read wallet by wallet.
    pub(super) fn wanted_sums(
        &self,
        Past { edition, newest, .. }: &Past,
        slots: Range<Slot>,
        at: Timestamp,
    ) -> Option<WantedSums> {
        (newest.is_some_and(|it| at < it) && edition.archive.is_local_above(at)).then_some(())?;
        let mut changed = slots.clone().filter(|&slot| self.wallets.get(slot).ceiling() > at);
        changed.nth(slots.len() / DENSE_DIVISOR)?;
        Some(WantedSums { shelf: self.shelf.clone(), checkpoints: edition.checkpoints, slots, at })
    }

    /// None if the page is better read wallet by wallet.
    fn sums_in_runs(
        &self,
        slots: Range<Slot>,
        at: Timestamp,
    ) -> Result<Option<Arc<SumsAbove>>, Unreadable> {
        let past = self.past.borrow();
        let Some(wanted) = self.wanted_sums(&past, slots.clone(), at) else { return Ok(None) };
        let read =
            || self.shelf.check(past.edition.archive.sums_above(slots, at, Wait)).map(Arc::new);
        wanted.kept().map_or_else(read, Ok).map(Some)
    }

    pub(super) fn add_up_page(
        &self,
        mut slots: Range<Slot>,
        at: Timestamp,
        totals: &mut Vec<Total>,
    ) -> Result<Slot, Unreadable> {
        let sums = self.sums_in_runs(slots.clone(), at)?;
        slots.end = sums.as_ref().map_or(slots.end, |it| it.slots().end.min(slots.end));
        let oldest =
            |past: &Past| past.memtables(&self.active).map(|it| it.postings.oldest()).min();
        let (unsaved_from, mut changed, mut work) = (oldest(&self.past.borrow()), vec![], 0);
        while !slots.is_empty() && work < CHANGED_MAX {
            let Account { terms, opened_at, .. } = self.account(slots.start);
            if opened_at > at {
                break;
            }
            let mut total = self.wallets.add_up(slots.clone(), terms, at, &mut changed);
            for slot in changed.drain(..) {
                let wallet = self.wallets.get(slot);
                let mut unsaved = SumAbove { position: Position::end_of(at), sum: 0 };
                let is_quick = sums.is_some() && Some(wallet.ceiling()) < unsaved_from;
                work += usize::from(!is_quick);
                let then = match &sums {
                    None => self.balance_at(slot, at)?,
                    Some(sums) => {
                        if !is_quick {
                            self.visit_memtables(slot, at, &mut unsaved);
                        }
                        wallet.balance.wrapping_sub(sums.of(slot)).wrapping_sub(unsaved.sum)
                    }
                };
                total.post(wallet.id, i128::from(then) - i128::from(wallet.balance));
            }
            slots.start += total.wallets as Slot;
            totals.push(total);
        }
        Total::merge(totals);
        totals.shrink_to_fit();
        if let Some(sums) = sums.filter(|it| it.slots().end == slots.start) {
            self.shelf.sums.lock().retain(|it| !Arc::ptr_eq(&it.1, &sums));
        }
        Ok(slots.start)
    }
}
