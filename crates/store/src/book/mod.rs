//! One group's wallets and history.
//!
//! Every write is in exactly one of three places: the active memtable, the frozen one that a
//! checkpoint is saving, or the archive. The book swaps the frozen memtable for the edition of the
//! archive that holds it in one step, on its own thread, so no read counts a posting twice.
//!
//! Only present balances are stored. A past one is the present one less the postings above it.

mod archive_scrub;
mod archiving;
mod audits;
mod debits;
mod filters;
mod first_decisions;
mod firsts;
mod labels;
mod mending;
mod paging;
mod readers;
mod replacing;
mod scrub;
mod searches;
mod shelf;

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use meridian_engine::{
    Account, Amendments, Budget, Damage, Debited, DebitsRead, Decision, JournalPage,
    PackedDecision, PagingIn, Posted, Read, Slot, TallyIndex, TallyKey, TallyRange, Unreadable,
};
use meridian_model::memory::Footprint;
use meridian_model::{
    Identity, NodeId, OPEN_WALLETS_MAX, Position, StatementLine, Terms, Total, WalletId,
};
use meridian_time::Timestamp;

use crate::cache::Patience::Wait;
use crate::codec::Opening;
use crate::memory::{FETCHED_AT_ONCE, Guide, Memtable, Stretch, TallySums, Visitor, Wallets};
use crate::runs::Bookmarks;
pub use archive_scrub::ArchiveHealth;
pub(crate) use first_decisions::FirstDecisions;
pub(crate) use firsts::{Bounds, Firsts};
pub(crate) use scrub::{SCRUB_BYTES_PER_SECOND, Scrub};
pub(crate) use searches::Searches;
use shelf::Edition;
pub(crate) use shelf::{Services, Shelf};

/// What lies behind the active memtable.
struct Past {
    frozen: Option<(Arc<Memtable>, Guide)>,
    edition: Edition,
    bookmarks: Bookmarks,
    /// Nothing in the edition's runs is above this.
    newest: Option<Timestamp>,
}

impl Past {
    fn new(frozen: Option<(Arc<Memtable>, Guide)>, edition: Edition) -> Self {
        let newest = edition.archive.newest();
        Self { frozen, edition, bookmarks: Bookmarks::default(), newest }
    }

    fn memtables<'a>(&'a self, active: &'a Memtable) -> impl Iterator<Item = &'a Memtable> {
        self.frozen.iter().map(|(frozen, _)| &**frozen).chain([active])
    }
}

/// It is `Send` but not `Sync`: it belongs to one lane.
pub struct Book {
    wallets: Wallets,
    index: TallyIndex,
    active: Memtable,
    guide: RefCell<Guide>,
    past: RefCell<Past>,
    shelf: Arc<Shelf>,
}

struct SumAbove {
    position: Position,
    sum: i64,
}

impl Visitor for SumAbove {
    #[inline]
    fn opens(&mut self, Stretch { oldest, newest, sum, .. }: Stretch) -> bool {
        if oldest > self.position.timestamp {
            self.sum = self.sum.wrapping_add(sum);
            return false;
        }
        Position::end_of(newest) > self.position
    }

    #[inline]
    fn takes_sum(&mut self, sum_above: impl FnOnce(Timestamp) -> i64) -> bool {
        let Position { timestamp, .. } = self.position;
        // In the middle of a timestamp the identities matter.
        let is_enough = self.position == Position::end_of(timestamp);
        if is_enough {
            self.sum = self.sum.wrapping_add(sum_above(timestamp));
        }
        is_enough
    }

    #[inline]
    fn posting(&mut self, position: Position, change: i64) {
        if position > self.position {
            self.sum = self.sum.wrapping_add(change);
        }
    }
}

impl Book {
    /// See [`TallyGuide::visit`](crate::memory::TallyGuide::visit). Each memtable has its own limit.
    fn visit_unsaved_tallies(
        &self,
        past: &mut Past,
        asked: (&TallyRange, usize),
        mut each: impl FnMut(TallyKey, i64),
    ) {
        if let Some((frozen, guide)) = &mut past.frozen {
            self.wallets.note(guide.tallies.visit(&frozen.tallies, asked, &mut each));
        }
        self.wallets.note(self.guide.borrow_mut().tallies.visit(&self.active.tallies, asked, each));
    }

    pub(crate) fn load(shelf: Arc<Shelf>) -> io::Result<Self> {
        let edition = shelf.edition();
        let mut wallets = Wallets::default();
        edition.archive.restore(&mut wallets)?;
        let index = edition.archive.tally_index()?;
        let (guide, past) = (RefCell::default(), RefCell::new(Past::new(None, edition)));
        Ok(Self { wallets, index, active: Memtable::default(), guide, past, shelf })
    }

    pub(crate) fn shelf(&self) -> &Arc<Shelf> {
        &self.shelf
    }

    /// Takes up what the background has finished, and lets go of what that replaces.
    #[inline]
    fn refresh(&self) {
        if self.past.borrow().edition.number != self.shelf.edition_number() {
            self.take_up_edition();
        }
    }

    #[cold]
    fn take_up_edition(&self) {
        let mut past = self.past.borrow_mut();
        let edition = self.shelf.edition();
        let pending = edition.checkpoints == past.edition.checkpoints;
        let frozen = past.frozen.take_if(|_| pending);
        let old = std::mem::replace(&mut *past, Past::new(frozen, edition));
        self.shelf.services.background.dispose(old);
    }

    /// Returns whether the archive may hold more postings at or above `floor`.
    fn visit_memtables(&self, slot: Slot, floor: Timestamp, visitor: &mut impl Visitor) -> bool {
        let (summaries, last) =
            (&mut self.guide.borrow_mut().summaries, self.wallets.get(slot).last);
        let link = summaries.visit(&self.active.postings, slot, last, floor, visitor);
        self.wallets.note(self.active.postings.flips.check());
        match (link, &mut self.past.borrow_mut().frozen) {
            (Some(link), Some((frozen, guide))) => {
                let link = guide.summaries.visit(&frozen.postings, slot, link, floor, visitor);
                self.wallets.note(frozen.postings.flips.check());
                link.is_some()
            }
            _ => link.is_some(),
        }
    }

    fn balance_after(&self, slot: Slot, position: Position) -> Result<i64, Unreadable> {
        let mut above = SumAbove { position, sum: 0 };
        let mut balance = self.wallets.get(slot).balance;
        if self.visit_memtables(slot, position.timestamp, &mut above) {
            let Past { edition, bookmarks, .. } = &mut *self.past.borrow_mut();
            let wallet = self.wallets.get(slot).id;
            let archived = edition.archive.sum_after(slot, wallet, position, bookmarks);
            balance = balance.wrapping_sub(self.shelf.check(archived)?);
        }
        Ok(balance.wrapping_sub(above.sum))
    }
}

impl meridian_engine::Book for Book {
    #[inline]
    fn wallets(&self) -> u32 {
        self.wallets.len()
    }

    #[inline]
    fn find(&self, wallet: WalletId) -> Option<Slot> {
        self.wallets.find(wallet)
    }

    #[inline(always)]
    fn account(&self, slot: Slot) -> Account {
        self.wallets.account(slot)
    }

    fn find_all(&self, wallets: &[WalletId], found: &mut Vec<Option<(Slot, Account)>>) {
        self.wallets.find_all(wallets, found);
    }

    fn opened_together(&self, slots: Range<Slot>, wallets: &mut Vec<(WalletId, i64)>) {
        self.wallets.opened_together(slots, wallets);
    }

    #[inline]
    fn prefetch(&self, slot: Slot) {
        self.wallets.prefetch_row(slot);
    }

    #[inline]
    fn prefetch_all(&self, slots: &[Slot]) {
        self.wallets.fetch_rows(slots);
    }

    #[inline]
    fn prefetch_wallet(&self, wallet: WalletId, step: u8) -> Option<Slot> {
        self.wallets.prefetch(wallet, step)
    }

    fn prefetch_decision(&self, identity: Identity) {
        let Past { frozen, edition, bookmarks, .. } = &mut *self.past.borrow_mut();
        self.guide.borrow().decisions.prefetch(identity);
        frozen.as_ref().inspect(|(_, guide)| guide.decisions.prefetch(identity));
        edition.archive.prefetch_decision(identity, &mut bookmarks.sifter);
    }

    #[inline]
    fn page_in(&self, read: Read) -> Option<PagingIn> {
        match read {
            Read::Decision(identity) => {
                self.is_in_doubt(identity).then(|| Searches::start(&self.shelf, identity))
            }
            _ => self.missing(read).map(|missing| self.start_paging(missing)),
        }
    }

    fn open(&mut self, at: Timestamp, terms: Terms, wallets: &[WalletId]) {
        for wallets in wallets.chunks(OPEN_WALLETS_MAX) {
            let opening = Opening { first: self.wallets.len(), at, terms, wallets: wallets.into() };
            self.wallets.open(&opening);
            self.active.open(opening);
        }
    }

    #[inline(always)]
    fn post(&mut self, slot: Slot, position: Position, change: i64) -> Posted {
        self.wallets.post(slot, position, change, &mut self.active.postings)
    }

    #[inline]
    fn ceiling(&self, slot: Slot) -> Timestamp {
        self.wallets.get(slot).ceiling()
    }

    #[inline]
    fn balance_at(&self, slot: Slot, at: Timestamp) -> Result<i64, Unreadable> {
        let wallet = self.wallets.get(slot);
        if wallet.ceiling() <= at {
            return Ok(wallet.balance);
        }
        self.balance_after(slot, Position::end_of(at))
    }

    fn add_up(
        &self,
        slots: Range<Slot>,
        at: Timestamp,
        totals: &mut Vec<Total>,
    ) -> Result<Slot, Unreadable> {
        self.add_up_page(slots, at, totals)
    }

    fn statement(
        &self,
        slot: Slot,
        after: Position,
        until: Timestamp,
        limit: usize,
    ) -> Result<Vec<StatementLine>, Unreadable> {
        let mut firsts = Firsts::new(after, until, limit);
        let wallet = self.wallets.get(slot).id;
        self.shelf.check(self.past.borrow().edition.archive.statement(
            slot,
            wallet,
            &mut firsts,
        ))?;
        self.visit_memtables(slot, after.timestamp, &mut firsts);
        let mut balance_after = self.balance_after(slot, after)?;
        let line = |(position, change)| {
            balance_after = balance_after.wrapping_add(change);
            StatementLine { position, change, balance_after }
        };
        Ok(firsts.into_rows().map(line).collect())
    }

    fn positions(
        &self,
        slot: Slot,
        after: Position,
        limit: usize,
    ) -> Result<Vec<Position>, Unreadable> {
        let mut firsts = Firsts::new(after, Timestamp::MAX, limit);
        firsts.skips_nameless = true;
        let wallet = self.wallets.get(slot).id;
        let saved = self.past.borrow().edition.archive.statement(slot, wallet, &mut firsts);
        self.shelf.check(saved)?;
        self.visit_memtables(slot, after.timestamp, &mut firsts);
        Ok(firsts.into_rows().map(|(position, _)| position).collect())
    }

    fn debited(&self, read: DebitsRead, budget: &Budget) -> Debited {
        self.sum_debits(read, budget)
    }

    fn statement_before(
        &self,
        slot: Slot,
        between: (Position, Position),
        until: Timestamp,
        limit: usize,
    ) -> Result<Vec<StatementLine>, Unreadable> {
        let mut firsts = Firsts::newest(between, until, limit);
        self.visit_memtables(slot, firsts.after.timestamp, &mut firsts);
        let wallet = self.wallets.get(slot).id;
        let archived = self.past.borrow().edition.archive.statement(slot, wallet, &mut firsts);
        self.shelf.check(archived)?;
        let mut rows = firsts.into_rows().rev().peekable();
        let Some(&(newest, _)) = rows.peek() else { return Ok(vec![]) };
        let mut balance = self.balance_after(slot, newest)?;
        let line = |(position, change)| {
            let balance_after = balance;
            balance = balance.wrapping_sub(change);
            StatementLine { position, change, balance_after }
        };
        Ok(rows.map(line).collect())
    }

    fn add_to_tally(&mut self, key: TallyKey, amount: i64, timestamp: Timestamp) {
        self.active.tallies.add(key, amount);
        self.index.add(key, amount, timestamp);
    }

    fn is_index_intact(&self, slots: Range<Slot>) -> bool {
        self.index.is_intact(slots)
    }

    fn check_index_step(&self, slots: Range<Slot>) -> Option<bool> {
        self.index.check_step(slots)
    }

    fn extra_check_steps(&self) -> usize {
        self.index.extra_check_steps()
    }

    fn tallies(
        &self,
        range: &TallyRange,
        limit: usize,
    ) -> Result<Vec<(TallyKey, i64)>, Unreadable> {
        let (past, mut found) = (&mut *self.past.borrow_mut(), TallySums::default());
        let mut take = |key, amount| found.add(key, amount);
        self.shelf.check(past.edition.archive.tallies(
            range,
            limit,
            &mut past.bookmarks,
            Wait,
            &mut take,
        ))?;
        self.visit_unsaved_tallies(past, (range, limit), take);
        Ok(found.iter().take(limit).collect())
    }

    fn tally_sum(&self, range: &TallyRange) -> Result<i64, Unreadable> {
        let past = &mut *self.past.borrow_mut();
        let mut sum =
            self.shelf.check(past.edition.archive.tally_sum(range, &mut past.bookmarks))?;
        self.visit_unsaved_tallies(past, (range, usize::MAX), |_, it| sum = sum.wrapping_add(it));
        Ok(sum)
    }

    #[inline]
    fn held(&self, slot: Slot, at: Timestamp) -> i64 {
        self.index.held(slot, at)
    }

    #[inline]
    fn unspendable(&self, slot: Slot, at: Timestamp) -> i64 {
        self.index.unspendable(slot, at)
    }

    fn overreleased(&self, slots: Range<Slot>, from: Timestamp) -> Vec<(Slot, Timestamp)> {
        self.index.overreleased(slots, from)
    }

    fn count_holds_apart(&mut self, is_on: bool) {
        let (past, horizon) = (&mut *self.past.borrow_mut(), self.index.horizon());
        if !is_on {
            self.index.apart = None;
        } else if self.index.apart.is_none()
            && let Ok(mut sums) = self.shelf.check(past.edition.archive.hold_sums(horizon))
        {
            let holds = (&TallyRange::all_holds(), usize::MAX);
            self.visit_unsaved_tallies(past, holds, |key, amount| sums.add(key, amount, horizon));
            self.index.apart = Some(sums);
        }
    }

    fn held_horizon(&self) -> Timestamp {
        self.index.horizon()
    }

    fn forget_expired(&mut self, closed: Timestamp, looks: usize) -> usize {
        self.index.forget_expired(closed, looks)
    }

    #[inline]
    fn amendments(&self, slot: Slot) -> Amendments {
        self.index.amendments(slot)
    }

    #[inline]
    fn decide_packed(&mut self, decision: &PackedDecision) {
        self.active.decisions.push(decision, self.active.postings.latest_own);
    }

    fn decision(&self, identity: Identity) -> Result<Option<Decision>, Unreadable> {
        let Past { frozen, edition, bookmarks, .. } = &mut *self.past.borrow_mut();
        let in_frozen = |(frozen, guide): &mut (Arc<Memtable>, Guide)| {
            guide.decisions.find(&frozen.decisions, identity).transpose()
        };
        let in_active = self.guide.borrow_mut().decisions.find(&self.active.decisions, identity);
        let in_memory = in_active.transpose().or_else(|| frozen.as_mut().and_then(in_frozen));
        match self.wallets.note(in_memory.transpose()).ok_or(Unreadable)? {
            None => {
                let earlier = || self.shelf.finding.lock().take().map(|finding| *finding);
                let found =
                    edition.archive.decision(identity, &mut bookmarks.sifter, Wait, earlier);
                self.shelf.check(found)
            }
            found => Ok(found),
        }
    }

    fn are_new(&self, identities: &[Identity], are_new: &mut Vec<bool>) {
        are_new.clear();
        are_new.resize(identities.len(), true);
        let Past { frozen, edition, bookmarks, .. } = &mut *self.past.borrow_mut();
        let (active, runs) = (&mut self.guide.borrow_mut().decisions, &edition.archive);
        let parts = identities.chunks(FETCHED_AT_ONCE).zip(are_new.chunks_mut(FETCHED_AT_ONCE));
        for (identities, are_new) in parts {
            let mut sifted = active.sift(&self.active.decisions, identities, are_new);
            if let Some((frozen, guide)) = frozen {
                sifted = sifted.and(guide.decisions.sift(&frozen.decisions, identities, are_new));
            }
            if self.wallets.note(sifted).is_none() {
                are_new.fill(false);
            }
            let (sifter, mut doubts) = (&mut bookmarks.sifter, [false; FETCHED_AT_ONCE]);
            runs.sift(identities, sifter, &mut doubts);
            for ((&identity, is_new), doubt) in identities.iter().zip(are_new).zip(doubts) {
                if doubt && *is_new {
                    *is_new = runs.is_absent_by_cache(identity, sifter);
                }
            }
        }
    }

    fn journal(
        &self,
        after: Position,
        until: Timestamp,
        limit: usize,
    ) -> Result<JournalPage, Unreadable> {
        let mut firsts = FirstDecisions::new(after, until, limit);
        let past = self.past.borrow();
        self.shelf.check(past.edition.archive.journal(&mut firsts))?;
        let unsaved =
            past.memtables(&self.active).try_for_each(|it| it.decisions.journal(&mut firsts));
        self.wallets.note(unsaved).ok_or(Unreadable)?;
        Ok(JournalPage::of(self.shelf.check(firsts.decoded())?, limit))
    }

    fn footprint(&self) -> Footprint {
        let [wallets, openings] = [self.wallets.len(), self.wallets.openings()].map(u64::from);
        Footprint { wallets, openings, index_bytes: self.index.bytes() }
    }

    #[inline]
    fn unsaved_bytes(&self) -> u64 {
        self.active.bytes()
    }

    fn checkpoint(&mut self, state: Arc<[u8]>) {
        self.refresh();
        let frozen = Arc::new(std::mem::take(&mut self.active));
        let guide = self.guide.replace_with(|guide| guide.successor());
        let unsaved = self.past.get_mut().frozen.replace((frozen.clone(), guide));
        assert!(unsaved.is_none(), "a checkpoint began before the last one was saved");
        self.shelf.save(frozen, state);
    }

    fn replica_with_the_archive(&self) -> Option<NodeId> {
        *self.shelf.archiving.reader.lock()
    }

    fn sounder_replica(&self) -> Option<NodeId> {
        self.shelf.archiving.mending.lock().source
    }

    fn is_archive_kept_by(&self, nodes: &[NodeId]) -> bool {
        self.shelf.is_archive_kept_by(nodes)
    }

    fn take_copied(&mut self) -> bool {
        self.shelf.is_copied.swap(false, Relaxed)
    }

    fn saved(&self) -> Option<Arc<[u8]>> {
        self.refresh();
        let Past { edition, bookmarks, .. } = &mut *self.past.borrow_mut();
        if let Some(debt) = bookmarks.sifter.take_debt() {
            self.shelf.note_debt(debt, &edition.archive);
        }
        if edition.archive.has_outgrown(&bookmarks.sifter) {
            self.shelf.services.background.dispose(std::mem::take(&mut bookmarks.sifter));
        }
        edition.archive.state.clone()
    }

    fn saved_bytes(&self) -> u64 {
        self.past.borrow().edition.archive.bytes()
    }

    fn saved_history(&self) -> u64 {
        self.past.borrow().edition.archive.history()
    }

    #[inline]
    fn has_met_flipped_bit(&self) -> bool {
        self.wallets.has_met_flip() || self.index.has_met_flip()
    }

    #[inline]
    fn damage(&self) -> Option<Damage> {
        self.shelf.damage()
    }

    fn quarantine(&mut self, damage: Damage) {
        self.shelf.quarantine(damage);
    }
}

impl Drop for Book {
    /// Freeing gigabytes and erasing an archive take too long for a lane.
    fn drop(&mut self) {
        let past = self.past.get_mut();
        let memory = (std::mem::take(&mut self.wallets), std::mem::take(&mut self.active));
        let rest = (past.frozen.take(), std::mem::take(&mut past.bookmarks), past.edition.clone());
        self.shelf.services.background.dispose((
            memory,
            std::mem::take(&mut self.index),
            self.guide.take(),
            rest,
            self.shelf.clone(),
        ));
    }
}
