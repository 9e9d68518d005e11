//! Keeping a node's own copy of everything that its books have archived. See `bucket/custody.rs`.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use super::{SCRUB_BYTES_PER_SECOND, Services, Shelf};
use crate::bucket::Custody;

/// A request counts as at least this much.
const STEP_BYTES_MIN: u64 = 256 << 10;

/// What keeps a node's part of the archive from being whole.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchiveHealth {
    /// The archived runs of which it is not known to have a sound copy of its own.
    pub runs_lacking: u64,
    /// What has failed, for one of those or for the last upload.
    pub failure: Option<String>,
}

impl Services {
    pub fn archive_health(&self, shelves: &[Arc<Shelf>]) -> ArchiveHealth {
        let (bucket, mut health) = (&self.runs.bucket, ArchiveHealth::default());
        let states = shelves.iter().flat_map(|shelf| shelf.custodies()).map(|it| it.state());
        for state in states.filter(|it| !it.is_held) {
            health.runs_lacking += 1;
            let failure = state.failure.map(|it| it.0).or(bucket.peers().err());
            health.failure = health.failure.or(failure.map(|it| it.to_string()));
        }
        health.failure = health.failure.or(bucket.write_failure.lock().clone());
        health
    }

    /// Starts on a second's worth of the objects that have not been read for `period`.
    pub fn scrub_archive(self: &Arc<Self>, shelves: &[Arc<Shelf>], period: Duration) {
        let (now, mut begun, mut due) = (self.host.now(), vec![], vec![]);
        for custody in shelves.iter().flat_map(|shelf| shelf.custodies()) {
            match custody.state() {
                state if state.is_urgent() => {}
                state if state.next.is_some() => begun.push(custody),
                state if state.checked_at.is_none_or(|at| now.saturating_sub(at) >= period) => {
                    due.push(custody)
                }
                _ => {}
            }
        }
        if begun.len() + due.len() == 0 || self.is_scrubbing_archive.swap(true, SeqCst) {
            return;
        }
        // So that a node that restarts often does not read the same ones each time.
        let first = self.host.secret() as usize % due.len().max(1);
        due.rotate_left(first);
        let services = self.clone();
        self.background.uploads.run(move || {
            services.check_some(begun.iter().chain(&due));
            services.is_scrubbing_archive.store(false, SeqCst);
        });
    }

    /// Returns false at the first failure.
    fn check_some<'a>(&self, custodies: impl Iterator<Item = &'a Arc<Custody>>) -> bool {
        let (mut custodies, mut bytes) = (custodies.peekable(), 0);
        while let Some(custody) = custodies.peek().filter(|_| bytes < SCRUB_BYTES_PER_SECOND as u64)
        {
            match custody.step() {
                Ok(read) if !self.closing.has_begun() => bytes += read.max(STEP_BYTES_MIN),
                _ => return false,
            }
            custodies.next_if(|it| it.state().next.is_none());
        }
        true
    }
}

impl Shelf {
    fn custodies(&self) -> Vec<Arc<Custody>> {
        let archive = self.edition().archive;
        archive.stubs().filter(|_| self.is_sound()).map(|it| it.0.clone()).collect()
    }

    /// Starts on the objects that are not yet its own or are in doubt, as fast as the store allows.
    pub fn secure_objects(self: &Arc<Self>) {
        let mut urgent = self.custodies();
        urgent.retain(|it| it.state().is_urgent());
        if urgent.is_empty() || self.archiving.is_securing.swap(true, SeqCst) {
            return;
        }
        // One that is lost holds up no other.
        urgent.sort_by_cached_key(|it| it.state().failure.map(|(_, at)| at));
        let shelf = self.clone();
        self.services.background.uploads.run(move || {
            let has_succeeded = shelf.services.check_some(urgent.iter());
            shelf.mend();
            shelf.archiving.is_securing.store(false, SeqCst);
            if has_succeeded {
                shelf.secure_objects();
            }
        });
    }
}
