#!/usr/bin/env python3
# Promise (guide): the genome's size and coverage are estimated without the organelles, and k is the greatest that the coverage bears.
# Should: a nucleus at 40x is given its size and coverage, though a circle at 10,000x has nine tenths of the reads.
# Does: the circle's errors are taken for the genome. The estimates are false, and k is chosen for thin reads.
from lib import *

start()
families, circle = [bases(3000) for _ in range(4)], bases(3000)
nucleus = "".join(bases(2500) + changed(rng.choice(families), 0.02) for _ in range(16))
turns = [((circle * 2)[at : at + 3400], 10_000 * 3000 / 3400 / 10) for at in range(0, 3000, 300)]
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(nucleus, 40)] + turns))
run = figures("out")
size, k, said = run["estimated_genome_size"], run["rounds"][-1]["k"], [it[:40] for it in run["warnings"]]
seen = f"a nucleus of {len(nucleus):,} bases at 40x is given {size:,}, k={k}, an N50 of {run['n50']:,} and {said}"
is_wrong = abs(size / len(nucleus) - 1) > 0.25 or k < 70 or any("coverage is low" in it for it in said)
end(1, "BUG: " + seen) if is_wrong else end(0, "ok: " + seen)
