//! The cluster file, which every process and client of a cluster reads, and what follows from it.
//!
//! There is no coordinator to ask where a group lives. The file records when each node joined or
//! was retired, and [`ClusterFile::topology`] replays that history to the same answer everywhere.

mod address;
mod authors;
mod ballot;
mod change;
mod edits;
mod file;
mod fixed;
mod folded;
mod followed_masters;
mod history;
mod host_file;
mod layout;
mod legacy;
mod legacy_time;
mod lookup;
mod master_moves;
mod master_placement;
mod newest;
mod node_masters;
mod pieces;
mod placement;
mod places;
mod proof;
mod room;
mod secrets;
mod source;
mod tolerance;
mod upgrade;
mod validate;
pub mod write_off;

pub use address::Address;
pub use authors::Author;
pub use ballot::{Electorate, Vote, ballot_above};
pub use change::{Change, Lead};
pub use edits::{Edit, SETTINGS};
pub use file::*;
pub use fixed::{FileVersion, Roster};
pub use folded::Folded;
pub use host_file::{HOST_FILE_NAME, HostFile};
pub use layout::*;
pub use lookup::Lookup;
pub use places::{FAR_REGIONS, REGIONS_MAX, REPLICAS, RETIRED_REGION};
pub use proof::{EpochSignature, Followers};
pub use secrets::*;
pub use source::{PtpDevice, Source};
pub use tolerance::{RegionLoss, Tolerance, ZoneLoss};
pub use upgrade::Upgrade;

use std::path::PathBuf;

/// Each message is complete, cause included, and names the file or the entry to mend.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot {action} {}: {cause}", path.display())]
    Io { action: &'static str, path: PathBuf, cause: std::io::Error },
    #[error("the cluster file {} is faulty: {problem}", path.display())]
    Faulty { path: PathBuf, problem: String },
    #[error("the masters of the cluster file {} cannot be followed yet: {problem}", path.display())]
    MastersNotFollowed { path: PathBuf, problem: String },
    #[error("that change would make the cluster file faulty: {problem}")]
    BadChange { problem: String },
    #[error("two copies of the cluster file disagree: {problem}")]
    Parted { problem: String },
    #[error(
        "nothing proves that epoch {epoch} of the cluster file was chosen: neither most nodes nor a \
         trusted authority have signed it. If you know that it is sound, copy the file to this host"
    )]
    Unproved { epoch: u32 },
    #[error(
        "the cluster has format {format}, in which release {} cannot serve. {advice}",
        meridian_model::RELEASE
    )]
    OtherRelease { format: meridian_model::Format, advice: String },
    #[error(
        "this command keeps a copy of the cluster file, so an address will not do: give --cluster \
         the operator's file"
    )]
    NoCopy,
    #[error("the cluster has no {kind} named `{name}`")]
    NoSuch { kind: &'static str, name: String },
    #[error("{name} is retired, and its certificate is revoked")]
    Revoked { name: String },
    #[error("cannot resolve {address}: {cause}")]
    Unresolved { address: Address, cause: std::io::Error },
    #[error("the secret {} is unusable: {problem}", path.display())]
    Secret { path: PathBuf, problem: String },
    #[error(
        "refusing to listen on {0}, beyond loopback, because the cluster file names no `secrets`; \
         make the cluster with `meridian init`, or pass --insecure"
    )]
    Exposed(std::net::SocketAddr),
}

impl Error {
    fn io(action: &'static str, path: &std::path::Path) -> impl FnOnce(std::io::Error) -> Self {
        move |cause| Self::Io { action, path: path.to_owned(), cause }
    }
}

pub type Result<T> = std::result::Result<T, Error>;
