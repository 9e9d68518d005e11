//! Masters that run inside the nodes, in each region for which the file lists none, or too few that have no sources.
//!
//! Which nodes run one is part of the history, so all copies of the file agree on it. Each epoch starts or stops
//! one master of a region at most, since only then do the quorums before and after share a master.
//!
//! Before that epoch a master runs as a *learner*: it follows the others, but nobody asks or counts it.

use std::collections::BTreeSet;

use serde::Serializer;

use crate::{Change, ClusterFile, Edit, Master, Node, Result};

/// The key and value of the edit that makes a node a learner: `NAME.master=learner`.
const MASTER: &str = "master";
pub(crate) const LEARNER: &str = "learner";

impl Node {
    pub fn runs_a_master(&self) -> bool {
        self.master_epochs().count() % 2 == 1
    }

    /// Those in which its master has started and stopped, in turn.
    pub fn master_epochs(&self) -> impl Iterator<Item = u32> {
        self.master_from
            .into_iter()
            .chain(self.master_until)
            .chain(self.master_again.iter().copied())
    }

    fn set_master(&mut self, runs: bool, epoch: u32) {
        match (self.master_from, self.master_until) {
            _ if runs == self.runs_a_master() => {}
            (None, _) => self.master_from = Some(epoch),
            (_, None) => self.master_until = Some(epoch),
            _ => self.master_again.push(epoch),
        }
    }

    /// It answers on the UDP port with the number of the node's `peer` port.
    pub(crate) fn master(&self) -> Master {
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

impl Edit {
    pub fn making_a_learner(node: &str) -> Self {
        Self::new(&format!("{node}.{MASTER}"), LEARNER)
    }

    pub(crate) fn learner(&self) -> Option<&str> {
        self.key.strip_suffix(MASTER)?.strip_suffix('.')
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
            for id in self.first_masters(region) {
                self.nodes[usize::from(id)].master_from = Some(0);
            }
        }
        self.derive_masters();
    }

    pub(crate) fn change_masters(&mut self, change: &Change) -> Result<()> {
        for name in &change.start_masters {
            let (id, _) = self.node(name)?;
            self.nodes[usize::from(id)].set_master(true, self.epoch);
        }
        for name in &change.stop_masters {
            let (id, _) = self.node(name)?;
            self.nodes[usize::from(id)].set_master(false, self.epoch);
        }
        self.derive_masters();
        Ok(())
    }

    pub fn is_learner(&self, node: &Node) -> bool {
        let last = node.master_epochs().last();
        !node.runs_a_master()
            && node.retired.is_none()
            && self.edits.iter().any(|it| it.learner() == Some(&node.name) && Some(it.epoch) > last)
    }

    /// All masters have a source, or none has. That may have changed since its own master stopped.
    pub(crate) fn can_run_a_master(&self, node: &Node) -> bool {
        node.master_from.is_none()
            || self.masters.iter().all(|it| it.source.is_some() == node.source.is_some())
    }

    /// The file as it would be if those learners counted. A learner goes by that with itself.
    pub fn counting_learners(&self, is_counted: impl Fn(&str) -> bool) -> Self {
        let mut then = self.clone();
        for node in then.nodes.iter_mut().filter(|it| is_counted(&it.name) && self.is_learner(it)) {
            node.set_master(true, self.epoch);
        }
        then.derive_masters();
        then
    }

    /// The retired nodes that still run a master.
    pub fn retired_masters(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|it| it.retired.is_some() && it.runs_a_master())
    }

    pub(crate) fn check_masters_in_nodes(&self) -> std::result::Result<(), String> {
        for node in &self.nodes {
            let (name, from) = (&node.name, node.master_from);
            let is_in_order = node.master_epochs().is_sorted_by(|a, b| a < b)
                && node.master_epochs().all(|it| (node.joined..=self.epoch).contains(&it))
                && (from.is_some() || node.master_until.is_none())
                && (node.master_until.is_some() || node.master_again.is_empty());
            if !is_in_order {
                return Err(format!(
                    "the `master_from`, `master_until` or `master_again` of `{name}` have been edited"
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
        let spare = spare.filter(|it| it.master_from.is_none() && self.masters_max(it.region) > 0);
        self.masters.iter().cloned().chain(spare.map(Node::master))
    }
}
