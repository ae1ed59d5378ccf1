#!/usr/bin/env python3
# Promise (guide, "Is the assembly good?"): contaminants are named in a warning, and left out of the genome's size.
# Should: unrelated sequence with a fifth of the reads, at nearly half of the genome's depth of 20x, is left out of the size.
# Does: its peak runs into the genome's, and its contigs leave a doubt. So it is counted as genome, and only a warning has the right size.
from lib import *

start()
genome = bases(300_000)
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(genome, 10), (changed(genome, 0.002), 10), (bases(150_000), 9)]))
size, warnings = figures("out")["estimated_genome_size"], figures("out")["warnings"]
seen = f"a genome of 300 kb is estimated at {size:,} bases, with {len(warnings)} warnings"
end(1, "BUG: " + seen) if size > 375_000 else end(0, "ok: " + seen)
