#!/usr/bin/env python3
"""Prints where the time of a large run went, as tables in Markdown.

The folder holds what `record.py` wrote: cluster.jsonl.gz, and NAME.jsonl.gz from the host of each node.
With the report.json of `nation.py report`, the requests' latencies are printed too.
"""

import argparse
import json
import math
import re
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median

from nation import FAILOVER_S, MERCHANTS_REGION, Json, totals

GZIP_WINDOW_BITS = 31
# A phase's last write may be a stray one, so a node has opened its wallets when it has logged this share.
NEARLY_ALL = 0.99
# What threads are for, by the start of their program and name. The first match counts.
USES = {
    "node peer": "sending",
    "node store": "disk",
    "node": "computing",
    "master": "computing",
    "other": "network stack",
    "kernel": "network stack",
}


def read_samples(path: Path) -> list[Json]:
    """A recorder that was stopped leaves no end to its file, and perhaps half a line."""
    lines = zlib.decompressobj(GZIP_WINDOW_BITS).decompress(path.read_bytes()).split(b"\n")
    return [json.loads(line) for line in lines[:-1]]


def print_table(heads: list[str], rows: Iterable[list[str]]) -> None:
    for row in [heads, ["---"] * len(heads), *rows]:
        print("|", " | ".join(row), "|")
    print()


def replicas(sample: Json) -> list[dict[str, str]]:
    """For each group, the role of each node that holds it."""
    return [dict(re.findall(r"[(;] ?(\S+) (\D+) in term", group)) for group in sample["groups"] or []]


@dataclass
class Phase:
    name: str
    began: float
    # The seconds that each node took.
    took: dict[str, float]

    def done(self, share: float) -> float:
        return sorted(self.took.values())[math.ceil(share * len(self.took)) - 1]


class Run:
    def __init__(self, folder: Path) -> None:
        self.samples = read_samples(folder / "cluster.jsonl.gz")
        self.regions = {node["name"]: node["region"] for node in self.samples[0]["nodes"]}
        self.hosts = {name: read_samples(folder / f"{name}.jsonl.gz") for name in self.regions}
        for sample in self.samples:
            sample["by_name"] = {node["name"]: node for node in sample["nodes"]}

    def at(self, time: float) -> Json:
        return min(self.samples, key=lambda sample: abs(sample["at"] - time))

    def count(self, sample: Json, name: str, *counters: str) -> int:
        return sum(sample["by_name"][name]["counters"].get(it, 0) for it in counters)

    def phase(self, title: str, began: float, names: Iterable[str], is_done: Callable[[Json, str], bool]) -> Phase:
        later = [sample for sample in self.samples if sample["at"] >= began]
        ends = {name: next((it["at"] for it in later if is_done(it, name)), math.inf) for name in names}
        return Phase(title, began, {name: end - began for name, end in ends.items()})

    def start(self) -> Phase:
        def is_led(sample: Json, name: str) -> bool:
            held = [group for group in replicas(sample) if name in group]
            return bool(held) and all("leader" in group.values() for group in held)

        return self.phase("start", self.samples[0]["at"], self.regions, is_led)

    def opening(self, load_at: float) -> Phase:
        opened = [(totals(it["nodes"])["openings"], it) for it in self.samples if it["at"] <= load_at]
        began = next(sample["at"] for count, sample in opened if count)
        ended = next(sample["at"] for count, sample in opened if count == opened[-1][0])
        logged = {name: self.count(self.at(ended + 1), name, "log_written_bytes") for name in self.regions}

        def has_logged(sample: Json, name: str) -> bool:
            return self.count(sample, name, "log_written_bytes") >= NEARLY_ALL * logged[name]

        return self.phase("opening the wallets", began, self.regions, has_logged)

    def load(self, began: float, ended: float) -> Phase:
        def has_answered_all(sample: Json, name: str) -> bool:
            counts = (self.count(it, name, "confirmed", "declined") for it in [sample, self.at(sample["at"] + 1)])
            return sample["at"] >= ended and len(set(counts)) == 1

        return self.phase("load", began, self.regions, has_answered_all)

    def failover(self, cut_at: float, survivors: list[str]) -> Phase:
        def has_leaders(sample: Json, name: str) -> bool:
            held = [group for group in replicas(sample) if name in group]
            return all(any(group.get(node) == "leader" for node in survivors) for group in held)

        return self.phase("failover", cut_at, survivors, has_leaders)

    def catching_up(self, heal_at: float, lost: list[str]) -> Phase:
        def votes_in_all(sample: Json, name: str) -> bool:
            return all(group.get(name, "follower") in ["follower", "leader"] for group in replicas(sample))

        return self.phase("catching up", heal_at, lost, votes_in_all)

    def use(self, names: Iterable[str], began: float, ended: float) -> dict[str, float]:
        """The shares of those hosts' cores and of their lanes' time, and their totals in a second."""
        sums, seconds, cores = defaultdict[str, float](float), 0.0, 0.0
        for name in names:
            head, *samples = self.hosts[name]
            for sample in (it for it in samples if began < it["at"] <= ended + 1):
                seconds, cores = seconds + sample["seconds"], cores + sample["seconds"] * head["cores"]
                for field, grown in sample["machine"].items():
                    sums[field if field.startswith("sent") else field.split()[0]] += grown
                for thread, (running, _, waiting) in sample["threads"].items():
                    sums[next((use for start, use in USES.items() if thread.startswith(start)), "computing")] += running
                    if thread.startswith("node lane"):
                        sums["lanes running"] += running
                        sums["lanes waiting"] += waiting
                        sums["lanes"] += sample["seconds"]
        sums["disk"] += sums["iowait"]
        uses = [*dict.fromkeys(USES.values()), "steal", "idle"]
        use = {it: sums[it] / sum(sums[it] for it in uses) for it in uses}
        use |= {it: sums[it] / (sums["lanes"] or 1) for it in ["lanes running", "lanes waiting"]}
        return use | {"cores": cores / seconds, "written_bytes": sums["written_bytes"] / seconds}

    def print_phases(self, phases: list[Phase]) -> None:
        def row(phase: Phase) -> list[str]:
            ended = min(phase.began + phase.done(0.9), self.samples[-1]["at"])
            use, last = self.use(phase.took, phase.began, ended), max(phase.took, key=lambda it: phase.took[it])
            stolen = {name: self.use([name], phase.began, ended)["steal"] for name in phase.took}
            shares = ["computing", "sending", "network stack", "disk", "steal", "idle"]
            return [
                phase.name,
                ", ".join(f"{phase.done(share):.1f}" for share in [0.5, 0.9, 1]),
                *(f"{use[it]:.0%}" for it in shares),
                f"{use['lanes running']:.0%}, {use['lanes waiting']:.0%}",
                f"{last}, with {stolen[last]:.0%} stolen, against {median(stolen.values()):.0%}",
            ]

        heads = "phase|half, 90% and all done, s|computing|sending|network stack|disk|stolen|idle"
        print_table([*heads.split("|"), "lanes: running, waiting for a core", "the last"], map(row, phases))

    def print_stretches(self, stretches: dict[str, tuple[float, float]], timeline: dict[float, Json]) -> None:
        def column(began: float, ended: float) -> dict[str, str]:
            first, last = self.at(began), self.at(ended)
            grown: Counter[str] = totals(last["nodes"]) - totals(first["nodes"])
            decided, seconds = grown["confirmed"] + grown["declined"] or 1, last["at"] - first["at"]
            cpu_s = sum(
                running
                for host in self.hosts.values()
                for sample in host[1:]
                if began < sample["at"] <= ended
                for thread, (running, _, _) in sample["threads"].items()
                if thread.startswith("node")
            )
            rows = [row for at, row in timeline.items() if began <= at < ended]

            def typical_ms(field: str) -> str:
                return f"{median(row[field] or math.inf for row in rows):.0f}" if rows else "-"

            def mean_ms(counter: str, count: int = decided) -> str:
                return f"{grown[counter] / (count or 1) / 1e6:.1f}"

            written = self.use(self.regions, began, ended)["written_bytes"] * len(self.regions) * seconds
            led = [node["groups_led"] for node in last["nodes"] if node["serving"]]
            return {
                "decided/s": f"{decided / seconds:,.0f}",
                "missed/s, with reads": f"{mean(row['missed'] for row in rows):,.0f}" if rows else "-",
                "a typical second's median, ms": typical_ms("p50_ms"),
                "its p99 of those answered, ms": typical_ms("answered_p99_ms"),
                "mean time in the node, ms": mean_ms("transfer_nanos"),
                "of that, until it has a timestamp": mean_ms("stamp_wait_nanos"),
                "of that, commit-wait": mean_ms("commit_wait_nanos"),
                "one sync, ms": mean_ms("log_sync_nanos", grown["log_syncs"]),
                "CPU for a transfer and its read, µs": f"{cpu_s / decided * 1e6:.0f}",
                "its frames": f"{grown['frames_sent'] / decided:.2f}",
                "its writes to peers": f"{grown['peer_writes'] / decided:.2f}",
                "its bytes to peers": f"{grown['peer_sent_bytes'] / decided:.0f}",
                "its bytes to disks": f"{written / decided:.0f}",
                "handovers": f"{grown['handovers']}",
                "groups that a node leads at the end": f"{min(led, default=0)} to {max(led, default=0)}",
            }

        columns = [column(*stretch) for stretch in stretches.values()]
        print_table(["", *stretches], ([name, *(it[name] for it in columns)] for name in columns[0]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--load-at", type=float, required=True, help="the load's start, in Unix seconds")
    for name in ["cut", "heal", "end"]:
        parser.add_argument(f"--{name}", type=float, required=True, help="in seconds from the load's start")
    args = parser.parse_args()
    run, report_file = Run(args.folder), args.folder / "report.json"
    load_at, cut_at, heal_at, end_at = (args.load_at + it for it in [0, args.cut, args.heal, args.end])
    lost = [name for name, region in run.regions.items() if region == MERCHANTS_REGION]
    failover = run.failover(cut_at, [name for name in run.regions if name not in lost])
    catching_up = run.catching_up(heal_at, lost)
    run.print_phases([run.start(), run.opening(load_at), run.load(load_at, end_at), failover, catching_up])

    report = json.loads(report_file.read_text()) if report_file.exists() else {}
    stretches = {
        "before the cut": (load_at + FAILOVER_S, cut_at - 1),
        "failover": (cut_at, cut_at + FAILOVER_S),
        "region away": (cut_at + FAILOVER_S, heal_at),
        "catching up": (heal_at, min(heal_at + max(catching_up.done(1), FAILOVER_S), end_at)),
    }
    run.print_stretches(stretches, {load_at + row["second"]: row for row in report.get("timeline", [])})
    for name in ["confirmed_per_s", "missed", "transfer_ms", "answered_transfer_ms", "read_ms", "longest_gap_ms"]:
        print(f"- {name}: {report.get(name)}")


if __name__ == "__main__":
    main()
