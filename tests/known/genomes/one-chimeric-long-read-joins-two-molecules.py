#!/usr/bin/env python3
"""One chimeric long read joins the ends of two molecules.

Promise: contigs have no false joins.
Cause: no other read goes on beyond either end, so the chimera looks like the only read that spans a gap.
With CONTROL=1 there is no chimera.
"""
import os
from pathlib import Path

from lib import SMALL, bases, changed, end, must, read_fasta, start, write_pairs

start()
molecules = [bases(60_000), bases(60_000)]
reads = [it[at:at + 15_000] for it in molecules for at in range(0, 45_001, 5000)]
reads += [molecules[0][-8000:] + molecules[1][:8000]] * (os.environ.get("CONTROL") != "1")
Path("long.fa").write_text("".join(f">l{number}\n{changed(it, .002)}\n" for number, it in enumerate(reads)))
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(it, 30) for it in molecules]), "--long-reads", "long.fa")
longest = max(map(len, read_fasta("out/contigs.fa")))
end(int(longest > 61_000), f"two molecules of 60,000 bases give a contig of {longest}")
