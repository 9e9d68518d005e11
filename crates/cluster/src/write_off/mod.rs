//! `meridian release --write-off`: lets groups go on without nodes that are gone, even if those were a majority.
//!
//! 1. **Plan.** Read every node that is not named. Take a generation above the file's and above each replica's.
//! 2. **Freeze** each surviving replica. It saves that generation, and takes no more part in earlier ones.
//! 3. **Fence.** Record the generation in the cluster file, which freezes any replica that returns. Tell the time
//!    masters of that epoch, which stops any node that runs on without it.
//! 4. **Install** the best log, on the replica that has it. Raft gives it to the others.
//!
//! To resume is to run it again, under a higher generation. Of two rivals that share a survivor, only one can
//! freeze it under a given number. `models/generations.pml` has the argument.
//!
//! Nothing here touches the world, so the command line and the simulator run the same decisions.

mod command;
mod plan;

use std::collections::BTreeMap;

pub use command::{Command, Setback, Step};
use meridian_model::{Freeze, GENERATION_MAX, GroupId, NodeId};
pub use plan::{Loss, Plan, Refusal, Request};
use serde::{Deserialize, Serialize};

use crate::ClusterFile;

/// A write-off in the cluster file. From `epoch` on, no replica of these groups takes part in an earlier generation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fence {
    /// A change leaves it at 0.
    pub epoch: u32,
    pub generation: u32,
    /// Those that the operator has named.
    pub nodes: Vec<NodeId>,
    pub groups: Vec<GroupId>,
}

/// What the nodes say of themselves.
#[derive(Clone, Debug, Default)]
pub struct Answers {
    /// Indexed by [`NodeId`]: the epoch of its cluster file, if it has answered.
    pub epochs: Vec<Option<u32>>,
    pub replicas: BTreeMap<GroupId, Vec<Replica>>,
}

#[derive(Clone, Debug, Default)]
pub struct Replica {
    pub node: NodeId,
    /// Raft's.
    pub id: u64,
    pub term: u64,
    /// The term and index of its last entry. Logs are ranked in this order.
    pub log: (u64, u64),
    pub applied: (u64, u64),
    /// Empty while it has no copy of the group.
    pub voters: Vec<NodeId>,
    /// How many replicas its log wants, if it says.
    pub count: Option<u32>,
    pub has_learners: bool,
    pub waiting_for: Vec<NodeId>,
    pub view: u64,
    pub freeze: Option<Freeze>,
    /// For Raft, whether or not it serves.
    pub leads: bool,
    pub is_damaged: bool,
    /// It has heard no leader for longer than an election takes.
    pub is_stalled: bool,
    /// It has all that it acknowledged on its machine, and its masters have heard of no later state of its disk.
    pub is_intact: bool,
    /// It began with no data, and has not caught up since.
    pub is_refilling: bool,
}

impl Replica {
    fn quorums(&self, file: &ClusterFile) -> meridian_model::Quorums {
        meridian_model::Quorums::of(self.count.unwrap_or(file.replicas) as usize)
    }

    pub fn has_copy(&self) -> bool {
        !self.is_damaged && !self.voters.is_empty()
    }
}

impl Answers {
    pub fn of(&self, group: GroupId) -> &[Replica] {
        self.replicas.get(&group).map_or(&[], Vec::as_slice)
    }

    fn epoch_of(&self, node: NodeId) -> Option<u32> {
        self.epochs.get(usize::from(node)).copied().flatten()
    }

    /// A node that must have the newest file, and has not. A lost node that returns may ask only some of the active
    /// ones, so each of those must be able to tell it of the fence.
    fn lacking(&self, file: &ClusterFile, group: GroupId, lost: &[NodeId]) -> Option<NodeId> {
        let holders = self.of(group).iter().filter(|it| !it.is_damaged).map(|it| it.node);
        let active = file.active_nodes().map(|it| it.0).filter(|it| !lost.contains(it));
        holders.chain(active).find(|&it| self.epoch_of(it) < Some(file.epoch))
    }

    fn silent(&self) -> impl Iterator<Item = NodeId> {
        (0..).zip(&self.epochs).filter(|it| it.1.is_none()).map(|it| it.0)
    }
}

impl ClusterFile {
    /// The epoch of the last write-off up to that one, or 0.
    pub fn last_write_off(&self, epoch: u32) -> u32 {
        self.write_offs_until(epoch).map(|it| it.epoch).max().unwrap_or(0)
    }

    pub(crate) fn write_offs_until(&self, epoch: u32) -> impl Iterator<Item = &Fence> {
        self.write_offs.iter().filter(move |it| it.epoch <= epoch)
    }

    pub(crate) fn check_write_offs(&self) -> Result<(), String> {
        for Fence { epoch, generation, nodes, groups } in &self.write_offs {
            let problem = if *epoch > self.epoch {
                format!("is later than `epoch` ({})", self.epoch)
            } else if !(1..=GENERATION_MAX).contains(generation) {
                format!("has the generation {generation}, which must be from 1 to {GENERATION_MAX}")
            } else if let Some(node) = nodes.iter().find(|&&it| usize::from(it) >= self.nodes.len())
            {
                format!("names node {node}, which does not exist")
            } else if let Some(group) = groups.iter().find(|&&it| it >= self.groups) {
                format!("names group {group}, which does not exist")
            } else {
                continue;
            };
            return Err(format!("the write-off of epoch {epoch} {problem}"));
        }
        Ok(())
    }
}
