"""A client spares a node that says it is overloaded. Rust's pipeline has tests of its own."""

import itertools
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from grpc import ServicerContext

from harness import CLIENTS
from stand_in import NOW, client_of_stand_in, ledger

pytestmark = pytest.mark.parametrize("name", [it for it in CLIENTS if it != "rust"])

TRANSFERS = 300


def refusal(tags: Any, cause: str) -> Any:
    refused = {"reason": "REASON_OVERLOADED", "cause": cause, "retry_after_nanos": 10**7}
    return ledger.Answers(failed=[{"tags": tags, "failure": {"refused": refused}}])


def test_the_excess_is_kept_from_a_full_node_and_ends_refused(name: str, tmp_path: Path) -> None:
    tries: list[int] = []

    def exchange(batches: Iterator[Any], context: ServicerContext) -> Iterator[Any]:
        for batch in batches:
            tries.extend(batch.transfers.tags)
            yield refusal(batch.transfers.tags, "lasting")

    with client_of_stand_in(name, tmp_path, timeout_ms=10_000, Exchange=exchange) as client:
        assert client.ask("many", 1, TRANSFERS, 1) == ["refused"] * TRANSFERS
    # They wait for 2 s, and the node counts as full for half a second at least.
    assert len(tries) <= 5 * TRANSFERS


def test_tries_at_a_busy_node_wait_for_company(name: str, tmp_path: Path) -> None:
    came: list[float] = []
    count = itertools.count()

    def exchange(batches: Iterator[Any], context: ServicerContext) -> Iterator[Any]:
        for batch in batches:
            came.append(time.monotonic())
            tags = batch.transfers.tags
            if next(count) < 3:
                yield refusal(tags, "busy")
            else:
                yield ledger.Answers(confirmed={"tags": tags, "timestamps": [NOW] * len(tags)})

    with client_of_stand_in(name, tmp_path, Exchange=exchange) as client:
        assert client.ask("transfer 1 1:-5 2:5") == [f"confirmed {NOW}"]
    # Backoff alone would have sent the three retries within 140 ms.
    assert came[-1] - came[0] >= 0.6
