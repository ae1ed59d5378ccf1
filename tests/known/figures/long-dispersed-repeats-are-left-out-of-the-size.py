#!/usr/bin/env python3
# Promise (guide, "Is the assembly good?"): the size is that of one haplotype, without flagged organelles and named contaminants.
# Should: a chromosome of 62% GC with 25 dispersed copies of a transposon of 5 kb has about its size.
# Does: all copies are left out, without a warning.
from lib import *

start()
rich = lambda n: "".join(rng.choices("ACGT", [19, 31, 31, 19], k=n))
repeat = rich(5000)
genome = repeat.join(rich(6000) for _ in range(26))
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(genome, 25)]))
size = figures("out")["estimated_genome_size"]
seen = f"a genome of {len(genome):,} bases is estimated at {size:,}"
end(1, "BUG: " + seen) if size < 0.75 * len(genome) else end(0, "ok: " + seen)
