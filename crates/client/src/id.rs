//! Ids for callers that have none of their own.

use std::time::SystemTime;

/// A UUIDv7. Save it before the transfer is sent.
///
/// Such ids rise with time, so a node need not search old history to know that one is new.
pub fn new_id() -> u128 {
    let millis = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    uuid::Builder::from_unix_timestamp_millis(millis, &rand::random()).into_uuid().as_u128()
}

#[test]
fn ids_differ_and_begin_with_the_time() {
    let millis = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let (before, ids, after) = (millis(), [new_id(), new_id()], millis());
    assert!(ids[0] != ids[1] && ids.iter().all(|id| (before..=after).contains(&(id >> 80))));
}
