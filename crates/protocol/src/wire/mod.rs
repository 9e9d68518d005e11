//! What lanes say to each other. A frame is a [`Header`] and then messages, back to back.
//!
//! Frames may be lost, repeated or late. Messages about the ledger state facts or are safe to act
//! on twice, so they need no more. Those between replicas are fenced by the header (see `Links`).

mod agreement;
mod batch;
mod header;
mod packed;
mod replication;
mod sections;
mod slices;
mod validation;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{
    Currency, Few, Found, GroupId, GroupPlan, Identity, Invalid, Leg, NodeId, Outcome, Page,
    Reason, Scan, Terms, Transfer, WalletId,
};
use meridian_time::{Interval, Span, Timestamp};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ports::{Incarnations, Nonce, Ride, Serial};
pub use agreement::*;
pub use batch::{Batch, Prepare, PrepareHead, Row, Stamped, StampedHead};
pub use packed::{put, take};
pub use replication::*;
pub use sections::*;
pub use slices::{Slice, SliceRow};

/// Random, and new each time a lane starts. Never zero.
pub type BootId = u64;
/// Names a request at its front.
pub type CallId = u64;
/// Tells callers' tokens apart, for [their shares](crate::wide_draws) of a limit. It is sent only with draws and
/// lookups. Otherwise it is zero.
pub type TokenTag = u32;
/// Numbers a lane's frames, to whomever they go. It starts at random in each boot, and above zero.
pub type Sequence = u64;

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub from_boot: BootId,
    pub sequence: Sequence,
    /// The receiver's newest frame that the sender had when it read its clock. Or zero.
    pub heard: Sequence,
    /// Whether the sender believes the boot that sent `heard`. Each boot numbers its frames from
    /// a random start, so the two name the receiver's boot.
    pub knows_boot: bool,
    pub time: Time,
    pub fitness: Fitness,
    pub health_report: HealthReport,
    pub echo: Echo,
    /// How much longer than usual the sender's entries take to commit.
    pub backlog_ms: u16,
    /// Another frame will follow within `timing::NEXT_FRAME`.
    pub promises_next_frame: bool,
    /// How many frames the sender has sent to this receiver, and how many gaps it has seen in those
    /// that came the other way. Both wrap, and only decide when to send a question again.
    pub count: u16,
    pub gaps: u8,
    /// The sender's for this link, and the newest that it has had of the receiver's.
    pub nonce: Nonce,
    pub echoed_nonce: Nonce,
}

/// What a frame says of the time.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Time {
    /// The sender's own, for the receiver's gate. Zero if its clock refuses or is too low.
    pub earliest: Timestamp,
    /// How far below that lies the time that all regions have passed.
    pub lag: CompactSpan,
    /// The sender knows that two machines have proved this past.
    pub proved: Timestamp,
    /// The sender's clock has fallen back against its counter, so it bears out no other that has.
    /// It travels among the header's flags.
    #[borsh(skip)]
    pub is_set_back: bool,
}

/// For timing the round trip: see `RoundTrips`. Each is in wrapping milliseconds of one lane's time.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Echo {
    pub sent: u16,
    /// When the receiver sent its last frame, plus the time since that arrived.
    pub yours: u16,
}

impl Echo {
    /// For `yours`. A real time that happens to be this only costs a sample.
    pub const NONE: u16 = 0;
}

/// How late a lane is: see `Health`.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct HealthReport {
    /// To the receiver, as the sender has lately measured it.
    pub round_trip: CompactSpan,
    /// What it takes that to be usually, between regions.
    pub distance: CompactSpan,
    pub answers: CompactSpan,
    pub writes: CompactSpan,
    pub turns: CompactSpan,
    /// The percent of a core that it wants.
    pub load: u8,
    /// The latest that it has been since it fell sick. Zero if it is well.
    pub sick_by: CompactSpan,
    pub room: crate::ports::Room,
}

/// A span from zero to eight seconds, in eighths of a millisecond.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct CompactSpan(u16);

impl CompactSpan {
    pub const ZERO: Self = Self(0);
    const MICROS: i64 = 125;

    /// For a span of under 8 s.
    #[inline]
    pub fn at_least(span: Span) -> Self {
        Self::from(span + Span::from_micros(Self::MICROS) - Span::NANOSECOND)
    }
}

impl From<Span> for CompactSpan {
    fn from(span: Span) -> Self {
        Self((span.as_micros() / Self::MICROS).clamp(0, u16::MAX.into()) as u16)
    }
}

impl From<CompactSpan> for Span {
    fn from(brief: CompactSpan) -> Self {
        Self::from_micros(i64::from(brief.0) * CompactSpan::MICROS)
    }
}

/// Whether a lane should be handed a group to lead.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum Fitness {
    /// It cannot tell the time, or is about to stop.
    #[default]
    Unfit,
    /// A peer's cluster file lacks it, so it could serve all but the transfers with that peer's groups.
    Unknown,
    /// It is behind with its own work, and only better than a leader that is unfit or unknown.
    Strained,
    Fit,
}

impl Header {
    pub const BYTES: usize = 86;

    pub fn split(mut frame: &[u8]) -> Option<(Header, &[u8])> {
        Header::deserialize(&mut frame).ok().map(|header| (header, frame))
    }
}

#[inline]
pub fn encode(value: &impl BorshSerialize, into: &mut Vec<u8>) {
    value.serialize(into).expect("every list that is encoded has a checked length");
}

/// A frame's messages, up to the first that is malformed.
#[cfg(any(test, feature = "sabotage"))]
pub fn messages_of(frame: &[u8]) -> Vec<Message> {
    let bytes = Header::split(frame).map_or(&[][..], |(_, messages)| messages);
    let mut input = meridian_model::packing::Unpacker(bytes);
    let next = || {
        let mut message = Message::Alive;
        take(&mut input, &mut message).map(|()| message)
    };
    std::iter::from_fn(next).collect()
}

/// One try at committing a transfer, named by the group that coordinates it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct AttemptId {
    pub owner: GroupId,
    pub serial: Serial,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Asks for proof of which boot is alive at the other end.
    Hello {
        challenge: u64,
        /// Whether the two will have enough to say for a direct link. The answer goes the same way.
        is_urgent: bool,
    },
    Welcome {
        challenge: u64,
        is_urgent: bool,
        /// The sender's [`Limits::wallets`](crate::ports::Limits::wallets).
        wallets: u64,
    },
    /// Asks for a first-hand reading. `asker` is the asker's own, and comes back unchanged.
    Witness {
        round: u64,
        asker: Interval,
        /// It then stamps only reads of the past, for which a witness that is cut off too will do.
        is_cut_off: bool,
    },
    Witnessed {
        round: u64,
        asker: Interval,
        reading: Option<Interval>,
        /// How far above that another region may have confirmed a transfer.
        lead: CompactSpan,
    },
    /// The sender serves as the leader of this group.
    Leading {
        group: GroupId,
        term: u64,
    },
    /// `handover_target` is the node that the sender handed the group to.
    NotLeading {
        group: GroupId,
        handover_target: Option<NodeId>,
    },
    /// `after` is the timestamp that the answer names or depends on: what the gate must wait for.
    Answer {
        group: GroupId,
        call: CallId,
        after: Timestamp,
        answer: Answer,
    },
    /// Each row is an [`Answer::Outcome`].
    Confirmed {
        group: GroupId,
        #[borsh(skip)]
        batch: Batch<Confirmation>,
    },
    Ledger {
        group: GroupId,
        message: LedgerMessage,
    },
    Replica {
        group: GroupId,
        message: ReplicaMessage,
        incarnations: Incarnations,
        checksum: Option<Checksum>,
    },
    /// Answers a ping, and says nothing. Its frame shows that the sender is there.
    Alive,
    Ping,
    /// They are facts, so unlike a replica's other messages they need no fence.
    Digests {
        group: GroupId,
        digests: Box<Digests>,
    },
    /// From a lane that counts a revoked machine until all nodes have its revocation.
    WhichEpoch,
    /// The answer: that of the sender's cluster file.
    Epoch(u32),
    /// From a lane that may have been restored with an old cluster file: see `Census`.
    Census,
    /// The answer: the epoch of the sender's file, and the groups that its lane has replicas of.
    Counted {
        epoch: u32,
        groups: Vec<GroupId>,
    },
    /// Before [`Message::Counted`] once the sender's masters have answered: the newest epoch that
    /// they have heard of, unless they remember nothing.
    MastersHeard {
        epoch: Option<u32>,
    },
    /// To a replica, from a lane whose probes pass over `node`, and whose newest announcement was of `term`.
    IsLedBy {
        group: GroupId,
        node: NodeId,
        term: u64,
    },
    /// The answer, if the replica follows that node in a later term. Otherwise there is none.
    LedBy {
        group: GroupId,
        node: NodeId,
    },
    /// Ends a frame that tells of a [backlog](Header::backlog_ms). These groups of the sender's have no part in it.
    Prompt(Vec<GroupId>),
}

/// For a group's leader, though any replica may answer a read at or below its safe time.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum LedgerMessage {
    WhoLeads,
    /// For a write, `stamp` is at or a little above a witnessed stamp. For a read it is the
    /// timestamp to read at, and at or below one.
    Ask {
        call: CallId,
        stamp: Timestamp,
        /// A leader that knows this to be past starts nothing.
        deadline: Timestamp,
        query: Query,
        // It is packed by hand, before the message.
        #[borsh(skip)]
        token: TokenTag,
    },
    // A batch is always packed by hand.
    Prepares(#[borsh(skip)] Batch<Prepare>),
    /// Each row is a [`Self::Ask`].
    Transfers(#[borsh(skip)] Arc<TransferBatch>),
    /// A section's Prepares for one participant.
    Credits(#[borsh(skip)] Batch<Credit>),
    /// Each row is a [`Vote::Prepared`].
    Votes(#[borsh(skip)] Batch<Stamped>),
    /// Each row is a fact.
    Commits(#[borsh(skip)] Batch<Stamped>),
    /// From an owner's successor: "did you prepare this? If not, make sure that you never do."
    Fence {
        attempt: AttemptId,
        /// What to look for if the attempt has been forgotten.
        trace: Trace,
    },
    /// Any vote but a plain yes.
    Vote {
        serial: Serial,
        participant: GroupId,
        vote: Vote,
    },
    /// A fact too.
    Abort {
        attempt: AttemptId,
        /// Set if the owner's group may have lost commits from before this.
        lost_until: Option<Timestamp>,
    },
    /// From a participant that has waited long for a result.
    Inquire {
        serial: Serial,
        participant: GroupId,
        identity: Identity,
    },
    /// From the leader of `peer`.
    Agreement {
        peer: GroupId,
        message: Box<AgreementMessage>,
    },
    /// From an owner that is about to decline a transfer.
    WalletCheck(WalletCheck),
    Plan(Box<PlanRequest>),
    Planned(Box<PlanAnswer>),
    WalletsChecked {
        id: u64,
        participant: GroupId,
        finding: WalletCheckResult,
    },
    /// From a front to a follower, which answers to its leader: see [`ReplicaMessage::TermConfirmed`].
    ConfirmTerm(FrontRound),
}

/// From the owner of a capture, void or refund to the group that keeps its original.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PlanRequest {
    pub transfer: Transfer,
    pub stamp: Timestamp,
    /// Of the owner's wallet.
    pub currency: Currency,
    /// As in [`LedgerMessage::Ask`].
    #[borsh(skip)]
    pub token: TokenTag,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PlanAnswer {
    /// With its plan, unless it is invalid.
    pub transfer: Transfer,
    pub stamp: Timestamp,
    pub decline: Result<Option<(WalletId, Reason)>, Invalid>,
    /// No draw on which a decline rests is above this.
    pub drawn_by: Timestamp,
}

/// Asks whether the wallets of these legs are open at `stamp`, and hold `currency`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct WalletCheck {
    pub owner: GroupId,
    pub id: u64,
    pub stamp: Timestamp,
    pub currency: Currency,
    pub legs: Few<Leg>,
    /// For an operation: a step for each of those legs, whose currency counts instead.
    pub plan: Option<Box<GroupPlan>>,
    /// If it is for hasty transfers, which need a second clock: the highest of their stamps.
    pub hasty_until: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum WalletCheckResult {
    Valid,
    /// They are valid, and both clocks vouch for this stamp.
    Witnessed(Timestamp),
    Invalid(Invalid),
    /// A wallet may be among those being opened.
    Busy,
    /// Only the leader can say.
    Unsure,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Query {
    Transfer(Transfer),
    /// Its stamp is from the front's clock alone, and a participant is to add the second.
    HastyTransfer(Transfer),
    Open {
        terms: Terms,
        wallets: Vec<WalletId>,
    },
    Lookup(Identity),
    Balances {
        wallets: Few<WalletId>,
        how: ReadMode,
    },
    Scan {
        scan: Scan,
        limit: u32,
    },
    /// A strong read of all the group's wallets, which asks only for [`Answer::Newest`].
    Newest(Option<FrontRound>),
    /// A lookup that is answered [`Answer::Line`] if it finds an outcome.
    Line(Identity, WalletId),
    Slice(Slice),
    OpenNamed {
        terms: Terms,
        wallets: Vec<meridian_model::NamedWallet>,
    },
}

impl Query {
    /// Whether only a leader may answer it, once a majority has confirmed that it still leads.
    #[inline]
    pub fn is_strong(&self) -> bool {
        matches!(self, Self::Balances { how: ReadMode::Strong(_), .. } | Self::Newest(_))
    }

    /// The round that its front began as it sent this.
    #[inline]
    pub fn front_round(&self) -> Option<FrontRound> {
        match *self {
            Self::Balances { how: ReadMode::Strong(round), .. } | Self::Newest(round) => round,
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadMode {
    /// A read that would wait for a Prepare is answered [`Answer::Blocked`].
    Unblocked,
    Waiting,
    /// It waits too. If a confirmed transfer may lie above it, it is answered [`Answer::MovedUp`].
    Strong(Option<FrontRound>),
    /// It waits, and each wallet is answered by [`meridian_model::WalletState::to_words`].
    States,
    /// It waits for no other group, and each wallet is answered by [`meridian_model::SettledBalance::to_words`].
    Settled,
    /// It waits. If wallets were opened above it, it is answered [`Invalid::FutureTimestamp`], with the last opening.
    Stale,
}

impl ReadMode {
    /// How many numbers answer it for each wallet.
    #[inline]
    pub fn width(self) -> usize {
        match self {
            Self::States => meridian_model::WalletState::WORDS,
            Self::Settled => meridian_model::SettledBalance::WORDS,
            _ => 1,
        }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// Nothing is decided. Ask again shortly.
    Again,
    /// The same for a hasty transfer, which is to come back at once with a witnessed stamp.
    NeedsWitness,
    NotLeader,
    Invalid(Invalid),
    Outcome(Outcome),
    Conflict,
    Opened {
        created: u32,
    },
    Found(Found),
    Balances(Few<i64>),
    /// A Prepare with this stamp is undecided.
    Blocked(Timestamp),
    Page(Box<Page>),
    MovedUp(Box<MovedUp>),
    /// All that the group had confirmed when the question came is at or below `after`.
    Newest,
    /// The group has lost this transfer, and another has posted a leg of it at this timestamp.
    HalfApplied(Timestamp),
    Line(Box<meridian_model::LineDetails>),
    /// For some of a slice's wallets, or all.
    Slice(Few<SliceRow>),
    /// It waits for another group, which is stopped or far behind. An answer may still follow.
    /// For a slice, these are the places of the wallets that do.
    Stuck(Few<u16>),
}

/// The balances of a strong read, at a higher timestamp than was asked for.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct MovedUp {
    pub at: Timestamp,
    pub balances: Few<i64>,
}

/// What an attempt has left in a participant's history, if it committed.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Trace {
    pub identity: Identity,
    /// One of the participant's legs.
    pub leg: Leg,
    /// The owner's stamp, which no commit of it is below.
    pub stamp: Timestamp,
    /// The owner's log may have lost entries since its Begin, such as its Abort and a later attempt.
    pub may_have_ended: bool,
    /// The [`digest`] of the participant's part. A leader that is restored from a snapshot gives out a serial twice.
    pub digest: u64,
}

/// Tells apart two attempts of one serial. The order of the legs does not matter.
pub fn digest(identity: Identity, legs: impl Iterator<Item = Leg>) -> u64 {
    let seed = xxh3_64_with_seed(&{ identity.id }.to_le_bytes(), identity.owner);
    let hash = |leg: Leg| xxh3_64_with_seed(&leg.change.to_le_bytes(), seed ^ leg.wallet);
    legs.map(hash).fold(0, u64::wrapping_add)
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Vote {
    /// Durable: the Prepare is committed with this stamp.
    Prepared(Timestamp),
    /// Durable: the attempt will never get our vote.
    Fenced,
    /// The owner had finished with the attempt. Its transfer is posted here at this timestamp or
    /// prepared at this stamp, or it is neither. See `leader::recall`.
    Recalled(Option<Timestamp>),
    /// The rest bind no one, so only the leader that opened the attempt may act on them.
    Busy,
    /// The Prepare has been proposed. The transfer now has this age, which it may have inherited from a drain.
    Claimed {
        since: Timestamp,
        /// As in [`Prepare::depth`].
        depth: u32,
        /// The voter's, for [`PrepareHead::participant_term`].
        term: u64,
    },
    /// An older transfer needs the wallet first. Unlike overload, that is over in a round or two.
    Contended,
    /// It has a large credit here, so it must first pass a trial.
    Unbacked,
    Declined {
        wallet: WalletId,
        at: Timestamp,
        reason: Reason,
    },
    Invalid(Invalid),
    /// [`Self::Prepared`] for a successor, which counts no other: the Prepare is the one in its [`Trace`].
    Upheld(Timestamp),
    /// The attempt is ignored, since its owner's group has been in this later term.
    Outdated(u64),
    /// [`Self::Fenced`], from a group that has lost history. It may have voted for an attempt that began before this time.
    FencedAfterLoss(Timestamp),
}

impl Message {
    /// How many attempts or wallets of a slice it is about, or else one.
    #[inline]
    pub fn rows(&self) -> usize {
        use LedgerMessage::{Ask, Commits, Credits, Prepares, Transfers, Votes};
        match self {
            Self::Ledger { message: Ask { query: Query::Slice(slice), .. }, .. } => {
                slice.wallets.len()
            }
            Self::Answer { answer: Answer::Slice(rows), .. } => rows.len(),
            Self::Confirmed { batch, .. } => batch.rows.len(),
            Self::Ledger { message: Transfers(batch), .. } => batch.rows.len(),
            Self::Ledger { message: Credits(batch), .. } => batch.rows.len(),
            Self::Ledger { message: LedgerMessage::WalletCheck(check), .. } => check.legs.len(),
            Self::Ledger { message: Prepares(batch), .. } => batch.rows.len(),
            Self::Ledger { message: Votes(batch) | Commits(batch), .. } => batch.rows.len(),
            _ => 1,
        }
    }

    /// No transfer of this round waits for those that may ride.
    #[inline]
    pub fn ride(&self) -> Ride {
        match self {
            Self::Ledger { message: LedgerMessage::Commits(_), .. } | Self::Alive => {
                Ride::NextRound
            }
            Self::Replica {
                message: ReplicaMessage::TermConfirmed { round: ReadRound::Leader(_), .. },
                ..
            } => Ride::AfterSync,
            _ => Ride::None,
        }
    }

    /// Whether its link is written to at once, however lately it was. A front's rounds come from everywhere and at any time.
    #[inline]
    pub fn hurries(&self) -> bool {
        use {ReadRound::Front, ReplicaMessage::TermConfirmed};
        self.is_urgent()
            && !matches!(self, Self::Replica { message: TermConfirmed { round: Front(_), .. }, .. })
    }

    /// Replicas and witnesses are few and every request waits on them, so they get the direct link.
    /// The rest may go to any node.
    #[inline]
    pub fn is_urgent(&self) -> bool {
        !matches!(
            self,
            Self::Leading { .. }
                | Self::Hello { is_urgent: false, .. }
                | Self::Welcome { is_urgent: false, .. }
                | Self::NotLeading { .. }
                | Self::IsLedBy { .. }
                | Self::LedBy { .. }
                | Self::Answer { .. }
                | Self::Confirmed { .. }
                | Self::Ledger { .. }
                | Self::Replica {
                    message: ReplicaMessage::Saved { .. } | ReplicaMessage::NoCopy(_),
                    ..
                }
                | Self::Digests { .. }
                | Self::Ping
                | Self::Alive
                | Self::Prompt(_)
                | Self::Census
                | Self::Counted { .. }
                | Self::MastersHeard { .. }
                | Self::WhichEpoch
                | Self::Epoch(_)
        )
    }
}
