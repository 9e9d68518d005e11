//! The daemon's [`Host`]: Linux.

use std::fs::{self, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, IoSliceMut, Write};
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use rustix::fs::{Advice, fadvise};
use rustix::io::{Errno, ReadWriteFlags, preadv2};

use crate::cache::Patience;
use crate::failure::{EXIT_DISK_FAILED, explain};
use crate::full_disk::with_room;
use crate::host::{Access, File, Host, Kind};
use crate::sickness::{before_access, before_sync, is_sick};

const PIECE_BYTES: usize = 256 << 10;
/// The ledger is for the node's own user, whatever the umask.
const FILE_MODE: u32 = 0o600;
const FOLDER_MODE: u32 = 0o700;

struct Linux {
    since: Instant,
    has_threads: bool,
}

pub fn linux() -> Arc<dyn Host> {
    Arc::new(Linux { since: Instant::now(), has_threads: true })
}

/// Its store does nothing in the background until its owner takes [the steps](crate::Store::step).
pub fn linux_without_threads() -> Arc<dyn Host> {
    Arc::new(Linux { since: Instant::now(), has_threads: false })
}

/// Turns the signal that a full disk can raise into an error, and lifts the limit on open files
/// as far as is allowed. Returns that limit.
pub fn prepare_process() -> u64 {
    static OPEN_FILES_MAX: OnceLock<u64> = OnceLock::new();
    *OPEN_FILES_MAX.get_or_init(|| {
        let mut limit = libc::rlimit { rlim_cur: 1024, rlim_max: 1024 };
        // SAFETY: no handler is installed, and `limit` outlives its uses.
        unsafe {
            // A write past the file size limit then fails like one to a full disk.
            libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
            // An allocator that is told to avoid huge pages turns them off for our arenas too.
            libc::prctl(libc::PR_SET_THP_DISABLE, 0, 0, 0, 0);
            libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit);
            let lifted = libc::rlimit { rlim_cur: limit.rlim_max, ..limit };
            if libc::setrlimit(libc::RLIMIT_NOFILE, &lifted) == 0 {
                limit = lifted;
            }
        }
        limit.rlim_cur
    })
}

/// Makes the calling thread give way to the others.
pub fn lower_priority(by: i32) {
    // SAFETY: no memory is involved. On Linux niceness belongs to the thread.
    unsafe { libc::nice(by) };
}

struct Lock(fs::File);

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing is not enough while a child process that is just starting shares the descriptor.
        let _ = self.0.unlock();
    }
}

impl Host for Linux {
    fn open(&self, path: &Path, access: Access) -> io::Result<Arc<dyn File>> {
        before_access();
        let mut options = fs::File::options();
        options.read(true).mode(FILE_MODE);
        let file = match access {
            Access::Read => options.open(path),
            Access::Write => options.write(true).open(path),
            Access::Replace => {
                with_room(|| options.write(true).create(true).truncate(true).open(path))
            }
            Access::Create => with_room(|| options.write(true).create_new(true).open(path)),
            Access::Direct { write } => {
                let direct = options.write(write).clone().custom_flags(libc::O_DIRECT).open(path);
                return Ok(Arc::new(direct.or_else(|_| options.open(path))?));
            }
        }?;
        // The kernel is never to read ahead by itself: see `cache.rs`.
        advise(&file, 0..0, Advice::Random);
        Ok(Arc::new(file))
    }

    fn exists(&self, path: &Path) -> io::Result<bool> {
        before_access();
        path.try_exists()
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<(PathBuf, Kind)>> {
        before_access();
        let kind = |entry: &fs::DirEntry| match entry.file_type() {
            Ok(kind) if kind.is_file() => Kind::File,
            Ok(kind) if kind.is_dir() => Kind::Folder,
            _ => Kind::Other,
        };
        fs::read_dir(folder)?.map(|entry| entry.map(|it| (it.path(), kind(&it)))).collect()
    }

    fn make_folder(&self, path: &Path) -> io::Result<()> {
        before_access();
        with_room(|| make_folder(path))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        before_access();
        with_room(|| fs::rename(from, to))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        before_access();
        fs::remove_file(path)
    }

    fn remove_folder(&self, path: &Path) -> io::Result<()> {
        before_access();
        fs::remove_dir_all(path)
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        before_sync();
        fs::File::open(folder)?.sync_all()
    }

    fn folders_above(&self, folder: &Path) -> io::Result<Vec<PathBuf>> {
        Ok(fs::canonicalize(folder)?.ancestors().skip(1).map(Path::to_owned).collect())
    }

    fn lock(&self, folder: &Path) -> io::Result<Option<Box<dyn Send + Sync>>> {
        folder.parent().map_or(Ok(()), fs::create_dir_all)?;
        make_folder(folder)?;
        let file = fs::File::open(folder)?;
        match file.try_lock() {
            Ok(()) => Ok(Some(Box::new(Lock(file)))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    fn open_files_max(&self) -> u64 {
        prepare_process()
    }

    fn free_bytes(&self, folder: &Path) -> io::Result<u64> {
        let it = rustix::fs::statvfs(folder)?;
        Ok(it.f_bavail.saturating_mul(it.f_frsize).min(crate::sickness::free_bytes_max()))
    }

    fn piece_bytes(&self) -> usize {
        PIECE_BYTES
    }

    fn now(&self) -> Duration {
        self.since.elapsed()
    }

    fn secret(&self) -> u64 {
        RandomState::new().hash_one(0)
    }

    fn has_threads(&self) -> bool {
        self.has_threads
    }

    /// At once, so that no other thread acts on what may not have been written.
    fn stop(&self, folder: &Path, error: &io::Error) {
        let message = format!("meridian: stopping, because {}\n", explain(folder, error));
        // Standard error may be a file on the same full disk.
        let _ = io::stderr().write_all(message.as_bytes());
        // SAFETY: `_exit` has no preconditions.
        unsafe { libc::_exit(EXIT_DISK_FAILED) }
    }
}

fn make_folder(path: &Path) -> io::Result<()> {
    let made = fs::DirBuilder::new().mode(FOLDER_MODE).create(path);
    made.or_else(|error| if path.is_dir() { Ok(()) } else { Err(error) })
}

/// Advice changes no data, so whether it is taken does not matter.
fn advise(file: &fs::File, bytes: Range<u64>, advice: Advice) {
    let _ = fadvise(file, bytes.start, NonZero::new(bytes.end - bytes.start), advice);
}

impl File for fs::File {
    fn read(&self, buffer: &mut [u8], offset: u64, patience: Patience) -> io::Result<()> {
        if patience != Patience::Wait || is_sick() {
            let wanted = buffer.len();
            match preadv2(self, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
                Ok(bytes) if bytes == wanted => return Ok(()),
                // Some file systems cannot tell, such as those that are in memory anyway.
                Err(Errno::OPNOTSUPP | Errno::NOSYS) => {}
                // A read that waits will meet any real error again.
                _ if patience == Patience::CacheOnly => return Err(ErrorKind::WouldBlock.into()),
                _ if patience == Patience::Wait => before_access(),
                _ => {
                    before_access();
                    advise(self, offset..offset + PIECE_BYTES as u64, Advice::WillNeed)
                }
            }
        }
        self.read_exact_at(buffer, offset)
    }

    fn read_some(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        before_access();
        self.read_at(buffer, offset)
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        before_access();
        with_room(|| self.write_all_at(bytes, offset))
    }

    fn bytes(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        before_access();
        with_room(|| self.set_len(bytes))
    }

    fn sync_data(&self) -> io::Result<()> {
        before_sync();
        fs::File::sync_data(self)
    }

    fn sync_all(&self) -> io::Result<()> {
        before_sync();
        fs::File::sync_all(self)
    }

    fn write_back(&self, offset: u64, bytes: usize) -> io::Result<()> {
        before_access();
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        let (descriptor, offset, bytes) = (self.as_raw_fd(), offset as i64, bytes as i64);
        // SAFETY: the descriptor is open for as long as the file is borrowed.
        if unsafe { libc::sync_file_range(descriptor, offset, bytes, flags) } == 0 {
            return Ok(());
        }
        match io::Error::last_os_error() {
            error if error.kind() == ErrorKind::Unsupported => Ok(()),
            error => Err(error),
        }
    }

    fn forget(&self, bytes: Range<u64>) {
        advise(self, bytes, Advice::DontNeed);
    }

    fn has_a_name(&self) -> io::Result<bool> {
        Ok(self.metadata()?.nlink() > 0)
    }
}
