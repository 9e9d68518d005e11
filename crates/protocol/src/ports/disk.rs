//! The two things a node keeps: one log for all its groups, and a book for each.
//!
//! A read that meets damage fails, and costs that one replica: see `group/quarantine.rs`. A write
//! never fails. A disk that cannot take one stops the process, which could not know what it had saved.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::memory::Footprint;
use meridian_model::packing::put_content;
use meridian_model::{
    Commit, GroupId, Identity, NamedWallet, NodeId, Outcome, Position, Reason, Scan, StatementLine,
    Terms, Total, Transfer, Verdict, WalletId,
};
use meridian_time::{Span, Timestamp};
pub use raft::eraftpb::Entry;

use super::{Amendments, Debited, DebitsRead, Incarnations, TallyKey, TallyRange};
use crate::Budget;

/// A wallet's number within its group: 0, 1, 2... in the order of opening. All replicas agree on
/// it, so log records name slots and only leaders pay for looking a wallet up.
pub type Slot = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    pub wallet: WalletId,
    /// As it was opened: see [`Book::amendments`].
    pub terms: Terms,
    pub opened_at: Timestamp,
    /// The opening balance plus every posting so far, whatever its timestamp.
    pub balance: i64,
}

/// The wallet that a posting went to, as it was before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posted {
    pub wallet: WalletId,
    pub balance: i64,
}

/// Tells apart the attempts that one group coordinates, in the order it opened them.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Serial {
    pub term: u64,
    pub sequence: u64,
}

/// A transfer's final outcome, as its owner's group keeps it for ever.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    pub transfer: Transfer,
    pub outcome: Outcome,
    /// The attempt that reached this outcome.
    pub attempt: Serial,
}

impl Decision {
    /// `content` is scratch space.
    pub fn pack<'a>(&self, content: &'a mut Vec<u8>) -> PackedDecision<'a> {
        content.clear();
        put_content(content, &self.transfer);
        let Outcome { verdict, timestamp, reason } = self.outcome;
        let position = Position { timestamp, identity: self.transfer.identity };
        PackedDecision {
            position,
            verdict,
            reason,
            backdated: Span::ZERO,
            attempt: self.attempt,
            content,
        }
    }
}

/// A decision whose transfer is still as the log has it. Most are never read, so never unpacked.
pub struct PackedDecision<'a> {
    /// Where it is filed, which is its place in the feed.
    pub position: Position,
    pub verdict: Verdict,
    /// How far its outcome's timestamp is below its position. Only a decline's ever is.
    pub backdated: Span,
    pub reason: Option<Reason>,
    pub attempt: Serial,
    /// As [`put_content`] writes it.
    pub content: &'a [u8],
}

impl<'a> PackedDecision<'a> {
    #[inline(always)]
    pub fn confirmed(position: Position, attempt: Serial, content: &'a [u8]) -> Self {
        Self {
            position,
            verdict: Verdict::Confirmed,
            reason: None,
            backdated: Span::ZERO,
            attempt,
            content,
        }
    }

    /// A decline can be dated in the `closed` past, which the feed may have passed. So it is filed above that.
    pub fn filed_above(mut self, closed: Timestamp) -> Self {
        let dated = self.outcome().timestamp;
        self.position.timestamp = dated.max(closed + Span::NANOSECOND);
        Self { backdated: self.position.timestamp - dated, ..self }
    }

    pub fn outcome(&self) -> Outcome {
        Outcome {
            verdict: self.verdict,
            reason: self.reason,
            timestamp: self.position.timestamp - self.backdated,
        }
    }
}

/// A read that may reach history on disk.
#[derive(Clone, Copy, Debug)]
pub enum Read<'a> {
    Decision(Identity),
    /// The decisions of an operation and of its original, and what has been drawn from that.
    Draw {
        identity: Identity,
        original: Identity,
    },
    Balances(&'a [WalletId], Timestamp),
    /// The same with what is held, and the terms.
    States(&'a [WalletId], Timestamp),
    /// So many rows at this timestamp.
    Page(Scan, Timestamp, u32),
    /// The first so many.
    Tallies(&'a TallyRange, usize),
    /// The names of those of an opening's wallets that exist.
    Names(&'a [WalletId], &'a [NamedWallet]),
}

/// Why a replica is out of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Damage {
    /// A file of its book fails its checksum, or is missing or unreadable.
    Book,
    /// So does one of its log entries, or the whole log of its node.
    Log,
    /// Its state is not the one that the other replicas made of the same log.
    Diverged,
}

impl Damage {
    pub const ALL: [Self; 3] = [Self::Book, Self::Log, Self::Diverged];

    pub fn name(self) -> &'static str {
        match self {
            Self::Book => "book",
            Self::Log => "log",
            Self::Diverged => "diverged",
        }
    }
}

/// A read met damage, which [`Book::damage`] reports from then on. Or else it needs a part of the archive that
/// is not at hand, which the book starts to fetch. No answer may depend on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unreadable;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JournalPage {
    /// In the order of the positions at which they are filed.
    pub decisions: Vec<(Position, Decision)>,
    /// The last decision, if the page ends there because it is full.
    pub full_at: Option<Position>,
}

impl JournalPage {
    /// Takes decisions, which must come in order, until it is full.
    pub fn of(mut decisions: Vec<(Position, Decision)>, limit: usize) -> Self {
        let mut rows = 0;
        decisions.truncate(limit);
        let last = decisions.iter().position(|(_, decision)| {
            rows += decision.transfer.rows();
            rows >= limit
        });
        last.inspect(|last| decisions.truncate(last + 1));
        Self { full_at: last.map(|last| decisions[last].0), decisions }
    }

    pub fn into_commits(self) -> Vec<Commit> {
        let commit = |(_, Decision { transfer, outcome, .. })| {
            let Outcome { verdict, timestamp, .. } = outcome;
            (verdict == Verdict::Confirmed).then_some(Commit { timestamp, transfer })
        };
        self.decisions.into_iter().filter_map(commit).collect()
    }
}

/// Tells whether the book has finished what [`Book::page_in`] started. Once it has, the read should
/// follow before another is asked, or it may wait for the disk after all.
pub type PagingIn = Box<dyn FnMut() -> Paged + Send>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Paged {
    /// From this node's disk.
    Reading,
    /// From the archive, which may take any time and says nothing of the disk. The book lets only so many wait.
    Fetching,
    Done,
    /// The archive cannot serve it now.
    Failed,
}

/// One group's wallets and history. Writes show at once, and are durable from the next checkpoint.
/// After a crash the book is exactly as it was at some checkpoint, and the log supplies the rest.
pub trait Book {
    fn wallets(&self) -> u32;
    fn find(&self, wallet: WalletId) -> Option<Slot>;
    fn account(&self, slot: Slot) -> Account;
    /// Replaces `found` with each wallet's slot and account. For many it is far quicker, and leaves them in the cache.
    fn find_all(&self, wallets: &[WalletId], found: &mut Vec<Option<(Slot, Account)>>) {
        found.clear();
        found
            .extend(wallets.iter().map(|&it| self.find(it).map(|slot| (slot, self.account(slot)))));
    }
    /// Replaces `wallets` with the ids and balances of the first of `slots`, and of some that follow it from one opening.
    fn opened_together(&self, slots: Range<Slot>, wallets: &mut Vec<(WalletId, i64)>) {
        let Account { wallet, balance, .. } = self.account(slots.start);
        wallets.clear();
        wallets.push((wallet, balance));
    }
    /// Hints that `slot` is about to be used.
    fn prefetch(&self, _slot: Slot) {}
    fn prefetch_all(&self, slots: &[Slot]) {
        slots.iter().for_each(|&slot| self.prefetch(slot));
    }
    /// Hints that [`Book::find`] is about to be called. It takes two cache misses, one after the
    /// other, so a batch is hinted whole with `step` 0 and then again with 1, which guesses the slot.
    fn prefetch_wallet(&self, _wallet: WalletId, _step: u8) -> Option<Slot> {
        None
    }
    /// Hints that [`Book::decision`] is about to be called.
    fn prefetch_decision(&self, _identity: Identity) {}
    /// If this read would wait for the disk, starts bringing what it needs into memory.
    fn page_in(&self, read: Read) -> Option<PagingIn>;
    /// Gives the next slots to these wallets, which are distinct and new.
    fn open(&mut self, at: Timestamp, terms: Terms, wallets: &[WalletId]);

    /// Postings come nearly, but not exactly, in the order of their positions.
    fn post(&mut self, slot: Slot, position: Position, change: i64) -> Posted;
    /// None of the wallet's postings is above this. It needs no disk.
    fn ceiling(&self, slot: Slot) -> Timestamp;
    /// The opening balance plus the postings at or below `at`.
    fn balance_at(&self, slot: Slot, at: Timestamp) -> Result<i64, Unreadable>;
    /// Adds the balances at `at` to `totals`, from the first of `slots` on. Returns where it stopped:
    /// at the end, at a wallet that was opened later, or after as much work as suits one turn.
    fn add_up(
        &self,
        slots: Range<Slot>,
        at: Timestamp,
        totals: &mut Vec<Total>,
    ) -> Result<Slot, Unreadable>;
    /// The first `limit` postings above `after` and at or below `until`, in order.
    fn statement(
        &self,
        slot: Slot,
        after: Position,
        until: Timestamp,
        limit: usize,
    ) -> Result<Vec<StatementLine>, Unreadable>;
    /// The positions of the first `limit` postings above `after`, in order. It may pass over those of
    /// transfers that the wallet itself owns.
    fn positions(
        &self,
        slot: Slot,
        after: Position,
        limit: usize,
    ) -> Result<Vec<Position>, Unreadable> {
        let lines = self.statement(slot, after, Timestamp::MAX, limit)?;
        Ok(lines.iter().map(|line| line.position).collect())
    }
    /// Its work does not grow with the postings in the period, and is taken from `budget`.
    fn debited(&self, read: DebitsRead, budget: &Budget) -> Debited;
    /// The last `limit` postings strictly `between` two positions and at or below `until`, newest first.
    fn statement_before(
        &self,
        slot: Slot,
        between: (Position, Position),
        until: Timestamp,
        limit: usize,
    ) -> Result<Vec<StatementLine>, Unreadable>;

    /// For a commit at `timestamp`, which has just posted to this book. The amount is not zero.
    fn add_to_tally(&mut self, key: TallyKey, amount: i64, timestamp: Timestamp);
    /// The first `limit` in the range, in order. It must have none whose amounts have cancelled out.
    fn tallies(&self, range: &TallyRange, limit: usize)
    -> Result<Vec<(TallyKey, i64)>, Unreadable>;
    /// The wrapping sum of any range, however long.
    fn tally_sum(&self, range: &TallyRange) -> Result<i64, Unreadable>;
    /// What every commit so far, whatever its timestamp, leaves reserved of the wallet until `at` or
    /// longer. It needs no disk, and is right from [`Book::held_horizon`] on.
    fn held(&self, slot: Slot, at: Timestamp) -> i64;
    /// The same with no hold counted below zero. Release 0.3.0 could release one that a write-off had lost.
    fn unspendable(&self, slot: Slot, at: Timestamp) -> i64;
    /// The wallets and expiries, from this one on, of the reservations that are below zero. It needs no disk,
    /// and is complete from [`Book::held_horizon`] on.
    fn overreleased(&self, slots: Range<Slot>, from: Timestamp) -> Vec<(Slot, Timestamp)>;
    /// Only while this is on do those two see a hold that is below zero. To turn it on reads all holds that have
    /// not expired.
    fn count_holds_apart(&mut self, is_on: bool);
    /// No later than the book's newest commit, or than the last `closed` of [`Book::forget_expired`].
    fn held_horizon(&self) -> Timestamp;
    /// Looks at about so many reservations, and frees the memory of those that have expired well before `closed`.
    /// Returns how many it has looked at.
    fn forget_expired(&mut self, closed: Timestamp, looks: usize) -> usize;
    /// Of every commit so far. It needs no disk.
    fn amendments(&self, slot: Slot) -> Amendments;
    /// Whether the held money and the terms of these wallets are undamaged in memory.
    fn is_index_intact(&self, slots: Range<Slot>) -> bool;
    /// See [`TallyIndex::check_step`](super::TallyIndex::check_step).
    fn check_index_step(&self, slots: Range<Slot>) -> Option<bool>;
    /// See [`TallyIndex::extra_check_steps`](super::TallyIndex::extra_check_steps).
    fn extra_check_steps(&self) -> usize;

    /// Called once for an identity.
    fn decide_packed(&mut self, decision: &PackedDecision);
    fn decide(&mut self, decision: &Decision) {
        self.decide_packed(&decision.pack(&mut Vec::with_capacity(64)));
    }
    /// Asked for every new transfer, so a miss must be cheap.
    fn decision(&self, identity: Identity) -> Result<Option<Decision>, Unreadable>;
    /// Replaces `are_new` with whether each surely has no decision. It says no if it would have to wait for the disk.
    fn are_new(&self, identities: &[Identity], are_new: &mut Vec<bool>) {
        let is_new =
            |&it| self.page_in(Read::Decision(it)).is_none() && self.decision(it) == Ok(None);
        are_new.clear();
        are_new.extend(identities.iter().map(is_new));
    }
    /// The first decisions above `after` and at or below `until`, up to the one with which their
    /// [rows](Transfer::rows) reach `limit`.
    fn journal(
        &self,
        after: Position,
        until: Timestamp,
        limit: usize,
    ) -> Result<JournalPage, Unreadable>;

    /// What stays in memory.
    fn footprint(&self) -> Footprint;
    /// The memory of all that has been written since the last checkpoint began.
    fn unsaved_bytes(&self) -> u64;
    /// Starts saving the book as it is now, together with `state`, and returns without waiting.
    /// The engine starts no other checkpoint of this book until [`Book::saved`] returns `state`.
    fn checkpoint(&mut self, state: Arc<[u8]>);
    /// The `state` of the newest durable checkpoint. It is asked at every tick, which lets a book
    /// that rests give up memory and files that the background has replaced.
    fn saved(&self) -> Option<Arc<[u8]>>;
    /// The [digest](super::posting_digest) of the postings, decisions and tallies in the checkpoint that
    /// [`Book::saved`] last returned, worked out from the rows that were written.
    fn saved_history(&self) -> u64;
    /// What a copy of that checkpoint takes on disk.
    fn saved_bytes(&self) -> u64;

    /// Whether a wallet, a decision or an index has failed its parity as it was used. Whatever has
    /// been read of the book may then be wrong, so this is asked before any of it is told or proposed.
    fn has_met_flipped_bit(&self) -> bool;
    /// What has been found wrong with this replica's book or log, by anyone. It is asked at every
    /// turn. A book that is damaged at start may hold nothing but what [`Book::saved`] returns.
    fn damage(&self) -> Option<Damage>;
    /// Marks the replica as damaged until the group gets another book, as durably as [`Disk::reset`]. The book is then never saved or copied again, and its
    /// files outlast [`Disk::reset`] until [`Disk::discard_quarantined`].
    fn quarantine(&mut self, damage: Damage);
    /// Whether a peer has fetched a whole checkpoint of this book since the last call.
    fn take_copied(&mut self) -> bool;

    /// If this node cannot read the book's archive, for whatever reason: a voter that can read its own.
    fn replica_with_the_archive(&self) -> Option<NodeId> {
        None
    }

    /// If the archive has lost an object of this book: a voter whose book should be copied in its place.
    fn sounder_replica(&self) -> Option<NodeId> {
        None
    }
    /// Whether each of these nodes has just said that it stored its own objects for all that its book has
    /// archived. It starts asking them, and does not wait.
    fn is_archive_kept_by(&self, _nodes: &[NodeId]) -> bool {
        true
    }
}

/// What a replica must remember besides its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplicaState {
    pub replica: u64,
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
    /// The last term in which it was the leader, or 0.
    pub led: u64,
    pub incarnations: Incarnations,
    /// The [`Config::mark_id`](super::Config::mark_id) under which it had rejoined, or else 0.
    pub rejoined_in: u32,
    /// It began blank, and has not rejoined since. So it has never led.
    pub is_refilling: bool,
}

#[derive(Clone, Debug)]
pub enum LogWrite {
    /// Consecutive entries, which replace any at or above the first one's index.
    Append(Vec<Entry>),
    State(ReplicaState),
    /// Drops the entries below this index.
    Compact(u64),
    /// Drops all entries and the state.
    Clear,
}

/// Written in order, and all or not at all.
#[derive(Clone, Debug)]
pub struct LogBatch {
    pub number: u64,
    pub writes: Vec<(GroupId, LogWrite)>,
    /// Whether the batch must survive power loss before it is reported.
    pub sync: bool,
}

/// What the log knows of an entry without its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryInfo {
    pub index: u64,
    pub term: u64,
    pub bytes: u32,
}

/// One replica, as found at start: every group that has a [`ReplicaState`] in the log.
pub struct Stored<B> {
    pub group: GroupId,
    pub state: ReplicaState,
    /// Consecutive, and possibly none.
    pub entries: Vec<EntryInfo>,
    /// At its newest checkpoint, or empty if it never had one.
    pub book: B,
}

/// What another replica of a group would need, in memory and on disk.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct BookSize {
    /// See [`Footprint::as_wallets`].
    pub wallets: u32,
    pub bytes: u64,
}

/// A usual speed of copies, for estimates. The real one follows the node's load.
pub const COPY_BYTES_PER_SECOND: u64 = 128 << 20;

/// A copy that has begun and is not installed yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyProgress {
    pub from: NodeId,
    /// How much is here of the checkpoint that the source last described, and its size.
    pub bytes: u64,
    pub total_bytes: u64,
}

impl CopyProgress {
    /// How much more must be free on the disk before it goes on. A full disk stops the node, so a copy
    /// leaves an eighth of its size free.
    pub fn disk_lacking(&self, free_bytes: u64) -> u64 {
        let rest = self.total_bytes.saturating_sub(self.bytes);
        rest.saturating_add(self.total_bytes / 8 + 1).saturating_sub(free_bytes)
    }
}

/// The calls that a lane makes on its node's disk directly. All are rare or served from cache.
pub trait Disk: Send + 'static {
    type Book: Book;

    /// Persisted entries from `low` up to but not including `high`: at least one, and then as
    /// many as fit in `bytes_max`.
    fn entries(
        &self,
        group: GroupId,
        low: u64,
        high: u64,
        bytes_max: u64,
    ) -> Result<Vec<Entry>, Unreadable>;
    /// The same without waiting for the device, so perhaps none. They are then fetched meanwhile.
    fn entries_at_hand(
        &self,
        group: GroupId,
        low: u64,
        high: u64,
        bytes_max: u64,
    ) -> Result<Vec<Entry>, Unreadable>;
    /// Drops whatever book the group has here, and returns an empty one in its place. It does not wait
    /// for the disk: the change is durable before any batch of the log that is handed over later.
    fn reset(&mut self, group: GroupId) -> Self::Book;
    /// Atomically makes a fetched book the group's own, as durably as [`Disk::reset`].
    fn install(&mut self, group: GroupId, book: &mut Self::Book);
    /// Why files of an earlier or the present replica of the group are kept, if any are.
    fn quarantined(&self, group: GroupId) -> Option<Damage>;
    fn discard_quarantined(&mut self, group: GroupId);
    /// Ends the quarantine too, but leaves the files for an operator to delete.
    fn preserve_quarantined(&mut self, group: GroupId);
    /// It outlasts a restart, and a reset too.
    fn copy_progress(&self, group: GroupId) -> Option<CopyProgress>;
    /// What it can take before it has no room for new transfers.
    fn spare_bytes(&self) -> u64;
    fn room(&self) -> Room;
}

/// How near a disk is to being full.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub enum Room {
    #[default]
    Ample,
    /// It does not count towards the majority that new transfers need.
    Low,
    /// It is not sent them either.
    Full,
}
