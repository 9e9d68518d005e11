//! A backup is the ledger's feed, cut into immutable *segments* in an object store.
//!
//! ```text
//! <cluster>-<began>/<after>-<until>.segment     the events above `after`, up to `until`
//! <cluster>-<began>/<segment's name>.late       its late declines, in backups of format 26
//! <cluster>-<began>/<time>.compared             it is known to have one history
//! <cluster>-<began>/<time>.since                times up to this one belong to earlier series
//! <name>.twin                                   a second copy of late declines, or of a note that the head lacks
//! head                                          where the backup ends
//! ```
//!
//! A folder is a *series*: one history of one cluster, from its first event on. The events up to any
//! timestamp are the consistent cut at it. When the cluster loses history, a new series begins.
//!
//! There is no index and no lock. A segment's events follow from its series and its two timestamps,
//! so segments may overlap, and any number of writers may be killed at any point. Each segment has
//! the sums of all events before and after it, and a reader checks that they join up.
//!
//! The logic reaches the world only through [`Source`] and [`Objects`], so `tests/faults` runs it from a seed.
//!
//! The nodes' [`Archive`] shares the object store and the envelopes, and nothing else.

mod archive;
mod backlog;
mod catalog;
mod comparison;
mod cutter;
mod forks;
mod head;
mod landmarks;
mod lost;
mod objects;
mod overlap;
mod prune;
mod reader;
mod repository;
mod s3;
mod seal;
mod segment;
mod series;
mod twins;
mod unposted;
mod writer;

pub use archive::Archive;
pub use catalog::Catalog;
use meridian_time::Timestamp;
pub use objects::{Listed, Location, Objects};
pub use prune::Pruned;
pub use reader::{Cut, Piece, Reader};
pub use repository::Repository;
pub use seal::Key;
pub use segment::{Audited, HalfApplied, Record, Sums};
pub use series::{Series, SeriesId};
pub use writer::{Feed, Source, Writer};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The URL, key or version is not the backup's. Trying again cannot help.
    #[error("{0}")]
    Setup(String),
    #[error("the object store failed: {0}")]
    Store(String),
    #[error("cannot read from the cluster: {0}")]
    Cluster(String),
    #[error("{0} has been deleted")]
    Deleted(String),
    #[error("{name} is damaged: {why}")]
    Damaged { name: String, why: &'static str },
    #[error(
        "the backup lacks the events after {after}{}; only times up to that one can be restored",
        cause.as_ref().map_or(String::new(), |it| format!(", because {it}"))
    )]
    Gap { after: Timestamp, cause: Option<Box<Error>> },
    #[error("there is no complete backup here")]
    Empty,
    #[error("{at} is not covered: the newest time that can be restored is {newest}")]
    NotCovered { at: Timestamp, newest: Timestamp },
    #[error(
        "{0} belongs to a series that has been pruned or is missing; `--series` picks a later one, \
         which lacks what the cluster has lost since"
    )]
    SeriesGone(Timestamp),
    #[error(
        "the object `head` is missing or damaged, so the backup may have gone on after {0}; \
         run `backup` again, or name a time with `--at`"
    )]
    HeadGone(Timestamp),
    #[error("{0} is missing, so only one of two copies is left; `backup` writes it again")]
    TwinGone(String),
    #[error("the backup's events do not add up to the fingerprint that the cluster had at {0}")]
    Unsound(Timestamp),
    #[error(
        "this series differs from the cluster, and may mix two histories after {0}; restore up to \
         that time, or pick a series with `--series`"
    )]
    Mixed(Timestamp),
    #[error(
        "the cluster lost history during an upload, so {name} and another segment differ at {at}; restore an earlier or a later time"
    )]
    Forked { at: Timestamp, name: String },
    #[error("the series lacks draws or marks that the cluster remembers, so a new one begins")]
    Incomplete,
    #[error("the cluster's history is no longer the one that was backed up")]
    HistoryLost,
    #[error("the cluster's balances at {0} are not those that its feed adds up to")]
    Mismatch(Timestamp),
}
