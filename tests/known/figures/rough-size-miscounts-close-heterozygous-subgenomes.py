#!/usr/bin/env python3
# Promise (guide, "Heterozygous samples and polyploids"): `--genome-size` "need only be right to within a quarter".
# Should: a hexaploid whose subgenomes are 0.5% apart, and 0.5% heterozygous, is written about as fully with four fifths of its size as with all.
# Does: it is taken for two subgenomes, and a third less is written.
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
reads, _ = pairs(200_000, 3, 0.005, 2, 20, heterozygosity=0.005)
for size in 480_000, 600_000:
    must("assemble", *SMALL, "--genome-size", size, "-o", size, *reads)
rough, exact = (figures(size)["contig_bases"] for size in (480_000, 600_000))
seen = f"a size of 480 kb gives {rough:,} bases, and the true 600 kb give {exact:,}"
end(1, "BUG: " + seen) if rough < 0.9 * exact else end(0, "ok: " + seen)
