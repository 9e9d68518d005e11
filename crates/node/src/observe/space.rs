//! What is said of the room on the node's disk.

use meridian_api::pb;
use meridian_engine::Room;

use crate::Node;

/// A warning is given once less than this part of the disk is left for history. The alert has the same.
const WARNING_DIVISOR: u64 = 10;

impl Node {
    pub(super) fn disk_space(&self) -> pb::DiskSpace {
        let space = self.store.space();
        let total = rustix::fs::statvfs(&self.folder).map(|it| it.f_blocks * it.f_frsize);
        let total_bytes = total.unwrap_or(0);
        let state = match space.room {
            Room::Full => pb::disk_space::State::Full,
            Room::Low => pb::disk_space::State::Low,
            Room::Ample if space.spare_bytes() < total_bytes / WARNING_DIVISOR => {
                pb::disk_space::State::Filling
            }
            Room::Ample => pb::disk_space::State::Ample,
        };
        let (free_bytes, reserve_bytes) = (space.free_bytes, space.reserve_bytes);
        pb::DiskSpace { total_bytes, free_bytes, reserve_bytes, state: state.into() }
    }
}
