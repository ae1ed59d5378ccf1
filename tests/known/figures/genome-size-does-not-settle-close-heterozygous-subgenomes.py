#!/usr/bin/env python3
# Promise (guide, "Heterozygous samples and polyploids"): `--genome-size` settles which copies are haplotypes, and "keeps
# subgenomes apart down to about 0.2%".
# Should: with its true size, a hexaploid whose subgenomes are 1% apart, and 0.5% heterozygous, gives well over one subgenome.
# Does: the size "fits no peak", and the contigs add up to about one subgenome.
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
reads, apart = pairs(200_000, 3, 0.01, 2, 20, heterozygosity=0.005)
must("assemble", *SMALL, "--genome-size", 600_000, "-o", "out", *reads)
run = figures("out")
is_refused = any("fits no peak" in it for it in run["warnings"])
seen = f"three subgenomes {apart:.1%} apart give {run['contig_bases']:,} of 600,000 bases with their true size"
end(1, "BUG: " + seen + ", which fits no peak" * is_refused) if is_refused or run["contig_bases"] < 300_000 else end(0, "ok: " + seen)
