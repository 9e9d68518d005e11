//! Which nodes are there at all. One that is silent has probably died. If many are, the cause is
//! probably shared and will pass, and copying all that they hold would only burden the rest.

use meridian_model::{Endpoint, NodeId};
use meridian_protocol::wire::Message;
use meridian_protocol::{Turn, timing};
use meridian_time::Span;

use super::Peers;

impl Peers {
    /// When a region is cut off, all its replicas ask their spares. That must open no connections.
    pub fn tell_spare(&mut self, turn: &Turn, to: Endpoint, message: &Message) {
        match self.links.knows_boot(to) {
            true => self.links.send_at_leisure(to, message),
            false => self.links.greet_with(to, turn.now, false),
        }
    }

    /// Since its last frame, or else since our own start.
    pub fn silence_of(&self, turn: &Turn, peer: Endpoint) -> Span {
        match peer.node == turn.config.me.node {
            true => Span::ZERO,
            false => turn.now - self.links.heard_at(peer),
        }
    }

    /// Whether `peer` has been silent for so long that a leader there would have a successor by now.
    pub fn has_gone_silent(&self, turn: &Turn, peer: Endpoint) -> bool {
        peer.node != turn.config.me.node
            && self.links.overdue(peer) > timing::SILENCE + self.links.lag(peer, turn.now) * 2
    }

    /// Whether at most a third of the nodes in the region of `node`, rounded up, are silent, and not all. It pings
    /// them, so it may take a second call to tell.
    pub fn is_region_well(&mut self, turn: &Turn, node: NodeId) -> bool {
        let topology = turn.config.topology.clone();
        let region = topology.nodes[usize::from(node)].region;
        let active = (0..).zip(&topology.nodes).filter(|it| it.1.region == region && !it.1.retired);
        let peers: Vec<_> = active.map(|(node, _)| Endpoint { node, lane: 0 }).collect();
        let called_at = self.region_pinged_at.entry(region).or_default();
        if turn.now - *called_at >= timing::LIVENESS_CHECK {
            *called_at = turn.now;
            let me = turn.config.me.node;
            peers.iter().filter(|it| it.node != me).for_each(|&it| self.send(it, Message::Ping));
        }
        let silent =
            peers.iter().filter(|&&it| self.silence_of(turn, it) > timing::LIVENESS_CHECK * 3);
        silent.count() <= peers.len().div_ceil(3).min(peers.len().saturating_sub(1))
    }
}
