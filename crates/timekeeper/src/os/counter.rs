//! The machine's own clocks. Neither read enters the kernel.

use meridian_time::{Monotonic, Timestamp};
use nix::sys::time::TimeSpec;
use nix::time::ClockId;

/// `CLOCK_MONOTONIC_RAW`, which no time daemon steps or slews.
#[inline]
pub fn raw_counter() -> Monotonic {
    Monotonic::from_nanos(read(ClockId::CLOCK_MONOTONIC_RAW))
}

/// The system clock. It is not true time: it may be stepped, and two hosts' disagree.
pub fn system_time() -> Timestamp {
    Timestamp::from_nanos(read(ClockId::CLOCK_REALTIME))
}

#[inline]
fn read(clock: ClockId) -> i64 {
    nanos(clock.now().expect("Linux has this clock"))
}

#[inline]
pub fn nanos(time: TimeSpec) -> i64 {
    time.tv_sec() * 1_000_000_000 + time.tv_nsec()
}
