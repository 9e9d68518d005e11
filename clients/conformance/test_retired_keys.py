"""A retired node's key may be a thief's, who must get no token at another node's address."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc
import pytest

from harness import CLIENTS, wait_until
from stand_in import NOW, Node, client_of_stand_in, ledger, ledger_services, members_of


@pytest.mark.parametrize("name", CLIENTS)
@pytest.mark.parametrize("is_retired", [False, True])
def test_another_nodes_key_gets_the_token_unless_that_node_is_retired(
    name: str, is_retired: bool, tmp_path: Path
) -> None:
    """The seed tells of a new node3, at whose address node2's key answers."""
    other, callers = Node(), []
    server = grpc.server(ThreadPoolExecutor(4), options=[("grpc.so_reuseport", 0)])
    added: list[Any] = []

    def routes(request: Any, context: grpc.ServicerContext) -> Any:
        if not added:
            return ledger.RoutesReply()
        members = members_of(tmp_path)
        members.epoch, members.nodes[2].retired = 1, is_retired
        members.nodes.extend(added)
        return ledger.RoutesReply(members=members)

    def refuse(request: Any, context: grpc.ServicerContext) -> None:
        context.abort(grpc.StatusCode.UNAVAILABLE, "try another node")

    def note(reply: Any) -> Any:
        callers.append(reply)
        return reply

    nothing = ledger.LookupReply(state="STATE_NOTHING", timestamp=NOW)
    vars(other).update(
        Routes=lambda *_: note(ledger.RoutesReply()), Lookup=lambda *_: note(nothing)
    )
    ledger_services.add_LedgerServicer_to_server(other, server)
    with client_of_stand_in(
        name, tmp_path, timeout_ms=3_000, Routes=routes, Lookup=refuse
    ) as client:
        key, certificate = (tmp_path / f"secrets/node2.{it}" for it in ("key", "crt"))
        tls = grpc.ssl_server_credentials([(key.read_bytes(), certificate.read_bytes())])
        port = server.add_secure_port("127.0.0.1:0", tls)
        server.start()
        added.append(ledger.Member(name="node3", address=f"127.0.0.1:{port}"))
        try:
            if is_retired:
                assert [client.ask("lookup", 1, 1) for _ in range(3)] == [["refused"]] * 3
                assert not callers
            else:
                wait_until("node3 is asked", lambda: client.ask("lookup", 1, 1) == ["nothing"])
        finally:
            server.stop(None)
