//! One run: what a stretch of checkpoints added to a book, sorted into six tables and a filter.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use meridian_engine::{Decision, Slot};
use meridian_model::{Identity, Position, WalletId};
use meridian_time::Timestamp;

use super::block::Columns;
use super::file::{Prefix, RunFile, RunFolder, Source};
use super::filter::{Filter, Origin};
use super::parts::{PART_LEVEL, Parts};
use super::rows::{DecisionRow, PostingRow};
use super::sieve::Sieve;
use super::sieves::Share;
use super::stub::Stub;
pub use super::summary::Summary;
use super::table::Cursor;
use crate::book::{FirstDecisions, Firsts};
use crate::cache::Patience;
use crate::codec::{self, Input, Opening, sign};
use crate::failure::{Outcome, damaged, ensure};
use crate::memory::Wallets;

/// Its place among a run's roots. Each of its rows has `N` numbers, and
/// perhaps a tail.
#[derive(Clone, Copy)]
pub struct Table<const N: usize, const OPTIONAL: Columns = 0>(pub usize);

impl<const N: usize, const OPTIONAL: Columns> Table<N, OPTIONAL> {
    /// The column of its timestamps, if rows that have the same numbers before that are sorted by it. Later runs
    /// seldom have rows among those, so a leaf that has no others goes to a part.
    pub fn time_column(self) -> Option<usize> {
        [DECISIONS.0, POSTINGS.0].iter().position(|&it| it == self.0)
    }
}

/// First slot → [`Opening`].
pub const OPENINGS: Table<1> = Table(0);
/// Of [`PostingRow`]s. One seek gives the sum above any timestamp, and a posting's change is a
/// difference of two rows.
pub const POSTINGS: Table<7, { PostingRow::OPTIONAL }> = Table(1);
/// First slot → for many wallets, the step to the slot and the sum of its postings. It is a few
/// bytes a wallet, and all that a start has to read besides the openings.
pub const TOTALS: Table<1> = Table(2);
/// Of [`DecisionRow`]s.
pub const DECISIONS: Table<9, { DecisionRow::OPTIONAL }> = Table(3);
/// An identity's hash, and the timestamp of its decision. Nothing less exact bounds a lookup: a merge can
/// put any number of wide decisions into any stretch of time.
pub const IDENTITIES: Table<2> = Table(4);
/// See [`tallies`](super::tallies). Most runs of most ledgers have none.
pub const TALLIES: Table<7> = Table(5);

pub struct Run {
    pub summary: Summary,
    pub filter: Filter,
    pub share: Arc<Share>,
    pub file: RunFile,
    pub parts: Parts,
    /// Set if it stands for a run in the archive.
    pub stub: Option<Box<Stub>>,
    /// When this process made or opened it.
    pub since: Duration,
}

fn slot_of(number: u64) -> io::Result<Slot> {
    number.try_into().map_err(|_| damaged("a slot is out of range"))
}

/// The slots and sums in a row of [`TOTALS`].
pub fn totals_of(
    ([first], encoded): ([u64; 1], &[u8]),
) -> impl Iterator<Item = io::Result<(Slot, i64)>> {
    let (mut slot, mut input) = (first, Input(encoded));
    std::iter::from_fn(move || {
        (!input.0.is_empty()).then(|| {
            slot = slot.wrapping_add(input.unsigned()?);
            Ok((slot_of(slot)?, input.signed()?))
        })
    })
}

/// Fails unless the sieve lets through every identity of the run.
fn check_sieve(sieve: &Sieve, file: &RunFile, summary: &Summary) -> io::Result<()> {
    let source = file.source(Patience::ReadAhead);
    let mut hashes = Cursor::new(summary.roots[IDENTITIES.0]);
    hashes.seek(source, &[0, 0])?;
    while let Some(&[hash, _]) = hashes.numbers() {
        ensure(sieve.may_hold(hash), "the filter is another book's").in_file(&file.path)?;
        hashes.advance(source)?;
    }
    Ok(())
}

impl Run {
    /// `seed` is that of its book's hasher.
    pub fn new(
        mut file: RunFile,
        summary: Summary,
        parts: Vec<Arc<Run>>,
        seed: u64,
        folder: &RunFolder,
    ) -> io::Result<Self> {
        let stub = Stub::open(&mut file, &summary, folder)?;
        let object = stub.as_ref().filter(|it| !it.head.has_identities).map(|it| &it.rows);
        let Summary { filter_offset, decisions, history, .. } = summary;
        let origin = Origin { history, seed };
        let filter = Filter::locate(object.unwrap_or(&file), filter_offset, decisions, origin)?;
        let check = |sieve: &_| check_sieve(sieve, &file, &summary);
        let share = match object {
            Some(_) => folder.sieves.enrol(file.group, false),
            None => folder.sieves.insert(filter, file.source(Patience::ReadAhead), check)?,
        };
        if summary.level == PART_LEVEL {
            file.close_if_short();
        }
        let parts = stub
            .as_ref()
            .map_or_else(|| Parts::new(parts), |it| Parts::Appended(it.head.parts_offset));
        Ok(Self { summary, filter, share, since: file.host.now(), file, parts, stub })
    }

    /// Where its postings and decisions are.
    #[inline]
    pub fn rows(&self, patience: Patience) -> Source<'_> {
        self.stub
            .as_ref()
            .map_or(&self.file, |stub| &stub.rows)
            .source(patience)
            .with_parts(&self.parts)
    }

    pub fn identities(&self, patience: Patience) -> Source<'_> {
        if self.has_identities() { self.file.source(patience) } else { self.rows(patience) }
    }

    /// For reading many rows in order.
    pub fn source(&self) -> Source<'_> {
        self.file.source(Patience::ReadAhead).with_parts(&self.parts)
    }

    pub fn cursor<const N: usize, const OPTIONAL: Columns>(
        &self,
        table: Table<N, OPTIONAL>,
    ) -> Cursor<N> {
        Cursor::new(self.summary.roots[table.0])
    }

    /// A cursor at the first row, for going through them all.
    pub fn scan<const N: usize, const OPTIONAL: Columns>(
        &self,
        table: Table<N, OPTIONAL>,
    ) -> io::Result<Cursor<N>> {
        let mut cursor = self.cursor(table).streaming(&self.file)?;
        cursor.seek(self.source(), &[0; N])?;
        Ok(cursor)
    }

    /// The same for its identities, through the page cache. They are written through it too.
    pub fn hashes(&self) -> io::Result<Cursor<2>> {
        let mut cursor = self.cursor(IDENTITIES);
        cursor.seek(self.source(), &[0; _]).map(|()| cursor)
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
        let (mut found, mut hinted) = (vec![], None);
        while let Some(row) = totals.row() {
            totals.hint_at_leaves(&self.file, &mut hinted);
            found.clear();
            totals_of(row).try_for_each(|total| total.map(|it| found.push(it)))?;
            wallets.restore_totals(&found, self.summary.newest)?;
            totals.advance(sparsely)?;
        }
        Ok(())
    }

    /// It leaves out nameless postings at `after`'s own timestamp.
    pub fn sum_above(
        &self,
        postings: &mut Cursor<7>,
        slot: Slot,
        after: Position,
        patience: Patience,
    ) -> io::Result<i64> {
        let key = PostingRow::new(slot, after, true, i64::MIN).0;
        let source = self.rows(patience);
        postings.seek(source, &key)?;
        if postings.numbers().is_some_and(|found| found[..6] == key[..6]) {
            postings.advance(source)?;
        }
        Ok(PostingRow::remaining(postings.numbers(), slot.into()))
    }

    /// The sum of those.
    pub fn nameless_above(
        &self,
        postings: &mut Cursor<7>,
        slot: Slot,
        wallet: WalletId,
        after: Position,
    ) -> io::Result<i64> {
        let (key, mut sum) = (PostingRow::new(slot, after, false, i64::MIN).0, 0i64);
        postings.seek(self.rows(Patience::Wait), &key)?;
        if postings.numbers().is_some_and(|found| found[..3] == key[..3]) {
            self.name(postings, &mut self.cursor(DECISIONS), wallet, |position, change| {
                sum = sum.wrapping_add(if position > after { change } else { 0 });
            })?;
        }
        Ok(sum)
    }

    /// Passes the wallet's nameless postings of one timestamp, and gives each as its decision has it.
    fn name(
        &self,
        postings: &mut Cursor<7>,
        decisions: &mut Cursor<9>,
        wallet: WalletId,
        mut take: impl FnMut(Position, i64),
    ) -> io::Result<()> {
        let first = PostingRow(*postings.numbers().expect("it is at a nameless posting"));
        let remaining =
            |postings: &Cursor<7>| PostingRow::remaining(postings.numbers(), first.slot());
        let (mut count, before) = (0, remaining(postings));
        while postings.numbers().is_some_and(|found| found[..3] == first.0[..3]) {
            postings.advance(self.rows(Patience::ReadAhead))?;
            count += 1;
        }
        let mut sum = before.wrapping_sub(remaining(postings));
        let identity = Identity { owner: wallet, id: 0 };
        let key = DecisionRow::key(Position { identity, ..first.position() });
        decisions.seek(self.rows(Patience::Wait), &key)?;
        while let Some((row, tail)) = decisions.row().filter(|(row, _)| row[..2] == key[..2]) {
            let row = DecisionRow(row);
            if let Some(change) = row.own_change(tail).filter(|_| row.has_nameless_posting()) {
                take(row.position(), change);
                (count, sum) = (count - 1, sum.wrapping_sub(change));
            }
            decisions.advance(self.rows(Patience::Wait))?;
        }
        ensure((count, sum) == (0, 0), "a posting differs from its decision")
            .in_file(&self.file.path)
    }

    /// The last `count` of the wallet's postings below `end` are at or above the timestamp of the result.
    fn step_back(
        &self,
        postings: &mut Cursor<7>,
        slot: Slot,
        end: Position,
        mut count: usize,
    ) -> io::Result<Position> {
        let (source, mut from) = (self.rows(Patience::Wait), end);
        postings.seek_below(source, &PostingRow::new(slot, end, true, i64::MIN).0)?;
        while let Some(row) = postings.numbers().copied().map(PostingRow)
            && row.slot() == u64::from(slot)
            && count > 0
        {
            from = row.position();
            // A nameless posting at the same timestamp may turn out to be above `end`.
            count -= usize::from(row.is_named() || from.timestamp < end.timestamp);
            postings.retreat(source)?;
        }
        Ok(from)
    }

    fn is_stub_outside<T>(&self, firsts: &Firsts<T>) -> bool {
        let (Some(stub), newest) = (&self.stub, self.summary.newest) else { return false };
        !firsts.overlaps(stub.head.oldest, newest) || firsts.is_full_above(newest)
    }

    pub fn statement(
        &self,
        slot: Slot,
        wallet: WalletId,
        firsts: &mut Firsts<i64>,
    ) -> io::Result<()> {
        if self.summary.newest < firsts.after.timestamp || self.is_stub_outside(firsts) {
            return Ok(());
        }
        let (mut postings, mut decisions) = (self.cursor(POSTINGS), self.cursor(DECISIONS));
        let mut from = firsts.after;
        if let Some((end, count)) = firsts.newest_wanted() {
            from = from.max(self.step_back(&mut postings, slot, end, count)?);
        }
        let key = PostingRow::new(slot, from, false, i64::MIN).0;
        postings.seek(self.rows(Patience::Wait), &key)?;
        while let Some(row) = postings.numbers().copied().map(PostingRow)
            && row.slot() == u64::from(slot)
            && !firsts.ends_before(row.position())
        {
            if row.is_named() {
                let sum = PostingRow::remaining(Some(&row.0), row.slot());
                postings.advance(self.rows(Patience::ReadAhead))?;
                let rest = PostingRow::remaining(postings.numbers(), row.slot());
                firsts.offer(row.position(), sum.wrapping_sub(rest));
            } else if firsts.skips_nameless && self.stub.is_some() {
                postings.advance(self.rows(Patience::ReadAhead))?;
            } else {
                let offer = |position, change| firsts.offer(position, change);
                self.name(&mut postings, &mut decisions, wallet, offer)?;
            }
        }
        Ok(())
    }

    pub fn decision(
        &self,
        hash: u64,
        identity: Identity,
        patience: Patience,
    ) -> io::Result<Option<Decision>> {
        let (rows, source) = (self.rows(patience), self.identities(patience));
        let (mut hashes, mut decisions) = (self.cursor(IDENTITIES), self.cursor(DECISIONS));
        hashes.seek(source, &[hash, 0])?;
        while let Some(&[_, at]) = hashes.numbers().filter(|found| found[0] == hash) {
            let position = Position { timestamp: Timestamp::from_nanos(sign(at)), identity };
            decisions.seek(rows, &DecisionRow::key(position))?;
            if let Some((row, tail)) = decisions.row().map(|it| (DecisionRow(it.0), it.1))
                && row.position() == position
            {
                return codec::unpack(&row.decision(tail, &mut vec![])?).map(Some);
            }
            hashes.advance(source)?;
        }
        Ok(None)
    }

    pub fn last_decided(&self) -> io::Result<Option<Timestamp>> {
        let mut decisions = self.cursor(DECISIONS);
        decisions.seek_below(self.rows(Patience::Wait), &[u64::MAX; _])?;
        Ok(decisions.numbers().map(|&row| DecisionRow(row).position().timestamp))
    }

    pub fn journal(&self, firsts: &mut FirstDecisions) -> io::Result<()> {
        if self
            .stub
            .as_ref()
            .is_some_and(|it| !firsts.overlaps(it.head.oldest, self.summary.newest))
        {
            return Ok(());
        }
        let (mut decisions, mut scratch) = (self.cursor(DECISIONS), vec![]);
        decisions.seek(self.rows(Patience::ReadAhead), &DecisionRow::key(firsts.after))?;
        while let Some((row, tail)) = decisions.row().map(|it| (DecisionRow(it.0), it.1))
            && !firsts.ends_before(row.position())
        {
            firsts.offer(&row.decision(tail, &mut scratch)?);
            decisions.advance(self.rows(Patience::ReadAhead))?;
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
