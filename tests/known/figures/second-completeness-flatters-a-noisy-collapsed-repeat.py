#!/usr/bin/env python3
# Promise: `thresh evaluate` gives the share of the genome's k-mers that an assembly has.
# Should: an assembly with one of a repeat's 500 copies, which lacks a third of the true k-mers, is not called nearly complete.
# Does: the variants are as frequent as the repeat's errors, and the second figure leaves out both. A warning says that it may.
from lib import *

start()
genome, unit = bases(40_000), bases(800)
array = "".join(changed(unit, 0.003) for _ in range(500))
part = [genome, unit + unit[:100]]
with open("part.fa", "w") as file:
    file.write(f">genome\n{part[0]}\n>unit\n{part[1]}\n")
must("evaluate", *SMALL, "-k", 21, "--assembly", "part.fa", "-o", "judged", *write_pairs("reads", [(genome, 15), (array, 15)], 0.01))
true = len(kmers(part, 21)) / len(kmers([genome, array], 21))
given = figures("judged")["kmer_completeness_without_errors"] or 0
seen = f"an assembly that is {true:.1%} complete is given {given:.1%} without errors"
end(1, "BUG: " + seen) if given > true + 0.1 else end(0, "ok: " + seen)
