//! The daemon: everything that the engine leaves to the world.
//!
//! ```text
//!  clients ── service (api-N threads) ──┐                ┌── store (log and book threads)
//!                                       ├─ lane (lane-N) ┤
//!  nodes ──── peers (one thread) ───────┘                └── timekeeper (its own thread)
//! ```
//!
//! Work crosses threads in batches, and a busy thread wakes at a fixed `pace`, so the cost of
//! wake-ups and system calls is set by the number of threads and not by the number of requests.
//! There is no orderly shutdown: stopping a node is the same as its crashing, which must be safe.

mod lane;
mod observe;
mod pace;
mod peers;
mod reload;
mod service;
mod socket;
mod start;

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use meridian_cluster::ClusterFile;
use meridian_model::NodeId;
use meridian_store::Store;
use meridian_timekeeper::Clock;

pub use start::{create, run};

/// How one process runs. Nodes of a cluster may differ in all of it.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Listen beyond loopback even though the cluster has no keys.
    pub insecure: bool,
    /// The least time between two turns of a busy lane. Longer saves CPU and adds latency.
    pub lane_pace: Duration,
    /// The same for the thread that talks to other nodes. A request waits for it a dozen times,
    /// so it should be the shortest.
    pub peer_pace: Duration,
    /// The same for the threads that talk to clients.
    pub api_pace: Duration,
    /// Threads for clients' connections. By default, one for every four lanes.
    pub api_threads: Option<usize>,
    /// A node with more peers than this reaches most of them through relays.
    pub direct_peers: usize,
    /// What all links together may write, apart from replication and witnessing.
    pub peer_writes_per_s: u32,
}

/// What the services see of a running node.
struct Node {
    id: NodeId,
    options: Options,
    /// The newest cluster file that it follows.
    cluster: ArcSwap<ClusterFile>,
    lanes: Arc<lane::Lanes>,
    transport: Arc<peers::Transport>,
    clock: Clock,
    store: Store,
    access: service::Access,
    last_survey: tokio::sync::Mutex<Option<observe::Survey>>,
}
