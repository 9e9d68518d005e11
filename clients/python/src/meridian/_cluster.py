"""What is known of the cluster, and which node to ask. Any is right, so routing is only thrift."""

import itertools
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from meridian._process import SharedMembers
from meridian.v1 import ledger_pb2 as ledger

_WORD = (1 << 64) - 1
_TRIES_IN_REGION = 2
_TRIES_BEFORE_SEED = 2
_SEED_STAY = 0.5
"""A younger connection is kept, since the failure may be of the one before it."""


@dataclass(eq=False)
class Node:
    name: str
    address: str
    region: int | None = None
    shunned_until: float = 0.0
    overloaded_until: float = 0.0
    is_sick: bool = False
    """By its last routes."""
    connected_at: float = 0.0
    wants_new_link: bool = False
    first: str = field(init=False)
    told: str = field(init=False)
    """Where the newest list of members has it."""

    def __post_init__(self) -> None:
        self.first = self.told = self.address

    def try_other_address(self) -> None:
        """After a failure to connect. Its first address may be a way in that only we have."""
        self.address = self.told if self.address == self.first else self.first

    def blame(self, seconds: float) -> None:
        """A seed may be a balancer, which would give a new connection to another node."""
        self.shun(seconds)
        if self.region is None and time.monotonic() - self.connected_at > _SEED_STAY:
            self.wants_new_link = True

    def shun(self, seconds: float) -> None:
        self.shunned_until = time.monotonic() + seconds


class Cluster:
    """Until it has heard of the members, it takes the seeds for a cluster of one group."""

    def __init__(self, seeds: Sequence[str], region: int | None) -> None:
        self.seen = 0
        """The highest timestamp in any answer."""
        self.next_epoch = 0
        self._id: str | None = None
        self._for_workers = SharedMembers()
        self._seeds = [Node(address, address) for address in seeds]
        self._nodes: list[Node] = []
        self.active = self._seeds
        self._region = region
        self._regions = self._shards = self._groups = 1
        self._leaders: dict[int, tuple[int, Node]] = {}

    def follow(self, members: ledger.Members) -> None:
        """Nodes are only ever added."""
        is_news = members.epoch >= self.next_epoch and self._id in (None, members.cluster_id)
        is_sound = members.regions and members.groups and any(not n.retired for n in members.nodes)
        if not (is_news and is_sound):
            return
        for member in members.nodes[len(self._nodes) :]:
            seed = next((it for it in self._seeds if it.address == member.address), None)
            node = seed or Node(member.name, member.address)
            node.name, node.region = member.name, member.region
            self._nodes.append(node)
            self._seeds = [it for it in self._seeds if it is not seed]
        known = list(zip(self._nodes, members.nodes, strict=False))
        for node, member in known:
            node.told = member.address
        self._for_workers.write(members)
        self.active = [node for node, member in known if not member.retired]
        self._leaders = {it: hint for it, hint in self._leaders.items() if hint[1] in self.active}
        self._id, self.next_epoch = members.cluster_id, members.epoch + 1
        self._regions, self._shards, self._groups = members.regions, members.shards, members.groups

    def follow_ancestor(self) -> None:
        """In a forked process, which has followed nothing between the fork and its first call."""
        if members := self._for_workers.read():
            self.follow(members)

    def refused_names(self, dialled: Node) -> set[str]:
        """Those in the certificates of the other retired nodes, whose keys may be a thief's."""
        usable = {dialled, *self.active}
        return {f"node-{at}.meridian" for at, node in enumerate(self._nodes) if node not in usable}

    def learn(self, hints: ledger.RoutesReply) -> None:
        self.follow(hints.members)
        for group, leader, term in zip(hints.groups, hints.leaders, hints.terms, strict=False):
            if leader < len(self._nodes) and term >= self._leaders.get(group, (0,))[0]:
                self._leaders[group] = term, self._nodes[leader]

    def group_of(self, wallet: int) -> int:
        """The same function as `Sharding::group_of` in the nodes."""
        mixed = (wallet ^ wallet >> 30) * 0xBF58476D1CE4E5B9 & _WORD
        mixed = (mixed ^ mixed >> 27) * 0x94D049BB133111EB & _WORD
        mixed ^= mixed >> 31
        region = wallet % self._regions
        in_region = -((region - self._shards) // self._regions)
        return (region + self._regions * ((mixed >> 32) * in_region >> 32)) % self._groups

    def pick(self, group: int, nearby: bool, tried: Sequence[Node], round: int) -> Node:
        """The leader, a node of its home region, or anyone. With `nearby`, the caller's region.

        Nodes that were `tried` go last, and before them their region, once it has failed twice.
        Otherwise a request would never leave nodes that are cut off together. A seed goes
        first once two tries have failed, since it may be the only way in.
        """
        now, best = time.monotonic(), None
        in_region = Counter(node.region for node in tried) if tried else None
        for node in self._candidates(group, self._region if nearby else None):
            if node.shunned_until <= now and node not in tried[-1:]:
                if in_region is None:
                    return node
                waits = len(tried) >= _TRIES_BEFORE_SEED and node.region is not None
                failures = tried.count(node), waits, in_region[node.region] // _TRIES_IN_REGION
                if best is None or failures < best[0]:
                    best = failures, node
        nodes = self.active + self._seeds
        return best[1] if best else nodes[(group + round) % len(nodes)]

    def _candidates(self, group: int, region: int | None) -> Iterator[Node]:
        leader = [self._leaders[group][1]] if group in self._leaders else []
        start = group // self._regions % len(self.active)
        rotated = self.active[start:] + self.active[:start]
        home = (node for node in rotated if node.region == group % self._regions)
        local = (node for node in itertools.chain(leader, rotated) if node.region == region)
        # A seed that is no member's address may be a load balancer, and the only way in.
        return itertools.chain(() if region is None else local, leader, home, rotated, self._seeds)
