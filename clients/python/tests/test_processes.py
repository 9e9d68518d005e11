"""Forks, a program's end and odd event loops. Each story is a program of its own."""

import subprocess
import sys
import textwrap
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc
import pytest
from meridian.v1 import ledger_pb2 as ledger
from meridian.v1 import ledger_pb2_grpc
from test_retries import StandIn

PATIENT = 120
PARTS, ROWS = 40, 30_000


class Listing(StandIn):
    def Audit(self, request: Any, context: grpc.ServicerContext) -> Iterator[ledger.AuditPart]:
        """More than a stream's window."""
        rows = {"currency": "EUR", "wallets": [1 << 60] * ROWS}
        rows |= {"balances": [1] * ROWS, "opening_balances": [1] * ROWS}
        yield from [ledger.AuditPart(timestamp=77, balances=[rows])] * PARTS
        yield ledger.AuditPart(timestamp=77, end={"rows": PARTS * ROWS})


@pytest.fixture
def node() -> Iterator[Listing]:
    node, server = Listing(), grpc.server(ThreadPoolExecutor(8))
    ledger_pb2_grpc.add_LedgerServicer_to_server(node, server)
    node.port = server.add_insecure_port("localhost:0")
    server.start()
    yield node
    server.stop(None)


def program(node: Listing, story: str) -> list[str]:
    start = f"""
        import asyncio, atexit, os, signal, sys, threading, meridian
        OPTIONS = dict(addresses=["localhost:{node.port}"], timeout=60)
        PAYMENT = meridian.Transfer(1, {{1: -5, 2: 5}})
        def fork():
            pid = os.fork()
            signal.alarm({PATIENT})
            return pid
    """
    return [sys.executable, "-uc", textwrap.dedent(start) + textwrap.dedent(story)]


def output_of(node: Listing, story: str) -> list[str]:
    return subprocess.check_output(program(node, story), text=True, timeout=PATIENT).split()


def test_a_name_is_looked_up_after_the_main_thread_has_ended(node: Listing) -> None:
    story = """
        client = meridian.Client(**OPTIONS)
        atexit.register(lambda: print(client.transfer(PAYMENT).confirmed))
    """
    assert output_of(node, story) == ["True"]


def test_a_transfer_outlasts_any_error_in_connecting(node: Listing) -> None:
    story = """
        async def main():
            loop = asyncio.get_running_loop()
            loop.set_task_factory(getattr(asyncio, "eager_task_factory", None))
            def fail_once(*_, **__):
                del loop.create_connection
                raise MemoryError
            loop.create_connection = fail_once
            print((await meridian.AsyncClient(**OPTIONS).transfer(PAYMENT)).confirmed)
        asyncio.run(main())
    """
    assert output_of(node, story) == ["True"]


def test_a_worker_pays_although_it_has_its_ancestors_process_id(node: Listing) -> None:
    story = """
        os.getpid = lambda: 7
        client = meridian.Client(**OPTIONS)
        if fork():
            os.wait()
        else:
            print(client.transfer(PAYMENT).confirmed)
    """
    assert output_of(node, story) == ["True"]


def test_a_child_is_refused_its_parents_listing_and_does_not_spoil_it(node: Listing) -> None:
    story = """
        client = meridian.Client(**OPTIONS)
        next(rows := client.every_balance())
        if fork():
            os.wait()
        try:
            print(1 + sum(1 for _ in rows))
        except meridian.Refused as error:
            print("fork" in str(error))
    """
    assert output_of(node, story) == ["True", str(PARTS * ROWS)]


def test_an_idle_worker_pays_after_all_nodes_were_replaced(node: Listing) -> None:
    old, server = StandIn(), grpc.server(ThreadPoolExecutor(8))
    members = ledger.Members(cluster_id="c", regions=1, shards=1, groups=1)
    old.Routes = lambda *_: ledger.RoutesReply(members=members)
    ledger_pb2_grpc.add_LedgerServicer_to_server(old, server)
    old.port = server.add_insecure_port("localhost:0")
    members.nodes.add(name="old", address=f"localhost:{old.port}")
    server.start()
    story = """
        client = meridian.Client(**OPTIONS | {"timeout": 10})
        if fork():
            os.wait()
        else:
            os.closerange(3, 1000)
            print("forked")
            input()
            print(client.transfer(PAYMENT).confirmed)
    """
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(program(old, story), **pipes) as parent:
        assert parent.stdout.readline() == "forked\n"
        members.epoch, members.nodes[0].retired = 1, True
        members.nodes.add(name="new", address=f"localhost:{node.port}")
        assert node.was_asked_for_routes.wait(60)
        server.stop(None).wait()
        assert parent.communicate("\n", PATIENT)[0] == "True\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has no loop before a call")
def test_known_bug_an_idle_worker_whose_parent_has_ended_misses_changes(node: Listing) -> None:
    story = """
        client = meridian.Client(**OPTIONS)
        if not fork():
            sys.stdin.read()
    """
    with subprocess.Popen(program(node, story), stdin=subprocess.PIPE) as parent:
        parent.wait()
        node.was_asked_for_routes.clear()
        # The first question may be a late one of the parent's.
        assert node.was_asked_for_routes.wait(60)
        node.was_asked_for_routes.clear()
        assert node.was_asked_for_routes.wait(60)
