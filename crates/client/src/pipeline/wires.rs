//! The `Exchange` streams: a task for each connection, all on the pipeline's thread.

use std::sync::Arc;
use std::time::Duration;

use meridian_api::pb;
use meridian_model::{Failure, NodeId};
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinHandle;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Code;

use super::dispatch::{Event, Wires};
use crate::Cause;
use crate::dial::{Connection, Dialer, Ledger};

/// Batches waiting for one socket. Items beyond them stay with the dispatcher, surely unsent.
const BATCHES_MAX: usize = 8;
const EVENTS_PER_NODE: usize = 256;
const ROUTES_TIMEOUT: Duration = Duration::from_secs(1);

/// What the connections may read ahead of the dispatcher.
///
/// A thread that is short of time goes round its connections, and may write to each. So each must
/// have room for all that has come since its last go. If they shared a fixed number, a round of many
/// nodes would ask more than it could hear, and the answers would fall behind for good.
pub fn events_max(nodes: usize) -> usize {
    EVENTS_PER_NODE * nodes
}

/// An event, its node, and which of that node's connections it is from.
type Report = (NodeId, u64, Event);

pub struct Streams {
    dialer: Arc<Dialer>,
    streams: Vec<Option<Stream>>,
    opened: u64,
    reports: (mpsc::Sender<Report>, mpsc::Receiver<Report>),
}

struct Stream {
    serial: u64,
    batches: mpsc::Sender<pb::Batch>,
    routes_wanted: Arc<Notify>,
    task: JoinHandle<()>,
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Streams {
    pub fn new(dialer: Arc<Dialer>, nodes: usize) -> Self {
        let streams = (0..nodes).map(|_| None).collect();
        Self { dialer, streams, opened: 0, reports: mpsc::channel(events_max(nodes)) }
    }

    /// Waits for an event, and takes all that there are. It is safe to cancel.
    pub async fn receive(&mut self, events: &mut Vec<(NodeId, Event)>) {
        let mut next = self.reports.1.recv().await;
        while let Some((node, serial, event)) = next {
            if self.stream(node).is_some_and(|stream| stream.serial == serial) {
                events.push((node, event));
            }
            next = self.reports.1.try_recv().ok();
        }
    }

    fn stream(&self, node: NodeId) -> Option<&Stream> {
        self.streams.get(usize::from(node))?.as_ref()
    }
}

impl Wires for Streams {
    fn open(&mut self, node: NodeId) {
        self.opened += 1;
        self.streams.resize_with(self.streams.len().max(usize::from(node) + 1), || None);
        let (batches, outgoing) = mpsc::channel(BATCHES_MAX);
        let routes_wanted = Arc::new(Notify::new());
        let carrier = Carrier {
            node,
            serial: self.opened,
            dialer: self.dialer.clone(),
            reports: self.reports.0.clone(),
            routes_wanted: routes_wanted.clone(),
        };
        let task = tokio::spawn(async move {
            let Err(end) = carrier.run(outgoing).await;
            carrier.report(end).await;
        });
        self.streams[usize::from(node)] =
            Some(Stream { serial: self.opened, batches, routes_wanted, task });
    }

    fn close(&mut self, node: NodeId) {
        self.streams[usize::from(node)] = None;
    }

    fn has_room(&self, node: NodeId) -> bool {
        self.stream(node)
            .is_some_and(|stream| !stream.batches.is_closed() && stream.batches.capacity() > 0)
    }

    fn send(&mut self, node: NodeId, batch: pb::Batch) {
        if let Some(stream) = self.stream(node) {
            // There is room, so it fails only on a stream whose `Broke` is on its way.
            let _ = stream.batches.try_send(batch);
        }
    }

    fn ask_routes(&mut self, node: NodeId) {
        if let Some(stream) = self.stream(node) {
            stream.routes_wanted.notify_one();
        }
    }
}

/// The task behind one connection.
struct Carrier {
    node: NodeId,
    serial: u64,
    dialer: Arc<Dialer>,
    reports: mpsc::Sender<Report>,
    routes_wanted: Arc<Notify>,
}

enum Never {}

/// Such a node may be behind a balancer, which would give a new connection to another.
fn blames_its_node(failed: &pb::FailedItems) -> bool {
    failed.failure.as_ref().is_some_and(|it| Cause::Node(Failure::from(it)).blames_node())
}

impl Carrier {
    async fn report(&self, event: Event) {
        // The receiver goes only when the pipeline has ended.
        let _ = self.reports.send((self.node, self.serial, event)).await;
    }

    async fn run(&self, outgoing: mpsc::Receiver<pb::Batch>) -> Result<Never, Event> {
        let label = &self.dialer.label(self.node);
        let bearer = self.dialer.keyring.bearer();
        let failed = |status| match Cause::of(label, &status) {
            // The next stream will show the token that has replaced it.
            Cause::Denied(why) if self.dialer.keyring.bearer() != bearer => {
                Event::Broke(Cause::Connection(why))
            }
            Cause::Denied(why) if status.code() == Code::PermissionDenied => {
                Event::TransfersDenied(why)
            }
            cause => Event::Broke(cause),
        };
        let connection = self.dialer.connect_or_use_seed(self.node).await;
        let Connection { mut ledger, is_direct, .. } = connection.map_err(Event::Broke)?;
        let stream = ledger.exchange(ReceiverStream::new(outgoing)).await;
        let mut answers = stream.map_err(failed)?.into_inner();
        self.report(Event::Opened).await;
        let relay = async {
            while let Some(answers) = answers.message().await.map_err(failed)? {
                let is_blamed = !is_direct && answers.failed.iter().any(blames_its_node);
                self.report(Event::Answers(Box::new(answers))).await;
                if is_blamed {
                    let why = format!("{label}: the node behind the given address does not serve");
                    return Err(Event::Broke(Cause::Connection(why.into())));
                }
            }
            let why = format!("{label}: the node closed the stream");
            Err(Event::Broke(Cause::Connection(why.into())))
        };
        tokio::select! {
            ended = relay => ended,
            never = self.fetch_routes(ledger) => match never {},
        }
    }

    /// Routes are hints, so a failure to get them is no failure.
    async fn fetch_routes(&self, mut ledger: Ledger) -> Never {
        loop {
            self.routes_wanted.notified().await;
            let call = self.dialer.routes(&mut ledger);
            if let Ok(Ok(hints)) = tokio::time::timeout(ROUTES_TIMEOUT, call).await {
                self.report(Event::Routes(hints)).await;
            }
        }
    }
}
