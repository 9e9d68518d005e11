"""A real Kafka broker on loopback, and a relay that its sinks can be sent through."""

import contextlib
import json
import os
import random
import socket
import struct
import subprocess
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from confluent_kafka import Consumer, KafkaError, Message, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from conftest import PATIENCE, wait_until

SETTINGS = """
process.roles=broker,controller
node.id=1
controller.quorum.voters=1@127.0.0.1:{controller}
listeners=PLAINTEXT://{address},RELAYED://127.0.0.1:{behind},CONTROLLER://127.0.0.1:{controller}
advertised.listeners=PLAINTEXT://{address},RELAYED://{relay}
listener.security.protocol.map=PLAINTEXT:PLAINTEXT,RELAYED:PLAINTEXT,CONTROLLER:PLAINTEXT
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
transaction.abort.timed.out.transaction.cleanup.interval.ms=500
"""
SECOND_SETTINGS = """
process.roles=broker
node.id=2
listeners=PLAINTEXT://127.0.0.1:{port}
advertised.listeners=PLAINTEXT://127.0.0.1:{port}
log.dirs={folder}/data
"""
PRODUCE, LIST_OFFSETS, END_TXN = 0, 2, 26

Event = dict[str, Any]


def spare_port() -> int:
    """Below the range from which connections take theirs, so that it is still free at a restart."""
    while True:
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port := random.randrange(15_000, 16_000)))
            except OSError:
                continue
            return port


@dataclass
class Request:
    """One of Kafka's, as the relay has it. A fault may change what the relay does with it."""

    data: bytes
    client: socket.socket
    is_dropped: bool = False
    edit_answer: Callable[[bytearray], None] | None = None

    @property
    def kind(self) -> int:
        return struct.unpack_from(">h", self.data, 4)[0]

    def hang_up(self) -> None:
        """On the sink's side only, so the request may still reach the broker."""
        self.client.shutdown(socket.SHUT_RDWR)


def frames(source: socket.socket) -> Iterator[bytes]:
    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with source.makefile("rb") as file:
        while len(size := file.read(4)) == 4:
            yield size + file.read(struct.unpack(">i", size)[0])


class Relay:
    """It shows each request to `fault`, which holds up that connection until it returns."""

    def __init__(self, behind: int) -> None:
        self.behind, self.server = behind, socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        self.fault: Callable[[Request], None] | None = None
        threading.Thread(target=self.listen, daemon=True).start()

    def url(self, topic: str) -> str:
        return f"kafka://{self.address}/{topic}"

    def listen(self) -> None:
        while True:
            threading.Thread(target=self.serve, args=self.server.accept()[:1], daemon=True).start()

    def serve(self, client: socket.socket) -> None:
        edits: dict[bytes, Callable[[bytearray], None]] = {}

        def answer(broker: socket.socket) -> None:
            with contextlib.suppress(OSError):
                for data in map(bytearray, frames(broker)):
                    if edit := edits.pop(bytes(data[4:8]), None):
                        edit(data)
                    client.sendall(data)
                client.shutdown(socket.SHUT_RDWR)

        with (
            contextlib.suppress(OSError),
            client,
            socket.create_connection(("127.0.0.1", self.behind)) as broker,
        ):
            answering = threading.Thread(target=answer, args=[broker], daemon=True)
            answering.start()
            for data in frames(client):
                request = Request(data, client)
                if fault := self.fault:
                    fault(request)
                if request.edit_answer:
                    edits[data[8:12]] = request.edit_answer
                if not request.is_dropped:
                    broker.sendall(data)
            broker.shutdown(socket.SHUT_WR)
            answering.join()


def java(*words: str | Path) -> subprocess.Popen[bytes]:
    flags = ["-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
    return subprocess.Popen(["java", *flags, "-cp", f"{os.environ['KAFKA_JARS']}/*", *words])


def format_folder(file: Path) -> None:
    cluster_id = "bWVyaWRpYW4tdGVzdHMhIQ"
    assert (
        java("kafka.tools.StorageTool", "format", "-t", cluster_id, "-c", file).wait(PATIENCE) == 0
    )


class Broker:
    def __init__(self, folder: Path) -> None:
        ports: set[int] = set()
        while len(ports) < 3:
            ports.add(spare_port())
        port, behind, controller = ports
        self.address, self.relay = f"127.0.0.1:{port}", Relay(behind)
        self.file = folder / "server.properties"
        addresses = {"address": self.address, "relay": self.relay.address, "behind": behind}
        self.file.write_text(SETTINGS.format(**addresses, controller=controller, folder=folder))
        self.config = {"bootstrap.servers": self.address, "log_level": 0, "fetch.wait.max.ms": 10}
        format_folder(self.file)

    def start(self) -> None:
        self.process, self.admin = java("kafka.Kafka", self.file), AdminClient(self.config)
        self.admin.list_topics(timeout=PATIENCE)

    @contextlib.contextmanager
    def with_a_second(self, folder: Path) -> Iterator[None]:
        """The relay does not lead to it."""
        file, own = folder / "server.properties", self.file.read_text()
        file.write_text(own + SECOND_SETTINGS.format(port=spare_port(), folder=folder))
        format_folder(file)
        second = java("kafka.Kafka", file)
        try:
            wait_until(
                "it is up", lambda: len(self.admin.list_topics(timeout=PATIENCE).brokers) > 1
            )
            yield
        finally:
            second.kill()
            second.wait()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def url(self, topic: str) -> str:
        return f"kafka://{self.address}/{topic}"

    def partitions(self, topic: str) -> int:
        known = self.admin.list_topics(timeout=PATIENCE).topics
        return len(known[topic].partitions) if topic in known else 0

    def create(self, topic: str, partitions: int = 1, **settings: object) -> None:
        config = {name.replace("_", "."): str(value) for name, value in settings.items()}
        new = NewTopic(topic, partitions, config=config)
        self.admin.create_topics([new])[topic].result(PATIENCE)
        wait_until("the topic is known", lambda: self.partitions(topic))

    def records(self, topic: str, isolation: str) -> Iterator[Message]:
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

    def wait_for_sinks(self, **counts: int) -> None:
        """Until so many sinks of each topic have each written a further cursor."""

        def saves(topic: str) -> Counter[bytes]:
            records = self.records(f"{topic}.cursors", "read_uncommitted")
            return Counter(it.key() for it in records if it.key().startswith(b"meridian/"))

        before = {topic: saves(topic) for topic in counts}
        wait_until(
            "the sinks deliver",
            lambda: all(len(saves(it) - before[it]) == count for it, count in counts.items()),
        )

    def read(self, topic: str) -> tuple[dict[int, list[Event]], list[Event]]:
        """The committed records under each key, and all of them. Each key is in one partition."""
        by_key, records, places = defaultdict(list), [], {}
        for record in self.records(topic, "read_committed"):
            assert places.setdefault(record.key(), record.partition()) == record.partition()
            records.append(json.loads(record.value()))
            by_key[int(record.key())].append(records[-1])
        return by_key, records

    def wait_for(self, topic: str, count: int) -> None:
        """The brokers answer a commit before its records can be read."""
        wait_until("all can be read", lambda: len(self.read(topic)[1]) >= count)
