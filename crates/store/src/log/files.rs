//! The log's files, as raft-engine sees them. This layer adds two things.
//!
//! A sync that only overwrites blocks needs no change to the file system's own records, which
//! halves its time. raft-engine recycles files once the log has reached its full size; until then
//! new files start as a spare that was filled with zeros beforehand.
//!
//! And a failed write or sync stops the process with advice, where raft-engine would panic.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use crate::background::Closing;
use crate::failure::Outcome;
use crate::folder::LOG;
use crate::system::write_back;

const SPARE: &str = "spare";
const DRAFT_SPARE: &str = "spare.draft";
const ZEROS_BYTES: usize = 256 << 10;

pub struct Files {
    folder: Arc<Path>,
    /// Whether the newest file was an old one reused. If so the next will be too.
    recycling: AtomicBool,
}

impl Files {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), recycling: AtomicBool::new(false) }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.join(LOG).join(name)
    }

    pub fn prepare_spare(&self, bytes: u64, closing: &Closing) -> io::Result<()> {
        if self.recycling.load(Relaxed) || self.path(SPARE).try_exists()? {
            return Ok(());
        }
        let (draft, zeros) = (File::create(self.path(DRAFT_SPARE))?, vec![0; ZEROS_BYTES]);
        for offset in (0..bytes).step_by(ZEROS_BYTES) {
            closing.check()?;
            draft.write_all_at(&zeros, offset)?;
            write_back(&draft, offset, ZEROS_BYTES)?;
        }
        draft.sync_all()?;
        fs::rename(self.path(DRAFT_SPARE), self.path(SPARE))
    }

    fn handle(&self, path: &Path, create: bool) -> io::Result<LogFile> {
        let file = File::options().read(true).write(true).create(create).truncate(false).open(path);
        Ok(LogFile { file: file.in_file(path)?, folder: self.folder.clone() })
    }
}

fn is_append_file(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "raftlog")
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Place;
    type Writer = Place;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        if is_append_file(path.as_ref()) {
            self.recycling.store(false, Relaxed);
            // Without a spare the file starts empty, which is only slower.
            let _ = fs::rename(self.path(SPARE), &path);
        }
        self.handle(path.as_ref(), true)
    }

    fn open<P: AsRef<Path>>(&self, path: P, _: Permission) -> io::Result<LogFile> {
        self.handle(path.as_ref(), false)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn reuse<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.recycling.store(true, Relaxed);
        fs::rename(from, to)
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<Place> {
        Ok(Place { file, offset: 0 })
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<Place> {
        Ok(Place { file, offset: 0 })
    }
}

pub struct LogFile {
    file: File,
    folder: Arc<Path>,
}

impl Handle for LogFile {
    fn truncate(&self, bytes: usize) -> io::Result<()> {
        self.file.set_len(bytes as u64)
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.file.metadata()?.len() as usize)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().or_stop(&self.folder);
        Ok(())
    }
}

/// An offset in a file that several threads share.
pub struct Place {
    file: Arc<LogFile>,
    offset: u64,
}

impl Read for Place {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.file.read_at(buffer, self.offset)?;
        self.offset += count as u64;
        Ok(count)
    }
}

impl Write for Place {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.file.write_all_at(bytes, self.offset).or_stop(&self.file.folder);
        self.offset += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Place {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.offset = match to {
            SeekFrom::Start(offset) => offset,
            SeekFrom::Current(by) => self.offset.saturating_add_signed(by),
            SeekFrom::End(by) => (self.file.file_size()? as u64).saturating_add_signed(by),
        };
        Ok(self.offset)
    }
}

impl WriteExt for Place {
    fn truncate(&mut self, bytes: usize) -> io::Result<()> {
        self.offset = bytes as u64;
        self.file.truncate(bytes)
    }

    /// Reserving blocks without writing them gains little, so a file with no spare just grows.
    fn allocate(&mut self, _offset: usize, _bytes: usize) -> io::Result<()> {
        Ok(())
    }
}
