//! Which machines have gone silent, for their [exclusion](super::exclusion).
//!
//! In a small cluster a lane watches all others. In a large one it watches the next machine in a ring, and any that
//! another lane has said that it excludes. A lane whose line has an id watches only the latter.

use std::collections::{BTreeMap, BTreeSet};

use meridian_links::Peers;
use meridian_links::relay::DIRECT_PEERS_MAX;
use meridian_model::{Endpoint, NodeId};
use meridian_protocol::wire::Message;
use meridian_protocol::{Turn, timing};
use meridian_time::{Monotonic, Span};

const QUIET_MAX: Span = Span::from_millis(750);

#[derive(Default)]
pub struct Silence {
    /// Each active node of the machines that are watched.
    heard_at: BTreeMap<NodeId, Monotonic>,
    /// Whether this lane would need an exclusion itself.
    is_needed: bool,
    /// In a large cluster, the one machine that we always watch.
    next_in_ring: Option<u32>,
    /// A machine that another lane excludes, and when it last said so.
    proposed: Option<(u32, Monotonic)>,
}

impl Silence {
    #[inline]
    pub fn note_frame(&mut self, from: NodeId, now: Monotonic) {
        if let Some(at) = self.heard_at.get_mut(&from) {
            *at = now;
        }
    }

    pub fn note_proposal(&mut self, machine: u32, now: Monotonic) {
        self.proposed = Some((machine, now));
    }

    pub fn is_proposed(&self, machine: u32) -> bool {
        self.proposed.is_some_and(|it| it.0 == machine)
    }

    pub fn always_watches(&self, machine: u32) -> bool {
        self.is_needed && self.next_in_ring.is_none_or(|it| it == machine)
    }

    pub fn machines_silent_for(&self, turn: &Turn, span: Span) -> BTreeSet<u32> {
        let machines = |is_silent: bool| -> BTreeSet<u32> {
            let nodes = self.heard_at.iter().filter(|it| (turn.now - *it.1 >= span) == is_silent);
            nodes.filter_map(|it| turn.other_machine(*it.0)).collect()
        };
        &machines(true) - &machines(false)
    }

    pub fn ping_the_quiet(&mut self, turn: &Turn, peers: &mut Peers, is_needed: bool) {
        self.is_needed = is_needed;
        let (nodes, me) = (&turn.config.topology.nodes, turn.config.me);
        let mine = nodes[usize::from(me.node)].machine;
        let others = (0..).zip(nodes).filter(|it| !it.1.retired && it.1.machine != mine);
        let next = others.clone().map(|it| it.1.machine).min_by_key(|it| it.wrapping_sub(mine));
        self.next_in_ring = next.filter(|_| nodes.len() > DIRECT_PEERS_MAX + 1);
        self.proposed.take_if(|it| turn.now - it.1 > timing::ANSWERS_KEPT);
        let known = std::mem::take(&mut self.heard_at);
        for (node, info) in others {
            if self.always_watches(info.machine) || self.is_proposed(info.machine) {
                let heard_at = known.get(&node).copied().unwrap_or(turn.now);
                self.heard_at.insert(node, heard_at);
                if turn.now - heard_at > QUIET_MAX {
                    peers.send(Endpoint { node, lane: me.lane % info.lanes }, Message::Ping);
                }
            }
        }
    }
}
