//! What nodes ask each other about the archive.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{GroupId, NodeId};
use meridian_time::Timestamp;

use super::{Holder, Locator, Name};

/// The rest of the cluster, as one node sees it. The calls may block, and must give up in time.
pub trait Peers: Send + Sync {
    fn me(&self) -> NodeId;
    /// The nodes that should have a replica of the group.
    fn wanted(&self, group: GroupId) -> Vec<NodeId>;
    /// Every node that may have one.
    fn holders(&self, group: GroupId) -> Vec<NodeId>;
    /// None unless this node's replica is one of them, and in service.
    fn voters(&self, group: GroupId) -> Option<Vec<NodeId>>;
    /// Brings that node's [`Store::answer`](crate::Store::answer).
    fn ask(&self, node: NodeId, question: &[u8]) -> io::Result<Vec<u8>>;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Question {
    /// Whether it can read this, from its store and with its key. The answer is a `bool`.
    Reads(Sample),
    /// The answer is a [`Report`].
    Replica(GroupId, Option<Inquiry>),
    /// Whether a copy to that node is sure to cost no voter its place. The answer is a `bool`.
    OnlyAdds(GroupId, NodeId),
    /// Whether it votes, and has the history up to that time without the objects of a book that begins
    /// with this one. The answer is a `bool`.
    KeepsOwn(Name, Timestamp),
    /// Whether it has a book, and has stored its own copy of every object that this names. The answer is a `bool`.
    HasStoredOwn(GroupId),
}

/// One chunk of one copy of an object.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    pub object: Locator,
    pub holder: Holder,
    pub chunk: u64,
}

/// Has a replica read its objects of a period again, once for each token.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Inquiry {
    pub from: NodeId,
    pub token: u64,
    pub period: Period,
}

/// Both ends are in it.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Period {
    pub oldest: Timestamp,
    pub newest: Timestamp,
}

impl Period {
    pub const ALL: Self = Self { oldest: Timestamp::from_nanos(i64::MIN), newest: Timestamp::MAX };

    pub fn overlaps(self, other: Self) -> bool {
        self.oldest <= other.newest && other.oldest <= self.newest
    }

    pub fn join(self, other: Self) -> Self {
        Self { oldest: self.oldest.min(other.oldest), newest: self.newest.max(other.newest) }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// As [`Peers::voters`].
    pub voters: Option<Vec<NodeId>>,
    pub condition: Condition,
}

impl Report {
    pub const ABSENT: Self = Self { voters: None, condition: Condition::Lacking };
}

/// Of a replica's own objects.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Condition {
    /// With the size of its book on disk, and a chunk of them if it has any.
    Sound {
        bytes: u64,
        sample: Option<Sample>,
    },
    Checking,
    Lacking,
}
