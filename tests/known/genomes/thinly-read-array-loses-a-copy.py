#!/usr/bin/env python3
"""A tandem array of three equal units is now and then written with two.

Promise: no contig is wrong (P21).
Cause: no pair spans it, and at 15x chance gives some of these arrays a depth that is nearer to two copies.
With CONTROL=1 they are read at 80x.
"""
import os

from lib import SMALL, bases, end, must, read_fasta, reverse, start, write_pairs

start()
arrays = [(bases(1500), bases(400), bases(1500)) for _ in range(200)]
genome = "".join(left + 3 * unit + right for left, unit, right in arrays)
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(genome, 80 if os.environ.get("CONTROL") == "1" else 15)]))
contigs = " ".join(read_fasta("out/contigs.fa"))
contigs += " " + reverse(contigs)
wrong = sum(left[-50:] + 2 * unit + right[:50] in contigs for left, unit, right in arrays)
end(int(wrong > 0), f"{wrong} of {len(arrays)} arrays of three units are written with two")
