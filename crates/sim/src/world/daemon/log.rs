//! A node's one log. What the lanes hand over during a sync shares the next.
//!
//! Saving the books is only a cost here, which the node pays in the background for each byte logged.

use meridian_engine::{LogBatch, LogWrite};
use meridian_model::NodeId;
use meridian_time::Span;

use super::hardware::for_bytes;
use super::{Inside, Thread};
use crate::World;
use crate::world::Event;

/// What one job of the saving thread covers.
const BYTES_PER_SAVE: usize = 64 << 10;

pub struct Write {
    lane: u16,
    number: u64,
    pub serial: u64,
    sync: bool,
    bytes: usize,
}

#[derive(Default)]
pub struct Log {
    waiting: Vec<Write>,
    is_syncing: bool,
    /// The lanes hear of these once the thread has a core again.
    synced: Vec<Write>,
    unsaved_bytes: usize,
}

impl Write {
    pub fn of(lane: u16, batch: &LogBatch) -> Self {
        let bytes = entry_sizes(batch).sum();
        Self { lane, number: batch.number, serial: 0, sync: batch.sync, bytes }
    }
}

pub fn entry_sizes(batch: &LogBatch) -> impl Iterator<Item = usize> {
    let entries = batch.writes.iter().flat_map(|(_, write)| match write {
        LogWrite::Append(entries) => &entries[..],
        _ => &[],
    });
    entries.map(|entry| entry.data.len())
}

impl Log {
    pub fn has_work(&self) -> bool {
        !self.synced.is_empty() || !self.waiting.is_empty() && !self.is_syncing
    }

    pub fn has_much_to_save(&self) -> bool {
        self.unsaved_bytes >= BYTES_PER_SAVE
    }
}

impl World {
    pub(in crate::world) fn hand_to_log(&mut self, node: NodeId, write: Write) {
        self.daemon(node).log.waiting.push(write);
    }

    /// How long the thread sleeps before it writes, so that other nodes' entries share the sync.
    pub(super) fn log_patience(&mut self, node: NodeId) -> Span {
        if self.daemon(node).log.synced.is_empty() {
            self.daemon(node).crew.sync_wait
        } else {
            Span::ZERO
        }
    }

    pub(super) fn run_log(&mut self, node: NodeId, waking: Span) -> Span {
        let (costs, log) = (self.costs_on(node), &mut self.daemon(node).log);
        if !log.synced.is_empty() {
            for Write { lane, number, serial, .. } in std::mem::take(&mut log.synced) {
                self.schedule_for(node, self.now + waking, Event::Written { lane, number, serial });
            }
            return waking;
        }
        let writes = std::mem::take(&mut log.waiting);
        let bytes = writes.iter().map(|write| write.bytes).sum();
        (log.is_syncing, log.unsaved_bytes) = (true, log.unsaved_bytes + bytes);
        if log.has_much_to_save() {
            self.wake(Thread::Saver(node));
        }
        let took = waking + costs.sync;
        let mut done = self.disk_free(node) + took;
        if writes.iter().any(|write| write.sync) {
            self.count("log syncs");
            done += self.shape.sync_delay + self.dice.up_to(self.shape.sync_delay);
            done += for_bytes(costs.kib_synced, bytes);
        }
        self.happen_in(node, done, Inside::Synced(writes));
        took
    }

    pub(super) fn end_sync(&mut self, node: NodeId, writes: Vec<Write>) {
        let log = &mut self.daemon(node).log;
        (log.is_syncing, log.synced) = (false, writes);
        self.wake(Thread::Log(node));
    }

    pub(super) fn run_saver(&mut self, node: NodeId, waking: Span) -> Span {
        self.daemon(node).log.unsaved_bytes -= BYTES_PER_SAVE;
        waking + for_bytes(self.costs_on(node).kib_saved, BYTES_PER_SAVE)
    }
}
