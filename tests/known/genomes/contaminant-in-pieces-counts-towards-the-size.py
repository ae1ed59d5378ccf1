#!/usr/bin/env python3
"""A contaminant at 6x beside a hexaploid at 14x is not named, and the estimated size is over a tenth too great.

Promise: the report has the genome's size, and warns of contamination (P98).
Cause: it is too thin for long unitigs, and in short ones it looks like what only one haplotype has.
With CONTROL=1 there is no contaminant.
"""
import os

from lib import SMALL, bases, changed, end, figures, must, start, write_pairs

start()
ancestor = bases(120_000)
molecules = [(changed(ancestor, .02), 14) for _ in range(3)] + [(bases(130_000), 6)] * (os.environ.get("CONTROL") != "1")
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", molecules))
size = figures("out")["estimated_genome_size"]
end(int(abs(size / 360_000 - 1) > .1), f"a genome of 360,000 is estimated at {size:,}, with the warnings {figures('out')['warning_codes']}")
