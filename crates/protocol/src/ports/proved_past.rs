//! What a node saves of the time. No answer waits for it.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::Timestamp;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvedPast {
    /// Two machines have proved it past. After a restart the node refuses below it.
    pub time: Timestamp,
    /// A time at which all its replicas had rejoined. So an old disk keeps an old one until it has caught up.
    pub whole_at: Timestamp,
}

impl ProvedPast {
    /// For two moments of one lane or node.
    #[inline]
    pub fn followed_by(self, newer: Self) -> Self {
        Self { time: self.time.max(newer.time), whole_at: self.whole_at.max(newer.whole_at) }
    }

    /// For two lanes of one node.
    pub fn beside(self, other: Self) -> Self {
        Self { time: self.time.max(other.time), whole_at: self.whole_at.min(other.whole_at) }
    }
}
