//! The two ways in which a disk fails. *Damage* is data that cannot be read back as it was written,
//! and costs the replicas that it touches. After any other error the node cannot know what it has
//! saved, so it says why and stops.
//!
//! No message advises emptying a folder: this node cannot tell whether it holds the last good copy.

use std::fmt::Display;
use std::io::{self};
use std::path::{Path, PathBuf};

/// The exit code of a process that stopped because it could not trust or write its disk.
pub const EXIT_DISK_FAILED: i32 = 74;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the data folder {0} is in use by another process")]
    InUse(PathBuf),
    #[error("the data folder {0} already holds a node's data")]
    AlreadyFormatted(PathBuf),
    #[error("the data folder {folder} belongs to another {what}: it has {found}, not {expected}")]
    Foreign { folder: PathBuf, what: &'static str, found: String, expected: String },
    #[error(
        "the data folder {folder} has format {format}, from an earlier release. Nothing was changed. \
         Stop all nodes, and run `meridian migrate` on each host: docs/deploy.md has the steps."
    )]
    NeedsMigration { folder: PathBuf, format: u32 },
    #[error(
        "the data folder {folder} has format {format}, which this release cannot read: its newest is \
         format {}. Nothing was changed. Install the release that wrote the folder, or a later one.",
        meridian_model::FORMAT
    )]
    UnknownFormat { folder: PathBuf, format: u32 },
    #[error(
        "the data folder {0} holds data but no readable label, so it may be another node's. \
         Nothing was changed. Keep it: it may hold the last good copy of some group. See the runbook."
    )]
    Unlabelled(PathBuf),
    #[error("{}", explain(.folder, .error))]
    Failed { folder: PathBuf, error: io::Error },
}

pub(crate) fn explain(folder: &Path, error: &io::Error) -> String {
    use io::ErrorKind::*;
    let folder = folder.display();
    match error.kind() {
        StorageFull | FileTooLarge | QuotaExceeded => format!(
            "the disk is full under {folder}: {error}. Nothing confirmed is lost. Make room and \
             start the node again."
        ),
        _ => format!(
            "the disk failed under {folder}: {error}. Mend the cause and start the node again. \
             Keep the folder as it is: it may hold the last good copy of some group. The runbook \
             says how to replace a bad disk."
        ),
    }
}

pub(crate) fn damaged(what: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.to_string())
}

pub(crate) fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::*;
    matches!(error.kind(), InvalidData | UnexpectedEof | NotFound)
}

pub(crate) fn ensure(holds: bool, otherwise: &str) -> io::Result<()> {
    if holds { Ok(()) } else { Err(damaged(otherwise)) }
}

pub(crate) trait Outcome<T> {
    /// For a read. Names the file in the error.
    fn in_file(self, path: &Path) -> io::Result<T>;
    /// For a change to the disk. Its failure says nothing about what was saved before, so it is never damage.
    fn writing(self, path: &Path) -> io::Result<T>;
}

impl<T> Outcome<T> for io::Result<T> {
    #[inline]
    fn in_file(self, path: &Path) -> io::Result<T> {
        self.map_err(|error| {
            let kind = match error.raw_os_error() {
                // A bad sector, or a file system that has found its own checksum or records wrong.
                Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN) => io::ErrorKind::InvalidData,
                _ => error.kind(),
            };
            io::Error::new(kind, format!("{}: {error}", path.display()))
        })
    }

    fn writing(self, path: &Path) -> io::Result<T> {
        self.map_err(|error| {
            let kind = if is_damage(&error) { io::ErrorKind::Other } else { error.kind() };
            io::Error::new(kind, format!("cannot write {}: {error}", path.display()))
        })
    }
}
