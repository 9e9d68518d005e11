//! Open-loop load through the public API, measured and checked.
//!
//! Requests are sent when the schedule says, whether or not earlier ones were answered, and latency
//! runs from that intended time. So a stall counts against every request that it delays, and not
//! only against the few that were in flight. Every answer is recorded, and replayed by the checker.
//!
//! `load` says what to send and when, `run` sends it, and `measure` turns answers into a [`Report`].

#[macro_use(eprintln)]
extern crate meridian_stderr;

mod load;
mod measure;
mod run;

pub use load::{Load, Mix, Surge, Workload};
pub use measure::{PartReport, Report, Usage};
pub use run::{Callers, Config, Run, Script, Sent, StartAt, open_only, run};

use meridian_time::Monotonic;
use rustix::time::{ClockId, clock_gettime};

/// The counter that histories are recorded by. It is never slewed or stepped.
fn now() -> Monotonic {
    let time = clock_gettime(ClockId::MonotonicRaw);
    Monotonic::from_nanos(time.tv_sec * 1_000_000_000 + time.tv_nsec)
}
