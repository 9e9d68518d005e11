//! A node's disk: the data folder, one log for all its groups, and a book for each.
//!
//! ```text
//! label     whose data this is                                   folder.rs
//! log/      Raft entries and state, and every book's manifest    log/
//! books/    history: immutable runs, or one fjall database       runs/, lsm.rs
//! ```
//!
//! A [`Book`] keeps its wallets and its latest writes in memory (`memory/`). A checkpoint freezes
//! those writes, a background thread adds them to the book's archive, and one record in the log
//! then makes the new edition the durable one (`book/shelf.rs`).
//!
//! The page cache is used on purpose (`cache.rs`), and a lane does not wait for it (`book/paging.rs`).
//!
//! Everything read from disk has a checksum. Damage found while opening is an [`OpenError`]. Damage
//! or an I/O error found later ends the process with [`EXIT_DISK_FAILED`].

mod background;
mod book;
mod cache;
mod codec;
mod copy;
mod failure;
mod folder;
mod log;
mod lsm;
mod memory;
mod runs;
mod stats;
mod store;
mod system;
#[cfg(test)]
mod testing;

pub use book::Book;
pub use failure::{EXIT_DISK_FAILED, OpenError};
pub use folder::{Kind, Label};
pub use stats::Stats;
pub use store::{Disk, Log, Options, Store};

pub fn x(bit: u32) -> bool { static X: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("X").map_or(0, |v| v.parse().unwrap())); *X >> bit & 1 == 1 }
