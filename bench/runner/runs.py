"""Runs and times a command, and checks an assembly against the reference. Every suite measures through this module."""

import contextlib
import hashlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CORES = len(os.sched_getaffinity(0))
MIB = 1 << 20


def unitigs(k=31):
    return ["--unitigs", "--min-count", 2, "-k", k]


def call(*command, **options):
    subprocess.run(list(map(str, command)), check=True, stdout=sys.stderr, **options)


def debian(program, package):
    """Gives the path of a program, and first installs its package if it is missing."""
    path = os.environ["PATH"] + ":/usr/lib/abyss"
    if not shutil.which(program, path=path):
        call(*(["sudo"] if os.geteuid() else []), "apt-get", "install", "--yes", package)
    return shutil.which(program, path=path)


def digest_of(out):
    digest = hashlib.sha256()
    for name in "contigs.fa", "spectrum.tsv":
        with open(out / name, "rb") as file:
            while block := file.read(MIB):
                digest.update(block)
    return digest.hexdigest()


@dataclass
class Run:
    """One run from launch to exit, as the operating system saw it and, for thresh, as run.json reports it."""

    wall: float
    user: float
    system: float
    # The peak memory of the largest process, in bytes.
    peak_rss: int
    # The log, if the run was refused for lack of memory.
    refusal: str = None
    report: dict = None

    @property
    def cpu(self):
        return self.user + self.system

    @property
    def memory(self):
        """The peaks of all our nodes added up, but for any other tool only the peak of its largest process."""
        return sum(self.each("peak_rss_bytes")) if self.report else self.peak_rss

    @property
    def phases(self):
        seconds = Counter()
        for phase in self.report["phases"] if self.report else []:
            seconds[phase["phase"]] += phase["seconds"]
        return seconds

    def each(self, figure):
        return [node[figure] for node in self.report["per_node"]]


class Job:
    """The folder of one run."""

    def __init__(self, thresh, folder):
        self.thresh, self.folder, self.ended = thresh, folder, threading.Event()
        self.out, self.state, self.log = folder / "out", folder / "state", folder / "log"

    def time(self, *command, meanwhile=lambda job: None, may_refuse=False):
        """Runs the command in the folder, while another thread calls `meanwhile`. Exits if the command fails."""
        self.ended.clear()
        with open(self.log, "wb") as log, ThreadPoolExecutor(1) as pool:
            began = time.monotonic()
            process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, cwd=self.folder)
            aside = pool.submit(meanwhile, self)
            aside.add_done_callback(lambda it: it.exception() and process.kill())
            _, process.returncode, usage = os.wait4(process.pid, 0)
            run = Run(time.monotonic() - began, usage.ru_utime, usage.ru_stime, usage.ru_maxrss << 10)
            self.ended.set()
        aside.result()
        if process.returncode:
            run.refusal = self.log.read_text()
            if not (may_refuse and "needs at least" in run.refusal):
                sys.exit(f"{' '.join(map(str, command))} failed:\n{run.refusal[-1000:]}")
        return run

    def assemble(self, files, *options, prefix=(), **how):
        command = [*prefix, self.thresh, "assemble", *options, "--force", "--state-dir", self.state, "-o", self.out]
        run = self.time(*command, *files, **how)
        run.report = None if run.refusal else json.loads((self.out / "run.json").read_text())
        return run


class Bench:
    def __init__(self, args, inputs, scratch):
        self.args, self.inputs, self._scratch = args, inputs, scratch

    @contextlib.contextmanager
    def job(self):
        os.sync()
        with tempfile.TemporaryDirectory(dir=self._scratch) as folder:
            yield Job(self.args.thresh, Path(folder))

    def assemble(self, reads, assembly, *more, nodes=8, threads=None, memory=None, job=None, **how):
        """Exits unless the results are the reference's. `assembly` holds the options that decide them.

        `threads` and `memory`, which is in MiB, are for each node.
        """
        answer = self.inputs.answer(reads, assembly)
        with contextlib.nullcontext(job) if job else self.job() as job:
            size = ["--nodes", nodes, "--threads", nodes * (threads or max(1, CORES // nodes))]
            size += ["--memory", f"{nodes * memory}M"] if memory else []
            run = job.assemble(reads.files, *assembly, *size, *more, **how)
            if run.report and digest_of(job.out) != answer:
                sys.exit(f"WRONG ANSWER for {reads.title} with {[*assembly, *size, *more]}")
        return run

    def in_turns(self, runners):
        """Calls each function once, then each again, and so on. Gives the runs of each."""
        turns = [{name: run() for name, run in runners.items()} for _ in range(self.args.runs)]
        return {name: [turn[name] for turn in turns] for name in runners}
