//! A store on real files, with no threads, whose reads are counted and whose writes can fail.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use meridian_engine::{Book as _, Decision, LogBatch, LogWrite, ReplicaState, Serial, Stored};
use meridian_model::{GroupId, Leg, Outcome, Reason, Transfer};
use meridian_time::Timestamp;
use parking_lot::Mutex;

use crate::{Access, Book, File, Host, Job, Kind, Label, OpenError, Options, Patience, Store};

/// Its first merge takes eight runs.
pub const GROUP: GroupId = 8;

#[derive(Debug, PartialEq)]
pub enum Naming {
    Synced(PathBuf),
    Renamed(PathBuf),
}

#[derive(Default)]
pub struct Watch {
    pub bytes_read: usize,
    /// How many files were opened to be written past the cache.
    pub bypasses: usize,
    /// After so many more changes to the disk, one fails with this number.
    pub failure: Option<(u32, i32)>,
    pub has_stopped: bool,
    /// Each folder that was synced, and the new name of all that was renamed, in order.
    pub names: Vec<Naming>,
    /// In place of the disk's own.
    pub free_bytes: Option<u64>,
    /// In place of every random one.
    pub secret: Option<u64>,
    /// Folders that are file systems of their own.
    pub mounts: Vec<PathBuf>,
}

#[derive(Clone)]
pub struct Watched {
    host: Arc<dyn Host>,
    pub watch: Arc<Mutex<Watch>>,
}

pub fn founded() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    let writes = vec![(GROUP, LogWrite::State(ReplicaState::default()))];
    Store::create(folder.path(), &label(), LogBatch { number: 0, writes, sync: true }).unwrap();
    folder
}

fn label() -> Label {
    Label { cluster: "test".into(), node: 1, shape: String::new() }
}

/// A declined transfer, which needs no wallets.
pub fn decision(id: u128, nanos: i64, legs: u64) -> Decision {
    let change = |n| if n == 0 { (1 - legs as i64) << 52 } else { 1 << 52 };
    let legs = (0..legs).map(|n| Leg { wallet: u64::MAX - n, change: change(n) });
    Decision {
        transfer: Transfer::new(id, None, legs.collect(), None, "".into()).unwrap(),
        outcome: Outcome::declined(Timestamp::from_nanos(nanos), u64::MAX, Reason::Funds),
        attempt: Serial { term: 1, sequence: id as u64 },
    }
}

/// Puts these in a run of their own, and makes any merge that is then due.
pub fn save(store: &Store, book: &mut Book, decisions: &[Decision]) {
    decisions.iter().for_each(|decision| book.decide(decision));
    book.checkpoint([0].into());
    store.step(Job::Checkpoint);
    store.step(Job::ShortMerge);
    book.saved();
}

impl Watched {
    pub fn new() -> Self {
        Self { host: crate::system::linux(), watch: Arc::default() }
    }

    pub fn start(&self, folder: &Path, options: Options) -> Result<(Store, Book), OpenError> {
        let (store, mut stored) = self.open_store(folder, options)?;
        Ok((store, stored.pop().expect("the replica is there").book))
    }

    pub fn open_store(
        &self,
        folder: &Path,
        options: Options,
    ) -> Result<(Store, Vec<Stored<Book>>), OpenError> {
        Store::open_on(Arc::new(self.clone()), folder, &label(), options)
    }

    fn check_not_mounted(&self, path: &Path) -> io::Result<()> {
        let is_mounted = self.watch.lock().mounts.iter().any(|it| it == path);
        if is_mounted { Err(io::Error::from_raw_os_error(libc::EBUSY)) } else { Ok(()) }
    }

    fn change(&self) -> io::Result<()> {
        let failure = &mut self.watch.lock().failure;
        match failure.take() {
            Some((0, number)) => return Err(io::Error::from_raw_os_error(number)),
            later => *failure = later.map(|(left, number)| (left - 1, number)),
        }
        Ok(())
    }
}

impl Host for Watched {
    fn open(&self, path: &Path, access: Access) -> io::Result<Arc<dyn File>> {
        if let Access::Create | Access::Replace = access {
            self.change()?;
        }
        self.watch.lock().bypasses += usize::from(matches!(access, Access::Direct { write: true }));
        Ok(Arc::new(WatchedFile(self.host.open(path, access)?, self.clone())))
    }

    fn exists(&self, path: &Path) -> io::Result<bool> {
        self.host.exists(path)
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<(PathBuf, Kind)>> {
        self.host.list(folder)
    }

    fn make_folder(&self, path: &Path) -> io::Result<()> {
        self.change().and_then(|()| self.host.make_folder(path))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.check_not_mounted(from)?;
        if self.watch.lock().mounts.iter().any(|it| from.starts_with(it) != to.starts_with(it)) {
            return Err(io::Error::from_raw_os_error(libc::EXDEV));
        }
        self.watch.lock().names.push(Naming::Renamed(to.into()));
        self.change().and_then(|()| self.host.rename(from, to))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.change().and_then(|()| self.host.remove_file(path))
    }

    fn remove_folder(&self, path: &Path) -> io::Result<()> {
        self.check_not_mounted(path)?;
        self.change().and_then(|()| self.host.remove_folder(path))
    }

    /// No test here cuts the power, so syncs need not take any time.
    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        self.watch.lock().names.push(Naming::Synced(folder.into()));
        self.change()
    }

    fn folders_above(&self, _: &Path) -> io::Result<Vec<PathBuf>> {
        Ok(Vec::new())
    }

    fn lock(&self, folder: &Path) -> io::Result<Option<Box<dyn Send + Sync>>> {
        self.host.lock(folder)
    }

    fn open_files_max(&self) -> u64 {
        self.host.open_files_max()
    }

    fn free_bytes(&self, folder: &Path) -> io::Result<u64> {
        self.watch.lock().free_bytes.map_or_else(|| self.host.free_bytes(folder), Ok)
    }

    /// One page, so that even a small run has several.
    fn piece_bytes(&self) -> usize {
        crate::cache::PAGE_BYTES
    }

    fn now(&self) -> Duration {
        self.host.now()
    }

    fn secret(&self) -> u64 {
        self.watch.lock().secret.unwrap_or_else(|| self.host.secret())
    }

    fn has_threads(&self) -> bool {
        false
    }

    fn stop(&self, _: &Path, _: &io::Error) {
        self.watch.lock().has_stopped = true;
    }
}

struct WatchedFile(Arc<dyn File>, Watched);

impl File for WatchedFile {
    fn read(&self, buffer: &mut [u8], offset: u64, patience: Patience) -> io::Result<()> {
        self.1.watch.lock().bytes_read += buffer.len();
        self.0.read(buffer, offset, patience)
    }

    fn read_some(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.0.read_some(buffer, offset).inspect(|bytes| self.1.watch.lock().bytes_read += bytes)
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.1.change().and_then(|()| self.0.write(bytes, offset))
    }

    fn bytes(&self) -> io::Result<u64> {
        self.0.bytes()
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        self.1.change().and_then(|()| self.0.truncate(bytes))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.1.change()
    }

    fn sync_all(&self) -> io::Result<()> {
        self.1.change()
    }

    fn write_back(&self, _: u64, _: usize) -> io::Result<()> {
        self.1.change()
    }

    fn forget(&self, _: Range<u64>) {}

    fn has_a_name(&self) -> io::Result<bool> {
        self.0.has_a_name()
    }
}
