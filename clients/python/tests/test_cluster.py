"""The client and the examples against a real cluster, with TLS and tokens."""

import asyncio
import json
import multiprocessing
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import tomllib
import unittest.mock
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from functools import partial
from pathlib import Path

import pytest

import meridian
from meridian import Transfer

EXAMPLES = Path(__file__).parent.parent / "examples"
PATIENT = 120


def command(*args):
    done = subprocess.run([os.environ["MERIDIAN"], *map(str, args)], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    try:
        command("up", "--dir", folder, "--shards", 8, "--detach")
        yield folder / "cluster.toml"
    finally:
        command("down", "--dir", folder)


@pytest.fixture(scope="module")
def client(cluster):
    with meridian.Client(cluster, role="operator", timeout=PATIENT) as client:
        client.open_wallets(range(1, 201), "EUR", balance=1_000)
        yield client


def test_a_transfer_is_seen_by_every_kind_of_read(client):
    transfer = Transfer(2**128 - 1, {1: -50, 2: 49, 3: 1}, owner=2, currency="EUR", reference="é")
    outcome = client.transfer(transfer)
    assert outcome.confirmed and client.transfer(transfer) == outcome
    at = outcome.timestamp

    assert client.now().earliest > at
    assert client.lookup(2, transfer.id) == meridian.Lookup("final", transfer, outcome)
    assert client.lookup(1, transfer.id).state == "nothing"
    assert client.balances([3, 1]).balances == {1: 950, 3: 1001}
    assert client.balances([1], at=at - 1).balances == {1: 1000}
    assert list(client.statement(1)) == [meridian.Posting(at, 2, transfer.id, -50, 950)]
    assert list(client.journal(after=at - 1, until=at)) == [meridian.Commit(at, transfer)]
    assert meridian.WalletBalance(2, "EUR", 1049) in client.every_balance(at)
    assert client.audit().totals["EUR"] == meridian.Total(200, 200_000, 200_000)


def test_a_reader_resumes_after_a_cursor_or_a_time(client):
    start = datetime.fromtimestamp(client.now().earliest / 1e9, timezone(timedelta(hours=1)))
    for id in range(3):
        client.transfer(Transfer(id, {40: -1, 41: 1}))
    for read in (client.journal, partial(client.statement, 40)):
        first, *rest = read(after=start)
        assert len(rest) == 2 and list(read(after=first.cursor)) == rest
        with pytest.raises(meridian.Invalid) as raised:
            list(read(after=first.cursor[:-1]))
        assert raised.value.kind == "CURSOR"


def test_a_time_that_could_be_misread_is_refused(client):
    with pytest.raises(meridian.Invalid) as raised:
        client.audit(at=int(time.time()))
    assert raised.value.kind == "ANCIENT_TIMESTAMP"
    with pytest.raises(TypeError, match="nanoseconds"):
        client.balances([1], at=time.time())
    with pytest.raises(ValueError, match="time zone"):
        client.audit(at=datetime.now())


def test_each_failure_has_its_own_exception(client, cluster):
    assert client.transfer(Transfer(1, {10: -1_001, 11: 1_001})).declined_wallet == 10
    with pytest.raises(meridian.Conflict):
        client.transfer(Transfer(1, {10: -1, 11: 1}))
    for legs, kind in [({10: -1, 11: 2}, "UNBALANCED"), ({10: -1, 999: 1}, "UNKNOWN_WALLET")]:
        with pytest.raises(meridian.Invalid) as raised:
            client.transfer(Transfer(2, legs))
        assert raised.value.kind == kind
    for credentials in [{"role": "auditor"}, {"token": "not the right one"}]:
        with meridian.Client(cluster, timeout=PATIENT, **credentials) as weak:
            with pytest.raises(meridian.Denied):
                weak.transfer(Transfer(3, {10: -1, 11: 1}))


def test_many_transfers_each_get_their_own_result(client):
    transfers = [Transfer(id, {50: -1, 51: 1}) for id in range(10_000)]
    bad = [{50: -1.0, 51: 1.0}, {-1: -1, 51: 1}, {50: -1, 999: 1}, {50: 0}]
    results = client.transfer_many([*(Transfer(10**6, legs) for legs in bad), *transfers])
    kinds = [result.error.kind for result in results[:4]]
    assert kinds == ["MALFORMED", "MALFORMED", "UNKNOWN_WALLET", "LEG_COUNT"]
    assert sum(map(bool, results)) == 1_000
    assert client.transfer_many(transfers) == results[4:]
    assert client.balances([50, 51]).balances == {50: 0, 51: 2_000}


def test_an_async_client_needs_only_an_address_a_ca_and_a_token(client, cluster):
    secrets, nodes = cluster.parent / "secrets", tomllib.loads(cluster.read_text())["nodes"]
    options = {"ca": secrets / "ca.pem", "token": (secrets / "payer.token").read_text()}

    async def pay():
        async with meridian.AsyncClient(addresses=addresses, timeout=PATIENT, **options) as client:
            transfers = [Transfer(id, {60: -1, 61: 1}) for id in range(100)]
            assert all(await asyncio.gather(*map(client.transfer, transfers)))
            return [posting.balance_after async for posting in client.statement(61)]

    # It never listens, and nobody else can while it has the port.
    with socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        addresses = [f"127.0.0.1:{dead.getsockname()[1]}", nodes[1]["api"]]
        assert asyncio.run(pay()) == list(range(1_001, 1_101))


def test_a_client_goes_on_with_a_token_that_has_replaced_its_own(client, cluster, tmp_path):
    def token(*words):
        command("token", *words, "--cluster", cluster)

    file = tmp_path / "shop.token"
    token("add", "old", "--role", "payer", "--out", file)
    with meridian.Client(cluster, token=file, timeout=PATIENT) as shop:
        assert shop.transfer(Transfer(1, {80: -1, 81: 1}))
        token("add", "new", "--role", "payer", "--out", file)
        token("revoke", "old")
        time.sleep(1)
        assert shop.transfer(Transfer(2, {80: -1, 81: 1}))


def test_a_feed_goes_on_if_its_token_is_revoked_right_after_it_was_replaced(cluster, tmp_path):
    def token(*words):
        command("token", *words, "--cluster", cluster)

    file, successor = tmp_path / "reader.token", tmp_path / "successor.token"
    token("add", "reader", "--role", "auditor", "--out", file)
    token("add", "successor", "--role", "auditor", "--out", successor)
    with (
        unittest.mock.patch("meridian._files._KEPT_FOR", float("inf")),
        meridian.Client(cluster, token=file, timeout=PATIENT) as reader,
        meridian.Client(cluster, timeout=PATIENT) as other,
    ):
        events = reader.feed()
        next(events)
        successor.replace(file)
        token("revoke", "reader")
        revoked = other.now().latest + 10**9
        assert any(event.timestamp > revoked for event in events)


def test_an_empty_token_is_not_replaced_by_a_stronger_one_that_is_at_hand(cluster, tmp_path):
    (tmp_path / "shop.token").touch()
    for token in (tmp_path / "shop.token", ""):
        with pytest.raises(meridian.Denied, match="empty"):
            meridian.Client(cluster, token=token)


def test_it_reads_files_as_people_save_them(client, cluster, tmp_path):
    shutil.copytree(cluster.parent / "secrets", tmp_path / "secrets")
    head, rest = cluster.read_text().split("[settings]\n")
    settings, rest = rest.split("\n\n", 1)
    # An inline table of several lines is new in TOML 1.1.
    table = "settings = {\n" + "".join(f"{line},\n" for line in settings.splitlines()) + "}\n"
    (tmp_path / "cluster.toml").write_text(f"# Zürich\n{head}{table}{rest}", encoding="utf-8")
    command("now", "--cluster", tmp_path / "cluster.toml")
    for name in ["cluster.toml", "secrets/ca.pem", "secrets/payer.token"]:
        file = tmp_path / name
        file.write_text(file.read_text(encoding="utf-8"), encoding="utf-8-sig", newline="\r\n")
    with meridian.Client(tmp_path / "cluster.toml", timeout=PATIENT) as copy:
        assert copy.balances([199]).balances == {199: 1_000}


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_worker_can_use_the_client_that_its_parent_goes_on_using(client):
    def pay(id):
        assert client.transfer(Transfer(id, {70: -1, 71: 1}))

    pay(0)
    fork = multiprocessing.get_context("fork")
    workers = [fork.Process(target=pay, args=[id], daemon=True) for id in range(1, 5)]
    for worker in workers:
        worker.start()
        pay(worker.pid + 10)
    for worker in workers:
        worker.join(PATIENT)
    assert [worker.exitcode for worker in workers] == [0] * 4
    assert client.balances([71]).balances == {71: 1_009}


def test_the_payment_service_takes_an_order_once(client, cluster):
    arguments = [EXAMPLES / "payment_service.py", cluster, "--merchant", "20", "--port", "0"]
    service = subprocess.Popen([sys.executable, *arguments], stdout=subprocess.PIPE, text=True)

    def pay(attempt, payer, amount):
        body = json.dumps({"order": "A", "attempt": attempt, "payer": payer, "amount": amount})
        try:
            return urllib.request.urlopen(url, body.encode()).status
        except urllib.error.HTTPError as error:
            return error.code

    try:
        url = service.stdout.readline().strip()
        tries = [(1, 21, 5_000), (2, 21, 5), (2, 21, 5), (2, 22, 5), (3, 22, 5), (1, 21, -5)]
        assert [pay(*payment) for payment in tries] == [402, 200, 200, 409, 409, 400]
    finally:
        service.kill()
        service.wait()
    assert client.balances([20, 21, 22]).balances == {20: 1005, 21: 995, 22: 1000}


def test_the_auditor_reconciles(client, cluster):
    client.transfer(Transfer(1, {30: -5, 31: 5}))
    for seconds in ("3600", "0.5"):
        arguments = [EXAMPLES / "reconcile.py", cluster, "--seconds", seconds]
        subprocess.run([sys.executable, *arguments], check=True)


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_transfers_apply_once_through_the_loss_of_a_node(client, cluster, fault):
    pid = json.loads(command("status", "--cluster", cluster, "--json"))["nodes"][0]["pid"]
    payers, under_way, is_lost = range(100, 116), threading.Event(), threading.Event()
    before = client.balances(payers).balances

    def pay(payer):
        """It goes on until 20 transfers after the loss, and returns how many it made."""
        paid = since_the_loss = 0
        while since_the_loss < 20:
            if paid == 400:  # Its funds must last for both faults.
                is_lost.wait(PATIENT)
            since_the_loss += is_lost.is_set()
            transfer = Transfer(fault * 1_000 + paid, {payer: -1, payer + 50: 1})
            assert client.transfer(transfer).confirmed
            paid += 1
            under_way.set()
        return paid

    try:
        with ThreadPoolExecutor(len(payers)) as pool:
            paying = pool.map(pay, payers)
            under_way.wait(PATIENT)
            os.kill(pid, fault)
            is_lost.set()
            due = {payer: before[payer] - paid for payer, paid in zip(payers, paying, strict=True)}
        assert client.balances(payers).balances == due
        assert client.audit().adds_up
    finally:
        if fault == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)


def test_an_invalid_operation_names_the_wallet_at_fault(client):
    assert client.transfer(Transfer(7_001, {191: -5, 192: 5})).confirmed
    original = meridian.Identity(191, 7_001)
    for operation, kind, wallet in (
        (Transfer(7_002, {193: -1, 191: 1}, refunds=original), "LEG_NOT_ALLOWED", 193),
        (meridian.Capture(7_003, original, owner=192), "WRONG_OWNER", 191),
    ):
        with pytest.raises(meridian.Invalid) as raised:
            client.apply(operation)
        assert (raised.value.kind, raised.value.wallet) == (kind, wallet)
