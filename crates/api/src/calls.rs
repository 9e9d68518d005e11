//! Conversions for the calls that have one request and one reply.

use meridian_model::{
    Currency, Few, Found, Identity, Invalid, Leg, Outcome, READ_WALLETS_MAX, ReadAt, Reason,
    Request, Terms, Transfer, TransferId, Verdict, WalletId,
};
use meridian_time::{Interval, Span, Timestamp};

use crate::labels::{fields_of, memo_of};
use crate::pb::lookup_reply::State;
use crate::pb::read_at::Kind;
use crate::{BadRequest, Malformed, OPEN_WALLETS_PER_CALL_MAX, pb, recorded};

impl From<Interval> for pb::Interval {
    fn from(interval: Interval) -> Self {
        Self { earliest: interval.earliest.as_nanos(), latest: interval.latest.as_nanos() }
    }
}

impl From<pb::Interval> for Interval {
    fn from(wire: pb::Interval) -> Self {
        let [earliest, latest] = [wire.earliest, wire.latest].map(Timestamp::from_nanos);
        Self { earliest, latest }
    }
}

impl From<TransferId> for pb::TransferId {
    fn from(id: TransferId) -> Self {
        Self { high: (id >> 64) as u64, low: id as u64 }
    }
}

impl From<pb::TransferId> for TransferId {
    fn from(wire: pb::TransferId) -> Self {
        u128::from(wire.high) << 64 | u128::from(wire.low)
    }
}

/// A forgotten id must not become id 0, or a payer's second transfer would replay the first.
pub(crate) fn required_id(id: Option<pb::TransferId>) -> Result<TransferId, Malformed> {
    id.map(Into::into).ok_or(Malformed("the transfer's id is missing"))
}

pub(crate) fn optional_currency(code: &str) -> Result<Option<Currency>, Invalid> {
    (!code.is_empty()).then(|| code.parse()).transpose()
}

/// Of an operation this has only the legs that it posts. To send one, use [`pb::Operation::of`].
impl From<&Transfer> for pb::Transfer {
    fn from(transfer: &Transfer) -> Self {
        let leg = |leg: &Leg| pb::Leg { wallet: leg.wallet, change: leg.change };
        let (reference, keys, metadata) = fields_of(&transfer.memo);
        Self {
            id: Some(transfer.identity.id.into()),
            owner: Some(transfer.identity.owner),
            legs: transfer.legs.iter().map(leg).collect(),
            currency: transfer.currency.map(|code| code.to_string()).unwrap_or_default(),
            reference,
            keys,
            metadata,
            seen: 0,
        }
    }
}

impl TryFrom<pb::Transfer> for Transfer {
    type Error = BadRequest;
    fn try_from(wire: pb::Transfer) -> Result<Self, BadRequest> {
        let legs = wire.legs.iter().map(|leg| Leg { wallet: leg.wallet, change: leg.change });
        let (id, currency) = (required_id(wire.id)?, optional_currency(&wire.currency)?);
        let memo = memo_of(wire.reference, &wire.keys, &wire.metadata)?;
        Ok(Transfer::new(id, wire.owner, legs.collect(), currency, memo)?)
    }
}

impl From<Outcome> for pb::Outcome {
    fn from(outcome: Outcome) -> Self {
        let declined_wallet = match outcome.verdict {
            Verdict::Confirmed => None,
            Verdict::Declined { wallet } => Some(wallet),
        };
        let reason = Reason::code(outcome.reason).into();
        Self { timestamp: outcome.timestamp.as_nanos(), declined_wallet, reason }
    }
}

/// The two enums of reasons share their numbers. A reason that this version does not know is left out.
pub(crate) fn declined(timestamp: Timestamp, wallet: WalletId, reason: i32) -> Outcome {
    let reason = match reason {
        0 => Some(Reason::Funds),
        number => u8::try_from(number).ok().and_then(Reason::from_code),
    };
    Outcome { verdict: Verdict::Declined { wallet }, timestamp, reason }
}

impl From<pb::Outcome> for Outcome {
    fn from(wire: pb::Outcome) -> Self {
        let timestamp = Timestamp::from_nanos(wire.timestamp);
        match wire.declined_wallet {
            Some(wallet) => declined(timestamp, wallet, wire.reason),
            None => Self::confirmed(timestamp),
        }
    }
}

impl From<Outcome> for pb::TransferReply {
    fn from(outcome: Outcome) -> Self {
        Self { result: Some(pb::transfer_reply::Result::Outcome(outcome.into())) }
    }
}

impl pb::TransferReply {
    pub const CONFLICT: Self =
        Self { result: Some(pb::transfer_reply::Result::Conflict(pb::Conflict {})) };
}

impl From<Identity> for pb::LookupRequest {
    fn from(identity: Identity) -> Self {
        Self { owner: identity.owner, id: Some(identity.id.into()), ..Self::default() }
    }
}

impl TryFrom<pb::LookupRequest> for Identity {
    type Error = Malformed;
    fn try_from(wire: pb::LookupRequest) -> Result<Self, Malformed> {
        Ok(Self { owner: wire.owner, id: required_id(wire.id)? })
    }
}

impl pb::LookupReply {
    pub fn new(timestamp: Timestamp, found: Found) -> Self {
        let timestamp = timestamp.as_nanos();
        let bare = |state: State| Self { state: state.into(), timestamp, ..Self::default() };
        match found {
            Found::Nothing => bare(State::Nothing),
            Found::Pending => bare(State::Pending),
            Found::Final(both) => Self {
                transfer: Some((&both.0).into()),
                operation: pb::RecordedOperation::of(&both.0),
                outcome: Some(both.1.into()),
                ..bare(State::Final)
            },
        }
    }
}

impl TryFrom<pb::LookupReply> for Found {
    type Error = Malformed;
    fn try_from(wire: pb::LookupReply) -> Result<Self, Malformed> {
        match (wire.state(), wire.outcome) {
            (State::Nothing, _) => Ok(Self::Nothing),
            (State::Pending, _) => Ok(Self::Pending),
            (State::Final, Some(outcome)) => Ok(Self::Final(Box::new((
                recorded(wire.transfer, wire.operation)?,
                outcome.into(),
            )))),
            _ => Err(Malformed("a lookup has no state or no outcome")),
        }
    }
}

impl From<meridian_model::SettledBalance> for pb::SettledBalance {
    fn from(it: meridian_model::SettledBalance) -> Self {
        let meridian_model::SettledBalance { balance, debits_in_doubt, credits_in_doubt } = it;
        Self { balance, debits_in_doubt, credits_in_doubt }
    }
}

impl From<pb::SettledBalance> for meridian_model::SettledBalance {
    fn from(wire: pb::SettledBalance) -> Self {
        let pb::SettledBalance { balance, debits_in_doubt, credits_in_doubt } = wire;
        Self { balance, debits_in_doubt, credits_in_doubt }
    }
}

impl From<ReadAt> for pb::ReadAt {
    fn from(at: ReadAt) -> Self {
        let (kind, nanos) = match at {
            ReadAt::Strong => (Kind::Strong, 0),
            ReadAt::Timestamp(timestamp) => (Kind::Timestamp, timestamp.as_nanos()),
            ReadAt::Stale(age) => (Kind::Stale, age.as_nanos().max(0)),
            ReadAt::Unblocked => (Kind::Unblocked, 0),
            ReadAt::Leased => (Kind::Leased, 0),
        };
        Self { kind: kind.into(), nanos }
    }
}

/// An absent field is a strong read: convert `at.unwrap_or_default()`.
impl TryFrom<pb::ReadAt> for ReadAt {
    type Error = Malformed;
    fn try_from(wire: pb::ReadAt) -> Result<Self, Malformed> {
        match (Kind::try_from(wire.kind), wire.nanos) {
            (Ok(Kind::Strong), 0) => Ok(Self::Strong),
            (Ok(Kind::Unblocked), 0) => Ok(Self::Unblocked),
            (Ok(Kind::Leased), 0) => Ok(Self::Leased),
            (Ok(Kind::Timestamp), nanos) => Ok(Self::Timestamp(Timestamp::from_nanos(nanos))),
            (Ok(Kind::Stale), nanos @ 0..) => Ok(Self::Stale(Span::from_nanos(nanos))),
            _ => Err(Malformed("a read's kind is unknown, or its `nanos` does not suit the kind")),
        }
    }
}

/// Today's time in seconds, milliseconds or microseconds is below this. In nanoseconds it is in 1973.
const ANCIENT: Timestamp = Timestamp::from_nanos(100_000_000_000_000_000);

/// A time in the wrong unit would read an empty ledger, and an audit of that would pass.
pub fn check_unit(at: ReadAt) -> Result<ReadAt, Invalid> {
    match at {
        ReadAt::Timestamp(timestamp) if timestamp < ANCIENT => {
            Err(Invalid::AncientTimestamp { timestamp })
        }
        _ => Ok(at),
    }
}

pub(crate) fn read_request(wallets: &[WalletId], at: ReadAt) -> Result<Request, Invalid> {
    if wallets.len() > READ_WALLETS_MAX {
        return Err(Invalid::Oversized);
    }
    Ok(Request::Balances { wallets: wallets.iter().copied().collect(), at: check_unit(at)? })
}

impl TryFrom<pb::BalancesRequest> for Request {
    type Error = BadRequest;
    fn try_from(wire: pb::BalancesRequest) -> Result<Self, BadRequest> {
        Ok(read_request(&wire.wallets, wire.at.unwrap_or_default().try_into()?)?)
    }
}

impl pb::BalancesReply {
    pub fn new(timestamp: Timestamp, balances: Few<i64>) -> Self {
        Self { timestamp: timestamp.as_nanos(), balances: balances.to_vec() }
    }
}

impl pb::OpenWalletsRequest {
    /// How many wallets it names, with repeats. A range that ends before it starts names none.
    pub fn count(&self) -> u128 {
        let lengths = self.ranges.iter().filter_map(|range| range.last.checked_sub(range.first));
        self.wallets.len() as u128 + lengths.map(|less_one| u128::from(less_one) + 1).sum::<u128>()
    }

    pub fn terms(&self) -> Result<Terms, Invalid> {
        let &Self { opening_balance, overdraft_limit, .. } = self;
        let terms = Terms { currency: self.currency.parse()?, opening_balance, overdraft_limit };
        terms.check().map(|()| terms)
    }

    /// The checked terms, and every wallet named: sorted, once each, and not too many.
    pub fn into_wallets(self) -> Result<(Terms, Vec<WalletId>), BadRequest> {
        let (count, terms) = (self.count(), self.terms()?);
        let Self { ranges, mut wallets, class, .. } = self;
        if !class.is_empty() {
            return Err(Malformed("only a wallet with a name has a class").into());
        }
        if ranges.iter().any(|range| range.last < range.first) {
            return Err(Malformed("a range ends before it starts").into());
        }
        if count > OPEN_WALLETS_PER_CALL_MAX as u128 {
            return Err(Invalid::Oversized.into());
        }
        wallets.extend(ranges.iter().flat_map(|range| range.first..=range.last));
        wallets.sort_unstable();
        wallets.dedup();
        Ok((terms, wallets))
    }
}
