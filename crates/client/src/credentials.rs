//! What a client shows to nodes, and whom it trusts. Both follow their files, so that a token or the
//! authority can be replaced under a running client. While a file is unusable, the last good one counts.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use meridian_api::Bearer;
use meridian_cluster::{API_SERVER_NAME, Role, Secrets};
use tonic::service::Interceptor;
use tonic::transport::{Certificate, ClientTlsConfig, Identity};
use tonic::{Request, Status};

use crate::SetupError;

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
pub struct Credentials(Option<Arc<Keys>>);

struct Keys {
    secrets: Secrets,
    holder: Holder,
    last: Mutex<Last>,
}

struct Last {
    tls: ClientTlsConfig,
    bearer: Bearer,
    bearer_read_at: Instant,
}

impl Holder {
    fn read_tls(&self, secrets: &Secrets) -> Result<ClientTlsConfig, SetupError> {
        let authorities = Certificate::from_pem(secrets.ca_pem()?);
        let tls = ClientTlsConfig::new().ca_certificate(authorities).domain_name(API_SERVER_NAME);
        let Self::Node(name) = self else { return Ok(tls) };
        let (chain, key) = secrets.identity_pem(name)?;
        Ok(tls.identity(Identity::from_pem(chain, key.expose())))
    }

    fn read_bearer(&self, secrets: &Secrets) -> Result<Bearer, SetupError> {
        let &Self::Client(role) = self else { return Ok(Bearer::default()) };
        Bearer::new(secrets.client_token(role)?.expose()).map_err(|_| SetupError::Token)
    }
}

impl Keys {
    fn last(&self) -> MutexGuard<'_, Last> {
        self.last.lock().expect("never poisoned")
    }
}

impl Credentials {
    pub fn new(secrets: Secrets, holder: Holder) -> Result<Self, SetupError> {
        let (tls, bearer) = (holder.read_tls(&secrets)?, holder.read_bearer(&secrets)?);
        let last = Mutex::new(Last { tls, bearer, bearer_read_at: Instant::now() });
        Ok(Self(Some(Arc::new(Keys { secrets, holder, last }))))
    }

    pub fn scheme(&self) -> &'static str {
        if self.0.is_some() { "https" } else { "http" }
    }

    /// For a new connection.
    pub async fn tls(&self) -> Option<ClientTlsConfig> {
        let (keys, reader) = (self.0.as_ref()?, self.0.clone()?);
        let read = tokio::task::spawn_blocking(move || {
            reader.holder.read_tls(&reader.secrets).map(|tls| reader.last().tls = tls)
        });
        let _ = tokio::time::timeout(READ_WAIT, read).await;
        Some(keys.last().tls.clone())
    }

    /// What a call that began now would show.
    pub fn bearer(&self) -> Bearer {
        let Some(keys) = &self.0 else { return Bearer::default() };
        let mut last = keys.last();
        if last.bearer_read_at.elapsed() > TOKEN_PERIOD {
            last.bearer_read_at = Instant::now();
            if let Ok(bearer) = keys.holder.read_bearer(&keys.secrets) {
                last.bearer = bearer;
            }
        }
        last.bearer.clone()
    }
}

impl Interceptor for Credentials {
    fn call(&mut self, request: Request<()>) -> Result<Request<()>, Status> {
        self.bearer().call(request)
    }
}
