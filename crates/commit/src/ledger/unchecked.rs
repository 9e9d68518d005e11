//! The groups that have yet to say, since a restart, that they know of no attempt which our log lacks.
//! It is in the log, since the leader that follows the restart may fail before it has asked them.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::GroupId;
use meridian_protocol::ports::Serial;
use rustc_hash::FxHashMap;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Unchecked {
    /// For the groups that have never been checked.
    rest: Option<Serial>,
    peers: FxHashMap<GroupId, Option<Serial>>,
}

impl Unchecked {
    /// Unless it has been checked: a serial from which our log has no attempt with a leg in that group.
    #[inline]
    pub fn since(&self, peer: GroupId) -> Option<Serial> {
        self.peers.get(&peer).copied().unwrap_or(self.rest)
    }

    /// False if there has been no restart.
    #[inline]
    pub fn may_have_any(&self) -> bool {
        self.rest.is_some()
    }

    /// A group that is still unchecked keeps its earlier serial.
    pub(super) fn restart(&mut self, next: Serial) {
        for since in self.peers.values_mut().chain([&mut self.rest]) {
            since.get_or_insert(next);
        }
    }

    pub(super) fn clear(&mut self, peer: GroupId) {
        if self.may_have_any() {
            self.peers.insert(peer, None);
        }
    }
}
