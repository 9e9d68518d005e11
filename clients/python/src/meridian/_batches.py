"""Sends items in batches, and sees each to its end.

Whatever is submitted during one turn of the event loop leaves together, in one `Exchange` call to
each node. A try that is slow is not cancelled when the next is sent. A final answer to any of them
completes the item, and an item that fails with a try still open is unknown.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from google.protobuf.message import DecodeError

from meridian._cluster import Node
from meridian._items import Item, Results, final_answers, highest_timestamp
from meridian._links import Links
from meridian._retry import PATIENCE, SHUN, SILENCE, Budget, TryFailed
from meridian._transport import CallFailed
from meridian.v1 import ledger_pb2 as ledger

_WALLETS_PER_BATCH = 8_192
"""With this many a batch stays well below gRPC's 4 MiB."""


class Batcher:
    def __init__(self, links: Links) -> None:
        self._links, self._cluster = links, links.cluster
        self._loop = asyncio.get_running_loop()
        self._budget = Budget()
        self._due: list[Item] = []

    def submit(self, item: Item, results: Results, index: int) -> None:
        item.results, item.index = results, index
        self._enqueue(item)

    def _enqueue(self, item: Item) -> None:
        if not self._due:
            self._loop.call_soon(self._flush)
        self._due.append(item)

    def _flush(self) -> None:
        due, self._due = self._due, []
        first_picks: dict[tuple[int, bool], Node] = {}
        # Reads and transfers go apart, since a token may be denied the one and not the other.
        piles: dict[tuple[Node, bool], list[Item]] = defaultdict(list)
        for item in due:
            if item.failures:
                node = item.pick(self._cluster)
            elif (to := (self._cluster.group_of(item.wallet), item.writes)) in first_picks:
                node = first_picks[to]
            else:
                node = first_picks[to] = item.pick(self._cluster)
            piles[node, item.writes].append(item)
        for (node, _), pile in piles.items():
            start = weight = 0
            for end, item in enumerate(pile, 1):
                weight += len(item.wallets) + 1
                if weight >= _WALLETS_PER_BATCH or end == len(pile):
                    self._links.spawn(self._try(node, pile[start:end]))
                    start, weight = end, 0

    async def _try(self, node: Node, items: Sequence[Any]) -> None:
        urgent = min(items, key=lambda item: item.deadline)
        try:
            await self._links.reach(node, urgent)
            items = [item for item in items if not item.has_ended and not _is_rejected(item)]
            if not items:
                return
            batch = items[0].batch(items, time.monotonic(), self._cluster.seen)
            call = self._links.call(node, "Exchange", batch.SerializeToString())
        except (TryFailed, CallFailed) as error:
            unsent = error if isinstance(error, TryFailed) else TryFailed.of_call(node, error)
            for item in items:
                self._retry(item, node, unsent)
            return
        waiting: dict[int, Item] = dict(enumerate(items))
        for item in items:
            item.open_tries += 1
            item.current = waiting
        overdue = self._loop.call_later(urgent.limit(PATIENCE), self._move_on, node, waiting)
        failed = TryFailed(f"{node.name}: it left a request unanswered", shun=SHUN)
        try:
            with call:
                async with asyncio.timeout(max(it.deadline for it in items) - time.monotonic()):
                    while (message := await call.receive()) is not None:
                        self._take(node, waiting, ledger.Answers.FromString(message))
        except CallFailed as error:
            failed = TryFailed.of_call(node, error)
            # Of a call's many items, only a denial speaks for each.
            if error.trailer is not None:
                failed = TryFailed(failed.message, retry_after=failed.retry_after)
        except TimeoutError:
            failed = TryFailed.late(node)
        except (DecodeError, KeyError, ValueError):
            failed = TryFailed(f"{node.name}: its answers are malformed", shun=SHUN)
        overdue.cancel()
        for item in waiting.values():
            self._try_failed(item, waiting, node, failed)

    def _take(self, node: Node, waiting: dict[int, Item], answers: ledger.Answers) -> None:
        self._cluster.seen = max(self._cluster.seen, highest_timestamp(answers))
        before, paid = len(waiting), 0
        for item, answer in final_answers(answers, waiting):
            if not item.has_ended:
                item.has_ended = True
                item.results.set(item.index, answer)
                paid += item.is_paid
        self._budget.earn(before - len(waiting), paid)
        for alike in answers.failed:
            for tag in alike.tags:
                failed = TryFailed.of_failure(node, alike.failure)
                self._try_failed(waiting.pop(tag), waiting, node, failed)

    def _move_on(self, node: Node, waiting: dict[int, Item]) -> None:
        for item in waiting.values():
            if item.current is waiting:
                self._retry(item, node, TryFailed.late(node))

    def _try_failed(self, item: Item, which: object, node: Node, failed: TryFailed) -> None:
        item.open_tries -= 1
        item.in_doubt |= not failed.no_effect
        if _is_rejected(item):
            if not item.open_tries:
                self._give_up(item)
        # A rejection of any try ends the sending, or a newer copy would always be in doubt.
        elif item.current is which or failed.permanent:
            self._retry(item, node, failed)

    def _retry(self, item: Item, node: Node, failed: TryFailed) -> None:
        if item.has_ended or _is_rejected(item):
            return
        item.current, item.is_paid = None, False
        wait = item.failed(node, failed)
        if wait == 0:
            self._enqueue(item)
        elif wait is not None:
            self._loop.call_later(wait, self._retry_within_budget, item)
        elif item.open_tries and not (failed.permanent and not item.writes):
            # The tries that are open may yet be answered, or ruled out.
            left = item.limit(SILENCE + PATIENCE) if failed.permanent else item.limit(float("inf"))
            self._loop.call_later(left, self._give_up, item)
        else:
            self._give_up(item)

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
            self._loop.call_later(min(item.backoff(), left), self._retry_within_budget, item)

    def _give_up(self, item: Item) -> None:
        if not item.has_ended:
            item.has_ended = True
            item.in_doubt |= item.open_tries > 0
            item.results.set(item.index, item.error())


def _is_rejected(item: Item) -> bool:
    return item.last is not None and item.last.permanent is not None
