//! The [`Host`] of one life of a simulated node's store.
//!
//! A step of the store takes no time, but the process can still end between any two of its calls: the
//! files are set aside as they are then, and the rest of the step has no effect on that copy.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use meridian_model::scatter;
use meridian_store::{Access, File, Host, Kind, Patience};
use parking_lot::Mutex;

use super::tree::{Id, Tree};
use crate::dice::Dice;

/// A defence of the store's. The host defeats it, which is as if its line were missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreSafeguard {
    LogSync,
    LogFolderSync,
    RunSync,
    BooksFolderSync,
    /// A run is synced before its manifest is logged, and not just after.
    RunBeforeManifest,
    /// Without it, rot is of a kind that leaves every checksum as it was.
    Checksums,
}

/// A file leaves the page cache one of these times after its last use.
const CACHED_FOR_MILLIS: [u64; 3] = [100, 1_000, 60_000];
const PAGE_BYTES: usize = 4_096;

pub struct Machine {
    pub tree: Tree,
    pub dice: Dice,
    pub now: Duration,
    /// See `World::spite`.
    pub spite: u32,
    pub full_until: Duration,
    /// The process ends just before it makes one more change than this.
    pub changes_left: Option<u32>,
    /// The files when the process ended.
    pub last_moment: Option<Tree>,
    /// Why the store ended the process, if it did.
    pub stopped_by: Option<(ErrorKind, String)>,
    /// Of files, through the cache.
    pub reads: usize,
    cached_for: Duration,
    open_files_max: u64,
    without: Option<StoreSafeguard>,
    late_syncs: Vec<Id>,
}

impl Machine {
    fn end_process(&mut self) {
        self.last_moment.get_or_insert_with(|| self.tree.clone());
    }

    fn change(&mut self) -> &mut Tree {
        if self.changes_left == Some(0) {
            self.end_process();
        }
        self.changes_left = self.changes_left.and_then(|left| left.checked_sub(1));
        &mut self.tree
    }

    /// Half of the disks that take no more are failing, and not full.
    fn refusal(&self) -> io::Error {
        let is_failing = scatter(self.full_until.as_nanos() as u64) & 1 == 1;
        if is_failing { device_error() } else { ErrorKind::StorageFull.into() }
    }

    fn grow(&mut self) -> io::Result<&mut Tree> {
        if self.now < self.full_until { Err(self.refusal()) } else { Ok(self.change()) }
    }
}

#[derive(Clone)]
pub struct SimulatedHost(pub Arc<Mutex<Machine>>);

impl SimulatedHost {
    pub fn new(tree: Tree, mut dice: Dice, without: Option<StoreSafeguard>) -> Self {
        Self(Arc::new(Mutex::new(Machine {
            tree,
            cached_for: Duration::from_millis(dice.pick(&CACHED_FOR_MILLIS)),
            open_files_max: dice.pick(&[0, u64::MAX, u64::MAX]),
            dice,
            now: Duration::ZERO,
            spite: 0,
            reads: 0,
            full_until: Duration::ZERO,
            changes_left: None,
            last_moment: None,
            stopped_by: None,
            without,
            late_syncs: Vec::new(),
        })))
    }
}

/// `EIO`, which from a read would mean damage.
pub fn device_error() -> io::Error {
    io::Error::from_raw_os_error(5)
}

pub fn has_ending(path: &Path, ending: &str) -> bool {
    path.extension().is_some_and(|it| it == ending)
}

impl Host for SimulatedHost {
    fn open(&self, path: &Path, access: Access) -> io::Result<Arc<dyn File>> {
        let machine = &mut *self.0.lock();
        let id = match (machine.tree.find(path), access) {
            (Ok(_), Access::Create) => return Err(ErrorKind::AlreadyExists.into()),
            (Ok(id), Access::Replace) => {
                machine.change().inode(id).truncate(0);
                id
            }
            (Err(_), Access::Create | Access::Replace) => machine.grow()?.make_file(path)?,
            (found, _) => found?,
        };
        let (is_run, is_log) = (has_ending(path, "run"), has_ending(path, "raftlog"));
        Ok(Arc::new(OpenFile { host: self.clone(), id, access, is_run, is_log }))
    }

    fn exists(&self, path: &Path) -> io::Result<bool> {
        Ok(self.0.lock().tree.find(path).is_ok())
    }

    /// In no particular order.
    fn list(&self, folder: &Path) -> io::Result<Vec<(PathBuf, Kind)>> {
        let Machine { tree, dice, .. } = &mut *self.0.lock();
        let kind = |(path, id)| (path, if tree.is_folder(id) { Kind::Folder } else { Kind::File });
        let names: Vec<_> = tree.list(folder)?.into_iter().map(kind).collect();
        Ok(dice.some(&names, names.len()))
    }

    fn make_folder(&self, path: &Path) -> io::Result<()> {
        if self.exists(path)? { Ok(()) } else { self.0.lock().grow()?.make_folder(path) }
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.0.lock().change().rename(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.0.lock().change().remove(path)
    }

    fn remove_folder(&self, path: &Path) -> io::Result<()> {
        for (inside, kind) in self.list(path)? {
            if kind == Kind::Folder {
                self.remove_folder(&inside)
            } else {
                self.remove_file(&inside)
            }?;
        }
        self.remove_file(path)
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        let machine = &mut *self.0.lock();
        match machine.without {
            Some(StoreSafeguard::LogFolderSync) if folder.ends_with("log") => Ok(()),
            Some(StoreSafeguard::BooksFolderSync) if folder.ends_with("books") => Ok(()),
            _ => machine.change().sync_folder(folder),
        }
    }

    fn folders_above(&self, folder: &Path) -> io::Result<Vec<PathBuf>> {
        Ok(folder.ancestors().skip(1).map(PathBuf::from).collect())
    }

    fn lock(&self, folder: &Path) -> io::Result<Option<Box<dyn Send + Sync>>> {
        self.make_folder(folder)?;
        Ok(Some(Box::new(())))
    }

    fn open_files_max(&self) -> u64 {
        self.0.lock().open_files_max
    }

    fn free_bytes(&self, _: &Path) -> io::Result<u64> {
        let machine = self.0.lock();
        Ok(if machine.now < machine.full_until { 0 } else { u64::MAX })
    }

    /// One page, so that even a small run has several.
    fn piece_bytes(&self) -> usize {
        PAGE_BYTES
    }

    fn now(&self) -> Duration {
        self.0.lock().now
    }

    fn secret(&self) -> u64 {
        self.0.lock().dice.seed()
    }

    fn has_threads(&self) -> bool {
        false
    }

    fn stop(&self, _: &Path, error: &io::Error) {
        let machine = &mut *self.0.lock();
        if machine.last_moment.is_none() {
            machine.stopped_by = Some((error.kind(), error.to_string()));
            machine.end_process();
        }
    }
}

struct OpenFile {
    host: SimulatedHost,
    id: Id,
    access: Access,
    is_run: bool,
    is_log: bool,
}

impl OpenFile {
    fn check_alignment(&self, buffer: &[u8], offset: u64) {
        let is_aligned =
            (buffer.as_ptr().addr() | buffer.len() | offset as usize).is_multiple_of(PAGE_BYTES);
        assert!(
            is_aligned || !matches!(self.access, Access::Direct { .. }),
            "direct I/O is in whole pages"
        );
    }
}

impl File for OpenFile {
    fn read(&self, buffer: &mut [u8], offset: u64, patience: Patience) -> io::Result<()> {
        let Machine { tree, now, cached_for, reads, .. } = &mut *self.host.0.lock();
        *reads += 1;
        let file = tree.inode(self.id);
        if patience == Patience::CacheOnly && file.cached_until <= *now {
            return Err(ErrorKind::WouldBlock.into());
        }
        file.cached_until = *now + *cached_for;
        let bytes = file.bytes.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn read_some(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.check_alignment(buffer, offset);
        let tree = &mut self.host.0.lock().tree;
        let mut rest = tree.inode(self.id).bytes.get(offset as usize..).unwrap_or_default();
        io::Read::read(&mut rest, buffer)
    }

    /// A full disk takes the part that needs no more room.
    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        assert!(!matches!(self.access, Access::Read | Access::Direct { write: false }));
        self.check_alignment(bytes, offset);
        let (machine, offset) = (&mut *self.host.0.lock(), offset as usize);
        let (is_full, cached_until) =
            (machine.now < machine.full_until, machine.now + machine.cached_for);
        let file = machine.change().inode(self.id);
        let room = if is_full { file.bytes.len().saturating_sub(offset) } else { usize::MAX };
        if room.min(bytes.len()) > 0 {
            file.write(&bytes[..room.min(bytes.len())], offset);
        }
        file.cached_until =
            if let Access::Direct { .. } = self.access { Duration::ZERO } else { cached_until };
        if room < bytes.len() { Err(machine.refusal()) } else { Ok(()) }
    }

    fn bytes(&self) -> io::Result<u64> {
        Ok(self.host.0.lock().tree.inode(self.id).bytes.len() as u64)
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        self.host.0.lock().change().inode(self.id).truncate(bytes as usize);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let machine = &mut *self.host.0.lock();
        match machine.without {
            Some(StoreSafeguard::LogSync) if self.is_log => {}
            Some(StoreSafeguard::RunSync) if self.is_run => {}
            Some(StoreSafeguard::RunBeforeManifest) if self.is_run => {
                machine.late_syncs.push(self.id)
            }
            _ => machine.change().inode(self.id).sync(),
        }
        while let Some(run) = machine.late_syncs.pop_if(|_| self.is_log) {
            machine.change().inode(run).sync();
        }
        Ok(())
    }

    fn sync_all(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn write_back(&self, _: u64, _: usize) -> io::Result<()> {
        Ok(())
    }

    fn forget(&self, _: Range<u64>) {
        self.host.0.lock().tree.inode(self.id).cached_until = Duration::ZERO;
    }

    fn has_a_name(&self) -> io::Result<bool> {
        Ok(self.host.0.lock().tree.has_a_name(self.id))
    }
}
