//! One run: what a stretch of checkpoints added to a book, sorted into five tables and a filter.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_engine::{Decision, Slot};
use meridian_model::{Commit, Identity, Position, TransferId};
use meridian_time::Timestamp;

use super::file::{RunFile, Source, Stream};
use super::filter::Filter;
use super::leaf::Column;
use super::sieve::{Share, Sieves};
use super::table::{Cursor, Layout, Root};
use crate::book::Firsts;
use crate::cache::{PIECE_BYTES, Patience};
use crate::codec::{self, Input, Opening, POSITION_BYTES, POSTING_KEY_BYTES};
use crate::failure::{Outcome, ensure};
use crate::memory::Wallets;

#[derive(Clone, Copy)]
pub enum Table {
    /// First slot → [`Opening`].
    Openings,
    /// Slot and position → the sum of this posting and the wallet's later ones in the run. So one
    /// seek gives the sum above any position, and a posting's change is a difference of two rows.
    Postings,
    /// First slot → for many wallets, the step to the slot and the sum of its postings. It is a few
    /// bytes a wallet, and all that a start has to read besides the openings.
    Totals,
    /// Position → decision.
    Decisions,
    /// An identity's hash and its decision's timestamp, which with the identity is its position.
    Identities,
}

impl Table {
    pub const fn layout(self) -> Layout {
        use Column::*;
        let (key_bytes, value_bytes, columns): (_, _, &[_]) = match self {
            Self::Openings | Self::Totals => (4, None, &[U32]),
            Self::Postings => (POSTING_KEY_BYTES, Some(8), &[U32, U64, U64, U64, U64, U64]),
            Self::Decisions => (POSITION_BYTES, None, &[U64; 4]),
            Self::Identities => (16, Some(0), &[U64; 2]),
        };
        Layout { key_bytes, value_bytes, columns }
    }
}

/// All that is needed to read a run. It is kept in the manifest: the file is nothing but blocks.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// How many merges the data has been through.
    pub level: u8,
    pub bytes: u64,
    /// Of the whole file, for copying and scrubbing.
    pub checksum: u32,
    /// No posting or decision is above this.
    pub newest: Timestamp,
    pub decisions: u64,
    /// Clients whose ids rise with time never reach the filters of old runs.
    pub lowest_id: TransferId,
    pub highest_id: TransferId,
    pub filter_offset: u64,
    /// By [`Table`].
    pub roots: [Option<Root>; 5],
}

pub struct Run {
    pub summary: Summary,
    pub filter: Filter,
    pub share: Arc<Share>,
    pub file: RunFile,
}

/// Sums that are near each other stay so, on either side of zero.
#[inline]
pub fn spell_sum(sum: i64) -> [u8; 8] {
    (sum ^ i64::MIN).to_be_bytes()
}

/// The sum in the cursor's row, or nothing if the wallet has no more postings.
#[inline]
pub fn remaining(cursor: &Cursor, slot: &[u8]) -> i64 {
    match cursor.row() {
        Some((key, sum)) if key[..4] == slot[..4] => {
            i64::from_be_bytes(sum.try_into().expect("the layout fixes the length")) ^ i64::MIN
        }
        _ => 0,
    }
}

impl Run {
    pub fn new(file: RunFile, summary: Summary, sieves: &Sieves) -> io::Result<Self> {
        let filter = Filter::locate(&file, summary.filter_offset, summary.decisions)?;
        let share = sieves.admit(filter, file.source(Patience::ReadAhead))?;
        Ok(Self { summary, filter, share, file })
    }

    /// For reading many rows in order.
    pub fn source(&self) -> Source<'_> {
        self.file.source(Patience::ReadAhead)
    }

    pub fn cursor(&self, table: Table) -> Cursor {
        Cursor::new(table.layout(), self.summary.roots[table as usize])
    }

    /// A cursor at the first row at or above `key`.
    pub fn seek(&self, table: Table, key: &[u8]) -> io::Result<Cursor> {
        let mut cursor = self.cursor(table);
        cursor.seek(self.source(), key)?;
        Ok(cursor)
    }

    /// A cursor at the first row, for going through them all.
    pub fn scan(&self, table: Table) -> io::Result<Cursor> {
        let mut cursor = self.cursor(table).streaming(&self.file)?;
        cursor.seek(self.source(), &[])?;
        Ok(cursor)
    }

    pub fn restore(&self, wallets: &mut Wallets) -> io::Result<()> {
        let mut openings = self.scan(Table::Openings)?;
        while let Some((key, value)) = openings.row() {
            wallets.restore_opening(&Opening::decode(Input(key).slot()?, value)?)?;
            openings.advance(self.source())?;
        }
        // Totals lie far apart, among the postings.
        let (mut totals, sparsely) = (self.cursor(Table::Totals), self.source().sparsely());
        totals.seek(sparsely, &[])?;
        while let Some((key, value)) = totals.row() {
            let (mut slot, mut input) = (Input(key).slot()?, Input(value));
            while !input.0.is_empty() {
                slot = slot.wrapping_add(input.unsigned()? as Slot);
                wallets.restore_total(slot, self.summary.newest, input.signed()?)?;
            }
            totals.advance(sparsely)?;
        }
        Ok(())
    }

    /// Leaves `postings` at the wallet's first posting above `after`, if it has one.
    pub fn sum_above(
        &self,
        postings: &mut Cursor,
        slot: Slot,
        after: Position,
        patience: Patience,
    ) -> io::Result<i64> {
        let (key, source) = (codec::posting_key(slot, after), self.file.source(patience));
        postings.seek(source, &key)?;
        if postings.row().is_some_and(|(found, _)| found == key) {
            postings.advance(source)?;
        }
        Ok(remaining(postings, &key))
    }

    pub fn statement(&self, slot: Slot, firsts: &mut Firsts<i64>) -> io::Result<()> {
        let mut postings = self.cursor(Table::Postings);
        let mut sum = self.sum_above(&mut postings, slot, firsts.after, Patience::Wait)?;
        let slot = slot.to_be_bytes();
        while let Some(position) = postings.row().and_then(|(key, _)| key.strip_prefix(&slot)) {
            let position = Input(position).position()?;
            if firsts.ends_before(position) {
                break;
            }
            postings.advance(self.source())?;
            let rest = remaining(&postings, &slot);
            firsts.offer(position, sum.wrapping_sub(rest));
            sum = rest;
        }
        Ok(())
    }

    pub fn decision(
        &self,
        hash: u64,
        identity: Identity,
        patience: Patience,
    ) -> io::Result<Option<Decision>> {
        let (hash, source) = (hash.to_be_bytes(), self.file.source(patience));
        let (mut hashes, mut decisions) =
            (self.cursor(Table::Identities), self.cursor(Table::Decisions));
        hashes.seek(source, &hash)?;
        while let Some(timestamp) = hashes.row().and_then(|(key, _)| key.strip_prefix(&hash)) {
            let position = Position { timestamp: Input(timestamp).timestamp()?, identity };
            let key = codec::position_key(position);
            decisions.seek(source, &key)?;
            if let Some((_, encoded)) = decisions.row().filter(|(found, _)| *found == key) {
                return codec::decision(position, encoded).map(Some);
            }
            hashes.advance(source)?;
        }
        Ok(None)
    }

    pub fn journal(&self, firsts: &mut Firsts<Commit>) -> io::Result<()> {
        let mut decisions = self.seek(Table::Decisions, &codec::position_key(firsts.after))?;
        while let Some((key, encoded)) = decisions.row() {
            let position = Input(key).position()?;
            if firsts.ends_before(position) {
                break;
            }
            firsts.offer_decision(position, encoded)?;
            decisions.advance(self.source())?;
        }
        Ok(())
    }

    /// Reads the whole file through `take`. The outer error is this disk's, the inner is `take`'s.
    pub fn read_whole(
        &self,
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<io::Result<()>> {
        let (mut buffer, mut checksum) = (vec![0; PIECE_BYTES], crc32fast::Hasher::new());
        let mut stream = Stream::open(&self.file)?;
        for offset in (0..self.summary.bytes).step_by(PIECE_BYTES) {
            let piece =
                &mut buffer[..(self.summary.bytes - offset).min(PIECE_BYTES as u64) as usize];
            match &mut stream {
                Some(stream) => stream.read(&self.file, offset, piece)?,
                None => self.source().read(offset, piece)?,
            }
            checksum.update(piece);
            if let Err(error) = take(piece) {
                return Ok(Err(error));
            }
        }
        let holds = checksum.finalize() == self.summary.checksum;
        ensure(holds, "the file fails its checksum").in_file(&self.file.path).map(Ok)
    }
}
