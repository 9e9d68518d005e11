//! One run: what a stretch of checkpoints added to a book, sorted into five tables and a filter.

use std::hint::select_unpredictable;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_engine::{Decision, Slot};
use meridian_model::{Identity, Position, TransferId};
use meridian_time::Timestamp;

use super::file::{Prefix, RunFile, Source};
use super::filter::Filter;
use super::sieve::{Share, Sieves};
use super::table::{Cursor, Root};
use crate::book::{Encoded, Firsts};
use crate::cache::Patience;
use crate::codec::{self, Input, Opening};
use crate::failure::{Outcome, damaged, ensure};
use crate::memory::Wallets;

/// Its place among a run's roots. Each of its rows has `N` numbers, and perhaps a tail.
#[derive(Clone, Copy)]
pub struct Table<const N: usize>(pub usize);

/// First slot → [`Opening`].
pub const OPENINGS: Table<1> = Table(0);
/// Slot, position, and the sum of this posting and the wallet's later ones in the run. So one seek
/// gives the sum above any position, and a posting's change is a difference of two rows.
pub const POSTINGS: Table<6> = Table(1);
/// First slot → for many wallets, the step to the slot and the sum of its postings. It is a few
/// bytes a wallet, and all that a start has to read besides the openings.
pub const TOTALS: Table<1> = Table(2);
/// Position → decision.
pub const DECISIONS: Table<4> = Table(3);
/// An identity's hash and its decision's timestamp, which with the identity is its position.
pub const IDENTITIES: Table<2> = Table(4);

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
    /// The digest of its postings and decisions, from the rows as they were written.
    pub history: u64,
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

/// It keeps the order, and numbers that are near each other stay so on either side of zero.
#[inline]
pub fn unsign(number: i64) -> u64 {
    (number ^ i64::MIN) as u64
}

#[inline]
fn sign(number: u64) -> i64 {
    number as i64 ^ i64::MIN
}

#[inline]
pub fn position_row(Position { timestamp, identity }: Position) -> [u64; 4] {
    [unsign(timestamp.as_nanos()), identity.owner, (identity.id >> 64) as u64, identity.id as u64]
}

#[inline]
pub fn position_of([timestamp, owner, high, low]: [u64; 4]) -> Position {
    let identity = Identity { owner, id: u128::from(high) << 64 | u128::from(low) };
    Position { timestamp: Timestamp::from_nanos(sign(timestamp)), identity }
}

#[inline]
pub fn posting_row(slot: Slot, position: Position, sum: i64) -> [u64; 6] {
    let [timestamp, owner, high, low] = position_row(position);
    [slot.into(), timestamp, owner, high, low, unsign(sum)]
}

/// The sum in the cursor's row, or nothing if the wallet has no more postings.
#[inline]
pub fn remaining(postings: &Cursor<6>, slot: u64) -> i64 {
    let own = |&[found, .., sum]: &[u64; 6]| select_unpredictable(found == slot, sign(sum), 0);
    postings.numbers().map_or(0, own)
}

fn slot_of(number: u64) -> io::Result<Slot> {
    number.try_into().map_err(|_| damaged("a slot is out of range"))
}

impl Run {
    pub fn new(file: RunFile, summary: Summary, sieves: &Sieves) -> io::Result<Self> {
        let filter = Filter::locate(&file, summary.filter_offset, summary.decisions)?;
        let share = sieves.insert(filter, file.source(Patience::ReadAhead))?;
        Ok(Self { summary, filter, share, file })
    }

    /// For reading many rows in order.
    pub fn source(&self) -> Source<'_> {
        self.file.source(Patience::ReadAhead)
    }

    pub fn cursor<const N: usize>(&self, table: Table<N>) -> Cursor<N> {
        Cursor::new(self.summary.roots[table.0])
    }

    /// A cursor at the first row, for going through them all.
    pub fn scan<const N: usize>(&self, table: Table<N>) -> io::Result<Cursor<N>> {
        let mut cursor = self.cursor(table).streaming(&self.file)?;
        cursor.seek(self.source(), &[0; N])?;
        Ok(cursor)
    }

    pub fn restore(&self, wallets: &mut Wallets) -> io::Result<()> {
        let mut openings = self.scan(OPENINGS)?;
        while let Some(([first], encoded)) = openings.row() {
            wallets.restore_opening(&Opening::decode(slot_of(first)?, encoded)?)?;
            openings.advance(self.source())?;
        }
        // Totals lie far apart, among the postings.
        let (mut totals, sparsely) = (self.cursor(TOTALS), self.source().sparsely());
        totals.seek(sparsely, &[0])?;
        while let Some(([first], encoded)) = totals.row() {
            let (mut slot, mut input) = (slot_of(first)?, Input(encoded));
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
        postings: &mut Cursor<6>,
        slot: Slot,
        after: Position,
        patience: Patience,
    ) -> io::Result<i64> {
        let (key, source) = (posting_row(slot, after, i64::MIN), self.file.source(patience));
        postings.seek(source, &key)?;
        if postings.numbers().is_some_and(|found| found[..5] == key[..5]) {
            postings.advance(source)?;
        }
        Ok(remaining(postings, slot.into()))
    }

    pub fn statement(&self, slot: Slot, firsts: &mut Firsts<i64>) -> io::Result<()> {
        let mut postings = self.cursor(POSTINGS);
        let mut sum = self.sum_above(&mut postings, slot, firsts.after, Patience::Wait)?;
        while let Some(&[found, position @ .., _]) = postings.numbers()
            && found == u64::from(slot)
            && !firsts.ends_before(position_of(position))
        {
            postings.advance(self.source())?;
            let rest = remaining(&postings, found);
            firsts.offer(position_of(position), sum.wrapping_sub(rest), 1);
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
        let source = self.file.source(patience);
        let (mut hashes, mut decisions) = (self.cursor(IDENTITIES), self.cursor(DECISIONS));
        hashes.seek(source, &[hash, 0])?;
        while let Some(&[_, timestamp]) = hashes.numbers().filter(|found| found[0] == hash) {
            let position = Position { timestamp: Timestamp::from_nanos(sign(timestamp)), identity };
            let key = position_row(position);
            decisions.seek(source, &key)?;
            if let Some((_, encoded)) = decisions.row().filter(|(found, _)| *found == key) {
                return codec::decision(position, encoded).map(Some);
            }
            hashes.advance(source)?;
        }
        Ok(None)
    }

    pub fn journal(&self, firsts: &mut Firsts<Encoded>) -> io::Result<()> {
        let mut decisions = self.cursor(DECISIONS);
        decisions.seek(self.source(), &position_row(firsts.after))?;
        while let Some((position, encoded)) = decisions.row()
            && !firsts.ends_before(position_of(position))
        {
            firsts.offer_decision(position_of(position), encoded)?;
            decisions.advance(self.source())?;
        }
        Ok(())
    }

    /// Reads the whole file through `take`. The outer error is this disk's, the inner is `take`'s.
    pub fn read_whole(
        &self,
        take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<io::Result<()>> {
        self.read_after(Prefix::default(), take)
    }

    /// The same for the rest of the file. Its checksum also fails if that of the prefix is wrong.
    pub fn read_after(
        &self,
        prefix: Prefix,
        take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<io::Result<()>> {
        let read = self.file.read_after(prefix, take)?;
        let holds = !matches!(read, Ok(checksum) if checksum != self.summary.checksum);
        ensure(holds, "the file fails its checksum").in_file(&self.file.path)?;
        Ok(read.map(drop))
    }
}
