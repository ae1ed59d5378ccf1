#!/usr/bin/env python3
# Promise: errors are "filtered without dropping real low-coverage k-mers".
# The nucleus, at 40x, has five pieces of 1.2 kb of a plastid that is read at 50,000x. Each differs from it in one base.
# Should: those bases are written.
# Does: each is hardly more frequent than an ordinary error in the plastid's reads, so they are in no file, with no warning.
from lib import *

start()
circle, nucleus, variants = bases(1500), bases(10_000), []
for place in range(5):
    piece = (circle * 2)[300 * place :][:1201]
    piece = piece[:750] + rng.choice("ACGT".replace(piece[750], "")) + piece[751:]
    variants.append(piece[735:766])
    nucleus += piece + bases(10_000)
turns = [((circle * 2)[at : at + 1900], 50_000 * 1500 / 1900 / 5) for at in range(0, 1500, 300)]
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(nucleus, 40)] + turns))
lost = len(kmers(variants) - written("out"))
seen = f"{lost} of {len(variants)} true variants at 40x are in no file, with {len(figures('out')['warnings'])} warnings"
end(1, "BUG: " + seen) if lost else end(0, "ok: " + seen)
