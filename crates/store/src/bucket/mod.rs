//! A node's way into the archive's object store.
//!
//! ```text
//! <group>/<id>-rows.<part>      a run's bytes
//! <group>/<id>-totals.<part>    each wallet's sum over that run and all before it
//! ```
//!
//! An *object* is stored as parts, and a part as *chunks*. Each chunk ends with a checksum that binds it
//! to its place, so the store can withhold an answer but cannot change one. Nothing is ever deleted.
//!
//! **Only a thread inside [`fetching`] waits for the store.** Any other read is served from a cache of
//! chunks, or fails with [`Missed`]. No failure here is damage to the replica.

mod cache;
mod upload;

use std::cell::Cell;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fmt, io};

use meridian_model::GroupId;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cache::Patience;
use crate::host::Host;
use crate::stats::Counters;
use cache::Cache;
pub use upload::Upload;

const CHUNK_BYTES: u64 = 16 << 10;
const CHECKSUM_BYTES: u64 = 8;
/// A chunk with its checksum.
pub const STORED_CHUNK_BYTES: u64 = CHUNK_BYTES + CHECKSUM_BYTES;
const PART_CHUNKS: u64 = 256;
const READ_AHEAD_CHUNKS: u64 = 16;
const CACHE_BYTES: usize = 128 << 20;
const WARNING_PERIOD: Duration = Duration::from_secs(10);
/// No file system gives this kind of error.
const UNAVAILABLE: io::ErrorKind = io::ErrorKind::AddrNotAvailable;

/// Both calls block, and must give up in time.
pub trait ObjectStore: Send + Sync {
    /// Durable when it returns. After an error it may have taken effect.
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()>;
    /// The range is whole chunks of [`STORED_CHUNK_BYTES`], of which the last of a name may be short.
    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>>;
}

/// An error that costs only the work that met it, which can be tried again.
pub fn unavailable(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(UNAVAILABLE, why)
}

pub fn is_unavailable(error: &io::Error) -> bool {
    error.kind() == UNAVAILABLE
}

thread_local! {
    static MAY_WAIT: Cell<bool> = const { Cell::new(false) };
}

/// Lets `read` wait for the object store.
pub fn fetching<T>(read: impl FnOnce() -> T) -> T {
    let (before, result) = (MAY_WAIT.replace(true), read());
    MAY_WAIT.set(before);
    result
}

pub struct Bucket {
    /// Not set on a node that was started without an archive. It may still hold stubs.
    pub objects: OnceLock<Arc<dyn ObjectStore>>,
    cache: Mutex<Cache<(Name, u64)>>,
    warned_at: Mutex<Option<Duration>>,
    host: Arc<dyn Host>,
    counters: Arc<Counters>,
}

impl Bucket {
    pub fn new(host: Arc<dyn Host>, counters: Arc<Counters>) -> Self {
        let cache = Mutex::new(Cache::new(CACHE_BYTES));
        Self { objects: OnceLock::new(), cache, warned_at: Mutex::default(), host, counters }
    }

    fn call<T>(
        &self,
        name: &str,
        call: impl FnOnce(&dyn ObjectStore) -> io::Result<T>,
    ) -> io::Result<T> {
        let unset = || io::Error::other("this node was started without --archive");
        self.objects.get().ok_or_else(unset).and_then(|it| call(&**it)).map_err(|error| {
            self.counters.archive_failures.add(1);
            let (mut warned_at, now) = (self.warned_at.lock(), self.host.now());
            if warned_at.is_none_or(|at| now >= at + WARNING_PERIOD) {
                *warned_at = Some(now);
                tracing::warn!(object = name, %error, "the archive's object store failed");
            }
            unavailable(format!("{name}: {error}"))
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Content {
    Rows,
    Totals,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Name {
    pub group: GroupId,
    /// Random, so no replica ever writes over an object that a stub names.
    pub id: u128,
    pub content: Content,
}

impl fmt::Display for Name {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let content = if self.content == Content::Rows { "rows" } else { "totals" };
        write!(out, "{}/{:032x}-{content}", self.group, self.id)
    }
}

#[derive(Clone)]
pub struct Object {
    pub bucket: Arc<Bucket>,
    pub name: Name,
    /// Of its checksums. It is a secret from the store.
    pub seed: u64,
    pub bytes: u64,
}

/// A chunk that a read needed, and could not wait for.
#[derive(Clone, thiserror::Error)]
#[error("chunk {chunk} of {} has not been fetched", object.name)]
pub struct Missed {
    object: Object,
    chunk: u64,
}

impl fmt::Debug for Missed {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}

impl Missed {
    pub fn of(error: &io::Error) -> Option<Self> {
        error.get_ref()?.downcast_ref().cloned()
    }

    pub fn read(&self) -> io::Result<()> {
        self.object.chunk(self.chunk..self.chunk + READ_AHEAD_CHUNKS).map(drop)
    }
}

impl Object {
    pub fn read(&self, mut offset: u64, mut rest: &mut [u8], patience: Patience) -> io::Result<()> {
        let end = offset.saturating_add(rest.len() as u64);
        crate::failure::ensure(end <= self.bytes, "a block lies outside its object")?;
        let ahead = if patience == Patience::ReadAhead { READ_AHEAD_CHUNKS } else { 0 };
        while !rest.is_empty() {
            let chunk = self.chunk(offset / CHUNK_BYTES..end.div_ceil(CHUNK_BYTES) + ahead)?;
            let bytes = &chunk[(offset % CHUNK_BYTES) as usize..];
            let (part, later) = rest.split_at_mut(bytes.len().min(rest.len()));
            part.copy_from_slice(&bytes[..part.len()]);
            (offset, rest) = (offset + part.len() as u64, later);
        }
        Ok(())
    }

    /// The first of these chunks. If it must be fetched, the others of its part come with it.
    fn chunk(&self, Range { start, end }: Range<u64>) -> io::Result<Arc<[u8]>> {
        if let Some(chunk) = self.bucket.cache.lock().get((self.name, start)) {
            return Ok(chunk);
        }
        if !MAY_WAIT.get() {
            return Err(unavailable(Missed { object: self.clone(), chunk: start }));
        }
        let part_end = (start + 1).next_multiple_of(PART_CHUNKS);
        let chunks = self.get(start..end.min(part_end).min(self.bytes.div_ceil(CHUNK_BYTES)))?;
        self.bucket.counters.archive_fetches.add(1);
        for (number, chunk) in (start..).zip(&chunks) {
            // A lane takes this lock, so what is evicted is freed outside it.
            let evicted = self.bucket.cache.lock().insert((self.name, number), chunk.clone());
            drop(evicted);
        }
        Ok(chunks[0].clone())
    }

    /// Fetches and checks chunks of one part.
    fn get(&self, chunks: Range<u64>) -> io::Result<Vec<Arc<[u8]>>> {
        let name = self.part_name(chunks.start);
        let content = self.bytes.min(chunks.end * CHUNK_BYTES) - chunks.start * CHUNK_BYTES;
        let bytes = content + (chunks.end - chunks.start) * CHECKSUM_BYTES;
        let start = chunks.start % PART_CHUNKS * STORED_CHUNK_BYTES;
        let check = |(number, stored): (u64, &[u8])| {
            let (chunk, checksum) = stored.split_last_chunk()?;
            (self.checksum(number, chunk) == *checksum).then(|| chunk.into())
        };
        self.bucket.call(&name, |objects| {
            let stored = objects.get(&name, start..start + bytes)?;
            let checked: Option<_> =
                chunks.zip(stored.chunks(STORED_CHUNK_BYTES as usize)).map(check).collect();
            let whole = checked.filter(|_| stored.len() as u64 == bytes);
            whole.ok_or_else(|| io::Error::other("the object fails its checksum"))
        })
    }

    fn part_name(&self, chunk: u64) -> String {
        format!("{}.{}", self.name, chunk / PART_CHUNKS)
    }

    fn checksum(&self, number: u64, chunk: &[u8]) -> [u8; CHECKSUM_BYTES as usize] {
        let place = meridian_model::scatter(2 * number + self.name.content as u64);
        xxh3_64_with_seed(chunk, self.seed ^ place).to_le_bytes()
    }
}
