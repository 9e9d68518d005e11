//! Zones, regions and the number of replicas, as epochs change them.
//!
//! The file's `regions` divides the wallets, and its `replicas` is what the groups were founded with. Neither ever changes.
//! Nodes may be in fewer regions than that, or in more: a region beyond it has replicas, and is no wallet's home.

use std::collections::BTreeSet;

use crate::node_masters::LEARNER;
use crate::validate::is_plain_name;
use crate::{Change, ClusterFile, Edit, Node};

pub const REGIONS_MAX: u16 = 64;
/// The keys of the edits that are read from the history, since placement needs their earlier values too.
pub const REPLICAS: &str = "replicas";
pub(crate) const ZONE: &str = "zone";
/// Clocks keep order with those of other regions only if they expect some. So this comes an epoch before the first.
pub const FAR_REGIONS: &str = "far_regions";
/// Comes once a region is drained: the other regions' masters no longer count its separate ones.
pub const RETIRED_REGION: &str = "retired_region";

impl Edit {
    pub fn new(key: &str, value: impl ToString) -> Self {
        Self { epoch: 0, key: key.to_owned(), value: value.to_string() }
    }

    fn zoned_node(&self) -> Option<&str> {
        self.key.strip_suffix(ZONE)?.strip_suffix('.')
    }

    pub fn moves_replicas(&self) -> bool {
        self.key == REPLICAS || self.zoned_node().is_some()
    }

    pub(crate) fn stays_in_the_history(&self) -> bool {
        self.moves_replicas()
            || [FAR_REGIONS, RETIRED_REGION].contains(&&*self.key)
            || self.learner().is_some()
    }
}

impl ClusterFile {
    /// How many replicas each group is to have.
    pub fn replicas_wanted(&self) -> u32 {
        self.replicas_in(self.epoch)
    }

    pub(crate) fn replicas_in(&self, epoch: u32) -> u32 {
        let last = self.edits_until(epoch).filter(|it| it.key == REPLICAS).last();
        last.and_then(|it| it.value.parse().ok()).unwrap_or(self.replicas)
    }

    pub fn zone_of<'a>(&'a self, node: &'a Node) -> Option<&'a str> {
        self.zone_in(node, self.epoch)
    }

    pub(crate) fn zone_in<'a>(&'a self, node: &'a Node, epoch: u32) -> Option<&'a str> {
        let last = self.edits_until(epoch).filter(|it| it.zoned_node() == Some(&node.name)).last();
        last.map(|it| it.value.as_str()).or(node.zone.as_deref())
    }

    /// One more than the highest region that has wallets, or has ever had a process.
    pub fn region_count(&self) -> u16 {
        let used =
            self.nodes.iter().map(|it| it.region).chain(self.masters.iter().map(|it| it.region));
        used.map(|it| it.saturating_add(1)).fold(self.regions as u16, u16::max)
    }

    /// Those with an active node.
    pub fn active_regions(&self) -> BTreeSet<u16> {
        self.active_nodes().map(|it| it.1.region).collect()
    }

    /// Those whose separate masters are listed and not needed, until the region has a node again. An edit says so, or
    /// else the revocation of all its nodes, with which earlier releases ended a drain.
    pub fn retired_regions(&self) -> BTreeSet<u16> {
        let edits = self.edits.iter().filter(|it| it.key == RETIRED_REGION);
        let edits = edits.filter_map(|it| Some((it.value.parse().ok()?, it.epoch)));
        let said = edits.filter(|&(region, epoch)| self.was_drained(region, epoch, u32::MAX));
        let is_revoked = |node: &Node| {
            node.retired.is_some()
                && self.revocations.iter().any(|it| it.node.as_ref() == Some(&node.name))
        };
        let revoked = self.listed_masters().map(|it| it.region).filter(|&region| {
            let mut nodes = self.nodes.iter().filter(|it| it.region == region).peekable();
            nodes.peek().is_some() && nodes.all(is_revoked)
        });
        said.map(|it| it.0).chain(revoked).collect()
    }

    /// Those whose separate masters still count, although their nodes are all retired.
    pub fn drained_regions(&self) -> BTreeSet<u16> {
        let listed = BTreeSet::from_iter(self.listed_masters().map(|it| it.region));
        let left = &listed - &self.retired_regions();
        left.into_iter().filter(|&it| self.was_drained(it, u32::MAX, u32::MAX)).collect()
    }

    /// Whether nodes have joined that region by the last epoch, and all were retired before the first.
    fn was_drained(&self, region: u16, first: u32, last: u32) -> bool {
        let nodes = || self.nodes.iter().filter(|it| it.region == region && it.joined <= last);
        nodes().next().is_some() && nodes().all(|it| it.retired.is_some_and(|it| it < first))
    }

    /// The epoch from which clocks expect others in far regions.
    pub fn far_regions_since(&self) -> Option<u32> {
        let is_founded_so = self.nodes.iter().any(|it| it.joined == 0 && it.region > 0);
        is_founded_so
            .then_some(0)
            .or_else(|| Some(self.edits.iter().find(|it| it.key == FAR_REGIONS)?.epoch))
    }

    /// The change that adds these nodes. In a region that has no masters, they start theirs together.
    pub fn adding(&self, add: Vec<Node>) -> Change {
        let mut draft = self.clone();
        draft.nodes.extend_from_slice(&add);
        let regions = BTreeSet::from_iter(add.iter().map(|it| it.region));
        let mut start_masters = Vec::new();
        for region in regions.into_iter().filter(|&it| self.masters_in(it).next().is_none()) {
            let first = draft.first_masters(region).into_iter();
            start_masters.extend(first.map(|id| draft.nodes[usize::from(id)].name.clone()));
        }
        Change { add, start_masters, ..Change::default() }
    }

    pub(crate) fn check_places(&self) -> Result<(), String> {
        for edit @ Edit { key, value, epoch } in
            self.edits.iter().filter(|it| it.stays_in_the_history())
        {
            let why = match edit.zoned_node().or(edit.learner()) {
                Some(name) if self.node(name).is_err() => "there is no such node",
                Some(_) if edit.learner().is_some() && value != LEARNER => {
                    "`meridian move-masters` places the masters"
                }
                Some(_) if !is_plain_name(value) => "a zone is letters, digits, `-`, `_` or `.`",
                None if key == RETIRED_REGION
                    && !value.parse().is_ok_and(|it| self.was_drained(it, *epoch, *epoch)) =>
                {
                    "`meridian drain` retires a region"
                }
                None if key == FAR_REGIONS && value != "true" => "it cannot be taken back",
                None if key == REPLICAS && self.replicas == 1 => {
                    "a cluster of one replica stays so; restore a backup into a new one"
                }
                None if key == REPLICAS && !matches!(value.parse(), Ok(3..=7_u32)) => {
                    "it must be from 3 to 7"
                }
                _ => continue,
            };
            return Err(format!("cannot set {edit}: {why}"));
        }
        let since = self.far_regions_since();
        for Node { name, region, joined, zone, .. } in &self.nodes {
            if zone.as_deref().is_some_and(|it| !is_plain_name(it)) {
                return Err(format!(
                    "the zone of `{name}` must be letters, digits, `-`, `_` or `.`"
                ));
            } else if *joined == 0 && u32::from(*region) >= self.regions {
                return Err(format!(
                    "`{name}` is in region {region}, but the regions are 0 to {}",
                    self.regions - 1
                ));
            } else if *joined > 0 && *region > 0 && since.is_none_or(|it| it >= *joined) {
                return Err(format!(
                    "`{name}` is in a second region, which only `meridian add-node` can begin"
                ));
            }
        }
        let founded =
            BTreeSet::from_iter(self.nodes.iter().filter(|it| it.joined == 0).map(|it| it.region));
        match (0..founded.len().max(1) as u16).find(|it| !founded.contains(it)) {
            Some(region) => Err(format!("region {region} has no founding node")),
            None => Ok(()),
        }
    }
}
