//! The logic of a clock that gives intervals around true time, from masters that may fail or lie.
//!
//! Nothing here touches the world: counter readings and datagrams go in, datagrams come out. The
//! `meridian-timekeeper` crate drives this code with sockets, and the simulator with an event queue.
//!
//! Read it in this order: [`Estimate`] (how knowledge of time ages), [`agreement`] (how liars are
//! outvoted), [`Client`] (polling and self-checks), [`Master`] (the other end of the exchange),
//! [`mod@reference`] (where time comes from when there are no real time servers).

pub mod agreement;
pub mod client;
mod estimate;
mod fault;
pub mod follower;
pub mod master;
mod message;
pub mod ntp;
mod old_client;
mod old_master;
mod oscillator;
pub mod planted;
pub mod protection;
mod quorums;
pub mod reference;
pub mod reminders;
mod requests;
mod signed;

pub use estimate::{DRIFT_PPM_MAX, Drift, Estimate};
pub use fault::{Fault, FaultSyntax, Lie, parse_span};
pub use old_client::{
    Client, ClientOptions, Diagnostics, Doubt, Role, SourceDiagnostics, SourceOptions,
};
pub use old_master::{Master, Moment, SOURCE_POLL};
pub use oscillator::Oscillator;
pub use quorums::Quorums;
