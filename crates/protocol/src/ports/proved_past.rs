//! What a node saves of the time, so that it does not answer from below that after a restart.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{LineId, Monotonic, Timestamp};

/// A time that two machines have proved past, and what the counter read when that was learned.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct ProvedPast {
    pub time: Timestamp,
    pub counter: Monotonic,
    /// The last [mark](super::Config::mark_id) under which the clock had joined or was released, or 0. While that lasts, the disk is no old one.
    pub mark_id: u32,
    /// Of a cluster file with which it had joined. No drained node can still be serving by an older one.
    pub epoch: u32,
    /// A time at which all its replicas had rejoined. So an old disk keeps an old one until it has caught up.
    pub whole_at: Timestamp,
    /// The last line of the references that it served, and the epoch of its cluster file then.
    pub served_line: Option<(LineId, u32)>,
    pub exclusion: Option<Exclusion>,
    /// The lowest proof of any of its lanes. The exclusion was still in force then.
    pub least_time: Timestamp,
}

/// A node's undertaking to stamp only what two machines have saved, not counting a silent one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Exclusion {
    pub machine: u32,
    /// None once it is ending. It then binds the node still, but nobody may rely on it.
    pub since: Option<Timestamp>,
}

impl ProvedPast {
    /// The higher of the two times, with what else `newer` says.
    #[inline]
    pub fn followed_by(self, newer: Self) -> Self {
        let (time, counter) = (self.time, self.counter).max((newer.time, newer.counter));
        let (epoch, whole_at) = (self.epoch.max(newer.epoch), self.whole_at.max(newer.whole_at));
        Self { time, counter, epoch, whole_at, ..newer }
    }

    /// For two lanes of one node. A mark or an exclusion counts only if both name it.
    pub fn beside(self, other: Self) -> Self {
        let exclusion = match (self.exclusion, other.exclusion) {
            (Some(a), Some(b)) if a.machine == b.machine && a.since.and(b.since).is_some() => {
                Some(a.max(b))
            }
            (a, b) => a.or(b).map(|it| Exclusion { since: None, ..it }),
        };
        Self {
            mark_id: if self.mark_id == other.mark_id { self.mark_id } else { 0 },
            whole_at: self.whole_at.min(other.whole_at),
            exclusion,
            least_time: self.least_time.min(other.least_time),
            ..self.followed_by(other)
        }
    }
}
