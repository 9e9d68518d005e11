"""A caller who hears "denied", "refused" or "invalid" pays under a new id, so it must be true."""

import itertools
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from grpc import ServicerContext, StatusCode

from harness import CLIENTS, wait_until
from stand_in import NOW, client_of_stand_in, ledger

pytestmark = pytest.mark.parametrize("name", CLIENTS)

Step = StatusCode | dict[str, Any]
"""An end of the stream, or the failure in an answer."""

LOST = StatusCode.UNAVAILABLE
TOKEN_ENDED = StatusCode.UNAUTHENTICATED
TRANSFERS_DENIED = StatusCode.PERMISSION_DENIED
"""As a node of 0.3.0 does it, without answering what else it has taken."""
UNKNOWN = {"unknown": {}}
REFUSED = {"refused": {"reason": "REASON_UNAVAILABLE"}}
INVALID = {"invalid": {"kind": "KIND_UNKNOWN_WALLET"}}

TRANSFER = "transfer 1 1:-5 2:5"
AMENDMENT = "freeze 1 1"


def take(step: Step, tag: int, context: ServicerContext) -> Any:
    if isinstance(step, StatusCode):
        context.abort(step, "as scripted")
    return ledger.Answers(failed=[{"tags": [tag], "failure": step}])


def scripted(tries: Iterator[list[Step]]) -> Callable[..., Iterator[Any]]:
    """An `Exchange` in which each try meets its steps. Any further one is confirmed."""

    def exchange(batches: Iterator[Any], context: ServicerContext) -> Iterator[Any]:
        context.send_initial_metadata(())
        for batch in batches:
            yield ledger.Answers()
            for tag in [*batch.transfers.tags, *(it.tag for it in batch.operations)]:
                if steps := next(tries, None):
                    yield from (take(step, tag, context) for step in steps)
                else:
                    yield ledger.Answers(confirmed={"tags": [tag], "timestamps": [NOW]})

    return exchange


@pytest.mark.parametrize(
    ("command", "end"),
    [(TRANSFER, TOKEN_ENDED), (AMENDMENT, TOKEN_ENDED), (TRANSFER, TRANSFERS_DENIED)],
)
def test_what_a_node_cannot_have_taken_is_denied(
    name: str, tmp_path: Path, command: str, end: StatusCode
) -> None:
    """A try that a busy host delays is rightly unknown. Its caller then sends it again."""
    with client_of_stand_in(name, tmp_path, Exchange=scripted(itertools.repeat([end]))) as client:

        def is_denied() -> bool:
            [told] = client.ask(command)
            assert told in ("denied", "unknown")
            return told == "denied"

        wait_until("it was denied", is_denied)


@pytest.mark.parametrize(
    ("command", "tries", "told"),
    [
        (AMENDMENT, [[TRANSFERS_DENIED]], f"confirmed {NOW}"),
        (AMENDMENT, [[TRANSFERS_DENIED], *[[TOKEN_ENDED]] * 100], "unknown"),
        (TRANSFER, [[LOST], [REFUSED, REFUSED], *[[INVALID]] * 100], "unknown"),
    ],
)
def test_a_try_is_ruled_out_only_once_and_only_if_it_was_not_taken(
    name: str, tmp_path: Path, command: str, tries: list[list[Step]], told: str
) -> None:
    with client_of_stand_in(name, tmp_path, Exchange=scripted(iter(tries))) as client:
        assert client.ask(command) == [told]


def test_the_end_of_a_token_does_not_undo_an_answer_of_unknown(name: str, tmp_path: Path) -> None:
    """The earlier transfer gets no answer, so the client still has both in the order of sending."""
    answered = threading.Event()

    def exchange(batches: Iterator[Any], context: ServicerContext) -> Iterator[Any]:
        context.send_initial_metadata(())
        for batch in batches:
            yield ledger.Answers()
            tags = dict(zip(batch.transfers.id_low, batch.transfers.tags, strict=True))
            if 100 in tags and not answered.is_set():
                answered.set()
                yield take(UNKNOWN, tags[100], context)
            if answered.is_set():
                break
        take(TOKEN_ENDED, 0, context)

    with client_of_stand_in(name, tmp_path, Exchange=exchange) as client:
        assert client.ask("many", 1, 100, 1000)[-1] == "unknown"


@pytest.mark.parametrize(("calls_let_in", "told"), [(0, "denied"), (1, "unknown")])
def test_a_large_opening_is_denied_only_if_none_of_it_was_let_in(
    name: str, tmp_path: Path, calls_let_in: int, told: str
) -> None:
    def look_up(request: Any, context: ServicerContext) -> Any:
        if request.owner > calls_let_in:
            take(TOKEN_ENDED, 0, context)
        return ledger.LookupReply(state="STATE_NOTHING")

    def open_wallets(request: Any, context: ServicerContext) -> Any:
        if request.ranges[0].first > calls_let_in:
            take(TOKEN_ENDED, 0, context)
        return ledger.OpenWalletsReply(timestamp=NOW, created=1)

    with client_of_stand_in(name, tmp_path, Lookup=look_up, OpenWallets=open_wallets) as client:
        assert client.ask("open", 1, 1_000_000, 0) == [told]
