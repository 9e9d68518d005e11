//! What two groups' leaders say to check that they agree about the transfers that they share.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{
    Draw, GroupId, Identity, Leg, PLANNED_LEGS_MAX, Position, Sharding, WalletId,
};
use meridian_time::Timestamp;

use super::validation::is_stamp;
use crate::ports::{Serial, Slot, TallyKey};
pub use crate::sizes::LISTED_MAX;

/// Since the epoch. A posting belongs to the first whole second at or above its timestamp.
pub type Second = u32;

/// Of the losses in the sender's history, oldest first. They tell that history from its others.
pub type LossTerms = Vec<u64>;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum AgreementMessage {
    /// The sender's sum. The receiver answers with its own for that second, if it can.
    Compare(Sum),
    Compared(Sum),
    /// "Which of our transfers have you posted a leg of?"
    List(Listing, LossTerms),
    Listed {
        asked: Listing,
        found: Vec<Position>,
        next: Option<Cursor>,
        losses: LossTerms,
    },
    /// "This hold of yours reserves just so much of these wallets of ours." It is `None` for one that we lack.
    Reserved {
        hold: Identity,
        amounts: BTreeMap<WalletId, Option<i64>>,
    },
    /// "We have restarted. Do you know of an attempt that our log has lost?"
    Check(RestartCheck),
    Checked {
        asked: RestartCheck,
        is_lost: bool,
    },
    /// "What else have you confirmed together with us? Of the last page we have `lost` these."
    ListShared {
        asked: SharedListing,
        lost: Vec<Position>,
    },
    ListedShared(SharedPage, LossTerms),
    /// "What have our holds released of your wallets?"
    Recount(Recount),
    Recounted(RecountPage),
    /// "Have you posted these legs of a transfer that we have marked as half applied?"
    FindLegs(LegsQuestion),
    FoundLegs {
        id: u64,
        has_all: bool,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LegsQuestion {
    pub id: u64,
    pub position: Position,
    pub legs: Vec<Leg>,
    /// Whether postings at a later timestamp will do.
    pub may_be_late: bool,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct RestartCheck {
    /// The asker's.
    pub term: u64,
    /// From this attempt on, its log has none with a leg in the group that is asked.
    pub since: Serial,
}

/// Of all that the sender has posted together with the receiver, up to a second that is safe in its log.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Sum {
    pub at: Second,
    /// When the sender last began its sums again, or zero.
    pub start: Second,
    pub value: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    /// The asker's term and round. An answer to an earlier one may lack later postings.
    pub term: u64,
    pub round: u64,
    /// Only postings above this are wanted.
    pub after: Timestamp,
    /// Only postings from before the lister's own last loss are wanted: those that a disk may have brought back.
    pub is_relisting: bool,
    pub cursor: Cursor,
}

/// A wallet of the lister's, and the last of its postings that was read, if any. Every replica has the same slots.
pub type Cursor = (Slot, Option<Position>);

/// Its fields are those of a [`Listing`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SharedListing {
    pub term: u64,
    pub round: u64,
    pub after: Timestamp,
    pub cursor: SharedCursor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SharedCursor {
    Start,
    Transfers { after: Position, until: Timestamp },
    Draws(TallyKey),
    Unposted(Position),
    End,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SharedPage {
    pub asked: SharedListing,
    /// The lister's confirmed transfers, each with a wallet of the asker's that has a leg in it.
    pub transfers: Vec<(Position, WalletId)>,
    /// What was confirmed of the asker's originals, and when.
    pub draws: Vec<ListedDraw>,
    /// Those of the transfers that ended a hold, with that hold.
    pub ends: Vec<(Position, Identity)>,
    /// The asker's transfers whose legs the lister has lost.
    pub unposted: Vec<Position>,
    pub next: SharedCursor,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListedDraw {
    pub at: Timestamp,
    /// A note does not say.
    pub by: Option<Identity>,
    pub draw: Draw,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recount {
    pub term: u64,
    pub round: u64,
    /// Only releases above the first of these, and up to the second, are wanted.
    pub after: Timestamp,
    pub until: Timestamp,
    pub cursor: RecountCursor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum RecountCursor {
    Holds(TallyKey),
    Ends(Identity),
    End,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RecountPage {
    pub asked: Recount,
    pub releases: Vec<Release>,
    /// The asker's holds of whose ends the lister has lost its legs, and when they ended.
    pub ends: Vec<(Identity, Timestamp)>,
    pub next: RecountCursor,
}

/// What a draw on the asker's hold has released of a wallet of the lister's.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Release {
    pub at: Timestamp,
    pub draw: Draw,
    /// It is one of these.
    pub by: Vec<Identity>,
}

impl AgreementMessage {
    /// Whether our own code could have sent it to this group.
    pub(super) fn fits(&self, sharding: Sharding, recipient: GroupId) -> bool {
        let is_ours = |it: Identity| sharding.group_of(it.owner) == recipient;
        match self {
            Self::Listed { found, .. } => {
                found.len() <= LISTED_MAX
                    && found.iter().all(|it| is_ours(it.identity) && is_stamp(it.timestamp))
            }
            Self::ListShared { asked, lost } => {
                lost.len() <= LISTED_MAX
                    && asked.after < Timestamp::MAX
                    && lost.iter().all(|it| is_ours(it.identity) && is_stamp(it.timestamp))
            }
            Self::ListedShared(SharedPage { transfers, draws, ends, unposted, .. }, _) => {
                transfers.len().max(unposted.len()).max(ends.len()) <= LISTED_MAX
                    && unposted.iter().all(|it| is_ours(it.identity) && is_stamp(it.timestamp))
                    && transfers
                        .iter()
                        .all(|it| sharding.group_of(it.1) == recipient && is_stamp(it.0.timestamp))
                    && draws.iter().all(|it| {
                        is_ours(it.draw.original) && is_stamp(it.at) && it.draw.amount != 0
                    })
            }
            Self::Recounted(RecountPage { releases, ends, .. }) => {
                let all = releases.iter().map(|it| (it.draw.original, it.at));
                releases.len().max(ends.len()) <= LISTED_MAX
                    && releases.iter().all(|it| it.draw.taken() != 0)
                    && all
                        .chain(ends.iter().copied())
                        .all(|(hold, at)| is_ours(hold) && is_stamp(at))
            }
            Self::Reserved { hold, amounts } => {
                is_ours(*hold)
                    && amounts.len() <= PLANNED_LEGS_MAX
                    && amounts.values().flatten().all(|&it| it >= 0)
            }
            Self::FindLegs(LegsQuestion { position, legs, .. }) => {
                is_stamp(position.timestamp)
                    && legs.len() <= PLANNED_LEGS_MAX
                    && legs.iter().all(|it| sharding.group_of(it.wallet) == recipient)
            }
            Self::FoundLegs { .. }
            | Self::Recount(_)
            | Self::Compare(_)
            | Self::Compared(_)
            | Self::List(..)
            | Self::Check(_)
            | Self::Checked { .. } => true,
        }
    }
}
