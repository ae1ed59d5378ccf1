#!/usr/bin/env python3
# Promise: errors are "filtered without dropping real low-coverage k-mers".
# The nucleus, at 40x, has ten pieces of 1.2 kb of a plastid that is read at 4,000x. Each differs from it in one base.
# Should: those bases are written. At 9a3407d seven were, and there was a warning.
# Does: cleaning takes them for errors in the plastid's reads, so they are in no file, and there is no warning.
from lib import *

start()
families, circle = [bases(3000) for _ in range(4)], bases(4000)
nucleus, variants = "", []
for place in range(40):
    nucleus += bases(2500) + changed(rng.choice(families), 0.02) + bases(500)
    if place % 4 == 0:
        piece = (circle * 2)[100 * place :][:1201]
        piece = piece[:600] + rng.choice("ACGT".replace(piece[600], "")) + piece[601:]
        variants.append(piece[585:616])
        nucleus += piece
turns = [((circle * 2)[at : at + 4400], 4000 * 4000 / 4400 / 10) for at in range(0, 4000, 400)]
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(nucleus, 40)] + turns))
lost = len(kmers(variants) - written("out"))
seen = f"{lost} of {len(variants)} true variants at 40x are in no file, with {len(figures('out')['warnings'])} warnings"
end(1, "BUG: " + seen) if lost > 1 else end(0, "ok: " + seen)
