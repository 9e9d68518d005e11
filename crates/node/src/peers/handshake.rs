//! Opens connections between nodes, and makes each end sure of who is at the other.
//!
//! With keys, the cluster's authority must have signed a certificate for the very node that the
//! greeting names. Without, the greeting is believed, which still catches two clusters that are mixed up.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use bytes::Buf;
use futures_util::future::select_all;
use meridian_cluster::{FileVersion, PeerTls};
use meridian_model::NodeId;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::Peer;
use super::wire::{HELLO_BYTES, Hello, Purpose, WELCOME};
use crate::port::{Connection, Socket, buffered, congestion};

/// Shorter than TCP's second retry, so that a healed partition is noticed within about a second.
const CONNECT_AGAIN: Duration = Duration::from_millis(1_200);
/// The earlier tries go on beside it, since the peer may only be far away.
const CONNECT_TRIES: u32 = 3;
/// The caller adds the two round trips that it takes.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// A link that is wanted is tried several times in so long. After that the peer is down, or has called us.
const REFUSAL_SHOWN: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Credentials {
    /// A digest of the cluster's id.
    cluster: u32,
    pub me: NodeId,
    tls: Arc<ArcSwapOption<PeerTls>>,
    /// See [`Credentials::refused`].
    refused: Arc<Mutex<BTreeMap<String, (Instant, String)>>>,
}

impl Peer {
    pub(super) fn check_not_revoked(&self) -> io::Result<()> {
        let refused = || refusal(format!("the certificate of {} has been revoked", self.name));
        (!self.is_revoked).then_some(()).ok_or_else(refused)
    }
}

pub struct Call {
    pub socket: TcpStream,
    /// What it took to connect.
    pub round_trip: Duration,
}

pub async fn connect(peer: &Peer) -> io::Result<Call> {
    peer.check_not_revoked()?;
    let addresses = peer.lookup.find(&peer.address).await?;
    let (socket, round_trip) = first_to_end(|| congestion::connect(&addresses)).await?;
    socket.set_nodelay(true)?;
    Ok(Call { socket, round_trip })
}

/// Of tries that begin [`CONNECT_AGAIN`] apart, with the time that it took.
async fn first_to_end<T, F: Future<Output = io::Result<T>>>(
    connect: impl Fn() -> F,
) -> io::Result<(T, Duration)> {
    let connect = &connect;
    let attempt = |number| async move {
        if number > 0 {
            tokio::time::sleep(CONNECT_AGAIN * number).await;
        }
        let began = tokio::time::Instant::now();
        Ok((connect().await?, began.elapsed()))
    };
    let tries = select_all((0..CONNECT_TRIES).map(|number| Box::pin(attempt(number))));
    tokio::time::timeout(CONNECT_AGAIN * CONNECT_TRIES, tries).await?.0
}

pub async fn welcome(connection: &mut Connection) -> io::Result<()> {
    connection.write_all(&[WELCOME]).await?;
    connection.flush().await
}

impl Credentials {
    pub fn new(cluster_id: &str, me: NodeId, tls: Option<PeerTls>) -> Self {
        let digest = ring::digest::digest(&ring::digest::SHA256, cluster_id.as_bytes());
        Self {
            cluster: digest.as_ref().get_u32_le(),
            me,
            tls: ArcSwapOption::from_pointee(tls).into(),
            refused: Arc::default(),
        }
    }

    /// For the connections that are made from now on.
    pub fn set_tls(&self, tls: PeerTls) {
        self.tls.store(Some(tls.into()));
    }

    /// By name, the peers to which a recent call failed on a certificate, and how.
    pub fn refused(&self) -> Vec<(String, String)> {
        let mut refused = self.refused.lock();
        refused.retain(|_, (at, _)| at.elapsed() < REFUSAL_SHOWN);
        refused.iter().map(|(peer, (_, why))| (peer.clone(), why.clone())).collect()
    }

    fn note_refusal(&self, peer: &Peer, error: &io::Error) {
        use rustls::CertificateError::{BadSignature, UnknownIssuer};
        use rustls::Error::{AlertReceived, InvalidCertificate};
        let why = match error.get_ref().and_then(|it| it.downcast_ref()) {
            Some(InvalidCertificate(BadSignature | UnknownIssuer)) => {
                "that node's certificate is signed by an unknown authority".into()
            }
            Some(InvalidCertificate(why)) => format!("that node's certificate is invalid ({why})"),
            Some(AlertReceived(alert)) => format!("that node refuses its certificate ({alert:?})"),
            _ => return,
        };
        self.refused.lock().insert(peer.name.clone(), (Instant::now(), why));
    }

    /// The caller's side. It ends once the peer has welcomed us.
    pub async fn greet(
        &self,
        Call { socket, round_trip }: Call,
        peer: &Peer,
        file_version: FileVersion,
        purpose: Purpose,
    ) -> io::Result<Connection> {
        let exchange = async {
            let mut connection: Connection = match self.tls.load_full() {
                None => Box::new(socket),
                Some(tls) => {
                    let socket = buffered(socket);
                    let connector = TlsConnector::from(tls.client.clone());
                    let stream = connector.connect(PeerTls::server_name(peer.id), socket).await;
                    Box::new(stream.inspect_err(|error| self.note_refusal(peer, error))?)
                }
            };
            let hello =
                Hello { cluster: self.cluster, file_version, from: self.me, to: peer.id, purpose };
            connection.write_all(&hello.encode()).await?;
            connection.flush().await?;
            match connection.read_u8().await.inspect_err(|error| self.note_refusal(peer, error)) {
                Ok(WELCOME) => Ok(connection),
                Ok(_) => Err(refusal("what answers there is not a node".into())),
                Err(error) => Err(refusal(format!("the peer did not welcome us: {error}"))),
            }
        };
        tokio::time::timeout(HANDSHAKE_TIMEOUT + 2 * round_trip, exchange).await?
    }

    /// The listener's side, up to but not including the welcome.
    pub async fn receive(&self, mut socket: Socket) -> io::Result<(Hello, Connection)> {
        socket.first_byte().await?;
        let (mut connection, certified): (Connection, _) = match self.tls.load_full() {
            None => (Box::new(socket), None),
            Some(tls) => {
                let socket = buffered(socket);
                let stream = TlsAcceptor::from(tls.server.clone()).accept(socket).await?;
                let certified = stream.get_ref().1.peer_certificates().and_then(PeerTls::identify);
                let certified =
                    certified.ok_or_else(|| refusal("not a node's certificate".into()))?;
                (Box::new(stream), Some(certified))
            }
        };
        let mut bytes = [0; HELLO_BYTES];
        connection.read_exact(&mut bytes).await?;
        let hello = Hello::decode(&bytes).map_err(io::Error::other)?;
        if hello.cluster != self.cluster {
            return Err(refusal("the caller belongs to another cluster".into()));
        }
        if hello.to != self.me || hello.from == self.me {
            return Err(refusal(format!("node {} is calling node {}", hello.from, hello.to)));
        }
        if certified.is_some_and(|certified| certified != hello.from) {
            return Err(refusal(format!("the certificate is not that of node {}", hello.from)));
        }
        Ok((hello, connection))
    }
}

pub fn refusal(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, why)
}

#[tokio::test(start_paused = true)]
async fn a_far_peer_is_reached_and_a_healed_partition_is_noticed_as_soon_as_ever() {
    let connected_after = async |heals_ms, round_trip_ms| {
        let began = tokio::time::Instant::now();
        let connect = async || {
            if began.elapsed() < Duration::from_millis(heals_ms) {
                std::future::pending::<()>().await;
            }
            tokio::time::sleep(Duration::from_millis(round_trip_ms)).await;
            Ok(())
        };
        let ((), round_trip) = first_to_end(connect).await.ok()?;
        Some([began.elapsed(), round_trip].map(|it| it.as_millis()))
    };
    assert_eq!(connected_after(0, 2_500).await, Some([2_500, 2_500]));
    assert_eq!(connected_after(1_000, 10).await, Some([1_210, 10]));
    assert_eq!(connected_after(9_000, 10).await, None);
}
