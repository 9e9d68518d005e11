#!/usr/bin/env python3
"""Runs one load, and changes the switches every two seconds. Prints median/p99/reads' p99/cores for each.

    live.py BINARY CASE 'UP FLAGS' ROUNDS BASE SWITCHES...    where CASE is a rate of `peak`, or cN for N callers
"""
import collections, glob, json, os, re, shutil, subprocess, sys, tempfile, time

binary, case, flags, rounds, base, *trials = sys.argv[1:]


def sample(pids: list[int]) -> collections.Counter:
    out: collections.Counter = collections.Counter()
    for task in (task for pid in pids for task in glob.glob(f"/proc/{pid}/task/*")):
        try:
            name = re.sub(r"-?\d+$", "", open(task + "/comm").read().strip())
            out[name] += int(open(task + "/schedstat").read().split()[0]) / 1e9
        except OSError:
            pass
    return out


folder = tempfile.mkdtemp(prefix="live.")
env = dict(os.environ, MERIDIAN_CLUSTER=folder + "/c/cluster.toml", MERIDIAN_TRY=folder + "/try")
run = lambda *args: subprocess.run([binary, *args], env=env, stdout=subprocess.PIPE, check=True).stdout
try:
    run("up", "--dir", folder + "/c", "--detach", "--base-port", "13000", "--shards", "2000", *flags.split())
    run("status", "--wait", "settled")
    pids = [it["pid"] for it in json.loads(run("status", "--json"))["nodes"]]
    load = ["--workload", "uniform", "--callers", case[1:]] if case[0] == "c" else ["--workload", "peak", "--rate", case]
    order = trials * int(rounds)
    bench = subprocess.Popen([binary, "bench", "--json", "--warmup", "0", "--seconds", str(2 * len(order) + 3), "--wallets", env.get("WALLETS", "1000000"), *load],
                             env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    next(line for line in bench.stderr if line.startswith("load started"))
    began, used = time.time(), []
    until = lambda second: time.sleep(max(0, began + second - time.time()))
    for place, trial in enumerate(order):
        until(2 * place + 2.03)
        open(folder + "/try", "w").write(f"{base},{trial}")
        until(2 * place + 3)
        before = sample(pids)
        until(2 * place + 4)
        used.append(sample(pids) - before)
    timeline = json.loads(bench.communicate()[0])["timeline"]
    print("#", case, flags, base, "FAILED" * bool(bench.returncode))
    kinds = ["peers", "lanes", "api", "store-log"]
    for first, trial in enumerate(trials):
        cells = []
        for place in range(first, len(order), len(trials)):
            second = timeline[2 * place + 3]
            cells.append("/".join(f"{it or 0:.{digits}f}" for it, digits in [(second["p50_ms"], 2), (second["p99_ms"], 1), (second["read_p99_ms"], 1), (sum(used[place][it] for it in kinds), 2)]))
        print(trial, *cells, *(f"{it[0]}{used[place][it]:.2f}" for it in kinds if used[place][it] > 0.02), flush=True)
finally:
    run("down", "--dir", folder + "/c")
    shutil.rmtree(folder)
