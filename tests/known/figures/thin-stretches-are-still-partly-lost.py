#!/usr/bin/env python3
# Promises: errors are "filtered without dropping real low-coverage k-mers"; `kmer_completeness` is "the share of the genome's
# distinct 31-mers that the contigs hold".
# Should: of stretches of 2 kb that are read 6 times in a genome that is read 40 times, nine tenths are written, as from a haploid's pairs, also
# in a hexaploid and from single reads. The completeness is within a point of the truth.
# Does: four fifths of the hexaploid's is written. The single reads and the completeness have been mended.
from lib import *

start()
families, wrong = [bases(4000) for _ in range(4)], []
for name, copies, repeats, options in ("a hexaploid", 3, 4, []), ("single reads", 1, 12, ["--single"]):
    blocks = ["".join(bases(1500) + changed(rng.choice(families), 0.02) for _ in range(repeats)) for _ in range(10)]
    stretches = [bases(2000) for _ in range(9)]
    molecules, genome, thin = [], [], []
    for _ in range(copies):
        deep, shallow = ([changed(it, 0.015) for it in parts] for parts in (blocks, stretches))
        genome.append("".join(block + stretch for block, stretch in zip(deep, shallow + [""])))
        molecules += [(genome[-1], 6)] + [(it, 34) for it in deep]
        thin += shallow
    out = f"out{copies}"
    must("assemble", *SMALL, *options, "-o", out, *write_pairs("reads", molecules))
    found, of_thin, of_genome, given = written(out), kmers(thin), kmers(genome), figures(out)["kmer_completeness"]
    kept, complete = len(of_thin & found) / len(of_thin), len(of_genome & found) / len(of_genome)
    if kept < 0.9 or given - complete > 0.01:
        wrong.append(f"{name}: {kept:.0%} is written, and the completeness is {given:.1%} for a true {complete:.1%}")
end(1, "BUG: stretches at 6x, " + "; ".join(wrong)) if wrong else end(0, "ok: the thin stretches are written")
