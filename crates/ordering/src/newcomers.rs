//! A *newcomer* is a node that was added to a cluster, and has never joined or has lost its disk since.
//!
//! Old nodes may be retired before their successors are started. No new line waits for the retired, so they
//! could then tell no time. But a newcomer joins only beside a [sponsor](super::joining), and is none itself.
//! So while every other node says that it has never answered certain newcomers, no line can begin below
//! what all of those others have saved. The newcomers then count as having saved and supported that much.
//!
//! Only a node's first lane is let in or lets others in, so that one lane can speak for the node.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{NodeId, Topology};
use meridian_protocol::wire::Support;

/// What a node's first lane said in an answer that agreed.
pub struct Report {
    pub epoch: u32,
    pub unmet: BTreeSet<NodeId>,
    pub support: Support,
}

#[derive(Default)]
pub struct Newcomers {
    /// Whether our node has ever had a time, as far as it can tell.
    pub has_past: bool,
    /// An earlier boot, or a future that was undone, may have answered the nodes that were added up to
    /// this epoch. None until we have joined, since our file may be as old as our disk.
    known_up_to: Option<u32>,
    met: BTreeSet<NodeId>,
    reports: BTreeMap<NodeId, Report>,
}

/// Nodes that were added up to this epoch need no sponsor, since one machine alone has no proofs to save.
pub fn last_founding_epoch(topology: &Topology) -> u32 {
    let nodes = &topology.nodes;
    nodes.iter().find(|it| it.machine != nodes[0].machine).map_or(u32::MAX, |it| it.joined)
}

impl Newcomers {
    /// `newest` is the newest cluster file that we have, or that any answer has told of.
    pub fn join(&mut self, newest: u32) {
        self.has_past = true;
        self.known_up_to.get_or_insert(newest);
    }

    pub fn stop_reporting(&mut self) {
        self.known_up_to = Some(u32::MAX);
    }

    pub fn meet(&mut self, node: NodeId) {
        self.met.insert(node);
    }

    /// The nodes that need a sponsor, and that we cannot have let in.
    pub fn unmet(&self, topology: &Topology) -> Vec<NodeId> {
        let known = self.known_up_to.unwrap_or(u32::MAX).max(last_founding_epoch(topology));
        let later = (0..).zip(&topology.nodes).filter(|it| it.1.joined > known);
        later.map(|it| it.0).filter(|it| !self.met.contains(it)).collect()
    }

    /// Whether it has said so since it got a file newer than that of `epoch`.
    pub fn is_unmet_by(&self, reporter: NodeId, epoch: u32, node: NodeId) -> bool {
        self.reports.get(&reporter).is_some_and(|it| it.epoch > epoch && it.unmet.contains(&node))
    }

    pub fn forget_reports(&mut self) {
        self.reports.clear();
    }

    pub fn hear(&mut self, from: NodeId, report: Report) {
        self.reports.insert(from, report);
    }

    /// The nodes that nobody has let in, if all the others have said so, and what they count as.
    pub fn unmet_by_all(&self, topology: &Topology) -> Option<(Vec<NodeId>, Support)> {
        let reports = || self.reports.iter().filter(|it| it.1.epoch == topology.epoch);
        let mut unmet = reports().next()?.1.unmet.clone();
        unmet.retain(|node| reports().all(|it| it.0 != node && it.1.unmet.contains(node)));
        let unmet = Vec::from_iter(unmet.range(..topology.nodes.len() as NodeId).copied());
        if unmet.is_empty() || unmet.len() + reports().count() < topology.nodes.len() {
            return None;
        }
        Some((unmet, reports().map(|it| it.1.support).reduce(Support::lower)?))
    }
}
