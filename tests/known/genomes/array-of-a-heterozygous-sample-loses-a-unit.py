#!/usr/bin/env python3
"""In a heterozygous sample, a few tandem arrays of short units are written with too few.

Promise: a contig ends at a tandem array of three or more equal units that it cannot count (P21, P89).
Cause: the mates that leave the array are placed on an earlier unit, and are taken for an allele there.
With CONTROL=1 the sample is inbred.
"""
import os

from lib import SMALL, bases, changed, end, must, read_fasta, reverse, start, write_pairs

start()
arrays = [(bases(2000), bases(40 + number // 2), bases(100)) for number in range(120)]
one = "".join(left + 5 * unit + right for left, unit, right in arrays)
other = one if os.environ.get("CONTROL") == "1" else changed(one, .004)
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(one, 30), (other, 30)]))
contigs = " ".join(read_fasta("out/contigs.fa"))
contigs += " " + reverse(contigs)
wrong = 0
for left, unit, right in arrays:
    first, last = contigs.find(left[-30:]), contigs.find(right[:30])
    wrong += 0 <= first < last < first + 30 + 5 * len(unit) and " " not in contigs[first:last]
end(int(wrong > 0), f"{wrong} of {len(arrays)} arrays of five units are written with fewer")
