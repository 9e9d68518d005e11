//! What clients sent and got back, and whether that keeps the promises.
//!
//! A [`History`] is one recorder's [`Record`]s, in any order. [`check()`] replays one or more of them
//! and reports each [`Violation`]. It sees only what clients saw, and knows nothing of the engine.
//! A [`Trace`] is the input side: requests with the times at which to send them.

mod check;
mod excerpt;
mod format;
mod history;
mod operation;
mod record;
pub mod serial;

pub use check::postings::{PostingsError, check_postings};
pub use check::{Promise, Report, SetupMismatch, Violation, check};
pub use format::postings::POSTINGS_EXTENSION;
pub use format::{FileError, Trace};
pub use history::History;
pub use operation::{Deadline, Kind, Operation};
pub use record::{Answer, Found, Op, Part, Record, Setup};
