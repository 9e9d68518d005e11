//! Runs that have left for the archive. `stub_reads.rs` reads them.
//!
//! A book's runs are then its *base*, its *stubs* and its ordinary runs, in that order. The first two are
//! files with summaries like any run, so manifests, copies and quarantine know nothing of them.
//!
//! - The base has what a start needs of all archived runs: their openings, totals and tallies.
//!   From format 27 it also repeats their last decisions and postings, which a backup looks for however old they are.
//! - A stub stands for one of them. Its postings and decisions are in an object, which its file names.
//!   Its file also has its identities, which every new transfer needs. Some of format 26 do not (`bare.rs`).

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{NodeId, Position};
use meridian_time::{Span, Timestamp};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::RunArchive;
use super::file::{RunFile, RunFolder};
use super::run::{POSTINGS, Run, Summary};
use super::table::Root;
use crate::bucket::{Content, Custody, Locator, Name, Object, Period};
use crate::cache::Patience;
use crate::failure::{Outcome, ensure};

/// No merge reaches these levels. Only format 26 has them.
pub const BASE_LEVEL: u8 = u8::MAX;
pub const STUB_LEVEL: u8 = u8::MAX - 1;
const HEAD_BYTES: usize = 128;

/// The start of a stub's file.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub id: u128,
    pub seed: u64,
    pub rows_bytes: u64,
    pub totals_bytes: u64,
    /// Of the base's totals, as they were with this run as the last.
    pub totals: Option<Root>,
    /// No posting or decision is below this.
    pub oldest: Timestamp,
    pub has_identities: bool,
    /// Format 26 has padding here, which reads as none.
    pub uploader: Option<NodeId>,
    /// Where the run's parts begin in the object of its rows. Before format 28 there were none.
    pub parts_offset: u64,
    /// Of each wallet's debits in this run and the archived ones before it. They lie behind those totals.
    /// Before format 29 there was no such table, and the debits of those runs count in no later one.
    pub debits: Option<Option<Root>>,
}

impl Head {
    pub fn encode(&self, history: u64) -> io::Result<[u8; HEAD_BYTES]> {
        let mut bytes = [0; HEAD_BYTES];
        let (checksum, body) = bytes.split_at_mut(8);
        borsh::to_writer(&mut *body, self)?;
        checksum.copy_from_slice(&xxh3_64_with_seed(body, history).to_le_bytes());
        Ok(bytes)
    }

    fn read(file: &RunFile, summary: &Summary) -> io::Result<Self> {
        let mut bytes = [0; HEAD_BYTES];
        file.source(Patience::Wait).read(0, &mut bytes)?;
        let (checksum, mut body) = bytes.split_at(8);
        // Another book's head has the same history. If that is all the file has, no block would tell.
        let is_ours = file.bytes > HEAD_BYTES as u64 || crc32fast::hash(&bytes) == summary.checksum;
        let holds = is_ours && checksum == xxh3_64_with_seed(body, summary.history).to_le_bytes();
        ensure(holds, "a stub fails its checksum").in_file(&file.path)?;
        let head = Self::deserialize(&mut body)?;
        let fits = head.has_identities || file.bytes == HEAD_BYTES as u64;
        ensure(fits, "a stub is another book's").in_file(&file.path).map(|()| head)
    }
}

pub struct Stub {
    pub head: Head,
    pub custody: Arc<Custody>,
    pub rows: RunFile,
    pub totals: RunFile,
}

impl Stub {
    /// None for a file that is no stub.
    pub fn open(
        file: &mut RunFile,
        summary: &Summary,
        folder: &RunFolder,
    ) -> io::Result<Option<Box<Self>>> {
        if summary.level != STUB_LEVEL {
            return Ok(None);
        }
        let head = Head::read(file, summary)?;
        if !head.has_identities {
            file.close();
        }
        ensure(head.rows_bytes > 0, "a stub names an empty object").in_file(&file.path)?;
        let locate = |content, bytes| Locator {
            name: Name { group: file.group, id: head.id, content },
            seed: head.seed,
            bytes,
        };
        let objects =
            [locate(Content::Rows, head.rows_bytes), locate(Content::Totals, head.totals_bytes)];
        folder.bucket.note_archived(summary.newest);
        let custody = Custody::new(&folder.bucket, objects, head.uploader);
        let [rows, totals] =
            objects.map(|locator| folder.file_of(Object { custody: custody.clone(), locator }));
        Ok(Some(Box::new(Self { head, custody, rows, totals })))
    }
}

impl Run {
    /// Whether its identities and their filter are on this disk.
    #[inline]
    pub fn has_identities(&self) -> bool {
        self.stub.as_ref().is_none_or(|stub| stub.head.has_identities)
    }

    /// Whether it is a stub that has nothing at or below `at`.
    #[inline]
    pub fn is_archived_above(&self, at: Timestamp) -> bool {
        self.stub.as_ref().is_some_and(|stub| stub.head.oldest > at)
    }
}

impl RunArchive {
    #[inline]
    pub(super) fn base(&self) -> Option<&Arc<Run>> {
        self.runs.first().filter(|run| run.summary.level == BASE_LEVEL)
    }

    /// The base, if it repeats all the stubs' postings above `after`.
    #[inline]
    pub(super) fn base_with_all_above(&self, after: Position) -> Option<&Arc<Run>> {
        self.base().filter(|base| {
            base.summary.roots[POSTINGS.0].is_some()
                && after >= Position::end_of(base.summary.newest - Span::NANOSECOND)
        })
    }

    pub fn has_stubs(&self) -> bool {
        self.base().is_some()
    }

    /// The objects of each stub, and the times that they cover.
    pub fn stubs(&self) -> impl DoubleEndedIterator<Item = (&Arc<Custody>, Period)> {
        self.runs.iter().filter_map(|run| {
            let Stub { custody, head, .. } = run.stub.as_deref()?;
            Some((custody, Period { oldest: head.oldest, newest: run.summary.newest }))
        })
    }

    /// The number of the first ordinary run.
    pub(super) fn first_local(&self) -> usize {
        self.runs.partition_point(|run| run.summary.level >= STUB_LEVEL)
    }

    /// Only these are ever merged.
    pub(super) fn local_runs(&self) -> &[Arc<Run>] {
        &self.runs[self.first_local()..]
    }
}
