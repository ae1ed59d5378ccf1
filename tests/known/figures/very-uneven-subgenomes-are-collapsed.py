#!/usr/bin/env python3
# Promise (guide): "An inbred allopolyploid needs no option. Subgenomes that are 2% apart or more stay apart."
# Should: subgenomes over 2% apart are both written, however unevenly they differ.
# Does: where the differences crowd into a small part of the genome, the subgenomes are collapsed as if they were haplotypes.
# At 10x the warning of that doubt is missing, and for the hexaploid it gives a tenth of the true divergence.
from lib import *


def pairs(length, copies, apart, shape, coverage, heterozygosity=0):
    """Reads of related copies. The rate of differences in each 2 kb is drawn from a gamma distribution, if it has a shape."""
    windows = [bases(2000) for _ in range(length // 2000)]
    weights = [rng.gammavariate(shape, 1) if shape else 1 for _ in windows]
    rates = [min(0.25, max(1e-6, apart * it * len(weights) / sum(weights))) for it in weights]
    genome = ["".join(changed(window, rate / 2) for window, rate in zip(windows, rates)) for _ in range(copies)]
    haplotypes = [changed(it, heterozygosity / 2) for it in genome * 2] if heterozygosity else genome
    reads = write_pairs("reads", [(it, coverage * copies / len(haplotypes)) for it in haplotypes])
    return reads, sum(a != b for a, b in zip(*genome[:2])) / length


start()
wrong = []
CASES = [(1, 300_000, 2, 0.023, 0.3, 30), (1, 300_000, 2, 0.023, 0.3, 10, 0.004), (3, 200_000, 3, 0.03, 0.1, 30)]
for number, (seed, length, copies, *sample) in enumerate(CASES):
    rng.seed(seed)
    reads, apart = pairs(length, copies, *sample)
    if apart < 0.02:
        end(2, f"set-up failed: the subgenomes are only {apart:.1%} apart")
    must("assemble", *SMALL, "-o", f"out{number}", *reads)
    run = figures(f"out{number}")
    if run["contig_bases"] < 1.3 * length:
        said = [it[:70] for it in run["warnings"]]
        wrong.append(f"{copies} subgenomes of {length:,} bases, {apart:.1%} apart, at {sample[2]}x give {run['contig_bases']:,} bases and {said}")
end(1, "BUG: " + "; ".join(wrong)) if wrong else end(0, "ok: the subgenomes stay apart")
