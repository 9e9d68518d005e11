#!/usr/bin/env python3
"""Runs short cases, and prints each kind of thread's cores and thousands of sleeps a second.

    threads.py BINARY CASE[:SWITCHES[:UP FLAGS]]...    where CASE is a rate of `peak`, or cN for N callers
"""
import collections, glob, json, os, re, shutil, signal, subprocess, sys, tempfile, time

signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
binary = sys.argv[1]
seconds = int(os.environ.get("SECS", 3))


def sample(pids: list[int]) -> collections.Counter:
    out: collections.Counter = collections.Counter()
    for task in (task for pid in pids for task in glob.glob(f"/proc/{pid}/task/*")):
        name = re.sub(r"-?\d+$", "", open(task + "/comm").read().strip())
        ran, _, slices = open(task + "/schedstat").read().split()
        out[name, "cpu"] += int(ran) / 1e9
        out[name, "sleeps"] += int(slices) / 1e3
    return out


for spec in sys.argv[2:]:
    case, switches, flags = (spec.split(":") + ["", ""])[:3]
    folder = tempfile.mkdtemp(prefix="round.")
    env = dict(os.environ, MERIDIAN_CLUSTER=folder + "/c/cluster.toml", MERIDIAN_TRY=switches)
    run = lambda *args: subprocess.run([binary, *args], env=env, stdout=subprocess.PIPE, check=True).stdout
    try:
        run("up", "--dir", folder + "/c", "--detach", "--base-port", "13000", "--shards", "2000", *flags.split())
        run("status", "--wait", "settled")
        nodes = lambda: json.loads(run("status", "--json"))["nodes"]
        counters = lambda: sum((collections.Counter(it["counters"]) for it in nodes()), collections.Counter())
        pids = [it["pid"] for it in nodes()]
        load = ["--workload", "uniform", "--callers", case[1:]] if case[0] == "c" else ["--workload", "peak", "--rate", case]
        wallets = "200000" if case[0] == "c" or int(case) < 50000 else env.get("WALLETS", "4000000")
        bench = subprocess.Popen([binary, "bench", "--json", "--warmup", "1", "--seconds", str(seconds), "--wallets", wallets, *load],
                                 env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        next(line for line in bench.stderr if line.startswith("load started"))
        time.sleep(1)
        counted, before, began = counters(), sample(pids), time.time()
        if "PERF" in env:
            subprocess.run(f"perf record -q {env['PERF']} -o {tempfile.gettempdir()}/{case}.perf -p {','.join(map(str, pids))} -- sleep {seconds - 1}", shell=True)
        else:
            time.sleep(seconds - 0.4)
        used, took, counted = sample(pids) - before, time.time() - began, counters() - counted
        report = json.loads(bench.communicate()[0])
        if "RAW" in env:
            print({k: v for k, v in report.items() if k not in ("timeline",)}, counted)
        times = [f"{v['p50']:.2f}/{v['p99'] or -1:.1f}" for v in (report["transfer_ms"], report["read_ms"]) if v["p50"]]
        threads = [f"{n[-5:]} {v / took:.2f}/{used[n, 'sleeps'] / took:.1f}" for (n, kind), v in sorted(used.items()) if kind == "cpu" and v / took > 0.06]
        names = "turns frames_sent entries_proposed log_syncs peer_writes".split()
        cores = sum(v for k, v in used.items() if k[1] == "cpu") / took
        print(spec, "FAILED" * bool(bench.returncode), *times, f"cores {cores:.2f} |", *threads, "|", *(f"{n[:1]}{counted[n] / took / 1e3:.1f}" for n in names), f"sync {counted['log_sync_nanos'] / 1e3 / max(1, counted['log_syncs']):.0f}", flush=True)
    finally:
        run("down", "--dir", folder + "/c")
        if "trace" in switches:
            subprocess.run(f"cat {folder}/c/logs/* | grep ^TURN | sort > {tempfile.gettempdir()}/{case}.trace", shell=True)
        shutil.rmtree(folder)
