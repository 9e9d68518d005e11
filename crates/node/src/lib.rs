//! The daemon: everything that the engine leaves to the world.
//!
//! ```text
//!  clients ── service (the api-N threads) ──────┐        ┌── store (log and book threads)
//!                                               ├─ lane ─┤
//!  nodes ──── peers (the `peers` thread) ───────┘        └── timekeeper (its own thread)
//! ```
//!
//! The engines decide when work is batched (docs/flow-control.md), and the `crew` turns them on as
//! few threads as will do.
//! A node that is told to stop hands over its leads, and then ends as in a crash, which must be safe.

mod archive;
mod before_start;
mod commands;
mod copied;
mod crew;
mod folder;
mod forked;
mod heard_from;
mod host;
mod invitations;
mod keys;
mod lane;
mod leave;
mod log_output;
mod mark;
mod moved;
mod newest_file;
mod nonces;
mod observe;
mod pace;
mod past;
mod peers;
mod port;
mod reload;
mod restore;
#[doc(hidden)]
pub mod rig;
mod service;
mod spread;
mod start;
pub mod stir;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use arc_swap::ArcSwap;
use meridian_cluster::ClusterFile;
use meridian_model::NodeId;
use meridian_store::Store;
use meridian_timekeeper::{Clock, NodeTime};

/// The daemon's decisions that need no thread, clock or socket. The simulator runs them too.
#[doc(hidden)]
pub mod policy {
    pub use crate::archive::voters_in_service;
    pub use crate::crew::{
        Causes, GAUGING, Measured, PASS_MAX, PASSES, Planner, Relief, SOCKETS, WEIGHING, Worker,
        choose_relief, is_ample, is_flat_out, is_steady, share_out,
    };
    pub use crate::pace::Pacer;
    pub use crate::peers::GAP_MIN;
    pub use crate::service::LANES_PER_API_THREAD;
}

pub use archive::ArchiveOptions;
pub use before_start::{Asking, fetch_newer_file};
pub use crew::thread_turns_lanes;
pub use folder::{RESTORING, label};
pub use log_output::LogOutput;
pub use meridian_engine::relay::DIRECT_PEERS_MAX;
pub use meridian_store::{EXIT_DISK_FAILED, OpenError};
pub use newest_file::{caught_up, take_file};
pub use observe::resident_bytes;
pub use past::PastFile;
pub use port::crowding::Crowding;
pub use restore::{Founders, GroupBuilder};
pub use service::thread_serves_callers;
pub use start::{create, run};

/// How one process runs. Nodes of a cluster may differ in all of it.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Listen beyond loopback even though the cluster has no keys.
    pub insecure: bool,
    /// Whether it recovers even after a start that its mark would prove.
    pub ignores_mark: bool,
    /// A node with more peers than this reaches most of them through relays.
    pub direct_peers: usize,
    /// The most memory for the books' filters of transfer ids.
    /// `None` is an eighth of the node's memory, up to 1 GiB.
    pub filter_bytes: Option<u64>,
    /// Set only in a ledger for tests, whose nodes share it. They start sooner, and callers may move their time.
    pub skip: Option<&'static meridian_timekeeper::Skip>,
}

/// What the services see of a running node.
struct Node {
    id: NodeId,
    options: Options,
    /// The data folder that it was started on.
    folder: std::path::PathBuf,
    /// The newest cluster file that it follows.
    cluster: Arc<ArcSwap<ClusterFile>>,
    newest_file: Arc<newest_file::Keeper>,
    /// Why it does not follow the cluster file that is on its host.
    file_trouble: parking_lot::Mutex<Option<String>>,
    commands: commands::Record,
    /// See [`heard_from`].
    heard_earlier: std::collections::BTreeSet<NodeId>,
    invitations: invitations::Invitations,
    /// Held from reading the file to following it, so that epochs are followed in order.
    following: parking_lot::Mutex<()>,
    followers: parking_lot::Mutex<meridian_cluster::Followers>,
    lanes: Arc<lane::Lanes>,
    transport: Arc<peers::Transport>,
    clock: Clock,
    /// It keeps that clock, and any master of this node, in step with the cluster file.
    time: NodeTime,
    store: Store,
    mark: Arc<mark::MarkFile>,
    /// See [`moved`].
    has_moved: bool,
    disk_watch: Arc<observe::DiskWatch>,
    access: service::Access,
    /// None on a cluster without keys.
    keys: Option<keys::Keys>,
    ports: port::Ports,
    /// The wallets that it has memory for, over all its replicas.
    wallets_max: u64,
    is_leaving: AtomicBool,
    exits: tokio::sync::watch::Sender<bool>,
    /// Times that a peer's cluster file had parted from ours or could not be saved, or our own was unusable.
    files_refused: AtomicU64,
    last_survey: observe::Latest<observe::Survey>,
    last_serving: observe::Latest<Result<(), String>>,
}
