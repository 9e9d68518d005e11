//! What the clock needs from Linux.

pub mod alarm;
pub mod counter;
pub mod freeze;
pub mod precise;
pub mod socket;
pub mod worker;

use nix::sys::signal::{SigSet, Signal};
use ring::rand::{SystemRandom, generate};

/// A number that no earlier life of this process used, and that nobody can guess.
pub fn random() -> u64 {
    u64::from_ne_bytes(generate(&SystemRandom::new()).expect("the kernel has entropy").expose())
}

/// Keeps what `start` makes alive until SIGTERM or SIGINT. Call it before any thread is spawned.
pub fn run_until_terminated<T>(start: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<()> {
    let signals = SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]);
    signals.thread_block()?;
    let _running = start()?;
    signals.wait()?;
    Ok(())
}
