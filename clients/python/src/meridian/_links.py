"""The connections of one event loop: making them, noticing silence, and hearing of changes.

A killed node resets its connections, but a paused or cut-off one just goes quiet, and so does a
healthy one whose shards are electing. So a node that owes answers and says nothing is asked for its
routes, which it answers from memory. Only if it ignores that too does its work move.
"""

import asyncio
import contextlib
import random
import time
from collections.abc import Coroutine
from dataclasses import dataclass
from typing import Any, TypeVar

from google.protobuf.message import DecodeError

from meridian._cluster import Cluster, Node
from meridian._process import check_not_inherited, this_process
from meridian._retry import SHUN_SILENT, SILENCE, Tries, TryFailed
from meridian._transport import Call, CallFailed, Connection, Credentials
from meridian.v1 import ledger_pb2 as ledger

PROBE_GAP = 0.1
ROUTES_GAP = 0.5
POLL_GAP = 5.0
"""An idle client must hear of a new node before the last one that it knows is stopped."""
CONNECTING_MAX = 10.0
ROUND_TRIP_MAX = 0.5

_T = TypeVar("_T")


@dataclass
class _Link:
    connection: Connection
    round_trip: float
    is_watched: bool = False


class Links:
    def __init__(self, cluster: Cluster, credentials: Credentials | None) -> None:
        self.cluster, self.credentials = cluster, credentials
        self.maker = this_process()
        self._links: dict[Node, _Link] = {}
        self._connecting: dict[Node, asyncio.Task[_Link | CallFailed]] = {}
        self._tasks: set[asyncio.Task[Any]] = set()
        self._routes_asked_at = 0.0
        self._following = self.spawn(self._follow())

    def spawn(self, work: Coroutine[Any, Any, _T]) -> asyncio.Task[_T]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def close(self) -> None:
        """Calls that are under way may finish."""
        self._following.cancel()
        for link in self._links.values():
            link.connection.retire()

    def is_ready(self, node: Node) -> bool:
        link = self._links.get(node)
        return link is not None and link.connection.takes_calls and not node.wants_new_link

    async def reach(self, node: Node, tries: Tries) -> None:
        """Waits until the node is known to answer, so that a dead one leaves no doubt."""
        check_not_inherited(self.maker)
        if self.is_ready(node):
            return
        if node not in self._connecting or self._connecting[node].done():
            self._connecting[node] = self.spawn(self._connect(node))
        # It goes on connecting, so a node that is merely far away serves a later try.
        connecting = self._connecting[node]
        await asyncio.wait([connecting], timeout=tries.limit(SILENCE))
        result = connecting.result() if connecting.done() else _silent()
        if isinstance(result, CallFailed):
            failed = TryFailed.of_call(node, result)
            failed.no_effect = True
            raise failed

    def call(self, node: Node, method: str, message: bytes, is_last: bool = True) -> Call:
        """Only after `reach`."""
        link = self._links[node]
        call = link.connection.call(method, message, is_last)
        if not link.is_watched:
            link.is_watched = True
            self.spawn(self._watch(node, link))
        return call

    async def _connect(self, node: Node) -> _Link | CallFailed:
        connection, link = None, None
        try:
            async with asyncio.timeout(CONNECTING_MAX):
                connection = await Connection.open(node.address, self.credentials)
                if connection.certified_names() & self.cluster.refused_names(node):
                    return CallFailed("it has a retired node's certificate", was_sent=False)
                began = time.monotonic()
                await self._ask_routes(node, connection)
                link = _Link(connection, min(time.monotonic() - began, ROUND_TRIP_MAX))
        except CallFailed as failed:
            return failed
        except TimeoutError:
            return _silent()
        except (DecodeError, ValueError) as error:
            return CallFailed(f"this is not the address of a node: {error}")
        except Exception as error:
            # Whatever it is, the requests that wait for this must still end.
            return CallFailed(f"cannot connect: {error!r}")
        finally:
            if connection and not link:
                connection.retire()
            if not link:
                node.try_other_address()
        if old := self._links.get(node):
            old.connection.retire()
        self._links[node], node.connected_at, node.wants_new_link = link, time.monotonic(), False
        return link

    async def _ask_routes(self, node: Node, connection: Connection) -> None:
        self._routes_asked_at = time.monotonic()
        request = ledger.RoutesRequest(members_from_epoch=self.cluster.next_epoch)
        with connection.call("Routes", request.SerializeToString()) as call:
            hints = ledger.RoutesReply.FromString(await call.only_message())
        self.cluster.learn(hints)
        node.is_sick = hints.sick
        if hints.sick:
            node.shun(SHUN_SILENT)

    async def _probe(self, node: Node, link: _Link) -> bool:
        """Whether the node gave its routes."""
        asked_at = time.monotonic()
        with contextlib.suppress(CallFailed, DecodeError, TimeoutError):
            async with asyncio.timeout(SILENCE + 2 * link.round_trip):
                await self._ask_routes(node, link.connection)
            return True
        if link.connection.heard_at < asked_at:
            link.connection.abandon(_silent())
        return False

    async def _watch(self, node: Node, link: _Link) -> None:
        while link.connection.calls and link.connection.takes_calls:
            await asyncio.sleep(PROBE_GAP)
            now = time.monotonic()
            is_quiet = link.connection.calls and now - link.connection.heard_at > PROBE_GAP
            is_due = is_quiet or now - self._routes_asked_at > ROUTES_GAP
            # An overloaded node is slow, and probes would only add to its load.
            if is_due and now >= node.overloaded_until:
                await self._probe(node, link)
        link.is_watched = False

    async def _follow(self) -> None:
        while True:
            await asyncio.sleep(POLL_GAP)
            nodes = random.sample(self.cluster.active, len(self.cluster.active))
            # One that is sick may be cut off, and would then never tell of a change.
            for node in sorted(nodes, key=lambda node: (node.is_sick, node not in self._links)):
                with contextlib.suppress(TryFailed):
                    await self.reach(node, Tries(0, time.monotonic() + POLL_GAP))
                    if await self._probe(node, self._links[node]):
                        break


def _silent() -> CallFailed:
    return CallFailed("no answer came in time", is_silent=True)
