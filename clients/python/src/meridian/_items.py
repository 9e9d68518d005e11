"""Transfers and reads of balances as items of a batch, and their answers."""

import asyncio
from array import array
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain, islice, repeat
from typing import Any

from meridian import _operations, _wire
from meridian._errors import Conflict, Invalid, MeridianError
from meridian._retry import Tries
from meridian._values import Operation, Outcome, ReadAt, Snapshot, Transfer
from meridian.v1 import ledger_pb2 as ledger

_LEGS_MAX = 1_000
_REFERENCE_BYTES_MAX = 140
_KEYS_MAX, _METADATA_MAX, _LABEL_BYTES_MAX = 16, 32, 1_024
_READ_WALLETS_MAX = 10_000
_WORD = (1 << 64) - 1
_MILLIS_MAX = (1 << 32) - 1


class Results:
    """The answers or errors of some items, in their order."""

    def __init__(self, count: int) -> None:
        self.values: list[Any] = [None] * count
        self.complete = asyncio.Event()
        self._missing = count

    def set(self, index: int, value: object) -> None:
        self.values[index] = value
        self._missing -= 1
        if not self._missing:
            self.complete.set()


class Item(Tries):
    """Its values are checked and copied as it is made, so none can spoil a batch or a retry."""

    wallets: "array[int]"
    results: Results
    index: int
    label_weight = 0
    """How many wallets its keys and metadata count as, in the size of a batch."""
    has_ended = False
    open_tries = 0
    """Those that may still be answered."""
    current: int | None = None
    """The tag of the try whose failure leads to the next."""
    is_paid = False
    room_ends: float
    """After that it waits for no overloaded node."""


def _numbers(code: str, values: Iterable[int]) -> "array[int]":
    try:
        return array(code, values)
    except OverflowError:
        raise ValueError("a wallet is from 0 to 2**64 - 1, and an amount fits 64 bits") from None


def _millis_left(items: Sequence[Item], now: float) -> list[int]:
    return [int(min(max((item.deadline - now) * 1000, 1), _MILLIS_MAX)) for item in items]


def _leg_count(count: int) -> Invalid:
    return Invalid(f"a transfer has 2 to {_LEGS_MAX} legs, not {count}", "LEG_COUNT")


def _check_texts(reference: str, currency: str) -> None:
    """A node would refuse these too, but they may not even fit in a message."""
    if len(str.encode(reference)) > _REFERENCE_BYTES_MAX:
        message = f"the reference is longer than {_REFERENCE_BYTES_MAX} bytes"
        raise Invalid(message, "REFERENCE_TOO_LONG")
    if len(str.encode(currency)) > _REFERENCE_BYTES_MAX:
        raise Invalid("a currency is a short code, such as EUR", "CURRENCY_CODE")


def _label_weight(keys: Sequence[str], metadata: Mapping[str, str]) -> int:
    size = len("".join(chain(keys, metadata, metadata.values())).encode())
    if len(keys) > _KEYS_MAX or len(metadata) > _METADATA_MAX or size > _LABEL_BYTES_MAX:
        limits = f"{_KEYS_MAX} keys and {_METADATA_MAX} entries of metadata"
        raise Invalid(f"a write may have {limits}, with {_LABEL_BYTES_MAX} bytes in all", "LABELS")
    return len(keys) + len(metadata) + size // 64


class Payment(Item):
    def __init__(self, transfer: Transfer, deadline: float) -> None:
        legs = transfer.legs
        self.id = _wire.checked_id(transfer.id)
        self.wallets, self.changes = _numbers("Q", [*legs]), _numbers("q", [*legs.values()])
        self.currency, self.reference = transfer.currency or "", transfer.reference or ""
        if not 2 <= len(legs) <= _LEGS_MAX:
            raise _leg_count(len(legs))
        if self.reference or self.currency:
            _check_texts(self.reference, self.currency)
        if transfer.owner is None:
            # Without a debit it is invalid, whatever its owner.
            owner = _operations.default_owner(legs) or 0
        else:
            owner = _numbers("Q", [transfer.owner])[0]
        super().__init__(owner, deadline, writes=True)

    @staticmethod
    def batch(items: Sequence["Payment"], tags: range, now: float, seen: int) -> ledger.Batch:
        batch = ledger.Batch()
        columns = batch.transfers
        columns.tags.extend(tags)
        columns.id_high.extend([item.id >> 64 for item in items])
        columns.id_low.extend([item.id & _WORD for item in items])
        columns.owners.extend([item.wallet for item in items])
        columns.leg_counts.extend([len(item.wallets) for item in items])
        columns.wallets.extend(chain.from_iterable([item.wallets for item in items]))
        columns.changes.extend(chain.from_iterable([item.changes for item in items]))
        columns.currencies.extend([item.currency for item in items])
        columns.references.extend([item.reference for item in items])
        columns.millis_left.extend(_millis_left(items, now))
        columns.seen.extend([seen] * len(items))
        return batch


class Application(Item):
    """Any write but a plain transfer."""

    def __init__(self, operation: Operation, deadline: float) -> None:
        self.wire = wire = _operations.encode(operation)
        legs = [*wire.transfer.legs, *wire.hold.legs, *wire.capture.legs]
        if len(legs) > _LEGS_MAX:
            raise _leg_count(len(legs))
        _check_texts(wire.reference, max((leg.currency for leg in legs), key=len, default=""))
        if wire.keys or wire.metadata:
            self.label_weight = _label_weight(wire.keys, wire.metadata)
        self.wallets = _numbers("Q", [wire.owner, *(leg.wallet for leg in legs)])
        super().__init__(wire.owner, deadline, writes=True)

    @staticmethod
    def batch(items: Sequence["Application"], tags: range, now: float, seen: int) -> ledger.Batch:
        batch = ledger.Batch()
        for item, tag, left in zip(items, tags, _millis_left(items, now), strict=True):
            item.wire.seen = seen
            batch.operations.add(tag=tag, operation=item.wire, millis_left=left)
        return batch


def write_item(operation: Operation, deadline: float) -> Item:
    if isinstance(operation, Transfer) and _operations.is_plain(operation):
        return Payment(operation, deadline)
    return Application(operation, deadline)


class Read(Item):
    def __init__(self, wallets: Iterable[int], at: ReadAt, deadline: float) -> None:
        self.wallets, self.at = _numbers("Q", list(wallets)), _wire.encode_at(at)
        if len(self.wallets) > _READ_WALLETS_MAX:
            raise Invalid(f"a read has at most {_READ_WALLETS_MAX} wallets", "OVERSIZED")
        super().__init__(self.wallets[0] if self.wallets else 0, deadline)

    @staticmethod
    def batch(items: Sequence["Read"], tags: range, now: float, seen: int) -> ledger.Batch:
        batch = ledger.Batch()
        columns = batch.reads
        columns.tags.extend(tags)
        columns.wallet_counts.extend([len(item.wallets) for item in items])
        columns.wallets.extend(chain.from_iterable([item.wallets for item in items]))
        columns.at_kinds.extend([item.at.kind for item in items])
        columns.at_nanos.extend([item.at.nanos for item in items])
        columns.millis_left.extend(_millis_left(items, now))
        columns.seen.extend([seen] * len(items))
        return batch


def final_answers(
    answers: ledger.Answers, waiting: dict[int, Item]
) -> Iterator[tuple[Item, Outcome | Snapshot | MeridianError]]:
    """Takes the items that are answered out of `waiting`, which has them by tag."""
    confirmed, declined, read = answers.confirmed, answers.declined, answers.balances
    for tag, at in zip(confirmed.tags, confirmed.timestamps, strict=True):
        yield waiting.pop(tag), Outcome(at, None)
    reasons = chain(declined.reasons, repeat(0))
    for tag, at, wallet in zip(declined.tags, declined.timestamps, declined.wallets, strict=True):
        yield waiting.pop(tag), Outcome(at, wallet, _wire.decode_reason(next(reasons)))
    for tag in answers.conflicts:
        item = waiting.pop(tag)
        yield item, Conflict(f"wallet {item.wallet} has used this id for another transfer")
    balances = iter(read.balances)
    for tag, at, count in zip(read.tags, read.timestamps, read.counts, strict=True):
        by_wallet = dict(zip(waiting[tag].wallets, islice(balances, count), strict=True))
        yield waiting.pop(tag), Snapshot(at, by_wallet)


def highest_timestamp(answers: ledger.Answers) -> int:
    columns = answers.confirmed, answers.declined, answers.balances
    return max(max(column.timestamps, default=0) for column in columns)
