//! Stops this process when the host says that its machine was restored from a snapshot, or cloned.
//!
//! A restored process has forgotten what it promised after the snapshot. So whatever promises or answers
//! anything calls [`check`] after its last input and before its first output. A snapshot between the check
//! and the output can only repeat what was decided before it, like a late duplicate on the network.
//! `models/generation.pml` has the argument.
//!
//! The state is global, because a restore befalls the whole process.

mod devices;
mod signal;

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Acquire, SeqCst};
use std::sync::atomic::{AtomicU64, fence};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use anyhow::Context;
use meridian_clock::ntp::Key;
use meridian_clock::protection::{Inquiry, Protection};
use meridian_cluster::ClusterFile;
use meridian_time::Generation;

pub(crate) use signal::Signal;
pub use signal::Unprotected;

/// The process has seen a restore, and should be started again. It is `EX_TEMPFAIL` of `sysexits.h`.
pub const EXIT_RESTORED: i32 = 75;

static WATCH: OnceLock<Watch> = OnceLock::new();
/// The thread that ends the process holds it, so every other stops at its next check.
static LAST_ACTS: Mutex<Vec<LastAct>> = Mutex::new(Vec::new());

type LastAct = Box<dyn FnOnce() + Send>;

struct Watch {
    signal: Signal,
    at_start: Generation,
    simulated: AtomicU64,
    /// It grows by a byte with each simulated restore, so that the next process sees that too.
    simulated_file: PathBuf,
}

/// Reads the generation for the process called `name`, which must not have read its own state yet. It
/// fails with [`Unprotected`] if nothing protects the machine. Only the first call in a process counts.
pub fn watch(cluster: &ClusterFile, name: &str) -> anyhow::Result<()> {
    let signal = Signal::open("/".as_ref(), cluster.settings.restores)?;
    let simulated_file = cluster.locate(format!("{name}.generation").as_ref());
    let simulated = simulated_file.metadata().map_or(0, |it| it.len());
    let at_start = signal.read(simulated).context("cannot read the host's generation")?;
    tracing::info!(protection = signal.protection.name(), "against restores of this machine");
    _ = WATCH.set(Watch { signal, at_start, simulated: simulated.into(), simulated_file });
    Ok(())
}

/// What [`watch`] has read. State that was left in another generation may be from before a restore.
pub fn at_start() -> Generation {
    WATCH.get().map(|it| it.at_start).unwrap_or_default()
}

/// None before [`watch`].
pub fn protection() -> Option<Protection> {
    WATCH.get().map(|it| it.signal.protection)
}

/// `act` runs between a restore and the exit. Nothing is sent meanwhile.
pub fn before_exit(act: impl FnOnce() + Send + 'static) {
    last_acts().push(Box::new(act));
}

/// Returns only if the generation can be read, and is that of the start.
#[inline]
pub fn check() {
    let Some(watch) = WATCH.get() else { return };
    // The caller's inputs are read before the signal is.
    fence(Acquire);
    match watch.signal.read(watch.simulated.load(SeqCst)) {
        Ok(now) if now == watch.at_start => {}
        changed => exit(watch, changed.err()),
    }
}

#[cold]
fn exit(watch: &Watch, unreadable: Option<io::Error>) -> ! {
    // The other threads must stop even if the signal reads as before again.
    watch.simulated.fetch_add(1, SeqCst);
    let mut acts = last_acts();
    match unreadable {
        None => tracing::error!(
            "stopping, because the host says that this machine was restored from a snapshot or \
             cloned. Start the process again, and it will recover"
        ),
        Some(error) => tracing::error!(
            %error,
            "stopping, because the host's generation can no longer be read, which may hide a restore"
        ),
    }
    acts.drain(..).for_each(|act| act());
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(EXIT_RESTORED) }
}

/// For a restore that the host has not signalled. Every other thread stops at its next [`check`], and `act` runs in
/// place of what [`before_exit`] was given.
#[cold]
pub fn exit_after(act: impl FnOnce()) -> ! {
    let _others_stop = last_acts();
    WATCH.get().inspect(|it| _ = it.simulated.fetch_add(1, SeqCst));
    act();
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(EXIT_RESTORED) }
}

/// Raises the simulated host's generation. The process lives until `acknowledge` has returned.
pub(crate) fn simulate_restore(acknowledge: impl FnOnce()) {
    let _alive = last_acts();
    if let Some(watch) = WATCH.get() {
        let file = File::options().append(true).create(true).open(&watch.simulated_file);
        if let Err(error) = file.and_then(|mut file| file.write_all(b"\n")) {
            tracing::warn!(%error, "the next process will not see the simulated restore");
        }
        watch.simulated.fetch_add(1, SeqCst);
    }
    acknowledge();
}

/// The answer to `datagram`, if that asks what protects this machine.
pub(crate) fn answer_inquiry(datagram: &[u8], key: Option<&Key>) -> Option<Vec<u8>> {
    let question = Inquiry::decode(datagram, key).filter(|it| it.answer.is_none())?;
    Some(Inquiry { answer: Some(protection()?), ..question }.encode(key))
}

fn last_acts() -> MutexGuard<'static, Vec<LastAct>> {
    LAST_ACTS.lock().unwrap_or_else(PoisonError::into_inner)
}
