#!/usr/bin/env python3
"""Changes the trial's switches during one run of `peak` on nine nodes in three regions.

sweep.py BINARY RATE WALLETS PLAN. A plan is one of PLANS, or `next` for each in turn. A line has the switches,
the nodes' microseconds for a transfer (all; lanes and peers; API; log), the median, and a node's writes to peers a second.
"""
import collections, glob, json, os, re, shutil, subprocess as sp, sys, tempfile, time

Q = "hands=-1 period=12000 linger=2500 sync=400 pace=400 reply=1000"
S = "hands=-1 period=6000 linger=1500 sync=300 pace=300 reply=750"
SWEEP = ["", "period=3000", "period=3000 hands=-1", "period=6000", "period=6000 hands=-1", "period=6000 hands=-2",
         "period=12000", "period=12000 hands=-1", "period=12000 hands=-2", "S", "S props=6000", "S hands=-2 hpace=300",
         "S a=3000", "S a=3000 c=1", "S a=3000 b=1000 c=1", "S gap=-1", "S front=-1", "S pace=750", "S apisleep=6000 reply=3000",
         "Q", "Q props=12000", "Q props=4000", "Q linger=4000", "Q a=3000 c=1", "Q gap=-1", "Q hands=-2 hpace=400",
         "Q period=9000", ""]
PLANS = ["--lanes 2 --groups 54", "--lanes 2 --groups 18", "--lanes 3 --groups 9"]
binary, rate, wallets, plan = sys.argv[1:5]
top = tempfile.gettempdir()
if plan == "next":
    with open(f"{top}/sweep-count", "a") as count:
        plan = count.tell() % len(PLANS)
        count.write(".")
up, sets = PLANS[int(plan)], sys.argv[5:] or SWEEP
folder = tempfile.mkdtemp()
env = dict(os.environ, MERIDIAN_CLUSTER=f"{folder}/c/cluster.toml", TRY_DIR=folder)


def run(*words):
    return sp.run([binary, *words], env=env, capture_output=True, text=True, check=True).stdout


def switch(text):
    with open(f"{folder}/new", "w") as file:
        file.write(text.replace("Q", Q).replace("S", S))
    os.rename(f"{folder}/new", f"{folder}/switches")


def sample(pids):
    threads = collections.Counter()
    for task in (task for pid in pids for task in glob.glob(f"/proc/{pid}/task/*")):
        try:
            threads[re.sub(r"-?\d+$", "", open(f"{task}/comm").read().strip())] += int(open(f"{task}/schedstat").read().split()[0])
        except OSError:
            pass
    at = time.time()
    return at, threads, sum(node["counters"]["peer_writes"] for node in json.loads(run("status", "--json"))["nodes"])


try:
    run("up", "--dir", f"{folder}/c", "--shards", "2000", "--detach", *"--nodes 9 --regions 3 --wan-ms 60".split(), *up.split(), *os.environ.get("UP", "").split())
    run("status", "--wait", "settled")
    pids = [node["pid"] for node in json.loads(run("status", "--json"))["nodes"]]
    words = ["bench", "--warmup", "3", "--json", "--workload", "peak", "--wallets", wallets, "--rate", rate, "--seconds", str(3 * len(sets))]
    bench = sp.Popen([binary, *words], env=env, stdout=open(f"{folder}/report", "w"), stderr=sp.PIPE, text=True)
    next(line for line in bench.stderr if line.startswith("load started"))
    began, samples = time.time() + 3, []
    for index, text in enumerate(sets):
        switch(text)
        time.sleep(max(0, began + 3 * index + 0.8 - time.time()))
        before = sample(pids)
        time.sleep(max(0, began + 3 * index + 2.9 - time.time()))
        samples.append((before, sample(pids)))
    bench.communicate()
    report = json.load(open(f"{folder}/report"))
    for index, (text, (before, after)) in enumerate(zip(sets, samples)):
        seconds = after[0] - before[0]
        us = collections.Counter({name: (ns - before[1][name]) / seconds / int(rate) / 1e3 for name, ns in after[1].items()})
        medians = [it["p50_ms"] or 0 for it in report["timeline"][3 * index + 4 : 3 * index + 6]]
        print(f"{text.replace('000', 'k')}|{sum(us.values()):.1f} {us['lanes'] + us['peers']:.1f} {us['api']:.1f} {us['store-log']:.1f}"
              f"|{min(medians):.0f} {max(medians):.0f}|{(after[2] - before[2]) / seconds / 9:.0f}")
    print(up, "missed", report["missed"], "violations", report["violations"], "cores", round(report["server_cores"], 1))
finally:
    sp.run([binary, "down", "--dir", f"{folder}/c"], env=env, capture_output=True)
    shutil.rmtree(folder)
