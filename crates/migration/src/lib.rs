//! Brings a cluster of an earlier release to this one's format, with one restart.
//!
//! [`check()`] asks the running cluster whether that would go well, and [`migrate`] changes the stopped folders of a host.
//!
//! **The migration does not rewrite history.** Logs, runs, archives and backups stay as they are. So its time
//! does not grow with the ledger, and a replica that migrates later has the same digests as its peers.
//! Old bytes are read where they lie, by decoders that never write them:
//!
//! | old data | decoder |
//! |---|---|
//! | Labels, the replicas' states, runs' summaries, filters and stubs | `store/src/legacy` |
//! | Cluster files, and what their signatures cover | `cluster/src/legacy.rs` and `legacy_time.rs` |
//! | Records of a group's log, and checkpoints | The same as for new ones, since kinds and parts are only appended |
//! | Cursors that are only a position | `node/src/service/history.rs` |
//! | Backups | `backup`, by the version in each object's seal |
//!
//! Damage that an old release did to a ledger is repaired after the restart, through each group's log.
//! `cli/tests/released` has data of every released format.

mod check;
mod host;

pub use check::{Readiness, check};
pub use host::{Migrated, migrate};
