#!/usr/bin/env python3
# Promise (guide): the alternates are alleles, variants and the pieces of deep molecules.
# Should: a haploid genome with sixty young copies of a repeat has few alternates.
# Does: the repeat has the spectrum of a molecule, so its short unitigs are written, though the contigs have them too.
from lib import *

start()
family = bases(1500)
genome = "".join(bases(600) + changed(family, 0.002) for _ in range(60))
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(genome, 30)]))
alternates = len(read_fasta("out/alternates.fa"))
seen = f"there are {alternates} alternates"
end(1, "BUG: " + seen) if alternates > 50 else end(0, "ok: " + seen)
