//! A read-only view of a lane's replicas, cheap enough for the simulator to take after every turn.

use borsh::BorshDeserialize;
use meridian_model::GroupId;
pub use meridian_protocol::wire::{LogEnd, Members, ReplicaId};
use meridian_replication::replica::{Base, Replica};

#[derive(Clone, Copy, Debug)]
pub struct ReplicaView<'a> {
    pub group: GroupId,
    pub id: ReplicaId,
    pub term: u64,
    /// Whether Raft counts it as the leader, whether or not it serves.
    pub leads: bool,
    pub log_end: LogEnd,
    pub applied: LogEnd,
    /// As of `applied`.
    pub members: &'a Members,
}

impl<'a> ReplicaView<'a> {
    pub(crate) fn of(replica: &'a Replica) -> Self {
        Self {
            group: replica.group,
            id: replica.id,
            term: replica.term(),
            leads: replica.leads(),
            log_end: replica.log_end(),
            applied: replica.applied,
            members: &replica.members,
        }
    }
}

/// The last entry that a checkpoint reflects, given what [`Book::saved`](crate::Book::saved) returns.
pub fn checkpoint_end(mut state: &[u8]) -> Option<LogEnd> {
    Base::deserialize(&mut state).ok().map(|base| base.applied)
}
