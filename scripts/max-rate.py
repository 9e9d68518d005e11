#!/usr/bin/env python3
"""Finds the highest rate at which a case of bench.sh keeps its p99 and misses nothing.

Every try runs on a fresh cluster and prints its JSON line, so the output can be plotted. The last
line repeats the best try, with `max_rate` added. Other arguments are passed to bench.sh:

    scripts/max-rate.py --from 20000 peak --seconds 20 -- --groups 24
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

RATE_MIN = 10


def run(case, rate, rest):
    command = [Path(__file__).with_name("bench.sh"), case, "--rate", str(rate), *rest]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    print(done.stdout, end="", flush=True)
    if done.returncode != 0:
        # A wrong answer or a dead cluster is a fault to mend, not a sign of too high a rate.
        sys.exit(f"the run at {rate}/s failed")
    return json.loads(done.stdout.splitlines()[-1])


def holds(report, p99_ms):
    p99 = report["transfer_ms"]["p99"]
    decided = report["confirmed_per_s"] + report["declined_per_s"]
    keeps_up = report["missed"] == 0 and decided >= 0.98 * report["offered_per_s"]
    return keeps_up and p99 is not None and p99 <= p99_ms


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--from", dest="first", type=int, default=10_000, help="the first rate to try")
    parser.add_argument("--p99-ms", type=float, default=25)
    parser.add_argument("--within", type=float, default=0.1, help="stop at this relative precision")
    parser.add_argument("case")
    parser.add_argument("rest", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    # Taken from argv because argparse would swallow a leading `--`.
    rest = sys.argv[sys.argv.index(args.case) + 1 :]

    good, bad, best, rate = None, None, None, args.first
    while rate >= RATE_MIN and rate not in (good, bad):
        report = run(args.case, rate, rest)
        if holds(report, args.p99_ms):
            good, best = rate, report
        else:
            bad = rate
        verdict = "holds" if good == rate else "does not hold"
        print(f"{rate}/s {verdict}: p99 {report['transfer_ms']['p99']} ms", file=sys.stderr)
        if good and bad and bad <= good * (1 + args.within):
            break
        rate = rate * 2 if bad is None else rate // 2 if good is None else round((good * bad) ** 0.5)
    if best is None:
        sys.exit(f"no rate of {RATE_MIN}/s or more holds")
    print(json.dumps({**best, "max_rate": good}, separators=(",", ":")))


if __name__ == "__main__":
    main()
