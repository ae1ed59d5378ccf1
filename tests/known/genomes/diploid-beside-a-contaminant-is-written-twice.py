#!/usr/bin/env python3
"""A diploid is written twice beside a contaminant that has repeats, its own size and half of its depth.

Promise: the alleles of a diploid are collapsed (P85, P87).
Cause: the contaminant looks like the unique part of a much duplicated genome.
With CONTROL=1 there is no contaminant.
"""
import os

from lib import SMALL, bases, changed, end, figures, must, start, write_pairs

start()
genome = bases(120_000)
contaminant = "" if os.environ.get("CONTROL") == "1" else bases(1300).join(bases(40_000) for _ in range(3))
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(it, 30) for it in (genome, changed(genome, .005), contaminant)]))
times = (figures("out")["contig_bases"] - len(contaminant)) / len(genome)
end(int(times > 1.5), f"the genome is written {times:.2f} times")
