//! The clock as running code: `meridian-clock`'s logic, given sockets, threads and a real counter.
//!
//! Time flows from a source, such as a [`Reference`], to each [`MasterServer`] to each node's [`Clock`]. All three
//! are configured with plain options; [`cluster`] fills those in from a cluster file.

pub mod bench;
mod clock;
pub mod clockbound;
pub mod cluster;
mod control;
mod detour;
mod epoch_file;
mod fault_token;
pub mod fence;
pub mod generation;
mod inquiry;
mod keys;
mod master;
mod node_time;
mod os;
mod ptp;
mod reference;
pub mod shared_memory;

pub use clock::{Clock, ClockOptions, Reading, Reminding, Skip, TimeSource};
pub use control::{FaultPort, FaultTarget, send_fault};
pub use detour::Detours;
pub use keys::ServerKeys;
pub use master::{MasterFiles, MasterOptions, MasterServer, Upstream};
pub use meridian_clock::client::{Diagnostics, Doubt, SourceDiagnostics};
pub use meridian_clock::master::{Stage, Status as MasterStatus};
pub use meridian_clock::{Drift, Fault, Lie, Quorums, ntp::Key, parse_span};
pub use node_time::NodeTime;
pub use os::alarm::Alarm;
pub use os::counter::{raw_counter, system_time};
pub use os::{precise, random, run_until_terminated};
pub use reference::Reference;
