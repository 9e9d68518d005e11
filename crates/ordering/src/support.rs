//! A new line may begin without machines that nobody can reach. Those must then have stopped, whatever
//! their masters have told them, and must have said nothing that the new line could fall below.
//!
//! So a clock stays joined only while it has *support*: nodes without which no line can begin have
//! lately agreed with it. And it stamps only a little beyond the proofs that such nodes have saved.
//! Half of the nodes that any one group wants or once wanted are enough, or half the nodes in each of
//! half the regions. A retired node is none, since no new line waits for it.
//!
//! Support is a fact about a line, so a clock may take it from any other that agrees with it.
//!
//! Nodes that have not heard of a cluster file need not wait for the nodes and places that it adds. So those
//! count only once it is [established](Epochs).
//!
//! Nodes that have missed a change may be support by their old file, and none by the new, if it retires them.
//! So a new line is judged by the old file too, until that is *closed*: see [`joining`](super::joining).

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{Endpoint, NodeId, NodeInfo, Topology};
use meridian_protocol::timing;
use meridian_protocol::wire::{ClockAnswer, Support};
use meridian_time::{Interval, Monotonic, Timestamp};

/// Which cluster files the nodes have. One is *established* once no line can begin by an older: every
/// set that could has a node whose answers do not count, since it knows more.
#[derive(Clone, Default)]
pub struct Epochs {
    established: u32,
    each: BTreeMap<NodeId, u32>,
}

impl Epochs {
    pub fn established(&self) -> u32 {
        self.established
    }

    pub fn newest(&self) -> u32 {
        self.each.values().copied().max().unwrap_or_default()
    }

    pub fn of(&self, node: NodeId) -> u32 {
        self.each.get(&node).copied().unwrap_or_default()
    }

    pub fn establish(&mut self, epoch: u32) {
        self.established = self.established.max(epoch);
    }

    pub fn hear(&mut self, topology: &Topology, me: NodeId, from: NodeId, answer: &ClockAnswer) {
        let mut is_news = answer.established > self.established;
        self.establish(answer.established);
        for (node, epoch) in [(from, answer.epoch), (me, topology.epoch)] {
            is_news |= self.each.insert(node, epoch) != Some(epoch);
        }
        if is_news && self.established < topology.epoch {
            self.count(topology);
        }
    }

    /// Nothing of this is saved. Whoever may begin a line after a restart is enough to find it again.
    fn count(&mut self, topology: &Topology) {
        let of = |node| self.each.get(&node).map_or(0, |&it| it.min(topology.epoch));
        for epoch in BTreeSet::from_iter(self.each.keys().map(|&node| of(node))) {
            let has_it = |node| of(node) >= epoch;
            let rest = (0..).zip(&topology.nodes).filter(|it| !it.1.retired && !has_it(it.0));
            if epoch > self.established
                && (is_support(topology, self.established, has_it)
                    || is_quorum(topology, has_it)
                    || !are_two_machines(rest.map(|it| it.1.machine)))
            {
                self.established = epoch;
            }
        }
    }
}

/// What a lane has heard in its present run.
#[derive(Default)]
pub struct Supporters {
    support: Support,
    /// Where our counter stood at its two times. None until it has any.
    agreed_at: Option<Monotonic>,
    saved_at: Option<Monotonic>,
    each: BTreeMap<NodeId, Support>,
}

impl Supporters {
    pub fn support(&self) -> Support {
        self.support
    }

    #[inline]
    pub fn keep_joined(&self, counter: Monotonic) -> bool {
        self.agreed_at.is_some_and(|at| counter - at <= timing::UNSUPPORTED_MAX)
    }

    pub fn have_agreed_since(&self, counter: Monotonic) -> bool {
        self.agreed_at > Some(counter)
    }

    #[inline]
    pub fn cover_stamps(&self, counter: Monotonic) -> bool {
        self.saved_at.is_some_and(|at| counter - at <= timing::UNSUPPORTED_MAX)
    }

    #[inline]
    pub fn are_due(&self, counter: Monotonic) -> bool {
        self.saved_at.is_none_or(|at| counter - at > timing::SUPPORT_RENEWAL)
    }

    pub fn hear(&mut self, node: NodeId, its_own: Support) {
        let known = self.each.entry(node).or_default();
        *known = known.higher(its_own);
    }

    pub fn adopt(&mut self, support: Support, own: Interval, counter: Monotonic) {
        self.support = self.support.higher(support);
        let at = |time| (time > Timestamp::ZERO).then(|| counter - (own.latest - time));
        self.agreed_at = self.agreed_at.max(at(support.agreed));
        self.saved_at = self.saved_at.max(at(support.saved));
    }

    /// It looks at every group, so it is not for every answer.
    pub fn count(&self, topology: &Topology, established: u32) -> Support {
        let mut all = vec![Support::default(); topology.nodes.len()];
        self.each.iter().for_each(|(&node, &it)| all[usize::from(node)] = it);
        Support {
            agreed: indispensable(topology, established, |node| all[usize::from(node)].agreed),
            saved: indispensable(topology, established, |node| all[usize::from(node)].saved),
        }
    }
}

/// Whether these nodes may begin a line by themselves, which is so if the others are no support.
pub fn is_quorum(topology: &Topology, is_member: impl Fn(NodeId) -> bool) -> bool {
    !is_support(topology, topology.epoch, |node| !is_member(node))
}

/// Whether these nodes share one with every quorum, by any file from `epoch` on.
pub fn is_support(topology: &Topology, epoch: u32, is_member: impl Fn(NodeId) -> bool) -> bool {
    indispensable(topology, epoch, is_member)
}

/// Whether these nodes are support to those whose newest file is that of `epoch`.
pub fn was_support(topology: &Topology, epoch: u32, is_member: impl Fn(NodeId) -> bool) -> bool {
    by_halves(topology, epoch, |it| it.is_active_in(epoch), is_member)
}

pub fn are_two_machines(mut machines: impl Iterator<Item = u32>) -> bool {
    machines.next().is_some_and(|first| machines.any(|it| it != first))
}

/// The highest value that has been reached by nodes which are support.
fn indispensable<T: Copy + Default + Ord>(
    topology: &Topology,
    epoch: u32,
    of: impl Fn(NodeId) -> T,
) -> T {
    let of = |node: NodeId| {
        let info = &topology.nodes[usize::from(node)];
        if info.retired || info.joined > epoch { T::default() } else { of(node) }
    };
    // By an older file the retired may still be among them.
    by_halves(topology, epoch, |it| !it.retired || epoch < topology.epoch, of)
}

fn by_halves<T: Copy + Default + Ord>(
    topology: &Topology,
    epoch: u32,
    is_listed: impl Fn(&NodeInfo) -> bool,
    of: impl Fn(NodeId) -> T,
) -> T {
    // A group may work on with less than half of its wanted nodes, through stand-ins. So regions count too.
    let mut regions = BTreeMap::<_, Vec<T>>::new();
    for (node, info) in (0..).zip(&topology.nodes).filter(|it| is_listed(it.1)) {
        regions.entry(info.region).or_default().push(of(node));
    }
    let mut scratch = vec![];
    let mut by_half = |values: &mut dyn Iterator<Item = T>| {
        scratch.clear();
        scratch.extend(values);
        scratch.sort_unstable();
        scratch.get(scratch.len() / 2).copied().unwrap_or_default()
    };
    let regions: Vec<T> = regions.into_values().map(|it| by_half(&mut it.into_iter())).collect();
    let by_regions = by_half(&mut regions.into_iter());
    // Nodes that have missed a change still count by the places from before it.
    let places = topology.placement.iter().flat_map(|it| it.places_up_to(epoch));
    places.map(|it| by_half(&mut it.iter().copied().map(&of))).fold(by_regions, T::max)
}

/// Whom a lane asks first: the replicas of a group of its own, with which it speaks anyway.
pub fn usual_supporters(topology: &Topology, me: Endpoint) -> Vec<Endpoint> {
    let groups = topology.placement.len() as u32;
    let wanted = |group: u32| &topology.placement[group as usize].wanted;
    let is_ours = |&it: &u32| wanted(it).contains(&me.node) && topology.endpoint(me.node, it) == me;
    let group = (0..groups).find(is_ours).unwrap_or(u32::from(me.node) % groups);
    wanted(group).iter().map(|&node| topology.endpoint(node, group)).collect()
}
