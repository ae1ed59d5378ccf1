#!/usr/bin/env python3
# Promise: P55, and tests/edge-cases/reads.md: long reads count as another sample's if they agree "by leaving a contig in over a
#   quarter of their placements". They then change nothing, and draw a warning.
# What happens: a relative shares islands of 8 kb with the sample, and has wholly other sequence in the 15 kb between them, as
#   cereals do. Its Nanopore reads leave the contig in most placements. They are used without a warning, and may cut a sound contig.
#   4d8eec97 warns and does not use them.
# Cause (by reading): since 4b869e72, `misjoins` in crates/rules/src/long_reads/pieces.rs counts a stray only if it
#   `goes_elsewhere`, and the survey's `contradictions` come from the same list. Reads that stray into sequence which the sample
#   lacks no longer count, but the few that reach the next island still cut.
# Control: the long reads are the sample's own, and must be used.
import json
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
THRESH = os.path.abspath(os.environ["THRESH"])
rng = random.Random(int(os.environ.get("SEED", "3")))


def dna(about):
    return "".join(rng.choices("ACGT", k=int(about * rng.uniform(0.5, 1.5))))


def turned(bases):
    return bases.translate(str.maketrans("ACGT", "TGCA"))[::-1]


def changed(bases, rate):
    return "".join(rng.choice(["", it * 2, turned(it)]) if rng.random() < rate else it for it in bases)


def fragment(genome, length):
    start = rng.randrange(len(genome) - length)
    bases = genome[start : start + length]
    return rng.choice([bases, turned(bases)])


def write(path, reads):
    Path(path).write_text("".join(f"@r{at}\n{it}\n+\n{'I' * len(it)}\n" for at, it in enumerate(reads)))


def main():
    sample = relative = ""
    while len(sample) < 300_000:
        island = dna(8000)
        sample += island + dna(15000)
        relative += changed(island, 0.003) + dna(15000)
    pairs = [fragment(sample, int(rng.gauss(400, 40))) for _ in range(len(sample) // 12)]
    write("s_R1.fq", (it[:150] for it in pairs))
    write("s_R2.fq", (turned(it)[:150] for it in pairs))
    source = sample if CONTROL else relative
    write("long.fq", (changed(fragment(source, int(rng.lognormvariate(9.6, 0.25))), 0.03) for _ in range(160)))
    options = ["-o", "out", "-t", "3", "-m", "2G", "--long-reads", "long.fq"]
    done = subprocess.run([THRESH, "assemble", *options, "s_R1.fq", "s_R2.fq"], capture_output=True, text=True, check=False)
    if done.returncode:
        print(f"thresh ended with {done.returncode}: {done.stderr.splitlines()[-1:]}")
        return 2
    codes = json.loads(Path("out/run.json").read_text())["warning_codes"]
    are_used = "unused-long-reads" not in codes
    contigs = Path("out/contigs.fa").read_text().count(">")
    print(f"the long reads were {'used' if are_used else 'not used'}; one chromosome gave {contigs} contigs; warnings: {codes}")
    return int(are_used != CONTROL)


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    sys.exit(main())
