//! One caller: a connection to a node picked at random, and unary calls on it, with their retries.
//!
//! It puts on the wire what a stock gRPC client does, but speaks straight to HTTP/2. A generated
//! client costs more for each call than a node does, and would be what a run measured.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::{BufMut, Bytes, BytesMut};
use http::{HeaderMap, HeaderName, HeaderValue};
use meridian_api::{failure_of, pb};
use meridian_client::Item;
use meridian_cluster::{API_SERVER_NAME, Address, ApiVerifier, ClusterFile, Role};
use meridian_history::Answer;
use meridian_model::{Failure, Invalid, Outcome, Refusal};
use meridian_time::Timestamp;
use prost::Message;
use rand::seq::IndexedRandom;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_rustls::TlsConnector;
use tonic::Status;

use super::channel::{Channel, Headers, Method};
use super::recorder::Sent;

/// After this a try is given up, and its node with it.
const PATIENCE: Duration = Duration::from_secs(2);
const BACKOFF_FIRST: Duration = Duration::from_millis(10);
/// If none of so many can be reached, the callers go through the addresses that were given.
const NODES_TRIED: usize = 8;
/// A flag, and the length of the message that follows.
const PREFIX_BYTES: usize = 5;

/// What all callers share.
pub(super) struct Dialer {
    addresses: Vec<String>,
    tls: Option<TlsConnector>,
    headers: Headers,
    /// For one request, over all its tries.
    deadline: Duration,
}

impl Dialer {
    pub fn new(
        cluster: &ClusterFile,
        region: Option<u16>,
        deadline: Duration,
    ) -> anyhow::Result<Self> {
        let mut headers = vec![
            (":method", "POST".into()),
            (":scheme", if cluster.secrets().is_some() { "https" } else { "http" }.into()),
            (":authority", API_SERVER_NAME.into()),
            ("content-type", "application/grpc".into()),
            ("te", "trailers".into()),
            ("user-agent", "meridian-bench".into()),
            ("grpc-timeout", format!("{}m", PATIENCE.as_millis())),
        ];
        let mut tls = None;
        if let Some(secrets) = cluster.secrets() {
            let token = secrets.client_token(Role::Payer)?;
            headers.push(("authorization", format!("Bearer {}", token.expose())));
            let retired = (0..).zip(&cluster.nodes).filter(|it| it.1.retired.is_some());
            let verifier = ApiVerifier::new(&secrets.ca_pem()?, retired.map(|it| it.0).collect());
            let mut config = secrets.api_client_tls()?;
            config
                .dangerous()
                .set_certificate_verifier(verifier.context("ca.pem has no certificate")?);
            tls = Some(Arc::new(config).into());
        }
        let near = cluster.active_nodes().filter(|(_, it)| region.is_none_or(|r| it.region == r));
        let mut addresses = Vec::from_iter(near.map(|(_, node)| &node.api));
        if !cluster.seeds.is_empty() && !addresses.iter().take(NODES_TRIED).any(|it| is_open(it)) {
            addresses = cluster.seeds.iter().collect();
        }
        let addresses = addresses.iter().map(ToString::to_string).collect();
        Ok(Self { addresses, tls, headers: headers.into(), deadline })
    }

    async fn connect(&self) -> anyhow::Result<Channel> {
        let address = self.addresses.choose(&mut rand::rng()).context("there is no node")?;
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let headers = self.headers.clone();
        Ok(match &self.tls {
            Some(tls) => {
                Channel::new(tls.connect(API_SERVER_NAME.try_into()?, socket).await?, headers)
            }
            None => Channel::new(socket, headers),
        })
    }
}

fn is_open(address: &Address) -> bool {
    let connect = |it| std::net::TcpStream::connect_timeout(&it, PATIENCE / 4).is_ok();
    address.resolve().is_ok_and(connect)
}

/// Why a try has no answer.
enum Miss {
    /// The call never left.
    Unreachable,
    /// What the node said.
    Node(Failure),
    Lost,
}

#[derive(Default)]
pub(super) struct Caller {
    /// With how many there have been before it, so that a late failure does not end the next.
    connection: Mutex<(u64, Option<Channel>)>,
}

impl Caller {
    /// Connects, and shows its token, for which a node waits only a few seconds.
    pub async fn introduce(&self, dialer: &Dialer) -> bool {
        self.call::<pb::Interval>(dialer, Method::Now, pb::NowRequest::default()).await.is_ok()
    }

    pub async fn ask(&self, dialer: &Dialer, item: Item, sent: &mut Sent) -> Answer {
        match item {
            Item::Transfer(transfer) => {
                use pb::transfer_reply::Result::{Conflict, Outcome as Decided};
                let reply = match pb::Operation::of(&transfer) {
                    Some(operation) => Box::pin(self.call(dialer, Method::Apply, operation)).await,
                    None => {
                        self.call(dialer, Method::Transfer, pb::Transfer::from(&transfer)).await
                    }
                };
                match reply.map(|reply: pb::TransferReply| reply.result) {
                    Ok(Some(Decided(outcome))) => Outcome::from(outcome).into(),
                    Ok(Some(Conflict(_))) => Answer::Conflict,
                    Ok(None) => Answer::Unknown,
                    Err((answer, invalid)) => {
                        invalid.inspect(|why| sent.note_invalid(why));
                        answer
                    }
                }
            }
            Item::Read { wallets, at } => {
                let read =
                    pb::BalancesRequest { wallets: wallets.to_vec(), at: Some(at.into()), seen: 0 };
                match self.call(dialer, Method::Balances, read).await {
                    Ok(pb::BalancesReply { timestamp, balances }) => Answer::Balances(
                        Timestamp::from_nanos(timestamp),
                        balances.into_iter().collect(),
                    ),
                    Err(_) => Answer::Refused,
                }
            }
        }
    }

    /// Sends the same message until it is answered. The error is `Refused` only if no try can have
    /// had an effect.
    async fn call<R: Message + Default>(
        &self,
        dialer: &Dialer,
        method: Method,
        message: impl Message,
    ) -> Result<R, (Answer, Option<Invalid>)> {
        let mut body = BytesMut::with_capacity(PREFIX_BYTES + message.encoded_len());
        body.put_u8(0);
        body.put_u32(message.encoded_len() as u32);
        message.encode(&mut body).expect("it grows");
        let (body, deadline) = (body.freeze(), Instant::now() + dialer.deadline);
        let (mut verdict, mut backoff) = (Answer::Refused, BACKOFF_FIRST);
        loop {
            let (mut used, patience) = (None, deadline.min(Instant::now() + PATIENCE));
            let once = timeout_at(patience, self.try_once(dialer, method, body.clone(), &mut used));
            let miss = match once.await {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(miss)) => miss,
                Err(_) => used.map_or(Miss::Unreachable, |_| Miss::Lost),
            };
            if matches!(miss, Miss::Lost | Miss::Node(Failure::Unknown)) {
                verdict = Answer::Unknown;
            }
            let mut wait = backoff;
            match miss {
                Miss::Node(Failure::Invalid(why)) => {
                    let why = (verdict == Answer::Refused).then_some(why);
                    return Err((verdict, why));
                }
                Miss::Node(Failure::Refused(Refusal::Overloaded { retry_after, .. })) => {
                    wait = wait.max(retry_after.to_duration());
                }
                Miss::Lost
                | Miss::Node(Failure::Refused(Refusal::Clock(_) | Refusal::NoWitness)) => {
                    // If it is locked, another call is already making a new one.
                    if let Ok(mut held) = self.connection.try_lock()
                        && Some(held.0) == used
                    {
                        *held = (held.0 + 1, None);
                    }
                }
                Miss::Unreachable | Miss::Node(_) => {}
            }
            let wait = wait.mul_f64(rand::random_range(1.0..2.0));
            if Instant::now() + wait >= deadline {
                return Err((verdict, None));
            }
            sleep(wait).await;
            backoff = (2 * backoff).min(32 * BACKOFF_FIRST);
        }
    }

    /// Sets `used` to the connection's number before anything can leave on it.
    async fn try_once<R: Message + Default>(
        &self,
        dialer: &Dialer,
        method: Method,
        body: Bytes,
        used: &mut Option<u64>,
    ) -> Result<R, Miss> {
        let mut held = self.connection.lock().await;
        if held.1.is_none() {
            held.1 = Box::pin(dialer.connect()).await.ok();
        }
        let calls = held.1.clone().ok_or(Miss::Unreachable)?;
        *used = Some(held.0);
        drop(held);

        let response = calls.call(method, body).await.ok_or(Miss::Lost)?;
        if response.is_ok {
            let message = response.body.get(PREFIX_BYTES..);
            return message.and_then(|it| R::decode(it).ok()).ok_or(Miss::Lost);
        }
        let header = |(name, value): (Vec<u8>, Vec<u8>)| {
            HeaderName::try_from(name).ok().zip(HeaderValue::try_from(value).ok())
        };
        let headers = HeaderMap::from_iter(response.fields.into_iter().filter_map(header));
        let failure = Status::from_header_map(&headers).as_ref().and_then(failure_of);
        Err(failure.map_or(Miss::Lost, Miss::Node))
    }
}

#[test]
fn a_caller_takes_no_retired_nodes_key_at_an_active_nodes_address() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let folder = tempfile::tempdir().unwrap();
    let mut file = meridian_cluster::LocalLayout::default().found(folder.path(), 1_000);
    file.create().unwrap();
    let keys = file.secrets().unwrap().node_keys(&file.nodes[2]).unwrap();
    let node2 = tokio_rustls::TlsAcceptor::from(keys.api);
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    file.nodes.iter_mut().for_each(|it| it.api.port = listener.local_addr().unwrap().port());
    let connects = [None, Some(1)].map(|retired| {
        file.nodes[2].retired = retired;
        let dialer = Dialer::new(&file, None, PATIENCE).unwrap();
        let serve = async { node2.accept(listener.accept().await.unwrap().0).await };
        runtime.block_on(futures_util::future::join(dialer.connect(), serve)).0.is_ok()
    });
    assert_eq!(connects, [true, false]);
}
