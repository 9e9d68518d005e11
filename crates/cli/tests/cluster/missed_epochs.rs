//! node2 hears from its peers that there is a later epoch of the cluster file, and does not get it.

use std::convert::Infallible;
use std::net::TcpListener;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use meridian_api::pb::{GetClusterFileReply, GetClusterFileRequest};
use meridian_client::{Client, Courier, Options, Role};
use meridian_cluster::{Address, ClusterFile};
use meridian_fleet::{Goal, PATIENCE, block_on};
use meridian_model::ReadAt;
use meridian_model::feed::Query;
use meridian_time::Timestamp;
use tonic::body::Body;
use tonic::codegen::{BoxFuture, Service, http};
use tonic::server::{Grpc, UnaryService};
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Identity, Server, ServerTlsConfig};
use tonic::{Request, Response, Status};

use crate::harness::{eventually, transfer};
use crate::hosts::{Hosts, OPERATOR};
use crate::revocations::with_one_payment;

const BRIEF: Duration = Duration::from_secs(2);

/// Frames pass between the nodes, but none reaches another's API port. The commands of the host `ada` do not reach node2.
struct Apart {
    hosts: Hosts,
    _silent: [TcpListener; 3],
}

impl Apart {
    /// node2 is answered, and so does not turn to the peer ports.
    fn beside(peers: &HeldUp) -> Self {
        let hosts = with_one_payment();
        let addresses = ["node0", "node1"].map(|node| peers.serve_as(&hosts, node));
        Self::new(hosts, Some(addresses))
    }

    /// node2 calls `peers` in place of the others' API ports, if they are given.
    fn new(mut hosts: Hosts, peers: Option<[Address; 2]>) -> Self {
        let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let silent = |id: usize| listeners[id].local_addr().unwrap().to_string().parse().unwrap();
        for node in ["node0", "node1", "node2"] {
            let (mut file, peers) = (hosts.file(node), peers.as_ref().filter(|_| node == "node2"));
            for (id, other) in file.nodes.iter_mut().enumerate().filter(|it| it.1.name != node) {
                other.api = peers.map_or_else(|| silent(id), |it| it[id].clone());
            }
            hosts.host(node).stop(node).unwrap();
            hosts.give(node, &file);
            hosts.boot(node);
            hosts.wait_for(Goal::Whole);
        }
        let mut without_node2 = hosts.file(OPERATOR);
        without_node2.nodes[2].api = silent(2);
        hosts.give("ada", &without_node2);
        Self { hosts, _silent: listeners }
    }
}

/// A client that reaches no other node.
fn by_node2(hosts: &Hosts, role: Role, deadline: Duration) -> Client {
    let ClusterFile { path, nodes, .. } = hosts.file("node2");
    let mut file = ClusterFile { path, ..hosts.file(OPERATOR) };
    file.nodes.iter_mut().for_each(|it| it.api = nodes[2].api.clone());
    Client::new(&file, Options { role, deadline, ..Options::default() }).unwrap()
}

/// The API port of a node that has announced an epoch, and is held up before it stores it.
#[derive(Clone, Default)]
struct HeldUp {
    /// What it has stored, if that is more than the founding file.
    text: Arc<Mutex<Option<String>>>,
    calls: Arc<AtomicUsize>,
}

impl HeldUp {
    fn serve_as(&self, hosts: &Hosts, node: &str) -> Address {
        let (chain, key) = hosts.file(node).secrets().unwrap().identity_pem(node).unwrap();
        let tls = ServerTlsConfig::new().identity(Identity::from_pem(chain, key.expose()));
        block_on(async {
            let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
            let address = incoming.local_addr().unwrap().to_string().parse().unwrap();
            let server = Server::builder().tls_config(tls).unwrap();
            tokio::spawn(server.serve_with_incoming(self.clone(), incoming));
            address
        })
    }

    /// Of so many calls, one has begun after this and has been dealt with.
    fn wait_until_heard(&self) {
        let before = self.calls.load(SeqCst);
        eventually("node2 asks for the file", || self.calls.load(SeqCst) > before + 3);
    }
}

impl UnaryService<GetClusterFileRequest> for HeldUp {
    type Response = GetClusterFileReply;
    type Future = std::future::Ready<Result<Response<Self::Response>, Status>>;

    fn call(&mut self, _: Request<GetClusterFileRequest>) -> Self::Future {
        let text = self.text.lock().unwrap().clone();
        self.calls.fetch_add(1, SeqCst);
        std::future::ready(Ok(Response::new(GetClusterFileReply {
            format: meridian_model::FORMAT,
            text,
            ..Default::default()
        })))
    }
}

impl Service<http::Request<Body>> for HeldUp {
    type Response = http::Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<Self::Response, Infallible>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, call: http::Request<Body>) -> Self::Future {
        let (mut grpc, this) = (Grpc::new(tonic_prost::ProstCodec::default()), self.clone());
        Box::pin(async move { Ok(grpc.unary(this, call).await) })
    }
}

#[test]
fn a_node_that_missed_a_revocation_gets_no_transfer_or_strong_read_past_a_peer_that_has_it() {
    let Apart { hosts, .. } = &Apart::beside(&HeldUp::default());
    let founding = hosts.file(OPERATOR);
    let brief = by_node2(hosts, Role::Payer, BRIEF);
    let [patient, operator] = [Role::Payer, Role::Operator].map(|it| by_node2(hosts, it, PATIENCE));
    hosts.run("ada", "token add shop --role payer").succeeds();
    block_on(operator.now()).expect("an epoch that revokes nothing stops nothing");
    hosts.run("ada", "token revoke payer").succeeds();

    let theft = || transfer(2, &[(1, -50), (2, 50)]);
    assert!(block_on(brief.balances(&[1], ReadAt::Strong)).is_err(), "a revoked token has read");
    assert!(block_on(brief.transfer(theft())).is_err(), "a revoked token has paid");
    assert_eq!(hosts.file("node2").epoch, 0);
    eventually("it says why", || {
        block_on(operator.status(2, false))
            .is_ok_and(|it| it.not_serving_because.contains("revoke"))
    });

    // What it has admitted by the time that the file comes does not go on either.
    std::thread::scope(|scope| {
        let paying = scope.spawn(|| block_on(patient.transfer(theft())));
        assert!(block_on(brief.now()).is_err());
        let courier = Courier::new(&founding, Role::Operator, PATIENCE).unwrap();
        assert_eq!(
            block_on(courier.offer(2, &hosts.file("ada").to_text().unwrap())).unwrap(),
            None
        );
        assert!(paying.join().unwrap().is_err(), "a transfer outlasted its token");
    });
    assert_eq!(
        block_on(operator.balances(&[1, 2], ReadAt::Strong)).unwrap().balances[..],
        [90, 110]
    );
}

#[test]
fn a_node_that_missed_a_revocation_ends_that_tokens_feed() {
    let Apart { hosts, .. } = &Apart::beside(&HeldUp::default());
    let mut feed = by_node2(hosts, Role::Auditor, BRIEF).feed(Query::after_time(Timestamp::ZERO));
    eventually("the feed begins", || block_on(feed.next()).is_ok());
    hosts.run("ada", "token revoke auditor").succeeds();
    eventually("the feed ends", || block_on(feed.next()).is_err());
    assert_eq!(hosts.file("node2").epoch, 0);
}

#[test]
fn a_peer_that_has_announced_a_revocation_is_no_witness_until_it_shows_that_epoch() {
    let peers = HeldUp::default();
    let Apart { hosts, .. } = &Apart::beside(&peers);
    let [before, revoking] = ["token add shop --role payer", "token revoke payer"].map(|line| {
        hosts.run("ada", line).succeeds();
        hosts.file("ada").to_text().unwrap()
    });
    let revoked = by_node2(hosts, Role::Payer, BRIEF);
    for stored in [None, Some(before)] {
        *peers.text.lock().unwrap() = stored;
        peers.wait_until_heard();
        let read = block_on(revoked.balances(&[1], ReadAt::Strong));
        assert!(read.is_err(), "a revoked token has read");
    }
    *peers.text.lock().unwrap() = Some(revoking);
    block_on(by_node2(hosts, Role::Operator, PATIENCE).balances(&[1], ReadAt::Strong)).unwrap();
}

/// Whether node2 gets a transfer through, given many times the pause that is promised.
fn pays_by_node2(hosts: &Hosts, id: u128) -> bool {
    let client = by_node2(hosts, Role::Operator, Duration::from_secs(10));
    block_on(client.transfer(transfer(id, &[(1, -1), (2, 1)]))).is_ok()
}

#[test]
fn a_node_that_reaches_only_peer_ports_learns_of_a_revocation() {
    let Apart { hosts, .. } = &Apart::new(with_one_payment(), None);
    eventually("node2 serves", || pays_by_node2(hosts, 2));
    hosts.run("ada", "token revoke payer").succeeds();
    assert!(pays_by_node2(hosts, 3), "a valid token cannot pay");
    assert!(block_on(by_node2(hosts, Role::Payer, BRIEF).now()).is_err());
}
