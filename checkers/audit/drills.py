"""Checks, under faults, what is promised of the product's own clients and commands.

They need the conformance suite's drivers, so run them through that:

    clients/conformance/check ../../checkers/audit/drills.py -k drill -rP
"""

import collections
import concurrent.futures
import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import CLIENTS, Cluster, local_cluster

SHAPE = ["--lanes", "1"]
if "BASE_PORT" in os.environ:
    SHAPE += ["--base-port", os.environ["BASE_PORT"]]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with local_cluster(tmp_path / "cluster", *SHAPE) as it:
        yield it


def start(folder: Path, *words: object) -> subprocess.Popen[bytes]:
    flags = ["--json", "--cluster", str(folder / "cluster/cluster.toml")]
    command = [os.environ["MERIDIAN"], *map(str, words), *flags]
    return subprocess.Popen(command, stdout=subprocess.PIPE)


@contextlib.contextmanager
def faults(cluster: Cluster) -> Iterator[None]:
    """Meanwhile one, two or all nodes are killed or paused, again and again."""
    over = threading.Event()

    def strike() -> None:
        while not over.wait(1):
            victims = random.sample(cluster.pids(), random.choice([1, 1, 2, 2, 3]))
            first, then = random.choice(
                [(signal.SIGKILL, 0), (signal.SIGSTOP, signal.SIGCONT), (signal.SIGSTOP, 9)]
            )
            for pid in victims:
                os.kill(pid, first)
            time.sleep(random.uniform(0.1, 2.5))
            for pid in victims if then else []:
                os.kill(pid, then)
            time.sleep(0.5)
            cluster.up()

    with concurrent.futures.ThreadPoolExecutor() as pool:
        striking = pool.submit(strike)
        try:
            yield
        finally:
            over.set()
            striking.result()


def test_drill_each_client_says_truly_what_became_of_a_transfer(cluster: Cluster) -> None:
    cluster.run("open", "1-200", "--currency", "EUR", "--balance", 10**9)
    told: dict[int, tuple[str, list[str]]] = {}
    ids, ends = itertools.count(100, 100), time.monotonic() + 90

    def pay(name: str, timeout_ms: int) -> None:
        driver = cluster.driver(name, timeout_ms=timeout_ms)
        while time.monotonic() < ends:
            first = next(ids)
            call = random.choice([("many", first, 50, 1), ("transfer", first, "1:-1", "2:1")])
            for i, line in enumerate(driver.ask(*call)):
                told[first + i] = name, line.split()

    with faults(cluster), concurrent.futures.ThreadPoolExecutor(2 * len(CLIENTS)) as pool:
        for payer in [pool.submit(pay, name, ms) for name in CLIENTS for ms in (300, 1500)]:
            payer.result()
    journal = cluster.json("journal")["commits"]
    stamps = {int(row["id"]): row["ts"] for row in journal}
    assert len(stamps) == len(journal) and stamps.keys() <= told.keys()
    for number, (name, (word, *rest)) in told.items():
        if word != "unknown":
            expected = {"confirmed": rest, "refused": ["None"]}[word]
            assert [str(stamps.get(number))] == expected, f"{name} called {number} {word}"
    tally = collections.Counter((name, words[0]) for name, words in told.values())
    print(sorted(tally.items()))
    assert all(tally[name, "confirmed"] and tally[name, "unknown"] for name in CLIENTS)


def test_drill_an_import_that_is_killed_pays_each_row_once_and_in_order(
    cluster: Cluster, tmp_path: Path
) -> None:
    """Each row spends all that its payer has, so one that comes too early is declined."""
    wallets, count = range(1, 5001), 300_000
    cluster.run("open", f"1-{wallets[-1]}", "--currency", "EUR", "--balance", 10)
    balances, lines = dict.fromkeys(wallets, 10), ["id,from,to,amount"]
    while len(lines) <= count:
        payer, payee = random.sample(wallets, 2)
        if amount := random.choice([balances[payer], balances[payer] // 2]):
            balances[payer] -= amount
            balances[payee] += amount
            lines.append(f"{len(lines)},{payer},{payee},{amount}")
    file = tmp_path / "rows.csv"
    file.write_text("\n".join(lines))
    with faults(cluster):
        for runs in itertools.count(1):
            with start(tmp_path, "import", file) as importing:
                try:
                    said = importing.communicate(timeout=1.5 * runs)[0]
                except subprocess.TimeoutExpired:
                    importing.kill()
                    continue
            assert not json.loads(said).get("declined"), said[:500]
            if importing.returncode == 0:
                break
    journal = cluster.json("journal")["commits"]
    assert sorted(int(row["id"]) for row in journal) == list(range(1, count + 1))
    last: dict[int, int] = {}
    for row in journal:
        for wallet, _ in row["legs"]:
            assert last.get(wallet, 0) < int(row["id"])
            last[wallet] = int(row["id"])
    print(f"{count} rows took {runs} runs")


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_drill_the_loss_of_a_node_costs_the_rust_client_a_short_wait(
    cluster: Cluster, tmp_path: Path, fault: int
) -> None:
    """It judges waits, so it needs a quiet host."""
    load = ["--workload", "uniform", "--wallets", 10_000, "--rate", 20_000, "--seconds", 4]
    cluster.run("open", "20001-20100", "--currency", "CHF", "--balance", 10**9)
    ids, pipeline, single = itertools.count(1), [], []
    for node in range(3):
        victim, driver, waits = cluster.pids()[node], cluster.driver("rust"), []
        with start(tmp_path, "bench", *load) as bench:
            threading.Timer(2, os.kill, [victim, fault]).start()
            ends = time.monotonic() + 5
            while time.monotonic() < ends:
                payer, payee = random.sample(range(20_001, 20_101), 2)
                said = driver.ask("transfer", next(ids), f"{payer}:-1", f"{payee}:1")
                assert said[0].startswith("confirmed")
                waits.append(driver.micros // 1000)
            if fault == signal.SIGSTOP:
                os.kill(victim, signal.SIGCONT)
            report = json.loads(bench.communicate()[0])
        assert bench.returncode == 0 and report["missed"] == 0
        pipeline.append(round(report["longest_gap_ms"]))
        single.append(max(waits))
        cluster.up()
    print(f"the longest waits were {pipeline} ms in the pipeline, and {single} for single calls")
    assert max(pipeline) <= 250 and max(single) <= 400


def test_drill_a_ledger_of_the_first_release_migrates_whole(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """MERIDIAN_FIRST names a binary of 0.1.0. Its nodes are killed under load."""
    present, history = os.environ["MERIDIAN"], tmp_path / "history.jsonl"
    monkeypatch.setenv("MERIDIAN", os.environ["MERIDIAN_FIRST"])
    with local_cluster(tmp_path / "cluster", *SHAPE) as cluster:
        load = [
            "--workload",
            "contended",
            "--wallets",
            500,
            "--rate",
            5000,
            "--seconds",
            12,
            "--deadline",
            1,
        ]
        with start(tmp_path, "bench", *load, "--patience", 1, "--history", history) as bench:
            time.sleep(10)
            for pid in cluster.pids():
                os.kill(pid, signal.SIGKILL)
            bench.communicate()
        cluster.run("down", "--dir", tmp_path / "cluster")
        monkeypatch.setenv("MERIDIAN", present)
        cluster.run("migrate", "--dir", tmp_path / "cluster")
        cluster.up()
        events = map(json.loads, cluster.run("feed", "--until", "now", "--json").splitlines())
        decided = {
            (int(it["id"]), int(it.get("declined_ts", it["ts"]))): it for it in events if "id" in it
        }
        answers = [json.loads(line) for line in history.read_text().splitlines()]
        told = [it for it in answers if it["op"] == "transfer" and "ts" in it]
        reads = [it for it in answers if it["op"] == "read" and it["outcome"] == "ok"]
        for it in told:
            event = decided[it["id"], it["ts"]]
            assert (event["kind"] == "commit") == (it["outcome"] == "confirmed")
            assert sorted(event["legs"]) == sorted(it["legs"])
        driver = cluster.driver("rust")
        for it in random.sample([it for it in told if "owner" not in it], 1000):
            again = driver.ask("transfer", it["id"], *(f"{w}:{change}" for w, change in it["legs"]))
            assert again[0].split()[:2] == [it["outcome"], str(it["ts"])]
        for it in random.sample(reads, 1000):
            again = driver.ask("balances", it["ts"], *it["wallets"])
            assert list(map(int, again[0].split())) == [it["ts"], *it["balances"]]
        print(
            f"{len(told)} outcomes are in the feed, and 1,000 resends and past reads are the same"
        )
