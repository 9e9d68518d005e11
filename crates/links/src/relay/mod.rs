//! Which link a frame takes. The daemon's transport and the simulator's both ask a [`Router`].
//!
//! There is one rule, at any size and for any frame: **it takes its usual link unless that is late,
//! and leaves a late link only for a way that is known to work.** The usual link is the one to its
//! receiver, or in a large cluster that to a [hub](relays).
//!
//! A link is *late* when what we sent has had no receipt for a while, which shows a cut either way.
//! We then *seek* the peer through our other neighbours, and the one by which its answer first
//! comes back is the *detour*. A neighbour passes a seek on as it would any frame, by a detour of its
//! own if need be, so longer ways come about by themselves. A peer that is dead, paused or merely
//! slow answers no sooner by another way, so nobody's traffic goes round in search of it.
//!
//! A connection costs a handshake, and while a large cluster starts most relays are late. So frames leave
//! the hubs for only so many new links a second, and those are closed again once they are idle.
//!
//! Where machines are short of CPU, all links are late. Seeks and new connections would make them later, so both are rationed.
//!
//! When a way changes, frames may be lost or overtaken. Their receivers allow for both.

mod hubs;
#[cfg(test)]
mod tests;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::NodeId;
use meridian_time::Span;

pub use hubs::{Relays, beat, relays};
pub use meridian_protocol::batching::DIRECT_PEERS_MAX;

/// The times below are counted in these, so that a pause of our own is not blamed on a peer.
pub const LINK_TICK: Span = Span::from_millis(50);
/// A receipt waits this long for a frame to go with. That is longer than between two heartbeats.
const RECEIPT_TICKS: u32 = 3;
/// It leaves time for a receipt to cross between regions. Frames that were lost meanwhile are sent
/// again only later, and so by the detour.
const LATE_TICKS: u32 = 6;
const _: () = assert!(
    LINK_TICK.as_nanos() * (LATE_TICKS as i64 + 2) < meridian_protocol::timing::RESEND.as_nanos()
);
/// TCP alone would retry into a cut ever more rarely, and so outlast it by minutes.
const HANG_UP_TICKS: u32 = 50;
/// A new connection cures no peer that is only slow. So each that has not helped doubles that time, up to so often.
const HANG_UP_DOUBLINGS: u32 = 4;
/// Between two tries of a late link that frames avoid, and between seeks that go on failing.
const RETRY_TICKS: u32 = 10;
/// Between two knocks on a relay, so that the hubs are connected before a load needs it.
const RELAY_CHECK_TICKS: u32 = 100;
/// For this long after an urgent frame between two nodes, theirs is the usual link for all frames.
const DIRECT_TICKS: u32 = 200;
/// A node earns one new link past its usual relays in this time, and can save up so many.
const SHORTCUT_TICKS: u32 = 20;
const SHORTCUTS_MAX: u32 = 64;
/// Such a link is closed when it has carried nothing for this long.
const IDLE_TICKS: u32 = 400;
/// How many neighbours are tried at once.
const SEEKS: usize = 4;
/// A node earns so many seeks in each tick, and can save up so many.
const SEEKS_EARNED: usize = 6;
const SEEKS_SAVED_MAX: usize = 1_024;
/// The usual way has two relays, and each end may need a detour.
const RELAYS_MAX: u8 = 4;

/// What a frame carries for the nodes that pass it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RelayHeader {
    /// It waits for no company, and its sender does not use the hubs.
    pub is_urgent: bool,
    pub relays_left: u8,
}

impl RelayHeader {
    pub fn new(is_urgent: bool) -> Self {
        Self { is_urgent, relays_left: RELAYS_MAX }
    }
}

/// What routers say to each other. It travels as a frame does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Signal {
    /// Only earns a receipt, and makes the connection if there is none.
    Knock,
    /// Its sender handed it to the neighbour `through`.
    Seek {
        through: NodeId,
    },
    Found {
        through: NodeId,
    },
    /// Its sender is [sick](meridian_protocol::ports::Sickness), and had better not relay.
    Sick,
}

impl Signal {
    pub fn encode(self) -> Vec<u8> {
        borsh::to_vec(&self).expect("it has no lists")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        borsh::from_slice(bytes).ok()
    }
}

/// What a router wants done on the link to one neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkAction {
    /// Write to it even if no frame is waiting, since a receipt is due.
    Write,
    Signal {
        to: NodeId,
        way: RelayHeader,
        signal: Signal,
    },
    /// Give up the connection, and what waits for it.
    HangUp,
}

#[derive(Clone, Default)]
struct Link {
    is_connected: bool,
    /// A receipt was overdue, or a connection failed, and none has come since.
    is_late: bool,
    /// The ticks since we began to wait for a receipt, and to owe one.
    awaited: Option<u32>,
    owed: Option<u32>,
    /// Since the last receipt that came in time.
    hang_ups: u32,
    direct_until: u32,
    is_relay: bool,
    /// Frames may leave the usual relays for it.
    is_shortcut: bool,
    /// As a spare relay that was late, since the last knock. No frame would show that it is back.
    was_passed_over: bool,
    used_at: u32,
    sick_until: u32,
    detour: Option<NodeId>,
    /// The most relays that were left to a frame which wanted the link since the last seek. A seek
    /// gets no more, so those that seeks give rise to die out.
    wanted: u8,
    unanswered_seeks: u32,
    sought_at: u32,
    seek_at: u32,
}

impl Link {
    fn works(&self) -> bool {
        self.is_connected && !self.is_late
    }
}

/// One node's knowledge of its links.
#[derive(Default)]
pub struct Router {
    me: NodeId,
    /// By node, as are `links`.
    relays: Vec<Relays>,
    links: Vec<Option<Link>>,
    /// The nodes that have a link.
    neighbours: Vec<NodeId>,
    ticks: u32,
    /// How many neighbours have been tried, so that each has its turn.
    tried: usize,
    /// The ticks up to this one have been spent on shortcuts.
    spent_until: u32,
    seeks_spent: usize,
    /// For the driver to set before each tick.
    pub is_sick: bool,
}

impl Router {
    /// At the start, and whenever the cluster changes.
    pub fn lay_out(&mut self, me: NodeId, relays: Vec<Relays>) {
        self.links.iter_mut().flatten().for_each(|link| link.is_relay = false);
        relays
            .iter()
            .flat_map(|it| it.usual)
            .flatten()
            .for_each(|it| self.link(it).is_relay = true);
        (self.me, self.relays) = (me, relays);
    }

    /// The neighbour to hand a frame to. `last` is the one that it came from, or we if it is new.
    /// It counts the step.
    #[inline]
    pub fn route(&mut self, last: NodeId, to: NodeId, way: &mut RelayHeader) -> NodeId {
        let is_direct = way.is_urgent && last == self.me;
        if is_direct {
            self.link(to).direct_until = self.ticks + DIRECT_TICKS;
        }
        let usual = if is_direct || way.relays_left == 0 { to } else { self.usual(last, to) };
        let link = self.link(usual);
        link.wanted = link.wanted.max(way.relays_left);
        let next = link.detour.filter(|_| way.relays_left > 0).unwrap_or(usual);
        way.relays_left = way.relays_left.saturating_sub(1);
        self.await_receipt(next);
        next
    }

    #[inline]
    fn await_receipt(&mut self, neighbour: NodeId) {
        let now = self.ticks;
        let link = self.link(neighbour);
        link.awaited.get_or_insert(0);
        link.used_at = now;
    }

    /// A node that is short of CPU is slow to take calls, and each one makes it slower. So frames do
    /// not leave the usual relays, however late they are, for a link that has yet to be made.
    fn usual(&mut self, last: NodeId, to: NodeId) -> NodeId {
        let of = |node: NodeId| self.relays.get(usize::from(node)).copied().unwrap_or_default();
        let Relays { mut usual, spare, .. } = of(to);
        let is_its_hub = usual[0] == Some(to);
        // A hub turns to a standby only when it has given up on the receiver's own hub.
        if usual[1] == Some(to) && of(last).is_hub {
            usual.reverse();
        }
        // A relay that gives us its frames cannot pass them on itself, unless it is the standby and tried us first.
        let relays = usual.map(|relay| relay.filter(|&relay| relay != last || is_its_hub));
        let first = |suits: &dyn Fn(&Link) -> bool| {
            relays.into_iter().flatten().find(|&relay| self.known(relay).is_some_and(suits))
        };
        let own_works = self.known(to).is_some_and(Link::works);
        let well = first(&|link| !link.is_late && link.sick_until <= self.ticks);
        let best = match well.or_else(|| first(&|link| !link.is_late)) {
            _ if own_works && self.is_direct(to) => to,
            Some(relay) => relay,
            None if own_works || relays.contains(&None) => to,
            None => first(&|link| link.detour.is_some())
                .or_else(|| first(&|link| link.is_connected))
                .unwrap_or(to),
        };
        match relays.into_iter().flatten().next() {
            Some(relay) if best == to && !own_works && !relays.contains(&Some(to)) => {
                let mut spare = spare.into_iter().flatten().filter(|&it| it != last);
                let spare = spare.find(|&it| self.may_try(it));
                spare.or_else(|| self.open_shortcut(to).then_some(to)).unwrap_or(relay)
            }
            _ => best,
        }
    }

    fn may_try(&mut self, spare: NodeId) -> bool {
        let link = self.link(spare);
        link.was_passed_over |= link.is_late;
        link.works() || !link.is_late && self.open_shortcut(spare)
    }

    /// Returns whether frames may leave the usual relays for `peer`.
    fn open_shortcut(&mut self, peer: NodeId) -> bool {
        let saved_since =
            self.spent_until.max(self.ticks.saturating_sub(SHORTCUTS_MAX * SHORTCUT_TICKS));
        if !self.link(peer).is_shortcut && saved_since + SHORTCUT_TICKS <= self.ticks {
            (self.link(peer).is_shortcut, self.spent_until) = (true, saved_since + SHORTCUT_TICKS);
        }
        self.link(peer).is_shortcut
    }

    /// Whether the link to `peer` is to no usual relay, and has been idle for so many ticks. One that has ever had
    /// an urgent frame is not: two followers say little to each other until they must elect a leader at once.
    fn is_spare(&self, peer: NodeId, idle_ticks: u32) -> bool {
        let is_idle = |it: &Link| {
            !it.is_relay && it.direct_until == 0 && self.ticks - it.used_at >= idle_ticks
        };
        self.known(peer).is_some_and(is_idle)
            && self.relays.get(usize::from(peer)).is_some_and(|it| *it != Relays::default())
    }

    /// Whether an urgent frame has lately gone between us and `peer`. Such a link does not wait for company.
    pub fn is_direct(&self, peer: NodeId) -> bool {
        self.known(peer).is_some_and(|link| link.direct_until > self.ticks)
    }

    pub fn connected(&mut self, peer: NodeId) {
        let now = self.ticks;
        let link = self.link(peer);
        (link.is_connected, link.used_at) = (true, now);
        link.awaited = link.awaited.map(|ticks| ticks.min(LATE_TICKS));
    }

    /// A connection, or a call, has ended. Returns whether that is a fault: either end may close an idle link.
    pub fn broke(&mut self, peer: NodeId) -> bool {
        if self.is_spare(peer, IDLE_TICKS / 2) {
            *self.link(peer) = Link::default();
            return false;
        }
        let link = self.link(peer);
        (link.is_connected, link.is_late, link.awaited, link.owed) = (false, true, None, None);
        true
    }

    /// Before each write: whether it is to carry a receipt.
    pub fn take_receipt(&mut self, peer: NodeId) -> bool {
        self.link(peer).owed.take().is_some()
    }

    /// After each read. Part of a long frame counts as `has_frames`, and so does a signal.
    pub fn read(&mut self, peer: NodeId, has_receipt: bool, has_frames: bool) {
        let now = self.ticks;
        let link = self.link(peer);
        if has_receipt {
            if !link.is_late {
                link.hang_ups = 0;
            }
            (link.is_late, link.awaited, link.detour) = (false, None, None);
            (link.wanted, link.unanswered_seeks, link.seek_at) = (0, 0, 0);
        }
        if has_frames {
            link.owed.get_or_insert(0);
            link.used_at = now;
        }
    }

    /// An urgent frame for us has come straight from its sender.
    pub fn heard_directly(&mut self, peer: NodeId) {
        self.link(peer).direct_until = self.ticks + DIRECT_TICKS;
    }

    /// Takes a signal for us, which came by the link to `neighbour`. Returns what to do on that link.
    pub fn hear(&mut self, neighbour: NodeId, from: NodeId, signal: Signal) -> Option<LinkAction> {
        match signal {
            Signal::Knock => None,
            Signal::Sick => {
                self.link(from).sick_until = self.ticks + HANG_UP_TICKS;
                None
            }
            Signal::Seek { through } => {
                Some(self.signal(neighbour, from, RELAYS_MAX, Signal::Found { through }))
            }
            Signal::Found { through } => {
                let works = self.known(through).is_some_and(Link::works);
                let link = self.link(from);
                if works && link.is_late && *link.detour.get_or_insert(through) == through {
                    (link.unanswered_seeks, link.seek_at) = (0, 0);
                }
                None
            }
        }
    }

    /// Every [`LINK_TICK`]. Returns what to do, and on the link to which neighbour.
    pub fn tick(&mut self) -> Vec<(NodeId, LinkAction)> {
        let mut errands = vec![];
        let mut sought = vec![];
        self.ticks += 1;
        self.seeks_spent = self.seeks_spent.saturating_sub(SEEKS_EARNED);
        for at in 0..self.neighbours.len() {
            let (peer, now) = (self.neighbours[at], self.ticks);
            let is_spare = self.is_spare(peer, IDLE_TICKS);
            let link = self.link(peer);
            [&mut link.awaited, &mut link.owed].into_iter().flatten().for_each(|it| *it += 1);
            link.is_late |= link.awaited >= Some(LATE_TICKS);
            let patience = HANG_UP_TICKS << link.hang_ups;
            if link.is_connected && (is_spare || link.awaited >= Some(patience)) {
                link.hang_ups = (link.hang_ups + 1).min(HANG_UP_DOUBLINGS);
                errands.push((peer, LinkAction::HangUp));
                self.broke(peer);
                continue;
            }
            if link.owed >= Some(RECEIPT_TICKS) {
                errands.push((peer, LinkAction::Write));
            }
            let every = if link.is_late { RETRY_TICKS } else { RELAY_CHECK_TICKS };
            if (link.is_relay || link.detour.is_some() || link.was_passed_over) && now % every == 1
            {
                (link.wanted, link.was_passed_over) = (RELAYS_MAX, false);
                errands.push((peer, self.signal(peer, peer, 1, Signal::Knock)));
            }
            // A node is a relay for those that are its own relays, and for few others.
            if self.is_sick && self.link(peer).is_relay && now % RETRY_TICKS == 0 {
                errands.push((peer, self.signal(peer, peer, 1, Signal::Sick)));
            }
            let link = self.link(peer);
            if link.is_late && link.wanted > 0 && now >= link.seek_at {
                sought.push((link.sought_at, peer));
            }
        }
        sought.sort_by_key(|it| it.0);
        for (_, peer) in sought {
            if self.seeks_spent < SEEKS_SAVED_MAX {
                self.seek(peer, &mut errands);
            }
        }
        errands
    }

    /// A detour is kept only for as long as seeks come back by it.
    fn seek(&mut self, peer: NodeId, errands: &mut Vec<(NodeId, LinkAction)>) {
        let works = |node: &NodeId| self.known(*node).is_some_and(Link::works);
        let mut ways: Vec<_> = self.neighbours.iter().copied().filter(works).collect();
        let (now, tried) = (self.ticks, self.tried);
        let link = self.link(peer);
        let is_stale = link.unanswered_seeks >= LATE_TICKS;
        if link.detour.take_if(|through| is_stale || !ways.contains(through)).is_some() {
            link.unanswered_seeks = 0;
        }
        (link.unanswered_seeks, link.sought_at) = (link.unanswered_seeks + 1, now);
        link.seek_at = now + if link.unanswered_seeks < RETRY_TICKS { 1 } else { RETRY_TICKS };
        let relays = std::mem::take(&mut link.wanted);
        if let Some(through) = link.detour {
            ways = vec![through];
        } else if ways.len() > SEEKS {
            ways = ways.iter().cycle().skip(tried % ways.len()).take(SEEKS).copied().collect();
            self.tried += SEEKS;
        }
        self.seeks_spent += ways.len();
        for through in ways {
            errands.push((through, self.signal(through, peer, relays, Signal::Seek { through })));
        }
    }

    fn signal(&mut self, neighbour: NodeId, to: NodeId, relays: u8, signal: Signal) -> LinkAction {
        self.await_receipt(neighbour);
        LinkAction::Signal {
            to,
            way: RelayHeader { is_urgent: false, relays_left: relays - 1 },
            signal,
        }
    }

    /// The peers that are alive but out of reach by their own link, each with its detour.
    pub fn detours(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.neighbours.iter().filter_map(|&peer| Some((peer, self.known(peer)?.detour?)))
    }

    pub fn connected_peers(&self) -> usize {
        self.links.iter().flatten().filter(|link| link.is_connected).count()
    }

    fn known(&self, peer: NodeId) -> Option<&Link> {
        self.links.get(usize::from(peer))?.as_ref()
    }

    #[inline]
    fn link(&mut self, peer: NodeId) -> &mut Link {
        let at = usize::from(peer);
        if self.links.len() <= at {
            self.links.resize(at + 1, None);
        }
        self.links[at].get_or_insert_with(|| {
            self.neighbours.push(peer);
            Link::default()
        })
    }
}
