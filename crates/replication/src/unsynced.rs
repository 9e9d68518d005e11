//! What the lane has written and its disk has not yet confirmed.
//!
//! No commit waits for it while two other replicas are well. It only tells when the lead had better
//! leave, and bounds what the lane keeps in memory meanwhile.

use std::collections::VecDeque;

use meridian_model::GroupId;
use meridian_protocol::ports::{LogBatch, LogWrite};
use meridian_protocol::{Turn, timing};
use meridian_time::{Monotonic, Span};

use super::{Replication, StoreBacklog};
use crate::replica::cost;

#[derive(Default)]
pub struct Unsynced {
    /// The number of each batch, when it was written, and its bytes.
    batches: VecDeque<(u64, Monotonic, u64)>,
    bytes: u64,
    confirmed_at: Monotonic,
    /// How long the oldest of the writes had waited that were confirmed then.
    took: Span,
    /// The groups whose books have been swapped or put in quarantine, each with the batch that makes that durable.
    books: VecDeque<(u64, GroupId)>,
    /// When the oldest small read began, and since when it has been the oldest.
    first_read: Option<(Monotonic, Monotonic)>,
}

impl Unsynced {
    pub fn add(&mut self, batch: &LogBatch, now: Monotonic) {
        let bytes = batch.writes.iter().map(|(_, write)| match write {
            LogWrite::Append(entries) => entries.iter().map(|it| cost(it.data.len())).sum(),
            _ => cost(0),
        });
        let bytes = bytes.sum();
        self.batches.push_back((batch.number, now, bytes));
        self.bytes += bytes;
    }

    pub fn confirm(&mut self, number: u64, now: Monotonic) {
        if let Some(&(_, at, _)) = self.batches.front().filter(|it| it.0 <= number) {
            self.took = now - at;
        }
        while let Some((.., bytes)) = self.batches.pop_front_if(|it| it.0 <= number) {
            self.bytes -= bytes;
            self.confirmed_at = now;
        }
        while self.books.pop_front_if(|it| it.0 <= number).is_some() {}
    }
}

impl Replication {
    /// The age of the oldest write that is not yet durable, or how long the reads have been stuck.
    #[inline]
    pub fn disk_wait(&self, turn: &Turn) -> Span {
        let write = self.unsynced.batches.front().map(|&(_, at, _)| turn.now - at);
        let read = self.unsynced.first_read.map(|(_, since)| turn.now - since);
        write.max(read.filter(|&it| it > timing::DISK_STALLED)).unwrap_or(Span::ZERO)
    }

    /// At each tick: when the oldest small read `began`. A queue that is long but moves shows no fault.
    pub fn watch_reads(&mut self, turn: &Turn, began: Option<Monotonic>) {
        if began != self.unsynced.first_read.map(|it| it.0) {
            self.unsynced.first_read = began.map(|it| (it, turn.now));
        }
    }

    /// For a read of `group` that has waited for the disk `since` then. A page may take long on a good disk,
    /// so a lane that has nothing to write makes a write that changes nothing.
    pub fn probe_disk(&self, turn: &mut Turn, since: Monotonic, group: GroupId) {
        if turn.now - since > timing::TICK && self.unsynced.batches.is_empty() {
            turn.sync_for(group);
        }
    }

    /// A disk counts as slow until a write shows otherwise, so an idle lane makes one now and then.
    /// `group` is any that it has. With none it has nothing to write, or to be handed.
    pub fn retry_slow_disk(&mut self, turn: &mut Turn, group: Option<GroupId>) {
        let Unsynced { took, confirmed_at, ref batches, .. } = self.unsynced;
        let is_due = turn.now - confirmed_at > (took * 4).min(timing::SLOW_DISK_RETRY);
        if took > timing::DISK_SLOW && batches.is_empty() && is_due {
            match group {
                Some(group) => _ = turn.sync_for(group),
                None => self.unsynced.took = Span::ZERO,
            }
        }
    }

    /// The group's book has been erased, installed or put in quarantine. A crash could still undo that,
    /// so its peers are neither heard nor told anything until this turn's batch is durable.
    pub fn await_book(&mut self, turn: &mut Turn, group: GroupId) {
        let batch = turn.sync_for(group);
        self.unsynced.books.push_back((batch, group));
    }

    #[inline]
    pub fn awaits_book(&self, group: GroupId) -> bool {
        self.unsynced.books.iter().any(|it| it.1 == group)
    }

    /// Whether work for the disk might never end. One that is only slow is always
    /// stalled under load, but keeps finishing writes.
    pub fn may_disk_hang(&self, turn: &Turn) -> bool {
        self.is_disk_stalled(turn) && turn.now - self.unsynced.confirmed_at > timing::DISK_STALLED
    }

    /// Whether it is too slow for the lane to lead, or to read history for others.
    pub fn is_disk_stalled(&self, turn: &Turn) -> bool {
        self.disk_wait(turn) > timing::DISK_STALLED
    }

    /// Whether the lane must add nothing to its log that it can do without. Until the disk has
    /// stalled, the leaders' limits on unfinished work bound what can come. A slow disk that keeps up
    /// always holds the writes of two syncs, and if all are like that, to refuse those would stop every commit.
    pub fn is_log_full(&self, turn: &Turn) -> bool {
        let usual = (self.unsynced.took * 2).min(timing::LAG_MAX);
        self.disk_wait(turn) > timing::DISK_STALLED.max(usual)
            && self.unsynced.bytes > turn.config.limits.unsaved_bytes
    }

    /// Whether the disk is as slow as it has been, and not far slower than a group's `quorum`. That group's commits
    /// then wait about as long, so its leader's limits on unfinished work still bound what it writes.
    pub fn keeps_pace(&self, turn: &Turn, quorum: Span) -> bool {
        self.disk_wait(turn) <= (self.unsynced.took * 2).min(quorum * 4)
    }

    /// A lane gives leads only to a peer that has been fit for a while, and is itself unfit well before
    /// it wants to. So among disks that are slow alike nothing moves. To be idle does not make one fit.
    pub fn log_backlog(&self, turn: &Turn) -> StoreBacklog {
        match () {
            () if self.is_log_full(turn) => StoreBacklog::Stuck,
            () if self.is_disk_stalled(turn) => StoreBacklog::Overflowing,
            () if self.disk_wait(turn).max(self.unsynced.took) > timing::DISK_SLOW => {
                StoreBacklog::Behind
            }
            () => StoreBacklog::Current,
        }
    }
}
