//! A cluster seen from outside: starting and stopping its processes on one Linux host, asking its
//! nodes how they are, and breaking it on purpose. Commands and tests share this code.

#[macro_use(eprintln)]
extern crate meridian_stderr;

mod chaos;
mod check;
mod demo;
pub mod disk;
mod fleet;
mod masters;
mod network;
mod parted;
mod ports;
mod process;
mod propose;
mod publish;
mod restart;
mod room;
mod shut_out;
mod survey;
mod traffic;
mod waits;

pub use chaos::{ChaosReport, chaos};
pub use check::wait_for_successors;
pub use demo::demo;
pub use fleet::{Fleet, PATIENCE};
pub use masters::{lack_of_quorum, serves};
pub use network::LinkFault;
pub use ports::Ports;
pub use process::{Lifetime, Process, running, spawn, take_the_programs_name};
pub use propose::Quorum;
pub use publish::{Canvass, hand_to_most};
pub use survey::{Goal, Survey, Surveyor, block_on};
pub use traffic::{Audits, Findings, Load, Measured, Traffic, Workload};
pub use waits::Awaited;
