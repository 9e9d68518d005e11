//! A node's way into the archive's object store.
//!
//! ```text
//! <group>/<id>-rows.<part>              a run's bytes
//! <group>/<id>-totals.<part>            each wallet's sum over that run and all before it
//! <group>/<id>-rows-copy<node>.<part>   the same, of a node that has the stub from another (custody.rs)
//! ```
//!
//! An *object* is stored as parts, and a part as *chunks*. Each chunk ends with a checksum that binds it
//! to its place, so the store can withhold an answer but cannot change one. Nothing is ever deleted.
//!
//! No failure here is damage to the replica. `book/mending.rs` replaces a book that has lost an object.

mod cache;
mod custody;
mod peers;
mod proof;
mod read;
mod upload;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{GroupId, NodeId};
use meridian_time::{Span, Timestamp};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::host::Host;
use crate::stats::Counters;
pub use cache::Cache;
pub use custody::Custody;
pub use peers::{Condition, Inquiry, Peers, Period, Question, Report, Sample};
pub use read::{Missed, Object, fetching, is_fetching};
pub use upload::Upload;

const CHUNK_BYTES: u64 = 16 << 10;
const CHECKSUM_BYTES: u64 = 8;
/// A chunk with its checksum.
pub const STORED_CHUNK_BYTES: u64 = CHUNK_BYTES + CHECKSUM_BYTES;
const PART_CHUNKS: u64 = 256;
const CACHE_BYTES: usize = 128 << 20;
const WARNING_PERIOD: Duration = Duration::from_secs(10);
/// No file system gives this kind of error.
const UNAVAILABLE: io::ErrorKind = io::ErrorKind::AddrNotAvailable;

type Chunk = Arc<[u8]>;
/// Whose copy of an object is meant. None is that of the node that archived the run.
pub type Holder = Option<NodeId>;

/// Both calls block, and must give up in time, with [`io::ErrorKind::TimedOut`].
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

#[derive(Clone, Debug, thiserror::Error)]
pub enum Failure {
    /// The store has answered a read, and not with the object.
    #[error("{0}")]
    Bad(String),
    /// It answers others, and has twice not answered this one. A server may do so for an object that has rotted.
    #[error("{0}")]
    Silent(String),
    /// It says nothing of the object.
    #[error("{0}")]
    Unknown(String),
}

impl Failure {
    pub fn blames_the_object(&self) -> bool {
        matches!(self, Self::Bad(_) | Self::Silent(_))
    }
}

impl From<Failure> for io::Error {
    fn from(failure: Failure) -> Self {
        unavailable(failure)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Content {
    Rows,
    Totals,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Name {
    pub group: GroupId,
    /// No two contents get the same, so no upload writes other bytes over an object that a stub names.
    pub id: u128,
    pub content: Content,
}

impl fmt::Display for Name {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let content = if self.content == Content::Rows { "rows" } else { "totals" };
        write!(out, "{}/{:032x}-{content}", self.group, self.id)
    }
}

/// All that it takes to read an object.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Locator {
    pub name: Name,
    /// Of its checksums. It is a secret from the store.
    pub seed: u64,
    pub bytes: u64,
}

impl Locator {
    fn chunks(self) -> u64 {
        self.bytes.div_ceil(CHUNK_BYTES)
    }

    fn parts(self) -> u64 {
        self.chunks().div_ceil(PART_CHUNKS)
    }

    fn chunks_of(self, part: u64) -> Range<u64> {
        part * PART_CHUNKS..self.chunks().min((part + 1) * PART_CHUNKS)
    }

    fn bytes_of(self, chunks: Range<u64>) -> u64 {
        self.bytes.min(chunks.end.saturating_mul(CHUNK_BYTES)) - chunks.start * CHUNK_BYTES
    }

    fn part_name(self, holder: Holder, part: u64) -> String {
        let copy = holder.map_or(String::new(), |node| format!("-copy{node}"));
        format!("{}{copy}.{part}", self.name)
    }

    fn checksum(self, number: u64, chunk: &[u8]) -> [u8; CHECKSUM_BYTES as usize] {
        let place = meridian_model::scatter(2 * number + self.name.content as u64);
        xxh3_64_with_seed(chunk, self.seed ^ place).to_le_bytes()
    }
}

pub struct Remote {
    pub objects: Arc<dyn ObjectStore>,
    pub peers: Arc<dyn Peers>,
}

pub struct Bucket {
    /// Not set on a node that was started without an archive. It may still hold stubs.
    pub remote: OnceLock<Remote>,
    /// Why the last part that was to be stored was not.
    pub write_failure: Mutex<Option<String>>,
    /// The last read to end has timed out.
    pub is_silent: AtomicBool,
    /// Whether a job of `book/readers.rs` is queued or under way.
    pub is_seeking_readers: AtomicBool,
    archived_until: AtomicI64,
    cache: Mutex<Cache<(Name, u64)>>,
    /// The stubs of each group, in the order in which they were opened.
    landmarks: Mutex<BTreeMap<GroupId, Vec<Weak<Custody>>>>,
    /// It is tried first, so that a silent one does not hold up every upload.
    last_landmark_found: Mutex<Option<Locator>>,
    /// The nodes that did not read what they were last shown. They are asked last.
    unhelpful: Mutex<BTreeSet<NodeId>>,
    warned_at: Mutex<Option<Duration>>,
    host: Arc<dyn Host>,
    counters: Arc<Counters>,
}

impl Bucket {
    pub fn new(host: Arc<dyn Host>, counters: Arc<Counters>) -> Self {
        let cache = Mutex::new(Cache::new(CACHE_BYTES));
        let (remote, write_failure, landmarks, unhelpful, warned_at) = Default::default();
        let (archived_until, last_landmark_found) = Default::default();
        Self {
            remote,
            write_failure,
            is_silent: false.into(),
            is_seeking_readers: false.into(),
            archived_until,
            cache,
            landmarks,
            last_landmark_found,
            unhelpful,
            warned_at,
            host,
            counters,
        }
    }

    #[cfg(test)]
    pub fn forget_chunks(&self) {
        *self.cache.lock() = Cache::new(CACHE_BYTES);
    }

    pub fn archived_until(&self) -> Timestamp {
        Timestamp::from_nanos(self.archived_until.load(Relaxed))
    }

    pub fn note_archived(&self, until: Timestamp) {
        self.archived_until.fetch_max(until.as_nanos(), Relaxed);
    }

    /// Other nodes may move what is below `until` too, and get a minute for it.
    pub fn note_archived_elsewhere(&self, until: Timestamp) {
        self.note_archived(until - Span::from_secs(60));
    }

    fn remote(&self) -> Result<&Remote, Failure> {
        self.remote.get().ok_or_else(|| Failure::Unknown("it was started without --archive".into()))
    }

    pub fn peers(&self) -> Result<&dyn Peers, Failure> {
        Ok(&*self.remote()?.peers)
    }

    fn report(&self, failure: &Failure) {
        self.counters.archive_failures.add(1);
        let (mut warned_at, now) = (self.warned_at.lock(), self.host.now());
        if warned_at.is_none_or(|at| now >= at + WARNING_PERIOD) {
            *warned_at = Some(now);
            tracing::warn!(error = %failure, "the archive's object store failed");
        }
    }

    /// Fetches and checks chunks of one part.
    fn get(
        &self,
        object: Locator,
        holder: Holder,
        chunks: Range<u64>,
    ) -> Result<Vec<Chunk>, Failure> {
        let name = object.part_name(holder, chunks.start / PART_CHUNKS);
        let bytes = object.bytes_of(chunks.clone()) + (chunks.end - chunks.start) * CHECKSUM_BYTES;
        let start = chunks.start % PART_CHUNKS * STORED_CHUNK_BYTES;
        let failed = |error: io::Error| match error.kind() {
            io::ErrorKind::TimedOut => Failure::Unknown(format!("{name}: {error}")),
            _ => Failure::Bad(format!("{name}: {error}")),
        };
        let stored = self.remote()?.objects.get(&name, start..start + bytes).map_err(failed);
        self.is_silent.store(matches!(stored, Err(Failure::Unknown(_))), Relaxed);
        let stored = stored?;
        let check = |(number, stored): (u64, &[u8])| {
            let (chunk, checksum) = stored.split_last_chunk()?;
            (object.checksum(number, chunk) == *checksum).then(|| chunk.into())
        };
        let checked: Option<_> =
            chunks.zip(stored.chunks(STORED_CHUNK_BYTES as usize)).map(check).collect();
        let whole = checked.filter(|_| stored.len() as u64 == bytes);
        whole.ok_or_else(|| Failure::Bad(format!("{name}: the object fails its checksum")))
    }

    /// Fails unless the store answers at all. It is asked for an object that was never written.
    pub fn check_answers(&self, group: GroupId) -> Result<(), Failure> {
        let name = Name { group, id: self.host.secret().into(), content: Content::Rows };
        match self.get(Locator { name, seed: 0, bytes: 1 }, None, 0..1) {
            Err(Failure::Bad(_)) => Ok(()),
            read => read.map(drop),
        }
    }

    /// As [`Bucket::get`], but it tells a silent object from an outage.
    fn examine(
        &self,
        object: Locator,
        holder: Holder,
        chunks: Range<u64>,
    ) -> Result<Vec<Chunk>, Failure> {
        let read = || match self.get(object, holder, chunks.clone()) {
            Err(Failure::Unknown(why)) if self.check_answers(object.name.group).is_ok() => {
                Err(Failure::Silent(why))
            }
            read => read,
        };
        // The first time, an outage may just have ended.
        read().or_else(|it| if let Failure::Silent(_) = it { read() } else { Err(it) })
    }

    /// The same from the first copy that has them.
    fn get_from_any(&self, object: Locator, chunks: Range<u64>) -> Result<Vec<Chunk>, Failure> {
        match self.examine(object, None, chunks.clone()) {
            Err(failure) if failure.blames_the_object() => {
                self.get_from_others(object, (None, failure), chunks)
            }
            read => read,
        }
    }

    /// After one copy has failed. If all others are bad, that failure stands.
    fn get_from_others(
        &self,
        object: Locator,
        (failed, mut failure): (Holder, Failure),
        chunks: Range<u64>,
    ) -> Result<Vec<Chunk>, Failure> {
        let copies = self.peers()?.holders(object.name.group).into_iter().map(Some);
        for holder in [None].into_iter().chain(copies).filter(|&holder| holder != failed) {
            match self.examine(object, holder, chunks.clone()) {
                Err(Failure::Bad(_)) => {}
                // Nobody is to wait for it again and again.
                Err(silent @ Failure::Silent(_)) => failure = silent,
                read => return read,
            }
        }
        Err(failure)
    }

    /// Writes one part, and reads it back.
    fn put(
        &self,
        object: Locator,
        holder: Holder,
        part: u64,
        content: &[u8],
    ) -> Result<(), Failure> {
        let (name, chunks) = (object.part_name(holder, part), content.chunks(CHUNK_BYTES as usize));
        let mut stored = Vec::with_capacity(chunks.len() * STORED_CHUNK_BYTES as usize);
        for (number, chunk) in object.chunks_of(part).zip(chunks.clone()) {
            stored.extend_from_slice(chunk);
            stored.extend(object.checksum(number, chunk));
        }
        let written = self.remote()?.objects.put(&name, &stored);
        written.map_err(|error| Failure::Unknown(format!("{name}: {error}")))?;
        match self.get(object, holder, object.chunks_of(part)) {
            Ok(read) if read.iter().map(|chunk| &**chunk).eq(chunks) => Ok(()),
            Ok(_) => Err(Failure::Unknown(format!("{name} is not as it was written"))),
            Err(failure) => Err(Failure::Unknown(failure.to_string())),
        }
    }
}

#[test]
#[should_panic(expected = "the caches have no share")]
fn known_bug_the_archives_caches_do_not_fit_beside_a_full_ledger() {
    // All that the shares leave for the program, besides what its callers may keep.
    let spare = meridian_model::memory::Budget::of(1 << 30, None).caller_bytes;
    let caches = CACHE_BYTES + crate::runs::stub_reads::ANSWERS_BYTES;
    assert!(caches <= spare, "the caches have no share");
}
