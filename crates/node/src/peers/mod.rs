//! Carries frames between the lanes of different nodes.
//!
//! Sending never blocks a lane: it appends to a bounded queue, and one paced thread does all the
//! encrypting, writing and reading, so that the frames of all lanes for a peer share a packet.
//!
//! Frames may be lost. They go through other nodes in a large cluster, and round a cut link, as
//! [`meridian_engine::relay`] decides.

mod archive;
mod cluster_file;
mod copy;
mod copy_pace;
mod delay;
mod file_versions;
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
use meridian_cluster::{Address, Lookup, Roster};
use meridian_engine::relay::{LINK_TICK, LinkAction, RelayHeader, Relays, Router, Signal};
use meridian_engine::{FRAME_BYTES_MAX, LinkKind};
use meridian_model::{Endpoint, GroupId, NodeId};
use meridian_timekeeper::Alarm;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::pace::{SharedPeriod, spawn_runtime};
use crate::port::{self, Accepted, Connection, Place, Port, Socket};
pub use copy::Duplex;
pub use copy_pace::Strain;
use delay::{DelayLine, Parcel};
use file_versions::FileVersions;
pub use handshake::Credentials;
use handshake::HANDSHAKE_TIMEOUT;
use link::Link;
pub use link::{GAP_MIN, Haste};
pub use wire::TIME;
use wire::{Frame, Purpose, ROUTER};

/// What the cluster file says of another node.
#[derive(Clone, Debug)]
pub struct Peer {
    pub id: NodeId,
    pub name: String,
    pub address: Address,
    pub lookup: Lookup,
    /// Simulated distance, added to each frame that we send it.
    pub delay: Duration,
    /// It is in another region.
    pub is_far: bool,
    pub relays: Relays,
    /// No frame or copy passes between it and us.
    pub is_revoked: bool,
}

/// What an [`Effect::Send`](meridian_engine::Effect::Send) holds.
pub struct Outgoing {
    pub to: Endpoint,
    pub frame: Vec<u8>,
    pub direct: bool,
    pub haste: Haste,
}

/// The node, as the transport sees it.
pub trait Receiver: Send + Sync + 'static {
    /// Must not block. Returns false if the frame was dropped.
    fn frame(&self, from: Endpoint, lane: u16, frame: Bytes, is_under_newer_file: bool) -> bool;
    /// Serves a round of a copy of `group`. It is called on a thread of its own.
    fn export(&self, group: GroupId, stream: &mut dyn Duplex) -> io::Result<()>;
    /// So is this.
    fn answer_about_archive(&self, question: &[u8]) -> io::Result<Vec<u8>>;
    /// And this, which gives the text of the one that the node follows.
    fn cluster_file(&self) -> io::Result<String>;

    fn is_sick(&self) -> bool {
        false
    }

    fn strain(&self) -> Strain {
        Strain::default()
    }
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
}

pub struct Transport {
    pub credentials: Credentials,
    pub file_versions: FileVersions,
    /// Indexed by [`NodeId`]. It only ever grows.
    peers: ArcSwap<Vec<Peer>>,
    /// One for every possible [`NodeId`].
    slots: Box<[Slot]>,
    router: Mutex<Router>,
    /// The links on which frames may be waiting for a ride.
    holding: Mutex<BTreeSet<NodeId>>,
    receiver: Box<dyn Receiver>,
    wan: DelayLine<(NodeId, RelayHeader, Haste, Parcel)>,
    injected_delay_micros: AtomicU64,
    period: SharedPeriod,
    copies: copy::Permits,
    runtime: Handle,
    pub counters: Counters,
}

impl Transport {
    pub fn start(
        runtime: Handle,
        (listener, port): (std::net::TcpListener, Arc<Port>),
        credentials: Credentials,
        (peers, roster): (Vec<Peer>, Roster),
        period: SharedPeriod,
        receiver: impl Receiver,
    ) -> io::Result<Arc<Self>> {
        // Handshakes are dear, and anyone may ask for one, so they never hold up a frame.
        let acceptor = spawn_runtime("peer-accept".into(), Default::default)?;
        let _context = acceptor.enter();
        let listener = port::adopt(listener)?;
        let transport = Arc::new(Self {
            credentials,
            file_versions: FileVersions::new(roster),
            peers: ArcSwap::default(),
            router: Mutex::default(),
            holding: Mutex::default(),
            slots: (0..=NodeId::MAX).map(|_| Slot::default()).collect(),
            receiver: Box::new(receiver),
            wan: DelayLine::new(),
            injected_delay_micros: AtomicU64::new(0),
            period,
            copies: copy::Permits::default(),
            runtime: runtime.clone(),
            counters: Counters::default(),
        });
        transport.set_peers(peers);
        let this = transport.clone();
        acceptor
            .spawn(port.listen(listener, move |socket, place| this.clone().meet(socket, place)));
        runtime.spawn(transport.clone().watch_links());
        let _context = runtime.enter();
        runtime.spawn(transport.clone().release_delayed(Alarm::new()?));
        Ok(transport)
    }

    pub fn set_peers(&self, mut peers: Vec<Peer>) {
        assert!(peers.len() >= self.peers().len(), "nodes are retired, never removed");
        for (new, old) in peers.iter_mut().zip(self.peers().iter()) {
            if new.address == old.address {
                new.lookup = old.lookup.clone();
            }
        }
        let relays = peers.iter().map(|peer| peer.relays).collect();
        self.peers.store(Arc::new(peers));
        self.router.lock().lay_out(self.credentials.me, relays);
        self.hang_up_on(|peer| peer.is_revoked);
    }

    pub fn hang_up_on(&self, is_chosen: impl Fn(&Peer) -> bool) {
        for peer in self.peers().iter().filter(|peer| is_chosen(peer)) {
            self.slot(peer.id).link.get().inspect(|link| link.hang_up());
        }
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
        self.router.lock().connected_peers()
    }

    /// The peers whose own links are cut, each with the neighbour through which it is reached.
    pub fn detours(&self) -> Vec<(String, String)> {
        let (router, peers) = (self.router.lock(), self.peers.load());
        let name = |node: NodeId| peers[usize::from(node)].name.clone();
        router.detours().map(|(peer, through)| (name(peer), name(through))).collect()
    }

    /// Takes a turn's frames together, since all lanes turn at the same moments and meet at the locks.
    pub fn send(self: &Arc<Self>, from_lane: u16, frames: &mut [Outgoing]) {
        let (from, peers) =
            (Endpoint { node: self.credentials.me, lane: from_lane }, self.peers.load());
        let injected = Duration::from_micros(self.injected_delay_micros.load(Relaxed));
        let fits = |it: &&Outgoing| {
            let (to, bytes) = (it.to.node, it.frame.len());
            if bytes > FRAME_BYTES_MAX {
                tracing::error!(to, bytes, "a frame is too long to send");
            }
            bytes <= FRAME_BYTES_MAX
        };
        frames.sort_by_key(|it| it.to.node);
        for alike in frames.chunk_by(|a, b| (a.to.node, a.direct) == (b.to.node, b.direct)) {
            let (node, way) = (alike[0].to.node, RelayHeader::new(alike[0].direct));
            let haste = Haste::of_all(alike.iter().map(|it| it.haste));
            let frames = alike.iter().filter(fits);
            let frames = frames.map(|it| Frame { from, to: it.to, way, payload: &it.frame[..] });
            let taken = match peers.get(usize::from(node)).map(|peer| peer.delay + injected) {
                None => 0,
                Some(Duration::ZERO) => self.send_alike(node, way, frames, haste),
                Some(delay) => {
                    let parcel = Parcel::of(frames);
                    let count = parcel.count();
                    if self.wan.delay((node, way, haste, parcel), delay) { count } else { 0 }
                }
            };
            (taken..alike.len()).for_each(|_| self.count_drop(false));
        }
    }

    /// It goes at once, unless that would take a new link past the hubs.
    pub fn send_time(self: &Arc<Self>, node: NodeId, frame: Vec<u8>) {
        let has_no_hubs = |peer: &Peer| peer.relays == Relays::default();
        let direct = self.peers.load().get(usize::from(node)).is_some_and(has_no_hubs);
        let (to, haste) = (Endpoint { node, lane: TIME }, Haste { hurries: true, may_wait: false });
        self.send(TIME, &mut [Outgoing { to, frame, direct, haste }]);
    }

    /// Queues frames of ours that all go the same `way` to `node`. Returns how many were not dropped.
    fn send_alike<'a>(
        self: &Arc<Self>,
        node: NodeId,
        mut way: RelayHeader,
        frames: impl Iterator<Item = Frame<&'a [u8]>>,
        haste: Haste,
    ) -> usize {
        let next = self.router.lock().route(self.credentials.me, node, &mut way);
        self.queue(next, frames.map(|frame| Frame { way, ..frame }), haste)
    }

    /// Queues a frame that is passing through on the next link of its way.
    fn dispatch(
        self: &Arc<Self>,
        last: NodeId,
        mut frame: Frame<impl Deref<Target = [u8]>>,
    ) -> bool {
        let next = self.router.lock().route(last, frame.to.node, &mut frame.way);
        let haste = Haste::of_way(frame.way);
        self.file_versions.may_relay_for(last) && self.queue(next, [frame], haste) == 1
    }

    /// Returns how many were not dropped.
    fn queue(
        self: &Arc<Self>,
        next: NodeId,
        frames: impl IntoIterator<Item = Frame<impl Deref<Target = [u8]>>>,
        haste: Haste,
    ) -> usize {
        if haste.may_wait {
            self.holding.lock().insert(next);
        }
        if self.slot(next).cut_to.load(Relaxed) { 0 } else { self.link(next).queue(frames, haste) }
    }

    pub fn send_held(self: &Arc<Self>) {
        let holding = std::mem::take(&mut *self.holding.lock());
        holding.into_iter().for_each(|node| self.link(node).send_held());
    }

    /// The least time between two writes to `node`, unless a frame hurries.
    fn gap(&self, node: NodeId) -> Duration {
        let is_far = self.peers.load()[usize::from(node)].is_far;
        let is_direct = self.router.lock().is_direct(node);
        self.period.link_gap(LinkKind { is_far, is_direct }).to_duration()
    }

    /// A relay's word is taken for who sent a frame: every node is trusted with the ledger anyway.
    fn arrived(self: &Arc<Self>, neighbour: NodeId, frame: Frame, is_under_newer_file: bool) {
        let (from, to, way, me) = (frame.from, frame.to, frame.way, self.credentials.me);
        let peers = self.peers.load();
        let is_known = usize::from(from.node.max(to.node)) < peers.len()
            && [from.node, neighbour].iter().all(|&it| !peers[usize::from(it)].is_revoked);
        let taken = if !is_known || from.node == to.node {
            false
        } else if to.node != me {
            self.counters.frames_relayed.fetch_add((to.lane != ROUTER).into(), Relaxed);
            self.dispatch(neighbour, frame)
        } else if to.lane == ROUTER {
            let signal = Signal::decode(&frame.payload);
            let answer = signal.and_then(|it| self.router.lock().hear(neighbour, from.node, it));
            answer.inspect(|&errand| self.perform(neighbour, errand));
            true
        } else {
            if way.is_urgent && from.node == neighbour {
                self.router.lock().heard_directly(neighbour);
            }
            !self.file_versions.is_awaiting_file()
                && self.receiver.frame(from, to.lane, frame.payload, is_under_newer_file)
        };
        self.count_drop(taken || to.lane == ROUTER);
    }

    fn perform(self: &Arc<Self>, neighbour: NodeId, errand: LinkAction) {
        match errand {
            LinkAction::Write => self.link(neighbour).prompt(),
            LinkAction::HangUp => self.link(neighbour).hang_up(),
            LinkAction::Signal { to, way, signal } => {
                let [from, to] =
                    [self.credentials.me, to].map(|node| Endpoint { node, lane: ROUTER });
                let frame = Frame { from, to, way, payload: signal.encode() };
                self.queue(neighbour, [frame], Haste::of_way(way));
            }
        }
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

    async fn release_delayed(self: Arc<Self>, alarm: Alarm) {
        let release = |(node, way, haste, parcel): (NodeId, RelayHeader, Haste, Parcel)| {
            // No lane would send for them now.
            let haste = Haste { may_wait: false, ..haste };
            let taken = self.send_alike(node, way, parcel.frames(), haste);
            (taken..parcel.count()).for_each(|_| self.count_drop(false));
        };
        self.wan.run(alarm, release).await
    }

    async fn watch_links(self: Arc<Self>) {
        let mut known = Vec::new();
        loop {
            self.router.lock().is_sick = self.receiver.is_sick();
            let errands = self.router.lock().tick();
            errands.into_iter().for_each(|(neighbour, errand)| self.perform(neighbour, errand));
            let detours = self.detours();
            if detours != known {
                tracing::warn!(
                    ?detours,
                    "the peers that are reached round a cut link, and through whom"
                );
                known = detours;
            }
            tokio::time::sleep(LINK_TICK.to_duration()).await;
        }
    }

    async fn greet(
        &self,
        call: handshake::Call,
        peer: &Peer,
        purpose: Purpose,
    ) -> io::Result<Connection> {
        let greeted = self.credentials.greet(call, peer, self.file_versions.ours(), purpose).await;
        if greeted.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied) {
            self.file_versions.refused_by(peer.id);
        }
        greeted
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
        let greeting = self.credentials.receive(socket);
        let (hello, connection) = tokio::time::timeout(HANDSHAKE_TIMEOUT, greeting).await??;
        self.peers().get(usize::from(hello.from)).map_or(Ok(()), Peer::check_not_revoked)?;
        self.file_versions.greeted(hello.from, hello.file_version)?;
        if usize::from(hello.from) >= self.peers().len() {
            return Err(handshake::refusal(format!(
                "node {} is not in our cluster file",
                hello.from
            )));
        }
        place.trust();
        place.move_to(|| Arc::new(self.runtime.clone()));
        let _context = self.runtime.enter();
        match hello.purpose {
            Purpose::Frames => self.link(hello.from).offer(self.credentials.me, connection),
            Purpose::Copy(group) => self.serve_copy(hello, group, connection),
            Purpose::Archive => self.answer_about_archive(hello, connection),
            Purpose::ClusterFile => self.serve_cluster_file(hello, connection),
        }
        Ok(())
    }
}
