//! A cluster seen from outside: starting and stopping its processes on one Linux host, asking its
//! nodes how they are, and breaking it on purpose. Commands and tests share this code.

mod fleet;
mod ports;
mod process;
mod survey;

pub use fleet::Fleet;
pub use ports::Ports;
pub use process::{Lifetime, Process, running, spawn};
pub use survey::{Goal, Survey, Surveyor, block_on};
