//! Changing the nodes or the pins of a running cluster. Each change is a new epoch of the file.

use std::cmp::Reverse;

use meridian_model::{GroupId, NodeId};

use crate::{ClusterFile, Error, Node, Pin, Result};

/// What one epoch changes.
#[derive(Clone, Debug, Default)]
pub struct Change {
    pub add: Vec<Node>,
    pub retire: Vec<String>,
    /// Groups, and the nodes that are to lead them.
    pub pin: Vec<(GroupId, NodeId)>,
}

/// A leader is moved only if that takes this share off its node's load. Less is noise.
const GAIN_MIN: f64 = 0.05;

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
        for &(group, node) in &change.pin {
            next.pins.push(Pin { epoch, group, node: next.nodes[usize::from(node)].name.clone() });
        }
        next.validate()?;
        Ok(next)
    }

    /// Applies `change` to the file as it now is on disk, with certificates for the new nodes.
    pub fn commit(&self, change: &Change) -> Result<Self> {
        // Two editors must not both write the same epoch. The file itself is replaced, not locked.
        let lock = std::fs::File::open(self.folder()).and_then(|it| it.lock().map(|()| it));
        let _lock = lock.map_err(Error::io("lock", self.folder()))?;
        let current = Self::load(&self.path)?;
        let next = current.with(change)?;
        if let Some(secrets) = next.secrets() {
            (current.nodes.len()..next.nodes.len())
                .try_for_each(|id| secrets.certify(&next, id as NodeId))?;
        }
        next.save()?;
        Ok(next)
    }

    /// Up to `limit` pins that even out `load`, which is indexed by group, over the nodes' weights.
    /// The hottest group goes first, to the node of its region that it would burden least.
    pub fn pins_for(&self, load: &[u64], limit: usize) -> Vec<(GroupId, NodeId)> {
        let topology = self.topology();
        let leader = |group: GroupId| topology.placement[group as usize].wanted[0];
        let mut led = vec![0; self.nodes.len()];
        for (group, load) in (0..).zip(load) {
            led[usize::from(leader(group))] += load;
        }
        // Placement evens out the number of leaders again after a pin, so the node that takes a hot
        // group gives up an ordinary one. Only what is above the ordinary moves.
        let mut groups: Vec<GroupId> = (0..self.groups).collect();
        groups.sort_by_key(|&group| Reverse(load[group as usize]));
        let ordinary = load[groups[groups.len() / 2] as usize];
        let mut pins = Vec::new();
        for group in groups.into_iter().take_while(|&it| load[it as usize] > ordinary * 3 / 2) {
            let (from, excess) = (leader(group), load[group as usize] - ordinary);
            let burden = |node: NodeId, extra: u64| {
                let weight = self.nodes[usize::from(node)].weight;
                (led[usize::from(node)] + extra) as f64 / f64::from(weight)
            };
            let home = topology.sharding.home_region(group);
            let others = self.active_nodes().filter(|&(id, it)| it.region == home && id != from);
            let to = others
                .map(|(id, _)| id)
                .min_by(|&a, &b| burden(a, excess).total_cmp(&burden(b, excess)))
                .filter(|&to| burden(to, excess) < burden(from, 0) * (1.0 - GAIN_MIN));
            if let Some(to) = to.filter(|_| pins.len() < limit) {
                led[usize::from(from)] -= excess;
                led[usize::from(to)] += excess;
                pins.push((group, to));
            }
        }
        pins
    }
}
