//! Everything that passes between an `Engine` and the world that drives it.
//!
//! The driver's duties:
//! 1. Take the [`Reading`] for a turn *after* receiving that turn's inputs, and never reuse one.
//! 2. Carry out [`Effect::Persist`] in order, and report each batch once it is as durable as asked.
//! 3. Answer every [`Effect::Fetch`], with a failure if need be.
//! 4. Call `Engine::read_in_bulk` between turns, as time allows.
//! 5. Stop the process when a write fails. Frames, by contrast, may be lost, delayed or repeated.
//! 6. Pass on each new [`RollbackEvidence`] with `Engine::set_rollback_evidence`.

mod checked;
mod debits;
mod digest;
mod disk;
mod hold_sums;
mod incarnations;
pub mod labels;
mod nonces;
mod proved_past;
mod status;
mod tally;
mod tally_index;

use std::sync::Arc;

use bytes::Bytes;
use meridian_model::{
    CommitWait, Conditions, Endpoint, GroupId, NodeId, Replies, Reply, Request, SmallRequests,
    Topology, WriteOffOrder,
};
use meridian_time::{ClockRefusal, Interval, Monotonic, Regions, Span, Timestamp};

pub use debits::*;
pub use digest::{hash_words, posting_digest};
pub use disk::*;
pub use hold_sums::HoldSums;
pub use incarnations::*;
pub use nonces::*;
pub use proved_past::ProvedPast;
pub use status::*;
pub use tally::*;
pub use tally_index::*;

/// Chosen by the driver to match a reply with its request. Each request gets exactly one reply.
pub type Ticket = u64;

/// Tells callers' tokens apart, within one node. The node's own requests have 0.
pub type TokenId = u64;

/// Of one core's time.
pub type Percent = u16;

/// One look at the machine's clock, and at how busy it is.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// Drives timeouts only. It may jump or stall without harm to any promise.
    pub counter: Monotonic,
    pub interval: Result<Interval, ClockRefusal>,
    /// A wider interval, by which the ledger orders. Other clocks may be anywhere in it.
    pub cover: Option<Interval>,
    pub regions: Regions,
    /// Masters that were asked at this reading of the counter or later, one of them honest, have shown that
    /// the clock is not behind. So a restore from a snapshot before then has had its effect on the time.
    pub checked_at: Monotonic,
    pub load: Load,
}

/// It bears only on who leads, and on the [`Period`](crate::batching::Period).
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// How much of the recent past the lane has spent running, or waiting for a core to run on.
    pub wanted: Percent,
    /// How much of that was waiting.
    pub withheld: Percent,
    /// The same for all the threads that turn the node's lanes or serve its peers, added up.
    pub node: Percent,
    /// What has lately come to each of the node's lanes, on average, in ordinary transfers.
    pub requests_per_s: u32,
    /// Whether the lane's turns fill its time, or the node's work all of its cores.
    pub is_flat_out: bool,
    /// Whether enough requests come from callers that send them whether or not they have been answered.
    /// The node then keeps [rounds](crate::batching::Rounds).
    pub is_steady: bool,
    /// Whether so many do that longer rounds are better than more threads.
    pub is_ample: bool,
    /// Whether most requests are from hundreds of callers that wait for each answer.
    pub has_large_crowd: bool,
    pub delays: Delays,
}

/// Why the node's lanes have lately not run when they should have, beside [`Load::withheld`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Delays {
    /// The share of their time that a hypervisor gave to other guests. It is a part of what was withheld.
    pub stolen: Percent,
    /// The further share in which the whole process stood still.
    pub stopped: Percent,
    /// How much of its cores the process used, and so kept its own threads waiting.
    pub own_use: Percent,
    /// The longest that one round of turns took by its own work.
    pub own_round: Span,
}

/// The later packet for which a frame may wait, if its node keeps rounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ride {
    None,
    /// That which acknowledges the sync that is under way.
    AfterSync,
    #[default]
    NextRound,
}

#[derive(Clone, Debug)]
pub struct Config {
    pub me: Endpoint,
    pub topology: Arc<Topology>,
    pub commit_wait: CommitWait,
    pub limits: Limits,
    /// Must differ at every start: the boot id that fences off earlier lives comes from it.
    pub seed: u64,
    /// The id of the node's mark. It is the same as at the last start only if the disk is proved to have
    /// all that was reported as persisted since. Otherwise it is random. Never 0.
    pub mark_id: u32,
    /// An [`Effect::Forked`] has been recorded, and the replicas have not caught up since.
    pub has_forked: bool,
}

/// What shows that a node's disk or its cluster file is an old one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RollbackEvidence {
    /// Of the cluster file, as far as its masters have heard. None until enough have answered.
    pub newest_epoch: Option<u32>,
    /// Whether its region has more than one master, so that their word may stand for a silent node.
    pub masters_remember: bool,
    /// A lane with an older file may have been written off. It is `u32::MAX` while the masters leave that in doubt.
    pub least_epoch: u32,
    /// When the process last asked them, if it goes by them.
    pub asked_at: Option<Monotonic>,
    /// How often this process has asked them, and the last of those rounds that enough have answered.
    pub round_asked: u64,
    pub round_answered: u64,
    /// Its masters have heard of a later [`ProvedPast::whole_at`] than the disk has, or are yet to say.
    pub may_be_rewound: bool,
    /// Its host has reported a restore, and its replicas have not all caught up since.
    pub is_restored: bool,
    /// The same for a sign of lost writes: its log ended in a bad frame or before the mark, or its folder is a copy.
    pub may_lack_writes: bool,
}

impl RollbackEvidence {
    /// Whether a write-off may have gone on without a lane that has this epoch. It then has no time, and its
    /// replicas take no part. A process that has not asked for long has been paused, and has yet to notice.
    #[inline]
    pub fn fences(&self, epoch: u32, now: Monotonic) -> bool {
        epoch < self.least_epoch
            || self.asked_at.is_some_and(|it| now - it > crate::timing::UNASKED_MAX)
    }

    /// Why an operator's statement that the disk is good is not taken, if it is not.
    pub fn reason_to_refuse_release(self) -> Option<&'static str> {
        if self.is_restored {
            Some("not released: its machine was restored, and its replicas have yet to catch up")
        } else if self.may_lack_writes {
            Some("not released: its disk may lack writes, and its replicas have yet to catch up")
        } else if self.may_be_rewound {
            Some(
                "not released: the time masters have heard from a later state of this disk, or do not answer",
            )
        } else {
            None
        }
    }
}

/// Sizes for one lane. The simulator shrinks them to reach the rare paths.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Client requests under way. More are refused with a hint of when to retry.
    pub requests: usize,
    /// Bytes, over all the lane's groups, applied since their checkpoints: in the log or in memory, whichever is more.
    /// Bounds the time to restart. As many again may wait for a log that has stalled.
    pub unsaved_bytes: u64,
    /// The memory that those may take, however slow the checkpoints are. It is several times as much.
    pub history_bytes: u64,
    /// Log bytes, over all the lane's groups, kept so that a replica can catch up without a copy.
    pub retained_bytes: u64,
    /// The most of that which is kept while no replica is absent or behind. It must last until one is missed.
    pub retained_bytes_in_step: u64,
    /// The wallets that the whole node has memory for. Leaders open no more than any replica has.
    pub wallets: u64,
    /// The [`Budget`](crate::Budget) of each turn.
    pub turn_budget: usize,
    /// A member that is silent for longer is dropped, and so is one that is due for a stand-in.
    pub drop_after: Span,
    /// A wanted node that is silent for longer gets a stand-in. `None` is never.
    pub heal_after: Option<Span>,
    /// The operator has said that no disk is ever put back, which stands for a release after every start.
    pub trusts_disks: bool,
    /// Only `meridian dev` sets it. Such a ledger is never started twice, and its clocks leap on purpose.
    pub is_for_tests: bool,
}

// Whatever reads the three tokens send, a lane has a quarter of its places left for transfers.
const _: () =
    assert!(meridian_model::limits::LIMITED_REQUESTS <= crate::sizes::REQUESTS_MAX / 4 * 3);

impl Limits {
    /// The first question of a start is often sent before the peer listens.
    pub fn census_gap(&self) -> Span {
        if self.is_for_tests { crate::timing::TICK } else { crate::timing::LIVENESS_CHECK }
    }

    pub fn newer_file_wait(&self) -> Span {
        if self.is_for_tests { Span::ZERO } else { crate::timing::NEWER_FILE }
    }

    pub fn silence_before_drop(&self) -> Span {
        self.heal_after.map_or(self.drop_after, |it| it.min(self.drop_after))
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            requests: crate::sizes::REQUESTS_MAX,
            unsaved_bytes: 128 << 20,
            history_bytes: u64::MAX,
            retained_bytes: 1 << 30,
            retained_bytes_in_step: 256 << 20,
            wallets: u64::MAX,
            turn_budget: crate::Budget::USUAL,
            drop_after: Span::from_secs(20),
            heal_after: Some(Span::from_secs(300)),
            trusts_disks: false,
            is_for_tests: false,
        }
    }
}

/// Requests that came together, from one caller. They stay in these columns until their batch starts.
pub struct Requests {
    /// The others' follow it one by one: the small ones', and then the rest's.
    pub first_ticket: Ticket,
    pub small: SmallRequests,
    pub requests: Vec<Request>,
    /// For the first few of `requests`, or all.
    pub conditions: Vec<Conditions>,
    /// What holds for all. Conditions may bring a deadline forward, and raise what has been seen.
    pub time: RequestTime,
    /// When their milliseconds began to run, by the counter.
    pub counted_from: Monotonic,
    /// Whether any [is a batch in itself](Self::is_heavy).
    pub has_heavy: bool,
}

impl Requests {
    pub fn one(ticket: Ticket, request: Request, time: RequestTime) -> Self {
        Self {
            first_ticket: ticket,
            small: SmallRequests::default(),
            has_heavy: Self::is_heavy(&request),
            requests: vec![request],
            conditions: vec![],
            time,
            counted_from: time.sent,
        }
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.small.len() + self.requests.len()
    }

    #[inline(always)]
    pub fn time_of(&self, Conditions { millis_left, seen }: Conditions) -> RequestTime {
        let deadline = match millis_left {
            0 => self.time.deadline,
            _ => self.time.deadline.min(self.counted_from + Span::from_millis(millis_left.into())),
        };
        RequestTime { deadline, seen: seen.max(self.time.seen), ..self.time }
    }

    /// A request that is as much work as a page is a batch in itself, and does not wait for one.
    #[inline]
    pub fn is_heavy(request: &Request) -> bool {
        request.weight() >= meridian_model::limits::PAGE_WEIGHT
    }
}

/// Moments in the life of a request, and whose it is. The first two are by the counter of [`Reading`].
#[derive(Clone, Copy, Debug)]
pub struct RequestTime {
    /// When its client sent it, as near as the node can tell.
    pub sent: Monotonic,
    /// It is not started after this.
    pub deadline: Monotonic,
    /// The highest timestamp that its caller has seen, which it is not started before. It may be false.
    pub seen: Timestamp,
    pub token: TokenId,
}

impl Default for RequestTime {
    /// It has not waited, and has no deadline.
    fn default() -> Self {
        Self { sent: Monotonic::MAX, deadline: Monotonic::MAX, seen: Timestamp::ZERO, token: 0 }
    }
}

/// An operator's statement that a replica's disk is no old copy, so that it may do without a minority of the
/// voters. It may be late or repeated.
#[derive(Clone, Copy, Debug)]
pub struct Release {
    /// Chosen by the driver, to match the ruling with.
    pub id: u64,
    /// The [`GroupStatus::view`] that the operator had read when the statement was true.
    pub view: u64,
}

pub enum Input<B> {
    /// Any lane serves any request. It is cheapest on the lane that leads the owner's group.
    Requests(Requests),
    Frame {
        from: Endpoint,
        frame: Bytes,
    },
    /// A frame that came by a peer whose cluster file may revoke a token that this node still admits.
    /// It helps to stamp no request.
    FrameUnderNewerFile {
        from: Endpoint,
        frame: Bytes,
    },
    /// These tokens have been revoked. Their requests that have no stamp yet are refused.
    Revoked(Vec<TokenId>),
    /// New values for those fields of the [`Config`].
    Settings {
        commit_wait: CommitWait,
        heal_after: Option<Span>,
        trusts_disks: bool,
    },
    /// Every [`LogBatch`] up to this number is written.
    Persisted {
        batch: u64,
    },
    /// The end of an [`Effect::Fetch`]: a staged book for [`Disk::install`], or `None` on failure.
    Fetched {
        group: GroupId,
        book: Option<B>,
    },
    /// The cluster file changed. One with an older epoch is ignored.
    Topology(Arc<Topology>),
    /// The node is about to stop. The lane hands over the groups that it leads, and takes no more.
    Leave,
    /// A peer's cluster file has parted from ours and lacks this node, so no frame passes between the two.
    /// For a while the lane hands over the groups that it leads, and takes no more.
    UnknownToPeer,
    /// The replica's [`GroupStatus::ruling`] says what came of it.
    Release {
        group: GroupId,
        release: Release,
    },
    WriteOff {
        group: GroupId,
        order: WriteOffOrder,
    },
    /// The operator's command to let a replica take transfers again after a [`Breach`].
    Resume {
        group: GroupId,
    },
}

#[derive(Debug)]
pub enum Effect {
    Reply {
        ticket: Ticket,
        reply: Reply,
    },
    /// The same for many, by their tickets. They may be given back with `Engine::recycle_replies`.
    Replies(Replies),
    /// `to` may be another lane of this node.
    Send {
        to: Endpoint,
        frame: Vec<u8>,
        /// It should go by the shortest way. Others may be relayed.
        direct: bool,
        /// It should not wait out its link's [gap](crate::batching::Period::link_gap).
        hurries: bool,
        ride: Ride,
    },
    Persist(LogBatch),
    /// To be given to `Engine::restore_nonces` at the next start, unless the machine
    /// reboots. It replaces the last for that peer, and must be kept before any later frame leaves.
    Keep(KeptNonces),
    /// A peer has proved that this machine was put back to a snapshot. No lane may put out anything more: the node
    /// must record that on its disk, and start again.
    Forked,
    /// Copy the newest checkpoint of `group` from that node into a staging place, and open it. What is
    /// staged stays until a book is installed, so that the next fetch brings only what is missing.
    Fetch {
        group: GroupId,
        from: NodeId,
    },
    /// Two other machines contradict this one's clock: drop its samples and synchronise again.
    Resync,
    /// A transfer waits for the masters to check this machine's clock: ask them now, if they allow it.
    CheckClock,
    /// A replica has been taken out of service, which an operator must be told.
    Quarantined {
        group: GroupId,
        damage: Damage,
    },
    /// Something an operator may want to find in the log.
    Note(Note),
}

/// A defence that the simulator can remove, to show that its checks notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    CommitWait,
    SecondClock,
    /// Without it two clocks stamp a transfer in a cluster of any size.
    ThirdClock,
    /// Without it another machine's reading counts however old it is.
    FreshReading,
    /// Without it a lane answers from below a time that was proved past.
    Floor,
    /// Without it a lane orders by its clock's interval, and not by its cover.
    Cover,
    /// Without it a leader's lease is enough to say that a transfer has no outcome.
    LookupRound,
    /// Without it two clocks and a lease are enough for a strong read, and a stamp to deny a wallet.
    ReadRound,
    Lease,
    /// Without it a debit may ride on a credit that is stuck in an idle group.
    FreshCredit,
    /// Without it a turn sums debits for every request that it has.
    Budget,
    Rejoin,
    /// Without it a start voids nothing.
    CrashVectors,
    /// Without it a voter that stays recovering is removed, however few that leaves.
    VoterFloor,
    /// Without it a start asks only the voters that it hears of.
    AskWanted,
    /// Without it a replica is erased as soon as it hears of its removal.
    KeepCopies,
    /// Without it a leader moves its group by its own cluster file alone.
    AgreedMoves,
    /// Without it any number of a group's voters may be stand-ins.
    FewStandIns,
    /// Without it a start waits for no learner or spare, and a voter counts whenever Raft says so.
    Announcements,
    /// Without it a start that proves its disk asks nobody.
    Backers,
    /// Without it nobody looks at the nonces in frames.
    Tokens,
    /// Without it entries are compared by their terms and indexes alone.
    Chain,
    /// Without it a group leaves the damage that release 0.3.0 left after a write-off. It releases what is not
    /// reserved, notes no draw or late posting, looks for no lost leg, and begins no repair.
    Aftermath,
    /// Without it a group leaves the damage that release 0.4.0 left. It notes no draw on a hold if it has all the
    /// debits, records no end of a hold, and begins no repair.
    Repairs,
}
