"""One method for each call of the API."""

import itertools
import operator
import os
import random
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Literal, Self

from meridian import _wire
from meridian._cluster import Cluster
from meridian._errors import Conflict, Refused, Unknown
from meridian._retry import SHUN, Budget, Tries, TryFailed
from meridian._values import (
    After,
    Audit,
    Commit,
    Interval,
    Lookup,
    Opened,
    Outcome,
    Posting,
    ReadAt,
    Snapshot,
    Total,
    Transfer,
    WalletBalance,
)
from meridian.v1 import ledger_pb2 as ledger
from meridian.v1 import types_pb2 as pb

_WALLETS_PER_CALL = 1 << 17


class Client:
    """A handle to a cluster, which threads may share. It connects to nodes as it needs them.

    Every request is retried, on other nodes if need be, until it is answered or `timeout` seconds
    have passed. A long answer gets that time anew with each part.

    `role` is the most that it will ask for. Its token is `token`, or else the variable
    MERIDIAN_TOKEN, or else that role's file in the cluster's secrets folder. Reads go to nodes of
    `region`, if it is given.
    """

    def __init__(
        self,
        cluster_file: str | os.PathLike[str],
        *,
        role: Literal["auditor", "payer", "operator"] = "payer",
        token: str | None = None,
        region: int | None = None,
        timeout: float = 10.0,
    ) -> None:
        self._cluster = Cluster(Path(cluster_file), role, token, region)
        self._budget = Budget()
        self._timeout = timeout

    def close(self) -> None:
        for node in self._cluster.nodes:
            node.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _tries(self, wallet: int | None = None, writes: bool = False) -> Tries:
        wallet = random.getrandbits(64) if wallet is None else wallet
        return Tries(self._cluster, self._budget, self._timeout, wallet, writes)

    def now(self) -> Interval:
        """Contains true time, with `earliest` above every transfer confirmed before the call."""
        reply = self._tries().call("Now", ledger.NowRequest())
        return Interval(reply.earliest, reply.latest)

    def open_wallets(
        self, wallets: Iterable[int], currency: str, balance: int = 0, overdraft_limit: int = 0
    ) -> Opened:
        """Idempotent, but not atomic: whatever the error, some may have been opened."""
        rest, opened = iter(wallets), Opened(0, 0)
        try:
            job_wallets = operator.length_hint(wallets)
        except OverflowError:  # A range that is longer than any list can be.
            job_wallets = 2**64 - 1
        while chunk := list(itertools.islice(rest, _WALLETS_PER_CALL)):
            request = ledger.OpenWalletsRequest(
                currency=currency,
                opening_balance=balance,
                overdraft_limit=overdraft_limit,
                wallets=chunk,
                job_wallets=job_wallets,
            )
            lookup = ledger.LookupRequest(
                owner=chunk[0], id=_wire.encode_id(random.getrandbits(128))
            )
            try:
                reply = self._tries(chunk[0], writes=True).call("OpenWallets", request, lookup)
            except Refused as refused:
                if opened.timestamp:
                    raise Unknown(f"only some of the wallets are open: {refused}") from None
                raise
            opened = Opened(max(opened.timestamp, reply.timestamp), opened.created + reply.created)
        return opened

    def transfer(self, transfer: Transfer) -> Outcome:
        """A decline is an outcome, not an error. After `Unknown`, send the same transfer again."""
        debited = (wallet for wallet, change in transfer.legs.items() if change < 0)
        owner = min(debited, default=0) if transfer.owner is None else transfer.owner
        reply = self._tries(owner, writes=True).call("Transfer", _wire.encode_transfer(transfer))
        if reply.HasField("conflict"):
            raise Conflict(f"wallet {owner} has used id {transfer.id} for another transfer")
        if not reply.HasField("outcome"):
            raise Unknown("the node's answer is of a kind that this client does not know")
        return _wire.decode_outcome(reply.outcome)

    def lookup(self, owner: int, id: int) -> Lookup:
        """What became of a transfer. "nothing" does not rule out a copy still on its way."""
        request = ledger.LookupRequest(owner=owner, id=_wire.encode_id(id))
        reply = self._tries(owner).call("Lookup", request)
        if reply.state == ledger.LookupReply.STATE_FINAL:
            transfer = _wire.decode_transfer(reply.transfer)
            return Lookup("final", transfer, _wire.decode_outcome(reply.outcome))
        return Lookup("nothing" if reply.state == ledger.LookupReply.STATE_NOTHING else "pending")

    def balances(self, wallets: Iterable[int], at: ReadAt = None) -> Snapshot:
        """Up to 10,000 wallets in one snapshot. With none, it only picks a timestamp."""
        asked = list(wallets)
        request = ledger.BalancesRequest(wallets=asked, at=_wire.encode_at(at))
        reply = self._tries(asked[0] if asked else None).call("Balances", request)
        return Snapshot(reply.timestamp, dict(zip(asked, reply.balances, strict=True)))

    def statement(self, wallet: int, after: After = 0, until: ReadAt = None) -> Iterator[Posting]:
        """The wallet's postings above `after`, in order. It ends normally only when complete."""
        period = _wire.encode_period(after, until)
        request = ledger.StatementRequest(wallet=wallet, period=period)
        for part in self._parts("Statement", request, request.period.until, lambda p: len(p.lines)):
            for line in part.lines:
                at = line.position
                request.period.after_position.CopyFrom(at)
                id = _wire.decode_id(at.id)
                yield Posting(
                    at.timestamp, at.owner, id, line.change, line.balance_after, line.cursor
                )

    def journal(self, after: After = 0, until: ReadAt = None) -> Iterator[Commit]:
        """Every commit above `after`, in order. It ends normally only when complete."""
        period = _wire.encode_period(after, until)
        request = ledger.JournalRequest(period=period)
        for part in self._parts("Journal", request, request.period.until, lambda p: len(p.commits)):
            for commit in part.commits:
                yield Commit(
                    commit.timestamp, _wire.decode_transfer(commit.transfer), commit.cursor
                )
            for last in part.commits[-1:]:
                at = pb.Position(
                    timestamp=last.timestamp, owner=last.transfer.owner, id=last.transfer.id
                )
                request.period.after_position.CopyFrom(at)

    def audit(self, at: ReadAt = None) -> Audit:
        """The totals of all wallets in one snapshot."""
        request = ledger.AuditRequest(at=_wire.encode_at(at))
        *_, last = self._parts("Audit", request, request.at, lambda _: 0)
        totals = {
            total.currency: Total(total.wallets, int(total.balance), int(total.opening_balance))
            for total in last.totals
        }
        return Audit(last.timestamp, totals)

    def every_balance(self, at: ReadAt = None) -> Iterator[WalletBalance]:
        """Every wallet in one snapshot, in no order. After an error, discard what it gave."""
        request = ledger.AuditRequest(at=_wire.encode_at(at), every_balance=True)

        def count(part: ledger.AuditPart) -> int:
            return sum(len(run.wallets) for run in part.balances)

        for part in self._parts("Audit", request, request.at, count, resumable=False):
            for run in part.balances:
                for wallet, balance in zip(run.wallets, run.balances, strict=True):
                    yield WalletBalance(wallet, run.currency, balance)

    def _parts(
        self,
        method: str,
        request: Any,
        until: pb.ReadAt,
        count: Callable[[Any], int],
        resumable: bool = True,
    ) -> Iterator[Any]:
        """Follows a long answer to its end marker, over as many tries as it takes.

        It pins `until`, a field of the request, to the first part's timestamp. The caller moves
        the request's start past each part, so that a new try goes on where the last one stopped.
        """
        tries, may_move = self._tries(), True
        with ThreadPoolExecutor(1) as reader:
            while True:
                node, rows = tries.next_node(), 0
                stream = getattr(node.ledger, method)(request, metadata=self._cluster.metadata)
                try:
                    while part := tries.wait(
                        node, reader.submit(next, stream, None), None, may_move
                    ):
                        until.CopyFrom(_wire.encode_at(part.timestamp))
                        rows += count(part)
                        if part.HasField("end") and part.end.rows != rows:
                            raise Refused(f"{node.name} sent {rows} of {part.end.rows} rows")
                        may_move = resumable or rows == 0
                        yield part
                        if part.HasField("end"):
                            return
                        tries.restart() if count(part) else tries.extend()
                    raise TryFailed(f"{node.name}: the answer has no end", shun=SHUN)
                except TryFailed as failed:
                    if not may_move:
                        raise Refused(f"cut short after {rows} rows: {failed.message}") from None
                    stream.cancel()
                    tries.failed(node, failed)
                finally:
                    stream.cancel()
