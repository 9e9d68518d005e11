"""The nodes, their credentials, and which to ask. Any node is right, so routing is only thrift."""

import itertools
import os
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import grpc

from meridian._errors import Denied
from meridian.v1 import ledger_pb2, ledger_pb2_grpc

_SERVER_NAME = "api.meridian"
_ROLES = ("auditor", "payer", "operator")
_WORD = (1 << 64) - 1
_TRIES_IN_REGION = 2


class Node:
    """It connects when it is first used."""

    def __init__(self, entry: dict[str, Any], tls: grpc.ChannelCredentials | None) -> None:
        self.name: str = entry["name"]
        self.region: int = entry["region"]
        self.retired = "retired" in entry
        self.answering = False
        """Whether it answered the last thing that it was asked."""
        self.shunned_until = 0.0
        self.routes_asked_at = 0.0
        self._address: str = entry["api"]
        self._tls = tls
        self._lock = threading.Lock()
        self._open: tuple[grpc.Channel, Any] | None = None

    @property
    def ledger(self) -> Any:
        with self._lock:
            if self._open is None:
                options: list[tuple[str, Any]] = [
                    # gRPC's own backoff would keep a restarted node out for up to two minutes.
                    ("grpc.initial_reconnect_backoff_ms", 100),
                    ("grpc.max_reconnect_backoff_ms", 1000),
                    ("grpc.enable_retries", 0),
                ]
                if self._tls is None:
                    channel = grpc.insecure_channel(self._address, options)
                else:
                    options.append(("grpc.ssl_target_name_override", _SERVER_NAME))
                    channel = grpc.secure_channel(self._address, self._tls, options)
                stub: Any = ledger_pb2_grpc.LedgerStub
                self._open = channel, stub(channel)
            return self._open[1]

    def close(self) -> None:
        with self._lock:
            if self._open is not None:
                self._open[0].close()
            self._open, self.answering = None, False


class Cluster:
    def __init__(self, path: Path, role: str, token: str | None, region: int | None) -> None:
        file = tomllib.loads(path.read_text())
        tls = None
        self.metadata: list[tuple[str, str]] = []
        if "secrets" in file:
            secrets = path.parent / file["secrets"]
            tls = grpc.ssl_channel_credentials((secrets / "ca.pem").read_bytes())
            token = token or os.environ.get("MERIDIAN_TOKEN") or _token_in(secrets, role)
            self.metadata = [("authorization", f"Bearer {token.strip()}")]
        self.nodes = [Node(entry, tls) for entry in file["nodes"]]
        self._active = [node for node in self.nodes if not node.retired]
        if region is not None and all(node.region != region for node in self._active):
            raise ValueError(f"the cluster has no nodes in region {region}")
        self._region = region
        self._regions: int = file["regions"]
        self._shards: int = file["shards"]
        self._groups: int = file["groups"]
        self._leaders: dict[int, tuple[int, Node]] = {}

    def group_of(self, wallet: int) -> int:
        """The same function as `Sharding::group_of` in the nodes."""
        mixed = (wallet ^ wallet >> 30) * 0xBF58476D1CE4E5B9 & _WORD
        mixed = (mixed ^ mixed >> 27) * 0x94D049BB133111EB & _WORD
        mixed ^= mixed >> 31
        region = wallet % self._regions
        in_region = -((region - self._shards) // self._regions)
        return (region + self._regions * ((mixed >> 32) * in_region >> 32)) % self._groups

    def learn(self, hints: ledger_pb2.RoutesReply) -> None:
        for group, leader, term in zip(hints.groups, hints.leaders, hints.terms, strict=False):
            if leader < len(self.nodes) and term >= self._leaders.get(group, (0,))[0]:
                self._leaders[group] = term, self.nodes[leader]

    def pick(self, group: int, nearby: bool, tried: list[Node], round: int) -> Node:
        """The leader, a node of its home region, or anyone. With `nearby`, the caller's region.

        Nodes that were `tried` go last, and before them their region, once it has failed twice.
        Otherwise a request would never leave nodes that are cut off together.
        """
        now, best = time.monotonic(), None
        in_region = Counter(node.region for node in tried)
        for node in self._candidates(group, self._region if nearby else None):
            if node.shunned_until <= now and node not in tried[-1:]:
                failures = tried.count(node), in_region[node.region] // _TRIES_IN_REGION
                if not any(failures):
                    return node
                if best is None or failures < best[0]:
                    best = failures, node
        return best[1] if best else self._active[(group + round) % len(self._active)]

    def _candidates(self, group: int, region: int | None) -> Iterator[Node]:
        leader = [self._leaders[group][1]] if group in self._leaders else []
        start = group // self._regions % len(self._active)
        rotated = self._active[start:] + self._active[:start]
        home = (node for node in rotated if node.region == group % self._regions)
        local = (node for node in itertools.chain(leader, rotated) if node.region == region)
        return itertools.chain(() if region is None else local, leader, home, rotated)


def _token_in(secrets: Path, role: str) -> str:
    """The weakest token there that is enough for `role`."""
    for held in _ROLES[_ROLES.index(role) :]:
        if (file := secrets / f"{held}.token").exists():
            return file.read_text()
    raise Denied(f"{secrets / role}.token is missing; put it there, or set MERIDIAN_TOKEN")
