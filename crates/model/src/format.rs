//! The one number that versions a cluster's data folders and its frames.
//!
//! A release serves in one format, and talks only to nodes of that format. Releases of the same format
//! replace each other one node at a time. A new format takes a restart of the cluster, and `meridian migrate`.
//!
//! The migration does not rewrite logs, and replicas replay them from different points. So a record that
//! a release has logged must be applied in the same way for ever. New behaviour takes a new kind of record.

pub type Format = u32;

/// Rises once in each release that changes what nodes store or send each other.
pub const FORMAT: Format = 29;

pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
