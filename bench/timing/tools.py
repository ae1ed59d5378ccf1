"""How each tool is installed, run and timed."""

import hashlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CORES = len(os.sched_getaffinity(0))


@dataclass
class Timing:
    """One run, from launch to exit."""

    wall: float
    cpu: float
    # The peaks of all our nodes added up, but of any other tool only the peak of its largest process.
    memory: int
    phases: dict = field(default_factory=dict)
    faults: list = field(default_factory=list)


def call(*command, **options):
    subprocess.run([str(word) for word in command], check=True, stdout=sys.stderr, **options)


def debian(program, package):
    path = os.environ["PATH"] + ":/usr/lib/abyss"
    if not shutil.which(program, path=path):
        call(*(["sudo"] if os.geteuid() else []), "apt-get", "install", "--yes", package)
    return shutil.which(program, path=path)


def digest_of(out):
    digest = hashlib.sha256()
    for name in "contigs.fa", "spectrum.tsv":
        with open(out / name, "rb") as file:
            while block := file.read(1 << 20):
                digest.update(block)
    return digest.hexdigest()


class Tools:
    """The methods named for tools install them, and give a function that makes one run."""

    def __init__(self, thresh, work, scratch, runs):
        self.executable, self.work, self.runs = thresh, work, runs
        self.scratch = Path(tempfile.mkdtemp(prefix="thresh-speed-", dir=scratch))
        self.out, self.state, self.log = self.scratch / "out", self.scratch / "state", work / "last-run.log"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        shutil.rmtree(self.scratch)

    def in_turns(self, runners):
        """Runs each once, then each again, and so on. Gives the results of each."""
        results = {name: [] for name in runners}
        for _ in range(self.runs):
            for name, run in runners.items():
                self.clear()
                results[name].append(run())
        return results

    def clear(self):
        shutil.rmtree(self.scratch)
        self.scratch.mkdir()
        os.sync()

    def timed(self, *command, meanwhile=lambda: None):
        with open(self.log, "wb") as log:
            began = time.monotonic()
            process = subprocess.Popen([str(word) for word in command], stdout=log, stderr=log, cwd=self.scratch)
            try:
                meanwhile()
            except BaseException:
                process.kill()
                raise
            _, status, usage = os.wait4(process.pid, 0)
            wall = time.monotonic() - began
        if status:
            sys.exit(f"{command[0]} failed:\n{self.log.read_text()[-1000:]}")
        return Timing(wall, usage.ru_utime + usage.ru_stime, usage.ru_maxrss << 10)

    def assemble(self, reads, k, nodes, *more):
        options = ["--unitigs", "--min-count", 2, "-k", k, "--nodes", nodes, "--force", *more]
        return [self.executable, "assemble", *options, "--state-dir", self.state, "-o", self.out, *reads.files]

    def thresh(self, reads, k, answer, *more, nodes=8, meanwhile=lambda: None):
        def run():
            command = self.assemble(reads, k, nodes, "--threads", max(1, CORES // nodes), *more)
            timing = self.timed(*command, meanwhile=meanwhile)
            if digest_of(self.out) != answer:
                sys.exit(f"WRONG ANSWER for {reads.title} at k={k}")
            report = json.loads((self.out / "run.json").read_text())
            timing.memory = sum(node["peak_rss_bytes"] for node in report["per_node"])
            timing.faults = report["faults"]
            for phase in report["phases"]:
                timing.phases[phase["phase"]] = timing.phases.get(phase["phase"], 0) + phase["seconds"]
            return timing

        return run

    def cuttlefish(self, reads, k):
        program = shutil.which("cuttlefish", path=f"{self.work}/bin:{os.environ['PATH']}")
        if not program:
            call("cargo", "install", "--root", self.work, "cuttlefish-rs-cli@^3")
        build = [program or self.work / "bin/cuttlefish", "build", "--read", "-k", k, "-c", 2, "-t", CORES]
        return lambda: self.timed(*build, "-l", self.listed(reads), "-w", ".", "-o", "out")

    def kmc(self, reads, k):
        count = [debian("kmc", "kmc"), f"-k{k}", "-ci2", f"-t{CORES}", "-fq"]
        return lambda: self.timed(*count, f"@{self.listed(reads)}", "out", ".")

    def bcalm(self, reads, k):
        compact = [debian("bcalm", "bcalm"), "-kmer-size", k, "-abundance-min", 2, "-nb-cores", CORES]
        return lambda: self.timed(*compact, "-in", self.listed(reads), "-out", "out")

    def abyss(self, reads, k):
        """It cleans the graph as well. With Open MPI's own limit on eager messages, it stalls."""
        launch = [debian("mpirun", "openmpi-bin"), "--allow-run-as-root", "--oversubscribe", "-np", CORES]
        launch += ["--mca", "btl_vader_eager_limit", 32000, debian("ABYSS-P", "abyss")]
        return lambda: self.timed(*launch, f"-k{k}", "-o", "out.fa", *reads.files)

    def listed(self, reads):
        (self.scratch / "reads.list").write_text("".join(f"{path}\n" for path in reads.files))
        return "reads.list"
