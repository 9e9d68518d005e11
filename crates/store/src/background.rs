//! Threads for the work that a lane must never wait for.
//!
//! Each kind of work has threads of its own, so that a long merge delays no checkpoint. The queues
//! are bounded by their callers: a book has at most one checkpoint, one screen or union, and one merge a level, under way,
//! and a lane lets only so many reads wait.
//!
//! On a host without threads the same jobs wait in the same queues, until [`Workers::step`] runs one.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use crate::budget::Budget;
use crate::host::Host;
use crate::system;

type Job = Box<dyn FnOnce() + Send>;

/// Tells long jobs that the store is closing.
#[derive(Default)]
pub struct Closing {
    closing: Mutex<bool>,
    changed: Condvar,
    never_sleeps: bool,
}

impl Closing {
    pub fn on(host: &dyn Host) -> Self {
        Self { never_sleeps: !host.has_threads(), ..Self::default() }
    }

    pub fn begin(&self) {
        *self.closing.lock() = true;
        self.changed.notify_all();
    }

    pub fn has_begun(&self) -> bool {
        *self.closing.lock()
    }

    pub fn check(&self) -> io::Result<()> {
        if self.has_begun() { Err(io::Error::other("the store is closing")) } else { Ok(()) }
    }

    /// Sleeps, and fails as soon as the store starts to close.
    pub fn pause(&self, duration: Duration) -> io::Result<()> {
        if !self.never_sleeps && !duration.is_zero() {
            self.changed.wait_while_for(&mut self.closing.lock(), |closing| !*closing, duration);
        }
        self.check()
    }
}

struct Queue {
    /// `None` once closed.
    jobs: Mutex<Option<VecDeque<Job>>>,
    changed: Condvar,
}

impl Queue {
    fn take(&self) -> Option<Job> {
        let mut jobs = self.jobs.lock();
        self.changed.wait_while(&mut jobs, |jobs| jobs.as_ref().is_some_and(VecDeque::is_empty));
        jobs.as_mut()?.pop_front()
    }
}

pub struct Workers {
    queue: Arc<Queue>,
    threads: Mutex<Vec<JoinHandle<()>>>,
    pub budget: Budget,
}

impl Workers {
    pub fn start(name: &str, count: usize, niceness: i32) -> io::Result<Self> {
        let jobs = Mutex::new(Some(VecDeque::new()));
        let queue = Arc::new(Queue { jobs, changed: Condvar::new() });
        let workers = Self { queue, threads: Mutex::default(), budget: Budget::default() };
        workers.add_threads(name, count, niceness).map(|()| workers)
    }

    fn add_threads(&self, name: &str, count: usize, niceness: i32) -> io::Result<()> {
        let spawn = |_| {
            let queue = self.queue.clone();
            thread::Builder::new().name(name.into()).spawn(move || {
                system::lower_priority(niceness);
                while let Some(job) = queue.take() {
                    job();
                }
            })
        };
        let threads = (0..count).map(spawn).collect::<io::Result<Vec<_>>>()?;
        self.threads.lock().extend(threads);
        Ok(())
    }

    /// After [`Workers::close`] the job is dropped.
    pub fn run(&self, job: impl FnOnce() + Send + 'static) {
        if let Some(jobs) = self.queue.jobs.lock().as_mut() {
            jobs.push_back(Box::new(job));
        }
        self.queue.changed.notify_one();
    }

    pub fn queued(&self) -> usize {
        self.queue.jobs.lock().as_ref().map_or(0, VecDeque::len)
    }

    /// Runs the oldest job, if there is one, on the caller's thread.
    pub fn step(&self) {
        let job = self.queue.jobs.lock().as_mut().and_then(VecDeque::pop_front);
        job.into_iter().for_each(|job| job());
    }

    /// Drops the jobs that have not started, as a crash would, and waits for the others.
    pub fn close(&self) {
        let abandoned = self.queue.jobs.lock().take();
        self.queue.changed.notify_all();
        drop(abandoned);
        for thread in self.threads.lock().drain(..) {
            thread.join().expect("a background job panicked");
        }
    }
}

pub struct Background {
    /// Several, because with thousands of small books they mostly wait for syncs.
    pub checkpoints: Workers,
    pub short_merges: Workers,
    pub long_merges: Workers,
    pub unions: Workers,
    /// Reads what a lane is about to, and mostly waits for the disk.
    pub reads: Workers,
    /// Move runs to the archive, and read from it. They have no threads unless it is on.
    pub uploads: Workers,
    pub fetches: Workers,
    /// Frees memory, and lets go of runs.
    pub disposal: Workers,
    /// One thread for each [`Chore`](crate::Chore).
    pub upkeep: Workers,
}

impl Background {
    pub fn start(host: &dyn Host) -> io::Result<Self> {
        let start = |name, count, niceness| {
            Workers::start(name, if host.has_threads() { count } else { 0 }, niceness)
        };
        Ok(Self {
            // Memory grows while a checkpoint waits, so it gives way less than the rest.
            checkpoints: start("store-save", 4, 3)?,
            short_merges: start("store-merge", 2, 10)?,
            long_merges: start("store-merge", 1, 10)?,
            // New transfers are slow until it is done.
            unions: start("store-union", 3, 3)?,
            reads: start("store-read", 8, 0)?,
            uploads: start("store-upload", 0, 0)?,
            fetches: start("store-fetch", 0, 0)?,
            disposal: start("store-dispose", 1, 3)?,
            // Not lowered: the log's upkeep takes locks that the log's writer needs.
            upkeep: start("store-upkeep", 3, 0)?,
        })
    }

    /// Both mostly wait for the network.
    pub fn start_archive(&self) -> io::Result<()> {
        self.uploads.add_threads("store-upload", 4, 10)?;
        self.fetches.add_threads("store-fetch", 32, 3)
    }

    pub fn dispose(&self, garbage: impl Send + 'static) {
        self.disposal.run(move || drop(garbage));
    }

    pub fn close(&self) {
        let Self {
            checkpoints, short_merges, long_merges, unions, reads, disposal, upkeep, ..
        } = self;
        self.uploads.close();
        self.fetches.close();
        for workers in [checkpoints, short_merges, long_merges, unions, reads, upkeep, disposal] {
            workers.close();
        }
    }
}
