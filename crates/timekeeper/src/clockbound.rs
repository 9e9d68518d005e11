//! Publishes a [`Clock`] in the shared memory of ClockBound 2, whose readers take the system clock
//! and add a bound either way.
//!
//! So the bound is the distance from the system clock to the far end of our interval. Readers age it
//! by themselves, and it stays true if this process is paused or killed, unless the system clock steps.

use std::convert::Infallible;
use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use clock_bound_shm::{ClockErrorBound, ClockStatus, ShmWrite, ShmWriter};
use meridian_clock::Drift;
use meridian_time::Span;
use nix::time::ClockId;

use crate::os::counter::{nanos, system_time};
use crate::{Clock, ClockOptions};

const PERIOD: Duration = Duration::from_millis(10);
/// Readers believe any status for so long, whatever we write.
const VOID_AFTER: Duration = Duration::from_secs(5);
/// For a reader that ignores the status. It is over a century, and adding to it cannot overflow.
const UNKNOWN_BOUND: Span = Span::from_nanos(i64::MAX / 2);
/// The readers' clock for ageing.
const COARSE: ClockId = ClockId::CLOCK_MONOTONIC_COARSE;

/// `slew_ppm` is the most by which a time daemon changes the system clock's rate.
pub fn publish(options: ClockOptions, path: &Path, slew_ppm: u32) -> Result<Infallible> {
    let drift_ppb = drift_ppb(options.drift, slew_ppm);
    let cannot = || format!("cannot publish in {}", path.display());
    path.parent().map_or(Ok(()), std::fs::create_dir_all).with_context(cannot)?;
    let lock = File::options().create(true).append(true).open(path).with_context(cannot)?;
    lock.try_lock().with_context(|| format!("another process publishes in {}", path.display()))?;
    let mut writer = ShmWriter::new(path).with_context(cannot)?;
    // A reader's coarse clock may be a tick behind, and that tick may be late.
    let unseen = Span::from_nanos(2 * nanos(COARSE.res()?) * i64::from(drift_ppb) / 1_000_000_000);
    let clock = Clock::start(options)?;
    loop {
        let as_of = Duration::from(COARSE.now()?);
        let (before, reading, after) = (system_time(), clock.read().interval, system_time());
        let (bound, status) = match reading {
            Ok(now) => ((now.latest - before).max(after - now.earliest), ClockStatus::Synchronized),
            Err(_) => (UNKNOWN_BOUND, ClockStatus::Unknown),
        };
        let (bound, void_after) = ((bound + unseen).as_nanos(), (as_of + VOID_AFTER).into());
        writer.write(&ClockErrorBound::new(
            as_of.into(),
            void_after,
            bound,
            0,
            drift_ppb,
            status,
            false,
        ));
        std::thread::sleep(PERIOD);
    }
}

/// Readers count a bound's age by a clock that is slewed too, and may count too little.
fn drift_ppb(drift: Drift, slew_ppm: u32) -> u32 {
    let counter = 1_000_000_000_u64.div_ceil(drift.to_word() as u64);
    let slew = u64::from(slew_ppm);
    // Readers reject more, and Linux cannot slew nearly so fast.
    ((counter + slew * 1_000) * 1_000_000).div_ceil(1_000_000 - slew).min(999_999_999) as u32
}

#[test]
fn the_bound_grows_as_fast_as_the_error_of_a_system_clock_that_is_slewed_back() {
    let (counted_ms, lost_nanos) = (900, 100_000_000);
    assert!(u64::from(drift_ppb(Drift::UNDER_SERVERS, 100_000)) * counted_ms / 1_000 > lost_nanos);
}
