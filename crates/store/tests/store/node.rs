//! A data folder with the little of a node that it takes to use one.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use meridian_engine::{Book as _, LogBatch, LogWrite, ReplicaState, Stored};
use meridian_model::{GroupId, NodeId};
use meridian_store::{Book, Label, Log, OpenError, Options, Store};

/// Its first merge at each level takes eight runs, like the later ones.
pub const GROUP: GroupId = 8;
pub const SOURCE: NodeId = 7;
/// Enough for 1,500 transfers.
pub const FILTER_BYTES: u64 = 4_096;
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(120);

pub fn label() -> Label {
    Label { cluster: "test".into(), node: 1, shape: "round".into() }
}

/// The log is small, so that tests reach its rotation and purging. So is the memory for filters.
pub fn options() -> Options {
    Options {
        log_bytes: 512 << 10,
        copy_bytes_per_second: u64::MAX,
        filter_bytes: FILTER_BYTES,
        ..Options::default()
    }
}

pub fn state() -> ReplicaState {
    ReplicaState { replica: 1, term: 2, vote: 3, commit: 4, ..ReplicaState::default() }
}

pub fn founding() -> LogBatch {
    LogBatch { number: 0, writes: vec![(GROUP, LogWrite::State(state()))], sync: true }
}

pub fn create() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    Store::create(folder.path(), &label(), founding()).unwrap();
    folder
}

pub struct Node {
    pub store: Store,
    /// What the receiver of a copy calls it.
    pub id: meridian_model::NodeId,
    log: Log,
    persisted: Receiver<u64>,
    batches: u64,
}

impl Node {
    pub fn try_open(folder: &Path) -> Result<(Self, Vec<Stored<Book>>), OpenError> {
        Self::try_open_with(folder, options())
    }

    pub fn try_open_with(
        folder: &Path,
        options: Options,
    ) -> Result<(Self, Vec<Stored<Book>>), OpenError> {
        let (store, stored) = Store::open(folder, &label(), options)?;
        let (sender, persisted) = channel();
        let log = store.log(move |number| sender.send(number).unwrap_or(()));
        Ok((Self { store, id: SOURCE, log, persisted, batches: 0 }, stored))
    }

    /// With the book of [`GROUP`].
    pub fn open(folder: &Path) -> (Self, Book) {
        let (node, stored) = Self::try_open(folder).unwrap();
        (node, stored.into_iter().find(|stored| stored.group == GROUP).unwrap().book)
    }

    pub fn queue(&mut self, writes: Vec<(GroupId, LogWrite)>) {
        self.batches += 1;
        self.log.persist(LogBatch { number: self.batches, writes, sync: true });
    }

    pub fn write(&mut self, writes: Vec<(GroupId, LogWrite)>) {
        self.queue(writes);
        while self.persisted.recv_timeout(PATIENCE).unwrap() != self.batches {}
    }

    pub fn restart(self, folder: &Path) -> Self {
        drop(self);
        Self::open(folder).0
    }

    /// One round of a copy.
    pub fn copy_from(&self, source: &Node) -> io::Result<Book> {
        self.copy_while(source, |_| true)
    }

    /// `goes_on` is told how many bytes have come, and may break the connection.
    pub fn copy_while(
        &self,
        source: &Node,
        mut goes_on: impl FnMut(u64) -> bool,
    ) -> io::Result<Book> {
        let mut count = 0;
        self.copy_listening(source, |bytes| {
            count += bytes.len() as u64;
            goes_on(count)
        })
    }

    pub fn copy_listening(
        &self,
        source: &Node,
        listen: impl FnMut(&[u8]) -> bool,
    ) -> io::Result<Book> {
        let ((ours, theirs), from, source) = (UnixStream::pair()?, source.id, &source.store);
        std::thread::scope(|scope| {
            scope.spawn(move || source.send_copy(GROUP, theirs));
            self.store.fetch(GROUP, from).run(|| Ok(Tapped(ours, listen)))
        })
    }
}

struct Tapped<F>(UnixStream, F);

impl<F: FnMut(&[u8]) -> bool> Read for Tapped<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(buffer)?;
        if self.1(&buffer[..count]) { Ok(count) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    }
}

impl<F> Write for Tapped<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Tests use a number as the engine's state.
pub fn saved(book: &Book) -> Option<u64> {
    book.saved().map(|state| u64::from_le_bytes(state[..].try_into().unwrap()))
}

pub fn save(book: &mut Book, number: u64) {
    book.checkpoint(number.to_le_bytes().into());
    wait_until("the checkpoint is saved", || saved(book) == Some(number));
}

/// Every file under `folder` whose name ends so, in order of name.
pub fn files(folder: &Path, ending: &str) -> Vec<PathBuf> {
    let mut found = Vec::new();
    for path in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            found.extend(files(&path, ending));
        } else if path.to_str().unwrap().ends_with(ending) {
            found.push(path);
        }
    }
    found.sort();
    found
}

/// Takes a file out of the page cache.
pub fn evict(file: &Path) {
    if let Ok(file) = std::fs::File::open(file) {
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
}
