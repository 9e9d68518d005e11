"""The client and the examples against a real cluster, with TLS and tokens."""

import json
import os
import signal
import subprocess
import sys
import threading
import time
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
    payers, each, under_way = range(100, 116), 20, threading.Event()
    before = client.balances(payers).balances

    def pay(payer):
        for number in range(each):
            assert client.transfer(
                Transfer(fault * 100 + number, {payer: -1, payer + 50: 1})
            ).confirmed
            under_way.set()

    try:
        with ThreadPoolExecutor(len(payers)) as pool:
            paying = pool.map(pay, payers)
            under_way.wait(PATIENT)
            os.kill(pid, fault)
            list(paying)
        assert client.balances(payers).balances == {payer: before[payer] - each for payer in payers}
        assert client.audit().adds_up
    finally:
        if fault == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)
