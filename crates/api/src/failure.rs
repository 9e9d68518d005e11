//! The one mapping between [`Failure`] and the wire.
//!
//! A status code cannot tell "refused" from "unknown", because transports and proxies produce the
//! same codes. So only a node's own word, in a trailer, ever counts as "nothing changed".

use meridian_model::limits::{DISK_FULL_RETRY, Limit, RETRY_AFTER};
use meridian_model::{Failure, Invalid, Overload, Refusal};
use meridian_time::{ClockRefusal, Span, Timestamp};
use prost::Message;
use tonic::metadata::BinaryMetadataValue;
use tonic::{Code, Status};

use crate::pb;
use crate::pb::failure::Class;
use crate::pb::invalid::Kind;
use crate::pb::refused::Reason;

const TRAILER: &str = "meridian-failure-bin";
/// The hint again, where gRPC's own retry policy looks for it.
const PUSHBACK: &str = "grpc-retry-pushback-ms";

/// A message that breaks the protocol's own rules, as opposed to the ledger's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(pub &'static str);

/// Why a message could not become a request. `?` turns it into a [`Status`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRequest {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

impl Malformed {
    /// How a malformed batch ends its stream. It has no trailer, as the other batches are not invalid.
    pub fn end_of_stream(self) -> Status {
        Status::invalid_argument(self.to_string())
    }
}

impl From<Malformed> for Invalid {
    fn from(Malformed(why): Malformed) -> Self {
        Self::Malformed { why }
    }
}

impl From<BadRequest> for Invalid {
    fn from(bad: BadRequest) -> Self {
        match bad {
            BadRequest::Malformed(malformed) => malformed.into(),
            BadRequest::Invalid(invalid) => invalid,
        }
    }
}

impl From<Malformed> for Status {
    fn from(malformed: Malformed) -> Self {
        status_of(Invalid::from(malformed))
    }
}

impl From<BadRequest> for Status {
    fn from(bad: BadRequest) -> Self {
        status_of(Invalid::from(bad))
    }
}

/// How a call ends when it fails.
pub fn status_of(failure: impl Into<Failure>) -> Status {
    let failure = failure.into();
    let message = failure.to_string();
    status_saying(failure, message)
}

/// The same, in other words.
pub fn status_saying(failure: impl Into<Failure>, message: String) -> Status {
    let failure = failure.into();
    let code = match failure {
        Failure::Invalid(_) => Code::InvalidArgument,
        Failure::Refused(
            Refusal::Overloaded { .. } | Refusal::OverLimit(_) | Refusal::DiskFull,
        ) => Code::ResourceExhausted,
        Failure::Refused(_) => Code::Unavailable,
        Failure::Unknown => Code::Unknown,
        Failure::HalfApplied { .. } => Code::DataLoss,
    };
    let wire = pb::Failure { message, ..(&failure).into() };
    let mut status = Status::new(code, &wire.message);
    status
        .metadata_mut()
        .insert_bin(TRAILER, BinaryMetadataValue::from_bytes(&wire.encode_to_vec()));
    if let Some(Class::Refused(pb::Refused { retry_after_nanos: nanos @ 1.., .. })) = wire.class {
        status.metadata_mut().insert(PUSHBACK, (nanos / 1_000_000).into());
    }
    status
}

/// The node's own word on a failed call, if the status carries one.
pub fn failure_of(status: &Status) -> Option<Failure> {
    let bytes = status.metadata().get_bin(TRAILER)?.to_bytes().ok()?;
    Some(Failure::from(&pb::Failure::decode(bytes).ok()?))
}

impl From<&Failure> for pb::Failure {
    fn from(failure: &Failure) -> Self {
        let class = match *failure {
            Failure::Invalid(invalid) => Class::Invalid(encode_invalid(invalid)),
            Failure::Refused(refusal) => Class::Refused(encode_refusal(refusal)),
            Failure::Unknown => Class::Unknown(pb::Unknown {}),
            Failure::HalfApplied { timestamp } => {
                Class::HalfApplied(pb::HalfApplied { timestamp: timestamp.as_nanos() })
            }
        };
        Self { message: failure.to_string(), class: Some(class) }
    }
}

/// What this version cannot read becomes `Unknown`, which is never a false claim.
impl From<&pb::Failure> for Failure {
    fn from(wire: &pb::Failure) -> Self {
        match &wire.class {
            Some(Class::Invalid(invalid)) => {
                decode_invalid(invalid).map_or(Self::Unknown, Self::from)
            }
            Some(Class::Refused(refused)) => decode_refusal(refused).into(),
            Some(Class::HalfApplied(it)) => {
                Self::HalfApplied { timestamp: Timestamp::from_nanos(it.timestamp) }
            }
            Some(Class::Unknown(_)) | None => Self::Unknown,
        }
    }
}

fn encode_refusal(refusal: Refusal) -> pb::Refused {
    let plain = |reason: Reason| pb::Refused { reason: reason.into(), ..Default::default() };
    match refusal {
        Refusal::Clock(ClockRefusal::Unsynchronised) => plain(Reason::ClockUnsynchronised),
        Refusal::Clock(ClockRefusal::TooUncertain { bound }) => {
            pb::Refused { error_bound_nanos: bound.as_nanos(), ..plain(Reason::ClockTooUncertain) }
        }
        Refusal::Clock(ClockRefusal::Behind { by }) => {
            pb::Refused { behind_nanos: by.as_nanos(), ..plain(Reason::ClockUnsynchronised) }
        }
        Refusal::NoWitness => plain(Reason::NoWitness),
        Refusal::BehindCaller { by } => {
            pb::Refused { behind_nanos: by.as_nanos(), ..plain(Reason::BehindCaller) }
        }
        Refusal::Overloaded { cause, retry_after } => pb::Refused {
            retry_after_nanos: retry_after.as_nanos(),
            cause: cause.name().into(),
            ..plain(Reason::Overloaded)
        },
        Refusal::Expired => plain(Reason::Expired),
        Refusal::Unavailable => plain(Reason::Unavailable),
        Refusal::DiskFull => {
            pb::Refused { retry_after_nanos: DISK_FULL_RETRY.as_nanos(), ..plain(Reason::DiskFull) }
        }
        // A client that knows nothing of limits backs off as it does for overload.
        Refusal::OverLimit(limit) => pb::Refused {
            limit: limit.name().into(),
            retry_after_nanos: RETRY_AFTER.as_nanos(),
            ..plain(Reason::Overloaded)
        },
    }
}

fn decode_refusal(wire: &pb::Refused) -> Refusal {
    match wire.reason() {
        Reason::ClockUnsynchronised if wire.behind_nanos > 0 => {
            ClockRefusal::Behind { by: Span::from_nanos(wire.behind_nanos) }.into()
        }
        Reason::ClockUnsynchronised => ClockRefusal::Unsynchronised.into(),
        Reason::ClockTooUncertain => {
            ClockRefusal::TooUncertain { bound: Span::from_nanos(wire.error_bound_nanos) }.into()
        }
        Reason::ClockNotJoined => ClockRefusal::Unsynchronised.into(),
        Reason::NoWitness => Refusal::NoWitness,
        Reason::BehindCaller => Refusal::BehindCaller { by: Span::from_nanos(wire.behind_nanos) },
        Reason::Overloaded if let Some(limit) = Limit::named(&wire.limit) => {
            Refusal::OverLimit(limit)
        }
        Reason::Overloaded => {
            let cause = Overload::ALL.into_iter().find(|cause| cause.name() == wire.cause);
            let retry_after = Span::from_nanos(wire.retry_after_nanos);
            Refusal::Overloaded { cause: cause.unwrap_or(Overload::Full), retry_after }
        }
        Reason::Expired => Refusal::Expired,
        Reason::DiskFull => Refusal::DiskFull,
        Reason::Unavailable | Reason::NotFinalized | Reason::Unspecified => Refusal::Unavailable,
    }
}

fn encode_invalid(invalid: Invalid) -> pb::Invalid {
    let plain = |kind: Kind| pb::Invalid { kind: kind.into(), ..Default::default() };
    let naming = |kind, wallet| pb::Invalid { wallet, ..plain(kind) };
    match invalid {
        Invalid::LegCount { count } => pb::Invalid { count, ..plain(Kind::LegCount) },
        Invalid::Unbalanced { sum } => {
            pb::Invalid { sum: sum.to_string(), ..plain(Kind::Unbalanced) }
        }
        Invalid::MovesNothing => plain(Kind::MovesNothing),
        Invalid::RepeatedWallet { wallet } => naming(Kind::RepeatedWallet, wallet),
        Invalid::OwnerNotALeg { owner } => naming(Kind::OwnerNotALeg, owner),
        Invalid::ReferenceTooLong => plain(Kind::ReferenceTooLong),
        Invalid::CurrencyCode => plain(Kind::CurrencyCode),
        Invalid::Terms => plain(Kind::Terms),
        Invalid::OtherTerms { wallet } => naming(Kind::OtherTerms, wallet),
        Invalid::UnknownWallet { wallet } => naming(Kind::UnknownWallet, wallet),
        Invalid::WrongCurrency { wallet, holds, expected } => pb::Invalid {
            holds: holds.to_string(),
            expected: expected.to_string(),
            ..naming(Kind::WrongCurrency, wallet)
        },
        Invalid::Overflow { wallet } => naming(Kind::Overflow, wallet),
        Invalid::FutureTimestamp { timestamp } => {
            pb::Invalid { timestamp: timestamp.as_nanos(), ..plain(Kind::FutureTimestamp) }
        }
        Invalid::Oversized => plain(Kind::Oversized),
        Invalid::DebitDenied { wallet } => naming(Kind::DebitDenied, wallet),
        Invalid::NotPermitted => plain(Kind::NotPermitted),
        Invalid::UnbalancedCurrency { currency, sum } => pb::Invalid {
            expected: currency.to_string(),
            sum: sum.to_string(),
            ..plain(Kind::UnbalancedCurrency)
        },
        Invalid::Expiry => plain(Kind::Expiry),
        Invalid::WrongOwner { required } => naming(Kind::WrongOwner, required),
        Invalid::UnknownHold => plain(Kind::UnknownHold),
        Invalid::UnknownTransfer => plain(Kind::UnknownTransfer),
        Invalid::LegNotAllowed { wallet } => naming(Kind::LegNotAllowed, wallet),
        Invalid::LegsNeeded => plain(Kind::LegsNeeded),
        Invalid::Malformed { .. } => plain(Kind::Malformed),
        Invalid::Labels => plain(Kind::Labels),
        Invalid::Name => plain(Kind::Name),
        Invalid::ReadDenied { wallet } => naming(Kind::ReadDenied, wallet),
        Invalid::Hidden => plain(Kind::Hidden),
        Invalid::OtherCurrency { wallet, expected } => {
            pb::Invalid { expected: expected.to_string(), ..naming(Kind::WrongCurrency, wallet) }
        }
        Invalid::DiskFull
        | Invalid::NameTaken { .. }
        | Invalid::OverLimit
        | Invalid::AlreadyOpened { .. } => plain(Kind::Unspecified),
        Invalid::LedgerFull { wallets_max } => {
            pb::Invalid { count: wallets_max, ..plain(Kind::LedgerFull) }
        }
        Invalid::Cursor => plain(Kind::Cursor),
        Invalid::OtherPartition => plain(Kind::OtherPartition),
        Invalid::CursorTooOld { after } => pb::Invalid {
            timestamp: after.as_nanos(),
            may_be_sound: true,
            ..plain(Kind::HistoryLost)
        },
        Invalid::HistoryLost { after } => {
            pb::Invalid { timestamp: after.as_nanos(), ..plain(Kind::HistoryLost) }
        }
        Invalid::Period { start } => {
            pb::Invalid { timestamp: start.as_nanos(), ..plain(Kind::Period) }
        }
        Invalid::AncientTimestamp { timestamp } => {
            pb::Invalid { timestamp: timestamp.as_nanos(), ..plain(Kind::AncientTimestamp) }
        }
    }
}

fn decode_invalid(wire: &pb::Invalid) -> Option<Invalid> {
    let wallet = wire.wallet;
    Some(match wire.kind() {
        Kind::Unspecified => return None,
        Kind::LegCount => Invalid::LegCount { count: wire.count },
        Kind::Unbalanced => Invalid::Unbalanced { sum: wire.sum.parse().ok()? },
        Kind::MovesNothing => Invalid::MovesNothing,
        Kind::RepeatedWallet => Invalid::RepeatedWallet { wallet },
        Kind::OwnerNotALeg => Invalid::OwnerNotALeg { owner: wallet },
        Kind::ReferenceTooLong => Invalid::ReferenceTooLong,
        Kind::CurrencyCode => Invalid::CurrencyCode,
        Kind::Terms => Invalid::Terms,
        Kind::OtherTerms => Invalid::OtherTerms { wallet },
        Kind::UnknownWallet => Invalid::UnknownWallet { wallet },
        Kind::WrongCurrency if wire.holds.is_empty() => {
            Invalid::OtherCurrency { wallet, expected: wire.expected.parse().ok()? }
        }
        Kind::WrongCurrency => Invalid::WrongCurrency {
            wallet,
            holds: wire.holds.parse().ok()?,
            expected: wire.expected.parse().ok()?,
        },
        Kind::Overflow => Invalid::Overflow { wallet },
        Kind::FutureTimestamp => {
            Invalid::FutureTimestamp { timestamp: Timestamp::from_nanos(wire.timestamp) }
        }
        Kind::Oversized => Invalid::Oversized,
        Kind::DebitDenied => Invalid::DebitDenied { wallet },
        Kind::NotPermitted => Invalid::NotPermitted,
        Kind::UnbalancedCurrency => Invalid::UnbalancedCurrency {
            currency: wire.expected.parse().ok()?,
            sum: wire.sum.parse().ok()?,
        },
        Kind::Expiry => Invalid::Expiry,
        Kind::WrongOwner => Invalid::WrongOwner { required: wallet },
        Kind::UnknownHold => Invalid::UnknownHold,
        Kind::UnknownTransfer => Invalid::UnknownTransfer,
        Kind::LegNotAllowed => Invalid::LegNotAllowed { wallet },
        Kind::LegsNeeded => Invalid::LegsNeeded,
        Kind::Malformed => Invalid::Malformed { why: "a field is missing, or out of its range" },
        Kind::LedgerFull => Invalid::LedgerFull { wallets_max: wire.count },
        Kind::Labels => Invalid::Labels,
        Kind::Name => Invalid::Name,
        Kind::ReadDenied => Invalid::ReadDenied { wallet },
        Kind::Hidden => Invalid::Hidden,
        Kind::Cursor => Invalid::Cursor,
        Kind::OtherPartition => Invalid::OtherPartition,
        Kind::HistoryLost if wire.may_be_sound => {
            Invalid::CursorTooOld { after: Timestamp::from_nanos(wire.timestamp) }
        }
        Kind::HistoryLost => Invalid::HistoryLost { after: Timestamp::from_nanos(wire.timestamp) },
        Kind::Period => Invalid::Period { start: Timestamp::from_nanos(wire.timestamp) },
        Kind::AncientTimestamp => {
            Invalid::AncientTimestamp { timestamp: Timestamp::from_nanos(wire.timestamp) }
        }
    })
}
