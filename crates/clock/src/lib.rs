//! The logic of a clock that gives intervals around true time, from masters that may fail or lie.
//!
//! Nothing here touches the world: counter readings and datagrams go in, datagrams come out. The
//! `meridian-timekeeper` crate drives this code with sockets, and the simulator with an event queue.
//!
//! Read it in this order: [`Estimate`] (how knowledge of time ages), [`agreement`] (how liars are
//! outvoted), [`client`] (a node's clock), [`master`] (a clock that never steps), [`follower`] (how that asks its source).

pub mod agreement;
pub mod client;
mod estimate;
mod fault;
pub mod follower;
pub mod master;
mod message;
pub mod ntp;
mod oscillator;
pub mod planted;
pub mod protection;
mod quorums;
mod recent;
pub mod reminders;
mod requests;
mod signed;

pub use estimate::{DRIFT_PPM_MAX, Drift, Estimate};
pub use fault::{Fault, FaultSyntax, Lie, parse_span};
pub use oscillator::Oscillator;
pub use quorums::Quorums;
