"""`feed --to kafka://`, against a real broker."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import time
from collections import Counter, defaultdict

import pytest
from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from conftest import PATIENCE, wait_until

SETTINGS = """
process.roles=broker,controller
node.id=1
controller.quorum.voters=1@127.0.0.1:{controller}
listeners=PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{controller}
controller.listener.names=CONTROLLER
auto.create.topics.enable=false
log.dirs={folder}/data
broker.session.timeout.ms=3000
broker.heartbeat.interval.ms=500
offsets.topic.replication.factor=1
offsets.topic.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.state.log.num.partitions=1
"""


def spare_port():
    """Below the range from which connections take theirs, so that it is still free at a restart."""
    while True:
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port := random.randrange(15_000, 16_000)))
            except OSError:
                continue
            return port


class Broker:
    def __init__(self, folder):
        port, self.file = spare_port(), folder / "server.properties"
        controller = next(it for it in iter(spare_port, None) if it != port)
        self.file.write_text(SETTINGS.format(port=port, controller=controller, folder=folder))
        self.address = f"127.0.0.1:{port}"
        self.config = {"bootstrap.servers": self.address, "log_level": 0, "fetch.wait.max.ms": 10}
        cluster_id = "bWVyaWRpYW4tdGVzdHMhIQ"
        formatting = self.java("kafka.tools.StorageTool", "format", "-t", cluster_id, "-c")
        assert formatting.wait(PATIENCE) == 0

    def java(self, *words):
        flags = ["-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
        jars = f"{os.environ['KAFKA_JARS']}/*"
        return subprocess.Popen(["java", *flags, "-cp", jars, *words, self.file])

    def start(self):
        self.process = self.java("kafka.Kafka")
        AdminClient(self.config).list_topics(timeout=PATIENCE)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def url(self, topic):
        return f"kafka://{self.address}/{topic}"

    def create(self, topic, partitions):
        admin = AdminClient(self.config)
        admin.create_topics([NewTopic(topic, partitions)])[topic].result(PATIENCE)

    def records(self, topic, isolation):
        settings = {"group.id": "t", "enable.partition.eof": True, "isolation.level": isolation}
        with contextlib.closing(Consumer({**self.config, **settings})) as reader:
            left = set(reader.list_topics(topic, PATIENCE).topics[topic].partitions)
            reader.assign([TopicPartition(topic, it, 0) for it in left])
            while left:
                record = reader.poll(PATIENCE)
                if record.error():
                    assert record.error().code() == KafkaError._PARTITION_EOF
                    left.discard(record.partition())
                else:
                    yield record

    def wait_for_sinks(self, **counts):
        """Until so many sinks of each topic have each written a further cursor."""

        def saves(topic):
            return Counter(it.key() for it in self.records(f"{topic}.cursors", "read_uncommitted"))

        before = {topic: saves(topic) for topic in counts}
        wait_until(
            "the sinks deliver",
            lambda: all(len(saves(it) - before[it]) == count for it, count in counts.items()),
        )

    def read(self, topic):
        """The committed records under each key, and all of them. Each key is in one partition."""
        by_key, records, places = defaultdict(list), [], {}
        for record in self.records(topic, "read_committed"):
            assert places.setdefault(record.key(), record.partition()) == record.partition()
            records.append(json.loads(record.value()))
            by_key[int(record.key())].append(records[-1])
        return by_key, records


@pytest.fixture(scope="module")
def broker(tmp_path_factory):
    broker = Broker(tmp_path_factory.mktemp("kafka"))
    try:
        broker.start()
        yield broker
    finally:
        broker.kill()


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
        assert "newer process" in first.communicate(timeout=PATIENCE)[1]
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
