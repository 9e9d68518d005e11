"""`feed --to kafka://`, against a real broker."""

import itertools
import json
import os
import random
import signal
import struct
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from confluent_kafka import Producer, TopicPartition
from confluent_kafka.admin import NewPartitions

from broker import END_TXN, LIST_OFFSETS, PRODUCE, Broker, Relay, Request
from conftest import PATIENCE, Ledger, wait_until

Period = tuple[str | int, ...]


@pytest.fixture(scope="module")
def broker(tmp_path_factory):
    broker = Broker(tmp_path_factory.mktemp("kafka"))
    try:
        broker.start()
        yield broker
    finally:
        broker.kill()


@pytest.fixture
def relay(broker: Broker) -> Iterator[Relay]:
    yield broker.relay
    broker.relay.fault = None


@pytest.fixture(scope="module")
def backlog(ledger: Ledger) -> Period:
    """A period with enough for several transactions."""
    after = ledger.now()
    ledger.pay(6_000)
    return "--after", after, "--until", ledger.now()


def by_wallet(events):
    due = defaultdict(list)
    for event in events:
        for wallet in event.get("wallets", []):
            due[wallet].append({**event, "wallets": [wallet]})
        for leg in event.get("legs", []):
            due[leg[0]].append({**event, "legs": [leg]})
    return due


def test_each_event_comes_once_and_in_order_while_sinks_a_node_and_the_broker_are_killed(
    ledger, broker
):
    broker.create("wallets", 4)
    sinks = [
        ("feed", "--to", broker.url("all")),
        ("feed", "--to", broker.url("wallets"), "--by", "wallet"),
        ("feed", "--to", broker.url("parts"), "--part", "0/2"),
        ("feed", "--to", broker.url("parts"), "--part", "1/2"),
    ]
    with ledger.paying():
        for turn in range(6):
            running = [ledger.start(*it) for it in sinks]
            broker.wait_for_sinks(all=1, wallets=1, parts=2)
            if turn == 1:
                node = json.loads(ledger.run("status", "--json"))["nodes"][0]
                os.kill(node["pid"], signal.SIGKILL)
                broker.wait_for_sinks(all=1, wallets=1, parts=2)
                ledger.up()
            if turn == 3:
                broker.kill()
                broker.start()
                broker.wait_for_sinks(all=1, wallets=1, parts=2)
            for sink in running:
                time.sleep(random.random() / 10)
                assert sink.poll() is None
                sink.kill()
    until = ledger.now()
    for sink in [ledger.start(*it, "--until", until) for it in sinks]:
        assert sink.wait(PATIENCE) == 0

    events = ledger.events("--until", until)
    assert {it["kind"] for it in events} == {"open", "commit", "decline"}
    assert broker.read("all")[1] == events
    assert broker.read("wallets")[0] == by_wallet(events)
    due = defaultdict(list)
    for part in "0/2", "1/2":
        for event in ledger.events("--until", until, "--part", part):
            due[event["owner"] if "owner" in event else event["wallets"][0]].append(event)
    assert broker.read("parts")[0] == due


def test_a_cursor_that_lies_behind_anothers_open_transaction_is_waited_for(ledger, broker):
    sink = "feed", "--to", broker.url("hidden"), "--after", (after := ledger.now())
    ledger.run(*sink, "--until", ledger.now())
    ledger.pay(10)
    first = ledger.start(*sink)
    wait_until("it delivers", lambda: len(broker.read("hidden")[1]) == 10)
    other = Producer({**broker.config, "transactional.id": "another"})
    other.init_transactions(PATIENCE)
    other.begin_transaction()
    other.produce("hidden.cursors", b"", b"another", partition=0)
    other.flush(PATIENCE)
    ledger.pay(10)
    wait_until("all are committed", lambda: len(broker.read("hidden")[1]) == 20)
    first.kill()

    second = ledger.start(*sink, "--until", (until := ledger.now()))
    with pytest.raises(subprocess.TimeoutExpired):
        second.wait(3)
    other.abort_transaction(PATIENCE)
    assert second.wait(PATIENCE) == 0
    assert broker.read("hidden")[1] == ledger.events("--after", after, "--until", until)


def test_a_sink_starts_while_another_never_stops_saving_cursors(ledger, broker):
    sink = "feed", "--to", broker.url("busy"), "--kinds", "open", "--until", "now"
    ledger.run(*sink)
    other, second = Producer({**broker.config, "linger.ms": 0}), ledger.start(*sink)

    def has_ended():
        other.produce("busy.cursors", b"", b"another", partition=0)
        return second.poll() is not None

    wait_until("it has ended", has_ended)
    assert second.returncode == 0
    assert broker.read("busy")[1] == ledger.events("--kinds", "open", "--until", "now")


def test_a_second_process_stops_the_first(ledger, broker):
    sink = "feed", "--to", broker.url("twice"), "--after", (after := ledger.now())
    with ledger.paying():
        first = ledger.start(*sink, stderr=subprocess.PIPE)
        broker.wait_for_sinks(twice=1)
        second = ledger.start(*sink)
        assert "has taken over" in first.communicate(timeout=PATIENCE)[1]
        broker.wait_for_sinks(twice=1)
        assert second.poll() is None
    second.kill()
    ledger.run(*sink, "--until", (until := ledger.now()))
    assert broker.read("twice")[1] == ledger.events("--after", after, "--until", until)


def test_what_would_repeat_or_misorder_events_is_refused(ledger, broker, tmp_path):
    sink = "feed", "--to", broker.url("refused"), "--until", "now"
    ledger.run(*sink, "--after", "1s-ago", "--kinds", "void")
    assert "another number of parts" in ledger.run(*sink, "--part", "0/2", code=1)
    assert "without --part" in ledger.run(*sink, "--part", "0/2", "--by", "wallet", code=2)
    (tmp_path / "settings").write_text("\ufeff# Ours\r\nlinger.ms = 1\r\nlingre.ms=1\r\n")
    assert "`lingre.ms`" in ledger.run(*sink, "--kafka-config", tmp_path / "settings", code=1)
    assert broker.read("refused")[1] == []


def check(ledger: Ledger, broker: Broker, topic: str, *period: str | int) -> None:
    due = ledger.events(*period)
    broker.wait_for(topic, len(due))
    assert broker.read(topic)[1] == due


def check_wallets(ledger: Ledger, broker: Broker, topic: str, *period: str | int) -> None:
    due = by_wallet(ledger.events(*period))
    broker.wait_for(topic, sum(map(len, due.values())))
    assert broker.read(topic)[0] == due


def settings(folder: Path, text: str) -> tuple[str, Path]:
    (folder / "settings").write_text(text)
    return "--kafka-config", folder / "settings"


@pytest.mark.parametrize("late", [1, 2, 3, 4])
def test_a_commit_that_arrives_within_the_next_transaction_commits_none_of_it(
    ledger: Ledger, broker: Broker, relay: Relay, backlog: Period, tmp_path: Path, late: int
) -> None:
    commits, produced, is_held = itertools.count(1), itertools.count(1), threading.Event()
    is_due, has_arrived, topic = threading.Event(), threading.Event(), f"late{late}"

    def fault(request: Request) -> None:
        if request.kind == END_TXN and next(commits) == late:
            request.hang_up()
            is_held.set()
            is_due.wait(PATIENCE)
            request.edit_answer = lambda _: has_arrived.set()
        is_events = request.kind == PRODUCE and b".cursors" not in request.data[:200]
        if is_events and is_held.is_set() and next(produced) == 2:
            is_due.set()
            has_arrived.wait(PATIENCE)

    relay.fault = fault
    ledger.run("feed", "--to", relay.url(topic), *backlog, *settings(tmp_path, "batch.size=50000"))
    assert has_arrived.is_set()
    check(ledger, broker, topic, *backlog)


def test_each_record_comes_once_while_requests_are_delayed_and_lost_and_connections_break(
    ledger: Ledger, broker: Broker, relay: Relay, backlog: Period, tmp_path: Path
) -> None:
    dice, broken = random.Random(1), []

    def fault(request: Request) -> None:
        if len(broken) < 16 and dice.random() < (0.3 if request.kind == END_TXN else 0.04):
            broken.append(request.kind)
            request.hang_up()
            request.is_dropped = dice.random() < 0.3
            time.sleep(dice.choice([0, 0.2, 0.4, 0.8]))

    broker.create("rough", 3)
    sink = "feed", "--to", relay.url("rough"), "--by", "wallet", "--timeout", "2m", *backlog
    relay.fault = fault
    ledger.run(*sink, *settings(tmp_path, "batch.size=10000"))
    assert len(broken) > 5
    check_wallets(ledger, broker, "rough", *backlog)


def test_a_broker_too_slow_for_the_whole_backlog_gets_it_in_smaller_transactions(
    ledger: Ledger, broker: Broker, relay: Relay, backlog: Period, tmp_path: Path
) -> None:
    relay.fault = lambda request: time.sleep(len(request.data) / 300_000)
    slow = settings(tmp_path, "transaction.timeout.ms=2000\ncompression.type=none")
    ledger.run("feed", "--to", relay.url("slow"), *backlog, *slow)
    check(ledger, broker, "slow", *backlog)


def test_a_sink_that_is_paused_until_its_transaction_is_aborted_goes_on(
    ledger: Ledger, broker: Broker, relay: Relay, backlog: Period, tmp_path: Path
) -> None:
    produced, is_paused = itertools.count(1), threading.Event()

    def fault(request: Request) -> None:
        is_events = request.kind == PRODUCE and b".cursors" not in request.data[:200]
        if is_events and next(produced) == 2:
            sink.send_signal(signal.SIGSTOP)
            is_paused.set()

    relay.fault = fault
    brief = settings(tmp_path, "transaction.timeout.ms=2000\nqueue.buffering.max.messages=100")
    sink = ledger.start("feed", "--to", relay.url("paused"), *backlog, *brief)
    assert is_paused.wait(PATIENCE)
    time.sleep(3)
    sink.send_signal(signal.SIGCONT)
    assert sink.wait(PATIENCE) == 0
    check(ledger, broker, "paused", *backlog)


def test_batches_shrink_to_a_topics_limit_and_a_record_above_it_stops_the_sink(
    ledger: Ledger, broker: Broker, backlog: Period
) -> None:
    broker.create("small", max_message_bytes=8_000)
    ledger.run("feed", "--to", broker.url("small"), *backlog)
    check(ledger, broker, "small", *backlog)
    broker.create("tiny", max_message_bytes=150)
    assert "max.message.bytes" in ledger.run("feed", "--to", broker.url("tiny"), *backlog, code=1)


@pytest.mark.parametrize("codec", ["gzip", "zstd", "snappy"])
def test_a_place_is_read_whichever_way_the_broker_compresses_it(
    ledger: Ledger, broker: Broker, backlog: Period, codec: str
) -> None:
    broker.create(f"{codec}.cursors", cleanup_policy="compact", compression_type=codec)
    for _ in range(2):
        ledger.run("feed", "--to", broker.url(codec), *backlog)
    check(ledger, broker, codec, *backlog)


def test_no_error_or_stale_offset_from_a_broker_passes_for_having_no_place(
    ledger: Ledger, broker: Broker, relay: Relay, backlog: Period
) -> None:
    name, edited = b"misled.cursors", []

    def spoil(which: int, error: int) -> Callable[[Request], None]:
        asked = itertools.count(1)

        def edit(answer: bytearray) -> None:
            # The partition's error, a timestamp and the offset.
            at = answer.index(name) + len(name) + 5
            struct.pack_into(">hqq", answer, at, error, -1, -1 if error else 0)
            edited.append(error)

        def fault(request: Request) -> None:
            if request.kind == LIST_OFFSETS and name in request.data:
                request.edit_answer = edit if next(asked) == which or not error else None

        return fault

    for relay.fault in None, spoil(1, 3), spoil(2, 3), spoil(3, 3), spoil(1, 6), spoil(0, 0):
        ledger.run("feed", "--to", relay.url("misled"), *backlog)
    assert set(edited) == {0, 3, 6}
    check(ledger, broker, "misled", *backlog)


@pytest.mark.parametrize("loss", ["expired", "deleted"])
def test_a_sink_whose_place_is_lost_stops_and_names_the_cursor_to_go_on_from(
    ledger: Ledger, broker: Broker, loss: str
) -> None:
    sink, cursors, after = ("feed", "--to", broker.url(loss)), f"{loss}.cursors", ledger.now()
    broker.create(cursors, cleanup_policy="compact,delete", retention_ms=-1)
    ledger.pay(10)
    ledger.run(*sink, "--after", after, "--until", "now")
    broker.wait_for(loss, 10)
    if loss == "expired":
        for it in broker.admin.delete_records([TopicPartition(cursors, 0, -1)]).values():
            it.result(PATIENCE)
    else:
        broker.admin.delete_topics([cursors])[cursors].result(PATIENCE)
        wait_until("it is gone", lambda: not broker.partitions(cursors))
    ledger.pay(10)

    first, *_, last = (it["cursor"] for it in broker.read(loss)[1])
    for start in (), ("--after", "now"), ("--after", first):
        assert f"--after {last}" in ledger.run(*sink, *start, "--until", "now", code=1)
    ledger.run(*sink, "--after", last, "--until", "now")
    ledger.pay(10)
    ledger.run(*sink, "--until", (until := ledger.now()))
    check(ledger, broker, loss, "--after", after, "--until", until)


def test_parts_that_have_lost_their_places_each_go_on_after_their_own_last_event(
    ledger: Ledger, broker: Broker
) -> None:
    broker.create("shared", 2)
    sink, after = ("feed", "--to", broker.url("shared"), "--until", "now", "--part"), ledger.now()
    ledger.pay(200)
    for part in "0/2", "1/2":
        ledger.run(*sink, part, "--after", after)
    broker.wait_for("shared", 200)
    broker.admin.delete_topics(["shared.cursors"])["shared.cursors"].result(PATIENCE)
    wait_until("it is gone", lambda: not broker.partitions("shared.cursors"))
    ledger.pay(200)
    # For the second, every partition ends with an event that the first one's place covers.
    for part in "0/2", "1/2":
        said = ledger.run(*sink, part, "--after", after, code=1)
        ledger.run(*sink, part, "--after", said.split()[-1])
    broker.wait_for("shared", 400)
    due = ledger.events("--after", after, "--until", "now")
    assert sorted(it["id"] for it in broker.read("shared")[1]) == sorted(it["id"] for it in due)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks just like a new sink")
def test_known_bug_a_sink_of_which_kafka_has_no_trace_left_skips_events(
    ledger: Ledger, broker: Broker
) -> None:
    sink = "feed", "--to", broker.url("gone"), "--after", "now", "--until", "now"
    ledger.run(*sink)
    broker.admin.delete_topics(["gone.cursors"])["gone.cursors"].result(PATIENCE)
    wait_until("it is gone", lambda: not broker.partitions("gone.cursors"))
    ledger.pay(10)
    assert ledger.start(*sink).wait(PATIENCE) == 1 or len(broker.read("gone")[1]) == 10


def test_a_new_topic_that_would_delete_its_cursors_is_refused(
    ledger: Ledger, broker: Broker
) -> None:
    broker.create("brief.cursors")
    said = ledger.run("feed", "--to", broker.url("brief"), "--until", "now", code=1)
    assert "cleanup.policy=compact" in said and broker.read("brief")[1] == []


def test_a_place_as_release_0_5_0_saved_it_is_gone_on_from(
    ledger: Ledger, broker: Broker, backlog: Period
) -> None:
    broker.create("old.cursors")
    cursor = ledger.events(*backlog)[-10]["cursor"]
    old = Producer({**broker.config, "transactional.id": "meridian/old/feed/0of1"})
    old.init_transactions(PATIENCE)
    old.begin_transaction()
    old.produce("old.cursors", cursor, "meridian/old/feed/0of1", partition=0)
    old.commit_transaction(PATIENCE)
    ledger.run("feed", "--to", broker.url("old"), *backlog)
    check(ledger, broker, "old", "--after", cursor, *backlog[2:])


@pytest.mark.parametrize("partitioner", ["murmur2_random", "consistent", "fnv1a_random"])
def test_a_wallet_stays_in_the_partition_that_the_library_gives_it_when_more_are_added(
    ledger: Ledger, broker: Broker, tmp_path: Path, partitioner: str
) -> None:
    topic, after = partitioner, ledger.now()
    sink = "feed", "--to", broker.url(topic), "--by", "wallet", "--after", after, "--until"
    own = settings(tmp_path, f"partitioner={partitioner}")
    broker.create(topic, 3)
    ledger.pay(100)
    ledger.run(*sink, "now", *own)
    other = Producer({**broker.config, "partitioner": partitioner})
    broker.create(f"{topic}-twin", 3)
    for wallet in range(1, 51):
        other.produce(f"{topic}-twin", b"", str(wallet))
    other.flush(PATIENCE)
    places = {it.key(): it.partition() for it in broker.records(f"{topic}-twin", "read_committed")}

    broker.admin.create_partitions([NewPartitions(topic, 5)])[topic].result(PATIENCE)
    wait_until("they are known", lambda: broker.partitions(topic) == 5)
    ledger.pay(100)
    ledger.run(*sink, (until := ledger.now()), *own)
    check_wallets(ledger, broker, topic, "--after", after, "--until", until)
    assert all(places[it.key()] == it.partition() for it in broker.records(topic, "read_committed"))


def test_a_wallets_record_of_an_exchange_has_its_own_currency(
    ledger: Ledger, broker: Broker
) -> None:
    ledger.json("open", "60-61", "--currency", "USD", "--balance", 9)
    after = ledger.now()
    ledger.json("transfer", "--id", 1, "1:-5", "2:5", "60:-6:USD", "61:6:USD")
    ledger.run(
        "feed", "--to", broker.url("fx"), "--by", "wallet", "--after", after, "--until", "now"
    )
    broker.wait_for("fx", 4)
    found = {wallet: it["currency"] for wallet, [it] in broker.read("fx")[0].items()}
    assert found == {1: "EUR", 2: "EUR", 60: "USD", 61: "USD"}


def test_its_topics_are_created_on_more_than_one_broker(
    ledger: Ledger, broker: Broker, tmp_path: Path
) -> None:
    """It is the last, since the first broker remembers the second for a while."""
    with broker.with_a_second(tmp_path):
        ledger.run("feed", "--to", broker.url("safe"), "--kinds", "open", "--until", "now")
        topics = broker.admin.list_topics(timeout=PATIENCE).topics
        assert [len(topics[it].partitions[0].replicas) for it in ("safe", "safe.cursors")] == [2, 2]
