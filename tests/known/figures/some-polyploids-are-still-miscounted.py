#!/usr/bin/env python3
# Promise (guide, "Heterozygous samples and polyploids"): where the reads cannot decide the ploidy, the doubt is stated.
# Should: a heterozygous hexaploid beside a contaminant at two fifths of its depth gets its size, or a warning of doubt.
# Does: the contaminant and the alleles are taken for one copy, so the size is over twice too great.
from lib import *

start()
ancestor = bases(100_000)
subgenomes = [changed(ancestor, 0.016) for _ in range(3)]
haplotypes = [(changed(it, 0.004), 15) for it in subgenomes for _ in range(2)]
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", haplotypes + [(bases(120_000), 12)]))
size, warnings = figures("out")["estimated_genome_size"], figures("out")["warnings"]
doubts = sum("cannot tell" in it for it in warnings)
seen = f"a genome of 300 kb is estimated at {size:,} bases, with {doubts} warnings of doubt"
end(1, "BUG: " + seen) if size > 450_000 and not doubts else end(0, "ok: " + seen)
