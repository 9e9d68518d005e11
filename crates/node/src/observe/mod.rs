//! What a node tells of itself. Nothing here runs unless somebody is looking.

mod backup;
mod console;
mod disk;
pub mod http;
mod metrics;
mod space;
mod status;
mod totals;

pub use disk::DiskWatch;
pub use status::{Latest, Survey, resident_bytes};
