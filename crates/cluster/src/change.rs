//! Changing the nodes, pins or credentials of a running cluster. Each change is a new epoch of the file.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs::File;

use meridian_model::{GroupId, NodeId, Topology};
use serde::{Deserialize, Serialize};

use crate::write_off::Fence;
use crate::{
    Author, ClusterFile, Edit, Error, Grant, Node, Pin, Result, Revocation, Upgrade, pieces,
};

/// What one epoch changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Change {
    /// The name of the operator's token: see [`Author`].
    pub by: Option<String>,
    pub add: Vec<Node>,
    pub retire: Vec<String>,
    /// Revoked nodes whose copies a write-off needs: see [`Node::survivor`].
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub survivors: Vec<String>,
    /// The nodes that begin to run a time master, and those that cease to.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub start_masters: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub stop_masters: Vec<String>,
    pub pin: Vec<Lead>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub edits: Vec<Edit>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tokens: Vec<Grant>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub revoke: Vec<Revocation>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub write_offs: Vec<Fence>,
    /// Only in a vote that an earlier release has saved.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub formats: Vec<Upgrade>,
}

/// A group, and the node that is to lead it. It becomes a [`Pin`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lead {
    pub group: GroupId,
    pub node: NodeId,
    pub extra_load: u16,
}

/// What makes a group hot is mostly credits, and such a record costs about this part of an ordinary
/// one, which brings a client's request and reads with it.
const HOT_RECORD_SHARE: f64 = 0.5;

/// A group leaves its node only for one that is this much better, since a move copies its data.
const STAYING: f64 = 1.15;

/// A node that takes this much longer than most is given fewer groups.
const SLOW: f64 = 1.15;

/// Whether a group's extra load has changed by more than noise would.
fn has_changed(before: u16, now: f64) -> bool {
    (now - f64::from(before)).abs() > (f64::from(before) / 4.0).max(0.75)
}

impl Change {
    /// The same, with a new tag for each node that it adds, and a record of its addresses.
    pub fn tagged(&self) -> Self {
        self.with_tags(|| Some(crate::secrets::random_hex::<8>()))
    }

    /// Whether both ask for the same, as a command and its repetition do, whoever gives that.
    pub fn repeats(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|it| Self { by: None, ..it.with_tags(|| None) });
        ours == theirs
    }

    fn with_tags(&self, tag: impl Fn() -> Option<String>) -> Self {
        let add = self.add.iter().map(|node| {
            let addresses = [&node.api, &node.peer, &node.http, &node.control].map(Clone::clone);
            Node { tag: tag(), added_at: Some(addresses), ..node.clone() }
        });
        Self { add: add.collect(), ..self.clone() }
    }

    /// In words that follow "it".
    pub fn describe(&self) -> String {
        let added = self.add.iter().map(|node| format!("adds {} on {}", node.name, node.api.host));
        let retired = self.retire.iter().map(|name| format!("retires {name}"));
        let pinned = self.pin.first().map(|_| format!("pins {} groups", self.pin.len()));
        let marked = self.survivors.iter().map(|name| format!("marks {name} as a survivor"));
        let tokens = self.tokens.iter().map(|it| format!("adds the {} token {}", it.role, it.name));
        let revoked = self.revoke.iter().flat_map(|it| it.token.iter().chain(&it.node));
        let credentials = tokens.chain(revoked.map(|name| format!("revokes {name}")));
        let started =
            self.start_masters.iter().map(|name| format!("starts a time master in {name}"));
        let stopped =
            self.stop_masters.iter().map(|name| format!("stops the time master in {name}"));
        let all = added
            .chain(retired)
            .chain(started)
            .chain(stopped)
            .chain(marked)
            .chain(pinned)
            .chain(self.edits.iter().map(|it| format!("sets {it}")))
            .chain(credentials);
        let fences = self
            .write_offs
            .iter()
            .map(|it| format!("begins generation {} of {} groups", it.generation, it.groups.len()));
        let upgrades =
            self.formats.iter().map(|it| format!("records the upgrade to {}", it.release));
        all.chain(fences).chain(upgrades).collect::<Vec<_>>().join(", ")
    }

    pub fn to_text(&self) -> std::result::Result<String, String> {
        toml::to_string(self).map_err(|error| error.to_string())
    }

    pub fn parse(text: &str) -> std::result::Result<Self, String> {
        pieces::parse(text, Self::extend)
    }

    pub(crate) fn extend(&mut self, more: Self) {
        self.add.extend(more.add);
        self.retire.extend(more.retire);
        self.survivors.extend(more.survivors);
        self.start_masters.extend(more.start_masters);
        self.stop_masters.extend(more.stop_masters);
        self.pin.extend(more.pin);
        self.edits.extend(more.edits);
        self.tokens.extend(more.tokens);
        self.revoke.extend(more.revoke);
        self.write_offs.extend(more.write_offs);
        self.formats.extend(more.formats);
    }
}

impl Lead {
    /// Which of several fast nodes is chosen is a matter of noise, so that is not compared.
    pub fn is_much_like(&self, other: &Self) -> bool {
        self.group == other.group
            && self.extra_load.abs_diff(other.extra_load) <= 1 + self.extra_load / 4
    }
}

impl ClusterFile {
    /// The next epoch. Nothing is written.
    pub fn with(&self, change: &Change) -> Result<Self> {
        let mut next = self.clone();
        next.epoch += 1;
        let epoch = next.epoch;
        next.nodes.extend(change.add.iter().map(|node| Node { joined: epoch, ..node.clone() }));
        for name in &change.retire {
            let (id, _) = next.node(name)?;
            next.nodes[usize::from(id)].retired.get_or_insert(epoch);
        }
        for name in &change.survivors {
            let (id, _) = next.node(name)?;
            next.nodes[usize::from(id)].survivor.get_or_insert(epoch);
        }
        next.change_masters(change)?;
        for edit in &change.edits {
            let refused = |why| Error::BadChange { problem: format!("cannot set {edit}: {why}") };
            next.apply_edit(edit).map_err(refused)?;
            next.edits.push(Edit { epoch, ..edit.clone() });
        }
        next.add_credentials(change);
        next.authors.extend(change.by.clone().map(|token| Author { epoch, token }));
        next.write_offs.extend(change.write_offs.iter().map(|it| Fence { epoch, ..it.clone() }));
        next.formats.extend(change.formats.iter().map(|it| Upgrade { epoch, ..it.clone() }));
        let mut names_bytes = 0;
        for &Lead { group, node, extra_load } in &change.pin {
            let unknown = || Error::NoSuch { kind: "node", name: node.to_string() };
            let node = next.nodes.get(usize::from(node)).ok_or_else(unknown)?.name.clone();
            // A short change can repeat a long name.
            names_bytes += node.len();
            self.check_fits_a_message(names_bytes)?;
            next.pins.push(Pin { epoch, group, node, extra_load });
        }
        crate::validate::check(&next).map_err(|problem| Error::BadChange { problem })?;
        next.check_release()?;
        Ok(next)
    }

    /// Applies `change` to the file as it now is on disk, and asks no node. That is sound only for
    /// a file that every node reads, and that nobody else changes.
    pub fn commit(&self, change: &Change) -> Result<Self> {
        let _lock = self.lock_for_change()?;
        let current = Self::load(&self.path)?;
        let next = current.with(&change.tagged())?;
        next.certify_joiners(next.epoch)?;
        current.adopt(&next)
    }

    /// Makes the editors of one copy take turns. The file itself is replaced, so it cannot be the lock.
    pub fn lock_for_change(&self) -> Result<File> {
        self.check_is_on_disk()?;
        let lock = File::open(self.folder()).and_then(|it| it.lock().map(|()| it));
        lock.map_err(Error::io("lock", self.folder()))
    }

    /// Makes keys for the nodes that joined in `epoch`, unless they have them.
    pub fn certify_joiners(&self, epoch: u32) -> Result<()> {
        let Some(secrets) = self.secrets() else { return Ok(()) };
        let mut joiners = (0..).zip(&self.nodes).filter(|(_, node)| node.joined == epoch);
        joiners.try_for_each(|(id, _)| secrets.certify_once(self, id))
    }

    /// Up to `limit` pins that even out `records`, which is indexed by group, over the nodes' weights.
    ///
    /// Placement moves ordinary groups out of a hot one's way. So the pins say how hot each is, and
    /// keep the hot ones apart: the hottest first, on the node of its region that it burdens least.
    ///
    /// A group that needs a node to itself limits the whole cluster, so when it first turns hot it
    /// also goes by `slowness`: how long each node takes over a piece of work, where 1 is usual.
    /// A slow node is also left fewer of the ordinary groups.
    pub fn pins_for(&self, records: &[u64], slowness: &[f64], limit: usize) -> Vec<Lead> {
        let topology = self.topology();
        let mut sorted = records.to_vec();
        sorted.sort_unstable();
        let ordinary = sorted[(sorted.len() - 1) / 2].max(1) as f64;
        let usual_share = u64::from(self.groups) / self.active_nodes().count() as u64;
        let handicaps = self.handicaps(&topology, slowness, usual_share);
        let weigh = |(group, &records): (GroupId, &u64)| {
            let excess = (records as f64 / ordinary - 1.0).max(0.0);
            let handicap = handicaps.get(&group).unwrap_or(&0.0);
            let now = (excess * HOT_RECORD_SHARE + handicap).min(self.groups.into());
            let before = self.pins.iter().rfind(|pin| pin.group == group);
            let before = before.map_or(0, |pin| pin.extra_load);
            (group, before, if has_changed(before, now) { now.round() as u16 } else { before })
        };
        // Noise is left out before they are ranked, or two that are alike would keep changing places.
        let mut groups: Vec<_> = (0..).zip(records).map(weigh).collect();
        groups.sort_by_key(|&(_, _, extra_load)| Reverse(extra_load));
        let mut hot_load = vec![0; self.nodes.len()];
        let mut pins = Vec::new();
        for (group, before, extra_load) in groups {
            let leader = topology.placement[group as usize].wanted[0];
            let (mut node, size) = (leader, 1 + u64::from(extra_load));
            if handicaps.contains_key(&group) {
                hot_load[usize::from(node)] += size;
            } else if extra_load > 0 {
                let home = topology.sharding.home_region(group);
                let goes_by_speed = size > usual_share && u64::from(before) < usual_share;
                let cost = |(id, it): (NodeId, &Node)| {
                    let burden = (hot_load[usize::from(id)] + size) as f64 / f64::from(it.weight);
                    let slowness = slowness.get(usize::from(id)).filter(|_| goes_by_speed);
                    let cost = burden * slowness.unwrap_or(&1.0);
                    (if id == leader { cost / STAYING } else { cost }, id)
                };
                let candidates = self.active_nodes().filter(|(_, it)| it.region == home).map(cost);
                let Some((_, best)) = candidates.min_by(|a, b| a.0.total_cmp(&b.0)) else {
                    continue;
                };
                node = best;
                hot_load[usize::from(node)] += size;
            }
            if (node != leader || extra_load != before) && self.is_at_home(group, node) {
                pins.push(Lead { group, node, extra_load });
            }
        }
        pins.truncate(limit);
        pins
    }

    /// A group is pinned only in its home region, which may have been retired.
    fn is_at_home(&self, group: GroupId, node: NodeId) -> bool {
        self.nodes[usize::from(node)].region == self.sharding().home_region(group)
    }

    /// One group of each slow node counts as that many more, so that placement deals the node fewer.
    fn handicaps(
        &self,
        topology: &Topology,
        slowness: &[f64],
        usual_share: u64,
    ) -> BTreeMap<GroupId, f64> {
        let handicap = |(node, slowness): (NodeId, &f64)| {
            let leads = |&group: &GroupId| {
                topology.placement[group as usize].wanted[0] == node && self.is_at_home(group, node)
            };
            // A pinned one would stay anyway.
            let pinned = self.pins.iter().rev().map(|pin| pin.group);
            let group = pinned.chain(0..self.groups).find(leads)?;
            Some((group, usual_share as f64 * (1.0 - 1.0 / slowness)))
        };
        (0..).zip(slowness).filter(|&(_, &it)| it > SLOW).filter_map(handicap).collect()
    }
}
