//! A read-only view of a lane's replicas, cheap enough for the simulator to take after every turn, and of its frames.

use borsh::BorshDeserialize;
use meridian_model::GroupId;
use meridian_protocol::wire::{
    self, Answer, LedgerMessage, Message, Query, ReadRound, ReplicaMessage,
};
pub use meridian_protocol::wire::{LogEnd, Members, ReplicaId};
use meridian_replication::replica::{Base, Replica};

#[derive(Clone, Copy, Debug)]
pub struct ReplicaView<'a> {
    pub group: GroupId,
    pub id: ReplicaId,
    pub term: u64,
    /// Whether Raft counts it as the leader, whether or not it serves.
    pub leads: bool,
    pub log_end: LogEnd,
    pub applied: LogEnd,
    /// As of `applied`.
    pub members: &'a Members,
}

impl<'a> ReplicaView<'a> {
    pub(crate) fn of(replica: &'a Replica) -> Self {
        Self {
            group: replica.group,
            id: replica.id,
            term: replica.term(),
            leads: replica.leads(),
            log_end: replica.log_end(),
            applied: replica.applied,
            members: &replica.members,
        }
    }
}

/// The last entry that a checkpoint reflects, given what [`Book::saved`](crate::Book::saved) returns.
pub fn checkpoint_end(mut state: &[u8]) -> Option<LogEnd> {
    Base::deserialize(&mut state).ok().map(|base| base.applied)
}

/// What each of a frame's messages is for, to count them by.
pub fn kinds_in_frame(frame: &[u8]) -> impl Iterator<Item = &'static str> + use<> {
    wire::messages_of(frame).into_iter().map(|it| kind_of(&it))
}

fn kind_of(message: &Message) -> &'static str {
    match message {
        Message::Witness { .. } | Message::Witnessed { .. } => "sent clock witness",
        Message::Answer {
            answer: Answer::Slice(_) | Answer::Balances(_) | Answer::MovedUp(_),
            ..
        } => "sent read answer",
        Message::Answer { .. } | Message::Confirmed { .. } => "sent transfer answer",
        Message::Ledger { message, .. } => match message {
            LedgerMessage::Ask { query: Query::Slice(_) | Query::Balances { .. }, .. } => {
                "sent read question"
            }
            LedgerMessage::ConfirmTerm(_) => "sent read front round",
            LedgerMessage::Ask { .. } | LedgerMessage::Transfers(_) => "sent transfer question",
            LedgerMessage::Prepares(_) | LedgerMessage::Credits(_) => "sent transfer credits",
            LedgerMessage::Votes(_) | LedgerMessage::Vote { .. } => "sent transfer votes",
            LedgerMessage::Commits(_) | LedgerMessage::Abort { .. } => "sent transfer commits",
            LedgerMessage::WalletCheck(_) | LedgerMessage::WalletsChecked { .. } => {
                "sent transfer check"
            }
            _ => "sent other",
        },
        Message::Replica { message, .. } => match message {
            ReplicaMessage::TermConfirmed { round: ReadRound::Front(_), .. } => {
                "sent read front round"
            }
            ReplicaMessage::ConfirmTerm { .. } | ReplicaMessage::TermConfirmed { .. } => {
                "sent read leader round"
            }
            _ => "sent raft",
        },
        _ => "sent other",
    }
}
