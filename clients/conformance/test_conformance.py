"""What every client must do. Those with faults run all clients at once, on wallets of their own."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import CLIENTS, Cluster, Driver, local_cluster, pause, wait_until

BALANCE = 1_000_000


@pytest.fixture(scope="module")
def healthy(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("healthy"), "--shards", 12) as cluster:
        yield cluster


@contextlib.contextmanager
def funded_cluster(folder):
    with local_cluster(folder, "--shards", 12, "--lanes", 1) as cluster:
        cluster.run("open", f"1000-{1000 * len(CLIENTS) + 999}", "--balance", BALANCE)
        yield cluster


@pytest.fixture
def cluster(tmp_path):
    with funded_cluster(tmp_path) as cluster:
        yield cluster


def base_of(driver):
    return 1000 * (1 + CLIENTS.index(driver.name))


def connected_to_every_node(cluster, **options):
    drivers = [cluster.driver(name, **options) for name in CLIENTS]
    for driver in drivers:
        for _ in range(2):
            while not all(
                it.startswith("confirmed") for it in driver.ask("many", 1, 100, base_of(driver))
            ):
                pass
    return drivers


def committed(cluster, driver):
    """What the journal has of this client's transfers, by id, in the driver's words."""
    commits = cluster.json("journal", "--timeout", "2m")["commits"]
    own = [it for it in commits if 0 <= it["owner"] - base_of(driver) < 1000]
    by_id = {int(it["id"]): f"confirmed {it['ts']}" for it in own}
    assert len(by_id) == len(own)
    return {id: line for id, line in by_id.items() if id > 100}


@contextlib.contextmanager
def paying_on_slow_disks(cluster, drivers, count):
    """Each client sends `count` transfers over and over, so no cluster can finish before a fault.

    The block begins once some of each client's are paid, and when it ends they start no more.
    It is given a future for each client, of what that one was told, by id.
    """
    is_over, pool = threading.Event(), ThreadPoolExecutor(len(drivers))

    def pay(driver):
        told = []
        while not is_over.is_set():
            more = driver.ask("many", 1000 + len(told), count, base_of(driver))
            assert len(more) == count, driver.name
            told += more
        return dict(enumerate(told, 1000))

    def have_all_paid():
        payers = map(base_of, drivers)
        return BALANCE - 1 not in cluster.json("balance", *payers, "--timeout", "2m")["balances"]

    for node in range(3):
        cluster.run("fault", f"node{node}", "slow-disk", "100ms")
    try:
        results = [pool.submit(pay, driver) for driver in drivers]
        wait_until("every client has paid", have_all_paid)
        yield results
    finally:
        is_over.set()
        pool.shutdown(wait=False)


@pytest.mark.parametrize("name", CLIENTS)
def test_a_payment_is_seen_by_every_kind_of_read(healthy, name):
    client = healthy.driver(name)
    a, id = 2**64 - base_of(client), 2**128 - 1
    assert client.ask("open", a, a + 2, 100) == ["3"]
    [paid] = client.ask("transfer", id, f"{a + 1}:-30", f"{a}:29", f"{a + 2}:1")
    at = int(paid.removeprefix("confirmed "))
    assert client.ask("transfer", id, f"{a}:29", f"{a + 2}:1", f"{a + 1}:-30") == [paid]
    assert healthy.json("lookup", "--owner", a + 1, "--id", id)["ts"] == str(at)

    assert int(client.ask("now")[0]) > at
    assert client.ask("lookup", a + 1, id) == [paid]
    assert client.ask("lookup", a, id) == ["nothing"]
    assert client.ask("balances", 0, a + 1, a)[0].split()[1:] == ["70", "129"]
    leased_at, *leased = client.ask("balances", "leased", a + 1, a)[0].split()
    assert int(leased_at) > at and leased == ["70", "129"]
    assert client.ask("settled", a) == ["129 0 0"]
    assert client.ask("balances", at - 1, a) == [f"{at - 1} 100"]
    cursor = healthy.json("statement", a)["postings"][0]["cursor"]
    assert client.ask("statement", a) == [f"{at} {a + 1} {id} {cursor}"]
    assert client.ask("journal")[-1:] == client.ask("statement", a)
    audit = healthy.json("audit")
    assert client.ask("audit") == [f"{audit['wallets']} {audit['total']}"]
    assert f"{a} 129" in client.ask("every")


@pytest.mark.parametrize("name", CLIENTS)
def test_each_failure_has_its_class(healthy, name):
    client = healthy.driver(name)
    a = 100 * base_of(client)
    client.ask("open", a, a + 1, 10)
    [declined] = client.ask("transfer", 1, f"{a}:-11", f"{a + 1}:11")
    assert declined.split()[::2] == ["declined", str(a)]
    assert client.ask("lookup", a, 1) == [declined]
    assert client.ask("transfer", 1, f"{a}:-1", f"{a + 1}:1") == ["conflict"]
    for command in [
        f"transfer 2 {a}:-1 {a + 1}:2",
        f"transfer 2 {a}:-1 {a + 2}:1",
        f"open {a} {a} 11",
        f"balances {int(time.time())} {a}",
        f"statement {a + 2}",
        "journal p123",
    ]:
        assert client.ask(command) == ["invalid"], command
    limited = healthy.driver(name, healthy.token(f"{name}-shop", "payer", "--debits", a))
    assert limited.ask("transfer", 2, f"{a}:1", f"{a + 1}:-1") == ["denied"]
    auditor = healthy.driver(name, healthy.token(f"{name}-auditor", "auditor"))
    assert auditor.ask("transfer", 2, f"{a}:-1", f"{a + 1}:1") == ["denied"]
    assert auditor.ask("open", a + 2, a + 2, 0) == ["denied"]
    assert auditor.ask("balances", 0, a)[0].split()[1:] == ["10"]


@pytest.mark.parametrize("name", CLIENTS)
def test_a_reader_resumes_between_commits_of_one_timestamp(healthy, name):
    client = healthy.driver(name)
    client.ask("open", base_of(client), base_of(client) + 199, BALANCE)
    times = []
    while len(set(times)) == len(times):
        client.ask("many", 1 + len(times), 5_000, base_of(client))
        rows = client.ask("journal")
        times = [row.split()[0] for row in rows]
    tie = next(at for at in range(len(rows)) if times[at] == times[at + 1])
    assert client.ask("journal", rows[tie].split()[3]) == rows[tie + 1 :]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_every_retry_has_the_same_id_when_a_node_is_lost(cluster, fault):
    drivers, [pid, *_] = connected_to_every_node(cluster), cluster.pids()
    with paying_on_slow_disks(cluster, drivers, 20_000) as results:
        os.kill(pid, fault)
    try:
        for node in (1, 2):
            cluster.run("fault", f"node{node}", "heal")
        for driver, told in zip(drivers, results, strict=True):
            assert told.result() == committed(cluster, driver), driver.name
    finally:
        if fault == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)


def stall_transfers(cluster):
    """Returns once transfers wait for syncs that outlast their deadlines."""
    for node in range(3):
        cluster.run("fault", f"node{node}", "slow-disk", "10s")

    def is_stalled():
        waits = [cluster.metric(node, "disk_wait_seconds") for node in range(3)]
        under_way = sum(cluster.metric(node, "requests_under_way") for node in range(3))
        return sorted(waits)[1] > 0.3 and under_way > 0

    wait_until("transfers wait for most disks", is_stalled)


def kill_all_nodes_and_judge(cluster, is_stalled):
    """Returns what each client was told."""
    drivers, pids = connected_to_every_node(cluster, timeout_ms=2_000), cluster.pids()
    with paying_on_slow_disks(cluster, drivers, 16_000) as results:
        if is_stalled:
            stall_transfers(cluster)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
    results = [told.result() for told in results]
    cluster.up()
    judge(cluster, drivers, results, "refused")
    return results


def judge(
    cluster: Cluster, drivers: list[Driver], results: list[dict[int, str]], no_effect: str
) -> None:
    """Each transfer was called what the journal has, or unknown, or if it is unpaid `no_effect`."""
    for driver, told in zip(drivers, results, strict=True):
        truth = committed(cluster, driver)
        assert truth.keys() <= told.keys(), driver.name
        wrong = {
            id: it for id, it in told.items() if it not in ("unknown", truth.get(id, no_effect))
        }
        assert not wrong, driver.name


def test_nothing_that_was_called_denied_is_paid_when_its_token_is_revoked(cluster: Cluster) -> None:
    drivers = connected_to_every_node(cluster, token=cluster.token("shop", "payer"))
    with paying_on_slow_disks(cluster, drivers, 16_000) as results:
        cluster.run("token", "revoke", "shop")
    judge(cluster, drivers, [told.result() for told in results], "denied")


def test_nothing_that_was_called_refused_is_paid_when_all_nodes_are_killed(cluster):
    results = kill_all_nodes_and_judge(cluster, is_stalled=True)
    assert any("unknown" in told.values() for told in results)


def test_no_refused_transfer_is_paid_when_all_nodes_are_killed_while_answers_flow(cluster):
    """A stall alone can put a try in doubt. Here only the broken connections do."""
    kill_all_nodes_and_judge(cluster, is_stalled=False)


def test_a_transfer_that_left_stays_unknown_although_no_later_try_can_connect(cluster):
    drivers, pids = connected_to_every_node(cluster, timeout_ms=4_000), cluster.pids()

    def pay(id):
        for driver in drivers:
            driver.send("transfer", id, f"{base_of(driver)}:-1", f"{base_of(driver) + 1}:1")

    def results():
        return {driver.name: driver.receive()[0].split()[0] for driver in drivers}

    for pid in pids:
        pause(pid)
    pay(201)
    time.sleep(2)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    assert results() == dict.fromkeys(CLIENTS, "unknown")
    pay(202)
    assert results() == dict.fromkeys(CLIENTS, "refused")

    cluster.up()
    pay(201)
    assert results() == dict.fromkeys(CLIENTS, "confirmed")
    assert all(committed(cluster, driver).keys() == {201} for driver in drivers)


def test_an_idle_client_outlives_every_node_that_it_first_knew(cluster):
    drivers = connected_to_every_node(cluster)
    cluster.run("add-node", "--count", 3, "--timeout-s", 120)
    time.sleep(11)  # An idle client asks for changes every 5 s.
    cluster.run("drain", "node0", "node1", "node2", "--timeout-s", 120)
    for driver in drivers:
        told = dict(enumerate(driver.ask("many", 1000, 100, base_of(driver)), 1000))
        assert told == committed(cluster, driver), driver.name
