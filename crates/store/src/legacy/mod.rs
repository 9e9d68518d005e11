//! All that the store knows of earlier formats. Only [`StoppedFolder`] writes anything.
//!
//! Stubs without their identities are in `runs/bare.rs`, since they are completed while the node serves.

mod folder;

pub use folder::StoppedFolder;
use meridian_engine::ReplicaState;

/// The kind of the log's record that held a replica's state up to format 27.
pub const STATE: u8 = 5;
/// In that record, in place of the last term that the replica has led. Nobody leads the founding term.
const REFILLING: u64 = 1;

/// Before format 27 nothing said that a replica was being refilled. So any that had not rejoined may have been,
/// unless it has led. It is refused a release, and counts as lost in a write-off, until it has rejoined.
pub fn replica_state(mut state: ReplicaState) -> ReplicaState {
    state.is_refilling = state.led == REFILLING || state.led == 0 && state.rejoined_in == 0;
    state.led = if state.is_refilling { 0 } else { state.led };
    state
}

#[test]
fn an_old_replica_that_had_neither_rejoined_nor_led_counts_as_refilling() {
    let read = |led, rejoined_in| {
        let state = replica_state(ReplicaState { led, rejoined_in, ..ReplicaState::default() });
        (state.is_refilling, state.led)
    };
    assert_eq!([read(0, 0), read(REFILLING, 0)], [(true, 0); 2]);
    assert_eq!([read(0, 7), read(3, 0)], [(false, 0), (false, 3)]);
}
