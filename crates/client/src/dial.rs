//! How to reach each node: its address, TLS and the token. Nothing connects until it is needed.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::select_ok;
use meridian_api::pb;
use meridian_cluster::{Address, ClusterFile, Lookup};
use meridian_model::NodeId;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint, Uri};

use crate::credentials::{Credentials, Holder};
use crate::{Cause, SetupError};

pub type Ledger = pb::ledger_client::LedgerClient<InterceptedService<Channel, Credentials>>;
pub type Admin = pb::admin_client::AdminClient<InterceptedService<Channel, Credentials>>;

/// Enough for a million items a second across 100 ms.
const WINDOW_BYTES: u32 = 8 << 20;

/// A backstop that frees dead connections. Requests notice silence much sooner by themselves.
const KEEP_ALIVE: Duration = Duration::from_secs(10);

pub struct Dialer {
    /// Indexed by [`NodeId`].
    nodes: Vec<Target>,
    pub credentials: Credentials,
}

struct Target {
    /// "name (address)".
    label: String,
    address: Address,
    lookup: Lookup,
    origin: Uri,
}

#[derive(Clone)]
pub struct Connection {
    pub ledger: Ledger,
    pub admin: Admin,
}

impl Dialer {
    pub fn new(cluster: &ClusterFile, holder: Holder) -> Result<Self, SetupError> {
        let credentials = cluster.secrets().map(|secrets| Credentials::new(secrets, holder));
        let credentials = credentials.transpose()?.unwrap_or_default();
        let scheme = credentials.scheme();
        let nodes = cluster.nodes.iter().map(|node| {
            let label = format!("{} ({})", node.name, node.api);
            let origin = format!("{scheme}://{}", node.api).parse();
            let origin =
                origin.map_err(|error| SetupError::Endpoint(format!("{label}: {error}")))?;
            Ok(Target { label, address: node.api.clone(), lookup: Lookup::default(), origin })
        });
        Ok(Self { nodes: nodes.collect::<Result<_, SetupError>>()?, credentials })
    }

    /// For messages.
    pub fn label(&self, node: NodeId) -> &str {
        &self.nodes[usize::from(node)].label
    }

    /// It waits only for the first answer about the node's name, and that is kept if the caller gives up.
    pub async fn look_up(&self, node: NodeId) -> Result<Vec<SocketAddr>, Cause> {
        let Target { label, address, lookup, .. } = &self.nodes[usize::from(node)];
        lookup.find(address).await.map_err(|error| Cause::broken(label, &error))
    }

    /// A failure here means that no request has left.
    pub async fn connect(&self, node: NodeId) -> Result<Connection, Cause> {
        let Target { label, origin, .. } = &self.nodes[usize::from(node)];
        let tries = self.look_up(node).await?.into_iter().map(|at| Box::pin(self.open(at, origin)));
        let (channel, _) = select_ok(tries).await.map_err(|error| Cause::broken(label, &error))?;
        let service = InterceptedService::new(channel, self.credentials.clone());
        Ok(Connection { ledger: Ledger::new(service.clone()), admin: Admin::new(service) })
    }

    async fn open(&self, at: SocketAddr, origin: &Uri) -> Result<Channel, tonic::transport::Error> {
        let scheme = self.credentials.scheme();
        let endpoint = Endpoint::from_shared(format!("{scheme}://{at}"))?
            .origin(origin.clone())
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(2 * WINDOW_BYTES)
            .http2_keep_alive_interval(KEEP_ALIVE)
            .keep_alive_timeout(KEEP_ALIVE);
        match self.credentials.tls().await {
            Some(tls) => endpoint.tls_config(tls)?.connect().await,
            None => endpoint.connect().await,
        }
    }
}
