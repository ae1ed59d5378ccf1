#!/usr/bin/env python3
"""Among repeats, `evaluate` reports under half of a false duplication, and its QV is too high.

Promise: the amounts estimate the duplicated sequence, and the QV the rate of wrong bases (docs/evaluating.md).
Cause: k-mers with five copies or more are not judged, and a wrong k-mer is often in a read of another copy.
With CONTROL=1 the genome has no repeats.
"""
import os
from pathlib import Path

from lib import SMALL, changed, end, figures, must, read_fasta, start

start()
profile = "haploid --transposons 0" if os.environ.get("CONTROL") == "1" else "wheat"
must("simulate", "--profile", *profile.split(), "--genome-size", "2M", "--seed", 1, "-t", 1, "-o", "reads")
genome = [it.upper() for it in read_fasta("reads/genome.fa")]
doubled = genome[0][:200_000]
Path("flawed.fa").write_text("".join(f">s{number}\n{changed(it, .0003)}\n" for number, it in enumerate([*genome, doubled])))
must("evaluate", *SMALL, "--assembly", "flawed.fa", "-o", "out", "reads/L1_R1.fq", "reads/L1_R2.fq")
duplicated, qv = figures("out")["estimated_kmers"]["duplicated"], figures("out")["qv"]
end(int(duplicated < len(doubled) / 2 or qv > 36.5), f"{duplicated} of {len(doubled)} doubled bases are found, and the QV is {qv:.1f} for a true 35.2")
