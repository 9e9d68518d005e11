//! A node's logic, free of I/O: readings of the clock, requests and frames go into an [`Engine`],
//! and effects come out. The daemon and the simulator drive this same code.
//!
//! From the top down, each module using only those below it:
//!
//! | module | its job |
//! |---|---|
//! | `engine` | one turn: hands each input to its part and gathers the effects |
//! | `front` | a client's request: stamp it, ask the groups, hold the reply at the gate |
//! | `bulk`, `paging` | reads that wait: for spare time between turns, and for the disk |
//! | [`feed`] | merges the groups' pages for one consumer. The driver runs it, beside the engine |
//! | `group` | one group's replica, ledger and leader, kept in step |
//! | `lane` | owns the state of the crates below, and lends each what it may use |
//!
//! | crate | its job | it uses |
//! |---|---|---|
//! | [`meridian_commit`] | the ledger, escrow, one-round commit, leases and reads | ordering, links, money |
//! | [`meridian_replication`] | Raft: the log, elections, membership and recovery | links |
//! | [`meridian_ordering`] | which times a clock may give, and commit-wait | links |
//! | [`meridian_links`] | frames, routes to leaders, the health of peers | |
//! | [`meridian_protocol`] | what peers and the driver see. All the others use it | |

mod bulk;
mod engine;
pub mod feed;
mod front;
mod group;
mod lane;
mod paging;
#[cfg(feature = "sabotage")]
pub mod probe;
mod restore;

#[cfg(feature = "sabotage")]
pub use meridian_commit::leader::UnderWay;
pub use meridian_links::relay;
pub use meridian_protocol::batching::{LinkKind, Period, Rounds};
pub use meridian_protocol::ports::{self, *};
pub use meridian_protocol::sizes::FRAME_BYTES_MAX;
pub use meridian_protocol::timing::{
    LEADERLESS, LOGGED_AHEAD_MAX, PROVED_SAVING, STAMP_AHEAD_MAX, UNASKED_MAX, UNPROVED_MAX,
};
#[cfg(feature = "sabotage")]
use meridian_protocol::wire;
pub use meridian_protocol::{Budget, Counters, FairQueue, RetryHint};

pub use engine::Engine;
pub use restore::RestoredGroup;

/// Runs every decoder of peers' and disks' bytes over `bytes`, for fuzzing. None may panic.
#[cfg(feature = "sabotage")]
pub fn decode_all(bytes: &[u8]) {
    wire::messages_of(bytes);
    meridian_commit::ledger::decode_all(bytes);
    drop(group::decode_checkpoint(bytes));
}

/// A frame's messages in words, for the simulator's trace.
#[cfg(feature = "sabotage")]
pub fn describe_frame(frame: &[u8]) -> String {
    format!("{:?}", wire::messages_of(frame))
}

/// The frame with only its messages about the ledger, each of which `mutate` may change, for fuzzing.
#[cfg(feature = "sabotage")]
pub fn forge_frame(frame: &[u8], mut mutate: impl FnMut(&mut Vec<u8>)) -> Option<Vec<u8>> {
    use wire::Message::{Answer, Confirmed, Ledger};
    let mut forged = frame.get(..wire::Header::BYTES)?.to_vec();
    for mut message in wire::messages_of(frame) {
        let mut bytes = vec![];
        wire::put(&mut bytes, &message);
        mutate(&mut bytes);
        let input = &mut meridian_model::packing::Unpacker(&bytes);
        if wire::take(input, &mut message).is_some()
            && matches!(message, Ledger { .. } | Answer { .. } | Confirmed { .. })
        {
            wire::put(&mut forged, &message);
        }
    }
    (forged.len() > wire::Header::BYTES).then_some(forged)
}
