//! The steps of replication at which a fault does most harm. Each lasts well under a millisecond,
//! so a fault at a random time all but never meets one.
//!
//! The world can stop at each: the replica has decided, and has written and sent nothing of it yet.

use meridian_engine::probe::ReplicaId;
use meridian_engine::{Entry, ReplicaState};
use meridian_model::{GroupId, NodeId};
use meridian_time::Span;
use raft::eraftpb::{ConfChange, ConfChangeType, ConfChangeV2, EntryType};

use super::World;
use crate::Violation;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    pub node: NodeId,
    pub group: GroupId,
    pub step: Step,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// It votes for itself, as a candidate or to spend its vote.
    Stands,
    Votes {
        candidate: NodeId,
    },
    Elected,
    /// As leader, it proposes to change that node's place in the group.
    Adds(NodeId),
    Promotes(NodeId),
    Removes(NodeId),
    /// It is the first to know that such a change is committed.
    CommitsChange,
    /// It has installed its log for a write-off.
    BeginsGeneration,
    Fetches {
        from: NodeId,
    },
    /// It has installed a copy, or dropped its own.
    ReplacesBook,
}

impl Step {
    pub(super) fn proposing(entry: &Entry) -> Vec<Self> {
        let step = |kind, replica| {
            let node = ReplicaId(replica).node();
            match kind {
                ConfChangeType::AddLearnerNode => Self::Adds(node),
                ConfChangeType::AddNode => Self::Promotes(node),
                ConfChangeType::RemoveNode => Self::Removes(node),
            }
        };
        match entry.entry_type {
            EntryType::EntryNormal => Vec::new(),
            EntryType::EntryConfChange => {
                let change = ConfChange::parse_from_bytes(&entry.data).expect("it decodes");
                // One that names no replica only logs an epoch.
                Vec::from_iter(
                    (change.node_id != 0).then(|| step(change.change_type, change.node_id)),
                )
            }
            EntryType::EntryConfChangeV2 => {
                let joint = ConfChangeV2::parse_from_bytes(&entry.data).expect("it decodes");
                joint.changes.iter().map(|it| step(it.change_type, it.node_id)).collect()
            }
        }
    }

    pub(super) fn voting(before: &ReplicaState, now: &ReplicaState) -> Option<Self> {
        let is_new = now.vote != 0 && (now.term, now.vote) != (before.term, before.vote);
        is_new.then(|| match now.vote == now.replica {
            true => Self::Stands,
            false => Self::Votes { candidate: ReplicaId(now.vote).node() },
        })
    }
}

impl World {
    /// Runs until the first moment that is `wanted`, or for `limit` if none comes.
    pub fn run_to(
        &mut self,
        limit: Span,
        wanted: impl Fn(Moment) -> bool,
    ) -> Result<Option<Moment>, Violation> {
        let (until, mut found) = (self.now + limit, None);
        self.stops_at_moments = true;
        while found.is_none() && self.now < until {
            self.next_reply(until)?;
            found = self.moments.drain(..).find(|&it| wanted(it));
        }
        self.stops_at_moments = false;
        found.inspect(|it| self.narrate(format_args!("{it:?}")));
        Ok(found)
    }
}
