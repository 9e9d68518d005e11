//! The transport: a link to each neighbour, whose waiting frames leave in one packet.
//!
//! The router, which watches the links and chooses among them, is the shipped one. Connecting is a
//! stand-in for the daemon's, with its timings.

use std::collections::{BTreeMap, BTreeSet};

use meridian_engine::LinkKind;
use meridian_engine::relay::{self, LINK_TICK, LinkAction, RelayHeader, Router, Signal};
use meridian_model::{Endpoint, NodeId, Topology};
use meridian_node::policy::GAP_MIN;
use meridian_time::{Span, Timestamp};

use super::client::on_a_step;
use super::crew::Crew;
use super::hardware::for_bytes;
use super::{Inside, Outside, Thread};
use crate::World;
use crate::world::Event;

/// For TCP and TLS, beyond the one of the greeting.
pub const ROUND_TRIPS_TO_SECURE: i64 = 2;
/// A call that was lost is made again after this, as TCP would.
const CALL_AGAIN: Span = Span::from_secs(1);
const BACKOFF: Span = Span::from_millis(250);
/// What lay in a stalled link comes all at once, and a node takes at least so many of those packets with each read.
const PACKETS_PER_READ: usize = 8;

#[derive(Clone)]
pub struct Frame {
    from: Endpoint,
    to: Endpoint,
    way: RelayHeader,
    hurries: bool,
    payload: Vec<u8>,
    /// In place of a payload.
    signal: Option<Signal>,
}

#[derive(Clone)]
pub enum Packet {
    Call,
    Welcome,
    /// From a host on which the node is not running.
    Reset,
    Frames {
        frames: Vec<Frame>,
        has_receipt: bool,
    },
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Connection {
    #[default]
    Closed,
    Calling,
    Open,
    Broken,
}

#[derive(Default)]
struct Link {
    connection: Connection,
    queued: Vec<Frame>,
    /// When a call that is unanswered, or a connection that is broken, is tried again.
    call_at: Timestamp,
    /// When the last call, by either end, is through its handshake.
    secured_at: Timestamp,
    /// A frame that hurries is waiting.
    is_hurried: bool,
    written_at: Timestamp,
    /// It waits out its gap.
    is_waiting: bool,
}

#[derive(Default)]
pub struct Peers {
    router: Router,
    beat: Span,
    links: BTreeMap<NodeId, Link>,
    to_write: BTreeSet<NodeId>,
    arrived: Vec<(NodeId, Timestamp, Packet)>,
}

impl Peers {
    pub fn has_work(&self) -> bool {
        !self.arrived.is_empty() || !self.to_write.is_empty()
    }

    pub fn has_writes(&self) -> bool {
        !self.to_write.is_empty()
    }

    fn link(&mut self, peer: NodeId) -> &mut Link {
        self.links.entry(peer).or_default()
    }

    /// Queues a frame, our own or one passing through, on the next link of its way.
    fn dispatch(&mut self, last: NodeId, mut frame: Frame) {
        let next = self.router.route(last, frame.to.node, &mut frame.way);
        self.queue(next, frame);
    }

    fn queue(&mut self, next: NodeId, frame: Frame) {
        let link = self.link(next);
        link.is_hurried |= frame.hurries;
        link.queued.push(frame);
        self.to_write.insert(next);
    }

    fn perform(&mut self, (me, neighbour): (NodeId, NodeId), errand: LinkAction, now: Timestamp) {
        match errand {
            LinkAction::Write => _ = self.to_write.insert(neighbour),
            LinkAction::HangUp => self.fail(neighbour, now),
            LinkAction::Signal { to, way, signal } => {
                let [from, to] = [me, to].map(|node| Endpoint { node, lane: 0 });
                self.queue(
                    neighbour,
                    Frame {
                        from,
                        to,
                        way,
                        hurries: way.is_urgent,
                        payload: vec![],
                        signal: Some(signal),
                    },
                );
            }
        }
    }

    fn fail(&mut self, peer: NodeId, now: Timestamp) {
        self.router.broke(peer);
        let link = self.link(peer);
        (link.connection, link.call_at) = (Connection::Broken, now + BACKOFF);
        link.queued.clear();
    }
}

impl Packet {
    fn bytes(&self) -> usize {
        let Self::Frames { frames, .. } = self else { return 0 };
        frames.iter().map(|frame| frame.payload.len()).sum()
    }
}

impl World {
    pub(in crate::world) fn start_peers(&mut self, node: NodeId, topology: &Topology) {
        self.daemon(node).crew = Crew::new(self.now, self.shape.lanes, self.hardware().cores);
        self.lay_out_relays(node, topology);
        self.tick_links(node);
    }

    pub(in crate::world) fn lay_out_relays(&mut self, node: NodeId, topology: &Topology) {
        let regions =
            Vec::from_iter(topology.nodes.iter().map(|it| (!it.retired).then_some(it.region)));
        let relays = relay::relays(&regions, node, self.hardware().direct_peers);
        self.daemon(node).peers.beat = relay::beat(&regions, self.hardware().direct_peers);
        self.daemon(node).peers.router.lay_out(node, relays);
    }

    pub(super) fn beat(&mut self, node: NodeId) -> Span {
        let daemon = self.daemon(node);
        if daemon.crew.uses_hands() { Span::ZERO } else { daemon.peers.beat }
    }

    pub(in crate::world) fn hand_to_peers(
        &mut self,
        (from, to): (Endpoint, Endpoint),
        payload: Vec<u8>,
        (direct, hurries): (bool, bool),
    ) {
        let frame =
            Frame { from, to, way: RelayHeader::new(direct), hurries, payload, signal: None };
        self.daemon(from.node).peers.dispatch(from.node, frame);
        self.wake(Thread::Peers(from.node));
    }

    pub(super) fn take_packet(&mut self, from: NodeId, to: NodeId, packet: Packet) {
        if self.is_up(to) && !self.are_strangers(from, to) {
            let now = self.now;
            self.daemon(to).peers.arrived.push((from, now, packet));
            self.wake(Thread::Peers(to));
        } else if !matches!(packet, Packet::Reset) {
            self.send_packet((to, from), Packet::Reset, Span::ZERO);
        }
    }

    pub(super) fn run_peers(&mut self, node: NodeId, mut took: Span) -> Span {
        let costs = self.costs_on(node);
        let cost_of = |packet: &Packet| match packet {
            Packet::Call => costs.handshake,
            _ => costs.packet + for_bytes(costs.kib_sent, packet.bytes()),
        };
        let mut together = BTreeMap::<_, usize>::new();
        for (peer, at, packet) in std::mem::take(&mut self.daemon(node).peers.arrived) {
            let count = together.entry((peer, at)).or_default();
            let shares_a_read = *count > PACKETS_PER_READ
                && !count.is_multiple_of(PACKETS_PER_READ)
                && matches!(packet, Packet::Frames { .. });
            *count += 1;
            took += cost_of(&packet) - if shares_a_read { costs.packet } else { Span::ZERO };
            self.read_packet(node, peer, packet, took);
        }
        let (now, period, beat) = (self.now, self.period(node), self.beat(node));
        let rounds = self.daemon(node).crew.rounds;
        for peer in std::mem::take(&mut self.daemon(node).peers.to_write) {
            let region = |it: NodeId| self.topology.nodes[usize::from(it)].region;
            let is_far = region(peer) != region(node);
            let Peers { router, links, .. } = &mut self.daemon(node).peers;
            let gap = period.link_gap(
                LinkKind { is_far, is_direct: router.is_direct(peer) },
                beat,
                rounds,
            );
            let link = links.entry(peer).or_default();
            let due = link.written_at + gap;
            if gap >= GAP_MIN.into() && !link.is_hurried && due > now {
                if !std::mem::replace(&mut link.is_waiting, true) {
                    self.happen_in(node, on_a_step(due), Inside::LinkDue(peer));
                }
                continue;
            }
            let packet = match link.connection {
                Connection::Calling | Connection::Broken => continue,
                Connection::Closed => {
                    (link.connection, link.call_at) = (Connection::Calling, now + CALL_AGAIN);
                    Packet::Call
                }
                Connection::Open => Packet::Frames {
                    frames: std::mem::take(&mut link.queued),
                    has_receipt: router.take_receipt(peer),
                },
            };
            (link.is_hurried, link.written_at) = (false, now);
            took += cost_of(&packet);
            self.count("packets between nodes");
            self.send_packet((node, peer), packet, took);
        }
        took
    }

    pub(super) fn write_to(&mut self, node: NodeId, peer: NodeId) {
        let peers = &mut self.daemon(node).peers;
        peers.link(peer).is_waiting = false;
        if !peers.link(peer).queued.is_empty() {
            peers.to_write.insert(peer);
            self.wake(Thread::Peers(node));
        }
    }

    /// `after` is how far into the job it has been read.
    fn read_packet(&mut self, node: NodeId, peer: NodeId, packet: Packet, after: Span) {
        let (now, peers) = (self.now, &mut self.daemon(node).peers);
        if matches!(packet, Packet::Reset) {
            return peers.fail(peer, now);
        }
        let was = std::mem::replace(&mut peers.link(peer).connection, Connection::Open);
        if was != Connection::Open {
            peers.router.connected(peer);
        }
        if was != Connection::Open && !peers.link(peer).queued.is_empty() {
            peers.to_write.insert(peer);
        }
        match packet {
            Packet::Call => {
                self.count("connections between nodes");
                let one_way = self.delay_between(node, peer);
                let securing = one_way * 2 * ROUND_TRIPS_TO_SECURE;
                for (end, other) in [(node, peer), (peer, node)] {
                    if self.is_up(end) {
                        self.daemon(end).peers.link(other).secured_at = now + securing + one_way;
                    }
                }
                self.send_packet((node, peer), Packet::Welcome, after + securing);
            }
            Packet::Frames { frames, has_receipt } => {
                peers.router.read(peer, has_receipt, !frames.is_empty());
                frames.into_iter().for_each(|frame| self.read_frame(node, peer, frame, after));
            }
            Packet::Welcome | Packet::Reset => {}
        }
    }

    fn read_frame(&mut self, node: NodeId, peer: NodeId, frame: Frame, after: Span) {
        let (now, peers) = (self.now, &mut self.daemon(node).peers);
        let Frame { from, to, way, signal, .. } = frame;
        if to.node != node {
            peers.dispatch(peer, Frame { hurries: way.is_urgent, ..frame });
            self.count(if signal.is_some() { "signals relayed" } else { "frames relayed" });
        } else if let Some(signal) = signal {
            let answer = peers.router.hear(peer, from.node, signal);
            answer.inspect(|&errand| peers.perform((node, peer), errand, now));
            if matches!(signal, Signal::Found { .. }) {
                self.count("detours found");
            }
        } else {
            if way.is_urgent && from.node == peer {
                peers.router.heard_directly(peer);
            }
            let frame = Event::Frame { from, lane: to.lane, frame: frame.payload };
            self.schedule_for(node, now + after, frame);
        }
    }

    fn send_packet(&mut self, (from, to): (NodeId, NodeId), packet: Packet, after: Span) {
        let leaves = self.nodes[usize::from(from)].core.pass(self.now, packet.bytes());
        let delay = (leaves - self.now) + after + self.delay_between(from, to);
        let [first, copy] = self.network.arrivals((from, to), self.now, delay, &mut self.dice);
        if let Some(at) = copy.filter(|_| matches!(packet, Packet::Frames { .. })) {
            self.happen(at, Outside::Packet { from, to, packet: packet.clone() });
        }
        if let Some(at) = first {
            self.happen(at, Outside::Packet { from, to, packet });
        }
    }

    pub(super) fn tick_links(&mut self, node: NodeId) {
        let (now, process) = (self.now, self.process(node));
        let next = (now + LINK_TICK).max(process.paused_until);
        let peers = &mut process.daemon.peers;
        peers.router.is_sick = process.lanes.iter().any(|lane| lane.engine.is_sick());
        for (peer, errand) in peers.router.tick() {
            peers.perform((node, peer), errand, now);
        }
        for (&peer, link) in &mut peers.links {
            // During a handshake the daemon neither calls again nor hangs up for want of a receipt.
            let is_securing = now < link.secured_at;
            if link.connection == Connection::Open && is_securing {
                peers.router.connected(peer);
            }
            let is_answered = link.connection == Connection::Calling && is_securing;
            if link.connection != Connection::Open && now >= link.call_at && !is_answered {
                link.connection = Connection::Closed;
                peers.to_write.extend((!link.queued.is_empty()).then_some(peer));
            }
        }
        if peers.has_work() {
            self.wake(Thread::Peers(node));
        }
        self.happen_in(node, next, Inside::LinkTick);
    }
}
