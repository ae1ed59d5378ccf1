#!/usr/bin/env python3
# Promise (guide): thin sequence among the errors of a very deep molecule is solid if --genome-size needs it.
# Should: an assembly of a molecule of 8 kb at 3,000x that lacks a nucleus of 32 kb at 12x is about 20% complete, given the true size.
# Does: it is 100% complete.
from lib import *

start()
molecule, nucleus = bases(8000), bases(32_000)
open("a.fa", "w").write(f">a\n{molecule}\n")
must("evaluate", "--assembly", "a.fa", "--genome-size", 40_000, *SMALL, "-o", "out", *write_pairs("reads", [(molecule, 3000), (nucleus, 12)]))
run = figures("out")
given = run.get("kmer_completeness_without_errors") or run["kmer_completeness"]
seen = f"a fifth of the genome is {given:.1%} complete"
end(1, "BUG: " + seen) if given > 0.9 else end(0, "ok: " + seen)
