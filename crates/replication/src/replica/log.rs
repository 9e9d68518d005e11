//! A replica's log as Raft sees it: every entry's term, the newest entries whole, and the rest on
//! disk. It runs ahead of the disk, and Raft is told separately what has been persisted.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;

use meridian_model::{Few, GroupId};
use meridian_protocol::ports::{EntryInfo, ReplicaState, Unreadable};
use meridian_protocol::wire::{LogEnd, Members};
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use super::allowance::{Allowance, PIECE_BYTES};
use super::chain::{UNCHAINED, are_intact, checksum_of};

/// What an entry costs besides its data, in the indexes here and in the store.
const ENTRY_OVERHEAD: u64 = 192;
/// Applied entries are kept this far back for a slow follower. Beyond it, they are read from disk.
const CACHE_BYTES: u64 = 4 << 20;

/// A follower this few entries behind counts as caught up.
pub const LAG_MAX: u64 = 64;

/// Reads persisted entries: group, low, high, most bytes, and whether only those at hand will do.
pub type EntryReader =
    Arc<dyn Fn(GroupId, u64, u64, u64, bool) -> Result<Vec<Entry>, Unreadable> + Send + Sync>;

/// What is known of an entry without its data.
struct Known {
    term: u64,
    cost: u64,
    /// None while it is only on the disk.
    checksum: Cell<Option<u64>>,
}

pub struct Log {
    group: GroupId,
    reader: EntryReader,
    initial: RaftState,
    /// The entry just before the first that is kept.
    start: LogEnd,
    start_checksum: Cell<Option<u64>>,
    /// Each entry from there on.
    entries: VecDeque<Known>,
    pub bytes: u64,
    /// Its last entries were dropped, and the disk may still have them: see `own_tail`.
    pub is_longer_on_disk: bool,
    /// A suffix of the log.
    cache: VecDeque<Entry>,
    cache_bytes: u64,
    pub allowance: Allowance,
    /// The followers that a majority needs, to which the allowance does not apply.
    pub needed: Few<u64>,
    /// Whether the book has a checkpoint that a peer could copy, and whether a peer needs one.
    pub has_checkpoint: bool,
    /// While its book is disputed. A copy of it would pass for a second opinion.
    pub withholds_checkpoint: bool,
    pub checkpoint_wanted: Cell<bool>,
    /// An entry could not be read. Raft panics at an error, so it was given a blank in its place.
    /// From then on nothing that Raft produces may be sent or applied.
    pub is_damaged: Cell<bool>,
}

pub fn cost(data_bytes: usize) -> u64 {
    data_bytes as u64 + ENTRY_OVERHEAD
}

impl Log {
    pub fn new(
        group: GroupId,
        reader: EntryReader,
        state: &ReplicaState,
        members: &Members,
        start: LogEnd,
        entries: &[EntryInfo],
    ) -> Self {
        let ReplicaState { term, vote, commit, .. } = *state;
        let ids = |replicas: &[meridian_protocol::wire::ReplicaId]| {
            replicas.iter().map(|id| id.0).collect::<Vec<_>>()
        };
        let conf_state = ConfState::from((ids(&members.voters), ids(&members.learners)));
        let known = |e: &EntryInfo| Known {
            term: e.term,
            cost: cost(e.bytes as usize),
            checksum: None.into(),
        };
        let entries: VecDeque<_> = entries.iter().map(known).collect();
        Self {
            group,
            reader,
            initial: RaftState::new(HardState { term, vote, commit }, conf_state),
            start,
            bytes: entries.iter().map(|entry| entry.cost).sum(),
            start_checksum: None.into(),
            entries,
            is_longer_on_disk: false,
            cache: VecDeque::new(),
            cache_bytes: 0,
            allowance: Allowance::default(),
            needed: Few::default(),
            has_checkpoint: false,
            withholds_checkpoint: false,
            checkpoint_wanted: Cell::new(false),
            is_damaged: Cell::new(false),
        }
    }

    fn last(&self) -> u64 {
        self.start.index + self.entries.len() as u64
    }

    fn checksum_cell(&self, index: u64) -> Option<&Cell<Option<u64>>> {
        match index.checked_sub(self.start.index)? {
            0 => Some(&self.start_checksum),
            after => self.entries.get(after as usize - 1).map(|it| &it.checksum),
        }
    }

    pub fn note_checksum(&self, index: u64, checksum: u64) {
        self.checksum_cell(index).inspect(|it| it.set(Some(checksum)));
    }

    /// It reads the disk once for an entry from before this start. `UNCHAINED` if the log lacks it.
    pub fn checksum(&self, index: u64) -> u64 {
        let Some(cell) = self.checksum_cell(index) else { return UNCHAINED };
        if cell.get().is_none() && !self.is_damaged.get() {
            let read = (self.reader)(self.group, index, index + 1, 0, false);
            self.is_damaged.set(read.is_err());
            cell.set(read.ok().and_then(|it| it.first().map(checksum_of)));
        }
        cell.get().unwrap_or(UNCHAINED)
    }

    /// The lowest index that needs no disk.
    pub fn first_cached(&self) -> u64 {
        self.last() + 1 - self.cache.len() as u64
    }

    /// Whether a follower that needs this entry next is on an allowance.
    pub fn is_far_back(&self, index: u64) -> bool {
        index < self.first_cached() || index + LAG_MAX <= self.last()
    }

    pub fn append(&mut self, entries: &[Entry]) {
        for entry in entries {
            assert!(
                self.start.index < entry.index && entry.index <= self.last() + 1,
                "a gap in the log"
            );
            self.truncate(entry.index);
            let bytes = cost(entry.data.len());
            let checksum = Some(checksum_of(entry)).into();
            self.entries.push_back(Known { term: entry.term, cost: bytes, checksum });
            self.cache.push_back(entry.clone());
            self.bytes += bytes;
            self.cache_bytes += bytes;
            self.allowance.earn(bytes);
        }
    }

    /// Raft takes no error. Nothing is sent or applied once the log is damaged.
    #[cold]
    fn stand_in_for_damaged(&self, index: u64) -> raft::Result<Entry> {
        self.is_damaged.set(true);
        Ok(Entry { index, term: raft::Storage::term(self, index)?, ..Entry::default() })
    }

    #[cfg(test)]
    pub fn last_cached_mut(&mut self) -> Option<&mut Entry> {
        self.cache.back_mut()
    }

    /// Drops the entries from `index` on.
    pub fn truncate(&mut self, index: u64) {
        while self.last() >= index {
            self.bytes -= self.entries.pop_back().expect("it is above the start").cost;
            self.cache_bytes -= self.cache.pop_back().map_or(0, |old| cost(old.data.len()));
        }
    }

    /// Forgets the data of entries that every follower has, or that are too far back. Those up to
    /// `spent` are applied and on disk.
    pub fn evict(&mut self, spent: u64, everywhere: u64) {
        while let Some(oldest) = self.cache.front()
            && oldest.index <= spent
            && (oldest.index <= everywhere || self.cache_bytes > CACHE_BYTES)
        {
            self.cache_bytes -= cost(oldest.data.len());
            self.cache.pop_front();
        }
    }

    /// Drops at least `bytes` of the oldest entries if it can, but none from `keep_from` on.
    /// Returns the index below which the disk may drop them. It keeps one more, for its term.
    pub fn compact(&mut self, bytes: u64, keep_from: u64) -> Option<u64> {
        let (before, target) = (self.start.index, self.bytes.saturating_sub(bytes));
        while self.bytes > target && self.start.index + 1 < keep_from {
            if self.cache.len() == self.entries.len() {
                self.cache_bytes -= self.cache.pop_front().map_or(0, |old| cost(old.data.len()));
            }
            let Known { term, cost, checksum } =
                self.entries.pop_front().expect("it has been applied");
            self.start = LogEnd { term, index: self.start.index + 1 };
            self.start_checksum = checksum;
            self.bytes -= cost;
        }
        (self.start.index > before).then_some(self.start.index)
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.start.index {
            return Err(StorageError::Compacted.into());
        }
        let (mut max, first_cached) = (max.into().unwrap_or(u64::MAX), self.first_cached());
        // Raft asks again with the next append, acknowledgement or heartbeat. So the lane never waits for the disk.
        let can_wait = self.is_far_back(low) && context.can_async();
        let is_paced = can_wait && context.receiver().is_none_or(|it| !self.needed.contains(&it));
        if is_paced {
            if !self.allowance.has_room() {
                return Err(StorageError::LogTemporarilyUnavailable.into());
            }
            max = PIECE_BYTES;
        }
        let (mut entries, mut bytes) = (vec![], 0);
        while let next = low + entries.len() as u64
            && next < high
            && (entries.is_empty() || bytes < max)
        {
            if next >= first_cached {
                let entry = &self.cache[(next - first_cached) as usize];
                let term = self.term(next - 1)?;
                let before = if term == entry.term { self.checksum(next - 1) } else { UNCHAINED };
                if !are_intact((term, before), std::slice::from_ref(entry)) {
                    entries.push(self.stand_in_for_damaged(next)?);
                    break;
                }
                entries.push(entry.clone());
            } else {
                let end = high.min(first_cached);
                let read = (self.reader)(self.group, next, end, max - bytes, can_wait);
                // A follower that took a wrong entry from us would be a second vote for it.
                let term = self.term(next - 1)?;
                let is_sound = |it: &Vec<Entry>| {
                    let is_to_be_sent = context.can_async() && !it.is_empty();
                    !is_to_be_sent || are_intact((term, self.checksum(next - 1)), it)
                };
                let Some(read) = read.ok().filter(is_sound) else {
                    entries.push(self.stand_in_for_damaged(next)?);
                    break;
                };
                match read.first() {
                    None if can_wait && next > low => break,
                    None if can_wait => return Err(StorageError::LogTemporarilyUnavailable.into()),
                    first => assert_eq!(first.map(|entry| entry.index), Some(next)),
                }
                read.iter().for_each(|it| self.note_checksum(it.index, checksum_of(it)));
                entries.extend(read);
            }
            bytes +=
                entries[(next - low) as usize..].iter().map(|e| cost(e.data.len())).sum::<u64>();
        }
        if is_paced {
            self.allowance.spend(bytes);
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.start.index) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.start.term),
            Some(after) => {
                let entry = self.entries.get(after as usize - 1);
                entry.map(|entry| entry.term).ok_or(StorageError::Unavailable.into())
            }
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.start.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    /// A book is too large for a message. So this is only an offer, which says how far the peer must
    /// get before the log can help it. The peer then copies the newest checkpoint by itself.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        if !self.has_checkpoint || self.withholds_checkpoint {
            self.checkpoint_wanted.set(true);
            return Err(StorageError::SnapshotTemporarilyUnavailable.into());
        }
        let mut offer = Snapshot::default();
        (offer.mut_metadata().index, offer.mut_metadata().term) =
            (self.start.index, self.start.term);
        Ok(offer)
    }
}
