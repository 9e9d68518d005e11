//! Where things live: a wallet in a shard, a shard in a Raft group, a group on some nodes, and
//! each replica on one of its node's lanes (a thread with its own engine).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::WalletId;

/// A node's place in the cluster file. Nodes are retired, never removed, so it is stable.
pub type NodeId = u16;
pub type ShardId = u32;
pub type GroupId = u32;

/// One lane of one node: what messages are sent between.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Endpoint {
    pub node: NodeId,
    pub lane: u16,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeInfo {
    pub region: u16,
    /// Nodes with the same number are in one part of one region, which can fail as a whole.
    pub zone: Option<u32>,
    /// Nodes with the same number share a clock, so they cannot witness for each other.
    pub machine: u32,
    pub lanes: u16,
    /// The epoch that added it.
    pub joined: u32,
    /// Drained or being drained: it is given no replicas and is not asked to witness.
    pub retired: bool,
    /// The epoch that retired it.
    pub retired_in: Option<u32>,
    /// The epoch from which no node exchanges frames with it.
    pub revoked_in: Option<u32>,
}

impl NodeInfo {
    pub fn shares_a_zone_with(&self, other: &Self) -> bool {
        self.zone.is_some() && self.zone == other.zone
    }

    pub fn is_active_in(&self, epoch: u32) -> bool {
        self.joined <= epoch && self.retired_in.is_none_or(|it| epoch < it)
    }
}

/// How wallets map to groups. It is fixed when the cluster is created, and is all a client needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sharding {
    pub regions: u32,
    /// At least `regions`.
    pub shards: u32,
    /// Equal to `shards`, or a smaller multiple of `regions`, so that a group has one home region.
    pub groups: u32,
}

impl Sharding {
    /// One of the shards of the wallet's home region, which is `wallet % regions`.
    #[inline]
    pub fn shard_of(&self, wallet: WalletId) -> ShardId {
        let pick = |shards: u32| (((scatter(wallet) >> 32) * u64::from(shards)) >> 32) as u32;
        // The same, without two divisions. A transfer comes here a dozen times.
        if self.regions == 1 {
            return pick(self.shards);
        }
        let region = (wallet % u64::from(self.regions)) as u32;
        region + self.regions * pick((self.shards - region).div_ceil(self.regions))
    }

    #[inline]
    pub fn group_of(&self, wallet: WalletId) -> GroupId {
        self.shard_of(wallet) % self.groups
    }

    pub fn home_region(&self, group: GroupId) -> u16 {
        (group % self.regions) as u16
    }

    pub fn shards_in(&self, group: GroupId) -> u32 {
        (self.shards - group).div_ceil(self.groups)
    }
}

/// SplitMix64's finaliser. It decides where data is stored, so it can never change.
#[inline]
pub fn scatter(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupPlacement {
    /// The replicas that the group was created with.
    pub founders: Vec<NodeId>,
    /// Where its replicas should be now, the preferred leader first. Its leader works towards this.
    pub wanted: Vec<NodeId>,
    /// Other nodes that once had a replica, newest first. During a move the group may still be there.
    pub former: Vec<NodeId>,
    /// What `wanted` was before each change, and still is to a node with an older file. Each has the
    /// epoch of that change, oldest first.
    pub wanted_before: Vec<(Vec<NodeId>, u32)>,
    /// The nodes that may stand in for one that is gone, and those that once could.
    pub spares: Vec<NodeId>,
    pub former_spares: Vec<NodeId>,
    /// The last epoch that changed which nodes are wanted or [listed](Self::listed), or retired one that once was.
    pub epoch: u32,
    /// The nodes that are no longer listed, each with the epoch that last dropped it or has retired it since.
    pub dropped: Vec<(NodeId, u32)>,
    /// Of its newest write-off, or 0. No replica takes part in an earlier one.
    pub generation: u32,
}

impl GroupPlacement {
    /// The nodes that a leader may add. A group of one has nobody to call on a spare.
    pub fn listed(&self) -> impl Iterator<Item = NodeId> + Clone {
        let spares = self.spares.iter().filter(|_| self.wanted.len() > 1);
        self.wanted.iter().chain(spares).copied()
    }

    /// Those that were listed in `epoch` or any later one, or were once listed and have been retired since.
    pub fn listed_since(&self, epoch: u32) -> impl Iterator<Item = NodeId> + Clone {
        let dropped = self.dropped.iter().filter(move |it| it.1 > epoch);
        self.listed().chain(dropped.map(|it| it.0))
    }

    /// Whether a group that has logged `epoch` and `count` keeps that number of replicas.
    pub fn keeps_count(&self, epoch: u32, count: usize) -> bool {
        let mut later = self.wanted_before.iter().rev().take_while(|it| it.1 > epoch);
        self.wanted.len() == count && later.all(|it| it.0.len() == count)
    }

    /// Where the group is or was wanted. Most of its voters are always there.
    pub fn homes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.wanted.iter().chain(&self.former).copied()
    }

    /// Every node that may have a replica, each once.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> + Clone {
        let spares = self.spares.iter().chain(&self.former_spares).copied();
        self.homes().chain(spares.filter(|&spare| self.homes().all(|home| home != spare)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    /// Rises with each change to the nodes or the placement.
    pub epoch: u32,
    pub sharding: Sharding,
    /// How many have ever had a node, which can be fewer or more than the wallets are divided among.
    pub regions: u32,
    /// Indexed by [`NodeId`].
    pub nodes: Vec<NodeInfo>,
    /// Indexed by [`GroupId`].
    pub placement: Vec<GroupPlacement>,
    /// The number of founding nodes. Leaders are dealt to nodes in turn, so dividing by it first
    /// keeps one node's leaders from all falling on one lane.
    pub stripe: u32,
    /// If the founders lead fewer groups than they have lanes: how many each leads. The groups of one
    /// founder then begin so many lanes after those of the last, so that no lane is left empty. Otherwise zero.
    pub lane_step: u32,
}

impl Topology {
    /// How many wallets the cluster can have before `node`, which has room for `wallets`, is full.
    pub fn wallets_max(&self, node: NodeId, wallets: u64) -> u64 {
        let groups = (0..).zip(&self.placement).filter(|(_, place)| place.wanted.contains(&node));
        let shards: u32 = groups.map(|(group, _)| self.sharding.shards_in(group)).sum();
        let all = wallets.saturating_mul(self.sharding.shards.into());
        all.checked_div(shards.into()).unwrap_or(u64::MAX)
    }

    /// The part of those that falls to `group`, by its shards.
    pub fn share_of(&self, group: GroupId, wallets_max: u64) -> u64 {
        let Self { sharding, .. } = self;
        wallets_max / u64::from(sharding.shards) * u64::from(sharding.shards_in(group))
    }

    /// Whether `node`, which has room for `room` wallets, can take a group of `wallets` beside all
    /// the others that it should hold.
    pub fn has_room(&self, (node, room): (NodeId, u64), group: GroupId, wallets: u32) -> bool {
        u64::from(wallets) <= self.share_of(group, self.wallets_max(node, room))
    }

    /// The group's wanted nodes in the order in which they stand for election. A node's groups mostly share
    /// their followers, so those take turns to come second, both among all its groups and among each lane's.
    /// Otherwise one follower would inherit all that a lost node or region led.
    pub fn succession(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        let (preferred, followers) = self.placement[group as usize].wanted.split_at(1);
        let lanes = usize::from(self.nodes[usize::from(preferred[0])].lanes);
        let round = (group / self.stripe) as usize;
        let (last, next) =
            followers.split_at((round % lanes + round / lanes) % followers.len().max(1));
        preferred.iter().chain(next).chain(last).copied()
    }

    /// The lane that holds `node`'s replica of `group`, or would if it had one.
    #[inline]
    pub fn endpoint(&self, node: NodeId, group: GroupId) -> Endpoint {
        let lanes = u32::from(self.nodes[usize::from(node)].lanes);
        let (round, founder) = (group / self.stripe, group % self.stripe);
        Endpoint { node, lane: ((founder * self.lane_step + round) % lanes) as u16 }
    }
}
