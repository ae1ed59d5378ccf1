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


thresh, scratch, nodes, *arguments = sys.argv[1:]
plan = json.loads(subprocess.check_output([thresh, "plan", "--json", "--nodes", nodes, *arguments]))
given = [] if "--memory" in arguments else ["--memory", str(plan["memory_bytes"])]
with tempfile.TemporaryDirectory(dir=os.path.realpath(scratch)) as out:
    job = subprocess.Popen([thresh, "assemble", "--log", "warn", "-o", out, "--nodes", nodes, *given, *arguments])
    disk = 0
    while job.poll() is None:
        disk = max([disk, *map(disk_of, glob.glob(f"{out}/state/node-*"))])
        time.sleep(0.02)
    with open(f"{out}/run.json") as file:
        run = json.load(file)
memory = max(node["peak_rss_bytes"] for node in run["per_node"])
for name, planned, used in [
    ("Mbases", plan["bases"], run["bases"]),
    ("memory MB", plan["memory_bytes"], memory),
    ("disk MB", plan["disk_bytes"], disk),
]:
    print(f"{name} {planned / 1e6:.0f} / {used / 1e6:.0f} ({planned / used - 1:+.0%})", end="; ")
print(f"least {plan['least_memory_bytes'] / 1e6:.0f}")
