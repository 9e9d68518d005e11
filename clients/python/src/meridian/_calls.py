"""The calls that go one by one. Each caller backs off by itself, so they need no retry budget."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterator
from typing import Any, TypeVar

from google.protobuf.message import Message

from meridian import _wire
from meridian._cluster import Node
from meridian._errors import Denied, Refused
from meridian._links import Links
from meridian._retry import PATIENCE, SHUN, Tries, TryFailed
from meridian._transport import Call, CallFailed
from meridian.v1 import ledger_pb2 as ledger
from meridian.v1 import types_pb2 as pb

_Result = TypeVar("_Result")
_Reply = TypeVar("_Reply", bound=Message)
_Part = TypeVar(
    "_Part", ledger.StatementPart, ledger.JournalPart, ledger.AuditPart, ledger.FeedPart
)


@contextlib.contextmanager
def _failing_as_a_try(node: Node) -> Iterator[None]:
    try:
        yield
    except CallFailed as error:
        raise TryFailed.of_call(node, error) from None
    except TimeoutError:
        raise TryFailed.late(node) from None


async def _pause(tries: Tries, node: Node, failed: TryFailed) -> None:
    """Waits until the next try is due, or raises the request's error."""
    wait = tries.failed(node, failed)
    if wait is None:
        raise tries.error() from None
    await asyncio.sleep(wait)


def _call(links: Links, node: Node, method: str, request: Any) -> Call:
    request.seen = links.cluster.seen
    return links.call(node, method, request.SerializeToString())


async def _ask(links: Links, node: Node, method: str, request: Message, limit: float) -> bytes:
    with _failing_as_a_try(node), _call(links, node, method, request) as call:
        async with asyncio.timeout(limit):
            return await call.only_message()


async def read(
    links: Links, tries: Tries, method: str, request: Message, reply: type[_Reply]
) -> _Reply:
    """A try that is slow is not cancelled when the next is sent, so its answer still counts."""
    answer: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
    tasks: list[asyncio.Task[Any]] = []

    async def ask(node: Node) -> TryFailed | None:
        try:
            message = await _ask(links, node, method, request, tries.deadline - time.monotonic())
        except TryFailed as failed:
            if failed.permanent:
                raise failed.permanent from None
            return failed
        if not answer.done():
            answer.set_result(message)
        return None

    async def keep_trying() -> None:
        while not answer.done():
            node = tries.pick(links.cluster)
            try:
                await links.reach(node, tries)
                done, _ = await asyncio.wait([start(ask(node))], timeout=tries.limit(PATIENCE))
                if failed := done.pop().result() if done else TryFailed.late(node):
                    raise failed
            except TryFailed as failure:
                await _pause(tries, node, failure)

    def pass_error_on(task: asyncio.Task[Any]) -> None:
        if not task.cancelled() and (error := task.exception()) and not answer.done():
            answer.set_exception(error)

    def start(work: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
        tasks.append(task := asyncio.create_task(work))
        task.add_done_callback(pass_error_on)
        return task

    start(keep_trying())
    try:
        return reply.FromString(await answer)
    finally:
        for task in tasks:
            task.cancel()


async def open_wallets(
    links: Links, tries: Tries, request: ledger.OpenWalletsRequest
) -> ledger.OpenWalletsReply:
    """An opening may rightly take seconds, as it also would at a node that is cut off. So it is
    sent only to a node that has just answered a lookup, which needs the wallet's group to commit.
    """
    lookup = ledger.LookupRequest(owner=tries.wallet, id=_wire.encode_id(random.getrandbits(128)))
    while True:
        node, was_sent = tries.pick(links.cluster), False
        try:
            await links.reach(node, tries)
            try:
                await _ask(links, node, "Lookup", lookup, tries.limit(PATIENCE))
            except TryFailed as failed:
                # A token that may open wallets need not read this one, and a denial is an answer.
                if not isinstance(failed.permanent, Denied):
                    raise
            was_sent, left = True, tries.deadline - time.monotonic()
            reply = await _ask(links, node, "OpenWallets", request, left)
            return ledger.OpenWalletsReply.FromString(reply)
        except TryFailed as failed:
            tries.in_doubt |= was_sent and not failed.no_effect
            await _pause(tries, node, failed)


async def parts(
    links: Links,
    timeout: float,
    method: str,
    request: Any,
    kind: type[_Part],
    count: Callable[[_Part], int],
) -> AsyncGenerator[_Part, None]:
    """Follows a long answer to its end marker, over as many tries as it takes.

    It pins the request's end to the first part's timestamp. The caller moves the start of a period
    past each part, so that a new try goes on where the last one stopped. An audit has no order, so
    once it has given out rows it can only fail.
    """
    resumable = method != "Audit"
    until = pb.ReadAt()  # A feed's end is not pinned.
    if method != "Feed":
        until = request.period.until if resumable else request.at
    tries, may_move = Tries(random.getrandbits(64), time.monotonic() + timeout), True
    while True:
        node, rows, has_begun = tries.pick(links.cluster), 0, False
        try:
            await links.reach(node, tries)
            with _failing_as_a_try(node), _call(links, node, method, request) as call:
                while True:
                    async with asyncio.timeout(tries.deadline - time.monotonic()):
                        message = await call.receive()
                    if message is None:
                        raise TryFailed(f"{node.name}: the answer has no end", shun=SHUN)
                    part, has_begun = kind.FromString(message), True
                    until.CopyFrom(_wire.encode_at(part.timestamp))
                    links.cluster.seen = max(links.cluster.seen, part.timestamp)
                    rows += (more := count(part))
                    if part.HasField("end") and part.end.rows != rows:
                        raise Refused(f"{node.name} sent {rows} of {part.end.rows} rows")
                    call.may_be_abandoned = may_move = resumable or rows == 0
                    yield part
                    if part.HasField("end"):
                        return
                    if more:
                        tries = Tries(tries.wallet, time.monotonic() + timeout)
                    elif not part.stalled and tries.earns_time():
                        tries.deadline = time.monotonic() + timeout
        except TryFailed as failed:
            if not may_move:
                raise Refused(f"cut short after {rows} rows: {failed.message}") from None
            if has_begun and isinstance(failed.permanent, Denied):
                # The token was good when the answer began. The next try shows the one in use now.
                failed.permanent = None
                if links.credentials:
                    links.credentials.read_token_again()
            await _pause(tries, node, failed)
