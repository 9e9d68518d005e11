//! What can be asked of a node, and what it answers.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{ClockRefusal, Interval, Span, Timestamp};

use crate::feed::GroupEvents;
use crate::find::KeyHash;
use crate::limits::Limit;
use crate::{
    Currency, Few, GroupId, Identity, LEGS_MAX, NamedWallet, OpenHold, Outcome, Position,
    REFERENCE_BYTES_MAX, Terms, Transfer, WalletId, WalletState,
};

/// Bounds the work that one request does in a single turn of a lane.
pub const OPEN_WALLETS_MAX: usize = 4_096;
pub const READ_WALLETS_MAX: usize = 10_000;
pub const PAGE_ROWS_MAX: u32 = 4_096;
/// How many wallets a page of [`Scan::Postings`] may pass over.
pub const POSTINGS_WALLETS_MAX: u32 = 1 << 15;
/// Adding a wallet up costs much less than sending its row.
pub const TOTALS_ROWS_MAX: u32 = 16_384;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Answered by [`Reply::Now`].
    Now,
    /// The same, but it may be below a transfer that another region has confirmed. It is for a node's own reads of the past.
    LocalNow,
    /// At most [`OPEN_WALLETS_MAX`] wallets, all of one group. Answered by [`Reply::Opened`].
    Open { terms: Terms, wallets: Vec<WalletId> },
    /// The same for wallets with names, which must pass [`NamedWallet::check_all`].
    OpenNamed { terms: Terms, wallets: Vec<NamedWallet> },
    /// Answered by [`Reply::Transfer`] or [`Reply::Conflict`].
    Transfer(Transfer),
    /// Answered by [`Reply::Lookup`].
    Lookup(Identity),
    /// The same, but answered by [`Reply::Find`].
    Find(Identity),
    /// Only what this wallet's statement shows of it, however many legs it has. Answered by [`Reply::Line`].
    Line(Identity, WalletId),
    /// Answered by [`Reply::Balances`]. With no wallets it only picks a timestamp, which is how a
    /// long read gets the one that all its pages share. Every group must confirm a strong one.
    Balances { wallets: Few<WalletId>, at: ReadAt },
    /// At most [`READ_WALLETS_MAX`] wallets, of any groups. Answered by [`Reply::Wallets`].
    /// [`Request::Balances`] of the same wallets picks the timestamp for any other [`ReadAt`].
    Wallets { wallets: Few<WalletId>, at: Timestamp },
    /// A leased read that waits for no undecided transfer, of at most
    /// [`SMALL_READ_WALLETS`](crate::limits::SMALL_READ_WALLETS). Answered by [`Reply::Settled`].
    Settled { wallets: Few<WalletId> },
    /// One page of a long read of one group. Answered by [`Reply::Page`].
    Scan { group: GroupId, at: Timestamp, scan: Scan, limit: u32 },
}

impl Request {
    /// The wallet whose group is asked, or the first of them.
    #[inline]
    pub fn first_wallet(&self) -> Option<WalletId> {
        match self {
            Self::Transfer(transfer) => Some(transfer.identity.owner),
            Self::Balances { wallets, .. }
            | Self::Wallets { wallets, .. }
            | Self::Settled { wallets } => wallets.first().copied(),
            Self::Open { wallets, .. } => wallets.first().copied(),
            Self::OpenNamed { wallets, .. } => wallets.first().map(|it| it.wallet),
            Self::Lookup(identity) | Self::Find(identity) | Self::Line(identity, _) => {
                Some(identity.owner)
            }
            Self::Scan { .. } | Self::Now | Self::LocalNow => None,
        }
    }

    #[inline]
    pub fn writes(&self) -> bool {
        matches!(self, Self::Transfer(_) | Self::Open { .. } | Self::OpenNamed { .. })
    }

    #[inline]
    pub fn is_strong_read(&self) -> bool {
        matches!(self, Self::Balances { at: ReadAt::Strong, .. })
    }

    /// Whether it tells of the present, and so must follow all transfers that any region has confirmed.
    #[inline]
    pub fn needs_order(&self) -> bool {
        match self {
            Self::Balances { at, .. } => matches!(at, ReadAt::Strong | ReadAt::Leased),
            Self::LocalNow | Self::Wallets { .. } | Self::Scan { .. } | Self::Line(..) => false,
            _ => true,
        }
    }

    /// Whether only its stamp puts it after the transfers that were confirmed before it began.
    #[inline]
    pub fn is_ordered_by_clocks(&self) -> bool {
        matches!(self, Self::Transfer(_)) || self.is_leased_read()
    }

    #[inline]
    pub fn is_leased_read(&self) -> bool {
        matches!(self, Self::Balances { at: ReadAt::Leased, .. } | Self::Settled { .. })
    }

    /// It only picks a timestamp, at which any wallet may then be read.
    #[inline]
    pub fn asks_every_group(&self) -> bool {
        matches!(self, Self::Balances { wallets, at: ReadAt::Strong } if wallets.is_empty())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadAt {
    /// Includes every transfer confirmed before the read began.
    Strong,
    /// Served by a nearby replica when it can. A moment in the future is waited for.
    Timestamp(Timestamp),
    /// As recent as a nearby replica can serve, and at most this old by the asked node's clock.
    Stale(Span),
    /// The newest timestamp at which no undecided transfer blocks these wallets.
    Unblocked,
    /// As fresh as a strong read if the clocks that order transfers are right. It asks no follower.
    Leased,
}

/// What is known of a balance while some transfers at or below its timestamp are undecided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SettledBalance {
    /// Without those transfers.
    pub balance: i64,
    /// The most that they can take from it, and add to it.
    pub debits_in_doubt: u64,
    pub credits_in_doubt: u64,
}

impl SettledBalance {
    pub const WORDS: usize = 3;

    /// How it travels between lanes.
    pub fn to_words(self) -> [i64; Self::WORDS] {
        [self.balance, self.debits_in_doubt.cast_signed(), self.credits_in_doubt.cast_signed()]
    }

    pub fn all_in(words: &[i64]) -> Vec<Self> {
        let one = |&[balance, debits, credits]: &[i64; Self::WORDS]| Self {
            balance,
            debits_in_doubt: debits.cast_unsigned(),
            credits_in_doubt: credits.cast_unsigned(),
        };
        words.as_chunks().0.iter().map(one).collect()
    }

    /// `changes` are the undecided transfers' legs.
    pub fn new(balance: i64, changes: impl IntoIterator<Item = i64>) -> Self {
        let (mut debits_in_doubt, mut credits_in_doubt) = (0u64, 0u64);
        for change in changes {
            let sum = if change < 0 { &mut debits_in_doubt } else { &mut credits_in_doubt };
            *sum = sum.saturating_add(change.unsigned_abs());
        }
        Self { balance, debits_in_doubt, credits_in_doubt }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Scan {
    /// Every wallet's balance, in the order of opening, skipping the first `from`.
    Balances { from: u32 },
    /// The same wallets, summed by currency.
    Totals { from: u32 },
    /// The commits that the group's wallets own, above `after` and up to the scan's timestamp.
    Journal { after: Position },
    /// One wallet's postings, likewise.
    Statement { wallet: WalletId, after: Position },
    /// The group's events, above `after` and up to the scan's timestamp.
    Feed { after: Position },
    /// One wallet's open holds, soonest to expire first. `after` is an expiry and a hold.
    Holds { wallet: WalletId, after: Position },
    /// The postings of all wallets above `since`, wallet by wallet in the order of opening. It skips the first
    /// `from` wallets, and the next one's postings up to `after`.
    Postings { since: Timestamp, from: u32, after: Position },
    /// What another owner's commit at the scan's timestamp drew on this wallet's hold or transfer. A page of
    /// [`PLANNED_LEGS_MAX`](crate::PLANNED_LEGS_MAX) rows has it all.
    Draws { wallet: WalletId, by: Identity },
    /// One wallet's postings between these and up to the scan's timestamp, newest first.
    StatementBetween { wallet: WalletId, after: Position, before: Position },
    /// The group's present records of lost operations, whatever their timestamps.
    Lost { after: Option<crate::LostRecord> },
    /// What is left of this hold or transfer. It has no row unless that was confirmed by the scan's timestamp.
    Remainder { of: Identity },
    /// As [`Scan::Feed`], but only the outcomes that have a key with this hash.
    Keyed { key: KeyHash, after: Position },
    /// One wallet's name, if it has one.
    Name { wallet: WalletId },
    /// The wallets that have names, in the order of opening. It skips the group's first `from` wallets.
    Names { from: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Page {
    pub rows: Rows,
    /// What to ask for next. `None` is the only sign of the end: a page may be short or empty.
    pub next: Option<Scan>,
}

impl Page {
    /// The highest timestamp that it depends on, if that may be above the scan's.
    pub fn newest(&self) -> Option<Timestamp> {
        if let Rows::Remainder(Some(found)) = &self.rows { Some(found.newest) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Rows {
    Balances(Vec<WalletBalance>),
    Totals(Vec<Total>),
    Journal(Vec<Commit>),
    Statement(Vec<StatementLine>),
    Feed(GroupEvents),
    Holds(Vec<OpenHold>),
    Postings(Vec<WalletPosting>),
    Draws(Vec<crate::Draw>),
    Lost(Vec<crate::LostRecord>),
    Remainder(Option<Box<crate::RecentRemainder>>),
    Names(Vec<NamedWallet>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalletPosting {
    pub wallet: WalletId,
    pub position: Position,
    pub change: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalletBalance {
    pub wallet: WalletId,
    pub currency: Currency,
    pub opening_balance: i64,
    pub balance: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Total {
    pub currency: Currency,
    pub wallets: u64,
    pub balance: i128,
    /// The sum of the opening balances, which `balance` must equal over the whole ledger.
    pub opening_balance: i128,
    pub fingerprint: crate::Fingerprint,
}

impl Total {
    /// Of wallets that were all opened on these terms, each with its balance.
    #[inline]
    pub fn of(terms: Terms, balances: impl IntoIterator<Item = (WalletId, i64)>) -> Self {
        let (mut wallets, mut balance) = (0u64, 0);
        let count = |it: &(_, i64)| (wallets, balance) = (wallets + 1, balance + i128::from(it.1));
        let fingerprint =
            crate::Fingerprint::of_wallets(terms, balances.into_iter().inspect(count));
        let opening_balance = i128::from(terms.opening_balance) * i128::from(wallets);
        Self { currency: terms.currency, wallets, balance, opening_balance, fingerprint }
    }

    /// Changes the balance of one of its wallets.
    pub fn post(&mut self, wallet: WalletId, change: i128) {
        self.balance += change;
        self.fingerprint += crate::Fingerprint::of_posting(wallet, change);
    }

    /// `totals` has one for each currency, in their order.
    pub fn add_to(self, totals: &mut Vec<Self>) {
        match totals.binary_search_by_key(&self.currency, |total| total.currency) {
            Ok(at) => totals[at].add(&self),
            Err(at) => totals.insert(at, self),
        }
    }

    /// Leaves one for each currency, in their order. To add each by itself would move all the others.
    pub fn merge(totals: &mut Vec<Self>) {
        totals.sort_by_key(|it| it.currency);
        totals.dedup_by(|next, kept| {
            let is_same = next.currency == kept.currency;
            if is_same {
                kept.add(next);
            }
            is_same
        });
    }

    fn add(&mut self, more: &Self) {
        self.wallets += more.wallets;
        self.balance += more.balance;
        self.opening_balance += more.opening_balance;
        self.fingerprint += more.fingerprint;
    }
}

impl Scan {
    /// If it reads only one.
    pub fn wallet(self) -> Option<WalletId> {
        match self {
            Self::Statement { wallet, .. }
            | Self::StatementBetween { wallet, .. }
            | Self::Draws { wallet, .. }
            | Self::Name { wallet }
            | Self::Holds { wallet, .. } => Some(wallet),
            Self::Remainder { of } => Some(of.owner),
            _ => None,
        }
    }

    /// One that goes newest first ends above this.
    pub fn floor(self) -> Position {
        match self {
            Self::StatementBetween { after, .. } => after,
            _ => Position::end_of(Timestamp::from_nanos(i64::MIN)),
        }
    }

    /// The rows of its page, if `asked` were asked for.
    pub fn rows(self, asked: u32) -> u32 {
        let most =
            if matches!(self, Self::Totals { .. }) { TOTALS_ROWS_MAX } else { PAGE_ROWS_MAX };
        asked.clamp(1, most)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    pub timestamp: Timestamp,
    pub transfer: Transfer,
}

impl Commit {
    pub fn position(&self) -> Position {
        Position { timestamp: self.timestamp, identity: self.transfer.identity }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatementLine {
    pub position: Position,
    pub change: i64,
    pub balance_after: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Found {
    /// No attempt is under way, and none has ended in an outcome.
    Nothing,
    Pending,
    Final(Box<(Transfer, Outcome)>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Now(Interval),
    /// Every wallet asked for exists from `timestamp` on; `created` of them were new.
    Opened {
        timestamp: Timestamp,
        created: u32,
    },
    Transfer(Outcome),
    /// The identity already has a final outcome, for other content.
    Conflict,
    Lookup(Found),
    /// If it found nothing, the identity can never commit at or below `timestamp`.
    Find {
        timestamp: Timestamp,
        found: Found,
    },
    /// None if the transfer has no outcome.
    Line(Option<Box<crate::LineDetails>>),
    /// In the order asked.
    Wallets(Vec<WalletState>),
    /// In the order asked.
    Balances {
        timestamp: Timestamp,
        balances: Few<i64>,
    },
    /// In the order asked.
    Settled {
        timestamp: Timestamp,
        balances: Vec<SettledBalance>,
    },
    Page(Box<Page>),
    Failed(Failure),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The request changed nothing, and will fail again as it is.
    #[error(transparent)]
    Invalid(#[from] Invalid),
    /// The request changed nothing, and may succeed later or on another node.
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("the request may or may not have taken effect; send it again to learn its outcome")]
    Unknown,
    /// The final answer for this identity, to a transfer or a lookup. Nothing more will be posted for it.
    #[error(
        "this transfer is half applied: some of its legs were posted at {timestamp}, and a shard \
         has since lost the others"
    )]
    HalfApplied { timestamp: Timestamp },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error(transparent)]
    Clock(#[from] ClockRefusal),
    #[error("no second machine vouches for this node's clock")]
    NoWitness,
    #[error("the node is overloaded ({}); try again in {retry_after}", cause.name())]
    Overloaded { cause: Overload, retry_after: Span },
    #[error("its deadline passed before it was started")]
    Expired,
    #[error("a shard did not answer in time")]
    Unavailable,
    /// It says nothing of the node's other requests, since what the caller has seen may be false.
    #[error("the node's clock is {by} below a timestamp that the caller has seen")]
    BehindCaller { by: Span },
    #[error(
        "the disks of a shard are nearly full, so it takes no new transfers or wallets; see `meridian status`"
    )]
    DiskFull,
    /// This caller has taken its share of the node, which may well have room for others.
    #[error("{0}")]
    OverLimit(Limit),
}

/// Why a node had no room for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overload {
    /// It could not start promptly, and requests have been late for longer than a burst lasts.
    Lasting,
    /// It has waited so long that its client will have asked elsewhere.
    Waited,
    /// A leader that it needs is far behind, or finishes nothing.
    SlowLeader,
    /// A bound on memory was reached.
    Full,
    /// The node has no CPU for more calls. It might have for the same requests in fewer batches.
    Busy,
}

impl Overload {
    pub const ALL: [Self; 5] =
        [Self::Lasting, Self::Waited, Self::SlowLeader, Self::Full, Self::Busy];

    pub fn name(self) -> &'static str {
        match self {
            Self::Lasting => "lasting",
            Self::Waited => "waited",
            Self::SlowLeader => "slow_leader",
            Self::Full => "full",
            Self::Busy => "busy",
        }
    }

    /// The least hint, which is about how long the work that is under way takes.
    pub const RETRY_AFTER: Span = Span::from_millis(50);

    pub const fn refusal(self) -> Refusal {
        Refusal::Overloaded { cause: self, retry_after: Self::RETRY_AFTER }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Invalid {
    #[error("a transfer has 2 to {LEGS_MAX} legs, not {count}")]
    LegCount { count: u64 },
    #[error("the legs sum to {sum}, not to zero")]
    Unbalanced { sum: i128 },
    #[error("every leg is zero")]
    MovesNothing,
    #[error("wallet {wallet} is named twice")]
    RepeatedWallet { wallet: WalletId },
    #[error("the owner, wallet {owner}, is not one of the legs")]
    OwnerNotALeg { owner: WalletId },
    #[error("the reference is longer than {REFERENCE_BYTES_MAX} bytes")]
    ReferenceTooLong,
    #[error("a currency is three to five capital letters, such as EUR or USDC")]
    CurrencyCode,
    #[error("the overdraft limit is negative, or the opening balance is beyond it")]
    Terms,
    #[error("wallet {wallet} is already open, on other terms")]
    OtherTerms { wallet: WalletId },
    #[error("wallet {wallet} does not exist")]
    UnknownWallet { wallet: WalletId },
    #[error("wallet {wallet} holds {holds}, not {expected}")]
    WrongCurrency { wallet: WalletId, holds: Currency, expected: Currency },
    #[error("the balance of wallet {wallet} would overflow")]
    Overflow { wallet: WalletId },
    #[error("timestamp {timestamp} is too far in the future")]
    FutureTimestamp { timestamp: Timestamp },
    #[error("the request names too many wallets, or wallets of the wrong shard")]
    Oversized,
    /// A group also logs and tells this for a hold or a change of terms, whose caller gets a refusal.
    #[error(
        "the wallets would not fit in the nodes' memory, which has room for about {wallets_max} in \
         all; check the range, or add memory or nodes"
    )]
    LedgerFull { wallets_max: u64 },
    /// How a group logs and tells [`Refusal::DiskFull`]. No client sees it in this form.
    #[error("{}", Refusal::DiskFull)]
    DiskFull,
    #[error("the cursor is incomplete, was altered, or comes from another cluster")]
    Cursor,
    #[error("the period ends before its start, which is {start}")]
    Period { start: Timestamp },
    #[error("timestamp {timestamp} is before 1973; give nanoseconds since 1970, not a larger unit")]
    AncientTimestamp { timestamp: Timestamp },
    #[error("this token may not debit wallet {wallet}, or may not name it as owner")]
    DebitDenied { wallet: WalletId },
    #[error("the legs in {currency} sum to {sum}, not to zero")]
    UnbalancedCurrency { currency: Currency, sum: i128 },
    #[error("a hold must last for some time")]
    Expiry,
    #[error("the owner of this operation must be wallet {required}")]
    WrongOwner { required: WalletId },
    #[error("no such hold has been confirmed")]
    UnknownHold,
    #[error("no such transfer has been confirmed")]
    UnknownTransfer,
    #[error("the hold or transfer that is named allows no such leg on wallet {wallet}")]
    LegNotAllowed { wallet: WalletId },
    #[error("what is left of the hold could be shared out in several ways, so give the legs")]
    LegsNeeded,
    #[error(
        "this token may not send that: payments take a payer's, changes of terms a registrar's, and \
         privileged postings a payer's that was added with --privileged"
    )]
    NotPermitted,
    #[error(
        "the cursor is from a history that the cluster has lost: events after {after} may differ"
    )]
    HistoryLost { after: Timestamp },
    #[error("the cursor belongs to another partition of the feed")]
    OtherPartition,
    /// Found as a request is decoded, so no node stores it or sends it to another.
    #[error("the request is malformed: {why}")]
    Malformed {
        #[borsh(skip)]
        why: &'static str,
    },
    /// Only between nodes. The caller gets a refusal.
    #[error("too many captures, voids and refunds have originals of many legs")]
    OverLimit,
    /// Only in a group's log. It stops copies of an opening, which get the first answer.
    #[error("the request has already opened {created} wallets")]
    AlreadyOpened { created: u32 },
    /// As [`Invalid::HistoryLost`], for a cursor that may as well be sound.
    #[error(
        "the cursor is too old to judge: it does not say whether it was made before or after a \
         write-off. Events up to {after} are unchanged"
    )]
    CursorTooOld { after: Timestamp },
    #[error(
        "a write may have {} keys of 1 to {} bytes, and {} entries of metadata whose names are \
         distinct and not empty, with {} bytes in all",
        crate::KEYS_MAX,
        crate::KEY_BYTES_MAX,
        crate::METADATA_MAX,
        crate::LABEL_BYTES_MAX
    )]
    Labels,
    #[error(
        "a name has 1 to {} bytes and a class at most {}, with no comma, no control character, no \
         space at either end and no @ in front",
        crate::NAME_BYTES_MAX,
        crate::CLASS_BYTES_MAX
    )]
    Name,
    /// No client sees it: the node goes on to the name's next candidate.
    #[error("wallet {wallet} is already open, under another name or none")]
    NameTaken { wallet: WalletId },
    #[error("this token may not read wallet {wallet}")]
    ReadDenied { wallet: WalletId },
    /// These two are only in an answer, to a token that may not see the whole error.
    #[error("the request does not fit a wallet or an operation that this token may not read")]
    Hidden,
    #[error("wallet {wallet} does not hold {expected}")]
    OtherCurrency { wallet: WalletId, expected: Currency },
}
