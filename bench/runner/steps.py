"""Shows where the time of a job went. Usage: bench/run steps RUN.json [--each]

It needs the run.json of a job on several hosts or with --steps, or one that is filed under bench/results/. The tables are
Markdown. --each adds a row for each step, and their sums by source file.
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

TIMES = {"Seconds": "seconds", "Half done": "half_done", "90%": "most_done", "Last": "last_done"}
SHARES = ["computing", "sending", "disk", "taken", "idle", "barrier"]


def table(heads, rows):
    print("\n| " + " | ".join(heads) + " |\n" + "|---" * len(heads) + "|")
    for row in rows:
        print("| " + " | ".join(map(str, row)) + " |")


def times(steps, decimals):
    return [f"{sum(step[key] for step in steps):.{decimals}f}" for key in TIMES.values()]


def causes(seconds):
    return ", ".join(f"{cause} {time:.2f}" for cause, time in sorted(seconds.items(), key=lambda it: -it[1]))


def summary(timing):
    limit, total, holdups = timing["limit"], timing["total"], timing["holdups"]
    print(
        f"{total['steps']} steps took {total['seconds']:.2f} s, and the limit is {limit['seconds']:.2f} s: "
        f"the cores need {limit['computing_seconds']:.2f} s for thresh and {limit['network_cpu_seconds']:.2f} s for "
        f"the network, and the links {limit['link_seconds']:.2f} s at {limit['link_bytes_per_second'] / 1e6:.0f} MB/s."
    )
    rows = (
        [it["phase"], it["steps"], *times([it], 2), *(f"{it['shares'][share]:.0%}" for share in SHARES)]
        for it in [*timing["phases"], total]
    )
    table(["Phase", "Steps", *TIMES, *map(str.capitalize, SHARES)], rows)
    print(f"\nThe tail is {total['last_done'] - total['most_done']:.2f} s: {causes(holdups['causes'])}.")
    print(f"{holdups['last_nodes']} nodes were last in some step.")
    print(f"Another {total['seconds'] - total['last_done']:.2f} s pass between the last arrivals and the ends of the steps.")
    rows = (
        [it["node"], it["host"], f"{it['seconds']:.2f}", it["steps"], f"{it['stolen']:.0%}", causes(it["causes"])]
        for it in holdups["worst"]
    )
    table(["Node", "Host", "Held up", "Steps", "Stolen", "Why"], rows)


def each(steps):
    def costs(steps):
        cpu, sent = (sum(step[key] for step in steps) for key in ("cpu_seconds", "sent_bytes"))
        return [*times(steps, 3), f"{cpu:.3f}", f"{sent / 1e6:.2f}"]

    heads, by_file = [*TIMES, "CPU s a node", "MB a node"], defaultdict(list)
    rows = (
        [it["step"], it["phase"], it["kind"], it["place"], *costs([it]), it["last_node"], it["cause"]] for it in steps
    )
    table(["Step", "Phase", "Kind", "Place", *heads, "Last node", "Why"], rows)
    for step in steps:
        by_file[step["place"].split(":")[0]].append(step)
    table(["File", "Steps", *heads], ([file, len(steps), *costs(steps)] for file, steps in by_file.items()))


def main(path=None, *options):
    timing = path and json.loads(Path(path).read_text()).get("timing")
    if not timing:
        sys.exit(__doc__)
    summary(timing)
    if "--each" in options:
        each(timing["steps"])
