#!/usr/bin/env python3
# Promise (guide, "Heterozygous samples and polyploids"): subgenomes that are 2% apart or more stay apart.
# Should: three subgenomes that are over 2% apart, very unevenly, are all written beside a contaminant.
# Does: they are taken for the haplotypes of one, with a warning.
from lib import *

start()
windows = [bases(2000) for _ in range(100)]
weights = [rng.gammavariate(0.1, 1) for _ in windows]
rates = [min(0.25, max(1e-6, 0.03 * it * len(weights) / sum(weights))) for it in weights]
genome = ["".join(changed(window, rate / 2) for window, rate in zip(windows, rates)) for _ in range(3)]
apart = sum(a != b for a, b in zip(*genome[:2])) / len(genome[0])
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(it, 20) for it in genome] + [(bases(60_000), 8)]))
copies = (figures("out")["contig_bases"] - 60_000) / len(genome[0])
seen = f"of three subgenomes that are {apart:.1%} apart, the contigs have {copies:.1f}"
end(1, "BUG: " + seen) if apart >= 0.02 and copies < 2 else end(0, "ok: " + seen)
