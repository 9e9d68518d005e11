//! How to reach each node: its address, TLS and the token. Nothing connects until it is needed.

mod moves;
mod seeds;

use std::net::SocketAddr;
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::time::Duration;

use futures_util::future::select_ok;
use meridian_api::pb;
use meridian_cluster::{API_SERVER_NAME, Address, ApiVerifier, ClusterFile, Lookup, PeerTls};
use meridian_model::NodeId;
use tonic::Status;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint, Uri};

use crate::keyring::Keyring;
use crate::{Cause, SetupError};
use moves::Moves;
use seeds::Seeds;

pub type Ledger = pb::ledger_client::LedgerClient<InterceptedService<Channel, Keyring>>;
pub type Admin = pb::admin_client::AdminClient<InterceptedService<Channel, Keyring>>;

/// Enough for a million items a second across 100 ms.
const WINDOW_BYTES: u32 = 8 << 20;

/// A backstop that frees dead connections. Requests notice silence much sooner by themselves.
const KEEP_ALIVE: Duration = Duration::from_secs(10);

/// What a cluster with keys wants of its clients.
#[derive(Clone)]
pub struct Credentials {
    /// The contents of its `ca.pem`.
    pub ca_pem: String,
    pub token: String,
}

pub struct Dialer {
    cluster_id: String,
    known: RwLock<Known>,
    seeds: Seeds,
    pub keyring: Keyring,
    /// See [`ApiVerifier::of_no_authority`].
    pub is_joining: bool,
}

struct Known {
    epoch: u32,
    /// Indexed by [`NodeId`]. Each is where that node is called next.
    nodes: Vec<Arc<Target>>,
    moves: Moves,
    active: Vec<NodeId>,
    /// These are not called, since whoever has the key and address of one would be sent our token.
    revoked: Vec<NodeId>,
    /// What a node last said, if that was news.
    members: Option<Arc<pb::Members>>,
}

struct Target {
    /// "name (address)".
    label: Arc<str>,
    address: Address,
    lookup: Lookup,
}

impl Target {
    fn new(name: &str, address: Address) -> Arc<Self> {
        let label = format!("{name} ({address})").into();
        Arc::new(Self { label, address, lookup: Lookup::default() })
    }
}

#[derive(Clone)]
pub struct Connection {
    pub ledger: Ledger,
    pub admin: Admin,
    /// Otherwise it was made through a seed, and may lead to any node.
    pub is_direct: bool,
}

impl Dialer {
    pub fn new(cluster: &ClusterFile, keyring: Keyring) -> Self {
        let nodes = cluster.nodes.iter().map(|it| Target::new(&it.name, it.api.clone())).collect();
        let active = cluster.active_nodes().map(|(id, _)| id).collect();
        let revoked = (0..).take(cluster.nodes.len()).filter(|&it| cluster.is_node_revoked(it));
        let known = Known {
            epoch: cluster.epoch,
            nodes,
            moves: Moves::default(),
            active,
            revoked: revoked.collect(),
            members: None,
        };
        Self {
            cluster_id: cluster.id.clone(),
            known: known.into(),
            seeds: Seeds::of(cluster),
            keyring,
            is_joining: false,
        }
    }

    /// For nodes of which only the addresses are known.
    pub fn of_seeds(
        seeds: &[Address],
        credentials: Option<&Credentials>,
    ) -> Result<Self, SetupError> {
        let nodes = seeds.iter().map(|address| Target::new("a node", address.clone())).collect();
        let known = Known {
            epoch: 0,
            nodes,
            moves: Moves::default(),
            active: (0..).take(seeds.len()).collect(),
            revoked: Vec::new(),
            members: None,
        };
        Ok(Self {
            cluster_id: String::new(),
            known: known.into(),
            seeds: Seeds::default(),
            keyring: Keyring::fixed(credentials)?,
            is_joining: false,
        })
    }

    pub fn allow_revoked(&self) {
        self.known.write().expect("never poisoned").revoked.clear();
    }

    fn known(&self) -> RwLockReadGuard<'_, Known> {
        self.known.read().expect("never poisoned")
    }

    fn target(&self, node: NodeId) -> Arc<Target> {
        self.known().nodes[usize::from(node)].clone()
    }

    /// For messages.
    pub fn label(&self, node: NodeId) -> Arc<str> {
        self.target(node).label.clone()
    }

    /// The nodes that are not retired.
    pub fn active(&self) -> Vec<NodeId> {
        self.known().active.clone()
    }

    /// The nodes, if they have changed since `epoch`. Each can be connected to.
    pub fn members_after(&self, epoch: u32) -> Option<Arc<pb::Members>> {
        self.known().members.as_ref().filter(|members| members.epoch > epoch).cloned()
    }

    /// Asks a node who leads each group, and keeps what it says of changes to the nodes.
    pub async fn routes(&self, ledger: &mut Ledger) -> Result<pb::RoutesReply, Status> {
        let members_from_epoch = Some(self.known().epoch.saturating_add(1));
        let mut hints = ledger.routes(pb::RoutesRequest { members_from_epoch }).await?.into_inner();
        if let Some(members) = hints.members.take().filter(|it| it.cluster_id == self.cluster_id) {
            self.learn(members);
        }
        Ok(hints)
    }

    fn learn(&self, members: pb::Members) {
        let mut known = self.known.write().expect("never poisoned");
        let added = members.nodes.iter().skip(known.nodes.len());
        let added = added.map(|node| Some(Target::new(&node.name, node.address.parse().ok()?)));
        let active = (0..NodeId::MAX).zip(&members.nodes).filter(|(_, node)| !node.retired);
        let active = Vec::from_iter(active.map(|(id, _)| id));
        if let Some(added) = added.collect::<Option<Vec<_>>>()
            && members.epoch > known.epoch
            && !active.is_empty()
        {
            known.note_moves(&members);
            known.nodes.extend(added);
            (known.epoch, known.active) = (members.epoch, active);
            known.members = Some(Arc::new(members));
        }
    }

    /// It waits only for the first answer about the node's name, and that is kept if the caller gives up.
    /// Every connection begins with it, so this is where revoked nodes are refused.
    pub async fn look_up(&self, node: NodeId) -> Result<Vec<SocketAddr>, Cause> {
        let attempt = self.attempt(node);
        let found = self.look_up_at(node, &attempt.target).await?;
        attempt.goes_on();
        Ok(found)
    }

    async fn look_up_at(
        &self,
        node: NodeId,
        Target { label, address, lookup }: &Target,
    ) -> Result<Vec<SocketAddr>, Cause> {
        if self.known().revoked.contains(&node) {
            let why = format!("{label}: its certificate is revoked, so it was not called");
            return Err(Cause::Connection(why.into()));
        }
        lookup.find(address).await.map_err(|error| Cause::broken(label, &error))
    }

    /// A failure here means that no request has left.
    pub async fn connect(&self, node: NodeId) -> Result<Connection, Cause> {
        self.connect_to(node, API_SERVER_NAME).await
    }

    /// As [`Self::connect`], but no other node's certificate will do.
    pub async fn connect_exactly(&self, node: NodeId) -> Result<Connection, Cause> {
        self.connect_to(node, &PeerTls::server_name(node).to_str()).await
    }

    /// Empty if `ca.key` is not at hand.
    pub fn countersignature(&self) -> Vec<u8> {
        self.keyring.countersignature(&self.cluster_id).unwrap_or_default()
    }

    /// Any other node may answer for this one, as a successor on its host does. A retired one's key may be a thief's.
    async fn tls_for(
        &self,
        node: NodeId,
        name: &str,
    ) -> Result<Option<(ClientTlsConfig, Arc<ApiVerifier>)>, Cause> {
        let Some(tls) = self.keyring.tls().await else { return Ok(None) };
        if self.is_joining {
            return Ok(Some((tls.config.domain_name(name), ApiVerifier::of_no_authority())));
        }
        let known = self.known();
        let others = (0..).take(known.nodes.len()).filter(|&it| it != node);
        let retired = others.filter(|it| known.active.binary_search(it).is_err()).collect();
        let verifier = ApiVerifier::new(&tls.ca_pem, retired);
        let verifier = verifier.ok_or(Cause::Connection("ca.pem has no certificate".into()))?;
        Ok(Some((tls.config.domain_name(name), verifier)))
    }

    async fn connect_to(&self, node: NodeId, name: &str) -> Result<Connection, Cause> {
        let attempt = self.attempt(node);
        let addresses = self.look_up_at(node, &attempt.target).await?;
        let connection = self.connect_at(&attempt.target, addresses, node, name).await?;
        attempt.has_connected();
        Ok(connection)
    }

    /// `addresses` are those of `target`, which stands for `node`.
    async fn connect_at(
        &self,
        Target { label, address, .. }: &Target,
        addresses: Vec<SocketAddr>,
        node: NodeId,
        name: &str,
    ) -> Result<Connection, Cause> {
        let origin = format!("{}://{address}", self.keyring.scheme()).parse();
        let origin = &origin.map_err(|error| Cause::broken(label, &error))?;
        let tls = self.tls_for(node, name).await?;
        let tries = addresses.into_iter().map(|at| Box::pin(self.open(at, origin, tls.clone())));
        let (channel, _) = select_ok(tries).await.map_err(|error| Cause::broken(label, &error))?;
        let service = InterceptedService::new(channel, self.keyring.clone());
        Ok(Connection {
            ledger: Ledger::new(service.clone()),
            admin: Admin::new(service),
            is_direct: true,
        })
    }

    async fn open(
        &self,
        at: SocketAddr,
        origin: &Uri,
        tls: Option<(ClientTlsConfig, Arc<ApiVerifier>)>,
    ) -> Result<Channel, tonic::transport::Error> {
        let endpoint = Endpoint::from_shared(format!("{}://{at}", self.keyring.scheme()))?
            .origin(origin.clone())
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(2 * WINDOW_BYTES)
            .http2_keep_alive_interval(KEEP_ALIVE)
            .keep_alive_timeout(KEEP_ALIVE);
        match tls {
            Some((config, verifier)) => {
                endpoint.tls_config_with_verifier(config, verifier)?.connect().await
            }
            None => endpoint.connect().await,
        }
    }
}
