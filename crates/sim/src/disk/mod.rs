//! A node's disk in memory: one log for all its lanes, and a book for each group.
//!
//! A batch is first queued, then written, and durable once it or a later one is synced. A crash
//! keeps what is durable and any prefix of the rest, and each book's last finished checkpoint.
//! Checkpoints are not ordered with the log, which is harsher than the real store.
//!
//! It runs alone, or as the model against which the shipped store is checked (`real/`).

mod book;
mod node;
mod paired;
mod real;
mod work;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use meridian_engine::probe::{self, LogEnd};
use meridian_engine::{
    Book, CopyProgress, Damage, Disk, Entry, EntryInfo, LogBatch, LogWrite, ReplicaState, Stored,
    Unreadable,
};
use meridian_model::GroupId;
use parking_lot::Mutex;

use crate::Corruption;
pub use book::{Contents, MemoryBook, position_of};
pub use node::{Image, NodeDisk, Offer};
pub use paired::NodeBook;
pub use real::{RealStore, Setup, StoreSafeguard};
pub use work::TurnWork;

#[derive(Clone, Default)]
struct GroupLog {
    state: Option<ReplicaState>,
    entries: VecDeque<Entry>,
}

#[derive(Clone, Default)]
struct Log(BTreeMap<GroupId, GroupLog>);

impl Log {
    fn write(&mut self, batch: &LogBatch) {
        for (group, write) in &batch.writes {
            let log = self.0.entry(*group).or_default();
            match write {
                LogWrite::Append(entries) => entries.iter().for_each(|entry| {
                    while log.entries.pop_back_if(|last| last.index >= entry.index).is_some() {}
                    let follows = log.entries.back().is_none_or(|it| it.index + 1 == entry.index);
                    assert!(follows, "entry {} leaves a gap in group {group}'s log", entry.index);
                    log.entries.push_back(entry.clone());
                }),
                LogWrite::State(state) => log.state = Some(state.clone()),
                LogWrite::Compact(index) => {
                    while log.entries.pop_front_if(|first| first.index < *index).is_some() {}
                }
                LogWrite::Clear => *log = GroupLog::default(),
            }
        }
    }
}

#[derive(Default)]
struct Platter {
    durable: Log,
    written: Log,
    /// The batches that are not durable yet. The first `unsynced` of them are written.
    at_risk: VecDeque<LogBatch>,
    unsynced: usize,
    /// How many batches were ever queued.
    queued: u64,
    books: BTreeMap<GroupId, MemoryBook>,
    /// Each group whose book was replaced, with the disk as it was before.
    replaced: Vec<(GroupId, MemoryDisk)>,
    /// What was wrong with books that have been replaced, and whose files are still kept.
    quarantined: BTreeMap<GroupId, Damage>,
    copies: BTreeMap<GroupId, CopyProgress>,
    tries: u64,
    room: meridian_engine::Room,
}

impl Platter {
    fn write_through(&mut self, serial: u64) {
        while self.queued - ((self.at_risk.len() - self.unsynced) as u64) < serial {
            let batch = &self.at_risk[self.unsynced];
            self.written.write(batch);
            self.unsynced += 1;
            if batch.sync {
                self.sync();
            }
        }
    }

    fn sync(&mut self) {
        self.at_risk.drain(..self.unsynced).for_each(|batch| self.durable.write(&batch));
        self.unsynced = 0;
    }
}

/// Clones are handles on one disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Platter>>);

impl MemoryDisk {
    /// Returns the number to pass to [`Self::write_through`].
    pub fn queue(&self, batch: LogBatch) -> u64 {
        let mut platter = self.0.lock();
        platter.at_risk.push_back(batch);
        platter.queued += 1;
        platter.queued
    }

    pub fn write_through(&self, serial: u64) {
        self.0.lock().write_through(serial);
    }

    /// The real store has reported the batches up to this one, and syncs all that it reports.
    fn acknowledge(&self, serial: u64) {
        let mut platter = self.0.lock();
        platter.write_through(serial);
        platter.sync();
    }

    pub fn set_room(&self, room: meridian_engine::Room) {
        self.0.lock().room = room;
    }

    pub fn batches_at_risk(&self) -> usize {
        self.0.lock().at_risk.len()
    }

    /// A separate disk, as a crash now would leave this one if it spared `lucky` of the batches at
    /// risk.
    pub fn image(&self, lucky: usize) -> Self {
        let platter = self.0.lock();
        let mut log = platter.durable.clone();
        platter.at_risk.iter().take(lucky).for_each(|batch| log.write(batch));
        let books = platter.books.iter().map(|(&group, book)| (group, book.at_checkpoint()));
        let (durable, books) = (log.clone(), books.collect());
        let quarantined = platter.quarantined.clone();
        let copies = platter.copies.clone();
        Self(Arc::new(Mutex::new(Platter {
            durable,
            written: log,
            books,
            quarantined,
            copies,
            ..Platter::default()
        })))
    }

    /// What a starting node finds. A book without a replica's state is dropped.
    pub fn open(&self) -> Vec<Stored<MemoryBook>> {
        let Platter { written, books, .. } = &mut *self.0.lock();
        books.retain(|group, _| written.0.get(group).is_some_and(|log| log.state.is_some()));
        let info =
            |it: &Entry| EntryInfo { index: it.index, term: it.term, bytes: it.data.len() as u32 };
        let stored = written.0.iter().filter_map(|(&group, log)| {
            Some(Stored {
                group,
                state: log.state.clone()?,
                entries: log.entries.iter().map(info).collect(),
                book: books.entry(group).or_default().clone(),
            })
        });
        stored.collect()
    }

    /// What a start makes of a disk whose log is damaged: it keeps the files, and has no replicas.
    pub fn with_log_in_quarantine(&self) -> Self {
        let platter = self.0.lock();
        let groups = platter.books.keys().chain(platter.quarantined.keys());
        let quarantined = groups.map(|&group| (group, Damage::Log)).collect();
        Self(Arc::new(Mutex::new(Platter { quarantined, ..Platter::default() })))
    }

    /// Whether the group's replica here is damaged, be that known or not.
    pub fn is_unsound(&self, group: GroupId) -> bool {
        self.book(group).is_some_and(|book| book.is_unsound())
    }

    pub fn book(&self, group: GroupId) -> Option<MemoryBook> {
        self.0.lock().books.get(&group).cloned()
    }

    pub fn stage(&self, group: GroupId, progress: CopyProgress) {
        self.0.lock().copies.insert(group, progress);
    }

    pub fn corrupt(&self, group: GroupId, what: Corruption) {
        let Platter { durable, written, books, .. } = &mut *self.0.lock();
        let Corruption::Log { from, to } = what else { return books[&group].corrupt(what) };
        for log in [durable, written].into_iter().filter_map(|log| log.0.get_mut(&group)) {
            for entry in &mut log.entries {
                if let Some(at) = entry.data.windows(from.len()).position(|it| it == from) {
                    let (before, after) = (&entry.data[..at], &entry.data[at + to.len()..]);
                    entry.data = [before, to, after].concat().into();
                }
            }
        }
    }

    /// The books whose checkpoints began since the last call.
    pub fn take_started_checkpoints(&self) -> Vec<MemoryBook> {
        self.0.lock().books.values().filter(|book| book.take_started()).cloned().collect()
    }

    /// The groups whose books were reset or installed since the last call, each with the disk as it
    /// was just before.
    pub fn take_replaced(&self) -> Vec<(GroupId, Self)> {
        std::mem::take(&mut self.0.lock().replaced)
    }

    /// As in the real store, this is a synced write behind every batch already handed over.
    fn replace_book(&self, group: GroupId, book: MemoryBook) {
        self.swap_book(group, book);
        let queued = self.0.lock().queued;
        self.acknowledge(queued);
    }

    fn swap_book(&self, group: GroupId, book: MemoryBook) {
        let before = self.image(usize::MAX);
        let platter = &mut *self.0.lock();
        let damage = platter.books.insert(group, book).and_then(|old| old.quarantined());
        platter.quarantined.extend(damage.map(|damage| (group, damage)));
        platter.replaced.push((group, before));
    }

    fn set_quarantined(&self, group: GroupId, damage: Option<Damage>) {
        let quarantined = &mut self.0.lock().quarantined;
        quarantined.remove(&group);
        quarantined.extend(damage.map(|damage| (group, damage)));
    }

    fn durable_entries(&self, group: GroupId) -> Vec<Entry> {
        self.0.lock().durable.0.get(&group).map_or(Vec::new(), |log| log.entries.clone().into())
    }

    /// What is durable of the replica's own state.
    pub fn state(&self, group: GroupId) -> Option<ReplicaState> {
        self.0.lock().durable.0.get(&group)?.state.clone()
    }

    /// The index of the last durable entry that is `wanted`.
    pub fn last_durable(&self, group: GroupId, wanted: impl Fn(LogEnd) -> bool) -> Option<u64> {
        let platter = self.0.lock();
        let entries = platter.durable.0.get(&group)?.entries.iter().rev();
        let mut ends = entries.map(|it| LogEnd { term: it.term, index: it.index });
        ends.find(|&it| wanted(it)).map(|it| it.index)
    }

    /// The last entry that the group's durable checkpoint reflects.
    pub fn checkpoint_end(&self, group: GroupId) -> Option<LogEnd> {
        probe::checkpoint_end(&self.book(group)?.saved()?)
    }
}

impl Disk for MemoryDisk {
    type Book = MemoryBook;

    fn entries(
        &self,
        group: GroupId,
        low: u64,
        high: u64,
        bytes_max: u64,
    ) -> Result<Vec<Entry>, Unreadable> {
        let platter = self.0.lock();
        platter.books[&group].read(Damage::Log)?;
        let held = &platter.written.0[&group].entries;
        let first = held.front().map_or(0, |entry| entry.index);
        let last = first + held.len() as u64;
        assert!(
            first <= low && low < high && high <= last,
            "group {group} asked its log for {low}..{high}, but it holds {first}..{last}"
        );
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            bytes += entry.data.len() as u64;
            entry.index == low || bytes <= bytes_max
        };
        let wanted = held.range((low - first) as usize..(high - first) as usize);
        Ok(wanted.take_while(fits).cloned().collect())
    }

    /// One try in four finds nothing.
    fn entries_at_hand(
        &self,
        group: GroupId,
        low: u64,
        high: u64,
        bytes_max: u64,
    ) -> Result<Vec<Entry>, Unreadable> {
        let entries = self.entries(group, low, high, bytes_max)?;
        let tries = &mut self.0.lock().tries;
        *tries += 1;
        Ok(if meridian_model::scatter(*tries).is_multiple_of(4) { vec![] } else { entries })
    }

    fn reset(&mut self, group: GroupId) -> MemoryBook {
        let book = MemoryBook::default();
        self.replace_book(group, book.clone());
        book
    }

    fn install(&mut self, group: GroupId, book: &mut MemoryBook) {
        self.replace_book(group, book.clone());
        self.0.lock().copies.remove(&group);
    }

    fn room(&self) -> meridian_engine::Room {
        self.0.lock().room
    }

    fn spare_bytes(&self) -> u64 {
        u64::MAX
    }

    fn copy_progress(&self, group: GroupId) -> Option<CopyProgress> {
        self.0.lock().copies.get(&group).copied()
    }

    fn quarantined(&self, group: GroupId) -> Option<Damage> {
        let platter = self.0.lock();
        let present = platter.books.get(&group).and_then(MemoryBook::quarantined);
        present.or(platter.quarantined.get(&group).copied())
    }

    fn discard_quarantined(&mut self, group: GroupId) {
        self.0.lock().quarantined.remove(&group);
    }

    fn preserve_quarantined(&mut self, group: GroupId) {
        self.discard_quarantined(group);
    }
}
