//! Keeps the disk from filling, since a write that finds no room [waits](crate::full_disk).
//!
//! The *floor* is room for the writes that cannot be put off: a checkpoint of all that is unsaved, and the
//! log's next files. The *reserve* is twice that, and whatever the log may yet grow by. A node that is
//! down to its reserve can serve reads for ever, because they write only to the log, which is recycled.

use std::path::Path;

use meridian_engine::Room;
use parking_lot::Mutex;

use crate::folder::LOG;

/// The log takes at most this part of a small disk.
const LOG_DIVISOR: u64 = 4;
const LOG_BYTES_MIN: u64 = 64 << 20;

/// The disk at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub free_bytes: u64,
    /// Transfers need more free bytes than this.
    pub reserve_bytes: u64,
    pub room: Room,
}

impl Space {
    /// What is left for history.
    pub fn spare_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes)
    }
}

pub(crate) struct Reserve {
    pub floor_bytes: u64,
    log_bytes_max: u64,
    room: Mutex<Room>,
    /// Promised to the merges and unions that are under way.
    claimed_bytes: Mutex<u64>,
}

impl Reserve {
    /// A fifth of `log_bytes` can be unsaved, and the files can hold a fifth more than is kept.
    pub fn new(log_bytes: u64, file_bytes: u64) -> Self {
        let floor_bytes = log_bytes / 5 + 2 * file_bytes;
        let (room, claimed_bytes) = Default::default();
        Self { floor_bytes, log_bytes_max: log_bytes + floor_bytes, room, claimed_bytes }
    }

    /// A disk that was short of room must gain a little more than it lacked, so that the verdict does not flicker.
    pub fn judge(&self, free_bytes: u64, log_bytes: u64) -> Space {
        let mut room = self.room.lock();
        let margin = |level| if *room >= level { self.floor_bytes / 4 } else { 0 };
        let growth = self.log_bytes_max.saturating_sub(log_bytes);
        let reserve_bytes = 2 * self.floor_bytes + growth + margin(Room::Low);
        *room = match free_bytes {
            free if free <= self.floor_bytes + margin(Room::Full) => Room::Full,
            free if free <= reserve_bytes => Room::Low,
            _ => Room::Ample,
        };
        Space { free_bytes, reserve_bytes, room: *room }
    }

    /// Runs a job that can be put off and writes `bytes`, if twice that is spare. The other half is for
    /// the transfers that come meanwhile.
    pub fn if_room_for<T>(&self, space: Space, bytes: u64, job: impl FnOnce() -> T) -> Option<T> {
        let mut claimed = self.claimed_bytes.lock();
        if 2 * (*claimed + bytes) > space.spare_bytes() {
            return None;
        }
        *claimed += bytes;
        drop(claimed);
        let outcome = job();
        *self.claimed_bytes.lock() -= bytes;
        Some(outcome)
    }
}

/// The most log that a node should keep in this data folder, which need not exist yet.
pub fn log_bytes_within(folder: &Path) -> u64 {
    let files = std::fs::read_dir(folder.join(LOG)).into_iter().flatten().flatten();
    let held: u64 = files.filter_map(|file| file.metadata().ok()).map(|it| it.len()).sum();
    let host = crate::system::linux();
    let free = folder.ancestors().find_map(|it| host.free_bytes(it).ok()).unwrap_or(u64::MAX);
    (free.saturating_add(held) / LOG_DIVISOR).max(LOG_BYTES_MIN)
}

#[test]
fn the_reserve_shrinks_as_the_log_grows_and_is_left_only_with_a_margin() {
    let reserve = Reserve::new(1_000, 100);
    let room = |free, log| reserve.judge(free, log).room;
    assert_eq!([room(2_201, 0), room(801, 1_400)], [Room::Ample; 2]);
    assert_eq!([room(2_200, 0), room(900, 1_400), room(401, 0)], [Room::Low; 3]);
    assert_eq!([room(400, 0), room(500, 0)], [Room::Full; 2]);
    assert_eq!([room(501, 0), room(901, 1_400)], [Room::Low, Room::Ample]);
}

#[test]
fn merges_under_way_count_against_the_room_for_the_next() {
    let reserve = Reserve::new(1_000, 100);
    let space = reserve.judge(1_800, 1_400);
    let both = reserve.if_room_for(space, 300, || reserve.if_room_for(space, 300, || ()));
    assert_eq!(both, Some(None));
    assert_eq!(reserve.if_room_for(space, 500, || ()), Some(()));
    assert_eq!(reserve.if_room_for(space, 501, || ()), None);
}
