//! The background work of the archive: moving old runs there, and fetching what reads need of them.
//! Both have threads of their own, so a store that hangs holds up nothing else.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use meridian_engine::Paged;
use meridian_model::NodeId;
use meridian_time::Timestamp;
use parking_lot::Mutex;

use super::Shelf;
use super::mending::Mending;
use super::replacing::RollCall;
use crate::bucket::fetching;
use crate::runs::{Departure, Unfinished};

/// Beyond this, reads of the archive are told to come back.
const FETCHES_QUEUED_MAX: usize = 256;
const BASE_WRITING: Duration = Duration::from_secs(1);

/// A book's own.
pub struct Archiving {
    /// None while a job has it.
    unfinished: Mutex<Option<Unfinished>>,
    /// Whether a job of [`Shelf::secure_objects`] is queued or under way.
    pub is_securing: AtomicBool,
    is_completing: AtomicBool,
    /// By a copy whose objects could not be read.
    pub may_be_replaced: AtomicBool,
    pub mending: Mutex<Mending>,
    /// See `Book::replica_with_the_archive`.
    pub reader: Mutex<Option<NodeId>>,
    pub roll_call: Mutex<Option<RollCall>>,
}

impl Default for Archiving {
    fn default() -> Self {
        Self {
            unfinished: Mutex::new(Some(None)),
            is_securing: false.into(),
            is_completing: false.into(),
            may_be_replaced: false.into(),
            mending: Mutex::default(),
            reader: Mutex::default(),
            roll_call: Mutex::default(),
        }
    }
}

impl Shelf {
    /// Starts moving the runs that have nothing above `until`. After a failure, the next call goes on.
    pub fn archive_until(self: &Arc<Self>, until: Timestamp) {
        let is_due = self.edition().archive.next_departure(until).is_some();
        let Some(mut unfinished) = self.archiving.unfinished.lock().take_if(|_| is_due) else {
            return;
        };
        let shelf = self.clone();
        self.services.background.uploads.run(move || {
            let has_moved = shelf.claim_departure(until).is_some_and(|departure| {
                let moved = shelf.depart(&departure, &mut unfinished);
                let has_moved = moved.is_ok();
                shelf.finish(moved);
                shelf.release_level(departure.level());
                has_moved
            });
            *shelf.archiving.unfinished.lock() = Some(unfinished);
            if has_moved {
                shelf.archive_until(until);
            }
        });
    }

    /// Starts bringing back the identities that are only in the archive. See `runs/bare.rs`.
    pub fn complete_stubs(self: &Arc<Self>) {
        let has_bare =
            |shelf: &Self| shelf.is_sound() && shelf.edition().archive.bare_bytes().is_some();
        if !has_bare(self)
            || !self.edition().archive.stubs().all(|it| it.0.state().is_held)
            || self.archiving.is_completing.swap(true, SeqCst)
        {
            return;
        }
        let shelf = self.clone();
        self.services.background.uploads.run(move || {
            let completed = has_bare(&shelf).then(|| {
                let stub = shelf.edition().archive.complete_stub()?;
                shelf.amend(|edition| edition.archive.substitute_completed(stub))
            });
            shelf.archiving.is_completing.store(false, SeqCst);
            match completed {
                Some(Ok(())) => shelf.complete_stubs(),
                Some(failed) => shelf.finish(failed),
                None => {}
            }
        });
    }

    fn depart(&self, departure: &Departure, unfinished: &mut Unfinished) -> io::Result<()> {
        let budget = &self.services.background.uploads.budget;
        let departed =
            departure.write(unfinished, || budget.book(departure.bytes(), BASE_WRITING))?;
        self.amend(|edition| edition.archive.substitute_stub(departure, departed))?;
        self.services.counters.runs_archived.add(1);
        Ok(())
    }

    /// Has another thread make a read that needs the object store, and tell of it in `paged`. It is
    /// skipped if nobody else holds `paged` by then, and is given a way to ask that again.
    pub(super) fn fetch_for(
        self: &Arc<Self>,
        paged: Arc<Mutex<Paged>>,
        read: impl FnOnce(&dyn Fn() -> bool) -> io::Result<()> + Send + 'static,
    ) {
        *paged.lock() = Paged::Fetching;
        let awaited = Arc::downgrade(&paged);
        let is_queued = self.fetch(move || {
            let is_awaited = || awaited.strong_count() > 0;
            let read = if is_awaited() { read(&is_awaited) } else { Ok(()) };
            let ended = if read.is_ok() { Paged::Done } else { Paged::Failed };
            awaited.upgrade().inspect(|paged| *paged.lock() = ended);
            read
        });
        if !is_queued {
            *paged.lock() = Paged::Failed;
        }
    }

    /// Returns false if too many wait already.
    pub(super) fn fetch(
        self: &Arc<Self>,
        read: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> bool {
        let (shelf, background) = (self.clone(), &self.services.background);
        // Without an archive it fails at once, and says why.
        let is_on = self.services.runs.bucket.remote.get().is_some();
        let workers = if is_on { &background.fetches } else { &background.reads };
        let has_room = workers.queued() < FETCHES_QUEUED_MAX;
        if has_room {
            workers.run(move || shelf.finish(fetching(read)));
        }
        has_room
    }
}
