"""Shows where the time of a job went, step by step. Usage: bench/run steps LOG...

The logs are those of all nodes of one undisturbed run with THRESH_LOG=trace, in one file or in many. A row covers all
that was done since the step before. A node is busy when it is not waiting at the step's end. Times are in milliseconds.
"""

import re
import statistics
from collections import defaultdict

NUMBERS = ["rank", "wall_us", "waiting_us", "cpu_us", "sent", "received"]
COLUMNS = ["wall", "busy", "busy max", "cpu", "cpu max", "MB in", "MB in max"]


def read(paths):
    steps = defaultdict(list)
    for path in paths:
        with open(path, errors="replace") as lines:
            for line in lines:
                fields = dict(re.findall(r"(\w+)=(\S+)", re.sub(r"\x1b\[\d+m", "", line)))
                if "wall_us" in fields:
                    place = fields["place"].removeprefix("crates/").replace("/src/", "/")
                    steps[int(fields["step"]), fields["kind"], place].append({it: int(fields[it]) for it in NUMBERS})
    return dict(sorted(steps.items()))


def figures(nodes):
    busy = [(node["wall_us"] - node["waiting_us"]) / 1e3 for node in nodes]
    cpu, received = [node["cpu_us"] / 1e3 for node in nodes], [node["received"] / 1e6 for node in nodes]
    wall = statistics.mean(node["wall_us"] for node in nodes) / 1e3
    return [wall, *(summary(values) for values in (busy, cpu, received) for summary in (statistics.mean, max))]


def row(label, values, end=""):
    print(f"{label:<62}" + "".join(f"{value:>10.1f}" for value in values) + end)


def main(*paths):
    print(f"{'step':<62}" + "".join(f"{name:>10}" for name in COLUMNS) + "  latest rank")
    by_file = defaultdict(list)
    for (step, kind, place), nodes in read(paths).items():
        latest = max(nodes, key=lambda node: node["wall_us"] - node["waiting_us"])["rank"]
        row(f"{step:>4} {kind:<7}{place}", figures(nodes), f"  {latest}")
        by_file[place.split(":")[0]].append(figures(nodes))
    print()
    for file, rows in [*by_file.items(), ("all", sum(by_file.values(), []))]:
        row(f"{len(rows):>4} steps in {file}", map(sum, zip(*rows)))
