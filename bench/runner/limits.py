"""Checks that `--memory` is kept, and that `thresh plan` foresees what a job uses."""

import contextlib
import itertools
import json
import os
import random
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .losses import kill_in_turn, pid_of
from .runs import MIB, unitigs

JOBS = {
    "unitigs-31": unitigs(31),
    "unitigs-127": unitigs(127),
    "contigs-31": ["-k", 31],
    "contigs-127": ["-k", 127],
    "default": [],
}
# These are mebibytes above the least limit that is accepted. Larger limits then grow by a factor.
FINE_STEPS = [0, 2, 5, 10, 20]
COARSE_FACTOR = 1.5


def figure(words, refusal, nodes):
    """The MiB for each node that a refusal names."""
    return int(re.findall(rf"{words} (\d+)M", refusal)[-1]) // nodes


def limits(bench):
    """whether --memory is kept, from the least that a job accepts to what it would like; try --megabases 10"""
    args = bench.args
    rows = itertools.product(args.profiles or ["wheat", "skew", "noisy", "motif"], args.jobs, args.threads)
    sweeps = [Sweep(bench, *row) for row in rows]
    with ThreadPoolExecutor(args.at_once) as pool:
        yield from pool.map(Sweep.sweep, sweeps)
    if any(sweep.breaches for sweep in sweeps):
        sys.exit("a limit was not kept")


class Sweep:
    """Lowers the limit of one kind of job until it is refused, and then raises it in growing steps.

    Every limit is tried undisturbed and with a node killed. The job must stay under its limit by the operating system's
    count, or else name a figure, and with that figure it must.
    """

    def __init__(self, bench, profile, job, threads):
        self.bench, self.name = bench, {"input": profile, "job": job, "threads": threads}
        self.reads, self.assembly = bench.inputs.plain(profile), JOBS[job]
        self.size = {"nodes": (bench.args.nodes or [5])[0], "threads": threads}
        self.random = random.Random(f"{bench.args.seed}{self.name}")
        self.peaks, self.refusals, self.breaches, self.wall = [], 0, 0, 1
        bench.inputs.answer(self.reads, self.assembly)

    def run(self, limit, kills=0):
        """Gives `None` if the job finishes, and otherwise its log."""
        victims = self.random.sample(range(self.size["nodes"]), kills)
        moment = self.random.uniform(0.1, 0.8) * self.wall
        how = dict(self.size, may_refuse=True, meanwhile=lambda job: kill_in_turn(job, victims, moment))
        run = self.bench.assemble(self.reads, self.assembly, memory=limit, **how)
        peak = run.peak_rss / MIB
        if "would like" not in (run.refusal or ""):
            self.peaks.append((peak / limit, f"{peak:.0f}/{limit}"))
            if peak > limit:
                self.breach(limit, kills, f"took {peak:.0f}M")
        self.wall = self.wall if kills or run.refusal else run.wall
        return run.refusal

    def run_or_obey(self, limit, kills=0):
        """If the limit is refused, tries the figure that is asked for. That may have been named before a kill."""
        for _ in range(2 + kills):
            if not (refusal := self.run(limit, kills)):
                return
            self.refusals += 1
            refused, limit = limit, figure("needs at least", refusal, self.size["nodes"])
        self.breach(refused, kills, "was asked for, and then refused")

    def least(self, guess):
        """Finds the least limit that is accepted, to within two mebibytes."""
        refused, accepted = guess // 2, guess
        while refusal := self.run(accepted):
            refused, accepted = accepted, figure("needs at least", refusal, self.size["nodes"])
        while accepted - refused > 2:
            middle = (refused + accepted) // 2
            refused, accepted = (middle, accepted) if self.run(middle) else (refused, middle)
        return accepted

    def sweep(self):
        refusal = self.run(1)
        least, liked = self.least(figure("needs at least", refusal, self.size["nodes"])), figure("would like", refusal, self.size["nodes"])
        limits = [least - 3, *(least + step for step in FINE_STEPS)]
        while limits[-1] < liked:
            limits.append(int(limits[-1] * COARSE_FACTOR))
        for limit, kills in itertools.product(limits, [0, 1]):
            self.run_or_obey(limit, kills)
        share, fullest = max(self.peaks)
        row = dict(self.name, least=least, liked=liked, runs=len(self.peaks), refusals=self.refusals)
        return dict(row, fullest=fullest, share=share, breaches=self.breaches)

    def breach(self, limit, kills, what):
        self.breaches += 1
        print(*self.name.values(), f"{limit}M{' with a kill' * kills}: {what}", file=sys.stderr, flush=True)


def plan(bench):
    """`thresh plan` against the node that uses most, in a run that is given the memory that the plan names"""
    args = bench.args
    for profile, nodes in itertools.product(args.profiles or ["wheat"], args.nodes or [8]):
        files, options, disk = bench.inputs.plain(profile).files, ["--nodes", str(nodes), *args.options], [0]
        plan = json.loads(subprocess.check_output([args.thresh, "plan", "--json", *options, *files]))
        options += [] if "--memory" in options else ["--memory", nodes * plan["memory_bytes"]]
        options += [] if "--threads" in options else ["--threads", nodes * plan["threads"]]

        def watch_disks(job):
            while not job.ended.wait(0.02):
                disk.append(max(disk_of(job, node) for node in range(nodes)))

        with bench.job() as job:
            run = job.assemble(files, *options, meanwhile=watch_disks)
        used = dict(bases=run.report["bases"], memory_bytes=max(run.each("peak_rss_bytes")), disk_bytes=max(disk))
        used["sent_bytes"] = max(sum(phases.values()) for phases in run.each("sent_bytes"))
        row = {f"{name}, planned/used": f"{plan[name] / 1e6:.0f}M/{it / 1e6:.0f}M" for name, it in used.items()}
        yield {"input": profile, "nodes": nodes, **row, "least_MB": plan["least_memory_bytes"] / 1e6}


def disk_of(job, node):
    """Counts a node's open files, since those that it spills to have no name."""
    with contextlib.suppress(OSError):
        descriptors = Path(f"/proc/{pid_of(job, node)}/fd").iterdir()
        files = [it.stat() for it in descriptors if os.readlink(it).startswith(str(job.state))]
        return sum({file.st_ino: file.st_blocks * 512 for file in files}.values())
    return 0


SUITES = [limits, plan]
