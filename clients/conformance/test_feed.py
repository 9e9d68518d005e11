"""The feed, and statements from the newest line, in every client."""

import json
import os
import signal

import pytest

from harness import CLIENTS, local_cluster


@pytest.fixture
def cluster(tmp_path):
    with local_cluster(tmp_path, "--shards", 12, "--lanes", 1) as cluster:
        cluster.run("open", "1000-1199", "--balance", 30)
        yield cluster


def in_drivers_words(event):
    what = len(event["wallets"]) if event["kind"] == "open" else event["id"]
    return f"{event['ts']} {event['cursor']} {event['kind']} {event['currency']} {what}"


def test_a_consumer_gets_each_event_of_its_partition_once_while_nodes_are_killed(cluster):
    payer, drivers = cluster.driver("rust"), [cluster.driver(name) for name in CLIENTS]
    until = max(int(driver.ask("now")[0]) for driver in drivers) + 10 * 10**9
    for driver in drivers:
        driver.send("feed", 1, 2, until)
    for node, pid in enumerate(cluster.pids()):
        payer.send("many", 1 + 2_000 * node, 2_000, 1000)
        os.kill(pid, signal.SIGKILL)
        payer.receive()
        cluster.up()
    printed = cluster.run("feed", "--part", "1/2", "--until", until, "--timeout", "2m", "--json")
    events = map(json.loads, printed.splitlines())
    due = [in_drivers_words(event) for event in events if event["kind"] != "complete"]
    for driver in drivers:
        lines = driver.receive()
        assert [line for line in lines if "complete" not in line] == due, driver.name
        assert lines[-1].split()[::2] == [str(until), "complete"]
        assert driver.ask("feed", 1, 2, until, lines[-1].split()[1]) == []
        cursor = due[1].split()[1]
        rest = driver.ask("feed", 1, 2, until, cursor)
        assert [line for line in rest if "complete" not in line] == due[2:], driver.name
        assert driver.ask("feed", 0, 2, until, cursor) == ["invalid"]


def test_a_statement_pages_from_its_newest_line_with_references(cluster):
    for id in range(1, 6):
        cluster.run("transfer", "--id", id, "--reference", f"r{id}", f"{1000 + id}:-1", "1000:1")
    for driver in map(cluster.driver, CLIENTS):
        page = driver.ask("newest", 1000, 3)
        page += driver.ask("newest", 1000, 3, page[-1].split()[3])
        assert [line.split()[4] for line in page] == ["r5", "r4", "r3", "r2", "r1"], driver.name
        assert driver.ask("references", 1000) == ["r1", "r2", "r3", "r4", "r5"], driver.name
