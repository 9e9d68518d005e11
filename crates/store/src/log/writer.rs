//! The log's one writer. Whatever the lanes queued while the last sync ran becomes one write and
//! one sync, so the cost of a sync is shared more widely the busier the node is.
//!
//! Every write is synced, whether asked or not. Recovery checks the entries of the last write only,
//! so no earlier one may be torn, and purging deletes files on the word of the latest compaction.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use meridian_engine::{Entry, LogBatch, LogWrite};
use meridian_model::GroupId;
use parking_lot::Mutex;
use raft_engine::Command;
use rustc_hash::{FxHashMap, FxHashSet};

use super::segment::{self, CATALOG};
use super::{Entries, FIRST_KEY, FORMATTED_KEY, LogFiles, STATE_KEY, from_engine};
use crate::failure::Outcome;
use crate::stats::Counters;

/// A lane that is this far ahead of a stalled disk waits for it.
const QUEUED_JOBS_MAX: usize = 16_384;
/// Reading any entry reads the whole write that holds it, so a backlog is written in pieces.
const WRITE_BYTES_MAX: usize = 4 << 20;

/// Called with the number of a lane's newest written batch.
pub type Persisted = Arc<dyn Fn(u64) + Send + Sync>;

enum Job {
    Batch(LogBatch, Persisted),
    Manifest { group: GroupId, manifest: Vec<u8>, written: SyncSender<()> },
    Close,
}

/// The next write, and what must be known of the log to put it together.
#[derive(Default)]
pub(super) struct Staging {
    batch: raft_engine::LogBatch,
    pub indexes: FxHashMap<GroupId, Range<u64>>,
    /// The groups with a manifest, if only an empty one. Every replica has one, so that a lost
    /// manifest is not taken for an empty book.
    pub catalogued: FxHashSet<GroupId>,
}

impl Staging {
    fn put(&mut self, group: u64, key: &[u8], value: Vec<u8>) {
        self.batch.put(group, key.to_vec(), value).expect("our keys are not reserved ones");
    }

    pub fn mark_formatted(&mut self) {
        self.put(CATALOG, FORMATTED_KEY, Vec::new());
    }

    pub fn set_manifest(&mut self, group: GroupId, manifest: Vec<u8>) {
        self.catalogued.insert(group);
        self.put(CATALOG, &group.to_be_bytes(), manifest);
    }

    pub fn add(&mut self, batch: LogBatch) {
        for (group, write) in batch.writes {
            match write {
                LogWrite::Append(entries) => self.append(group, &entries),
                LogWrite::State(state) => {
                    if !self.catalogued.contains(&group) {
                        self.set_manifest(group, Vec::new());
                    }
                    let state = borsh::to_vec(&state).expect("a vector takes any write");
                    self.put(segment::head(group), STATE_KEY, state);
                }
                LogWrite::Compact(first) => self.compact(group, first),
                LogWrite::Clear => {
                    let held = self.indexes.remove(&group).unwrap_or_default();
                    segment::split(group, held).for_each(|(region, _)| self.drop_region(region));
                    self.drop_region(segment::head(group));
                }
            }
        }
    }

    pub fn drop_region(&mut self, region: u64) {
        self.batch.add_command(region, Command::Clean);
    }

    pub fn drop_below(&mut self, region: u64, index: u64) {
        self.batch.add_command(region, Command::Compact { index });
    }

    fn set_first(&mut self, group: GroupId, first: u64) {
        self.put(segment::head(group), FIRST_KEY, first.to_le_bytes().into());
    }

    fn compact(&mut self, group: GroupId, first: u64) {
        let held = self.indexes.get(&group).cloned().unwrap_or_default();
        if held.is_empty() || first <= held.start {
            return;
        }
        for (region, part) in segment::split(group, held.clone()) {
            if first < part.end {
                self.drop_below(region, first);
                break;
            }
            self.drop_region(region);
        }
        self.indexes.insert(group, first..held.end.max(first));
        self.set_first(group, first);
    }

    fn append(&mut self, group: GroupId, entries: &[Entry]) {
        let Some(first) = entries.first().map(|entry| entry.index) else { return };
        let end = first + entries.len() as u64;
        let mut held = self.indexes.get(&group).cloned().unwrap_or_default();
        if held.is_empty() {
            held = first..first;
            self.set_first(group, first);
        }
        let joins = (held.start..=held.end).contains(&first);
        assert!(joins, "group {group} appends at {first} to a log that holds {held:?}");
        // Within the first segment, raft-engine replaces the tail by itself.
        segment::split(group, first..held.end)
            .skip(1)
            .for_each(|(region, _)| self.drop_region(region));
        for (region, part) in segment::split(group, first..end) {
            let part = &entries[(part.start - first) as usize..(part.end - first) as usize];
            self.batch.add_entries::<Entries>(region, part).expect("a batch is under 2 GiB");
        }
        self.indexes.insert(group, held.start..end);
    }

    pub fn write(&mut self, log: &LogFiles, counters: &Counters) -> io::Result<()> {
        if self.batch.is_empty() {
            return Ok(());
        }
        let began = Instant::now();
        let bytes = log.engine.write(&mut self.batch, true).map_err(from_engine)?;
        counters.log_bytes_written.add(bytes as u64);
        counters.log_syncs.add(1);
        counters.log_sync_nanos.add(began.elapsed().as_nanos() as u64);
        Ok(())
    }
}

pub struct Writer {
    jobs: SyncSender<Job>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

impl Writer {
    pub(super) fn start(
        log: Arc<LogFiles>,
        staging: Staging,
        counters: Arc<Counters>,
    ) -> io::Result<Self> {
        let (jobs, queue) = sync_channel(QUEUED_JOBS_MAX);
        let thread = thread::Builder::new()
            .name("store-log".into())
            .spawn(move || write_until_closed(&log, staging, &queue, &counters))?;
        Ok(Self { jobs, thread: Mutex::new(Some(thread)) })
    }

    pub fn persist(&self, batch: LogBatch, persisted: Persisted) {
        self.jobs.send(Job::Batch(batch, persisted)).expect("the log's writer outlives its lanes");
    }

    /// Returns once the manifest is durable, and with it every batch queued before.
    pub fn set_manifest(&self, group: GroupId, manifest: Vec<u8>) {
        let (written, wait) = sync_channel(1);
        let sent = self.jobs.send(Job::Manifest { group, manifest, written });
        assert!(sent.is_ok() && wait.recv().is_ok(), "the log's writer outlives the books' jobs");
    }

    pub fn close(&self) {
        let _ = self.jobs.send(Job::Close);
        if let Some(thread) = self.thread.lock().take() {
            thread.join().expect("the log's writer panicked");
        }
    }
}

fn write_until_closed(
    log: &LogFiles,
    mut staging: Staging,
    queue: &Receiver<Job>,
    counters: &Counters,
) {
    let mut lanes: Vec<(Persisted, u64)> = Vec::new();
    let mut waiting = Vec::new();
    let mut open = true;
    while open && let Ok(first) = queue.recv() {
        for job in std::iter::once(first).chain(queue.try_iter()) {
            match job {
                Job::Batch(batch, persisted) => {
                    lanes.retain(|(lane, _)| !Arc::ptr_eq(lane, &persisted));
                    lanes.push((persisted, batch.number));
                    staging.add(batch);
                }
                Job::Manifest { group, manifest, written } => {
                    staging.set_manifest(group, manifest);
                    waiting.push(written);
                }
                Job::Close => open = false,
            }
            if staging.batch.approximate_size() >= WRITE_BYTES_MAX {
                break;
            }
        }
        staging.write(log, counters).or_stop(&log.folder);
        for (persisted, number) in lanes.drain(..) {
            persisted(number);
        }
        for written in waiting.drain(..) {
            let _ = written.send(());
        }
    }
}
