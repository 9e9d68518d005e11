//! How to reach each node: its address, TLS and the token. Nothing connects until it is needed.

use std::time::Duration;

use meridian_api::{Bearer, pb};
use meridian_cluster::{API_SERVER_NAME, ClusterFile, Role};
use meridian_model::NodeId;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};

use crate::{Cause, SetupError};

pub type Ledger = pb::ledger_client::LedgerClient<InterceptedService<Channel, Bearer>>;
pub type Admin = pb::admin_client::AdminClient<InterceptedService<Channel, Bearer>>;

/// Enough for a million items a second across 100 ms.
const WINDOW_BYTES: u32 = 8 << 20;

/// A backstop that frees dead connections. Requests notice silence much sooner by themselves.
const KEEP_ALIVE: Duration = Duration::from_secs(10);

pub struct Dialer {
    /// Indexed by [`NodeId`]: "name (address)", and the address.
    nodes: Vec<(String, Endpoint)>,
    tls: Option<ClientTlsConfig>,
    bearer: Bearer,
}

#[derive(Clone)]
pub struct Connection {
    pub ledger: Ledger,
    pub admin: Admin,
}

impl Dialer {
    pub fn new(cluster: &ClusterFile, role: Role) -> Result<Self, SetupError> {
        let (tls, bearer) = match cluster.secrets() {
            None => (None, Bearer::default()),
            Some(secrets) => {
                let authority = Certificate::from_pem(secrets.ca_pem()?);
                let tls =
                    ClientTlsConfig::new().ca_certificate(authority).domain_name(API_SERVER_NAME);
                let bearer = Bearer::new(secrets.client_token(role)?.expose());
                (Some(tls), bearer.map_err(|_| SetupError::Token)?)
            }
        };
        let scheme = if tls.is_some() { "https" } else { "http" };
        let nodes = cluster.nodes.iter().map(|node| {
            let label = format!("{} ({})", node.name, node.api);
            let endpoint = Endpoint::from_shared(format!("{scheme}://{}", node.api))
                .map_err(|error| SetupError::Endpoint(format!("{label}: {error}")))?
                .initial_stream_window_size(WINDOW_BYTES)
                .initial_connection_window_size(2 * WINDOW_BYTES)
                .http2_keep_alive_interval(KEEP_ALIVE)
                .keep_alive_timeout(KEEP_ALIVE);
            Ok((label, endpoint))
        });
        Ok(Self { nodes: nodes.collect::<Result<_, SetupError>>()?, tls, bearer })
    }

    /// For messages.
    pub fn label(&self, node: NodeId) -> &str {
        &self.nodes[usize::from(node)].0
    }

    /// A failure here means that no request has left.
    pub async fn connect(&self, node: NodeId) -> Result<Connection, Cause> {
        let (label, endpoint) = &self.nodes[usize::from(node)];
        let failed = |error| Cause::broken(label, &error);
        let endpoint = match &self.tls {
            Some(tls) => endpoint.clone().tls_config(tls.clone()).map_err(failed)?,
            None => endpoint.clone(),
        };
        let service =
            InterceptedService::new(endpoint.connect().await.map_err(failed)?, self.bearer.clone());
        Ok(Connection { ledger: Ledger::new(service.clone()), admin: Admin::new(service) })
    }
}
