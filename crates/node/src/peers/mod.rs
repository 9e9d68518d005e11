//! Carries frames between the lanes of different nodes.
//!
//! Sending never blocks a lane: it appends to a bounded queue, and one paced thread does all the
//! encrypting, writing and reading, so that the frames of all lanes for a peer share a packet.
//!
//! Frames may be lost. In a large cluster most go through relays, as [`meridian_engine::relay`] decides.

mod copy;
mod delay;
mod handshake;
mod link;
#[cfg(test)]
mod tests;
mod wire;

use std::collections::BTreeSet;
use std::io;
use std::ops::Deref;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use meridian_cluster::Address;
use meridian_engine::FRAME_BYTES_MAX;
use meridian_engine::relay::{DIRECT_FOR, LinkState, RELAY_CHECK, Relays, Way};
use meridian_model::{Endpoint, GroupId, NodeId};
use tokio::runtime::Handle;

use crate::pace::{SharedPeriod, spawn_runtime};
use crate::port::{self, Accepted, Place, Port, Socket};
pub use copy::Duplex;
use delay::DelayLine;
pub use handshake::Credentials;
use handshake::HANDSHAKE_TIMEOUT;
pub use link::GAP_MIN;
use link::Link;
use wire::{Frame, Purpose};

/// What the cluster file says of another node.
#[derive(Clone, Debug)]
pub struct Peer {
    pub id: NodeId,
    pub name: String,
    pub address: Address,
    /// Simulated distance, added to each frame that we send it.
    pub delay: Duration,
    pub relays: Relays,
}

/// The node, as the transport sees it.
pub trait Receiver: Send + Sync + 'static {
    /// Must not block. Returns false if the frame was dropped.
    fn frame(&self, from: Endpoint, lane: u16, frame: Bytes) -> bool;
    /// Serves a round of a copy of `group`. It is called on a thread of its own.
    fn export(&self, group: GroupId, stream: &mut dyn Duplex) -> io::Result<()>;
}

#[derive(Default)]
pub struct Counters {
    pub connections: AtomicU64,
    pub callers_refused: AtomicU64,
    pub writes: AtomicU64,
    pub bytes_sent: AtomicU64,
    pub bytes_received: AtomicU64,
    pub frames_dropped: AtomicU64,
    pub frames_relayed: AtomicU64,
}

#[derive(Default)]
struct Slot {
    link: OnceLock<Arc<Link>>,
    cut_to: AtomicBool,
    cut_from: AtomicBool,
    /// In milliseconds since the transport started.
    direct_until: AtomicU64,
}

pub struct Transport {
    credentials: Credentials,
    /// Indexed by [`NodeId`]. It only ever grows.
    peers: ArcSwap<Vec<Peer>>,
    /// One for every possible [`NodeId`], so that sending takes no lock to find its link.
    slots: Box<[Slot]>,
    receiver: Box<dyn Receiver>,
    wan: OnceLock<Arc<DelayLine<Frame>>>,
    injected_delay_micros: AtomicU64,
    period: SharedPeriod,
    copies: copy::Permits,
    runtime: Handle,
    started: tokio::time::Instant,
    pub counters: Counters,
}

impl Transport {
    pub fn start(
        runtime: Handle,
        (listener, port): (std::net::TcpListener, Arc<Port>),
        credentials: Credentials,
        peers: Vec<Peer>,
        period: SharedPeriod,
        receiver: impl Receiver,
    ) -> io::Result<Arc<Self>> {
        // Handshakes are dear, and anyone may ask for one, so they never hold up a frame.
        let acceptor = spawn_runtime("peer-accept".into(), Default::default)?;
        let _context = acceptor.enter();
        let listener = port::adopt(listener)?;
        let transport = Arc::new(Self {
            credentials,
            peers: ArcSwap::from_pointee(peers),
            slots: (0..=NodeId::MAX).map(|_| Slot::default()).collect(),
            receiver: Box::new(receiver),
            wan: OnceLock::new(),
            injected_delay_micros: AtomicU64::new(0),
            period,
            copies: copy::Permits::default(),
            runtime: runtime.clone(),
            started: tokio::time::Instant::now(),
            counters: Counters::default(),
        });
        let this = transport.clone();
        acceptor
            .spawn(port.listen(listener, move |socket, place| this.clone().meet(socket, place)));
        runtime.spawn(transport.clone().keep_relays_ready());
        Ok(transport)
    }

    pub fn set_peers(&self, peers: Vec<Peer>) {
        assert!(peers.len() >= self.peers().len(), "nodes are retired, never removed");
        self.peers.store(Arc::new(peers));
    }

    fn peers(&self) -> Arc<Vec<Peer>> {
        self.peers.load_full()
    }

    /// Injected faults: frames to some nodes and from some are dropped, and all that we send are late.
    pub fn set_faults(&self, to: &[NodeId], from: &[NodeId], delay: Duration) {
        for peer in self.peers().iter() {
            self.slot(peer.id).cut_to.store(to.contains(&peer.id), Relaxed);
            self.slot(peer.id).cut_from.store(from.contains(&peer.id), Relaxed);
        }
        self.injected_delay_micros.store(delay.as_micros() as u64, Relaxed);
    }

    /// The same, beside those that there are.
    pub fn add_faults(&self, to: &[NodeId], from: &[NodeId], delay: Duration) {
        to.iter().for_each(|&node| self.slot(node).cut_to.store(true, Relaxed));
        from.iter().for_each(|&node| self.slot(node).cut_from.store(true, Relaxed));
        if !delay.is_zero() {
            self.injected_delay_micros.store(delay.as_micros() as u64, Relaxed);
        }
    }

    pub fn connected_peers(&self) -> usize {
        let links = self.slots[..self.peers().len()].iter().filter_map(|slot| slot.link.get());
        links.filter(|link| link.connected.load(Relaxed)).count()
    }

    pub fn send(self: &Arc<Self>, from_lane: u16, to: Endpoint, payload: &[u8], direct: bool) {
        let from = Endpoint { node: self.credentials.me, lane: from_lane };
        let way = Way::new(direct);
        let frame = Frame { from, to, way, payload };
        let injected = Duration::from_micros(self.injected_delay_micros.load(Relaxed));
        let delay = self.peers.load().get(usize::from(to.node)).map(|peer| peer.delay + injected);
        let cut = self.slot(to.node).cut_to.load(Relaxed);
        let taken = match delay {
            None => false,
            Some(_) if cut => false,
            Some(_) if payload.len() > FRAME_BYTES_MAX => {
                tracing::error!(to = to.node, bytes = payload.len(), "a frame is too long to send");
                false
            }
            Some(Duration::ZERO) => self.dispatch(frame),
            Some(delay) => self
                .wan()
                .delay(Frame { from, to, way, payload: Bytes::copy_from_slice(payload) }, delay),
        };
        self.count_drop(taken);
    }

    /// Queues a frame, our own or one passing through, on the next link of its way.
    fn dispatch(self: &Arc<Self>, mut frame: Frame<impl Deref<Target = [u8]>>) -> bool {
        let to = frame.to.node;
        if frame.way == Way::Direct {
            self.keep_direct(to);
        }
        let relays = self.peers.load()[usize::from(to)].relays;
        let next = frame.way.step(to, relays, |node| self.link_state(node));
        self.link(next).queue(&frame)
    }

    fn link_state(&self, node: NodeId) -> LinkState {
        let slot = self.slot(node);
        slot.link.get().map_or(LinkState::default(), |link| LinkState {
            is_connected: link.connected.load(Relaxed),
            is_failing: link.is_failing(),
            is_direct: slot.direct_until.load(Relaxed) > self.millis(),
        })
    }

    fn keep_direct(&self, node: NodeId) {
        let until = self.millis() + DIRECT_FOR.to_duration().as_millis() as u64;
        self.slot(node).direct_until.store(until, Relaxed);
    }

    /// The least time between two writes to `node`. Replicas and witnesses never wait.
    fn gap(&self, node: NodeId) -> Duration {
        if self.link_state(node).is_direct {
            Duration::ZERO
        } else {
            self.period.get().link_gap().to_duration()
        }
    }

    fn millis(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// A relay's word is taken for who sent a frame: every node is trusted with the ledger anyway.
    fn arrived(self: &Arc<Self>, neighbour: NodeId, frame: Frame) {
        let (Frame { from, to, way, .. }, me) = (&frame, self.credentials.me);
        let is_known = usize::from(from.node.max(to.node)) < self.peers.load().len();
        let is_sound = match way {
            Way::Direct => (from.node, to.node) == (neighbour, me),
            Way::Any { .. } => is_known && from.node != me,
        };
        let is_cut = |node| self.slot(node).cut_from.load(Relaxed);
        let taken = if !is_sound || is_cut(neighbour) {
            false
        } else if to.node != me {
            self.counters.frames_relayed.fetch_add(1, Relaxed);
            self.dispatch(frame)
        } else {
            if *way == Way::Direct {
                self.keep_direct(neighbour);
            }
            !is_cut(from.node) && self.receiver.frame(*from, to.lane, frame.payload)
        };
        self.count_drop(taken);
    }

    pub fn count_drop(&self, taken: bool) {
        if !taken {
            let dropped = self.counters.frames_dropped.fetch_add(1, Relaxed) + 1;
            if dropped.is_power_of_two() {
                tracing::warn!(dropped, "dropped a frame: its link is cut, or a queue is full");
            }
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

    fn wan(self: &Arc<Self>) -> &DelayLine<Frame> {
        self.wan.get_or_init(|| {
            let this = self.clone();
            DelayLine::start(move |frame| this.count_drop(this.dispatch(frame)))
        })
    }

    /// Otherwise the first load would find every node calling its neighbours at once, and each slow
    /// call would send frames round by yet more new links.
    async fn keep_relays_ready(self: Arc<Self>) {
        loop {
            let peers = self.peers();
            let relays: BTreeSet<_> = peers.iter().flat_map(|peer| peer.relays).flatten().collect();
            relays.into_iter().for_each(|relay| self.link(relay).show_life());
            tokio::time::sleep(RELAY_CHECK.to_duration()).await;
        }
    }

    async fn meet(self: Arc<Self>, socket: Socket, accepted: Accepted) {
        let answered = tokio::select! {
            answered = self.answer(socket, &accepted.place) => answered,
            _counted_and_logged = accepted.place.closed() => return,
        };
        if let Err(error) = answered {
            // A stranger must not be able to fill the log.
            let refused = self.counters.callers_refused.fetch_add(1, Relaxed) + 1;
            if refused <= 16 || refused.is_power_of_two() {
                let address = accepted.place.address;
                tracing::warn!(%address, %error, refused, "refused a caller on the peer port");
            }
        }
    }

    async fn answer(self: &Arc<Self>, socket: Socket, place: &Place) -> io::Result<()> {
        let greeting = self.credentials.receive(socket, self.peers().len());
        let (hello, connection) = tokio::time::timeout(HANDSHAKE_TIMEOUT, greeting).await??;
        place.trust();
        place.move_to(|| Arc::new(self.runtime.clone()));
        let _context = self.runtime.enter();
        match hello.purpose {
            Purpose::Frames => self.link(hello.from).offer(self.credentials.me, connection),
            Purpose::Copy(group) => self.serve_copy(hello.from, group, connection),
        }
        Ok(())
    }
}
