#!/usr/bin/env python3
# Promise (guide, "Is the assembly good?"): the genome's size is that of one haplotype, and "a mixture of genomes" is said of mixtures.
# Should: one chromosome whose depth falls smoothly from 100x at the origin to 25x has about its size.
# Does: its thin half is taken for another genome, and left out.
from lib import *

start()
repeat = bases(3000)
genome = repeat.join(bases(25_000) for _ in range(8))
kept = lambda place: 4 ** (-2 * min(place, 1 - place))
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(genome, 100)], kept=kept))
size = figures("out")["estimated_genome_size"]
seen = f"a genome of {len(genome):,} bases is estimated at {size:,}"
end(1, "BUG: " + seen) if size < 0.75 * len(genome) else end(0, "ok: " + seen)
