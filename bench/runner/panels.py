"""Times `thresh count` beside KMC, and `thresh matrix`. KMC checks both."""

import json
import random
import shutil
import sys
from collections.abc import Iterator
from pathlib import Path

from .evaluation import Kmc
from .runs import CORES, MIB, Bench, Job, debian

# The samples, the share of bases that vary among them, and k.
PANELS = [(2, 0.02, 31), (8, 0.02, 31), (64, 0.02, 31), (1000, 0.02, 31), (8, 0.3, 31), (16, 0.02, 51)]
# A larger panel has links to these tables.
MOST_TABLES = 64


def count(bench: Bench) -> Iterator[dict[str, object]]:
    """`thresh count` against KMC, on gzipped reads at 12x"""
    args = bench.args
    for profile in args.profiles or ["wheat"]:
        with bench.job() as job:
            genome = ["--profile", profile, "--genome-size", f"{args.megabases}M", "--seed", args.seed]
            job.time(job.thresh, "simulate", *genome, "--coverage", 12, "--gzip", "--files", 8, "-o", "reads")
            (job.folder / "list").write_text("".join(f"{it}\n" for it in job.folder.glob("reads/*.gz")))
            for _ in range(args.runs):
                ours = job.time(job.thresh, "count", *args.options, "--force", "--list", "list", "-o", job.out)
                theirs = job.time(debian("kmc", "kmc"), "-k31", "-ci2", "-cs65535", f"-t{CORES}", "@list", "kmc", ".")
                figures = {"cpu": ours.cpu, "kmc_cpu": theirs.cpu, "wall": ours.wall, "kmc_wall": theirs.wall}
                yield {"profile": profile, "cpu_percent": 100 * ours.cpu / theirs.cpu, **figures}
            kmc = Kmc(job, 31)
            for left, right in ("kmc", "out/kmers"), ("out/kmers", "kmc"):
                if excess := kmc.size(kmc.combine(left, "counters_subtract", right)):
                    sys.exit(f"WRONG ANSWER: {excess} counts of {left} are greater than in {right}")


def count_panel(job: Job, draw: random.Random, tables: int, varying: float, k: int) -> int:
    """Counts variants of `genome.fa` into the folders 0, 1 and so on. Gives KMC's number of their k-mers."""
    genome = b"".join(line for line in (job.folder / "genome.fa").read_bytes().splitlines() if line[:1] != b">")
    sites = draw.sample(range(len(genome)), int(varying * len(genome)))
    alleles = [(site, draw.choice(b"ACGT"), 1000 ** -draw.random()) for site in sites]
    for table in range(tables):
        letters = bytearray(genome)
        for site, letter, frequency in alleles:
            if draw.random() < frequency:
                letters[site] = letter
        (job.folder / f"{table}.fa").write_bytes(b">genome\n%s\n" % letters)
        job.time(job.thresh, "count", "-k", k, "--min-count", 1, "--nodes", 1, "-o", table, f"{table}.fa")
    kmc = Kmc(job, k)
    return int(kmc.size(kmc.count("-fm", [f"{table}.fa" for table in range(tables)])))


def matrix(bench: Bench) -> Iterator[dict[str, object]]:
    """`thresh matrix` on panels of 2 to 1,000 genomes of 10 Mb, in 2 GB with 256 open files"""
    args = bench.args
    for varying, k in dict.fromkeys(panel[1:] for panel in PANELS):
        sizes = [samples for samples, *rest in PANELS if rest == [varying, k]]
        with bench.job() as job:
            job.time(job.thresh, "simulate", "--genome-size", "10M", "--coverage", 1, "--seed", args.seed, "-o", ".")
            tables = min(max(sizes), MOST_TABLES)
            union = count_panel(job, random.Random(args.seed), tables, varying, k)
            for sample in range(tables, max(sizes)):
                folders = job.folder / str(sample % tables), job.folder / str(sample)
                shutil.copytree(*folders, copy_function=lambda old, new: Path(new).hardlink_to(old))
            for samples in sorted(sizes * args.runs):
                (job.folder / "sheet").write_text("".join(f"s{it}\t{it}\n" for it in range(samples)))
                options = ["--samples", "sheet", "--min-count", 1, "--memory", "2G", *args.options, "--force"]
                run = job.time("prlimit", "--nofile=256", job.thresh, "matrix", *options, "-o", job.out)
                report = json.loads((job.out / "run.json").read_text())
                if samples >= tables and report["kmers"] != union:
                    sys.exit(f"WRONG ANSWER: the matrix has {report['kmers']} rows, and KMC finds {union} k-mers")
                kmers = sum(sample["kmers"] for sample in report["samples"])
                panel = {"samples": samples, "k": k, "input_kmers": kmers, "rows": report["kmers"]}
                memory = report["peak_memory_bytes"] // MIB
                yield {**panel, "cpu_ns_each": 1e9 * run.cpu / kmers, "wall": run.wall, "peak_mib": memory}


SUITES = [count, matrix]
