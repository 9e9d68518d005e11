//! A node's disk: the data folder, one log for all its groups, and a book for each.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use meridian_engine::{Account, Decision, Entry, LogBatch, Slot, Stored};
use meridian_model::*;
use meridian_time::Timestamp;

/// The exit code of a process that stopped because it could not trust or write its disk.
pub const EXIT_DISK_FAILED: i32 = 74;

/// How books keep their history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Fjall,
    Runs,
}

/// Whose data a folder holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    pub cluster: String,
    pub node: NodeId,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The most log that the lanes keep between them: lanes × (retained + unsaved bytes).
    pub log_bytes: u64,
    /// Shared by all the checkpoint copies that this node serves.
    pub copy_bytes_per_second: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self { log_bytes: 2 << 30, copy_bytes_per_second: 128 << 20 }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the data folder {0} is in use by another process")]
    InUse(PathBuf),
    #[error("the data folder {0} already holds a node's data")]
    AlreadyFormatted(PathBuf),
}

/// Counters for the node's metrics.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub log_syncs: u64,
    pub log_sync_nanos: u64,
    pub log_bytes_written: u64,
    pub checkpoints: u64,
    pub merges: u64,
    pub book_bytes_written: u64,
}

/// An open data folder. Clones share it, and it closes with the last of them.
#[derive(Clone)]
pub struct Store(());

impl Store {
    /// Formats an absent or empty folder with `Engine::founding_writes`, all or nothing.
    pub fn create(_folder: &Path, _label: &Label, _founding: LogBatch) -> Result<(), OpenError> {
        unimplemented!()
    }
    /// Returns every replica, by group. An absent or empty folder becomes a node with none.
    pub fn open(
        _folder: &Path,
        _label: &Label,
        _options: Options,
    ) -> Result<(Store, Vec<Stored<Book>>), OpenError> {
        unimplemented!()
    }
    pub fn disk(&self) -> Disk {
        unimplemented!()
    }
    /// One lane's way into the log. The log's thread calls `persisted` with the number of the
    /// lane's newest written batch, so it must not block.
    pub fn log(&self, _persisted: impl Fn(u64) + Send + Sync + 'static) -> Log {
        unimplemented!()
    }
    /// Writes the newest checkpoint of `group` to a peer that is in [`Store::receive_copy`]. Blocks.
    pub fn send_copy(&self, _group: GroupId, _stream: impl Write) -> io::Result<()> {
        unimplemented!()
    }
    /// Stages what [`Store::send_copy`] wrote, for `Input::Fetched`. Blocks.
    pub fn receive_copy(&self, _group: GroupId, _stream: impl Read) -> io::Result<Book> {
        unimplemented!()
    }
    pub fn stats(&self) -> Stats {
        unimplemented!()
    }
}

pub struct Log(());

impl Log {
    /// Queues the batch and returns.
    pub fn persist(&self, _batch: LogBatch) {
        unimplemented!()
    }
}

pub struct Disk(());

impl meridian_engine::Disk for Disk {
    type Book = Book;
    fn entries(&self, _: GroupId, _: u64, _: u64, _: u64) -> Vec<Entry> {
        unimplemented!()
    }
    fn reset(&mut self, _: GroupId) -> Book {
        unimplemented!()
    }
    fn install(&mut self, _: GroupId, _: &mut Book) {
        unimplemented!()
    }
}

/// `Send`, but not `Sync`.
pub struct Book(std::marker::PhantomData<std::cell::Cell<()>>);

impl meridian_engine::Book for Book {
    fn wallets(&self) -> u32 {
        unimplemented!()
    }
    fn find(&self, _: WalletId) -> Option<Slot> {
        unimplemented!()
    }
    fn account(&self, _: Slot) -> Account {
        unimplemented!()
    }
    fn open(&mut self, _: Timestamp, _: Terms, _: &[WalletId]) {
        unimplemented!()
    }
    fn post(&mut self, _: Slot, _: Position, _: i64) {
        unimplemented!()
    }
    fn balance_at(&self, _: Slot, _: Timestamp) -> i64 {
        unimplemented!()
    }
    fn statement(&self, _: Slot, _: Position, _: Timestamp, _: usize) -> Vec<StatementLine> {
        unimplemented!()
    }
    fn decide(&mut self, _: &Decision) {
        unimplemented!()
    }
    fn decision(&self, _: Identity) -> Option<Decision> {
        unimplemented!()
    }
    fn journal(&self, _: Position, _: Timestamp, _: usize) -> Vec<Commit> {
        unimplemented!()
    }
    fn checkpoint(&mut self, _: Arc<[u8]>) {
        unimplemented!()
    }
    fn saved(&self) -> Option<Arc<[u8]>> {
        unimplemented!()
    }
}
