#!/usr/bin/env python3
# Promise: `thresh evaluate` gives the share of the genome's k-mers that an assembly has.
# Should: the true sequences of a nucleus at 15x and of a circle at 20,000x are complete.
# Does: the circle's errors are as frequent as the k-mers of the nucleus, and count as missing. A warning says so.
from lib import *

start()
nucleus, circle = bases(40_000), bases(1500)
turns = [((circle * 2)[at : at + 1900], 20_000 * 1500 / 1900 / 5) for at in range(0, 1500, 300)]
with open("truth.fa", "w") as file:
    file.write(f">nucleus\n{nucleus}\n>circle\n{circle + circle[:100]}\n")
must("evaluate", *SMALL, "--assembly", "truth.fa", "-o", "judged", *write_pairs("reads", [(nucleus, 15)] + turns))
run = figures("judged")
seen = f"the true sequences are {run['kmer_completeness']:.1%} complete, with {len(run['warnings'])} warnings"
end(1, "BUG: " + seen) if run["kmer_completeness"] < 0.95 else end(0, "ok: " + seen)
