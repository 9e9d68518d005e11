//! A node's logic, free of I/O.

mod engine;
pub mod ports;

pub use engine::Engine;
pub use ports::*;
