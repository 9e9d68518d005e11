//! The lines of a history, as values.

use std::str::FromStr;

use meridian_model::{
    Currency, Few, Identity, Leg, Outcome, Reason, Terms, TransferId, Verdict, WalletId,
    WalletState,
};
use meridian_time::{Monotonic, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Kind, Operation};

/// The first line: wallets `1..=wallets` open with `balance` each and no overdraft.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setup {
    pub wallets: u64,
    pub balance: i64,
    /// Names the counter that `start` and `end` were read from, such as a boot id. Real times are
    /// compared only between histories that name the same one, or none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock: Option<String>,
    /// Vouches that the counter keeps pace with true time to within this rate. Timestamps are then
    /// also checked against the time that passed between them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drift_ppm: Option<u32>,
    /// The ledger was in use before, and the history takes over at this timestamp. Reads at exactly
    /// this timestamp give the wallets that then held something other than `balance`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since: Option<Timestamp>,
    /// Some of its transfers may also have been sent before `since`, as when a trace is run twice.
    /// Only then may an outcome be older than the history.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reuses_ids: bool,
    /// The money in the whole ledger, if it holds other wallets or other opening balances.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub total: Option<i128>,
    /// This is one of several histories that only together hold every transfer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part: Option<Part>,
    /// Vouches that it shares no identity with another part, as a transfer's, a lookup's or an original's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_own_ids: bool,
    /// It has only the lines that this other part needs: see [`History::excerpt_for`](crate::History::excerpt_for).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub excerpt_for: Option<Part>,
}

impl Setup {
    /// A history has only one.
    pub const CURRENCY: Currency = Currency(*b"EUR");

    pub fn new(wallets: u64, balance: i64) -> Self {
        Self { wallets, balance, ..Self::default() }
    }

    pub fn terms(&self) -> Terms {
        Terms { currency: Self::CURRENCY, opening_balance: self.balance, overdraft_limit: 0 }
    }
}

/// Number `index`, from 0, of `count` recorders. Part 0 speaks for the ledger's starting state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub index: u32,
    pub count: u32,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };
}

impl FromStr for Part {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split_once('/')
            .and_then(|(i, n)| Some(Self { index: i.parse().ok()?, count: n.parse().ok()? }))
            .filter(|part| part.index < part.count)
            .ok_or("expected I/N with I from 0 to N-1, such as 0/4")
    }
}

/// A request. It may be invalid, as long as it was then refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Op {
    /// Without an `owner`, the lowest-numbered debited wallet owns it.
    Transfer { id: TransferId, owner: Option<WalletId>, legs: Few<Leg> },
    /// With `ago_us`, the snapshot is about that old, and has no place in the order of real time.
    Read { wallets: Few<WalletId>, ago_us: Option<u64> },
    /// A strong read of the total of all wallets.
    Audit,
    /// Asks what became of a transfer, without sending it.
    Lookup(Identity),
    /// Any write but a plain transfer.
    Apply(Box<Operation>),
    /// A strong read of what wallets have posted and held, and of their terms.
    Wallets(Few<WalletId>),
}

/// A plain transfer has one spelling, so that its retries can be told from conflicts.
impl From<Operation> for Op {
    fn from(operation: Operation) -> Self {
        match operation {
            Operation {
                identity: Identity { owner, id },
                kind: Kind::PLAIN,
                legs,
                deadline: None,
            } => Self::Transfer { id, owner: Some(owner), legs },
            _ => Self::Apply(Box::new(operation)),
        }
    }
}

impl Op {
    /// `None` unless it is a write.
    pub fn identity(&self) -> Option<Identity> {
        match *self {
            Self::Transfer { id, owner, ref legs } => Some(Identity {
                owner: owner.unwrap_or_else(|| Kind::PLAIN.default_owner(legs)),
                id,
            }),
            Self::Apply(ref operation) => Some(operation.identity),
            Self::Read { .. } | Self::Wallets(_) | Self::Audit | Self::Lookup(_) => None,
        }
    }

    /// The hold or transfer that it draws on.
    pub(crate) fn original(&self) -> Option<Identity> {
        if let Self::Apply(operation) = self { operation.kind.original() } else { None }
    }

    /// Empty unless it is a write.
    pub fn legs(&self) -> &[Leg] {
        match self {
            Self::Transfer { legs, .. } => legs,
            Self::Apply(operation) => &operation.legs,
            Self::Read { .. } | Self::Wallets(_) | Self::Audit | Self::Lookup(_) => &[],
        }
    }

    /// Any write, in the one form that covers them all.
    #[inline]
    pub fn to_operation(&self) -> Option<Operation> {
        match self {
            Self::Transfer { legs, .. } => {
                let (identity, legs) = (self.identity()?, legs.clone());
                Some(Operation { identity, kind: Kind::PLAIN, legs, deadline: None })
            }
            Self::Apply(operation) => Some((**operation).clone()),
            Self::Read { .. } | Self::Wallets(_) | Self::Audit | Self::Lookup(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Confirmed(Timestamp),
    Declined(Timestamp, Reason),
    Conflict,
    /// In the order asked.
    Balances(Timestamp, Few<i64>),
    Wallets(Timestamp, Vec<WalletState>),
    Total(Timestamp, i128),
    Found(Found),
    /// Surely had no effect.
    Refused,
    /// May have had an effect, and may yet.
    Unknown,
}

/// The answer to a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    Nothing,
    /// Nor can it ever commit at or below this.
    NothingThrough(Timestamp),
    Pending,
    Confirmed(Timestamp),
    Declined(Timestamp),
}

impl From<Outcome> for Answer {
    fn from(Outcome { verdict, timestamp, reason }: Outcome) -> Self {
        match verdict {
            Verdict::Confirmed => Self::Confirmed(timestamp),
            Verdict::Declined { .. } => Self::Declined(timestamp, reason.unwrap_or(Reason::Funds)),
        }
    }
}

impl Found {
    /// `timestamp` is the lookup's own, if it gave one.
    pub fn new(found: &meridian_model::Found, timestamp: Option<Timestamp>) -> Self {
        match found {
            meridian_model::Found::Nothing => timestamp.map_or(Self::Nothing, Self::NothingThrough),
            meridian_model::Found::Pending => Self::Pending,
            meridian_model::Found::Final(decided) => match decided.1.verdict {
                Verdict::Confirmed => Self::Confirmed(decided.1.timestamp),
                Verdict::Declined { .. } => Self::Declined(decided.1.timestamp),
            },
        }
    }
}

impl Answer {
    /// The `ts` field of its line. A lookup's is that of the transfer that it found.
    pub(crate) fn written_timestamp(&self) -> Option<Timestamp> {
        match *self {
            Self::Found(Found::Confirmed(ts) | Found::Declined(ts) | Found::NothingThrough(ts)) => {
                Some(ts)
            }
            _ => self.timestamp(),
        }
    }

    /// When the request took effect, or the snapshot that it read.
    pub fn timestamp(&self) -> Option<Timestamp> {
        match *self {
            Self::Confirmed(ts) | Self::Declined(ts, _) => Some(ts),
            Self::Balances(ts, _) | Self::Wallets(ts, _) | Self::Total(ts, _) => Some(ts),
            Self::Found(_) | Self::Conflict | Self::Refused | Self::Unknown => None,
        }
    }

    /// The `outcome` field of its line.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Confirmed(_) | Self::Found(Found::Confirmed(_)) => "confirmed",
            Self::Declined(..) | Self::Found(Found::Declined(_)) => "declined",
            Self::Found(Found::Nothing | Found::NothingThrough(_)) => "nothing",
            Self::Found(Found::Pending) => "pending",
            Self::Conflict => "conflict",
            Self::Balances(..) | Self::Wallets(..) | Self::Total(..) => "ok",
            Self::Refused => "refused",
            Self::Unknown => "unknown",
        }
    }
}

/// One request and its answer. A retry may be a record of its own, or be covered by this one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// When it was meant to be sent, from the start of the run. The checker ignores it.
    pub at_us: u64,
    pub op: Op,
    /// Read before the request was sent.
    pub start: Monotonic,
    /// Read after the answer arrived.
    pub end: Monotonic,
    pub answer: Answer,
}

impl Record {
    /// Whether the answer is of a kind that the request can get.
    pub(crate) fn is_well_formed(&self) -> bool {
        matches!(
            (&self.op, &self.answer),
            (_, Answer::Refused | Answer::Unknown)
                | (Op::Read { .. }, Answer::Balances(..))
                | (Op::Wallets(_), Answer::Wallets(..))
                | (Op::Audit, Answer::Total(..))
                | (Op::Lookup(_), Answer::Found(_))
                | (
                    Op::Transfer { .. } | Op::Apply(_),
                    Answer::Confirmed(_) | Answer::Declined(..) | Answer::Conflict
                )
        )
    }

    /// The timestamp, if it is one that must respect real-time order.
    pub(crate) fn fresh_timestamp(&self) -> Option<Timestamp> {
        let past = matches!(self.op, Op::Read { ago_us: Some(_), .. });
        self.answer.timestamp().filter(|_| !past)
    }
}
