//! The shipped store on a simulated file system, with the disk in memory beside it as its model.
//!
//! The model is given every write, and is told what the store has reported as saved. The engine gets
//! the store's answers, and each must be the model's (`paired.rs`). After a crash the store must come
//! back as the model allows, and the model then takes the same course (`restart.rs`). So the oracle and
//! the invariants, which look at the model, see what the store holds.

mod host;
mod restart;
mod rot;
mod tree;

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use meridian_engine::{Disk as _, LogBatch, Stored};
use meridian_model::GroupId;
use meridian_store::{Book, Chore, Disk, Job, Log, ObjectStore, Peers, Store};
use meridian_time::Span;
use parking_lot::Mutex;

use super::{MemoryBook, MemoryDisk};
use crate::dice::{Dice, millis};
pub use host::StoreSafeguard;
use host::{Machine, SimulatedHost};
pub use restart::{Remains, compare};

/// About as many writes, syncs and changes of name as one step makes.
const STEP_CHANGES: usize = 10;

/// What is the same in every life of every store of a world.
#[derive(Clone, Copy)]
pub struct Setup {
    options: meridian_store::Options,
    groups: GroupId,
    without: Option<StoreSafeguard>,
    /// Whether an earlier life had an archive.
    may_have_stubs: bool,
}

impl Setup {
    /// The sizes are so small that a seed's few transfers fill files and outgrow the filters' memory.
    pub fn draw(dice: &mut Dice, groups: GroupId, without: Option<StoreSafeguard>) -> Self {
        let options = meridian_store::Options {
            log_bytes: dice.pick(&[16 << 10, 16 << 10, 64 << 10]),
            log_file_bytes_min: dice.pick(&[4 << 10, 4 << 10, 16 << 10]),
            filter_bytes: dice.pick(&[0, 512, 1 << 20]),
            scrub_period: Duration::from_secs(dice.pick(&[2, 10])),
            ..Default::default()
        };
        Self { options, groups, without, may_have_stubs: false }
    }
}

pub struct Running {
    pub store: Store,
    pub disk: Mutex<Disk>,
    log: Log,
}

#[derive(Default)]
struct Notes {
    /// What the start found, until the lanes take it.
    found: Vec<Stored<Book>>,
    /// Once the process has ended.
    remains: Option<Arc<Remains>>,
    /// The groups whose files have ever rotted, on this disk or those that it came from.
    rotted: BTreeSet<GroupId>,
    complaint: Option<String>,
    /// How long the node stays down if its process ends inside the store.
    outage: Span,
    paths: BTreeMap<&'static str, u64>,
}

/// One life of a store. It is opened as soon as the life before has ended, so that what survived is
/// known while the node is down.
pub struct RealStore {
    model: MemoryDisk,
    host: SimulatedHost,
    setup: Setup,
    running: Option<Running>,
    /// The serial of the newest batch that the store has reported.
    written: Arc<AtomicU64>,
    has_ended: AtomicBool,
    has_archive: AtomicBool,
    notes: Mutex<Notes>,
}

impl RealStore {
    pub fn model(&self) -> &MemoryDisk {
        &self.model
    }

    /// None once the process has ended. The rest of that turn is void, and the model serves it.
    pub fn running(&self) -> Option<&Running> {
        self.running.as_ref().filter(|_| !self.has_ended.load(Relaxed))
    }

    /// A start comes before this, and so must do without the object store.
    pub fn use_archive(&self, objects: Arc<dyn ObjectStore>, peers: impl Peers + 'static) {
        if let Some(running) = self.running().filter(|_| !self.has_archive.swap(true, Relaxed)) {
            running.store.use_archive(objects, Arc::new(peers)).expect("it starts no thread");
        }
    }

    /// Whether a read may fail although nothing is damaged.
    pub fn may_have_stubs(&self) -> bool {
        self.setup.may_have_stubs || self.has_archive.load(Relaxed)
    }

    pub fn complain(&self, what: String) {
        self.notes.lock().complaint.get_or_insert(what);
    }

    pub fn take_complaint(&self) -> Option<String> {
        self.notes.lock().complaint.take()
    }

    pub fn count(&self, path: &'static str) {
        *self.notes.lock().paths.entry(path).or_default() += 1;
    }

    pub fn has_rotted(&self, group: GroupId) -> bool {
        self.notes.lock().rotted.contains(&group)
    }

    pub fn has_lost_its_log(&self) -> bool {
        self.notes.lock().paths.contains_key(restart::LOST_LOG)
    }

    pub fn coverage(&self) -> BTreeMap<&'static str, u64> {
        let mut paths = self.notes.lock().paths.clone();
        if let Some(stats) = self.running.as_ref().map(|it| it.store.stats()) {
            paths.insert("store: checkpoints", stats.checkpoints);
            paths.insert("store: runs archived", stats.runs_archived);
            paths.insert("store: fetches from the archive", stats.archive_fetches);
            paths.insert("store: failures of the archive", stats.archive_failures);
            paths.insert("store: merges", stats.merges);
            paths.insert("store: screens of filters", stats.screens);
            paths.insert("store: unions of filters", stats.unions);
            paths.insert("store: runs of a copy refused", stats.copy_runs_refused);
        }
        paths
    }

    /// How many blocks it has read so far.
    pub fn reads(&self) -> usize {
        self.host.0.lock().reads
    }

    pub fn set_time(&self, now: Duration, spite: u32) {
        let machine = &mut *self.host.0.lock();
        (machine.now, machine.spite) = (now, spite);
    }

    /// How long the node is to stay down, if its process has ended inside the store.
    pub fn outage(&self) -> Option<Span> {
        self.has_ended.load(Relaxed).then(|| self.notes.lock().outage)
    }

    pub fn crash_after(&self, changes: u32, outage: Span) {
        (self.host.0.lock().changes_left, self.notes.lock().outage) = (Some(changes), outage);
    }

    /// A rare step comes next, such as the swapping of a book. Spite may crash the node inside it.
    pub fn come_to_rare_step(&self) {
        let Machine { dice, spite, changes_left, .. } = &mut *self.host.0.lock();
        if dice.percent(*spite) {
            *changes_left = Some(dice.below(STEP_CHANGES) as u32);
            self.notes.lock().outage = dice.scaled(millis(20), millis(1_500));
        }
    }

    pub fn fill_until(&self, until: Duration, outage: Span) {
        (self.host.0.lock().full_until, self.notes.lock().outage) = (until, outage);
    }

    pub fn disarm(&self) {
        let machine = &mut *self.host.0.lock();
        (machine.changes_left, machine.full_until, machine.spite) = (None, Duration::ZERO, 0);
    }

    /// The process is about to be killed. That may come in the middle of any work that is waiting.
    pub fn interrupt(&self) {
        let Some(Running { store, .. }) = self.running() else { return };
        let mut work: Vec<_> =
            Job::ALL.into_iter().filter(|&it| store.has_queued(it)).map(Some).collect();
        work.push(None);
        let job = {
            let machine = &mut *self.host.0.lock();
            let job = machine.dice.pick(&work);
            machine.changes_left =
                Some(machine.dice.below(if job.is_some() { STEP_CHANGES } else { 3 }) as u32);
            job
        };
        match job {
            Some(job) => self.step(job),
            None => _ = self.step_log(),
        }
    }

    /// Makes a call that may change files, and tells the model what came of it. `incoming` is a book that
    /// the call makes a group's own.
    pub fn change<T>(
        &self,
        incoming: Option<(GroupId, &MemoryBook)>,
        call: impl FnOnce(&Running) -> T,
    ) -> Option<T> {
        let result = call(self.running()?);
        let (last_moment, stopped_by) = {
            let machine = &mut *self.host.0.lock();
            (machine.last_moment.take(), machine.stopped_by.take())
        };
        let Some(files) = last_moment else {
            self.model.acknowledge(self.written.load(Relaxed));
            return Some(result);
        };
        match stopped_by {
            Some((ErrorKind::StorageFull, _)) => self.count("store: stopped by a full disk"),
            Some((_, error)) if error.ends_with(&host::device_error().to_string()) => {
                self.count("store: stopped by a failed write");
            }
            Some((_, error)) => self.complain(format!("it stopped on a working disk: {error}")),
            None => self.count("store: crashes inside a step"),
        }
        let remains = self.remains_with(files, incoming);
        self.notes.lock().remains = Some(remains.into());
        self.has_ended.store(true, Relaxed);
        None
    }

    /// For a call that leaves an errand to the log, which is done at once. The engine says nothing of it
    /// before its next batch is written, so a crash that comes sooner is one inside this call.
    pub fn change_through_log<T>(
        &self,
        incoming: Option<(GroupId, &MemoryBook)>,
        call: impl FnOnce(&Running) -> T,
    ) -> Option<T> {
        self.change(incoming, |running| {
            let result = call(running);
            while running.store.step_log() {}
            result
        })
    }

    pub fn queue(&self, batch: LogBatch) {
        self.change(None, |it| it.log.persist(batch));
    }

    fn step_log(&self) -> bool {
        self.change(None, |it| it.store.step_log()) == Some(true)
    }

    pub fn write_through(&self, serial: u64) {
        while self.written.load(Relaxed) < serial && self.step_log() {}
        if self.running().is_some() && self.written.load(Relaxed) < serial {
            self.complain(format!("it never reported batch {serial}"));
        }
    }

    pub fn has_queued(&self, job: Job) -> bool {
        self.running().is_some_and(|it| it.store.has_queued(job))
    }

    pub fn step(&self, job: Job) {
        self.change(None, |it| it.store.step(job));
        self.follow_books();
    }

    /// Returns how long it rests.
    pub fn step_chore(&self, chore: Chore) -> Duration {
        let rest = self.change(None, |it| it.store.step_chore(chore)).unwrap_or_default();
        if chore == Chore::LogUpkeep && rest.is_zero() {
            self.count("store: log files prepared or given up");
        }
        if !self.notes.lock().rotted.is_empty() {
            self.follow_books();
        }
        rest
    }

    pub fn expect_replicas(&self, groups: &[GroupId]) {
        self.running().inspect(|it| it.store.expect_replicas(groups));
        self.follow_books();
    }

    pub fn take_found(&self) -> Vec<Stored<Book>> {
        std::mem::take(&mut self.notes.lock().found)
    }

    /// Tells the model which checkpoints are saved, and which replicas are rotten or in quarantine.
    pub fn follow_books(&self) {
        let Some(Running { store, disk, .. }) = self.running() else { return };
        let has_rotted = !self.notes.lock().rotted.is_empty();
        for group in 0..self.setup.groups {
            self.model.set_quarantined(group, disk.lock().quarantined(group));
            let Some((book, saved)) = self.model.book(group).zip(store.saved(group)) else {
                continue;
            };
            book.finish_checkpoint_if(saved.state.as_ref());
            book.set_rotten(has_rotted && self.is_rotten(group));
            saved.damage.inspect(|&damage| self.found_damage(group, &book, damage));
        }
    }

    pub fn found_damage(&self, group: GroupId, book: &MemoryBook, damage: meridian_engine::Damage) {
        if book.note_damage(damage) {
            self.count("store: rot found");
            if !self.has_rotted(group) {
                self.complain(format!("it finds group {group} damaged, to which no harm was done"));
            }
        }
    }
}
