//! The gRPC port.
//!
//! Each connection lives on one of a few paced threads, which steal no work from each other: a
//! pool that does wakes a second thread for nearly every message. Those threads are for tokens that
//! may pay. Auditors share another, so that nothing they send is decoded while a transfer waits.
//!
//! Calls are taken straight from HTTP/2. The commonest go [a short way](unary), and the rest to tonic.

mod access;
mod admin;
mod answering;
mod bodies;
mod connection;
mod deadline;
mod exchange;
mod feed;
mod frames;
mod incoming;
mod ledger;
mod long;
mod meters;
mod methods;
mod open;
mod readers;
mod statement;
mod totals;
mod unary;
mod wallets;

use std::future::poll_fn;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use h2::RecvStream;
use h2::server::SendResponse;
use hyper::header::HeaderMap;
use hyper::service::Service;
use hyper::{Request, Response, Uri};
use hyper_util::service::TowerToHyperService;
use meridian_api::pb::admin_server::AdminServer;
use meridian_api::pb::ledger_server::{self, LedgerServer};
use meridian_api::{DESCRIPTORS, MESSAGE_BYTES_MAX, status_of};
use meridian_cluster::{NodeKeys, Role};
use meridian_model::limits::{CALL_BYTES, Limit, MESSAGE_TIME, SHORT_CALL_BYTES};
use meridian_model::{NodeId, Refusal};
use tokio::runtime::Handle;
use tonic::Status;
use tonic::service::Routes;
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;
use tracing::Instrument;

pub use access::Access;
use access::Permit;
use bodies::{Inbound, Outbound};
use deadline::Deadline;
use incoming::{Arrived, Inboxes, Incoming};
use meters::{Caller, Meters, Queues};
use methods::Rules;
use unary::{Desk, Method, Waiting};

use crate::Node;
use crate::pace::spawn_runtime;
use crate::port::{self, Charge, Place};

/// Decoding a request and encoding its answer is about a third of the work that a lane does for it.
pub const LANES_PER_API_THREAD: usize = 3;
/// A unary call is more work for its thread than for a lane. So a crowd of callers gets a thread for
/// each so many connections, up to one for each lane, or two in all. More would mostly wake and sleep.
const CONNECTIONS_PER_THREAD: usize = 128;
const HEALTH_PERIOD: Duration = Duration::from_millis(500);
const ENCODING: &str = "grpc-encoding";

struct Api {
    node: Arc<Node>,
    routes: TowerToHyperService<Routes>,
    meters: Arc<Meters>,
    /// Each connection has a clone of its thread's handle, so the count is the thread's load.
    payers_threads: Vec<(Arc<Handle>, Desk)>,
    auditors_thread: Arc<Handle>,
}

/// A node that has shown its certificate, and the keys by which that was checked.
type Certified = (NodeId, Arc<NodeKeys>);

/// What the calls of one connection share.
struct Calls {
    peer: Option<Certified>,
    place: Arc<Place>,
    queues: Arc<Queues>,
    inboxes: Arc<Inboxes>,
}

impl Calls {
    fn new(place: Arc<Place>, peer: Option<Certified>) -> Self {
        Self { peer, place, queues: Arc::default(), inboxes: Arc::default() }
    }
}

/// A call whose message has not been read.
struct Admitted {
    caller: Caller,
    deadline: Deadline,
    body: Incoming,
    respond: SendResponse<Bytes>,
}

pub fn start(node: &Arc<Node>, listener: std::net::TcpListener) -> anyhow::Result<()> {
    let acceptor = spawn_runtime("api-accept".into(), Default::default)?;
    let paced = |name| {
        let period = node.lanes.period.clone();
        spawn_runtime(name, move || period.get().client_pace())
    };
    let under_way = Arc::default();
    let payers = (0..node.lanes.count().max(2)).map(|number| {
        let thread = paced(format!("api-{number}"))?;
        let desk = Desk::open(&thread, node.lanes.clone(), Arc::clone(&under_way));
        anyhow::Ok((Arc::new(thread), desk))
    });
    let (payers_threads, auditors) =
        (payers.collect::<Result<_, _>>()?, paced("api-audit".into())?);
    let _context = acceptor.enter();
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let (reporter, health) = tonic_health::server::health_reporter();
    let long_reads =
        long::LongReads::new(node.lanes.clone(), &node.cluster.load(), auditors.clone());
    // Twice what one long read asks for, so that a second does not slow the first.
    let meters = Meters::new(node.lanes.clone(), node.clock.clone(), 2 * long_reads.pages_at_once);
    let ledger = LedgerServer::new(ledger::Ledger::new(node.clone(), long_reads));
    let routes = Routes::new(ledger.max_decoding_message_size(MESSAGE_BYTES_MAX))
        .add_service(AdminServer::new(admin::Admin(
            node.clone(),
            Arc::default(),
            Default::default(),
        )))
        .add_service(health)
        .add_service(reflection().build_v1()?)
        .add_service(reflection().build_v1alpha()?);
    let api = Arc::new(Api {
        node: node.clone(),
        routes: TowerToHyperService::new(routes.prepare()),
        meters: Arc::new(meters),
        payers_threads,
        auditors_thread: Arc::new(auditors),
    });
    tokio::spawn(report_health(node.clone(), reporter));
    let serve = move |socket, accepted| connection::serve(api.clone(), socket, accepted);
    tokio::spawn(node.ports.api.clone().listen(port::adopt(listener)?, serve));
    Ok(())
}

impl Api {
    /// Every call passes here before its message is read.
    fn call(
        self: &Arc<Self>,
        calls: &Calls,
        request: Request<RecvStream>,
        mut respond: SendResponse<Bytes>,
    ) {
        let (place, rules) = (&calls.place, Rules::at(request.uri().path()));
        let (permit, bytes) = match self.admit(calls, &request, &rules) {
            Ok(admitted) => admitted,
            Err(status) => return drop(respond.send_response(status.into_http(), true)),
        };
        let (head, mut body) = request.map(Arrived::new).into_parts();
        let millis_left = deadline::millis_left(&head.headers);
        let is_plain = head.headers.get(ENCODING).is_none_or(|it| it == "identity");
        let role = permit.role.budget();
        let method = Method::at(head.uri.path()).filter(|_| role != Role::Auditor && is_plain);
        let short = method.zip(self.desk_of(place));
        if let Some((method, desk)) = short
            && let Some(request) =
                body.whole(unary::BYTES_MAX).and_then(|it| method.decode_for(&permit, it))
        {
            body.finish();
            let waiting = Waiting { method, respond, charge: place.charge(SHORT_CALL_BYTES) };
            return desk.leave(request, millis_left, waiting);
        }

        let (queues, meters) = (calls.queues.clone(), self.meters.clone());
        let call = Admitted {
            caller: Caller { permit, role, place: place.clone(), queues, meters },
            deadline: Deadline { began: Instant::now(), millis_left },
            body: calls.inboxes.open(body, place.charge(0)),
            respond,
        };
        match short {
            Some((method, _)) => {
                let charge = place.charge(SHORT_CALL_BYTES);
                let home = place.home().expect("it has been admitted");
                home.spawn(self.clone().await_message(method, call, charge, bytes));
            }
            None => {
                let head = slim_request(&head.uri, &head.headers);
                self.go_long(head, &rules, call, place.charge(bytes));
            }
        }
    }

    /// Of calls that begin together, a client sends all the headers first. So one that may yet prove
    /// short waits for its message, and only if it is not does it take the `bytes` of the long way.
    async fn await_message(
        self: Arc<Self>,
        method: Method,
        mut call: Admitted,
        mut charge: Charge,
        bytes: usize,
    ) {
        let place = call.caller.place.clone();
        let permit = call.caller.permit.clone();
        let decode =
            |message: &[u8]| permit.check_live().ok().and(method.decode_for(&permit, message));
        let whole = poll_fn(|context| call.body.poll_whole(context, unary::BYTES_MAX, decode));
        let request = tokio::time::timeout(MESSAGE_TIME, whole).await.ok().flatten();
        if let Some((request, millis_left)) = request.zip(call.deadline.left())
            && let Some(desk) = self.desk_of(&place)
        {
            call.body.finish();
            return desk.leave(
                request,
                millis_left,
                Waiting { method, respond: call.respond, charge },
            );
        }
        if let Err(status) = check_room(&place, bytes - charge.bytes()) {
            return drop(call.respond.send_response(status.into_http(), true));
        }
        charge.set(bytes);
        let head = slim_request(&Uri::from_static(method.path()), &HeaderMap::new());
        self.go_long(head, &Rules::at(method.path()), call, charge);
    }

    fn go_long(&self, head: Request<()>, rules: &Rules, call: Admitted, charge: Charge) {
        let Admitted { caller, deadline, body, respond } = call;
        let (place, permit) = (caller.place.clone(), caller.permit.clone());
        let span = match rules.is_command() {
            true => tracing::error_span!("command", token = permit.name, from = %place.address),
            false => tracing::Span::none(),
        };
        if rules.is_command() {
            tracing::info!(parent: &span, method = head.uri().path(), "a command was given");
        }
        let (body, buffers) = Inbound::new(body, place.clone(), rules, deadline.began);
        let mut request = head.map(|()| body);
        request.extensions_mut().insert(caller);
        request.extensions_mut().insert(deadline);
        let response = self.routes.call(request);
        let is_sick = self.meters.lanes.are_best_avoided();
        let response = async move {
            let Ok(mut response) = response.instrument(span).await;
            tell_if_sick(&mut response, is_sick);
            response
        };
        let watched = rules.ends_with_token.then_some(permit);
        let cut_off = async move {
            let Some(permit) = watched else { return std::future::pending().await };
            Status::from(permit.ended().await)
        };
        let outbound = Outbound::new(place.clone(), rules.is_stream);
        // On its connection's thread, even if it comes before that has moved there.
        place.home().expect("it has been admitted").spawn(async move {
            // An error means that the caller has gone away.
            let _ = outbound.send(response, respond, cut_off).await;
            drop((charge, buffers));
        });
    }

    /// A node that our file lacks has been added since, and may bring the file that says so.
    fn permit_for_node(&self, (id, checked_by): &Certified) -> Option<Arc<Permit>> {
        let cluster = self.node.cluster.load();
        let name = cluster.nodes.get(usize::from(*id)).map(|it| it.name.clone());
        let name = format!("certificate of {}", name.unwrap_or_else(|| format!("node {id}")));
        (self.node.keys()?.trusts_all_of(checked_by) && !cluster.is_node_revoked(*id))
            .then(|| Permit::unlimited(name, Role::Operator))
    }

    /// Returns the caller's permit, and the memory that the call takes before it has any message.
    fn admit<B>(
        &self,
        Calls { place, peer, .. }: &Calls,
        request: &Request<B>,
        rules: &Rules,
    ) -> Result<(Arc<Permit>, usize), Status> {
        let token = meridian_api::token_of(request.headers()).map(str::as_bytes);
        let peer = peer.as_ref().filter(|_| rules.is_for_nodes);
        let permit = peer.and_then(|peer| self.permit_for_node(peer));
        let permit = permit.map_or_else(|| self.node.access.permit_for(token), Ok);
        let permit = permit.inspect_err(|_| place.deny())?;
        let role = permit.role.budget();
        place.identify(role);
        place.move_to(|| match role {
            Role::Auditor => self.auditors_thread.clone(),
            _ => self.thread_for_a_payer(),
        });
        permit.check_role(rules.role)?;
        let encoding = request.headers().get(ENCODING).map_or(0, |it| it.len());
        let bytes = CALL_BYTES + rules.bytes + request.uri().path().len() + encoding;
        check_room(place, bytes)?;
        Ok((permit, bytes))
    }

    fn thread_for_a_payer(&self) -> Arc<Handle> {
        let threads = self.payers_threads.iter().map(|(thread, _)| thread);
        let connections = |thread: &&Arc<Handle>| Arc::strong_count(thread) - 1;
        let all: usize = threads.clone().map(|thread| connections(&thread)).sum();
        let least = self.meters.lanes.count().div_ceil(LANES_PER_API_THREAD);
        let in_use = threads.take(least.max(1 + all / CONNECTIONS_PER_THREAD));
        in_use.min_by_key(connections).expect("there is a thread").clone()
    }

    fn desk_of(&self, place: &Place) -> Option<&Desk> {
        let home = place.home()?;
        self.payers_threads.iter().find(|it| std::ptr::eq(&*it.0, home)).map(|(_, desk)| desk)
    }
}

fn check_room(place: &Place, bytes: usize) -> Result<(), Status> {
    if !place.has_room_for(bytes) {
        place.refuse(Limit::ConnectionMemory, 1);
        return Err(status_of(Refusal::OverLimit(Limit::ConnectionMemory)));
    }
    Ok(())
}

/// Only what tonic needs of a call's head. The path is copied, or it would keep the whole buffer
/// that HTTP/2 read it into.
fn slim_request(uri: &Uri, headers: &HeaderMap) -> Request<()> {
    let mut request = Request::new(());
    *request.method_mut() = hyper::Method::POST;
    *request.uri_mut() =
        uri.path().parse().ok().filter(|_| uri.path().starts_with('/')).unwrap_or_default();
    if let Some(encoding) = headers.get(ENCODING) {
        request.headers_mut().insert(ENCODING, encoding.clone());
    }
    request
}

fn tell_if_sick<B>(response: &mut Response<B>, is_sick: bool) {
    if is_sick {
        response.headers_mut().insert(meridian_api::SICK_HEADER, 1.into());
    }
}

/// The `Ledger` service is healthy while the node is of use as a front, which takes a timestamp. The
/// node as a whole is so only if its groups take transfers too.
async fn report_health(node: Arc<Node>, reporter: HealthReporter) {
    let status = |is_well| if is_well { ServingStatus::Serving } else { ServingStatus::NotServing };
    let (mut reported, mut reported_whole) = (None, None);
    loop {
        let next = tokio::time::sleep(HEALTH_PERIOD);
        let serving = node.serving().await;
        let now = serving.is_ok();
        if reported.replace(now) != Some(now) {
            reporter.set_service_status(ledger_server::SERVICE_NAME, status(now)).await;
            match serving {
                Ok(()) => tracing::info!("ready for requests"),
                Err(why) => tracing::warn!(why, "not ready for requests"),
            }
        }
        let whole = now && node.stopped_groups(&node.recent_survey().await) == 0;
        if reported_whole.replace(whole) != Some(whole) {
            reporter.set_service_status("", status(whole)).await;
        }
        next.await;
    }
}
