//! What a group's log says. An entry is many records, back to back.
//!
//! These and the ledger's state are on disk: a change to either needs a new `FORMAT` in the store.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{Few, Identity, Invalid, Terms, Transfer, WalletId};
use meridian_time::Timestamp;

use crate::ports::{Decision, Serial, Slot};
use crate::wire::{AttemptId, CallId};

/// A group numbers its Prepares, its own and its guests', in the order of its log.
pub type PrepareNumber = u64;

/// A leg whose wallet has been looked up.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Posting {
    pub slot: Slot,
    pub change: i64,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// The owner's Prepare.
    Begin {
        serial: Serial,
        stamp: Timestamp,
        postings: Few<Posting>,
        transfer: Transfer,
    },
    /// A participant's Prepare.
    Prepare {
        attempt: AttemptId,
        watermark: Serial,
        identity: Identity,
        stamp: Timestamp,
        postings: Few<Posting>,
    },
    Commit {
        prepare: PrepareNumber,
        timestamp: Timestamp,
    },
    Abort {
        prepare: PrepareNumber,
    },
    /// A final outcome. If its attempt was begun, the Abort is just before it.
    Decline(Decision),
    /// This attempt will never be prepared here.
    Fence {
        attempt: AttemptId,
    },
    /// The wallets are distinct and new.
    Open {
        stamp: Timestamp,
        terms: Terms,
        wallets: Vec<WalletId>,
    },
    /// Nothing more will be stamped at or below this.
    Close(Timestamp),
    /// Rule 3: the leader may serve reads up to here, so its successors stamp above it.
    Lease {
        end: Timestamp,
    },
    /// The leader has stopped reading, and read nothing above `end`.
    CutLease {
        end: Timestamp,
    },
    /// The request with this stamp will never take effect. Likewise after its Abort, if it was begun.
    Reject {
        serial: Serial,
        stamp: Timestamp,
        call: CallId,
        why: Invalid,
    },
}

impl Record {
    /// The timestamp that every later stamp in the log must exceed.
    #[inline]
    pub fn closes(&self) -> Timestamp {
        match self {
            Self::Begin { stamp, .. } | Self::Prepare { stamp, .. } | Self::Open { stamp, .. } => {
                *stamp
            }
            Self::Commit { timestamp, .. } | Self::Close(timestamp) => *timestamp,
            Self::Decline(decision) => decision.outcome.timestamp,
            Self::Abort { .. }
            | Self::Reject { .. }
            | Self::Fence { .. }
            | Self::Lease { .. }
            | Self::CutLease { .. } => Timestamp::ZERO,
        }
    }
}
