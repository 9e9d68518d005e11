//! The log's files, which are numbered without gaps.
//!
//! A sync that only overwrites blocks needs no change to the file system's own records, which
//! halves its time. So a new file starts as the *spare*, if there is one: an old file that is no
//! longer needed, or else one that was filled with zeros.
//!
//! So until its first write, all that a file holds may be a client's choice. Only its name can be
//! trusted, and that has the secret by which its frames are known (`record.rs`). Under another secret
//! a file would seem unwritten, and be deleted, so the name has a checksum.
//!
//! No file tells that a later one exists. So an empty file is named after the newest that has a frame.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use super::index::Place;
use crate::background::Closing;
use crate::budget::Budget;
use crate::cache::{Bypass, PAGE_BYTES, Patience, Piece};
use crate::failure::{Outcome, damaged};
use crate::folder::LOG;
use crate::host::{Access, File, Host, name_of};

pub type FileNumber = u32;

const ENDING: &str = ".raftlog";
const NEWEST: &str = "newest-";
const SPARE: &str = "spare";
const DRAFT_SPARE: &str = "spare.draft";
/// Above what a node logs at its top rate. A log that overtakes the zeros goes on without them.
const ZEROS_PER_SECOND: u64 = 192 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    pub number: FileNumber,
    /// Drawn for this use of the file.
    pub secret: u64,
}

impl FileName {
    fn spell(self) -> String {
        let stem = format!("{:010}-{:016x}", self.number, self.secret);
        format!("{stem}-{:08x}{ENDING}", crc32fast::hash(stem.as_bytes()))
    }

    fn parse(name: &str) -> Option<Self> {
        let mut fields = name.split('-');
        let number = fields.next()?.parse().ok()?;
        let secret = u64::from_str_radix(fields.next()?, 16).ok()?;
        Some(Self { number, secret }).filter(|parsed| parsed.spell() == name)
    }
}

pub struct LogFile {
    pub number: FileNumber,
    secret: u64,
    pub path: PathBuf,
    pub file: Arc<dyn File>,
}

impl LogFile {
    pub fn name(&self) -> FileName {
        FileName { number: self.number, secret: self.secret }
    }

    pub fn read(&self, place: Place, patience: Patience) -> io::Result<Vec<u8>> {
        let mut spelled = vec![0; place.bytes as usize];
        self.file.read(&mut spelled, place.offset.into(), patience).in_file(&self.path)?;
        Ok(spelled)
    }

    pub fn bytes(&self) -> io::Result<u64> {
        self.file.bytes().in_file(&self.path)
    }
}

pub struct Files {
    host: Arc<dyn Host>,
    folder: PathBuf,
    /// Only the upkeep sets it, and only the writer clears it.
    has_spare: AtomicBool,
}

impl Files {
    pub fn new(host: &Arc<dyn Host>, data_folder: &Path) -> Self {
        let folder = data_folder.join(LOG);
        Self {
            host: host.clone(),
            has_spare: AtomicBool::new(host.has(&folder.join(SPARE))),
            folder,
        }
    }

    /// In order.
    pub fn names(&self) -> io::Result<Vec<FileName>> {
        let files = self.host.list(&self.folder).in_file(&self.folder)?;
        let mut names = Vec::new();
        for (file, _) in &files {
            let Some(name) = name_of(file).filter(|it| it.ends_with(ENDING)) else { continue };
            let name = FileName::parse(name).ok_or_else(|| damaged("its name fails its checksum"));
            names.push(name.in_file(file)?);
        }
        names.sort_unstable();
        Ok(names)
    }

    /// A file that is known to have had a frame.
    pub fn noted_newest(&self) -> io::Result<Option<FileNumber>> {
        let files = self.host.list(&self.folder).in_file(&self.folder)?;
        Ok(files.iter().filter_map(|it| name_of(&it.0)?.strip_prefix(NEWEST)?.parse().ok()).max())
    }

    pub fn note_newest(&self, number: FileNumber) -> io::Result<()> {
        let path = |number| self.folder.join(format!("{NEWEST}{number}"));
        match self.noted_newest()? {
            Some(last) => self.host.rename(&path(last), &path(number))?,
            None => self.host.write_synced(&path(number), &[])?,
        }
        self.host.sync_folder(&self.folder)
    }

    /// Whether there is a file beyond number 0, in whatever format.
    pub fn has_later_files(&self) -> io::Result<bool> {
        let is_later = |name: &str| name.ends_with(ENDING) && !name.starts_with("0000000000");
        let files = self.host.list(&self.folder).in_file(&self.folder)?;
        Ok(files.iter().filter_map(|(file, _)| name_of(file)).any(is_later))
    }

    fn path(&self, name: FileName) -> PathBuf {
        self.folder.join(name.spell())
    }

    pub fn open(&self, name: FileName) -> io::Result<LogFile> {
        let path = self.path(name);
        let file = self.host.open(&path, Access::Write).in_file(&path)?;
        Ok(LogFile { number: name.number, secret: name.secret, path, file })
    }

    /// Durably, so that no power cut brings one back beside a new file of its number.
    pub fn remove<'a>(&self, names: impl Iterator<Item = &'a FileName>) -> io::Result<()> {
        for path in names.map(|name| self.path(*name)) {
            self.host.remove_file(&path).writing(&path)?;
        }
        self.host.sync_folder(&self.folder).writing(&self.folder)
    }

    /// The name is durable before anything is written, so no frame lands under a file's old name.
    pub fn create(&self, number: FileNumber) -> io::Result<LogFile> {
        let name = FileName { number, secret: self.host.secret() };
        let path = self.path(name);
        // Without a spare the file starts empty, which is only slower.
        if self.has_spare() {
            self.host.rename(&self.folder.join(SPARE), &path).writing(&path)?;
            self.has_spare.store(false, SeqCst);
        } else {
            self.host
                .open(&path, Access::Create)
                .and_then(|file| file.sync_all())
                .writing(&path)?;
        }
        self.host.sync_folder(&self.folder).and_then(|()| self.open(name)).writing(&path)
    }

    pub fn has_spare(&self) -> bool {
        self.has_spare.load(SeqCst)
    }

    pub fn make_spare(&self, bytes: u64, closing: &Closing) -> io::Result<()> {
        let path = self.folder.join(DRAFT_SPARE);
        let (draft, mut zeros) =
            (self.host.open(&path, Access::Replace)?, Piece::zeroed(&*self.host));
        let bypass = Bypass::open(&*self.host, &path, true)?;
        let booking = Budget::default().book(ZEROS_PER_SECOND, Duration::from_secs(1));
        for offset in (0..bytes).step_by(zeros.bytes().len()) {
            booking.spend(zeros.bytes().len(), &*self.host, closing)?;
            let count =
                zeros.bytes().len().min((bytes - offset) as usize).next_multiple_of(PAGE_BYTES);
            bypass.write(&zeros.bytes()[..count], offset)?;
        }
        draft.sync_all()?;
        self.keep_as_spare(&path)
    }

    fn keep_as_spare(&self, path: &Path) -> io::Result<()> {
        self.host.rename(path, &self.folder.join(SPARE)).writing(path)?;
        self.has_spare.store(true, SeqCst);
        Ok(())
    }

    /// For a file that may be damaged. It is no spare, and no power cut may bring it back.
    pub fn discard(&self, old: LogFile, closing: &Closing) -> io::Result<()> {
        self.host.delete_gently(&old.path, closing)?;
        self.host.sync_folder(&self.folder)
    }

    /// Takes a file that the log no longer needs. One of `full_bytes` can become the spare.
    pub fn recycle(&self, old: LogFile, full_bytes: u64, closing: &Closing) -> io::Result<()> {
        if !self.has_spare() && old.bytes()? >= full_bytes {
            old.file.forget(0..0);
            return self.keep_as_spare(&old.path);
        }
        self.host.delete_gently(&old.path, closing)
    }
}
