//! A [`Book`] in memory. It panics when the engine breaks the trait's contract.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use meridian_engine::{
    Account, Amendments, Book, Budget, Damage, Debited, DebitsRead, Decision, JournalPage,
    PackedDecision, Paged, PagingIn, Posted, Read, Slot, TallyIndex, TallyKey, TallyRange,
    Unreadable, posting_digest, tally_digest,
};
use meridian_model::memory::Footprint;
use meridian_model::packing::Unpacker;
use meridian_model::{Identity, Position, StatementLine, Terms, Total, WalletId, scatter};
use meridian_time::{Span, Timestamp};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rustc_hash::FxHashMap;

use crate::Corruption;

/// Of a posting, a decision or a tally in the real store.
const ROW_BYTES: u64 = 64;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Contents {
    pub accounts: Vec<Account>,
    /// Indexed by slot.
    pub postings: Vec<BTreeMap<Position, i64>>,
    pub decisions: BTreeMap<Identity, Arc<Decision>>,
    /// Every decision's place in the feed.
    pub filed: BTreeSet<Position>,
    pub tallies: BTreeMap<TallyKey, i64>,
    slots: FxHashMap<WalletId, Slot>,
    /// Of each slot's postings, kept apart from its balance, which a fault may change.
    sums: Vec<i64>,
}

impl Contents {
    fn index(&self) -> TallyIndex {
        let mut index = TallyIndex::default();
        self.tallies.iter().for_each(|(&key, &amount)| index.restore(key, amount));
        index
    }
}

pub struct Checkpoint {
    contents: Contents,
    pub state: Arc<[u8]>,
}

#[derive(Default)]
struct Pages {
    live: Contents,
    index: TallyIndex,
    unsaved_bytes: u64,
    saving: Option<Arc<Checkpoint>>,
    /// Whether the world has been asked to finish `saving`.
    scheduled: bool,
    saved: Option<Arc<Checkpoint>>,
    reads: u64,
    tally_reads: u64,
    is_resident: bool,
    reads_hang: bool,
    /// Damage that nobody has met yet, and in how many ticks the scrubber will.
    rot: Option<(Damage, u32)>,
    /// A failed read leaves it to the scrubber to report the damage.
    is_slow_to_report: bool,
    /// A file of the real store has rotted, and that is for the store to find.
    has_rotten_file: bool,
    damage: Option<Damage>,
    /// The durable mark of [`Book::quarantine`].
    quarantined: Option<Damage>,
    is_copied: bool,
    /// See [`Corruption::Copies`].
    error_in_copies: Option<Corruption>,
    /// What would fail its parity in the real store.
    flipped_wallets: Vec<Slot>,
    flipped_outcomes: Vec<Identity>,
    has_met_flipped_bit: bool,
}

/// Clones are handles on one book: the engine writes through its own, and the world looks on.
#[derive(Clone, Default)]
pub struct MemoryBook(Arc<Mutex<Pages>>);

impl MemoryBook {
    /// A separate book, as a restart or another node would find this one.
    pub fn at_checkpoint(&self) -> Self {
        let (saved, rot, has_rotten_file, quarantined) = {
            let pages = self.0.lock();
            (pages.saved.clone(), pages.rot, pages.has_rotten_file, pages.quarantined)
        };
        let live: Contents = saved.as_ref().map(|it| it.contents.clone()).unwrap_or_default();
        Self(Arc::new(Mutex::new(Pages {
            index: live.index(),
            live,
            saved,
            rot,
            has_rotten_file,
            damage: quarantined,
            quarantined,
            ..Pages::default()
        })))
    }

    /// The same if the checkpoint under way were finished.
    pub(super) fn at_next_checkpoint(&self) -> Option<Self> {
        let (saved, rot) = {
            let pages = self.0.lock();
            (pages.saving.clone()?, pages.rot)
        };
        let pages = Pages {
            index: saved.contents.index(),
            live: saved.contents.clone(),
            saved: Some(saved),
            rot,
            ..Pages::default()
        };
        Some(Self(Arc::new(Mutex::new(pages))))
    }

    /// As another node would find this one.
    pub fn copy(&self) -> Self {
        let copy = self.at_checkpoint();
        copy.set_rotten(false);
        self.0.lock().error_in_copies.inspect(|&error| copy.corrupt(error));
        copy
    }

    pub fn corrupt(&self, what: Corruption) {
        match what {
            Corruption::Balance { wallet, by } => {
                self.corrupt(Corruption::Miscount { wallet, by });
                let slot = self.find(wallet);
                self.0.lock().flipped_wallets.extend(slot);
            }
            Corruption::Miscount { wallet, by } => {
                let slot = self.find(wallet).expect("the book has the wallet");
                self.contents().accounts[slot as usize].balance += by;
            }
            Corruption::Copies { wallet, by } => {
                self.0.lock().error_in_copies = Some(Corruption::Miscount { wallet, by });
            }
            Corruption::Outcome(identity) => {
                self.contents().decisions.remove(&identity);
                self.0.lock().flipped_outcomes.push(identity);
            }
            Corruption::Log { .. } => unreachable!("the log is the disk's"),
        }
    }

    pub fn contents(&self) -> MappedMutexGuard<'_, Contents> {
        MutexGuard::map(self.0.lock(), |pages| &mut pages.live)
    }

    pub fn rot(&self, damage: Damage, ticks: u32) {
        self.0.lock().rot = Some((damage, ticks));
    }

    pub fn report_damage_late(&self) {
        self.0.lock().is_slow_to_report = true;
    }

    /// Whether it is damaged, be that known or not.
    pub fn is_unsound(&self) -> bool {
        let pages = self.0.lock();
        pages.rot.is_some() || pages.has_rotten_file || pages.damage.is_some()
    }

    /// Whether a rotten file can be copied is the real store's business.
    pub(super) fn can_be_copied(&self) -> bool {
        self.read(Damage::Book).is_ok() && {
            let pages = self.0.lock();
            pages.rot.is_none() && pages.damage.is_none()
        }
    }

    pub(super) fn set_rotten(&self, has_rotten_file: bool) {
        self.0.lock().has_rotten_file = has_rotten_file;
    }

    /// Returns whether it is the first.
    pub(super) fn note_damage(&self, damage: Damage) -> bool {
        let known = &mut self.0.lock().damage;
        let is_first = known.is_none();
        known.get_or_insert(damage);
        is_first
    }

    /// What the real store finds at a start, it puts in quarantine there and then.
    pub(super) fn start_with(&self, damage: Option<Damage>) {
        let mut pages = self.0.lock();
        (pages.damage, pages.quarantined) = (damage, damage);
    }

    /// [`Book::saved`], without bringing the scrubber nearer.
    pub fn saved_state(&self) -> Option<Arc<[u8]>> {
        self.0.lock().saved.as_ref().map(|checkpoint| checkpoint.state.clone())
    }

    /// Every read of a part that has rotted fails.
    pub fn read(&self, part: Damage) -> Result<(), Unreadable> {
        let mut pages = self.0.lock();
        if pages.rot.is_some_and(|it| it.0 == part) {
            if !pages.is_slow_to_report {
                pages.damage.get_or_insert(part);
            }
            return Err(Unreadable);
        }
        Ok(())
    }

    pub fn quarantined(&self) -> Option<Damage> {
        self.0.lock().quarantined
    }

    fn read_history(&self) -> Result<(), Unreadable> {
        assert_eq!(self.quarantined(), None, "a book in quarantine is read");
        self.read(Damage::Book)
    }

    pub(super) fn sum_of_debits(&self, read: DebitsRead) -> Result<i128, Unreadable> {
        self.read_history()?;
        let contents = self.contents();
        let postings = contents.postings[read.slot as usize].range(..=Position::end_of(read.until));
        let within = postings.rev().take_while(|it| it.0.timestamp > read.after);
        Ok(within.map(|(_, &change)| -i128::from(change.min(0))).sum())
    }

    /// What a copy has to bring.
    pub fn bytes(&self) -> u64 {
        let contents = self.contents();
        (contents.accounts.len() + contents.decisions.len()) as u64
    }

    /// No read will wait for the disk.
    pub fn keep_resident(&self) {
        self.0.lock().is_resident = true;
    }

    pub fn hang_reads(&self) {
        self.0.lock().reads_hang = true;
    }

    pub fn tally_reads(&self) -> u64 {
        self.0.lock().tally_reads
    }

    pub fn note_copied(&self) {
        self.0.lock().is_copied = true;
    }

    /// True once for each checkpoint that the engine starts.
    pub fn take_started(&self) -> bool {
        let mut pages = self.0.lock();
        pages.saving.is_some() && !std::mem::replace(&mut pages.scheduled, true)
    }

    /// Finishes the checkpoint under way if it has this very state.
    pub(super) fn finish_checkpoint_if(&self, state: Option<&Arc<[u8]>>) {
        let saving = self.0.lock().saving.clone();
        if saving.zip(state).is_some_and(|(saving, state)| Arc::ptr_eq(&saving.state, state)) {
            self.finish_checkpoint();
        }
    }

    pub fn finish_checkpoint(&self) {
        let mut pages = self.0.lock();
        if pages.quarantined.is_none() {
            pages.saved = pages.saving.take();
        }
        pages.scheduled = false;
    }
}

impl Book for MemoryBook {
    fn wallets(&self) -> u32 {
        self.contents().accounts.len() as u32
    }

    fn find(&self, wallet: WalletId) -> Option<Slot> {
        self.contents().slots.get(&wallet).copied()
    }

    fn account(&self, slot: Slot) -> Account {
        let pages = &mut *self.0.lock();
        pages.has_met_flipped_bit |= pages.flipped_wallets.contains(&slot);
        pages.live.accounts[slot as usize]
    }

    /// Once the book has a checkpoint, one read in eight is on disk, and takes up to eight turns.
    fn page_in(&self, _: Read) -> Option<PagingIn> {
        let mut pages = self.0.lock();
        pages.reads += 1;
        let mut turns = if pages.reads_hang { u64::MAX } else { scatter(pages.reads) % 64 };
        let is_on_disk = pages.reads_hang || !pages.is_resident && turns < 8;
        (pages.saved.is_some() && is_on_disk).then(|| -> PagingIn {
            Box::new(move || {
                let left = turns.checked_sub(1).map(|left| turns = left);
                left.map_or(Paged::Done, |()| Paged::Reading)
            })
        })
    }

    fn open(&mut self, opened_at: Timestamp, terms: Terms, wallets: &[WalletId]) {
        for &wallet in wallets {
            assert_eq!(self.find(wallet), None, "wallet {wallet} was opened twice");
            let live = &mut self.0.lock().live;
            live.slots.insert(wallet, live.accounts.len() as Slot);
            live.sums.push(0);
            live.accounts.push(Account {
                wallet,
                terms,
                opened_at,
                balance: terms.opening_balance,
            });
            live.postings.push(BTreeMap::new());
        }
    }

    fn post(&mut self, slot: Slot, position: Position, change: i64) -> Posted {
        let Pages { live, unsaved_bytes, .. } = &mut *self.0.lock();
        *unsaved_bytes += ROW_BYTES;
        let earlier = live.postings[slot as usize].insert(position, change);
        assert_eq!(earlier, None, "{position:?} was posted twice");
        live.sums[slot as usize] = live.sums[slot as usize].wrapping_add(change);
        let Account { wallet, balance, .. } = &mut live.accounts[slot as usize];
        let before = Posted { wallet: *wallet, balance: *balance };
        *balance = balance.checked_add(change).expect("a posting overflows no balance");
        before
    }

    fn ceiling(&self, slot: Slot) -> Timestamp {
        let contents = self.contents();
        contents.postings[slot as usize]
            .keys()
            .next_back()
            .map_or(Timestamp::ZERO, |it| it.timestamp)
    }

    fn balance_at(&self, slot: Slot, at: Timestamp) -> Result<i64, Unreadable> {
        self.read_history()?;
        let opening = self.account(slot).terms.opening_balance;
        let contents = self.contents();
        let later =
            contents.postings[slot as usize].iter().rev().take_while(|it| it.0.timestamp > at);
        let present = opening.wrapping_add(contents.sums[slot as usize]);
        Ok(later.fold(present, |balance, (_, change)| balance.wrapping_sub(*change)))
    }

    fn add_up(
        &self,
        slots: Range<Slot>,
        at: Timestamp,
        totals: &mut Vec<Total>,
    ) -> Result<Slot, Unreadable> {
        for slot in slots.clone() {
            let account = self.account(slot);
            if account.opened_at > at {
                return Ok(slot);
            }
            Total::of(account.terms, [(account.wallet, self.balance_at(slot, at)?)]).add_to(totals);
        }
        Ok(slots.end)
    }

    fn statement(
        &self,
        slot: Slot,
        after: Position,
        until: Timestamp,
        limit: usize,
    ) -> Result<Vec<StatementLine>, Unreadable> {
        self.read_history()?;
        let mut balance = self.account(slot).terms.opening_balance;
        let contents = self.contents();
        let postings = contents.postings[slot as usize].range(..=Position::end_of(until));
        let lines = postings.map(|(&position, &change)| {
            balance = balance.wrapping_add(change);
            StatementLine { position, change, balance_after: balance }
        });
        Ok(lines.filter(|line| line.position > after).take(limit).collect())
    }

    fn debited(&self, read: DebitsRead, budget: &Budget) -> Debited {
        budget.spend(Budget::SEEK);
        if !read.is_paged_in
            && let Some(paging) = self.page_in(Read::Balances(&[], read.after))
        {
            return Debited::Later(paging);
        }
        self.sum_of_debits(read).map_or(Debited::Unreadable, Debited::Sum)
    }

    fn add_to_tally(&mut self, key: TallyKey, amount: i64, timestamp: Timestamp) {
        assert_ne!(amount, 0, "nothing is added to {key:?}");
        let pages = &mut *self.0.lock();
        let sum = pages.live.tallies.entry(key).or_default();
        *sum = sum.wrapping_add(amount);
        pages.index.add(key, amount, timestamp);
        pages.unsaved_bytes += ROW_BYTES;
    }

    fn is_index_intact(&self, slots: Range<Slot>) -> bool {
        self.0.lock().index.is_intact(slots)
    }

    fn check_index_step(&self, slots: Range<Slot>) -> Option<bool> {
        self.0.lock().index.check_step(slots)
    }

    fn extra_check_steps(&self) -> usize {
        self.0.lock().index.extra_check_steps()
    }

    fn tallies(
        &self,
        range: &TallyRange,
        limit: usize,
    ) -> Result<Vec<(TallyKey, i64)>, Unreadable> {
        self.read_history()?;
        self.0.lock().tally_reads += 1;
        let contents = self.contents();
        Ok(contents
            .tallies
            .range(range.keys.clone())
            .take(limit)
            .map(|it| (*it.0, *it.1))
            .collect())
    }

    fn tally_sum(&self, range: &TallyRange) -> Result<i64, Unreadable> {
        Ok(self.tallies(range, usize::MAX)?.iter().map(|it| it.1).fold(0, i64::wrapping_add))
    }

    fn held(&self, slot: Slot, at: Timestamp) -> i64 {
        assert!(at >= self.held_horizon(), "what was held at {at} may have been forgotten");
        self.0.lock().index.held(slot, at)
    }

    fn unspendable(&self, slot: Slot, at: Timestamp) -> i64 {
        assert!(at >= self.held_horizon(), "what was held at {at} may have been forgotten");
        self.0.lock().index.unspendable(slot, at)
    }

    fn overreleased(&self, slots: Range<Slot>, from: Timestamp) -> Vec<(Slot, Timestamp)> {
        self.0.lock().index.overreleased(slots, from)
    }

    fn count_holds_apart(&mut self, is_on: bool) {
        let Pages { live, index, .. } = &mut *self.0.lock();
        let horizon = index.horizon();
        if !is_on {
            index.apart = None;
        } else if index.apart.is_none() {
            let sums = index.apart.insert(Default::default());
            live.tallies.iter().for_each(|(&key, &amount)| sums.add(key, amount, horizon));
        }
    }

    fn forget_expired(&mut self, closed: Timestamp, looks: usize) -> usize {
        self.0.lock().index.forget_expired(closed, looks)
    }

    fn held_horizon(&self) -> Timestamp {
        self.0.lock().index.horizon()
    }

    fn amendments(&self, slot: Slot) -> Amendments {
        self.0.lock().index.amendments(slot)
    }

    fn statement_before(
        &self,
        slot: Slot,
        (after, before): (Position, Position),
        until: Timestamp,
        limit: usize,
    ) -> Result<Vec<StatementLine>, Unreadable> {
        let all = self.statement(slot, after, until, usize::MAX)?;
        Ok(all.into_iter().rev().filter(|line| line.position < before).take(limit).collect())
    }

    fn decide_packed(&mut self, packed: &PackedDecision) {
        let PackedDecision { position, attempt, content, .. } = *packed;
        let transfer = Unpacker(content).transfer(position.identity).expect("it is well formed");
        let decision = Decision { transfer, outcome: packed.outcome(), attempt };
        self.contents().filed.insert(position);
        self.0.lock().unsaved_bytes += ROW_BYTES + content.len() as u64;
        let decisions = &mut self.0.lock().live.decisions;
        let earlier = decisions.insert(decision.transfer.identity, Arc::new(decision.clone()));
        assert_eq!(earlier, None, "decided again, as {decision:?}");
    }

    fn decision(&self, identity: Identity) -> Result<Option<Decision>, Unreadable> {
        self.read_history()?;
        let pages = &mut *self.0.lock();
        if pages.flipped_outcomes.contains(&identity) {
            pages.has_met_flipped_bit = true;
            return Err(Unreadable);
        }
        Ok(pages.live.decisions.get(&identity).map(|decision| (**decision).clone()))
    }

    fn journal(
        &self,
        after: Position,
        until: Timestamp,
        limit: usize,
    ) -> Result<JournalPage, Unreadable> {
        self.read_history()?;
        let contents = self.contents();
        let filed = contents.filed.range(after..).skip_while(|it| **it == after);
        let decision =
            |&at: &Position| Some((at, (**contents.decisions.get(&at.identity)?).clone()));
        let found = filed.take_while(|it| it.timestamp <= until).filter_map(decision);
        Ok(JournalPage::of(found.take(limit).collect(), limit))
    }

    fn footprint(&self) -> Footprint {
        let pages = self.0.lock();
        let wallets = pages.live.accounts.len() as u64;
        Footprint { wallets, openings: 0, index_bytes: pages.index.bytes() }
    }

    fn unsaved_bytes(&self) -> u64 {
        self.0.lock().unsaved_bytes
    }

    fn checkpoint(&mut self, state: Arc<[u8]>) {
        let mut pages = self.0.lock();
        pages.unsaved_bytes = 0;
        assert_eq!(pages.quarantined, None, "a book in quarantine is saved");
        assert!(pages.saving.is_none(), "a checkpoint was started before the last was saved");
        pages.saving = Some(Arc::new(Checkpoint { contents: pages.live.clone(), state }));
    }

    fn take_copied(&mut self) -> bool {
        std::mem::take(&mut self.0.lock().is_copied)
    }

    fn saved(&self) -> Option<Arc<[u8]>> {
        let pages = &mut *self.0.lock();
        match &mut pages.rot {
            Some((damage, 0)) => _ = pages.damage.get_or_insert(*damage),
            Some((_, ticks)) => *ticks -= 1,
            None => {}
        }
        pages.saved.as_ref().map(|checkpoint| checkpoint.state.clone())
    }

    fn has_met_flipped_bit(&self) -> bool {
        self.0.lock().has_met_flipped_bit
    }

    fn damage(&self) -> Option<Damage> {
        self.0.lock().damage
    }

    fn quarantine(&mut self, damage: Damage) {
        let mut pages = self.0.lock();
        (pages.damage, pages.quarantined) = (Some(damage), Some(damage));
    }

    fn saved_bytes(&self) -> u64 {
        self.bytes()
    }

    fn saved_history(&self) -> u64 {
        let Some(saved) = self.0.lock().saved.clone() else { return 0 };
        let Contents { postings, decisions, filed, tallies, .. } = &saved.contents;
        let postings = (0..).zip(postings).flat_map(|(slot, postings)| {
            postings.iter().map(move |(&at, &change)| posting_digest(slot, at, change))
        });
        let mut content = vec![];
        let decisions = filed.iter().filter_map(|at| {
            let packed = decisions.get(&at.identity)?.pack(&mut content);
            Some(packed.filed_above(at.timestamp - Span::NANOSECOND).digest())
        });
        let tallies = tallies.iter().map(|(&key, &amount)| tally_digest(key, amount));
        postings.chain(decisions).chain(tallies).fold(0, u64::wrapping_add)
    }
}

pub fn position_of(decision: &Decision) -> Position {
    Position { timestamp: decision.outcome.timestamp, identity: decision.transfer.identity }
}
