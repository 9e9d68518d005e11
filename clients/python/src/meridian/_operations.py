"""Between operations, as this package has them, and the generated messages."""

from collections.abc import Iterable, Mapping
from datetime import timedelta
from typing import Any, Self, cast

from meridian import _wire
from meridian._values import (
    Amendment,
    Capture,
    Commit,
    DebitLimit,
    Details,
    Hold,
    Identity,
    Limit,
    Lookup,
    OpenHold,
    Operation,
    Status,
    Transfer,
    Void,
    Wallet,
)
from meridian.v1 import feed_pb2
from meridian.v1 import ledger_pb2 as ledger
from meridian.v1 import operations_pb2 as pb

_STATUSES: dict[Status, pb.WalletStatus] = {
    "open": pb.WALLET_STATUS_OPEN,
    "debits-frozen": pb.WALLET_STATUS_DEBITS_FROZEN,
    "credits-frozen": pb.WALLET_STATUS_CREDITS_FROZEN,
    "frozen": pb.WALLET_STATUS_FROZEN,
    "closed": pb.WALLET_STATUS_CLOSED,
}
_STATUS_NAMES = {number: name for name, number in _STATUSES.items()}
_LIMITS: dict[Limit, pb.WalletLimit] = {
    "max-balance": pb.WALLET_LIMIT_MAX_BALANCE,
    "debit-limit": pb.WALLET_LIMIT_DEBIT_LIMIT,
}
_LIMIT_NAMES = {number: name for name, number in _LIMITS.items()}
_MICROSECOND = timedelta(microseconds=1)


class _ExactLength(timedelta):
    """A `timedelta` has only microseconds, but a hold that is sent again must be the very same."""

    nanos: int

    def __new__(cls, nanos: int) -> Self:
        length = super().__new__(cls, microseconds=nanos // 1000)
        length.nanos = nanos
        return length

    def __reduce__(self) -> tuple[type[Self], tuple[int]]:
        return type(self), (self.nanos,)


def _nanos(length: timedelta) -> int:
    if isinstance(length, _ExactLength):
        return length.nanos
    finer: int = getattr(length, "nanoseconds", 0)  # A pandas.Timedelta has them.
    return length // _MICROSECOND * 1000 + finer


def default_owner(legs: Mapping[int, int]) -> int | None:
    """The lowest-numbered debited wallet, if there is one."""
    return min((int(wallet) for wallet, change in legs.items() if change < 0), default=None)


def is_plain(transfer: Transfer) -> bool:
    is_special = transfer.currencies or transfer.refunds or transfer.privileged
    has_labels = transfer.keys or transfer.metadata
    return not is_special and not has_labels and transfer.valid_until is None


def _identity(identity: Identity) -> pb.Identity:
    owner, id = identity
    return pb.Identity(owner=owner, id=_wire.encode_id(id))


def _legs(it: Transfer | Hold | Capture, others: str | None = None) -> Iterable[pb.Operation.Leg]:
    for wallet, change in it.legs.items():
        currency = (it.currencies or {}).get(wallet, others)
        yield pb.Operation.Leg(wallet=wallet, change=change, currency=currency)


def _set_owner(wire: pb.Operation, owner: int | None) -> None:
    if owner is not None:
        wire.owner = owner


def encode(it: Operation) -> pb.Operation:
    """It has no owner only if it names none and has no default. The node then rejects it."""
    wire = pb.Operation(id=_wire.encode_id(it.id), reference=it.reference)
    if it.keys or it.metadata:
        wire.keys.extend(_wire.checked_texts("keys", it.keys))
        wire.metadata.update(it.metadata or {})
    if it.valid_until is not None:
        wire.valid_until = _wire.encode_time(it.valid_until)
    match it:
        case Transfer():
            wire.transfer.privileged = it.privileged
            wire.transfer.legs.extend(_legs(it, it.currency))
            if it.refunds:
                wire.transfer.refunds.CopyFrom(_identity(it.refunds))
            default = it.refunds[0] if it.refunds else default_owner(it.legs)
            _set_owner(wire, default if it.owner is None else it.owner)
        case Hold():
            wire.hold.legs.extend(_legs(it))
            if isinstance(it.expires, timedelta):
                wire.hold.expires_after_nanos = _nanos(it.expires)
            else:
                wire.hold.expires_at = _wire.encode_time(it.expires)
            if it.replaces:
                wire.hold.replaces.CopyFrom(_identity(it.replaces))
            default = it.replaces[0] if it.replaces else default_owner(it.legs)
            _set_owner(wire, default if it.owner is None else it.owner)
        case Capture():
            wire.owner = it.hold[0] if it.owner is None else it.owner
            wire.capture.keep_rest, wire.capture.allow_tip = it.keep_rest, it.allow_tip
            wire.capture.hold.CopyFrom(_identity(it.hold))
            wire.capture.legs.extend(_legs(it))
        case Void():
            wire.owner = it.hold[0] if it.owner is None else it.owner
            wire.void.hold.CopyFrom(_identity(it.hold))
        case Amendment():
            wire.owner = wire.amendment.wallet = it.wallet
            _encode_change(it, wire.amendment)
    return wire


def _encode_change(it: Amendment, wire: pb.Operation.Amendment) -> None:
    changes = it.overdraft_limit, it.status, it.max_balance, it.debit_limit, it.remove_limit
    if sum(change is not None for change in changes) != 1:
        raise ValueError("an amendment changes exactly one of a wallet's terms")
    if it.overdraft_limit is not None:
        wire.overdraft_limit = it.overdraft_limit
    elif it.max_balance is not None:
        wire.max_balance = it.max_balance
    elif it.debit_limit is not None:
        amount, window = it.debit_limit
        wire.debit_limit.CopyFrom(pb.DebitLimit(amount=amount, window_nanos=_nanos(window)))
    elif it.status in _STATUSES:
        wire.status = _STATUSES[it.status]
    elif it.remove_limit in _LIMITS:
        wire.remove_limit = _LIMITS[it.remove_limit]
    else:
        raise ValueError(f"a status is one of {[*_STATUSES]}, and a limit one of {[*_LIMITS]}")


def _decode_limits(wire: pb.Operation.Amendment | pb.Wallet) -> dict[str, Any]:
    limits: dict[str, Any] = {}
    if wire.HasField("max_balance"):
        limits["max_balance"] = wire.max_balance
    if wire.HasField("debit_limit"):
        limit = wire.debit_limit
        limits["debit_limit"] = DebitLimit(limit.amount, _ExactLength(limit.window_nanos))
    return limits


def _decode_request(wire: pb.Operation) -> Operation:
    asked = [*wire.transfer.legs, *wire.hold.legs, *wire.capture.legs]
    common: dict[str, Any] = {
        "id": _wire.decode_id(wire.id),
        "reference": wire.reference,
        "valid_until": wire.valid_until or None,
        **_wire.decode_labels(wire),
    }
    legs: dict[str, Any] = {
        "legs": {leg.wallet: leg.change for leg in asked},
        "currencies": {leg.wallet: leg.currency for leg in asked if leg.currency} or None,
    }
    match wire.WhichOneof("kind"):
        case "hold":
            expires = wire.hold.expires_at or _ExactLength(wire.hold.expires_after_nanos)
            if wire.hold.HasField("replaces"):
                common["replaces"] = _wire.decode_identity(wire.hold.replaces)
            return Hold(expires=expires, owner=wire.owner, **legs, **common)
        case "capture":
            hold, keep_rest = _wire.decode_identity(wire.capture.hold), wire.capture.keep_rest
            common["allow_tip"] = wire.capture.allow_tip
            return Capture(hold=hold, keep_rest=keep_rest, owner=wire.owner, **legs, **common)
        case "void":
            return Void(hold=_wire.decode_identity(wire.void.hold), owner=wire.owner, **common)
        case "amendment":
            change = wire.amendment
            return Amendment(
                wallet=wire.owner,
                overdraft_limit=change.overdraft_limit
                if change.HasField("overdraft_limit")
                else None,
                status=_STATUS_NAMES.get(change.status),
                remove_limit=_LIMIT_NAMES.get(change.remove_limit),
                **_decode_limits(change),
                **common,
            )
    transfer = wire.transfer
    refunds = _wire.decode_identity(transfer.refunds) if transfer.HasField("refunds") else None
    return Transfer(
        owner=wire.owner, refunds=refunds, privileged=transfer.privileged, **legs, **common
    )


def decode_details(wire: pb.RecordedOperation) -> Details | None:
    if not wire.steps:
        return None
    step = pb.RecordedOperation.Step
    signs = {step.ACTION_RESERVE: 1, step.ACTION_REPLACE: 1, step.ACTION_RELEASE: -1}
    held = {it.wallet: signs[it.action] * it.amount for it in wire.steps if it.action in signs}
    currencies = {it.wallet: it.currency for it in wire.steps}
    return Details(_decode_request(wire.request), currencies, held)


def decode_final(wire: ledger.LookupReply | feed_pb2.Event.Decided) -> Lookup:
    transfer, outcome = _wire.decode_transfer(wire.transfer), _wire.decode_outcome(wire.outcome)
    return Lookup("final", transfer, outcome, decode_details(wire.operation))


def decode_commit(wire: ledger.Commit) -> Commit:
    details = decode_details(wire.operation) if wire.HasField("operation") else None
    return Commit(wire.timestamp, _wire.decode_transfer(wire.transfer), wire.cursor, details)


def decode_wallet(wire: pb.Wallet) -> Wallet:
    status = _STATUS_NAMES.get(wire.status, cast(Status, str(wire.status)))
    limits = _decode_limits(wire)
    return Wallet(wire.currency, wire.posted, wire.held, wire.overdraft_limit, status, **limits)


def decode_open_hold(wire: pb.OpenHold) -> OpenHold:
    return OpenHold(_wire.decode_identity(wire.hold), wire.amount, wire.expires_at)
