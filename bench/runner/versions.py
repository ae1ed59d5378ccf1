"""Compares this checkout with two earlier commits, and all three with other assemblers.

An earlier commit is built from git, unless its executable is already in the work folder, as in `bin/thresh-cfd9efd`.
`--tools` leaves out the commits that it does not name. This checkout is `now`.
"""

import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from statistics import median

from . import genomes, speed
from .figures import Table
from .losses import Loss
from .runs import CORES, ROOT, call, debian, digest_of, unitigs

# The first version that worked. It uses no pairs, has no phases for cleaning or spelling, and takes threads by the node.
FIRST = "cfd9efd"
EARLIER = ["8f81d83", FIRST]
LATE_LOSSES = [Loss("clean", 0.9), Loss("spell", 0.5)]
LATE_LOSSES_OF_FIRST = [Loss("link", 0), Loss("publish", 0.5)]
PEERS = ["minia", "megahit", "abyss", "spades"]


@dataclass
class Version:
    name: str
    thresh: Path
    # The digest of the results, for each input and kind of assembly.
    answers: dict = field(default_factory=dict)

    def assemble(self, job, reads, assembly, *more, nodes=8, **how):
        """Exits unless the results are those of this version's other runs, whatever their nodes and losses."""
        job.thresh, threads = self.thresh, max(1, CORES // nodes)
        size = ["--nodes", nodes, "--threads", threads if self.name == FIRST else nodes * threads]
        run = job.assemble(reads.files, *assembly, *size, *more, **how)
        digest = digest_of(job.out)
        if self.answers.setdefault((reads.name, *assembly), digest) != digest:
            sys.exit(f"WRONG ANSWER from {self.name} for {reads.title} with {[*assembly, *size, *more]}")
        return run


def built(bench, commit):
    kept = bench.args.work / "bin" / f"thresh-{commit}"
    if not kept.exists():
        kept.parent.mkdir(exist_ok=True)
        with tempfile.TemporaryDirectory(dir=bench.args.work) as tree:
            call("tar", "-x", cwd=tree, input=subprocess.check_output(["git", "archive", commit], cwd=ROOT))
            call("cargo", "build", "--release", "--quiet", "--bin", "thresh", "--target-dir", "target", cwd=tree)
            shutil.copy(Path(tree) / "target/release/thresh", kept)
    return kept


def all_versions(bench, *jobs):
    """This checkout comes first. In each job, which is reads and options, it must give the reference's answer."""
    answers = {(reads.name, *assembly): bench.inputs.answer(reads, assembly) for reads, assembly in jobs}
    earlier = [it for it in EARLIER if it in (bench.args.tools or EARLIER)]
    return [Version("now", bench.args.thresh, answers), *(Version(it, built(bench, it)) for it in earlier)]


def versions(bench):
    """this checkout and two earlier commits: `plant` in gzip pairs, also with a node lost; unitigs of `wheat`"""
    plant, wheat = bench.inputs.gzipped(bench.inputs.plain("plant"), 16), bench.inputs.plain()
    compared = all_versions(bench, (plant, []), (wheat, unitigs()))
    calm = {version.name: [] for version in compared}

    def timed(version, *arguments, **how):
        with bench.job() as job:
            return version.assemble(job, *arguments, **how)

    def on_sixteen(version, loss):
        run = partial(timed, version, plant, [], "--log", "debug", nodes=16)
        if not loss:
            calm[version.name].append(run())
            return calm[version.name][-1]
        seconds = median(it.phases[loss.phase] for it in calm[version.name])
        return run(meanwhile=lambda job: loss.inflict(job, 16, seconds))

    def after_warm_up(runners):
        """A virtual machine is slow to touch memory for the first time, which would count against the first runs."""
        for run in runners.values() if bench.args.runs else []:
            run()
        return bench.in_turns(runners)

    yield Table(f"{plant.title} on 8 nodes", after_warm_up({it.name: partial(timed, it, plant, []) for it in compared}))

    runners = {}
    for version in compared:
        for loss in [None, *(LATE_LOSSES_OF_FIRST if version.name == FIRST else LATE_LOSSES)]:
            runners[f"{version.name}, {loss or 'undisturbed'}"] = partial(on_sixteen, version, loss)
    runs = bench.in_turns(runners)
    phases = lambda run: "+".join(dict.fromkeys(fault["phase"] for fault in run.report["faults"])) or "no fault"
    notes = [f"{name}: reported in {', '.join(map(phases, them))}" for name, them in runs.items() if "dies" in name]
    yield Table(f"{plant.title} on 16 nodes", runs, notes)

    runners = {it.name: partial(timed, it, wheat, unitigs()) for it in compared}
    runners["cuttlefish"] = speed.peer(speed.cuttlefish, bench, wheat)
    yield Table(f"{wheat.title}, unitigs at k=31", after_warm_up(runners))


def trimmed(bench, reads):
    """thresh trims reads itself. The others are given them trimmed by fastp, whose time is not counted."""

    def trim(draft):
        files = ["-i", reads.files[0], "-I", reads.files[1], "-o", "R1.fq", "-O", "R2.fq"]
        call(debian("fastp", "fastp"), *files, "--trim_poly_g", "--thread", min(16, CORES), cwd=draft)

    return sorted(bench.inputs.made(f"{reads.name}-fastp", trim).glob("*.fq"))


def assemblers(bench):
    """a tenth of `plant`, by the same three versions, Minia, MEGAHIT, ABySS and SPAdes, once each: cost and quality"""
    plain = bench.inputs.plain("plant", scale=0.1)
    reads, genome = bench.inputs.gzipped(plain, 2), plain.files[0].parent / "genome.fa"
    ours = {version.name: version for version in all_versions(bench, (reads, []))}
    sample = genomes.Sample(reads.name, genome, trimmed(bench, reads))
    tools = bench.args.tools or [*ours, *PEERS]
    for tool in tools if bench.args.runs else []:
        with bench.job() as job:
            if tool in ours:
                run, contigs = ours[tool].assemble(job, reads, []), job.out / "contigs.fa"
            else:
                run, contigs = genomes.assemble(job, tool, sample, CORES)
            cost = {"seconds": run.wall, "cpu_seconds": run.cpu, "gigabytes": run.memory / 1e9}
            yield {**cost, **genomes.exact_scores(bench.args.thresh, genome, contigs), "tool": tool}


SUITES = [versions, assemblers]
