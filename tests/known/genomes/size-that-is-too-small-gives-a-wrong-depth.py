#!/usr/bin/env python3
"""Beside a deep contaminant, a `--genome-size` that is 15% too small doubles the depth of one copy.

Promise: the size need only be right to within a quarter.
Cause: the two look like the heterozygous and the homozygous part of a diploid, whose size is nearer to the given one.
With CONTROL=1 there is no contaminant.
"""
import os

from lib import SMALL, bases, end, figures, must, start, write_pairs

start()
reads = write_pairs("reads", [(bases(300_000), 25)] + [(bases(50_000), 50)] * (os.environ.get("CONTROL") != "1"))
depths = []
for size in "300k", "255k":
    must("assemble", *SMALL, "-k", 71, "--genome-size", size, "-o", size, *reads)
    depths.append(figures(size)["pairing"]["single_copy_depth"])
end(int(depths[1] > 1.4 * depths[0]), f"one copy has the depth {depths[1]}, and {depths[0]} with the true size")
