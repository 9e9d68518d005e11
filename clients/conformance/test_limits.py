"""A limit on callers is each node's own, so another node may have room."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from grpc import ServicerContext, StatusCode

from harness import CLIENTS
from stand_in import NOW, client_of_stand_in, ledger

FULL = {"reason": "REASON_OVERLOADED", "limit": "long_reads", "retry_after_nanos": 10**6}


@pytest.mark.parametrize("name", CLIENTS)
def test_a_read_that_is_over_one_nodes_limit_goes_to_another(name: str, tmp_path: Path) -> None:
    connections: list[str] = []

    def statement(request: Any, context: ServicerContext) -> Iterator[Any]:
        connections.append(context.peer())
        if connections[-1] == connections[0] and len(connections) < 10:
            failure = ledger.Answers(failed=[{"failure": {"refused": FULL}}]).failed[0].failure
            context.set_trailing_metadata((("meridian-failure-bin", failure.SerializeToString()),))
            context.abort(StatusCode.RESOURCE_EXHAUSTED, "full")
        yield ledger.StatementPart(timestamp=NOW, end={})

    with client_of_stand_in(name, tmp_path, seeds=2, Statement=statement) as client:
        assert client.ask("statement 1") == []
    assert len(set(connections)) > 1
