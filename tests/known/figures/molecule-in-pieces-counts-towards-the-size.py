#!/usr/bin/env python3
# Promise (guide, "Is the assembly good?"): the estimated size is that of one haplotype, without organelles and plasmids.
# Should: a plasmid of 30 copies is left out of the size, though a repeat cuts it into pieces of under 2 kb.
# Does: the genome has about as many contigs as that, so the pieces pass for its repeats, and each copy counts.
from lib import *

start()
repeat, own = bases(900), bases(600)
genome = "".join(bases(2500) + repeat for _ in range(40))
plasmid = "".join(bases(900) + own for _ in range(4))
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(genome, 25), (plasmid + plasmid[:400], 750)]))
size = figures("out")["estimated_genome_size"]
seen = f"a genome of {len(genome):,} bases is estimated at {size:,}"
end(1, "BUG: " + seen) if size > 1.25 * len(genome) else end(0, "ok: " + seen)
