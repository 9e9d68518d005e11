//! Who leads each group, as far as this lane knows.
//!
//! When a leader is lost, the work that needs it waits and one probe goes out for the whole group.
//! Tens of thousands of requests retrying on their own would swamp the survivors of a failure.

use meridian_model::{Endpoint, GroupId, Topology};
use meridian_time::{Monotonic, Span};

use super::Lane;
use crate::timing;
use crate::wire::{LedgerMessage, Message};

/// More than any election takes. After so many it may be a relay that loses them.
const RELAYED_PROBES: u32 = 30;

#[derive(Clone, Copy)]
struct Route {
    leader: Option<Endpoint>,
    /// Rises each time a leader is found, which tells waiting work to send itself again.
    version: u32,
    probe_after: Monotonic,
    /// Since the leader was lost.
    probes: u32,
}

pub struct Routes {
    routes: Vec<Route>,
    /// A leader was found since the last sweep.
    pub found: bool,
}

/// When, and by which route, a question was last sent.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    at: Monotonic,
    version: u32,
}

impl Routes {
    pub fn new(topology: &Topology) -> Self {
        let route = |group| Route {
            leader: Some(topology.endpoint(topology.placement[group as usize].wanted[0], group)),
            version: 0,
            probe_after: Monotonic::ZERO,
            probes: 0,
        };
        Self { routes: (0..topology.sharding.groups).map(route).collect(), found: false }
    }

    #[inline]
    pub fn leader(&self, group: GroupId) -> Option<Endpoint> {
        self.routes[group as usize].leader
    }

    pub fn learn(&mut self, group: GroupId, leader: Endpoint) {
        let route = &mut self.routes[group as usize];
        if route.leader != Some(leader) {
            let version = route.version.wrapping_add(1);
            *route =
                Route { leader: Some(leader), version, probe_after: Monotonic::ZERO, probes: 0 };
            self.found = true;
        }
    }
}

impl Lane {
    /// The group's leader if one is known. If not, it is being looked for.
    #[inline]
    pub fn route(&mut self, group: GroupId) -> Option<Endpoint> {
        let leader = self.routes.leader(group);
        if leader.is_none() {
            self.probe(group);
        }
        leader
    }

    /// Sends a question to the group's leader, if one is known.
    #[inline]
    pub fn ask_leader(&mut self, group: GroupId, message: LedgerMessage) -> Option<Sent> {
        let leader = self.route(group)?;
        Some(self.ask(leader, group, message))
    }

    #[inline]
    pub fn ask(&mut self, to: Endpoint, group: GroupId, message: LedgerMessage) -> Sent {
        self.post(to, Message::Ledger { group, message }, Some(self.now));
        self.sent_now(group)
    }

    #[inline]
    pub fn sent_now(&self, group: GroupId) -> Sent {
        Sent { at: self.now, version: self.routes.routes[group as usize].version }
    }

    /// Whether a question that is still unanswered should be sent now.
    pub fn should_resend(&mut self, group: GroupId, sent: Option<Sent>, patience: Span) -> bool {
        let age = sent.map_or(Span::MAX, |sent| self.now - sent.at);
        // Not the link's own limit, which may be longer than `patience`: `age` would never reach it.
        if age > timing::SILENCE
            && let Some(leader) = self.routes.leader(group)
            && self.links.is_silent(leader, self.now)
        {
            self.doubt(group, leader);
        }
        let version = self.routes.routes[group as usize].version;
        self.route(group).is_some()
            && (age > patience || sent.is_some_and(|s| s.version != version))
    }

    /// `peer` turned out not to lead the group.
    pub fn doubt(&mut self, group: GroupId, peer: Endpoint) {
        let route = &mut self.routes.routes[group as usize];
        if route.leader == Some(peer) {
            route.leader = None;
            self.counters.leader_searches += 1;
            self.probe(group);
        }
    }

    #[cold]
    fn probe(&mut self, group: GroupId) {
        let route = &mut self.routes.routes[group as usize];
        if self.now >= route.probe_after {
            route.probe_after = self.now + timing::PROBE;
            route.probes = route.probes.saturating_add(1);
            let overdue = route.probes > RELAYED_PROBES;
            for to in self.possible_replicas(group) {
                self.send(to, Message::Ledger { group, message: LedgerMessage::WhoLeads });
                if overdue {
                    self.links.bypass_relays(to);
                }
            }
        }
    }

    /// Everywhere that the group has, or once had, a replica.
    pub fn possible_replicas(&self, group: GroupId) -> Vec<Endpoint> {
        let topology = &self.config.topology;
        let placement = &topology.placement[group as usize];
        let nodes = placement.wanted.iter().chain(&placement.former);
        nodes.map(|&node| topology.endpoint(node, group)).collect()
    }

    /// The replica that a read of the past is cheapest from: on this node, or else in this region.
    pub fn nearby_replica(&self, group: GroupId) -> Option<Endpoint> {
        let (topology, me) = (&self.config.topology, self.config.me.node);
        let region = |node| topology.nodes[usize::from(node)].region;
        let nodes = topology.placement[group as usize].wanted.iter().copied();
        // Reversed, so that among equals a follower is chosen and the leader is spared.
        let node =
            nodes.rev().filter(|&node| region(node) == region(me)).min_by_key(|&n| n != me)?;
        Some(topology.endpoint(node, group)).filter(|&peer| !self.links.is_silent(peer, self.now))
    }
}
