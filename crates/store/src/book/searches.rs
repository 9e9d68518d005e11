//! Searches for the decisions of identities that the sieves have let through.
//!
//! In an old ledger that is a good share of all new transfers, so the lanes only queue them. One thread
//! at a time takes all that are queued, starts every read, and then waits for each: the device has
//! them side by side, and the slower it is the more it gets. A lane is handed the answer, and reads nothing.

use std::io;
use std::sync::Arc;

use meridian_engine::{Decision, PagingIn};
use meridian_model::Identity;
use parking_lot::Mutex;

use super::{Services, Shelf};
use crate::cache::Patience::{CacheOnly, Wait};
use crate::runs::{Finding, Probe, RunArchive, Sifter};

/// So that the first of a long queue need not wait for the last.
const BATCH_MAX: usize = 256;
/// A new union would end the reads of the runs' own filters. It saves reads of the old union only if
/// there is more room for its sieve by now, so those count for this much less.
const UNION_READ_DIVISOR: u64 = 16;

struct Search {
    shelf: Arc<Shelf>,
    identity: Identity,
    /// `Some(None)` if it has failed.
    outcome: Mutex<Option<Option<Box<Finding>>>>,
}

/// Of a whole node. It is `Some` while a thread is working through it, or about to.
#[derive(Default)]
pub struct Searches(Mutex<Option<Vec<Arc<Search>>>>);

impl Searches {
    /// Once the result has said that it is done, the shelf has the finding, until the next says so.
    pub fn start(shelf: &Arc<Shelf>, identity: Identity) -> PagingIn {
        let search = Arc::new(Search { shelf: shelf.clone(), identity, outcome: Mutex::default() });
        let mut queue = shelf.services.searches.0.lock();
        let is_idle = queue.is_none();
        queue.get_or_insert_default().push(search.clone());
        drop(queue);
        if is_idle {
            let worker = Worker(shelf.services.clone());
            shelf.services.background.reads.run(move || worker.work());
        }
        let mut is_done = false;
        Box::new(move || {
            if let Some(finding) = search.outcome.lock().take() {
                (*search.shelf.finding.lock(), is_done) = (finding, true);
            }
            is_done
        })
    }

    /// A queued search keeps its shelf, and with that this queue.
    pub fn close(&self) {
        let abandoned = self.0.lock().take();
        drop(abandoned);
    }
}

struct Worker(Arc<Services>);

impl Worker {
    fn work(self) {
        while let Some(mut batch) = self.next_batch() {
            batch.sort_by_key(|search| search.shelf.group);
            let by_book = batch.chunk_by(|a, b| Arc::ptr_eq(&a.shelf, &b.shelf));
            let books: Vec<_> = by_book.map(|it| (it, it[0].shelf.edition().archive)).collect();
            let mut waiting = Vec::new();
            for (searches, archive) in &books {
                let (mut sifter, mut reads, mut union_reads) = (Sifter::default(), 0, 0);
                for search in *searches {
                    let Some(mut probes) = archive.probes(search.identity, &mut sifter) else {
                        search.go_through(archive);
                        continue;
                    };
                    reads += probes.len() as u64;
                    union_reads += probes.iter().filter(|probe| probe.is_of_union).count() as u64;
                    // A line that is not cached is on its way from now on.
                    probes.retain(|probe| !matches!(probe.may_hold(CacheOnly), Ok(false)));
                    waiting.push((search, archive, probes));
                }
                self.0.counters.filter_reads.add(reads);
                let debt = (reads - union_reads) * UNION_READ_DIVISOR + union_reads;
                searches[0].shelf.note_reads(debt, archive);
            }
            for (search, archive, probes) in waiting {
                let rules_out = |probe: &Probe| matches!(probe.may_hold(Wait), Ok(false));
                match probes.iter().all(rules_out) {
                    true => search.end(archive, Ok(None)),
                    false => search.go_through(archive),
                }
            }
        }
    }

    fn next_batch(&self) -> Option<Vec<Arc<Search>>> {
        let mut queue = self.0.searches.0.lock();
        queue.take_if(|queue| queue.is_empty());
        queue.as_mut().map(|queue| queue.drain(..queue.len().min(BATCH_MAX)).collect())
    }
}

impl Search {
    /// The long way, for a repeat or a filter's rare mistake. Its reads come one after another, so it
    /// has a thread to itself. It also meets any damage again, and reports it.
    fn go_through(self: &Arc<Self>, archive: &RunArchive) {
        let (search, archive) = (self.clone(), archive.clone());
        self.shelf.services.background.reads.run(move || {
            let found = archive.decision(search.identity, &mut Sifter::default(), Wait, || None);
            search.end(&archive, found);
        });
    }

    fn end(&self, archive: &RunArchive, found: io::Result<Option<Decision>>) {
        let (identity, searched) = (self.identity, archive.decisions());
        let finding = found.map(|decision| Box::new(Finding { identity, searched, decision }));
        *self.outcome.lock() = Some(finding.map_err(|error| self.shelf.finish(Err(error))).ok());
    }
}
