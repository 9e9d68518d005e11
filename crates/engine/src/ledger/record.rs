//! What a group's log says. An entry is many records, back to back.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{Few, Identity, Invalid, Terms, Transfer, WalletId};
use meridian_time::Timestamp;

use crate::ports::{Decision, Serial, Slot};
use crate::wire::{AttemptId, CallId};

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
        attempt: AttemptId,
        timestamp: Timestamp,
    },
    Abort {
        attempt: AttemptId,
    },
    /// A final outcome. It also aborts its attempt, if that was begun.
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
    /// The request with this stamp will never take effect. It also aborts its attempt, if begun.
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
