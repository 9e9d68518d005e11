//! The gRPC port.
//!
//! Each connection lives on one of a few paced threads, which steal no work from each other: a
//! pool that does wakes a second thread for nearly every message.

mod access;
mod admin;
mod exchange;
mod ledger;
mod long;
mod merge;
mod open;
mod totals;

use std::sync::Arc;
use std::time::Duration;

use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use meridian_api::pb::admin_server::AdminServer;
use meridian_api::pb::ledger_server::{self, LedgerServer};
use meridian_api::{DESCRIPTORS, MESSAGE_BYTES_MAX};
use rustls::ServerConfig;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tonic::service::Routes;
use tonic::service::interceptor::InterceptedService;
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;

pub use access::Access;

use crate::{Node, socket};

const CONNECTIONS_MAX: usize = 8_192;
const CALLS_PER_CONNECTION_MAX: u32 = 4_096;
/// Enough for a stream at full rate across an ocean. It is also the most that one connection can
/// make us hold unread.
const WINDOW_BYTES: u32 = 16 << 20;
const FRAME_BYTES_MAX: u32 = 1 << 20;
const KEEP_ALIVE: Duration = Duration::from_secs(30);
const HEALTH_PERIOD: Duration = Duration::from_millis(500);

pub fn start(
    node: &Arc<Node>,
    listener: std::net::TcpListener,
    tls: Option<Arc<ServerConfig>>,
    acceptor: &Handle,
    threads: Vec<Handle>,
) -> anyhow::Result<()> {
    let _context = acceptor.enter();
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let (reporter, health) = tonic_health::server::health_reporter();
    let ledger = LedgerServer::new(ledger::Ledger::new(node.clone()));
    let routes = Routes::new(ledger.max_decoding_message_size(MESSAGE_BYTES_MAX))
        .add_service(AdminServer::new(admin::Admin(node.clone())))
        .add_service(health)
        .add_service(reflection().build_v1()?)
        .add_service(reflection().build_v1alpha()?);
    let service = InterceptedService::new(routes.prepare(), node.access.clone());
    tokio::spawn(report_health(node.clone(), reporter));
    tokio::spawn(listen(socket::adopt(listener)?, tls, service, threads));
    Ok(())
}

type Service = InterceptedService<Routes, Access>;

async fn listen(
    listener: TcpListener,
    tls: Option<Arc<ServerConfig>>,
    service: Service,
    threads: Vec<Handle>,
) {
    let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    // Each connection holds a clone of its thread's marker, so the count is the thread's load.
    let threads: Vec<_> = threads.into_iter().map(Arc::new).collect();
    loop {
        let place = places.clone().acquire_owned().await;
        let (socket, address) = socket::accept(&listener).await;
        let thread = threads.iter().min_by_key(|thread| Arc::strong_count(thread));
        let thread = thread.expect("there is a thread");
        let (socket, tls, service) = (socket.into_std(), tls.clone(), service.clone());
        let held = (place, thread.clone());
        thread.spawn(async move {
            if let Err(error) = async { serve(socket?, tls, service).await }.await {
                tracing::debug!(%address, %error, "a client's connection failed");
            }
            drop(held);
        });
    }
}

async fn serve(
    socket: std::net::TcpStream,
    tls: Option<Arc<ServerConfig>>,
    service: Service,
) -> anyhow::Result<()> {
    let connection = socket::secure(tokio::net::TcpStream::from_std(socket)?, tls).await?;
    let mut http = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
    http.timer(TokioTimer::new())
        .auto_date_header(false)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES_MAX)
        .max_concurrent_streams(CALLS_PER_CONNECTION_MAX)
        .keep_alive_interval(KEEP_ALIVE)
        .keep_alive_timeout(KEEP_ALIVE);
    Ok(http.serve_connection(TokioIo::new(connection), TowerToHyperService::new(service)).await?)
}

async fn report_health(node: Arc<Node>, reporter: HealthReporter) {
    let mut reported = None;
    loop {
        let now = node.readiness().is_ok();
        if reported.replace(now) != Some(now) {
            let status = if now { ServingStatus::Serving } else { ServingStatus::NotServing };
            for service in ["", ledger_server::SERVICE_NAME] {
                reporter.set_service_status(service, status).await;
            }
            match node.readiness() {
                Ok(()) => tracing::info!("ready for requests"),
                Err(why) => tracing::warn!(why, "not ready for requests"),
            }
        }
        tokio::time::sleep(HEALTH_PERIOD).await;
    }
}
