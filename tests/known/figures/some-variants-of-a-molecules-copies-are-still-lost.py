#!/usr/bin/env python3
# Promise: errors are "filtered without dropping real low-coverage k-mers".
# The nucleus, at 30x, has six pieces of 1.2 kb of a plastid that is read at 15,000x. Each lacks two of its bases.
# Should: those variants are written, since no read has such an error.
# Does: some are held to the limit for a substitution, and are in no file. No warning speaks of it.
from lib import *

start()
circle, nucleus, variants = bases(3000), bases(5000), []
for place in range(6):
    piece = (circle * 2)[500 * place :][:1201]
    piece = piece[:600] + piece[602:]
    variants.append(piece[585:616])
    nucleus += piece + bases(20_000)
turns = [((circle * 2)[at : at + 3400], 15_000 * 3000 / 3400 / 10) for at in range(0, 2600, 260)]
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(nucleus, 30)] + turns))
lost = len(kmers(variants) - written("out"))
seen = f"{lost} of {len(variants)} true variants at 30x are in no file"
end(1, "BUG: " + seen) if lost else end(0, "ok: " + seen)
