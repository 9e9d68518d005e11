//! History as a list of immutable, sorted runs, oldest first.
//!
//! A ledger never updates or deletes, so there are no versions or tombstones to reconcile, and no
//! write-ahead log besides Raft's. A checkpoint writes one run. [`FAN_IN`] neighbours of one level
//! become one of the next, like the digits of a counter, so n checkpoints leave O(log n) runs and
//! have written each row at most O(log n) times: most stay where they are (`parts.rs`). Runs stay in order of age, so a read of the recent past
//! skips all the old ones.
//!
//! With random ids, a new transfer could be in any run. `screen.rs` bounds the time to show that it is
//! in none, `sieves.rs` the memory, and `union.rs` the reads.

mod bare;
mod block;
mod debits;
mod departure;
mod draft;
mod file;
mod filter;
mod identities;
mod parts;
mod rows;
mod run;
mod screen;
mod send;
mod sieve;
mod sieves;
mod staging;
mod stub;
pub(crate) mod stub_reads;
mod summary;
mod sums;
mod sums_above;
mod table;
mod tallies;
mod union;
mod write;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_engine::Slot;
use meridian_model::{GroupId, Position, WalletId};
use meridian_time::Timestamp;

use crate::book::{FirstDecisions, Firsts};
use crate::budget::Booking;
use crate::cache::Patience;
use crate::memory::{IdentityHasher, Memtable, Wallets};
pub use debits::DebitReader;
pub use departure::{Departure, Unfinished};
use file::RunFile;
pub use file::{RunFolder, run_files};
pub use identities::{Debt, Finding, Probe, Sifter};
use parts::{PART_LEVEL, PARTS_MAX};
use run::{POSTINGS, Run, Summary};
use screen::Screen;
pub use send::Offer;
pub use staging::Staging;
use stub_reads::Asked;
pub use sums_above::SumsAbove;
use table::Cursor;
pub use union::Union;

const FAN_IN: usize = 8;
/// Merges of more than this have a thread of their own, so that small runs never pile up behind one.
const SHORT_MERGE_BYTES_MAX: u64 = 1 << 30;

#[derive(BorshSerialize, BorshDeserialize)]
struct Manifest {
    hasher: IdentityHasher,
    state: Option<Arc<[u8]>>,
    /// Each run's file number, and its summary.
    runs: Vec<(u64, Summary)>,
}

/// What one reader remembers of one archive.
#[derive(Default)]
pub struct Bookmarks {
    /// Its place in the postings of each run. An audit goes through the slots in order, and so
    /// reads each block once.
    cursors: Vec<Cursor<7>>,
    /// The same in their tallies, by run and by the kind of tally.
    tallies: BTreeMap<(usize, u64), Cursor<7>>,
    /// The same in the totals of the base and the stubs.
    totals: BTreeMap<usize, stub_reads::TotalsMark>,
    pub sifter: Sifter,
}

/// One book at one checkpoint. It is a value, which never changes whatever the background does.
#[derive(Clone)]
pub struct RunArchive {
    folder: Arc<RunFolder>,
    group: GroupId,
    hasher: IdentityHasher,
    /// The engine's state at this checkpoint. An archive without one is empty.
    pub state: Option<Arc<[u8]>>,
    runs: Vec<Arc<Run>>,
    pub screen: Option<Screen>,
    pub union: Option<Arc<Union>>,
    /// The files of a damaged archive, which has no runs.
    unopened: Arc<[RunFile]>,
}

impl RunArchive {
    pub fn empty(folder: &Arc<RunFolder>, group: GroupId) -> Self {
        let hasher = IdentityHasher::random(&*folder.host);
        Self {
            folder: folder.clone(),
            group,
            hasher,
            state: None,
            runs: Vec::new(),
            screen: None,
            union: None,
            unopened: Arc::default(),
        }
    }

    /// Stands for an archive that cannot be opened, and keeps its files.
    pub fn damaged(folder: &Arc<RunFolder>, group: GroupId, manifest: &[u8]) -> io::Result<Self> {
        let state = borsh::from_slice::<Manifest>(manifest).ok().and_then(|it| it.state);
        Ok(Self { state, unopened: folder.claim_all(group)?.into(), ..Self::empty(folder, group) })
    }

    /// What [`RunArchive::open`] needs to open this again. An empty archive needs nothing.
    pub fn manifest(&self) -> Vec<u8> {
        if self.state.is_some() { self.describe() } else { Vec::new() }
    }

    fn describe(&self) -> Vec<u8> {
        let runs = self.stored().map(|run| (run.file.number, run.summary.clone())).collect();
        let manifest = Manifest { hasher: self.hasher, state: self.state.clone(), runs };
        borsh::to_vec(&manifest).expect("a vector takes any write")
    }

    pub fn open(folder: &Arc<RunFolder>, group: GroupId, manifest: &[u8]) -> io::Result<Self> {
        if manifest.is_empty() {
            return Ok(Self::empty(folder, group));
        }
        let Manifest { hasher, state, runs } = borsh::from_slice(manifest)?;
        let open = |(number, summary): (u64, Summary), parts| {
            let file = folder.claim(group, number, summary.bytes)?;
            Run::new(file, summary, parts, hasher.seed(), folder).map(Arc::new)
        };
        let runs = parts::assemble(runs, |it| it.1.level == PART_LEVEL, open)?;
        let (folder, (screen, union, unopened)) = (folder.clone(), Default::default());
        let archive = Self { folder, group, hasher, state, runs, screen, union, unopened };
        archive.stubs().for_each(|(custody, _)| custody.note_found_at_start());
        Ok(archive)
    }

    /// Data that is not kept is deleted when the last archive that uses it is dropped.
    pub fn set_kept(&self, kept: bool) {
        self.files().for_each(|file| file.kept.store(kept, SeqCst));
    }

    /// The entries of its manifest: each run, after its parts.
    fn stored(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.runs.iter().flat_map(|run| run.parts().chain([run]))
    }

    fn files(&self) -> impl Iterator<Item = &RunFile> {
        self.stored().map(|run| &run.file).chain(&*self.unopened)
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.files().map(|file| file.path.as_path())
    }

    pub fn runs(&self) -> Vec<Weak<Run>> {
        self.stored().map(Arc::downgrade).collect()
    }

    pub fn restore(&self, wallets: &mut Wallets) -> io::Result<()> {
        self.runs.iter().try_for_each(|run| run.restore(wallets))
    }

    /// The runs that may hold something above `after`.
    fn reaching(&self, after: Position) -> impl Iterator<Item = (usize, &Arc<Run>)> {
        let reaches = move |run: &Arc<Run>| run.summary.newest >= after.timestamp;
        let first = self.base().filter(|base| !reaches(base)).map_or(0, |_| self.first_local());
        (first..).zip(&self.runs[first..]).filter(move |(_, run)| reaches(run))
    }

    #[inline]
    pub fn note_interest(&self) {
        self.folder.note_interest();
    }

    pub fn bytes(&self) -> u64 {
        self.stored().map(|run| run.summary.bytes).sum()
    }

    pub fn history(&self) -> u64 {
        history_of(&self.runs)
    }

    /// No posting or decision is above this.
    pub fn newest(&self) -> Option<Timestamp> {
        self.runs.iter().map(|run| run.summary.newest).max()
    }

    /// It leaves out nameless postings at `after`'s own timestamp.
    pub fn sum_above(
        &self,
        slot: Slot,
        after: Position,
        marks: &mut Bookmarks,
        patience: Patience,
    ) -> io::Result<i64> {
        if marks.cursors.is_empty() {
            marks.cursors.extend(self.runs.iter().map(|run| run.cursor(POSTINGS)));
        }
        let sum_in = |runs: Range<usize>, marks: &mut Bookmarks| {
            self.sum_over(runs, after, |number, run| {
                run.sum_above(&mut marks.cursors[number], slot, after, patience)
            })
        };
        let archived = self.sum_in_stubs((slot, after), Asked::SumAbove, || {
            if self.base_with_all_above(after).is_some() {
                return sum_in(0..1, marks);
            }
            if !self.is_in_stubs(slot, marks, patience)? {
                return Ok(0);
            }
            let (first_summed, sum) = self.sum_of_last_stubs(slot, after, marks, patience)?;
            Ok(sum.wrapping_add(sum_in(1..first_summed, marks)?))
        })?;
        Ok(archived.wrapping_add(sum_in(self.first_local()..self.runs.len(), marks)?))
    }

    /// Adds up something of those of the runs that reach above `after`.
    #[inline]
    fn sum_over(
        &self,
        runs: Range<usize>,
        after: Position,
        mut part: impl FnMut(usize, &Run) -> io::Result<i64>,
    ) -> io::Result<i64> {
        let mut reaching = runs.filter(|&it| self.runs[it].summary.newest >= after.timestamp);
        reaching
            .try_fold(0i64, |sum, number| Ok(sum.wrapping_add(part(number, &self.runs[number])?)))
    }

    /// The same with those. `wallet` is the one in `slot`.
    pub fn sum_after(
        &self,
        slot: Slot,
        wallet: WalletId,
        after: Position,
        marks: &mut Bookmarks,
    ) -> io::Result<i64> {
        let sum = self.sum_above(slot, after, marks, Patience::Wait)?;
        if after == Position::end_of(after.timestamp) {
            return Ok(sum);
        }
        let mut nameless_in = |runs| {
            self.sum_over(runs, after, |number, run| match run.is_archived_above(after.timestamp) {
                true => Ok(0),
                false => run.nameless_above(&mut marks.cursors[number], slot, wallet, after),
            })
        };
        let local = nameless_in(self.first_local()..self.runs.len())?;
        let archived = self.sum_in_stubs((slot, after), Asked::NamelessAbove, || {
            nameless_in(self.base_with_all_above(after).map_or(1..self.first_local(), |_| 0..1))
        })?;
        Ok(sum.wrapping_add(local).wrapping_add(archived))
    }

    pub fn statement(
        &self,
        slot: Slot,
        wallet: WalletId,
        firsts: &mut Firsts<i64>,
    ) -> io::Result<()> {
        if firsts.newest_wanted().is_some() {
            statement_in(self.local_runs(), slot, wallet, firsts)?;
            return self.statement_in_stubs(slot, wallet, firsts);
        }
        self.statement_in_stubs(slot, wallet, firsts)?;
        statement_in(self.local_runs(), slot, wallet, firsts)
    }

    pub fn journal(&self, firsts: &mut FirstDecisions) -> io::Result<()> {
        let base = self.base().filter(|base| base.summary.newest >= firsts.after.timestamp);
        let last = base.map_or(Ok(None), |base| base.last_decided())?;
        let needs_stubs = last
            .is_none_or(|at| firsts.after < Position::end_of(at - meridian_time::Span::NANOSECOND));
        let mut runs = self.reaching(firsts.after).filter(|it| needs_stubs || it.1.stub.is_none());
        runs.try_for_each(|(_, run)| run.journal(firsts))
    }

    /// Writes a durable run that is not yet part of any archive.
    pub fn write(&self, memtable: &Memtable, booking: Booking) -> io::Result<Option<Run>> {
        if memtable.is_empty() {
            return Ok(None);
        }
        let file = self.folder.create(self.group, self.hasher.seed())?;
        write::from_memtable(file.paced(booking), memtable, self.hasher).map(Some)
    }

    pub fn append(&mut self, run: Option<Run>, state: Arc<[u8]>) {
        self.runs.extend(run.map(Arc::new));
        self.state = Some(state);
    }

    /// The oldest neighbours that are due for merging, at a level that is not `busy`.
    ///
    /// Books fill at much the same pace, so they would all merge at once, and the log's syncs would
    /// wait behind that. A book's first merge at each level takes up to seven runs more, by its
    /// group, which puts the books out of step for good.
    pub fn next_merge(&self, busy: &[u8]) -> Option<Merge> {
        let levels = self.local_runs().chunk_by(|a, b| a.summary.level == b.summary.level);
        let mut due = levels.enumerate().filter_map(|(higher_levels, runs)| {
            runs.get(..FAN_IN + if higher_levels == 0 { self.group as usize % FAN_IN } else { 0 })
        });
        let runs = due.find(|runs| !busy.contains(&runs[0].summary.level))?.to_vec();
        Some(Merge {
            folder: self.folder.clone(),
            group: self.group,
            seed: self.hasher.seed(),
            joins_parts: runs.iter().flat_map(|run| run.parts()).count() >= PARTS_MAX,
            runs,
        })
    }

    pub fn substitute(&mut self, merge: &Merge, merged: Run) {
        let first = self.runs.iter().position(|run| Arc::ptr_eq(run, &merge.runs[0]));
        let first = first.expect("only its own merge removes a run");
        self.runs.splice(first..first + merge.runs.len(), [Arc::new(merged)]);
        if self.union.as_ref().is_some_and(|union| self.runs_within(union.decisions) == 0) {
            self.union = None;
        }
    }
}

fn statement_in(
    runs: &[Arc<Run>],
    slot: Slot,
    wallet: WalletId,
    firsts: &mut Firsts<i64>,
) -> io::Result<()> {
    if firsts.newest_wanted().is_some() {
        return runs.iter().rev().try_for_each(|run| run.statement(slot, wallet, firsts));
    }
    runs.iter().try_for_each(|run| run.statement(slot, wallet, firsts))
}

fn history_of(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.summary.history).fold(0, u64::wrapping_add)
}

pub struct Merge {
    folder: Arc<RunFolder>,
    group: GroupId,
    seed: u64,
    runs: Vec<Arc<Run>>,
    pub joins_parts: bool,
}

impl Merge {
    pub fn level(&self) -> u8 {
        self.runs[0].summary.level
    }

    /// About what it writes.
    pub fn bytes(&self) -> u64 {
        let parts = |run: &Run| if self.joins_parts { run.parts_bytes() } else { 0 };
        self.runs.iter().map(|run| run.summary.bytes + parts(run)).sum()
    }

    pub fn is_long(&self) -> bool {
        self.bytes() > SHORT_MERGE_BYTES_MAX
    }

    /// About how long its runs took to gather, and so how long the next merge's will.
    pub fn period(&self) -> Duration {
        self.runs[self.runs.len() - 1].since.saturating_sub(self.runs[0].since)
    }

    pub fn write(&self, booking: Booking) -> io::Result<Run> {
        write::from_runs(
            self.folder.create(self.group, self.seed)?.paced(booking),
            &self.runs,
            self.joins_parts,
        )
    }
}
