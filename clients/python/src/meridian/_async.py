"""One method for each call of the API. `Client` runs these same ones on a thread."""

import asyncio
import contextlib
import itertools
import operator
import os
import random
import time
from collections import deque
from collections.abc import AsyncGenerator, Iterable, Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

from meridian import _calls, _feed, _files, _operations, _wire
from meridian._batches import Batcher
from meridian._cluster import Cluster
from meridian._errors import Denied, Invalid, MeridianError, Refused, Unknown
from meridian._items import Item, Read, Results, write_item
from meridian._links import Links
from meridian._process import this_process
from meridian._retry import Tries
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
    SettledBalance,
    SettledBalances,
    Snapshot,
    Total,
    Transfer,
    WalletBalance,
    Wallets,
)
from meridian.v1 import feed_pb2
from meridian.v1 import ledger_pb2 as ledger
from meridian.v1 import operations_pb2 as operations
from meridian.v1 import types_pb2 as pb

_WALLETS_PER_CALL = 1 << 17
_NAMES_PER_CALL = 1_000
_NAME_BYTES_MAX = 128
_TRANSFERS_PER_STEP = 1_024
_STEPS_UNDER_WAY = 4

_Row = TypeVar("_Row")


@dataclass
class _Session:
    """What belongs to one event loop of one process."""

    loop: asyncio.AbstractEventLoop
    links: Links
    batcher: Batcher


_inherited: list[_Session] = []
"""A forked process shares these sockets with its parent, so it must never close or use them."""


class AsyncClient:
    """A handle to a cluster, for asyncio. One event loop may use it at a time.

    Give either the `cluster_file`, or the `addresses` (HOST:PORT) of a few nodes with the path of
    the cluster's `ca`. Only a cluster without keys needs no `ca`. The client connects to nodes as
    it needs them, and learns of those that are added or retired.

    Its token is `token`, as text or as the `Path` of a file. Otherwise it is the variable
    MERIDIAN_TOKEN, or else the file for `role` in the secrets folder that the cluster file names.
    A token's file and the CA may be replaced meanwhile. Reads go to nodes of `region`, if given.

    Every request is retried, on other nodes if need be, until it is answered or `timeout` seconds
    have passed. A long answer gets that time anew as it progresses. Transfers and reads that are
    awaited at the same time share batches. Cancelling a transfer does not undo it.
    """

    def __init__(
        self,
        cluster_file: str | os.PathLike[str] | None = None,
        *,
        addresses: Sequence[str] = (),
        ca: str | os.PathLike[str] | None = None,
        role: Literal["auditor", "payer", "registrar", "operator"] = "payer",
        token: str | os.PathLike[str] | None = None,
        region: int | None = None,
        timeout: float = 10.0,
    ) -> None:
        if (cluster_file is None) == (not addresses):
            raise ValueError("give either a cluster file or some addresses")
        if isinstance(addresses, str):
            raise ValueError("give the addresses as a list")
        for address in addresses:
            host, _, port = address.rpartition(":")
            if not (host and "/" not in host and port.isdecimal() and 0 < int(port) < 65536):
                raise ValueError(f"{address!r} is not an address: write HOST:PORT")
        if addresses and token and ca is None:
            raise ValueError("a token is only sent over TLS, so give the cluster's `ca` too")
        if not timeout > 0:
            raise ValueError("the timeout is a positive number of seconds")
        self._cluster, self._timeout = Cluster(addresses, region), timeout
        secrets = None
        self._file = None if cluster_file is None else Path(cluster_file).absolute()
        if self._file:
            members, secrets = _files.read_cluster_file(self._file)
            self._cluster.follow(members)
            if all(region not in (None, node.region) for node in self._cluster.active):
                where = "" if region is None else f" in region {region}"
                raise ValueError(f"the cluster has no nodes{where}")
        authority = Path(ca).absolute() if ca else secrets and secrets / "ca.pem"
        self._credentials = (
            _files.credentials(authority, token, secrets, role) if authority else None
        )
        self._current: _Session | None = None
        # A session follows changes of the nodes, and needs a running loop.
        with contextlib.suppress(RuntimeError):
            self._session()

    def _session(self) -> _Session:
        session, loop, process = self._current, asyncio.get_running_loop(), this_process()
        if session is None or session.loop is not loop or session.links.maker != process:
            if session is not None and session.links.maker != process:
                _inherited.append(session)
            self._cluster.follow_ancestor()
            if self._file:
                # The nodes may have changed while no session followed them.
                with contextlib.suppress(OSError, ValueError):
                    self._cluster.follow(_files.read_cluster_file(self._file)[0])
            links = Links(self._cluster, self._credentials)
            session = self._current = _Session(loop, links, Batcher(links))
        return session

    async def close(self) -> None:
        """Requests that are under way may finish."""
        if self._current is not None:
            session = self._session()
            session.batcher.close()
            session.links.close()
            self._current = None
            await asyncio.sleep(0)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _deadline(self) -> float:
        return time.monotonic() + self._timeout

    @property
    def seen(self) -> int:
        """The highest timestamp in any answer so far. Every later request is ordered above it."""
        return self._cluster.seen

    def observe(self, timestamp: int) -> None:
        """Takes over what another client has `seen`."""
        if timestamp and not 10**17 <= timestamp < 2**63:
            raise ValueError(f"{timestamp} is not a timestamp in nanoseconds")
        self._note(operator.index(timestamp))

    def _note(self, timestamp: int) -> None:
        self._cluster.seen = max(self._cluster.seen, timestamp)

    async def _exchange(self, item: Item) -> Any:
        results = Results(1)
        self._session().batcher.submit(item, results, 0)
        await results.complete.wait()
        if isinstance(results.values[0], MeridianError):
            raise results.values[0]
        return results.values[0]

    async def now(self) -> Interval:
        """Contains true time, with `earliest` above every transfer confirmed before the call."""
        tries, request = Tries(random.getrandbits(64), self._deadline()), ledger.NowRequest()
        reply = await _calls.read(self._session().links, tries, "Now", request, pb.Interval)
        self._note(reply.earliest)
        return Interval(reply.earliest, reply.latest)

    async def open_wallets(
        self, wallets: Iterable[int], currency: str, balance: int = 0, overdraft_limit: int = 0
    ) -> Opened:
        """Idempotent, but not atomic: whatever the error, some may have been opened."""
        try:
            job_wallets = operator.length_hint(wallets)
        except OverflowError:  # A range that is longer than any list can be.
            job_wallets = 2**64 - 1
        opened = Opened(0, 0)
        for first, request in _openings(wallets):
            request.currency, request.job_wallets = currency, job_wallets
            request.opening_balance, request.overdraft_limit = balance, overdraft_limit
            reply = await self._open(first, request, is_first=not opened.timestamp)
            opened = Opened(max(opened.timestamp, reply.timestamp), opened.created + reply.created)
        return opened

    async def open_named(
        self,
        names: Iterable[str],
        currency: str,
        balance: int = 0,
        overdraft_limit: int = 0,
        *,
        wallet_class: str = "",
    ) -> dict[str, int]:
        """Each name's wallet. It opens those that have none yet, and is not atomic either."""
        names, wallets = _checked_names(names), list[int]()
        for start in range(0, len(names), _NAMES_PER_CALL):
            request = ledger.OpenWalletsRequest(
                names=names[start : start + _NAMES_PER_CALL],
                currency=currency,
                opening_balance=balance,
                overdraft_limit=overdraft_limit,
                job_wallets=len(names),
            )
            setattr(request, "class", wallet_class)
            wallets += (await self._open(random.getrandbits(64), request, not wallets)).wallets
        return dict(zip(names, wallets, strict=True))

    async def _open(
        self, near: int, request: ledger.OpenWalletsRequest, is_first: bool
    ) -> ledger.OpenWalletsReply:
        tries = Tries(near, self._deadline(), writes=True)
        try:
            reply = await _calls.open_wallets(self._session().links, tries, request)
        except (Denied, Refused) as error:
            if is_first:
                raise
            raise Unknown(f"only some of the wallets are open: {error}") from None
        self._note(reply.timestamp)
        return reply

    async def resolve(self, names: Iterable[str]) -> dict[str, NamedWallet]:
        """By name. It leaves out those that have no wallet."""
        return {it.name: it for it in await self._resolve("names", _checked_names(names))}

    async def names_of(self, wallets: Iterable[int]) -> dict[int, NamedWallet]:
        """By wallet. It leaves out those that have no name."""
        return {it.wallet: it for it in await self._resolve("wallets", list(wallets))}

    async def _resolve(self, field: str, asked: Sequence[Any]) -> list[NamedWallet]:
        named: list[NamedWallet] = []
        for start in range(0, len(asked), _NAMES_PER_CALL):
            request = ledger.ResolveRequest()
            getattr(request, field).extend(asked[start : start + _NAMES_PER_CALL])
            links, tries = self._session().links, Tries(random.getrandbits(64), self._deadline())
            reply = await _calls.read(links, tries, "Resolve", request, ledger.NamesReply)
            named += map(_wire.decode_named, reply.wallets)
        return named

    async def find(self, key: str, at: ReadAt = None) -> Found:
        """Every operation that has this key, confirmed or declined, in one snapshot."""
        if len(str.encode(key)) > _NAME_BYTES_MAX:
            raise Invalid(f"a key has at most {_NAME_BYTES_MAX} bytes", "LABELS")
        request, found = ledger.FindRequest(key=key, at=_wire.encode_at(at)), list[Lookup]()
        while True:
            links, tries = self._session().links, Tries(random.getrandbits(64), self._deadline())
            page = await _calls.read(links, tries, "Find", request, ledger.FindReply)
            self._note(page.timestamp)
            found += map(_operations.decode_final, page.found)
            if not page.HasField("next"):
                return Found(page.timestamp, found)
            request.at.CopyFrom(_wire.encode_at(page.timestamp))
            request.after.CopyFrom(page.next)

    async def transfer(self, transfer: Transfer) -> Outcome:
        """A decline is an outcome, not an error. After `Unknown`, send the same transfer again."""
        return await self.apply(transfer)

    async def apply(self, operation: Operation) -> Outcome:
        """The same for a hold, a capture, a void or an amendment."""
        outcome: Outcome = await self._exchange(write_item(operation, self._deadline()))
        return outcome

    async def transfer_many(self, transfers: Iterable[Operation]) -> list[Outcome | Failed]:
        """The outcome or the error of each, at its place. Only a confirmed outcome is true.

        They are separate transfers, and take effect in any order: one that spends what another
        brings may be declined. Each has the whole timeout from when its turn comes.
        """
        batcher, rest = self._session().batcher, iter(transfers)
        under_way: deque[Results] = deque()
        ended: list[Outcome | Failed] = []
        while (step := list(itertools.islice(rest, _TRANSFERS_PER_STEP))) or under_way:
            results, deadline = Results(len(step)), self._deadline()
            for index, transfer in enumerate(step):
                try:
                    batcher.submit(write_item(transfer, deadline), results, index)
                except Invalid as invalid:
                    results.set(index, invalid)
                except (AttributeError, OverflowError, TypeError, ValueError) as error:
                    results.set(index, Invalid(str(error), "MALFORMED"))
            if step:
                under_way.append(results)
                await asyncio.sleep(0)
            if not step or len(under_way) == _STEPS_UNDER_WAY:
                await under_way[0].complete.wait()
                values = under_way.popleft().values
                ended += [Failed(it) if isinstance(it, MeridianError) else it for it in values]
        return ended

    async def lookup(self, owner: int, id: int) -> Lookup:
        """What became of a transfer. "nothing" does not rule out a copy still on its way."""
        request = ledger.LookupRequest(owner=owner, id=_wire.encode_id(id))
        links, tries = self._session().links, Tries(owner, self._deadline())
        reply = await _calls.read(links, tries, "Lookup", request, ledger.LookupReply)
        if reply.state == ledger.LookupReply.STATE_FINAL:
            self._note(reply.outcome.timestamp)
            return _operations.decode_final(reply)
        if reply.state == ledger.LookupReply.STATE_NOTHING:
            self._note(reply.timestamp)
            return Lookup("nothing", timestamp=reply.timestamp)
        return Lookup("pending")

    async def remainder(self, owner: int, id: int) -> Remainder | None:
        """What is left of a hold, transfer or capture. `None` unless one has been confirmed."""
        request = ledger.LookupRequest(owner=owner, id=_wire.encode_id(id), with_remainder=True)
        links, tries = self._session().links, Tries(owner, self._deadline())
        reply = await _calls.read(links, tries, "Lookup", request, ledger.LookupReply)
        self._note(reply.outcome.timestamp)
        return _wire.decode_remainder(reply.remainder) if reply.HasField("remainder") else None

    async def balances(self, wallets: Iterable[int], at: ReadAt = None) -> Snapshot:
        """Up to 10,000 wallets in one snapshot. With none, it only picks a timestamp."""
        snapshot: Snapshot = await self._exchange(Read(wallets, at, self._deadline()))
        return snapshot

    async def wallets(self, wallets: Iterable[int], at: ReadAt = None) -> Wallets:
        """The same, with what each has held and its terms."""
        read = Read(wallets, at, self._deadline())
        request = operations.WalletsRequest(wallets=read.wallets, at=read.at)
        links = self._session().links
        reply = await _calls.read(links, read, "Wallets", request, operations.WalletsReply)
        self._note(reply.timestamp)
        states = map(_operations.decode_wallet, reply.wallets)
        return Wallets(reply.timestamp, dict(zip(read.wallets, states, strict=True)))

    async def settled_balances(self, wallets: Iterable[int]) -> SettledBalances:
        """A leased read of up to 16 wallets that waits for no undecided transfer."""
        read = Read(wallets, None, self._deadline())
        request = ledger.SettledBalancesRequest(wallets=read.wallets)
        links, answer = self._session().links, ledger.SettledBalancesReply
        reply = await _calls.read(links, read, "SettledBalances", request, answer)
        self._note(reply.timestamp)
        balances = {
            wallet: SettledBalance(it.balance, it.debits_in_doubt, it.credits_in_doubt)
            for wallet, it in zip(read.wallets, reply.balances, strict=True)
        }
        return SettledBalances(reply.timestamp, balances)

    def holds(self, wallet: int, at: ReadAt = None) -> AsyncGenerator[OpenHold, None]:
        """The wallet's open holds in one snapshot, soonest to expire first."""
        return _rows(self._hold_pages(wallet, at))

    async def _hold_pages(
        self, wallet: int, at: ReadAt
    ) -> AsyncGenerator[Iterator[OpenHold], None]:
        request = operations.HoldsRequest(wallet=wallet, at=_wire.encode_at(at))
        while True:
            links, tries = self._session().links, Tries(wallet, self._deadline())
            page = await _calls.read(links, tries, "Holds", request, operations.HoldsReply)
            self._note(page.timestamp)
            yield map(_operations.decode_open_hold, page.holds)
            if not page.HasField("next"):
                return
            request.at.CopyFrom(_wire.encode_at(page.timestamp))
            request.after.CopyFrom(page.next)

    def statement(
        self, wallet: int, after: After = 0, until: ReadAt = None, *, references: bool = False
    ) -> AsyncGenerator[Posting, None]:
        """The wallet's postings above `after`, in order. It ends normally only when complete.

        With `references`, each has its reference and details, which costs a lookup for each line.
        """
        return _rows(self._statement_pages(wallet, after, until, references))

    def journal(self, after: After = 0, until: ReadAt = None) -> AsyncGenerator[Commit, None]:
        """Every commit above `after`, in order. It ends normally only when complete."""
        return _rows(self._journal_pages(after, until))

    async def newest_postings(self, wallet: int, count: int, before: str = "") -> list[Posting]:
        """Newest first, with references. The last one's cursor, as `before`, gives the next."""
        if count <= 0:
            raise ValueError(f"the count of postings is {count}, and must be positive")
        request = ledger.StatementRequest(
            wallet=wallet,
            newest_first=True,
            limit=count,
            before_cursor=before,
            with_references=True,
        )
        found: list[Posting] = []
        async with self._parts(
            "Statement", request, ledger.StatementPart, lambda part: len(part.lines)
        ) as parts:
            async for part in parts:
                found += map(_wire.decode_posting, part.lines)
                request.before_cursor = found[-1].cursor if found else before
        return found[:count]

    def feed(
        self,
        after: After = 0,
        until: int | datetime | None = None,
        partition: tuple[int, int] = (0, 1),
    ) -> AsyncGenerator[_feed.Event, None]:
        """Each event once and in order, as it happens, up to the watermark of `until` or for ever.

        `partition` is (i, n), with i from 0 to n - 1. The n partitions split the shards.
        """
        return _rows(self._feed_pages(after, until, partition))

    def every_balance(self, at: ReadAt = None) -> AsyncGenerator[WalletBalance, None]:
        """Every wallet in one snapshot, in no order. After an error, discard what it gave."""
        return _rows(self._balance_pages(at))

    async def audit(self, at: ReadAt = None) -> Audit:
        """The totals of all wallets in one snapshot."""
        request = ledger.AuditRequest(at=_wire.encode_at(at))
        async with self._parts("Audit", request, ledger.AuditPart, _audit_rows) as parts:
            every = [part async for part in parts]
        totals = {
            total.currency: Total(total.wallets, int(total.balance), int(total.opening_balance))
            for part in every
            for total in part.totals
        }
        return Audit(every[-1].timestamp, totals)

    def _parts(self, *call: Any) -> contextlib.aclosing[AsyncGenerator[Any, None]]:
        return contextlib.aclosing(_calls.parts(self._session().links, self._timeout, *call))

    async def _statement_pages(
        self, wallet: int, after: After, until: ReadAt, references: bool
    ) -> AsyncGenerator[Iterator[Posting], None]:
        period = _wire.encode_period(after, until)
        request = ledger.StatementRequest(wallet=wallet, period=period, with_references=references)
        async with self._parts(
            "Statement", request, ledger.StatementPart, lambda part: len(part.lines)
        ) as parts:
            async for part in parts:
                if part.lines:
                    request.period.after_cursor = part.lines[-1].cursor
                    yield (_wire.decode_posting(line, references) for line in part.lines)

    async def _journal_pages(
        self, after: After, until: ReadAt
    ) -> AsyncGenerator[Iterator[Commit], None]:
        request = ledger.JournalRequest(period=_wire.encode_period(after, until))
        async with self._parts(
            "Journal", request, ledger.JournalPart, lambda part: len(part.commits)
        ) as parts:
            async for part in parts:
                if part.commits:
                    request.period.after_cursor = part.commits[-1].cursor
                    yield map(_operations.decode_commit, part.commits)

    async def _feed_pages(
        self, after: After, until: int | datetime | None, partition: tuple[int, int]
    ) -> AsyncGenerator[Iterator[_feed.Event], None]:
        end = None if until is None else _wire.encode_time(until)
        request = feed_pb2.FeedRequest(partition=partition[0], partitions=partition[1], until=end)
        if isinstance(after, str):
            request.after_cursor = after
        else:
            request.after_timestamp = _wire.encode_time(after)
        async with self._parts(
            "Feed", request, ledger.FeedPart, lambda part: len(part.events)
        ) as parts:
            async for part in parts:
                if part.events:
                    request.after_cursor = part.events[-1].cursor
                    yield _feed.decode(part)

    async def _balance_pages(self, at: ReadAt) -> AsyncGenerator[Iterator[WalletBalance], None]:
        request = ledger.AuditRequest(at=_wire.encode_at(at), every_balance=True)
        async with self._parts("Audit", request, ledger.AuditPart, _audit_rows) as parts:
            async for part in parts:
                for run in part.balances:
                    currencies = itertools.repeat(run.currency)
                    yield map(WalletBalance, run.wallets, currencies, run.balances)


def _checked_names(names: Iterable[str]) -> list[str]:
    names = _wire.checked_texts("names", names)
    if any(len(str.encode(name)) > _NAME_BYTES_MAX for name in names):
        raise Invalid(f"a name has at most {_NAME_BYTES_MAX} bytes", "NAME")
    return names


def _audit_rows(part: ledger.AuditPart) -> int:
    early_totals = 0 if part.HasField("end") else len(part.totals)
    return early_totals + sum(len(run.wallets) for run in part.balances)


def _openings(wallets: Iterable[int]) -> Iterator[tuple[int, ledger.OpenWalletsRequest]]:
    """The calls of one job, each with its first wallet."""
    if isinstance(wallets, range) and wallets.step == 1:
        for first in wallets[::_WALLETS_PER_CALL]:
            last = min(first + _WALLETS_PER_CALL, wallets.stop) - 1
            yield first, ledger.OpenWalletsRequest(ranges=[{"first": first, "last": last}])
    else:
        rest = iter(wallets)
        while chunk := list(itertools.islice(rest, _WALLETS_PER_CALL)):
            yield chunk[0], ledger.OpenWalletsRequest(wallets=chunk)


async def _rows(pages: AsyncGenerator[Iterator[_Row], None]) -> AsyncGenerator[_Row, None]:
    async with contextlib.aclosing(pages):
        async for page in pages:
            for row in page:
                yield row
