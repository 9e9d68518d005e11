#!/usr/bin/env python3
"""try.py BINARY RATE SECONDS SWITCHES: one run of `peak` with MERIDIAN_TRY set, in a line or two."""
import collections, glob, json, os, re, subprocess, sys, tempfile, time
binary, rate, seconds, switches = sys.argv[1:5]
folder = tempfile.mkdtemp()
env = dict(os.environ, MERIDIAN=os.path.abspath(binary), MERIDIAN_TRY=switches, TMPDIR=folder)
wallets = os.environ.get("WALLETS", "40000000")
run = subprocess.Popen([os.path.dirname(__file__) + "/bench.sh", "peak", "--rate", rate, "--seconds", seconds, "--wallets", wallets, "--", *sys.argv[5:]],
                       env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
any(line.startswith("load started") for line in run.stderr)
began = time.time()
pids = [p for p in subprocess.getoutput(f"pgrep -f {folder}").split() if os.path.exists(f"/proc/{p}")]
def threads():
    use = collections.defaultdict(lambda: [0, 0])
    for task in (t for p in pids for t in glob.glob(f"/proc/{p}/task/*")):
        try: name, times = re.sub(r"store-|-\d+|\n", "", open(task + "/comm").read()), open(task + "/schedstat").read().split()
        except OSError: continue
        use[name] = [a + int(b) / 1e9 for a, b in zip(use[name], times)]
    return use, int(open("/proc/stat").readline().split()[8]) / 100, time.time()
time.sleep(2); a, stolen_a, at_a = threads(); time.sleep(int(seconds) - 0.3); b, stolen_b, at_b = threads()
span, syncs, turns = at_b - at_a, collections.Counter(), collections.Counter()
for line in (l for f in glob.glob(folder + "/*/cluster/logs/node*.log") for l in open(f)):
    if found := re.match(r"X (\d+) (sync|turn lane \d+) took (\d+)", line):
        worst, second = syncs if found[2] == "sync" else turns, int(int(found[1]) / 1e6 - began + 100) - 100
        worst[second] = max(worst[second], int(found[3]) // 1000)
r = json.loads(run.communicate()[0].strip().split("\n")[-1]); os.rmdir(folder)
t, c, line = r["transfer_ms"], r["servers"]["counters_per_s"], lambda it: ",".join(map(str, it))
p99s = [round(s["p99_ms"] or 0) for s in r["timeline"][:-1]]
print(binary.split("/")[1][:1], int(rate) // 1000, switches, f"{t['p50']:.1f}/{t['p99'] or 0:.1f} {r['confirmed_per_core_s'] / 1e3:.1f}k m{r['missed']}",
      f"b{c.get('batches', 0) / 1e3:.1f} e{c['entries_proposed'] / 1e3:.1f} w{c['peer_writes'] / 1e3:.0f} s{c['log_sync_nanos'] / c['log_syncs'] / 1e6:.1f}",
      " ".join(f"{n[:2]}{(b[n][0] - a[n][0]) / span:.1f}" for n in ("peers", "lanes", "api", "log", "save")),
      f"wait{(b['lanes'][1] - a['lanes'][1]) / span:.1f} st{(stolen_b - stolen_a) / span:.1f}", line(p99s), flush=True)
if max(p99s) > 35 and syncs: print(" sync", line(syncs[s] for s in range(len(p99s))), *(["turn", line(turns[s] for s in range(len(p99s)))] if turns else []))
