#!/usr/bin/env python3
# Promise: errors are "filtered without dropping real low-coverage k-mers".
# The nucleus, at 40x, has twenty overlapping pieces of 1.2 kb of a plastid that is read at 4,000x. Each differs from it in one base.
# Should: those bases are written, since each is in ten times as many reads as an error is.
# Does: one that stays in the graph, and has few mates on one side, is in no file. No warning speaks of it.
from lib import *

start()
circle, nucleus, variants = bases(3000), bases(5000), []
for place in range(20):
    piece = (circle * 2)[150 * place :][:1201]
    piece = piece[:600] + rng.choice("ACGT".replace(piece[600], "")) + piece[601:]
    variants.append(piece[585:616])
    nucleus += piece + bases(5000)
turns = [((circle * 2)[at : at + 3400], 4000 * 3000 / 3400 / 10) for at in range(0, 2600, 260)]
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(nucleus, 40)] + turns))
lost = len(kmers(variants) - written("out"))
seen = f"{lost} of {len(variants)} true variants at 40x are in no file"
end(1, "BUG: " + seen) if lost else end(0, "ok: " + seen)
