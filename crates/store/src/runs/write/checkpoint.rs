//! Making a run from a memtable. Decisions come first, since they settle which postings need no name.

use std::hint::select_unpredictable;
use std::io;

use meridian_engine::{Slot, posting_digest};
use meridian_model::{TransferId, Verdict, prefetch_beyond};
use meridian_time::Timestamp;

use super::{PostingsWriter, RunWriter, Totals};
use crate::codec::unsign;
use crate::memory::{IdentityHasher, Memtable, Order, Posting, Postings, Unsaved};
use crate::runs::file::FileWriter;
use crate::runs::rows::{DecisionRow, PostingRow};
use crate::runs::run::{DECISIONS, IDENTITIES, OPENINGS, Run};

/// A wallet with more postings than this in one checkpoint has no nameless ones.
const FEW_POSTINGS: usize = 4;
/// So many are fetched together, and stay in the first level of cache until they are written.
const ROWS_AT_ONCE: usize = 128;
const PREFETCH_AHEAD: usize = 10;

/// Some of a memtable's postings. It has a bit for each, so that it stays in the cache.
struct Links(Vec<u64>);

impl Links {
    fn none_of(postings: usize) -> Self {
        Self(vec![0; postings.div_ceil(64)])
    }

    #[inline(always)]
    fn has(&self, link: u32) -> bool {
        self.0.get(link as usize / 64).is_some_and(|word| word >> (link % 64) & 1 == 1)
    }

    #[inline(always)]
    fn add_if(&mut self, link: u32, is_added: bool) {
        self.0[link as usize / 64] |= u64::from(is_added) << (link % 64);
    }
}

pub fn from_memtable(
    file: FileWriter,
    memtable: &Memtable,
    hasher: IdentityHasher,
) -> io::Result<Run> {
    let mut run = RunWriter::new(file, 0);
    run.summary.oldest_posting = memtable.postings.oldest();
    run.begin_part(memtable.packed_bytes())?;
    run.table(OPENINGS, |table, run| {
        let mut openings = memtable.openings.iter();
        openings.try_for_each(|it| table.push(&mut run.out, [it.first.into()], &it.encode()))
    })?;
    let (by_position, identities) = memtable.decisions.sorted(hasher);
    let order = memtable.postings.by_wallet();
    let nameless = write_decisions(&mut run, memtable, &by_position, &of_quiet_wallets(&order))?;
    write_postings(&mut run, &memtable.postings, &order, &nameless)?;
    let mut tallies = memtable.tallies.sums().into_iter();
    let sum = tallies.as_slice().iter().fold(0i64, |sum, it| sum.wrapping_add(it.1));
    run.tallies(sum, || Ok(tallies.next()))?;
    run.table(IDENTITIES, |table, run| {
        identities.iter().try_for_each(|&row| table.push(&mut run.out, row, &[]))
    })?;
    let mut rest = &identities[..];
    run.finish_with(|window| {
        let added = rest.iter().take_while(|&&[hash, _]| window.add(hash)).count();
        rest = &rest[added..];
        Ok(added as u64)
    })
}

/// Those are nameless if a decision says just what they do.
///
/// Wallets end at random, so this and the passes below take no branch at their ends.
#[inline(never)]
fn of_quiet_wallets(order: &[u64]) -> Links {
    let (mut quiet, mut named_until) = (Links::none_of(order.len()), 0);
    for (at, &word) in order.iter().enumerate() {
        let later = order.get(at + FEW_POSTINGS);
        let has_many = later.is_some_and(|&it| Order::key(it) == Order::key(word));
        named_until = select_unpredictable(has_many, at + FEW_POSTINGS + 1, named_until);
        quiet.add_if(Order::row(word), at >= named_until);
    }
    quiet
}

/// Returns the nameless postings.
#[inline(never)]
fn write_decisions(
    run: &mut RunWriter,
    Memtable { decisions, postings, .. }: &Memtable,
    order: &[u64],
    quiet: &Links,
) -> io::Result<Links> {
    let (mut scratch, mut names) = (vec![], 0u64);
    let mut all_nameless = Links::none_of(postings.len() as usize);
    let (mut lowest_id, mut highest_id, mut newest) = (TransferId::MAX, 0, run.summary.newest);
    run.table(DECISIONS, |table, run| {
        for (at, &word) in order.iter().enumerate() {
            order.get(at + 2 * PREFETCH_AHEAD).inspect(|&&later| decisions.prefetch(later));
            if let Some(&later) = order.get(at + PREFETCH_AHEAD) {
                let link = decisions.prefetch_content(later);
                postings.prefetch(select_unpredictable(quiet.has(link), link, 0));
            }
            let Unsaved { decision, padded, own_posting } = decisions.unsaved(word);
            let (position, mut nameless) = (decision.position, None);
            let (mut row, tail) = DecisionRow::new(&decision, padded, &mut scratch);
            if quiet.has(own_posting)
                && !all_nameless.has(own_posting)
                && let posting @ &Posting { slot, change, .. } = postings.get(own_posting)
                && (posting.position(), decision.verdict) == (position, Verdict::Confirmed)
                && row.own_change(padded) == Some(change)
            {
                all_nameless.add_if(own_posting, true);
                (row, nameless) = (row.with_nameless_posting(), Some(change));
                names = names.wrapping_add(posting_digest(slot, position, change));
            }
            run.out.digests.add_decision(&decision, nameless);
            lowest_id = lowest_id.min(position.identity.id);
            highest_id = highest_id.max(position.identity.id);
            newest = position.timestamp;
            table.push(&mut run.out, row.0, tail)?;
        }
        Ok(())
    })?;
    let summary = &mut run.summary;
    (summary.lowest_id, summary.highest_id, summary.newest) = (lowest_id, highest_id, newest);
    (summary.decisions, summary.names) = (decisions.len().into(), names);
    Ok(all_nameless)
}

/// A posting, with what sorts it among its wallet's.
#[derive(Clone, Copy)]
struct Gathered<'a> {
    timestamp: i64,
    /// Its change, and in the end the sum of that and its wallet's later ones.
    sum: i64,
    slot: Slot,
    is_named: bool,
    posting: &'a Posting,
}

#[inline(never)]
fn write_postings(
    run: &mut RunWriter,
    postings: &Postings,
    mut order: &[u64],
    nameless: &Links,
) -> io::Result<()> {
    let (mut gathered, mut sorter) = (vec![], Sorter::default());
    run.postings(|table, totals, run| {
        while !order.is_empty() {
            let last = order.len().min(ROWS_AT_ONCE) - 1;
            let is_same = |it: &&u64| Order::key(**it) == Order::key(order[last]);
            let wallets;
            (wallets, order) =
                order.split_at(last + order[last..].iter().take_while(is_same).count());
            gather(postings, wallets, nameless, &mut gathered);
            sorter.sort_wallets(&mut gathered);
            add_up(&mut gathered, totals, run)?;
            write_gathered(run, table, &gathered, (postings, order))?;
        }
        Ok(())
    })
}

#[inline(never)]
fn gather<'a>(
    postings: &'a Postings,
    order: &[u64],
    nameless: &Links,
    all: &mut Vec<Gathered<'a>>,
) {
    all.clear();
    for order in order.chunks(2 * ROWS_AT_ONCE) {
        postings.fetch_all(order.iter().map(|&it| Order::row(it)));
        all.extend(order.iter().map(|&word| {
            let posting @ &Posting { timestamp, change, .. } = postings.get(Order::row(word));
            let is_named = !nameless.has(Order::row(word));
            Gathered { timestamp, sum: change, slot: Order::key(word), is_named, posting }
        }));
    }
}

#[derive(Default)]
struct Sorter<'a> {
    order: Order,
    unsorted: Vec<Gathered<'a>>,
}

impl<'a> Sorter<'a> {
    #[inline(never)]
    fn sort_wallets(&mut self, mut rest: &mut [Gathered<'a>]) {
        let is_late =
            |it: &[Gathered]| (it[0].slot == it[1].slot) & (it[0].timestamp >= it[1].timestamp);
        while let Some(at) = rest.windows(2).position(is_late) {
            let is_other = |it: &Gathered| it.slot != rest[at].slot;
            let start = rest[..at].iter().rposition(is_other).map_or(0, |it| it + 1);
            let end = rest[at..].iter().position(is_other).map_or(rest.len(), |it| at + it);
            let (Self { order, unsorted }, wallet) = (&mut *self, &mut rest[start..end]);
            wallet.clone_into(unsorted);
            order.words.clear();
            order.words.extend(wallet.iter().map(|it| unsign(it.timestamp)));
            let key = |row: u32| {
                let Gathered { timestamp, is_named, posting, .. } = unsorted[row as usize];
                (timestamp, is_named.then(|| posting.position()))
            };
            order.sort(|a, b| key(a).cmp(&key(b)));
            for (place, &word) in wallet.iter_mut().zip(&order.words) {
                *place = unsorted[Order::row(word) as usize];
            }
            rest = &mut rest[end..];
        }
    }
}

/// Makes the sums, and writes each wallet's total.
#[inline(never)]
fn add_up(gathered: &mut [Gathered], totals: &mut Totals, run: &mut RunWriter) -> io::Result<()> {
    // No more wallets than this are gathered at once. The last comes first.
    let (mut wallets, mut count, mut newest) = ([(0, 0); ROWS_AT_ONCE + 1], 0, i64::MIN);
    let (mut slot, mut sum) = (u64::MAX, 0i64);
    for it in gathered.iter_mut().rev() {
        let is_other = std::mem::replace(&mut slot, it.slot.into()) != u64::from(it.slot);
        sum = select_unpredictable(is_other, 0, sum).wrapping_add(it.sum);
        (it.sum, count, newest) = (sum, count + usize::from(is_other), newest.max(it.timestamp));
        wallets[count] = (slot, sum);
    }
    run.summary.newest = run.summary.newest.max(Timestamp::from_nanos(newest));
    let mut wallets = wallets[1..=count].iter().rev();
    wallets.try_for_each(|&(slot, sum)| totals.push(&mut run.out, slot, sum))
}

/// Meanwhile it fetches the postings that are to be gathered `next`.
#[inline(never)]
fn write_gathered(
    run: &mut RunWriter,
    table: &mut PostingsWriter,
    gathered: &[Gathered],
    (postings, next): (&Postings, &[u64]),
) -> io::Result<()> {
    for (at, &Gathered { is_named, posting, sum, .. }) in gathered.iter().enumerate() {
        // A hot wallet's postings have left the cache again by now.
        gathered.get(at + PREFETCH_AHEAD).inspect(|later| prefetch_beyond(later.posting, 0));
        let soon = (at + ROWS_AT_ONCE).wrapping_sub(gathered.len());
        next.get(soon).inspect(|&&word| postings.prefetch(Order::row(word)));
        let row = PostingRow::new(posting.slot, posting.position(), is_named, sum);
        let written = run.out.digests.add_posting(row, posting.change);
        run.summary.names = run.summary.names.wrapping_sub(written & row.nameless_mask());
        table.push(&mut run.out, row.0, &[])?;
    }
    Ok(())
}
