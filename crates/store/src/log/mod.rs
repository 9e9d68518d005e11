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
mod read;
mod record;
mod recover;
mod scrub;
mod upkeep;
mod writer;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_engine::{LogBatch, LogWrite};
use meridian_model::GroupId;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use crate::cache::PAGE_BYTES;
use crate::host::Host;
use crate::stats::Counters;
use files::{FileNumber, Files};
use index::Index;
pub use recover::Recovered;
use writer::Tail;
pub use writer::{Persisted, Writer};

const FILE_BYTES_MAX: u64 = 64 << 20;
/// The files grow beyond this only as far as the groups hold entries. A short log needs few zeros and is soon read
/// at a start, and a disk with a write cache takes the same blocks again more quickly than new ones.
const USUAL_BYTES_MAX: u64 = 512 << 20;

#[derive(Clone, Copy, Default)]
pub struct LogSize {
    /// The most that the groups keep between them.
    pub wanted_bytes: u64,
    pub file_bytes_min: u64,
}

/// The end of one frame. No other log reaches it, unless that is a copy made since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogPosition {
    /// Drawn for one use of one file.
    secret: u64,
    bytes: u32,
}

pub struct LogFiles {
    host: Arc<dyn Host>,
    folder: PathBuf,
    files: Files,
    /// Never held across I/O, except at start.
    index: Mutex<Index>,
    /// Where each file ended that this start found, and where the last synced frame does.
    found: Mutex<Vec<LogPosition>>,
    synced: Mutex<LogPosition>,
    /// What the node's mark names. The next start must find that file.
    marked: Mutex<Option<LogPosition>>,
    fetching: Mutex<FxHashSet<GroupId>>,
    /// The files below this one are to go at once, because damage was met in the last of them.
    condemned_below: AtomicU32,
    /// How far the upkeep has dropped the log from the page cache.
    forgotten: Mutex<Option<(FileNumber, u32)>>,
    /// The writes to the newest file, if it began empty.
    growing_writes: AtomicU32,
    usual_bytes: u64,
    /// A file is left once it has this much.
    file_bytes: u64,
    counters: Arc<Counters>,
}

impl LogFiles {
    fn new(host: &Arc<dyn Host>, folder: &Path, size: LogSize, counters: Arc<Counters>) -> Self {
        Self {
            host: host.clone(),
            folder: folder.into(),
            files: Files::new(host, folder),
            index: Mutex::default(),
            found: Mutex::default(),
            synced: Mutex::default(),
            marked: Mutex::default(),
            fetching: Mutex::default(),
            condemned_below: AtomicU32::new(0),
            forgotten: Mutex::default(),
            growing_writes: AtomicU32::new(0),
            usual_bytes: size.wanted_bytes.min(USUAL_BYTES_MAX),
            file_bytes: (size.wanted_bytes / 8)
                .max(size.file_bytes_min)
                .clamp(PAGE_BYTES as u64, FILE_BYTES_MAX),
            counters,
        }
    }

    pub fn synced(&self) -> LogPosition {
        *self.synced.lock()
    }

    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    /// What its files surely take of the disk. Each start leaves one that may be nearly empty.
    pub fn bytes_on_disk(&self) -> u64 {
        let short = self
            .found
            .lock()
            .iter()
            .map(|it| self.file_bytes.saturating_sub(it.bytes.into()))
            .sum::<u64>();
        let index = self.index.lock();
        let whole = index.files.len().saturating_sub(1) as u64 * self.file_bytes;
        whole.saturating_sub(short).max(index.live_bytes())
    }

    /// Whether this start found that frame, and so all before it.
    pub fn had_reached(&self, position: LogPosition) -> bool {
        self.found
            .lock()
            .iter()
            .any(|it| it.secret == position.secret && it.bytes >= position.bytes)
    }

    pub fn keep_from(&self, position: LogPosition) {
        *self.marked.lock() = Some(position);
    }

    fn is_marked(&self, file: FileNumber) -> bool {
        let secret = self.index.lock().files[&file].name().secret;
        self.marked.lock().is_some_and(|it| it.secret == secret)
    }

    /// Damage that stayed would cost every replica at the next start, long after its repair.
    fn condemn(&self, file: FileNumber) {
        self.condemned_below.fetch_max(file + 1, SeqCst);
    }

    fn is_condemned(&self, file: FileNumber) -> bool {
        file < self.condemned_below.load(SeqCst)
    }

    /// Formatting writes file 0, and every start begins another.
    pub fn was_opened(host: &Arc<dyn Host>, folder: &Path) -> io::Result<bool> {
        match Files::new(host, folder).has_later_files() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            found => found,
        }
    }

    /// Whether a start would notice that the newest file is gone.
    pub fn notes_its_newest(host: &Arc<dyn Host>, folder: &Path) -> io::Result<bool> {
        match Files::new(host, folder).noted_newest() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            noted => Ok(noted?.is_some()),
        }
    }

    pub fn format(
        host: &Arc<dyn Host>,
        folder: &Path,
        founding: Vec<(GroupId, LogWrite)>,
    ) -> io::Result<()> {
        let log = Self::new(host, folder, LogSize::default(), Arc::default());
        let mut tail = Tail::begin(Arc::new(log), 0, 0)?;
        tail.add(LogBatch { number: 0, writes: founding, sync: true });
        tail.write()
    }
}
