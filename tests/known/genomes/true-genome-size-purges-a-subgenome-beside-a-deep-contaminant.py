#!/usr/bin/env python3
"""With the true --genome-size, one of two inbred subgenomes leaves the HiFi contigs, beside a contaminant of twice their depth.

Promise: that size keeps close subgenomes apart (P148).
Cause: the contaminant passes for the homozygous part of a diploid, and counts towards the size.
With CONTROL=1 there is no contaminant.
"""
import os

from lib import SMALL, bases, changed, end, must, share_in_contigs, start, write_long_reads

start()
first = [bases(250_000) for _ in range(2)]
genome = first + [changed(it, 0.008) for it in first]
contaminant = [] if os.environ.get("CONTROL") == "1" else [(bases(400_000), 40)]
reads = write_long_reads("long.fa", [(it, 20) for it in genome] + contaminant, 0.001)
must("assemble", *SMALL, "-o", "out", "--genome-size", "1M", reads)
found = share_in_contigs("out", genome)
end(int(found < 0.95), f"the contigs have {found:.1%} of the genome's k-mers")
