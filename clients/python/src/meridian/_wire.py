"""Between the values of this package and the generated messages."""

import operator
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from typing import Any

from meridian._values import (
    LEASED,
    UNBLOCKED,
    After,
    Identity,
    LineDetails,
    NamedWallet,
    Outcome,
    Posting,
    ReadAt,
    Remainder,
    Stale,
    Transfer,
)
from meridian.v1 import ledger_pb2 as ledger
from meridian.v1 import operations_pb2 as operations
from meridian.v1 import types_pb2 as pb


def _names(values: Iterable[tuple[str, int]], prefix: str) -> dict[int, str]:
    """As the commands spell them."""
    return {number: name.removeprefix(prefix).lower().replace("_", "-") for name, number in values}


_REASONS = _names(pb.DeclineReason.items(), "DECLINE_REASON_")
_KINDS = _names(operations.LineDetails.Kind.items(), "KIND_")
_HOLD_STATES = _names(operations.HoldState.items(), "HOLD_STATE_")


def checked_id(id: int) -> int:
    id = operator.index(id)
    if not 0 <= id < 1 << 128:
        raise ValueError(f"a transfer's id is from 0 to 2**128 - 1, not {id}")
    return id


def encode_id(id: int) -> pb.TransferId:
    return pb.TransferId(high=checked_id(id) >> 64, low=id & (1 << 64) - 1)


def decode_id(id: pb.TransferId) -> int:
    return id.high << 64 | id.low


def decode_transfer(wire: pb.Transfer) -> Transfer:
    legs = {leg.wallet: leg.change for leg in wire.legs}
    fields = decode_id(wire.id), legs, wire.owner, wire.currency or None, wire.reference
    return Transfer(*fields, **decode_labels(wire))


def decode_labels(wire: pb.Transfer | operations.Operation) -> dict[str, Any]:
    if not wire.keys and not wire.metadata:
        return {}
    return {"keys": tuple(wire.keys), "metadata": dict(wire.metadata) or None}


def checked_texts(what: str, texts: Iterable[str]) -> list[str]:
    if isinstance(texts, str):
        raise TypeError(f"give the {what} as a list, or each letter would be taken for one")
    return list(texts)


def decode_named(wire: pb.NamedWallet) -> NamedWallet:
    return NamedWallet(wire.wallet, wire.name, getattr(wire, "class"))


def decode_posting(wire: ledger.StatementLine, has_reference: bool = True) -> Posting:
    at, change, balance = wire.position, wire.change, wire.balance_after
    text = wire.reference if has_reference else None
    details = _decode_line(wire.details) if has_reference and wire.HasField("details") else None
    id = decode_id(at.id)
    return Posting(at.timestamp, at.owner, id, change, balance, wire.cursor, text, details)


def decode_identity(wire: operations.Identity) -> Identity:
    return Identity(wire.owner, decode_id(wire.id))


def _decode_line(wire: operations.LineDetails) -> LineDetails:
    other = wire.counterparty if wire.HasField("counterparty") else None
    original = decode_identity(wire.original) if wire.HasField("original") else None
    return LineDetails(_KINDS.get(wire.kind, str(wire.kind)), other, wire.held_change, original)


def decode_remainder(wire: operations.Remainder) -> Remainder:
    state = _HOLD_STATES.get(wire.hold_state, str(wire.hold_state)) if wire.hold_state else None
    captured = wire.captured if wire.HasField("captured") else None
    left = {leg.wallet: leg.left for leg in wire.legs}
    refunded = {leg.wallet: leg.refunded for leg in wire.legs}
    replaced_by = decode_id(wire.replaced_by) if wire.HasField("replaced_by") else None
    return Remainder(state, captured, left, refunded, replaced_by)


def decode_reason(number: int) -> str:
    return _REASONS.get(number or pb.DECLINE_REASON_FUNDS, str(number))


def decode_outcome(wire: pb.Outcome) -> Outcome:
    if wire.HasField("declined_wallet"):
        return Outcome(wire.timestamp, wire.declined_wallet, decode_reason(wire.reason))
    return Outcome(wire.timestamp, None)


def encode_at(at: ReadAt) -> pb.ReadAt:
    if at is None:
        return pb.ReadAt(kind=pb.ReadAt.KIND_STRONG)
    if at is LEASED:
        return pb.ReadAt(kind=pb.ReadAt.KIND_LEASED)
    if at is UNBLOCKED:
        return pb.ReadAt(kind=pb.ReadAt.KIND_UNBLOCKED)
    if isinstance(at, Stale):
        return pb.ReadAt(kind=pb.ReadAt.KIND_STALE, nanos=max(0, int(at.seconds * 1e9)))
    return pb.ReadAt(kind=pb.ReadAt.KIND_TIMESTAMP, nanos=encode_time(at))


def encode_time(time: int | datetime) -> int:
    if isinstance(time, datetime):
        if time.utcoffset() is None:
            raise ValueError(f"{time} has no time zone; give it one, such as datetime.UTC")
        micros = (time - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1)
        finer: int = getattr(time, "nanosecond", 0)  # A pandas.Timestamp has them.
        return micros * 1000 + finer
    if isinstance(time, float):
        raise TypeError(f"a time is whole nanoseconds, as from time.time_ns(), and not {time}")
    return time


def encode_period(after: After, until: ReadAt) -> ledger.Period:
    if isinstance(after, str):
        return ledger.Period(after_cursor=after, until=encode_at(until))
    return ledger.Period(after_timestamp=encode_time(after), until=encode_at(until))
