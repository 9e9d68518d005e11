#!/usr/bin/env python3
"""Turns the JSON lines of bench.sh into SVG plots and Markdown tables, on stdout.

    plot.py load FILE...      transfer p50 and p99 against the offered rate, by label and case
    plot.py timeline FILE...  the last run, second by second: confirmations, and the transfer p99
    plot.py sizes FILE...     transfers confirmed a second, and their p99, against the rate, by label
    plot.py table FILE...     one row for each run
"""

import json
import math
import sys
from html import escape

P99_LIMIT_MS = 25
COLOURS = ["#1f6fb2", "#d1541f", "#2b8a4b", "#8a4fb0", "#a07c00", "#555555"]
WIDTH, LEFT, RIGHT, PANEL_HEIGHT, TOP, BOTTOM = 820, 64, 200, 300, 34, 44


class Axis:
    """Maps values to pixels from `near` to `far`, widened to round numbers."""

    def __init__(self, values, near, far, log=False):
        self.near, self.far = near, far
        self.scale = math.log10 if log else float
        values = [value for value in values if value is not None and (value > 0 or not log)] or [1]
        if log:
            low, high = math.floor(math.log10(min(values))), math.floor(math.log10(max(values))) + 1
            self.ticks = [10**power for power in range(low, high + 1)]
        else:
            most = max(max(values), 1)
            unit = 10 ** math.floor(math.log10(most / 5))
            step = next(unit * factor for factor in (1, 2, 5, 10) if most / (unit * factor) <= 7)
            self.ticks = [step * index for index in range(math.ceil(most / step) + 1)]

    def __call__(self, value):
        """An infinite value, None, is drawn at the far end."""
        low, high = self.scale(self.ticks[0]), self.scale(self.ticks[-1])
        share = 1 if value is None else (self.scale(max(value, self.ticks[0])) - low) / (high - low)
        return round(self.near + share * (self.far - self.near), 1)


def short(number):
    for size, suffix in ((1e6, "M"), (1e3, "k")):
        if number >= size:
            return f"{number / size:g}{suffix}"
    return f"{number:g}"


def text(x, y, words, anchor="middle", colour="#222"):
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{escape(words)}</text>'


def line(points, colour, dashed=False, width=1):
    path = " ".join(f"{x},{y}" for x, y in points)
    dashes = ' stroke-dasharray="4 4"' if dashed else ""
    return f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="{width}"{dashes}/>'


def panel(row, titles, series, log_x=False, latency=False, marks=()):
    """`series` are (name, colour, dashed, points). A latency of None, a miss, is a cross on top."""
    top, bottom = row * PANEL_HEIGHT + TOP, (row + 1) * PANEL_HEIGHT - BOTTOM
    points = [point for *_, its in series for point in its]
    x = Axis([point[0] for point in points], LEFT, WIDTH - RIGHT, log_x)
    y = Axis([point[1] for point in points] + [P99_LIMIT_MS] * latency, bottom, top, latency)
    yield text(LEFT, top - 14, titles[1], "start")
    yield text((x.near + x.far) / 2, bottom + 36, titles[0])
    for tick in x.ticks:
        yield line([(x(tick), top), (x(tick), bottom)], "#e4e4e4") + text(x(tick), bottom + 17, short(tick))
    for tick in y.ticks:
        yield line([(x.near, y(tick)), (x.far, y(tick))], "#e4e4e4")
        yield text(x.near - 7, y(tick) + 4, short(tick), "end")
    if latency:
        yield line([(x.near, y(P99_LIMIT_MS)), (x.far, y(P99_LIMIT_MS))], "#b00020", True)
        yield text(x.near + 4, y(P99_LIMIT_MS) - 4, f"{P99_LIMIT_MS} ms", "start", "#b00020")
    for at, words in marks:
        yield line([(x(at), top), (x(at), bottom)], "#777", True) + text(x(at) + 4, bottom - 5, words, "start")
    for index, (name, colour, dashed, its) in enumerate(series):
        yield line([(x(a), y(b)) for a, b in its], colour, dashed, 2)
        for a, b in its:
            if b is None:
                yield text(x(a), top + 4, "×", colour=colour)
            elif len(its) <= 30:
                yield f'<circle cx="{x(a)}" cy="{y(b)}" r="2.5" fill="{colour}"/>'
        at = top + 8 + 18 * index
        yield line([(x.far + 10, at), (x.far + 30, at)], colour, dashed, 2) + text(x.far + 35, at + 4, name, "start")


def svg(*panels):
    size = f'viewBox="0 0 {WIDTH} {PANEL_HEIGHT * len(panels)}" width="{WIDTH}"'
    head = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    parts = [part for its in panels for part in its]
    return "\n".join([head, '<rect width="100%" height="100%" fill="white"/>', *parts, "</svg>"])


def load(runs):
    curves = {}
    for run in sorted(runs, key=lambda run: run["offered_per_s"]):
        curves.setdefault(f"{run['label']} {run['case']}", []).append(run)
    series = [
        (f"{name} {rank}", COLOURS[index % len(COLOURS)], rank == "p50",
         [(run["offered_per_s"], run["transfer_ms"][rank]) for run in its])
        for index, (name, its) in enumerate(curves.items())
        for rank in ("p99", "p50")
    ]
    titles = ("transfers offered a second", "transfer latency, ms (× missed)")
    return svg(panel(0, titles, series, log_x=True, latency=True))


def sizes(runs):
    curves = {}
    for run in runs:
        curves.setdefault(run["label"], []).append(run)

    def series(value):
        return [
            (name, COLOURS[index % len(COLOURS)], False, [(run["offered_per_s"], value(run)) for run in its])
            for index, (name, its) in enumerate(curves.items())
        ]

    offered = "transfers offered a second"
    return svg(
        panel(0, (offered, "transfers confirmed a second"), series(lambda run: run["confirmed_per_s"])),
        panel(1, (offered, "transfer p99, ms (× missed)"), series(lambda run: run["transfer_ms"]["p99"]), latency=True),
    )


def timeline(runs):
    run = runs[-1]
    moments = [moment for moment in run["timeline"] if moment["offered"]]
    marks = [(run[key], name) for key, name in (("fault_at_s", run.get("case")), ("return_at_s", "back")) if key in run]

    def series(name, index, dashed, key):
        return name, COLOURS[index], dashed, [(moment["second"] + 0.5, moment[key]) for moment in moments]

    rates = [series("offered", 5, True, "offered"), series("confirmed", 0, False, "confirmed")]
    waits = [series("max", 5, True, "max_ms")] if "max_ms" in moments[0] else []
    waits.append(series("p99", 1, False, "p99_ms"))
    return svg(
        panel(0, ("seconds", "transfers a second"), rates, marks=marks),
        panel(1, ("seconds", "transfer latency, ms (× missed)"), waits, latency=True, marks=marks),
    )


def milliseconds(latency, rank):
    return "-" if not latency["count"] else "missed" if latency[rank] is None else f"{latency[rank]:.1f}"


def remarks(run):
    if run["audit_ms"]["count"]:
        yield f"audit {milliseconds(run['audit_ms'], 'max')} ms"
    if run["wide_ms"]["count"]:
        yield f"1,000 legs p99 {milliseconds(run['wide_ms'], 'p99')} ms"
    if "fault_at_s" in run:
        moments = [moment for moment in run["timeline"] if moment["offered"] and moment["second"] >= run["warmup_s"]]
        slow = [moment["second"] for moment in moments if moment["p99_ms"] is None or moment["p99_ms"] > P99_LIMIT_MS]
        during = [moment["confirmed"] for moment in run["timeline"][run["fault_at_s"] : run["return_at_s"]]]
        yield f"{sum(during) / max(len(during), 1):,.0f}/s from {run['fault_at_s']} to {run['return_at_s']} s"
        yield f"p99 over {P99_LIMIT_MS} ms in {len(slow)} s" + (f", from second {slow[0]} to {slow[-1]}" if slow else "")
    if "restart_ms" in run:
        yield f"restart {run['restart_ms'] / 1000:.1f} s"
    if "idle_cores" in run:
        yield f"idle {max(run['idle_cores']):.1%} of a core"
    if run["violations"]:
        yield f"**{run['violations']} VIOLATIONS**"


def table(runs):
    rows = [["version", "case", "offered/s", "confirmed/s", "p50 ms", "p99 ms", "p99.9 ms", "longest ms",
             "read p99 ms", "missed", "cores", "per core-s", "MiB a node", "remarks"]]
    rows.append(["---"] * len(rows[0]))
    for run in runs:
        resident = [mib for process in run["servers"]["processes"].values() for mib in process["resident_mib"]]
        rows.append([
            run.get("label", ""), run.get("case", ""), f"{run['offered_per_s']:,.0f}", f"{run['confirmed_per_s']:,.0f}",
            *(milliseconds(run["transfer_ms"], rank) for rank in ("p50", "p99", "p999")),
            f"{run['longest_gap_ms']:,.0f}", milliseconds(run["read_ms"], "p99"), f"{run['missed']:,}",
            f"{run['server_cores']:.2f}", f"{run['confirmed_per_core_s'] or 0:,.0f}", f"{max(resident, default=0):,}",
            "; ".join(remarks(run)),
        ])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def main():
    kinds = {"load": load, "sizes": sizes, "timeline": timeline, "table": table}
    if len(sys.argv) < 3 or sys.argv[1] not in kinds:
        sys.exit(__doc__)
    runs = [json.loads(row) for path in sys.argv[2:] for row in open(path) if row.startswith("{")]
    print(kinds[sys.argv[1]]([run for run in runs if "max_rate" not in run]))


if __name__ == "__main__":
    main()
