//! Opening a data folder, and the handles that a node's threads use on it.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use borsh::BorshSerialize;
use meridian_engine::{
    COPY_BYTES_PER_SECOND, CopyProgress, Damage, Entry, LogBatch, LogWrite, Room, Stored,
    Unreadable,
};
use meridian_model::{GroupId, NodeId};
use meridian_time::Timestamp;
use parking_lot::Mutex;

use crate::background::{Background, Closing};
use crate::book::{Services, Shelf};
use crate::bucket::{Peers, Question, Remote, Report};
use crate::cache::Patience::{CacheOnly, ReadAhead};
use crate::copy::{FrameWriter, Throttle, no_replica};
use crate::failure::is_damage;
use crate::folder::Folder;
use crate::host::Host;
use crate::log::{LogFiles, LogPosition, LogSize, Persisted, Recovered};
use crate::quarantine::{self, Quarantine};
use crate::runs::{Offer, RunArchive, RunFolder, Staging};
use crate::space::{Reserve, Space};
use crate::stats::Counters;
use crate::steps::Chores;
use crate::{ArchiveHealth, Book, Label, ObjectStore, OpenError, RestoreRecord, Stats, system};

/// Sixteen load in half the time, but hold up other nodes on the same host while they do.
const LOADING_THREADS_MAX: usize = 3;
/// Identities come back from the archive only if they all fit in this part of the spare disk.
const IDENTITIES_ROOM_DIVISOR: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The most log that the lanes keep between them: lanes × (retained + unsaved bytes).
    pub log_bytes: u64,
    /// Shared by all the checkpoint copies that this node serves.
    pub copy_bytes_per_second: u64,
    /// The most memory for telling that a transfer is new. It takes 2.7 bytes for each one in the
    /// books, and with less than that some new transfers need a read.
    pub filter_bytes: u64,
    /// The log's files are an eighth of `log_bytes`, but at least this and at most 64 MiB.
    pub log_file_bytes_min: u64,
    /// From the end of one reading of every run to the start of the next.
    pub scrub_period: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            log_bytes: 2 << 30,
            copy_bytes_per_second: COPY_BYTES_PER_SECOND,
            filter_bytes: 1 << 30,
            log_file_bytes_min: 64 << 10,
            scrub_period: Duration::from_secs(24 * 3_600),
        }
    }
}

pub(crate) type Shelves = Mutex<BTreeMap<GroupId, Arc<Shelf>>>;
pub(crate) type Stagings = Mutex<BTreeMap<GroupId, Arc<Staging>>>;

struct Open {
    log: Arc<LogFiles>,
    services: Arc<Services>,
    /// The book that is each group's own.
    shelves: Arc<Shelves>,
    stagings: Arc<Stagings>,
    chores: Arc<Chores>,
    copies: Arc<Throttle>,
    restored: RestoreRecord,
    /// Last, so that the lock outlasts all the rest.
    _folder: Arc<Folder>,
}

impl Open {
    fn sound_shelf(&self, group: GroupId) -> Option<Arc<Shelf>> {
        self.shelves.lock().get(&group).filter(|shelf| shelf.damage().is_none()).cloned()
    }

    fn copy_progress(&self, group: GroupId) -> Option<CopyProgress> {
        self.stagings.lock().get(&group)?.progress()
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        self.services.closing.begin();
        self.services.background.close();
        self.services.searches.close();
        self.services.log.close();
    }
}

/// An open data folder. It closes with the last of its clones, [`Disk`]s and [`Log`]s. Closing
/// saves nothing, so every start is a recovery from a crash, and that path is always in use.
#[derive(Clone)]
pub struct Store(Arc<Open>);

impl Store {
    /// Formats an absent or empty folder with `Engine::founding_writes`, all or nothing.
    pub fn create(folder: &Path, label: &Label, founding: LogBatch) -> Result<(), OpenError> {
        Self::create_on(system::linux(), folder, label, founding)
    }

    pub fn create_on(
        host: Arc<dyn Host>,
        folder: &Path,
        label: &Label,
        founding: LogBatch,
    ) -> Result<(), OpenError> {
        let folder = Folder::lock(host, folder)?;
        if folder.is_formatted().map_err(|error| folder.failed(error))? {
            return Err(OpenError::AlreadyFormatted(folder.path.clone()));
        }
        format(&folder, label, founding.writes)
    }

    /// Returns every replica, by group. An absent or empty folder becomes a node with none.
    pub fn open(
        folder: &Path,
        label: &Label,
        options: Options,
    ) -> Result<(Store, Vec<Stored<Book>>), OpenError> {
        system::prepare_process();
        Self::open_on(system::linux(), folder, label, options)
    }

    pub fn open_on(
        host: Arc<dyn Host>,
        folder: &Path,
        label: &Label,
        options: Options,
    ) -> Result<(Store, Vec<Stored<Book>>), OpenError> {
        let folder = Arc::new(Folder::lock(host, folder)?);
        if !folder.is_formatted().map_err(|error| folder.failed(error))? {
            format(&folder, label, Vec::new())?;
        }
        folder.check_label(label)?;
        Self::recover(&folder, options).map_err(|error| folder.failed(error))
    }

    fn recover(folder: &Arc<Folder>, options: Options) -> io::Result<(Store, Vec<Stored<Book>>)> {
        let host = &folder.host;
        let (counters, closing) = (Arc::<Counters>::default(), Arc::new(Closing::on(&**host)));
        folder.sync_names()?;
        quarantine::finish_moving(folder)?;
        let size =
            LogSize { wanted_bytes: options.log_bytes, file_bytes_min: options.log_file_bytes_min };
        let read_log = || LogFiles::recover(host, &folder.path, size, &counters);
        let (log, writer, replicas) = match read_log() {
            Err(error) if is_damage(&error) => {
                tracing::error!(
                    %error,
                    "the log is damaged, so all of this node's replicas count as lost. Their files \
                     are kept in quarantine until peers have repaired them"
                );
                quarantine::enter_all(folder, &error)?;
                read_log()?
            }
            read => read?,
        };
        let runs = RunFolder::open(
            host,
            &folder.path,
            options.filter_bytes,
            counters.clone(),
            closing.clone(),
        )?;
        let reserve = Reserve::new(options.log_bytes, log.file_bytes());
        runs.keep_free(reserve.floor_bytes);
        let services = Arc::new(Services {
            host: host.clone(),
            folder: folder.path.clone(),
            log: writer,
            log_files: log.clone(),
            reserve,
            runs,
            quarantine: Quarantine::open(host, &folder.path)?,
            background: Background::start(&**host)?,
            searches: Default::default(),
            is_scrubbing_archive: false.into(),
            sound_sources: Mutex::default(),
            closing,
            counters,
        });
        let (shelves, stagings) = (Arc::<Shelves>::default(), Arc::<Stagings>::default());
        let chores = Arc::new(Chores {
            services: services.clone(),
            log: log.clone(),
            shelves: shelves.clone(),
            stagings: stagings.clone(),
            scrub: Mutex::default(),
            scrub_period: options.scrub_period,
        });
        let copies = Throttle::new(host, options.copy_bytes_per_second).into();
        let restored = RestoreRecord::open(host.clone(), &folder.path)?;
        let open = Open {
            log,
            services,
            shelves,
            stagings,
            chores,
            copies,
            restored,
            _folder: folder.clone(),
        };
        let store = Store(Arc::new(open));
        let stored = load_books(&store.0.services, replicas)?;
        for Stored { group, book, .. } in &stored {
            book.shelf().resume();
            store.0.shelves.lock().insert(*group, book.shelf().clone());
        }
        store.start_upkeep();
        Ok((store, stored))
    }

    fn start_upkeep(&self) {
        let Services { runs, background, .. } = &*self.0.services;
        let find = |group| Some((group, Arc::new(Staging::find(runs, group)?)));
        *self.0.stagings.lock() =
            runs.groups_with_unclaimed().into_iter().filter_map(find).collect();
        // The remains of checkpoints and merges that a crash cut short.
        background.dispose(runs.take_unclaimed());
        self.0.chores.start();
    }

    pub(crate) fn chores(&self) -> &Chores {
        &self.0.chores
    }

    /// Tells which groups should have a replica here. A damaged log is kept until they all do.
    pub fn expect_replicas(&self, groups: &[GroupId]) {
        self.0.services.quarantine.expect(groups);
    }

    /// It is at or beyond every batch that has been reported as persisted.
    pub fn log_position(&self) -> LogPosition {
        self.0.log.synced()
    }

    /// Whether the log had come that far when this process opened it.
    pub fn log_had_reached(&self, position: LogPosition) -> bool {
        self.0.log.had_reached(position)
    }

    /// Keeps the file of that position until another is named, or no start could prove that it had reached it.
    pub fn keep_log_from(&self, position: LogPosition) {
        self.0.log.keep_from(position);
    }

    pub fn restore_record(&self) -> &RestoreRecord {
        &self.0.restored
    }

    pub fn space(&self) -> Space {
        self.0.services.space()
    }

    /// A copy that has begun may use the reserve, since its group may need that replica to serve reads.
    pub fn bytes_for_copies(&self) -> u64 {
        self.0.services.runs.free_bytes()
    }

    pub fn disk(&self) -> Disk {
        Disk(self.0.clone())
    }

    /// One lane's way into the log. The log's thread calls `persisted` with the number of the
    /// lane's newest written batch, so it must not block.
    pub fn log(&self, persisted: impl Fn(u64) + Send + Sync + 'static) -> Log {
        Log { open: self.0.clone(), persisted: Arc::new(persisted) }
    }

    /// Serves one round of a copy to a peer that is in [`Fetch::run`]. Blocks.
    pub fn send_copy(&self, group: GroupId, mut stream: impl Read + Write) -> io::Result<()> {
        self.offer_copy(group, &mut stream)?.send(stream)
    }

    /// The first half of [`Store::send_copy`], which needs no answer from the peer.
    pub fn offer_copy(&self, group: GroupId, stream: impl Write) -> io::Result<Offer> {
        if let Some(shelf) = self.0.sound_shelf(group) {
            return Offer::make(shelf, stream, self.0.copies.clone());
        }
        let mut frames = FrameWriter::new(stream, &self.0.copies);
        (group, false).serialize(&mut frames)?;
        frames.finish().and(Err(no_replica(group)))
    }

    /// One round of a copy, for `Effect::Fetch`. What is staged is kept while this waits its turn.
    pub fn fetch(&self, group: GroupId, from: NodeId) -> Fetch {
        let new = || Arc::new(Staging::new(&self.0.services.runs, group));
        let staging = self.0.stagings.lock().entry(group).or_insert_with(new).clone();
        Fetch { open: self.0.clone(), group, from, staging }
    }

    pub fn copy_progress(&self, group: GroupId) -> Option<CopyProgress> {
        self.0.copy_progress(group)
    }

    /// Names the archive's object store, once. Without it, reads of archived history fail.
    pub fn use_archive(
        &self,
        objects: Arc<dyn ObjectStore>,
        peers: Arc<dyn Peers>,
    ) -> io::Result<()> {
        let Services { runs, host, background, .. } = &*self.0.services;
        assert!(
            runs.bucket.remote.set(Remote { objects, peers }).is_ok(),
            "a store has one archive"
        );
        if host.has_threads() { background.start_archive() } else { Ok(()) }
    }

    pub fn has_archive(&self) -> bool {
        self.0.services.runs.bucket.remote.get().is_some()
    }

    /// Reads above this time should not need the archive.
    pub fn archived_until(&self) -> Timestamp {
        self.0.services.runs.bucket.archived_until()
    }

    /// Starts moving the runs that have nothing above `until` to the archive. It is to be called again and
    /// again, which also retries what has failed.
    pub fn archive_until(&self, until: Timestamp) {
        self.0.services.runs.bucket.note_archived_elsewhere(until);
        self.shelves().iter().for_each(|shelf| shelf.archive_until(until));
    }

    /// Goes on copying, scrubbing and mending this node's objects. It is to be called once a second.
    pub fn tend_archive(&self) {
        let shelves = self.shelves();
        shelves.iter().for_each(Shelf::secure_objects);
        self.0.services.seek_readers(&shelves);
        self.0.services.scrub_archive(&shelves, self.0.chores.scrub_period);
        let bare: u64 = shelves.iter().filter_map(|it| it.edition().archive.bare_bytes()).sum();
        if bare <= self.space().spare_bytes() / IDENTITIES_ROOM_DIVISOR {
            shelves.iter().for_each(Shelf::complete_stubs);
        }
    }

    pub fn archive_health(&self) -> ArchiveHealth {
        self.0.services.archive_health(&self.shelves())
    }

    /// Answers what another node has given to [`Peers::ask`]. Blocks.
    pub fn answer(&self, question: &[u8]) -> io::Result<Vec<u8>> {
        match borsh::from_slice(question)? {
            Question::Reads(sample) => borsh::to_vec(&self.0.services.runs.bucket.reads(sample)),
            Question::OnlyAdds(group, node) => {
                borsh::to_vec(&self.0.services.only_adds(group, node))
            }
            Question::KeepsOwn(first, until) => borsh::to_vec(
                &self.0.sound_shelf(first.group).is_some_and(|it| it.keeps_own(first, until)),
            ),
            Question::HasStoredOwn(group) => {
                borsh::to_vec(&self.0.sound_shelf(group).is_some_and(|it| it.has_stored_own()))
            }
            Question::Replica(group, inquiry) => borsh::to_vec(
                &self.0.sound_shelf(group).map_or(Report::ABSENT, |it| it.report(inquiry)),
            ),
        }
    }

    fn shelves(&self) -> Vec<Arc<Shelf>> {
        self.0.shelves.lock().values().cloned().collect()
    }

    pub fn stats(&self) -> Stats {
        self.0.services.counters.read()
    }
}

pub struct Fetch {
    open: Arc<Open>,
    group: GroupId,
    from: NodeId,
    staging: Arc<Staging>,
}

impl Fetch {
    /// Brings what is missing of the source's newest checkpoint, and opens it. Blocks. No failure here
    /// touches the group's own book.
    pub fn run<S: Read + Write>(self, connect: impl FnOnce() -> io::Result<S>) -> io::Result<Book> {
        let own = self.open.sound_shelf(self.group).map(|shelf| shelf.edition().archive);
        self.open.services.check_source(self.group, self.from)?;
        let archive = self.staging.receive(self.from, own, connect)?;
        let own = self.open.sound_shelf(self.group);
        self.open.services.secure_copy(self.group, own.as_deref(), &archive, self.from)?;
        let book = Book::load(Shelf::staged(&self.open.services, self.group, archive));
        book.inspect_err(|_| self.staging.start_again())
    }
}

fn format(
    folder: &Folder,
    label: &Label,
    founding: Vec<(GroupId, LogWrite)>,
) -> Result<(), OpenError> {
    let fill = || LogFiles::format(&folder.host, &folder.path, founding);
    folder.format(label, fill).map_err(|error| folder.failed(error))
}

/// Damage to an entry costs only its own group, since the index knows whose it is.
pub(crate) fn blame_log(
    services: &Services,
    shelves: &Shelves,
    group: GroupId,
    error: &io::Error,
) -> Unreadable {
    let shelf = shelves.lock().get(&group).cloned();
    match shelf {
        Some(shelf) => shelf.blame(Damage::Log, error),
        None => {
            services.stop(error);
            Unreadable
        }
    }
}

/// A replica that is damaged, or was in an earlier life, gets a book that holds only its state.
fn load_book(services: &Arc<Services>, group: GroupId, found: &Recovered) -> io::Result<Book> {
    let manifest = &found.manifest;
    let open = || {
        let archive = RunArchive::open(&services.runs, group, manifest)?;
        Book::load(Shelf::staged(services, group, archive))
    };
    let (damage, reason) = match (&found.damage, services.quarantine.of_replica(group)) {
        (Some(error), _) => (Damage::Log, error.to_string()),
        (None, Some(damage)) => (damage, "see the file `reason` in quarantine".into()),
        (None, None) => match open() {
            Err(error) if is_damage(&error) => (Damage::Book, error.to_string()),
            opened => return opened,
        },
    };
    tracing::error!(group, error = reason, "found damage on the disk");
    services.quarantine.enter(group, damage, &reason, manifest)?;
    let shelf =
        Shelf::staged(services, group, RunArchive::damaged(&services.runs, group, manifest)?);
    shelf.note_damage(damage, reason);
    Book::load(shelf)
}

fn load_books(
    services: &Arc<Services>,
    replicas: BTreeMap<GroupId, Recovered>,
) -> io::Result<Vec<Stored<Book>>> {
    let load = |(group, found)| {
        let book = load_book(services, group, &found)?;
        Ok(Stored { group, state: found.state, entries: found.entries, book })
    };
    if !services.host.has_threads() {
        return replicas.into_iter().map(load).collect();
    }
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let threads = cores.min(LOADING_THREADS_MAX).min(replicas.len());
    let waiting = Mutex::new(replicas);
    let next = || waiting.lock().pop_first();
    let load_all = || {
        // Whatever else runs on this host is serving, and we are not yet.
        system::lower_priority(19);
        std::iter::from_fn(next).map(load).collect::<Vec<io::Result<_>>>()
    };
    let mut stored: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(load_all)).collect();
        let loaded = threads.into_iter().flat_map(|thread| thread.join().expect("a load panicked"));
        loaded.collect::<io::Result<_>>()
    })?;
    stored.sort_by_key(|stored| stored.group);
    Ok(stored)
}

pub struct Log {
    open: Arc<Open>,
    persisted: Persisted,
}

impl Log {
    /// Queues the batch and returns.
    pub fn persist(&self, batch: LogBatch) {
        self.persist_in_company(batch, Duration::ZERO);
    }

    /// If the batch is the first of a write, the log waits this long for others to join it.
    pub fn persist_in_company(&self, batch: LogBatch, patience: Duration) {
        self.open.services.log.persist(batch, patience, self.persisted.clone());
    }
}

pub struct Disk(Arc<Open>);

impl meridian_engine::Disk for Disk {
    type Book = Book;

    fn entries(
        &self,
        group: GroupId,
        low: u64,
        high: u64,
        bytes_max: u64,
    ) -> Result<Vec<Entry>, Unreadable> {
        let Open { log, services, shelves, .. } = &*self.0;
        let read = log.entries(group, low..high, bytes_max, ReadAhead);
        read.map_err(|error| blame_log(services, shelves, group, &error))
    }

    fn entries_at_hand(
        &self,
        group: GroupId,
        low: u64,
        high: u64,
        bytes_max: u64,
    ) -> Result<Vec<Entry>, Unreadable> {
        let Open { log, services, shelves, .. } = &*self.0;
        let read = log.entries(group, low..high, bytes_max, CacheOnly);
        let entries = read.map_err(|error| blame_log(services, shelves, group, &error))?;
        if entries.is_empty() && log.claim_fetch(group) {
            let (log, shared, shelves) = (log.clone(), services.clone(), shelves.clone());
            services.background.reads.run(move || {
                if let Err(error) = log.fetch(group, low..high) {
                    blame_log(&shared, &shelves, group, &error);
                }
            });
        }
        Ok(entries)
    }

    fn reset(&mut self, group: GroupId) -> Book {
        let services = &self.0.services;
        let shelf = Shelf::staged(services, group, RunArchive::empty(&services.runs, group));
        let book = Book::load(shelf).expect("an empty book has nothing to read");
        self.make_own(group, &book);
        book
    }

    fn install(&mut self, group: GroupId, book: &mut Book) {
        self.make_own(group, book);
        self.0.services.sound_sources.lock().remove(&group);
        if let Some(staging) = self.0.stagings.lock().remove(&group) {
            // Until the manifest is durable, it is the list that keeps the runs across a crash.
            let services = self.0.services.clone();
            self.0.services.log.run(move |_| {
                services.background.disposal.run(move || staging.remove_list());
                Ok(())
            });
        }
    }

    fn copy_progress(&self, group: GroupId) -> Option<CopyProgress> {
        self.0.copy_progress(group)
    }

    fn spare_bytes(&self) -> u64 {
        self.0.services.space().spare_bytes()
    }

    fn room(&self) -> Room {
        self.0.services.space().room
    }

    fn quarantined(&self, group: GroupId) -> Option<Damage> {
        self.0.services.quarantine.of_group(group)
    }

    fn discard_quarantined(&mut self, group: GroupId) {
        let services = self.0.services.clone();
        self.0.services.log.run(move |_| {
            for path in services.quarantine.release(group) {
                let (host, closing) = (services.host.clone(), services.closing.clone());
                // What stays only wastes room, and the next start finds it again.
                let delete = move || _ = quarantine::delete(&*host, &path, &closing);
                services.background.long_merges.run(delete);
            }
            Ok(())
        });
    }

    fn preserve_quarantined(&mut self, group: GroupId) {
        let services = self.0.services.clone();
        self.0.services.log.run(move |_| services.quarantine.preserve(group));
    }
}

impl Disk {
    fn make_own(&self, group: GroupId, book: &Book) {
        assert_eq!(book.shelf().group, group, "a book is installed for another group");
        let old = self.0.shelves.lock().insert(group, book.shelf().clone());
        book.shelf().replace(old);
    }
}
