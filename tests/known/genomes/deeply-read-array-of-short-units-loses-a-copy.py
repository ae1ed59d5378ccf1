#!/usr/bin/env python3
"""A few tandem arrays of three equal units of 180 bases are written with two, even at 80x.

Promise: a contig ends at a tandem array of three or more equal units that no insert spans (P21, P89).
Cause: the unitig of three copies is too short for an anchor, and that across the border of two units is passed once.
With CONTROL=1 the units have 400 bases.
"""
import os

from lib import SMALL, bases, end, must, read_fasta, reverse, start, write_pairs

start()
arrays = [(bases(2500), bases(400 if os.environ.get("CONTROL") == "1" else 180), bases(2500)) for _ in range(40)]
genome = "".join(left + 3 * unit + right for left, unit, right in arrays)
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(genome, 80)]))
contigs = " ".join(read_fasta("out/contigs.fa"))
contigs += " " + reverse(contigs)
wrong = sum(left[-50:] + 2 * unit + right[:50] in contigs for left, unit, right in arrays)
end(int(wrong > 0), f"{wrong} of {len(arrays)} arrays of three units are written with two")
