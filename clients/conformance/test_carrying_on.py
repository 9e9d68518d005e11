"""What every client must outlast, and when it must give up."""

import itertools
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from grpc import ServicerContext, StatusCode

from harness import CLIENTS, wait_until
from stand_in import NOW, client_of_stand_in, ledger, members_of

pytestmark = pytest.mark.parametrize("name", CLIENTS)


def find_nothing(request: Any, context: ServicerContext) -> Any:
    """It gives a timestamp just above the caller's `seen`."""
    return ledger.LookupReply(state="STATE_NOTHING", timestamp=max(NOW, request.seen + 1))


def test_a_node_may_have_an_ipv6_address(name: str, tmp_path: Path) -> None:
    with client_of_stand_in(name, tmp_path, host="[::1]", Lookup=find_nothing) as client:
        assert client.ask("lookup", 1, 1) == ["nothing"]


def test_the_timestamp_of_a_lookup_that_finds_nothing_is_seen(name: str, tmp_path: Path) -> None:
    with client_of_stand_in(name, tmp_path, Lookup=find_nothing) as client:
        assert client.ask("details", 1, 1) == [f"{NOW}"]
        assert client.ask("details", 1, 1) == [f"{NOW + 1}"]


def test_a_feed_carries_the_highest_timestamp_seen(name: str, tmp_path: Path) -> None:
    seen = set()

    def feed(request: Any, context: ServicerContext) -> None:
        seen.add(request.seen)
        context.abort(StatusCode.UNAUTHENTICATED, "the token has been revoked")

    with client_of_stand_in(name, tmp_path, Lookup=find_nothing, Feed=feed) as client:
        client.ask("lookup", 1, 1)
        client.ask("feed", 0, 1, NOW)
    assert seen == {NOW}


@pytest.mark.parametrize(("command", "method"), [("journal", "Journal"), ("audit", "Audit")])
def test_a_long_answer_outlasts_a_token_that_was_replaced(
    name: str, tmp_path: Path, command: str, method: str
) -> None:
    calls, part = itertools.count(), getattr(ledger, f"{method}Part")

    def answer(request: Any, context: ServicerContext) -> Iterator[Any]:
        yield part(timestamp=NOW)
        if next(calls) == 0:
            context.abort(StatusCode.UNAUTHENTICATED, "the token has been revoked")
        yield part(timestamp=NOW, end={})

    with client_of_stand_in(name, tmp_path, **{method: answer}) as client:
        assert client.ask(command) == []


def test_a_feed_is_denied_only_once_a_new_call_is(name: str, tmp_path: Path) -> None:
    calls = []

    def feed(request: Any, context: ServicerContext) -> Iterator[Any]:
        calls.append(request)
        if len(calls) == 1:
            yield ledger.FeedPart()
        context.abort(StatusCode.UNAUTHENTICATED, "the token has been revoked")

    with client_of_stand_in(name, tmp_path, Feed=feed) as client:
        assert client.ask("feed", 0, 1, NOW) == ["denied"]
    assert len(calls) > 1


def test_a_long_answer_that_is_stalled_ends_by_its_deadline(name: str, tmp_path: Path) -> None:
    def audit(request: Any, context: ServicerContext) -> Iterator[Any]:
        for _ in range(300):
            yield ledger.AuditPart(timestamp=NOW, stalled=True)
            time.sleep(0.1)
        yield ledger.AuditPart(timestamp=NOW, end={})

    with client_of_stand_in(name, tmp_path, timeout_ms=4_000, Audit=audit) as client:
        assert client.ask("audit") == ["refused"]


def test_a_long_audit_is_waited_for_although_its_first_tries_were_refused(
    name: str, tmp_path: Path
) -> None:
    tries = itertools.count()

    def audit(request: Any, context: ServicerContext) -> Iterator[Any]:
        if next(tries) < 4:
            context.abort(StatusCode.UNAVAILABLE, "a leader is being elected")
        for _ in range(120):
            yield ledger.AuditPart(timestamp=NOW)
            time.sleep(0.1)
        yield ledger.AuditPart(timestamp=NOW, end={})

    with client_of_stand_in(name, tmp_path, timeout_ms=10_000, Audit=audit) as client:
        assert client.ask("audit") == []


def test_an_idle_client_does_not_keep_asking_a_sick_node_for_changes(
    name: str, tmp_path: Path
) -> None:
    """One that is cut off from its peers hears of no change, not even of its own retirement."""
    connections = set()

    def routes(request: Any, context: ServicerContext) -> Any:
        connections.add(context.peer())
        return ledger.RoutesReply(sick=True, members=members_of(tmp_path))

    with client_of_stand_in(name, tmp_path, Routes=routes):
        wait_until("it has asked three nodes", lambda: len(connections) >= 3)
