"""The blocking client: `AsyncClient`, on an event loop that runs in a thread of its own."""

import asyncio
import os
import threading
import weakref
from collections.abc import AsyncGenerator, Coroutine, Iterable, Iterator, Sequence
from datetime import datetime
from typing import Any, Literal, Self, TypedDict, TypeVar, Unpack

from meridian._async import AsyncClient
from meridian._feed import Event
from meridian._process import Process, this_process
from meridian._values import (
    After,
    Audit,
    Commit,
    Failed,
    Found,
    Interval,
    Lookup,
    NamedWallet,
    Opened,
    OpenHold,
    Operation,
    Outcome,
    Posting,
    ReadAt,
    Remainder,
    SettledBalances,
    Snapshot,
    Transfer,
    WalletBalance,
    Wallets,
)
from meridian._wire import checked_texts

_T = TypeVar("_T")

_loops: dict[Process, asyncio.AbstractEventLoop] = {}
"""A forked process has its parent's loop, but not the thread that ran it."""


def _loop() -> asyncio.AbstractEventLoop:
    if (process := this_process()) not in _loops:
        loop = asyncio.new_event_loop()
        if _loops.setdefault(process, loop) is loop:
            threading.Thread(target=loop.run_forever, name="meridian", daemon=True).start()
        else:
            loop.close()
    return _loops[process]


def _run(work: Coroutine[Any, Any, _T]) -> _T:
    future = asyncio.run_coroutine_threadsafe(work, _loop())
    try:
        return future.result()
    finally:
        future.cancel()


def _rows(pages: AsyncGenerator[Iterator[_T], None]) -> Iterator[_T]:
    """If it is dropped before its end, the event loop closes `pages`."""

    async def next_page() -> Iterator[_T] | None:
        return await anext(pages, None)

    while (page := _run(next_page())) is not None:
        yield from page


def _close_soon(client: AsyncClient) -> None:
    if loop := _loops.get(this_process()):
        asyncio.run_coroutine_threadsafe(client.close(), loop)


class Options(TypedDict, total=False):
    addresses: Sequence[str]
    ca: str | os.PathLike[str] | None
    role: Literal["auditor", "payer", "registrar", "operator"]
    token: str | os.PathLike[str] | None
    region: int | None
    timeout: float


class Client:
    """A blocking handle to a cluster. It takes the arguments of `AsyncClient`.

    Threads may share it, and then share batches too. It also works in a forked process.
    """

    def __init__(
        self, cluster_file: str | os.PathLike[str] | None = None, **options: Unpack[Options]
    ) -> None:
        async def make() -> AsyncClient:
            """On the loop, where it follows the nodes even if this process only forks workers."""
            return AsyncClient(cluster_file, **options)

        self._inner = _run(make())
        weakref.finalize(self, _close_soon, self._inner).atexit = False

    def close(self) -> None:
        _run(self._inner.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def seen(self) -> int:
        """See `AsyncClient.seen`."""
        return self._inner.seen

    def observe(self, timestamp: int) -> None:
        """Takes over what another client has `seen`."""

        async def observe() -> None:
            self._inner.observe(timestamp)

        _run(observe())

    def now(self) -> Interval:
        """Contains true time, with `earliest` above every transfer confirmed before the call."""
        return _run(self._inner.now())

    def open_wallets(
        self, wallets: Iterable[int], currency: str, balance: int = 0, overdraft_limit: int = 0
    ) -> Opened:
        """Idempotent, but not atomic: whatever the error, some may have been opened."""
        # An iterator, such as a database's cursor, may block or belong to this thread.
        wallets = wallets if isinstance(wallets, range) else list(wallets)
        return _run(self._inner.open_wallets(wallets, currency, balance, overdraft_limit))

    def open_named(
        self,
        names: Iterable[str],
        currency: str,
        balance: int = 0,
        overdraft_limit: int = 0,
        *,
        wallet_class: str = "",
    ) -> dict[str, int]:
        """Each name's wallet. It opens those that have none yet, and is not atomic either."""
        names, terms = checked_texts("names", names), (currency, balance, overdraft_limit)
        return _run(self._inner.open_named(names, *terms, wallet_class=wallet_class))

    def resolve(self, names: Iterable[str]) -> dict[str, NamedWallet]:
        """By name. It leaves out those that have no wallet."""
        return _run(self._inner.resolve(checked_texts("names", names)))

    def names_of(self, wallets: Iterable[int]) -> dict[int, NamedWallet]:
        """By wallet. It leaves out those that have no name."""
        return _run(self._inner.names_of(list(wallets)))

    def find(self, key: str, at: ReadAt = None) -> Found:
        """Every operation that has this key, confirmed or declined, in one snapshot."""
        return _run(self._inner.find(key, at))

    def transfer(self, transfer: Transfer) -> Outcome:
        """A decline is an outcome, not an error. After `Unknown`, send the same transfer again."""
        return _run(self._inner.transfer(transfer))

    def apply(self, operation: Operation) -> Outcome:
        """The same for a hold, a capture, a void or an amendment."""
        return _run(self._inner.apply(operation))

    def transfer_many(self, transfers: Iterable[Operation]) -> list[Outcome | Failed]:
        """The outcome or the error of each, at its place. See `AsyncClient.transfer_many`."""
        return _run(self._inner.transfer_many(list(transfers)))

    def lookup(self, owner: int, id: int) -> Lookup:
        """What became of a transfer. "nothing" does not rule out a copy still on its way."""
        return _run(self._inner.lookup(owner, id))

    def remainder(self, owner: int, id: int) -> Remainder | None:
        """What is left of a hold, transfer or capture. `None` unless one has been confirmed."""
        return _run(self._inner.remainder(owner, id))

    def balances(self, wallets: Iterable[int], at: ReadAt = None) -> Snapshot:
        """Up to 10,000 wallets in one snapshot. With none, it only picks a timestamp."""
        return _run(self._inner.balances(list(wallets), at))

    def wallets(self, wallets: Iterable[int], at: ReadAt = None) -> Wallets:
        """The same, with what each has held and its terms."""
        return _run(self._inner.wallets(list(wallets), at))

    def settled_balances(self, wallets: Iterable[int]) -> SettledBalances:
        """A leased read of up to 16 wallets that waits for no undecided transfer."""
        return _run(self._inner.settled_balances(list(wallets)))

    def holds(self, wallet: int, at: ReadAt = None) -> Iterator[OpenHold]:
        """The wallet's open holds in one snapshot, soonest to expire first."""
        return _rows(self._inner._hold_pages(wallet, at))

    def statement(
        self, wallet: int, after: After = 0, until: ReadAt = None, *, references: bool = False
    ) -> Iterator[Posting]:
        """The wallet's postings above `after`, in order. It ends normally only when complete.

        With `references`, each has its reference and details, which costs a lookup for each line.
        """
        return _rows(self._inner._statement_pages(wallet, after, until, references))

    def journal(self, after: After = 0, until: ReadAt = None) -> Iterator[Commit]:
        """Every commit above `after`, in order. It ends normally only when complete."""
        return _rows(self._inner._journal_pages(after, until))

    def newest_postings(self, wallet: int, count: int, before: str = "") -> list[Posting]:
        """Newest first, with references. The last one's cursor, as `before`, gives the next."""
        return _run(self._inner.newest_postings(wallet, count, before))

    def feed(
        self,
        after: After = 0,
        until: int | datetime | None = None,
        partition: tuple[int, int] = (0, 1),
    ) -> Iterator[Event]:
        """Each event once and in order, as it happens. See `AsyncClient.feed`."""
        return _rows(self._inner._feed_pages(after, until, partition))

    def audit(self, at: ReadAt = None) -> Audit:
        """The totals of all wallets in one snapshot."""
        return _run(self._inner.audit(at))

    def every_balance(self, at: ReadAt = None) -> Iterator[WalletBalance]:
        """Every wallet in one snapshot, in no order. After an error, discard what it gave."""
        return _rows(self._inner._balance_pages(at))
