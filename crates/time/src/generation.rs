//! How a host tells its guest that it was restored from a snapshot, or cloned.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// What the host's signals read. It differs after a restore or a clone, and stays the same through a pause.
///
/// Compare it only with an earlier value from the same machine's memory. Two restores of one snapshot may
/// read alike, so it cannot serve as a name for a machine. The default is that of a machine with no signal.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Generation {
    /// VMClock's generation counter, or its disruption marker where it has none.
    pub vmclock: Option<u64>,
    /// QEMU's VM generation ID.
    pub id: Option<[u8; 16]>,
    /// Raised by the simulator's host, and by `meridian fault NAME new-generation`.
    pub simulated: u64,
}

impl Generation {
    /// What a simulated host reports after one more restore.
    #[must_use]
    pub fn next(self) -> Self {
        Self { simulated: self.simulated.wrapping_add(1), ..self }
    }
}
