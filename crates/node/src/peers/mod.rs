//! Carries frames between the lanes of different nodes.
//!
//! Frames to one peer may be lost but keep their order. Sending never blocks a lane: frames join a
//! bounded queue that all lanes share. A lane with time to spare writes that queue out itself,
//! which saves a wake-up. If it has none, or the link is being written to too often, the frames
//! wait for the next lane or for the transport's own thread, and share a packet with others.

mod copy;
mod delay;
mod handshake;
mod link;
mod outflow;
mod reactor;
#[cfg(test)]
mod tests;
mod wire;

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use meridian_cluster::Address;
use meridian_model::{Endpoint, GroupId, NodeId};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use delay::DelayLine;
pub use handshake::Credentials;
use handshake::HANDSHAKE_TIMEOUT;
use link::Link;
use reactor::Reactor;
use wire::{FRAME_BYTES_MAX, Frame, Purpose};

/// Enough for every node of a large cluster to call at once.
const HANDSHAKES_MAX: usize = 1_024;

/// What the cluster file says of another node.
#[derive(Clone, Debug)]
pub struct Peer {
    pub id: NodeId,
    pub name: String,
    pub address: Address,
    /// Simulated distance, added to each frame that we send it.
    pub delay: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Paces {
    /// The least time between two writes by lanes to a busy link.
    pub link: Duration,
    /// The least time between two rounds of the transport's own thread, when it is busy.
    pub thread: Duration,
}

/// The node, as the transport sees it.
pub trait Receiver: Send + Sync + 'static {
    /// Must not block. Returns false if the frame was dropped.
    fn frame(&self, from: Endpoint, lane: u16, frame: Bytes) -> bool;
    /// Writes out the newest checkpoint of `group`. It is called on a thread of its own.
    fn export(&self, group: GroupId, out: &mut dyn io::Write) -> io::Result<()>;
}

#[derive(Default)]
pub struct Counters {
    pub connections: AtomicU64,
    pub callers_refused: AtomicU64,
    pub writes: AtomicU64,
    pub bytes_sent: AtomicU64,
    pub bytes_received: AtomicU64,
    pub frames_dropped: AtomicU64,
}

#[derive(Default)]
struct Slot {
    link: OnceLock<Arc<Link>>,
    cut_to: AtomicBool,
    cut_from: AtomicBool,
}

pub struct Transport {
    credentials: Credentials,
    /// Indexed by [`NodeId`]. It only ever grows.
    peers: ArcSwap<Vec<Peer>>,
    /// One for every possible [`NodeId`], so that sending takes no lock to find its link.
    slots: Box<[Slot]>,
    receiver: Box<dyn Receiver>,
    wan: OnceLock<Arc<DelayLine<(NodeId, Frame)>>>,
    copies: copy::Permits,
    reactor: Reactor,
    paces: Paces,
    /// The links that our own thread is to flush after its next round.
    unflushed: Mutex<Vec<NodeId>>,
    started: tokio::time::Instant,
    pub counters: Counters,
}

impl Transport {
    pub fn start(
        paces: Paces,
        listener: std::net::TcpListener,
        credentials: Credentials,
        peers: Vec<Peer>,
        receiver: impl Receiver,
    ) -> io::Result<Arc<Self>> {
        let reactor = Reactor::new()?;
        let runtime = reactor.handle.clone();
        let _context = runtime.enter();
        let listener = crate::socket::adopt(listener)?;
        let transport = Arc::new(Self {
            credentials,
            peers: ArcSwap::from_pointee(peers),
            slots: (0..=NodeId::MAX).map(|_| Slot::default()).collect(),
            receiver: Box::new(receiver),
            wan: OnceLock::new(),
            copies: copy::Permits::default(),
            reactor,
            paces,
            unflushed: Mutex::default(),
            started: tokio::time::Instant::now(),
            counters: Counters::default(),
        });
        runtime.spawn(transport.clone().listen(listener));
        let this = transport.clone();
        let run = move || this.reactor.run(paces.thread, || this.flush_the_rest());
        std::thread::Builder::new().name("peers".into()).spawn(run)?;
        Ok(transport)
    }

    pub fn set_peers(&self, peers: Vec<Peer>) {
        assert!(peers.len() >= self.peers().len(), "nodes are retired, never removed");
        self.peers.store(Arc::new(peers));
    }

    fn peers(&self) -> Arc<Vec<Peer>> {
        self.peers.load_full()
    }

    /// An injected fault: frames to some nodes and from some are dropped, until the next call.
    pub fn cut(&self, to: &[NodeId], from: &[NodeId]) {
        for peer in self.peers().iter() {
            self.slot(peer.id).cut_to.store(to.contains(&peer.id), Relaxed);
            self.slot(peer.id).cut_from.store(from.contains(&peer.id), Relaxed);
        }
    }

    pub fn connected_peers(&self) -> usize {
        let links = self.slots[..self.peers().len()].iter().filter_map(|slot| slot.link.get());
        links.filter(|link| link.connected.load(Relaxed)).count()
    }

    /// Queues a frame, which leaves once its node has been flushed.
    pub fn queue(self: &Arc<Self>, from_lane: u16, to: Endpoint, payload: Bytes) {
        let frame = Frame { from_lane, to_lane: to.lane, payload };
        let delay = self.peers.load().get(usize::from(to.node)).map(|peer| peer.delay);
        let cut = self.slot(to.node).cut_to.load(Relaxed);
        let taken = match delay {
            None => false,
            Some(_) if cut || frame.payload.len() > FRAME_BYTES_MAX => false,
            Some(Duration::ZERO) => self.link(to.node).queue(&frame),
            Some(delay) => self.wan().hold((to.node, frame), delay),
        };
        self.count_drop(taken);
    }

    /// Writes what is queued for `node` on the caller's thread, if that is allowed.
    pub fn flush(self: &Arc<Self>, node: NodeId) {
        if self.slot(node).link.get().is_some_and(|link| !link.try_flush(self)) {
            self.flush_later(node);
        }
    }

    /// Leaves the writing to the transport's own thread.
    pub fn flush_later(&self, node: NodeId) {
        let mut unflushed = self.unflushed.lock();
        if !unflushed.contains(&node) {
            unflushed.push(node);
        }
        drop(unflushed);
        self.reactor.stir();
    }

    fn flush_the_rest(&self) {
        let nodes = std::mem::take(&mut *self.unflushed.lock());
        let links = nodes.into_iter().filter_map(|node| self.slot(node).link.get());
        links.for_each(|link| link.flush(self));
    }

    /// Delivers the frames that have reached our sockets, on the caller's thread.
    pub fn receive(&self) {
        self.reactor.poll();
    }

    fn arrived(&self, node: NodeId, frame: Frame) {
        let from = Endpoint { node, lane: frame.from_lane };
        let cut = self.slot(node).cut_from.load(Relaxed);
        self.count_drop(!cut && self.receiver.frame(from, frame.to_lane, frame.payload));
    }

    fn count_drop(&self, taken: bool) {
        if !taken {
            self.counters.frames_dropped.fetch_add(1, Relaxed);
        }
    }

    fn slot(&self, node: NodeId) -> &Slot {
        &self.slots[usize::from(node)]
    }

    fn is_cut(&self, node: NodeId) -> bool {
        self.slot(node).cut_to.load(Relaxed) || self.slot(node).cut_from.load(Relaxed)
    }

    fn link(self: &Arc<Self>, node: NodeId) -> &Link {
        self.slot(node).link.get_or_init(|| Link::start(self, node))
    }

    fn wan(self: &Arc<Self>) -> &DelayLine<(NodeId, Frame)> {
        self.wan.get_or_init(|| {
            let this = self.clone();
            DelayLine::start(move |(node, frame)| {
                this.count_drop(this.link(node).queue(&frame));
                this.flush(node);
            })
        })
    }

    async fn listen(self: Arc<Self>, listener: TcpListener) {
        let handshakes = Arc::new(Semaphore::new(HANDSHAKES_MAX));
        loop {
            let permit = handshakes.clone().acquire_owned().await;
            let (socket, address) = crate::socket::accept(&listener).await;
            let this = self.clone();
            tokio::spawn(async move {
                if let Err(error) = this.answer(socket).await {
                    // A stranger must not be able to fill the log.
                    let refused = this.counters.callers_refused.fetch_add(1, Relaxed) + 1;
                    if refused <= 16 || refused.is_power_of_two() {
                        tracing::warn!(%address, %error, refused, "refused a caller on the peer port");
                    }
                }
                drop(permit);
            });
        }
    }

    async fn answer(self: &Arc<Self>, socket: TcpStream) -> io::Result<()> {
        let greeting = self.credentials.receive(socket, self.peers().len());
        let (hello, connection) = tokio::time::timeout(HANDSHAKE_TIMEOUT, greeting).await??;
        match hello.purpose {
            Purpose::Frames => self.link(hello.from).offer(self.credentials.me, connection),
            Purpose::Copy(group) => self.serve_copy(hello.from, group, connection),
        }
        Ok(())
    }
}
