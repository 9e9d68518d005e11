"""A client must get through wherever some way works, however slowly."""

import contextlib
import socket
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from grpc import ServicerContext

from harness import CLIENTS
from stand_in import NOW, client_of_stand_in, ledger, members_of

pytestmark = pytest.mark.parametrize("name", CLIENTS)

SLOW_BYTES_PER_S = 125_000


@pytest.fixture
def listen() -> Iterator[Callable[[], socket.socket]]:
    with contextlib.ExitStack() as sockets:
        yield lambda: sockets.enter_context(socket.create_server(("127.0.0.1", 0)))


def address_of(listener: socket.socket) -> str:
    return f"127.0.0.1:{listener.getsockname()[1]}"


def copy_slowly(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError), sink:
        while data := source.recv(4096):
            sink.sendall(data)
            time.sleep(len(data) / SLOW_BYTES_PER_S)


def relay_slowly(listener: socket.socket, address: str) -> None:
    host, port = address.split(":")
    with contextlib.suppress(OSError):
        while True:
            ends = listener.accept()[0], socket.create_connection((host, int(port)))
            for pair in ends, ends[::-1]:
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_slowly, args=pair, daemon=True).start()


def test_a_part_that_takes_seconds_to_arrive_is_no_silence(
    name: str, tmp_path: Path, listen: Callable[[], socket.socket]
) -> None:
    wallets = range(SLOW_BYTES_PER_S // 8)

    def audit(request: Any, context: ServicerContext) -> Iterator[Any]:
        columns = dict.fromkeys(["wallets", "balances", "opening_balances"], wallets)
        run = {"currency": "EUR", **columns}
        yield ledger.AuditPart(timestamp=NOW, balances=[run], end={"rows": len(wallets)})

    def route(address: str) -> str:
        listener = listen()
        threading.Thread(target=relay_slowly, args=(listener, address), daemon=True).start()
        return address_of(listener)

    with client_of_stand_in(name, tmp_path, timeout_ms=30_000, route=route, Audit=audit) as client:
        assert len(client.ask("every")) == len(wallets)


def test_a_slow_read_is_not_cancelled_for_the_next_try(name: str, tmp_path: Path) -> None:
    """Only the first try is ever answered, and only once two more have been sent."""
    tries, third_has_come = [], threading.Event()

    def lookup(request: Any, context: ServicerContext) -> Any:
        tries.append(context)
        if len(tries) == 3:
            third_has_come.set()
        if context is tries[0]:
            third_has_come.wait(20)
        else:
            while context.is_active():
                time.sleep(0.05)
        return ledger.LookupReply(state="STATE_NOTHING", timestamp=NOW)

    with client_of_stand_in(name, tmp_path, timeout_ms=20_000, Lookup=lookup) as client:
        assert client.ask("lookup", 1, 1) == ["nothing"]


def test_a_balancer_serves_if_no_node_of_any_region_can_be_reached(
    name: str, tmp_path: Path, listen: Callable[[], socket.socket]
) -> None:
    def silent(address: str = "") -> str:
        return address_of(listen())

    others = [{"name": f"far{it}", "address": silent(), "region": it % 3} for it in range(9)]

    def routes(request: Any, context: ServicerContext) -> Any:
        members = members_of(tmp_path)
        members.MergeFrom(ledger.Members(epoch=1, regions=3, nodes=others))
        return ledger.RoutesReply(members=members)

    def lookup(request: Any, context: ServicerContext) -> Any:
        return ledger.LookupReply(state="STATE_NOTHING", timestamp=NOW)

    def exchange(batches: Iterator[Any], context: ServicerContext) -> Iterator[Any]:
        context.send_initial_metadata(())
        for tags in (batch.transfers.tags for batch in batches):
            yield ledger.Answers(confirmed={"tags": tags, "timestamps": [NOW] * len(tags)})

    methods = {"Routes": routes, "Lookup": lookup, "Exchange": exchange}
    with client_of_stand_in(name, tmp_path, timeout_ms=10_000, members=silent, **methods) as client:
        for number in 1, 2:
            assert client.ask("transfer", number, "1:-5", "2:5") == [f"confirmed {NOW}"]
            assert client.ask("lookup", 1, 9) == ["nothing"]


def test_a_client_follows_a_node_to_its_new_address(
    name: str, tmp_path: Path, listen: Callable[[], socket.socket]
) -> None:
    """Every address is a relay to one server. Those that the client began with are then closed."""
    relays: list[tuple[socket.socket, str]] = []
    sockets: list[socket.socket] = []
    moved: list[str] = []
    has_heard = threading.Event()

    def relay(listener: socket.socket, address: str, made: list[socket.socket]) -> None:
        host, port = address.split(":")
        with contextlib.suppress(OSError):
            while True:
                ends = listener.accept()[0], socket.create_connection((host, int(port)))
                made.extend(ends)
                for pair in ends, ends[::-1]:
                    threading.Thread(target=copy_slowly, args=pair, daemon=True).start()

    def route(address: str, made: list[socket.socket] = sockets) -> str:
        relays.append((listener := listen(), address))
        made.append(listener)
        threading.Thread(target=relay, args=(listener, address, made), daemon=True).start()
        return address_of(listener)

    def routes(request: Any, context: ServicerContext) -> Any:
        members = members_of(tmp_path)
        members.epoch = len(moved)
        for member in members.nodes if moved else []:
            member.address = moved[0]
        if request.members_from_epoch > 1:
            has_heard.set()
        return ledger.RoutesReply(members=members)

    def lookup(request: Any, context: ServicerContext) -> Any:
        return ledger.LookupReply(state="STATE_NOTHING", timestamp=NOW)

    methods = {"Routes": routes, "Lookup": lookup}
    with client_of_stand_in(name, tmp_path, timeout_ms=20_000, route=route, **methods) as client:
        assert client.ask("lookup", 1, 9) == ["nothing"]
        moved.append(route(relays[0][1], []))
        assert has_heard.wait(60)
        for each in sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
        assert client.ask("lookup", 1, 9) == ["nothing"]


def test_a_client_leaves_a_node_behind_its_balancer_that_has_stopped_serving(
    name: str, tmp_path: Path
) -> None:
    """Each connection that has carried a request is then taken to end at a node that is cut off."""
    used: set[str] = set()
    cut_off: set[str] = set()
    refusal = {"refused": {"reason": "REASON_NO_WITNESS"}}

    def closed(address: str) -> str:
        return address.replace("127.0.0.1", "127.2.0.99")

    def routes(request: Any, context: ServicerContext) -> Any:
        used.add(context.peer())
        return ledger.RoutesReply(members=members_of(tmp_path), sick=context.peer() in cut_off)

    def exchange(batches: Iterator[Any], context: ServicerContext) -> Iterator[Any]:
        context.send_initial_metadata(())
        used.add(context.peer())
        for tags in (batch.transfers.tags for batch in batches):
            if context.peer() in cut_off:
                yield ledger.Answers(failed=[{"tags": tags, "failure": refusal}], sick=True)
            else:
                yield ledger.Answers(confirmed={"tags": tags, "timestamps": [NOW] * len(tags)})

    methods = {"Routes": routes, "Exchange": exchange}
    with client_of_stand_in(name, tmp_path, timeout_ms=20_000, members=closed, **methods) as client:
        for number in 1, 2, 3:
            assert client.ask("transfer", number, "1:-5", "2:5") == [f"confirmed {NOW}"]
            time.sleep(1)
            cut_off.update(used)
