//! The clock as running code: `meridian-clock`'s logic, given sockets, threads and a real counter.
//!
//! Time flows from each [`Reference`] to each [`MasterServer`] to each node's [`Clock`]. All three
//! are configured with plain options; [`cluster`] fills those in from a cluster file.

pub mod bench;
mod clock;
pub mod clockbound;
pub mod cluster;
mod control;
mod epoch_file;
mod fault_token;
pub mod fence;
pub mod generation;
mod inquiry;
mod os;
mod ptp;
mod reference;
mod server;
pub mod shared_memory;

pub use clock::{Clock, ClockOptions, Reading, Reminding, TimeSource};
pub use control::{FaultPort, FaultTarget, send_fault};
pub use meridian_clock::{
    Diagnostics, Doubt, Drift, Fault, Lie, SourceDiagnostics, ntp::Key, parse_span,
};
pub use os::alarm::Alarm;
pub use os::counter::raw_counter;
pub use os::{precise, random, run_until_terminated};
pub use reference::{
    Line, Reference, ReferenceOptions, allow_creation, checksum as state_checksum,
};
pub use server::{MasterFiles, MasterOptions, MasterServer, Upstream};
