#!/usr/bin/env python3
"""Folds a trace of turns over the period, and prints what a node does in each part of it, on average.

    phases.py TRACE PERIOD_US [PARTS]
"""
import collections, sys

period, parts = int(sys.argv[2]), int((sys.argv + ["16"])[3])
rows: dict[int, collections.Counter] = collections.defaultdict(collections.Counter)
periods = set()
columns = dict(busy=6, synced=8, frames=10, log=19, transfers=21, reads=23)
for words in map(str.split, open(sys.argv[1])):
    if len(words) == 24:
        at = int(words[1])
        rows[at % period * parts // period].update({name: int(words[place]) for name, place in columns.items()} | {"turns": 1})
        if words[21] != "0":
            periods.add((at // period, words[2]))
print("us", *columns, "turns")
for part in sorted(rows):
    print(part * period // parts, *(f"{rows[part][name] / len(periods):.1f}" for name in [*columns, "turns"]))
