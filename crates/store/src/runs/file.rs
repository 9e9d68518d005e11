//! The files that hold runs: how they are named, written, read and deleted.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use meridian_model::GroupId;
use parking_lot::Mutex;

use super::sieve::Sieves;
use crate::background::Closing;
use crate::failure::{Outcome, ensure};
use crate::folder::BOOKS;
use crate::stats::Counters;
use crate::system;

/// The most that one writer ever has in the device's queue ahead of the log.
pub const PIECE_BYTES: usize = 256 << 10;
const DELETION_PERIOD: Duration = Duration::from_millis(200);

/// Open runs of every store in the process. They may take a quarter of its descriptors.
static DESCRIPTORS: AtomicU64 = AtomicU64::new(0);

/// Files that no manifest names and nobody reads any more.
type Unwanted = Arc<Mutex<Vec<PathBuf>>>;

/// The one folder of all a node's runs. A file's name never changes and is never reused while it
/// exists, so a run belongs to a book only because a manifest says so, and staging needs no moves.
pub struct RunFolder {
    pub data_folder: PathBuf,
    path: PathBuf,
    next_number: AtomicU64,
    unclaimed: Mutex<BTreeSet<(GroupId, u64)>>,
    unwanted: Unwanted,
    pub sieves: Arc<Sieves>,
    counters: Arc<Counters>,
    closing: Arc<Closing>,
}

fn parse_name(name: &str) -> Option<(GroupId, u64)> {
    let (group, number) = name.strip_suffix(".run")?.split_once('-')?;
    Some((group.parse().ok()?, number.parse().ok()?))
}

impl RunFolder {
    pub fn open(
        data_folder: &Path,
        filter_bytes: u64,
        counters: Arc<Counters>,
        closing: Arc<Closing>,
    ) -> io::Result<Arc<Self>> {
        let path = data_folder.join(BOOKS);
        let mut found = BTreeSet::new();
        for file in fs::read_dir(&path).in_file(&path)? {
            found.extend(file?.file_name().to_str().and_then(parse_name));
        }
        let last = found.iter().map(|(_, number)| *number).max().unwrap_or(0);
        let (next_number, unclaimed) = (AtomicU64::new(last + 1), Mutex::new(found));
        let (data_folder, unwanted) = (data_folder.into(), Unwanted::default());
        Ok(Arc::new(Self {
            data_folder,
            path,
            next_number,
            unclaimed,
            unwanted,
            sieves: Arc::new(Sieves::new(filter_bytes, counters.clone())),
            counters,
            closing,
        }))
    }

    fn name(&self, group: GroupId, number: u64, kept: bool) -> RunFile {
        let path = self.path.join(format!("{group}-{number}.run"));
        let (kept, unwanted) = (AtomicBool::new(kept), self.unwanted.clone());
        RunFile { path, number, bytes: 0, descriptor: None, kept, unwanted }
    }

    /// Deletes unwanted files until the store closes. What it leaves, the next start finds again.
    pub fn delete_unwanted(&self) -> io::Result<()> {
        loop {
            self.closing.pause(DELETION_PERIOD)?;
            let paths = std::mem::take(&mut *self.unwanted.lock());
            for path in paths {
                // A file that stays only wastes room.
                let _ = system::delete_gently(&path, &self.closing);
            }
        }
    }

    pub fn take_unclaimed(&self) -> Vec<RunFile> {
        let unclaimed = std::mem::take(&mut *self.unclaimed.lock());
        unclaimed.into_iter().map(|(group, number)| self.name(group, number, false)).collect()
    }

    /// Opens a file that a manifest names.
    pub fn claim(&self, group: GroupId, number: u64, bytes: u64) -> io::Result<RunFile> {
        self.unclaimed.lock().remove(&(group, number));
        let mut file = self.name(group, number, true);
        let descriptor = file.open()?;
        file.bytes = descriptor.metadata()?.len();
        ensure(file.bytes == bytes, "the file has the wrong length").in_file(&file.path)?;
        file.hold(descriptor);
        Ok(file)
    }

    pub fn create(self: &Arc<Self>, group: GroupId) -> io::Result<FileWriter> {
        let file = self.name(group, self.next_number.fetch_add(1, SeqCst), false);
        let descriptor = File::create_new(&file.path).in_file(&file.path)?;
        let (buffer, checksum) = (Vec::new(), crc32fast::Hasher::new());
        Ok(FileWriter { folder: self.clone(), file, descriptor, buffer, checksum })
    }
}

pub struct RunFile {
    pub path: PathBuf,
    pub number: u64,
    pub bytes: u64,
    /// `None` when descriptors ran short, as they may with 2,000 books. Each read then opens one.
    descriptor: Option<File>,
    /// Whether a durable manifest names the file. If none does, it goes with its last reader.
    pub kept: AtomicBool,
    unwanted: Unwanted,
}

impl RunFile {
    pub fn open(&self) -> io::Result<File> {
        File::open(&self.path).in_file(&self.path)
    }

    fn hold(&mut self, descriptor: File) {
        let budget = system::prepare_process() / 4;
        let take = |held| (held < budget).then_some(held + 1);
        self.descriptor = DESCRIPTORS.fetch_update(SeqCst, SeqCst, take).ok().map(|_| descriptor);
    }

    pub fn source(&self, patience: Patience) -> Source<'_> {
        Source { file: self, patience }
    }
}

/// Whether a read may wait for the disk. If not, and it would have to, it fails with `WouldBlock`.
#[derive(Clone, Copy)]
pub enum Patience {
    Wait,
    CacheOnly,
}

#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub file: &'a RunFile,
    patience: Patience,
}

impl Source<'_> {
    pub fn read(self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut read = |descriptor: &File| match self.patience {
            Patience::Wait => descriptor.read_exact_at(buffer, offset),
            Patience::CacheOnly => system::read_cached(descriptor, buffer, offset),
        };
        match &self.file.descriptor {
            Some(descriptor) => read(descriptor),
            None => read(&self.file.open()?),
        }
        .in_file(&self.file.path)
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        if self.descriptor.take().is_some() {
            DESCRIPTORS.fetch_sub(1, SeqCst);
        }
        if !*self.kept.get_mut() {
            self.unwanted.lock().push(std::mem::take(&mut self.path));
        }
    }
}

pub struct FileWriter {
    pub folder: Arc<RunFolder>,
    file: RunFile,
    descriptor: File,
    buffer: Vec<u8>,
    checksum: crc32fast::Hasher,
}

impl FileWriter {
    pub fn offset(&self) -> u64 {
        self.file.bytes + self.buffer.len() as u64
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.buffer.extend_from_slice(bytes);
        // Pieces end on round offsets, so that the kernel can use large pages and writes each once.
        let piece = PIECE_BYTES - self.file.bytes as usize % PIECE_BYTES;
        if self.buffer.len() >= piece {
            let offset = self.file.bytes;
            self.write_out(piece)?;
            system::write_back(&self.descriptor, offset, piece).in_file(&self.file.path)?;
        }
        Ok(())
    }

    fn write_out(&mut self, bytes: usize) -> io::Result<()> {
        self.folder.closing.check()?;
        let piece = &self.buffer[..bytes];
        self.descriptor.write_all_at(piece, self.file.bytes).in_file(&self.file.path)?;
        self.checksum.update(piece);
        self.file.bytes += bytes as u64;
        self.folder.counters.book_bytes_written.add(bytes as u64);
        self.buffer.drain(..bytes);
        Ok(())
    }

    /// A second way into the file, to read what has been appended so far.
    pub fn reader(&mut self) -> io::Result<RunFile> {
        self.write_out(self.buffer.len())?;
        let RunFile { number, bytes, .. } = self.file;
        let (path, kept) = (self.file.path.clone(), AtomicBool::new(true));
        let unwanted = self.file.unwanted.clone();
        let mut reader = RunFile { path, number, bytes, descriptor: None, kept, unwanted };
        reader.hold(self.descriptor.try_clone()?);
        Ok(reader)
    }

    /// Makes the file durable, and returns it with its checksum.
    pub fn finish(mut self) -> io::Result<(RunFile, u32)> {
        self.write_out(self.buffer.len())?;
        self.descriptor.sync_data().in_file(&self.file.path)?;
        system::sync_folder(&self.folder.path)?;
        self.file.hold(self.descriptor);
        Ok((self.file, self.checksum.finalize()))
    }
}
