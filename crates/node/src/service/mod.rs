//! The gRPC port.
//!
//! Each connection lives on one of a few paced threads, which steal no work from each other: a
//! pool that does wakes a second thread for nearly every message. Those threads are for tokens that
//! may pay. Auditors share another, so that nothing they send is decoded while a transfer waits.

mod access;
mod admin;
mod bodies;
mod connection;
mod deadline;
mod exchange;
mod ledger;
mod long;
mod merge;
mod meters;
mod open;
mod readers;
mod totals;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, ready};
use hyper::body::Incoming;
use hyper::service::Service;
use hyper::{Request, Response};
use hyper_util::service::TowerToHyperService;
use meridian_api::pb::admin_server::AdminServer;
use meridian_api::pb::ledger_server::{self, LedgerServer};
use meridian_api::{DESCRIPTORS, MESSAGE_BYTES_MAX, status_of};
use meridian_cluster::Role;
use meridian_model::Refusal;
use meridian_model::limits::{CALL_BYTES, Limit};
use rustls::ServerConfig;
use tokio::runtime::Handle;
use tonic::Status;
use tonic::service::Routes;
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;

pub use access::Access;
use bodies::{Inbound, Outbound};
use meters::{Caller, Meters, Queues};

use crate::Node;
use crate::pace::spawn_runtime;
use crate::port::{self, Place};

/// Decoding a request and encoding its answer is about a third of the work that a lane does for it.
pub const LANES_PER_API_THREAD: usize = 3;
const HEALTH_PERIOD: Duration = Duration::from_millis(500);
/// The calls in which the client sends any number of messages.
const STREAMS: [&str; 2] = ["/Exchange", "/ServerReflectionInfo"];
/// What a header takes beyond its text.
const HEADER_BYTES: usize = 128;

struct Api {
    tls: Option<Arc<ServerConfig>>,
    access: Access,
    routes: TowerToHyperService<Routes>,
    meters: Arc<Meters>,
    /// Each connection has a clone of its thread's handle, so the count is the thread's load.
    payers_threads: Vec<Arc<Handle>>,
    auditors_thread: Arc<Handle>,
}

pub fn start(
    node: &Arc<Node>,
    listener: std::net::TcpListener,
    tls: Option<Arc<ServerConfig>>,
) -> anyhow::Result<()> {
    let acceptor = spawn_runtime("api-accept".into(), Default::default)?;
    let paced = |name| {
        let period = node.lanes.period.clone();
        spawn_runtime(name, move || period.get().client_pace())
    };
    let payers = (0..node.lanes.count().div_ceil(LANES_PER_API_THREAD))
        .map(|number| paced(format!("api-{number}")).map(Arc::new));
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
        .add_service(AdminServer::new(admin::Admin(node.clone())))
        .add_service(health)
        .add_service(reflection().build_v1()?)
        .add_service(reflection().build_v1alpha()?);
    let api = Arc::new(Api {
        tls,
        access: node.access.clone(),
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
        &self,
        place: &Arc<Place>,
        queues: &Arc<Queues>,
        request: Request<Incoming>,
    ) -> impl Future<Output = Result<Response<Outbound>, Infallible>> + Send + use<> {
        let (role, bytes) = match self.admit(place, &request) {
            Ok(admitted) => admitted,
            Err(status) => {
                return Either::Left(ready(Ok(status.into_http().map(Outbound::unmetered))));
            }
        };
        let (place, charge) = (place.clone(), place.charge(bytes));
        let is_stream = STREAMS.iter().any(|method| request.uri().path().ends_with(method));
        let (mut head, body) = request.into_parts();
        let (queues, meters) = (queues.clone(), self.meters.clone());
        head.extensions.insert(Caller { role, place: place.clone(), queues, meters });
        let (body, buffers) = Inbound::new(body, place.clone(), is_stream);
        let response = self.routes.call(Request::from_parts(head, body));
        let is_sick = self.meters.lanes.are_best_avoided();
        Either::Right(async move {
            let mut response = response.await?;
            if is_sick {
                response.headers_mut().insert(meridian_api::SICK_HEADER, 1.into());
            }
            Ok(response.map(|body| Outbound::new(body, place, is_stream, (charge, buffers))))
        })
    }

    /// Returns the caller's role, and the memory that the call takes before it has any message.
    fn admit(&self, place: &Place, request: &Request<Incoming>) -> Result<(Role, usize), Status> {
        let token = meridian_api::token_of(request.headers()).map(str::as_bytes);
        let role = self.access.role_of(token).map_err(Status::unauthenticated);
        let role = role.inspect_err(|_| place.deny())?;
        place.identify(role);
        place.move_to(|| match role {
            Role::Auditor => self.auditors_thread.clone(),
            _ => {
                let idlest = self.payers_threads.iter().min_by_key(|it| Arc::strong_count(it));
                idlest.expect("there is a thread").clone()
            }
        });
        place.account(|usage| usage.call_began());
        let headers = request.headers().iter();
        let headers = headers.map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
        let bytes = CALL_BYTES + request.uri().path().len() + headers.sum::<usize>();
        if !place.has_room_for(bytes) {
            place.refuse(Limit::ConnectionMemory, 1);
            return Err(status_of(Refusal::OverLimit(Limit::ConnectionMemory)));
        }
        Ok((role, bytes))
    }
}

/// The `Ledger` service is healthy while the node is of use as a front. The node as a whole is so only
/// if its groups take transfers too.
async fn report_health(node: Arc<Node>, reporter: HealthReporter) {
    let status = |is_well| if is_well { ServingStatus::Serving } else { ServingStatus::NotServing };
    let (mut reported, mut reported_whole) = (None, None);
    loop {
        let now = node.readiness().is_ok();
        if reported.replace(now) != Some(now) {
            reporter.set_service_status(ledger_server::SERVICE_NAME, status(now)).await;
            match node.readiness() {
                Ok(()) => tracing::info!("ready for requests"),
                Err(why) => tracing::warn!(why, "not ready for requests"),
            }
        }
        let whole = now && node.stopped_groups(&node.recent_survey().await) == 0;
        if reported_whole.replace(whole) != Some(whole) {
            reporter.set_service_status("", status(whole)).await;
        }
        tokio::time::sleep(HEALTH_PERIOD).await;
    }
}
