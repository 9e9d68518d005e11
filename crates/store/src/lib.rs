//! A node's disk: the data folder, one log for all its groups, and a book for each.
//!
//! ```text
//! label          whose data this is                                   folder.rs
//! log/           Raft entries and state, and every book's manifest    log/
//! books/         history, in immutable runs and their parts           runs/
//! quarantine/    the files of damaged replicas, until their repair    quarantine.rs
//! restored       there from a restore until the replicas catch up     restored.rs
//! ```
//!
//! A [`Book`] keeps its wallets and its latest writes in memory (`memory/`). A checkpoint freezes
//! those writes, a background thread adds them to the book's archive, and one record in the log
//! then makes the new edition the durable one (`book/shelf.rs`).
//!
//! Old runs can leave for an object store (`bucket/`), and small stubs then stand for them (`runs/stub.rs`).
//!
//! The page cache is used on purpose (`cache.rs`), and a lane does not wait for it (`book/paging.rs`).
//!
//! Files, the time and threads come from a [`Host`], and background work is made of steps (`steps.rs`),
//! so the simulator runs all of this too.
//!
//! Everything read from disk has a checksum. Damage costs only the replicas that it can have touched
//! (`quarantine.rs`). A write that fails ends the process with [`EXIT_DISK_FAILED`].

mod background;
mod book;
mod bucket;
mod budget;
mod cache;
mod codec;
mod copy;
mod failure;
mod folder;
mod full_disk;
mod host;
mod legacy;
mod log;
mod mark;
mod memory;
mod quarantine;
mod remembered;
mod restored;
mod runs;
pub mod sickness;
mod space;
mod stats;
mod steps;
mod store;
mod system;
#[cfg(test)]
mod testing;

pub use book::{ArchiveHealth, Book};
pub use bucket::{ObjectStore, Peers, STORED_CHUNK_BYTES, fetching};
pub use cache::Patience;
pub use failure::{EXIT_DISK_FAILED, OpenError};
pub use folder::Label;
pub use full_disk::wait_for_room_from_now_on;
pub use host::{Access, File, Host, Kind};
pub use legacy::StoppedFolder;
pub use log::LogPosition;
pub use mark::{Mark, Unproved};
pub use remembered::{Epochs, Remembered, Rememberers};
pub use restored::RestoreRecord;
pub use runs::Offer;
pub use space::{Space, log_bytes_within};
pub use stats::Stats;
pub use steps::{Chore, Job, Saved};
pub use store::{Disk, Fetch, Log, Options, Store};
pub use system::linux_without_threads;
