//! Making a run from a memtable. Decisions come first, since they settle which postings need no name.

use std::hint::select_unpredictable;
use std::io;

use meridian_engine::{Slot, posting_digest};
use meridian_model::{TransferId, Verdict, fetch_each};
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
const CACHED_POSTINGS_MAX: usize = 4_096;

/// Of each posting, by its link.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Naming {
    Named,
    /// Its wallet has few postings. It stays named unless a decision says just what it does.
    Optional,
    Nameless,
}

pub fn from_memtable(
    file: FileWriter,
    memtable: &Memtable,
    hasher: IdentityHasher,
) -> io::Result<Run> {
    let mut run = RunWriter::new(file, 0);
    run.begin_part(memtable.packed_bytes())?;
    run.table(OPENINGS, |table, run| {
        let mut openings = memtable.openings.iter();
        openings.try_for_each(|it| table.push(&mut run.out, [it.first.into()], &it.encode()))
    })?;
    let (by_position, identities) = memtable.decisions.sorted(hasher);
    let order = memtable.postings.by_wallet();
    let mut namings = namings_of(&order);
    write_decisions(&mut run, memtable, &by_position, &mut namings)?;
    write_postings(&mut run, &memtable.postings, &order, &namings)?;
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

/// Wallets end at random, so this and the passes below take no branch at their ends.
#[inline(never)]
fn namings_of(order: &[u64]) -> Vec<Naming> {
    let (mut namings, mut named_until) = (vec![Naming::Named; order.len()], 0);
    for (at, &word) in order.iter().enumerate() {
        let later = order.get(at + FEW_POSTINGS);
        let has_many = later.is_some_and(|&it| Order::key(it) == Order::key(word));
        named_until = select_unpredictable(has_many, at + FEW_POSTINGS + 1, named_until);
        namings[Order::row(word) as usize] =
            select_unpredictable(at < named_until, Naming::Named, Naming::Optional);
    }
    namings
}

#[inline(never)]
fn write_decisions(
    run: &mut RunWriter,
    Memtable { decisions, postings, .. }: &Memtable,
    order: &[u64],
    namings: &mut [Naming],
) -> io::Result<()> {
    let (mut scratch, mut names) = (vec![], 0u64);
    let (mut lowest_id, mut highest_id, mut newest) = (TransferId::MAX, 0, run.summary.newest);
    run.table(DECISIONS, |table, run| {
        for order in order.chunks(ROWS_AT_ONCE) {
            decisions.fetch(order);
            postings.fetch_all(decisions.fetch_contents(order).map(|link| {
                select_unpredictable(namings.get(link as usize) == Some(&Naming::Optional), link, 0)
            }));
            for &word in order {
                let Unsaved { decision, padded, own_posting } = decisions.unsaved(word);
                let (position, mut nameless) = (decision.position, None);
                let (mut row, tail) = DecisionRow::new(&decision, padded, &mut scratch);
                if let Some(naming @ Naming::Optional) = namings.get_mut(own_posting as usize)
                    && let posting @ &Posting { slot, change, .. } = postings.get(own_posting)
                    && (posting.position(), decision.verdict) == (position, Verdict::Confirmed)
                    && row.own_change(padded) == Some(change)
                {
                    (*naming, row, nameless) =
                        (Naming::Nameless, row.with_nameless_posting(), Some(change));
                    names = names.wrapping_add(posting_digest(slot, position, change));
                }
                run.out.digests.add_decision(&decision, nameless);
                lowest_id = lowest_id.min(position.identity.id);
                highest_id = highest_id.max(position.identity.id);
                newest = position.timestamp;
                table.push(&mut run.out, row.0, tail)?;
            }
        }
        Ok(())
    })?;
    let summary = &mut run.summary;
    (summary.lowest_id, summary.highest_id, summary.newest) = (lowest_id, highest_id, newest);
    (summary.decisions, summary.names) = (decisions.len().into(), names);
    Ok(())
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
    namings: &[Naming],
) -> io::Result<()> {
    let (mut gathered, mut sorter) = (vec![], Sorter::default());
    run.postings(|table, totals, run| {
        while !order.is_empty() {
            let last = order.len().min(ROWS_AT_ONCE) - 1;
            let is_same = |it: &&u64| Order::key(**it) == Order::key(order[last]);
            let wallets;
            (wallets, order) =
                order.split_at(last + order[last..].iter().take_while(is_same).count());
            gather(postings, wallets, namings, &mut gathered);
            sorter.sort_wallets(&mut gathered);
            add_up(&mut gathered, totals, run)?;
            write_gathered(run, table, &gathered)?;
        }
        Ok(())
    })
}

#[inline(never)]
fn gather<'a>(
    postings: &'a Postings,
    order: &[u64],
    namings: &[Naming],
    all: &mut Vec<Gathered<'a>>,
) {
    all.clear();
    for order in order.chunks(2 * ROWS_AT_ONCE) {
        postings.fetch_all(order.iter().map(|&it| Order::row(it)));
        all.extend(order.iter().map(|&word| {
            let posting @ &Posting { timestamp, change, .. } = postings.get(Order::row(word));
            let is_named = namings[Order::row(word) as usize] != Naming::Nameless;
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

#[inline(never)]
fn write_gathered(
    run: &mut RunWriter,
    table: &mut PostingsWriter,
    gathered: &[Gathered],
) -> io::Result<()> {
    // A hot wallet's postings have left the cache again by now.
    let is_long = gathered.len() > CACHED_POSTINGS_MAX;
    for gathered in gathered.chunks(ROWS_AT_ONCE) {
        if is_long {
            fetch_each(gathered.iter().map(|it| it.posting));
        }
        for &Gathered { is_named, posting, sum, .. } in gathered {
            let row = PostingRow::new(posting.slot, posting.position(), is_named, sum);
            let written = run.out.digests.add_posting(row, posting.change);
            run.summary.names = run.summary.names.wrapping_sub(written & row.nameless_mask());
            table.push(&mut run.out, row.0, &[])?;
        }
    }
    Ok(())
}
