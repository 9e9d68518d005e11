//! The log's one writer. Whatever the lanes queued while the last sync ran becomes one frame, one
//! write and one sync, so the cost of a sync is shared more widely the busier the node is.
//!
//! Every frame is synced before the next is written, whether asked or not. That is how a start
//! tells a torn write from damage: only the last frame can be torn.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use meridian_engine::{LogBatch, LogWrite};
use meridian_model::GroupId;
use parking_lot::Mutex;

use super::files::{FileNumber, LogFile};
use super::record::Frame;
use super::upkeep::Carry;
use super::{LogFiles, LogPosition};
use crate::cache::PAGE_BYTES;
use crate::failure::Outcome;

/// A backlog is written in pieces, which bounds the frame's buffer.
const FRAME_BYTES_MAX: usize = 4 << 20;

/// Called with the number of a lane's newest written batch.
pub type Persisted = Arc<dyn Fn(u64) + Send + Sync>;

/// Work on other files that must be durable after all the jobs before it, and before all those behind it.
type Errand = Box<dyn FnOnce(&mut Tail) -> io::Result<()> + Send>;

enum Job {
    /// With how long it may wait for others to share its sync.
    Batch(LogBatch, Duration, Persisted),
    Manifest {
        group: GroupId,
        manifest: Vec<u8>,
        written: SyncSender<()>,
    },
    Carry {
        carry: Carry,
        written: SyncSender<()>,
    },
    Errand(Errand),
    /// Only wakes the writer, which then leaves a file that is condemned.
    Nudge(SyncSender<()>),
    Close,
}

/// The end of the log: the file being written, and the frame that goes in next.
pub struct Tail {
    log: Arc<LogFiles>,
    pub(super) frame: Frame,
    file: Arc<LogFile>,
    offset: u32,
    /// How long the file was when it was taken.
    ready_bytes: u64,
    /// Whether the folder says that this is the newest file.
    is_noted: bool,
}

impl Tail {
    /// Starts a file, after one whose frames take `previous_bytes`. The next write opens it.
    pub(super) fn begin(
        log: Arc<LogFiles>,
        number: FileNumber,
        previous_bytes: u32,
    ) -> io::Result<Self> {
        let file = Arc::new(log.files.create(number)?);
        let (mut frame, mut index) = (Frame::default(), log.index.lock());
        index.files.insert(number, file.clone());
        frame.follows(previous_bytes);
        frame.oldest(index.oldest);
        drop(index);
        let ready_bytes = file.bytes().writing(&file.path)?;
        log.growing_writes.store(0, Relaxed);
        Ok(Self { log, frame, file, offset: 0, is_noted: false, ready_bytes })
    }

    pub fn add(&mut self, batch: LogBatch) {
        for (group, write) in batch.writes {
            match write {
                LogWrite::Append(entries) => {
                    entries.iter().for_each(|entry| self.frame.append(group, entry));
                }
                LogWrite::State(state) => self.frame.state(group, &state),
                LogWrite::Compact(first) => self.frame.compact(group, first),
                LogWrite::Clear => self.frame.clear(group),
            }
        }
    }

    pub fn write_manifest(&mut self, group: GroupId, manifest: &[u8]) -> io::Result<()> {
        self.frame.manifest(group, manifest);
        self.write()
    }

    /// Makes the frame durable, and then known to readers.
    pub fn write(&mut self) -> io::Result<()> {
        if self.frame.is_empty() {
            return Ok(());
        }
        let (began, offset) = (self.log.host.now(), u64::from(self.offset));
        let (name, LogFile { path, file, .. }) = (self.file.name(), &*self.file);
        let bytes = self.frame.seal(name, offset);
        let end = offset + bytes as u64;
        // Writing part of a page that is not in the cache would first read it from the disk.
        let padded_end = end.next_multiple_of(PAGE_BYTES as u64).min(self.ready_bytes).max(end);
        let padded = self.frame.padded((padded_end - offset) as usize);
        file.write(padded, offset).and_then(|()| file.sync_data()).writing(path)?;
        if !self.is_noted {
            self.log.files.note_newest(name.number).writing(path)?;
            self.is_noted = true;
        }
        let counters = &self.log.counters;
        counters.log_sync_nanos.add((self.log.host.now() - began).as_nanos() as u64);
        counters.log_bytes_written.add(bytes as u64);
        counters.log_syncs.add(1);
        self.log.growing_writes.fetch_add((self.ready_bytes == 0).into(), Relaxed);
        self.log.index.lock().apply(name.number, self.offset, &padded[..bytes])?;
        self.offset = end.try_into().expect("a file is under 4 GiB");
        *self.log.synced.lock() = LogPosition { secret: name.secret, bytes: self.offset };
        self.frame.reset();
        Ok(())
    }

    /// A file that grows with every write is left as soon as there is a better one.
    fn turn_over_if_due(&mut self) -> io::Result<()> {
        let is_full = u64::from(self.offset) >= self.log.file_bytes;
        let has_better = self.ready_bytes == 0 && self.log.files.has_spare();
        if is_full || has_better || self.log.is_condemned(self.file.number) {
            *self = Self::begin(self.log.clone(), self.file.number + 1, self.offset)?;
        }
        Ok(())
    }
}

/// The writer's side of the queue.
struct Scribe {
    tail: Tail,
    queue: Receiver<Job>,
    /// A job that was taken from the queue, and opens the next frame.
    put_off: Option<Job>,
    /// Whether the last frame was full.
    is_behind: bool,
    /// Who is to be told of this frame.
    lanes: Vec<(Persisted, u64)>,
    waiting: Vec<SyncSender<()>>,
}

impl Scribe {
    /// Writes one frame: `first`, and what is queued behind it.
    fn write_frame(&mut self, first: Job) -> io::Result<()> {
        let Self { tail, queue, put_off, is_behind, lanes, waiting } = self;
        tail.turn_over_if_due()?;
        if let Job::Batch(_, patience, _) = first
            && !*is_behind
            && tail.log.host.has_threads()
        {
            thread::sleep(patience);
        }
        for (place, job) in std::iter::once(first).chain(queue.try_iter()).enumerate() {
            match job {
                Job::Batch(batch, _, persisted) => {
                    lanes.retain(|(lane, _)| !Arc::ptr_eq(lane, &persisted));
                    lanes.push((persisted, batch.number));
                    tail.add(batch);
                }
                Job::Manifest { group, manifest, written } => {
                    tail.frame.manifest(group, &manifest);
                    waiting.push(written);
                }
                // The jobs in this frame are not durable yet, nor in the index, which a carry goes by.
                Job::Carry { .. } | Job::Errand(_) if place > 0 => *put_off = Some(job),
                Job::Errand(errand) => errand(tail)?,
                Job::Carry { carry, written } => {
                    carry.spell(&mut tail.log.index.lock(), &mut tail.frame);
                    waiting.push(written);
                }
                Job::Nudge(written) => waiting.push(written),
                Job::Close => *put_off = Some(job),
            }
            *is_behind = tail.frame.len() >= FRAME_BYTES_MAX;
            if put_off.is_some() || *is_behind {
                break;
            }
        }
        tail.write()?;
        for (persisted, number) in lanes.drain(..) {
            persisted(number);
        }
        for written in waiting.drain(..) {
            let _ = written.send(());
        }
        Ok(())
    }

    /// Returns whether the log can go on.
    fn step(&mut self, first: Job) -> bool {
        let written = self.write_frame(first);
        written.inspect_err(|error| self.tail.log.host.stop(&self.tail.log.folder, error)).is_ok()
    }

    fn write_until_closed(mut self) {
        while let Some(first) = self.put_off.take().or_else(|| self.queue.recv().ok())
            && !matches!(first, Job::Close)
            && self.step(first)
        {}
    }
}

pub struct Writer {
    /// A lane must never wait here, so each bounds its own bytes in it. Every other sender waits for its job.
    jobs: Sender<Job>,
    drive: Drive,
}

enum Drive {
    Thread(Mutex<Option<JoinHandle<()>>>),
    /// Whoever would wait for the writer takes its steps. None once it has stopped.
    Steps(Mutex<Option<Box<Scribe>>>),
}

impl Writer {
    pub(super) fn start(tail: Tail) -> io::Result<Self> {
        let has_threads = tail.log.host.has_threads();
        let (jobs, queue) = channel();
        let (lanes, waiting) = (Vec::new(), Vec::new());
        let scribe = Scribe { tail, queue, put_off: None, is_behind: false, lanes, waiting };
        if !has_threads {
            return Ok(Self { jobs, drive: Drive::Steps(Some(Box::new(scribe)).into()) });
        }
        let thread = thread::Builder::new().name("store-log".into());
        let thread = thread.spawn(move || scribe.write_until_closed())?;
        Ok(Self { jobs, drive: Drive::Thread(Some(thread).into()) })
    }

    /// On a host without threads, writes one frame. Returns whether there was anything to write.
    pub fn step(&self) -> bool {
        let Drive::Steps(scribe) = &self.drive else { return false };
        let mut slot = scribe.lock();
        let Some(scribe) = &mut *slot else { return false };
        let first = scribe.put_off.take().or_else(|| scribe.queue.try_recv().ok());
        let Some(first) = first else { return false };
        if !scribe.step(first) {
            *slot = None;
        }
        true
    }

    fn send(&self, job: Job) {
        let is_sent = self.jobs.send(job).is_ok();
        assert!(is_sent || matches!(self.drive, Drive::Steps(_)), "the writer outlives its users");
    }

    pub fn persist(&self, batch: LogBatch, patience: Duration, persisted: Persisted) {
        self.send(Job::Batch(batch, patience, persisted));
    }

    /// Queues the errand and returns. If it fails, the process stops.
    pub fn run(&self, errand: impl FnOnce(&mut Tail) -> io::Result<()> + Send + 'static) {
        self.send(Job::Errand(Box::new(errand)));
    }

    /// The result waits until the manifest is durable, and with it every batch queued before.
    pub fn queue_manifest(
        &self,
        group: GroupId,
        manifest: Vec<u8>,
    ) -> impl FnOnce() -> io::Result<()> {
        self.queue(move |written| Job::Manifest { group, manifest, written })
    }

    pub(super) fn carry(&self, carry: Carry) -> io::Result<()> {
        self.queue(|written| Job::Carry { carry, written })()
    }

    pub(super) fn nudge(&self) -> io::Result<()> {
        self.queue(Job::Nudge)()
    }

    /// The result waits for the job, and fails only after [`Host::stop`](crate::Host::stop) has returned.
    fn queue(&self, job: impl FnOnce(SyncSender<()>) -> Job) -> impl FnOnce() -> io::Result<()> {
        let (written, wait) = sync_channel(1);
        self.send(job(written));
        move || {
            while self.step() {}
            wait.recv().map_err(|_| io::Error::other("the log's writer has stopped"))
        }
    }

    pub fn close(&self) {
        match &self.drive {
            Drive::Steps(scribe) => *scribe.lock() = None,
            Drive::Thread(thread) => {
                let _ = self.jobs.send(Job::Close);
                if let Some(thread) = thread.lock().take() {
                    thread.join().expect("the log's writer panicked");
                }
            }
        }
    }
}
