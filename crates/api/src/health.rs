//! One judgement of the nodes' statuses, for `meridian status` and the console alike.

use crate::pb::GroupStatus;
use crate::pb::group_status::Role;

impl GroupStatus {
    /// Whether this replica leads a group whose log can grow. An idle leader does not know that its
    /// followers' disks hang, so `has_hung_disk` tells that of a node.
    pub fn can_commit(&self, has_hung_disk: impl Fn(u32) -> bool) -> bool {
        let writing = self.voters.iter().filter(|&&node| !has_hung_disk(node)).count();
        self.role() == Role::Leader && !self.stalled && 2 * writing > self.voters.len()
    }

    /// Whether its ledger takes no new transfers, although it may serve reads.
    pub fn is_read_only(&self) -> bool {
        !self.breach.is_empty() || !self.reconciling.is_empty()
    }
}
