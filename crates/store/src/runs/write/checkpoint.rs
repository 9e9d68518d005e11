//! Making a run from a memtable. Decisions come first, since they settle which postings need no name.

use std::io;

use meridian_engine::posting_digest;
use meridian_model::{TransferId, Verdict, prefetch_beyond};
use meridian_time::Timestamp;

use super::{PostingsWriter, RunWriter};
use crate::codec::unsign;
use crate::memory::{IdentityHasher, Memtable, Posting, Postings, Unsaved, WalletOrder, sort};
use crate::runs::file::FileWriter;
use crate::runs::rows::{DecisionRow, PostingRow};
use crate::runs::run::{DECISIONS, IDENTITIES, OPENINGS, Run};

/// A wallet with more postings than this in one checkpoint has no nameless ones.
const FEW_POSTINGS: usize = 4;
const PREFETCH_AHEAD: usize = 16;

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
    let order = memtable.postings.by_wallet();
    let mut namings = vec![Naming::Named; order.len()];
    for wallet in wallets(&order).filter(|it| it.len() <= FEW_POSTINGS) {
        wallet.iter().for_each(|it| namings[it.link as usize] = Naming::Optional);
    }
    write_decisions(&mut run, memtable, &mut namings)?;
    write_postings(&mut run, &memtable.postings, &order, &namings)?;
    let mut tallies = memtable.tallies.sums().into_iter();
    let sum = tallies.as_slice().iter().fold(0i64, |sum, it| sum.wrapping_add(it.1));
    run.tallies(sum, || Ok(tallies.next()))?;
    let identities = memtable.decisions.by_hash(hasher);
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

#[inline(always)]
fn wallets(order: &[WalletOrder]) -> impl Iterator<Item = &[WalletOrder]> {
    order.chunk_by(|a, b| a.slot == b.slot)
}

#[inline(never)]
fn write_decisions(
    run: &mut RunWriter,
    memtable: &Memtable,
    namings: &mut [Naming],
) -> io::Result<()> {
    let (mut scratch, mut names) = (vec![], 0u64);
    let (mut lowest_id, mut highest_id, mut newest) = (TransferId::MAX, 0, run.summary.newest);
    run.table(DECISIONS, |table, run| {
        memtable.decisions.by_position(|Unsaved { decision, padded, own_posting }| {
            let (position, mut nameless) = (decision.position, None);
            let (mut row, tail) = DecisionRow::new(&decision, padded, &mut scratch);
            if let Some(naming @ Naming::Optional) = namings.get_mut(own_posting as usize)
                && let posting @ &Posting { slot, change, .. } = memtable.postings.get(own_posting)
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
            table.push(&mut run.out, row.0, tail)
        })
    })?;
    let summary = &mut run.summary;
    (summary.lowest_id, summary.highest_id, summary.newest) = (lowest_id, highest_id, newest);
    (summary.decisions, summary.names) = (memtable.decisions.len().into(), names);
    Ok(())
}

/// A posting, with what sorts it among its wallet's.
#[derive(Clone, Copy)]
struct Gathered<'a> {
    timestamp: i64,
    is_named: bool,
    posting: &'a Posting,
}

#[inline(never)]
fn write_postings(
    run: &mut RunWriter,
    postings: &Postings,
    order: &[WalletOrder],
    namings: &[Naming],
) -> io::Result<()> {
    let (mut ahead, mut gathered) =
        (order.get(PREFETCH_AHEAD..).unwrap_or_default().iter(), vec![]);
    run.postings(|table, totals, run| {
        for wallet in wallets(order) {
            let (mut sum, mut is_sorted, mut last) = (0i64, true, i64::MIN);
            gathered.clear();
            for &WalletOrder { link, .. } in wallet {
                if let Some(later) = ahead.next() {
                    postings.get(later.link).prefetch();
                    prefetch_beyond(&namings[0], later.link as usize);
                }
                let posting @ &Posting { timestamp, change, .. } = postings.get(link);
                (sum, is_sorted, last) =
                    (sum.wrapping_add(change), is_sorted & (last < timestamp), timestamp);
                gathered.push(Gathered {
                    timestamp,
                    is_named: namings[link as usize] != Naming::Nameless,
                    posting,
                });
            }
            if !is_sorted {
                sort_wallet(&mut gathered);
            }
            totals.push(&mut run.out, wallet[0].slot.into(), sum)?;
            write_wallet(run, table, &gathered, sum)?;
        }
        Ok(())
    })
}

#[inline(never)]
fn sort_wallet(gathered: &mut Vec<Gathered>) {
    let name = |it: &Gathered| it.is_named.then(|| it.posting.position());
    sort(gathered, |it| unsign(it.timestamp), |a, b| name(a).cmp(&name(b)));
}

/// `sum` is that of them all.
#[inline(always)]
fn write_wallet(
    run: &mut RunWriter,
    table: &mut PostingsWriter,
    gathered: &[Gathered],
    mut sum: i64,
) -> io::Result<()> {
    for (number, &Gathered { is_named, posting, .. }) in gathered.iter().enumerate() {
        // A hot wallet's postings have left the cache again by now.
        gathered.get(number + PREFETCH_AHEAD).inspect(|later| later.posting.prefetch());
        let row = PostingRow::new(posting.slot, posting.position(), is_named, sum);
        let written = run.out.digests.add_posting(row, posting.change);
        run.summary.names = run.summary.names.wrapping_sub(written & row.nameless_mask());
        table.push(&mut run.out, row.0, &[])?;
        sum = sum.wrapping_sub(posting.change);
    }
    let newest = gathered.last().map(|it| Timestamp::from_nanos(it.timestamp));
    run.summary.newest = newest.into_iter().fold(run.summary.newest, Ord::max);
    Ok(())
}
