//! What is said of the node's disk. An idle log shows nothing, but the time that is proved past is
//! synced several times a second, so those syncs are timed too. No decision rests on this.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const HUNG: Duration = Duration::from_secs(1);
/// If each of the last few syncs took this long.
const SLOW: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct DiskWatch(Mutex<Syncs>);

#[derive(Default)]
struct Syncs {
    under_way_since: Option<Instant>,
    last: [Duration; 5],
}

pub struct DiskHealth {
    /// The age of the oldest write that is not yet durable.
    pub wait: Duration,
    /// The quickest of the last few syncs.
    pub sync: Duration,
}

impl DiskWatch {
    pub fn time<T>(&self, sync: impl FnOnce() -> T) -> T {
        let began = *self.0.lock().under_way_since.insert(Instant::now());
        let outcome = sync();
        let mut syncs = self.0.lock();
        syncs.last.rotate_right(1);
        (syncs.under_way_since, syncs.last[0]) = (None, began.elapsed());
        outcome
    }

    pub fn health(&self, log_wait: Duration) -> DiskHealth {
        let syncs = self.0.lock();
        let wait = syncs.under_way_since.map_or(Duration::ZERO, |began| began.elapsed());
        let sync = syncs.last.into_iter().min().unwrap_or_default();
        DiskHealth { wait: wait.max(log_wait), sync }
    }
}

impl DiskHealth {
    pub fn is_hung(&self) -> bool {
        self.wait > HUNG
    }

    /// In words that follow the node's name.
    pub fn trouble(&self) -> Option<String> {
        let (seconds, millis) = (self.wait.as_secs(), self.sync.as_millis());
        match () {
            () if self.is_hung() => Some(format!("has a disk that has hung for {seconds} s")),
            () if self.sync > SLOW => Some(format!("has a slow disk: a sync takes {millis} ms")),
            () => None,
        }
    }
}
