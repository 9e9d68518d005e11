"""What is sent and received. Timestamps are nanoseconds since 1970, and amounts are minor units."""

import enum
from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import datetime
from typing import Final, Literal, TypeAlias

from meridian._errors import MeridianError


@dataclass(frozen=True, slots=True)
class Interval:
    """Bounds on true time."""

    earliest: int
    latest: int


@dataclass(frozen=True, slots=True)
class Transfer:
    """A movement of money. However often one (owner, id) is sent, it has one outcome."""

    id: int
    """Up to 128 bits. `uuid.UUID.int` fits."""
    legs: Mapping[int, int]
    """Each wallet's change, negative for a debit. They sum to zero."""
    owner: int | None = None
    """One of the legs' wallets. By default the lowest-numbered debited one."""
    currency: str | None = None
    reference: str = ""


@dataclass(frozen=True, slots=True)
class Outcome:
    """What became of a transfer. It is true only if the money moved."""

    timestamp: int
    declined_wallet: int | None
    """The wallet that lacked the funds, if the transfer was declined."""

    @property
    def confirmed(self) -> bool:
        return self.declined_wallet is None

    def __bool__(self) -> bool:
        return self.confirmed


@dataclass(frozen=True, slots=True)
class Failed:
    """One of many transfers that has no outcome. It is false, although `Unknown` may have paid."""

    error: MeridianError

    def __bool__(self) -> bool:
        return False


@dataclass(frozen=True, slots=True)
class Lookup:
    """What is known of a transfer. It is true only if the money moved."""

    state: Literal["nothing", "pending", "final"]
    transfer: Transfer | None = None
    outcome: Outcome | None = None

    def __bool__(self) -> bool:
        return bool(self.outcome)


@dataclass(frozen=True, slots=True)
class Opened:
    timestamp: int
    created: int
    """How many wallets were new. After a retry it may be too low."""


@dataclass(frozen=True, slots=True)
class Snapshot:
    timestamp: int
    balances: Mapping[int, int]


@dataclass(frozen=True, slots=True)
class Commit:
    timestamp: int
    transfer: Transfer
    cursor: str = field(default="", compare=False)
    """Give it as `after` to go on. Commits share timestamps, so a row's own would skip some."""


@dataclass(frozen=True, slots=True)
class Posting:
    timestamp: int
    owner: int
    id: int
    change: int
    balance_after: int
    cursor: str = field(default="", compare=False)
    """As in `Commit`."""


@dataclass(frozen=True, slots=True)
class WalletBalance:
    wallet: int
    currency: str
    balance: int


@dataclass(frozen=True, slots=True)
class Total:
    wallets: int
    balance: int
    opening_balance: int


@dataclass(frozen=True, slots=True)
class Audit:
    """The totals of one snapshot. It is true only if they add up."""

    timestamp: int
    totals: Mapping[str, Total]
    """By currency."""

    @property
    def adds_up(self) -> bool:
        return all(total.balance == total.opening_balance for total in self.totals.values())

    def __bool__(self) -> bool:
        return self.adds_up


@dataclass(frozen=True, slots=True)
class Stale:
    """A snapshot that a nearby replica can serve: recent, or in an outage up to this old."""

    seconds: float


class Unblocked(enum.Enum):
    UNBLOCKED = enum.auto()


UNBLOCKED: Final = Unblocked.UNBLOCKED
"""The newest snapshot that no undecided transfer holds up."""

ReadAt: TypeAlias = int | datetime | Stale | Unblocked | None
"""Which snapshot to read: a time, or by default one with every transfer confirmed so far."""

After: TypeAlias = str | int | datetime
"""Where a statement or journal starts: after a row's cursor, or after a time."""
