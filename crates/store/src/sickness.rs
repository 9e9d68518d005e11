//! An injected fault of the machine's disk. Whatever the process does with files passes through here.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sickness {
    /// Each sync takes so much longer.
    Slow(Duration),
    /// Nothing returns, except reads from the page cache.
    Hung,
    /// It tells of only so many free bytes.
    Filled(u64),
}

/// Spares a healthy process the lock.
static IS_SICK: AtomicBool = AtomicBool::new(false);
static SICKNESS: Mutex<Option<Sickness>> = Mutex::new(None);
static CHANGED: Condvar = Condvar::new();

/// `None` heals.
pub fn sicken(sickness: Option<Sickness>) {
    let mut present = SICKNESS.lock();
    *present = sickness;
    IS_SICK.store(sickness.is_some(), Relaxed);
    CHANGED.notify_all();
}

pub(crate) fn is_sick() -> bool {
    IS_SICK.load(Relaxed)
}

/// Before anything that needs the device.
pub fn before_access() {
    if is_sick() {
        CHANGED.wait_while(&mut SICKNESS.lock(), |it| *it == Some(Sickness::Hung));
    }
}

pub fn before_sync() {
    before_access();
    let sickness = is_sick().then(|| *SICKNESS.lock()).flatten();
    if let Some(Sickness::Slow(by)) = sickness {
        std::thread::sleep(by);
    }
}

pub(crate) fn free_bytes_max() -> u64 {
    match is_sick().then(|| *SICKNESS.lock()).flatten() {
        Some(Sickness::Filled(free)) => free,
        _ => u64::MAX,
    }
}
