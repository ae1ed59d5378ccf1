#!/usr/bin/env python3
"""True variants that are read at 40x are in no file, if a plastid with the other base is read at 50,000x.

Promise: errors are filtered without dropping real low-coverage k-mers (P37).
What happens: the nucleus has five pieces of 1.2 kb of the plastid, each with one other base. Not all of those are written, and nothing warns.
What should happen: they are in the contigs or the alternates.
Cause: each is hardly more frequent than an error in the plastid's reads, so it fails the test for errors (crates/rules/src/trusted.rs).
With CONTROL=1 the plastid is read at 500x.
"""
import os

from lib import SMALL, bases, end, figures, kmers, must, rng, start, write_pairs, written

start()
circle, nucleus, variants = bases(1500), bases(10_000), []
for place in range(5):
    piece = (circle * 2)[300 * place:][:1201]
    piece = piece[:750] + rng.choice("ACGT".replace(piece[750], "")) + piece[751:]
    variants.append(piece[735:766])
    nucleus += piece + bases(10_000)
depth = 500 if os.environ.get("CONTROL") == "1" else 50_000
turns = [((circle * 2)[at:at + 1900], depth * 1500 / 1900 / 5) for at in range(0, 1500, 300)]
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(nucleus, 40)] + turns))
lost = len(kmers(variants) - written("out"))
end(int(lost > 0), f"{lost} of {len(variants)} true variants at 40x are in no file, with the warnings {figures('out')['warning_codes']}")
