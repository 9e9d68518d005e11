//! Who leads each group, as far as this lane knows.
//!
//! When a leader is lost, the work that needs it waits and one probe goes out for the whole group.
//! Tens of thousands of requests retrying on their own would swamp the survivors of a failure.
//!
//! So would every lane finding every new leader by a timeout of its own. A new leader therefore
//! tells all lanes, once, and searching is left for those that missed it.

use meridian_model::{Endpoint, GroupId, NodeId, Topology};
use meridian_protocol::wire::{LedgerMessage, Message};
use meridian_protocol::{Turn, timing};
use meridian_time::{Monotonic, Span};

use super::Peers;
use crate::relay::DIRECT_PEERS_MAX;

/// An answer may itself wait for a round of replication, and that for another transfer's.
const DELAYS: i64 = 4;
/// News of a handover can reach us this much sooner than the handover reaches its target.
const OVERTAKING: Span = Span::from_millis(1);
/// So many probes pass over a late replica. Those of all lanes would bury it, and it announces itself if it leads.
/// If frames from it have lately been lost, the other replicas are asked whether they follow it.
const SPARING_PROBES: u32 = 6;
/// A round trip that was measured across a cut has faded by then.
const LOSS_MEMORY: Span = Span::from_secs(8);

#[derive(Clone, Copy)]
struct Route {
    leader: Option<Endpoint>,
    /// The last leader, if it was given up only for its silence. Should it answer after all, it was
    /// slow and still has our questions, and sending them again would slow it further.
    silent: Option<Endpoint>,
    /// Rises each time a new leader is found, which tells waiting work to send itself again.
    version: u32,
    probe_after: Monotonic,
    /// Since the leader was lost.
    probes: u32,
    /// Until then the leader is a handover target that may not have heard of that yet.
    early_until: Monotonic,
    /// When the other replicas may next be asked whether a sick or deaf leader still leads.
    check_after: Monotonic,
}

impl Route {
    fn to(leader: Endpoint, version: u32) -> Self {
        Self {
            leader: Some(leader),
            silent: None,
            version,
            probe_after: Monotonic::ZERO,
            probes: 0,
            early_until: Monotonic::ZERO,
            check_after: Monotonic::ZERO,
        }
    }
}

pub struct Routes {
    routes: Vec<Route>,
    /// Each group's newest leader to have announced itself, with its term. These are for clients,
    /// who then learn of any move from whichever node they ask next.
    pub announced: Vec<Option<(NodeId, u64)>>,
    /// The newest term that each group is known to have begun.
    terms: Vec<u64>,
    /// A leader was found since the last sweep.
    pub found: bool,
    /// How many of those were not merely heard from again, since admission last looked.
    pub new_leaders: usize,
}

/// When, and by which route, a question was last sent.
#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(4))]
pub struct Sent {
    at: Monotonic,
    version: u32,
}

impl Sent {
    pub fn at(self) -> Monotonic {
        self.at
    }
}

impl Routes {
    pub fn new(topology: &Topology) -> Self {
        let route = |group| {
            Route::to(topology.endpoint(topology.placement[group as usize].wanted[0], group), 0)
        };
        let routes = (0..topology.sharding.groups).map(route).collect();
        let announced = vec![None; topology.sharding.groups as usize];
        Self { routes, terms: vec![0; announced.len()], announced, found: false, new_leaders: 0 }
    }

    pub fn term(&self, group: GroupId) -> u64 {
        self.terms[group as usize]
    }

    pub fn hear_term(&mut self, group: GroupId, term: u64) {
        self.terms[group as usize] = self.term(group).max(term);
    }

    #[inline]
    pub fn leader(&self, group: GroupId) -> Option<Endpoint> {
        self.routes[group as usize].leader
    }

    /// The last leader, if it was given up only for its silence.
    pub fn silent(&self, group: GroupId) -> Option<Endpoint> {
        self.routes[group as usize].silent
    }

    pub fn learn(&mut self, group: GroupId, leader: Endpoint) {
        let route = &mut self.routes[group as usize];
        if route.leader != Some(leader) {
            let version = route.version.wrapping_add(u32::from(route.silent != Some(leader)));
            self.new_leaders += usize::from(version != route.version);
            *route = Route::to(leader, version);
            self.found = true;
        }
    }
}

impl Peers {
    /// The group's leader if one is known. If not, it is being looked for.
    #[inline]
    pub fn route(&mut self, turn: &Turn, group: GroupId) -> Option<Endpoint> {
        self.routes.leader(group).or_else(|| self.search(turn, group))
    }

    /// Probes grow rare, so a leader that was only out of reach is taken back as soon as it is heard.
    #[cold]
    fn search(&mut self, turn: &Turn, group: GroupId) -> Option<Endpoint> {
        match self.routes.routes[group as usize].silent {
            Some(silent) if !self.links.was_pinged(silent) => self.routes.learn(group, silent),
            silent => {
                let nodes = turn.config.topology.nodes.len();
                silent.inspect(|&silent| self.links.ping_again(silent, turn.now, nodes));
                self.probe(turn, group);
            }
        }
        self.routes.leader(group)
    }

    /// Sends a question to the group's leader, if one is known.
    #[inline(always)]
    pub fn ask_leader(
        &mut self,
        turn: &Turn,
        group: GroupId,
        message: LedgerMessage,
    ) -> Option<Sent> {
        let leader = self.route(turn, group)?;
        Some(self.ask(turn, leader, group, message))
    }

    #[inline(always)]
    pub fn ask(
        &mut self,
        turn: &Turn,
        to: Endpoint,
        group: GroupId,
        message: LedgerMessage,
    ) -> Sent {
        self.tell(to, group, message);
        self.sent_now(turn, group)
    }

    #[inline]
    pub fn sent_now(&self, turn: &Turn, group: GroupId) -> Sent {
        Sent { at: turn.now, version: self.routes.routes[group as usize].version }
    }

    /// Whether a question that is still unanswered should be sent now. `patience` is for a leader
    /// with no delay, none of whose frames have been lost since.
    pub fn should_resend(
        &mut self,
        turn: &mut Turn,
        group: GroupId,
        sent: Option<Sent>,
        patience: Span,
    ) -> bool {
        let age = sent.map_or(Span::MAX, |sent| turn.now - sent.at);
        if age > self.links.patience()
            && let Some(leader) = self.routes.leader(group)
            && leader != turn.config.me
            && self.links.watch(leader, turn.now)
        {
            self.doubt(turn, group, leader);
            self.routes.routes[group as usize].silent = Some(leader);
        }
        if age > timing::DELAY_BEARABLE {
            self.check_route(turn, group);
        }
        // A leader that hears nothing loses its group, but is not silent, and cannot tell us so.
        if age > self.links.patience()
            && let Some((leader, sent)) = self.routes.leader(group).zip(sent)
            && self.links.is_deaf_since(leader, sent.at, turn.now)
        {
            self.ask_around(turn, group, leader);
        }
        let version = self.routes.routes[group as usize].version;
        self.route(turn, group).is_some_and(|leader| {
            let may_be_lost = age > self.links.patience()
                && sent.is_some_and(|sent| self.links.has_lost_since(leader, sent.at));
            let (patience, delays) = match may_be_lost {
                true => (self.links.patience(), DELAYS / 2),
                false => (patience, DELAYS),
            };
            sent.is_some_and(|sent| sent.version != version)
                || age > patience && age > patience + self.delay_at(turn, leader) * delays
        })
    }

    /// For work that is refused or waits because of the group's leader. One whose frames are seconds late
    /// may have lost the group since it last claimed it. It is not silent, and will not tell us in time.
    pub fn check_route(&mut self, turn: &Turn, group: GroupId) {
        if let Some(leader) = self.routes.leader(group).filter(|it| self.is_sick(turn, it.node))
            && self.links.lag(leader, turn.now) > timing::DELAY_BEARABLE
        {
            self.ask_around(turn, group, leader);
        }
    }

    /// Asks the other replicas who leads. The route stays, unless one of them does.
    fn ask_around(&mut self, turn: &Turn, group: GroupId, leader: Endpoint) {
        let check_after = &mut self.routes.routes[group as usize].check_after;
        if turn.now >= *check_after {
            *check_after = turn.now + timing::PROBE_MAX;
            for to in turn.possible_replicas(group, true).into_iter().filter(|&it| it != leader) {
                if !self.is_sick(turn, to.node) {
                    self.send(to, Message::Ledger { group, message: LedgerMessage::WhoLeads });
                }
            }
        }
    }

    /// `peer` turned out not to lead the group.
    pub fn doubt(&mut self, turn: &mut Turn, group: GroupId, peer: Endpoint) {
        let route = &mut self.routes.routes[group as usize];
        route.silent.take_if(|silent| *silent == peer);
        if route.leader == Some(peer) {
            route.leader = None;
            if turn.now < route.early_until {
                // It will announce itself.
                route.probe_after = turn.now + timing::PROBE;
                return;
            }
            turn.counters.leader_searches += 1;
            self.probe(turn, group);
        }
    }

    /// `peer` has handed the group to `handover_target`, which keeps what it is sent until it serves.
    pub fn redirect(
        &mut self,
        turn: &mut Turn,
        group: GroupId,
        peer: Endpoint,
        handover_target: Option<NodeId>,
    ) {
        match handover_target.and_then(|node| turn.endpoint(node, group)) {
            Some(handover_target) if self.routes.leader(group) == Some(peer) => {
                // Its announcement would do this, but we send it requests before that comes.
                self.links.forget_round_trips(handover_target);
                self.routes.learn(group, handover_target);
                self.routes.routes[group as usize].early_until = turn.now + OVERTAKING;
            }
            _ => self.doubt(turn, group, peer),
        }
    }

    /// `peer` has spoken as the group's leader, in no stated term. If its frames are very late, it may have lost the group since.
    pub fn take_for_leader(&mut self, turn: &Turn, group: GroupId, peer: Endpoint) {
        let is_late = self.links.lag(peer, turn.now) > timing::DELAY_BEARABLE;
        if !is_late || self.routes.leader(group).is_none() {
            self.routes.learn(group, peer);
        }
    }

    pub fn hear_announcement(&mut self, group: GroupId, leader: Endpoint, term: u64) {
        let current = self.routes.leader(group).map(|it| it.node);
        let known = &mut self.routes.announced[group as usize];
        // A leader that has called off a handover claims the group again, though its handover target may have won.
        if known.is_some_and(|(node, newest)| term < newest && current == Some(node)) {
            return;
        }
        if known.is_none_or(|(_, newest)| term > newest) {
            *known = Some((leader.node, term));
            self.links.forget_round_trips(leader);
        }
        self.routes.hear_term(group, term);
        self.routes.learn(group, leader);
    }

    /// Tells every lane of the cluster that we have begun to lead the group. `is_first` if nobody has since our start.
    pub fn announce(&mut self, turn: &Turn, group: GroupId, term: u64, is_first: bool) {
        let topology = turn.config.topology.clone();
        // Every route begins with the preferred leader. To tell 600 nodes so of 2,000 groups would swamp their start.
        let is_preferred = topology.placement[group as usize].wanted[0] == turn.config.me.node;
        if is_first && is_preferred && topology.nodes.len() > DIRECT_PEERS_MAX + 1 {
            return self.announce_to(turn, turn.config.me.node, group, term);
        }
        for (node, _) in (0..).zip(&topology.nodes).filter(|(_, info)| !info.retired) {
            self.announce_to(turn, node, group, term);
        }
    }

    pub fn announce_to(&mut self, turn: &Turn, node: NodeId, group: GroupId, term: u64) {
        for lane in 0..turn.config.topology.nodes[usize::from(node)].lanes {
            self.send(Endpoint { node, lane }, Message::Leading { group, term });
        }
    }

    #[cold]
    fn probe(&mut self, turn: &Turn, group: GroupId) {
        let route = &mut self.routes.routes[group as usize];
        if turn.now >= route.probe_after {
            let gap = (timing::PROBE * (1 << route.probes.min(16))).min(timing::PROBE_MAX);
            let lag =
                route.silent.map_or(self.links.lags.usual(), |it| self.links.lag(it, turn.now));
            route.probe_after = turn.now + gap + lag;
            route.probes = route.probes.saturating_add(1);
            // A stand-in seldom leads, and it announces itself if it does.
            let (with_spares, is_early) = (route.probes > 1, route.probes <= SPARING_PROBES);
            let silent = route.silent;
            let is_spared = |&to: &Endpoint| {
                gap < timing::PROBE_MAX && self.is_backed_up(turn, to)
                    || is_early && self.links.lag(to, turn.now) > timing::YOUNG
            };
            let (spared, asked): (Vec<_>, Vec<_>) =
                turn.possible_replicas(group, with_spares).into_iter().partition(is_spared);
            let since = turn.now - LOSS_MEMORY;
            let may_be_missed = |&it: &Endpoint| {
                Some(it) != silent && self.links.has_lost_since(it, since.max(Monotonic::ZERO))
            };
            let unannounced = Vec::from_iter(spared.into_iter().filter(may_be_missed));
            let term = self.routes.announced[group as usize].map_or(0, |it| it.1);
            for to in asked {
                self.send(to, Message::Ledger { group, message: LedgerMessage::WhoLeads });
                for &Endpoint { node, .. } in &unannounced {
                    self.send(to, Message::IsLedBy { group, node, term });
                }
            }
        }
    }

    /// A replica follows `node`, whose announcement we have missed. So it is asked, however late it seems.
    pub fn probe_named(&mut self, turn: &Turn, group: GroupId, node: NodeId) {
        if let (None, Some(to)) = (self.routes.leader(group), turn.endpoint(node, group)) {
            self.send(to, Message::Ledger { group, message: LedgerMessage::WhoLeads });
        }
    }

    /// The replica that a read of the past is cheapest from: on this node, or else in this region.
    pub fn nearby_replica(&mut self, turn: &Turn, group: GroupId) -> Option<Endpoint> {
        let (topology, me) = (&turn.config.topology, turn.config.me.node);
        let nodes = topology.placement[group as usize].wanted.iter().copied();
        // Reversed, so that among equals a follower is chosen and the leader is spared.
        let suits = |&node: &NodeId| {
            turn.is_in_our_region(node) && (node == me || !self.is_sick(turn, node))
        };
        let node = nodes.rev().filter(suits).min_by_key(|&node| node != me)?;
        let peer = topology.endpoint(node, group);
        let is_gone = self.links.was_pinged(peer) && self.links.watch(peer, turn.now);
        (!is_gone).then_some(peer)
    }

    /// The nearby replica has left a read unanswered. Returns whether it still counts as alive.
    pub fn watch_nearby_replica(&mut self, turn: &Turn, group: GroupId) -> bool {
        let peer = self.nearby_replica(turn, group);
        peer.is_some_and(|peer| peer == turn.config.me || !self.links.watch(peer, turn.now))
    }
}
