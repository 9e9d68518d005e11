//! The node's one log: every group's entries and state, and every book's manifest.
//!
//! It is a series of files that one thread appends to (`writer.rs`), with an index in memory of
//! what they hold (`index.rs`). Whatever has been reported as written survives a power cut, and a
//! write is found whole or not at all (`record.rs`, `recover.rs`).
//!
//! Manifests are here, and not in files of their own, because the log is synced all the time
//! anyway, and because a book and its entries then go back in time together or not at all.

mod files;
mod index;
#[cfg(test)]
mod power_cuts;
mod record;
mod recover;
mod upkeep;
mod writer;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use meridian_engine::{Entry, LogBatch};
use meridian_model::GroupId;
use parking_lot::Mutex;

use crate::failure::Outcome;
use crate::stats::Counters;
use files::Files;
use index::Index;
pub use recover::Recovered;
use writer::Tail;
pub use writer::{Persisted, Writer};

const FILE_BYTES_MIN: u64 = 64 << 10;
const FILE_BYTES_MAX: u64 = 64 << 20;

pub struct LogFiles {
    folder: PathBuf,
    files: Files,
    /// Never held across I/O, except at start.
    index: Mutex<Index>,
    wanted_bytes: u64,
    /// A file is left once it has this much.
    file_bytes: u64,
    counters: Arc<Counters>,
}

impl LogFiles {
    fn new(folder: &Path, wanted_bytes: u64, counters: Arc<Counters>) -> Self {
        let file_bytes = (wanted_bytes / 8).clamp(FILE_BYTES_MIN, FILE_BYTES_MAX);
        let (files, index) = (Files::new(folder), Mutex::default());
        Self { folder: folder.into(), files, index, wanted_bytes, file_bytes, counters }
    }

    pub fn format(folder: &Path, founding: LogBatch) -> io::Result<()> {
        let mut tail = Tail::begin(Arc::new(Self::new(folder, 0, Arc::default())), 0, 0)?;
        tail.add(founding);
        tail.write()
    }

    fn entry(&self, group: GroupId, index: u64) -> io::Result<Entry> {
        let (file, place) = self.index.lock().locate(group, index)?;
        record::entry(group, index, &file.read(place)?).in_file(&file.path)
    }

    pub fn entries(
        &self,
        group: GroupId,
        low: u64,
        high: u64,
        bytes_max: u64,
    ) -> io::Result<Vec<Entry>> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in low..high {
            let entry = self.entry(group, index)?;
            bytes += entry.data.len() as u64;
            if bytes > bytes_max && index > low {
                break;
            }
            entries.push(entry);
        }
        Ok(entries)
    }
}
