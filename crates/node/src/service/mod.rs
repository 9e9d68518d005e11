//! The API port, for gRPC and for [JSON](json).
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
mod calls;
mod company;
mod connection;
mod deadline;
mod dealer;
mod door;
mod exchange;
mod feed;
mod find;
mod foreign;
mod gate;
mod head;
mod history;
mod inherited;
mod json;
mod ledger;
mod long;
mod meters;
mod methods;
mod names;
mod open;
mod page_size;
mod pile;
mod progress;
mod readers;
pub mod rig;
mod scope;
mod session;
mod slices;
mod snapshot;
mod statement;
mod totals;
mod unary;
mod visibility;
mod wallets;

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use hyper::Response;
use hyper_util::service::TowerToHyperService;
use meridian_api::pb::admin_server::AdminServer;
use meridian_api::pb::ledger_server::{self, LedgerServer};
use meridian_api::{DESCRIPTORS, MESSAGE_BYTES_MAX};
use tokio::runtime::Handle;
use tonic::service::Routes;
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;

pub use access::Access;
use company::Company;
use gate::check_room;
pub use json::console::ConsoleReads;
use meters::Meters;
use unary::Desk;
pub use visibility::Fact;

use crate::Node;
use crate::pace::{spawn_for_callers, spawn_runtime};
use crate::port::{self, Place};

/// Decoding a request and encoding its answer is about a third of the work that a lane does for it.
pub const LANES_PER_API_THREAD: usize = 3;
/// A unary call is more work for its thread than for a lane. So a crowd of callers gets a thread for
/// each so many connections, up to one for each lane, or two in all. More would mostly wake and sleep.
const CONNECTIONS_PER_THREAD: usize = 128;
const HEALTH_PERIOD: Duration = Duration::from_millis(500);

thread_local! {
    static SERVES_CALLERS: Cell<bool> = const { Cell::new(false) };
}

/// Whether callers choose the sizes of what this thread allocates. It is safe to ask from within an allocator.
pub fn thread_serves_callers() -> bool {
    SERVES_CALLERS.get()
}

struct Api {
    node: Arc<Node>,
    routes: TowerToHyperService<Routes>,
    meters: Arc<Meters>,
    /// Each connection has a clone of its thread's handle, so the count is the thread's load.
    payers_threads: Vec<(Arc<Handle>, Desk)>,
    auditors_thread: Arc<Handle>,
}

pub fn start(node: &Arc<Node>, listener: std::net::TcpListener) -> anyhow::Result<ConsoleReads> {
    let acceptor = spawn_runtime("api-accept".into(), Default::default)?;
    let mark = |thread: &Handle| drop(thread.spawn(async { SERVES_CALLERS.set(true) }));
    let under_way = Arc::default();
    let threads = node.lanes.count().max(2);
    let payers = (0..threads).map(|number| {
        let thread =
            spawn_for_callers(format!("api-{number}"), &node.lanes.period).inspect(mark)?;
        let (thread, company) = (Arc::new(thread), Company::new(node.lanes.count(), threads));
        let desk = Desk::open(&thread, company, node.lanes.clone(), Arc::clone(&under_way));
        anyhow::Ok((thread, desk))
    });
    let (payers_threads, period) = (payers.collect::<Result<_, _>>()?, node.lanes.period.clone());
    let auditors =
        spawn_runtime("api-audit".into(), move || period.get().client_pace()).inspect(mark)?;
    let _context = acceptor.enter();
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let (reporter, health) = tonic_health::server::health_reporter();
    let long_reads = long::LongReads::new(
        node.lanes.clone(),
        &node.cluster.load(),
        node.store.has_archive(),
        auditors.clone(),
    );
    // Twice what one long read asks for, so that a second does not slow the first.
    let meters = Meters::new(
        node.lanes.clone(),
        node.clock.clone(),
        2 * long_reads.pages_at_once,
        &node.store,
    );
    let ledger = LedgerServer::new(ledger::Ledger::new(node.clone(), long_reads));
    let routes = Routes::new(ledger.max_decoding_message_size(MESSAGE_BYTES_MAX))
        .add_service(AdminServer::new(admin::Admin(
            node.clone(),
            Default::default(),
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
    tokio::spawn(foreign::look_into_foreign_tokens(node.clone()));
    tokio::spawn(report_health(node.clone(), reporter));
    let reads = ConsoleReads(api.clone());
    let serve = move |socket, accepted| connection::serve(api.clone(), socket, accepted);
    tokio::spawn(node.ports.api.clone().listen(port::adopt(listener)?, serve));
    Ok(reads)
}

impl Api {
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
