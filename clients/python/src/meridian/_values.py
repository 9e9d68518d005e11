"""What is sent and received. Timestamps are nanoseconds since 1970, and amounts are minor units."""

import enum
import secrets
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import Final, Literal, NamedTuple, TypeAlias

from meridian._errors import MeridianError


def new_id() -> int:
    """A UUIDv7. Save it before the transfer is sent.

    Such ids rise with time, so a node need not search old history to know that one is new.
    """
    high = time.time_ns() // 1_000_000 << 16 | 7 << 12 | secrets.randbits(12)
    return high << 64 | 2 << 62 | secrets.randbits(62)


@dataclass(frozen=True, slots=True)
class Interval:
    """Bounds on true time."""

    earliest: int
    latest: int


class Identity(NamedTuple):
    """Names a transfer or another operation. A plain pair will do."""

    owner: int
    id: int


@dataclass(frozen=True, slots=True)
class Transfer:
    """A movement of money. However often one (owner, id) is sent, it has one outcome."""

    id: int
    """Up to 128 bits. `uuid.UUID.int` fits, and `new_id` makes one."""
    legs: Mapping[int, int]
    """Each wallet's change, negative for a debit. They sum to zero."""
    owner: int | None = None
    """One of the legs' wallets. By default the lowest-numbered debited one."""
    currency: str | None = None
    reference: str = ""
    currencies: Mapping[int, str] | None = None
    """Those of single wallets. The legs in each currency sum to zero."""
    refunds: Identity | None = None
    """The transfer or capture that it reverses part of. That one's owner is then the default."""
    privileged: bool = False
    """It may pass a limit or a freeze, as a chargeback must. Its token must allow that."""
    valid_until: int | datetime | None = None
    """It never commits after this. Give the same on every try."""
    keys: Sequence[str] = ()
    """What `find` finds it by, such as "order:17". At most 16, of up to 128 bytes each."""
    metadata: Mapping[str, str] | None = None
    """At most 32 entries. With the keys they have at most 1,024 bytes."""


@dataclass(frozen=True, slots=True)
class Hold:
    """Reserves the debits of its legs. A token that may debit its owner can capture or void it."""

    id: int
    legs: Mapping[int, int]
    expires: timedelta | int | datetime
    """A length of time counts from the hold's own timestamp."""
    owner: int | None = None
    currencies: Mapping[int, str] | None = None
    reference: str = ""
    valid_until: int | datetime | None = None
    keys: Sequence[str] = ()
    metadata: Mapping[str, str] | None = None
    replaces: Identity | None = None
    """An open hold that ends as this one is placed. That one's owner is then the default."""


@dataclass(frozen=True, slots=True)
class Capture:
    """Posts held money."""

    id: int
    hold: Identity
    legs: Mapping[int, int] = field(default_factory=dict)
    """They may debit only the held wallets. Without any, it takes all that is left."""
    keep_rest: bool = False
    currencies: Mapping[int, str] | None = None
    reference: str = ""
    valid_until: int | datetime | None = None
    owner: int | None = None
    """One of the legs' wallets. By default the hold's owner."""
    keys: Sequence[str] = ()
    metadata: Mapping[str, str] | None = None
    allow_tip: bool = False
    """The debits may exceed what is left, if the funds allow."""


@dataclass(frozen=True, slots=True)
class Void:
    """Frees all that is left of a hold."""

    id: int
    hold: Identity
    reference: str = ""
    valid_until: int | datetime | None = None
    owner: int | None = None
    """One of the hold's wallets. By default its owner."""
    keys: Sequence[str] = ()
    metadata: Mapping[str, str] | None = None


Status: TypeAlias = Literal["open", "debits-frozen", "credits-frozen", "frozen", "closed"]


class DebitLimit(NamedTuple):
    """The most that a wallet's held money and its debits in a rolling window may come to."""

    amount: int
    window: timedelta


Limit: TypeAlias = Literal["max-balance", "debit-limit"]


@dataclass(frozen=True, slots=True)
class Amendment:
    """Changes one of the terms of a wallet, which is its owner."""

    id: int
    wallet: int
    overdraft_limit: int | None = None
    status: Status | None = None
    reference: str = ""
    valid_until: int | datetime | None = None
    max_balance: int | None = None
    debit_limit: DebitLimit | None = None
    remove_limit: Limit | None = None
    keys: Sequence[str] = ()
    metadata: Mapping[str, str] | None = None


Operation: TypeAlias = Transfer | Hold | Capture | Void | Amendment
"""They all share their ids."""


@dataclass(frozen=True, slots=True)
class Details:
    """Of anything but a plain transfer. The transfer beside them has the legs that it posts."""

    request: Operation
    currencies: Mapping[int, str]
    held: Mapping[int, int]
    """By how much it changes what wallets have held."""


@dataclass(frozen=True, slots=True)
class Wallet:
    """It can spend `posted - held + overdraft_limit`."""

    currency: str
    posted: int
    held: int
    overdraft_limit: int
    status: Status
    max_balance: int | None = None
    debit_limit: DebitLimit | None = None


@dataclass(frozen=True, slots=True)
class Wallets:
    timestamp: int
    wallets: Mapping[int, Wallet]


@dataclass(frozen=True, slots=True)
class OpenHold:
    """What one hold still reserves of one wallet."""

    hold: Identity
    amount: int
    expires_at: int


@dataclass(frozen=True, slots=True)
class Outcome:
    """What became of a transfer. It is true only if the money moved."""

    timestamp: int
    declined_wallet: int | None
    """If the transfer was declined: the wallet that the reason is about, or else the owner."""
    reason: str | None = field(default=None, compare=False)
    """As in the guide to payments, such as "funds" or "frozen"."""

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
    details: Details | None = None
    timestamp: int = field(default=0, compare=False)
    """If it found nothing, the transfer can never commit at or below this."""

    def __bool__(self) -> bool:
        return bool(self.outcome)


@dataclass(frozen=True, slots=True)
class Opened:
    timestamp: int
    created: int
    """How many wallets were new. After a retry it may be too low."""


@dataclass(frozen=True, slots=True)
class NamedWallet:
    """Neither its name nor its class ever changes, so it may be cached."""

    wallet: int
    name: str
    wallet_class: str


@dataclass(frozen=True, slots=True)
class Found:
    """The operations that have a key. It is true if there are any, even declined ones."""

    timestamp: int
    """No other can ever commit at or below this."""
    operations: Sequence[Lookup]
    """Oldest first."""

    def __bool__(self) -> bool:
        return bool(self.operations)


@dataclass(frozen=True, slots=True)
class Snapshot:
    timestamp: int
    balances: Mapping[int, int]


@dataclass(frozen=True, slots=True)
class SettledBalance:
    """It leaves out the undecided transfers, and gives the most that they can take and add."""

    balance: int
    debits_in_doubt: int
    credits_in_doubt: int


@dataclass(frozen=True, slots=True)
class SettledBalances:
    timestamp: int
    balances: Mapping[int, SettledBalance]


@dataclass(frozen=True, slots=True)
class Commit:
    timestamp: int
    transfer: Transfer
    cursor: str = field(default="", compare=False)
    """Give it as `after` to go on. Commits share timestamps, so a row's own would skip some."""
    details: Details | None = None


@dataclass(frozen=True, slots=True)
class LineDetails:
    """What an operation was, as one of its wallets sees it."""

    kind: str
    """One of "transfer", "refund", "hold", "capture", "void" and "terms"."""
    counterparty: int | None
    """The wallet with the largest leg on the other side."""
    held_change: int
    original: Identity | None
    """The hold that it settles, or the transfer that it refunds."""


@dataclass(frozen=True, slots=True)
class Remainder:
    """What has become of a hold, transfer or capture. No amount is negative."""

    hold_state: str | None
    """Of a hold: "open", "captured", "voided", "expired" or "replaced"."""
    captured: int | None
    """What a hold's captures have paid, if it has one currency."""
    left: Mapping[int, int]
    """How much of each wallet's leg can still be captured or refunded."""
    refunded: Mapping[int, int]
    replaced_by: int | None = None
    """The id of the hold that has replaced it, which has the same owner."""


@dataclass(frozen=True, slots=True)
class Posting:
    timestamp: int
    owner: int
    id: int
    change: int
    balance_after: int
    cursor: str = field(default="", compare=False)
    """As in `Commit`."""
    reference: str | None = None
    """`None` from a `statement` that was not asked for `references`."""
    details: LineDetails | None = None
    """They come with the reference."""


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


class Leased(enum.Enum):
    LEASED = enum.auto()


LEASED: Final = Leased.LEASED
"""As fresh as the default if the clocks that order transfers are right. It asks no follower."""

ReadAt: TypeAlias = int | datetime | Stale | Unblocked | Leased | None
"""Which snapshot to read: a time, or by default one with every transfer confirmed so far."""

After: TypeAlias = str | int | datetime
"""Where a statement, journal or feed starts: after a row's cursor, or after a time."""
