//! The store's background work, as steps. The daemon's threads take them as they come due. On a
//! [`Host`](crate::Host) without threads nothing happens until the store's owner takes one.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use meridian_engine::Damage;
use meridian_model::GroupId;
use parking_lot::Mutex;

use crate::Store;
use crate::background::Workers;
use crate::book::{Scrub, Services};
use crate::log::LogFiles;
use crate::runs::Staging;
use crate::store::{Shelves, Stagings, blame_log};

const DELETION_PERIOD: Duration = Duration::from_millis(200);
/// A copy that nobody has carried on with for this long is deleted.
const STAGED_FOR: Duration = Duration::from_secs(3_600);

/// Work that waits in a queue of its own until it is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    Checkpoint,
    ShortMerge,
    /// Or the deletion of what was in quarantine.
    LongMerge,
    Union,
    Read,
    Disposal,
    /// To the archive, and from it.
    Upload,
    Fetch,
}

impl Job {
    pub const ALL: [Self; 8] = [
        Self::Checkpoint,
        Self::ShortMerge,
        Self::LongMerge,
        Self::Union,
        Self::Read,
        Self::Disposal,
        Self::Upload,
        Self::Fetch,
    ];
}

/// Work that never ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    LogUpkeep,
    Deletion,
    Scrub,
}

impl Chore {
    pub const ALL: [Self; 3] = [Self::LogUpkeep, Self::Deletion, Self::Scrub];
}

pub(crate) struct Chores {
    pub services: Arc<Services>,
    pub log: Arc<LogFiles>,
    pub shelves: Arc<Shelves>,
    pub stagings: Arc<Stagings>,
    pub scrub: Mutex<Scrub>,
    pub scrub_period: Duration,
}

impl Chores {
    /// Gives each to a thread, if the host has any.
    pub fn start(self: &Arc<Self>) {
        for chore in Chore::ALL.into_iter().filter(|_| self.services.host.has_threads()) {
            let chores = self.clone();
            self.services
                .background
                .upkeep
                .run(move || chores.services.finish(chores.keep_at(chore)));
        }
    }

    fn keep_at(&self, chore: Chore) -> io::Result<()> {
        loop {
            self.services.closing.pause(self.step(chore)?)?;
        }
    }

    /// Returns how long to rest before the next.
    fn step(&self, chore: Chore) -> io::Result<Duration> {
        let Self { services, shelves, .. } = self;
        match chore {
            Chore::LogUpkeep => {
                let blame = |group, error| _ = blame_log(services, shelves, group, &error);
                self.log.keep_up(&services.log, &services.closing, &blame)
            }
            Chore::Deletion => {
                self.give_up_idle_copies();
                services.runs.delete_unwanted();
                Ok(DELETION_PERIOD)
            }
            Chore::Scrub => {
                let all = || shelves.lock().values().map(Arc::downgrade).collect();
                let is_done = self.scrub.lock().step(all, &services.closing)?;
                if is_done {
                    self.log.scrub(&services.closing)?;
                }
                services.counters.scrubs.add(is_done.into());
                Ok(if is_done { self.scrub_period } else { Duration::ZERO })
            }
        }
    }

    fn give_up_idle_copies(&self) {
        let is_idle = |_: &_, it: &mut Arc<Staging>| {
            Arc::strong_count(it) == 1 && it.unused_for() > STAGED_FOR
        };
        let idle: Vec<_> = self.stagings.lock().extract_if(.., is_idle).collect();
        idle.iter().for_each(|(_, staging)| staging.remove_list());
    }
}

/// A group's book as the steps so far have left it, which its lane may not have taken up yet.
pub struct Saved {
    pub state: Option<Arc<[u8]>>,
    pub files: Vec<PathBuf>,
    pub damage: Option<Damage>,
}

/// For a host without threads.
impl Store {
    fn workers(&self, job: Job) -> &Workers {
        let background = &self.chores().services.background;
        match job {
            Job::Checkpoint => &background.checkpoints,
            Job::ShortMerge => &background.short_merges,
            Job::LongMerge => &background.long_merges,
            Job::Union => &background.unions,
            Job::Read => &background.reads,
            Job::Disposal => &background.disposal,
            Job::Upload => &background.uploads,
            Job::Fetch => &background.fetches,
        }
    }

    pub fn has_queued(&self, job: Job) -> bool {
        self.workers(job).queued() > 0
    }

    /// Does the oldest job of this kind.
    pub fn step(&self, job: Job) {
        self.workers(job).step();
    }

    /// Writes and syncs one frame. Returns whether any batch was queued.
    pub fn step_log(&self) -> bool {
        self.chores().services.log.step()
    }

    /// Returns how long to rest before the next.
    pub fn step_chore(&self, chore: Chore) -> Duration {
        let rest = self.chores().step(chore);
        rest.inspect_err(|error| self.chores().services.stop(error)).unwrap_or_default()
    }

    pub fn saved(&self, group: GroupId) -> Option<Saved> {
        let shelf = self.chores().shelves.lock().get(&group)?.clone();
        let archive = shelf.edition().archive;
        let files = archive.paths().map(PathBuf::from).collect();
        Some(Saved { state: archive.state, files, damage: shelf.damage() })
    }
}
