//! What a client shows to nodes, and whom it trusts. Both follow their files, so that a token or the
//! authority can be replaced under a running client. While a file is unusable, the last good one counts.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use meridian_api::Bearer;
use meridian_cluster::{ClusterFile, Role, Secrets, hash_of};
use tonic::service::Interceptor;
use tonic::transport::{ClientTlsConfig, Identity};
use tonic::{Request, Status};

use crate::{Credentials, SetupError};

const BYTE_ORDER_MARK: char = '\u{feff}';
/// The token's file is read at most this often.
const TOKEN_PERIOD: Duration = Duration::from_millis(250);
/// A disk that hangs must not keep a connection from being made.
const READ_WAIT: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub enum Holder {
    /// Shows the weakest token at hand that is enough for this.
    Client(Role),
    /// Shows the certificate of the node of this name.
    Node(String),
}

/// The default is for a cluster without keys.
#[derive(Clone, Default)]
pub struct Keyring(Option<Arc<Keys>>);

struct Keys {
    /// None if the caller gave the credentials themselves.
    files: Option<(Secrets, Holder)>,
    last: Mutex<Last>,
}

struct Last {
    tls: Tls,
    bearer: Bearer,
    bearer_read_at: Instant,
}

#[derive(Clone)]
pub struct Tls {
    pub ca_pem: Arc<str>,
    /// It has a node's identity, if any.
    pub config: ClientTlsConfig,
}

fn trusting(ca_pem: &str) -> Tls {
    Tls {
        ca_pem: ca_pem.trim_start_matches(BYTE_ORDER_MARK).into(),
        config: ClientTlsConfig::new(),
    }
}

fn bearing(token: &str) -> Result<Bearer, SetupError> {
    Bearer::new(token.trim_start_matches(BYTE_ORDER_MARK).trim()).map_err(|_| SetupError::Token)
}

impl Holder {
    pub fn node(cluster: &ClusterFile, node: meridian_model::NodeId) -> Self {
        Self::Node(cluster.nodes[usize::from(node)].name.clone())
    }

    fn read_tls(&self, secrets: &Secrets) -> Result<Tls, SetupError> {
        let tls = trusting(&secrets.ca_pem()?);
        let Self::Node(name) = self else { return Ok(tls) };
        let (chain, key) = secrets.identity_pem(name)?;
        Ok(Tls { config: tls.config.identity(Identity::from_pem(chain, key.expose())), ..tls })
    }

    fn read_bearer(&self, secrets: &Secrets) -> Result<Bearer, SetupError> {
        let &Self::Client(role) = self else { return Ok(Bearer::default()) };
        bearing(secrets.client_token(role)?.expose())
    }
}

impl Keys {
    fn last(&self) -> MutexGuard<'_, Last> {
        self.last.lock().expect("never poisoned")
    }
}

impl Keyring {
    /// From the folder that the file names.
    pub fn of(cluster: &ClusterFile, holder: Holder) -> Result<Self, SetupError> {
        let Some(secrets) = cluster.secrets() else { return Ok(Self::default()) };
        let (tls, bearer) = (holder.read_tls(&secrets)?, holder.read_bearer(&secrets)?);
        Ok(Self::new(Some((secrets, holder)), tls, bearer))
    }

    pub fn fixed(credentials: Option<&Credentials>) -> Result<Self, SetupError> {
        let Some(Credentials { ca_pem, token }) = credentials else { return Ok(Self::default()) };
        Ok(Self::new(None, trusting(ca_pem), bearing(token)?))
    }

    fn new(files: Option<(Secrets, Holder)>, tls: Tls, bearer: Bearer) -> Self {
        let last = Mutex::new(Last { tls, bearer, bearer_read_at: Instant::now() });
        Self(Some(Arc::new(Keys { files, last })))
    }

    pub fn scheme(&self) -> &'static str {
        if self.0.is_some() { "https" } else { "http" }
    }

    /// For a new connection.
    pub async fn tls(&self) -> Option<Tls> {
        let (keys, reader) = (self.0.as_ref()?, self.0.clone()?);
        let read = tokio::task::spawn_blocking(move || {
            if let Some(Ok(tls)) = reader.files.as_ref().map(|(folder, it)| it.read_tls(folder)) {
                reader.last().tls = tls;
            }
        });
        let _ = tokio::time::timeout(READ_WAIT, read).await;
        Some(keys.last().tls.clone())
    }

    /// Of the token by `ca.key`, if that is at hand.
    pub fn countersignature(&self, cluster_id: &str) -> Option<Vec<u8>> {
        let (secrets, Holder::Client(role)) = self.0.as_ref()?.files.as_ref()? else { return None };
        let token = hash_of(secrets.client_token(*role).ok()?.expose().as_bytes());
        Some(secrets.authority_signer().ok()?.countersign(cluster_id, &token))
    }

    /// What a call that began now would show.
    pub fn bearer(&self) -> Bearer {
        let Some(keys) = &self.0 else { return Bearer::default() };
        if keys.last().bearer_read_at.elapsed() > TOKEN_PERIOD {
            self.read_token_again();
        }
        keys.last().bearer.clone()
    }

    pub fn read_token_again(&self) {
        let Some(keys) = &self.0 else { return };
        let mut last = keys.last();
        last.bearer_read_at = Instant::now();
        if let Some(Ok(bearer)) = keys.files.as_ref().map(|(folder, it)| it.read_bearer(folder)) {
            last.bearer = bearer;
        }
    }
}

impl Interceptor for Keyring {
    fn call(&mut self, request: Request<()>) -> Result<Request<()>, Status> {
        self.bearer().call(request)
    }
}
