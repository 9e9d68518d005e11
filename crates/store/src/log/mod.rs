//! The node's one log, on raft-engine: every group's entries and state, and every book's manifest.
//!
//! Manifests are here, and not in files of their own, because the log is synced all the time
//! anyway, and because a book and its entries then go back in time together or not at all.
//!
//! raft-engine drops a torn tail of its newest file without complaint, and cannot tell that from
//! damage there. Either leaves the disk as it once was, and rule 4 makes an old disk harmless.

mod files;
mod recover;
mod segment;
mod writer;

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use meridian_engine::{Entry, LogBatch};
use meridian_model::GroupId;
use raft_engine::{Config, MessageExt, ReadableSize};

use crate::background::Closing;
use crate::failure::damaged;
use crate::folder::LOG;
use crate::stats::Counters;
use files::Files;
pub use recover::Recovered;
use writer::Staging;
pub use writer::{Persisted, Writer};

/// In the catalog, beside the manifests: without it the start of the log is missing.
const FORMATTED_KEY: &[u8] = b"formatted";
const STATE_KEY: &[u8] = b"state";
/// The index of a group's first entry: it shows when entries are missing.
const FIRST_KEY: &[u8] = b"first";

const FILE_BYTES_MAX: u64 = 64 << 20;
const UPKEEP_PERIOD: Duration = Duration::from_millis(200);
/// raft-engine copies a group's old entries forward after asking ten times for their compaction.
/// Purging this seldom gives a busy group the time to drop them by itself.
const UPKEEPS_PER_PURGE: u64 = 10;

struct Entries;

impl MessageExt for Entries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

fn from_engine(error: raft_engine::Error) -> io::Error {
    match error {
        raft_engine::Error::Io(error) => error,
        other => damaged(format_args!("the log: {other}")),
    }
}

fn configure(folder: &Path, live_bytes: u64) -> io::Result<Config> {
    let file_bytes = (live_bytes / 8).clamp(64 << 10, FILE_BYTES_MAX);
    let path = folder.join(LOG).into_os_string().into_string();
    Ok(Config {
        dir: path.map_err(|_| io::Error::other("the folder's path is not UTF-8"))?,
        batch_compression_threshold: ReadableSize(0),
        target_file_size: ReadableSize(file_bytes),
        // With this slack the oldest files hold nothing live, and go without being rewritten.
        purge_threshold: ReadableSize(file_bytes + live_bytes + live_bytes / 2),
        ..Default::default()
    })
}

/// The data folder has its own lock. raft-engine's stays held after it closes if another thread is
/// starting a child process just then, so every opening gets a new one.
fn forget_lock(folder: &Path) {
    let _ = std::fs::remove_file(folder.join(LOG).join("LOCK"));
}

pub struct LogFiles {
    folder: PathBuf,
    engine: raft_engine::Engine<Files>,
    files: Arc<Files>,
    file_bytes: u64,
}

impl LogFiles {
    fn open(folder: &Path, config: Config) -> io::Result<Self> {
        forget_lock(folder);
        let (files, file_bytes) = (Arc::new(Files::new(folder)), config.target_file_size.0);
        let engine = raft_engine::Engine::open_with_file_system(config, files.clone());
        Ok(Self { folder: folder.into(), engine: engine.map_err(from_engine)?, files, file_bytes })
    }

    pub fn format(folder: &Path, founding: LogBatch) -> io::Result<()> {
        let log = Self::open(folder, configure(folder, FILE_BYTES_MAX)?)?;
        let mut staging = Staging::default();
        staging.add(founding);
        staging.mark_formatted();
        staging.write(&log, &Counters::default())
    }

    pub fn entries(
        &self,
        group: GroupId,
        low: u64,
        high: u64,
        bytes_max: u64,
    ) -> io::Result<Vec<Entry>> {
        // raft-engine sums sizes in 32 bits.
        let (mut entries, mut room) = (Vec::new(), bytes_max.min(1 << 31) as usize);
        for (region, Range { start, end }) in segment::split(group, low..high) {
            let before = entries.len();
            let count = (self.engine)
                .fetch_entries_to::<Entries>(region, start, end, Some(room), &mut entries)
                .map_err(from_engine)?;
            if count == 0 {
                return Err(damaged(format_args!("the log lacks entry {start} of group {group}")));
            }
            let bytes: usize = entries[before..].iter().map(|entry| entry.data.len()).sum();
            if bytes > room {
                // raft-engine gives one entry even if it does not fit.
                entries.truncate(before.max(1));
            }
            if bytes > room || start + (count as u64) < end {
                break;
            }
            room -= bytes;
        }
        Ok(entries)
    }

    /// Keeps a spare file ready and purges old ones, until the store closes.
    pub fn keep_up(&self, counters: &Counters, closing: &Closing) -> io::Result<()> {
        for round in 1.. {
            closing.pause(UPKEEP_PERIOD)?;
            // A node that writes little never needs a second file.
            if counters.log_bytes_written.get() > self.file_bytes / 4 {
                self.files.prepare_spare(self.file_bytes, closing)?;
            }
            if round % UPKEEPS_PER_PURGE == 0 {
                self.engine.purge_expired_files().map_err(from_engine)?;
            }
        }
        Ok(())
    }
}
