//! The engine's disk and books. Where the real store runs, every call goes to it and to its model, and
//! the two must agree.

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;

use meridian_engine::{
    Account, Amendments, Book, Budget, CopyProgress, Damage, Debited, DebitsRead, Decision, Disk,
    Entry, JournalPage, PackedDecision, PagingIn, Posted, Read, Slot, TallyKey, TallyRange,
    Unreadable,
};
use meridian_model::memory::Footprint;
use meridian_model::{GroupId, Identity, NodeId, Position, StatementLine, Terms, Total, WalletId};
use meridian_time::Timestamp;

use super::real::RealStore;
use super::{MemoryBook, NodeDisk, TurnWork};

/// What each read of a file counts as. No seek takes as many as eight.
const BLOCK_COST: usize = Budget::SEEK / 8;

pub struct NodeBook {
    pub(super) model: MemoryBook,
    pub(super) real: Option<Box<RealBook>>,
}

pub struct RealBook {
    pub book: meridian_store::Book,
    pub group: GroupId,
    pub store: Arc<RealStore>,
}

impl NodeBook {
    fn real(&self) -> Option<&RealBook> {
        self.real.as_deref().filter(|it| it.store.running().is_some())
    }

    fn write(&mut self, write: impl Fn(&mut dyn Book)) {
        write(&mut self.model);
        if let Some(real) = self.real.as_mut().filter(|it| it.store.running().is_some()) {
            write(&mut real.book);
        }
    }

    fn ask<T: PartialEq + Debug>(&self, what: &str, ask: impl Fn(&dyn Book) -> T) -> T {
        let Some(RealBook { book, group, store }) = self.real() else { return ask(&self.model) };
        let answer = ask(book);
        // One that is in quarantine from the start is empty.
        if self.model.quarantined().is_none() {
            let due = ask(&self.model);
            if answer != due {
                store.complain(format!("group {group} has {what} {answer:?}, and not {due:?}"));
            }
        }
        answer
    }

    /// The store may refuse, but only by reporting damage or for want of the archive.
    fn read<T: PartialEq + Debug>(
        &self,
        what: &str,
        read: impl Fn(&dyn Book) -> Result<T, Unreadable>,
    ) -> Result<T, Unreadable> {
        let due = read(&self.model);
        let Some(RealBook { book, group, store }) = self.real() else { return due };
        let answer = read(book);
        if answer != due && (answer.is_ok() || self.damage().is_none() && !store.may_have_stubs()) {
            store.complain(format!("group {group} has {what} {answer:?}, and not {due:?}"));
        }
        answer
    }
}

impl Book for NodeBook {
    fn wallets(&self) -> u32 {
        self.ask("so many wallets:", |it| it.wallets())
    }

    fn find(&self, wallet: WalletId) -> Option<Slot> {
        self.ask("the slot", |it| it.find(wallet))
    }

    fn account(&self, slot: Slot) -> Account {
        self.ask("the account", |it| it.account(slot))
    }

    fn find_all(&self, wallets: &[WalletId], found: &mut Vec<Option<(Slot, Account)>>) {
        *found = self.ask("the wallets", |book| {
            let mut found = vec![];
            book.find_all(wallets, &mut found);
            found
        });
    }

    fn opened_together(&self, slots: Range<Slot>, wallets: &mut Vec<(WalletId, i64)>) {
        match self.real() {
            Some(real) => real.book.opened_together(slots, wallets),
            None => self.model.opened_together(slots, wallets),
        }
    }

    fn are_new(&self, identities: &[Identity], are_new: &mut Vec<bool>) {
        let Some(RealBook { book, group, store }) = self.real() else {
            return self.model.are_new(identities, are_new);
        };
        book.are_new(identities, are_new);
        for (&identity, is_new) in identities.iter().zip(are_new) {
            let due = self.model.decision(identity);
            if *is_new && matches!(due, Ok(Some(_))) && self.model.quarantined().is_none() {
                store.complain(format!("group {group} takes {identity:?} for new"));
            }
            *is_new &= due.is_ok();
        }
    }

    fn prefetch(&self, slot: Slot) {
        self.real().inspect(|it| it.book.prefetch(slot));
    }

    fn prefetch_wallet(&self, wallet: WalletId, step: u8) -> Option<Slot> {
        // Its guess depends on a secret of the process's own, which a seed must not.
        self.real()?.book.prefetch_wallet(wallet, step);
        None
    }

    fn prefetch_decision(&self, identity: Identity) {
        self.real().inspect(|it| it.book.prefetch_decision(identity));
    }

    fn page_in(&self, read: Read) -> Option<PagingIn> {
        let Some(RealBook { book, store, .. }) = self.real() else {
            return self.model.page_in(read);
        };
        book.page_in(read).inspect(|_| store.count("store: reads paged in"))
    }

    fn open(&mut self, at: Timestamp, terms: Terms, wallets: &[WalletId]) {
        self.write(|it| it.open(at, terms, wallets));
    }

    fn post(&mut self, slot: Slot, position: Position, change: i64) -> Posted {
        let Account { wallet, balance, .. } = self.account(slot);
        self.write(|it| _ = it.post(slot, position, change));
        Posted { wallet, balance }
    }

    /// The store's may be higher than the model's.
    fn ceiling(&self, slot: Slot) -> Timestamp {
        let due = self.model.ceiling(slot);
        let Some(RealBook { book, group, store }) = self.real() else { return due };
        let ceiling = book.ceiling(slot);
        if ceiling.max(Timestamp::ZERO) < due {
            store.complain(format!("group {group} has the ceiling {ceiling}, and not {due}"));
        }
        ceiling
    }

    fn balance_at(&self, slot: Slot, at: Timestamp) -> Result<i64, Unreadable> {
        self.read("the balance", |it| it.balance_at(slot, at))
    }

    /// The two would stop at the same slot, since a seed has fewer wallets than suit one turn.
    fn add_up(
        &self,
        slots: Range<Slot>,
        at: Timestamp,
        totals: &mut Vec<Total>,
    ) -> Result<Slot, Unreadable> {
        let add_up = |book: &dyn Book| {
            let mut totals = totals.clone();
            Ok((book.add_up(slots.clone(), at, &mut totals)?, totals))
        };
        let end;
        (end, *totals) = self.read("the totals", add_up)?;
        Ok(end)
    }

    fn statement(
        &self,
        slot: Slot,
        after: Position,
        until: Timestamp,
        limit: usize,
    ) -> Result<Vec<StatementLine>, Unreadable> {
        self.read("the statement", |it| it.statement(slot, after, until, limit))
            .inspect(|it| TurnWork::count_rows(it.len()))
    }

    fn debited(&self, read: DebitsRead, budget: &Budget) -> Debited {
        let Some(RealBook { book, group, store }) = self.real() else {
            TurnWork::count_sum(Budget::SEEK);
            return self.model.debited(read, budget);
        };
        let (reads, due) = (store.reads(), self.model.sum_of_debits(read));
        let found = book.debited(read, budget);
        TurnWork::count_sum(BLOCK_COST * (store.reads() - reads));
        match found {
            Debited::Sum(sum) if Ok(sum) != due => {
                store.complain(format!("group {group} has the debits {sum}, and not {due:?}"))
            }
            Debited::Unreadable if self.damage().is_none() => {
                store.complain(format!("group {group} cannot sum its debits"))
            }
            Debited::Later(_) => store.count("store: sums of debits paged in"),
            Debited::Sum(_) | Debited::Unreadable => {}
        }
        found
    }

    /// The store may pass over the wallet's own, and so get further than the model.
    fn positions(
        &self,
        slot: Slot,
        after: Position,
        limit: usize,
    ) -> Result<Vec<Position>, Unreadable> {
        let Some(RealBook { book, group, store }) = self.real() else {
            return self
                .model
                .positions(slot, after, limit)
                .inspect(|it| TurnWork::count_rows(it.len()));
        };
        let (found, wallet) =
            (book.positions(slot, after, limit)?, self.model.account(slot).wallet);
        TurnWork::count_rows(found.len());
        let mut due = self.model.positions(slot, after, usize::MAX)?;
        due.retain(|it| found.get(limit - 1).is_none_or(|last| it <= last));
        due.retain(|it| it.identity.owner != wallet || found.contains(it));
        if found != due {
            store.complain(format!("group {group} has the positions {found:?}, and not {due:?}"));
        }
        Ok(found)
    }

    fn statement_before(
        &self,
        slot: Slot,
        between: (Position, Position),
        until: Timestamp,
        limit: usize,
    ) -> Result<Vec<StatementLine>, Unreadable> {
        self.read("a statement, newest first", |it| {
            it.statement_before(slot, between, until, limit)
        })
        .inspect(|it| TurnWork::count_rows(it.len()))
    }

    fn add_to_tally(&mut self, key: TallyKey, amount: i64, timestamp: Timestamp) {
        self.write(|it| it.add_to_tally(key, amount, timestamp));
    }

    fn is_index_intact(&self, slots: Range<Slot>) -> bool {
        self.ask("an intact index:", |it| it.is_index_intact(slots.clone()))
    }

    fn check_index_step(&self, slots: Range<Slot>) -> Option<bool> {
        // The two may have forgotten different reservations, and so need different numbers of steps.
        self.model.check_index_step(slots.clone()).map(|it| it && self.is_index_intact(slots))
    }

    fn extra_check_steps(&self) -> usize {
        self.model.extra_check_steps()
    }

    fn tallies(
        &self,
        range: &TallyRange,
        limit: usize,
    ) -> Result<Vec<(TallyKey, i64)>, Unreadable> {
        self.read("the tallies", |it| it.tallies(range, limit))
            .inspect(|it| TurnWork::count_rows(it.len()))
    }

    fn tally_sum(&self, range: &TallyRange) -> Result<i64, Unreadable> {
        self.read("the sum of tallies", |it| it.tally_sum(range))
    }

    fn held(&self, slot: Slot, at: Timestamp) -> i64 {
        self.ask("so much held:", |it| it.held(slot, at))
    }

    fn unspendable(&self, slot: Slot, at: Timestamp) -> i64 {
        self.ask("so much unspendable:", |it| it.unspendable(slot, at))
    }

    fn overreleased(&self, slots: Range<Slot>, from: Timestamp) -> Vec<(Slot, Timestamp)> {
        self.ask("reservations below zero:", |it| it.overreleased(slots.clone(), from))
    }

    fn count_holds_apart(&mut self, is_on: bool) {
        self.write(|it| it.count_holds_apart(is_on));
    }

    fn forget_expired(&mut self, closed: Timestamp, looks: usize) -> usize {
        if let Some(real) = self.real.as_mut().filter(|it| it.store.running().is_some()) {
            real.book.forget_expired(closed, looks);
        }
        self.model.forget_expired(closed, looks)
    }

    /// After a start, the store's is later than the model's.
    fn held_horizon(&self) -> Timestamp {
        let real = self.real().map_or(Timestamp::ZERO, |it| it.book.held_horizon());
        real.max(self.model.held_horizon())
    }

    fn amendments(&self, slot: Slot) -> Amendments {
        self.ask("the amendments", |it| it.amendments(slot))
    }

    fn decide_packed(&mut self, decision: &PackedDecision) {
        self.write(|it| it.decide_packed(decision));
    }

    fn decision(&self, identity: Identity) -> Result<Option<Decision>, Unreadable> {
        self.read("the decision", |it| it.decision(identity))
    }

    fn journal(
        &self,
        after: Position,
        until: Timestamp,
        limit: usize,
    ) -> Result<JournalPage, Unreadable> {
        self.read("the journal", |it| it.journal(after, until, limit))
            .inspect(|it| TurnWork::count_rows(it.decisions.len()))
    }

    fn footprint(&self) -> Footprint {
        self.model.footprint()
    }

    fn unsaved_bytes(&self) -> u64 {
        self.model.unsaved_bytes()
    }

    fn checkpoint(&mut self, state: Arc<[u8]>) {
        self.write(|it| it.checkpoint(state.clone()));
    }

    fn saved(&self) -> Option<Arc<[u8]>> {
        self.ask("the checkpoint", |it| it.saved())
    }

    fn saved_bytes(&self) -> u64 {
        self.real().map_or_else(|| self.model.saved_bytes(), |it| it.book.saved_bytes())
    }

    fn saved_history(&self) -> u64 {
        self.ask("the digest", |it| it.saved_history())
    }

    fn has_met_flipped_bit(&self) -> bool {
        self.ask("met a flipped bit:", |it| it.has_met_flipped_bit())
    }

    fn damage(&self) -> Option<Damage> {
        if let Some(RealBook { book, group, store }) = self.real() {
            book.damage().inspect(|&damage| store.found_damage(*group, &self.model, damage));
        }
        self.model.damage()
    }

    fn quarantine(&mut self, damage: Damage) {
        if let Some(RealBook { book, store, .. }) = self.real.as_deref_mut() {
            self.model.note_damage(damage);
            store.come_to_rare_step();
            store.change_through_log(None, |_| book.quarantine(damage));
        }
        self.model.quarantine(damage);
    }

    fn replica_with_the_archive(&self) -> Option<NodeId> {
        self.real()?.book.replica_with_the_archive()
    }

    fn sounder_replica(&self) -> Option<NodeId> {
        self.real()?.book.sounder_replica()
    }

    fn is_archive_kept_by(&self, nodes: &[NodeId]) -> bool {
        self.real().is_none_or(|it| it.book.is_archive_kept_by(nodes))
    }

    fn take_copied(&mut self) -> bool {
        let is_copied = self.model.take_copied();
        self.real.as_mut().map_or(is_copied, |it| it.book.take_copied())
    }
}

impl NodeDisk {
    /// The store may give fewer than are `due`, if it is not to wait.
    fn read_entries(
        &self,
        group: GroupId,
        due: Result<Vec<Entry>, Unreadable>,
        is_patient: bool,
        read: impl FnOnce(&meridian_store::Disk) -> Result<Vec<Entry>, Unreadable>,
    ) -> Result<Vec<Entry>, Unreadable> {
        let Some((store, running)) = self.running() else { return due };
        let (due, entries) = (due?, read(&running.disk.lock()));
        match &entries {
            Ok(entries) if *entries == due || !is_patient && due.starts_with(entries) => {}
            Ok(_) => store.complain(format!("group {group} has other entries than were written")),
            Err(Unreadable) => store.follow_books(),
        }
        entries
    }

    pub(super) fn paired(
        &self,
        group: GroupId,
        model: MemoryBook,
        book: Option<meridian_store::Book>,
    ) -> NodeBook {
        let real = book.zip(self.real.clone());
        NodeBook { model, real: real.map(|(book, store)| RealBook { book, group, store }.into()) }
    }
}

impl Disk for NodeDisk {
    type Book = NodeBook;

    fn entries(
        &self,
        group: GroupId,
        low: u64,
        high: u64,
        bytes_max: u64,
    ) -> Result<Vec<Entry>, Unreadable> {
        let due = self.model.entries(group, low, high, bytes_max);
        self.read_entries(group, due, true, |it| it.entries(group, low, high, bytes_max))
    }

    fn entries_at_hand(
        &self,
        group: GroupId,
        low: u64,
        high: u64,
        bytes_max: u64,
    ) -> Result<Vec<Entry>, Unreadable> {
        if self.real.is_none() {
            return self.model.entries_at_hand(group, low, high, bytes_max);
        }
        let due = self.model.entries(group, low, high, bytes_max);
        self.read_entries(group, due, false, |it| it.entries_at_hand(group, low, high, bytes_max))
    }

    fn reset(&mut self, group: GroupId) -> NodeBook {
        let Some(store) = &self.real else {
            let model = self.model.reset(group);
            return self.paired(group, model, None);
        };
        let model = MemoryBook::default();
        store.come_to_rare_step();
        let book =
            store.change_through_log(Some((group, &model)), |it| it.disk.lock().reset(group));
        self.model.swap_book(group, model.clone());
        store.follow_books();
        self.paired(group, model, book)
    }

    fn install(&mut self, group: GroupId, book: &mut NodeBook) {
        let NodeBook { model, real } = book;
        let Some(RealBook { book, store, .. }) = real.as_deref_mut() else {
            return self.model.install(group, model);
        };
        store.come_to_rare_step();
        store.change_through_log(Some((group, model)), |it| it.disk.lock().install(group, book));
        self.model.swap_book(group, model.clone());
        self.model.0.lock().copies.remove(&group);
        store.count("store: copies installed");
        store.follow_books();
    }

    fn room(&self) -> meridian_engine::Room {
        let real = self.running().map(|(_, it)| it.disk.lock().room());
        real.unwrap_or_default().max(self.model.room())
    }

    fn spare_bytes(&self) -> u64 {
        self.running().map_or(u64::MAX, |(_, it)| it.disk.lock().spare_bytes())
    }

    /// The model's, because it is there that a copy takes time.
    fn copy_progress(&self, group: GroupId) -> Option<CopyProgress> {
        self.model.copy_progress(group)
    }

    fn quarantined(&self, group: GroupId) -> Option<Damage> {
        match self.running() {
            Some((_, running)) => running.disk.lock().quarantined(group),
            None => self.model.quarantined(group),
        }
    }

    fn discard_quarantined(&mut self, group: GroupId) {
        if let Some(store) = self.real() {
            store.change_through_log(None, |it| it.disk.lock().discard_quarantined(group));
        }
        self.model.discard_quarantined(group);
    }

    fn preserve_quarantined(&mut self, group: GroupId) {
        self.model.preserve_quarantined(group);
        if let Some(store) = self.real() {
            store.come_to_rare_step();
            store.change_through_log(None, |it| it.disk.lock().preserve_quarantined(group));
            store.follow_books();
        }
    }
}
