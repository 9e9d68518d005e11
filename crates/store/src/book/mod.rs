//! One group's wallets and history.
//!
//! Every write is in exactly one of three places: the active memtable, the frozen one that a
//! checkpoint is saving, or the archive. The book swaps the frozen memtable for the edition of the
//! archive that holds it in one step, on its own thread, so no read counts a posting twice.
//!
//! Only present balances are stored. A past one is the present one less the postings above it.

mod archive;
mod firsts;
mod shelf;

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use meridian_engine::{Account, Decision, Slot};
use meridian_model::{
    Commit, Identity, OPEN_WALLETS_MAX, Position, StatementLine, Terms, WalletId,
};
use meridian_time::Timestamp;

use crate::codec::Opening;
use crate::failure::Outcome;
use crate::memory::{Amounts, IdentityHasher, Memtable, Visitor, Wallets};
use crate::runs::Bookmarks;
pub(crate) use archive::{Archive, Archives};
pub(crate) use firsts::Firsts;
use shelf::Edition;
pub(crate) use shelf::{Services, Shelf};

/// What lies behind the active memtable.
struct Past {
    frozen: Option<Arc<Memtable>>,
    edition: Edition,
    bookmarks: Bookmarks,
}

/// A book of either kind. It is `Send` but not `Sync`: it belongs to one lane.
pub struct Book {
    wallets: Wallets,
    active: Memtable,
    hasher: IdentityHasher,
    past: RefCell<Past>,
    shelf: Arc<Shelf>,
}

struct SumAbove {
    position: Position,
    sum: i64,
}

impl Visitor for SumAbove {
    #[inline]
    fn opens(&mut self, oldest: Timestamp, newest: Timestamp, sum: i64) -> bool {
        if oldest > self.position.timestamp {
            self.sum = self.sum.wrapping_add(sum);
            return false;
        }
        Position::end_of(newest) > self.position
    }

    #[inline]
    fn opens_block(&mut self, amounts: &Amounts) -> bool {
        let Position { timestamp, .. } = self.position;
        // In the middle of a timestamp the identities matter.
        if self.position != Position::end_of(timestamp) {
            return true;
        }
        self.sum = self.sum.wrapping_add(amounts.sum_above(timestamp));
        false
    }

    #[inline]
    fn posting(&mut self, position: Position, change: i64) {
        if position > self.position {
            self.sum = self.sum.wrapping_add(change);
        }
    }
}

impl Book {
    pub(crate) fn load(shelf: Arc<Shelf>) -> io::Result<Self> {
        let edition = shelf.edition();
        let mut wallets = Wallets::default();
        edition.archive.restore(&mut wallets)?;
        let hasher = edition.archive.hasher();
        let past = RefCell::new(Past { frozen: None, edition, bookmarks: Bookmarks::default() });
        Ok(Self { wallets, active: Memtable::default(), hasher, past, shelf })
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
        let old = std::mem::replace(
            &mut *past,
            Past { frozen, edition, bookmarks: Bookmarks::default() },
        );
        self.shelf.services.background.dispose(old);
    }

    /// Returns whether the archive may hold more postings at or above `floor`.
    fn visit_memtables(&self, slot: Slot, floor: Timestamp, visitor: &mut impl Visitor) -> bool {
        let link = self.active.postings.visit(slot, self.wallets.get(slot).last, floor, visitor);
        match (link, &self.past.borrow().frozen) {
            (Some(link), Some(frozen)) => {
                frozen.postings.visit(slot, link, floor, visitor).is_some()
            }
            _ => link.is_some(),
        }
    }

    fn balance_after(&self, slot: Slot, position: Position) -> i64 {
        let mut above = SumAbove { position, sum: 0 };
        let mut balance = self.wallets.get(slot).balance;
        if self.visit_memtables(slot, position.timestamp, &mut above) {
            let Past { edition, bookmarks, .. } = &mut *self.past.borrow_mut();
            let archived = edition.archive.sum_above(slot, position, bookmarks);
            balance = balance.wrapping_sub(self.trust(archived));
        }
        balance.wrapping_sub(above.sum)
    }

    #[inline]
    fn trust<T>(&self, read: io::Result<T>) -> T {
        read.or_stop(&self.shelf.services.folder)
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

    #[inline]
    fn account(&self, slot: Slot) -> Account {
        self.wallets.account(slot)
    }

    #[inline]
    fn prefetch(&self, slot: Slot) {
        if slot < self.wallets.len() {
            crate::system::prefetch(self.wallets.get(slot));
        }
    }

    #[inline]
    fn prefetch_wallet(&self, wallet: WalletId, step: u8) {
        self.wallets.prefetch(wallet, step);
    }

    fn prefetch_decision(&self, identity: Identity) {
        let (hash, past) = (self.hasher.hash(identity), self.past.borrow());
        self.active.decisions.prefetch(hash);
        past.frozen.as_ref().inspect(|frozen| frozen.decisions.prefetch(hash));
        past.edition.archive.prefetch_decision(hash, identity);
    }

    fn open(&mut self, at: Timestamp, terms: Terms, wallets: &[WalletId]) {
        for wallets in wallets.chunks(OPEN_WALLETS_MAX) {
            let opening = Opening { first: self.wallets.len(), at, terms, wallets: wallets.into() };
            self.wallets.open(&opening);
            self.active.openings.push(opening);
        }
    }

    #[inline]
    fn post(&mut self, slot: Slot, position: Position, change: i64) {
        self.refresh();
        self.wallets.post(slot, position, change, &mut self.active.postings);
    }

    #[inline]
    fn balance_at(&self, slot: Slot, at: Timestamp) -> i64 {
        let wallet = self.wallets.get(slot);
        if wallet.ceiling() <= at {
            return wallet.balance;
        }
        self.balance_after(slot, Position::end_of(at))
    }

    fn statement(
        &self,
        slot: Slot,
        after: Position,
        until: Timestamp,
        limit: usize,
    ) -> Vec<StatementLine> {
        let mut firsts = Firsts::new(after, until, limit);
        self.trust(self.past.borrow().edition.archive.statement(slot, &mut firsts));
        self.visit_memtables(slot, after.timestamp, &mut firsts);
        let mut balance_after = self.balance_after(slot, after);
        let line = |(position, change)| {
            balance_after = balance_after.wrapping_add(change);
            StatementLine { position, change, balance_after }
        };
        firsts.into_rows().into_iter().map(line).collect()
    }

    fn decide(&mut self, decision: &Decision) {
        self.refresh();
        self.active.decisions.push(self.hasher.hash(decision.transfer.identity), decision);
    }

    fn decision(&self, identity: Identity) -> Option<Decision> {
        let hash = self.hasher.hash(identity);
        let past = self.past.borrow();
        let frozen = past.frozen.as_ref().map(|frozen| &frozen.decisions);
        (self.active.decisions.find(hash, identity))
            .or_else(|| frozen?.find(hash, identity))
            .or_else(|| self.trust(past.edition.archive.decision(hash, identity)))
    }

    fn journal(&self, after: Position, until: Timestamp, limit: usize) -> Vec<Commit> {
        let mut firsts = Firsts::new(after, until, limit);
        let past = self.past.borrow();
        self.trust(past.edition.archive.journal(&mut firsts));
        past.frozen.as_ref().inspect(|frozen| frozen.decisions.journal(&mut firsts));
        self.active.decisions.journal(&mut firsts);
        firsts.into_rows().into_values().collect()
    }

    fn checkpoint(&mut self, state: Arc<[u8]>) {
        self.refresh();
        let frozen = Arc::new(std::mem::take(&mut self.active));
        let unsaved = self.past.get_mut().frozen.replace(frozen.clone());
        assert!(unsaved.is_none(), "a checkpoint began before the last one was saved");
        self.shelf.save(frozen, state);
    }

    fn saved(&self) -> Option<Arc<[u8]>> {
        self.refresh();
        self.past.borrow().edition.archive.state()
    }
}

impl Drop for Book {
    /// Freeing gigabytes and erasing an archive take too long for a lane.
    fn drop(&mut self) {
        let past = self.past.get_mut();
        let memory = (std::mem::take(&mut self.wallets), std::mem::take(&mut self.active));
        let archive = (past.edition.clone(), self.shelf.clone());
        self.shelf.services.background.dispose((memory, past.frozen.take(), archive));
    }
}
