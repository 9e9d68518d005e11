//! History in fjall, a general LSM tree: the baseline that the runs are measured against.
//!
//! All books share one keyspace. A key is a book's number, a table, and the row's own key. A
//! checkpoint is one atomic batch, which also holds the book's header. Each posting names its
//! checkpoint, so that a reader can ignore a batch whose memtable it still has.
//!
//! Known costs: an insert for each row, a read for each balance that changed, and a past balance
//! scans every archived posting above it.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Keyspace, KeyspaceCreateOptions, KvPair, PersistMode, Readable};
use meridian_engine::{Decision, Slot};
use meridian_model::{Commit, Identity, Position};
use meridian_time::Timestamp;
use parking_lot::Mutex;

use crate::background::Closing;
use crate::book::Firsts;
use crate::codec::{self, Input, Opening};
use crate::failure::{Outcome, damaged, ensure};
use crate::folder::BOOKS;
use crate::memory::{Memtable, Wallets};

const CACHE_BYTES: u64 = 512 << 20;
/// For copying and erasing, which need not be atomic.
const BATCH_ROWS_MAX: usize = 16_384;
/// Headers are filed as the rows of a book 0.
const HEADERS: [u8; 8] = [0; 8];
const PREFIX_BYTES: usize = 9;

#[derive(Clone, Copy)]
enum Table {
    /// First slot → [`Opening`].
    Openings,
    /// Slot → the newest posting's timestamp, and the sum of all.
    Totals,
    /// Slot and position → checkpoint and change.
    Postings,
    /// Position → decision.
    Decisions,
    /// Identity → timestamp.
    Identities,
}

/// How many checkpoints a book has had, and the state of the last.
type Header = (u64, Option<Arc<[u8]>>);

fn from_fjall(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => error,
        // fjall keeps the cause to itself.
        fjall::Error::Poisoned => io::Error::other("fjall could not write: the disk may be full"),
        other => damaged(format_args!("fjall: {other}")),
    }
}

pub struct Database {
    folder: PathBuf,
    database: fjall::Database,
    rows: Keyspace,
    next_number: AtomicU64,
    unclaimed: Mutex<BTreeSet<u64>>,
    closing: Arc<Closing>,
}

impl Database {
    pub fn open(folder: &Path, closing: Arc<Closing>) -> io::Result<Arc<Self>> {
        let builder = fjall::Database::builder(folder.join(BOOKS)).cache_size(CACHE_BYTES);
        let database = builder.open().map_err(from_fjall)?;
        let rows = database.keyspace("rows", KeyspaceCreateOptions::default).map_err(from_fjall)?;
        // A batch that a killed process had not synced is about to be relied on.
        database.persist(PersistMode::SyncAll).map_err(from_fjall)?;
        let mut numbers = BTreeSet::new();
        for header in rows.prefix(HEADERS) {
            let key = header.key().map_err(from_fjall)?;
            numbers.insert(u64::from_be_bytes(Input(&key[HEADERS.len()..]).array()?));
        }
        let next_number = AtomicU64::new(numbers.last().map_or(1, |last| last + 1));
        let (folder, unclaimed) = (folder.into(), Mutex::new(numbers));
        Ok(Arc::new(Self { folder, database, rows, next_number, unclaimed, closing }))
    }

    pub fn take_unclaimed(self: &Arc<Self>) -> Vec<Space> {
        let numbers = std::mem::take(&mut *self.unclaimed.lock());
        numbers.into_iter().map(|number| Space::new(self, number, false)).collect()
    }
}

/// The keys of one book.
pub struct Space {
    database: Arc<Database>,
    number: u64,
    kept: AtomicBool,
}

impl Space {
    fn new(database: &Arc<Database>, number: u64, kept: bool) -> Self {
        Self { database: database.clone(), number, kept: AtomicBool::new(kept) }
    }

    fn key(&self, table: Table, key: &[u8]) -> Vec<u8> {
        [&self.number.to_be_bytes()[..], &[table as u8], key].concat()
    }

    fn header_key(&self) -> Vec<u8> {
        [HEADERS, self.number.to_be_bytes()].concat()
    }

    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<fjall::Slice>> {
        self.database.rows.get(self.key(table, key)).map_err(from_fjall)
    }

    /// The rows above `after` and up to `last`.
    fn scan(
        &self,
        table: Table,
        after: &[u8],
        last: &[u8],
    ) -> impl Iterator<Item = io::Result<KvPair>> + use<> {
        let range =
            (Bound::Excluded(self.key(table, after)), Bound::Included(self.key(table, last)));
        self.database.rows.range(range).map(|row| row.into_inner().map_err(from_fjall))
    }

    /// fjall cannot delete a range. The header goes last, so that a start finds what is left.
    fn erase(&self) -> fjall::Result<()> {
        let Database { database, rows, closing, .. } = &*self.database;
        if !rows.contains_key(self.header_key())? {
            return Ok(());
        }
        let mut batch = database.batch();
        for row in rows.prefix(self.number.to_be_bytes()) {
            batch.remove(rows, row.key()?);
            if batch.len() >= BATCH_ROWS_MAX {
                std::mem::replace(&mut batch, database.batch()).commit()?;
                if closing.has_begun() {
                    return Ok(());
                }
            }
        }
        batch.remove(rows, self.header_key());
        batch.commit()
    }
}

impl Drop for Space {
    fn drop(&mut self) {
        if !self.kept.load(SeqCst) {
            self.erase().map_err(from_fjall).or_stop(&self.database.folder);
        }
    }
}

#[derive(Clone)]
pub struct LsmArchive {
    space: Arc<Space>,
    checkpoints: u64,
    pub state: Option<Arc<[u8]>>,
}

fn identity_key(identity: Identity) -> [u8; 24] {
    let key = codec::position_key(Position { timestamp: Timestamp::ZERO, identity });
    key[8..].try_into().expect("a position is a timestamp and an identity")
}

impl LsmArchive {
    pub fn empty(database: &Arc<Database>) -> Self {
        let space = Space::new(database, database.next_number.fetch_add(1, SeqCst), false);
        Self { space: Arc::new(space), checkpoints: 0, state: None }
    }

    pub fn manifest(&self) -> Vec<u8> {
        [self.space.number.to_le_bytes(), self.checkpoints.to_le_bytes()].concat()
    }

    /// The header may be one checkpoint ahead of the manifest, if a crash came between the two.
    pub fn open(database: &Arc<Database>, manifest: &[u8]) -> io::Result<Self> {
        let (number, promised): (u64, u64) = borsh::from_slice(manifest)?;
        database.unclaimed.lock().remove(&number);
        let space = Arc::new(Space::new(database, number, true));
        let header = database.rows.get(space.header_key()).map_err(from_fjall)?;
        let header = header.ok_or_else(|| damaged("fjall has lost a book"))?;
        let (checkpoints, state): Header = borsh::from_slice(&header)?;
        ensure(checkpoints >= promised, "fjall has lost a book's newest checkpoint")?;
        Ok(Self { space, checkpoints, state })
    }

    pub fn set_kept(&self, kept: bool) {
        self.space.kept.store(kept, SeqCst);
    }

    /// Durably adds a memtable, and returns the archive that includes it.
    pub fn insert(&self, memtable: &Memtable, state: Arc<[u8]>) -> io::Result<Self> {
        let (space, checkpoints) = (&self.space, self.checkpoints + 1);
        let Database { database, rows, closing, .. } = &*space.database;
        let mut batch = database.batch().durability(Some(PersistMode::SyncData));
        let mut put = |table, key: &[u8], value: &[u8]| {
            batch.insert(rows, space.key(table, key), value);
        };
        for opening in &memtable.openings {
            put(Table::Openings, &opening.first.to_be_bytes(), &opening.encode());
        }
        memtable.postings.by_wallet(|slot, postings| {
            let old = space.get(Table::Totals, &slot.to_be_bytes())?;
            let old = old.map(|old| borsh::from_slice::<(Timestamp, i64)>(&old)).transpose()?;
            let (mut newest, mut total) = old.unwrap_or((postings[0].0.timestamp, 0));
            for &(position, change) in postings {
                (newest, total) = (newest.max(position.timestamp), total.wrapping_add(change));
                let value = [checkpoints.to_le_bytes(), change.to_le_bytes()];
                put(Table::Postings, &codec::posting_key(slot, position), value.as_flattened());
            }
            let value = [newest.as_nanos().to_le_bytes(), total.to_le_bytes()];
            put(Table::Totals, &slot.to_be_bytes(), value.as_flattened());
            closing.check()
        })?;
        for (position, encoded) in memtable.decisions.by_position() {
            let key = codec::position_key(position);
            put(Table::Decisions, &key, encoded);
            put(Table::Identities, &identity_key(position.identity), &key[..8]);
        }
        let state = Some(state);
        batch.insert(rows, space.header_key(), borsh::to_vec(&(checkpoints, &state))?);
        batch.commit().map_err(from_fjall)?;
        Ok(Self { space: space.clone(), checkpoints, state })
    }

    pub fn restore(&self, wallets: &mut Wallets) -> io::Result<()> {
        let last = Slot::MAX.to_be_bytes();
        for row in self.space.scan(Table::Openings, &[], &last) {
            let (key, value) = row?;
            let first = Input(&key[PREFIX_BYTES..]).slot()?;
            wallets.restore_opening(&Opening::decode(first, &value)?)?;
        }
        for row in self.space.scan(Table::Totals, &[], &last) {
            let (key, value) = row?;
            let (newest, total) = borsh::from_slice(&value)?;
            wallets.restore_total(Input(&key[PREFIX_BYTES..]).slot()?, newest, total)?;
        }
        Ok(())
    }

    /// Shows a wallet's postings above `after`, in order, until `take` returns false.
    fn postings(
        &self,
        slot: Slot,
        after: Position,
        mut take: impl FnMut(Position, i64) -> bool,
    ) -> io::Result<()> {
        let last = codec::posting_key(slot, Position::end_of(Timestamp::MAX));
        for row in self.space.scan(Table::Postings, &codec::posting_key(slot, after), &last) {
            let (key, value) = row?;
            let mut key = Input(&key[PREFIX_BYTES..]);
            let position = key.slot().and_then(|_| key.position())?;
            let (checkpoint, change): (u64, i64) = borsh::from_slice(&value)?;
            if checkpoint <= self.checkpoints && !take(position, change) {
                break;
            }
        }
        Ok(())
    }

    pub fn sum_above(&self, slot: Slot, after: Position) -> io::Result<i64> {
        let mut sum = 0i64;
        self.postings(slot, after, |_, change| {
            sum = sum.wrapping_add(change);
            true
        })?;
        Ok(sum)
    }

    pub fn statement(&self, slot: Slot, firsts: &mut Firsts<i64>) -> io::Result<()> {
        self.postings(slot, firsts.after, |position, change| {
            firsts.offer(position, change);
            !firsts.ends_before(position)
        })
    }

    pub fn decision(&self, identity: Identity) -> io::Result<Option<Decision>> {
        let Some(timestamp) = self.space.get(Table::Identities, &identity_key(identity))? else {
            return Ok(None);
        };
        let position = Position { timestamp: Input(&timestamp).timestamp()?, identity };
        let encoded = self.space.get(Table::Decisions, &codec::position_key(position))?;
        let encoded = encoded.ok_or_else(|| damaged("fjall has lost a decision"))?;
        codec::decision(position, &encoded).map(Some)
    }

    pub fn journal(&self, firsts: &mut Firsts<Commit>) -> io::Result<()> {
        let last = codec::position_key(Position::end_of(Timestamp::MAX));
        for row in self.space.scan(Table::Decisions, &codec::position_key(firsts.after), &last) {
            let (key, encoded) = row?;
            let position = Input(&key[PREFIX_BYTES..]).position()?;
            if firsts.ends_before(position) {
                break;
            }
            firsts.offer_decision(position, &encoded)?;
        }
        Ok(())
    }

    /// Sends the header and then every row, all from one snapshot of the database.
    pub fn send(&self, stream: &mut impl Write) -> io::Result<()> {
        let Database { database, rows, folder, .. } = &*self.space.database;
        let snapshot = database.snapshot();
        let header =
            snapshot.get(rows, self.space.header_key()).map_err(from_fjall).or_stop(folder);
        match header {
            Some(header) => stream.write_all(&header)?,
            None => Header::default().serialize(stream)?,
        }
        for row in snapshot.prefix(rows, self.space.number.to_be_bytes()) {
            let (key, value) = row.into_inner().map_err(from_fjall).or_stop(folder);
            Some((&key[HEADERS.len()..], &*value)).serialize(stream)?;
        }
        None::<()>.serialize(stream)
    }

    pub fn receive(database: &Arc<Database>, stream: &mut impl Read) -> io::Result<Self> {
        let header = Header::deserialize_reader(stream)?;
        let Self { space, .. } = Self::empty(database);
        let Database { database, rows, folder, .. } = &**database;
        let mut batch = database.batch();
        // The header goes first, so that a start finds the rows of a copy that was cut short.
        batch.insert(rows, space.header_key(), borsh::to_vec(&header)?);
        while let Some((key, value)) = Option::<(Vec<u8>, Vec<u8>)>::deserialize_reader(stream)? {
            ensure((1..=64).contains(&key.len()), "a key of the copy has an impossible length")?;
            batch.insert(rows, [&space.number.to_be_bytes()[..], &key].concat(), value);
            if batch.len() >= BATCH_ROWS_MAX {
                let full = std::mem::replace(&mut batch, database.batch());
                full.commit().map_err(from_fjall).or_stop(folder);
            }
        }
        let synced = batch.commit().and_then(|()| database.persist(PersistMode::SyncData));
        synced.map_err(from_fjall).or_stop(folder);
        Ok(Self { space, checkpoints: header.0, state: header.1 })
    }
}
