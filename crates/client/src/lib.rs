//! The Rust client of a Meridian cluster.
//!
//! A request may be sent many times, to several nodes, until it has an answer or its deadline
//! passes. That is safe because every request is idempotent. The invariant is in the errors: a
//! write ends in anything but [`Error::Unknown`] only if *no* copy of it can still take effect.
//!
//! [`Client`] has an async method for each call. [`Pipeline`] carries transfers and reads at high
//! rates, with no task, future or timer for each.
//!
//! ```no_run
//! # async fn pay() -> Result<(), Box<dyn std::error::Error>> {
//! use meridian_client::model::{Leg, Transfer};
//! use meridian_client::{Client, ClusterFile, Options};
//!
//! let cluster = ClusterFile::load("cluster.toml")?;
//! let client = Client::new(&cluster, Options::default())?;
//! let legs = [Leg { wallet: 1, change: -50 }, Leg { wallet: 2, change: 50 }];
//! let transfer = Transfer::new(7, None, legs.into_iter().collect(), None, "order 7".into())?;
//! println!("{:?}", client.transfer(transfer).await?);
//! # Ok(()) }
//! ```
//!
//! A caller without the cluster file uses [`Client::connect`]. Either way the client learns of
//! nodes that are added or retired later.

mod calls;
mod dial;
mod error;
mod files;
mod follow;
mod id;
mod keyring;
mod pipeline;
mod retry;
mod routes;
mod seen;

use std::time::Duration;

pub use calls::{Audit, Client, Events, Opened, SettledBalances, Wallets, disjoint_ranges};
pub use dial::Credentials;
pub use error::{Cause, Error, SetupError};
pub use files::{Courier, fetch_host_file};
pub use follow::discover;
pub use id::new_id;
pub use meridian_api::{Cursor, Lines, Period};
pub use meridian_cluster::{ClusterFile, Role};
use meridian_time::Timestamp;
pub use pipeline::{Answer, Completion, Feed, Item, Pipeline, Snapshot};
pub use {meridian_model as model, meridian_time as time};
// For the simulator, which runs the dispatcher over connections of its own.
#[doc(hidden)]
pub use {
    pipeline::{Dispatcher, Event, Wires, events_max},
    routes::Routes,
};

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Where the caller is. Reads go to a node of this region.
    pub region: Option<u16>,
    /// The most that the client will ask for, which decides the token that it presents.
    pub role: Role,
    /// For one request, over all its tries. A long answer gets it anew with each part that shows progress.
    pub deadline: Duration,
    /// The least time between two batches to a busy node. An idle one is sent to at once.
    pub linger: Duration,
    /// The items that one pipeline holds, waiting or under way.
    pub backlog: usize,
    /// A pipeline connects to all nodes, or of over 64 to those of its region, and asks for their routes as it starts, so
    /// that its first items are not slower. Otherwise it connects to a node when it first needs to.
    pub eager: bool,
    /// Each request carries the highest timestamp that the client has been told, starting from this one,
    /// and is ordered after it. `None` sends none, which is for tools that check the cluster's own order.
    pub seen: Option<Timestamp>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            region: None,
            role: Role::Operator,
            deadline: Duration::from_secs(10),
            linger: Duration::from_micros(500),
            // Both streams of the target load, for the length of two failovers.
            backlog: 1 << 19,
            eager: false,
            seen: Some(Timestamp::ZERO),
        }
    }
}
