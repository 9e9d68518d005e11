"""Deadlines, retries and failover, by the same rules and numbers as the Rust client.

The invariant: a write fails with anything but `Unknown` only if no copy of it can still take
effect. A status code does not prove that, since a broken connection gives the same codes as a
refusal. Only the node's own word in a trailer does, or not having sent the request at all.
"""

import random
import threading
import time
from dataclasses import dataclass
from typing import Any

import grpc

from meridian._cluster import Cluster, Node
from meridian._errors import Denied, HalfApplied, Invalid, MeridianError, Refused, Unknown
from meridian.v1 import ledger_pb2
from meridian.v1 import types_pb2 as pb

PROBE_GAP = 0.1
SILENCE = 0.3
"""How long a node may leave a probe unanswered. It doubles with each failure of a request."""
PATIENCE = 1.0
"""How long a live node gets for a short call before another is asked. It doubles too."""
SHUN = 0.25
SHUN_SILENT = 2.0
FREE_MOVES = 3
BACKOFF_FIRST, BACKOFF_MAX = 0.01, 0.32
ROUTES_GAP = 1.0

_BLAMES_NODE = (
    pb.Refused.REASON_CLOCK_UNSYNCHRONISED,
    pb.Refused.REASON_CLOCK_TOO_UNCERTAIN,
    pb.Refused.REASON_CLOCK_NOT_JOINED,
    pb.Refused.REASON_NO_WITNESS,
)
_NAMES_WALLET = "REPEATED_WALLET OWNER_NOT_A_LEG OTHER_TERMS UNKNOWN_WALLET WRONG_CURRENCY OVERFLOW"


@dataclass
class TryFailed(Exception):
    message: str
    no_effect: bool = False
    permanent: MeridianError | None = None
    shun: float = 0.0
    """If the node itself is at fault, how long to pass it over."""
    retry_after: float | None = None
    """Set if the node is overloaded."""
    timed_out: bool = False


def _failure_of(error: Any) -> pb.Failure | None:
    """The node's own word, if a failed gRPC call has it."""
    trailer = dict(error.trailing_metadata() or ()).get("meridian-failure-bin")
    return None if trailer is None else pb.Failure.FromString(trailer)


def classify(node: Node, error: Any) -> TryFailed:
    """What a failed gRPC call amounts to."""
    failure = _failure_of(error)
    message = f"{node.name}: {error.details()}"
    if failure is None:
        if error.code() in (grpc.StatusCode.UNAUTHENTICATED, grpc.StatusCode.PERMISSION_DENIED):
            return TryFailed(message, no_effect=True, permanent=Denied(error.details()))
        node.answering = False
        timed_out = error.code() == grpc.StatusCode.DEADLINE_EXCEEDED
        return TryFailed(message, shun=SHUN_SILENT if timed_out else SHUN, timed_out=timed_out)
    if failure.HasField("invalid"):
        kinds = {number: name for name, number in pb.Invalid.Kind.items()}
        kind = kinds.get(failure.invalid.kind, "UNSPECIFIED").removeprefix("KIND_")
        wallet = failure.invalid.wallet if kind in _NAMES_WALLET.split() else None
        return TryFailed(message, no_effect=True, permanent=Invalid(failure.message, kind, wallet))
    if failure.HasField("half_applied"):
        return TryFailed(message, permanent=HalfApplied(failure.message))
    if not failure.HasField("refused"):
        return TryFailed(message)
    if failure.refused.reason == pb.Refused.REASON_OVERLOADED:
        return TryFailed(message, True, retry_after=failure.refused.retry_after_nanos / 1e9)
    return TryFailed(message, True, shun=SHUN if failure.refused.reason in _BLAMES_NODE else 0.0)


class Budget:
    """Limits wasted retries to a tenth of the successes, so that overload cannot feed on itself."""

    RETRIES_MAX = 4096
    TRICKLE = 0.005

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._tokens = float(self.RETRIES_MAX)
        self._at = time.monotonic()

    def succeeded(self, on_paid_retry: bool) -> None:
        with self._lock:
            self._tokens = min(self._tokens + 0.1 + on_paid_retry, self.RETRIES_MAX)

    def spend(self) -> bool:
        with self._lock:
            before, self._at = self._at, time.monotonic()
            self._tokens = min(self._tokens + (self._at - before) / self.TRICKLE, self.RETRIES_MAX)
            affordable = self._tokens >= 1
            self._tokens -= affordable
            return affordable


class Tries:
    """The tries of one request."""

    def __init__(
        self, cluster: Cluster, budget: Budget, timeout: float, wallet: int, writes: bool
    ) -> None:
        self._cluster, self._budget, self._timeout, self._writes = cluster, budget, timeout, writes
        self._group = cluster.group_of(wallet)
        self._open: list[tuple[Node, Any]] = []
        """The calls of a write that were sent. One that is slow may yet be ruled out."""
        self.restart()

    def restart(self) -> None:
        """A long answer has moved on, so what remains of it is a new request."""
        self._deadline = time.monotonic() + self._timeout
        self._failures, self._paid = 0, False
        self._tried: list[Node] = []
        self._last: TryFailed | None = None

    def extend(self) -> None:
        """A long answer goes on without rows. That earns time only on the first few tries."""
        if self._failures <= FREE_MOVES:
            self._deadline = time.monotonic() + self._timeout

    def call(self, method: str, request: Any, lookup: Any = None) -> Any:
        """Makes a unary call until it is answered. It is not waited for long, but for one that
        may rightly take seconds. That is sent only to a node which has just answered `lookup`, and
        so is not cut off.
        """
        try:
            return self._call(method, request, lookup)
        finally:
            for _, rpc in self._open:
                rpc.cancel()

    def _call(self, method: str, request: Any, lookup: Any) -> Any:
        while True:
            node = self.next_node()
            limit: float | None = PATIENCE * 2 ** min(self._failures, 4)
            try:
                if lookup is not None:
                    self._ask(node, "Lookup", lookup, limit)
                    limit = None
                reply = self._ask(node, method, request, limit, self._writes)
            except TryFailed as failed:
                self.failed(node, failed)
            else:
                self._budget.succeeded(self._paid)
                return reply

    def _ask(
        self, node: Node, method: str, request: Any, limit: float | None, writes: bool = False
    ) -> Any:
        rpc = getattr(node.ledger, method).future(request, metadata=self._cluster.metadata)
        if writes:
            self._open.append((node, rpc))
        try:
            return self.wait(node, rpc, limit)
        finally:
            if not writes:
                rpc.cancel()

    def _rejection(self) -> MeridianError | None:
        """A node's word that some try is invalid, perhaps one that was no longer waited for."""
        for node, rpc in self._open:
            error = rpc.exception() if rpc.done() else None
            failure = None if error is None else _failure_of(error)
            if failure is not None and failure.HasField("invalid"):
                return classify(node, error).permanent
        return None

    def _is_in_doubt(self) -> bool:
        """Whether any try lacks its node's word that it had no effect."""
        until = min(self._deadline, time.monotonic() + PROBE_GAP)
        for node, rpc in self._open:
            try:
                # A leader answers older copies along with the newest, in any order.
                error = rpc.exception(max(until - time.monotonic(), 0))
            except (grpc.FutureTimeoutError, grpc.FutureCancelledError):
                return True
            if error is None or not classify(node, error).no_effect:
                return True
        return False

    def next_node(self) -> Node:
        """A node that is known to answer, so that a dead one leaves no doubt."""
        while True:
            node = self._cluster.pick(self._group, not self._writes, self._tried, self._failures)
            try:
                if not node.answering or time.monotonic() - node.routes_asked_at > ROUTES_GAP:
                    self._probe(node)
                return node
            except TryFailed as failed:
                self.failed(node, failed)

    def _probe(self, node: Node) -> None:
        node.routes_asked_at = time.monotonic()
        timeout = min(SILENCE * 2 ** min(self._failures, 4), self._deadline - time.monotonic())
        try:
            request = ledger_pb2.RoutesRequest()
            hints = node.ledger.Routes(request, timeout=timeout, metadata=self._cluster.metadata)
        except grpc.RpcError as error:
            raise classify(node, error) from None
        self._cluster.learn(hints)
        node.answering = True

    def wait(self, node: Node, future: Any, limit: float | None, may_move: bool = True) -> Any:
        """The future's result, while the node shows signs of life and time remains."""
        done = threading.Event()
        future.add_done_callback(lambda _: done.set())
        until = self._deadline if limit is None else min(self._deadline, time.monotonic() + limit)
        while not done.wait(min(PROBE_GAP, until - time.monotonic())):
            if self._rejection() is not None:
                # Where rejections are slow, there would otherwise always be a newer copy in doubt.
                until = self._deadline
            if time.monotonic() >= until:
                raise TryFailed(f"{node.name}: no answer came in time", timed_out=True)
            try:
                if may_move:
                    self._probe(node)
            except TryFailed:
                if not done.is_set():
                    raise
        try:
            return future.result()
        except grpc.RpcError as error:
            raise classify(node, error) from None

    def failed(self, node: Node, failed: TryFailed) -> None:
        """Waits until the next try is due, or raises the request's error."""
        self._failures += 1
        if failed.shun:
            node.shunned_until = time.monotonic() + failed.shun
        # Another node would only pass the work on to the overloaded one.
        self._tried = [*self._tried, node] if failed.retry_after is None else []
        # A try that the deadline cut short says less than the failure before it.
        if not (failed.timed_out and self._last and time.monotonic() >= self._deadline):
            self._last = failed
        self._paid = not (failed.shun and self._failures <= FREE_MOVES)
        # A rejection of any try ends the sending, or each node that is cut off would be waited out.
        permanent = failed.permanent or self._rejection()
        if permanent is None and self._pause(failed):
            return
        assert self._last is not None
        if not isinstance(permanent, HalfApplied) and self._is_in_doubt():
            # Even "invalid" does not settle an earlier try, which a paused node may still hold.
            raise Unknown(self._last.message) from None
        raise permanent or Refused(self._last.message) from None

    def _pause(self, failed: TryFailed) -> bool:
        doubled = min(BACKOFF_FIRST * 2 ** min(self._failures - 1, 16), BACKOFF_MAX)
        least = max(doubled, failed.retry_after or 0.0) if self._paid else 0.0
        while time.monotonic() + (wait := least * random.uniform(1, 2)) < self._deadline:
            time.sleep(wait)
            if not self._paid or self._budget.spend():
                return True
        return False
