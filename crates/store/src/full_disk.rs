//! Outlasts a disk that another program has filled faster than the [reserve](crate::space) could be kept.
//!
//! A change that is refused for want of room has harmed nothing, and can be made again. Its thread waits, as for a disk
//! that hangs. A sync is never repeated: after one has failed, the kernel may have dropped what it could not write.

use std::io::{self, ErrorKind};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const RETRY_GAP: Duration = Duration::from_millis(100);

static WAITS: AtomicBool = AtomicBool::new(false);

/// For a node that has started. Until then, and in a command, a full disk is an error that someone is there to read.
pub fn wait_for_room_from_now_on() {
    WAITS.store(true, Relaxed);
}

pub(crate) fn with_room<T>(mut change: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut has_waited = false;
    loop {
        match change() {
            Err(error)
                if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
                    && WAITS.load(Relaxed) =>
            {
                if !std::mem::replace(&mut has_waited, true) {
                    tracing::error!(%error, "the disk is full, so a write waits until it has room");
                }
                std::thread::sleep(RETRY_GAP);
            }
            done => return done,
        }
    }
}
