//! What one connection, and one token, may take of a node. No caller may stop payments.
//!
//! These are plain bounds on bytes, cost and time. None follows a latency, and none applies to
//! transfers of a few legs or to a payer's small strong reads, which come before all that is limited here.
//! `docs/api.md` lists them for callers.

use std::fmt;
use std::time::Duration;

use meridian_time::Span;

use crate::{READ_WALLETS_MAX, ReadAt, Request};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// The limit that a caller has met. Its name is on the wire, in the metrics and in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    Strangers,
    StrangerTime,
    StrangerBytes,
    Connections,
    ConnectionMemory,
    TokenMemory,
    MessageTime,
    SmallReads,
    PastReads,
    FutureReads,
    WideReads,
    Pages,
    LongReads,
    ReaderTime,
    Wallets,
    WideTransfers,
    HoldsAndTerms,
}

impl Limit {
    /// In the order of their discriminants, each with its name and what it tells the caller.
    pub const ALL: [(Self, &str, &str); 17] = [
        (Self::Strangers, "strangers", "too many connections have shown no credential"),
        (Self::StrangerTime, "stranger_time", "the connection showed no credential in time"),
        (Self::StrangerBytes, "stranger_bytes", "too much was sent without a credential"),
        (Self::Connections, "connections", "the token has too many connections"),
        (Self::ConnectionMemory, "connection_memory", "the connection's calls use too much memory"),
        (Self::TokenMemory, "token_memory", "the token's calls use too much memory"),
        (Self::MessageTime, "message_time", "a message was begun and not finished in time"),
        (Self::SmallReads, "small_reads", "the token has sent too many reads"),
        (Self::PastReads, "past_reads", "the token has sent too many reads of the past"),
        (Self::FutureReads, "future_reads", "too many of the token's reads wait for the future"),
        (Self::WideReads, "wide_reads", "the token has sent too many reads of many wallets"),
        (Self::Pages, "pages", "the token's long reads wait for too many pages"),
        (Self::LongReads, "long_reads", "too many statements, journals and audits are under way"),
        (Self::ReaderTime, "reader_time", "the caller stopped reading a long answer"),
        (Self::Wallets, "wallets", "the wallets would not fit in memory"),
        (
            Self::WideTransfers,
            "wide_transfers",
            "the token has sent too many transfers of many legs",
        ),
        (
            Self::HoldsAndTerms,
            "holds_and_terms",
            "open holds and changed terms fill a shard's share of the nodes' memory",
        ),
    ];

    pub fn name(self) -> &'static str {
        Self::ALL[self as usize].1
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.iter().find(|it| it.1 == name).map(|it| it.0)
    }
}

const _: () = {
    let mut at = 0;
    while at < Limit::ALL.len() {
        assert!(Limit::ALL[at].0 as usize == at);
        at += 1;
    }
};

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (_, name, meaning) = Self::ALL[*self as usize];
        write!(f, "over the limit `{name}`: {meaning}")
    }
}

/// The hint in a refusal. No limit frees up much sooner.
pub const RETRY_AFTER: Span = Span::from_millis(100);
/// Each try that is refused for a full disk costs a record in the log.
pub const DISK_FULL_RETRY: Span = Span::from_millis(250);
/// Each limit writes to the log at most this often, so that no caller can fill the disk.
pub const LOG_GAP: Duration = Duration::from_secs(5);
/// The lanes report their state at most this often, however many ask for a status or for metrics.
pub const STATUS_GAP: Duration = Duration::from_millis(20);

// Connections. One that has shown no token or certificate yet is a stranger.

/// What a connection costs, however little it does.
pub const IDLE_CONNECTION_BYTES: usize = 50 * KIB;
/// On the API port.
pub const API_CONNECTIONS: usize = 16_384;
/// On the HTTP port, and handshakes on the peer port: every node of a large cluster may call at once.
pub const OTHER_CONNECTIONS: usize = 1_024;
/// One place in this many is kept for strangers, since everyone starts as one. As many are kept
/// for each token.
pub const RESERVED_SHARE: usize = 16;
/// Connections that have been told to close and have not done so yet, on each port.
pub const CLOSING_CONNECTIONS: usize = 32;
/// Long enough for a caller to open thousands of connections before it uses the first.
pub const STRANGER_TIME: Duration = Duration::from_secs(30);
/// Room for a handshake and the largest headers.
pub const STRANGER_BYTES: usize = 32 * KIB;
/// Strangers share a thread, and each gets this much read at a time.
pub const STRANGER_READ_BYTES: usize = 4 * KIB;
/// Calls without a valid token, on one connection.
pub const STRANGER_CALLS: u32 = 64;
/// The header fields of those calls. One byte on the wire can stand for a field, which counts for
/// at least 32 once it is decoded.
pub const STRANGER_FIELDS: usize = STRANGER_BYTES / 32;
/// A stranger is *costly* once it has sent more than a handshake and a first call commonly take, or
/// has had a call fail. It may then keep two or three times the memory of an ordinary connection.
pub const PLAIN_STRANGER_BYTES: usize = 4 * KIB;
pub const PLAIN_STRANGER_FRAMES: usize = 16;
pub const COSTLY_STRANGERS: usize = 1_024;
/// A stranger that has used up its bytes or calls gets this long to hear why they were denied.
pub const STRANGER_GRACE: Duration = Duration::from_secs(1);
const _: () = assert!(API_CONNECTIONS - 3 * API_CONNECTIONS / RESERVED_SHARE >= 10_000);

/// How many of a process's descriptors its store may keep for runs. It opens the others for each read.
pub const fn run_descriptors(descriptors: usize) -> usize {
    descriptors / 5
}

/// How many connections each port may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ports {
    pub api: usize,
    pub http: usize,
    pub peer: usize,
}

impl Ports {
    /// A store that cannot open a file stops its node. So the ports get only the descriptors that
    /// it and the links to peers will not need, and never more than three quarters.
    pub fn within(descriptors: usize, replicas: usize, nodes: usize) -> Self {
        // A book has under eight runs at each level, and a level holds eight times the one before.
        // But more replicas may come, so runs can always have their whole share.
        let needed = 256 + run_descriptors(descriptors).max(48 * replicas) + 2 * nodes;
        let spare = descriptors - needed.clamp(descriptors / 4, descriptors / 4 * 3);
        let spare = spare.saturating_sub(3 * CLOSING_CONNECTIONS).max(4 * RESERVED_SHARE);
        let other = (spare / 16).clamp(RESERVED_SHARE, OTHER_CONNECTIONS);
        Self { api: (spare - 2 * other).min(API_CONNECTIONS), http: other, peer: other }
    }
}

// Memory: messages on their way in, requests that wait, and answers that have not been read.

/// Beyond this a connection is closed.
pub const CONNECTION_BYTES: usize = 128 * MIB;
/// Beyond this its new calls and messages are refused, which leaves room for what is on its way.
pub const ADMITTED_BYTES: usize = CONNECTION_BYTES - charge_for_frames(WINDOW_BYTES);
/// Beyond this the token's connection that has held the most for the longest is closed.
/// A node of under 4 GiB [allows less](crate::memory::Budget::token_bytes).
pub const TOKEN_BYTES: usize = 512 * MIB;
pub const CALLS_PER_CONNECTION: u32 = 4_096;
/// What a call is charged for its task and its two buffers.
pub const CALL_BYTES: usize = 20 * KIB;
/// The same for an ordinary transfer or read that needs neither: its stream, request and answer.
pub const SHORT_CALL_BYTES: usize = 4 * KIB;
/// Enough for a stream at full rate across an ocean. It is also the most that one connection can
/// send ahead of what its calls have read.
pub const WINDOW_BYTES: usize = 16 * MIB;
/// The largest frame of HTTP/2 that a caller may send.
pub const FRAME_BYTES: usize = 64 * KIB;
/// Items of one `Exchange` whose answers have not been sent, and what each is charged.
pub const UNANSWERED_ITEMS: usize = 1 << 18;
pub const ITEM_BYTES: usize = 160;
/// From a message's first byte to its last. The largest takes this long at 2.3 Mbit/s.
pub const MESSAGE_TIME: Duration = Duration::from_secs(15);
const _: () = assert!(CALLS_PER_CONNECTION as usize * CALL_BYTES + WINDOW_BYTES < ADMITTED_BYTES);
const _: () = assert!(2 * UNANSWERED_ITEMS * ITEM_BYTES + 2 * WINDOW_BYTES < CONNECTION_BYTES);
const _: () = assert!(4 * CONNECTION_BYTES <= TOKEN_BYTES);
const _: () = assert!(API_CONNECTIONS * CALL_BYTES < TOKEN_BYTES);

/// Unread frames count for half as much again. Calls that have ended can leave a quarter of their charge in the
/// allocator's pages, and there must be room for that beside whatever comes next.
pub const fn charge_for_frames(bytes: usize) -> usize {
    bytes + bytes / 2
}

// The cost of a request is counted in weight, of which an ordinary transfer has one. Admission, every queue in which
// tokens take turns, and the limits on reads and wide transfers all go by it.

/// A payment with two fees, or an exchange, is still an ordinary one. An operation is planned, and is in no section.
/// journal/admission-by-cost.md has what each kind was measured to take.
#[inline(always)]
pub const fn weight_of_write(legs: usize, is_operation: bool, memo_bytes: usize) -> usize {
    let of_legs = if is_operation { 1 + legs } else { legs.saturating_sub(3) / LEGS_PER_WEIGHT };
    1 + of_legs + memo_bytes / MEMO_BYTES_PER_WEIGHT
}

#[inline(always)]
pub const fn weight_of_read(wallets: usize) -> usize {
    1 + wallets / WALLETS_PER_WEIGHT
}

impl Request {
    /// The work that it is for the lanes.
    #[inline]
    pub fn weight(&self) -> usize {
        match self {
            Self::Transfer(it) => {
                weight_of_write(it.legs.len(), it.operation.is_some(), it.memo.bytes().len())
            }
            Self::Balances { .. } if self.asks_every_group() => EVERY_GROUP_WEIGHT,
            Self::Balances { wallets, .. } => weight_of_read(wallets.len()),
            Self::Wallets { wallets, .. } | Self::Settled { wallets } => {
                weight_of_read(wallets.len())
            }
            Self::Open { wallets, .. } => 1 + wallets.len() / OPENED_PER_WEIGHT,
            Self::OpenNamed { wallets, .. } => 1 + wallets.len() / 4,
            // It has one row, for which it seeks in each run.
            Self::Scan { scan: crate::Scan::Name { .. }, .. } => 3,
            // The page itself is read later, in the time that is set aside for bulk reads.
            Self::Scan { .. } => PAGE_WEIGHT,
            Self::Now | Self::LocalNow | Self::Lookup(_) | Self::Find(_) | Self::Line(..) => 1,
        }
    }

    /// A page, or a wide read or transfer.
    #[inline]
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Transfer(transfer) => transfer.legs.len() > SMALL_TRANSFER_LEGS,
            Self::Balances { wallets, .. } => {
                wallets.len() > SMALL_READ_WALLETS || self.asks_every_group()
            }
            Self::Wallets { wallets, .. } => wallets.len() > SMALL_READ_WALLETS,
            Self::Scan { .. } => true,
            Self::Open { .. }
            | Self::OpenNamed { .. }
            | Self::Now
            | Self::LocalNow
            | Self::Lookup(_)
            | Self::Find(_)
            | Self::Line(..)
            | Self::Settled { .. } => false,
        }
    }
}

pub const LEGS_PER_WEIGHT: usize = 2;
pub const WALLETS_PER_WEIGHT: usize = 4;
const OPENED_PER_WEIGHT: usize = 16;
/// So a reference alone adds nothing.
pub const MEMO_BYTES_PER_WEIGHT: usize = crate::REFERENCE_BYTES_MAX + 1;
pub const PAGE_WEIGHT: usize = 16;
/// Such a read is a wide one. As many fit in that limit as a token may have long reads, and few more.
const EVERY_GROUP_WEIGHT: usize = 128;
/// A lane takes a submission whole, so a large batch is cut into several of about this weight.
pub const SUBMISSION_WEIGHT: usize = 512;
/// A read of more wallets is a wide one.
pub const SMALL_READ_WALLETS: usize = 16;
/// A transfer of more legs is a wide one.
pub const SMALL_TRANSFER_LEGS: usize = 64;
/// A timestamp that is less far ahead than this may be the present by another node's clock.
pub const NEAR_FUTURE: Span = Span::from_millis(20);

/// The kinds of request that are limited. Each has its own limit, so that cheap ones do not wait behind dear ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Metered {
    /// Strong reads of a few wallets, lookups and `Now`. Only the auditor's are limited.
    Small,
    /// Of a few wallets at a timestamp, and the pages of statements.
    Past,
    Future,
    Wide,
    /// Of journals and audits.
    Page,
    /// Each is done in one step, which other transfers wait for.
    WideTransfer,
    /// What a node makes of a past read that may need the archive, whose store may hang.
    Archived,
}

/// For one token on one node, in weight.
#[derive(Clone, Copy, Debug)]
pub struct Meter {
    pub name: Limit,
    pub under_way: usize,
    pub per_second: usize,
    /// The same while the node is sent ordinary transfers.
    pub beside_payers: usize,
    /// More are refused after waiting this long for their turn.
    pub patience: Duration,
}

impl Metered {
    pub const ALL: [Self; 7] = [
        Self::Small,
        Self::Past,
        Self::Future,
        Self::Wide,
        Self::Page,
        Self::WideTransfer,
        Self::Archived,
    ];

    /// `None` for what is not limited. `is_ahead` is asked only of a timestamp that the caller chose.
    #[inline]
    pub fn of(
        request: &Request,
        is_ahead: impl FnOnce(meridian_time::Timestamp) -> bool,
    ) -> Option<Self> {
        Some(match request {
            Request::Transfer(it) if it.legs.len() > SMALL_TRANSFER_LEGS => Self::WideTransfer,
            Request::Transfer(_) | Request::Open { .. } | Request::OpenNamed { .. } => return None,
            Request::Now
            | Request::LocalNow
            | Request::Lookup(_)
            | Request::Find(_)
            | Request::Line(..) => Self::Small,
            &Request::Wallets { at, .. } => match is_ahead(at) {
                true => Self::Future,
                false if request.is_bulk() => Self::Wide,
                false => Self::Past,
            },
            Request::Balances { at, .. } => match *at {
                ReadAt::Timestamp(at) if is_ahead(at) => Self::Future,
                _ if request.is_bulk() => Self::Wide,
                ReadAt::Strong | ReadAt::Leased | ReadAt::Unblocked => Self::Small,
                ReadAt::Timestamp(_) | ReadAt::Stale(_) => Self::Past,
            },
            Request::Settled { .. } => Self::Past,
            Request::Scan { scan, .. } if scan.wallet().is_some() => Self::Past,
            Request::Scan { .. } => Self::Page,
        })
    }

    pub const fn limit(self) -> Meter {
        let (name, under_way, per_second, millis) = match self {
            // A turn's worth at once, and about a quarter of a core.
            Self::Small => (Limit::SmallReads, 2_048, 250_000, 1_000),
            Self::Past => (Limit::PastReads, 2_048, 250_000, 1_000),
            // With an archive, these places are taken from those of the other past reads.
            Self::Archived => (Limit::PastReads, 1_024, 250_000, 1_000),
            // Each keeps a place in a lane for up to two seconds, so waiting for one is futile.
            Self::Future => (Limit::FutureReads, 4_096, 250_000, 0),
            // Two of the widest at once, and a million wallets a second.
            Self::Wide => (Limit::WideReads, 5_120, 250_000, 1_000),
            // The lanes' share of time for bulk reads is what limits their rate.
            Self::Page => (Limit::Pages, PAGES_AT_ONCE * PAGE_WEIGHT, usize::MAX, 5_000),
            // Sixteen of the widest plain ones at once, and a million legs a second.
            Self::WideTransfer => (Limit::WideTransfers, 8_192, 500_000, 1_000),
        };
        let beside_payers = match self {
            Self::Wide => per_second / 4,
            // One of the widest takes a quarter of a millisecond in every lane that has its wallets.
            Self::WideTransfer => per_second / 8,
            _ => per_second,
        };
        Meter {
            name,
            under_way,
            per_second,
            beside_payers,
            patience: Duration::from_millis(millis),
        }
    }
}

/// A node has payers for this long after it was sent an ordinary transfer.
pub const PAYERS_LINGER: Duration = Duration::from_millis(250);
/// Of each kind, for one token: what may wait for its turn. The largest batch of wide reads fits.
pub const WAITING_WEIGHT: usize = 1 << 17;
/// Reads of the future do not take turns, so one token must leave the rest of their limit to its role's others.
pub const FUTURE_WEIGHT_PER_TOKEN: usize = Metered::Future.limit().under_way / 4 * 3;
/// The longest that a stream goes unread for reads that were refused.
pub const PAUSE_MAX: Duration = Duration::from_secs(1);
/// A token that has been quiet may send this long's worth of its rate at once.
pub const BURST: Duration = Duration::from_millis(10);
const _: () = assert!(FUTURE_WEIGHT_PER_TOKEN > READ_WALLETS_MAX / 4);
const _: () = assert!(Metered::Wide.limit().under_way > 2 * (READ_WALLETS_MAX / 4 + 1));
const _: () = assert!(Metered::Small.limit().under_way >= 2 * SUBMISSION_WEIGHT);

/// The most limited requests that all three tokens can keep in one lane. The lane must
/// have room for transfers beside them.
pub const LIMITED_REQUESTS: usize = Metered::Small.limit().under_way
    + 3 * (Metered::Past.limit().under_way
        + Metered::Future.limit().under_way
        + Metered::Wide.limit().under_way / weight_of_read(SMALL_READ_WALLETS)
        + PAGES_AT_ONCE)
    // An auditor sends none of these.
    + 2 * (Metered::WideTransfer.limit().under_way / weight_of_write(SMALL_TRANSFER_LEGS, false, 0));

// Statements, journals, audits and feeds.

/// For each token, and for one connection, which must leave some to the others.
pub const LONG_READS: usize = 32;
pub const LONG_READS_PER_CONNECTION: usize = 24;
/// A caller that takes no part for this long loses its long read...
pub const READER_TIME: Duration = Duration::from_secs(60);
/// ...and after this long, if another is waiting for the place.
pub const READER_TIME_WHEN_FULL: Duration = Duration::from_secs(1);
/// What a long read is charged for the parts that wait to be sent.
pub const LONG_READ_BYTES: usize = MIB;
/// What an audit is charged for each currency.
pub const TOTAL_BYTES: usize = 192;
/// In a large cluster. A small one has fewer, since they would only wait in its lanes.
pub const PAGES_AT_ONCE: usize = 96;
/// A page is read in one step, which transfers wait for. See [`journal_rows`].
pub const PAGE_ROWS: u32 = 512;
/// Over all groups, while they are merged, and what each is charged.
pub const JOURNAL_ROWS_BUFFERED: u32 = 64 << 10;
pub const JOURNAL_ROW_BYTES: usize = 192;
const _: () = assert!(LONG_READS_PER_CONNECTION < LONG_READS);

/// The most rows of each page, when so many groups are merged.
pub fn merged_page_rows(groups: u32) -> u32 {
    (JOURNAL_ROWS_BUFFERED / groups.max(1)).clamp(16, crate::PAGE_ROWS_MAX)
}

/// How many rows of a journal's page a transfer counts as.
#[inline]
pub const fn journal_rows(legs: usize) -> usize {
    1 + legs / 8
}

/// The rows of journals and listings that a node with payers gives one token in a second, however many
/// it reads at once. A journal must outrun the transfers that it lists, of which this node sees its part.
pub const fn rows_beside_payers(transfers_per_second: usize, nodes: usize) -> usize {
    100_000 + 2 * transfers_per_second * nodes
}

// Bulk reads, in the lane that has the wallets.

/// A question about more of one group's wallets is a bulk read...
pub const BULK_WALLETS: usize = 64;
/// ...and so is one about a timestamp this old, for which history may have to be searched.
pub const BULK_AGE: Span = Span::from_millis(500);
/// They get at most one part in this many of a lane's time, and this much of it in one piece.
pub const BULK_SHARE: u32 = 4;
pub const BULK_SLICE: Duration = Duration::from_micros(400);
/// The wallets that may wait in a lane: in small reads, in large ones, and in pages, which count as
/// [`BULK_WALLETS`] each. Fronts are told to ask again for more.
pub const BULK_WAITING_WALLETS: usize = 1 << 16;
/// Bulk reads that wait for the disk, in one lane. Transfers may need it too.
pub const BULK_DISK_READS: usize = 32;
const _: () = assert!(BULK_WAITING_WALLETS > 2 * READ_WALLETS_MAX);
const _: () = assert!(BULK_WALLETS >= SMALL_READ_WALLETS);

#[test]
fn runs_that_hold_all_they_may_leave_descriptors_for_the_log_and_the_peers() {
    for (descriptors, replicas, nodes) in [(1_024, 0, 3), (4_096, 16, 3), (16_384, 1, 600)] {
        let Ports { api, http, peer } = Ports::within(descriptors, replicas, nodes);
        let used = api + http + peer + 3 * CLOSING_CONNECTIONS + run_descriptors(descriptors);
        assert!(descriptors - used >= 256 + 2 * nodes, "{used} of {descriptors}");
    }
}

#[test]
fn the_ports_leave_descriptors_for_the_store_and_room_for_ten_thousand_callers() {
    for descriptors in [1_024, 4_096, 20_000, 1 << 20] {
        for replicas in [0, 64, 2_000] {
            let Ports { api, http, peer } = Ports::within(descriptors, replicas, 600);
            let used = api + http + peer + 3 * CLOSING_CONNECTIONS;
            assert!(used <= descriptors / 4 * 3, "{used} of {descriptors}");
            assert!(api.min(http).min(peer) >= RESERVED_SHARE);
        }
    }
    let api = Ports::within(16_384, 64, 3).api;
    assert!(api - api / RESERVED_SHARE >= 10_000, "{api}");
}

#[test]
fn only_a_transfer_of_many_legs_is_metered() {
    let kind = |legs: u64| {
        let change = |wallet| if wallet == 0 { 1 - legs as i64 } else { 1 };
        let legs = (0..legs).map(|wallet| crate::Leg { wallet, change: change(wallet) }).collect();
        let transfer = crate::Transfer::new(1, None, legs, None, "".into()).unwrap();
        Metered::of(&Request::Transfer(transfer), |_| false)
    };
    assert_eq!([kind(64), kind(65)], [None, Some(Metered::WideTransfer)]);
}

#[test]
fn a_transfer_weighs_the_same_in_each_of_its_forms() {
    use crate::{Conditions, Currency, Leg, Memo, SmallRequest, SmallRequests, Transfer};
    let weights =
        [(2, 0), (3, 140), (16, 0), (16, 140), (2, 1_000)].map(|(legs, memo): (u64, _)| {
            let change = |wallet| if wallet == 0 { 1 - legs as i64 } else { 1 };
            let all = (0..legs).map(|wallet| Leg { wallet, change: change(wallet) }).collect();
            let text = "x".repeat(memo);
            let memo = if memo > 140 {
                Memo::new("", [""; 0], [("name", &*text)]).unwrap()
            } else {
                (&*text).into()
            };
            let transfer = Transfer::new(1, None, all, Some(Currency(*b"EUR")), memo).unwrap();
            let (request, mut packed) = (Request::Transfer(transfer), SmallRequests::default());
            packed.push(SmallRequest::of(&request).unwrap(), Conditions::default());
            let unpacked: usize = packed.iter().map(|it| it.0.weight(legs as usize)).sum();
            assert_eq!([packed.weight(), unpacked], [request.weight(); 2]);
            request.weight()
        });
    assert_eq!(weights, [1, 1, 7, 7, 8]);
}
