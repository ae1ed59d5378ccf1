#!/usr/bin/env python3
"""Checks that `--memory` is kept, from the least that a job accepts to what it would like.

    cargo build --release
    bench/scale/limits.py --inputs /dev/shm/reads --scratch /var/tmp/limits --megabases 10 --seed 41

Each row is one input, kind of job and number of threads. Its limit is lowered until the job refuses, and then raised in
growing steps. Every limit is tried undisturbed and with a node killed. A job must match `thresh reference` and stay under
its limit by the operating system's count, or else name a figure, and with that figure it must. Exits with 1 if one did not.
"""

import argparse
import itertools
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from jobs import Bench, digest, kill_in_turn

JOBS = {
    "unitigs-31": "--unitigs -k 31 --min-count 2",
    "unitigs-127": "--unitigs -k 127 --min-count 2",
    "contigs-31": "-k 31",
    "contigs-127": "-k 127",
    "default": "",
}
# Mebibytes above the least limit that is accepted. Larger limits then grow by a factor.
FINE_STEPS = [0, 2, 5, 10, 20]
COARSE_FACTOR = 1.5


class Sweep:
    """The runs of one row."""

    def __init__(self, args, profile, job, threads):
        self.args, self.name = args, (profile, job, threads)
        self.reads = Bench(args.thresh, args.inputs, args.scratch, args.megabases, args.seed).reads(profile)
        self.options = JOBS[job].split()
        self.team = ["--nodes", str(args.nodes), "--threads", str(threads)]
        self.random = random.Random(f"{args.seed}{self.name}")
        self.peaks, self.refusals, self.breaches, self.wall = [], 0, [], 1

    def expect(self):
        """Finds the digest of the reference's output, which is kept beside the input."""
        note = self.reads[0].parent.with_suffix(f".{self.name[1]}.digest")
        if not note.exists():
            with tempfile.TemporaryDirectory(dir=self.args.scratch) as out:
                command = [self.args.thresh, "reference", "--log", "warn", *self.options, "-o", out, *self.reads]
                subprocess.run(command, check=True)
                note.write_text(digest(Path(out)))
        self.expected = note.read_text()

    def run(self, limit, kills=0):
        """Gives `None` if the job finishes, and else its complaint."""
        out = Path(tempfile.mkdtemp(dir=self.args.scratch))
        command = [self.args.thresh, "assemble", *self.options, *self.team, "--memory", f"{limit}M", "-o", out]
        start, ended = time.monotonic(), threading.Event()
        launcher = subprocess.Popen([*command, *self.reads], stderr=subprocess.PIPE, text=True)
        victims, moment = self.random.sample(range(self.args.nodes), kills), self.random.uniform(0.1, 0.8) * self.wall
        threading.Thread(target=kill_in_turn, args=(out / "state", victims, moment, ended)).start()
        log = launcher.stderr.read()
        _, status, usage = os.wait4(launcher.pid, 0)
        ended.set()
        peak, what = usage.ru_maxrss / 1024, f"{limit}M{' with a kill' * kills}"
        if "would like" not in log:
            self.peaks.append((peak / limit, f"{peak:.0f}/{limit}"))
            self.check(peak <= limit, f"{what}: took {peak:.0f}M")
        if status == 0:
            self.wall = self.wall if kills else time.monotonic() - start
            self.check(digest(out) == self.expected, f"{what}: differs from the reference")
        elif "needs at least" not in log:
            raise SystemExit(f"{self.name} failed at {what}:\n{log[-600:]}")
        shutil.rmtree(out)
        return log if status else None

    def run_or_obey(self, limit, kills=0):
        """If the limit is refused, tries the figure that is asked for. That may have been named before a kill."""
        for _ in range(2 + kills):
            complaint = self.run(limit, kills)
            if not complaint:
                return
            self.refusals += 1
            refused, limit = limit, figure("needs at least", complaint)
        self.check(False, f"{refused}M{' with a kill' * kills}: was asked for, and then refused")

    def least(self, guess):
        """The least limit that is accepted, to within two mebibytes."""
        refused, accepted = guess // 2, guess
        while complaint := self.run(accepted):
            refused, accepted = accepted, figure("needs at least", complaint)
        while accepted - refused > 2:
            middle = (refused + accepted) // 2
            refused, accepted = (middle, accepted) if self.run(middle) else (refused, middle)
        return accepted

    def sweep(self):
        complaint = self.run(1)
        least, liked = self.least(figure("needs at least", complaint)), figure("would like", complaint)
        limits = [least - 3, *(least + step for step in FINE_STEPS)]
        while limits[-1] < liked:
            limits.append(int(limits[-1] * COARSE_FACTOR))
        for limit, kills in itertools.product(limits, [0, 1]):
            self.run_or_obey(limit, kills)
        share, worst = max(self.peaks)
        return [*self.name, least, liked, len(self.peaks), self.refusals, worst, f"{share:.2f}", len(self.breaches)]

    def check(self, holds, breach):
        if not holds:
            self.breaches.append(breach)
            print(*self.name, breach, file=sys.stderr, flush=True)


def figure(words, complaint):
    return int(re.findall(rf"{words} (\d+)M", complaint)[-1])


def main():
    def listed(kind):
        return lambda text: [kind(it) for it in text.split(",")]

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--inputs", type=Path, required=True, help="holds folders like wheat10; missing ones are made")
    parser.add_argument("--scratch", type=Path, required=True, help="for state folders and output")
    parser.add_argument("--megabases", type=int, default=10, help="the size of the genome")
    parser.add_argument("--profiles", type=listed(str), default=["wheat", "skew", "noisy", "motif"])
    parser.add_argument("--jobs", type=listed(str), default=list(JOBS), help=",".join(JOBS))
    parser.add_argument("--threads", type=listed(int), default=[1, 2, 4])
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--at-once", type=int, default=2, help="rows that run side by side")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--thresh", type=Path, default=Path(__file__).parents[2] / "target/release/thresh")
    args = parser.parse_args()
    args.scratch.mkdir(parents=True, exist_ok=True)
    sweeps = [Sweep(args, *row) for row in itertools.product(args.profiles, args.jobs, args.threads)]
    for sweep in sweeps:
        sweep.expect()
    columns = "{:8} {:12} {:>7} {:>6} {:>6} {:>5} {:>8} {:>9} {:>6} {:>9}"
    print(columns.format(*"input job threads least liked runs refusals fullest share breaches".split()))
    with ThreadPoolExecutor(args.at_once) as pool:
        for row in pool.map(Sweep.sweep, sweeps):
            print(columns.format(*row), flush=True)
    sys.exit(any(sweep.breaches for sweep in sweeps))


if __name__ == "__main__":
    main()
