//! A node's logic, free of I/O: readings of the clock, requests and frames go into an [`Engine`],
//! and effects come out. The daemon and the simulator drive this same code.
//!
//! From the top down, each part using only those below it:
//!
//! | part | its job |
//! |---|---|
//! | `batching` | when requests start and groups propose |
//! | `engine` | one turn: hands each input to its part and gathers the effects |
//! | `front` | a client's request: stamp it, ask the groups, hold the reply at the gate |
//! | `bulk`, `paging` | reads that wait: for spare time between turns, and for the disk |
//! | `group` | one group's replica, ledger and leader, kept in step |
//! | `leader` | escrow, one-round commit and its recovery, leases and reads |
//! | `replica` | Raft: the log, elections, membership, and rejoining after a restart |
//! | `ledger` | the state machine that every replica runs |
//! | `money` | the rules of money: whether a wallet can take a change |
//! | `lane` | what all of these share: time, links, routes, the gate |
//! | `wire`, `ports` | what peers and the driver see |
//!
//! Beside them, `relay` chooses the link by which a driver sends a frame.

mod batching;
mod bulk;
mod engine;
mod front;
mod group;
mod lane;
mod leader;
mod ledger;
mod money;
mod paging;
pub mod ports;
#[cfg(feature = "sabotage")]
pub mod probe;
pub mod relay;
mod replica;
mod sizes;
mod timing;
mod wire;

pub use batching::Period;
pub use engine::Engine;
pub use ports::*;
pub use sizes::FRAME_BYTES_MAX;
pub use timing::{LEADERLESS, LOGGED_AHEAD_MAX, PROVED_SAVING, SAVING_LATE, STAMP_AHEAD_MAX};

/// Runs every decoder of peers' and disks' bytes over `bytes`, for fuzzing. None may panic.
#[cfg(feature = "sabotage")]
pub fn decode_all(bytes: &[u8]) {
    wire::messages_of(bytes);
    ledger::decode_all(bytes);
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
    use wire::Message::{Answer, Ledger};
    let mut forged = frame.get(..wire::Header::BYTES)?.to_vec();
    for mut message in wire::messages_of(frame) {
        let mut bytes = vec![];
        wire::put(&mut bytes, &message);
        mutate(&mut bytes);
        let input = &mut meridian_model::packing::Unpacker(&bytes);
        if wire::take(input, &mut message).is_some()
            && matches!(message, Ledger { .. } | Answer { .. })
        {
            wire::put(&mut forged, &message);
        }
    }
    (forged.len() > wire::Header::BYTES).then_some(forged)
}
