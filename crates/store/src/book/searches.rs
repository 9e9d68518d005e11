//! Searches for the decisions of identities that the sieves have let through.
//!
//! In an old ledger that is a good share of all new transfers, so the lanes only queue them. One thread
//! at a time takes those that are queued, starts many reads, and starts another as each ends: the device has
//! them side by side, and the slower it is the more it gets. A lane is handed the answer, and reads nothing.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock};

use meridian_engine::{Decision, Paged, PagingIn};
use meridian_model::Identity;
use parking_lot::Mutex;

use super::{Services, Shelf};
use crate::bucket::is_unavailable;
use crate::cache::Patience::{CacheOnly, Wait};
use crate::runs::{Debt, Finding, Probe, RunArchive, Sifter};

/// A batch goes by the editions and sieves of its start.
const BATCH_MAX: usize = 512;
/// More would gain little, and the log's syncs and the making of unions would queue behind them.
const READS_AT_ONCE: usize = 64;

struct Search {
    shelf: Arc<Shelf>,
    identity: Identity,
    /// `Some(None)` if it has failed.
    outcome: Mutex<Option<Option<Box<Finding>>>>,
    /// Set if it needs the object store.
    fetch: OnceLock<Arc<Mutex<Paged>>>,
}

/// Of a whole node. It is `Some` while a thread is working through it, or about to.
#[derive(Default)]
pub struct Searches(Mutex<Option<Vec<Arc<Search>>>>);

impl Searches {
    /// Once the result has said that it is done, the shelf has the finding, until the next says so.
    pub fn start(shelf: &Arc<Shelf>, identity: Identity) -> PagingIn {
        let (outcome, fetch) = Default::default();
        let search = Arc::new(Search { shelf: shelf.clone(), identity, outcome, fetch });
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
            match search.fetch.get() {
                _ if is_done => Paged::Done,
                Some(fetch) if *fetch.lock() == Paged::Failed => Paged::Failed,
                Some(_) => Paged::Fetching,
                None => Paged::Reading,
            }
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
            let mut all = Vec::with_capacity(batch.len());
            for (searches, archive) in &books {
                let (mut sifter, mut debt) = (Sifter::default(), Debt::default());
                for search in *searches {
                    let Some(probes) = archive.probes(search.identity, &mut sifter) else {
                        search.go_through(archive);
                        continue;
                    };
                    self.0.counters.filter_reads.add(probes.len() as u64);
                    debt.add_reads(&probes);
                    all.push((search, archive, probes));
                }
                searches[0].shelf.note_debt(debt, archive);
            }
            let (mut waiting, mut under_way) = (VecDeque::new(), 0);
            for (search, archive, mut probes) in all {
                // A line that is not cached is on its way from now on.
                probes.retain(|probe| !matches!(probe.may_hold(CacheOnly), Ok(false)));
                if probes.is_empty() {
                    search.end(archive, Ok(None));
                    continue;
                }
                under_way += probes.len();
                waiting.push_back((search, archive, probes));
                while under_way >= READS_AT_ONCE
                    && let Some((search, archive, probes)) = waiting.pop_front()
                {
                    under_way -= probes.len();
                    search.await_probes(archive, &probes);
                }
            }
            waiting.into_iter().for_each(|it| it.0.await_probes(it.1, &it.2));
        }
    }

    fn next_batch(&self) -> Option<Vec<Arc<Search>>> {
        let mut queue = self.0.searches.0.lock();
        queue.take_if(|queue| queue.is_empty());
        queue.as_mut().map(|queue| queue.drain(..queue.len().min(BATCH_MAX)).collect())
    }
}

impl Search {
    fn await_probes(self: &Arc<Self>, archive: &RunArchive, probes: &[Probe]) {
        match probes.iter().all(|probe| matches!(probe.may_hold(Wait), Ok(false))) {
            true => self.end(archive, Ok(None)),
            false => self.go_through(archive),
        }
    }

    /// The long way, for a repeat or a filter's rare mistake. Its reads come one after another, so it
    /// has a thread to itself. It also meets any damage again, and reports it.
    fn go_through(self: &Arc<Self>, archive: &RunArchive) {
        let (search, archive) = (self.clone(), archive.clone());
        self.shelf.services.background.reads.run(move || match search.find(&archive) {
            Err(error) if is_unavailable(&error) => search.go_to_store(archive),
            found => search.end(&archive, found),
        });
    }

    fn find(&self, archive: &RunArchive) -> io::Result<Option<Decision>> {
        archive.decision(self.identity, &mut Sifter::default(), Wait, || None)
    }

    fn go_to_store(self: &Arc<Self>, archive: RunArchive) {
        let paged = self.fetch.get_or_init(|| Arc::new(Mutex::new(Paged::Fetching)));
        let awaited = Arc::downgrade(self);
        self.shelf.fetch_for(paged.clone(), move |_| {
            let Some(search) = awaited.upgrade() else { return Ok(()) };
            search.find(&archive).map(|found| search.end(&archive, Ok(found)))
        });
    }

    fn end(&self, archive: &RunArchive, found: io::Result<Option<Decision>>) {
        let (identity, searched) = (self.identity, archive.decisions());
        let finding = found.map(|decision| Box::new(Finding { identity, searched, decision }));
        *self.outcome.lock() = Some(finding.map_err(|error| self.shelf.finish(Err(error))).ok());
    }
}
