"""The feed's events. Each has its place in the feed as `timestamp`, and a `cursor` for `after`."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import TypeAlias

from meridian import _operations, _wire
from meridian._values import Details, NamedWallet, Outcome, Transfer
from meridian.v1 import ledger_pb2 as ledger


@dataclass(frozen=True, slots=True)
class Decided:
    """An operation was confirmed or declined. A decline's outcome may have an earlier timestamp."""

    timestamp: int
    cursor: str
    currency: str
    """That of its owner's wallet."""
    transfer: Transfer
    outcome: Outcome
    details: Details | None


@dataclass(frozen=True, slots=True)
class Opening:
    """Wallets of one group that were opened together."""

    timestamp: int
    cursor: str
    currency: str
    wallets: list[int]
    balance: int
    overdraft_limit: int
    names: list[NamedWallet] = field(default_factory=list)
    """Those of the wallets that have names."""


@dataclass(frozen=True, slots=True)
class Complete:
    """A watermark: nothing more comes at or below its timestamp."""

    timestamp: int
    cursor: str


Event: TypeAlias = Decided | Opening | Complete


def decode(part: ledger.FeedPart) -> Iterator[Event]:
    for event in part.events:
        place = event.timestamp, event.cursor
        match event.WhichOneof("kind"):
            case "decided":
                transfer = _wire.decode_transfer(event.decided.transfer)
                outcome = _wire.decode_outcome(event.decided.outcome)
                details = _operations.decode_details(event.decided.operation)
                yield Decided(*place, event.currency, transfer, outcome, details)
            case "opened":
                terms = event.opened.opening_balance, event.opened.overdraft_limit
                names = list(map(_wire.decode_named, event.opened.names))
                yield Opening(*place, event.currency, list(event.opened.wallets), *terms, names)
            case "complete":
                yield Complete(*place)
