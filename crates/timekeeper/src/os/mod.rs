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
///
/// A restore that keeps the generation ID does not reseed the kernel, which may then repeat what it drew in
/// the undone time. It will not do so in the same nanosecond.
pub fn random() -> u64 {
    let drawn = generate(&SystemRandom::new()).expect("the kernel has entropy").expose();
    u64::from_ne_bytes(drawn) ^ counter::raw_counter().as_nanos() as u64
}

/// Keeps what `start` makes alive until SIGTERM or SIGINT. Call it before any thread is spawned.
pub fn run_until_terminated<T>(start: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<()> {
    let signals = SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]);
    signals.thread_block()?;
    let _running = start()?;
    signals.wait()?;
    Ok(())
}
