#!/usr/bin/env python3
# Promise: wrong contigs are never written (the brief). A repeat of two copies that no insert spans is crossed "if there is only one
#   way to pass through both" (tests/edge-cases/results.md).
# What happens: a bacterium has plasmids of 30 kb at 1.3 times its depth, each of which shares one insertion sequence with the
#   chromosome. Whole plasmids are written into the middle of the chromosome's contigs, each with two false joins, and no warning.
# What should happen: a plasmid is a contig of its own. Over 30 kb, chance cannot give such a difference in depth.
# Cause, probably: the correction for GC, which a few long unitigs decide, evens the depths out.
# CONTROL=1 gives each plasmid an insertion sequence of its own.
import random

from lib import CONTROL, assemble, dna, end, enter_scratch, rc, sequences, write_pairs

enter_scratch()
rng = random.Random(42)
elements, owns, operon = [dna(rng, 1300) for _ in range(6)], [dna(rng, 30_000) for _ in range(6)], dna(rng, 5000)
sides = [(dna(rng, 60_000), dna(rng, 60_000)) for _ in elements]
chromosome = "".join(left + element + right + operon for (left, right), element in zip(sides, elements))
depth = 30 * 1.3
plasmids = [(own + (dna(rng, 1300) if CONTROL else element), depth, True) for own, element in zip(owns, elements)]
figures = assemble("out", *write_pairs(rng, "short", [(chromosome, 30, True)] + plasmids))

has = lambda contig, bases: bases[15_000:15_060] in contig or rc(bases[15_000:15_060]) in contig
of_chromosome = [it for it in sequences("out/contigs.fa") if any(has(it, side) for two in sides for side in two)]
fused = sum(any(has(it, own) for it in of_chromosome) for own in owns)
end(int(fused > 0), f"{fused} of 6 plasmids lie within a contig of the chromosome; warnings: {figures.get('warning_codes')}")
