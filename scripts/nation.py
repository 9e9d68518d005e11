#!/usr/bin/env python3
"""Large runs: a load through the loss of a region, and the start of hundreds of nodes.

On one host, `local` and `cold-start` each make a whole run. On several, run `init` once and copy its
folder to every host. Then run `serve` on each server, `load` on each generator and `watch` anywhere,
and cut the region by your network's own means. Last come `check` on each generator, and `report`.
docs/scale.md has the steps. MERIDIAN names the binary; the default is this checkout's release build.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

MERIDIAN = os.environ.get("MERIDIAN", str(Path(__file__).parents[1] / "target/release/meridian"))
REGIONS = 3
# `peak` pays wallet REGIONS + 1 as its merchant, and a wallet's region is its id modulo REGIONS.
MERCHANTS_REGION = 1
MASTERS_MAX = 5
# The seconds after a cut that count as its failover.
FAILOVER_S = 5
# The counters that tell what gave way.
TROUBLE = """elections handovers fell_sick quorum_lost leader_searches resends queued congested
refused_lasting refused_waited shed_for_delay refused_full refused_clock refused_no_witness
attempts_timed_out busy_votes hasty_refused peer_frames_dropped peer_frames_relayed""".split()

Json = dict[str, Any]


def command(*words: object) -> list[str]:
    return [MERIDIAN, *map(str, words)]


def meridian(*words: object) -> str:
    return subprocess.run(command(*words), check=True, stdout=subprocess.PIPE, text=True).stdout


def cluster(folder: Path) -> tuple[str, Path]:
    return "--cluster", folder / "cluster.toml"


def nodes_of(folder: Path) -> list[Json]:
    # `status` exits with 1 while a node does not serve, and still prints its report.
    done = subprocess.run(command("status", *cluster(folder), "--json"), capture_output=True)
    nodes: list[Json] = json.loads(done.stdout)["nodes"]
    return nodes


def totals(nodes: list[Json]) -> Counter[str]:
    return sum((Counter(node["counters"]) for node in nodes), Counter())


def workload(args: argparse.Namespace) -> list[str]:
    names = ["workload", "wallets", "rate", "warmup", "seconds"]
    return [f"--{name}={getattr(args, name)}" for name in names]


@contextmanager
def local_folder() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="meridian-nation.") as name:
        try:
            yield Path(name)
        finally:
            if Path(name, "cluster.toml").exists():
                meridian("down", "--dir", name)


def cut_off(folder: Path, nodes: list[Json]) -> None:
    """Cuts every link between the merchant's region and the others. Clients still reach all nodes."""
    lost = [node["name"] for node in nodes if node["region"] == MERCHANTS_REGION]
    rest = [node["name"] for node in nodes if node["region"] != MERCHANTS_REGION]
    cuts = [command("fault", *cluster(folder), a, "cut", b) for a in lost for b in rest]
    for cut in [subprocess.Popen(it, stdout=subprocess.DEVNULL) for it in cuts]:
        if cut.wait() != 0:
            sys.exit("a link could not be cut")


def local(args: argparse.Namespace) -> None:
    """A load on a local cluster in three regions. The merchant's is cut off a third of the way in."""
    with local_folder() as folder:
        shape = ["--nodes", args.nodes, "--regions", REGIONS, "--wan-ms", 60, "--shards", 2000]
        meridian("up", "--dir", folder, "--detach", *shape, *args.flags)
        meridian("status", *cluster(folder), "--wait", "settled")
        nodes, cut_at = nodes_of(folder), args.warmup + args.seconds // 3
        load = command("bench", *cluster(folder), *workload(args), "--json")
        with (
            open(folder / "report.json", "w+") as report,
            subprocess.Popen(load, stdout=report, stderr=subprocess.PIPE, text=True) as bench,
        ):
            said = []
            for line in bench.stderr or []:
                said.append(line)
                if line.startswith("load started"):
                    if args.watch:
                        length = args.warmup + args.seconds
                        threading.Thread(target=print_trouble, args=(folder, length)).start()
                    time.sleep(cut_at)
                    cut_off(folder, nodes)
            bench.wait()
            report.seek(0)
            if text := report.read():
                summarize(json.loads(text), cut_at)
        if bench.returncode != 0:
            sys.exit("".join(said[-5:]))


def cold_start(args: argparse.Namespace) -> None:
    """Times a new local cluster's start, and then measures it while it is idle."""
    with local_folder() as folder:
        began = time.monotonic()
        shape = ["--nodes", args.nodes, "--regions", REGIONS, "--shards", 2000]
        meridian("up", "--dir", folder, "--detach", *shape, *args.flags)
        figures = {"serving_s": time.monotonic() - began}
        print(f"It serves after {figures['serving_s']:.1f} s.", file=sys.stderr)
        meridian("status", *cluster(folder), "--wait", "settled")
        figures["settled_s"] = time.monotonic() - began
        nodes = nodes_of(folder)
        figures["cpu_s"] = sum(node["cpu_seconds"] for node in nodes)
        counted = ["peer_connections", "elections", "tenures", "fell_sick", "frames_sent"]
        figures |= {name: totals(nodes)[name] for name in counted}
        time.sleep(args.idle)
        before, began = nodes_of(folder), time.monotonic()
        time.sleep(5)
        after = nodes_of(folder)
        used = sum(b["cpu_seconds"] - a["cpu_seconds"] for a, b in zip(before, after, strict=False))
        figures["idle_cores"] = used / (time.monotonic() - began)
        files = [len(os.listdir(f"/proc/{node['pid']}/fd")) for node in after]
        figures["open_files_each"] = statistics.mean(files)
        print(json.dumps({name: round(value, 1) for name, value in figures.items()}))


def init(args: argparse.Namespace) -> None:
    """Writes a cluster with a node for each time that a host is named. They are dealt to the regions in turn."""
    lines = [f"reference {args.time_host} region={it} machine=time{it}" for it in range(REGIONS)]
    hosts = args.hosts.split(",")
    for index, host in enumerate(hosts):
        kinds = ["node", "master"] if index < REGIONS * MASTERS_MAX and index == hosts.index(host) else ["node"]
        lines += [f"{kind} {host} region={index % REGIONS}" for kind in kinds]
    shape = ["--shards", 2000, "--lanes", args.lanes, "--restores", "never", "--allow-faults"]
    found = command("init", "--dir", args.dir, "--hosts", "-", *shape, *args.flags)
    subprocess.run(found, input="\n".join(lines), text=True, check=True)


def serve(args: argparse.Namespace) -> None:
    """Starts this host's processes of a new cluster, prints their ids and leaves them running."""
    file = tomllib.loads((args.dir / "cluster.toml").read_text())
    for kind, address in [("reference", "address"), ("master", "address"), ("node", "api")]:
        for process in file[kind + "s"]:
            if process[address].rpartition(":")[0] != args.host:
                continue
            words = [kind, *cluster(args.dir), "--name", process["name"]]
            if kind == "node":
                meridian(*words, "--create")
            with open(args.dir / f"{process['name']}.log", "a") as log:
                print(subprocess.Popen(command(*words), stdout=log, stderr=log).pid)


def load(args: argparse.Namespace) -> None:
    """Sends one part of the load, from region PART modulo 3. Without --part, it opens the wallets."""
    words = ["bench", *cluster(args.dir), *workload(args), *args.flags]
    if args.part is None:
        meridian("status", *cluster(args.dir), "--wait", "settled")
        meridian(*words, "--open-only")
        return
    words += ["--part", f"{args.part}/{args.parts}", "--region", args.part % REGIONS, "--json"]
    # With many nodes, most of a node's packets would otherwise be its clients' tiny batches.
    words += ["--linger-ms", 4]
    history, is_plain = args.dir / f"part{args.part}.packed", not args.workload.startswith(("cards", "contended"))
    words += ["--start-at", args.start_at, *(["--postings", args.dir / "out"] if is_plain else ["--history", history])]
    with open(args.dir / f"part{args.part}.json", "w") as report:
        subprocess.run(command(*words), stdout=report, check=True)
    if not is_plain:
        meridian("excerpt", history, "--to", args.dir / "out")


def check(args: argparse.Namespace) -> None:
    """Checks one part where it was sent. First copy each other generator's out/*-for-PART.* into out/ here."""
    histories = [*args.dir.glob(f"part{args.part}.packed"), *args.dir.glob(f"out/*-for-{args.part}.*")]
    with open(args.dir / f"part{args.part}.check", "w") as verdict:
        subprocess.run(command("check", *histories, "--json"), stdout=verdict, check=True)


def watch(args: argparse.Namespace) -> None:
    """Prints each second's signs of trouble, and the load of each node's busiest lane."""
    print_trouble(args.dir, args.seconds)


def print_trouble(folder: Path, seconds: int) -> None:
    began, before = time.monotonic(), nodes_of(folder)
    while (passed := time.monotonic() - began) < seconds:
        time.sleep(1 - passed % 1)
        nodes = nodes_of(folder)
        grown = totals(nodes) - totals(before)
        words = ["/".join(str(node["load_percent"]) for node in nodes)]
        words += [f"{name}={grown[name]}" for name in TROUBLE if grown[name]]
        for old, new in zip(before, nodes, strict=False):
            if new["sick_because"] and not old["sick_because"]:
                words.append(f"[{new['name']}: {new['sick_because']}]")
        print(f"{int(passed):3}", *words, flush=True)
        before = nodes


def report(args: argparse.Namespace) -> None:
    """Prints a run's figures. First copy here every generator's part*.json and part*.check."""
    parts, checks = (sorted(args.dir.glob(f"part*.{it}")) for it in ["json", "check"])
    merge = command("bench-merge", *parts, "--json", "--checks", *checks)
    done = subprocess.run(merge, stdout=subprocess.PIPE)
    if done.stdout:
        (args.dir / "report.json").write_bytes(done.stdout)
        summarize(json.loads(done.stdout), args.cut_at)
    sys.exit(done.returncode)


def summarize(report: Json, cut_at: int | None) -> None:
    """Prints each second's p99, and last the figures that the target names. A miss shows as `inf`."""
    p99s = [second["p99_ms"] or float("inf") for second in report["timeline"] if second["offered"]]
    print("p50 ms by second:", *(f"{it.get('p50_ms') or 0:.0f}" for it in report["timeline"]))
    print("p99 ms by second:", *(f"{p99:.0f}" for p99 in p99s))
    if cut_at is None:
        cut_at = p99s.index(max(p99s))
    measured = list(enumerate(p99s))[-round(report["seconds"]) :]
    calm = [p99 for second, p99 in measured if not cut_at - 1 <= second < cut_at + FAILOVER_S]
    names = "offered_per_s confirmed_per_s missed violations longest_gap_ms sender_lag_max_ms"
    figures = {name: round(report[name]) for name in names.split()}
    figures |= {name: round(report[name], 1) for name in ["server_cores", "client_cores"]}
    figures |= {f"{name}_p50_ms": report[f"{name}_ms"]["p50"] for name in ["transfer", "read"]}
    figures["calm_p99_ms"] = calm and [min(calm), statistics.median_low(calm), max(calm)]
    figures["fell_sick"] = round(report["servers"]["counters_per_s"].get("fell_sick", 0) * report["seconds"])
    figures["checked"] = report["check"]["complete"]
    print(json.dumps(figures))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    steps = parser.add_subparsers(required=True)
    of = {}
    for step in [local, cold_start, init, serve, load, watch, check, report]:
        of[step] = steps.add_parser(step.__name__.replace("_", "-"), help=step.__doc__, description=step.__doc__)
        of[step].set_defaults(step=step)
    for step in [init, serve, load, watch, check, report]:
        of[step].add_argument("--dir", type=Path, required=True, help="the cluster's folder on this host")
    for step, whose in [(local, "up"), (cold_start, "up"), (init, "init"), (load, "bench")]:
        of[step].add_argument("flags", nargs="*", help=f"after --, more flags for `meridian {whose}`")
    for step in [local, load]:
        of[step].add_argument("--workload", default="peak")
        of[step].add_argument("--wallets", type=int, default=40_000_000)
        of[step].add_argument("--rate", type=int, default=600_000, help="over all parts")
        of[step].add_argument("--warmup", type=int, default=3)
    for step in [local, load, watch]:
        of[step].add_argument("--seconds", type=int, default=30)
    of[local].add_argument("--nodes", type=int, default=9)
    of[local].add_argument("--watch", action="store_true", help="also print what `watch` does")
    of[cold_start].add_argument("--nodes", type=int, default=600)
    of[cold_start].add_argument("--idle", type=int, default=30, help="seconds before it counts as idle")
    of[init].add_argument("--hosts", required=True, help="the servers, with commas between")
    of[init].add_argument("--time-host", required=True, help="for the references: near to every server")
    of[init].add_argument("--lanes", type=int, default=6)
    of[serve].add_argument("--host", required=True, help="this host, as `init` was given it")
    of[load].add_argument("--part", type=int)
    of[check].add_argument("--part", type=int, required=True)
    of[load].add_argument("--parts", type=int, default=REGIONS, help="a multiple of 3")
    of[load].add_argument("--start-at", default="-", help="as for `meridian bench`")
    of[report].add_argument("--cut-at", type=int, help="the cut's second [default: the slowest]")
    args = parser.parse_args()
    try:
        args.step(args)
    except subprocess.CalledProcessError as error:
        sys.exit(f"`meridian {error.cmd[1]}` failed")


if __name__ == "__main__":
    main()
