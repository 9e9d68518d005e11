//! All that the store asks of the world: files, the time, secrets and threads. The daemon's host is
//! Linux (`system.rs`), and the simulator brings its own.
//!
//! The store may rely on no more than POSIX promises. A write is durable once its file is synced, and a
//! new, changed or removed name once its folder is. Until then a power cut keeps any part of them.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crate::background::Closing;
use crate::cache::Patience;

const DELETION_STEP_BYTES: u64 = 2 << 20;
const DELETION_STEP_PAUSE: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    /// And read.
    Write,
    /// Makes the file, or empties it.
    Replace,
    /// Makes the file, which must not exist.
    Create,
    /// Past the page cache, where the file system can. Offsets, lengths and buffers are whole pages.
    Direct {
        write: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    File,
    Folder,
    Other,
}

pub trait Host: Send + Sync {
    fn open(&self, path: &Path, access: Access) -> io::Result<Arc<dyn File>>;
    fn exists(&self, path: &Path) -> io::Result<bool>;
    fn list(&self, folder: &Path) -> io::Result<Vec<(PathBuf, Kind)>>;
    /// Does nothing if the folder is there.
    fn make_folder(&self, path: &Path) -> io::Result<()>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// With all that is in it.
    fn remove_folder(&self, path: &Path) -> io::Result<()>;
    fn sync_folder(&self, folder: &Path) -> io::Result<()>;
    /// The folders that lead to this one, whatever links its path goes through.
    fn folders_above(&self, folder: &Path) -> io::Result<Vec<PathBuf>>;
    /// Makes the folder if need be, and keeps other processes out for as long as the result lives. None
    /// if another is in it.
    fn lock(&self, folder: &Path) -> io::Result<Option<Box<dyn Send + Sync>>>;
    fn open_files_max(&self) -> u64;
    fn free_bytes(&self, folder: &Path) -> io::Result<u64>;
    /// Bulk moves in pieces of this size, which is whole pages. It is the most that one thread ever has in
    /// the device's queue ahead of the log, and that a broken copy loses.
    fn piece_bytes(&self) -> usize;

    /// Since any fixed moment.
    fn now(&self) -> Duration;
    /// A number that no client can guess.
    fn secret(&self) -> u64;
    /// Without threads the store never sleeps, and its owner calls [`Store::step`](crate::Store::step).
    fn has_threads(&self) -> bool;
    /// Ends the process, because the disk has failed. If this returns, the host sees to it that nothing
    /// which the store does or says from now on has any effect.
    fn stop(&self, folder: &Path, error: &io::Error);
}

pub trait File: Send + Sync {
    /// Fills the buffer.
    fn read(&self, buffer: &mut [u8], offset: u64, patience: Patience) -> io::Result<()>;
    /// Returns how much it has read, which is nothing only at the end of the file.
    fn read_some(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn bytes(&self) -> io::Result<u64>;
    fn truncate(&self, bytes: u64) -> io::Result<()>;
    /// Makes the contents and the length durable.
    fn sync_data(&self) -> io::Result<()>;
    fn sync_all(&self) -> io::Result<()>;
    /// Sends a range to the device and waits for it. A writer that does so after every piece never
    /// has more than one piece queued in front of the log's next sync. It does not make data durable.
    fn write_back(&self, offset: u64, bytes: usize) -> io::Result<()>;
    /// Drops a range from the page cache. An empty one goes to the end of the file.
    fn forget(&self, bytes: Range<u64>);
    fn has_a_name(&self) -> io::Result<bool>;
}

impl dyn Host + '_ {
    /// False if it cannot be told.
    pub(crate) fn has(&self, path: &Path) -> bool {
        self.exists(path).unwrap_or(false)
    }

    pub(crate) fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.open(path, Access::Read)?;
        let mut bytes = vec![0; file.bytes()? as usize];
        file.read(&mut bytes, 0, Patience::Wait).map(|()| bytes)
    }

    /// The file's name is not durable until its folder is synced too.
    pub(crate) fn write_synced(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let file = self.open(path, Access::Replace)?;
        file.write(bytes, 0)?;
        file.sync_all()
    }

    /// A file system that discards freed blocks does so at once, and holds up the log's syncs for tens
    /// of milliseconds if a large file goes in one step.
    pub(crate) fn delete_gently(&self, path: &Path, closing: &Closing) -> io::Result<()> {
        let file = self.open(path, Access::Write)?;
        self.remove_file(path)?;
        // Another link means that a backup shares the data.
        let steps = if file.has_a_name()? { 0 } else { file.bytes()? / DELETION_STEP_BYTES };
        if let Some(folder) = path.parent().filter(|_| steps > 0) {
            // So that no power cut brings the name back on a file that is cut short.
            self.sync_folder(folder)?;
        }
        for step in (0..steps).rev() {
            file.truncate(step * DELETION_STEP_BYTES)?;
            closing.pause(DELETION_STEP_PAUSE)?;
        }
        Ok(())
    }
}

/// The last part of a path that [`Host::list`] gave, if it is text.
pub(crate) fn name_of(path: &Path) -> Option<&str> {
    path.file_name()?.to_str()
}
