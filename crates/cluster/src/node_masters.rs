//! Masters that run inside the nodes, in each region for which the file lists none, or too few that have no sources.
//!
//! Which nodes run one is part of the history, so all copies of the file agree on it. Each epoch starts or stops
//! one master of a region at most, since only then do the quorums before and after share a master.

use std::collections::BTreeSet;

use meridian_model::NodeId;
use serde::Serializer;

use crate::{Change, ClusterFile, Master, Node, Result};

/// With fewer, the loss of one would stop the time even where none may lie.
const WANTED_MIN: usize = 3;
/// The most that a clock asks, less one for a move.
const WANTED_MAX: usize = 31;

impl Node {
    pub fn runs_a_master(&self) -> bool {
        self.master_from.is_some() && self.master_until.is_none()
    }

    /// It answers on the UDP port with the number of the node's `peer` port.
    fn master(&self) -> Master {
        Master {
            name: self.name.clone(),
            region: self.region,
            machine: self.machine.clone(),
            address: self.peer.clone(),
            control: Some(self.control.clone()),
            bind: self.bind,
            source: self.source.clone(),
            source_key: self.source_key.clone(),
            is_in_node: true,
            external: false,
            keyless: false,
        }
    }
}

/// The others follow from the nodes.
pub(crate) fn serialize_listed<S: Serializer>(
    masters: &[Master],
    to: S,
) -> std::result::Result<S::Ok, S::Error> {
    to.collect_seq(masters.iter().filter(|it| !it.is_in_node))
}

pub(crate) fn lists_none(masters: &[Master]) -> bool {
    masters.iter().all(|it| it.is_in_node)
}

impl ClusterFile {
    /// The masters that are processes of their own.
    pub fn listed_masters(&self) -> impl Iterator<Item = &Master> {
        self.masters.iter().filter(|it| !it.is_in_node)
    }

    pub fn has_masters_in_nodes(&self, region: u16) -> bool {
        self.listed_masters().all(|it| it.region != region)
    }

    /// Brings `masters` into line with the nodes.
    pub(crate) fn derive_masters(&mut self) {
        self.masters.retain(|it| !it.is_in_node);
        self.masters.extend(self.nodes.iter().filter(|it| it.runs_a_master()).map(Node::master));
    }

    /// For a new cluster.
    pub(crate) fn choose_masters(&mut self) {
        for region in 0..self.regions as u16 {
            while let Some(id) = self.vacancy(region, |_| true) {
                self.nodes[usize::from(id)].master_from = Some(0);
            }
        }
        self.derive_masters();
    }

    pub(crate) fn change_masters(&mut self, change: &Change) -> Result<()> {
        for name in &change.start_masters {
            let (id, _) = self.node(name)?;
            self.nodes[usize::from(id)].master_from.get_or_insert(self.epoch);
        }
        for name in &change.stop_masters {
            let (id, _) = self.node(name)?;
            self.nodes[usize::from(id)].master_until.get_or_insert(self.epoch);
        }
        self.derive_masters();
        Ok(())
    }

    /// Up to how many masters the region's nodes make up. With 3f+1, order rests on no source even while f of them lie.
    fn masters_wanted(&self, region: u16) -> usize {
        let enough = (3 * self.settings.liars as usize + 1).min(WANTED_MAX);
        if self.has_masters_in_nodes(region) {
            enough.max(WANTED_MIN)
        } else if self.has_time_sources() {
            0
        } else {
            enough
        }
    }

    /// The node that should start a master next, if the region's active nodes have too few.
    pub(crate) fn vacancy(&self, region: u16, is_up: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let active = || self.active_nodes().filter(|it| it.1.region == region);
        let listed = self.listed_masters().filter(|it| it.region == region).map(|it| &it.machine);
        let in_nodes = active().filter(|it| it.1.runs_a_master()).map(|it| &it.1.machine);
        let taken = BTreeSet::from_iter(listed.chain(in_nodes));
        let is_short = taken.len() < self.masters_wanted(region);
        let is_free = |node: &Node| node.master_from.is_none() && !taken.contains(&node.machine);
        let in_its_zone = |node: &Node| {
            let zone = self.zone_of(node);
            active()
                .filter(|it| zone.is_some() && it.1.runs_a_master() && self.zone_of(it.1) == zone)
                .count()
        };
        let free = active().filter(|&(id, node)| is_short && is_free(node) && is_up(id));
        free.min_by_key(|it| in_its_zone(it.1)).map(|it| it.0)
    }

    /// The retired nodes that still run a master.
    pub fn retired_masters(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|it| it.retired.is_some() && it.runs_a_master())
    }

    /// The next step that takes each region's masters off its retired nodes and onto enough active ones. It is empty
    /// if none is needed, or if the nodes that could take one are down.
    pub fn next_move_of_masters(&self, is_up: impl Fn(NodeId) -> bool) -> Change {
        let mut change = Change::default();
        for region in 0..self.region_count() {
            let count = self.masters_in(region).count();
            let leaving = self.retired_masters().filter(|it| it.region == region);
            // No clock is left to need a quorum of them.
            if !self.active_regions().contains(&region) {
                change.stop_masters.extend(leaving.map(|it| it.name.clone()));
                continue;
            }
            // One that is down goes first, since it helps no quorum.
            let leaving = leaving.min_by_key(|it| self.node(&it.name).is_ok_and(|it| is_up(it.0)));
            let stop = leaving.map(|it| it.name.clone()).filter(|name| {
                self.with(&Change { stop_masters: vec![name.clone()], ..Change::default() }).is_ok()
            });
            match self.vacancy(region, &is_up) {
                Some(id) if stop.is_none() || count <= 2 * self.settings.liars as usize + 1 => {
                    change.start_masters.push(self.nodes[usize::from(id)].name.clone());
                }
                _ => change.stop_masters.extend(stop),
            }
        }
        change
    }

    /// All those steps in one. It is sound only if no master that it stops is running.
    pub fn whole_move_of_masters(&self, is_up: impl Fn(NodeId) -> bool) -> Result<Change> {
        let (mut whole, mut then) = (Change::default(), self.clone());
        loop {
            let step = then.next_move_of_masters(&is_up);
            if step == Change::default() {
                return Ok(whole);
            }
            then = then.with(&step)?;
            whole.extend(step);
        }
    }

    pub(crate) fn check_masters_in_nodes(&self) -> std::result::Result<(), String> {
        for node in &self.nodes {
            let (name, from, until) = (&node.name, node.master_from, node.master_until);
            let is_in_order = from.is_none_or(|it| (node.joined..=self.epoch).contains(&it))
                && until.is_none_or(|it| from.is_some_and(|from| from < it) && it <= self.epoch);
            if !is_in_order {
                return Err(format!(
                    "the `master_from` and `master_until` of `{name}` have been edited"
                ));
            } else if !self.has_masters_in_nodes(node.region)
                && from.is_none()
                && node.source.is_some()
            {
                return Err(format!(
                    "region {} lists [[masters]], so its node `{name}` runs none and has no `source`",
                    node.region
                ));
            }
        }
        for region in self.active_regions().into_iter().filter(|&it| self.has_masters_in_nodes(it))
        {
            let active = self.active_nodes().filter(|it| it.1.region == region);
            let machines = BTreeSet::from_iter(active.map(|it| &it.1.machine)).len() as u64;
            let (liars, needed) = (self.settings.liars, 2 * u64::from(self.settings.liars) + 1);
            if machines < needed {
                return Err(format!(
                    "region {region} runs its time masters in its nodes, and has those on {machines} machines, but \
                     `liars = {liars}` needs {needed}. Give it that many or none, or allow fewer liars. A new cluster can \
                     also list masters of their own"
                ));
            }
        }
        Ok(())
    }

    /// Every master that there is, or that a node may come to run.
    pub(crate) fn possible_masters(&self) -> impl Iterator<Item = Master> {
        let spare = self.active_nodes().map(|it| it.1);
        let spare =
            spare.filter(|it| it.master_from.is_none() && self.masters_wanted(it.region) > 0);
        self.masters.iter().cloned().chain(spare.map(Node::master))
    }
}
