#!/usr/bin/env python3
"""Compares `thresh plan` with a real run: the memory and the disk of the node that uses most.

Usage: bench/plan.py THRESH SCRATCH NODES OPTIONS... READS...
The run is given the memory that the plan names, as it would be by an allocation.
"""
import glob
import json
import os
import subprocess
import sys
import tempfile
import time


def disk_of(folder):
    """Counts open files, since those that a node spills to have no name."""
    try:
        with open(f"{folder}/pid") as pid:
            files = [file for file in glob.glob(f"/proc/{pid.read()}/fd/*") if os.readlink(file).startswith(folder)]
        return sum({stat.st_ino: stat.st_blocks * 512 for stat in map(os.stat, files)}.values())
    except OSError:
        return 0


def use_of(command, scratch):
    """Runs an assembly, and gives its bases, and the most memory and disk that any node took."""
    with tempfile.TemporaryDirectory(dir=os.path.realpath(scratch)) as out:
        job, disk = subprocess.Popen([*command, "-o", out]), 0
        while job.poll() is None:
            disk = max([disk, *map(disk_of, glob.glob(f"{out}/state/node-*"))])
            time.sleep(0.02)
        if job.returncode:
            sys.exit("the run failed")
        with open(f"{out}/run.json") as file:
            run = json.load(file)
    return run["bases"], max(node["peak_rss_bytes"] for node in run["per_node"]), disk


def main(thresh, scratch, nodes, *arguments):
    plan = json.loads(subprocess.check_output([thresh, "plan", "--json", "--nodes", nodes, *arguments]))
    given = [] if "--memory" in arguments else ["--memory", str(plan["memory_bytes"])]
    uses = use_of([thresh, "assemble", "--log", "warn", "--nodes", nodes, *given, *arguments], scratch)
    planned = {"Mbases": plan["bases"], "memory MB": plan["memory_bytes"], "disk MB": plan["disk_bytes"]}
    for (name, figure), used in zip(planned.items(), uses):
        print(f"{name} {figure / 1e6:.0f} / {used / 1e6:.0f} ({figure / used - 1:+.0%})", end="; ")
    print(f"least {plan['least_memory_bytes'] / 1e6:.0f}")


if __name__ == "__main__":
    if len(sys.argv) < 5:
        sys.exit(__doc__)
    main(*sys.argv[1:])
