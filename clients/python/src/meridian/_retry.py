"""When and where a request is tried again, and how it ends. It does no I/O.

The invariant: a write fails with anything but `Unknown` only if no copy of it can still take
effect. A status code does not prove that, since a broken connection gives the same codes as a
refusal. Only the node's own word does, or not having sent the request at all.
"""

import random
import time
from dataclasses import dataclass

from meridian._cluster import Cluster, Node
from meridian._errors import Denied, HalfApplied, Invalid, MeridianError, Refused, Unknown
from meridian._transport import CallFailed
from meridian.v1 import types_pb2 as pb

SILENCE = 0.3
"""How long a node may leave a probe or a new connection unanswered."""
PATIENCE = 1.0
"""How long a live node gets for a short call before another is asked."""
SHUN = 0.25
SHUN_SILENT = 2.0
FREE_MOVES = 3
BACKOFF_FIRST, BACKOFF_MAX = 0.01, 0.32

PERMISSION_DENIED, UNAUTHENTICATED = 7, 16
_BLAMES_NODE = (
    pb.Refused.REASON_CLOCK_UNSYNCHRONISED,
    pb.Refused.REASON_CLOCK_TOO_UNCERTAIN,
    pb.Refused.REASON_CLOCK_NOT_JOINED,
    pb.Refused.REASON_NO_WITNESS,
)
_KINDS = {number: name.removeprefix("KIND_") for name, number in pb.Invalid.Kind.items()}
_NAMES_WALLET = (
    "REPEATED_WALLET OWNER_NOT_A_LEG OTHER_TERMS UNKNOWN_WALLET WRONG_CURRENCY OVERFLOW "
    "WRONG_OWNER LEG_NOT_ALLOWED"
)


@dataclass
class TryFailed(Exception):
    message: str
    no_effect: bool = False
    permanent: MeridianError | None = None
    shun: float = 0.0
    """If the node itself is at fault, how long to pass it over."""
    retry_after: float = 0.0
    """Set if the node has no room."""
    is_over_limit: bool = False
    """What has no room is the caller's share of that node alone."""
    cause: str = ""
    """Why else the node has no room."""
    timed_out: bool = False

    @classmethod
    def late(cls, node: Node) -> "TryFailed":
        return cls(f"{node.name}: no answer came in time", timed_out=True)

    @classmethod
    def of_failure(cls, node: Node, failure: pb.Failure) -> "TryFailed":
        """What the node's own word amounts to."""
        message = f"{node.name}: {failure.message}"
        if failure.HasField("invalid"):
            kind = _KINDS.get(failure.invalid.kind, "UNSPECIFIED")
            if kind in ("DEBIT_DENIED", "READ_DENIED", "NOT_PERMITTED"):
                return cls(message, no_effect=True, permanent=Denied(failure.message))
            wallet = failure.invalid.wallet if kind in _NAMES_WALLET.split() else None
            error = Invalid(failure.message, kind, wallet, failure.invalid.timestamp or None)
            return cls(message, no_effect=True, permanent=error)
        if failure.HasField("half_applied"):
            return cls(message, permanent=HalfApplied(failure.message))
        if not failure.HasField("refused"):
            return cls(message)
        shun = SHUN if failure.refused.reason in _BLAMES_NODE else 0.0
        wait, limit = failure.refused.retry_after_nanos / 1e9, failure.refused.limit
        return cls(message, True, None, shun, wait, bool(limit), failure.refused.cause)

    @classmethod
    def of_call(cls, node: Node, error: CallFailed) -> "TryFailed":
        message = f"{node.name}: {error.message}"
        if error.code in (PERMISSION_DENIED, UNAUTHENTICATED):
            return cls(message, no_effect=True, permanent=Denied(error.message))
        if error.trailer is not None:
            return cls.of_failure(node, pb.Failure.FromString(error.trailer))
        shun = SHUN_SILENT if error.is_silent else SHUN
        return cls(message, not error.was_sent, shun=shun, timed_out=error.is_silent)


class Budget:
    """Limits wasted retries to a tenth of the successes, so that overload cannot feed on itself."""

    RETRIES_MAX = 4096
    TRICKLE = 0.005

    def __init__(self) -> None:
        self._tokens = float(self.RETRIES_MAX)
        self._at = time.monotonic()

    def earn(self, successes: int, paid_retries: int) -> None:
        self._tokens = min(self._tokens + 0.1 * successes + paid_retries, self.RETRIES_MAX)

    def spend(self) -> bool:
        before, self._at = self._at, time.monotonic()
        self._tokens = min(self._tokens + (self._at - before) / self.TRICKLE, self.RETRIES_MAX)
        affordable = self._tokens >= 1
        self._tokens -= affordable
        return affordable


class Room:
    """Spares an overloaded node, whose time even a refusal takes.

    One that has too many calls is sent fewer and larger batches. One that has too many requests is
    sent little more than it answers.
    """

    CAUSES = ("busy", "lasting")
    CALM = 0.5
    """The least time for which a node counts as overloaded after it last said so. It is stretched
    up to three times at random, or all clients would come back together."""
    BUSY_LINGER = 0.2
    TRIES_PER_ANSWER = 1.25
    """Above one, so that the client finds out when the node has more room."""
    CREDIT_MAX = 4096
    DEADLINE_SHARE = 5
    """A request waits for room for one such part of its deadline."""

    def __init__(self) -> None:
        self.refusal = TryFailed("")
        self._busy_until = self._full_until = self._credit = 0.0

    def is_busy(self) -> bool:
        return time.monotonic() < self._busy_until

    def take(self, wanted: int) -> int:
        """How many of so many tries may be sent. The others count as refused again."""
        if time.monotonic() >= self._full_until:
            return wanted
        taken = min(wanted, int(self._credit))
        self._credit -= taken
        return taken

    def answered(self, count: int) -> None:
        self._credit = min(self._credit + self.TRIES_PER_ANSWER * count, self.CREDIT_MAX)

    def failed(self, node: Node, failed: TryFailed) -> None:
        if failed.cause not in self.CAUSES:
            return
        now = time.monotonic()
        node.overloaded_until = now + self.CALM * random.uniform(1, 3)
        if failed.cause == "busy":
            self._busy_until = node.overloaded_until
        else:
            self._credit *= now < self._full_until
            self.refusal, self._full_until = failed, node.overloaded_until


class Tries:
    """The tries of one request. The defaults cost nothing until one has failed."""

    writes = False
    failures = 0
    in_doubt = False
    """Some try was sent, and its node never ruled it out."""
    last: TryFailed | None = None
    _tried: tuple[Node, ...] = ()
    _working: frozenset[int] = frozenset()
    """The tries that have shown work, by the failures before each."""

    def __init__(self, wallet: int, deadline: float, writes: bool = False) -> None:
        self.wallet, self.deadline, self.writes = wallet, deadline, writes

    def earns_time(self) -> bool:
        """By a part without rows. Only a few tries do, or one that always broke would never end."""
        if len(self._working) <= FREE_MOVES:
            self._working |= {self.failures}
        return self.failures in self._working

    def is_unknown(self) -> bool:
        """Whether it would end so. A late answer is better than that, so it is never held back."""
        return self.writes and self.in_doubt

    def pick(self, cluster: Cluster) -> Node:
        group = cluster.group_of(self.wallet)
        return cluster.pick(group, not self.writes, self._tried, self.failures)

    def limit(self, first: float) -> float:
        """How long to wait for something. It grows, so that a slow cluster can still be used."""
        return min(first * (1 << min(self.failures, 4)), self.deadline - time.monotonic())

    def failed(self, node: Node, failed: TryFailed) -> float | None:
        """The time until the next try, or `None` if there will be none."""
        self.failures += 1
        now = time.monotonic()
        if failed.shun:
            node.blame(failed.shun)
        # Another node would only pass the work on to the one that has no room.
        stays = failed.retry_after and not failed.is_over_limit
        self._tried = () if stays else (*self._tried, node)
        # A try that the deadline cut short says less than the failure before it.
        if not (failed.timed_out and self.last and now >= self.deadline):
            self.last = failed
        is_free = failed.shun and self.failures <= FREE_MOVES
        wait = 0.0 if is_free else self.backoff(failed.retry_after)
        return None if failed.permanent or now + wait >= self.deadline else wait

    def backoff(self, hint: float = 0.0) -> float:
        doubled = min(BACKOFF_FIRST * (1 << min(self.failures - 1, 16)), BACKOFF_MAX)
        return max(doubled, hint) * random.uniform(1, 2)

    def error(self) -> MeridianError:
        message = self.last.message if self.last else "no answer came in time"
        permanent = self.last.permanent if self.last else None
        if self.is_unknown() and not isinstance(permanent, HalfApplied):
            # Even "invalid" does not settle an earlier try, which a paused node may still hold.
            return Unknown(message)
        return permanent or Refused(message)
