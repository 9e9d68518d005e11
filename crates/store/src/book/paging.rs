//! Keeping a lane from waiting for the disk. A read of history that is not in the page cache is
//! first made by another thread, which throws the answer away. The lane then finds it cached.
//!
//! So nothing here can change an answer: at worst the lane waits after all. Decisions, the sums of audits and long
//! sums of debits are the exceptions, whose answers are kept (`searches.rs`, `audits.rs`, `runs/debits.rs`).
//!
//! A read that turns out to need the object store is made again by a thread that may wait for that
//! (`archiving.rs`). A lane never does: its own read fails instead, and is asked for again.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use meridian_engine::{Paged, PagingIn, Read, Slot, TallyRange, tallied_wallets};
use meridian_model::{
    Identity, PAGE_ROWS_MAX, PLANNED_LEGS_MAX, POSTINGS_WALLETS_MAX, Position, Scan, WalletId,
};
use meridian_time::Timestamp;
use parking_lot::Mutex;

use super::audits::WantedSums;
use super::labels::LabelRead;
use super::{Book, FirstDecisions, Firsts, Past};
use crate::bucket::is_unavailable;
use crate::cache::Patience::{self, CacheOnly, ReadAhead, Wait};
use crate::runs::{Bookmarks, DebitReader, RunArchive};

/// A read of so many wallets is an audit's, which will want the blocks that follow too.
const DENSE_SLOTS: usize = 64;

/// The part of a read that may need the disk.
#[derive(Clone)]
pub enum Missing {
    Balances(Vec<Slot>, Timestamp),
    Sums(WantedSums),
    Debits(Slot, (Timestamp, Timestamp)),
    Statement(Slot, WalletId, Firsts<i64>),
    /// With the most rows that are wanted of them all.
    Statements(Vec<(Slot, WalletId, Firsts<i64>)>, usize),
    Journal(FirstDecisions),
    States(Vec<Slot>, Timestamp),
    Tallies(TallyRange, usize),
    /// A page of an audit in a book with tallies: its wallets, and the balances that it lacks.
    Totals(Range<Slot>, Timestamp, Option<Box<Missing>>),
    Draw {
        identity: Identity,
        original: Identity,
    },
    /// Perhaps beside something else.
    Labels(LabelRead, Option<Box<Missing>>),
}

/// The tallies that tell what was held of a wallet, and its terms.
fn read_state(
    runs: &RunArchive,
    slot: Slot,
    at: Timestamp,
    marks: &mut Bookmarks,
) -> io::Result<()> {
    let held = [TallyRange::holds_reaching(slot, at), TallyRange::held_after(slot, at)];
    let mut ranges = held.into_iter().chain(TallyRange::amendments(slot, at));
    ranges.try_for_each(|range| runs.tally_sum(&range, marks).map(drop))
}

/// Its decision and what has been drawn from it. If no run has the first, none has the second.
fn read_original(
    runs: &RunArchive,
    identity: Identity,
    marks: &mut Bookmarks,
    patience: Patience,
) -> io::Result<()> {
    let Some(decision) = runs.decision(identity, &mut marks.sifter, patience, || None)? else {
        return Ok(());
    };
    let range =
        TallyRange::drawn_from(Position { timestamp: decision.outcome.timestamp, identity });
    runs.tallies(&range, PLANNED_LEGS_MAX, marks, patience, |_, _| ())
}

/// Returns how many lines it has found.
fn read_statement(
    runs: &RunArchive,
    (slot, wallet, mut firsts): (Slot, WalletId, Firsts<i64>),
    marks: &mut Bookmarks,
) -> io::Result<usize> {
    let start = firsts.newest_wanted().is_none().then_some(firsts.after);
    runs.statement(slot, wallet, &mut firsts)?;
    let (count, last) = firsts.into_rows().fold((0, None), |it, row| (it.0 + 1, Some(row.0)));
    // In ordinary runs, its balance needs the blocks that its lines have.
    if let Some(position) = start.or(last).filter(|_| runs.has_stubs()) {
        runs.sum_after(slot, wallet, position, marks)?;
    }
    Ok(count)
}

impl Missing {
    /// It may end early once nobody waits for it.
    fn read(self, runs: &RunArchive, is_awaited: &dyn Fn() -> bool) -> io::Result<()> {
        let marks = &mut Bookmarks::default();
        match self {
            Self::Balances(slots, at) => {
                let patience = if slots.len() >= DENSE_SLOTS { ReadAhead } else { Wait };
                let read =
                    |slot| runs.sum_above(slot, Position::end_of(at), marks, patience).map(drop);
                slots.into_iter().take_while(|_| is_awaited()).try_for_each(read)
            }
            Self::Sums(wanted) => wanted.read(runs),
            Self::Debits(slot, period) => {
                DebitReader::in_background(slot).sum(runs, period).map(drop)
            }
            Self::Statement(slot, wallet, firsts) => {
                read_statement(runs, (slot, wallet, firsts), marks).map(drop)
            }
            Self::Statements(all, limit) => {
                let (mut all, mut rows) = (all.into_iter().take_while(|_| is_awaited()), 0);
                while let Some(statement) = all.next().filter(|_| rows < limit || !runs.has_stubs())
                {
                    rows += read_statement(runs, statement, marks)?;
                }
                Ok(())
            }
            Self::Journal(mut firsts) => runs.journal(&mut firsts),
            Self::States(slots, at) => {
                slots.iter().try_for_each(|&slot| read_state(runs, slot, at, marks))?;
                Self::Balances(slots, at).read(runs, is_awaited)
            }
            Self::Totals(slots, at, balances) => {
                let (tallied, end) = tallied_wallets(slots, |range| {
                    let mut keys = vec![];
                    runs.tallies(range, 1, marks, Wait, |key, _| keys.push(key))?;
                    io::Result::Ok(keys.into_iter().min())
                })?;
                if let Some(mut balances) = balances {
                    if let Self::Balances(changed, _) = &mut *balances {
                        changed.retain(|&slot| slot < end);
                    }
                    balances.read(runs, is_awaited)?;
                }
                tallied.into_iter().try_for_each(|slot| read_state(runs, slot, at, marks))
            }
            Self::Tallies(range, limit) => runs.tallies(&range, limit, marks, Wait, |_, _| ()),
            Self::Labels(labels, rest) => {
                labels.read(runs, marks, Wait)?;
                rest.map_or(Ok(()), |rest| rest.read(runs, is_awaited))
            }
            Self::Draw { identity, original } => {
                runs.decision(identity, &mut marks.sifter, Wait, || None)?;
                read_original(runs, original, marks, Wait)
            }
        }
    }
}

impl Book {
    /// Whether memory and the page cache cannot tell what the runs have of it.
    #[inline]
    pub(super) fn is_in_doubt(&self, identity: Identity) -> bool {
        let Past { edition, bookmarks, .. } = &mut *self.past.borrow_mut();
        edition.archive.decision(identity, &mut bookmarks.sifter, CacheOnly, || None).is_err()
    }

    /// A small read is tried at once, from the cache. A page is too much work to do twice on a
    /// lane, so it counts as missing whenever it reaches the runs.
    #[inline]
    pub(super) fn missing(&self, read: Read) -> Option<Missing> {
        let past = &mut *self.past.borrow_mut();
        let sums = match read {
            Read::Page(Scan::Totals { from }, at, limit) => {
                self.wanted_sums(past, from..self.wallets.len().min(from.saturating_add(limit)), at)
            }
            _ => None,
        };
        let Past { edition, bookmarks, newest, .. } = past;
        let (runs, newest) = (&edition.archive, (*newest)?);
        let missing_page = |scan, at, limit| match sums {
            Some(wanted) => wanted.kept().is_none().then_some(Missing::Sums(wanted)),
            None => self.missing_page(scan, at, limit, (runs, newest)),
        };
        match read {
            Read::Decision(_) => None,
            Read::Draw { identity, original } => {
                let own = runs.decision(identity, &mut bookmarks.sifter, CacheOnly, || None);
                own.and_then(|_| read_original(runs, original, bookmarks, CacheOnly)).err()?;
                runs.note_interest();
                Some(Missing::Draw { identity, original })
            }
            Read::States(_, at) if newest.max(self.index.horizon()) <= at => None,
            Read::States(wallets, at) => {
                runs.note_interest();
                let slots = wallets.iter().filter_map(|wallet| self.wallets.find(*wallet));
                Some(Missing::States(slots.collect(), at))
            }
            Read::Names(..) | Read::Page(Scan::Keyed { .. } | Scan::Name { .. }, ..) => {
                let labels = self.labels_for(read).filter(|_| runs.has_tallies())?;
                runs.note_interest();
                labels.read(runs, bookmarks, CacheOnly).err()?;
                Some(Missing::Labels(labels, None))
            }
            Read::Page(scan @ (Scan::Feed { .. } | Scan::Names { .. }), at, limit)
                if runs.has_tallies()
                    && let Some(labels) = self.labels_for(read) =>
            {
                let rest = self.missing_page(scan, at, limit, (runs, newest));
                Some(Missing::Labels(labels, rest.map(Box::new)))
            }
            Read::Tallies(range, limit) => {
                runs.has_tallies().then(|| Missing::Tallies(range.clone(), limit))
            }
            Read::Page(Scan::Holds { wallet, after }, at, limit) => {
                let range = TallyRange::holds_after(self.wallets.find(wallet)?, after, at);
                runs.has_tallies().then_some(Missing::Tallies(range, limit as usize))
            }
            Read::Page(Scan::Draws { wallet, by: identity }, timestamp, limit) => {
                let range = TallyRange::draws_by(
                    self.wallets.find(wallet)?,
                    Position { timestamp, identity },
                );
                runs.has_tallies().then_some(Missing::Tallies(range, limit as usize))
            }
            Read::Page(Scan::Remainder { of }, ..) => {
                read_original(runs, of, bookmarks, CacheOnly).err()?;
                runs.note_interest();
                Some(Missing::Draw { identity: of, original: of })
            }
            Read::Page(scan @ Scan::Totals { from }, at, limit) if runs.has_tallies() => {
                Some(Missing::Totals(
                    from..self.wallets.len().min(from.saturating_add(limit)),
                    at,
                    missing_page(scan, at, limit).map(Box::new),
                ))
            }
            Read::Balances(_, at) if newest <= at => None,
            Read::Balances(wallets, at) => {
                runs.note_interest();
                let slots = wallets.iter().filter_map(|wallet| self.wallets.find(*wallet));
                let is_cold = |slot: &Slot| {
                    runs.sum_above(*slot, Position::end_of(at), bookmarks, CacheOnly).is_err()
                };
                let mut changed = slots.filter(|slot| self.wallets.get(*slot).ceiling() > at);
                let first = changed.find(is_cold)?;
                Some(Missing::Balances([first].into_iter().chain(changed).collect(), at))
            }
            Read::Page(scan, at, limit) => {
                let missing = missing_page(scan, at, limit)?;
                // An audit comes once in a while, and reads nothing twice. A feed reads only decisions,
                // in order, and nearly all of those before they are saved.
                let is_audit = matches!(
                    missing,
                    Missing::Balances(..) | Missing::Sums(_) | Missing::Statements(..)
                );
                if !is_audit && !matches!(scan, Scan::Feed { .. }) {
                    runs.note_interest();
                }
                Some(missing)
            }
        }
    }

    fn missing_page(
        &self,
        scan: Scan,
        at: Timestamp,
        limit: u32,
        (runs, newest): (&RunArchive, Timestamp),
    ) -> Option<Missing> {
        match scan {
            Scan::Balances { from } | Scan::Totals { from } if at < newest => {
                let slots = from..self.wallets.len().min(from.saturating_add(limit));
                let changed = slots.filter(|slot| self.wallets.get(*slot).ceiling() > at);
                // A lane may get further. It can then wait for the disk, but not for the archive.
                let most = if runs.has_stubs() { usize::MAX } else { PAGE_ROWS_MAX as usize };
                let changed: Vec<_> = changed.take(most).collect();
                (!changed.is_empty()).then_some(Missing::Balances(changed, at))
            }
            Scan::Journal { after } | Scan::Feed { after } if after.timestamp <= newest => {
                Some(Missing::Journal(FirstDecisions::new(after, at, limit as usize)))
            }
            Scan::Postings { since, from, after } if since < newest => {
                let slots = from..self.wallets.len().min(from.saturating_add(POSTINGS_WALLETS_MAX));
                let changed = slots.filter(|slot| self.wallets.get(*slot).ceiling() > since);
                let statement = |slot| {
                    let after = if slot == from { after } else { Position::end_of(since) };
                    let firsts = Firsts::new(after, at, limit as usize);
                    (slot, self.wallets.get(slot).id, firsts)
                };
                // A page that begins within a wallet ends with that one.
                let count = if after.timestamp > since { 1 } else { limit as usize };
                Some(Missing::Statements(
                    changed.take(count).map(statement).collect(),
                    limit as usize,
                ))
            }
            Scan::Statement { wallet, after } if after.timestamp <= newest => {
                let firsts = Firsts::new(after, at, limit as usize);
                Some(Missing::Statement(self.wallets.find(wallet)?, wallet, firsts))
            }
            Scan::StatementBetween { wallet, before, .. } => {
                let firsts = Firsts::newest((scan.floor(), before), at, limit as usize);
                Some(Missing::Statement(self.wallets.find(wallet)?, wallet, firsts))
            }
            _ => None,
        }
    }

    #[cold]
    pub(super) fn start_paging(&self, mut missing: Missing) -> PagingIn {
        let archive = self.past.borrow().edition.archive.clone();
        if let Missing::Statement(slot, _, firsts) = &mut missing
            && firsts.newest_wanted().is_some()
            && archive.has_stubs()
        {
            // Or it would fetch older lines than the page has room for.
            self.visit_memtables(*slot, firsts.after.timestamp, firsts);
        }
        let polled = Arc::new(Mutex::new(Paged::Reading));
        let (paged, shelf) = (polled.clone(), self.shelf.clone());
        self.shelf.services.background.reads.run(move || {
            match (archive.has_stubs().then(|| missing.clone()), missing.read(&archive, &|| true)) {
                (Some(again), Err(error)) if is_unavailable(&error) => {
                    shelf.fetch_for(paged, move |is_awaited| again.read(&archive, is_awaited));
                }
                (_, read) => {
                    shelf.finish(read);
                    *paged.lock() = Paged::Done;
                }
            }
        });
        Box::new(move || *polled.lock())
    }
}
