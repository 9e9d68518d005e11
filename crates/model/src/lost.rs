//! What a group remembers of operations that write-offs have taken, besides its book.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::Timestamp;

use crate::{Identity, Position, WalletId};

/// A group lists them in this order. Backups store them, so the encoding is part of their format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum LostRecord {
    /// A [`Draw`](crate::Draw) on one of the group's originals, which it counts and has not posted.
    Draw { original: Identity, wallet: WalletId, at: Timestamp, amount: i64 },
    /// One of the group's transfers is marked as half applied.
    Mark { identity: Identity, at: Timestamp },
    /// The group has posted its legs of a transfer above the timestamp at which that was `confirmed`.
    PostedLate { identity: Identity, at: Timestamp, confirmed: Timestamp },
}

impl LostRecord {
    /// The place of a backup's copy: after the events of its timestamp.
    pub fn position(self) -> Position {
        let (Self::Draw { at, .. } | Self::Mark { at, .. } | Self::PostedLate { at, .. }) = self;
        Position::end_of(at)
    }

    /// The wallet whose group acts on it.
    pub fn owner(self) -> WalletId {
        let (Self::Draw { original: identity, .. }
        | Self::Mark { identity, .. }
        | Self::PostedLate { identity, .. }) = self;
        identity.owner
    }
}
