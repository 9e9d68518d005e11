//! Tells the store where the archive is, and what has grown old enough for it.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use meridian_backup::{Archive, Key, Location};
use meridian_model::Format;
use meridian_store::{ObjectStore, STORED_CHUNK_BYTES};
use meridian_time::{Span, Timestamp};

use crate::Node;

const PERIOD: Duration = Duration::from_secs(1);
/// Each try reads and seals a part of every book that is due.
const PERIOD_AFTER_FAILURE: Duration = Duration::from_secs(10);
/// Earlier formats have no stubs.
const FIRST_FORMAT: Format = 26;

/// It keeps the disks from growing. It is off unless asked for, since it needs an object store, and makes
/// old history slower to read. Turn it on if history will outgrow the disks. See `journal/archive.md`.
pub struct ArchiveOptions {
    pub location: Location,
    pub key: Option<Key>,
    /// Without one, the node only reads the archive.
    pub age: Option<Span>,
}

struct Objects(Archive);

impl ObjectStore for Objects {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.0.put(name, bytes).map_err(io::Error::other)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.0.get(name, range).map_err(io::Error::other)
    }
}

/// Up to when history may leave the disk, if any may.
pub fn archived_until(format: Format, past: Timestamp, age: Span) -> Option<Timestamp> {
    (format >= FIRST_FORMAT).then(|| past - age)
}

pub(crate) fn start(node: &Arc<Node>, options: ArchiveOptions) -> io::Result<()> {
    let ArchiveOptions { location, key, age } = options;
    let archive = Archive::new(location, key, &node.cluster.load().id, STORED_CHUNK_BYTES)?;
    node.store.use_archive(Arc::new(Objects(archive)))?;
    let (node, Some(age)) = (node.clone(), age) else { return Ok(()) };
    if node.cluster.load().format() < FIRST_FORMAT {
        tracing::warn!("nothing leaves for the archive until `meridian upgrade finalize`");
    }
    let keep_archiving = move || {
        loop {
            let failures = node.store.stats().archive_failures;
            let (format, past) = (node.cluster.load().format(), node.lanes.proved_past().time);
            archived_until(format, past, age).inspect(|&until| node.store.archive_until(until));
            std::thread::sleep(PERIOD);
            if node.store.stats().archive_failures > failures {
                std::thread::sleep(PERIOD_AFTER_FAILURE - PERIOD);
            }
        }
    };
    std::thread::Builder::new().name("archive".into()).spawn(keep_archiving).map(drop)
}
