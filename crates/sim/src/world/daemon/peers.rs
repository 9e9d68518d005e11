//! The transport: a link to each neighbour, whose waiting frames leave in one packet.
//!
//! The choice of link is the shipped one. Connecting and the watch for silence are stand-ins for
//! the daemon's, with its timings.

use std::collections::{BTreeMap, BTreeSet};

use meridian_engine::relay::{
    self, DIRECT_FOR, LINK_TICK, LinkState, RELAY_CHECK, Relays, SILENT_TICKS_MAX,
    SILENT_TICKS_OF_RELAY, Way,
};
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

#[derive(Clone)]
pub struct Frame {
    from: Endpoint,
    to: Endpoint,
    way: Way,
    payload: Vec<u8>,
}

#[derive(Clone)]
pub enum Packet {
    Call,
    Welcome,
    /// From a host on which the node is not running.
    Reset,
    /// With none, it is a sign of life.
    Frames(Vec<Frame>),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Connection {
    #[default]
    Closed,
    Calling,
    Open,
    /// It is not called again before the next tick.
    Broken,
}

#[derive(Default)]
struct Link {
    connection: Connection,
    queued: Vec<Frame>,
    is_failing: bool,
    direct_until: Timestamp,
    we_owe: bool,
    written_at: Timestamp,
    /// It waits out its gap.
    is_waiting: bool,
    /// Zero unless we are waiting to hear something.
    silent_ticks: u32,
}

#[derive(Default)]
pub struct Peers {
    /// By node.
    relays: Vec<Relays>,
    links: BTreeMap<NodeId, Link>,
    to_write: BTreeSet<NodeId>,
    arrived: Vec<(NodeId, Packet)>,
    check_relays_at: Timestamp,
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
    fn dispatch(&mut self, mut frame: Frame, now: Timestamp) {
        let to = frame.to.node;
        if frame.way == Way::Direct {
            self.link(to).direct_until = now + DIRECT_FOR;
        }
        let relays = self.relays.get(usize::from(to)).copied().unwrap_or_default();
        let next = frame.way.step(to, relays, |node| {
            self.links.get(&node).map_or(LinkState::default(), |link| LinkState {
                is_connected: link.connection == Connection::Open,
                is_failing: link.is_failing,
                is_direct: link.direct_until > now,
            })
        });
        self.link(next).queued.push(frame);
        self.to_write.insert(next);
    }
}

impl Link {
    fn fail(&mut self) {
        (self.connection, self.is_failing, self.silent_ticks) = (Connection::Broken, true, 0);
        self.queued.clear();
    }
}

impl Packet {
    fn bytes(&self) -> usize {
        let Self::Frames(frames) = self else { return 0 };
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
        self.daemon(node).peers.relays =
            relay::relays(&regions, node, self.hardware().direct_peers);
    }

    pub(in crate::world) fn hand_to_peers(
        &mut self,
        (from, to): (Endpoint, Endpoint),
        payload: Vec<u8>,
        direct: bool,
    ) {
        let (now, frame) = (self.now, Frame { from, to, way: Way::new(direct), payload });
        self.daemon(from.node).peers.dispatch(frame, now);
        self.wake(Thread::Peers(from.node));
    }

    pub(super) fn take_packet(&mut self, from: NodeId, to: NodeId, packet: Packet) {
        if self.is_up(to) && !self.are_strangers(from, to) {
            self.daemon(to).peers.arrived.push((from, packet));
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
        for (peer, packet) in std::mem::take(&mut self.daemon(node).peers.arrived) {
            took += cost_of(&packet);
            self.read_packet(node, peer, packet, took);
        }
        let (now, gap) = (self.now, self.period(node).link_gap());
        for peer in std::mem::take(&mut self.daemon(node).peers.to_write) {
            let link = self.daemon(node).peers.link(peer);
            let due = link.written_at + gap;
            if gap >= GAP_MIN.into() && link.direct_until <= now && due > now {
                if !std::mem::replace(&mut link.is_waiting, true) {
                    self.happen_in(node, on_a_step(due), Inside::LinkDue(peer));
                }
                continue;
            }
            let packet = match link.connection {
                Connection::Calling | Connection::Broken => continue,
                Connection::Closed => {
                    link.connection = Connection::Calling;
                    Packet::Call
                }
                Connection::Open => Packet::Frames(std::mem::take(&mut link.queued)),
            };
            (link.we_owe, link.written_at) = (false, now);
            if !matches!(&packet, Packet::Frames(frames) if frames.is_empty()) {
                link.silent_ticks = link.silent_ticks.max(1);
            }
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
        let link = peers.link(peer);
        if matches!(packet, Packet::Reset) {
            return link.fail();
        }
        (link.is_failing, link.silent_ticks) = (false, 0);
        link.we_owe |= packet.bytes() > 0;
        let was = std::mem::replace(&mut link.connection, Connection::Open);
        if was != Connection::Open && !link.queued.is_empty() {
            peers.to_write.insert(peer);
        }
        match packet {
            Packet::Call => {
                self.count("connections between nodes");
                let securing = self.delay_between(node, peer) * 2 * ROUND_TRIPS_TO_SECURE;
                self.send_packet((node, peer), Packet::Welcome, after + securing);
            }
            Packet::Frames(frames) => {
                for frame in frames {
                    if frame.to.node != node {
                        self.count("frames relayed");
                        self.daemon(node).peers.dispatch(frame, now);
                        continue;
                    }
                    if frame.way == Way::Direct {
                        self.daemon(node).peers.link(peer).direct_until = now + DIRECT_FOR;
                    }
                    let Frame { from, to, payload: frame, .. } = frame;
                    self.schedule_for(
                        node,
                        now + after,
                        Event::Frame { from, lane: to.lane, frame },
                    );
                }
            }
            Packet::Welcome | Packet::Reset => {}
        }
    }

    fn send_packet(&mut self, (from, to): (NodeId, NodeId), packet: Packet, after: Span) {
        let leaves = self.nodes[usize::from(from)].core.pass(self.now, packet.bytes());
        let delay = (leaves - self.now) + after + self.delay_between(from, to);
        let [first, copy] = self.network.arrivals((from, to), self.now, delay, &mut self.dice);
        if let Some(at) = copy.filter(|_| matches!(packet, Packet::Frames(_))) {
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
        if now >= peers.check_relays_at {
            peers.check_relays_at = now + RELAY_CHECK;
            peers.to_write.extend(peers.relays.iter().flatten().flatten());
        }
        for (&peer, link) in &mut peers.links {
            // A call that was lost is made again, as TCP would.
            let is_stuck = link.connection == Connection::Calling && link.silent_ticks % 4 == 0;
            if link.connection == Connection::Broken || is_stuck {
                link.connection = Connection::Closed;
            }
            if link.we_owe || link.connection == Connection::Closed && !link.queued.is_empty() {
                peers.to_write.insert(peer);
            }
            link.is_failing |= link.silent_ticks >= SILENT_TICKS_OF_RELAY;
            match link.silent_ticks {
                0 => {}
                SILENT_TICKS_MAX.. => link.fail(),
                _ => link.silent_ticks += 1,
            }
        }
        if peers.has_work() {
            self.wake(Thread::Peers(node));
        }
        self.happen_in(node, next, Inside::LinkTick);
    }
}
