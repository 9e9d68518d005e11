//! The files that hold runs: how they are named, written, read and deleted.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::GroupId;
use meridian_model::limits::run_descriptors;
use parking_lot::Mutex;

use super::parts::{NO_PARTS, Parts};
use super::sieves::Sieves;
use super::stub_reads::{ANSWERS_BYTES, AnswerKey};
use super::sums::Sums;
use crate::background::Closing;
use crate::bucket::{Bucket, Cache, Object, unavailable};
use crate::budget::Booking;
use crate::cache::{Bypass, PAGE_BYTES, Patience, Piece};
use crate::failure::{Outcome, ensure};
use crate::folder::BOOKS;
use crate::host::{Access, File, Host, name_of};
use crate::stats::Counters;

/// After a client's read of the past, new runs are written through the cache for this long.
const INTEREST: Duration = Duration::from_secs(60);
/// Reading a smaller file past the cache would save nothing.
const BYPASSED_PIECES_MIN: u64 = 4;

/// How the name of a union's file ends. No manifest names one, and a start deletes them all.
const UNION: &str = "union";

/// Open runs of every store in the process. The ports leave them their share of its descriptors.
static DESCRIPTORS: AtomicU64 = AtomicU64::new(0);

/// Files that no manifest names and nobody reads any more.
type Unwanted = Arc<Mutex<Vec<PathBuf>>>;

/// The one folder of all a node's runs. A file's name never changes and is never reused while it
/// exists, so a run belongs to a book only because a manifest says so, and staging needs no moves.
pub struct RunFolder {
    pub host: Arc<dyn Host>,
    path: PathBuf,
    next_number: AtomicU64,
    kept_free: AtomicU64,
    unclaimed: Mutex<BTreeSet<(GroupId, u64)>>,
    unwanted: Unwanted,
    pub sieves: Arc<Sieves>,
    pub bucket: Arc<Bucket>,
    pub(super) answers: Mutex<Cache<AnswerKey>>,
    /// Whether a client has read from a run since a writer last looked, and when one last saw so.
    asked: AtomicBool,
    asked_at: Mutex<Option<Duration>>,
    pub counters: Arc<Counters>,
    pub closing: Arc<Closing>,
    /// Runs and stubs are then written as format 28 had them.
    #[cfg(test)]
    pub omits_debits: AtomicBool,
}

fn parse_name(name: &str) -> Option<(GroupId, u64)> {
    let (group, number) = name.strip_suffix(".run")?.split_once('-')?;
    Some((group.parse().ok()?, number.parse().ok()?))
}

/// The runs in a folder, each with its group and number.
pub fn run_files(host: &dyn Host, folder: &Path) -> io::Result<Vec<(GroupId, u64, PathBuf)>> {
    let mut found = Vec::new();
    for (path, _) in host.list(folder).in_file(folder)? {
        let name = name_of(&path).and_then(parse_name);
        found.extend(name.map(|(group, number)| (group, number, path)));
    }
    Ok(found)
}

impl RunFolder {
    pub fn open(
        host: &Arc<dyn Host>,
        data_folder: &Path,
        filter_bytes: u64,
        counters: Arc<Counters>,
        closing: Arc<Closing>,
    ) -> io::Result<Arc<Self>> {
        let path = data_folder.join(BOOKS);
        let found: BTreeSet<_> =
            run_files(&**host, &path)?.into_iter().map(|it| (it.0, it.1)).collect();
        for (file, _) in host.list(&path).in_file(&path)? {
            if file.extension().is_some_and(|ending| ending == UNION) {
                host.remove_file(&file).writing(&file)?;
            }
        }
        let last = found.iter().map(|(_, number)| *number).max().unwrap_or(0);
        let (next_number, unclaimed) = (AtomicU64::new(last + 1), Mutex::new(found));
        Ok(Arc::new(Self {
            host: host.clone(),
            path,
            next_number,
            kept_free: AtomicU64::new(0),
            unclaimed,
            unwanted: Unwanted::default(),
            sieves: Arc::new(Sieves::new(host.clone(), filter_bytes, counters.clone())),
            bucket: Arc::new(Bucket::new(host.clone(), counters.clone())),
            answers: Cache::new(ANSWERS_BYTES).into(),
            asked: AtomicBool::new(false),
            asked_at: Mutex::default(),
            counters,
            closing,
            #[cfg(test)]
            omits_debits: false.into(),
        }))
    }

    fn name(&self, group: GroupId, number: u64, kept: bool) -> RunFile {
        let path = self.path.join(format!("{group}-{number}.run"));
        let (kept, unwanted) = (AtomicBool::new(kept), self.unwanted.clone());
        RunFile {
            host: self.host.clone(),
            path,
            group,
            number,
            bytes: 0,
            descriptor: None,
            object: None,
            kept,
            unwanted,
        }
    }

    /// An object of the archive, to be read through [`RunFile::source`].
    pub fn file_of(&self, object: Object) -> RunFile {
        let mut file = self.name(object.locator.name.group, 0, true);
        (file.path, file.bytes) = (object.locator.name.to_string().into(), object.locator.bytes);
        file.object = Some(Box::new(object));
        file
    }

    /// What it leaves, the next start finds again.
    pub fn delete_unwanted(&self) {
        let paths = std::mem::take(&mut *self.unwanted.lock());
        for path in paths {
            // A file that stays only wastes room.
            let _ = self.host.delete_gently(&path, &self.closing);
        }
    }

    pub fn take_unclaimed(&self) -> Vec<RunFile> {
        let unclaimed = std::mem::take(&mut *self.unclaimed.lock());
        unclaimed.into_iter().map(|(group, number)| self.name(group, number, false)).collect()
    }

    /// Keeps every file of a book that cannot be opened.
    pub fn claim_all(&self, group: GroupId) -> io::Result<Vec<RunFile>> {
        self.unclaimed.lock().retain(|it| it.0 != group);
        let files = run_files(&*self.host, &self.path)?.into_iter().filter(|it| it.0 == group);
        Ok(files.map(|(_, number, _)| self.name(group, number, true)).collect())
    }

    pub fn keep_free(&self, bytes: u64) {
        self.kept_free.store(bytes, std::sync::atomic::Ordering::Relaxed);
    }

    /// What a copy may take.
    pub fn free_bytes(&self) -> u64 {
        let kept = self.kept_free.load(std::sync::atomic::Ordering::Relaxed);
        self.host.free_bytes(&self.path).unwrap_or(0).saturating_sub(kept)
    }

    /// Where the runs that a copy of this group has staged are listed.
    pub fn list_path(&self, group: GroupId) -> PathBuf {
        self.path.join(format!("{group}.staged"))
    }

    /// The groups that have files which no manifest has named.
    pub fn groups_with_unclaimed(&self) -> BTreeSet<GroupId> {
        self.unclaimed.lock().iter().map(|(group, _)| *group).collect()
    }

    /// Takes such a file, if it is there.
    pub fn adopt(&self, group: GroupId, number: u64) -> Option<RunFile> {
        self.unclaimed.lock().take(&(group, number))?;
        let mut file = self.name(group, number, false);
        file.bytes = file.open().ok()?.bytes().ok()?;
        Some(file)
    }

    /// Opens a file that a manifest names.
    pub fn claim(&self, group: GroupId, number: u64, bytes: u64) -> io::Result<RunFile> {
        self.unclaimed.lock().remove(&(group, number));
        let mut file = self.name(group, number, true);
        let descriptor = file.open()?;
        file.bytes = descriptor.bytes().in_file(&file.path)?;
        ensure(file.bytes == bytes, "the file has the wrong length").in_file(&file.path)?;
        file.keep_open(descriptor);
        Ok(file)
    }

    pub fn create(self: &Arc<Self>, group: GroupId, seed: u64) -> io::Result<FileWriter> {
        let file = self.name(group, self.next_number.fetch_add(1, SeqCst), false);
        let descriptor = self.host.open(&file.path, Access::Create).writing(&file.path)?;
        Ok(self.writer(file, descriptor, Sums::new(seed)))
    }

    pub fn create_union(self: &Arc<Self>, group: GroupId) -> io::Result<FileWriter> {
        let mut file = self.name(group, self.next_number.fetch_add(1, SeqCst), false);
        file.path.set_extension(UNION);
        let descriptor = self.host.open(&file.path, Access::Create).writing(&file.path)?;
        Ok(FileWriter { is_cached: true, ..self.writer(file, descriptor, Sums::new(0)) })
    }

    /// Carries on from [`FileWriter::suspend`].
    pub fn reopen(self: &Arc<Self>, file: RunFile, sums: Sums) -> io::Result<FileWriter> {
        let descriptor = self.host.open(&file.path, Access::Write).writing(&file.path)?;
        Ok(self.writer(file, descriptor, sums))
    }

    fn writer(
        self: &Arc<Self>,
        file: RunFile,
        descriptor: Arc<dyn File>,
        sums: Sums,
    ) -> FileWriter {
        FileWriter {
            folder: self.clone(),
            file,
            descriptor,
            piece: Piece::zeroed(&*self.host),
            filled: 0,
            is_cached: self.is_of_interest(),
            bypass: None,
            booking: None,
            is_optional: false,
            sums,
        }
    }

    /// Tells that clients read the past here, and so probably will again.
    #[inline]
    pub fn note_interest(&self) {
        if !self.asked.load(Relaxed) {
            self.asked.store(true, Relaxed);
        }
    }

    fn is_of_interest(&self) -> bool {
        let mut asked_at = self.asked_at.lock();
        if self.asked.swap(false, Relaxed) {
            *asked_at = Some(self.host.now());
        }
        asked_at.is_some_and(|at| self.host.now() - at < INTEREST)
    }
}

pub struct RunFile {
    pub host: Arc<dyn Host>,
    pub path: PathBuf,
    pub group: GroupId,
    pub number: u64,
    pub bytes: u64,
    /// `None` when descriptors ran short, as they may with 2,000 books. Each read then opens one.
    descriptor: Option<Arc<dyn File>>,
    /// Set if its bytes are in the archive, and not on this disk.
    object: Option<Box<Object>>,
    /// Whether a durable manifest names the file. If none does, it goes with its last reader.
    pub kept: AtomicBool,
    unwanted: Unwanted,
}

impl RunFile {
    pub fn open(&self) -> io::Result<Arc<dyn File>> {
        self.host.open(&self.path, Access::Read).in_file(&self.path)
    }

    fn keep_open(&mut self, descriptor: Arc<dyn File>) {
        let budget = run_descriptors(self.host.open_files_max() as usize) as u64;
        let take = |held| (held < budget).then_some(held + 1);
        self.descriptor = DESCRIPTORS.fetch_update(SeqCst, SeqCst, take).ok().map(|_| descriptor);
    }

    /// For a file that is read less often than others, and so leaves them half of the descriptors.
    pub fn close_if_short(&mut self) {
        if 2 * DESCRIPTORS.load(SeqCst)
            > run_descriptors(self.host.open_files_max() as usize) as u64
        {
            self.close();
        }
    }

    pub fn close(&mut self) {
        if self.descriptor.take().is_some() {
            DESCRIPTORS.fetch_sub(1, SeqCst);
        }
    }

    pub fn is_archived(&self) -> bool {
        self.object.is_some()
    }

    pub fn source(&self, patience: Patience) -> Source<'_> {
        Source { file: self, parts: &NO_PARTS, patience }
    }

    /// Reads the rest of the file through `take`, and returns the checksum of the whole. The outer
    /// error is this disk's, the inner is `take`'s.
    pub fn read_after(
        &self,
        prefix: Prefix,
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<io::Result<u32>> {
        let piece_bytes = self.host.piece_bytes();
        let mut buffer = vec![0; self.bytes.min(piece_bytes as u64) as usize];
        let mut stream = Stream::open(self)?;
        let mut checksum = crc32fast::Hasher::new_with_initial(prefix.checksum);
        for offset in (prefix.bytes..self.bytes).step_by(piece_bytes) {
            let piece = &mut buffer[..(self.bytes - offset).min(piece_bytes as u64) as usize];
            match &mut stream {
                Some(stream) => stream.read(self, offset, piece)?,
                None => self.source(Patience::ReadAhead).read(offset, piece)?,
            }
            checksum.update(piece);
            if let Err(error) = take(piece) {
                return Ok(Err(error));
            }
        }
        Ok(Ok(checksum.finalize()))
    }
}

/// The start of a file.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Prefix {
    pub bytes: u64,
    pub checksum: u32,
}

#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub file: &'a RunFile,
    parts: &'a Parts,
    patience: Patience,
}

impl<'a> Source<'a> {
    pub fn with_parts(self, parts: &'a Parts) -> Self {
        Self { parts, ..self }
    }

    /// For a block whose neighbours are of no use.
    pub fn sparsely(self) -> Self {
        let reads_ahead = self.patience == Patience::ReadAhead;
        if reads_ahead { Self { patience: Patience::Wait, ..self } } else { self }
    }

    /// Where to read a block that may be in a part.
    #[inline]
    pub fn locate(self, offset: u64) -> io::Result<(Self, u64)> {
        self.parts.locate(self.file, offset).map(|(file, offset)| (Self { file, ..self }, offset))
    }

    pub fn read(self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut read = |descriptor: &Arc<dyn File>| descriptor.read(buffer, offset, self.patience);
        match &self.file.descriptor {
            Some(descriptor) => read(descriptor),
            None if let Some(object) = &self.file.object => {
                return object.read(offset, buffer, self.patience);
            }
            None => read(&self.file.open()?),
        }
        .in_file(&self.file.path)
    }
}

/// Reads much of one file, in order and once.
pub struct Stream {
    bypass: Bypass,
    piece: Piece,
    /// The part of the file that is in the piece.
    held: Range<u64>,
}

impl Stream {
    /// None for a file that is better read in the ordinary way.
    pub fn open(file: &RunFile) -> io::Result<Option<Self>> {
        if file.bytes < BYPASSED_PIECES_MIN * file.host.piece_bytes() as u64 {
            return Ok(None);
        }
        let bypass = Bypass::open(&*file.host, &file.path, false).in_file(&file.path)?;
        Ok(Some(Self { bypass, piece: Piece::zeroed(&*file.host), held: 0..0 }))
    }

    pub fn read(&mut self, file: &RunFile, mut offset: u64, mut rest: &mut [u8]) -> io::Result<()> {
        while !rest.is_empty() {
            ensure(offset < file.bytes, "a block lies outside its file").in_file(&file.path)?;
            if !self.held.contains(&offset) {
                let start = offset - offset % PAGE_BYTES as u64;
                let bytes = (file.bytes - start).min(self.piece.bytes().len() as u64);
                self.held = 0..0;
                self.bypass.read(self.piece.bytes(), start, bytes as usize).in_file(&file.path)?;
                self.held = start..start + bytes;
            }
            let count = rest.len().min((self.held.end - offset) as usize);
            let (part, later) = rest.split_at_mut(count);
            part.copy_from_slice(
                &self.piece.bytes()[(offset - self.held.start) as usize..][..count],
            );
            (offset, rest) = (offset + count as u64, later);
        }
        Ok(())
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        self.close();
        if !*self.kept.get_mut() {
            self.unwanted.lock().push(std::mem::take(&mut self.path));
        }
    }
}

pub struct FileWriter {
    pub folder: Arc<RunFolder>,
    file: RunFile,
    descriptor: Arc<dyn File>,
    /// What has been appended and not yet written.
    piece: Piece,
    filled: usize,
    /// Whether what is written from now on is to stay in the page cache.
    pub is_cached: bool,
    bypass: Option<Bypass>,
    booking: Option<Arc<Booking>>,
    is_optional: bool,
    sums: Sums,
}

impl FileWriter {
    pub fn paced(self, booking: Booking) -> Self {
        Self { booking: Some(booking.into()), ..self }
    }

    /// A new file for the same job.
    pub fn sibling(&self) -> io::Result<Self> {
        Ok(Self {
            booking: self.booking.clone(),
            ..self.folder.create(self.file.group, self.sums.seed)?
        })
    }

    /// For a file that frees more room than it takes. It may use half of what is kept free, and then fails
    /// without stopping the node.
    pub fn optional(self) -> Self {
        Self { is_optional: true, ..self }
    }

    pub fn seed(&self) -> u64 {
        self.sums.seed
    }

    pub fn number(&self) -> u64 {
        self.file.number
    }

    pub fn path(&self) -> &Path {
        &self.file.path
    }

    pub fn offset(&self) -> u64 {
        self.file.bytes + self.filled as u64
    }

    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            // Pieces end on round offsets, so that the kernel can use large pages and writes each once.
            let piece_bytes = self.piece.bytes().len();
            let room = piece_bytes - self.offset() as usize % piece_bytes;
            let (part, rest) = bytes.split_at(room.min(bytes.len()));
            self.piece.bytes()[self.filled..][..part.len()].copy_from_slice(part);
            (self.filled, bytes) = (self.filled + part.len(), rest);
            if part.len() == room {
                if let Some(booking) = &self.booking {
                    booking.spend(piece_bytes, &*self.folder.host, &self.folder.closing)?;
                }
                self.write_out()?;
            }
        }
        Ok(())
    }

    fn write_out(&mut self) -> io::Result<()> {
        self.folder.closing.check()?;
        let RunFolder { host, path, kept_free, .. } = &*self.folder;
        if self.is_optional
            && host.free_bytes(path).is_ok_and(|it| it < kept_free.load(Relaxed) / 2)
        {
            return Err(unavailable("the disk has no room"));
        }
        let (offset, path, piece_bytes) =
            (self.file.bytes, &self.file.path, self.piece.bytes().len());
        let piece = &self.piece.bytes()[..std::mem::take(&mut self.filled)];
        let end = offset + piece.len() as u64;
        if piece.len() == piece_bytes && !self.is_cached {
            let bypass =
                self.bypass.take().map_or_else(|| Bypass::open(&*self.file.host, path, true), Ok);
            self.bypass.insert(bypass.writing(path)?).write(piece, offset).writing(path)?;
        } else {
            self.descriptor.write(piece, offset).writing(path)?;
            if !piece.is_empty() && end.is_multiple_of(piece_bytes as u64) {
                self.descriptor.write_back(offset, piece.len()).writing(path)?;
            }
        }
        self.sums.update(piece);
        self.file.bytes = end;
        self.folder.counters.book_bytes_written.add(piece.len() as u64);
        Ok(())
    }

    /// A second way into the file, to read what has been appended so far.
    pub fn reader(&mut self) -> io::Result<RunFile> {
        self.write_out()?;
        let RunFile { group, number, bytes, .. } = self.file;
        let (path, kept) = (self.file.path.clone(), AtomicBool::new(true));
        let (host, unwanted) = (self.file.host.clone(), self.file.unwanted.clone());
        let mut reader = RunFile {
            host,
            path,
            group,
            number,
            bytes,
            descriptor: None,
            object: None,
            kept,
            unwanted,
        };
        reader.keep_open(self.descriptor.clone());
        Ok(reader)
    }

    /// Returns the whole pieces that are written, and their checksums.
    pub fn suspend(self) -> (RunFile, Sums) {
        (self.file, self.sums)
    }

    /// For a file that need not outlast the process.
    pub fn finish_unsynced(mut self) -> io::Result<RunFile> {
        self.write_out()?;
        self.file.keep_open(self.descriptor);
        Ok(self.file)
    }

    /// Makes the file durable, and returns it with its checksums.
    pub fn finish(mut self) -> io::Result<(RunFile, Sums)> {
        self.write_out()?;
        self.descriptor.sync_data().writing(&self.file.path)?;
        self.folder.host.sync_folder(&self.folder.path).writing(&self.folder.path)?;
        self.file.keep_open(self.descriptor);
        Ok((self.file, self.sums))
    }
}
