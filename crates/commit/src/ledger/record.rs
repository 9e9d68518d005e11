//! What a group's log says besides Prepares and Commits, which are in [`entry`](super::entry).
//!
//! These and the ledger's state are on disk: a change to either needs a new `FORMAT` in the store.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{Invalid, NamedWallet, Terms, WalletId};
use meridian_protocol::ports::{Decision, Serial};
use meridian_protocol::wire::{AttemptId, CallId};
use meridian_time::Timestamp;

use super::AgreementRecord;

/// A group numbers its Prepares, its own and its remote attempts', in the order of its log.
pub type PrepareNumber = u64;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Abort {
        prepare: PrepareNumber,
    },
    /// A decline of format 24. It is filed at its own timestamp, as other replicas may have saved it.
    Decline24(Decision),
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
    /// The Begin or Prepare just before it spends what these earlier Prepares will pay.
    Ride {
        rider: PrepareNumber,
        credits: Vec<PrepareNumber>,
    },
    Agreement(AgreementRecord),
    /// A final outcome. If its attempt was begun, the Abort is just before it.
    Decline(Decision),
    /// Since format 27. The same, if the log has gone far past its timestamp while its attempt was open.
    /// It is filed at that attempt's `stamp`, which the feed cannot have passed.
    LateDecline {
        stamp: Timestamp,
        decision: Decision,
    },
    /// Since format 28. As [`Record::Open`].
    OpenNamed {
        stamp: Timestamp,
        terms: Terms,
        wallets: Vec<NamedWallet>,
    },
}

impl Record {
    /// The timestamp that every later stamp in the log must exceed.
    #[inline]
    pub fn closes(&self) -> Timestamp {
        match self {
            Self::Open { stamp, .. } | Self::OpenNamed { stamp, .. } | Self::Close(stamp) => *stamp,
            Self::Decline(decision)
            | Self::Decline24(decision)
            | Self::LateDecline { decision, .. } => decision.outcome.timestamp,
            Self::Abort { .. }
            | Self::Reject { .. }
            | Self::Agreement(_)
            | Self::Ride { .. }
            | Self::Fence { .. }
            | Self::Lease { .. }
            | Self::CutLease { .. } => Timestamp::ZERO,
        }
    }
}
