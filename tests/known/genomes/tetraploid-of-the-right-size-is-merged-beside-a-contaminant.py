#!/usr/bin/env python3
"""Beside a large contaminant at twice its depth, a tetraploid is merged although its true size is given.

Promise: `--genome-size` tells subgenomes from alleles.
Cause: one subgenome and the contaminant together have about the given size.
With CONTROL=1 there is no contaminant.
"""
import os

from lib import SMALL, bases, changed, end, figures, must, start, write_pairs

start()
ancestor, contaminant = bases(70_000), bases(0 if os.environ.get("CONTROL") == "1" else 84_000)
subgenomes = [ancestor, changed(ancestor, .02)]
molecules = [(it, 15) for one in subgenomes for it in (one, changed(one, .003))] + [(contaminant, 60)]
must("assemble", *SMALL, "--genome-size", "140k", "-o", "out", *write_pairs("reads", molecules))
times = (figures("out")["contig_bases"] - len(contaminant)) / 140_000
end(int(times < .85), f"the genome is written {times:.2f} times")
