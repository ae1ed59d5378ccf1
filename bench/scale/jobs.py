"""Inputs, and runs of `thresh assemble` on them that are checked against the reference."""

import contextlib
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

UNITIGS = ["--unitigs", "-k", "31", "--min-count", "2"]
MIB = 1 << 20


def digest(out):
    sha = hashlib.sha256()
    for name in ["contigs.fa", "spectrum.tsv"]:
        with open(out / name, "rb") as file:
            while block := file.read(MIB):
                sha.update(block)
    return sha.hexdigest()[:32]


@dataclass
class Run:
    """What `run.json` says, and what the operating system says of the launcher and all its nodes."""

    report: dict
    wall: float
    user: float
    system: float
    peak_rss: int

    def each(self, figure):
        return [node[figure] for node in self.report["per_node"]]

    def total(self, figure):
        return sum(self.each(figure))

    def most(self, figure):
        return max(self.each(figure))

    def imbalance(self, figure):
        return self.most(figure) / (self.total(figure) / len(self.each(figure)))

    def timeline(self):
        """The seconds before the first phase, in each phase, and after the last."""
        phases = self.report["phases"]
        seconds = [phases[0]["start_seconds"], *(phase["seconds"] for phase in phases)]
        return [*seconds, self.wall - sum(seconds)]


class Bench:
    def __init__(self, thresh, inputs, scratch, megabases, seed):
        self.thresh, self.inputs, self.scratch = thresh, inputs, scratch
        self.megabases, self.seed = megabases, seed

    def reads(self, profile):
        """The files in INPUTS/<profile><megabases>, which are simulated unless that folder exists."""
        folder = self._folder(profile)
        if not folder.exists():
            recipe = ["--profile", profile, "--genome-size", f"{self.megabases}M", "--seed", str(self.seed)]
            subprocess.run([self.thresh, "simulate", "--log", "warn", *recipe, "-o", folder], check=True)
        return sorted(folder.glob("*.fq*"))

    def expected(self, profile):
        """The digest of the reference's output, which is kept beside the input."""
        note = self._folder(profile).with_suffix(".digest")
        if not note.exists():
            out = self._fresh_out()
            subprocess.run([self.thresh, "reference", *UNITIGS, "-o", out, *self.reads(profile)], check=True)
            note.write_text(digest(out))
            shutil.rmtree(out)
        return note.read_text().strip()

    def liked(self, profile, nodes):
        """The mebibytes that each node says that it would like."""
        command = self._command(profile, nodes, self._fresh_out(), ["--memory", "1M"])
        refusal = subprocess.run(command, capture_output=True, text=True).stderr
        return int(refusal.split("would like ")[1].split("M")[0])

    def run(self, profile, nodes, *options, kills=0, gap=0):
        """Assembles, while `kills` nodes are killed `gap` seconds apart. Exits unless the output is right."""
        expected, out = self.expected(profile), self._fresh_out()
        command = self._command(profile, nodes, out, options)
        os.sync()
        with open(self.scratch / "log", "w") as log:
            start, ended = time.monotonic(), threading.Event()
            launcher = subprocess.Popen(command, stderr=log)
            victims = random.Random(self.seed).sample(range(nodes), kills)
            threading.Thread(target=kill_in_turn, args=(out / "state", victims, gap, ended)).start()
            _, status, usage = os.wait4(launcher.pid, 0)
            wall = time.monotonic() - start
            ended.set()
        what = f"{profile} on {nodes} nodes {' '.join(options)}"
        if status != 0:
            raise SystemExit(f"{what} failed:\n{(self.scratch / 'log').read_text()[-600:]}")
        if digest(out) != expected:
            raise SystemExit(f"{what} differs from the reference")
        report = json.loads((out / "run.json").read_text())
        shutil.rmtree(out)
        return Run(report, wall, usage.ru_utime, usage.ru_stime, usage.ru_maxrss * 1024)

    def _command(self, profile, nodes, out, options):
        team = ["--nodes", str(nodes), "--threads", str(max(1, os.cpu_count() // nodes))]
        return [self.thresh, "assemble", *UNITIGS, *team, *options, "-o", out, *self.reads(profile)]

    def _folder(self, profile):
        return self.inputs / f"{profile}{self.megabases}"

    def _fresh_out(self):
        self.scratch.mkdir(parents=True, exist_ok=True)
        shutil.rmtree(self.scratch / "out", ignore_errors=True)
        return self.scratch / "out"


def kill_in_turn(state: Path, victims, gap, ended):
    for victim in victims:
        if ended.wait(gap):
            return
        pid = state / f"node-{victim}" / "pid"
        while not (pid.exists() and pid.read_text()):
            if ended.wait(0.05):
                return
        # The job may have ended meanwhile.
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            os.kill(int(pid.read_text()), signal.SIGKILL)
