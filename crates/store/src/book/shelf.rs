//! The durable side of a book, shared between its lane and the background.
//!
//! Every change to an archive takes the same steps: write and sync new data that nothing names yet,
//! put the new manifest in the log, publish the new edition, and only then let old data go. A crash
//! at any point leaves one whole edition, and garbage that the next start sweeps up.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use meridian_engine::{Damage, Unreadable};
use meridian_model::{GroupId, NodeId};
use meridian_time::Timestamp;
use parking_lot::Mutex;

use super::Searches;
use super::archiving::Archiving;
use super::audits::KeptSums;
use crate::background::{Background, Closing};
use crate::bucket::{Missed, is_unavailable};
use crate::budget::Booking;
use crate::failure::is_damage;
use crate::host::Host;
use crate::log::{LogFiles, Writer};
use crate::memory::Memtable;
use crate::quarantine::Quarantine;
use crate::runs::{Debt, Departure, Finding, RunArchive, RunFolder};
use crate::space::{Reserve, Space};
use crate::stats::Counters;

/// A checkpoint is spread over this part of the time until the next is due.
const SAVING_DIVISOR: u32 = 4;
/// The same for a merge. Slower ones are more even, but leave more runs for each new transfer to ask.
const MERGING_DIVISOR: u32 = 2;
/// Well below the time from which the engine takes a checkpoint for a sign of a slow disk.
const SAVING_MAX: Duration = Duration::from_millis(250);

/// What all the books of a node share.
pub struct Services {
    pub host: Arc<dyn Host>,
    pub folder: PathBuf,
    pub log: Writer,
    pub log_files: Arc<LogFiles>,
    pub reserve: Reserve,
    pub runs: Arc<RunFolder>,
    pub quarantine: Quarantine,
    pub background: Background,
    pub searches: Searches,
    pub is_scrubbing_archive: AtomicBool,
    /// For each group whose last copy named a bad object: the other nodes that may have a replica.
    pub sound_sources: Mutex<BTreeMap<GroupId, Vec<NodeId>>>,
    pub closing: Arc<Closing>,
    pub counters: Arc<Counters>,
}

impl Services {
    /// A disk that does not tell its size is not taken for full.
    pub fn space(&self) -> Space {
        let free_bytes = self.host.free_bytes(&self.folder).unwrap_or(u64::MAX);
        self.reserve.judge(free_bytes, self.log_files.bytes_on_disk())
    }

    /// See [`Reserve::if_room_for`].
    pub(super) fn if_room_for<T>(&self, bytes: u64, job: impl FnOnce() -> T) -> Option<T> {
        self.reserve.if_room_for(self.space(), bytes, job)
    }

    pub fn stop(&self, error: &io::Error) {
        self.host.stop(&self.folder, error);
    }

    /// For a job that is no one book's. It may fail only because the store is closing.
    pub fn finish(&self, job: io::Result<()>) {
        if let Err(error) = job
            && !self.closing.has_begun()
        {
            self.stop(&error);
        }
    }
}

#[derive(Clone)]
pub struct Edition {
    /// Rises with every checkpoint, merge, screen and union since the book was loaded.
    pub number: u64,
    pub checkpoints: u64,
    pub archive: RunArchive,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lifecycle {
    /// Not yet the group's book.
    Staged,
    Own,
    /// Replaced, or in quarantine. Jobs still under way must not touch the group's manifest.
    Retired,
}

pub struct Shelf {
    pub group: GroupId,
    pub services: Arc<Services>,
    /// Held across the write of a manifest, which puts those writes in order.
    amending: Mutex<()>,
    /// Never held across I/O, because the lane takes it.
    lifecycle: Mutex<Lifecycle>,
    /// Likewise.
    edition: Mutex<Edition>,
    edition_number: AtomicU64,
    /// When the last checkpoint began.
    frozen_at: Mutex<Duration>,
    /// The levels at which a merge or a departure is under way.
    merging: Mutex<Vec<u8>>,
    pub(super) archiving: Archiving,
    /// With whether a screen or a union is being made.
    pub(super) debt: Mutex<(Debt, bool)>,
    /// Of the search that the lane last took up.
    pub finding: Mutex<Option<Box<Finding>>>,
    /// For the pages of audits that have been paged in.
    pub sums: Mutex<KeptSums>,
    /// The first thing that was found wrong with the replica, and the words for it.
    damage: OnceLock<(Damage, String)>,
    /// Set when a peer has been sent a whole edition.
    pub is_copied: AtomicBool,
}

impl Shelf {
    pub fn staged(services: &Arc<Services>, group: GroupId, archive: RunArchive) -> Arc<Self> {
        Arc::new(Self {
            group,
            services: services.clone(),
            amending: Mutex::default(),
            lifecycle: Mutex::new(Lifecycle::Staged),
            edition: Mutex::new(Edition { number: 0, checkpoints: 0, archive }),
            edition_number: AtomicU64::new(0),
            frozen_at: Mutex::new(services.host.now()),
            merging: Mutex::default(),
            archiving: Archiving::default(),
            debt: Mutex::default(),
            finding: Mutex::default(),
            sums: Mutex::default(),
            damage: OnceLock::new(),
            is_copied: AtomicBool::new(false),
        })
    }

    pub fn edition(&self) -> Edition {
        self.edition.lock().clone()
    }

    #[inline]
    pub fn edition_number(&self) -> u64 {
        self.edition_number.load(Ordering::Acquire)
    }

    #[inline]
    pub fn damage(&self) -> Option<Damage> {
        self.damage.get().map(|it| it.0)
    }

    /// Charges a failed read of the book's files to this replica.
    #[inline]
    pub fn check<T>(self: &Arc<Self>, read: io::Result<T>) -> Result<T, Unreadable> {
        read.map_err(|error| self.blame(Damage::Book, &error))
    }

    /// The lane learns of it within a tick. An error of the disk that is not damage stops the process.
    /// What a read has missed of the archive is fetched, for its next try.
    #[cold]
    pub fn blame(self: &Arc<Self>, damage: Damage, error: &io::Error) -> Unreadable {
        if is_unavailable(error) {
            Missed::of(error).map(|missed| self.fetch(move || missed.read()));
        } else if !is_damage(error) {
            self.services.stop(error);
        } else if self.note_damage(damage, error.to_string()) {
            tracing::error!(group = self.group, %error, "found damage on the disk");
        }
        Unreadable
    }

    /// Returns whether it is the first.
    pub fn note_damage(&self, damage: Damage, reason: String) -> bool {
        self.damage.set((damage, reason)).is_ok()
    }

    /// For a background job of this book's.
    pub fn finish(self: &Arc<Self>, job: io::Result<()>) {
        if !self.services.closing.has_begun() {
            let _ = self.check(job);
        }
    }

    /// See `Book::quarantine`.
    pub fn quarantine(self: &Arc<Self>, damage: Damage) {
        self.note_damage(damage, "its state differs from that of the other replicas".into());
        *self.lifecycle.lock() = Lifecycle::Retired;
        let shelf = self.clone();
        self.services.log.run(move |_| {
            let (reason, manifest) = (&shelf.damage.wait().1, shelf.last_archive().manifest());
            shelf.services.quarantine.enter(shelf.group, damage, reason, &manifest)
        });
    }

    /// For an errand that was queued after the book was retired. Any manifest of the book's is ahead
    /// of that errand, so whoever is amending it no longer waits for the log.
    fn last_archive(&self) -> RunArchive {
        let _amending = self.amending.lock();
        self.edition().archive
    }

    /// For a book whose manifest is already the one in the log.
    pub fn resume(self: &Arc<Self>) {
        let was = std::mem::replace(&mut *self.lifecycle.lock(), Lifecycle::Own);
        assert!(was == Lifecycle::Staged, "group {} installs a book twice", self.group);
        self.edition().archive.set_kept(true);
        self.start_merges();
    }

    /// Makes this the group's book. That is durable before any batch or manifest that is queued later.
    pub fn replace(self: &Arc<Self>, old: Option<Arc<Shelf>>) {
        old.as_ref().inspect(|old| *old.lifecycle.lock() = Lifecycle::Retired);
        let (shelf, new) = (self.clone(), self.edition().archive);
        self.services.log.run(move |tail| {
            let (Self { group, services, .. }, archive) =
                (&*shelf, old.as_ref().map(|it| it.last_archive()));
            services.quarantine.take_runs(*group, archive.iter().flat_map(RunArchive::paths))?;
            let manifest = new.manifest();
            // A node that starts on an empty disk resets thousands of books that it never had.
            if !manifest.is_empty() || archive.as_ref().is_some_and(|it| it.state.is_some()) {
                tail.write_manifest(*group, &manifest)?;
            }
            services.quarantine.note_replaced(*group)?;
            archive.as_ref().inspect(|it| it.set_kept(false));
            // A copy may share runs with the book that it replaces.
            new.set_kept(true);
            services.background.dispose((old, archive, new, shelf.clone()));
            Ok(())
        });
        self.resume();
    }

    pub fn amend(&self, change: impl FnOnce(&mut Edition)) -> io::Result<()> {
        let _amending = self.amending.lock();
        let old = self.edition();
        let mut new = Edition { number: old.number + 1, ..old.clone() };
        change(&mut new);
        let (manifest, lifecycle) = (new.archive.manifest(), self.lifecycle.lock());
        assert!(*lifecycle != Lifecycle::Staged, "a book is installed before it is checkpointed");
        if *lifecycle == Lifecycle::Retired {
            return Ok(());
        }
        let written = self.services.log.queue_manifest(self.group, manifest);
        drop(lifecycle);
        written()?;
        old.archive.set_kept(false);
        new.archive.set_kept(true);
        *self.edition.lock() = new;
        self.edition_number.store(old.number + 1, Ordering::Release);
        Ok(())
    }

    pub fn save(self: &Arc<Self>, memtable: Arc<Memtable>, state: Arc<[u8]>) {
        let (shelf, now) = (self.clone(), self.services.host.now());
        let period = now.saturating_sub(std::mem::replace(&mut self.frozen_at.lock(), now));
        let workers = &self.services.background.checkpoints;
        let booking =
            workers.budget.book(memtable.packed_bytes(), SAVING_MAX.min(period / SAVING_DIVISOR));
        workers.run(move || shelf.finish(shelf.save_now(&memtable, state, booking)));
    }

    fn save_now(
        self: &Arc<Self>,
        memtable: &Memtable,
        state: Arc<[u8]>,
        booking: Booking,
    ) -> io::Result<()> {
        let run = self.edition().archive.write(memtable, booking)?;
        self.amend(|edition| {
            edition.checkpoints += 1;
            edition.archive.append(run, state);
        })?;
        self.services.counters.checkpoints.add(1);
        self.services.counters.decisions_saved.add(memtable.decisions.len().into());
        self.start_merges();
        Ok(())
    }

    /// For a change that no manifest records.
    pub(super) fn amend_filters(&self, change: impl FnOnce(&mut RunArchive)) {
        // `amend` must not put back the edition that it started from.
        let _amending = self.amending.lock();
        let mut new = self.edition();
        change(&mut new.archive);
        let number = new.number + 1;
        let _old = std::mem::replace(&mut *self.edition.lock(), Edition { number, ..new });
        self.edition_number.store(number, Ordering::Release);
    }

    /// Whether it is the group's book, and undamaged.
    pub(super) fn is_sound(&self) -> bool {
        *self.lifecycle.lock() == Lifecycle::Own && self.damage().is_none()
    }

    /// Keeps merges away from the run, until [`Shelf::release_level`].
    pub(super) fn claim_departure(&self, until: Timestamp) -> Option<Departure> {
        let is_sound = self.is_sound();
        let mut merging = self.merging.lock();
        let departure = self.edition().archive.next_departure(until);
        departure
            .filter(|it| is_sound && !merging.contains(&it.level()))
            .inspect(|it| merging.push(it.level()))
    }

    pub(super) fn release_level(self: &Arc<Self>, level: u8) {
        self.merging.lock().retain(|it| *it != level);
        self.start_merges();
    }

    fn start_merges(self: &Arc<Self>) {
        if *self.lifecycle.lock() != Lifecycle::Own {
            return;
        }
        let mut merging = self.merging.lock();
        let archive = self.edition().archive;
        while let Some(merge) = archive.next_merge(&merging) {
            merging.push(merge.level());
            let background = &self.services.background;
            let workers =
                if merge.is_long() { &background.long_merges } else { &background.short_merges };
            let shelf = self.clone();
            let booking = workers.budget.book(merge.bytes(), merge.period() / MERGING_DIVISOR);
            workers.run(move || {
                let Some(merged) =
                    shelf.services.if_room_for(merge.bytes(), || merge.write(booking))
                else {
                    // The next checkpoint tries again.
                    shelf.services.counters.merges_put_off.add(1);
                    return shelf.merging.lock().retain(|level| *level != merge.level());
                };
                shelf.finish(merged.and_then(|merged| {
                    shelf.amend(|edition| edition.archive.substitute(&merge, merged))?;
                    shelf.services.counters.merges.add(1);
                    shelf.merging.lock().retain(|level| *level != merge.level());
                    shelf.start_merges();
                    Ok(())
                }));
            });
        }
    }
}
