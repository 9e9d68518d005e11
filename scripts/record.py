#!/usr/bin/env python3
"""Records a large run until it is stopped, for `timing.py` to make its table from.

Run `host` on every machine and `cluster` on one that reaches all nodes, from before the cluster starts.
Each writes a line of JSON for each sample. The machines' clocks should agree within 0.1 s.
"""

import argparse
import gzip
import json
import os
import re
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from nation import MERIDIAN, Json, cluster, command

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
CPU_STATES = "user nice system idle iowait irq softirq steal".split()
NODE_FIELDS = "name region serving sick_because groups_led load_percent resident_bytes counters".split()
SECTOR_BYTES = 512


def machine_totals() -> dict[str, float]:
    """Seconds of CPU in each state, and the work of the network and the disks, since the boot."""
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    totals = {state: count * TICK_S for state, count in zip(CPU_STATES, ticks, strict=True)}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        device, *fields = line.replace(":", " ").split()
        totals[f"sent_bytes {device}"], totals[f"sent_packets {device}"] = int(fields[8]), int(fields[9])
    for disk in Path("/sys/block").iterdir():
        if (disk / "device").exists():
            counts = [int(it) for it in (disk / "stat").read_text().split()]
            totals[f"read_bytes {disk.name}"] = counts[2] * SECTOR_BYTES
            totals[f"written_bytes {disk.name}"] = counts[6] * SECTOR_BYTES
            totals[f"disk_busy_s {disk.name}"] = counts[9] / 1000
    return totals


def thread_totals() -> Iterator[tuple[str, str, tuple[float, float, float]]]:
    """Each thread's id, its program and name, and its seconds running, in the kernel, and waiting for a core."""
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text(errors="replace").split("\0")
            ours = Path(words[0]).name == Path(MERIDIAN).name
            program = words[1] if ours else "other" if words[0] else "kernel"
            for task in (process / "task").iterdir():
                head, _, tail = (task / "stat").read_text().rpartition(")")
                name = head.partition("(")[2] if ours else re.split(r"[/\d]", head.partition("(")[2])[0]
                running, waiting, _ = map(int, (task / "schedstat").read_text().split())
                yield task.name, f"{program} {name}", (running / 1e9, int(tail.split()[12]) * TICK_S, waiting / 1e9)
        except (FileNotFoundError, ProcessLookupError):
            continue


def host(_: argparse.Namespace) -> Iterator[Json]:
    """What this machine and each of its threads did in each second."""
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    yield {"cores": os.cpu_count(), "processor": model and model[1]}
    machine, threads = machine_totals(), {id: times for id, _, times in thread_totals()}
    began = time.time()
    while True:
        time.sleep(1 - time.time() % 1)
        now, totals, grown = time.time(), machine_totals(), defaultdict[str, list[float]](lambda: [0, 0, 0])
        for id, name, times in thread_totals():
            for index, (new, old) in enumerate(zip(times, threads.get(id, (0, 0, 0)), strict=True)):
                grown[name][index] += max(new - old, 0)
            threads[id] = times
        yield {
            "seconds": round(now - began, 3),
            "machine": {it: round(new - machine.get(it, 0), 3) for it, new in totals.items() if new != machine.get(it)},
            "threads": {name: [round(it, 4) for it in times] for name, times in grown.items() if times[0] > 1e-4},
        }
        machine, began = totals, now


def nodes(args: argparse.Namespace) -> Iterator[Json]:
    """The nodes' counters and the groups' replicas, a few times a second."""
    while True:
        time.sleep(args.every - time.time() % args.every)
        # `status` exits with 1 while a node does not serve, and still prints its report.
        done = subprocess.run(command("status", *cluster(args.dir), "--json", "--groups"), capture_output=True)
        if done.stdout:
            status = json.loads(done.stdout)
            kept = [{field: node.get(field) for field in NODE_FIELDS} for node in status["nodes"]]
            for node in kept:
                node["counters"] = {name: count for name, count in (node["counters"] or {}).items() if count}
            yield {"nodes": kept, "groups": status.get("groups")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    steps = parser.add_subparsers(required=True)
    for name, samples in [("host", host), ("cluster", nodes)]:
        step = steps.add_parser(name, help=samples.__doc__, description=samples.__doc__)
        step.add_argument("out", type=Path, help="HOST.jsonl.gz, or cluster.jsonl.gz")
        step.set_defaults(samples=samples)
        if samples is nodes:
            step.add_argument("--dir", type=Path, required=True, help="the cluster's folder on this host")
            step.add_argument("--every", type=float, default=0.25, help="seconds between samples")
    args = parser.parse_args()
    with gzip.open(args.out, "wt") as out:
        for sample in args.samples(args):
            print(json.dumps({"at": round(time.time(), 3)} | sample), file=out, flush=True)


if __name__ == "__main__":
    main()
