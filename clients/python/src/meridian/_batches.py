"""Sends items in batches, and sees each to its end.

Whatever is submitted during one turn of the event loop leaves together, in one batch to
each node. A try that is slow is not cancelled when the next is sent. A final answer to any of them
completes the item, and an item that fails with a try still open is unknown.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from google.protobuf.message import DecodeError

from meridian._cluster import Node
from meridian._items import Item, Payment, Results, final_answers, highest_timestamp
from meridian._links import Links
from meridian._retry import (
    PATIENCE,
    PERMISSION_DENIED,
    SHUN,
    SILENCE,
    UNAUTHENTICATED,
    Budget,
    Room,
    TryFailed,
)
from meridian._transport import Call, CallFailed
from meridian.v1 import ledger_pb2 as ledger

_WALLETS_PER_BATCH = 8_192
"""With this many a batch stays well below gRPC's 4 MiB."""
_STREAM_LIFE = 0.25
"""A new stream costs more than a small batch. But one that is short-lived never has a token that
was replaced long ago, and is never left idle."""


@dataclass
class _Stream:
    call: Call
    waiting: dict[int, Item] = field(default_factory=dict)
    """By tag."""
    is_open: bool = True

    def finish_sending(self) -> None:
        if self.is_open:
            self.is_open = False
            self.call.finish_sending()


class Batcher:
    def __init__(self, links: Links) -> None:
        self._links, self._cluster = links, links.cluster
        self._loop = asyncio.get_running_loop()
        self._budget = Budget()
        self._due: list[Item] = []
        self._streams: dict[tuple[Node, bool], _Stream] = {}
        self._rooms: dict[Node, Room] = defaultdict(Room)
        self._lingering: dict[tuple[Node, type[Item]], list[Item]] = {}
        self._next_tag = 0

    def submit(self, item: Item, results: Results, index: int) -> None:
        item.results, item.index = results, index
        self._enqueue(item)

    def close(self) -> None:
        for stream in self._streams.values():
            stream.finish_sending()
            if not stream.waiting:
                stream.call.cancel()

    def _enqueue(self, item: Item) -> None:
        if not self._due:
            self._loop.call_soon(self._flush)
        self._due.append(item)

    def _flush(self) -> None:
        due, self._due = self._due, []
        now = time.monotonic()
        first_picks: dict[tuple[int, bool], Node] = {}
        # Reads and transfers go apart, since a token may be denied the one and not the other.
        piles: dict[tuple[Node, type[Item]], list[Item]] = defaultdict(list)
        for item in due:
            if item.failures:
                node = item.pick(self._cluster)
            elif (to := (self._cluster.group_of(item.wallet), item.writes)) in first_picks:
                node = first_picks[to]
            else:
                node = first_picks[to] = item.pick(self._cluster)
            if not item.failures:
                item.room_ends = now + (item.deadline - now) / Room.DEADLINE_SHARE
            piles[node, type(item)].append(item)
        for (node, kind), pile in piles.items():
            self._hold_back_excess(node, pile)
            if (node, kind) in self._lingering:
                self._lingering[node, kind] += pile
            elif self._rooms[node].is_busy():
                self._lingering[node, kind] = pile
                self._loop.call_later(Room.BUSY_LINGER, self._end_linger, node, kind)
            else:
                self._send_pile(node, pile)

    def _end_linger(self, node: Node, kind: type[Item]) -> None:
        self._send_pile(node, self._lingering.pop((node, kind)))

    def _send_pile(self, node: Node, pile: list[Item]) -> None:
        start = weight = 0
        for end, item in enumerate(pile, 1):
            weight += len(item.wallets) + item.label_weight + 1
            if weight >= _WALLETS_PER_BATCH or end == len(pile):
                if self._links.is_ready(node):
                    self._send(node, pile[start:end])
                else:
                    self._links.spawn(self._send_once_reached(node, pile[start:end]))
                start, weight = end, 0

    def _hold_back_excess(self, node: Node, pile: list[Item]) -> None:
        room = self._rooms[node]
        excess = pile[room.take(len(pile)) :]
        del pile[len(pile) - len(excess) :]
        for item in excess:
            if item.is_unknown():
                pile.append(item)
            else:
                self._retry(item, node, room.refusal)

    async def _send_once_reached(self, node: Node, items: Sequence[Item]) -> None:
        try:
            await self._links.reach(node, min(items, key=lambda item: item.deadline))
        except TryFailed as unsent:
            for item in items:
                self._retry(item, node, unsent)
        else:
            self._send(node, items)

    def _send(self, node: Node, items: Sequence[Any]) -> None:
        items = [item for item in items if not item.has_ended and not _is_rejected(item)]
        if not items:
            return
        tags = range(self._next_tag, self._next_tag + len(items))
        self._next_tag = tags.stop
        batch = items[0].batch(items, tags, time.monotonic(), self._cluster.seen)
        try:
            waiting = self._write(node, items[0].writes, batch.SerializeToString()).waiting
        except CallFailed as error:
            for item in items:
                self._retry(item, node, TryFailed.of_call(node, error))
            return
        for tag, item in zip(tags, items, strict=True):
            waiting[tag], item.current = item, tag
            item.open_tries += 1
        urgent = min(items, key=lambda item: item.deadline)
        self._loop.call_later(urgent.limit(PATIENCE), self._move_on, node, waiting, tags)

    def _write(self, node: Node, writes: bool, batch: bytes) -> _Stream:
        stream = self._streams.get((node, writes))
        if stream and stream.is_open and not stream.call.has_ended:
            stream.call.send(batch)
            return stream
        stream = _Stream(self._links.call(node, "Exchange", batch, is_last=False))
        self._streams[node, writes] = stream
        self._loop.call_later(_STREAM_LIFE, stream.finish_sending)
        self._links.spawn(self._listen(node, stream))
        return stream

    async def _listen(self, node: Node, stream: _Stream) -> None:
        failed = TryFailed(f"{node.name}: it left a request unanswered", shun=SHUN)
        code = None
        try:
            with stream.call as call:
                while (message := await call.receive()) is not None:
                    self._take(node, stream.waiting, ledger.Answers.FromString(message))
        except CallFailed as error:
            failed, code = TryFailed.of_call(node, error), error.code
        except (DecodeError, KeyError, ValueError):
            failed = TryFailed(f"{node.name}: its answers are malformed", shun=SHUN)
        stream.is_open = False
        cut_off = replace(failed, no_effect=False, permanent=None)
        while stream.waiting:
            tag, item = stream.waiting.popitem()
            self._try_failed(item, tag, node, failed if _was_not_taken(item, code) else cut_off)

    def _take(self, node: Node, waiting: dict[int, Item], answers: ledger.Answers) -> None:
        self._cluster.seen = max(self._cluster.seen, highest_timestamp(answers))
        before, paid = len(waiting), 0
        for item, answer in final_answers(answers, waiting):
            if not item.has_ended:
                item.has_ended = True
                item.results.set(item.index, answer)
                paid += item.is_paid
        answered = before - len(waiting)
        self._budget.earn(answered, paid)
        for alike in answers.failed:
            for tag in alike.tags:
                failed = TryFailed.of_failure(node, alike.failure)
                self._rooms[node].failed(node, failed)
                self._try_failed(waiting.pop(tag), tag, node, failed)
        self._rooms[node].answered(answered)

    def _move_on(self, node: Node, waiting: dict[int, Item], tags: range) -> None:
        for tag in tags:
            if (item := waiting.get(tag)) and item.current == tag:
                self._retry(item, node, TryFailed.late(node))

    def _try_failed(self, item: Item, tag: int, node: Node, failed: TryFailed) -> None:
        item.open_tries -= 1
        item.in_doubt |= not failed.no_effect
        if _is_rejected(item):
            if not item.open_tries:
                self._give_up(item)
        # A rejection of any try ends the sending, or a newer copy would always be in doubt.
        elif item.current == tag or failed.permanent:
            self._retry(item, node, failed)

    def _retry(self, item: Item, node: Node, failed: TryFailed) -> None:
        if item.has_ended or _is_rejected(item):
            return
        item.current, item.is_paid = None, False
        wait = item.failed(node, failed)
        if wait == 0:
            self._enqueue(item)
        elif wait is not None:
            self._back_off(item, wait)
        elif item.open_tries and not (failed.permanent and not item.writes):
            # The tries that are open may yet be answered, or ruled out.
            left = item.limit(SILENCE + PATIENCE) if failed.permanent else item.limit(float("inf"))
            self._loop.call_later(left, self._give_up, item)
        else:
            self._give_up(item)

    def _back_off(self, item: Item, wait: float) -> None:
        """A backlog that waited out its deadlines would keep a node overloaded after the surge."""
        is_excess = item.last and item.last.cause in Room.CAUSES and not item.is_unknown()
        if is_excess and not item.open_tries and time.monotonic() + wait > item.room_ends:
            self._give_up(item)
        else:
            self._loop.call_later(wait, self._retry_within_budget, item)

    def _retry_within_budget(self, item: Item) -> None:
        left = item.deadline - time.monotonic()
        if item.has_ended or _is_rejected(item):
            return
        if left <= 0:
            self._give_up(item)
        elif self._budget.spend():
            item.is_paid = True
            self._enqueue(item)
        else:
            self._back_off(item, min(item.backoff(), left))

    def _give_up(self, item: Item) -> None:
        if not item.has_ended:
            item.has_ended = True
            item.in_doubt |= item.open_tries > 0
            item.results.set(item.index, item.error())


def _was_not_taken(item: Item, code: int | None) -> bool:
    """Whether a stream's last status proves that of an item which it has not answered.

    A node ends a stream for its token's end only once it has answered all that it took. One of
    0.3.0 also ends it, at once, at the first plain transfer of a token that may send none.
    """
    return code == UNAUTHENTICATED or code == PERMISSION_DENIED and isinstance(item, Payment)


def _is_rejected(item: Item) -> bool:
    return item.last is not None and item.last.permanent is not None
