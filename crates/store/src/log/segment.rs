//! How a group's log is laid over raft-engine's own groups, which it calls regions.
//!
//! raft-engine indexes a region's entries in one array, and copies that array when it grows and
//! at every compaction. With a hundred thousand entries a group, that held up the writer for tens
//! of milliseconds every second. So each stretch of [`SEGMENT_ENTRIES`] is a region of its own,
//! and a further one, the group's head, holds its state.

use std::ops::Range;

use meridian_model::GroupId;

const SEGMENT_ENTRIES: u64 = 1_024;
const GROUP_BITS: u32 = 24;

/// The region that holds the books' manifests.
pub const CATALOG: u64 = u64::MAX;

pub fn head(group: GroupId) -> u64 {
    assert!(group >> GROUP_BITS == 0, "too many groups");
    group.into()
}

/// The region of the group's entry `index`.
pub fn holding(group: GroupId, index: u64) -> u64 {
    let number = index / SEGMENT_ENTRIES + 1;
    assert!(number < CATALOG >> GROUP_BITS, "too many entries");
    number << GROUP_BITS | head(group)
}

/// Whose head or segment a region is.
pub fn group_of(region: u64) -> Option<GroupId> {
    (region != CATALOG).then_some((region % (1 << GROUP_BITS)) as GroupId)
}

/// Each region that holds some of these entries, with its share of them.
pub fn split(group: GroupId, mut indexes: Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> {
    std::iter::from_fn(move || {
        let start = indexes.next()?;
        indexes.start = indexes.start.next_multiple_of(SEGMENT_ENTRIES).min(indexes.end);
        Some((holding(group, start), start..indexes.start))
    })
}
